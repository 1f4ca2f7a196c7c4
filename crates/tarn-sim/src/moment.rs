//! Moments that are counted to show that rare paths are reached, and at which faults are aimed.

use std::fmt;
use strum::{IntoEnumIterator, VariantArray};
use tarn_protocol::{JobPhase, Record, TaskId, TraceEvent};

/// Something that has just happened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::EnumIter)]
pub enum Moment {
    /// A worker marked it.
    #[strum(disabled)]
    Worker(TraceEvent),
    /// It came of an operator's request.
    #[strum(disabled)]
    Operator(Operation),
    /// A member was dropped.
    Alarm,
    /// A standby was named in place of a primary that failed.
    Takeover,
    /// The same, before any cut had completed under that primary.
    TakeoverOfNewPrimary,
    /// A primary was moved on purpose.
    Handover,
    /// A primary or a standby is to be moved.
    MovePlanned,
    /// A standby was appointed.
    StandbyJoining,
    /// A standby was listed.
    StandbyListed,
    /// The job rolled back.
    Rollback,
    /// The same, before the last rollback had completed a cut.
    RollbackOfRollback,
    /// A task was lost during a restore, and was given to another worker with no new rollback.
    RestoredAgain,
    /// A rollback's target was stored.
    TargetStored,
    /// A checkpoint completed.
    Checkpoint,
    /// A spare took the lead.
    NewLeader,
    /// The same, and found a rollback with no target.
    NewLeaderMidRollback,
    /// A worker was dropped on the word of other workers.
    Eviction,
    /// A worker was dropped for being far too slow.
    EvictionOfLaggard,
    /// Rule 12 stopped the job.
    Halt,
    /// A swap found that another had come first.
    SwapRefused,
    /// A swap happened, and its coordinator was told that the store was away.
    SwapUnknown,
    /// A transaction was refused because its writer was fenced.
    CommitFenced,
    /// A transaction happened, and its sink was told that it failed.
    CommitUnknown,
    /// The output store refused an older incarnation.
    OpenRefused,
    /// An older incarnation fenced a newer one.
    ZombieFenced,
    /// A writer without transactions confirmed fewer frames than it had been given.
    CommitPartial,
    /// Its commit failed because its lease had ended.
    LeaseEnded,
    /// It left out a message that an earlier writer had written.
    MessageSkipped,
    /// A partition was sent a batch that it already had.
    BatchRepeated,
    /// A partition forgot its fence, as one does that is emptied and then moved.
    FenceForgotten,
    /// A batch was refused for its tripwire.
    BatchTripped,
    /// A sink went on in its predecessor's epoch.
    StoodIn,
    /// A partition refused a batch for its sequence number, since another writer of that epoch had been quicker.
    SequenceTaken,
    /// An open met a later one's fence.
    OpenOvertaken,
    /// An open found one partition further on than another.
    OpenFoundUnevenPartitions,
    /// Only some of a ledger write's entries landed.
    LedgerWriteTorn,
    /// The ledger let go of entries.
    LedgerTrimmed,
    /// Parts of old checkpoints were deleted.
    CheckpointPruned,
    /// A primary's state came from its worker's own disk, and not from the object store.
    RestoredLocally,
    /// A new standby found some of its files on its worker's disk, and fetched only the rest.
    KeptFiles,
    /// A new standby fetched all its files.
    CopiedWhole,
    /// A standby moved on to its primary's files of a checkpoint.
    FollowedFiles,
    /// A thin standby moved on to a complete checkpoint.
    FollowedThinly,
    /// A replica that had been thin got all its files.
    FilledThin,
    /// A protected job lost as many hosts as it tolerates, or fewer, and became protected again.
    Tolerated,
}

/// The moments of what an operator asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, VariantArray)]
pub enum Operation {
    /// A worker that was leaving was let go, with no roles left.
    Drained,
    /// The job began to stop.
    Stopping,
    /// It came to rest.
    AtRest,
    /// A rollback undid that.
    RestUndone,
    /// It reached a stopping point.
    Stopped,
    /// Other code took over from one.
    Reshaping,
    /// The same, before the code that had last done so had a checkpoint.
    ReshapingAgain,
    /// That code completed its first checkpoint.
    Reshaped,
    /// The job was cancelled.
    Cancelled,
}

impl Operation {
    /// Every kind.
    pub fn all() -> impl Iterator<Item = Moment> {
        Operation::VARIANTS.iter().copied().map(Moment::Operator)
    }

