//! One run of Kestrel under load: set up, warmed up, put through a scenario's script, drained, checked and reported.

mod ending;
mod figures;
mod injuries;
mod machines;
mod narrator;
mod options;
mod reckoning;
mod report;
mod setup;

pub use injuries::Aftermath;
pub use machines::Direction;
pub use options::{Options, Sink, Staging};
pub use report::{FaultReport, Report};

use crate::clock::{SECOND_US, Span, micros, now_us};
use crate::load::Load;
use crate::patience::{PATIENCE, wait_at_most};
use crate::reader::Reader;
use crate::rig::{Engine, Folder, RiskService, Status};
use crate::transport::Transport;
use crate::waits::Waits;
use anyhow::Result;
use narrator::Narrator;
use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

/// The engine has caught up once waits are shorter than this.
const CAUGHT_UP_WAIT_US: u64 = SECOND_US;

/// A job under load. A scenario's script is given one that is warm, and does to it what it likes.
pub struct Run {
    /// How it was set up.
    pub options: Options,
    /// Kestrel on Tarn.
    pub engine: Engine,
    /// The service that it calls.
    pub risk: RiskService,
    /// From which the inputs are made. A script can use it to make its own choices repeatable.
    pub seed: u64,
    load: Load,
    verdicts: Arc<Reader>,
    rejects: Reader,
    transport: Arc<dyn Transport>,
    narrator: Narrator,
    /// Each fault so far, with the figures that are known before the run ends.
    faults: Vec<FaultReport>,
    disturbances: Vec<Span>,
    notes: Vec<String>,
    figures: serde_json::Map<String, serde_json::Value>,
    /// How long the engine took to start, until it was protected.
    start_time: Duration,
    /// The totals at the start of the measured time.
    first: reckoning::Totals,
    /// Whether the job has been stopped for good, on purpose.
    is_over: bool,
    topics: Option<setup::Topics>,
}

/// Gives `run` a temporary folder, and keeps the logs in it if anything goes wrong.
pub fn in_folder(name: &str, options: &Options, run: impl FnOnce(&Path) -> Result<Report>) -> Result<Report> {
    let folder = Folder::create(&options.dir)?;
    let mut outcome = run(folder.path());
    if options.keep || !outcome.as_ref().is_ok_and(|report| report.correct) {
        let path = folder.path().display().to_string();
        folder.keep(options.keep);
        match &mut outcome {
            Ok(report) => report.logs = Some(path),
            Err(_) => eprintln!("{name}: the logs are in {path}"),
        }
    }
    outcome
}

impl Run {
    /// Makes a run and measures it while `script` has it. Whether or not the script succeeds, the run is then drained
    /// and every answer is checked. An error means that it could not even start.
    pub fn conduct(name: &str, options: &Options, script: impl FnOnce(&mut Run) -> Result<()>) -> Result<Report> {
        in_folder(name, options, |folder| Ok(Run::start(name, options, folder)?.perform(script)))
    }

    /// Tells the person who is watching.
    pub fn say(&self, news: impl Display) {
        self.narrator.say(news);
    }

    /// Keeps a figure of the script's own for the report.
    pub fn note(&mut self, note: String) {
        self.say(&note);
        self.notes.push(note);
    }

    /// Lets the load run for a while. Fails early if the job or a client does.
    pub fn hold(&self, duration: Duration) -> Result<()> {
        let began = Instant::now();
        while began.elapsed() < duration {
            self.ensure_healthy()?;
            sleep(duration.saturating_sub(began.elapsed()).min(Duration::from_millis(100)));
        }
        Ok(())
    }

    /// As [`hold`](Run::hold), while someone else may kill workers, until `is_over`.
    pub fn hold_for_visitor(&mut self, mut is_over: impl FnMut() -> bool) -> Result<()> {
        let failures = |status: Status| status.takeovers + status.rollbacks;
        let (mut known, mut calm_at_us) = (failures(self.engine.status()?), now_us());
        loop {
            let (asked_at_us, is_last, status) = (now_us(), is_over(), self.engine.status()?);
            if failures(status) > known {
                self.say("the job is recovering from a failure");
                known = failures(self.engine.await_well()?);
                self.catch_up()?;
                // The failure came a moment before it was counted.
                self.disturbances.push(Span::since(calm_at_us - SECOND_US));
            }
            if is_last {
                return Ok(());
            }
            calm_at_us = asked_at_us;
            self.hold(Duration::from_millis(250))?;
        }
    }

