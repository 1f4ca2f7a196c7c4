//! The parts of checkpoints that a worker has yet to see stored (rule 6).
//!
//! They are the worker's and not its primaries', so a primary that is replaced still finishes its part. That needs no fence:
//! a complete cut is the same whoever stores it.
//!
//! But that primary may be dead. So each standby keeps a *reserve*, which is its task as of the checkpoint's cut, until the
//! checkpoint is complete. A primary that is appointed after the cut, an *heir*, answers for the part too. It uploads its reserve
//! once the former primary is no member any more. Until then, or if it has none, it looks in the store until the part is there.
//!
//! A part may use the files of its *base*, the last checkpoint that completes before it. Older files may be pruned at any
//! moment, so the base must not be guessed. It is known once the record lists this checkpoint as the one being uploaded.

use crate::cut::Cut;
use crate::driver::Driver;
use crate::{Config, Progress, Record, Role, Safeguard, TaskId, Tick, WorkerId, wire};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct Uploads {
    /// Of the checkpoint that is being uploaded, or of one whose cut is open.
    parts: BTreeMap<TaskId, (Tick, Part)>,
    /// Those of them whose base the driver has yet to be told.
    baseless: BTreeSet<TaskId>,
    /// Each with the worker whose primary recorded the cut.
    reserves: BTreeMap<TaskId, (Cut, WorkerId)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Part {
    Uploading,
    /// This heir looks for another worker's upload.
    Awaited {
        heir: Role,
        is_missing: bool,
    },
    Stored,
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
        self.parts.insert(task, (checkpoint, Part::Uploading));
        self.baseless.insert(task);
        if !config.keeps(Safeguard::KnownBase) && self.baseless.remove(&task) {
            driver.name_base(task, progress.checkpoint);
        }
    }

    /// A standby has been told to apply all up to `cut`, which is of the checkpoint that is being uploaded.
    pub fn reserve(&mut self, driver: &mut dyn Driver, standby: Role, cut: &Cut, uploader: WorkerId) {
        driver.keep_reserve(standby);
        self.reserves.insert(standby.task, (cut.clone(), uploader));
    }

    /// Gives whether the task's part was being uploaded here, and not only looked for.
    pub fn on_uploaded(&mut self, task: TaskId, checkpoint: Tick) -> bool {
        self.part(task, checkpoint).is_some_and(|part| std::mem::replace(part, Part::Stored) == Part::Uploading)
    }

    pub fn on_missing(&mut self, task: TaskId, checkpoint: Tick) {
        if let Some(Part::Awaited { is_missing, .. }) = self.part(task, checkpoint) {
            *is_missing = true;
        }
    }

    /// [`inherit`](Uploads::inherit) then has the heir look for the part.
    pub fn on_reserve_lost(&mut self, driver: &mut dyn Driver, task: TaskId, checkpoint: Tick) {
        if self.part(task, checkpoint).is_some() {
            self.parts.remove(&task);
            driver.cancel_upload(task);
        }
    }

    fn part(&mut self, task: TaskId, checkpoint: Tick) -> Option<&mut Part> {
        self.parts.get_mut(&task).filter(|(cut, _)| *cut == checkpoint).map(|(_, part)| part)
    }

    /// Gives up on those whose checkpoint can no longer complete, and names the base of those whose cut has.
    pub fn follow(&mut self, driver: &mut dyn Driver, Record { assignment, progress, .. }: &Record) {
        let is_open = |cut: Tick| cut.epoch == assignment.epoch && cut > progress.cut;
        let is_over = |cut: Tick| progress.has_ended() || cut != progress.uploading && !is_open(cut);
        let is_void = |_: &TaskId, &mut (cut, part): &mut (Tick, Part)| {
            is_over(cut) || matches!(part, Part::Awaited { heir, .. } if !assignment.is_primary(heir))
        };
        let unfinished = self.parts.extract_if(.., is_void).filter(|(_, (_, part))| *part != Part::Stored);
        unfinished.for_each(|(task, _)| driver.cancel_upload(task));
        self.reserves.extract_if(.., |_, (cut, _)| is_over(cut.tick)).for_each(|(task, _)| driver.drop_reserve(task));
        self.baseless.retain(|task| self.parts.contains_key(task));
        for task in self.baseless.extract_if(.., |task| self.parts[task].0 == progress.uploading) {
            driver.name_base(task, progress.checkpoint);
        }
    }

    /// Has a primary answer for its task's part, if it is an heir.
    pub fn inherit(&mut self, driver: &mut dyn Driver, Record { assignment, progress, .. }: &Record, heir: Role) {
        let (task, checkpoint) = (heir.task, progress.uploading);
        let known = self.part(task, checkpoint).copied();
        if checkpoint == Tick::ZERO
            || heir.since <= checkpoint.epoch
            || matches!(known, Some(Part::Uploading | Part::Stored))
        {
            return;
        }
        let is_orphaned = self.reserves.get(&task).is_some_and(|(_, uploader)| assignment.member(*uploader).is_none());
        if is_orphaned && let Some((cut, _)) = self.reserves.remove(&task) {
            driver.upload_reserve(heir, checkpoint, progress.checkpoint, wire::encode(&cut));
            self.parts.insert(task, (checkpoint, Part::Uploading));
        } else if known.is_none() {
            driver.await_part(heir, checkpoint);
            self.parts.insert(task, (checkpoint, Part::Awaited { heir, is_missing: false }));
        }
    }

    /// The checkpoint that is being uploaded, if none of it is left to do here. Its cut is complete, so every part has begun.
    pub fn finished(&self, record: &Record) -> Tick {
        let checkpoint = record.progress.uploading;
        let is_left = |(cut, part): &(Tick, Part)| *cut == checkpoint && *part != Part::Stored;
        if self.parts.values().any(is_left) { Tick::ZERO } else { checkpoint }
    }

    /// Whether it is uploading any part, and not only looking for some.
    pub fn is_uploading(&self) -> bool {
        self.parts.values().any(|(_, part)| *part == Part::Uploading)
    }

    /// Whether an heir has looked in vain for a part that it does not upload.
    pub fn misses_part(&self) -> bool {
        self.parts.values().any(|(_, part)| matches!(part, Part::Awaited { is_missing: true, .. }))
    }
}
