//! Cases in which primaries, standbys and checkpoints share their files.

use super::RUN_UP;
use super::workers::expect_takeover;
use crate::clock::now_us;
use crate::rig::{Bucket, Completion, Server, Status, Worker};
use crate::run::{Options, Report, Run};
use anyhow::{Context, Result, ensure};
use std::net::Ipv4Addr;

/// The state has spilled, and little of it changes in an interval. Each worker is killed in turn. In the end all of them
/// lose their disks just after such a checkpoint, so that the rollback has nothing else to go by.
pub fn shared_files(name: &str, mut options: Options) -> Result<Report> {
    options.engine.workers.get_or_insert(3);
    (options.parameters.profile_bytes, options.shape.cards, options.preload) = (2048, 120_000, Some(20_000));
    options.rate = Some(500);
    options.engine.extra_flags.push("--memory=96MiB".to_owned());
    Run::conduct(name, &options, |run| {
        await_checkpoint_after(run, now_us())?;
        for Worker { name, .. } in run.engine.status()?.workers {
            let (status, struck_us) = (run.engine.await_settled()?, now_us());
            expect_takeover(&run.kill(&[status.worker(&name)?])?)?;
            let next = await_checkpoint_after(run, struck_us)?;
            // The victim had a third of the state.
            ensure!(next.uploaded_bytes < next.size_bytes / 6, "more than the changes were uploaded: {next:?}");
        }

        let (status, struck_us) = (run.engine.await_settled()?, now_us());
        let aftermath = run.strike("a kill, and after the next checkpoint the loss of every disk", |run| {
            run.engine.destroy(&status.holders_of("score")?[..1])?;
            let next = await_checkpoint_after(run, struck_us)?;
            ensure!(next.uploaded_bytes < next.size_bytes / 6, "more than the changes were uploaded: {next:?}");
            let status = run.engine.status()?;
            run.engine.destroy(&Vec::from_iter(&status.workers))?;
            run.engine.await_status("a rollback", |now| now.rollbacks > status.rollbacks)
        })?;
        ensure!(aftermath.rollbacks() > 0, "every copy was destroyed, yet the job did not roll back");
        let next = await_checkpoint_after(run, now_us())?;
        ensure!(
            next.uploaded_bytes < next.size_bytes / 6,
            "the files that were restored were uploaded again: {next:?}"
        );
        Ok(())
    })
}

/// The state has spilled, and a whole copy would take minutes. A task's primary is lost twice running, so that a standby which
/// has few of its files takes over. Then every disk is lost.
pub fn lazy_copies(name: &str, options: Options) -> Result<Report> {
    with_slow_copies(name, options, |run| {
        for _ in 0..2 {
            let status = run.engine.await_protected()?;
            expect_takeover(&run.destroy(&status.holders_of("score")?[..1])?)?;
        }
        ensure!(count(run, "lazy_starts") > 0, "every standby waited for its files");
        run.engine.await_status("a primary to download what it lacked", |_| count(run, "downloaded_bytes") > 0)?;
        await_checkpoint_after(run, now_us())?;
        let (status, before) = (run.engine.status()?, count(run, "lazy_starts"));
        ensure!(run.destroy(&Vec::from_iter(&status.workers))?.rollbacks() > 0, "the job did not roll back");
        run.engine.await_status("more lazy starts", |_| count(run, "lazy_starts") > before).map(drop)
    })
}

/// The same two losses, but the checkpoint store has stopped answering before the second.
pub fn lazy_copies_without_store(name: &str, mut options: Options) -> Result<Report> {
    let s3 = Server::start("s3", 1, Ipv4Addr::LOCALHOST, &options.dir)?;
    let bucket = Bucket::create(&s3)?;
    options.engine.variables.extend(bucket.variables());
    options.engine.extra_flags.push(format!("--checkpoints={}", bucket.url()));
    with_slow_copies(name, options, |run| {
        let status = run.engine.await_protected()?;
        let status = run.destroy(&status.holders_of("velocity")?[..1])?.after;
        ensure!(!status.protected, "the job is called protected, though its new standbys lack files");
        let pause = s3.pause("s3")?;
        expect_takeover(&run.strike("another lost disk, while the checkpoint store is away", |run| {
            run.engine.destroy(&status.holders_of("velocity")?[..1])?;
            let heir_in = |status: &Status| {
                let download = status.task_progress.iter().find(|it| it.work == "download" && it.total > 0)?;
                status.worker(&download.worker).ok().cloned()
            };
            let heir = heir_in(&run.engine.await_status("a download to show", |status| heir_in(status).is_some())?);
            let mut heir = heir.context("the status has a download")?;
            for _ in 0..5 {
                run.hold(RUN_UP)?;
                let has_gone_on = |now: &Worker| now.pid == heir.pid && now.counter("rounds") > heir.counter("rounds");
                let is_wanted = |status: &Status| status.worker(&heir.name).is_ok_and(has_gone_on);
                heir = run.engine.await_status("that worker's event loop", is_wanted)?.worker(&heir.name)?.clone();
            }
            drop(pause);
            run.engine.status()
        })?)
    })
}

fn with_slow_copies(name: &str, mut options: Options, story: impl FnOnce(&mut Run) -> Result<()>) -> Result<Report> {
    options.engine.workers.get_or_insert(3);
    (options.parameters.profile_bytes, options.shape.cards, options.preload) = (2048, 120_000, Some(20_000));
    (options.rate, options.engine.is_promotable_enough) = (Some(500), true);
    options.engine.extra_flags.extend(["--memory=96MiB", "--rebuild-rate=1MiB/s"].map(str::to_owned));
    Run::conduct(name, &options, |run| {
        await_checkpoint_after(run, now_us())?;
        story(run)
    })
}

pub fn count(run: &Run, counter: &str) -> u64 {
    run.engine.watch().counter(counter)
}

/// The first complete checkpoint that began after this time, once the workers' counters have it.
pub fn await_checkpoint_after(run: &mut Run, time_us: u64) -> Result<Completion> {
    run.engine.await_status("a checkpoint", |_| run.engine.watch().completion_after(time_us).is_some())?;
    run.hold(RUN_UP)?;
    run.engine.watch().completion_after(time_us).cloned().context("a checkpoint has been forgotten")
}
