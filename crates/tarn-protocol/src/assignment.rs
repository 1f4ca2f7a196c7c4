//! The record in the control store: who runs what, and how far the job has come.

use crate::{
    Claim, CoordinatorId, Epoch, Grid, Halt, JobPhase, Provenance, Role, TaskId, Tick, Version, Waiver, WorkerId,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;

/// One version of the control store's record. The default is the empty store.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// Raised by every compare-and-swap.
    pub version: u64,
    /// The half that changes only with the epoch.
    pub assignment: Arc<Assignment>,
    /// The half that changes at every cut.
    pub progress: Progress,
}

/// Who runs what during one epoch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Assignment {
    /// Raised by every change.
    pub epoch: Epoch,
    /// The coordinator that issues this epoch's ticks.
    pub leader: CoordinatorId,
    /// The last record of each earlier leader, oldest first, as far back as the output's claim may be (rule 13).
    pub former_leaders: Vec<Claim>,
    /// Tells this run of the job from any other of the same name. It never changes.
    pub instance: u64,
    /// The stored format in which this run began, if it has been migrated since.
    pub first_format: Option<u32>,
    /// Describes the job's shape. A process with another description may not join.
    pub job: String,
    /// The epoch in which that description replaced another, or 0. Channels and sinks count afresh from then on.
    pub reshaped: Epoch,
    /// The checkpoint that it then went on from.
    pub stopping_point: Tick,
    /// While the job is reshaping or resuming, the description of the job that made the last checkpoint.
    pub former_job: String,
    /// The latest few times that an operator had the job go on without replay, oldest first.
    pub waivers: Vec<Waiver>,
    /// Describes the logic that the leader and the workers it hears run. Only the driver reads it.
    pub identity: String,
    /// The workers that may hold roles, in order of id.
    pub members: Vec<Member>,
    /// Those that have asked to be relieved of their roles.
    pub leaving: Vec<WorkerId>,
    /// How their messages travel.
    pub grid: Grid,
    /// Each task's copies. Empty until the job first starts.
    pub tasks: Vec<Placement>,
    /// The workers whose primaries were replaced while a checkpoint was being uploaded, each with that checkpoint.
    pub former_uploaders: Vec<(Tick, WorkerId)>,
    /// The epoch of the last rollback. A job's first start is a rollback to nothing.
    pub rollback: Epoch,
    /// How many failures standbys have answered.
    pub takeovers: u64,
    /// How many times tasks have been moved on purpose.
    pub handovers: u64,
    /// How many times the job has rolled back, its first start aside.
    pub rollbacks: u64,
    /// How this run began.
    pub provenance: Provenance,
    /// The latest few versions that have led the job. The leader's is the last, and the others have been replaced.
    pub versions: Vec<Version>,
    /// The epoch in which the last of those replaced another, and the version that had made the last checkpoint by then,
    /// if that is known.
    pub predecessor: (Epoch, Option<Version>),
    /// Whether the last rollback was a first start or went on from a stopping point, and so undid nothing.
    pub is_resumed: bool,
}

/// A worker, as it introduces itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Member {
    /// This process.
    pub id: WorkerId,
    /// What people call it. A restarted worker keeps its name.
    pub name: String,
    /// Its failure domain.
    pub host: String,
    /// The hosts that may fail together with its own, if it names any. Otherwise its host is a zone by itself.
    pub zone: Option<String>,
    /// Where other workers reach it.
    pub address: String,
    /// Its process id on its own machine.
    pub pid: u32,
}

/// Where one task's copies are. No two share a host.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Placement {
    /// The worker that runs it.
    pub primary: WorkerId,
    /// When that worker was appointed.
    pub incarnation: Epoch,
    /// The latest few incarnations before that one under which a tick may have become final. A rollback looks for their seals.
    pub predecessors: Vec<Epoch>,
    /// Its standbys, joining ones included.
    pub standbys: Vec<StandbySlot>,
    /// A move that is under way.
    pub moving: Option<Move>,
    /// The tasks with this number have their entries together in the ledger. It lasts until the job is reshaped.
    pub ledger_group: u32,
}

/// What the ledger files a task's entries under.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LedgerKey {
    /// Whose entries they are.
    pub task: TaskId,
    /// Its [`Placement::ledger_group`].
    pub group: u32,
}

/// A standby's appointment (rule 11).
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StandbySlot {
    /// The worker that holds it.
    pub worker: WorkerId,
    /// When it began to copy state.
    pub since: Epoch,
    /// From when its primary waits on it. `None` while it is joining.
    pub listed: Option<Epoch>,
    /// Whether it leaves its task's rows in the last complete checkpoint.
    pub is_thin: bool,
}

