//! What each task costs, and which worker is not being given the time to work.

use crate::message::Effort;
use crate::{Assignment, Config, TaskId, Time, WorkerId};
use std::collections::BTreeMap;

/// A task's weight is an average over about this many accounts, so that a burst moves nothing.
const WEIGHT_MEMORY: f32 = 32.0;
/// A worker is far too slow if it loses this share of its time for a whole silence, while most lose less than the other.
const STARVED_PERCENT: u8 = 70;
const HEALTHY_PERCENT: u8 = 30;

#[derive(Default)]
pub(super) struct Efforts {
    /// Each task's share of a core, its standbys' and links' work included.
    weights: Vec<f32>,
    losses: BTreeMap<WorkerId, Loss>,
}

#[derive(Default)]
struct Loss {
    percent: u8,
    starved_since: Option<Time>,
    /// For how long it had been starved when it last said so. A single pause is one account, and so counts as no time.
    starved_for: Time,
}

impl Efforts {
    pub fn on_effort(&mut self, now: Time, assignment: &Assignment, worker: WorkerId, effort: Effort) {
        if assignment.member(worker).is_none() {
            return;
        }
        let loss = self.losses.entry(worker).or_default();
        loss.percent = effort.lost_percent;
        loss.starved_since = (effort.lost_percent >= STARVED_PERCENT).then(|| loss.starved_since.unwrap_or(now));
        loss.starved_for = loss.starved_since.map_or(Time::ZERO, |since| now - since);
        self.weights.resize(assignment.tasks.len(), 0.0);
        for (task, permille) in effort.tasks {
            if assignment.tasks.get(task.index()).is_some_and(|placement| placement.primary == worker) {
                let weight = &mut self.weights[task.index()];
                *weight += (f32::from(permille) / 1000.0 - *weight) / WEIGHT_MEMORY;
            }
        }
    }

    pub fn follow_assignment(&mut self, assignment: &Assignment) {
        self.losses.retain(|worker, _| assignment.member(*worker).is_some());
    }

    pub fn weight(&self, task: TaskId) -> f32 {
        self.weights.get(task.index()).copied().unwrap_or(0.0)
    }

    /// A worker whose standbys would do its work better. If many are short of time, the fault is the load's, and taking
    /// one away would only make it worse.
    pub fn laggard(&self, config: &Config) -> Option<WorkerId> {
        let (worker, _) = self.losses.iter().find(|(_, loss)| loss.starved_for >= config.silence)?;
        let healthy = self.losses.values().filter(|loss| loss.percent < HEALTHY_PERCENT).count();
        (healthy * 3 >= self.losses.len() * 2).then_some(*worker)
    }
}
