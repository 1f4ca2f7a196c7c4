//! Whether this is a bad time for a move that can wait.
//!
//! A handover is a takeover, and every sink of the job then waits for stores that it does not otherwise need. So one that is
//! made while a broker is away spreads that broker's trouble to all output.

use super::Health;
use crate::Time;
use std::time::Duration;

/// When the present spell of trouble began, and when it last showed.
#[derive(Clone, Copy)]
pub(super) struct Unrest {
    since: Time,
    seen_at: Time,
}

impl Health {
    /// Takes the job's lag, less the time that input has queued. A job that only has too much work needs its moves.
    pub(super) fn review_unrest(&mut self, now: Time, lag: Duration) {
        self.unrest.take_if(|unrest| now >= unrest.seen_at + self.policy.settling);
        if lag >= self.policy.settling || self.brokers.is_any_missed(&self.assignment) {
            self.unrest.get_or_insert(Unrest { since: now, seen_at: now }).seen_at = now;
        }
    }

    /// Whether moves for balance should wait. A broker that stays away must not put them off for good.
    pub fn is_in_unrest(&self, now: Time) -> bool {
        self.unrest.is_some_and(|unrest| now < unrest.since + self.policy.unrest_max)
    }
}
