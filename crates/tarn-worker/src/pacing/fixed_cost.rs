//! The part of a step's time that does not depend on how much it takes, such as decoding a large value or calling a model.
//!
//! Two steps in a row that differ enough in size show it. If steps are long and all of one size, a larger one is tried.

use std::time::Duration;

/// Between steps that are closer in size than this, chance would swamp the difference.
const RATIO_MIN: f64 = 1.5;
/// After so many long steps that have shown nothing, the next may be twice as large.
const STEPS_BETWEEN_PROBES: u32 = 8;

/// A step's bytes and its timers.
type Load = [usize; 2];

#[derive(Default)]
pub(super) struct FixedCost {
    time: Duration,
    /// The last step that took anything.
    last: Option<(Duration, Load)>,
    unmeasured_steps: u32,
}

impl FixedCost {
    /// Learns from a step that should have taken `step_time` at most. Gives how much of its time was fixed, unless that is
    /// too little to matter, and whether the next should be larger.
    pub fn note(&mut self, took: Duration, load: Load, step_time: Duration) -> (Duration, bool) {
        if load == [0; 2] {
            return (Duration::ZERO, false);
        }
        let (step, last) = ((took, load), self.last.replace((took, load)));
        if took <= step_time / 2 {
            (self.time, self.unmeasured_steps) = (Duration::ZERO, 0);
            return (Duration::ZERO, false);
        }
        match last.and_then(|last| measure(last, step).or_else(|| measure(step, last))) {
            Some(time) => (self.time, self.unmeasured_steps) = (time, 0),
            None => self.unmeasured_steps += u32::from(took > step_time),
        }
        self.time = self.time.min(took);
        let fixed = if self.time > step_time / 2 { self.time } else { Duration::ZERO };
        let wants_probe = self.unmeasured_steps >= STEPS_BETWEEN_PROBES;
        if wants_probe {
            // No larger step may be possible, and a figure that is never checked must lapse.
            (self.time, self.unmeasured_steps) = (self.time / 2, 0);
        }
        (fixed, wants_probe)
    }
}

/// What a step with no load would take, if the `large` one had enough more than the `small` one of all that this had.
fn measure(small: (Duration, Load), large: (Duration, Load)) -> Option<Duration> {
    let ratios = small.1.into_iter().zip(large.1).filter(|(less, _)| *less > 0);
    let ratio = ratios.map(|(less, more)| more as f64 / less as f64).reduce(f64::min).filter(|it| *it >= RATIO_MIN)?;
    // If the smaller was the slower, costs have changed, and only what both took can be fixed.
    Some(small.0.min(large.0).saturating_sub(large.0.saturating_sub(small.0).div_f64(ratio - 1.0)))
}
