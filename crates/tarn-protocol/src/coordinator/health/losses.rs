//! Which host is losing packets.
//!
//! Such a host answers everyone, but late. The age of a worker's requests would not show whose fault that is, since a slow
//! broker also delays only those that use it. But the kernel of a slow or frozen process still acknowledges what it is sent.
//! So workers say when their connections have waited for a lost packet.
//!
//! Both ends of a *way* have the same losses. The fault is with the end that has them on its other ways too.
//! `journal/lost-packets.md` has the figures.

use super::{Fault, Finding, Health, Policy, Stall, median};
use crate::message::{Losses, Peer};
use crate::{Assignment, CoordinatorId, Record, Time, WorkerId};
use std::collections::{BTreeMap, BTreeSet};

/// A host stalls the job if it has waited in this many more of the last intervals than the median host. One lost packet costs up to four.
const STALLING_INTERVALS: u32 = Losses::INTERVALS / 2;
/// And in one of the latest of all, so that a burst which is over costs no eviction.
const LATEST_INTERVALS: u32 = 0b111;
/// A way that has waited in this many has lost more than one packet.
const LOSSY_INTERVALS: u32 = 6;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum End {
    Host(String),
    Leader,
    Broker(u64),
}

#[derive(Default)]
pub(super) struct Ways {
    /// What each worker last said, and when.
    said: BTreeMap<WorkerId, (Time, Losses)>,
    /// For each end, the intervals in which its way to each other end has waited.
    by_end: BTreeMap<End, BTreeMap<End, u32>>,
    reviewed_at: Time,
    /// The brokers to which several hosts have had losses, and when they last had. Their connections recover one by one.
    lossy_brokers: BTreeMap<u64, Time>,
    /// The workers that were evicted for their losses, and when each last had one.
    kept_out: BTreeMap<WorkerId, Time>,
    /// When the newest members joined. What they lost before, as in a cut that has healed, held nobody up.
    joined_at: BTreeMap<WorkerId, Time>,
}

impl Ways {
    pub fn on_losses(&mut self, now: Time, worker: WorkerId, losses: Losses, leader: CoordinatorId) {
        if losses.0.iter().any(|(peer, bits)| bits & 1 != 0 && self.shows_own_loss(*peer, leader)) {
            self.kept_out.entry(worker).and_modify(|at| *at = now);
        }
        self.said.insert(worker, (now, losses));
    }

    /// Whether a wait for this peer speaks against a worker that is no member.
    fn shows_own_loss(&self, peer: Peer, leader: CoordinatorId) -> bool {
        match peer {
            Peer::Broker(broker) => !self.lossy_brokers.contains_key(&broker),
            Peer::Coordinator(coordinator) => coordinator == leader,
            Peer::Worker(_) => false,
        }
    }

    pub fn follow(&mut self, now: Time, old: &Assignment, new: &Assignment) {
        self.joined_at.extend(new.members.iter().filter(|it| old.member(it.id).is_none()).map(|it| (it.id, now)));
    }

    pub fn keep_out(&mut self, now: Time, worker: WorkerId) {
        self.kept_out.insert(worker, now);
    }

    /// To how many other ends a host has lossy ways, beyond the one that any broken link has.
    pub fn further_ways_of(&self, host: &str) -> usize {
        let others = self.by_end.get(&End::Host(host.to_owned())).into_iter().flat_map(BTreeMap::keys);
        others.filter(|other| !self.is_lossy_broker(other)).count().saturating_sub(1)
    }

    fn is_lossy_broker(&self, end: &End) -> bool {
        matches!(end, End::Broker(broker) if self.lossy_brokers.contains_key(broker))
    }

    /// In how many intervals the median member's host has waited, on its ways to any but this `suspect`.
    fn usual_intervals(&self, assignment: &Assignment, suspect: &str) -> u32 {
        let hosts = BTreeSet::from_iter(assignment.members.iter().map(|it| &it.host).filter(|host| *host != suspect));
        let suspect = End::Host(suspect.to_owned());
        median(hosts.into_iter().map(|host| {
            let ways = self.by_end.get(&End::Host(host.clone())).into_iter().flatten();
            ways.filter(|(other, _)| **other != suspect).fold(0, |all, (_, bits)| all | bits).count_ones()
        }))
    }

