//! The leader's memory of the recent past: commit delays, checkpoints, errors and output.

use super::excerpts::{self, Heard};
use std::collections::VecDeque;
use std::time::Duration;
use tarn_protocol::{Coordinator, Tick, Time};
use tarn_runtime::clock::Clock;
use tarn_runtime::job::Job;
use tarn_runtime::logs;
use tarn_runtime::net::Readings;
use tarn_runtime::status::{Checkpoint, CommitDelay, Delays, History, LoggedError};

const PERIOD: Duration = Duration::from_secs(1);
const PERIODS_KEPT: usize = 300;
const CHECKPOINTS_KEPT: usize = 20;
const ERRORS_KEPT: usize = 50;
const MESSAGES_KEPT: usize = 50;
const DEAD_LETTERS_KEPT: usize = 20;

/// A copy of the history, which HTTP's thread finishes.
pub(crate) struct HistoryView {
    history: History,
    messages: VecDeque<Heard>,
    dead_letters: VecDeque<Heard>,
}

impl HistoryView {
    pub fn history(self, job: &Job) -> History {
        let HistoryView { mut history, messages, dead_letters } = self;
        history.errors.iter_mut().for_each(|error| job.program.reword(&mut error.message));
        let [output, dead_letters] =
            [messages, dead_letters].map(|all| all.into_iter().map(|it| excerpts::of(job, it)).collect());
        History { output, dead_letters, ..history }
    }
}

#[derive(Default)]
pub(crate) struct RecentHistory {
    history: History,
    messages: VecDeque<Heard>,
    dead_letters: VecDeque<Heard>,
    /// The cut of each of the history's checkpoints, and when it was opened.
    cuts: VecDeque<(Tick, Time)>,
    period_began_at: Time,
    period_delays: Delays,
    pub all_delays: Delays,
    period_latencies: Delays,
    pub all_latencies: Delays,
}

impl RecentHistory {
    /// Takes the events out of a worker's readings, which leaves the gauges.
    pub fn take_events(&mut self, clock: &Clock, worker: &str, readings: &mut Readings) {
        self.period_delays.include(&readings.commit_delays);
        self.all_delays.include(&readings.commit_delays);
        self.period_latencies.include(&readings.latencies);
        self.all_latencies.include(&readings.latencies);
        for (cut, size_bytes) in readings.uploads.drain(..) {
            if let Some((checkpoint, _)) = self.checkpoint(cut) {
                checkpoint.size_bytes = checkpoint.size_bytes.saturating_add(size_bytes);
            }
        }
        readings.errors.drain(..).for_each(|message| self.note_error(clock, worker, message));
        for (task, pick) in readings.output.drain(..) {
            let (list, kept) = match pick.is_dead_letter {
                true => (&mut self.dead_letters, DEAD_LETTERS_KEPT),
                false => (&mut self.messages, MESSAGES_KEPT),
            };
            push(list, (clock.unix_us() / 1000, task, pick), kept);
        }
    }

    /// Called at every tick.
    pub fn watch(&mut self, now: Time, clock: &Clock, coordinator: &Coordinator, own_name: &str) {
        let opened = coordinator.tick().cut().filter(|cut| cut.is_checkpoint());
        if let Some(cut) = opened.filter(|cut| self.cuts.back().is_none_or(|(last, _)| last < cut)) {
            let checkpoint = Checkpoint { at_unix_ms: clock.unix_us() / 1000, ..Checkpoint::default() };
            push(&mut self.history.checkpoints, checkpoint, CHECKPOINTS_KEPT);
            push(&mut self.cuts, (cut, now), CHECKPOINTS_KEPT);
        }
        if let Some((checkpoint, opened_at)) = self.checkpoint(coordinator.record().progress.checkpoint) {
            checkpoint.duration_ms.get_or_insert((now - opened_at).as_millis() as u64);
        }
        if now >= self.period_began_at + PERIOD {
            self.period_began_at = now;
            end_period(clock, &mut self.period_delays, &mut self.history.commit_delays);
            end_period(clock, &mut self.period_latencies, &mut self.history.latencies);
            logs::take_errors().into_iter().for_each(|message| self.note_error(clock, own_name, message));
        }
    }

    pub fn history(&self, clock: &Clock) -> HistoryView {
        let history = History { now_unix_ms: clock.unix_us() / 1000, ..self.history.clone() };
        HistoryView { history, messages: self.messages.clone(), dead_letters: self.dead_letters.clone() }
    }

    pub fn last_complete_checkpoint(&self) -> Option<Checkpoint> {
        self.history.checkpoints.iter().rfind(|checkpoint| checkpoint.duration_ms.is_some()).cloned()
    }

    fn checkpoint(&mut self, cut: Tick) -> Option<(&mut Checkpoint, Time)> {
        let index = self.cuts.iter().rposition(|(opened, _)| *opened == cut)?;
        Some((&mut self.history.checkpoints[index], self.cuts[index].1))
    }

    /// A store that is away makes every worker say the same thing again and again, which takes one entry.
    fn note_error(&mut self, clock: &Clock, process: &str, message: String) {
        let errors = &mut self.history.errors;
        let earlier = errors.iter().position(|error| error.message == message).and_then(|index| errors.remove(index));
        let count = earlier.map_or(1, |earlier| earlier.count + 1);
        let error = LoggedError { at_unix_ms: clock.unix_us() / 1000, process: process.to_owned(), message, count };
        push(errors, error, ERRORS_KEPT);
    }
}

fn end_period(clock: &Clock, delays: &mut Delays, history: &mut VecDeque<CommitDelay>) {
    let delays = std::mem::take(delays);
    let quantiles = [0.5, 0.99, 1.0].map(|quantile| Some((delays.quantile_ms(quantile)? * 10.0).round() as f32 / 10.0));
    if let [Some(p50_ms), Some(p99_ms), Some(max_ms)] = quantiles {
        push(history, CommitDelay { at_unix_ms: clock.unix_us() / 1000, p50_ms, p99_ms, max_ms }, PERIODS_KEPT);
    }
}

fn push<T>(entries: &mut VecDeque<T>, entry: T, kept: usize) {
    entries.drain(..entries.len().saturating_sub(kept - 1));
    entries.push_back(entry);
}
