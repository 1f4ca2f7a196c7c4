//! How much input, and how many timers, a task's next step may take in order to last a few milliseconds.
//!
//! The cost of a byte or a timer depends on the job, and a thousandfold on whether state is in memory or a stage calls
//! something slow. So it is measured at each step. As in TCP, a budget falls at once, at most doubles, and lapses if it
//! is not used: that a few records a second were quick says little about the next ten thousand.
//!
//! A budget stays small only while a larger step would be slower. So the [part of a step's time](FixedCost) that taking
//! less would not save is measured too, and a step may spend as much again on its input.

use super::fixed_cost::FixedCost;
use std::time::{Duration, Instant};

/// A step should take about this long at most, since the worker's links and other tasks wait for it.
const STEP_TIME: Duration = Duration::from_millis(4);
/// On a worker with more primaries than this, steps are shorter, so that its rounds are no longer.
const PRIMARIES_AT_FULL_STEP: u32 = 8;
/// A round that has lasted this long starts no more steps.
pub(crate) const ROUND_TIME: Duration = STEP_TIME.saturating_mul(PRIMARIES_AT_FULL_STEP);
/// Nor does one that has taken this much, if the next can follow at once. Output waits for several rounds of every worker.
pub(crate) const ROUND_BYTES: usize = 2 * STEP_BYTES_MAX;
/// Large enough that a round's fixed cost is small, and less for a source, so that in a backlog the tasks downstream drain
/// faster than it fills them. The source's step then sets the size of all the others. `journal/short-queues.md` has the figures.
pub(crate) const STEP_BYTES_MAX: usize = 512 << 10;
const SOURCE_STEP_BYTES_MAX: usize = 240 << 10;
/// From this many on, the stages' own limit holds.
pub(crate) const STEP_TIMERS_MAX: usize = 16_384;
/// What a step may take after a lull.
const FIRST_BYTES: usize = 256;
const FIRST_TIMERS: usize = 8;
/// A step may take this many times the most that recent ones took, a figure that halves in each half-life.
const BURST_FACTOR: f64 = 4.0;
const HALF_LIFE: Duration = Duration::from_millis(250);

pub(crate) struct Budget {
    bytes: Allowance,
    timers: Allowance,
    step_time: Duration,
    fixed_cost: FixedCost,
}

struct Allowance {
    first: usize,
    most: usize,
    /// What fits in a step's time, as far as is known.
    affordable: usize,
    peak: f64,
    peak_at: Instant,
}

impl Budget {
    pub fn new(now: Instant, is_source: bool, primaries_per_worker: u32) -> Budget {
        let most_bytes = if is_source { SOURCE_STEP_BYTES_MAX } else { STEP_BYTES_MAX };
        let allowance = |first, most, affordable| Allowance { first, most, affordable, peak: 0.0, peak_at: now };
        Budget {
            bytes: allowance(FIRST_BYTES, most_bytes, 16 << 10),
            timers: allowance(FIRST_TIMERS, STEP_TIMERS_MAX, STEP_TIMERS_MAX),
            step_time: ROUND_TIME / primaries_per_worker.max(PRIMARIES_AT_FULL_STEP),
            fixed_cost: FixedCost::default(),
        }
    }

    pub fn bytes(&self, now: Instant) -> usize {
        self.bytes.at(now)
    }

    /// How much of a frame a step should read, if the frame is so large that the step would be too long.
    pub fn part_bytes(&self, now: Instant, frame_bytes: usize) -> Option<usize> {
        let bytes = self.bytes(now);
        (frame_bytes as f64 > 2.0 * bytes as f64 * STEP_TIME.div_duration_f64(self.step_time)).then_some(bytes)
    }

    /// A power of two, so that it is cheap to log.
    pub fn timers(&self, now: Instant) -> Option<u32> {
        Some(self.timers.at(now)).filter(|count| *count < STEP_TIMERS_MAX).map(|count| 1 << count.ilog2())
    }

    /// Learns from a step that began at `started`. Returns whether it took about all the input that it was allowed.
    pub fn note(&mut self, started: Instant, took: Duration, bytes: usize, timers: usize) -> bool {
        let was_full = bytes >= self.bytes(started).min(self.bytes.affordable * 3 / 4).max(1);
        let (fixed, wants_probe) = self.fixed_cost.note(took, [bytes, timers], STEP_TIME);
        // A long step is no lull, so a budget lapses only from its end.
        let ended = started + took;
        self.bytes.note(ended, took - fixed, self.step_time.max(fixed), bytes);
        self.timers.note(ended, took - fixed, STEP_TIME.max(fixed), timers);
        if wants_probe {
            self.bytes.allow(2 * bytes);
            self.timers.allow(2 * timers);
        }
        was_full
    }
}

