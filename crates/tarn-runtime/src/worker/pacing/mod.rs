//! When a worker's rounds start, which tasks step in them, and which links they write to.
//!
//! Below saturation a worker's costs are for each step, packet and wake-up, and hardly for each record. So all workers
//! keep one [`cadence`]. Small ones pass records on in [`waves`], and large ones ration their [`writes`]. A backlog
//! waits for none of this.

pub(crate) mod cadence;
pub(crate) mod step_budget;
pub(crate) mod waves;
mod writes;

use super::inbox::Call;
use super::net::links::Urgency;
use cadence::{Cadence, Moment};
use std::time::{Duration, Instant};
use step_budget::ROUND_TIME;
use tarn_protocol::{TaskId, Topology};
use waves::{Need, Waves};
use writes::Writes;

/// After a round that wrote to no more links than this, as when it only acknowledged, no burst of frames is expected.
const FEW_WRITES: u32 = 2;
/// A backlog that seems to have ended may only be waiting for a fetch or for credit, so waves begin this much later.
const BACKLOG_PERIODS: u32 = 2;

/// What comes between two rounds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Pause {
    /// Until then, only a message that is [awaited](Urgency::Awaited) starts a round.
    pub quiet_until: Instant,
    /// Then a round starts even if nothing has happened.
    pub until: Instant,
    /// The faintest call of another thread that starts a round in between.
    pub heeds: Call,
}

impl Pause {
    pub fn none(now: Instant) -> Pause {
        Pause { quiet_until: now, until: now, heeds: Call::Input }
    }
}

pub(crate) struct Pacing {
    pub cadence: Cadence,
    /// When this round began.
    moment: Moment,
    waves: Waves,
    writes: Writes,
    pause_max: Duration,
    /// When a large worker may step again.
    steps_from: Instant,
    /// When a small worker's tasks wait for waves again, and when it next writes links that have only receipts.
    waves_from: Instant,
    receipts_from: Instant,
    first_step_at: Option<Instant>,
    /// The earliest turn of the tasks that have had to leave frames waiting in this round.
    next_turn: Option<Instant>,
    /// Whether this round, and the last, left more to do at once.
    has_backlog: bool,
    had_backlog: bool,
    quiet_until: Instant,
}

impl Pacing {
    pub fn new(moment: Moment, topology: Topology, silence: Duration) -> Pacing {
        Pacing {
            cadence: moment.cadence,
            moment,
            waves: Waves::new(topology),
            writes: Writes::new(moment.now),
            pause_max: silence / 8,
            steps_from: moment.now,
            waves_from: moment.now,
            receipts_from: moment.now,
            first_step_at: None,
            next_turn: None,
            has_backlog: false,
            had_backlog: false,
            quiet_until: moment.now,
        }
    }

    /// Begins a round `now`, when the job's clock reads `unix_us`.
    pub fn begin_round(&mut self, now: Instant, unix_us: u64) {
        self.moment = self.cadence.moment(now, unix_us);
        self.had_backlog = std::mem::take(&mut self.has_backlog);
        if self.had_backlog {
            self.suspend_waves();
        }
        (self.first_step_at, self.next_turn) = (None, None);
        self.waves.begin_round(now);
    }

    /// Whether this round may take live steps.
    pub fn is_step_time(&self) -> bool {
        self.moment.now >= self.steps_from
    }

    /// Whether it is the turn of a live task, in a round that may take steps.
    pub fn is_due(&mut self, task: TaskId, need: Need) -> bool {
        if let Need::Pressing = need {
            self.suspend_waves();
        }
        let turn = self.turn_of(task, need);
        if turn > self.moment.now && !matches!(self.raised(need), Need::Other) {
            self.next_turn = Some(self.next_turn.map_or(turn, |other| other.min(turn)));
        }
        turn <= self.moment.now
    }

    /// The time from which a live task may step.
    pub fn turn_of(&self, task: TaskId, need: Need) -> Instant {
        if self.cadence.is_large || self.had_backlog {
            return self.steps_from;
        }
        self.waves.turn_of(task, self.raised(need), &self.moment)
    }

    fn suspend_waves(&mut self) {
        self.waves_from = self.moment.now + self.cadence.period * BACKLOG_PERIODS;
    }

    fn raised(&self, need: Need) -> Need {
        if self.moment.now < self.waves_from { Need::Pressing } else { need }
    }

    /// Whether this round may start another task's steps.
    pub fn has_time(&self) -> bool {
        self.first_step_at.is_none_or(|at| at.elapsed() < ROUND_TIME)
    }

    pub fn note_step(&mut self) {
        self.first_step_at.get_or_insert_with(Instant::now);
    }

    /// Notes a live step that has ended.
    pub fn note_live_step(&mut self, task: TaskId, frames_made: usize) {
        if !self.cadence.is_large {
            self.waves.note_step(task, frames_made, &self.moment);
        }
    }

    /// Notes whether some work was left for the next round.
    pub fn note_backlog(&mut self, is_left: bool) {
        self.has_backlog |= is_left;
    }

    /// Ends the round's steps. Gives the least urgent links that it should write to.
    pub fn end_steps(&mut self, awaits_standbys: impl FnOnce() -> bool) -> Urgency {
        let (now, has_stepped) = (self.moment.now, self.first_step_at.is_some());
        if self.cadence.is_large {
            // A replay steps at any time, and must not keep putting off the live tasks' turn.
            let has_stepped = has_stepped && self.is_step_time();
            if has_stepped && !self.has_backlog {
                self.steps_from = self.moment.next_slot();
            }
            return self.writes.take_turn(&self.moment, has_stepped, awaits_standbys());
        }
        // While waves come, receipts go along with the frames of the next.
        if self.is_gathering() && now < self.receipts_from {
            return Urgency::LastHop;
        }
        self.receipts_from = self.moment.next(Duration::ZERO, Duration::ZERO);
        Urgency::Receipt
    }

    fn is_gathering(&self) -> bool {
        self.waves.is_gathering() && self.moment.now >= self.waves_from
    }

    /// The pause after a round that wrote to so many links.
    pub fn pause(&mut self, writes: u32, has_unwritten: bool) -> Pause {
        let now = self.moment.now;
        if self.has_backlog {
            return Pause::none(now);
        }
        // The other workers are writing just as this one did, and each of their packets would be a wake-up.
        if writes > FEW_WRITES || self.cadence.is_large {
            self.quiet_until = self.moment.next_round();
        }
        let write_at = if self.cadence.is_large { self.writes.all_at } else { self.receipts_from };
        let step_at = Some(self.steps_from).filter(|from| *from > now);
        let due = [self.next_turn, self.waves.next_wave(), step_at, has_unwritten.then_some(write_at)];
        let until = due.into_iter().flatten().fold(now + self.pause_max, Instant::min);
        let heeds = if self.is_gathering() || step_at.is_some() { Call::Work } else { Call::Input };
        Pause { quiet_until: self.quiet_until.min(until), until, heeds }
    }

    /// When work that is left over, and that no record waits for, should go on.
    pub fn next_round(&self) -> Instant {
        self.moment.next_round()
    }
}
