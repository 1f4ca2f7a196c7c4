//! The timetable that all of a job's workers keep.
//!
//! Time is divided into *periods*, and each period into *slots*. A frame that is made in one slot should be at its
//! consumer by the next. Periods begin at whole multiples of their length on the job's clock, so all workers are in
//! phase. A worker whose clock is off costs some time and nothing else.

use crate::settings::Settings;
use std::time::{Duration, Instant};
use tarn_connectors::FetchTimes;

/// A large worker's slot has one flush interval for each so many links, or so many primaries, whichever gives more.
const LINKS_PER_FLUSH_INTERVAL: usize = 5;
const PRIMARIES_PER_FLUSH_INTERVAL: usize = 12;
/// A worker is large if that comes to so many flush intervals. Any other has slots of one.
const LARGE_FLUSH_INTERVALS: u32 = 4;
/// Every round looks at every role, so rounds are a flush interval apart for each so many primaries.
const PRIMARIES_PER_ROUND_INTERVAL: usize = 48;
const SLOTS_MAX: u32 = 5;
/// A large job's brokers are on other machines, so a fetch gets up to this many flush intervals to be answered.
const FETCH_FLUSH_INTERVALS_MAX: u32 = 3;

pub fn x(name: &str, default: u32) -> u32 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

/// What decides a job's cadence. Every worker must find the same.
#[derive(Clone, Copy)]
pub(crate) struct JobSize {
    pub workers: usize,
    pub tasks: usize,
    pub has_relays: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Cadence {
    pub period: Duration,
    pub slots: u32,
    /// A large worker has one long slot in a period. It steps once in that, and writes once to each link.
    pub is_large: bool,
    pub has_relays: bool,
    /// How many times in a period a worker with steady traffic reads all its links.
    rounds: u32,
    /// How long before a period its input is fetched.
    fetch_time: Duration,
}

impl Cadence {
    pub fn new(settings: &Settings, size: JobSize) -> Cadence {
        let &Settings { flush_interval, tick_interval, silence, tolerate, .. } = settings;
        let JobSize { workers, tasks, has_relays } = size;
        let primaries = tasks.div_ceil(workers.max(1));
        let neighbours = if has_relays { 2 * workers.isqrt() } else { workers };
        let links = (neighbours + 2 * primaries * tolerate as usize).min(workers);
        let intervals = (links / LINKS_PER_FLUSH_INTERVAL).max(primaries / PRIMARIES_PER_FLUSH_INTERVAL);
        let slot = (flush_interval * intervals as u32).min(silence / 16);
        let count = |whole: Duration, part: Duration| (whole.as_nanos() / part.as_nanos()) as u32;
        if slot < flush_interval * LARGE_FLUSH_INTERVALS {
            let period = tick_interval.clamp(flush_interval, flush_interval * x("X_K", SLOTS_MAX));
            let slots = count(period, flush_interval);
            let fetch_time = Duration::from_micros(x("X_F", 2000).into());
            return Cadence { period, slots, is_large: false, has_relays, rounds: slots, fetch_time };
        }
        let round =
            (flush_interval * (primaries / PRIMARIES_PER_ROUND_INTERVAL) as u32).clamp(flush_interval, slot / 4);
        let fetch_time = (flush_interval * FETCH_FLUSH_INTERVALS_MAX).min(slot / 2);
        Cadence { period: slot, slots: 1, is_large: true, has_relays, rounds: count(slot, round), fetch_time }
    }

    pub fn slot(&self) -> Duration {
        self.period / self.slots
    }

    /// Places `now`, when the job's clock reads `unix_us`.
    pub fn moment(self, now: Instant, unix_us: u64) -> Moment {
        let phase = Duration::from_nanos((u128::from(unix_us) * 1000 % self.period.as_nanos()) as u64);
        Moment { now, cadence: self, period_began: now - phase }
    }
}

/// An instant, and where it falls in the cadence.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    pub now: Instant,
    pub cadence: Cadence,
    period_began: Instant,
}

impl Moment {
    /// The instant so long after this period began.
    pub fn at(&self, phase: Duration) -> Instant {
        self.period_began + phase
    }

    /// The first instant with that phase which is more than `gap` from now.
    pub fn next(&self, phase: Duration, gap: Duration) -> Instant {
        let mut instants = (0..).map(|periods| self.at(phase) + self.cadence.period * periods);
        instants.find(|at| *at > self.now + gap).expect("periods go on for ever")
    }

    pub fn next_slot(&self) -> Instant {
        self.next_part(self.cadence.slots)
    }

    pub fn next_round(&self) -> Instant {
        self.next_part(self.cadence.rounds)
    }

    fn next_part(&self, parts: u32) -> Instant {
        let period = self.cadence.period;
        let part = (self.now - self.period_began).as_nanos() * u128::from(parts) / period.as_nanos();
        self.at(period * (part as u32 + 1) / parts)
    }

    pub fn fetch_times(&self) -> FetchTimes {
        let Cadence { period, fetch_time, .. } = self.cadence;
        FetchTimes::every(period, self.period_began - fetch_time)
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
    fn slots_grow_with_links_and_with_primaries() {
        let slots = [(3, 18), (16, 96), (4, 768), (60, 360), (600, 3072)].map(|(w, t)| cadence(w, t).slot());
        assert_eq!(slots, [2, 2, 31, 10, 24].map(|ms| if ms == 31 { MS * 500 / 16 } else { MS * ms }));
    }

    #[test]
    fn workers_that_look_at_different_times_find_the_same_slots() {
        let start = Instant::now();
        let next_slot = |ms: u32| cadence(8, 48).moment(start + MS * ms, 1_000_500 + u64::from(ms) * 1000).next_slot();
        assert_eq!([0, 1, 2, 9].map(|ms| (next_slot(ms) - start).as_micros()), [1500, 1500, 3500, 9500]);
    }
}
