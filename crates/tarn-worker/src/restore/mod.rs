//! Giving a replica its state: from a checkpoint, from this disk, from its primary, or from the tasks of a stopped job.

mod exchange;
mod heirs;
pub(crate) mod keeper;
mod lazy_copy;
pub(crate) mod loading;
pub(crate) mod local_copies;
pub(crate) mod other_code;
pub(crate) mod rescale;
pub(crate) mod salvage;
pub(crate) mod snapshot_copy;

use tarn_protocol::{Epoch, Record, Tick};

/// Which checkpoint a record has.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Checkpointed {
    reshaped: Epoch,
    pub complete: Tick,
}

impl Checkpointed {
    pub fn of(Record { assignment, progress, .. }: &Record) -> Checkpointed {
        Checkpointed { reshaped: assignment.reshaped, complete: progress.checkpoint }
    }

    /// Whether a checkpoint is of the job that this one has gone on from, in which a task may have had another number.
    pub fn is_former(&self, checkpoint: Tick) -> bool {
        checkpoint.epoch < self.reshaped
    }
}