/// A planned change of place. All but a trade need one standby more than usual, and wait until the task has it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Move {
    /// The standby on this worker becomes the primary.
    PrimaryTo(WorkerId),
    /// The standby on this worker is dropped.
    StandbyFrom(WorkerId),
    /// The primary stops at this epoch's first cut, and then trades places with the standby on this worker.
    TradeWith(WorkerId),
}

/// What changes within an epoch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// The last complete cut; after a rollback, the checkpoint that it restores.
    pub cut: Tick,
    /// The last complete checkpoint.
    pub checkpoint: Tick,
    /// A later one whose cut is complete and whose parts are being uploaded, or 0.
    pub uploading: Tick,
    /// Whether an operator is waiting for the next one.
    pub is_checkpoint_wanted: bool,
    /// How many checkpoints have completed.
    pub checkpoints: u64,
    /// The tick through which the last rollback replays the ledger. `None` until it has fenced every sink.
    pub target: Option<Tick>,
    /// The last cut that was complete before the last rollback. State may have been shown as of that cut, so the target
    /// is no lower. It is 0 if the checkpoint covers that cut, and also if the job had failed or has other code, since a
    /// remedy must be free to choose afresh whatever is not committed.
    pub least_target: Tick,
    /// Whether any rollback has had a target, so that the job may have written something.
    pub started: bool,
    /// An epoch that the output's claim is known to have reached (rule 13).
    pub claimed: Epoch,
    /// No tick of this epoch or a later one is final, nor may be until this is cleared. A new leader notes that with its first
    /// takeover, and clears it once every primary's worker has read the assignment. A rollback notes its own epoch, and
    /// the job [is restoring](Record::is_restoring) until that is cleared.
    pub none_final_from: Option<Epoch>,
    /// Why the job has stopped, if it has (rule 12).
    pub halt: Option<Halt>,
    /// Whether it runs, or is on its way to a stopping point or from one.
    pub phase: JobPhase,
    /// Whether its last stop did without reading the checkpoint back. Only an upgrade did when the layout was pinned.
    #[serde(rename = "stops_to_upgrade")]
    pub skips_verification: bool,
    /// Whether it was ended on request, with no stopping point.
    pub cancelled: bool,
    /// The epoch from which sinks have counted afresh because of a [`Waiver`], or 0. While the job is reshaping, that
    /// from which the stopped job's sinks counted, whatever the cause.
    pub recounted: Epoch,
    /// The version for which its last stop was made, if that was part of an upgrade.
    pub heir: Option<Version>,
    /// All input that had arrived before this was committed by the last cut, or soon after. It is [only shown](crate::Lag::guessed).
    pub oldest_input: crate::Stamp,
}

impl Progress {
    /// Whether the job has failed, and has a checkpoint that it could go on from by giving something up.
    pub fn allows_waiver(&self) -> bool {
        let can_help = |halt: &Halt| self.phase != JobPhase::Reshaping || halt.cause.is_beyond_former_code();
        self.started && self.halt.as_ref().is_some_and(can_help)
    }

    /// Notes that the checkpoint which was being uploaded is complete.
    pub(crate) fn complete_checkpoint(&mut self) {
        (self.checkpoint, self.checkpoints) = (std::mem::take(&mut self.uploading), self.checkpoints + 1);
    }

    /// Moves the course on, if the last checkpoint is what it waited for.
    pub(crate) fn follow_checkpoint(&mut self, assignment: &Assignment) {
        self.phase = match self.phase {
            JobPhase::AtRest(cut) if self.checkpoint >= cut => JobPhase::Stopped,
            JobPhase::Reshaping if self.checkpoint.epoch >= assignment.reshaped => JobPhase::Running,
            JobPhase::Resuming { replays } if self.checkpoint.epoch >= assignment.rollback => {
                if !replays {
                    self.recounted = assignment.rollback;
                }
                JobPhase::Running
            }
            phase => phase,
        };
    }

    /// Whether the job has stopped, or has failed to go on from a stopping point, so that another may.
    pub fn awaits_successor(&self) -> bool {
        self.phase.is_at_stopping_point() && self.has_ended()
    }

    /// Whether the job is on its way to a stopping point.
    pub fn is_stopping(&self) -> bool {
        matches!(self.phase, JobPhase::Stopping | JobPhase::AtRest(_))
    }

    /// Whether the job is on its way to a stopping point whose files must all be read back from the store.
    pub fn is_verifying_stop(&self) -> bool {
        self.is_stopping() && !self.skips_verification
    }

    /// Whether the job has failed, stopped or been cancelled. It starts again once all its workers have been replaced.
    pub fn has_ended(&self) -> bool {
        self.halt.is_some() || self.cancelled || self.phase == JobPhase::Stopped
    }
}

