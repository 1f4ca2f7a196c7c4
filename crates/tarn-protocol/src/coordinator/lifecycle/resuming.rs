//! The coordinator's part in getting a job out of a failure: other code that replays, or a waiver of the replay.

use crate::coordinator::{Change, Coordinator};
use crate::{Assignment, Epoch, JobPhase, Progress, Record, Repairs, Time, Waiver};
use std::sync::Arc;

/// Every assignment carries them.
const WAIVERS_KEPT: usize = 16;

impl Coordinator {
    /// Says that this job could replay the other job in `record`, which nobody runs. It then takes that job over, unless
    /// the record shows signs of life first.
    pub fn allow_replay(&mut self, record: &Record) {
        self.lifecycle.replayable = Some(record.clone());
    }

    /// Asks the leader of a job that failed after this `rollback` to go on from the last checkpoint without replay.
    /// Until the record shows it, the request is lost if the leader is.
    pub fn waive(&mut self, rollback: Epoch, waiver: Waiver) {
        self.lifecycle.waiver = Some((rollback, waiver));
    }

    /// The waiver that has been asked for, if it still answers the failure that the record shows.
    pub fn wanted_waiver(&self) -> Option<&Waiver> {
        let (rollback, waiver) = self.lifecycle.waiver.as_ref()?;
        (*rollback == self.record.assignment.rollback && self.record.allows_waiver()).then_some(waiver)
    }

    pub(crate) fn may_replay(&self) -> bool {
        let Record { version, assignment, progress } = &self.record;
        self.lifecycle.replayable.as_ref().is_some_and(|seen| {
            let is_same_run = seen.assignment.job == assignment.job && seen.assignment.rollback == assignment.rollback;
            is_same_run && (progress.has_ended() || seen.version == *version)
        })
    }

    /// Takes the lead of another version of the job, which then rolls back as one that was cancelled would.
    pub(crate) fn replace_code(&self) -> Change {
        let (job, former_job) = (self.job.clone(), self.record.job_of_checkpoint().to_owned());
        let assignment = Assignment { job, former_job, members: Vec::new(), ..self.next_assignment() };
        let phase = JobPhase::Resuming { replays: self.record.pending_waiver().is_none() };
        let progress = Progress { phase, halt: None, cancelled: true, ..self.record.progress.clone() };
        Change { assignment: Some(assignment.into()), progress, cause: None }
    }

    /// The one change to the record by which a job goes on from its checkpoint without replay.
    pub(crate) fn roll_back_without_replay(&mut self, now: Time, waiver: Waiver) -> Change {
        let mut change = self.roll_back(now, "an operator had it go on without replay".to_owned());
        let next = Arc::make_mut(change.assignment.as_mut().expect("a rollback has an assignment"));
        next.former_job = self.record.job_of_checkpoint().to_owned();
        next.waivers.drain(..next.waivers.len().saturating_sub(WAIVERS_KEPT - 1));
        next.waivers.iter_mut().for_each(|earlier| earlier.repairs = Repairs::default());
        next.waivers.push(Waiver { epoch: next.epoch, checkpoint: change.progress.checkpoint, ..waiver });
        if !self.record.reshapes_another() {
            change.progress.phase = JobPhase::Resuming { replays: false };
        }
        change
    }
}
