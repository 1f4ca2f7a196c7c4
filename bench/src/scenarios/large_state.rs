//! `large-state`: kills, with far more state than memory.

use super::campaign::{REST, Victims, expect_no_rollback, spread, wage};
use super::setup::Setup;
use crate::clock::millis;
use crate::run::{Options, Report, Run};
use anyhow::{Context, Result, ensure};
use nix::sys::statvfs::statvfs;
use serde_json::json;
use std::time::Duration;

pub const PROFILE_BYTES: u64 = 2048;
pub const MB: u64 = 1_000_000;
/// Kestrel's own density.
pub const RATE_PER_WORKER: u64 = 4200;
const STATE_MB_MAX: u64 = 13_000;
/// The disk holds a primary, a standby, two checkpoints, and what compactions and moves have in hand.
const COPIES_ON_DISK: u64 = 11;
const PRELOAD_RATE_PER_WORKER: u64 = 10_000;
/// What a worker is told that it may use. The rest of its limit is left to the page cache.
const BUDGET_PERCENT: u64 = 80;

#[derive(clap::Args)]
#[group(skip)]
pub struct Flags {
    /// The state of each worker's primaries; its standbys hold as much again [default: 13,000 or what the disk allows]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    state_mb: Option<u64>,
    /// How many times its memory that is, page cache included
    #[arg(long, default_value_t = 3.0)]
    times_memory: f64,
    /// Leave the page cache unlimited, where control groups cannot be made
    #[arg(long)]
    unconfined: bool,
    /// Pause each victim until it has been replaced, and for this long at least, instead of killing it
    #[arg(long, value_name = "TIME", num_args = 0..=1, default_missing_value = "0s", value_parser = humantime::parse_duration)]
    pause: Option<Duration>,
    #[command(flatten)]
    setup: Setup,
}

pub fn run(Flags { state_mb, times_memory, unconfined, pause, mut setup }: Flags) -> Result<bool> {
    ensure!(times_memory > 0.0, "--times-memory is {times_memory}; give a number above zero");
    let options = &mut setup.options;
    let workers = u64::from(*options.engine.workers.get_or_insert(3));
    let disk = statvfs(&options.dir)?;
    let affordable_mb = disk.blocks_available() * disk.fragment_size() / MB / COPIES_ON_DISK / workers;
    let state_bytes = state_mb.unwrap_or(affordable_mb.min(STATE_MB_MAX)) * MB;
    let memory_bytes = (state_bytes as f64 / times_memory) as u64;
    options.rate.get_or_insert(RATE_PER_WORKER * workers);
    fill(options, state_bytes * workers);
    limit(options, memory_bytes);
    options.engine.worker_limit_bytes.take_if(|_| unconfined);
    setup.through_kafka().perform(|setup| {
        let mut report = injure(setup, pause)?;
        report.figures.insert("state_bytes_per_worker".to_owned(), state_bytes.into());
        report.figures.insert("engine_flags".to_owned(), setup.options.engine.extra_flags.clone().into());
        report.figures.insert("memory_limit_bytes".to_owned(), setup.options.engine.worker_limit_bytes.into());
        Ok(report)
    })
}

/// Has that much of cards' profiles loaded first.
pub fn fill(options: &mut Options, state_bytes: u64) {
    (options.parameters.profile_bytes, options.shape.cards) = (PROFILE_BYTES, state_bytes / PROFILE_BYTES);
    options.preload.get_or_insert(PRELOAD_RATE_PER_WORKER * u64::from(options.engine.workers()));
}

/// Gives each of Tarn's workers this much memory, page cache included.
pub fn limit(options: &mut Options, memory_bytes: u64) {
    options.engine.worker_limit_bytes = Some(memory_bytes);
    if !options.engine.extra_flags.iter().any(|flag| flag.starts_with("--memory")) {
        options.engine.extra_flags.push(format!("--memory={}B", memory_bytes / 100 * BUDGET_PERCENT));
    }
}

fn injure(setup: &Setup, pause: Option<Duration>) -> Result<Report> {
    Run::conduct("large-state", &setup.options, |run| {
        let mut victims = Victims::of(run)?;
        let (moments, mut copied_bytes) = (spread(run, setup.faults_for(victims.role_count())), Vec::new());
        wage(run, moments, |run, _, _| {
            // Each victim has its full share of the tasks again.
            let status = run.engine.await_settled()?;
            let (victim, before) = (victims.next(&status)?, run.engine.watch().counter("copied_bytes"));
            let aftermath = if let Some(least) = pause { run.pause_for(victim, least)? } else { run.kill(&[victim])? };
            copied_bytes.push(run.engine.watch().counter("copied_bytes") - before);
            expect_no_rollback(run, &aftermath)
        })?;
        if setup.options.engine.flink.is_none() {
            record_next_checkpoints(run)?;
        }
        run.record("copied_bytes_until_protected", copied_bytes);
        run.record("copied_bytes", run.engine.watch().counter("copied_bytes"));
        run.record("state_reads", run.engine.watch().counter("state_reads"));
        Ok(())
    })
}

/// For each fault, the first complete checkpoint that began after it. And what all of them uploaded, to compare.
fn record_next_checkpoints(run: &mut Run) -> Result<()> {
    let faults_us = run.faults_us();
    let has_all = |_: &_| faults_us.iter().all(|at_us| run.engine.watch().completion_after(*at_us).is_some());
    run.engine.await_status("a checkpoint after the last fault", has_all)?;
    run.hold(REST)?;
    let (watch, mut figures) = (run.engine.watch(), Vec::new());
    for at_us in faults_us {
        let next = watch.completion_after(at_us).context("a checkpoint has been forgotten")?;
        figures.push(json!({
            "complete_after_ms": millis(next.span.until_us - at_us),
            "uploaded_mb": next.uploaded_bytes / MB,
            "size_mb": next.size_bytes / MB,
        }));
    }
    run.record("next_checkpoints", figures);
    run.record("uploaded_mb_by_checkpoint", Vec::from_iter(watch.completions.iter().map(|it| it.uploaded_bytes / MB)));
    run.record("followed_bytes", watch.counter("followed_bytes"));
    Ok(())
}
