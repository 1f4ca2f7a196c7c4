//! A coordinator's calls to the control store, of which one at a time is out.

use crate::{Record, Time};
use std::time::Duration;

#[derive(Default)]
pub(super) struct StoreClient {
    /// Whether the store has yet to answer, and whether it ever has.
    pub is_busy: bool,
    pub has_read: bool,
    pub asked_at: Option<Time>,
    pub answered_at: Time,
    /// When the store last failed or was slow to answer, as it may then have been for the leader too.
    pub failed_at: Time,
    /// When the record and its epoch were last seen to change.
    pub record_seen_at: Time,
    pub epoch_seen_at: Time,
}

impl StoreClient {
    /// Notes that a read or a swap has been sent.
    pub fn on_asked(&mut self, now: Time) {
        assert!(!self.is_busy, "answers carry no number, so a second call would be given the first one's answer");
        (self.is_busy, self.asked_at) = (true, Some(now));
    }

    /// Notes the answer, which is `None` if the store could not be reached.
    pub fn on_answer(&mut self, now: Time, record: Option<&Record>, silence: Duration) {
        self.is_busy = false;
        if record.is_none() || self.asked_at.is_some_and(|at| now >= at + silence) {
            self.failed_at = now;
        }
        if record.is_some() {
            (self.has_read, self.answered_at) = (true, now);
        }
    }
}
