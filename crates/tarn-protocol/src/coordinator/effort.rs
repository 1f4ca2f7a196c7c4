//! What placement goes by besides the assignment: what each task costs, and which members are not trusted with more.

use crate::message::Effort;
use crate::{Assignment, TaskId, WorkerId};
use std::collections::BTreeSet;

/// A task's weight is an average over about this many accounts, so that a burst moves nothing.
const WEIGHT_MEMORY: f32 = 32.0;

#[derive(Default)]
pub(super) struct Efforts {
    /// Each task's share of a core, its standbys' and links' work included.
    weights: Vec<f32>,
    /// The members whose hosts keep failing. They hold standbys, but no primary is moved to them for balance.
    pub on_probation: BTreeSet<WorkerId>,
}

impl Efforts {
    pub fn on_effort(&mut self, assignment: &Assignment, worker: WorkerId, effort: Effort) {
        self.weights.resize(assignment.tasks.len(), 0.0);
        for (task, permille) in effort.tasks {
            if assignment.tasks.get(task.index()).is_some_and(|placement| placement.primary == worker) {
                let weight = &mut self.weights[task.index()];
                *weight += (f32::from(permille) / 1000.0 - *weight) / WEIGHT_MEMORY;
            }
        }
    }

    pub fn weight(&self, task: TaskId) -> f32 {
        self.weights.get(task.index()).copied().unwrap_or(0.0)
    }
}
