//! Cases in which a task's download would take a minute, and the task must not wait for it.

use super::checkpoints::{await_checkpoint_after, count};
use super::workers::expect_takeover;
use crate::clock::now_us;
use crate::rig::{FarBucket, Status};
use crate::run::{Aftermath, FaultReport, Options, Report, Run};
use anyhow::{Result, ensure};

/// How long one task's files take to reach a worker, from the bucket or from a primary.
const DOWNLOAD_SECONDS: u64 = 60;

/// A standby that lacks its files takes over. Then every disk is lost, and a worker dies while all are still downloading.
pub fn lazy_reads(name: &str, options: Options) -> Result<Report> {
    conduct(name, options, |run, bucket, slow_down| {
        // The figures of all faults are wanted, also from an engine that waits.
        let mut waited = Vec::new();
        let mut judge = |run: &mut Run, what: &str| -> Result<()> {
            waited.extend((!is_downloading(&run.engine.status()?)).then(|| what.to_owned()));
            Ok(())
        };
        slow_down();
        expect_takeover(&destroy_primary(run)?)?;
        expect_takeover(&destroy_primary(run)?)?;
        judge(run, "the takeover")?;

        await_checkpoint_after(run, now_us())?;
        // The rollback has most of an interval to replay.
        run.hold((run.options.engine.checkpoint_interval * 3 / 4).saturating_sub(run.checkpoint_age()))?;
        let status = run.engine.status()?;
        ensure!(run.destroy(&Vec::from_iter(&status.workers))?.rollbacks() > 0, "the job did not roll back");
        judge(run, "the rollback")?;
        expect_takeover(&destroy_primary(run)?)?;

        bucket.limit_links(None);
        run.engine.await_status("the primaries' downloads to end", |status| !is_downloading(status))?;
        await_checkpoint_after(run, now_us())?;
        ensure!(waited.is_empty(), "the job caught up only when the download had ended, after {waited:?}");
        Ok(())
    })
}

/// Three workers whose cards do not fit in their memory, unless the options ask for a size of their own. `story` is given a
/// way to slow the bucket's links down.
pub fn conduct(
    name: &str,
    options: Options,
    story: impl FnOnce(&mut Run, &FarBucket, &dyn Fn()) -> Result<()>,
) -> Result<Report> {
    conduct_with_stores(name, options, 1, story)
}

/// The same, with checkpoints in so many stores.
pub fn conduct_with_stores(
    name: &str,
    mut options: Options,
    stores: usize,
    story: impl FnOnce(&mut Run, &FarBucket, &dyn Fn()) -> Result<()>,
) -> Result<Report> {
    options.engine.workers.get_or_insert(3);
    (options.parameters.profile_bytes, options.engine.is_promotable_enough) = (2048, true);
    if options.preload.is_none() {
        (options.shape.cards, options.preload, options.rate) = (120_000, Some(20_000), Some(200));
        options.engine.extra_flags.push("--memory=96MiB".to_owned());
    }
    let task_bytes = options.shape.cards * options.parameters.profile_bytes / u64::from(options.engine.parallelism());
    let bytes_per_second = task_bytes / DOWNLOAD_SECONDS;
    options.engine.extra_flags.push(format!("--rebuild-rate={bytes_per_second}B/s"));
    let bucket = FarBucket::start(&mut options.engine, stores)?;
    let mut report = Run::conduct(name, &options, |run| {
        // Until a standby has followed a checkpoint of the whole state, its files are its own, and the bucket lacks them.
        for _ in 0..2 {
            await_checkpoint_after(run, now_us())?;
        }
        let outcome = story(run, &bucket, &|| bucket.limit_links(Some(bytes_per_second)));
        run.note(format!("{} lazy starts, and {} reads of the bucket", count(run, "lazy_starts"), bucket.reads()));
        outcome
    })?;
    for FaultReport { fault, gap_ms, worst_wait_ms, protected_again_ms, .. } in &report.faults {
        let promotable_ms = protected_again_ms.unwrap_or(f64::NAN);
        report.notes.push(format!(
            "gap {gap_ms:>6.0} ms, worst wait {worst_wait_ms:>6.0} ms, promotable after {promotable_ms:>6.0} ms: {fault}"
        ));
    }
    Ok(report)
}

/// Takes the primary of one large task, with its disk. Fails if any other worker is evicted, as for being slow.
fn destroy_primary(run: &mut Run) -> Result<Aftermath> {
    let status = run.engine.await_protected()?;
    let aftermath = run.destroy(&status.holders_of("velocity")?[..1])?;
    let causes = Aftermath { after: run.engine.status()?, before: status.clone(), noticed: status }.causes();
    ensure!(causes.len() == 1, "one worker was lost, and the job recovered from {causes:?}");
    Ok(aftermath)
}

pub fn is_downloading(status: &Status) -> bool {
    status.task_progress.iter().any(|it| it.work == "download" && it.total > 0)
}
