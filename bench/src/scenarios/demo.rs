//! `demo`: half a minute that shows what Tarn is for.

use crate::run::{Options, Report, Run};
use anyhow::{Context, Result};
use std::io::{IsTerminal, stderr, stdin};
use std::thread;
use std::time::{Duration, Instant};

const INTRODUCTION: &str = "\
Kestrel scores card payments in twelve stages, with clocks, random numbers, timers and calls to a service.
This runs it on real processes, kills one of them under load, and then checks every verdict from outside.
A wait is the time from when a payment is due until its verdict is committed and read.
The service itself takes up to 200 ms now and then, which shows in the worst waits even without a crash.
";

/// How long the job stays up for the console, if someone is at the terminal. Every payment is kept, to be checked.
const VISIT_MAX: Duration = Duration::from_secs(120);

pub fn run(mut options: Options) -> Result<Report> {
    (options.progress, options.warm_up) = (Duration::from_secs(1), Duration::from_secs(2));
    options.engine.extra_flags.push("--kill-button".into());
    let is_attended = (stdin().is_terminal() || stderr().is_terminal()) && options.seconds.is_none();
    let half = options.duration_or(20) / 2;
    eprintln!("{INTRODUCTION}");
    let report = Run::conduct("demo", &options, |run| {
        run.say(format_args!("the console is at {}, with a button that kills a worker", run.engine.url));
        match is_attended {
            true => run.say("it stays up after the crash, so there is no hurry"),
            false => run.say(format_args!(
                "it goes in {} s; to keep it longer, run make demo ARGS='--seconds 300'",
                2 * half.as_secs()
            )),
        }
        run.hold_for_visitor(after(half))?;
        let status = run.engine.await_well()?;
        let busiest = status.workers.iter().max_by_key(|worker| worker.primaries().count());
        run.say("now for the crash; watch the rate and the worst wait");
        run.kill(&[busiest.context("the job has no workers")?])?;
        run.hold_for_visitor(after(half))?;
        if is_attended { linger(run) } else { Ok(()) }
    })?;
    if report.correct {
        let Report { verdicts_checked, worst_wait_ms, gap_ms, rollbacks, .. } = report;
        eprintln!("\nAll {verdicts_checked} verdicts are right: none lost, none doubled, and every chain recomputes.");
        eprintln!("Crash included, output never paused for more than {gap_ms} ms, with {rollbacks} rollbacks.");
        eprintln!("The longest that any payment waited was {worst_wait_ms} ms.\n");
    }
    Ok(report)
}

fn linger(run: &mut Run) -> Result<()> {
    let (url, seconds) = (&run.engine.url, VISIT_MAX.as_secs());
    let ending = if stdin().is_terminal() { ", and press Enter for the check" } else { "" };
    run.say(format_args!("your turn, for up to {seconds} s: kill workers at {url}{ending}"));
    // The end of an input that is no terminal is nobody's Enter.
    let enter = stdin().is_terminal().then(|| thread::spawn(|| stdin().read_line(&mut String::new())));
    let is_late = after(VISIT_MAX);
    run.hold_for_visitor(|| enter.as_ref().is_some_and(|it| it.is_finished()) || is_late())
}

fn after(duration: Duration) -> impl Fn() -> bool {
    let began = Instant::now();
    move || began.elapsed() >= duration
}
