//! A histogram of delays, small enough to send several times a second.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How many delays there were of each length.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delays {
    /// A count for each of [`BOUNDS_MS`](Delays::BOUNDS_MS), and one for whatever was longer.
    pub counts: [u64; Delays::BOUNDS_MS.len() + 1],
    /// Their sum.
    pub sum_us: u64,
    /// The longest.
    pub max_us: u64,
}

impl Delays {
    /// The longest delay that each bucket takes.
    pub const BOUNDS_MS: [u64; 24] = [
        2, 5, 10, 15, 20, 25, 30, 40, 50, 60, 80, 100, 125, 150, 200, 300, 500, 750, 1000, 2000, 5000, 10000, 30000,
        60000,
    ];

    /// Counts one delay.
    pub fn record(&mut self, delay: Duration) {
        let delay_us = delay.as_micros() as u64;
        self.counts[Delays::BOUNDS_MS.partition_point(|bound_ms| bound_ms * 1000 < delay_us)] += 1;
        (self.sum_us, self.max_us) = (self.sum_us.saturating_add(delay_us), self.max_us.max(delay_us));
    }

    /// Counts all those of another histogram.
    pub fn include(&mut self, other: &Delays) {
        self.counts.iter_mut().zip(other.counts).for_each(|(count, more)| *count = count.saturating_add(more));
        (self.sum_us, self.max_us) = (self.sum_us.saturating_add(other.sum_us), self.max_us.max(other.max_us));
    }

    /// An estimate, which takes a bucket's delays to be spread evenly over it. There is none if it is empty.
    pub fn quantile_ms(&self, quantile: f64) -> Option<f64> {
        let mut rank = quantile * self.counts.iter().map(|count| *count as f64).sum::<f64>();
        let (max_ms, mut lower_ms) = (self.max_us as f64 / 1000.0, 0.0);
        for (count, bound_ms) in self.counts.into_iter().zip(Delays::BOUNDS_MS.into_iter().chain([u64::MAX])) {
            let upper_ms = max_ms.min(bound_ms as f64);
            if count > 0 && rank <= count as f64 {
                return Some(lower_ms + (upper_ms - lower_ms) * rank / count as f64);
            }
            (rank, lower_ms) = (rank - count as f64, upper_ms);
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_of_even_delays_are_exact_and_never_pass_the_longest() {
        let mut delays = Delays::default();
        assert_eq!(delays.quantile_ms(0.5), None);
        (1..=90).for_each(|ms| delays.record(Duration::from_millis(ms)));
        assert_eq!([0.5, 1.0].map(|quantile| delays.quantile_ms(quantile)), [Some(45.0), Some(90.0)]);
        delays.record(Duration::from_secs(100));
        assert_eq!(delays.quantile_ms(1.0), Some(100_000.0));
    }
}
