//! Cases in which a large task's second standby is thin. The bucket is [far and slow](super::far_bucket).

use super::checkpoints::{await_checkpoint_after, count};
use super::far_bucket::conduct;
use crate::clock::now_us;
use crate::rig::{Status, Worker};
use crate::run::{Options, Report, Run};
use anyhow::{Context, Result, ensure};

const LARGE_STAGE: &str = "velocity";

/// The primary and the whole standby are lost together, once the thin one has followed a few checkpoints. Then the same befalls
/// their successors, which have yet to get their files.
pub fn two_losses(name: &str, options: Options) -> Result<Report> {
    conduct(name, with_thin_standby(options), |run, _, slow_down| {
        let (status, thin) = await_new_thin_standby(run)?;
        for _ in 0..2 {
            await_checkpoint_after(run, now_us())?;
        }
        let disks = run.engine.status()?;
        let used_bytes =
            |worker: &Worker| Ok::<_, anyhow::Error>(disks.worker(&worker.name)?.counter("disk_used_bytes"));
        let (whole_bytes, thin_bytes) = (used_bytes(status.holders_of(LARGE_STAGE)?[0])?, used_bytes(&thin)?);
        run.note(format!(
            "the primary's disk has {} MB, and the thin standby's {}",
            whole_bytes >> 20,
            thin_bytes >> 20
        ));
        ensure!(disks.protected && thin_bytes < whole_bytes / 2, "the thin standby is not thin, or protects nothing");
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
