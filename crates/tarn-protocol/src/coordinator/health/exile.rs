//! Keeping a slow host out of a job that has many.
//!
//! A host that is out has no work, and so shows nothing of whether it is still slow. To let it in is a bet: it may stall the
//! whole job again, and at best it brings its share of the capacity. So the more hosts there are, the longer it waits.
//! `journal/keeping-slow-hosts-out.md` has the figures.

use super::{Fault, Finding, Health};
use crate::coordinator::failover::takeover::survives;
use crate::{Assignment, Member, Record, Time, WorkerId};
use std::collections::{BTreeMap, BTreeSet};

/// A job does without one host for so many that it has.
const HOSTS_PER_EXILE: usize = 10;

/// By host.
#[derive(Default)]
pub(super) struct Exiles(BTreeMap<String, Exile>);

#[derive(Default)]
struct Exile {
    /// A process that is started there afterwards is let in.
    workers: BTreeSet<WorkerId>,
    until: Time,
}

impl Exiles {
    pub fn has(&self, worker: WorkerId) -> bool {
        self.0.values().any(|exile| exile.workers.contains(&worker))
    }
}

impl Health {
    /// Takes each finding that is acted on.
    pub(super) fn exile(&mut self, now: Time, workers: &[WorkerId], fault: Fault) {
        let hosts = self.count_hosts(now) as u32;
        let members = workers.iter().filter_map(|worker| self.assignment.member(*worker));
        for member in Vec::from_iter(members.filter(|member| self.may_recur(member, fault))) {
            let (_, failures) = self.hosts.past(&member.host);
            let time = (self.policy.return_wait * hosts / 2).saturating_mul(2u32.saturating_pow(failures));
            let exile = self.exiles.0.entry(member.host.clone()).or_default();
            exile.workers.insert(member.id);
            exile.until = now + time.min(self.policy.exile_max);
        }
        self.review_exiles(now);
    }

    /// Has a spare keep out whom the leader does, in case it comes to lead. The record does not say why a member is missing
    /// from the `next` assignment, so one that the spare hears, and that has no fault to show, is taken to have been slow.
    pub fn exile_as_the_leader_has(&mut self, now: Time, next: &Assignment) {
        let old = self.assignment.clone();
        let evicted = old.members.iter().filter(|it| next.member(it.id).is_none() && !old.leaving.contains(&it.id));
        for worker in evicted.map(|member| member.id) {
            let Some(heart) = self.heartbeats.get(worker).filter(|heart| !heart.reset) else { continue };
            let was_silent = !self.heartbeats.is_prompt(now, worker) || now < heart.back_at + self.policy.silence;
            let fault = match () {
                () if was_silent => Fault::Silent,
                () if self.brokers.is_cut_off(worker) => Fault::CutFromBroker,
                () if self.disks.is_unusable(worker) => Fault::DiskStuck,
                () => Fault::Starved,
            };
            self.exile(now, &[worker], fault);
        }
    }

    /// Whether only work would show that the fault is over. One pause says little, and its worker has files that the job wants.
    fn may_recur(&self, member: &Member, fault: Fault) -> bool {
        match fault {
            Fault::Unreachable | Fault::Deaf | Fault::Starved | Fault::Lossy | Fault::Housemate => true,
            Fault::Silent => self.hosts.past(&member.host).1 > 0,
            Fault::Reset | Fault::CutFromBroker | Fault::DiskFull | Fault::DiskStuck => false,
        }
    }

    /// Ends those that are over, and those that the job cannot afford.
    pub(super) fn review_exiles(&mut self, now: Time) {
        let is_alive = |worker: &WorkerId| self.heartbeats.knows(*worker) && !self.heartbeats.is_dead(*worker);
        self.exiles.0.retain(|_, exile| now < exile.until && exile.workers.iter().any(is_alive));
        if self.exiles.0.is_empty() {
            return;
        }
        let most = if self.disks.is_any_full() { 0 } else { self.count_hosts(now) / HOSTS_PER_EXILE };
        while self.exiles.0.len() > most {
            let soonest = self.exiles.0.iter().min_by_key(|(_, exile)| exile.until).map(|(host, _)| host.clone());
            self.exiles.0.remove(&soonest.expect("there are some"));
        }
    }

    /// Adds the other workers of each host that has now lost two or more for being slow, and half. Those would follow one by
    /// one, and each would cost a stall and a takeover.
    pub(super) fn with_housemates_of_slow(&self, now: Time, record: &Record, mut found: Vec<Finding>) -> Vec<Finding> {
        if self.count_hosts(now) < HOSTS_PER_EXILE {
            return found;
        }
        let mut evicted = Vec::from_iter(found.iter().flat_map(|finding| finding.workers.iter().copied()));
        let mut slow = BTreeMap::<&String, BTreeSet<WorkerId>>::new();
        for Finding { workers, fault, .. } in &found {
            let members = workers.iter().filter_map(|worker| self.assignment.member(*worker));
            for member in members.filter(|member| self.may_recur(member, *fault)) {
                slow.entry(&member.host).or_default().insert(member.id);
            }
        }
        for (host, workers) in slow {
            let count = workers.len() + self.exiles.0.get(host).map_or(0, |exile| exile.workers.len());
            let rest = self.assignment.members.iter().filter(|it| it.host == *host && !evicted.contains(&it.id));
            let rest = Vec::from_iter(rest.map(|member| member.id));
            let all = [&evicted[..], &rest].concat();
            if count >= 2
                && (1..=count).contains(&rest.len())
                && survives(record, &all)
                && self.can_spare(now, record, &all, None)
            {
                let evidence = format!("{count} of that host's workers have held the job up");
                found.push(Finding { workers: rest, fault: Fault::Housemate, evidence, also_suspected: Vec::new() });
                evicted = all;
            }
        }
        found
    }

    /// Whether or not they have members.
    fn count_hosts(&self, now: Time) -> usize {
        let heard = self.heartbeats.heard_within(now, self.policy.return_wait);
        BTreeSet::from_iter(heard.map(|worker| &worker.host).chain(self.exiles.0.keys())).len()
    }
}
