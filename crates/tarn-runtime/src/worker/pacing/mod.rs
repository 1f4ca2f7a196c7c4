//! When a worker's rounds start, which tasks step in them, and which links they write to.
//!
//! Below saturation a worker pays for each packet, wake-up and step, and hardly for each record. So a small job under a
//! light load steps in [`waves`]. Any other keeps a [`cadence`], in which large workers also ration their [`writes`].
//! A backlog waits for neither.

pub(crate) mod attention;
mod ballot;
mod cadence;
pub(crate) mod step_budget;
mod wave;
mod waves;
mod writes;

use super::inbox::Call;
use super::net::links::Urgency;
use crate::job::Job;
use crate::settings::Settings;
use attention::{Attention, Scope};
use cadence::{Cadence, JobSize, Moment};
use std::time::{Duration, Instant};
use step_budget::ROUND_TIME;
use tarn_connectors::FetchTimes;
use tarn_protocol::message::{Beat, Body, Message, Signal, TaskMessage, ToStandby};
use tarn_protocol::worker::{Polled, Turn};
use tarn_protocol::{Assignment, TaskId, WorkerId};
use waves::Waves;
use writes::Writes;

/// After a round that wrote to no more links than this, as when it only acknowledged, no burst of frames is expected.
const FEW_WRITES: u32 = 2;

/// What comes between two rounds.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Pause {
    /// Then a round starts even if nothing has happened.
    pub until: Instant,
    /// The faintest call of another thread that starts one sooner.
    pub heeds: Call,
    pub attends: Attends,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Attends {
    /// To every socket and to calls, but only from this time.
    AllFrom(Instant),
    /// The same, and until then to messages that are [awaited](Urgency::Awaited).
    AwaitedUntil(Instant),
    /// To calls, to `any` of some peers, and to others once `all` of those have written.
    Peers { any: Vec<WorkerId>, all: Vec<WorkerId> },
}

impl Pause {
    pub fn none(now: Instant) -> Pause {
        Pause { until: now, heeds: Call::Input, attends: Attends::AllFrom(now) }
    }
}

pub(crate) struct Pacing {
    pub attention: Attention,
    /// When this round began.
    moment: Moment,
    waves: Waves,
    /// Whether every worker has a link to every other, and hears the leader itself.
    may_have_waves: bool,
    writes: Writes,
    pause_max: Duration,
    /// When the cadence allows steps again.
    steps_from: Instant,
    first_step_at: Option<Instant>,
    /// Whether this round, and the last, left more to do at once.
    has_backlog: bool,
    had_backlog: bool,
    quiet_until: Instant,
    /// When all links were last written to in a wave.
    flushed_at: Instant,
    /// What all peers have yet to be told.
    signals: Vec<Signal>,
}

impl Pacing {
    pub fn new(job: &Job, now: Instant) -> Pacing {
        let Job { settings, topology, .. } = job;
        Pacing {
            attention: Attention::new(topology.task_count()),
            moment: Cadence::new(settings, JobSize::default()).moment(now, 0),
            waves: Waves::new(topology.clone(), job.config().wave_interval(), now),
            may_have_waves: false,
            writes: Writes::new(now),
            pause_max: settings.silence / 8,
            steps_from: now,
            first_step_at: None,
            has_backlog: false,
            had_backlog: false,
            quiet_until: now,
            flushed_at: now,
            signals: Vec::new(),
        }
    }

    /// Takes the assignment of a new epoch.
    pub fn follow(&mut self, settings: &Settings, assignment: &Assignment, me: WorkerId) {
        let Assignment { members, tasks, grid, .. } = assignment;
        let size = JobSize { workers: members.len(), tasks: tasks.len(), has_relays: grid.relays };
        self.moment.cadence = Cadence::new(settings, size);
        self.may_have_waves =
            !(self.moment.cadence.is_large || grid.relays || grid.tree) && assignment.member(me).is_some();
        self.waves.wave.follow(assignment, me);
    }

