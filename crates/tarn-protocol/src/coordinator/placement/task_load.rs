//! What placement goes by besides the assignment: what each task costs, what disks can hold, and which members are not trusted with more.

use crate::message::{Disk, LoadReport};
use crate::{Assignment, TaskId, WorkerId};
use std::collections::{BTreeMap, BTreeSet};

/// A task's weight is an average over about this many accounts, so that a burst moves nothing.
const WEIGHT_MEMORY: f32 = 32.0;
/// So that sums cannot overflow, whatever a worker says.
const SIZE_BYTES_MAX: u64 = 1 << 44;

#[derive(Default)]
pub(crate) struct TaskLoads {
    /// Each task's share of a core, its standbys' and links' work included.
    weights: Vec<f32>,
    /// The size of each task's rows.
    pub sizes_bytes: Vec<u64>,
    /// The tasks whose sizes it has been told.
    pub measured: BTreeSet<TaskId>,
    /// Those that are given no second standby yet, since it may have to be thin.
    pub awaiting_thinning: BTreeSet<TaskId>,
    /// What a copy of each task takes on a disk.
    pub footprints_bytes: Vec<u64>,
    /// Those of newcomers too, since they are given copies as they join.
    pub disks: BTreeMap<WorkerId, Disk>,
    /// The members whose hosts keep failing. They hold standbys, but no primary is moved to them for balance.
    pub on_probation: BTreeSet<WorkerId>,
}

impl TaskLoads {
    pub fn on_effort(&mut self, assignment: &Assignment, worker: WorkerId, effort: LoadReport) {
        self.weights.resize(assignment.tasks.len(), 0.0);
        self.disks.extend(effort.disk.map(|disk| (worker, disk)));
        let is_own = |task: TaskId| assignment.tasks.get(task.index()).is_some_and(|it| it.primary == worker);
        self.measured.extend(effort.sizes.iter().map(|(task, _)| *task).filter(|task| is_own(*task)));
        for (known, reported) in
            [(&mut self.sizes_bytes, effort.sizes), (&mut self.footprints_bytes, effort.footprints)]
        {
            known.resize(assignment.tasks.len(), 0);
            for (task, size_bytes) in reported.into_iter().filter(|(task, _)| is_own(*task)) {
                known[task.index()] = size_bytes.min(SIZE_BYTES_MAX);
            }
        }
        for (task, permille) in effort.tasks {
            if is_own(task) {
                let weight = &mut self.weights[task.index()];
                *weight += (f32::from(permille) / 1000.0 - *weight) / WEIGHT_MEMORY;
            }
        }
    }

    pub fn weight(&self, task: TaskId) -> f32 {
        self.weights.get(task.index()).copied().unwrap_or(0.0)
    }
}
