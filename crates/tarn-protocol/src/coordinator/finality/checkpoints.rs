//! Rule 6: a checkpoint is complete once every part is uploaded, and the leader has found it in its own store.
//!
//! From when its cut is complete it is in the record, and so outlives epochs and leaders. A primary that is replaced
//! meanwhile still uploads its part. Only if it cannot is the checkpoint given up, and then the next opens at once.
//!
//! A leader cannot tell whether the store is away for itself alone. So a spare looks too if a checkpoint stays uncounted, and
//! bids some time after the store has answered it. So the leader stays while the store is away for all.

use crate::coordinator::{Action, Coordinator, LAPSE_SILENCES};
use crate::{Assignment, Placement, Progress, Record, Safeguard, Tick, Time, WorkerId};

/// In silences: how long a former primary may be silent. A pause is usually over by then.
const SILENT_UPLOADER: u32 = 10;
/// In checkpoint intervals: how long it may take. It may have been replaced because it cannot reach the stores.
const SLOW_UPLOADER: u32 = 2;
/// In silences: how long a spare waits after the last upload before it looks for a checkpoint itself, and after its answer
/// before it bids. A store that has been away may answer the leader some seconds later. The same times hold in a rollback.
pub(crate) const SPARE_LOOKS_AFTER: u32 = 10;
pub(crate) const SPARE_BIDS_AFTER: u32 = 20;

/// What a coordinator knows of the checkpoint that is being uploaded.
#[derive(Default)]
pub(crate) struct Inspection {
    /// When, as a spare, it first heard that every part was uploaded.
    uploaded_at: Option<Time>,
    is_asked: bool,
    /// Whether the store has all of it, and when that became known.
    answer: Option<(bool, Time)>,
}

impl Inspection {
    /// An answer lasts as long as its checkpoint and its leader. A spare that wins looks again, since its answer may be of
    /// any age, and the backup that it made is of the last leader's record.
    pub fn follow(&mut self, old: &Record, new: &Record) {
        if new.progress.uploading != old.progress.uploading || new.assignment.leader != old.assignment.leader {
            *self = Inspection::default();
        }
    }
}

impl Coordinator {
    /// Takes the answer to [`Action::InspectCheckpoint`].
    pub fn on_checkpoint_inspected(&mut self, now: Time, checkpoint: Tick, is_whole: bool) {
        if self.awaits_inspection() && checkpoint == self.record.progress.uploading {
            self.inspection.answer = Some((is_whole, now));
        }
    }

    /// Whether it still wants the answer to an [`Action::InspectCheckpoint`].
    pub fn awaits_inspection(&self) -> bool {
        self.inspection.is_asked && self.inspection.answer.is_none()
    }

    /// Whether the store has all of the checkpoint that is being uploaded, and since when that is known, if it is.
    fn inspect(&mut self) -> Option<(bool, Time)> {
        if !std::mem::replace(&mut self.inspection.is_asked, true) {
            self.actions.push_back(Action::InspectCheckpoint(self.record.progress.uploading));
        }
        self.inspection.answer
    }

    /// The workers that have yet to upload a part for a task that they no longer run.
    fn owing_former_uploaders(&self) -> Vec<WorkerId> {
        let checkpoint = self.record.progress.uploading;
        let report = |worker| self.contacts.get(worker).and_then(|contact| contact.report.as_ref());
        let owes = |worker: &WorkerId| report(*worker).is_none_or(|report| report.standing.uploaded < checkpoint);
        let former = self.record.assignment.former_uploaders.iter().filter(|(cut, _)| *cut == checkpoint);
        let former = former.map(|(_, worker)| *worker).filter(|_| self.config.keeps(Safeguard::FormerParts));
        former.filter(owes).collect()
    }

    /// Whether this spare has long been able to settle the checkpoint that the leader has not.
    pub(crate) fn outdoes_leader_at_checkpoint(&mut self, now: Time) -> bool {
        if !self.hears_all_uploads_done(now) {
            return false;
        }
        let (silence, uploaded_at) = (self.config.silence, *self.inspection.uploaded_at.get_or_insert(now));
        now >= uploaded_at + silence * SPARE_LOOKS_AFTER
            && self.inspect().is_some_and(|(_, answered_at)| now >= answered_at + silence * SPARE_BIDS_AFTER)
            // The leader may have been waiting for the control store instead.
            && now >= self.store.failed_at + silence * LAPSE_SILENCES
    }

    fn hears_all_uploads_done(&self, now: Time) -> bool {
        let Record { assignment, progress, .. } = &self.record;
        let is_done = |task: &Placement| {
            let report = self.contacts.report(task.primary, assignment.epoch);
            report.is_some_and(|report| report.standing.uploaded >= progress.uploading)
        };
        progress.uploading != Tick::ZERO
            && !progress.has_ended()
            && assignment.tasks.iter().all(is_done)
            && self.owing_former_uploaders().is_empty()
            && self.hears_every_member(now)
    }

    /// Notes in `progress` that the checkpoint which is being uploaded is complete, or never will be.
    pub(crate) fn judge_uploads(&mut self, now: Time, progress: &mut Progress) {
        let checkpoint = self.record.progress.uploading;
        if checkpoint == Tick::ZERO {
            return;
        }
        let owing = self.owing_former_uploaders();
        let is_overdue = now >= self.ticker.checkpoint_opened_at + self.config.checkpoint_interval * SLOW_UPLOADER;
        let is_gone = |worker: &WorkerId| {
            let heartbeats = &self.health.heartbeats;
            heartbeats.was_reset(*worker)
                || heartbeats.has_been_silent(now, *worker, self.config.silence * SILENT_UPLOADER)
        };
        if owing.is_empty() && self.ticker.uploaded() >= checkpoint {
            let Some((is_whole, _)) = self.inspect() else { return };
            if is_whole {
                progress.complete_checkpoint();
            }
            progress.uploading = Tick::ZERO;
        } else if owing.iter().any(|worker| is_overdue || is_gone(worker)) {
            progress.uploading = Tick::ZERO;
        }
    }
}

/// Lists in `next` the workers that may owe a part of `checkpoint` for a task that they will no longer run.
pub(crate) fn note_former_uploaders(old: &Record, next: &mut Assignment, checkpoint: Tick) {
    let replaced = old.assignment.tasks.iter().zip(&next.tasks).filter(|(was, is)| was.incarnation != is.incarnation);
    let owing = replaced.map(|(was, _)| was).filter(|was| was.incarnation <= checkpoint.epoch);
    next.former_uploaders.retain(|(cut, _)| *cut == checkpoint);
    next.former_uploaders.extend(owing.map(|was| (checkpoint, was.primary)));
    next.former_uploaders.sort_unstable();
    next.former_uploaders.dedup();
}