impl Assignment {
    /// The members to which `me` keeps a link ready, and itself: its row and column if there are relays, and else all.
    pub fn neighbours(&self, me: WorkerId) -> BTreeSet<WorkerId> {
        self.grid.neighbours(me).unwrap_or_else(|| self.members.iter().map(|member| member.id).collect())
    }

    /// The epoch of the last reshaping or waiver. Only then may a job take to other topics of the same names.
    pub fn generation(&self) -> Epoch {
        self.waivers.last().map_or(self.reshaped, |waiver| waiver.epoch.max(self.reshaped))
    }

    /// A member, by id.
    pub fn member(&self, worker: WorkerId) -> Option<&Member> {
        self.members.binary_search_by_key(&worker, |member| member.id).ok().map(|index| &self.members[index])
    }

    /// Every task with its placement.
    pub fn placements(&self) -> impl Iterator<Item = (TaskId, &Placement)> {
        self.tasks.iter().enumerate().map(|(task, placement)| (TaskId(task as u32), placement))
    }

    /// Where a task's entries are in the ledger.
    pub fn ledger_key(&self, task: TaskId) -> LedgerKey {
        LedgerKey { task, group: self.tasks[task.index()].ledger_group }
    }

    /// Whether `role` is a task's present primary.
    pub fn is_primary(&self, role: Role) -> bool {
        self.tasks.get(role.task.index()).is_some_and(|placement| placement.incarnation == role.since)
    }

    /// Whether there are hosts enough for every task to have all its copies, and one more, without `worker`.
    pub fn has_room_without(&self, worker: WorkerId, tolerate: usize) -> bool {
        self.hosts_besides(worker, &self.leaving) > tolerate
    }

    /// How many other hosts than that of `worker` have a member that is not `leaving`.
    pub(crate) fn hosts_besides(&self, worker: WorkerId, leaving: &[WorkerId]) -> usize {
        let stays = |member: &&Member| !leaving.contains(&member.id) && !self.share_host(member.id, worker);
        self.members.iter().filter(stays).map(|member| &member.host).collect::<BTreeSet<_>>().len()
    }

    pub(crate) fn share_host(&self, a: WorkerId, b: WorkerId) -> bool {
        a == b || self.member(a).zip(self.member(b)).is_some_and(|(a, b)| a.host == b.host)
    }

    /// Whether one failure, of a host or of a zone, could take both workers.
    pub(crate) fn may_fail_together(&self, a: WorkerId, b: WorkerId) -> bool {
        let are_together = |(a, b): (&Member, &Member)| a.host == b.host || a.zone.is_some() && a.zone == b.zone;
        a == b || self.member(a).zip(self.member(b)).is_some_and(are_together)
    }
}

impl Placement {
    /// The standby on `worker`.
    pub fn seat(&self, worker: WorkerId) -> Option<&StandbySlot> {
        self.standbys.iter().find(|seat| seat.worker == worker)
    }

    /// Every worker that holds a copy.
    pub fn workers(&self) -> impl Iterator<Item = WorkerId> {
        self.standbys.iter().map(|seat| seat.worker).chain([self.primary])
    }

    /// The workers of the standbys that its primary waits for.
    pub(crate) fn listed(&self) -> impl Iterator<Item = WorkerId> {
        self.standbys.iter().filter(|seat| seat.listed.is_some()).map(|seat| seat.worker)
    }

    /// The standbys that could take over, given the last complete cut.
    pub fn promotable(&self, cut: Tick) -> impl Iterator<Item = &StandbySlot> {
        self.standbys.iter().filter(move |seat| seat.is_promotable(cut))
    }

    /// The incarnation that ran it during `epoch`, if that is still known.
    pub(crate) fn predecessor_in(&self, epoch: Epoch) -> Option<Epoch> {
        self.predecessors.iter().copied().rfind(|incarnation| *incarnation <= epoch)
    }

    /// The worker that the primary is about to be moved to on purpose.
    pub(crate) fn heir(&self) -> Option<WorkerId> {
        match self.moving? {
            Move::PrimaryTo(worker) | Move::TradeWith(worker) => Some(worker),
            Move::StandbyFrom(_) => None,
        }
    }

    pub(crate) fn is_handing_over(&self) -> bool {
        self.heir().is_some()
    }

    /// The standbys that have the task's rows, or are getting them.
    pub(crate) fn whole_standbys(&self) -> impl Iterator<Item = &StandbySlot> {
        self.standbys.iter().filter(|seat| !seat.is_thin)
    }

    pub(crate) fn is_trading(&self) -> bool {
        matches!(self.moving, Some(Move::TradeWith(_)))
    }