    /// Gives the beat back, unless it must wait for a wave to pass.
    pub fn on_beat(&mut self, beat: Beat) -> Option<Beat> {
        self.waves.on_beat(beat, Instant::now())
    }

    /// The beats whose wave has passed.
    pub fn take_beats(&mut self) -> Vec<Beat> {
        self.waves.take_beats()
    }

    pub fn note_message(&mut self, peer: WorkerId, message: &Message) {
        self.attention.note_message(message);
        match *message {
            Message::Signal(Signal::Vote { is_for }) => self.waves.ballot.on_vote(peer, is_for, Instant::now()),
            Message::Signal(Signal::Passed { wave, depth }) => self.waves.wave.on_announced(peer, wave, depth),
            Message::Task(TaskMessage { to, body: Body::ToStandby(ToStandby::Steps { .. }), .. })
                if self.has_waves() =>
            {
                self.waves.wave.note_answer(to)
            }
            _ => {}
        }
    }

    /// Begins a round's steps `now`, when the job's clock reads `unix_us`.
    pub fn begin_steps(&mut self, now: Instant, unix_us: u64, is_recovering: bool) -> Scope {
        self.moment = self.moment.cadence.moment(now, unix_us);
        (self.had_backlog, self.first_step_at) = (std::mem::take(&mut self.has_backlog), None);
        self.signals.extend(self.waves.begin_round(now, self.may_have_waves && !is_recovering));
        if self.had_backlog || !self.has_waves() && self.is_step_time() {
            self.attention.widen(Scope::All);
        } else if is_recovering {
            self.attention.widen(Scope::Report);
        } else if self.is_in_wave() && self.waves.wave.has_turns(now) {
            self.attention.widen(Scope::Tasks);
        }
        self.attention.scope
    }

    pub fn has_waves(&self) -> bool {
        self.waves.are_on()
    }

    pub fn is_in_wave(&self) -> bool {
        self.waves.wave.is_under_way()
    }

    /// Whether this round may take live steps.
    pub fn is_step_time(&self) -> bool {
        self.moment.now >= self.next_steps_at()
    }

    /// The time from which live steps may be taken.
    pub fn next_steps_at(&self) -> Instant {
        match self.has_waves() {
            true if self.is_in_wave() || self.had_backlog => self.moment.now,
            true => self.waves.next_at(),
            false => self.steps_from,
        }
    }

    /// What a live task should do in this round. It `is_pressed` if it needs frequent steps.
    pub fn take_turn(&mut self, task: TaskId, is_pressed: impl FnOnce() -> bool) -> Turn {
        let has_turn = match self.has_waves() {
            true => self.waves.wave.take_turn(task, self.moment.now) || self.had_backlog,
            false => self.is_step_time(),
        };
        if !has_turn {
            let has_news = self.attention.covers(task) || self.is_in_wave() && self.waves.wave.has_begun(task);
            return if has_news { Turn::PassOn } else { Turn::Skip };
        }
        if self.may_have_waves && is_pressed() {
            self.waves.ballot.note_pressure();
        }
        Turn::Step
    }

    pub fn note_polled(&mut self, task: TaskId, polled: Polled) {
        if self.is_in_wave() {
            self.waves.wave.note_polled(task, polled);
        }
    }

    /// Notes that `task` has sent frames to another worker.
    pub fn note_shuffle(&mut self, task: TaskId) {
        if self.has_waves() {
            self.waves.wave.note_shuffle(task);
        }
    }

    /// Whether this round may start another task's steps.
    pub fn has_time(&self) -> bool {
        self.first_step_at.is_none_or(|at| at.elapsed() < ROUND_TIME)
    }

    /// Notes a step that has taken so many records.
    pub fn note_step(&mut self, began: Instant, records: u64) {
        self.first_step_at.get_or_insert(began);
        self.waves.ballot.note_step(records, began.elapsed());
    }