    fn is_in_swap(self, old: &Record, new: &Record) -> bool {
        let (before, after, courses) = (&old.assignment, &new.assignment, (old.progress.phase, new.progress.phase));
        let is_idle = |id| !before.tasks.iter().any(|task| task.primary == id);
        match self {
            Operation::Drained => before.leaving.iter().any(|id| after.member(*id).is_none() && is_idle(*id)),
            Operation::Stopping => courses == (JobPhase::Running, JobPhase::Stopping),
            Operation::AtRest => matches!(courses, (JobPhase::Stopping, JobPhase::AtRest(_))),
            Operation::RestUndone => matches!(courses, (JobPhase::AtRest(_), JobPhase::Stopping)),
            Operation::Stopped => matches!(courses, (JobPhase::AtRest(_), JobPhase::Stopped)),
            Operation::Reshaping => after.reshaped != before.reshaped,
            Operation::ReshapingAgain => after.reshaped != before.reshaped && courses.0 == JobPhase::Reshaping,
            Operation::Reshaped => courses == (JobPhase::Reshaping, JobPhase::Running),
            Operation::Cancelled => new.progress.cancelled && !old.progress.cancelled,
        }
    }
}

impl Moment {
    /// Every kind of moment that needs no operator.
    pub fn all() -> impl Iterator<Item = Moment> {
        TraceEvent::VARIANTS.iter().copied().map(Moment::Worker).chain(Moment::iter())
    }

    /// What a swap from `old` to `new` amounts to, with the task that each moment concerns.
    pub(crate) fn of_swap(old: &Record, new: &Record) -> Vec<(Moment, Option<TaskId>)> {
        let (before, after) = (&old.assignment, &new.assignment);
        let (new_leader, rollback) =
            (old.version > 0 && before.leader != after.leader, after.rollbacks > before.rollbacks);
        let of_job = [
            (Moment::Alarm, before.members.iter().any(|member| after.member(member.id).is_none())),
            (Moment::Rollback, rollback),
            (Moment::RollbackOfRollback, rollback && !old.has_cut()),
            (Moment::TargetStored, old.progress.target.is_none() && new.progress.target.is_some()),
            (Moment::Checkpoint, new.progress.checkpoints > old.progress.checkpoints),
            (Moment::NewLeader, new_leader),
            (Moment::NewLeaderMidRollback, new_leader && after.rollbacks > 0 && new.progress.target.is_none()),
            (Moment::Halt, old.progress.halt.is_none() && new.progress.halt.is_some()),
        ];
        let mut moments: Vec<_> = of_job.into_iter().filter_map(|(moment, is)| is.then_some((moment, None))).collect();
        let operations = Operation::VARIANTS.iter().copied().filter(|operation| operation.is_in_swap(old, new));
        moments.extend(operations.map(|operation| (Moment::Operator(operation), None)));
        if after.epoch == before.epoch || after.rollback != before.rollback {
            return moments;
        }
        for ((task, is), was) in after.placements().zip(&before.tasks) {
            // A worker that is leaving is let go in the epoch of its last handover.
            let was_let_go = before.leaving.contains(&was.primary) && after.takeovers == before.takeovers;
            let failed = after.member(was.primary).is_none() && !was_let_go && !new.is_restoring();
            let replaced = is.incarnation != was.incarnation;
            let of_task = [
                (Moment::RestoredAgain, replaced && new.is_restoring()),
                (Moment::Takeover, failed),
                (Moment::TakeoverOfNewPrimary, failed && old.progress.cut.epoch < was.incarnation),
                (Moment::Handover, replaced && !failed && !new.is_restoring()),
                (Moment::MovePlanned, is.moving.is_some() && was.moving.is_none()),
                (Moment::StandbyJoining, is.standbys.iter().any(|seat| seat.since == after.epoch)),
                (Moment::StandbyListed, is.standbys.iter().any(|seat| seat.listed == Some(after.epoch))),
            ];
            moments.extend(of_task.into_iter().filter_map(|(moment, is)| is.then_some((moment, Some(task)))));
        }
        moments
    }
}

impl From<TraceEvent> for Moment {
    fn from(mark: TraceEvent) -> Moment {
        Moment::Worker(mark)
    }
}

impl fmt::Display for Moment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Moment::Worker(mark) => f.pad(&format!("{mark:?}")),
            Moment::Operator(operation) => f.pad(&format!("{operation:?}")),
            other => f.pad(&format!("{other:?}")),
        }
    }
}