    /// The worker whose copy is dropped when the move ends.
    pub(crate) fn leaving(&self) -> Option<WorkerId> {
        match self.moving? {
            Move::PrimaryTo(_) => Some(self.primary),
            Move::StandbyFrom(worker) => Some(worker),
            Move::TradeWith(_) => None,
        }
    }

    /// How many standbys it should have.
    pub(crate) fn standbys_wanted(&self, tolerate: usize) -> usize {
        tolerate + usize::from(self.moving.is_some() && !self.is_trading())
    }
}

impl StandbySlot {
    pub(crate) fn joining(worker: WorkerId, since: Epoch) -> StandbySlot {
        StandbySlot { worker, since, listed: None, is_thin: false }
    }

    /// For a primary that has stood still since a cut of `epoch`. It counts as having been listed in time for that cut.
    pub(crate) fn by_trade(worker: WorkerId, epoch: Epoch) -> StandbySlot {
        StandbySlot { worker, since: epoch, listed: Some(epoch), is_thin: false }
    }

    /// Any other is listed only after it has begun.
    pub(crate) fn is_by_trade(&self) -> bool {
        self.listed == Some(self.since)
    }

    /// Rule 11: a standby is promotable once a cut completes in the epoch that lists it, or a later one.
    pub fn is_promotable(&self, cut: Tick) -> bool {
        self.listed.is_some_and(|listed| listed <= cut.epoch)
    }
}

impl Record {
    /// This record as it will be if the checkpoint that is being uploaded completes.
    pub fn with_complete_checkpoint(mut self) -> Record {
        self.progress.complete_checkpoint();
        self.progress.follow_checkpoint(&self.assignment);
        self
    }

    /// The description of the job that made the last checkpoint.
    pub fn job_of_checkpoint(&self) -> &str {
        match self.progress.phase {
            JobPhase::Reshaping | JobPhase::Resuming { .. } => &self.assignment.former_job,
            _ => &self.assignment.job,
        }
    }

    /// Whether the job is taking on another's stopping point. The job that made it is reshaping too when it comes back,
    /// but has nothing to change, and so can go on from it as from any checkpoint.
    pub fn reshapes_another(&self) -> bool {
        self.progress.phase == JobPhase::Reshaping && self.assignment.former_job != self.assignment.job
    }

    /// As [`Progress::allows_waiver`], or else the job that made the stopping point has come back, and failed too.
    pub fn allows_waiver(&self) -> bool {
        let Progress { started, halt, .. } = &self.progress;
        self.progress.allows_waiver() || *started && halt.is_some() && !self.reshapes_another()
    }

    /// The waiver that is being carried out, if one is.
    pub fn pending_waiver(&self) -> Option<&Waiver> {
        self.assignment.waivers.last().filter(|_| self.progress.phase == JobPhase::Resuming { replays: false })
    }

    /// The waiver whose repairs the last checkpoint needs: the pending one, or one that was given while reshaping.
    pub fn waiver_of_checkpoint(&self) -> Option<&Waiver> {
        let Progress { phase, checkpoint, .. } = self.progress;
        let of_stopping_point = |waiver: &&Waiver| phase == JobPhase::Reshaping && waiver.checkpoint == checkpoint;
        self.pending_waiver().or(self.assignment.waivers.last().filter(of_stopping_point))
    }

    /// Whether every task has `tolerate` promotable standbys.
    pub fn is_protected(&self, tolerate: usize) -> bool {
        let tasks = &self.assignment.tasks;
        !tasks.is_empty() && tasks.iter().all(|task| task.promotable(self.progress.cut).count() >= tolerate)
    }

    /// The named zones whose loss would leave some task with no copy that could run.
    pub fn indispensable_zones(&self) -> BTreeSet<&str> {
        let zone_of = |worker| self.assignment.member(worker)?.zone.as_deref();
        let only_zone = |task: &Placement| {
            let mut standbys = task.promotable(self.progress.cut);
            zone_of(task.primary).filter(|zone| standbys.all(|seat| zone_of(seat.worker) == Some(zone)))
        };
        self.assignment.tasks.iter().filter_map(only_zone).collect()
    }

    /// Whether some standby has been seated and cannot be promoted yet.
    pub(crate) fn is_rebuilding(&self) -> bool {
        self.assignment.tasks.iter().any(|task| task.promotable(self.progress.cut).count() < task.standbys.len())
    }

    /// Whether the last rollback still waits for some task to restore its state and replay its log. Meanwhile no task has
    /// a standby or takes a live step, and no tick becomes final.
    pub fn is_restoring(&self) -> bool {
        self.progress.none_final_from == Some(self.assignment.rollback)
    }

    /// Whether a cut has completed since the last rollback. Until then no takeover is possible.
    pub fn has_cut(&self) -> bool {
        self.progress.cut.epoch >= self.assignment.rollback
    }
}
