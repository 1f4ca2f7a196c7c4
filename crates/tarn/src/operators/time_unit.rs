//! Notices event times that count seconds or milliseconds, where Tarn counts microseconds.
//!
//! Such times fall in the first weeks of 1970, and so do the made-up times of tests and simulations. But those start near
//! zero, or are round. See `journal/event-time-units.md`.

use crate::fault::{Fault, Result};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use tarn_runtime::program::Fetched;

const SECOND_US: u64 = 1_000_000;
const HOUR_US: u64 = 3600 * SECOND_US;
const DAY_US: u64 = 24 * HOUR_US;
/// From 2002 to 2100. Made-up times may start at a power of ten, and that is a date in 2001.
const PLAUSIBLE_US: Range<u64> = 1_009_843_200 * SECOND_US..4_102_444_800 * SECOND_US;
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
    /// Two that differ. Its times are made up, so any may follow.
    MadeUp,
    /// Only this one, which may stand for a missing time.
    One(u64),
}

impl EarlyTimes {
    pub fn and(self, other: EarlyTimes) -> EarlyTimes {
        match (self, other) {
            (EarlyTimes::None, only) | (only, EarlyTimes::None) => only,
            _ if self == other => self,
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
        if plausible_unit(time).is_none() {
            *self = self.and(EarlyTimes::One(time));
        }
        let stamp_us = fetched.message.timestamp_ms.unwrap_or(0).saturating_mul(1000);
        let Some((unit, micros)) = mistaken_unit(time, clock_us.max(stamp_us)) else { return Ok(()) };
        Err(Fault::of_record(format!(
            "offset {} of partition {} of stream \"{stream}\" has the event time {time}, which is in 1970. It seems to count \
             {}, and Tarn counts microseconds, so multiply it by {}. If its times are made up, give the source the largest \
             duration as ahead_at_most",
            fetched.offset, fetched.partition, unit, micros
        )))
    }
}

fn plausible_unit(time: u64) -> Option<&'static Unit> {
    UNITS.iter().find(|unit| PLAUSIBLE_US.contains(&time.saturating_mul(unit.micros)))
}

/// The name and the microseconds of another unit in which `time` is a date between 2002 and the day after `now_us`.
pub(crate) fn mistaken_unit(time: u64, now_us: u64) -> Option<(&'static str, u64)> {
    let unit = plausible_unit(time)?;
    // A test of windows sends their bounds, and the times on either side of those.
    let is_round = (time + 1) % unit.round_us <= 2;
    (!is_round && time * unit.micros < now_us.saturating_add(AHEAD_US)).then_some((unit.name, unit.micros))
}

/// Zero is not, since it often stands for no time at all.
pub(crate) fn is_early(time_us: u64) -> bool {
    (1..EARLY_MAX_US).contains(&time_us)
}
