//! Whether a rollback waits only because its leader cannot reach a store.
//!
//! A spare cannot see how the fencing gets on, and a new leader would begin it again. So time alone is no reason to bid.
//! The spare greets the stores, and asks the leader to do the same. It bids if they have answered it, and long afterwards
//! the leader has neither had its answers nor fenced a sink. So a leader stays that is only slow, or whose store is away for all.

use super::FENCING_DOUBLINGS_MAX;
use crate::coordinator::finality::checkpoints::{SPARE_BIDS_AFTER, SPARE_LOOKS_AFTER};
use crate::coordinator::{Action, Coordinator};
use crate::{CoordinatorId, Record, Time};

/// What a spare knows of the stores, during a rollback whose sinks are not yet fenced.
#[derive(Default)]
pub(crate) struct Comparison {
    /// When it began to wait for its next greeting.
    idle_since: Option<Time>,
    /// When it put the question that the leader has yet to answer, and when the stores answered its own greeting.
    asked_at: Option<Time>,
    answered_at: Option<Time>,
    /// How often it has taken the lead with such a question open, since the sinks were last fenced. Stores that are slow
    /// for all may answer each leader last, so each time doubles its patience.
    wins: u32,
}

impl Comparison {
    pub fn follow(&mut self, me: CoordinatorId, old: &Record, new: &Record) {
        if !awaits_fencing(new) {
            *self = Comparison::default();
        } else if new.assignment.leader != old.assignment.leader {
            let has_won = new.assignment.leader == me && self.answered_at.is_some();
            *self = Comparison { wins: self.wins + u32::from(has_won), ..Comparison::default() };
        }
    }
}

/// A job that has never started has left nothing in its stores by which a spare would know them.
fn awaits_fencing(Record { progress, .. }: &Record) -> bool {
    progress.started && progress.target.is_none() && !progress.has_ended()
}

impl Coordinator {
    /// Notes that the stores have answered this spare, in the [`Action::CompareStores`] of that time.
    pub fn on_stores_answered(&mut self, now: Time, asked_at: Time) {
        if self.election.comparison.asked_at == Some(asked_at) {
            self.election.comparison.answered_at = Some(now);
        }
    }

    /// Notes that the leader has answered in that one, or could not be asked.
    pub fn on_leader_answered(&mut self, asked_at: Time) {
        if self.election.comparison.asked_at == Some(asked_at) {
            self.election.comparison = Comparison { wins: self.election.comparison.wins, ..Comparison::default() };
        }
    }

    /// Whether it still wants the answers to an [`Action::CompareStores`].
    pub fn awaits_comparison(&self) -> bool {
        self.election.comparison.asked_at.is_some()
    }

    /// Whether this spare has long had the stores that the leader of a rollback has not.
    pub(crate) fn outdoes_leader_at_rollback(&mut self, now: Time) -> bool {
        if !awaits_fencing(&self.record) {
            return false;
        }
        let (silence, Comparison { idle_since, asked_at, answered_at, wins }) =
            (self.config.silence, &mut self.election.comparison);
        if asked_at.is_none() && now >= *idle_since.get_or_insert(now) + silence * SPARE_LOOKS_AFTER {
            *asked_at = Some(now);
            self.actions.push_back(Action::CompareStores { asked_at: now });
        }
        let patience = silence * (SPARE_BIDS_AFTER << (*wins).min(FENCING_DOUBLINGS_MAX));
        answered_at.is_some_and(|at| now >= at + patience) && self.hears_every_member(now)
    }
}
