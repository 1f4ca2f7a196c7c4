//! How a worker shares its time and memory between records and background work.
//!
//! The [`Scheduler`] holds every budget of the event loop's time. Whoever has such work to do asks it for a deadline.

pub(crate) mod maintenance;
pub(crate) mod memory_limit;
mod pacer;
pub(crate) mod prefault;
pub(crate) mod step_budget;

use crate::settings::Settings;
use pacer::Pacer;
use std::time::{Duration, Instant};
use step_budget::ROUND_TIME;

/// A round that writes to more links than this is followed by a longer wait, which bounds a worker's packets a second.
const WRITES_PER_FLUSH_INTERVAL: u32 = 10;
/// A round that took no step and wrote to no more links than this, as when it only acknowledged, costs no wait.
const FREE_WRITES: u32 = 2;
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

/// What a round's steps came to.
#[derive(Clone, Copy)]
pub(crate) struct Round {
    started: Instant,
    has_stepped: bool,
    /// Whether there is more for the next round to do at once.
    pub is_busy: bool,
}

pub(crate) struct Scheduler {
    pacer: Pacer,
    flush_interval: Duration,
    silence: Duration,
    checkpoint_interval: Duration,
    /// Whether the job takes no step until it has a checkpoint.
    stands_still: bool,
    is_step_time: bool,
    first_step_at: Option<Instant>,
    has_backlog: bool,
    /// How long this round took before its background work, and until when it has nothing else to do.
    worked: Duration,
    spare_until: Instant,
}

impl Scheduler {
    pub fn new(settings: &Settings, now: Instant) -> Scheduler {
        Scheduler {
            pacer: Pacer::new(now),
            flush_interval: settings.flush_interval,
            silence: settings.silence,
            checkpoint_interval: settings.checkpoint_interval,
            stands_still: false,
            is_step_time: true,
            first_step_at: None,
            has_backlog: false,
            worked: Duration::ZERO,
            spare_until: now,
        }
    }

    /// Follows the worker's size. Gives the least time between a source's small fetches.
    pub fn resize(&mut self, links: usize, primaries: usize) -> Duration {
        self.pacer.resize(links, primaries, self.flush_interval, self.silence / 16);
        (self.pacer.period / 2).max(self.flush_interval)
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

    pub fn begin_steps(&mut self, started: Instant, stands_still: bool) {
        (self.is_step_time, self.stands_still) = (self.pacer.may_step(started), stands_still);
    }

    /// Whether this round may take live steps.
    pub fn is_step_time(&self) -> bool {
        self.is_step_time
    }

    /// Whether this round may start another task's steps.
    pub fn has_time(&self) -> bool {
        self.first_step_at.is_none_or(|at| at.elapsed() < ROUND_TIME)
    }

    pub fn note_step(&mut self) {
        self.first_step_at.get_or_insert_with(Instant::now);
    }

    /// Notes whether some work was left for the next round.
    pub fn note_backlog(&mut self, is_left: bool) {
        self.has_backlog |= is_left;
    }

    /// Ends the steps of the round that `started` then. `has_more` is a backlog that it has not been told of.
    pub fn end_steps(&mut self, started: Instant, has_more: bool) -> Round {
        let is_busy = has_more | std::mem::take(&mut self.has_backlog);
        let has_stepped = self.first_step_at.take().is_some();
        // A replay steps at any time, and must not keep putting off the live tasks' turn.
        if has_stepped && self.is_step_time {
            self.pacer.on_stepped(started, is_busy);
        }
        Round { started, has_stepped, is_busy }
    }

    /// Whether the round writes to all links, and not only to those that have something urgent.
    pub fn take_turn_to_write(&mut self, round: Round, awaits_standbys: bool) -> bool {
        !self.pacer.has_period() || self.pacer.take_turn_to_write(round.started, awaits_standbys)
    }

    /// Sizes the background work of a round that wrote to so many links. Gives the time before which the next round
    /// should not start, if there is one. `crowding` is the share of its core that the worker has lately lost.
    pub fn begin_background(&mut self, round: Round, writes: u32, crowding: f32) -> Option<Instant> {
        let is_paced = !round.is_busy && (round.has_stepped || writes > FREE_WRITES || self.pacer.has_period());
        let writes = if self.pacer.has_period() { 0 } else { writes };
        let pace = (self.flush_interval * writes / WRITES_PER_FLUSH_INTERVAL).max(self.flush_interval);
        // Short rounds would use up whatever the records leave of a shared core, and background work needs that.
        let pace = pace.max(self.flush_interval.mul_f32(1.0 + crowding)).max(self.pacer.pace);
        let next_round = round.started + pace.min(self.silence / 16);
        (self.worked, self.spare_until) =
            (round.started.elapsed(), if round.is_busy { round.started } else { next_round });
        is_paced.then_some(next_round)
    }

    /// How long the next round may wait for something to happen, if this one has left nothing to do.
    pub fn idle_wait(&self, round: Round, until_timer: Option<Duration>, has_unwritten: bool) -> Duration {
        // A timer that is overdue belongs to a task that is pushed back, and must not make the loop spin.
        let until_timer = until_timer.unwrap_or(Duration::MAX).max(Duration::from_millis(1));
        until_timer.min(self.silence / 8).min(self.pacer.patience(round.started, has_unwritten))
    }
}