    /// What the members have said, as it stands now.
    fn of_members<'a>(
        &'a self,
        now: Time,
        policy: &'a Policy,
        assignment: &'a Assignment,
    ) -> impl Iterator<Item = (WorkerId, &'a String, Peer, u32)> {
        let members = self.said.iter().filter_map(|(worker, said)| Some((assignment.member(*worker)?, said)));
        members.flat_map(move |(member, (at, losses))| {
            let intervals = (now - *at).div_duration_f32(policy.heartbeat) as u32;
            let as_member = move |worker: WorkerId| {
                let intervals = self.joined_at.get(&worker).map(|at| (now - *at).div_duration_f32(policy.heartbeat));
                !u32::MAX.unbounded_shl(intervals.map_or(u32::BITS, |it| it as u32))
            };
            losses.after(intervals).filter_map(move |(peer, bits)| {
                let other = if let Peer::Worker(other) = peer { as_member(other) } else { u32::MAX };
                let bits = bits & as_member(member.id) & other;
                (bits != 0).then_some((member.id, &member.host, peer, bits))
            })
        })
    }

    /// The ways of an end that the other end does not explain, since that has had less than half as many losses elsewhere.
    fn own_ways<'a>(&'a self, end: &End, totals: &'a BTreeMap<&End, u32>) -> impl Iterator<Item = u32> {
        let ways = self.by_end[end].iter().filter(|(other, bits)| match other {
            End::Broker(_) => !self.is_lossy_broker(other),
            // One unbroken wait is a cut. The worker's complaints are the judge of those, and would be charged twice.
            End::Host(_) | End::Leader => count_waits(**bits) > 1,
        });
        ways.filter(|(other, bits)| (totals[other] - bits.count_ones()) * 2 < bits.count_ones()).map(|(_, bits)| *bits)
    }
}

impl Health {
    /// Puts together what both ends of each way have said, if that is due.
    pub(super) fn review_ways(&mut self, now: Time) {
        let Health { ways, policy, assignment, heartbeats, brokers, .. } = self;
        if now < ways.reviewed_at + policy.heartbeat / 2 {
            return;
        }
        ways.said.retain(|_, (at, _)| now < *at + policy.heartbeat * Losses::INTERVALS);
        ways.joined_at.retain(|_, at| now < *at + policy.heartbeat * Losses::INTERVALS);
        ways.lossy_brokers.retain(|_, at| now < *at + policy.aftermath);
        // An evicted worker sends little but heartbeats, so it takes a while to show that it loses none.
        ways.kept_out.retain(|_, at| now < *at + policy.patience);
        let mut by_end = BTreeMap::<End, BTreeMap<End, u32>>::new();
        for (worker, host, peer, bits) in ways.of_members(now, policy, assignment) {
            // A worker or a broker that is lost altogether has rules of its own, which no loss must hasten or cross.
            let other = match peer {
                Peer::Worker(other) if !heartbeats.has_been_silent(now, other, policy.least_silence) => {
                    assignment.member(other).filter(|other| other.host != *host).map(|it| End::Host(it.host.clone()))
                }
                Peer::Broker(broker) if !brokers.is_any_lost(worker) => Some(End::Broker(broker)),
                Peer::Coordinator(coordinator) if coordinator == assignment.leader => Some(End::Leader),
                _ => None,
            };
            let Some(other) = other else { continue };
            for (end, other) in [(End::Host(host.clone()), other.clone()), (other, End::Host(host.clone()))] {
                *by_end.entry(end).or_default().entry(other).or_default() |= bits;
            }
        }
        for (end, others) in &by_end {
            let lossy = others.values().filter(|bits| bits.count_ones() >= LOSSY_INTERVALS);
            // Where all lose a few, one or another is unlucky in every second.
            let is_widespread = others.len() >= 3 && others.len() * 4 >= assignment.members.len();
            if let End::Broker(broker) = end
                && (lossy.count() >= 2 || is_widespread)
            {
                ways.lossy_brokers.insert(*broker, now);
            }
        }
        (ways.by_end, ways.reviewed_at) = (by_end, now);
    }

