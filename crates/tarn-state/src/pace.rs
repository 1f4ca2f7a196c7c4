//! How fast a sweep that no step waits for may go.
//!
//! Every task snapshots at the same tick. At full speed that is a second in which every worker has half as much again to
//! do, which at peak traffic is more than it can.

use std::time::{Duration, Instant};

/// Any worker can spare this much, so a small state is done at once.
const BYTES_PER_SECOND_MIN: f64 = (24 << 20) as f64;
/// Time that went unused for longer is lost, or a stall would be followed by a burst.
const SAVED_TIME_MAX: Duration = Duration::from_millis(20);

pub(crate) struct Pace {
    bytes_per_second: f64,
    /// When the work done so far will have been paid for.
    paid_at: Instant,
}

impl Pace {
    /// For about `work_bytes` in `time`. With no time at all, nothing is held back.
    pub fn over(time: Duration, work_bytes: usize) -> Pace {
        let bytes_per_second = (work_bytes as f64 / time.as_secs_f64()).max(BYTES_PER_SECOND_MIN);
        Pace { bytes_per_second, paid_at: Instant::now() }
    }

    /// Makes it quick enough for a sweep that must wait for this one, too.
    pub fn make_way_for(&mut self, later: &Pace) {
        self.bytes_per_second += later.bytes_per_second;
    }

    pub fn is_ahead(&self) -> bool {
        self.paid_at > Instant::now()
    }

    pub fn pay(&mut self, work_bytes: usize) {
        let start = self.paid_at.max(Instant::now() - SAVED_TIME_MAX);
        self.paid_at = start + Duration::from_secs_f64(work_bytes as f64 / self.bytes_per_second);
    }
}