    /// Notes whether some work was left for the next round.
    pub fn note_backlog(&mut self, is_left: bool) {
        self.has_backlog |= is_left;
    }

    /// Ends the round's steps. Gives what all peers should be told, and the least urgent links that should be written to.
    pub fn end_steps(&mut self, awaits_standbys: impl FnOnce() -> bool) -> (Vec<Signal>, Urgency) {
        let least =
            if self.has_waves() { self.end_steps_in_waves() } else { self.end_steps_in_cadence(awaits_standbys) };
        (std::mem::take(&mut self.signals), least)
    }

    fn end_steps_in_waves(&mut self) -> Urgency {
        let now = self.moment.now;
        let was_in_wave = self.is_in_wave();
        self.signals.append(&mut self.waves.wave.advance(now));
        if was_in_wave && !self.is_in_wave() {
            self.attention.widen(Scope::All);
        }
        // Receipts go along with a wave's frames, if it has any.
        if !self.signals.is_empty() || self.had_backlog || now >= self.flushed_at + self.pause_max / 2 {
            self.flushed_at = now;
            return Urgency::Receipt;
        }
        if self.is_in_wave() { Urgency::Awaited } else { Urgency::LastHop }
    }

    fn end_steps_in_cadence(&mut self, awaits_standbys: impl FnOnce() -> bool) -> Urgency {
        // A replay steps at any time, and must not keep putting off the live tasks' turn.
        let has_stepped = self.first_step_at.is_some() && self.is_step_time();
        if has_stepped && !self.has_backlog {
            self.steps_from = self.moment.next_period();
        }
        match self.moment.cadence.is_large {
            true => self.writes.take_turn(&self.moment, has_stepped, awaits_standbys()),
            false if has_stepped || self.is_step_time() => Urgency::Receipt,
            false => Urgency::LastHop,
        }
    }

    /// The pause after a round that wrote to so many links.
    pub fn pause(&mut self, writes: u32, has_unwritten: bool) -> Pause {
        let now = self.moment.now;
        if self.has_backlog {
            return Pause::none(now);
        }
        if self.is_in_wave() {
            let (until, attends) = self.waves.wave.awaited(now);
            let heeds = if self.waves.wave.awaits_input() { Call::Input } else { Call::Work };
            return Pause { until, heeds, attends };
        }
        if self.has_waves() {
            return Pause { until: self.waves.next_at(), heeds: Call::Work, attends: Attends::AllFrom(now) };
        }
        let (steps_at, is_large) = (Some(self.steps_from).filter(|from| *from > now), self.moment.cadence.is_large);
        // The other workers are writing just as this one did, and each of their packets would be a wake-up.
        if writes > FEW_WRITES || steps_at.is_some() || is_large {
            self.quiet_until = self.moment.next_round();
        }
        let writes_at = (is_large && has_unwritten).then_some(self.writes.all_at);
        let until = steps_at.into_iter().chain(writes_at).fold(now + self.pause_max, Instant::min);
        let heeds = if steps_at.is_some() { Call::Work } else { Call::Input };
        // A large worker's frames make their period only if the standbys' answers wait for no round.
        let attends = if self.moment.cadence.is_prompt { Attends::AwaitedUntil } else { Attends::AllFrom };
        Pause { until, heeds, attends: attends(self.quiet_until) }
    }

    /// Whether this round should look for new background work. If not, one that should is sure to come soon.
    pub fn is_time_for_chores(&self, has_ended_wave: bool) -> bool {
        if self.has_waves() {
            has_ended_wave
        } else {
            self.is_step_time() || self.first_step_at.is_some() || self.had_backlog
        }
    }

    /// When work that is left over, and that no record waits for, should go on.
    pub fn next_round(&self) -> Instant {
        self.moment.next_round()
    }

    /// The times that have input arrive just before it is wanted.
    pub fn fetch_times(&self) -> FetchTimes {
        if self.has_waves() { self.waves.fetch_times() } else { self.moment.fetch_times() }
    }
}
