//! How many reads of blocks an object store is given at once.
//!
//! S3 serves hundreds side by side, each as fast as one. A small server only queues them, and the download that would end
//! the need for them then waits in the same queue. So the depth grows until reads take much longer than they did at first.
//!
//! Lenders keep a small server busy from the start, and one of their pieces costs it as much as three rows do. So beside them, one
//! of several stores is given more reads only while most are quick.

use std::ops::RangeInclusive;
use std::time::Duration;

/// Catching up at three times Kestrel's rate has 300 under way on average. Each takes a connection.
pub(super) const DEPTH: RangeInclusive<usize> = 16..=512;
/// Beside lenders, a read that takes longer has queued. Four of five of S3's are quicker.
const QUICK: Duration = Duration::from_millis(40);
/// The store counts as saturated while the mean delay is this many times the lowest that it has been.
const SATURATED_FACTOR: u32 = 3;
/// But a delay that is still this short does no harm.
const HARMLESS_MEAN: Duration = Duration::from_millis(10);
/// The mean is of about this many reads, and starts at S3's.
const MEAN_READS: u32 = 64;
const FIRST_MEAN: Duration = Duration::from_millis(30);

pub(super) struct Depth {
    depth: usize,
    is_one_of_several: bool,
    reads: u32,
    mean: Duration,
    /// Of the means of enough reads.
    least_mean: Duration,
}

impl Depth {
    pub fn new(is_one_of_several: bool) -> Depth {
        let depth = if is_one_of_several { 1 } else { *DEPTH.start() };
        Depth { depth, is_one_of_several, reads: 1, mean: FIRST_MEAN, least_mean: Duration::MAX }
    }

    pub fn get(&self) -> usize {
        self.depth
    }

    pub fn mean(&self) -> Duration {
        self.mean
    }

    pub fn is_saturated(&self) -> bool {
        self.mean > self.least_mean.saturating_mul(SATURATED_FACTOR).max(HARMLESS_MEAN)
    }

    /// The store, or the way to it, may have changed since.
    pub fn forget_delays(&mut self) {
        *self = Depth { depth: self.depth, ..Depth::new(self.is_one_of_several) };
    }

    /// Takes the delay of a read that has ended. Returns how many others may start in its place.
    pub fn note(&mut self, took: Duration, has_lenders: bool) -> usize {
        self.reads = MEAN_READS.min(self.reads + 1);
        // An outage says nothing of the usual delay.
        self.mean = (self.mean * (self.reads - 1) + took.min(self.mean * 8)) / self.reads;
        if self.reads >= MEAN_READS / 2 {
            self.least_mean = self.least_mean.min(self.mean);
        }
        let before = self.depth;
        let is_too_deep = if has_lenders && self.is_one_of_several {
            took > QUICK
        } else {
            self.is_saturated() && before > *DEPTH.start()
        };
        self.depth = match is_too_deep {
            true => (before - 1).max(1),
            false => (before + 1).min(*DEPTH.end()),
        };
        1 + self.depth - before
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The greatest depth that it comes to in the end, if reads take so long at each depth.
    fn settled(is_beside_lenders: bool, delay_us: impl Fn(usize) -> usize) -> usize {
        let mut it = Depth::new(is_beside_lenders);
        let mut read = |_| (it.note(Duration::from_micros(delay_us(it.depth) as u64), is_beside_lenders), it.depth).1;
        (0..10_000).map(&mut read).skip(5000).max().unwrap()
    }

    #[test]
    fn a_store_that_serves_reads_side_by_side_gets_many_and_one_that_queues_them_gets_few() {
        assert_eq!([25_000, 200_000].map(|delay_us| settled(false, |_| delay_us)), [*DEPTH.end(); 2]);
        let queued = settled(false, |depth| depth * 1100);
        assert!(queued < *DEPTH.end() / 3, "{queued}");
    }

    #[test]
    fn a_small_store_that_lenders_keep_busy_gets_hardly_any() {
        let beside_eight_pieces = |read_us| settled(true, move |depth| (8 + depth) * read_us);
        assert_eq!([4000, 15_000].map(beside_eight_pieces), [3, 1]);
        assert_eq!(settled(true, |_| 25_000), *DEPTH.end());
    }
}
