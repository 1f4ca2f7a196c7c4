//! How many reads of blocks the object store is given at once.
//!
//! S3 serves hundreds side by side, each as fast as one. A small server only queues them, and the download that would end
//! the need for them then waits in the same queue. So the depth grows until reads take much longer than they did at first.

use std::ops::RangeInclusive;
use std::time::Duration;

/// Catching up at three times Kestrel's rate has 300 under way on average. Each takes a connection.
pub(super) const DEPTH: RangeInclusive<usize> = 16..=512;
/// The store counts as saturated while the mean delay is this many times the lowest that it has been.
const SATURATED_FACTOR: u32 = 3;
/// But a delay that is still this short does no harm.
const HARMLESS_MEAN: Duration = Duration::from_millis(10);
/// The mean is of about this many reads, and starts at S3's.
const MEAN_READS: u32 = 64;
const FIRST_MEAN: Duration = Duration::from_millis(30);

pub(super) struct Depth {
    depth: usize,
    reads: u32,
    mean: Duration,
    /// Of the means of enough reads.
    least_mean: Duration,
}

impl Default for Depth {
    fn default() -> Depth {
        Depth { depth: *DEPTH.start(), reads: 1, mean: FIRST_MEAN, least_mean: Duration::MAX }
    }
}

impl Depth {
    pub fn mean(&self) -> Duration {
        self.mean
    }

    pub fn is_saturated(&self) -> bool {
        self.mean > self.least_mean.saturating_mul(SATURATED_FACTOR).max(HARMLESS_MEAN)
    }

    /// The store, or the way to it, may have changed since.
    pub fn forget_delays(&mut self) {
        *self = Depth { depth: self.depth, ..Depth::default() };
    }

    /// Takes the delay of a read that has ended. Returns how many others may start in its place.
    pub fn note(&mut self, took: Duration) -> usize {
        self.reads = MEAN_READS.min(self.reads + 1);
        // An outage says nothing of the usual delay.
        self.mean = (self.mean * (self.reads - 1) + took.min(self.mean * 8)) / self.reads;
        if self.reads >= MEAN_READS / 2 {
            self.least_mean = self.least_mean.min(self.mean);
        }
        let before = self.depth;
        self.depth = if self.is_saturated() { before - 1 } else { before + 1 }.clamp(*DEPTH.start(), *DEPTH.end());
        1 + self.depth - before
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The greatest depth that it comes to in the end, if reads take so long at each depth.
    fn settled(delay_us: impl Fn(usize) -> usize) -> usize {
        let mut it = Depth::default();
        let mut read = |_| (it.note(Duration::from_micros(delay_us(it.depth) as u64)), it.depth).1;
        (0..10_000).map(&mut read).skip(5000).max().unwrap()
    }

    #[test]
    fn a_store_that_serves_reads_side_by_side_gets_many_and_one_that_queues_them_gets_few() {
        assert_eq!([25_000, 200_000].map(|delay_us| settled(|_| delay_us)), [*DEPTH.end(); 2]);
        let queued = settled(|depth| depth * 1100);
        assert!(queued < *DEPTH.end() / 3, "{queued}");
    }
}
