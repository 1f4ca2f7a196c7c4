//! Which workers have lost a broker that the others still hear.
//!
//! A job's partitions are spread over the brokers, so such a worker is taken to hold the job up as surely as a dead
//! one. But a broker that is away is away for everyone, and no takeover helps. Only comparing the workers' hearings
//! tells the two apart.

use crate::message::{Broker, Hearing, Reach};
use crate::{Assignment, Config, Time, WorkerId};
use std::collections::{BTreeMap, BTreeSet};

/// In silences: how long the last worker may take to find a broker that was away for all.
const RETURN_SILENCES: u32 = 20;
/// In silences: how long a broker must have been back before a worker that hears it counts as having found it.
const SETTLING_SILENCES: u32 = 2;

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
    /// The brokers that have been away of late.
    absences: BTreeMap<Broker, Absence>,
}

impl Brokers {
    pub fn on_hearing(&mut self, now: Time, worker: WorkerId, hearing: Hearing) {
        self.hearings.insert(worker, (now, hearing));
    }

    /// The workers, members or not, that lack a broker through no fault of the broker's.
    pub fn find_cut_off(&mut self, now: Time, assignment: &Assignment, config: &Config) -> BTreeSet<WorkerId> {
        self.hearings.retain(|_, (at, _)| now < *at + config.silence);
        self.review_absences(now, config);
        let lost: BTreeSet<Broker> = self.with_reach(Reach::Lost).map(|(_, broker)| broker).collect();
        for broker in lost {
            let [lacking, hearing] = [Reach::Lost, Reach::Good].map(|reach| self.hosts(assignment, broker, reach));
            if lacking > config.tolerate.max(1) || hearing < lacking.max(1) {
                self.absences.insert(broker, Absence { lasted_until: now, found_again_by: BTreeSet::new() });
            }
        }
        let unexcused = self.with_reach(Reach::Lost).filter(|(worker, broker)| {
            self.absences.get(broker).is_none_or(|absence| absence.found_again_by.contains(worker))
        });
        let workers: BTreeSet<WorkerId> = unexcused.map(|(worker, _)| worker).collect();
        // Hosts that each lack another broker point to the network, and evicting them all would only force a rollback.
        let hosts: BTreeSet<_> = workers.iter().filter_map(|worker| Some(&assignment.member(*worker)?.host)).collect();
        if hosts.len() > config.tolerate.max(1) { BTreeSet::new() } else { workers }
    }

    fn review_absences(&mut self, now: Time, config: &Config) {
        let mut absences = std::mem::take(&mut self.absences);
        absences.retain(|_, absence| now < absence.lasted_until + config.silence * RETURN_SILENCES);
        for (broker, absence) in &mut absences {
            if now >= absence.lasted_until + config.silence * SETTLING_SILENCES {
                let hearers = self.with_reach(Reach::Good).filter(|(_, other)| other == broker);
                absence.found_again_by.extend(hearers.map(|(worker, _)| worker));
            }
        }
        self.absences = absences;
    }

    /// How many hosts have a member that says this of the broker.
    fn hosts(&self, assignment: &Assignment, broker: Broker, reach: Reach) -> usize {
        let workers = self.with_reach(reach).filter(|(_, other)| *other == broker);
        workers.filter_map(|(worker, _)| Some(&assignment.member(worker)?.host)).collect::<BTreeSet<_>>().len()
    }

    fn with_reach(&self, reach: Reach) -> impl Iterator<Item = (WorkerId, Broker)> {
        self.hearings.iter().flat_map(move |(worker, (_, Hearing(brokers)))| {
            brokers.iter().filter(move |(_, said)| *said == reach).map(|(broker, _)| (*worker, *broker))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Member;

    /// Four hosts and two brokers, where worker N lacks broker N if N is below `lacking`.
    fn cut_off(lacking: u64) -> Vec<WorkerId> {
        let member = |number: u64| Member { id: WorkerId(number), host: number.to_string(), ..Member::default() };
        let (assignment, mut brokers) =
            (Assignment { members: (0..4).map(member).collect(), ..Assignment::default() }, Brokers::default());
        for worker in 0..4 {
            let reach = |broker| if broker == worker && worker < lacking { Reach::Lost } else { Reach::Good };
            let hearing = [0, 1].map(|broker| (Broker::Numbered(broker as i32), reach(broker)));
            brokers.on_hearing(Time::ZERO, WorkerId(worker), Hearing(hearing.into_iter().collect()));
        }
        Vec::from_iter(brokers.find_cut_off(Time::ZERO, &assignment, &Config::default()))
    }

    #[test]
    fn more_hosts_than_are_tolerated_each_lacking_another_broker_are_not_blamed() {
        assert_eq!([cut_off(1), cut_off(2)], [vec![WorkerId(0)], vec![]]);
    }
}
