//! Refuses event times that count seconds or milliseconds, where Tarn counts microseconds.
//!
//! Such times fall in the first weeks of 1970, and so do the made-up times of tests and simulations. Nothing in the records
//! tells the two apart, so a job says if its times are made up. See `journal/event-time-units.md`.

use crate::step::fault::{Fault, Result};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// From March 1973 to the end of 2099. Smaller numbers, such as 0 and 1, often stand for no time at all.
const DATES_IN_SECONDS: Range<u64> = 100_000_000..4_102_444_800;
const DATES_IN_MILLISECONDS: Range<u64> = DATES_IN_SECONDS.start * 1000..DATES_IN_SECONDS.end * 1000;

const ADVICE: &str = "If the job's times are made up, add job.made_up_times()";

/// Whether a job has said that its times are made up. It may say so after it has described the stages that ask.
#[derive(Clone, Default)]
pub(crate) struct MadeUpTimes(Arc<AtomicBool>);

impl MadeUpTimes {
    pub fn declare(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    pub fn are_declared(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// Whether `time` is a date in seconds or in milliseconds.
#[inline]
pub(crate) fn is_in_another_unit(time: u64) -> bool {
    time < DATES_IN_MILLISECONDS.end && (time >= DATES_IN_MILLISECONDS.start || DATES_IN_SECONDS.contains(&time))
}

/// Whether times that rise from `time_us` would be refused, now or later.
pub(crate) fn is_early(time_us: u64) -> bool {
    (1..DATES_IN_MILLISECONDS.end).contains(&time_us)
}

/// Why `holder`, such as "a record", may not have `time`, which [is in another unit](is_in_another_unit).
#[cold]
pub(crate) fn refusal(holder: &str, time: u64) -> String {
    let (unit, micros) = if DATES_IN_SECONDS.contains(&time) { ("seconds", 1_000_000) } else { ("milliseconds", 1000) };
    format!(
        "{holder} has the event time {time}, which is in 1970. It seems to count {unit}, and Tarn counts microseconds, so \
         multiply it by {micros}. {ADVICE}"
    )
}

/// What a source's meta says of the early times that its task has let through.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) enum EarlyTimes {
    /// None that was taken for made up. Up to stored format 25, some in another unit passed all the same.
    None,
    /// Several that were taken for made up, as stored format 23 noted it.
    MadeUp,
    /// Only this one, which may stand for a missing time.
    One(u64),
    /// Several that were taken for made up, as stored formats 24 and 25 noted it.
    UpTo(u64),
    /// Only such as today's rule allows.
    #[default]
    Checked,
    /// The same, in a meta that goes on with the notes of stored format 29. Nothing else is written any more.
    CheckedWithNotes,
}

impl EarlyTimes {
    /// Fails if a task that lived on early times would now begin to set its records aside, while its job seemed to run.
    ///
    /// `watermarks_us` are those of its partitions, which follow their times by `lag_us`.
    pub fn check_heir(self, stream: &str, watermarks_us: &[u64], lag_us: u64) -> Result<()> {
        let mut latest_us = watermarks_us.iter().filter(|it| **it > 0).map(|it| it.saturating_add(lag_us));
        let has_early_times = match self {
            EarlyTimes::Checked | EarlyTimes::CheckedWithNotes => false,
            EarlyTimes::None | EarlyTimes::One(_) => latest_us.any(is_in_another_unit),
            EarlyTimes::MadeUp | EarlyTimes::UpTo(_) => latest_us.min().is_none_or(is_early),
        };
        if !has_early_times {
            return Ok(());
        }
        Err(Fault::new(format!(
            "stream \"{stream}\" has had event times in the first weeks of 1970, and such times are now taken for seconds or \
             milliseconds, and refused. {ADVICE}. If they are real, have the job give microseconds, and add that line for \
             one start only"
        )))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_upgrade_is_refused_only_if_the_source_is_still_in_1970() {
        let (real, lag_us) = (1_800_000_000_000_000, 20_000_000);
        let is_refused =
            |meta: EarlyTimes, watermarks_us: &[u64]| meta.check_heir("in", watermarks_us, lag_us).is_err();
        for made_up in [EarlyTimes::MadeUp, EarlyTimes::UpTo(7)] {
            // With no partition, within its lag, in its first 100 seconds, between the two ranges, and in one partition.
            for watermarks_us in [&[][..], &[0], &[5], &[18_000_000_000], &[real, 5]] {
                assert!(is_refused(made_up, watermarks_us), "{watermarks_us:?}");
            }
            assert!(!is_refused(made_up, &[0, real]), "two stand-ins do not make a real job a simulation");
        }
        for unnoted in [EarlyTimes::None, EarlyTimes::One(1)] {
            assert!(is_refused(unnoted, &[real, 946_684_800_000]) && is_refused(unnoted, &[90_000_000]));
            assert!(!is_refused(unnoted, &[0, 1, 18_000_000_000, real]));
        }
        assert!(!is_refused(EarlyTimes::Checked, &[946_684_800_000]));
    }
}
