//! Holding background work to a rate: sweeps, uploads, and copies for new standbys.

use std::time::{Duration, Instant};

/// So many bytes a second. Each piece of work may start once those before it have been paid for.
#[derive(Debug)]
pub struct Pace {
    bytes_per_second: f64,
    saved_time_max: Duration,
    /// When the work done so far will have been paid for.
    paid_at: Instant,
}

impl Pace {
    /// Time that goes unused is saved up to `saved_time_max`, which bounds the burst that follows a stall. An infinite
    /// rate holds nothing back.
    pub fn new(bytes_per_second: f64, saved_time_max: Duration) -> Pace {
        Pace { bytes_per_second, saved_time_max, paid_at: Instant::now() }
    }

    /// Counts a piece of work, and gives the time at which it may start.
    pub fn pay(&mut self, work_bytes: u64) -> Instant {
        let start = self.paid_at + self.paid_at.elapsed().saturating_sub(self.saved_time_max);
        self.paid_at = start + Duration::from_secs_f64(work_bytes as f64 / self.bytes_per_second);
        start
    }

    /// Whether the next piece would have to wait.
    pub(crate) fn is_ahead(&self) -> bool {
        self.paid_at > Instant::now()
    }

    /// Makes it quick enough for work that must wait for this, too.
    pub(crate) fn make_way_for(&mut self, later: &Pace) {
        self.bytes_per_second += later.bytes_per_second;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn each_piece_waits_for_those_before_it() {
        let mut pace = Pace::new(1.0, Duration::ZERO);
        let starts = [3600, 7200, 1].map(|work_bytes| pace.pay(work_bytes));
        assert_eq!([starts[1] - starts[0], starts[2] - starts[1]], [HOUR, 2 * HOUR]);
    }

    #[test]
    fn a_stall_is_made_up_for_only_as_far_as_time_is_saved() {
        for (saved_time_max, is_ahead) in [(HOUR / 2, true), (Duration::MAX, false)] {
            let mut pace = Pace { paid_at: Instant::now() - 2 * HOUR, ..Pace::new(1.0, saved_time_max) };
            pace.pay(3600);
            assert_eq!(pace.is_ahead(), is_ahead);
        }
    }
}
