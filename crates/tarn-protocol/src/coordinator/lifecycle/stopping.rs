//! The leader's part in stopping, cancelling and reshaping a job. `job_phase.rs` has the idea.

use crate::coordinator::{Change, Coordinator};
use crate::{Assignment, JobPhase, Progress, TaskId, Tick, Time, Version};

/// How an operator wants the job to end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ending {
    /// At a stopping point.
    Stop,
    /// At a stopping point whose files have all been read back from the store.
    VerifiedStop,
    /// At once.
    Cancel,
}

impl Coordinator {
    /// Asks the leader to end the job. Until the record shows it, the request is lost if the leader is.
    pub fn end(&mut self, ending: Ending) {
        if self.is_leader() && !self.record.progress.has_ended() {
            self.lifecycle.ending = self.lifecycle.ending.max(Some(ending));
        }
    }

    /// Asks the leader to stop the job for an upgrade, and to record which version is to go on.
    pub fn stop_for(&mut self, heir: Option<Version>) {
        self.end(Ending::Stop);
        self.lifecycle.heir = self.lifecycle.ending.and(heir);
    }

    /// Has it take over a stopped job of other logic at once, without waiting to see that job's leader gone.
    pub fn succeed(&mut self) {
        self.lifecycle.is_successor = true;
    }

    /// For a job that is reshaping: says which task of the stopped job each of its own replaces, if any, so that it can be
    /// put where that one's files are. Until then it goes by their numbers.
    pub fn set_forebears(&mut self, forebears: Vec<Option<TaskId>>) {
        self.lifecycle.forebears = forebears;
    }

    /// Asks the leader for a checkpoint later than `after`, by default the present tick. Gives the tick that it took.
    pub fn want_checkpoint(&mut self, after: Option<Tick>) -> Tick {
        let after = after.unwrap_or(Tick::MAX).min(self.ticker.tick);
        self.ticker.checkpoint_wanted_after = self.ticker.checkpoint_wanted_after.max(Some(after));
        after
    }

    /// Puts off the next periodic checkpoint, and says whether one that was [wanted](Self::want_checkpoint) now would be
    /// the next cut to open.
    pub fn make_way_for_checkpoint(&mut self, now: Time) -> bool {
        self.ticker.checkpoint_began_at = now;
        let (progress, tick) = (&self.record.progress, self.ticker.tick);
        let is_open = tick.is_checkpoint() && tick.cut() > Some(progress.cut);
        progress.cut.epoch == tick.epoch && progress.uploading == Tick::ZERO && !is_open
    }

    /// Whether the job has ended, and only new workers are heard, so that it is about to start again.
    pub fn is_restarting(&self, now: Time) -> bool {
        let assignment = &self.record.assignment;
        let mut heard = self.heard(now).map(|(member, _)| member.id).peekable();
        self.record.progress.has_ended() && heard.peek().is_some() && heard.all(|id| assignment.member(id).is_none())
    }

    /// Whether the record is that of another job, which this one may not go on from. Such a coordinator should exit.
    pub fn is_shut_out(&self) -> bool {
        let may_go_on = self.record.progress.phase.is_at_stopping_point() || self.may_replay();
        self.is_stranger() && (self.lifecycle.is_superseded || !may_go_on)
    }

    /// Moves the course on, given the cut and the checkpoint that `progress` has just had noted as complete.
    pub(crate) fn steer(&self, progress: &mut Progress) {
        progress.cancelled = self.lifecycle.ending == Some(Ending::Cancel);
        progress.is_checkpoint_wanted = self.ticker.checkpoint_wanted_after >= Some(progress.checkpoint);
        let cut_completes = progress.cut != self.record.progress.cut;
        match progress.phase {
            JobPhase::Running if matches!(self.lifecycle.ending, Some(Ending::Stop | Ending::VerifiedStop)) => {
                progress.skips_verification = self.lifecycle.ending == Some(Ending::Stop);
                progress.heir = self.lifecycle.heir;
                progress.phase = JobPhase::Stopping
            }
            JobPhase::Stopping if cut_completes && self.ticker.rested() >= progress.cut => {
                progress.phase = JobPhase::AtRest(progress.cut)
            }
            _ => progress.follow_checkpoint(&self.record.assignment),
        }
    }

    /// Whether the record is that of a job with another description. Such a coordinator may lead only by replacing it.
    pub(crate) fn is_stranger(&self) -> bool {
        self.record.version > 0 && self.record.assignment.job != self.job
    }

    /// Takes the lead of a job at a stopping point, which then starts as if it were new, but for its state.
    pub(crate) fn reshape(&self) -> Change {
        let (old, mut progress) = (self.next_assignment(), self.record.progress.clone());
        if progress.phase == JobPhase::Stopped {
            progress.recounted = progress.recounted.max(old.reshaped);
        }
        let former_job = if progress.phase == JobPhase::Stopped { old.job.clone() } else { old.former_job.clone() };
        let (job, reshaped, members, tasks) = (self.job.clone(), old.epoch, Vec::new(), Vec::new());
        let assignment =
            Assignment { job, reshaped, stopping_point: progress.checkpoint, former_job, members, tasks, ..old };
        let progress = Progress { phase: JobPhase::Reshaping, halt: None, cancelled: false, ..progress };
        Change { assignment: Some(assignment.into()), progress, cause: None }
    }
}

/// The course on which a rollback starts.
pub(crate) fn course_after_rollback(progress: &Progress) -> JobPhase {
    match progress.phase {
        JobPhase::Stopped => JobPhase::Running,
        JobPhase::Stopping | JobPhase::AtRest(_) if progress.cancelled => JobPhase::Running,
        // The steps that brought it to rest may be undone.
        JobPhase::AtRest(_) => JobPhase::Stopping,
        phase => phase,
    }
}
