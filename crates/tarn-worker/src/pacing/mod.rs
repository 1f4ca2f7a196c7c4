//! When a worker's rounds start, which of them take steps, and which write to its links.

mod fixed_cost;
mod pacer;
pub(crate) mod step_budget;
mod trickle;

pub(crate) use pacer::{Frames, Size};

use super::net::urgency::{Urgencies, Urgency};
use pacer::{Intervals, Pacer};
use std::time::{Duration, Instant};
use step_budget::{ROUND_BYTES, ROUND_TIME};
use tarn_runtime::job::Job;
use trickle::Trickle;

/// A round that writes to more links than this is followed by a longer wait, which bounds a worker's packets a second.
const WRITES_PER_FLUSH_INTERVAL: u32 = 10;
/// How long a round lasts under a steady [`Trickle`]. `journal/light-workers.md` has the figures.
const TRICKLE_FLUSH_INTERVALS: f32 = 1.2;
/// A round that took no step and wrote to no more links than this, as when it only acknowledged, costs no wait.
const FREE_WRITES: u32 = 2;

/// A takeover takes a dozen trips through relays, one after another. So its letters wait for no period, and for no more
/// than this however many links they are on.
const RECOVERY_FLUSH_INTERVALS_MAX: u32 = 3;

/// What a round's steps came to.
#[derive(Clone, Copy)]
pub(crate) struct Round {
    started: Instant,
    has_stepped: bool,
    /// Whether there is more for the next round to do at once.
    pub is_busy: bool,
}

/// The time between two rounds. Between its two ends, news starts the next.
pub(crate) struct Pause {
    pub at_least_until: Instant,
    /// Until then only another thread's news counts.
    pub sockets_from: Instant,
    pub at_most_until: Instant,
    /// Whether input and frames are no such news, since no step could take them yet.
    pub is_between_steps: bool,
}

impl Pause {
    /// One that no news ends.
    pub fn until(end: Instant) -> Pause {
        Pause { at_least_until: end, sockets_from: end, at_most_until: end, is_between_steps: false }
    }
}

pub(crate) struct Pacing {
    pacer: Pacer,
    flush_interval: Duration,
    /// Only in a job that goes through Kafka. Any other may have callers who wait for each answer.
    trickle: Option<Trickle>,
    silence: Duration,
    /// When this round did.
    started: Instant,
    /// Whether some task may be taking over or replaying, here or elsewhere.
    is_recovering: bool,
    recovery_writes_from: Instant,
    is_step_time: bool,
    first_step_at: Option<Instant>,
    /// The input of this round's steps.
    taken_bytes: usize,
    has_backlog: bool,
    awaits_standbys: bool,
}

impl Pacing {
    pub fn new(Job { settings, plan, .. }: &Job, now: Instant) -> Pacing {
        let intervals = Intervals {
            flush: settings.flush_interval,
            tick: settings.tick_interval,
            longest: settings.silence / 16,
            has_local_finality: plan.has_local_finality,
        };
        Pacing {
            pacer: Pacer::new(now, intervals),
            started: now,
            flush_interval: settings.flush_interval,
            trickle: settings.kafka.is_some().then(Trickle::default),
            silence: settings.silence,
            is_recovering: false,
            recovery_writes_from: now,
            is_step_time: true,
            first_step_at: None,
            taken_bytes: 0,
            has_backlog: false,
            awaits_standbys: false,
        }
    }

    /// Follows the worker's size. Gives the least time between a source's small fetches.
    pub fn resize(&mut self, size: Size) -> Duration {
        self.pacer.resize(size);
        (self.pacer.period / 2).max(self.flush_interval)
    }

    pub fn begin_steps(&mut self, started: Instant, leader_time: Option<Duration>, is_recovering: bool) {
        self.is_recovering = is_recovering;
        self.pacer.follow_clock(started, leader_time);
        (self.started, self.is_step_time) = (started, self.pacer.may_step(started));
    }

    /// In a round that may step, if the worker is in phase: when input should next be fetched, and how often after that.
    pub fn fetch_times(&self) -> Option<(Instant, Duration)> {
        let next = self.is_step_time.then(|| self.pacer.next_fetch_after(self.started))??;
        Some((next, self.pacer.period))
    }

    /// From this round's start, if there is no backlog.
    pub fn until_next_steps(&self) -> Duration {
        let has_stepped = self.is_step_time && self.first_step_at.is_some();
        let next = if has_stepped { self.pacer.next_steps_after(self.started) } else { self.pacer.steps_from };
        next.saturating_duration_since(self.started).max(self.round_time())
    }

    fn round_time(&self) -> Duration {
        let is_trickling = self.trickle.as_ref().is_some_and(|trickle| trickle.is_steady) && !self.is_recovering;
        self.flush_interval.mul_f32(if is_trickling { TRICKLE_FLUSH_INTERVALS } else { 1.0 })
    }