    /// Suspects the one host that has the most losses of its own.
    pub(super) fn stall_by_losses(&self, record: &Record) -> Option<Stall> {
        let total = |others: &BTreeMap<End, u32>| others.values().map(|bits| bits.count_ones()).sum();
        let totals = BTreeMap::from_iter(self.ways.by_end.iter().map(|(end, others)| (end, total(others))));
        let suspects = self.ways.by_end.keys().filter_map(|end| {
            let End::Host(host) = end else { return None };
            let own = Vec::from_iter(self.ways.own_ways(end, &totals));
            let bits = own.iter().fold(0, |all, bits| all | bits);
            if bits.count_ones() < STALLING_INTERVALS || bits & LATEST_INTERVALS == 0 {
                return None;
            }
            let members = record.assignment.members.iter().filter(|member| member.host == *host);
            let workers = Vec::from_iter(members.map(|member| member.id));
            (!workers.is_empty()).then_some((host, workers, own.len(), bits.count_ones()))
        });
        let (host, workers, ways, intervals) =
            suspects.max_by_key(|(_, workers, ways, _)| (*ways, self.rank_eviction(record, workers)))?;
        let excess = intervals.checked_sub(STALLING_INTERVALS + self.ways.usual_intervals(&record.assignment, host))?;
        // The longer it has already waited, the less is left to prove.
        let uncharged = self.policy.heartbeat * excess.saturating_sub(LATEST_INTERVALS.count_ones());
        let percent = intervals * 100 / Losses::INTERVALS;
        let evidence =
            format!("it has lately waited for lost packets {percent}% of the time, with {ways} of its peers");
        let stall = Stall::of(record.assignment.member(workers[0])?, Fault::Lossy, evidence);
        Some(Stall { host: host.clone(), uncharged, finding: Finding { workers, ..stall.finding }, ..stall })
    }

    /// Whether a worker that was evicted for its losses still has them, or one that was cut off has connections that wait for
    /// their next retry. As a standby it would hold the job up again.
    pub fn is_still_lossy(&self, now: Time, worker: WorkerId) -> bool {
        let is_waiting = |(at, losses): &(Time, Losses)| {
            let mut latest = losses.after((now - *at).div_duration_f32(self.policy.heartbeat) as u32);
            latest.any(|(peer, bits)| {
                bits & LATEST_INTERVALS != 0
                    && bits.count_ones() >= STALLING_INTERVALS
                    && self.ways.shows_own_loss(peer, self.assignment.leader)
            })
        };
        self.ways.kept_out.contains_key(&worker) || self.ways.said.get(&worker).is_some_and(is_waiting)
    }

    /// Whether it is the leader that loses packets: more hosts than are tolerated, and a quarter of all, lose them on their
    /// way to it, and hardly any on their way to this `spare`.
    pub fn is_leader_lossy(&self, now: Time, spare: CoordinatorId) -> bool {
        let ways_to = |coordinator| {
            let mut by_host = BTreeMap::<_, u32>::new();
            let all = self.ways.of_members(now, &self.policy, &self.assignment);
            for (_, host, _, bits) in all.filter(|(_, _, peer, _)| *peer == Peer::Coordinator(coordinator)) {
                *by_host.entry(host).or_default() |= bits;
            }
            by_host.into_values()
        };
        let is_lossy = |bits: &u32| bits.count_ones() >= LOSSY_INTERVALS;
        let lossy =
            ways_to(self.assignment.leader).filter(|bits| is_lossy(bits) && bits & LATEST_INTERVALS != 0).count();
        let hosts = || BTreeSet::from_iter(self.assignment.members.iter().map(|it| &it.host)).len();
        // The workers on the leader's own host lose theirs to the spare.
        lossy > self.policy.ration && lossy * 4 >= hosts() && ways_to(spare).filter(is_lossy).count() <= 1
    }
}

/// How many runs of intervals there are.
fn count_waits(bits: u32) -> u32 {
    (bits & !(bits << 1)).count_ones()
}
