//! What is done about a worker that is in touch with the leader, and yet seems to hold the job up.
//!
//! Every kind of suspicion passes the same three gates. It waits longer if the job is in a state that makes sound workers
//! late. It is rationed. And it takes no task's last copy until the job has been held up for a long time.

use super::{Fault, Finding, Health, Verdict};
use crate::coordinator::failover::takeover::{survives, tasks_relying_on};
use crate::message::Trouble;
use crate::{Assignment, Member, Record, Safeguard, Time, WorkerId};
use std::collections::BTreeSet;
use std::time::Duration;

/// A guess about one host.
pub(super) struct Suspicion {
    pub fault: Fault,
    pub host: String,
    /// Those of its workers that would be evicted.
    pub workers: Vec<WorkerId>,
    pub since: Time,
    /// The same, but for stalls. They restart every wait except the last resort's, which would otherwise never end.
    pub began_at: Time,
    /// When its witnesses are to be believed, in a job that is otherwise calm.
    pub due: Time,
    pub evidence: String,
    /// The workers that would explain the evidence equally well, its own included.
    pub also_suspected: Vec<WorkerId>,
    /// The evidence that other workers can keep a tally of, the oldest first.
    pub troubles: Vec<Trouble>,
}

impl Suspicion {
    pub fn of(member: &Member, fault: Fault, since: Time, due: Time, evidence: String) -> Suspicion {
        let (host, workers) = (member.host.clone(), vec![member.id]);
        let (also_suspected, troubles) = Default::default();
        Suspicion { fault, host, workers, since, began_at: since, due, evidence, also_suspected, troubles }
    }

    fn into_finding(self) -> Finding {
        let Suspicion { fault, workers, evidence, also_suspected, .. } = self;
        Finding { fault, workers, evidence, also_suspected }
    }
}

impl Health {
    pub(super) fn judge_guesses(&mut self, now: Time, record: &Record) -> Verdict {
        let (policy, assignment) = (&self.policy, &*record.assignment);
        let mut suspicions = self.suspect_links(now, record);
        suspicions.extend(self.suspect_brokers(now, assignment).chain(self.suspect_deaf(now, assignment)));
        // Slowness is never worth a rollback, nor the standbys that another failure has left.
        let is_spare = |it: &Suspicion| {
            assignment.members.len() > self.tolerate + 1
                && tasks_relying_on(record, &it.workers)
                    .all(|task| task.promotable(record.progress.cut).count() >= self.tolerate)
        };
        suspicions.extend(self.suspect_starved(assignment).filter(|it| is_spare(it) && survives(record, &it.workers)));
        suspicions.extend(self.suspect_full(assignment).filter(|it| survives(record, &it.workers)));

        // More suspects than failures are tolerated point to the load or the network, and evictions add to both.
        let hosts = BTreeSet::from_iter(suspicions.iter().map(|it| &it.host).chain(self.hosts.spent.keys()));
        let is_rationed = hosts.len() > policy.ration && policy.keeps(Safeguard::Ration);
        let is_excused = is_rationed || suspicions.iter().any(|it| self.is_explained_by_overload(now, it));
        if is_excused && !suspicions.is_empty() {
            self.excused_at = now;
        }
        for suspicion in &mut suspicions {
            suspicion.due += self.allowance(now, suspicion);
            if is_rationed {
                suspicion.due = suspicion.due.max(self.hosts.last_failure_at) + policy.patience;
            } else if !is_excused {
                // A trouble that many shared ends for one after another, and the last is not to blame.
                suspicion.due = suspicion.due.max(self.excused_at + policy.witness_wait);
            }
        }
        suspicions.retain(|suspicion| now >= suspicion.due);
        suspicions.sort_by_key(|suspicion| suspicion.due);

        let (mut evicted, mut findings, mut stuck) = (Vec::<WorkerId>::new(), Vec::<Suspicion>::new(), Vec::new());
        for suspicion in suspicions {
            let with_it = [&evicted[..], &suspicion.workers].concat();
            if !survives(record, &with_it) {
                let first_due = suspicion.began_at + suspicion.due.saturating_sub(suspicion.since);
                let is_last_resort = now >= first_due + policy.last_resort
                    || self.is_overdue_by_tally(now, &suspicion)
                    || !policy.keeps(Safeguard::LastCopy);
                self.troubles.count(&suspicion);
                stuck.extend(is_last_resort.then(|| suspicion.into_finding()));
            } else if !is_rationed || findings.first().is_none_or(|first| first.host == suspicion.host) {
                evicted = with_it;
                findings.push(suspicion);
            }
        }
        // Stalls may have ended every suspicion before it was due.
        if findings.is_empty() && stuck.is_empty() {
            findings.extend(assignment.members.iter().filter_map(|member| self.suspect_by_tally(now, member.id)));
            evicted.extend(findings.iter().flat_map(|it| &it.workers));
            if !evicted.is_empty() && !survives(record, &evicted) {
                stuck.extend(findings.drain(..).map(Suspicion::into_finding));
            }
        }
        match () {
            () if !findings.is_empty() => self
                .heartbeats
                .wait_if_cut_off(now, assignment, &evicted)
                .unwrap_or_else(|| Verdict::Replace(findings.into_iter().map(Suspicion::into_finding).collect())),
            () if !stuck.is_empty() => Verdict::RollBack(stuck),
            // New standbys are what ends the rationing, so a suspicion holds up no plan.
            () => Verdict::Sound,
        }
    }

