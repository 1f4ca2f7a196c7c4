//! How the wait for a last copy's broken link or deafness outlasts the leader that began it.
//!
//! The leader keeps telling the workers which such troubles stand, and they repeat their tallies of that time to whoever
//! leads. A tally is no evidence. It only shortens the wait of a leader that has had the same trouble since its election.

use super::{Health, Stall};
use crate::message::{Tallies, Trouble};
use crate::{Time, WorkerId};
use std::collections::BTreeMap;
use std::mem::discriminant;
use std::time::Duration;

/// A leader begins no count while it has this many of the same kind. One is enough for a rollback, and each is told to every
/// worker. But a deaf worker's broken links lead to none, so they must leave room for its deafness.
const COUNTED_MAX: usize = 4;

#[derive(Default)]
pub(super) struct Troubles {
    /// Those that are being counted, with each worker's last tally and when it came.
    counted: BTreeMap<Trouble, BTreeMap<WorkerId, (Duration, Time)>>,
    /// When this leader will have heard of those that it took over.
    briefed_at: Time,
    /// When it last looked which still stand, and what it found.
    reviewed_at: Time,
    standing: Vec<Trouble>,
}

impl Troubles {
    /// Has the workers count the oldest trouble of a stall that waits for the last resort.
    pub fn count(&mut self, stall: &Stall) {
        let Some(oldest) = stall.troubles.first() else { return };
        let alike = self.counted.keys().filter(|it| discriminant(*it) == discriminant(oldest)).count();
        if alike < COUNTED_MAX && !stall.troubles.iter().any(|it| self.counted.contains_key(it)) {
            self.counted.insert(*oldest, BTreeMap::new());
        }
    }
}

impl Health {
    /// Notes that the lead has changed hands.
    pub fn on_new_leader(&mut self, now: Time) {
        self.heartbeats.led_since = now;
        let briefed_at = now + self.policy.settling;
        self.troubles = Troubles { briefed_at, reviewed_at: now, ..Troubles::default() };
    }

    pub(super) fn on_tallies(&mut self, now: Time, worker: WorkerId, Tallies(tallies): Tallies) {
        for (trouble, total) in tallies {
            self.troubles.counted.entry(trouble).or_default().insert(worker, (total, now));
        }
    }

    /// What the workers should now be told, if anything: those of the counted troubles that have stood since they last were.
    /// A leader that is out of touch with most says nothing, since the fault may be its own or the network's.
    pub fn review_troubles(&mut self, now: Time) -> Option<Vec<Trouble>> {
        let Troubles { reviewed_at, briefed_at, .. } = self.troubles;
        let last_at = reviewed_at.max(briefed_at);
        // An end is told at once, or the next leader might not learn of it.
        let has_ended = |trouble: &Trouble| !self.has_stood_since(now, last_at, *trouble);
        let is_due = now >= reviewed_at + self.policy.witness_wait || self.troubles.standing.iter().any(has_ended);
        // A new leader may not have heard of one yet. But if it kept silent about the rest, brief leaders would add up to nothing.
        let is_unsure = now < briefed_at + self.policy.witness_wait && self.troubles.counted.keys().any(has_ended);
        if !is_due || is_unsure || self.heartbeats.is_in_minority(now, &self.assignment) {
            return None;
        }
        let mut counted = std::mem::take(&mut self.troubles.counted);
        let had_any = !counted.is_empty();
        counted.retain(|trouble, _| self.has_stood_since(now, last_at, *trouble));
        counted.values_mut().for_each(|tallies| tallies.retain(|_, (_, at)| now < *at + self.policy.silence));
        let standing = counted.keys().copied().collect();
        self.troubles = Troubles { counted, reviewed_at: now, standing, ..self.troubles };
        had_any.then(|| self.troubles.standing.clone())
    }

    /// Whether earlier leaders have waited for long enough. The suspect still gets as long from this one as a silent worker would,
    /// until leaders that did not last so long have used up one more such wait.
    pub(super) fn is_overdue_by_tally(&self, now: Time, due_at: Time, stall: &Stall) -> bool {
        let Troubles { counted, briefed_at, .. } = &self.troubles;
        let has_waited = now >= due_at.max(*briefed_at) + self.policy.return_wait;
        let limit = self.policy.last_resort_by_tally + self.policy.last_resort * u32::from(!has_waited);
        let is_overdue = |trouble: &Trouble| {
            let tallies = counted.get(trouble).into_iter().flat_map(BTreeMap::values);
            let fresh = tallies.filter(|(_, at)| now < *at + self.policy.silence);
            // One worker may have missed the end of an earlier trouble, so most must agree.
            let overdue = fresh.clone().filter(|(total, _)| *total >= limit);
            overdue.count() * 2 > fresh.count() && self.has_stood_since(now, *briefed_at, *trouble)
        };
        stall.troubles.iter().any(is_overdue) && !self.heartbeats.is_in_minority(now, &self.assignment)
    }

    /// An outage of either end ends a trouble, as it restarts the leader's own count.
    fn has_stood_since(&self, now: Time, at: Time, trouble: Trouble) -> bool {
        let (since, ends) = match trouble {
            Trouble::Deaf(worker) => {
                (self.assignment.member(worker).and_then(|_| self.heartbeats.get(worker)?.deaf_since), [worker; 2])
            }
            Trouble::Link { accuser, accused } => (self.complaints.since(accuser, accused), [accuser, accused]),
        };
        let is_away = |end| self.heartbeats.has_been_silent(now, end, self.policy.aftermath);
        since.is_some_and(|since| since <= at) && !ends.into_iter().any(is_away)
    }
}
