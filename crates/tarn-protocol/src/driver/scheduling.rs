//! The [`Scheduling`] part of a [`Driver`](super::Driver).

use crate::Role;
use std::time::Duration;

/// Whether a round has time for steps, and whose turn is most urgent.
pub trait Scheduling {
    /// Whether this round is one in which live steps may be taken at all.
    fn is_step_time(&self) -> bool;

    /// How long after this round's start the next live steps are expected. A wrong answer only costs a write or a wait.
    fn until_next_steps(&self) -> Duration;

    /// Whether this round has time for another task's steps. It must have, until some task has taken one.
    fn has_time(&mut self) -> bool;

    /// How long a live primary's input has waited, where only the driver can see it.
    fn waits(&mut self, primary: Role) -> Waits;
}

/// The ages of the oldest things that one primary has yet to deal with.
#[derive(Clone, Copy, Debug, Default)]
pub struct Waits {
    /// A message that a source could read. If it came before the primary began, its age may be overstated without limit.
    pub unread: Option<Duration>,
    /// The same for a message that it may not read yet, because of event time or a table that is being loaded.
    pub paused: Option<Duration>,
    /// A call that is unanswered.
    pub call: Option<Duration>,
    /// Whether it is a source with a partition of which its store has said nothing yet.
    pub is_unsure: bool,
}