    /// Changes the number of payments a second.
    pub fn set_rate(&self, rate: u64) {
        self.load.reschedule(|workload, now_us| workload.set_rate(now_us, rate));
    }

    /// Sends at `rate` for a while, which may be more than the engine can take, and waits until it has caught up.
    pub fn burst(&mut self, rate: u64, duration: Duration) -> Result<()> {
        self.say(format_args!("a burst of {rate} payments a second"));
        self.disturb(|run| {
            run.set_rate(rate);
            run.hold(duration)?;
            run.set_rate(run.options.rate());
            run.catch_up()
        })
    }

    /// Does something that may hold timers and flags up. The checker does not count that time against them.
    pub fn disturb<T>(&mut self, action: impl FnOnce(&mut Run) -> Result<T>) -> Result<T> {
        // A fault also undoes the work that was not committed yet, and with it the timers that had fired on time.
        let undone_us = now_us() - micros(self.options.engine.commit_delay());
        let from_us = undone_us.max(self.disturbances.last().map_or(0, |last| last.until_us)).min(now_us());
        let outer = self.disturbances.len();
        let outcome = action(self);
        self.disturbances.truncate(outer);
        self.disturbances.push(Span::since(from_us));
        outcome
    }

    /// The waits of the verdicts seen during `span`.
    pub fn waits(&self, span: Span) -> Waits {
        self.verdicts.waits(span)
    }

    /// How many verdicts have been seen.
    pub fn verdict_count(&self) -> u64 {
        self.verdicts.count()
    }

    /// How many acknowledged payments are still owed a verdict.
    pub fn backlog(&self) -> u64 {
        self.load.owed().verdicts.saturating_sub(self.verdicts.count())
    }

    /// Stops the load, and waits for every answer.
    pub fn drain(&self) -> Result<()> {
        self.set_rate(0);
        self.await_answers()
    }

    /// Ends the run without closing payments, because the job has rightly stopped for good.
    pub fn give_up(&mut self) {
        self.is_over = true;
    }

    /// Waits until verdicts flow, and flow promptly.
    pub fn catch_up(&self) -> Result<()> {
        let prompt_us = CAUGHT_UP_WAIT_US + micros(self.options.engine.commit_delay());
        wait_at_most(self.patience(), "the engine to catch up with the load", || {
            let from_us = now_us();
            self.await_answers()?;
            let lap = Span::since(from_us);
            Ok((lap.length_us().max(self.waits(lap).quantile_us(0.5)) < prompt_us).then_some(()))
        })
    }

    /// Waits until all that is due now has been acknowledged, and as much output has been seen as that is owed.
    fn await_answers(&self) -> Result<()> {
        let due = self.load.due_count();
        self.await_count("inputs to be acknowledged", due, || self.load.acknowledged_below())?;
        let owed = self.load.owed();
        self.await_count("verdicts", owed.verdicts, || self.verdicts.count())?;
        self.await_count("rejects", owed.rejects, || self.rejects.count())
    }

    /// Waits for as long as `count` keeps rising towards `goal`.
    fn await_count(&self, what: &str, goal: u64, count: impl Fn() -> u64) -> Result<()> {
        while let reached = count()
            && reached < goal
        {
            wait_at_most(self.patience(), &format!("the last {} of {goal} {what}", goal - reached), || {
                self.ensure_healthy()?;
                Ok((count() > reached).then_some(()))
            })?;
        }
        Ok(())
    }

    fn patience(&self) -> Duration {
        PATIENCE + self.options.engine.commit_delay()
    }

    fn ensure_healthy(&self) -> Result<()> {
        self.engine.ensure_healthy()?;
        self.load.ensure_healthy()?;
        self.verdicts.ensure_healthy()?;
        self.rejects.ensure_healthy()
    }
}
