//! What each task costs, which worker is not being given the time to work, and whether the job has too much of it.

use crate::message::Effort;
use crate::{Assignment, Config, TaskId, Time, WorkerId};
use std::collections::BTreeMap;
use std::ops::Range;

/// A task's weight is an average over about this many accounts, so that a burst moves nothing.
const WEIGHT_MEMORY: f32 = 32.0;
/// A worker is far too slow if it loses this share of its time for a whole silence, while most lose less than the other.
const STARVED_PERCENT: u8 = 70;
const HEALTHY_PERCENT: u8 = 30;
/// Where four workers share a core, the one that always has work loses that much with nothing wrong. It is known by
/// getting at least this much of a core, and about what the average worker uses.
const FAIR_PERMILLE_MIN: u32 = 150;
const FAIR_PERCENT_OF_AVERAGE: Range<u32> = 80..200;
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
    /// The share of a core that it did get.
    used_permille: u32,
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
        loss.used_permille = effort.tasks.iter().map(|(_, permille)| u32::from(*permille)).sum::<u32>().min(1000);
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
        let is_starved = |loss: &Loss| loss.starved_for >= patience && !self.has_fair_share(loss);
        let (worker, _) = self.losses.iter().find(|(_, loss)| is_starved(loss))?;
        let healthy = self.losses.values().filter(|loss| loss.percent < HEALTHY_PERCENT).count();
        (healthy * 3 >= self.losses.len() * 2).then_some(*worker)
    }

    fn has_fair_share(&self, loss: &Loss) -> bool {
        let average = self.losses.values().map(|loss| loss.used_permille).sum::<u32>() / self.losses.len() as u32;
        loss.used_permille >= FAIR_PERMILLE_MIN
            && FAIR_PERCENT_OF_AVERAGE.contains(&(100 * loss.used_permille / average.max(1)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Member;

    /// Of eight workers, the first loses three quarters of its time for a second.
    fn is_blamed(its_permille: u16, others_permille: u16) -> bool {
        let members = (0..8).map(|number| Member { id: WorkerId(number), ..Member::default() }).collect();
        let (assignment, mut efforts) = (Assignment { members, ..Assignment::default() }, Efforts::default());
        let end = Time::from_secs(1);
        for (now, number) in [Time::ZERO, end].into_iter().flat_map(|now| (0..8).map(move |number| (now, number))) {
            let (lost_percent, permille) = if number == 0 { (75, its_permille) } else { (20, others_permille) };
            let effort = Effort { lost_percent, is_behind: false, tasks: vec![(TaskId(0), permille)] };
            efforts.on_effort(now, &assignment, WorkerId(number), effort);
        }
        efforts.laggard(end, &Config::default()).is_some()
    }

    #[test]
    fn the_busiest_of_the_workers_that_share_a_few_cores_is_not_too_slow() {
        assert!(!is_blamed(250, 190));
    }

    #[test]
    fn one_that_gets_next_to_nothing_or_far_less_than_the_rest_or_is_alone_in_being_busy_is_too_slow() {
        assert!(is_blamed(100, 100) && is_blamed(250, 500) && is_blamed(250, 20));
    }
}
