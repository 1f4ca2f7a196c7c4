//! Which workers have lost a broker that others still hear.
//!
//! A job's partitions are spread over the brokers, so such a worker is taken to hold the job up as surely as a dead
//! one. But a broker that is away is away for everyone, and no takeover helps. Only comparing the workers' hearings
//! tells the two apart. One worker that hears the broker shows that it is there, and it need not be a member.

use super::{Fault, Health, Policy, Suspicion};
use crate::message::{Broker, Hearing, Reach};
use crate::{Assignment, Safeguard, Time, WorkerId};
use std::collections::{BTreeMap, BTreeSet};

/// A broker's being away for all.
struct Absence {
    lasted_until: Time,
    /// Those for whom it is no excuse any more.
    found_again_by: BTreeSet<WorkerId>,
}

#[derive(Default)]
pub(super) struct Brokers {
    /// Each worker's latest hearing, and when it came.
    hearings: BTreeMap<WorkerId, (Time, Hearing)>,
    /// The brokers that each worker has ever said that it hears.
    met: BTreeMap<WorkerId, BTreeSet<Broker>>,
    /// The brokers that have been away of late.
    absences: BTreeMap<Broker, Absence>,
    /// The workers, members or not, that lack a broker through no fault of the broker's: which, and since when.
    cut_off: BTreeMap<WorkerId, (Broker, Time)>,
}

impl Brokers {
    /// If the worker was cut off and has found that broker again, returns since when it was.
    pub fn on_hearing(&mut self, now: Time, worker: WorkerId, hearing: Hearing) -> Option<Time> {
        let heard = || hearing.0.iter().filter(|(_, reach)| *reach == Reach::Good).map(|(broker, _)| *broker);
        self.met.entry(worker).or_default().extend(heard());
        let found = self.cut_off.get(&worker).filter(|(lost, _)| heard().any(|broker| broker == *lost)).copied();
        self.hearings.insert(worker, (now, hearing));
        found.map(|(_, since)| since)
    }

    pub fn is_cut_off(&self, worker: WorkerId) -> bool {
        self.cut_off.contains_key(&worker)
    }

    pub fn forget_unless(&mut self, is_known: impl Fn(WorkerId) -> bool) {
        self.met.retain(|worker, _| is_known(*worker));
    }

    /// Compares the latest hearings.
    pub fn review(&mut self, now: Time, policy: &Policy, assignment: &Assignment) {
        self.hearings.retain(|_, (at, _)| now < *at + policy.silence);
        self.review_absences(now, policy);
        let hosts = |workers: &mut dyn Iterator<Item = WorkerId>| {
            BTreeSet::from_iter(workers.filter_map(|worker| Some(&assignment.member(worker)?.host))).len()
        };
        for broker in BTreeSet::from_iter(self.with_reach(Reach::Lost).map(|(_, broker)| broker)) {
            let lacking = hosts(&mut self.saying(broker, Reach::Lost));
            let is_heard = match policy.keeps(Safeguard::AnyWitness) {
                true => self.saying(broker, Reach::Good).next().is_some(),
                false => hosts(&mut self.saying(broker, Reach::Good)) >= lacking.max(1),
            };
            if lacking > policy.ration || !is_heard {
                self.absences.insert(broker, Absence { lasted_until: now, found_again_by: BTreeSet::new() });
            }
        }
        let unexcused = self.with_reach(Reach::Lost).filter(|(worker, broker)| {
            self.absences.get(broker).is_none_or(|absence| absence.found_again_by.contains(worker))
        });
        let since = |worker| self.cut_off.get(&worker).map_or(now, |(_, since)| *since);
        let cut_off = BTreeMap::from_iter(unexcused.map(|(worker, broker)| (worker, (broker, since(worker)))));
        // Hosts that each lack another broker point to the network, and evicting them all would only force a rollback.
        self.cut_off = if hosts(&mut cut_off.keys().copied()) > policy.ration { BTreeMap::new() } else { cut_off };
    }

    fn review_absences(&mut self, now: Time, policy: &Policy) {
        let mut absences = std::mem::take(&mut self.absences);
        absences.retain(|_, absence| now < absence.lasted_until + policy.aftermath);
        for (broker, absence) in &mut absences {
            if now >= absence.lasted_until + policy.settling {
                absence.found_again_by.extend(self.saying(*broker, Reach::Good));
            }
        }
        self.absences = absences;
    }

    fn saying(&self, broker: Broker, reach: Reach) -> impl Iterator<Item = WorkerId> {
        self.with_reach(reach).filter(move |(_, other)| *other == broker).map(|(worker, _)| worker)
    }

    fn with_reach(&self, reach: Reach) -> impl Iterator<Item = (WorkerId, Broker)> {
        self.hearings.iter().flat_map(move |(worker, (_, Hearing(brokers)))| {
            brokers.iter().filter(move |(_, said)| *said == reach).map(|(broker, _)| (*worker, *broker))
        })
    }
}

impl Health {
    pub(super) fn suspect_brokers(&self, now: Time, assignment: &Assignment) -> impl Iterator<Item = Suspicion> {
        self.brokers.cut_off.iter().filter_map(move |(&worker, &(broker, since))| {
            // A first connection needs a lookup, a handshake and a login, from a broker that all are calling at once.
            let has_met = self.brokers.met.get(&worker).is_some_and(|met| met.contains(&broker));
            let earliest = if has_met { since } else { since.max(self.started_by(worker)) };
            let evidence = format!(
                "it has called broker {broker:?} lost for {} ms, and {} workers hear it",
                (now - since).as_millis(),
                self.brokers.saying(broker, Reach::Good).count()
            );
            let due = earliest + self.policy.witness_wait;
            Some(Suspicion::of(assignment.member(worker)?, Fault::CutFromBroker, since, due, evidence))
        })
    }
}
