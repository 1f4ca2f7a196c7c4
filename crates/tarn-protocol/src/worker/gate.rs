//! Rule 1: which letters a worker may open.
//!
//! A letter waits until the worker has read the assignment of its epoch. By then the worker knows of every
//! incarnation that the letter could be about, so fencing is one comparison: a role that was appointed after the letter
//! was written is not the one that wrote it, nor the one that it was meant for.

use crate::message::{Body, TaskMessage};
use crate::{Assignment, Epoch, TaskId, WorkerId};
use std::collections::VecDeque;

/// Credit bounds what well-behaved peers can send meanwhile. Letters beyond this are lost, and sent again.
const HELD_LETTERS_MAX: usize = 1 << 14;

/// Letters from epochs that the worker has not read.
#[derive(Default)]
pub(super) struct Gate {
    held: VecDeque<(WorkerId, TaskMessage)>,
}

impl Gate {
    pub fn hold(&mut self, sender: WorkerId, task_message: TaskMessage) {
        if self.held.len() < HELD_LETTERS_MAX {
            self.held.push_back((sender, task_message));
        }
    }

    pub fn release(&mut self) -> VecDeque<(WorkerId, TaskMessage)> {
        std::mem::take(&mut self.held)
    }
}

/// Whether the role that wrote a letter still exists. It was handed over by `sender`, who wrote it or relays it.
pub(super) fn writer_stands(assignment: &Assignment, sender: WorkerId, task_message: &TaskMessage) -> bool {
    stands(
        assignment,
        task_message.from,
        matches!(task_message.body, Body::FromStandby(_)).then_some(sender),
        task_message.epoch,
    )
}

/// Whether the role that a letter was meant for still exists.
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
        // The first test spares nearly every letter a cache miss.
        None => written == assignment.epoch || placement.incarnation <= written,
    }
}
