//! When a task's stages are spot-checked for being repeatable: often while the worker is new, and rarely later.

use std::sync::LazyLock;
use std::time::{Duration, Instant};
use tarn_connectors::retry;
use tarn_plan::program::Unrepeatable;

/// The wait between two of a task's sampled steps is this fraction of the process's age, within the limits.
const AGE_DIVISOR: u32 = 300;
const INTERVAL_MIN: Duration = Duration::from_millis(100);
const INTERVAL_MAX: Duration = Duration::from_secs(60);
/// Whatever the stages do, each task's checks take no more than this fraction of the time.
const COST_DIVISOR: u32 = 1000;

/// New code comes only with a new process, so a task that merely moves here does not start afresh.
static FIRST_TASK_AT: LazyLock<Instant> = LazyLock::new(Instant::now);

pub(crate) struct Sampling {
    next_at: Instant,
}

impl Sampling {
    /// Tasks that go live together, as in a takeover, do not all sample their first steps.
    pub fn new() -> Sampling {
        Sampling { next_at: Instant::now() + (FIRST_TASK_AT.elapsed() / AGE_DIVISOR).min(INTERVAL_MAX) }
    }

    pub fn is_due(&self, now: Instant) -> bool {
        now >= self.next_at
    }

    /// Takes what a sampled step spent on its checks.
    pub fn finish(&mut self, cost: Duration) {
        let interval = (FIRST_TASK_AT.elapsed() / AGE_DIVISOR).clamp(INTERVAL_MIN, INTERVAL_MAX);
        self.next_at = Instant::now() + interval.max(cost * COST_DIVISOR);
    }
}

pub(super) fn report(finding: Unrepeatable) {
    retry::warn_for_good(format!("found that {finding}"));
}