    /// A worker that is heard and cannot hear holds the frontier back as surely as a dead one.
    fn suspect_deaf(&self, now: Time, assignment: &Assignment) -> impl Iterator<Item = Suspicion> {
        assignment.members.iter().filter_map(move |member| {
            let since = self.deaf_since(member.id)?;
            let evidence = format!("it has said for {} ms that it hears no leader", (now - since).as_millis());
            let suspicion = Suspicion::of(member, Fault::Deaf, since, since + self.policy.silence, evidence);
            let heart = self.heartbeats.get(member.id)?;
            let began_at = heart.deaf_since?.max(heart.outage_ended_at);
            Some(Suspicion { began_at, troubles: vec![Trouble::Deaf(member.id)], ..suspicion })
        })
    }

    /// How much longer than usual a suspicion must last, given how late sound workers are likely to be.
    fn allowance(&self, now: Time, suspicion: &Suspicion) -> Duration {
        if self.is_explained_by_overload(now, suspicion) {
            return self.policy.patience;
        }
        // The other allowances are bounded so that a real failure still costs under two seconds.
        if self.was_overloaded(suspicion.since) {
            return self.policy.witness_wait;
        }
        let withdrawn = self.withdrawn.get(&suspicion.fault).filter(|_| self.policy.keeps(Safeguard::FollowSuspicions));
        withdrawn
            .map_or(Duration::ZERO, |peak| (peak.get(now, self.policy.aftermath / 2) * 2).min(self.policy.witness_wait))
    }

    /// A backlog alone keeps nobody from answering, since rounds stay short. It explains lateness only in a worker that
    /// it has left short of time. And one whose rounds go on all the same would still answer its peers, read its ticks
    /// and hear its brokers.
    fn is_explained_by_overload(&self, now: Time, suspicion: &Suspicion) -> bool {
        let mut suspects = suspicion.workers.iter().chain(&suspicion.also_suspected).copied();
        let is_short_of_time = |worker| self.accounts.is_short_of_time(suspicion.since, &self.policy, worker);
        let is_stalling = |worker| self.accounts.is_stalling(now, &self.policy, worker);
        self.was_overloaded(suspicion.since)
            && match suspicion.fault {
                Fault::Unreachable | Fault::Deaf | Fault::CutFromBroker => {
                    suspects.any(|worker| is_short_of_time(worker) && is_stalling(worker))
                }
                _ => true,
            }
    }

    /// Whether input had been waiting for longer by then than one failure would explain. A job that has only just been
    /// given work has cold caches, links and brokers, so there any backlog that is older than the failure counts.
    pub(super) fn was_overloaded(&self, at: Time) -> bool {
        let is_cold = self.is_cold(at) && self.policy.keeps(Safeguard::ColdBacklog);
        let enough = if is_cold { self.policy.settling } else { self.policy.patience };
        self.accounts.behind_since().is_some_and(|since| at >= since + enough)
    }
}
