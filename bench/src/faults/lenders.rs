//! Cases in which other workers lend a replica the files that it lacks. The bucket is [far and slow](super::far_bucket).

use super::checkpoints::{await_checkpoint_after, count};
use super::far_bucket::conduct;
use super::workers::expect_takeover;
use crate::clock::{Span, now_us};
use crate::rig::{Status, Worker};
use crate::run::{Aftermath, Options, Report, Run};
use anyhow::{Context, Result, ensure};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

const LARGE_STAGE: &str = "velocity";
/// A second loss this long after the first should be only a short takeover.
const TIME_BETWEEN_LOSSES: Duration = Duration::from_secs(6);
const SAMPLED_TIME: Duration = Duration::from_secs(3);
/// For a standby to fetch the files that it lacks, and then the rewritten ones, at the case's slow rate.
const COPIES_TIME: Duration = Duration::from_secs(240);

/// A standby that lacks its files takes over, and reads from its lenders. One of those is then corrupted, one paused and one killed.
pub fn under_faults(name: &str, options: Options) -> Result<Report> {
    conduct(name, with_one_large_task(options), |run, bucket, slow_down| {
        ensure!(count(run, "fetched_to_lend_bytes") + count(run, "borrowed_reads") == 0, "it borrows with no fault");
        let heir = lose_primary_and_await_lenders(run)?;
        let loans = loans_in(&run.engine.status()?);
        slow_down();
        expect_takeover(&destroy_holders(run, 1)?)?;
        let is_heirs = |status: &Status| status.holders_of(LARGE_STAGE).is_ok_and(|it| it[0].pid == heir.pid);
        let count_of_heir = |status: &Status, counter| status.worker(&heir.name).map_or(0, |it| it.counter(counter));
        // Gives a lender that has served some.
        let await_lent_reads = |run: &Run, spared: &[&Worker]| {
            let before = count_of_heir(&run.engine.status()?, "borrowed_reads");
            let has_read = |now: &Status| count_of_heir(now, "borrowed_reads") > before;
            let status =
                run.engine.await_status("lent reads", |now| has_read(now) && busiest_lender(now, spared).is_some())?;
            ensure!(is_heirs(&status), "the worker that took over was replaced");
            busiest_lender(&status, spared).context("the status has a lender")
        };

        let liar = await_lent_reads(run, &[])?;
        corrupt_loans(&liar)?;
        run.engine.await_status("a wrong read", |status| count_of_heir(status, "wrong_lent_reads") > 0)?;
        let sleeper = await_lent_reads(run, &[&liar])?;
        ensure!(run.pause(&sleeper)?.rollbacks() == 0, "a paused lender caused a rollback");
        let victim = await_lent_reads(run, &[&liar])?;
        ensure!(run.kill(&[&victim])?.rollbacks() == 0, "a dead lender caused a rollback");
        await_lent_reads(run, &[&liar])?;

        bucket.limit_links(None);
        let has_ended = |status: &Status| loans_in(status).is_disjoint(&loans);
        ensure!(
            is_heirs(&run.engine.await_status("its loans to end", has_ended)?),
            "the worker that took over was replaced"
        );
        Ok(())
    })
}

/// The lenders of a standby drop their pieces for an erasure, though that standby still lacks files.
pub fn erased(name: &str, options: Options) -> Result<Report> {
    conduct(name, with_one_large_task(options), |run, bucket, slow_down| {
        let standby = lose_primary_and_await_lenders(run)?;
        // The erasure's checkpoint has none of the files that the standby lacks, so its keeper downloads them all.
        slow_down();
        let mut erasure = run.engine.begin_command(&format!("erase --key {} --stages {LARGE_STAGE}", u32::MAX))?;
        let have_ended = |status: &Status| loans_in(status).is_empty() && lenders_of(status, &standby) == 0;
        run.engine.await_status("the loans to end", have_ended)?;
        // The standby asks again meanwhile.
        run.hold(TIME_BETWEEN_LOSSES)?;
        let status = run.engine.status()?;
        ensure!(have_ended(&status), "an erased checkpoint is lent again");
        let downloaded_mb = status.worker(&standby.name).map_or(0, |it| it.counter("downloaded_bytes")) / 1_000_000;
        ensure!(
            lacking_bytes(&status, &standby) > 0,
            "the loans lasted until the standby had its files, of which it downloaded {downloaded_mb} MB"
        );
        bucket.limit_links(None);
        // The rest of the erasure waits for copies of a minute each.
        let began = Instant::now();
        while erasure.try_wait()?.is_none() && began.elapsed() < COPIES_TIME {
            run.hold(SAMPLED_TIME)?;
        }
        run.engine.finish_command(erasure)?;
        run.note(format!("the erasure ended {:.0?} after the check of its loans", began.elapsed()));
        ensure!(loans_in(&run.engine.status()?).is_empty(), "a worker has a loan's file after the erasure");
        Ok(())
    })
}

/// For timing, also with `-- --lenders 0`: a takeover by a standby that lacks its files, and a rollback, three times each.
pub fn timed(name: &str, options: Options) -> Result<Report> {
    conduct(name, with_one_large_task(options), |run, _, slow_down| {
        await_followed_files(run)?;
        slow_down();
        expect_takeover(&destroy_holders(run, 1)?)?;
        for _ in 0..3 {
            run.hold(TIME_BETWEEN_LOSSES)?;
            expect_takeover(&with_waits_noted(run, "takeover", |run| destroy_holders(run, 1))?)?;
        }
        for _ in 0..3 {
            await_checkpoint_after(run, now_us())?;
            run.hold(TIME_BETWEEN_LOSSES)?;
            let aftermath = with_waits_noted(run, "rollback", |run| destroy_holders(run, 2))?;
            ensure!(aftermath.rollbacks() > 0, "the job did not roll back");
        }
        let [reads, bytes] = ["borrowed_reads", "fetched_to_lend_bytes"].map(|counter| count(run, counter));
        run.note(format!("lenders fetched {} MB, and served {reads} reads", bytes / 1_000_000));
        Ok(())
    })
}

