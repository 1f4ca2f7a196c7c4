//! How late the job is.
//!
//! Each frame carries its *origin*: when the oldest input behind it could first have been read. So a record's age does not
//! start again at a shuffle. No rule depends on any of this, and none of it is logged. Only the job's oldest origin is
//! stored, with each cut, so that a backlog keeps its age when every process has gone.

use crate::{CoordinatorId, Time};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A worker's clock is taken to run at most one part in this many faster than the leader's.
const DRIFT_DIVISOR: u32 = 100;
pub(crate) const LATE_FROM_MS: u32 = 100;

/// A reading, in milliseconds, of the clock that the leader sends with each tick. Hosts' own clocks may differ by seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp(pub u64);

impl Default for Stamp {
    fn default() -> Stamp {
        Stamp::NONE
    }
}

impl Stamp {
    /// Stands for no input, or for a time that is not known. It is later than any reading, so `min` passes it over.
    pub const NONE: Stamp = Stamp(u64::MAX);

    /// How long before `now` this was, if both are known.
    pub fn age_at(self, now: Stamp) -> Option<Duration> {
        (self.max(now) != Stamp::NONE).then(|| Duration::from_millis(now.0.saturating_sub(self.0)))
    }

    pub(crate) fn earlier_by(self, age: Duration) -> Stamp {
        let age_ms = age.as_millis().try_into().unwrap_or(u64::MAX);
        if self == Stamp::NONE { self } else { Stamp(self.0.saturating_sub(age_ms)) }
    }

    fn later_by(self, time: Duration) -> Stamp {
        Stamp(self.0.saturating_add(time.as_millis() as u64))
    }
}

/// How late some primaries are, or all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lag {
    /// The origin of the oldest input that is unread, in a frame, in a lookup or at a sink.
    pub oldest: Stamp,
    /// An earlier origin, of input from before the job last started, or of frames that have none since they come from a cut or an
    /// archive. It is only shown: nothing is scheduled or evicted by the time for which a job was down.
    pub guessed: Option<Stamp>,
    /// Whether some input has not been looked at since the job or a source started, so that nobody knows how late the job is.
    pub is_unsure: bool,
    /// The longest that any input has now waited for one task's step. Unlike the time in a lookup or a commit, this is
    /// what more of the processor would shorten.
    pub queued_ms: u32,
}

impl Lag {
    /// That of two sets of primaries together.
    pub(crate) fn worse(self, other: Lag) -> Lag {
        let guessed = self.guessed.into_iter().chain(other.guessed).min();
        let (queued_ms, is_unsure) = (self.queued_ms.max(other.queued_ms), self.is_unsure || other.is_unsure);
        Lag { oldest: self.oldest.min(other.oldest), guessed, is_unsure, queued_ms }
    }

    /// What a new leader knows: that no input which waits is older than `floor`.
    pub(crate) fn stored(floor: Stamp) -> Lag {
        Lag { guessed: Some(floor), is_unsure: true, ..Lag::default() }
    }

    /// The oldest origin, known or guessed.
    pub(crate) fn shown(self) -> Stamp {
        self.oldest.min(self.guessed.unwrap_or_default())
    }

    /// Whether input has queued for longer than it does while there is time to spare.
    pub(crate) fn is_late(self) -> bool {
        self.queued_ms >= LATE_FROM_MS
    }

    /// See [`queued_ms`](Lag::queued_ms).
    pub fn queued(self) -> Duration {
        Duration::from_millis(self.queued_ms.into())
    }
}

/// One process's copy of the clock that [`Stamp`]s are read from.
#[derive(Clone, Copy, Default)]
pub(crate) struct StampClock {
    source: CoordinatorId,
    reading: Stamp,
    set_at: Time,
}

impl StampClock {
    pub fn set_to(now: Time, source: CoordinatorId, reading: Stamp) -> StampClock {
        StampClock { source, reading, set_at: now }
    }

    /// Takes the reading on a tick, unless it shows that the tick was slow to arrive.
    pub fn follow(&mut self, now: Time, source: CoordinatorId, reading: Stamp) {
        if source != self.source
            || reading >= self.read(now).earlier_by(self.elapsed(now) / DRIFT_DIVISOR)
            || self.reading == Stamp::NONE
        {
            *self = StampClock::set_to(now, source, reading);
        }
    }

    pub fn read(&self, now: Time) -> Stamp {
        self.reading.later_by(self.elapsed(now))
    }

    /// The same reading, to better than a millisecond.
    pub fn read_finely(&self, now: Time) -> Option<Duration> {
        (self.reading != Stamp::NONE).then(|| Duration::from_millis(self.reading.0) + self.elapsed(now))
    }

    fn elapsed(&self, now: Time) -> Duration {
        now.saturating_sub(self.set_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_tick_that_was_held_up_does_not_set_the_clock_back_but_a_new_leader_does() {
        let mut clock = StampClock::default();
        assert_eq!(clock.read(MS), Stamp::NONE);
        let ticks = [(0, 1, 5000), (400, 1, 5010), (400, 1, 5402), (500, 2, 3000)];
        let readings = ticks.map(|(now_ms, leader, reading)| {
            clock.follow(MS * now_ms, CoordinatorId(leader), Stamp(reading));
            clock.read(MS * now_ms).0
        });
        assert_eq!(readings, [5000, 5400, 5402, 3000]);
    }

    #[test]
    fn a_host_whose_clock_runs_fast_stays_with_the_leader() {
        let mut clock = StampClock::default();
        (0..=100_000)
            .for_each(|tick| clock.follow(MS * 10_005 * tick / 1000, CoordinatorId(1), Stamp(10 * u64::from(tick))));
        assert!(clock.read(MS * 1_000_500).0.abs_diff(1_000_000) <= 1);
    }
}