    /// Whether the next steps must wait for their period. A replay steps at any time.
    pub fn is_between_steps(&self) -> bool {
        !self.pacer.may_step(self.started) && !self.is_recovering
    }

    /// Whether it steps and writes at the same moments as all other workers.
    pub fn is_in_phase(&self) -> bool {
        self.pacer.is_in_phase()
    }

    /// Whether this round may take live steps.
    pub fn is_step_time(&self) -> bool {
        self.is_step_time
    }

    /// Whether this round may start another task's steps.
    pub fn has_time(&self) -> bool {
        let is_full = self.taken_bytes >= ROUND_BYTES && !self.pacer.has_period() && !self.is_recovering;
        !is_full && self.first_step_at.is_none_or(|at| at.elapsed() < ROUND_TIME)
    }

    pub fn note_step(&mut self) {
        self.first_step_at.get_or_insert_with(Instant::now);
    }

    pub fn note_input(&mut self, size_bytes: usize) {
        self.taken_bytes += size_bytes;
    }

    /// Notes whether some work was left for the next round.
    pub fn note_backlog(&mut self, is_left: bool) {
        self.has_backlog |= is_left;
    }

    /// Ends the steps of the round that `started` then. `has_more` is a backlog that it has not been told of,
    /// and `records` is how many all steps so far have taken.
    pub fn end_steps(&mut self, started: Instant, has_more: bool, records: u64) -> Round {
        let is_busy = has_more | std::mem::take(&mut self.has_backlog);
        let has_stepped = self.first_step_at.take().is_some();
        self.taken_bytes = 0;
        self.trickle.iter_mut().for_each(|trickle| trickle.note_round(has_stepped, records));
        // A replay steps at any time, and must not keep putting off the live tasks' turn.
        if has_stepped && self.is_step_time {
            self.pacer.on_stepped(started, is_busy);
        }
        Round { started, has_stepped, is_busy }
    }

    /// The messages that the round must write.
    pub fn take_turn_to_write(&mut self, round: Round, frames: Frames) -> Urgencies {
        self.awaits_standbys = frames.await_standbys;
        let due = self.pacer.take_turn_to_write(round.started, frames).with(Urgency::Awaited, true);
        due.with(
            Urgency::Recovery,
            due.has(Urgency::FirstHop) || due.has(Urgency::LastHop) || round.started >= self.recovery_writes_from,
        )
    }

    /// Notes that the round wrote to so many links, for messages that were `due`.
    pub fn note_writes(&mut self, round: Round, due: Urgencies, writes: u32) {
        if due.has(Urgency::Recovery) && !due.has(Urgency::FirstHop) && !due.has(Urgency::LastHop) {
            let pause = self.flush_interval * writes / WRITES_PER_FLUSH_INTERVAL;
            self.recovery_writes_from = round.started + pause.min(self.flush_interval * RECOVERY_FLUSH_INTERVALS_MAX);
        }
    }

    /// When the round after one that wrote to so many links is due, and whether it must not start sooner.
    /// `crowding` is the share of its core that the worker has lately lost.
    pub fn next_round(&self, round: Round, writes: u32, crowding: f32) -> (Instant, bool) {
        let is_paced = !round.is_busy && (round.has_stepped || writes > FREE_WRITES || self.pacer.has_period());
        let pace = match self.pacer.has_period() {
            true => self.pacer.pace,
            false => (self.flush_interval * writes / WRITES_PER_FLUSH_INTERVAL).max(self.round_time()),
        };
        // Short rounds would use up whatever the records leave of a shared core, and background work needs that.
        let pace = pace.max(pace.min(self.flush_interval) + self.flush_interval.mul_f32(crowding));
        let next_round = round.started + pace.min(self.silence / 16);
        (if round.is_busy { round.started } else { next_round }, is_paced)
    }

    /// When the next steps or writes are due, that the `round` has put off.
    pub fn next_due(&self, round: Round, has_unwritten: bool, has_frames: bool) -> Option<Instant> {
        let write = Some(self.recovery_writes_from).filter(|from| has_unwritten && *from > round.started);
        self.pacer.next_due(round.started, has_unwritten, has_frames).into_iter().chain(write).min()
    }

    /// The pause after a round that has left nothing to do.
    pub fn idle(&self, at_least_until: Instant, due_at: Option<Instant>, until_timer: Option<Duration>) -> Pause {
        // A timer that is overdue belongs to a task that is pushed back, and must not make the loop spin.
        let until_timer = until_timer.unwrap_or(Duration::MAX).max(Duration::from_millis(1));
        let at_most_until = due_at.into_iter().fold(Instant::now() + until_timer.min(self.silence / 8), Instant::min);
        let is_between_steps = self.is_between_steps();
        let sockets_from = at_most_until
            .min(self.started + self.pacer.sockets_pace() * (is_between_steps && !self.awaits_standbys).into());
        Pause { at_least_until, sockets_from, at_most_until, is_between_steps }
    }
}