impl Allowance {
    fn at(&self, now: Instant) -> usize {
        self.affordable.min(self.first + (BURST_FACTOR * self.peak_at(now)) as usize)
    }

    fn allow(&mut self, count: usize) {
        self.affordable = self.affordable.max(count).min(self.most);
    }

    fn peak_at(&self, now: Instant) -> f64 {
        self.peak * (-now.duration_since(self.peak_at).div_duration_f64(HALF_LIFE)).exp2()
    }

    fn note(&mut self, now: Instant, took: Duration, allowed: Duration, taken: usize) {
        if taken == 0 {
            return;
        }
        (self.peak, self.peak_at) = (self.peak_at(now).max(taken as f64), now);
        let fits_in = |time: Duration| (taken as f64 * time.div_duration_f64(took)) as usize;
        self.affordable = if took > allowed * 2 {
            // A shortened step's time may be mostly its fixed cost, which taking less would not lower.
            fits_in(allowed).max(fits_in(STEP_TIME).min(self.first)).clamp(1, self.affordable)
        } else {
            fits_in(allowed).min(self.affordable.max(taken) * 2).max(self.affordable).min(self.most)
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// A budget after many full steps that were quick.
    fn at_full_speed(now: Instant) -> Budget {
        let mut budget = Budget::new(now, false, 1);
        (0..20).for_each(|_| _ = budget.note(now, MS, budget.bytes(now), 0));
        assert_eq!(budget.bytes(now), STEP_BYTES_MAX);
        budget
    }

    #[test]
    fn one_slow_step_is_enough_to_come_down_to_a_single_record() {
        let now = Instant::now();
        let mut budget = at_full_speed(now);
        budget.note(now, 50 * MS * 1000, 20 * 1000, 0);
        assert_eq!((budget.bytes(now), budget.part_bytes(now, 80_000)), (1, Some(1)));
        (0..20).for_each(|_| _ = budget.note(now, MS / 10, budget.bytes(now).max(20), 0));
        assert_eq!((budget.bytes(now), budget.part_bytes(now, 80_000)), (STEP_BYTES_MAX, None));
    }

    const RECORD_BYTES: usize = 20;

    /// The records of each of 300 steps on a backlog. A step takes `fixed`, give or take a tenth, and `each` for a record.
    fn steps(budget: &mut Budget, now: &mut Instant, fixed: Duration, each: Duration) -> Vec<u32> {
        let mut random = fastrand::Rng::with_seed(1);
        let step = |_| {
            let records = budget.bytes(*now).div_ceil(RECORD_BYTES);
            let took = fixed.mul_f64(0.9 + 0.2 * random.f64()) + each * records as u32;
            budget.note(*now, took, records * RECORD_BYTES, 0);
            *now += took;
            records as u32
        };
        (0..300).map(step).collect()
    }

    #[test]
    fn a_step_shrinks_only_while_that_makes_it_quicker() {
        let costs_us = [
            (0, 50_000),
            (0, 10),
            (6000, 10),
            (10_000, 2),
            (20_000, 100),
            (80_000, 10),
            (900_000, 100),
            (20_000, 50_000),
        ];
        let costs = costs_us.map(|(fixed, each)| (Duration::from_micros(fixed), Duration::from_micros(each)));
        for (before, (fixed, each)) in costs.into_iter().flat_map(|before| costs.map(|after| (before, after))) {
            let mut now = Instant::now();
            let mut budget = at_full_speed(now);
            steps(&mut budget, &mut now, before.0, before.1);
            let settled = &steps(&mut budget, &mut now, fixed, each)[50..];
            let mean = each * settled.iter().sum::<u32>() / settled.len() as u32;
            let story = format!("{fixed:?} and {each:?} for each, after {before:?}: {settled:?}");
            assert!(mean >= fixed / 2, "{story}");
            assert!(mean <= 2 * STEP_TIME.max(fixed).max(each), "{story}");
        }
    }

    #[test]
    fn slow_records_are_taken_singly_but_for_a_rare_pair() {
        let mut now = Instant::now();
        let mut budget = Budget::new(now, false, 1);
        let settled = &steps(&mut budget, &mut now, Duration::ZERO, 50 * MS)[1..];
        assert_eq!(settled.iter().max(), Some(&2));
        assert!(settled.iter().filter(|records| **records == 2).count() <= settled.len() / 8);
    }

    #[test]
    fn a_budget_that_is_not_used_lapses() {
        let now = Instant::now();
        assert_eq!(at_full_speed(now).bytes(now + 10_000 * MS), FIRST_BYTES);
    }

    #[test]
    fn quick_records_do_not_vouch_for_timers() {
        let now = Instant::now();
        let mut budget = at_full_speed(now);
        assert_eq!(budget.timers(now), Some(8));
        budget.note(now, 80 * MS, 0, 8);
        assert_eq!(budget.timers(now), Some(1));
    }
}
