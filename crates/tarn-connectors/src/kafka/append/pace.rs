//! How much of a backlog a sink gives its brokers at once.
//!
//! After a stall every sink has a backlog. If each sent all of it, the ledger's writes and the job's input would queue
//! behind that at the brokers, and the job would stall again. So a backlog goes in slices. They grow for as long as the
//! brokers answer promptly, and otherwise hold twice what the sink usually writes in the time that an answer takes.
//! `journal/pacing-commits.md` has the figures.

use std::time::{Duration, Instant};

/// A broker's cost for less than this is mostly that of the append itself.
const PARTITION_BYTES_MIN: usize = 64 << 10;
/// An answer is prompt if it takes no more than twice the quickest, and this.
const QUEUEING_ALLOWED: Duration = Duration::from_millis(20);
/// The usual rate is a mean over about this long.
const RATE_MEMORY: Duration = Duration::from_secs(10);
/// The quickest answer counts as slower by this part of its age, since brokers may have become slow for other reasons.
const AGEING_DIVISOR: u32 = 100;

pub(super) struct Pace {
    bytes_per_second: f64,
    quickest: Duration,
    answered_at: Instant,
    slice_bytes: usize,
}

impl Pace {
    pub fn new(now: Instant) -> Pace {
        Pace { bytes_per_second: 0.0, quickest: Duration::MAX, answered_at: now, slice_bytes: 0 }
    }

    /// The size of the next slice, for a sink that spreads each over so many partitions.
    pub fn slice_bytes(&self, partitions: usize) -> usize {
        self.slice_bytes.max(PARTITION_BYTES_MIN * partitions.max(1))
    }

    /// Notes that a slice which was given at `given_at` has been written, or is waited for no longer.
    pub fn record(&mut self, size_bytes: usize, given_at: Instant, now: Instant) {
        let (took, age) = (now - given_at, now - std::mem::replace(&mut self.answered_at, now));
        self.bytes_per_second *= (-age.div_duration_f64(RATE_MEMORY)).exp();
        self.bytes_per_second += size_bytes as f64 / RATE_MEMORY.as_secs_f64();
        self.quickest = took.min(self.quickest.saturating_add(age / AGEING_DIVISOR));
        let prompt_bytes = size_bytes as f64 * (2 * self.quickest + QUEUEING_ALLOWED).div_duration_f64(took);
        self.slice_bytes = prompt_bytes.max(2.0 * self.bytes_per_second * took.as_secs_f64()) as usize;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// How long each slice of a backlog takes, for a sink that has been writing a megabyte a second to prompt brokers.
    fn drain(mut backlog_bytes: usize, time_for: impl Fn(u32) -> Duration) -> Vec<Duration> {
        let (mut now, mut times) = (Instant::now(), Vec::new());
        let mut pace = Pace::new(now);
        for _ in 0..6000 {
            pace.record(10_000, now, now + 5 * MS);
            now += 10 * MS;
        }
        while backlog_bytes > 0 {
            let size_bytes = pace.slice_bytes(1).min(backlog_bytes);
            let took = *times.push_mut(time_for(size_bytes as u32));
            pace.record(size_bytes, now, now + took);
            (backlog_bytes, now) = (backlog_bytes - size_bytes, now + took);
        }
        times
    }

    #[test]
    fn brokers_that_have_room_get_a_backlog_in_a_few_slices() {
        assert_eq!(drain(8 << 20, |size_bytes| 5 * MS + MS * size_bytes / 1_000_000).len(), 4);
    }

    #[test]
    fn full_brokers_get_small_slices() {
        let times = drain(1 << 20, |size_bytes| 5 * MS + MS * size_bytes / 4000);
        assert!(times.iter().all(|took| *took < 40 * MS), "{times:?}");
    }

    #[test]
    fn brokers_that_are_slow_whatever_they_get_still_get_twice_the_usual_rate() {
        let times = drain(4_000_000, |_| 90 * MS);
        assert!(times.iter().sum::<Duration>() <= 2000 * MS, "{times:?}");
    }
}
