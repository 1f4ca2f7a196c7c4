//! `demo`: half a minute that shows what Tarn is for.

use crate::run::{Options, Report, Run};
use anyhow::{Context, Result};
use std::time::Duration;

const INTRODUCTION: &str = "\
Kestrel scores card payments in twelve stages, with clocks, random numbers, timers and calls to a service.
This runs it on real processes, kills one of them under load, and then checks every verdict from outside.
A wait is the time from when a payment is due until its verdict is committed and read.
The service itself takes up to 200 ms now and then, which shows in the worst waits even without a crash.
";

pub fn run(mut options: Options) -> Result<Report> {
    (options.progress, options.warm_up) = (Duration::from_secs(1), Duration::from_secs(2));
    let half = options.duration_or(20) / 2;
    eprintln!("{INTRODUCTION}");
    let report = Run::conduct("demo", &options, |run| {
        run.hold(half)?;
        let status = run.engine.await_well()?;
        let busiest = status.workers.iter().max_by_key(|worker| worker.primaries().count());
        run.say("now for the crash; watch the rate and the worst wait");
        run.kill(&[busiest.context("the job has no workers")?])?;
        run.hold(half)
    })?;
    if report.correct {
        let Report { verdicts_checked, worst_wait_ms, gap_ms, rollbacks, .. } = report;
        eprintln!("\nAll {verdicts_checked} verdicts are right: none lost, none doubled, and every chain recomputes.");
        eprintln!("Crash included, output never paused for more than {gap_ms} ms, with {rollbacks} rollbacks.");
        eprintln!("The longest that any payment waited was {worst_wait_ms} ms.\n");
    }
    Ok(report)
}
