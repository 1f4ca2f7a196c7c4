//! The [`Scheduling`] part of a [`Driver`](super::Driver).

use crate::Role;
use std::time::Duration;

/// Whether a round has time for steps, and whose turn is most urgent.
pub trait Scheduling {
    /// Whether this round is one in which live steps may be taken at all.
    fn is_step_time(&self) -> bool;

    /// What a live primary should do in this round. A later round must come for whatever it may not.
    fn take_turn(&mut self, primary: Role) -> Turn;

    /// Tells how a primary stands after each poll, whether or not it had a turn.
    fn note_polled(&mut self, primary: Role, polled: Polled);

    /// Whether this round has time for another task's steps. It must have, until some task has taken one.
    fn has_time(&mut self) -> bool;

    /// How long a live primary's input has waited, where only the driver can see it.
    fn waits(&mut self, primary: Role) -> Waits;
}

/// What a live primary does in one round.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Turn {
    /// Nothing.
    Skip,
    /// It follows the ticks, and sends and commits what is ready.
    PassOn,
    /// It also takes a step, if it can.
    Step,
}

/// How a primary stands after a poll.
#[derive(Clone, Copy, Debug)]
pub enum Polled {
    /// It takes no live steps yet.
    Recovering,
    /// It does.
    Live {
        /// Whether it has just taken one.
        has_stepped: bool,
        /// Whether frames wait for its next.
        has_frames: bool,
        /// Whether frames that it has made wait for their decisions to be safe.
        holds_frames: bool,
    },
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
}
