//! The time between ticks, which follows how long a tick takes to become final.
//!
//! Each tick costs every worker a write to the ledger and every sink a commit, and a store's work goes by requests
//! far more than by bytes. So when the stores fall behind, fewer ticks shorten the wait.
//!
//! The interval aims for the whole time to finality. At a store that is saturated, that is about how long it takes to
//! serve one tick's requests, so any shorter interval would leave it saturated. `journal/pace.md` has the figures.

use crate::{Config, Lag, Tick, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// A store that makes ticks final within this many of the least intervals is coping. The time is then that of round trips
/// and replication, which fewer ticks would not shorten.
const COPING_INTERVALS: u32 = 3;
/// While input queues, a tick also waits about this long for the workers' rounds, which fewer ticks would not shorten either.
const BUSY_ROUNDS_TIME: Duration = Duration::from_millis(30);
/// The time to finality is the median of this many timings, so that a few stalls change nothing.
const TIMINGS_KEPT: usize = 9;
/// Each timing moves the interval this share of the way to its aim. A store's queue answers a change only slowly, so a
/// larger move would overshoot and swing back.
const EASING: f64 = 1.0 / 32.0;

#[derive(Default)]
pub(crate) struct Pace {
    /// The tick that is being timed, and when the next was issued. One at a time, so that a stall counts once.
    timed: Option<(Tick, Time)>,
    timings: VecDeque<Duration>,
    /// What is added to the least interval.
    stretch: Duration,
}

impl Pace {
    pub fn interval(&self, config: &Config) -> Duration {
        config.tick_interval + self.stretch
    }

    /// How long a tick has lately taken to become final, from when the next was issued.
    pub fn finality(&self) -> Duration {
        let mut timings = Vec::from(self.timings.clone());
        timings.sort_unstable();
        timings.get(timings.len() / 2).copied().unwrap_or_default()
    }

    /// Notes that `tick` has ended, because a later one has been issued.
    pub fn on_ended(&mut self, now: Time, tick: Tick) {
        self.timed.get_or_insert((tick, now));
    }

    /// A tick that a change of epoch holds up says nothing about the stores.
    pub fn on_new_epoch(&mut self) {
        self.timed = None;
    }

    pub fn on_frontier(&mut self, now: Time, config: &Config, frontier: Tick, lag: Lag) {
        let Some((_, ended_at)) = self.timed.take_if(|(tick, _)| *tick <= frontier) else { return };
        if self.timings.len() == TIMINGS_KEPT {
            self.timings.pop_front();
        }
        self.timings.push_back(now - ended_at);
        if self.timings.len() < TIMINGS_KEPT {
            return;
        }
        // The aim may lie beyond the bounds, so that the interval reaches them instead of creeping towards them.
        let is_slow = |finality: &Duration| *finality > config.tick_interval * COPING_INTERVALS;
        let at_stores = self.finality().saturating_sub(BUSY_ROUNDS_TIME * lag.is_late().into());
        let aim = Some(at_stores).filter(is_slow).unwrap_or_default().min(config.silence);
        let eased = self.interval(config).mul_f64(1.0 - EASING) + aim.mul_f64(EASING);
        self.stretch = eased.min(config.tick_interval_max()).saturating_sub(config.tick_interval);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Times one tick for each of `timings`, and gives the interval after each.
    fn intervals(pace: &mut Pace, timings: impl IntoIterator<Item = Duration>) -> Vec<Duration> {
        intervals_at(Lag::default(), pace, timings)
    }

    fn intervals_at(lag: Lag, pace: &mut Pace, timings: impl IntoIterator<Item = Duration>) -> Vec<Duration> {
        let config = Config::default();
        let interval_after = |timing| {
            pace.on_ended(Time::ZERO, Tick::ZERO);
            pace.on_frontier(timing, &config, Tick::ZERO, lag);
            pace.interval(&config)
        };
        timings.into_iter().map(interval_after).collect()
    }

    #[test]
    fn a_quick_store_keeps_the_least_interval_through_stalls() {
        let timings = (0..100).map(|count| if count % 10 < 2 { 2000 * MS } else { 15 * MS });
        assert!(intervals(&mut Pace::default(), timings).iter().all(|interval| *interval == 10 * MS));
    }

    #[test]
    fn busy_workers_stretch_nothing_but_a_slow_store_beside_them_does() {
        let last = |queued_ms, timing_ms| {
            intervals_at(Lag { queued_ms, ..Lag::default() }, &mut Pace::default(), [timing_ms * MS; 200])[199]
        };
        assert!(last(0, 50) > 45 * MS);
        assert_eq!([last(4000, 50), last(4000, 200)], [10 * MS, Config::default().tick_interval_max()]);
    }

    #[test]
    fn the_interval_stays_within_its_bounds_and_comes_back_down() {
        let mut pace = Pace::default();
        assert_eq!(intervals(&mut pace, [3000 * MS; 20]).last(), Some(&Config::default().tick_interval_max()));
        assert_eq!(intervals(&mut pace, [4 * MS; 80]).last(), Some(&(10 * MS)));
    }
}
