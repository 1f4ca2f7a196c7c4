//! What a worker needs from its surroundings: a network, its tasks' code and state, and the durable stores.
//!
//! No call may block. One that starts slow work says which [`Event`] ends it. The driver keeps trying until that work
//! succeeds or its role is retired, and calls [`Worker::halt`](crate::worker::Worker::halt) if it never can.

mod checkpointing;
mod committing;
mod event;
mod logging;
mod replication;
mod scheduling;
mod stepping;

pub use checkpointing::Checkpointing;
pub use committing::{Commit, Committing};
pub use event::Event;
pub use logging::Logging;
pub use replication::{Changed, Replication};
pub use scheduling::{Scheduling, Waits};
pub use stepping::{Offer, StepResult, Stepping};

use crate::message::{Message, TaskMessage};
use crate::{TaskId, TraceEvent, WorkerId};
use std::time::Duration;

/// All that a worker asks of its surroundings. No method has a default, so the simulator must answer each.
pub trait Driver: Stepping + Replication + Checkpointing + Committing + Logging + Scheduling {
    /// Sends a message, or loses it.
    fn send(&mut self, to: WorkerId, message: Message);

    /// The same for a message that this worker only passes on.
    fn relay(&mut self, to: WorkerId, task_message: TaskMessage);

    /// Notes that something happened to a task.
    fn mark(&mut self, task: TaskId, mark: TraceEvent);

    /// Notes that a step's output has been committed, this long after the step.
    /// Its oldest input had then waited for `whole_wait`, if that is known.
    fn note_commit(&mut self, delay: Duration, whole_wait: Option<Duration>);
}
