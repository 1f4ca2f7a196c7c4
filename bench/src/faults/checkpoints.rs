//! A case in which checkpoints are made by primaries whose files the object store lacks.

use super::RUN_UP;
use super::workers::expect_takeover;
use crate::clock::now_us;
use crate::rig::{Completion, Worker};
use crate::run::{Options, Report, Run};
use anyhow::{Context, Result, ensure};

/// The state has spilled, and little of it changes in an interval. Each worker is killed in turn. In the end all of them
/// lose their disks just after a checkpoint that has chains, so that the rollback has nothing else to go by.
pub fn chained(name: &str, mut options: Options) -> Result<Report> {
    options.engine.workers.get_or_insert(3);
    (options.parameters.profile_bytes, options.shape.cards, options.preload) = (2048, 120_000, Some(20_000));
    options.rate = Some(500);
    options.engine.extra_flags.push("--memory=96MiB".to_owned());
    Run::conduct(name, &options, |run| {
        await_checkpoint_after(run, now_us())?;
        let mut chained_parts = 0;
        for Worker { name, .. } in run.engine.status()?.workers {
            let (status, struck_us) = (run.engine.await_settled()?, now_us());
            expect_takeover(&run.kill(&[status.worker(&name)?])?)?;
            let next = await_checkpoint_after(run, struck_us)?;
            // The victim had a third of the state.
            ensure!(next.uploaded_bytes < next.size_bytes / 6, "more than the changes were uploaded: {next:?}");
            chained_parts += next.chained_parts;
        }
        ensure!(chained_parts > 0, "no part was a chain");

        let (status, struck_us) = (run.engine.await_settled()?, now_us());
        let aftermath = run.strike("a kill, and after the next checkpoint the loss of every disk", |run| {
            run.engine.destroy(&status.holders_of("score")?[..1])?;
            let next = await_checkpoint_after(run, struck_us)?;
            ensure!(next.chained_parts > 0, "the checkpoint to roll back to has no chain: {next:?}");
            let status = run.engine.status()?;
            run.engine.destroy(&Vec::from_iter(&status.workers))?;
            run.engine.await_status("a rollback", |now| now.rollbacks > status.rollbacks)
        })?;
        ensure!(aftermath.rollbacks() > 0, "every copy was destroyed, yet the job did not roll back");
        let restored_us = now_us();
        let has_no_chain = |it: &Completion| it.span.from_us > restored_us && it.chained_parts == 0;
        // The counters are sure to be up to date for any but the last.
        let are_replaced = |_: &_| run.engine.watch().completions.iter().rev().skip(1).any(has_no_chain);
        run.engine.await_status("the chains to be replaced", are_replaced).map(drop)
    })
}

/// The first complete checkpoint that began after this time, once the workers' counters have it.
fn await_checkpoint_after(run: &mut Run, time_us: u64) -> Result<Completion> {
    run.engine.await_status("a checkpoint", |_| run.engine.watch().completion_after(time_us).is_some())?;
    run.hold(RUN_UP)?;
    run.engine.watch().completion_after(time_us).cloned().context("a checkpoint has been forgotten")
}
