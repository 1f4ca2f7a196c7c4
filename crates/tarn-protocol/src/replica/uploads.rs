//! The parts of checkpoints that a worker has yet to upload (rule 6).
//!
//! They are the worker's and not its primaries'. A successor has no snapshot of an earlier cut, so a primary that is
//! replaced still finishes its part. That needs no fence: a complete cut is the same whoever stores it.
//!
//! A part may use the files of its *base*, the last checkpoint that completes before it. Older files may be pruned at any
//! moment, so the base must not be guessed. It is known once the record lists this checkpoint as the one being uploaded.

use crate::driver::Driver;
use crate::{Config, Progress, Record, Safeguard, TaskId, Tick};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct Uploads {
    unfinished: BTreeMap<TaskId, Tick>,
    /// Those of them whose base the driver has yet to be told.
    baseless: BTreeSet<TaskId>,
}

impl Uploads {
    pub fn add(
        &mut self,
        driver: &mut dyn Driver,
        config: &Config,
        progress: &Progress,
        task: TaskId,
        checkpoint: Tick,
    ) {
        self.unfinished.insert(task, checkpoint);
        self.baseless.insert(task);
        if !config.keeps(Safeguard::KnownBase) && self.baseless.remove(&task) {
            driver.name_base(task, progress.checkpoint);
        }
    }

    pub fn on_uploaded(&mut self, task: TaskId, checkpoint: Tick) {
        if self.unfinished.get(&task) == Some(&checkpoint) {
            self.unfinished.remove(&task);
        }
    }

    /// Gives up on those whose checkpoint can no longer complete, and names the base of those whose cut has.
    pub fn follow(&mut self, driver: &mut dyn Driver, Record { assignment, progress, .. }: &Record) {
        let is_open = |cut: &Tick| cut.epoch == assignment.epoch && *cut > progress.cut;
        let is_void = |_: &TaskId, cut: &mut Tick| progress.has_ended() || *cut != progress.uploading && !is_open(cut);
        self.unfinished.extract_if(.., is_void).for_each(|(task, _)| driver.cancel_upload(task));
        self.baseless.retain(|task| self.unfinished.contains_key(task));
        for task in self.baseless.extract_if(.., |task| self.unfinished[task] == progress.uploading) {
            driver.name_base(task, progress.checkpoint);
        }
    }

    /// The checkpoint that is being uploaded, if none of it is left to do here. Its cut is complete, so every part has begun.
    pub fn finished(&self, record: &Record) -> Tick {
        let checkpoint = record.progress.uploading;
        if self.unfinished.values().any(|cut| *cut == checkpoint) { Tick::ZERO } else { checkpoint }
    }
}
