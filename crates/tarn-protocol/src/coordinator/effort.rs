//! What each task costs, which worker is not being given the time to work, and whether the job has too much of it.

use crate::message::Effort;
use crate::{Assignment, Config, TaskId, Time, WorkerId};
use std::collections::BTreeMap;

/// A task's weight is an average over about this many accounts, so that a burst moves nothing.
const WEIGHT_MEMORY: f32 = 32.0;
/// A worker is far too slow if it loses this share of its time for a whole silence, while most lose less than the other.
const STARVED_PERCENT: u8 = 70;
const HEALTHY_PERCENT: u8 = 30;
/// In silences. Input that has waited for this long is no longer the doing of a failure that is yet to be answered.
const OVERLOADED_AFTER: u32 = 10;
/// In overload, rounds are long and answers late, and an eviction adds to the work. So suspicion must last this many
/// silences longer.
const OVERLOAD_PATIENCE: u32 = 8;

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
    behind_since: Option<Time>,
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
        loss.behind_since = effort.is_behind.then(|| loss.behind_since.unwrap_or(now));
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

    /// Whether input has been coming faster than the job takes it.
    pub fn is_overloaded(&self, now: Time, config: &Config) -> bool {
        let mut since = self.losses.values().filter_map(|loss| loss.behind_since);
        since.any(|since| now >= since + config.silence * OVERLOADED_AFTER)
    }

    /// How much longer than usual a worker that still answers the leader is given before it is evicted.
    pub fn grace(&self, now: Time, config: &Config) -> Time {
        if self.is_overloaded(now, config) { config.silence * OVERLOAD_PATIENCE } else { Time::ZERO }
    }

    /// A worker whose standbys would do its work better. If many are short of time, the fault is the load's, and taking
    /// one away would only make it worse.
    pub fn laggard(&self, now: Time, config: &Config) -> Option<WorkerId> {
        let patience = config.silence + self.grace(now, config);
        let (worker, _) = self.losses.iter().find(|(_, loss)| loss.starved_for >= patience)?;
        let healthy = self.losses.values().filter(|loss| loss.percent < HEALTHY_PERCENT).count();
        (healthy * 3 >= self.losses.len() * 2).then_some(*worker)
    }
}
