//! The [`Scheduling`] part of a [`Driver`](super::Driver).

use crate::Role;
use std::time::Duration;

/// Whether a round has time for steps, and whose turn is most urgent.
pub trait Scheduling {
    /// Whether this round is one in which live steps may be taken at all.
    fn is_step_time(&self) -> bool;

    /// Whether this round has time for another task's steps. It must have, until some task has taken one.
    fn has_time(&mut self) -> bool;

    /// If a source has more to read than its last step could take, how long ago the next message was written.
    fn unread_age(&mut self, primary: Role) -> Option<Duration>;
}
