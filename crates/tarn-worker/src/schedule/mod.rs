//! How a worker shares its time and memory between records and background work.
//!
//! The protocol says [how much](tarn_protocol::background) each kind of background work may take, by how late the job is. The
//! [`Scheduler`] passes that on to the [`Slack`], where every thread asks for its turn. It also bounds the slices in which the
//! event loop does such work, so that no round is held up for long.

pub(crate) mod maintenance;
pub(crate) mod memory_limit;

use std::time::{Duration, Instant};
use tarn_protocol::{Time, Worker};
use tarn_state::{Chore, Slack, Turn};

/// The least time that a round gives to a kind of background work, if there is any to do.
const SLICE_TIME: Duration = Duration::from_millis(1);
/// The worker's links and other tasks wait for a task's recovery.
const RECOVERY_TIME: Duration = Duration::from_millis(8);
/// A round that was held up must not be made twice as late by decoding.
const DECODING_TIME_MAX: Duration = Duration::from_millis(50);
/// Background work goes by this much of the rounds' time at once, or by one of so many parts if that is more.
const PART_TIME: Duration = Duration::from_millis(4);
const PARTS: u32 = 8;
/// Shares follow the lag, which comes with each tick.
const SHARING_INTERVAL: Duration = Duration::from_millis(5);

/// Work that is done on the event loop, a slice at a time.
#[derive(Clone, Copy)]
pub(crate) enum Work {
    /// One task's start or replay.
    Recover,
    /// Changes of the standbys that are waited for, which must keep up whatever that costs.
    Apply,
    /// Sweeps, eviction, and the changes of standbys that are joining, for all replicas together.
    Maintain,
    /// What one replica does in one [`Turn`].
    Turn,
    /// Standbys' broadcast state.
    Decode,
    /// Broadcast state that is no longer needed.
    Free,
}

pub(crate) struct Scheduler {
    slack: Slack,
    shared_at: Time,
    /// The time of past rounds that has not counted as `worked` yet.
    unmatched: Duration,
    /// The time that this round's background work goes by, and until when the round has nothing else to do.
    worked: Duration,
    spare_until: Instant,
}

impl Scheduler {
    pub fn new(slack: Slack, now: Instant) -> Scheduler {
        Scheduler { slack, shared_at: Time::ZERO, unmatched: Duration::ZERO, worked: Duration::ZERO, spare_until: now }
    }

    /// See [`Slack::try_turn`].
    pub fn try_turn(&self, chore: Chore) -> Option<Turn> {
        self.slack.try_turn(chore)
    }

    /// How soon work that has been refused a turn needs another round.
    pub fn take_next_try(&self) -> Option<Duration> {
        self.slack.take_next_try()
    }

    /// How long a slice of `work` may last, from now.
    pub fn slice(&self, work: Work) -> Duration {
        match work {
            Work::Recover => RECOVERY_TIME,
            Work::Apply => self.worked.max(SLICE_TIME),
            // Eviction must keep pace with steps even in a backlog.
            Work::Maintain => self.spare_until.saturating_duration_since(Instant::now()).max(self.worked / 2),
            Work::Decode => self.worked.clamp(SLICE_TIME, DECODING_TIME_MAX),
            Work::Turn | Work::Free => SLICE_TIME,
        }
    }

    /// When a slice of `work` that starts now must end.
    pub fn deadline(&self, work: Work) -> Instant {
        Instant::now() + self.slice(work)
    }

    pub fn begin_round(&mut self, now: Time, worker: &Worker) {
        if now >= self.shared_at + SHARING_INTERVAL {
            self.shared_at = now;
            Chore::ALL.into_iter().for_each(|chore| self.slack.set_share(chore, worker.share_for(now, chore)));
        }
    }

    /// Sizes the background work of a round that `started` then, and has nothing else to do until `spare_until`.
    pub fn begin_background(&mut self, started: Instant, spare_until: Instant) {
        (self.worked, self.spare_until) = (take_part(&mut self.unmatched, started.elapsed()), spare_until);
    }
}

/// Adds a round's time to what background work has yet to match, and takes this round's part of that. A round that is long,
/// as one with a cut is, would otherwise be made over twice as long again.
fn take_part(unmatched: &mut Duration, round: Duration) -> Duration {
    let all = *unmatched + round;
    let part = all.min(PART_TIME).max(all / PARTS);
    *unmatched = all - part;
    part
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_round_is_matched_over_several_and_long_rounds_in_a_row_are_matched_in_full() {
        let mut unmatched = Duration::ZERO;
        let mut part_ms = |round_ms| take_part(&mut unmatched, Duration::from_millis(round_ms)).as_millis();
        assert_eq!([1, 20, 1, 1, 1, 1, 1, 1, 1].map(&mut part_ms), [1, 4, 4, 4, 4, 4, 4, 2, 1]);
        assert_eq!([32; 100].map(part_ms)[99], 31);
    }
}
