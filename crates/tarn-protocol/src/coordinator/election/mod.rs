//! When a spare coordinator bids for the lead. The control store decides who wins.
//!
//! Workers are the witnesses. A spare that merely cannot hear the leader has learned nothing, and one that hears few
//! workers would make a worse leader than the one that it deposed.
//!
//! The two sides of a partition may each have enough witnesses, since idle workers count, and members that seem dead
//! do not. So a leader that has taken over where this spare's workers cannot hear it is deposed only by a majority of
//! all members, which one side at most can have, or once it has missed a renewal of its record, as when it has died.

pub(crate) mod store_probe;

use super::failover::takeover;
use super::{Change, Coordinator};
use crate::message::Report;
use crate::{Member, Placement, Safeguard, Time, WorkerId};
use std::collections::BTreeSet;
use std::time::Duration;

/// In silences: how often a leader that hears any worker writes the record, even with nothing to say; and for how long
/// it must have failed to, with the control store in reach, before a spare that hears any worker bids.
const RENEW_SILENCES: u32 = 2;
/// In silences: for how long a record stands still before its leader is taken for gone.
pub const LAPSE_SILENCES: u32 = 6;
/// In silences: by when a renewal has been missed, allowing for the time to write it and to read it.
const OVERDUE_SILENCES: u32 = RENEW_SILENCES + 1;
/// In silences: how long a leader may go without fencing a sink before it lets a spare try.
const FENCING_SILENCES: u32 = 120;
/// The next leader starts from nothing, and may be no quicker. So that time doubles whenever it has cost a coordinator
/// the lead, up to this often.
pub(crate) const FENCING_DOUBLINGS_MAX: u32 = 8;

/// What a coordinator knows about who leads, and about whether that leader is fit to.
#[derive(Default)]
pub(super) struct Election {
    /// When the leader was last seen to change.
    pub leader_seen_at: Time,
    /// Whether this coordinator saw the present leader take over, and has yet to see its own workers follow.
    pub is_leader_apart: bool,
    pub comparison: store_probe::Comparison,
}

impl Coordinator {
    /// A leader that is in no position to lead lets its record lapse.
    pub(crate) fn should_renew(&self, now: Time) -> bool {
        now >= self.store.record_seen_at + self.lease_time(RENEW_SILENCES)
            && self.heard(now).next().is_some()
            && !self.is_stuck_fencing(now)
    }

    pub(crate) fn is_stuck_fencing(&self, now: Time) -> bool {
        let patience =
            self.config.silence * (FENCING_SILENCES << self.failover.fencing_lapses.min(FENCING_DOUBLINGS_MAX));
        matches!(self.failover.fencing, Some((_, None)))
            && !self.record.progress.has_ended()
            && now >= self.store.epoch_seen_at.max(self.failover.sink_fenced_at) + patience
    }

    /// So many silences, or a third of that during a trade, whose primaries stand still until the leader writes again.
    fn lease_time(&self, silences: u32) -> Duration {
        let is_trading = self.record.assignment.tasks.iter().any(Placement::is_trading);
        self.config.silence * silences / if is_trading { 3 } else { 1 }
    }

    /// Whether it leads as far as it has read, but may have been replaced since. While the control store is away for
    /// everyone, the members show that it has not.
    pub fn doubts_lead(&self, now: Time) -> bool {
        let assignment = &self.record.assignment;
        let follows = |(member, report): &(&Member, &Report)| {
            assignment.member(member.id).is_some() && report.leader == self.me && !report.orphaned
        };
        self.is_leader()
            && now >= self.store.answered_at + self.config.silence * LAPSE_SILENCES
            && self.heard(now).filter(follows).count() * 2 <= assignment.members.len()
    }

    /// The record with which this spare would take the lead, if it should.
    pub(crate) fn bid(&mut self, now: Time) -> Option<Change> {
        self.election.is_leader_apart = self.election.is_leader_apart && !self.is_leader_followed(now);
        // Workers need a moment to hear of a new leader.
        if self.record.version > 0 && now < self.election.leader_seen_at + self.config.silence {
            return None;
        }
        if let Some(gone) = self.gone_with_leader(now) {
            let findings = self.health.findings_on(now, &gone);
            return Some(self.take_over(now, &findings));
        }
        let should_bid = self.has_lost_leader(now)
            || self.health.is_leader_lossy(now, self.me) && self.hears_every_member(now)
            || self.outdoes_leader_at_checkpoint(now)
            || self.outdoes_leader_at_rollback(now);
        should_bid.then(|| Change {
            assignment: Some(self.next_assignment().into()),
            progress: self.record.progress.clone(),
            cause: None,
        })
    }

    /// A spare that misses any would evict it on taking the lead.
    pub(crate) fn hears_every_member(&self, now: Time) -> bool {
        self.record.assignment.members.iter().all(|member| self.health.heartbeats.is_heard(now, member.id))
    }

    /// Whether the control store should be read ahead of time, as a witness that this coordinator can hear.
    pub(crate) fn wants_store_witness(&self, now: Time) -> bool {
        self.store.asked_at.is_some_and(|at| now >= at + self.config.heartbeat_interval())
            && (self.is_leader() || self.heard(now).any(|(_, report)| report.misses_leader))
            && self.health.heartbeats.needs_store_witness(now, &self.record.assignment)
    }

