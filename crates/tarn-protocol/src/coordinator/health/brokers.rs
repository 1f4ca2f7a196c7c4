//! Which workers have lost a broker that others still hear.
//!
//! A job's partitions are spread over the brokers, so such a worker is taken to hold the job up as surely as a dead
//! one. But a broker that is away is away for everyone, and no takeover helps. Only comparing the workers' hearings
//! tells the two apart. One worker that hears the broker shows that it is there, and it need not be a member.
//!
//! Every other store counts as one more broker. Workers say nothing of those while all is well, so when one is missed
//! the leader opens an *inquiry*, and asks a few other hosts to be witnesses.
//!
//! Any stall of the leader ends a suspicion, and so does a change of leader. A last copy would then never be given up, so the worker keeps
//! a [tally](crate::worker::Tally) too.

use super::{Fault, Finding, Health, Policy, Stall, Verdict};
use crate::coordinator::failover::takeover::survives;
use crate::message::{Broker, Reach, Store, StoreReach};
use crate::{Assignment, Member, Record, Safeguard, Time, WorkerId};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A broker's being away for all.
struct Absence {
    lasted_until: Time,
    /// Those for whom it is no excuse any more.
    found_again_by: BTreeSet<WorkerId>,
}

/// A store's being missed by some worker.
struct Inquiry {
    opened_at: Time,
    /// When witnesses were last asked for.
    asked_at: Time,
}

#[derive(Default)]
pub(super) struct Brokers {
    /// Each worker's latest hearing, and when it came.
    hearings: BTreeMap<WorkerId, (Time, StoreReach)>,
    /// The brokers that each worker has ever said that it hears.
    met: BTreeMap<WorkerId, BTreeSet<Broker>>,
    /// The brokers that have been away of late.
    absences: BTreeMap<Broker, Absence>,
    inquiries: BTreeMap<Store, Inquiry>,
    /// The workers, members or not, that lack a broker through no fault of the broker's: which, and since when.
    cut_off: BTreeMap<WorkerId, (Broker, Time)>,
    /// The brokers that some worker has lost and another hears just now. None if more hosts lack one than are tolerated.
    missed_by_few: BTreeSet<Broker>,
    /// The brokers that more hosts have lacked of late than are tolerated, and when they last did. No stall adds one, as it
    /// can to the `absences`.
    missed_by_many: BTreeMap<Broker, Time>,
}

impl Brokers {
    pub fn on_hearing(&mut self, now: Time, worker: WorkerId, hearing: StoreReach) {
        let heard = hearing.0.iter().filter(|(_, reach)| *reach == Reach::Good).map(|(broker, _)| *broker);
        self.met.entry(worker).or_default().extend(heard);
        self.hearings.insert(worker, (now, hearing));
    }

    /// The stores that a worker misses, and that it is time to ask witnesses about.
    fn inquire(&mut self, now: Time, policy: &Policy, worker: WorkerId) -> Vec<Store> {
        let mut due = Vec::new();
        for (broker, reach) in self.hearings.get(&worker).into_iter().flat_map(|(_, hearing)| &hearing.0) {
            let (&Broker::Other(store), Reach::Unknown | Reach::Lost) = (broker, reach) else { continue };
            if self.inquiries.get(&store).is_none_or(|inquiry| now >= inquiry.asked_at + policy.witness_wait) {
                self.inquiries.entry(store).or_insert(Inquiry { opened_at: now, asked_at: now }).asked_at = now;
                due.push(store);
            }
        }
        due
    }

    /// When the witnesses will have had time to answer.
    fn witnessed_by(&self, policy: &Policy, broker: Broker) -> Time {
        let Broker::Other(store) = broker else { return Time::ZERO };
        self.inquiries.get(&store).map_or(Time::ZERO, |it| it.opened_at + policy.silence * store.slowness())
    }

    pub fn is_cut_off(&self, worker: WorkerId) -> bool {
        self.cut_off.contains_key(&worker)
    }

    /// Whether this worker has lost any broker, or one has been away for all of late.
    pub fn is_any_lost(&self, worker: WorkerId) -> bool {
        let mut own = self.hearings.get(&worker).into_iter().flat_map(|(_, StoreReach(brokers))| brokers);
        let is_kafka = |broker: &Broker| !matches!(broker, Broker::Other(_));
        own.any(|(broker, reach)| *reach == Reach::Lost && is_kafka(broker)) || self.absences.keys().any(is_kafka)
    }

    /// Whether some member is waiting for a broker's answer, whoever's fault that is.
    pub fn is_any_missed(&self, assignment: &Assignment) -> bool {
        let mut missed = self.with_reach(Reach::Unknown).chain(self.with_reach(Reach::Lost));
        missed.any(|(worker, broker)| matches!(broker, Broker::Numbered(_)) && assignment.member(worker).is_some())
    }

