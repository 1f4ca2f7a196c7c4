//! Notices event times that count seconds or milliseconds, where Tarn counts microseconds.
//!
//! Such times fall in the first weeks of 1970, and so do the made-up times of tests and simulations. But those start near
//! zero or at a round time, and grow by degrees. See `journal/event-time-units.md`.

use crate::fault::{Fault, Result};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use tarn_runtime::program::Fetched;

const SECOND_US: u64 = 1_000_000;
const HOUR_US: u64 = 3600 * SECOND_US;
const DAY_US: u64 = 24 * HOUR_US;
/// From 2002 to 2100. Made-up times may start at a power of ten, and that is a date in 2001.
const PLAUSIBLE_US: Range<u64> = 1_009_843_200 * SECOND_US..4_102_444_800 * SECOND_US;
/// An earlier date, before March 1973, is taken for a made-up time. A later one may be real, and so shows nothing.
const REAL_FROM_US: u64 = 100_000_000 * SECOND_US;
/// No plausible time in another unit is this large.
const EARLY_MAX_US: u64 = PLAUSIBLE_US.end / 1000;
const AHEAD_US: u64 = DAY_US;

struct Unit {
    name: &'static str,
    micros: u64,
    /// A made-up time is often a multiple of this, and a real one hardly ever.
    round_us: u64,
}

const UNITS: [Unit; 2] = [
    Unit { name: "seconds", micros: SECOND_US, round_us: SECOND_US },
    Unit { name: "milliseconds", micros: 1000, round_us: HOUR_US },
];

/// Whether a task has read early times that make sense in no unit. A replay must refuse the same records, so this is in
/// the source's memo.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum EarlyTimes {
    #[default]
    None,
    /// Two that differ, as stored format 23 noted it. Any time may follow.
    MadeUp,
    /// Only this one, which may stand for a missing time.
    One(u64),
    /// Several, so its times are made up. This is the latest that is early.
    UpTo(u64),
}

impl EarlyTimes {
    pub fn and(self, other: EarlyTimes) -> EarlyTimes {
        match (self, other) {
            (EarlyTimes::None, only) | (only, EarlyTimes::None) => only,
            _ if self == other => self,
            (EarlyTimes::One(one) | EarlyTimes::UpTo(one), EarlyTimes::One(other) | EarlyTimes::UpTo(other)) => {
                EarlyTimes::UpTo(one.max(other))
            }
            _ => EarlyTimes::MadeUp,
        }
    }

    /// Refuses a record whose time, in another unit, is a date between 2002 and tomorrow.
    #[inline]
    pub fn check(&mut self, time_us: u64, stream: &str, fetched: &Fetched<'_>, clock_us: u64) -> Result<()> {
        match is_early(time_us) && *self != EarlyTimes::MadeUp {
            true => self.check_early(time_us, stream, fetched, clock_us),
            false => Ok(()),
        }
    }

    #[cold]
    fn check_early(&mut self, time: u64, stream: &str, fetched: &Fetched<'_>, clock_us: u64) -> Result<()> {
        let stamp_us = fetched.message.timestamp_ms.unwrap_or(0).saturating_mul(1000);
        let is_mistake = |(_, micros): &(_, u64)| match *self {
            // Made-up times may reach any date, but do not leap to the very day on which they are sent.
            EarlyTimes::UpTo(latest) => {
                latest < time / 2 && [clock_us, stamp_us].iter().any(|now_us| now_us.abs_diff(time * micros) < DAY_US)
            }
            _ => true,
        };
        let Some((unit, micros)) = mistaken_unit(time, clock_us.max(stamp_us)).filter(is_mistake) else {
            if matches!(self, EarlyTimes::UpTo(_)) || looks_made_up(time) {
                *self = self.and(EarlyTimes::One(time));
            }
            return Ok(());
        };
        Err(Fault::of_record(format!(
            "offset {} of partition {} of stream \"{stream}\" has the event time {time}, which is in 1970. It seems to count \
             {}, and Tarn counts microseconds, so multiply it by {}. If its times are made up, give the source the largest \
             duration as ahead_at_most",
            fetched.offset, fetched.partition, unit, micros
        )))
    }
}

impl Unit {
    /// A test of windows sends their bounds, and the times on either side of those.
    fn is_round(&self, time: u64) -> bool {
        (time + 1) % self.round_us <= 2
    }
}

/// Whether an early time is one that simulations start at, and that no real date is likely to be in another unit.
fn looks_made_up(time: u64) -> bool {
    let may_be_real =
        |unit: &Unit| (REAL_FROM_US..PLAUSIBLE_US.start).contains(&(time * unit.micros)) && !unit.is_round(time);
    let power = 10u64.pow(time.ilog10());
    plausible_unit(time).is_none() && (!UNITS.iter().any(may_be_real) || time - power < power / 10_000)
}

fn plausible_unit(time: u64) -> Option<&'static Unit> {
    UNITS.iter().find(|unit| PLAUSIBLE_US.contains(&time.saturating_mul(unit.micros)))
}

/// The name and the microseconds of another unit in which `time` is a date between 2002 and the day after `now_us`.
pub(crate) fn mistaken_unit(time: u64, now_us: u64) -> Option<(&'static str, u64)> {
    let unit = plausible_unit(time)?;
    (!unit.is_round(time) && time * unit.micros < now_us.saturating_add(AHEAD_US)).then_some((unit.name, unit.micros))
}

/// Zero is not, since it often stands for no time at all.
pub(crate) fn is_early(time_us: u64) -> bool {
    (1..EARLY_MAX_US).contains(&time_us)
}
