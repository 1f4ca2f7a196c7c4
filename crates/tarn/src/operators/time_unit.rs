//! Notices event times that count seconds or milliseconds, where Tarn counts microseconds.
//!
//! Such times fall in the first weeks of 1970, and so do the made-up times of tests and simulations. But those start near
//! zero, or are round. See `journal/event-time-units.md`.

use crate::fault::{Fault, Result};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;
use tarn_runtime::program::Fetched;
use tarn_runtime::warn_while_kept;

const SECOND_US: u64 = 1_000_000;
const HOUR_US: u64 = 3600 * SECOND_US;
const DAY_US: u64 = 24 * HOUR_US;
/// From 2001 to 2100.
const PLAUSIBLE_US: Range<u64> = 1_000_000_000 * SECOND_US..4_102_444_800 * SECOND_US;
/// No plausible time in another unit is this large.
const EARLY_MAX_US: u64 = PLAUSIBLE_US.end / 1000;
/// A time that is this close to the present in another unit is no coincidence.
const RECENT_US: u64 = 30 * DAY_US;
const AHEAD_US: u64 = DAY_US;
const WARNING_SHOWN_US: u64 = HOUR_US;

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
}

/// One source task's check.
#[derive(Default)]
pub(crate) struct UnitCheck {
    pub early_times: EarlyTimes,
    /// With the step's clock when it was raised.
    warning: Option<(u64, Arc<str>)>,
}

impl UnitCheck {
    /// Refuses a record whose time is the present in another unit, and warns of one whose time is any other plausible date.
    #[inline]
    pub fn check(&mut self, time_us: u64, stream: &str, fetched: &Fetched<'_>, clock_us: u64) -> Result<()> {
        match is_early(time_us) && self.early_times != EarlyTimes::MadeUp {
            true => self.check_early(time_us, stream, fetched, clock_us),
            false => Ok(()),
        }
    }

    #[cold]
    fn check_early(&mut self, time: u64, stream: &str, fetched: &Fetched<'_>, clock_us: u64) -> Result<()> {
        let Some(unit) = UNITS.iter().find(|unit| PLAUSIBLE_US.contains(&(time * unit.micros))) else {
            self.early_times = self.early_times.and(EarlyTimes::One(time));
            return Ok(());
        };
        if time.is_multiple_of(unit.round_us) {
            return Ok(());
        }
        let explain = || {
            format!(
                "offset {} of partition {} of stream \"{stream}\" has the event time {time}, which is in 1970. It seems to \
                 count {}, and Tarn counts microseconds, so multiply it by {}. If its times are made up, give the \
                 source the largest duration as ahead_at_most",
                fetched.offset, fetched.partition, unit.name, unit.micros
            )
        };
        let is_near = |now_us: u64| {
            (now_us.saturating_sub(RECENT_US)..now_us.saturating_add(AHEAD_US)).contains(&(time * unit.micros))
        };
        if is_near(clock_us) || fetched.message.timestamp_ms.is_some_and(|ms| is_near(ms.saturating_mul(1000))) {
            return Err(Fault::of_record(explain()));
        }
        self.warning.get_or_insert_with(|| {
            let warning = format!("found that {}", explain());
            tracing::warn!("{warning}");
            (clock_us, warn_while_kept(warning))
        });
        Ok(())
    }

    pub fn expire_warning(&mut self, clock_us: u64) {
        self.warning.take_if(|(since_us, _)| clock_us.saturating_sub(*since_us) >= WARNING_SHOWN_US);
    }
}

/// Zero is not, since it often stands for no time at all.
pub(crate) fn is_early(time_us: u64) -> bool {
    (1..EARLY_MAX_US).contains(&time_us)
}
