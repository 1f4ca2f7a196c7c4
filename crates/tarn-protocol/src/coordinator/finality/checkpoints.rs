//! Rule 6: a checkpoint is complete once every part is uploaded, and the leader has found it in its own store.
//!
//! From when its cut is complete it is in the record, and so outlives epochs and leaders. A primary that is replaced
//! meanwhile still uploads its part, and its heir does if that one has failed. The checkpoint is given up only if neither can,
//! because the heir joined after the cut. The next then opens at once.
//!
//! A leader cannot tell whether the store is away for itself alone. So a spare looks too if a checkpoint stays uncounted, and
//! bids some time after the store has answered it. So the leader stays while the store is away for all.

use crate::coordinator::{Action, Coordinator, LAPSE_SILENCES};
use crate::{Assignment, Placement, Progress, Record, Tick, Time, WorkerId};

/// In silences: how long a former primary may be silent. A pause is usually over by then.
const SILENT_UPLOADER: u32 = 10;
/// In checkpoint intervals: how long it may take. It may have been replaced because it cannot reach the stores.
const SLOW_UPLOADER: u32 = 2;
/// In silences: how long an heir gets to find a part that a former primary has only just stored.
const LAST_LOOK: u32 = 4;
/// In silences: how long a spare waits after the last upload before it looks for a checkpoint itself, and after its answer
/// before it bids. A store that has been away may answer the leader some seconds later. The same times hold in a rollback.
pub(crate) const SPARE_LOOKS_AFTER: u32 = 10;
pub(crate) const SPARE_BIDS_AFTER: u32 = 20;

/// What a coordinator knows of the checkpoint that is being uploaded.
#[derive(Default)]
pub(crate) struct Inspection {
    /// When, as a spare, it first heard that every part was uploaded.
    uploaded_at: Option<Time>,
    /// Since when an heir has been missing a part that nobody is uploading.
    forsaken_at: Option<Time>,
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

    /// Whether an heir is missing a part, and no former primary can be expected to store it.
    fn is_part_forsaken(&self, now: Time) -> bool {
        let (Record { assignment, progress, .. }, heartbeats) = (&self.record, &self.health.heartbeats);
        let is_overdue = now >= self.ticker.checkpoint_opened_at + self.config.checkpoint_interval * SLOW_UPLOADER;
        let is_at_it = |&(cut, worker): &(Tick, WorkerId)| {
            let report = self.contacts.get(worker).and_then(|contact| contact.report.as_ref());
            let is_gone = heartbeats.was_reset(worker)
                || heartbeats.has_been_silent(now, worker, self.config.silence * SILENT_UPLOADER);
            // A member that has failed is about to be evicted, and then its heirs upload their reserves.
            cut == progress.uploading
                && report.is_none_or(|report| report.is_uploading)
                && (!is_gone || assignment.member(worker).is_some())
        };
        !assignment.former_uploaders.is_empty()
            && (is_overdue || !assignment.former_uploaders.iter().any(is_at_it))
            && self.reports().any(|(_, report)| report.misses_part)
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
            && self.hears_every_member(now)
    }

    /// Notes in `progress` that the checkpoint which is being uploaded is complete, or never will be.
    pub(crate) fn judge_uploads(&mut self, now: Time, progress: &mut Progress) {
        let checkpoint = self.record.progress.uploading;
        if checkpoint == Tick::ZERO {
            return;
        }
        let is_forsaken = self.is_part_forsaken(now);
        let forsaken_at = &mut self.inspection.forsaken_at;
        *forsaken_at = forsaken_at.or(Some(now)).filter(|_| is_forsaken);
        if self.ticker.uploaded() >= checkpoint {
            let Some((is_whole, _)) = self.inspect() else { return };
            if is_whole {
                progress.complete_checkpoint();
            }
            progress.uploading = Tick::ZERO;
        } else if forsaken_at.is_some_and(|at| now >= at + self.config.silence * LAST_LOOK) {
            progress.uploading = Tick::ZERO;
        }
    }
}

/// Lists in `next` the workers that may owe a part of `checkpoint` for a task that they will no longer run.
pub(crate) fn note_former_uploaders(old: &Record, next: &mut Assignment, checkpoint: Tick) {
    let replaced = old.assignment.tasks.iter().zip(&next.tasks).filter(|(was, is)| was.incarnation != is.incarnation);
    let owing = replaced.map(|(was, _)| was).filter(|_| checkpoint != Tick::ZERO);
    next.former_uploaders.retain(|(cut, _)| *cut == checkpoint);
    next.former_uploaders.extend(owing.map(|was| (checkpoint, was.primary)));
    next.former_uploaders.sort_unstable();
    next.former_uploaders.dedup();
}
