//! Cases in which a large task's second standby is thin. The bucket is [far and slow](super::far_bucket).

use super::checkpoints::{await_checkpoint_after, count};
use super::far_bucket::{conduct, conduct_with_stores};
use crate::clock::now_us;
use crate::rig::{Status, Task, Worker};
use crate::run::{Options, Report, Run};
use anyhow::{Context, Result, ensure};
use std::time::Duration;

const LARGE_STAGE: &str = "velocity";
/// These follow the run of `bench/results/density.md`. Its stores could together have served a task's files in two seconds, and
/// one or two were always starved by their hosts.
const STORES: usize = 8;
const STORES_SECONDS: u64 = 2;
const STARVED_DIVISOR: u64 = 3;
/// Had they served all of a task's rows, that would have taken about half of their time.
const ROWS_DIVISOR: u64 = 2;
/// The state is aged at so many times the rate, since patches take long to reach their full size.
const AGEING_FACTOR: u64 = 20;
/// Copies that an earlier fault began are still under way after this long.
const TIME_BETWEEN_LOSSES: Duration = Duration::from_secs(10);

/// The primary and the whole standby are lost together, once the thin one has followed a few checkpoints. Then the same befalls
/// their successors, which have yet to get their files.
pub fn two_losses(name: &str, options: Options) -> Result<Report> {
    conduct(name, with_thin_standby(options), |run, _, slow_down| {
        let (status, thin) = await_new_thin_standby(run)?;
        for _ in 0..2 {
            await_checkpoint_after(run, now_us())?;
        }
        let is_ready = |task: &&Task| task.role == "standby" && task.stages.iter().any(|name| name == LARGE_STAGE);
        let ready_count = run.engine.status()?.workers.iter().flat_map(Worker::standbys).filter(is_ready).count();
        ensure!(ready_count >= 2 * run.options.engine.parallelism() as usize, "the thin standby protects nothing");
        // A small task may be moving meanwhile, and the job does not count as protected until its new standby is warm.
        let disks = run.engine.await_status("the job to be protected", |status| status.protected)?;
        let used_bytes =
            |worker: &Worker| Ok::<_, anyhow::Error>(disks.worker(&worker.name)?.counter("disk_used_bytes"));
        let (whole_bytes, thin_bytes) = (used_bytes(status.holders_of(LARGE_STAGE)?[0])?, used_bytes(&thin)?);
        run.note(format!(
            "the primary's disk has {} MB, and the thin standby's {}",
            whole_bytes >> 20,
            thin_bytes >> 20
        ));
        ensure!(thin_bytes < whole_bytes / 2, "the thin standby is not thin");
        ensure!(count(run, "fetched_to_lend_bytes") == 0, "a thin standby has borrowed before it was promoted");
        slow_down();
        for _ in 0..2 {
            lose_all_but_the_thin_standby(run)?;
            await_checkpoint_after(run, now_us())?;
        }
        Ok(())
    })
}

/// An erasure replaces every file, so the thin standby must move on from all that it had, and the store be pruned behind it.
pub fn erased(name: &str, options: Options) -> Result<Report> {
    conduct(name, with_thin_standby(options), |run, _, _| {
        await_new_thin_standby(run)?;
        run.engine.command(&format!("erase --key {} --stages {LARGE_STAGE}", u32::MAX))?;
        lose_all_but_the_thin_standby(run)
    })
}

/// For timing, with one bucket that is as far away as S3.
pub fn timed_far(name: &str, options: Options) -> Result<Report> {
    timed(name, options, None)
}

/// The same with stores that are small servers.
pub fn timed_small(name: &str, options: Options) -> Result<Report> {
    timed(name, options, Some(1))
}

/// The same, and one of those is starved.
pub fn timed_starved(name: &str, options: Options) -> Result<Report> {
    timed(name, options, Some(STARVED_DIVISOR))
}

/// Takeovers by thin standbys and rollbacks, five times each. If the stores are small, the first is so many times slower.
/// `--seconds` is how long the state is aged first.
fn timed(name: &str, mut options: Options, slowness: Option<u64>) -> Result<Report> {
    options.engine.workers.get_or_insert(12);
    let stores = slowness.map_or(1, |_| STORES);
    conduct_with_stores(name, with_thin_standby(options), stores, |run, bucket, slow_down| {
        let rate = run.options.rate();
        if let Some(seconds) = run.options.seconds {
            run.burst(AGEING_FACTOR * rate, Duration::from_secs(seconds))?;
        }
        await_new_thin_standby(run)?;
        if let Some(slowness) = slowness {
            let all_speed = run.options.shape.cards * run.options.parameters.profile_bytes / STORES_SECONDS;
            let speed = |store| all_speed / STORES as u64 / if store == 0 { slowness } else { 1 };
            bucket.limit_stores((0..STORES).map(speed), all_speed / ROWS_DIVISOR / rate);
        }
        slow_down();
        for _ in 0..5 {
            await_checkpoint_after(run, now_us())?;
            lose_all_but_the_thin_standby(run)?;
            await_checkpoint_after(run, now_us())?;
            run.hold(TIME_BETWEEN_LOSSES)?;
            let status = run.engine.await_protected()?;
            ensure!(run.destroy(&status.holders_of(LARGE_STAGE)?)?.rollbacks() > 0, "the job did not roll back");
        }
        Ok(())
    })
}

fn with_thin_standby(mut options: Options) -> Options {
    options.engine.workers.get_or_insert(6);
    options.engine.parallelism.get_or_insert(1);
    options.engine.tolerate = 2;
    options.engine.extra_flags.push("--second-standby=thin".to_owned());
    options
}

fn thin_standby(status: &Status) -> Option<Worker> {
    let is_thin = |worker: &&Worker| {
        worker.standbys().any(|task| task.thin && task.index == 0 && task.stages.iter().any(|it| it == LARGE_STAGE))
    };
    status.holders_of(LARGE_STAGE).ok()?.into_iter().find(is_thin).cloned()
}

/// A task that has grown keeps the files that its standbys have, so one of those is replaced.
fn await_new_thin_standby(run: &mut Run) -> Result<(Status, Worker)> {
    let status = run.engine.await_protected()?;
    let victim = thin_standby(&status).unwrap_or(status.holders_of(LARGE_STAGE)?[2].clone());
    ensure!(run.destroy(&[&victim])?.rollbacks() == 0, "the loss of a standby caused a rollback");
    let status = run.engine.await_status("a thin standby", |status| thin_standby(status).is_some())?;
    let thin = thin_standby(&status).context("the status has a thin standby")?;
    Ok((status, thin))
}

fn lose_all_but_the_thin_standby(run: &mut Run) -> Result<()> {
    let is_ready = |status: &Status| status.holders_of(LARGE_STAGE).is_ok_and(|all| all.len() == 3);
    let status = run.engine.await_status("a thin standby", |now| is_ready(now) && thin_standby(now).is_some())?;
    let thin = thin_standby(&status).context("the status has a thin standby")?;
    let others = Vec::from_iter(status.holders_of(LARGE_STAGE)?.into_iter().filter(|it| it.name != thin.name));
    let aftermath = run.destroy(&others)?;
    ensure!(aftermath.rollbacks() == 0, "the job rolled back");
    ensure!(aftermath.after.holders_of(LARGE_STAGE)?[0].pid == thin.pid, "the thin standby did not take over");
    Ok(())
}
