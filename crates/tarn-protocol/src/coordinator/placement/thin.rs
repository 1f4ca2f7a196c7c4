//! Rule 11: a large task keeps one whole standby, and its others are *thin*.
//!
//! A thin standby holds decisions, cuts and the tails of files, like any other, but leaves the rows in the last complete checkpoint.
//! Whether a standby is thin changes only what its takeover costs, and never what it may do. See `journal/thin-standbys.md`.

use super::task_load::TaskLoads;
use crate::coordinator::Coordinator;
use crate::{Assignment, JobPhase, Move, Placement, Progress, StandbySlot, TaskId, Tick};
use std::collections::BTreeSet;

/// Decides which standbys are thin.
pub(crate) struct Thinning<'a> {
    loads: &'a TaskLoads,
    from_bytes: Option<u64>,
    /// Whether the job's last checkpoint is its own.
    has_checkpoint: bool,
}

impl Coordinator {
    pub(crate) fn thinning(&self) -> Thinning<'_> {
        let Progress { phase, checkpoint, .. } = self.record.progress;
        let has_checkpoint = phase == JobPhase::Running && checkpoint != Tick::ZERO;
        Thinning { loads: &self.placer.loads, from_bytes: self.config.thin_from_bytes, has_checkpoint }
    }

    /// The tasks that have restored some state, where it cannot yet say whether their next standbys are thin. One that began
    /// whole would fetch every file, and keep them all.
    pub(crate) fn tasks_awaiting_thinning(&self) -> BTreeSet<TaskId> {
        let (Progress { phase, checkpoint, .. }, thinning) = (&self.record.progress, self.thinning());
        let Some(from_bytes) = thinning.from_bytes.filter(|_| *checkpoint != Tick::ZERO) else {
            return BTreeSet::new();
        };
        let awaits = |task: &TaskId| {
            !thinning.loads.measured.contains(task)
                || !phase.has_own_state() && thinning.size_bytes(*task) >= from_bytes
        };
        self.topology.tasks().filter(awaits).collect()
    }
}

impl Thinning<'_> {
    fn size_bytes(&self, task: TaskId) -> u64 {
        self.loads.sizes_bytes.get(task.index()).copied().unwrap_or(0)
    }

    fn is_large(&self, task: TaskId) -> bool {
        self.has_checkpoint && self.from_bytes.is_some_and(|from_bytes| self.size_bytes(task) >= from_bytes)
    }

    /// A new leader has yet to hear of sizes, and takes them for 0.
    fn is_small(&self, task: TaskId) -> bool {
        self.from_bytes.is_none_or(|from_bytes| (1..from_bytes / 2).contains(&self.size_bytes(task)))
    }

    /// Makes thin the standbys that `next` has just seated, where their task is large and keeps a whole one.
    pub fn mark_new(&self, next: &mut Assignment) {
        for (_, placement) in (0..).map(TaskId).zip(&mut next.tasks).filter(|(task, _)| self.is_large(*task)) {
            for place in 0..placement.standbys.len() {
                let seat = placement.standbys[place];
                let has_whole = placement.standbys[..place].iter().any(|other| stays_whole(placement, other));
                let is_new = seat.since == next.epoch && seat.listed.is_none();
                placement.standbys[place].is_thin |= is_new && has_whole && stays(placement, &seat);
            }
        }
    }

    /// Makes whole the thin standbys that have to be. Returns whether there were any.
    ///
    /// One is the only standby of a task that can get no other, or else a primary is to move to it. That move is called off, and
    /// can be planned again once the standby has its files. So only a failure promotes a thin standby.
    pub fn fill_out(&self, next: &mut Assignment, expects_more: bool) -> bool {
        let mut changed = false;
        for (task, placement) in (0..).map(TaskId).zip(&mut next.tasks) {
            let heir = placement.heir().filter(|heir| placement.seat(*heir).is_some_and(|seat| seat.is_thin));
            placement.moving = placement.moving.filter(|_| heir.is_none());
            let mut lacks_whole =
                !expects_more && placement.moving.is_none() && placement.standbys.iter().all(|seat| seat.is_thin);
            for seat in placement.standbys.iter_mut().filter(|seat| seat.is_thin) {
                seat.is_thin = !(self.is_small(task) || heir == Some(seat.worker) || lacks_whole && heir.is_none());
                (changed, lacks_whole) = (changed || !seat.is_thin, lacks_whole && seat.is_thin);
            }
        }
        changed
    }

    /// In a job that is protected and has nothing to move, leaves each large task only its latest whole standby. Returns whether
    /// that changed anything.
    pub fn thin_out(&self, next: &mut Assignment) -> bool {
        let mut changed = false;
        for (task, placement) in (0..).map(TaskId).zip(&mut next.tasks) {
            let whole = placement.standbys.iter_mut().rev().filter(|seat| !seat.is_thin);
            for seat in whole.skip(1).filter(|_| self.is_large(task) && placement.moving.is_none()) {
                (seat.is_thin, changed) = (true, true);
            }
        }
        changed
    }
}

/// Whether it is still a standby once the task's move is over.
fn stays(placement: &Placement, seat: &StandbySlot) -> bool {
    placement.heir() != Some(seat.worker) && placement.moving != Some(Move::StandbyFrom(seat.worker))
}

fn stays_whole(placement: &Placement, seat: &StandbySlot) -> bool {
    stays(placement, seat) && !seat.is_thin
}
