//! The longest of some recent delays.

use crate::Time;
use std::time::Duration;

/// Remembers a delay for one to two periods.
pub(super) struct Peak {
    period: Duration,
    /// The longest in each of the last two periods that had any, with the period's number.
    longest: [(u128, Duration); 2],
}

impl Peak {
    pub fn new(period: Duration) -> Peak {
        Peak { period, longest: Default::default() }
    }

    pub fn note(&mut self, now: Time, delay: Duration) {
        let number = self.number(now);
        let slot = &mut self.longest[(number % 2) as usize];
        *slot = (*slot).max((number, delay));
    }

    pub fn get(&self, now: Time) -> Duration {
        let recent = self.longest.iter().filter(|(number, _)| number + 1 >= self.number(now));
        recent.map(|(_, delay)| *delay).max().unwrap_or_default()
    }

    fn number(&self, now: Time) -> u128 {
        now.as_nanos() / self.period.as_nanos().max(1)
    }
}
