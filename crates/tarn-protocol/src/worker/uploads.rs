//! The parts of checkpoints that a worker has yet to upload (rule 6).
//!
//! They are the worker's and not its primaries'. A successor has no snapshot of an earlier cut, so a primary that is
//! replaced still finishes its part. That needs no fence: a complete cut is the same whoever stores it.

use super::Driver;
use crate::{Record, TaskId, Tick};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct Uploads(BTreeMap<TaskId, Tick>);

impl Uploads {
    pub fn add(&mut self, task: TaskId, checkpoint: Tick) {
        self.0.insert(task, checkpoint);
    }

    pub fn on_uploaded(&mut self, task: TaskId, checkpoint: Tick) {
        if self.0.get(&task) == Some(&checkpoint) {
            self.0.remove(&task);
        }
    }

    /// Gives up on those whose checkpoint can no longer complete.
    pub fn follow(&mut self, driver: &mut dyn Driver, Record { assignment, progress, .. }: &Record) {
        let is_open = |cut: &Tick| cut.epoch == assignment.epoch && *cut > progress.cut;
        let is_void = |_: &TaskId, cut: &mut Tick| progress.has_ended() || *cut != progress.uploading && !is_open(cut);
        self.0.extract_if(.., is_void).for_each(|(task, _)| driver.cancel_upload(task));
    }

    /// The checkpoint that is being uploaded, if none of it is left to do here. Its cut is complete, so every part has begun.
    pub fn finished(&self, record: &Record) -> Tick {
        let checkpoint = record.progress.uploading;
        if self.0.values().any(|cut| *cut == checkpoint) { Tick::ZERO } else { checkpoint }
    }
}
