//! The timetable that a job's workers keep while they do not step in waves.
//!
//! A worker steps once in each *period*. Periods begin at whole multiples of their length on the job's clock, so all
//! workers are in phase, and a frame that is made in one is taken in the next. A clock that is off costs only time.

use crate::settings::Settings;
use std::time::{Duration, Instant};
use tarn_connectors::FetchTimes;

/// A large worker's period has one flush interval for each so many links, or so many primaries, whichever gives more.
const LINKS_PER_FLUSH_INTERVAL: usize = 5;
const PRIMARIES_PER_FLUSH_INTERVAL: usize = 12;
/// A worker is large if that comes to so many flush intervals.
const LARGE_FLUSH_INTERVALS: u32 = 4;
/// Any other's period is one flush interval, or longer if it has more links than this.
const WRITES_PER_FLUSH_INTERVAL: u32 = 10;
/// Every round looks at every role, so rounds are a flush interval apart for each so many primaries.
const PRIMARIES_PER_ROUND_INTERVAL: usize = 48;
/// A large job's brokers are on other machines, so a fetch gets up to this many flush intervals to be answered.
const FETCH_FLUSH_INTERVALS_MAX: u32 = 3;

/// What decides a job's cadence. Every worker must find the same.
#[derive(Clone, Copy, Default)]
pub(super) struct JobSize {
    pub workers: usize,
    pub tasks: usize,
    pub has_relays: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Cadence {
    pub period: Duration,
    /// A large worker writes to each link only once in a period.
    pub is_large: bool,
    pub has_relays: bool,
    /// Whether it wakes at once for its tasks' other copies. With many tasks, that would be many more rounds.
    pub is_prompt: bool,
    /// How many times in a period a worker with steady traffic reads all its links.
    rounds: u32,
    /// How long before a period its input is fetched.
    fetch_time: Duration,
}

impl Cadence {
    pub fn new(settings: &Settings, size: JobSize) -> Cadence {
        let &Settings { flush_interval, silence, tolerate, .. } = settings;
        let JobSize { workers, tasks, has_relays } = size;
        let primaries = tasks.div_ceil(workers.max(1));
        let neighbours = if has_relays { 2 * workers.isqrt() } else { workers };
        let links = (neighbours + 2 * primaries * tolerate as usize).min(workers).saturating_sub(1);
        let intervals = (links / LINKS_PER_FLUSH_INTERVAL).max(primaries / PRIMARIES_PER_FLUSH_INTERVAL);
        let long = (flush_interval * intervals as u32).min(silence / 16);
        let short = (flush_interval * links as u32 / WRITES_PER_FLUSH_INTERVAL).max(flush_interval).min(silence / 16);
        let is_large = long >= flush_interval * LARGE_FLUSH_INTERVALS;
        let round = flush_interval * (primaries / PRIMARIES_PER_ROUND_INTERVAL).max(1) as u32;
        let (period, rounds) = match is_large {
            true => (long, ((long.as_nanos() / round.as_nanos()) as u32).max(LARGE_FLUSH_INTERVALS)),
            false => (short.max(Duration::from_micros(1)), 1),
        };
        let fetch_time = (flush_interval * FETCH_FLUSH_INTERVALS_MAX).min(period / 2);
        let is_prompt = is_large && primaries < PRIMARIES_PER_FLUSH_INTERVAL;
        Cadence { period, is_large, has_relays, is_prompt, rounds, fetch_time }
    }

    /// Places `now`, when the job's clock reads `unix_us`.
    pub fn moment(self, now: Instant, unix_us: u64) -> Moment {
        let phase = Duration::from_nanos((u128::from(unix_us) * 1000 % self.period.as_nanos()) as u64);
        Moment { now, cadence: self, period_began: now - phase }
    }
}

/// An instant, and where it falls in the cadence.
#[derive(Clone, Copy)]
pub(super) struct Moment {
    pub now: Instant,
    pub cadence: Cadence,
    pub period_began: Instant,
}

impl Moment {
    pub fn next_period(&self) -> Instant {
        self.period_began + self.cadence.period
    }

    pub fn next_round(&self) -> Instant {
        let Cadence { period, rounds, .. } = self.cadence;
        let round = (self.now - self.period_began).as_nanos() * u128::from(rounds) / period.as_nanos();
        self.period_began + period * (round as u32 + 1) / rounds
    }

    pub fn fetch_times(&self) -> FetchTimes {
        FetchTimes::every(self.cadence.period, self.period_began - self.cadence.fetch_time)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::settings::Given;

    pub const MS: Duration = Duration::from_millis(1);

    pub fn cadence(workers: usize, tasks: usize) -> Cadence {
        Cadence::new(&Given::default().resolve().unwrap(), JobSize { workers, tasks, has_relays: workers >= 40 })
    }

    #[test]
    fn periods_grow_with_links_and_with_primaries() {
        let sizes = [(3, 18), (16, 96), (4, 768), (60, 360), (600, 3072)];
        assert_eq!(sizes.map(|(workers, tasks)| cadence(workers, tasks).period.as_millis()), [2, 3, 31, 10, 22]);
    }

    #[test]
    fn workers_that_look_at_different_times_find_the_same_periods() {
        let start = Instant::now();
        let next = |ms: u32| cadence(8, 48).moment(start + MS * ms, 1_000_500 + u64::from(ms) * 1000).next_period();
        assert_eq!([0, 1, 2, 9].map(|ms| (next(ms) - start).as_micros()), [1500, 1500, 3500, 9500]);
    }
}
