//! Three times what the job can take, for a minute.

use super::{Kind, conduct, with_flags};
use crate::run::{Options, Report, Run};
use anyhow::{Context, Result, ensure};
use nix::sched::{CpuSet, sched_getaffinity};
use nix::unistd::Pid;
use std::time::{Duration, Instant};

const BURST: Duration = Duration::from_secs(60);
const TRIAL: Duration = Duration::from_secs(5);
const MEMORY_BYTES: u64 = 128 << 20;
/// What a worker may have resident beyond its budget: its code, its threads' stacks and its sockets' buffers.
const OVERHEAD_BYTES: u64 = 128 << 20;

/// The engine gets one core and large profiles, so that three times its peak is within what one machine's Kafka can hold.
pub fn run(name: &str, mut options: Options) -> Result<Report> {
    let allowed = sched_getaffinity(Pid::from_raw(0))?;
    let cpu = (0..CpuSet::count()).rfind(|&cpu| allowed.is_set(cpu).unwrap_or(false)).context("there is no CPU")?;
    options.engine.cpus = Some(cpu.to_string());
    options.engine.workers.get_or_insert(3);
    (options.parameters.profile_bytes, options.shape.cards, options.rate) = (2048, 200_000, Some(2000));
    let options = with_flags(options, &[&format!("--memory={MEMORY_BYTES}B")]);
    let mut report = conduct(name, options, &[Kind::Kafka], |run, _| {
        run.disturb(|run| {
            let mut peak = find_peak(run)?;
            run.say(format_args!("the peak is {peak} payments a second; sending three times that"));
            let before = run.backlog();
            // On a busy machine the job may yet do better than it did in the trials.
            for _ in 0..BURST.as_secs() / TRIAL.as_secs() {
                peak = peak.max(achieve(run, 3 * peak)?);
            }
            let backlog = run.backlog().saturating_sub(before);
            run.note(format!("peak {peak}/s, backlog {backlog}"));
            ensure!(backlog > peak * BURST.as_secs() / 2, "that was no overload: it left a backlog of {backlog}");
            work_off_backlog(run, peak)
        })
    })?;
    let peak_bytes = report.peak_worker_rss_bytes;
    report.notes.push(format!("a worker had at most {} MiB, of a budget of {}", peak_bytes >> 20, MEMORY_BYTES >> 20));
    report.expect(peak_bytes <= MEMORY_BYTES + OVERHEAD_BYTES, "a worker's memory was not bounded by its budget");
    report.expect(report.rollbacks == 0, "the overload made the job roll back");
    Ok(report)
}

/// The job must catch up under its usual load. The patience for that starts when it would have, had it kept its `peak`.
fn work_off_backlog(run: &Run, peak: u64) -> Result<()> {
    let rate = run.options.rate();
    run.set_rate(rate);
    let spare_rate = (peak - rate).max(rate / 2);
    run.hold(Duration::from_secs(run.backlog() / spare_rate))?;
    run.catch_up()
}

/// Doubles the rate until the job falls well behind. What it then achieves is no less than it could keep up.
fn find_peak(run: &Run) -> Result<u64> {
    let (mut rate, mut peak) = (run.options.rate(), 0);
    while rate < 2 * peak.max(run.options.rate()) {
        rate *= 2;
        peak = peak.max(achieve(run, rate)?);
    }
    Ok(peak.max(run.options.rate()))
}

/// The verdicts a second during one trial at `rate`.
fn achieve(run: &Run, rate: u64) -> Result<u64> {
    run.set_rate(rate);
    let (began, before) = (Instant::now(), run.verdict_count());
    run.hold(TRIAL)?;
    Ok(((run.verdict_count() - before) as f64 / began.elapsed().as_secs_f64()) as u64)
}
