//! How much an engine can do: its rate with a backlog always waiting, and the highest rate that it holds.
//!
//! The first is near the second, and takes one short run to find. Long trials step down from just below it until one
//! holds, and then up until one does not, so that a disturbed run cannot alone make the peak low.
//! Every trial is a whole run on a fresh engine, with every answer checked. Each first sends a payment for every card, since a
//! state that is still growing is quicker to checkpoint than the one that a long run has.

use crate::clock::{SECOND_US, Span, now_us};
use crate::run::{Options, Report, Run};
use anyhow::{Result, ensure};
use std::collections::VecDeque;
use std::time::{Duration, Instant};

const SHORT_TRIAL_SECONDS: u64 = 12;
const STEP_PERCENT: u64 = 7;
const RATE_MIN: u64 = 100;
/// A rate holds if p99 wait is below this, and the backlog does not grow.
const WAIT_MAX_US: u64 = SECOND_US;
/// The backlog is growing if it rises by more than this much work from a trial's first fifth to its last.
const GROWTH_MAX_US: u64 = 100_000;
/// How many seconds of work are kept waiting for a saturated engine, and how many of its own rate that is judged by.
const BACKLOG_SECONDS: u64 = 4;
/// A writer sends about a quarter of a million payments a second, which is more than one worker takes.
const SATURATING_LANES_MIN: u64 = 4;
const LOOK_INTERVAL: Duration = Duration::from_millis(250);

pub fn search(name: &str, options: &Options) -> Result<Report> {
    let options = &options.clone().with_full_state();
    let bound = saturate(name, &Options { seconds: Some(SHORT_TRIAL_SECONDS), ..options.clone() })?;
    eprintln!("saturated, it does {} a second", bound.achieved_rate);
    if !bound.correct {
        return Ok(bound);
    }
    let (mut rate, mut highest) = (bound.achieved_rate * (100 - STEP_PERCENT) / 100, None);
    let mut report = loop {
        ensure!(rate >= RATE_MIN, "the engine holds no rate of {RATE_MIN} payments a second or more");
        let (report, has_held) = trial(name, &Options { rate: Some(rate), ..options.clone() }, true)?;
        let verb = if has_held { "held" } else { "did not hold" };
        eprintln!("{rate} a second {verb}: p99 wait {} ms", report.p99_wait_ms);
        if !report.correct {
            break report;
        } else if has_held {
            highest = Some(Report { peak_rate: Some(rate), ..report });
            rate = rate * 100 / (100 - STEP_PERCENT);
        } else if let Some(highest) = highest {
            break highest;
        } else {
            rate = rate * (100 - STEP_PERCENT) / 100;
        }
    };
    report.figures.insert("saturated_rate".to_owned(), bound.achieved_rate.into());
    Ok(report)
}

/// Sends as much as keeps a few seconds of work waiting. The waits of such a run mean nothing.
pub fn saturate(name: &str, options: &Options) -> Result<Report> {
    let lanes = options.lanes.or(Some(SATURATING_LANES_MIN.max(options.engine.workers.unwrap_or(0).into())));
    Run::conduct(name, &Options { lanes, warm_up: Duration::ZERO, ..options.clone() }, |run| {
        run.excuse_overload();
        let mut feeder = Feeder { counts: VecDeque::new() };
        feeder.feed(run, options.warm_up)?;
        run.measure_from_now();
        // If this is near zero, the engine ran dry, and it is the clients' or the broker's limit that was found.
        let least_backlog = feeder.feed(run, options.duration_or(60))?;
        run.record("least_backlog", least_backlog);
        Ok(())
    })
}

struct Feeder {
    /// When the engine had processed how many payments, over the last few seconds.
    counts: VecDeque<(u64, u64)>,
}

impl Feeder {
    /// Returns the least backlog of acknowledged payments that it saw.
    fn feed(&mut self, run: &Run, duration: Duration) -> Result<u64> {
        let (began, mut least_backlog) = (Instant::now(), u64::MAX);
        while began.elapsed() < duration {
            let (at_us, processed) = (now_us(), run.processed()?);
            self.counts.retain(|(then_us, _)| then_us + BACKLOG_SECONDS * SECOND_US > at_us);
            let pace = self
                .counts
                .front()
                .map_or(0, |(then_us, count)| processed.saturating_sub(*count) * SECOND_US / (at_us - then_us).max(1));
            self.counts.push_back((at_us, processed));
            // What it takes in a second, and half of what the backlog lacks.
            let (pace, backlog) = (pace.max(run.options.rate() / 2), run.payments_due().saturating_sub(processed));
            run.set_rate(((2 + BACKLOG_SECONDS) * pace).saturating_sub(backlog) / 2);
            least_backlog = least_backlog.min(run.payments_acknowledged().saturating_sub(processed));
            run.hold(LOOK_INTERVAL)?;
        }
        Ok(least_backlog)
    }
}

/// A steady run at a rate that may be too much. The report's `held` says whether the engine kept up.
pub fn attempt(name: &str, options: &Options) -> Result<Report> {
    Ok(trial(name, options, false)?.0)
}

/// Also returns whether the rate held. With `may_give_up`, it ends as soon as that is out of reach.
fn trial(name: &str, options: &Options, may_give_up: bool) -> Result<(Report, bool)> {
    let (duration, mut is_level) = (options.duration_or(60), false);
    let is_flink = options.engine.flink.is_some();
    let mut report = Run::conduct(name, options, |run| {
        is_level = match is_flink {
            true => keeps_backlog_level(run, duration)?,
            false => keeps_waits_level(run, duration, may_give_up)?,
        };
        if !is_level {
            run.excuse_overload();
        }
        Ok(())
    })?;
    let has_held = is_level && (is_flink || report.p99_wait_ms * 1000.0 < WAIT_MAX_US as f64);
    report.figures.insert("held".to_owned(), has_held.into());
    Ok((report, has_held))
}

fn keeps_waits_level(run: &Run, duration: Duration, may_give_up: bool) -> Result<bool> {
    let (began, from_us, mut is_hopeless) = (Instant::now(), now_us(), false);
    while began.elapsed() < duration && !(is_hopeless && may_give_up) {
        run.hold(Duration::from_secs(1))?;
        // A hundredth of the whole trial's payments may wait too long, and they may all come early.
        let (waits, allowed) = (run.waits(Span::since(from_us)), run.options.rate() * duration.as_secs() / 100);
        is_hopeless =
            waits.count() > allowed && waits.quantile_us(1.0 - allowed as f64 / waits.count() as f64) > WAIT_MAX_US;
    }
    let median_us = |fifth| run.waits(Span::since(from_us).part(fifth, 5)).quantile_us(0.5);
    Ok(!is_hopeless && run.backlog() < run.options.rate() && median_us(4) <= median_us(0) + GROWTH_MAX_US)
}

/// For an engine that commits only at checkpoints: its backlog must be all but cleared at some time in the last third.
fn keeps_backlog_level(run: &Run, duration: Duration) -> Result<bool> {
    run.hold(duration * 2 / 3)?;
    let (began, mut least_backlog) = (Instant::now(), u64::MAX);
    while began.elapsed() < duration / 3 {
        least_backlog = least_backlog.min(run.payments_due().saturating_sub(run.processed()?));
        run.hold(LOOK_INTERVAL)?;
    }
    Ok(least_backlog < run.options.rate())
}