    fn has_lost_leader(&self, now: Time) -> bool {
        // A leader that cannot write the record can still tick, so its workers are content. But it completes no cut,
        // and can answer no failure.
        let still_since = self.store.record_seen_at.max(self.store.failed_at);
        if now >= still_since + self.lease_time(LAPSE_SILENCES) {
            return self.heard(now).next().is_some();
        }
        // For the sake of workers that hear none of them, coordinators would take the lead from each other for ever.
        let (heartbeats, limit) = (&self.health.heartbeats, self.health.silence_limit(now));
        let would_follow = |(member, report): &(&Member, &Report)| {
            (report.orphaned || heartbeats.misses_leader_beyond(now, member.id, limit))
                && !heartbeats.is_out_of_earshot(member.id)
        };
        let orphans = || self.heard(now).filter(would_follow).map(|(member, _)| member.id);
        let assignment = &self.record.assignment;
        let orphaned_members = orphans().filter(|id| assignment.member(*id).is_some()).count();
        if self.election.is_leader_apart && now < still_since + self.config.silence * OVERDUE_SILENCES {
            return orphaned_members * 2 > assignment.members.len();
        }
        // Resets that too few have witnessed may be real all the same. A leader that lived would have evicted those few by now.
        let is_leader_idle = orphaned_members > 0 && self.store.answered_at >= still_since + self.config.silence;
        let is_dead = |id| {
            heartbeats.is_dead(id)
                || is_leader_idle
                    && heartbeats.was_reset(id)
                    && heartbeats.has_been_silent(now, id, self.health.policy.settling)
        };
        let connected = assignment.members.iter().filter(|it| !is_dead(it.id)).count();
        orphans().count() > connected - orphaned_members || self.outdoes_leader_at_hearing(now)
    }

    /// Whether the leader has lost more hosts than are tolerated, and this spare none. A new leader costs less than their
    /// eviction would. And a leader that is being cut off goes at once, and not only when it has lost most workers.
    fn outdoes_leader_at_hearing(&self, now: Time) -> bool {
        let (heartbeats, limit) = (&self.health.heartbeats, self.health.silence_limit(now));
        let is_lost = |id| heartbeats.misses_leader_beyond(now, id, limit) && !heartbeats.is_out_of_earshot(id);
        let lost = self.record.assignment.members.iter().filter(|member| is_lost(member.id));
        // What the others said before the cut does not show which side of it this spare is on.
        let is_still_heard =
            |it: &Member| !heartbeats.has_been_silent(now, it.id, self.config.heartbeat_interval() * 2);
        BTreeSet::from_iter(lost.map(|member| &member.host)).len() > self.health.policy.ration
            && self.hears_every_member(now)
            && self.record.assignment.members.iter().all(is_still_heard)
    }

    /// Whether most of the workers that this spare hears also hear the present leader.
    fn is_leader_followed(&self, now: Time) -> bool {
        let leader = self.record.assignment.leader;
        let followers = self.heard(now).filter(|(_, report)| report.leader == leader && !report.misses_leader);
        followers.count() * 2 > self.heard(now).count()
    }

    /// The members that fell silent together with the leader, as when its host has lost power or gone deaf, if the rest
    /// are at least as many and can do without them. The bid itself evicts these, so if the old leader is only cut off,
    /// it has no members left to win the lead back with.
    fn gone_with_leader(&self, now: Time) -> Option<Vec<WorkerId>> {
        let (heartbeats, assignment) = (&self.health.heartbeats, &self.record.assignment);
        let is_quick = self.config.keeps(Safeguard::QuickElection);
        let misses_leader = |member: &&Member| {
            let report = self.contacts.get(member.id).and_then(|contact| contact.report.as_ref());
            // What a worker said before it went quiet is no witness.
            !heartbeats.has_been_silent(now, member.id, self.config.least_silence())
                && !heartbeats.was_reset(member.id)
                && report.is_some_and(|report| report.orphaned || report.misses_leader && is_quick)
        };
        let witnesses = assignment.members.iter().filter(misses_leader).count();
        // With nobody to evict, two coordinators would take the lead from each other for ever.
        if witnesses == 0 || self.record.progress.has_ended() || self.reports().any(|(_, it)| it.lost_decisions) {
            return None;
        }
        // A deaf host goes on talking until its connections run out of room, so it falls silent late. Here the spare
        // and the workers have each missed a different process of it, so the least silence is enough.
        let is_tie = witnesses * 2 == assignment.members.len();
        let time = if is_tie && is_quick { self.config.least_silence() } else { self.health.silence_limit(now) };
        let gone = heartbeats.gone(now, assignment, time);
        let silent = gone.iter().filter(|worker| !heartbeats.is_dead(**worker)).count();
        let is_all = witnesses + gone.len() == assignment.members.len();
        (is_all && (1..=witnesses).contains(&silent) && takeover::survives(&self.record, &gone)).then_some(gone)
    }
}
