//! The part of a step's time that does not depend on how much it takes, such as decoding a large value or calling a model.
//!
//! Two steps in a row that differ enough in size show it. If steps are long and all of one size, a larger one is tried.

use std::time::Duration;

/// Between steps that are closer in size than this, chance would swamp the difference.
const RATIO_MIN: f64 = 1.5;
/// After so many long steps that have shown nothing, the next may be twice as large.
const STEPS_BETWEEN_PROBES: u32 = 8;

/// What a step took. Its time may go by any of these.
#[derive(Clone, Copy)]
pub(crate) struct Load {
    pub bytes: usize,
    pub records: usize,
    pub timers: usize,
}

impl Load {
    fn counts(self) -> [usize; 3] {
        [self.bytes, self.records, self.timers]
    }
}

#[derive(Default)]
pub(super) struct FixedCost {
    time: Duration,
    /// The last step that took anything.
    last: Option<(Duration, Load)>,
    unmeasured_steps: u32,
    /// The least size of a record, on average, in any recent long step. A budget is in bytes, and must not take one large
    /// record for the measure of many small ones.
    record_bytes: Option<usize>,
}

impl FixedCost {
    /// Learns from a step that should have taken `step_time` at most. Gives how much of its time was fixed, unless that is
    /// too little to matter, and what the next may take if it is to be larger.
    pub fn note(&mut self, took: Duration, load: Load, step_time: Duration) -> (Duration, Option<Load>) {
        if load.bytes == 0 && load.timers == 0 {
            return (Duration::ZERO, None);
        }
        let (step, last) = ((took, load), self.last.replace((took, load)));
        if took <= step_time / 2 {
            (self.time, self.unmeasured_steps, self.record_bytes) = (Duration::ZERO, 0, None);
            return (Duration::ZERO, None);
        }
        match last.and_then(|last| measure(last, step).or_else(|| measure(step, last))) {
            Some(time) => (self.time, self.unmeasured_steps) = (time, 0),
            None => self.unmeasured_steps += u32::from(took > step_time),
        }
        self.time = self.time.min(took);
        let fixed = if self.time > step_time / 2 { self.time } else { Duration::ZERO };
        self.record_bytes = self.record_bytes.into_iter().chain(load.bytes.checked_div(load.records)).min();
        if self.unmeasured_steps < STEPS_BETWEEN_PROBES {
            return (fixed, None);
        }
        let (records, timers) = (2 * load.records, 2 * load.timers);
        let probe = Load { bytes: records * self.record_bytes.unwrap_or(0), records, timers };
        // No larger step may come of it, and a figure that is never checked must lapse.
        (self.time, self.unmeasured_steps) = (self.time / 2, 0);
        self.record_bytes = self.record_bytes.map(|bytes| 2 * bytes);
        (fixed, Some(probe))
    }
}

/// What a step with no load would take, if the `large` one had enough more than the `small` one of all that this had.
fn measure(small: (Duration, Load), large: (Duration, Load)) -> Option<Duration> {
    let ratios = small.1.counts().into_iter().zip(large.1.counts()).filter(|(less, _)| *less > 0);
    let ratio = ratios.map(|(less, more)| more as f64 / less as f64).reduce(f64::min).filter(|it| *it >= RATIO_MIN)?;
    // If the smaller was the slower, costs have changed, and only what both took can be fixed.
    Some(small.0.min(large.0).saturating_sub(large.0.saturating_sub(small.0).div_f64(ratio - 1.0)))
}