    /// What a worker has said within a silence.
    fn said_by(&self, now: Time, policy: &Policy, worker: WorkerId) -> impl Iterator<Item = (Broker, Reach)> {
        let hearing = self.hearings.get(&worker).filter(|(at, _)| now < *at + policy.silence);
        hearing.into_iter().flat_map(|(_, StoreReach(brokers))| brokers.iter().copied())
    }

    pub fn forget_unless(&mut self, is_known: impl Fn(WorkerId) -> bool) {
        self.met.retain(|worker, _| is_known(*worker));
    }

    /// Compares the latest hearings.
    pub fn review(&mut self, now: Time, policy: &Policy, assignment: &Assignment) {
        self.hearings.retain(|_, (at, _)| now < *at + policy.silence);
        self.inquiries.retain(|_, inquiry| now < inquiry.asked_at + policy.settling);
        self.missed_by_many.retain(|_, at| now < *at + policy.aftermath);
        self.review_absences(now, policy);
        let hosts = |workers: &mut dyn Iterator<Item = WorkerId>| {
            let members = Vec::from_iter(workers.filter_map(|worker| assignment.member(worker)));
            if failed_zone(policy, assignment, &members).is_some() { 1 } else { count_hosts(&members) }
        };
        let missed = BTreeSet::from_iter(self.with_reach(Reach::Lost).map(|(_, broker)| broker));
        let heard =
            BTreeSet::from_iter(missed.iter().copied().filter(|it| self.saying(*it, Reach::Good).next().is_some()));
        let are_few = hosts(&mut heard.iter().flat_map(|broker| self.saying(*broker, Reach::Lost))) <= policy.ration;
        for broker in missed {
            let lacking = hosts(&mut self.saying(broker, Reach::Lost));
            let is_heard = match policy.keeps(Safeguard::AnyWitness) {
                true => heard.contains(&broker),
                false => hosts(&mut self.saying(broker, Reach::Good)) >= lacking.max(1),
            };
            if lacking > policy.ration {
                self.missed_by_many.insert(broker, now);
            }
            if lacking > policy.ration || !is_heard && now >= self.witnessed_by(policy, broker) {
                self.absences.insert(broker, Absence { lasted_until: now, found_again_by: BTreeSet::new() });
            }
        }
        self.missed_by_few = if are_few { heard } else { BTreeSet::new() };
        let unexcused = self.with_reach(Reach::Lost).filter(|(worker, broker)| {
            self.absences.get(broker).is_none_or(|absence| absence.found_again_by.contains(worker))
        });
        let since = |worker| self.cut_off.get(&worker).map_or(now, |(_, since)| *since);
        // Brokers come first in a hearing. A store that is missed later must not make their stall wait for its witnesses.
        let mut cut_off = BTreeMap::new();
        unexcused.for_each(|(worker, broker)| _ = cut_off.entry(worker).or_insert((broker, since(worker))));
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
        self.hearings.iter().flat_map(move |(worker, (_, StoreReach(brokers)))| {
            brokers.iter().filter(move |(_, said)| *said == reach).map(|(broker, _)| (*worker, *broker))
        })
    }
}