/// Notes how long the job took to catch up after a fault, and how long payments waited just after that.
fn with_waits_noted(run: &mut Run, what: &str, fault: impl FnOnce(&mut Run) -> Result<Aftermath>) -> Result<Aftermath> {
    let (struck_us, aftermath, caught_up_us) = (now_us(), fault(run)?, now_us());
    run.hold(SAMPLED_TIME)?;
    let [median_ms, p99_ms] = [0.5, 0.99].map(|share| run.waits(Span::since(caught_up_us)).quantile_us(share) / 1000);
    let seconds = (caught_up_us - struck_us) as f64 / 1e6;
    run.note(format!(
        "{what}: caught up after {seconds:.1} s, and then a median of {median_ms} ms and a p99 of {p99_ms}"
    ));
    Ok(aftermath)
}

fn with_one_large_task(mut options: Options) -> Options {
    options.engine.workers.get_or_insert(7);
    options.engine.parallelism.get_or_insert(1);
    options
}

/// Takes the large task's first `count` copies, with their disks.
fn destroy_holders(run: &mut Run, count: usize) -> Result<Aftermath> {
    let status = run.engine.await_protected()?;
    run.destroy(&status.holders_of(LARGE_STAGE)?[..count])
}

/// Gives the new standby, once lenders have all that it lacks.
fn lose_primary_and_await_lenders(run: &mut Run) -> Result<Worker> {
    await_followed_files(run)?;
    expect_takeover(&destroy_holders(run, 1)?)?;
    let standby_in = |status: &Status| status.holders_of(LARGE_STAGE).ok()?.get(1).map(|it| (*it).clone());
    let is_lent = |it: Worker| it.counter("borrowed_bytes") > 0 && it.counter("unborrowed_bytes") == 0;
    let status = run.engine.await_status("lenders", |status| standby_in(status).is_some_and(is_lent))?;
    standby_in(&status).context("the status has a standby")
}

/// Waits until the large task's standby has moved on from the files that it wrote as the cards were loaded. No checkpoint has those,
/// so there would be nothing to lend of them.
fn await_followed_files(run: &mut Run) -> Result<()> {
    // A file is made read-only when its whole snapshot has come and been synced.
    let files_of = |worker: &Worker| {
        let entries = fs::read_dir(run.engine.folder(worker).ok()?.join("state/files")).ok()?.flatten();
        let files = entries.filter_map(|it| Some((it.file_name(), it.metadata().ok()?)));
        Some(BTreeMap::from_iter(files.filter(|(_, it)| it.permissions().readonly())))
    };
    let has_followed = |status: &Status| {
        let holders = status.holders_of(LARGE_STAGE).ok()?;
        let (primarys, standbys) = (files_of(holders[0])?, files_of(holders.get(1)?)?);
        let shared = standbys.iter().filter(|(name, _)| primarys.contains_key(*name));
        Some(10 * shared.map(|(_, it)| it.len()).sum::<u64>() > 8 * holders[0].counter("primary_bytes"))
    };
    run.engine.await_status("the standby to have its primary's files", |status| has_followed(status) == Some(true))?;
    await_checkpoint_after(run, now_us()).map(drop)
}

fn lacking_bytes(status: &Status, borrower: &Worker) -> u64 {
    status.worker(&borrower.name).map_or(0, |it| it.counter("borrowed_bytes") + it.counter("unborrowed_bytes"))
}

fn lenders_of(status: &Status, borrower: &Worker) -> u64 {
    status.worker(&borrower.name).map_or(0, |it| it.counter("lenders"))
}

/// The worker that has served the most reads, of those that have no copy of the large task.
fn busiest_lender(status: &Status, spared: &[&Worker]) -> Option<Worker> {
    let spared = [status.holders_of(LARGE_STAGE).ok()?, spared.to_vec()].concat();
    let others = status.workers.iter().filter(|worker| spared.iter().all(|it| it.name != worker.name));
    let lenders = others.filter(|worker| worker.counter("lent_bytes") > 0 && worker.counter("lent_reads") > 0);
    lenders.max_by_key(|worker| worker.counter("lent_reads")).cloned()
}

/// The files of a worker's loans, which have been unlinked: each one's former name, and the worker's descriptor.
fn loans_of(worker: &Worker) -> impl Iterator<Item = (PathBuf, PathBuf)> {
    let descriptors = fs::read_dir(format!("/proc/{}/fd", worker.pid)).into_iter().flatten().flatten();
    let files = descriptors.filter_map(|entry| Some((fs::read_link(entry.path()).ok()?, entry.path())));
    files.filter(|(name, _)| name.to_string_lossy().ends_with(".partial (deleted)"))
}

fn loans_in(status: &Status) -> BTreeSet<PathBuf> {
    status.workers.iter().flat_map(loans_of).map(|(name, _)| name).collect()
}

fn corrupt_loans(lender: &Worker) -> Result<()> {
    for (_, descriptor) in loans_of(lender) {
        let file = File::options().write(true).open(descriptor)?;
        file.write_all_at(&vec![0x5a; file.metadata()?.len() as usize], 0)?;
    }
    Ok(())
}
