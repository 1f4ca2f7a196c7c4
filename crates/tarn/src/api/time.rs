//! Event time: when records say that they happened, and how long to wait for those that come out of order.

use either::Either;
use std::time::Duration;

/// Times and durations are kept below this, some 36,000 years, so that sums of a few of them cannot overflow.
pub(crate) const MICROS_MAX: u64 = 1 << 60;

/// As much as Kafka lets a message's timestamp be ahead of a broker's clock.
pub(crate) const AHEAD_MAX: Duration = Duration::from_secs(3600);

/// A record that says when it happened. Windows and interval joins go by this time.
///
/// A stage should give its output the time of its input, or a later one. Output with an earlier time may be late.
pub trait Timed {
    /// The time, in microseconds since 1970.
    fn event_time_us(&self) -> u64;
}

impl<L: Timed, R: Timed> Timed for Either<L, R> {
    fn event_time_us(&self) -> u64 {
        self.as_ref().either(L::event_time_us, R::event_time_us)
    }
}

/// How a source makes its *watermark*: the event time before which it expects no more records.
///
/// Each partition's watermark follows the latest time seen in it, and the lowest of them counts. So a partition that
/// is far behind, or is held up by a failure, makes windows wait, and never makes its records late.
///
/// A record from [the far future](Self::ahead_at_most) moves no watermark. One whose time is a date in seconds or in
/// milliseconds is a dead letter, or else stops the job, unless the job has [made-up times](crate::Job::made_up_times).
#[derive(Clone, Copy, Debug)]
#[must_use]
pub struct Watermarks {
    pub(crate) lag: Duration,
    pub(crate) idle_after: Option<Duration>,
    pub(crate) ahead_max: Duration,
}

impl Watermarks {
    /// For a stream whose records come at most `lag` behind the latest before them in their partition.
    pub fn lagging(lag: Duration) -> Watermarks {
        Watermarks { lag, idle_after: None, ahead_max: AHEAD_MAX }
    }

    /// Stops waiting for a partition that has been read to its end and has had nothing new for this long. Without this, one
    /// quiet partition keeps every window open.
    ///
    /// The stream keeps its lag meanwhile. So when it wakes, a record is late only if it is more than that lag behind the
    /// latest of the streams that it meets.
    ///
    /// Time counts only while the partition's store answers that it has nothing more, so an outage makes none idle. A
    /// partition that is idle stays so when its task moves to another worker. Any other's count starts again.
    pub fn idle_after(self, quiet: Duration) -> Watermarks {
        Watermarks { idle_after: Some(quiet), ..self }
    }

    /// Lets the watermark be this far ahead of the job's clock, instead of an hour. For a record of a backlog, that is
    /// the clock as it was when the record was written.
    ///
    /// A watermark never goes back, so one record with a mistaken time would make all later ones late. Therefore a record
    /// that would take it further ahead does not move it, and the status warns. The record itself goes on like any other,
    /// and its window closes when its time comes. For made-up times that run ahead of the clock, give `Duration::MAX`,
    /// which also ends the check of this source's unit.
    pub fn ahead_at_most(self, ahead: Duration) -> Watermarks {
        Watermarks { ahead_max: ahead, ..self }
    }

    pub(crate) fn is_unbounded(self) -> bool {
        micros(self.ahead_max) == MICROS_MAX
    }
}

pub(crate) fn time_of<T: Timed>(record: &T) -> u64 {
    record.event_time_us().min(MICROS_MAX)
}

pub(crate) fn micros(duration: Duration) -> u64 {
    duration.as_micros().min(MICROS_MAX.into()) as u64
}