impl Health {
    /// Who should now greet which of the stores that `worker` misses. They are of enough other hosts to show that more
    /// have lost it than are tolerated, and no more, since the store may be struggling. Other zones come first.
    pub fn witnesses_for<'a>(
        &mut self,
        now: Time,
        worker: WorkerId,
        candidates: impl Iterator<Item = &'a Member>,
    ) -> Vec<(WorkerId, Store)> {
        let (stores, mut hosts) = (self.brokers.inquire(now, &self.policy, worker), BTreeSet::new());
        if stores.is_empty() {
            return Vec::new();
        }
        let asker = self.heartbeats.get(worker).map(|heart| &heart.member);
        hosts.extend(asker.map(|asker| &asker.host));
        let able = candidates.filter(|it| self.heartbeats.is_heard(now, it.id) && !self.brokers.is_cut_off(it.id));
        let (near, far): (Vec<_>, Vec<_>) = able.partition(|it| asker.is_some_and(|asker| asker.zone == it.zone));
        let witnesses = far.into_iter().chain(near).filter(|it| hosts.insert(&it.host)).take(self.policy.ration + 1);
        witnesses.flat_map(|witness| stores.iter().map(|store| (witness.id, *store))).collect()
    }

    /// The brokers that `worker` has lost and another hears, for its tally.
    pub fn missed_alone_by(&self, now: Time, worker: WorkerId) -> impl Iterator<Item = Broker> {
        let said = self.brokers.said_by(now, &self.policy, worker);
        let lost = said.filter(|(_, reach)| *reach == Reach::Lost).map(|(broker, _)| broker);
        lost.filter(|broker| self.brokers.missed_by_few.contains(broker))
    }

    /// Suspects a worker that is still alone in missing a broker, and by its tally has been so for too long.
    pub(super) fn suspect_by_tally(&self, now: Time, worker: WorkerId) -> Option<Finding> {
        let Brokers { missed_by_few, missed_by_many, .. } = &self.brokers;
        self.brokers.said_by(now, &self.policy, worker).find_map(|(broker, reach)| {
            let Reach::LostAloneFor(time) = reach else { return None };
            let is_to_blame = missed_by_few.contains(&broker) && !missed_by_many.contains_key(&broker);
            let heart =
                self.heartbeats.get(worker).filter(|_| is_to_blame && time >= self.policy.last_resort_by_tally)?;
            let evidence = format!("it alone has missed {} for {} ms in all", describe(broker), time.as_millis());
            Some(Stall::of(&heart.member, Fault::CutFromBroker, evidence).finding)
        })
    }

    /// The leader's own stalls may have ended every suspicion before it was due.
    pub(super) fn judge_broker_tallies(&self, now: Time, record: &Record) -> Verdict {
        let findings =
            Vec::from_iter(self.assignment.members.iter().filter_map(|it| self.suspect_by_tally(now, it.id)));
        let failed = Vec::from_iter(findings.iter().flat_map(|finding| finding.workers.iter().copied()));
        match () {
            () if failed.is_empty() => Verdict::Sound,
            () if !survives(record, &failed) => Verdict::RollBack(findings),
            () => self.heartbeats.wait_if_cut_off(now, &self.assignment, &failed).unwrap_or(Verdict::Replace(findings)),
        }
    }

    pub(super) fn stalls_by_brokers(&self, now: Time) -> Vec<Stall> {
        let mut stalls = Vec::from_iter(self.stalls_of_cut_off_workers(now));
        let members = Vec::from_iter(stalls.iter().filter_map(|it| self.assignment.member(it.finding.workers[0])));
        let Some(zone) = failed_zone(&self.policy, &self.assignment, &members) else { return stalls };
        let mut stall = Stall { host: zone.clone(), is_zone: true, ..stalls.swap_remove(0) };
        stall.finding.workers = members.iter().map(|member| member.id).collect();
        vec![stall]
    }

    fn stalls_of_cut_off_workers(&self, now: Time) -> impl Iterator<Item = Stall> {
        self.brokers.cut_off.iter().filter_map(move |(&worker, &(broker, since))| {
            // A first connection needs a lookup, a handshake and a login, from a broker that all are calling at once.
            let has_met = self.brokers.met.get(&worker).is_some_and(|met| met.contains(&broker));
            let earliest = if has_met { since } else { since.max(self.started_by(worker)) };
            let evidence = format!(
                "it has called {} lost for {} ms, and {} workers hear it",
                describe(broker),
                (now - since).as_millis(),
                self.brokers.saying(broker, Reach::Good).count()
            );
            // A store that has just come back must have time to answer this worker's next greeting too.
            let wait = match broker {
                Broker::Other(store) => self.policy.silence * store.slowness() - self.policy.witness_wait,
                Broker::Any | Broker::Numbered(_) => Duration::ZERO,
            };
            let due = earliest.max(self.brokers.witnessed_by(&self.policy, broker)) + wait;
            let member = self.assignment.member(worker).filter(|_| now >= due)?;
            Some(Stall { blocking_since: Some(due), ..Stall::of(member, Fault::CutFromBroker, evidence) })
        })
    }
}

/// The zone that all these members are in, if they are of more hosts than are tolerated and every task has a copy elsewhere.
/// They then count as one host, as they do in placement.
fn failed_zone<'a>(policy: &Policy, assignment: &Assignment, members: &[&'a Member]) -> Option<&'a String> {
    let zone = members.first()?.zone.as_ref()?;
    let is_inside = |member: &Member| member.zone.as_ref() == Some(zone);
    let is_dispensable =
        || assignment.tasks.iter().all(|task| task.workers().any(|it| !assignment.member(it).is_some_and(is_inside)));
    (members.iter().all(|it| is_inside(it)) && count_hosts(members) > policy.ration && is_dispensable()).then_some(zone)
}

fn count_hosts(members: &[&Member]) -> usize {
    BTreeSet::from_iter(members.iter().map(|member| &member.host)).len()
}

fn describe(broker: Broker) -> String {
    match broker {
        Broker::Any => "every broker".to_owned(),
        Broker::Numbered(number) => format!("broker {number}"),
        Broker::Other(Store::Control) => "the control store".to_owned(),
        Broker::Other(Store::Tables) => "PostgreSQL".to_owned(),
        Broker::Other(Store::Checkpoints) => "the checkpoint store".to_owned(),
        Broker::Other(Store::Log) => "the embedded log".to_owned(),
    }
}
