//! The time of day that stages see.
//!
//! The protocol trusts no wall clock, but timers need one that means the same on every worker. So each process counts
//! from its start on the monotonic clock, follows small corrections of the system clock, and ignores jumps. A process
//! that joins with a clock far off takes the time of the first older one that it meets.

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant, SystemTime};
use tarn_protocol::Time;

/// Clocks closer than this are taken to agree, and so is a correction of the system clock.
const AGREEMENT_US: u64 = 1_000_000;
/// A correction is taken up at one part in this many, so that the time never goes back.
const SLEW_DIVISOR: u64 = 100;

pub(crate) struct Clock {
    started: Instant,
    dial: Mutex<Dial>,
}

struct Dial {
    /// The time of day at `started`, as best known.
    origin_us: u64,
    slewed_at_us: u64,
    has_met_elder: bool,
}

/// One process's clock, for another to compare with.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Reading {
    age: Duration,
    unix_us: u64,
}

impl Clock {
    pub fn start() -> Clock {
        let dial = Dial { origin_us: system_us(), slewed_at_us: 0, has_met_elder: false };
        Clock { started: Instant::now(), dial: Mutex::new(dial) }
    }

    /// The protocol's time.
    pub fn now(&self) -> Time {
        self.started.elapsed()
    }

    pub fn instant(&self, time: Time) -> Instant {
        self.started + time
    }

    /// Microseconds since 1970.
    pub fn unix_us(&self) -> u64 {
        self.dial.lock().read(self.now().as_micros() as u64, system_us)
    }

    pub fn reading(&self) -> Reading {
        Reading { age: self.now(), unix_us: self.unix_us() }
    }

    /// Compares with another process's reading, which was taken at most `delay` ago.
    pub fn meet(&self, other: Reading, delay: Duration) {
        let own = self.reading();
        if other.age <= own.age || delay.as_micros() as u64 > AGREEMENT_US / 4 {
            return;
        }
        let mut dial = self.dial.lock();
        if !std::mem::replace(&mut dial.has_met_elder, true) && own.unix_us.abs_diff(other.unix_us) > AGREEMENT_US {
            let seconds = (own.unix_us as f64 - other.unix_us as f64) / 1e6;
            tracing::warn!("this machine's clock is {seconds:+.0} s from the job's; using the job's");
            dial.origin_us = other.unix_us.saturating_sub(own.age.as_micros() as u64);
        }
    }
}

impl Dial {
    fn read(&mut self, age_us: u64, system_us: impl FnOnce() -> u64) -> u64 {
        let allowed_us = age_us.saturating_sub(self.slewed_at_us) / SLEW_DIVISOR;
        if allowed_us >= 100 {
            self.slewed_at_us = age_us;
            let wanted_us = system_us().saturating_sub(age_us);
            if wanted_us.abs_diff(self.origin_us) <= AGREEMENT_US {
                self.origin_us = wanted_us.clamp(self.origin_us.saturating_sub(100), self.origin_us + allowed_us);
            }
        }
        self.origin_us + age_us
    }
}

fn system_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOON_US: u64 = 1_800_000_000_000_000;

    /// The dial's error after ten seconds with the system clock off by `offset_us`.
    fn follow(offset_us: i64) -> i64 {
        let mut dial = Dial { origin_us: NOON_US, slewed_at_us: 0, has_met_elder: false };
        for age_us in (0..10_000_000).step_by(2000) {
            dial.read(age_us, || (NOON_US + age_us).wrapping_add_signed(offset_us));
        }
        dial.origin_us as i64 - NOON_US as i64
    }

    #[test]
    fn a_small_correction_is_followed() {
        assert_eq!((follow(40_000), follow(-40_000)), (40_000, -40_000));
    }

    #[test]
    fn a_jump_of_an_hour_is_ignored() {
        assert_eq!((follow(3_600_000_000), follow(-3_600_000_000)), (0, 0));
    }

    #[test]
    fn a_newcomer_takes_an_older_process_s_time_but_not_a_younger_one_s() {
        let clock = Clock::start();
        clock.meet(Reading { age: Duration::ZERO, unix_us: 5_000_000_000 }, Duration::ZERO);
        assert!(clock.unix_us() > 1_000_000_000_000);
        clock.meet(Reading { age: Duration::from_secs(86_400), unix_us: 5_000_000_000 }, Duration::ZERO);
        assert!(clock.unix_us() < 1_000_000_000_000);
    }
}
