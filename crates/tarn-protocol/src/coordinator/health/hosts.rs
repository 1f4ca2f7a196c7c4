//! Each host's record: how often it has failed of late, and so how long it waits to be trusted again.

use super::Policy;
use crate::{Assignment, Epoch, Member, Time, WorkerId};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

#[derive(Default)]
pub(super) struct Hosts {
    hosts: BTreeMap<String, Host>,
    /// The hosts that have lost a member since the last complete cut, each with the epoch in which it did. Their heirs may
    /// still need decisions that only one other host has.
    pub spent: BTreeMap<String, Epoch>,
    pub last_failure_at: Time,
    /// Workers that were evicted while they were in touch, so that nothing shows when their fault ends.
    barred_until: BTreeMap<WorkerId, Time>,
    /// From a rollback until the job is protected again: when the last record came, and whether the job was restoring.
    recovering: Option<(Time, bool)>,
}

#[derive(Default)]
struct Host {
    failures: u32,
    /// How often it has been late, or one of those that a broken link pointed to.
    suspicions: u32,
    /// How often a broken link has pointed to each of its workers, by name.
    worker_suspicions: BTreeMap<String, u32>,
    /// When it last failed, or else was first suspected.
    troubled_at: Time,
    /// It has failed, and no worker of it has joined since.
    is_away: bool,
    /// The least probation that its next return brings. What stalled a worker that is still alive may well do so again.
    least_probation: Duration,
    probation_until: Time,
}

impl Hosts {
    /// Failures are counted from the stored assignments, so a spare knows of them too.
    pub fn follow(&mut self, now: Time, policy: &Policy, old: &Assignment, new: &Assignment) {
        self.forget(now, policy);
        for lost in old.members.iter().filter(|it| new.member(it.id).is_none() && !old.leaving.contains(&it.id)) {
            let host = self.hosts.entry(lost.host.clone()).or_default();
            host.troubled_at = now;
            host.failures += u32::from(!std::mem::replace(&mut host.is_away, true));
            self.spent.insert(lost.host.clone(), new.epoch);
            self.last_failure_at = now;
        }
        for joined in new.members.iter().filter(|member| old.member(member.id).is_none()) {
            let Some(host) = self.hosts.get_mut(&joined.host).filter(|host| host.is_away) else { continue };
            host.is_away = false;
            let doubled = |first, from| host.failures.checked_sub(from).map(|times| policy.doubled(first, times));
            let probation = doubled(policy.patience, 2).max(doubled(host.least_probation, 1));
            (host.probation_until, host.least_probation) = (now + probation.unwrap_or_default(), Duration::ZERO);
        }
    }

    /// Takes each new record. A recovery may take far longer than any wait, so hosts' records do not age until the job is
    /// protected again, and their probation does not run down while it is restoring.
    pub fn on_record(&mut self, now: Time, is_restoring: bool, is_protected: bool) {
        if let Some((last, was_restoring)) = self.recovering {
            for host in self.hosts.values_mut() {
                host.troubled_at = now.min(host.troubled_at + (now - last));
                if was_restoring && host.probation_until > last {
                    host.probation_until += now - last;
                }
            }
        }
        let is_recovering = is_restoring || self.recovering.is_some() && !is_protected;
        self.recovering = is_recovering.then_some((now, is_restoring));
    }

    /// Notes that a worker has spoken after its eviction.
    pub fn on_survival(&mut self, policy: &Policy, host: &str) {
        if let Some(host) = self.hosts.get_mut(host).filter(|host| host.is_away) {
            host.least_probation = host.least_probation.max(policy.return_wait);
        }
    }

    pub fn suspect(&mut self, now: Time, host: &str) {
        self.record_of(now, host).suspicions += 1;
    }

    /// Notes the workers that broken links pointed to, when some of them are evicted.
    pub fn suspect_of_links(&mut self, now: Time, workers: &[&Member]) {
        BTreeSet::from_iter(workers.iter().map(|it| &it.host)).into_iter().for_each(|host| self.suspect(now, host));
        for worker in workers {
            *self.record_of(now, &worker.host).worker_suspicions.entry(worker.name.clone()).or_default() += 1;
        }
    }

    fn record_of(&mut self, now: Time, host: &str) -> &mut Host {
        self.hosts.entry(host.to_owned()).or_insert_with(|| Host { troubled_at: now, ..Host::default() })
    }

    pub fn bar(&mut self, now: Time, policy: &Policy, worker: WorkerId, host: &str) {
        self.forget(now, policy);
        let (_, failures) = self.past(host);
        self.barred_until.insert(worker, now + policy.doubled(policy.return_wait, failures));
        self.record_of(now, host).least_probation = policy.aftermath;
    }

    pub fn is_barred(&self, now: Time, worker: WorkerId) -> bool {
        self.barred_until.get(&worker).is_some_and(|until| now < *until)
    }

    pub fn is_on_probation(&self, now: Time, host: &str) -> bool {
        self.hosts.get(host).is_some_and(|host| now < host.probation_until)
    }

    fn forget(&mut self, now: Time, policy: &Policy) {
        self.hosts.retain(|_, host| now < host.troubled_at + policy.memory);
        self.barred_until.retain(|_, until| now < *until);
    }

    /// How often a host has been suspected, and has failed.
    pub fn past(&self, host: &str) -> (u32, u32) {
        self.hosts.get(host).map_or((0, 0), |host| (host.suspicions, host.failures))
    }

    /// How often a worker has been suspected.
    pub fn past_of_worker(&self, worker: &Member) -> u32 {
        self.hosts.get(&worker.host).and_then(|host| host.worker_suspicions.get(&worker.name)).copied().unwrap_or(0)
    }
}
