//! The longest of some recent delays.

use crate::Time;
use std::time::Duration;

/// Remembers a delay for one to two periods. Every call must give the same `period`.
#[derive(Default)]
pub(super) struct Peak {
    /// The longest in each of the last two periods that had any, with the period's number.
    longest: [(u128, Duration); 2],
}

impl Peak {
    pub fn note(&mut self, now: Time, period: Duration, delay: Duration) {
        let number = number_of(now, period);
        let slot = &mut self.longest[(number % 2) as usize];
        *slot = (*slot).max((number, delay));
    }

    pub fn get(&self, now: Time, period: Duration) -> Duration {
        let recent = self.longest.iter().filter(|(number, _)| number + 1 >= number_of(now, period));
        recent.map(|(_, delay)| *delay).max().unwrap_or_default()
    }
}

/// The longest delay that two hosts have had. One noisy host says nothing about the others.
pub(super) fn second_worst_host<'a>(delays: impl Iterator<Item = (&'a String, Duration)> + Clone) -> Duration {
    let worst = delays.clone().max_by_key(|(_, delay)| *delay).map(|(host, _)| host);
    delays.filter(|(host, _)| Some(*host) != worst).map(|(_, delay)| delay).max().unwrap_or_default()
}

fn number_of(now: Time, period: Duration) -> u128 {
    now.as_nanos() / period.as_nanos().max(1)
}
