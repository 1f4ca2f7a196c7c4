//! Rule 1: which messages a worker may open.
//!
//! A message waits until the worker has read the assignment of its epoch. By then the worker knows of every
//! incarnation that the message could be about, so fencing is one comparison: a role that was appointed after the message
//! was written is not the one that wrote it, nor the one that it was meant for.
//!
//! A leader may fail when it has told only some workers of an assignment. The others would then hold every message of
//! those, even the ones that they only relay. So a worker whose messages have waited asks a sender for its record.

use crate::message::{Body, TaskMessage};
use crate::{Assignment, Epoch, TaskId, Time, WorkerId};
use std::collections::VecDeque;
use std::time::Duration;

/// Credit bounds what well-behaved peers can send meanwhile. Messages beyond this are lost, and sent again.
const HELD_MESSAGES_MAX: usize = 1 << 14;

/// Messages from epochs that the worker has not read.
#[derive(Default)]
pub(super) struct Gate {
    held: VecDeque<(WorkerId, TaskMessage)>,
    /// When the first was held, or a sender was last asked for its record.
    waiting_since: Option<Time>,
}

impl Gate {
    pub fn hold(&mut self, now: Time, sender: WorkerId, task_message: TaskMessage) {
        self.waiting_since.get_or_insert(now);
        if self.held.len() < HELD_MESSAGES_MAX {
            self.held.push_back((sender, task_message));
        }
    }

    pub fn release(&mut self) -> VecDeque<(WorkerId, TaskMessage)> {
        std::mem::take(self).held
    }

    /// Whom to ask for the record, each time that messages have waited for `patience`.
    pub fn take_sender_to_ask(&mut self, now: Time, patience: Duration) -> Option<WorkerId> {
        *self.waiting_since.as_mut().filter(|since| now >= **since + patience)? = now;
        self.held.back().map(|(sender, _)| *sender)
    }
}

/// Whether the role that wrote a message still exists. It was handed over by `sender`, who wrote it or relays it.
pub(super) fn writer_stands(assignment: &Assignment, sender: WorkerId, task_message: &TaskMessage) -> bool {
    stands(
        assignment,
        task_message.from,
        matches!(task_message.body, Body::FromStandby(_)).then_some(sender),
        task_message.epoch,
    )
}

/// Whether the role that a message was meant for still exists.
pub(super) fn reader_stands(assignment: &Assignment, me: WorkerId, task_message: &TaskMessage) -> bool {
    stands(
        assignment,
        task_message.to,
        matches!(task_message.body, Body::ToStandby(_)).then_some(me),
        task_message.epoch,
    )
}

/// For a task's standby on some worker, or else for its primary.
fn stands(assignment: &Assignment, task: TaskId, standby: Option<WorkerId>, written: Epoch) -> bool {
    let Some(placement) = assignment.tasks.get(task.index()) else { return false };
    match standby {
        Some(worker) => placement.seat(worker).is_some_and(|seat| seat.since <= written),
        // The first test spares nearly every message a cache miss.
        None => written == assignment.epoch || placement.incarnation <= written,
    }
}
