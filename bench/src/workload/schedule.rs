//! When each input falls due. The load is open loop: the schedule never waits for the engine.

use crate::clock::SECOND_US;
use std::sync::Arc;

/// A run's phases, in order. Only the last one can still be cut short.
#[derive(Clone, Debug, Default)]
pub struct Schedule {
    phases: Vec<Phase>,
}

/// Inputs that fall due at an even pace.
#[derive(Clone, Debug)]
pub struct Phase {
    /// The number of its first input.
    pub first: u64,
    pub content: Content,
    count_max: u64,
    start_us: u64,
    per_second: u64,
}

#[derive(Clone, Debug)]
pub enum Content {
    /// The usual mix.
    Traffic,
    /// One payment for each card.
    Preload,
    /// One payment for each pair of a merchant and a terminal.
    Closing(Arc<[(u64, u64)]>),
    /// One payment for each rank, at the merchant and the terminal of that rank.
    ClosingAll,
}

impl Schedule {
    /// Ends the present phase at `now_us`, and begins another.
    pub fn begin(&mut self, now_us: u64, per_second: u64, count_max: u64, content: Content) {
        self.phases.push(Phase { first: self.due_count(now_us), content, count_max, start_us: now_us, per_second });
    }

    /// How many inputs are due by `now_us`.
    pub fn due_count(&self, now_us: u64) -> u64 {
        self.phases.iter().rfind(|phase| phase.start_us <= now_us).map_or(0, |phase| {
            let paced = u128::from(now_us.saturating_sub(phase.start_us)) * u128::from(phase.per_second);
            phase.first.saturating_add((paced / u128::from(SECOND_US)).min(phase.count_max.into()) as u64)
        })
    }

    pub fn phase_of(&self, number: u64) -> &Phase {
        &self.phases[self.phases.partition_point(|phase| phase.first <= number) - 1]
    }
}

impl Phase {
    pub fn due_us(&self, number: u64) -> u64 {
        self.start_us + ((number - self.first + 1) * SECOND_US).div_ceil(self.per_second)
    }
}
