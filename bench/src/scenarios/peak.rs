//! `peak`: the highest rate that holds, with p99 wait under a second and no growing backlog.
//!
//! Short trials double the rate and then bisect it. Long ones confirm it, stepping down until one holds. Every trial is
//! a whole run on a fresh engine, with every answer checked, so none inherits another's state or backlog.

use crate::clock::{SECOND_US, Span, now_us};
use crate::run::{Options, Report, Run};
use anyhow::{Result, ensure};
use std::time::{Duration, Instant};

const SHORT_TRIAL: Duration = Duration::from_secs(10);
const BISECTIONS: usize = 3;
const STEP_DOWN_PERCENT: u64 = 7;
const RATE_MIN: u64 = 100;
/// A trial is given up once the median wait is this long.
const HOPELESS_WAIT_US: u64 = 3 * SECOND_US;
/// The backlog is growing if the median wait rises by more than this from a trial's first fifth to its last.
const GROWTH_MAX_US: u64 = 100_000;

pub fn run(options: &Options) -> Result<Report> {
    let mut search = Search { held: 0, failed: None, bisections: 0 };
    let (mut rate, mut is_confirming) = (options.rate(), false);
    loop {
        ensure!(rate >= RATE_MIN, "the engine holds no rate of {RATE_MIN} payments a second or more");
        let (report, has_held) =
            trial(options, rate, if is_confirming { options.duration_or(60) } else { SHORT_TRIAL })?;
        eprintln!(
            "{rate} a second {}: p99 wait {} ms",
            if has_held { "held" } else { "did not hold" },
            report.p99_wait_ms
        );
        if !report.correct {
            return Ok(report);
        }
        (rate, is_confirming) = match (is_confirming, has_held) {
            (true, true) => return Ok(Report { peak_rate: Some(rate), ..report }),
            (true, false) => (rate * (100 - STEP_DOWN_PERCENT) / 100, true),
            (false, _) => search.next(rate, has_held).map_or((search.held, true), |rate| (rate, false)),
        };
    }
}

struct Search {
    held: u64,
    failed: Option<u64>,
    bisections: usize,
}

impl Search {
    /// The rate for the next short trial, if another is needed.
    fn next(&mut self, rate: u64, has_held: bool) -> Option<u64> {
        if has_held {
            self.held = rate;
        } else {
            self.failed = Some(rate);
        }
        let Some(failed) = self.failed else { return Some(2 * rate) };
        self.bisections += usize::from(self.held > 0);
        (self.bisections <= BISECTIONS).then_some(self.held.midpoint(failed))
    }
}

fn trial(options: &Options, rate: u64, duration: Duration) -> Result<(Report, bool)> {
    let mut is_level = false;
    let report = Run::conduct("peak", &Options { rate: Some(rate), ..options.clone() }, |run| {
        let (began, from_us) = (Instant::now(), now_us());
        let median_us = |span| run.waits(span).quantile_us(0.5);
        while began.elapsed() < duration {
            run.hold(Duration::from_secs(1))?;
            if median_us(Span::since(now_us() - SECOND_US)) > HOPELESS_WAIT_US {
                return Ok(());
            }
        }
        let span = Span::since(from_us);
        is_level = median_us(span.part(4, 5)) <= median_us(span.part(0, 5)) + GROWTH_MAX_US;
        Ok(())
    })?;
    let has_held = is_level && report.p99_wait_ms < 1000.0;
    Ok((report, has_held))
}
