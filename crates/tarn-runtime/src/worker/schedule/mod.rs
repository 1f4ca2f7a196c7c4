//! How a worker shares its time and memory between records and background work.
//!
//! The [`Scheduler`] holds every budget for background work. Whoever has such work to do asks it for a deadline.

pub(crate) mod maintenance;
pub(crate) mod memory_limit;

use crate::settings::Settings;
use std::time::{Duration, Instant};

/// The least time that a round gives to a kind of background work, if there is any to do.
const SLICE_TIME: Duration = Duration::from_millis(1);
/// The worker's links and other tasks wait for a task's recovery, and for the rows that a returning standby needs.
const RECOVERY_TIME: Duration = Duration::from_millis(8);
const RESENDING_TIME: Duration = Duration::from_millis(2);
/// A round that was held up must not be made twice as late by decoding.
const DECODING_TIME_MAX: Duration = Duration::from_millis(50);
/// Maintenance gets between these fractions of the time that steps took: the smaller in a backlog.
const BUSY_DIVISOR: u32 = 8;
const SPARE_DIVISOR: u32 = 3;
/// What a snapshot or an upload is spread over if it is awaited, as by a task that is unprotected meanwhile.
const HURRIED_TIME: Duration = Duration::from_millis(750);
/// The same if no record is being processed, so that there is nothing to give way to.
const STANDSTILL_TIME: Duration = Duration::from_millis(1);

/// Work that is done on the event loop, a slice at a time.
#[derive(Clone, Copy)]
pub(crate) enum Work {
    /// One task's start or replay.
    Recover,
    /// Rows that one primary sends again.
    Resend,
    /// Changes of the standbys that are waited for, which must keep up whatever that costs.
    Apply,
    /// Sweeps, eviction, and the changes of standbys that are joining, for all replicas together.
    Maintain,
    /// One replica's changes, in one turn of that maintenance.
    ApplyInTurn,
    /// Standbys' broadcast state.
    Decode,
    /// Broadcast state that is no longer needed.
    Free,
}

/// Work that other threads do, spread over a time.
#[derive(Clone, Copy)]
pub(crate) enum Bulk {
    Snapshot,
    Upload,
}

pub(crate) struct Scheduler {
    checkpoint_interval: Duration,
    /// Whether the job takes no step until it has a checkpoint.
    stands_still: bool,
    /// How long this round took before its background work, and until when it has nothing else to do.
    worked: Duration,
    spare_until: Instant,
}

impl Scheduler {
    pub fn new(settings: &Settings, now: Instant) -> Scheduler {
        Scheduler {
            checkpoint_interval: settings.checkpoint_interval,
            stands_still: false,
            worked: Duration::ZERO,
            spare_until: now,
        }
    }

    /// How long a slice of `work` may last, from now.
    pub fn slice(&self, work: Work) -> Duration {
        match work {
            Work::Recover => RECOVERY_TIME,
            Work::Resend => RESENDING_TIME,
            Work::Apply => self.worked.max(SLICE_TIME),
            Work::Maintain => {
                let spare = self.spare_until.saturating_duration_since(Instant::now());
                spare.clamp(self.worked / BUSY_DIVISOR, self.worked / SPARE_DIVISOR)
            }
            Work::ApplyInTurn => SLICE_TIME / 4,
            Work::Decode => self.worked.clamp(SLICE_TIME, DECODING_TIME_MAX),
            Work::Free => SLICE_TIME,
        }
    }

    /// When a slice of `work` that starts now must end.
    pub fn deadline(&self, work: Work) -> Instant {
        Instant::now() + self.slice(work)
    }

    /// The time that a snapshot or an upload is spread over.
    pub fn spread(&self, work: Bulk, is_awaited: bool) -> Duration {
        match work {
            _ if is_awaited && self.stands_still => STANDSTILL_TIME,
            _ if is_awaited => HURRIED_TIME,
            Bulk::Snapshot => self.checkpoint_interval / 4,
            Bulk::Upload => self.checkpoint_interval / 2,
        }
    }

    pub fn begin_round(&mut self, stands_still: bool) {
        self.stands_still = stands_still;
    }

    /// Sizes the background work of a round that `started` then, and has nothing else to do until `spare_until`.
    pub fn begin_background(&mut self, started: Instant, spare_until: Instant) {
        (self.worked, self.spare_until) = (started.elapsed(), spare_until);
    }
}
