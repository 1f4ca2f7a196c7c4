//! Cases in which a rollback should find its checkpoint on the workers' own disks.

use super::RUN_UP;
use crate::rig::{Status, Task, Worker};
use crate::run::{FaultReport, Options, Report, Run};
use anyhow::{Result, ensure};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

/// What a worker logs for each task that it downloads.
const DOWNLOADS: &str = "is not all on this disk";
/// And for each that has nothing to download.
const IS_EMPTY: &str = "has no files";
/// Those of Kestrel's stages that never let go of a key's row.
const KEEPING_STAGES: [&str; 4] = ["velocity", "merchant", "terminal", "score"];
/// Where in its folder it keeps the files of its states, and the lists of its local copies.
const FILES: &str = "state/files";
const LISTS: &str = "state/lists";

/// Four workers whose cards do not fit in their memory, unless the options ask for a size of their own.
pub fn spilling(mut options: Options) -> Options {
    options.engine.workers.get_or_insert(4);
    if options.preload.is_none() {
        (options.parameters.profile_bytes, options.shape.cards, options.preload) = (2048, 70_000, Some(10_000));
        options.engine.checkpoint_interval = Duration::from_secs(5);
        options.engine.extra_flags.push("--memory=96MiB".to_owned());
    }
    options
}

/// Waits until every copy of every task has been in its place for the whole of the last checkpoint.
pub fn await_copies(run: &Run) -> Result<Status> {
    await_counted_copies(run).map(|(status, _)| status)
}

/// The same. It also gives how many records had been taken at a time before that checkpoint.
fn await_counted_copies(run: &Run) -> Result<(Status, u64)> {
    loop {
        let (epoch, records) = (run.engine.await_settled()?.epoch, records_so_far(run));
        run.engine.await_checkpoint()?;
        run.engine.await_checkpoint()?;
        run.hold(RUN_UP)?;
        let status = run.engine.status()?;
        if status.epoch == epoch {
            return Ok((status, records));
        }
    }
}

pub fn recovery(name: &str, options: Options) -> Result<Report> {
    let mut report = Run::conduct(name, &spilling(options), |run| {
        restart_in_place(run)?;
        restart_at_rest(run)?;

        let (before, files) = FilesHeld::await_copies(run)?;
        let parallelism = before.primaries().map(|(_, task)| task.index + 1).max().unwrap_or(1);
        run.strike("tarn stop, and a new start", |run| {
            run.engine.command("stop")?;
            run.engine.relaunch(parallelism)?;
            run.engine.await_status("the job to run again", Status::is_running)
        })?;
        expect_nothing_moved(run, &before, &files)?;

        let before = await_copies(run)?;
        let victims = before.holders_of("score")?;
        let is_victim = |worker: &&Worker| victims.iter().any(|victim| victim.name == worker.name);
        let survivors = || before.workers.iter().filter(|worker| !is_victim(worker)).flat_map(|worker| &worker.tasks);
        // A task with no rows has no file to download.
        let lost = before
            .primaries()
            .filter(|(_, task)| task.size_bytes > 0 && !survivors().any(|copy| copy.is(task)))
            .count();
        ensure!(run.destroy(&victims)?.rollbacks() > 0, "a task lost every copy, yet the job did not roll back");
        run.engine.await_checkpoint()?;
        let (downloads, size_bytes) =
            (run.engine.count_in_logs(DOWNLOADS), run.engine.watch().counter("downloaded_bytes"));
        ensure!(downloads == lost && size_bytes > 0, "{lost} tasks were lost, and {downloads} downloaded");
        run.note(format!(
            "{lost} of {} tasks had no copy left, and downloaded {size_bytes} bytes",
            before.primaries().count()
        ));
        Ok(())
    })?;
    for FaultReport { fault, gap_ms, protected_again_ms, .. } in &report.faults {
        let protected_ms = protected_again_ms.unwrap_or(f64::NAN);
        report.notes.push(format!("gap {gap_ms:>6.0} ms, protected after {protected_ms:>6.0} ms: {fault}"));
    }
    Ok(report)
}

/// Kills every process, which on a cluster also loses whatever was not synced.
pub fn restart_in_place(run: &mut Run) -> Result<()> {
    let (before, files) = FilesHeld::await_copies(run)?;
    run.kill_everything()?;
    expect_nothing_moved(run, &before, &files)
}

/// The same with the input paused, when no copy has anything to catch up with.
pub fn restart_at_rest(run: &mut Run) -> Result<()> {
    run.set_rate(0);
    run.catch_up()?;
    run.hold(LAST_TIMERS)?;
    let before = run.engine.watch().counter("copied_bytes");
    restart_in_place(run)?;
    let sent = run.engine.watch().counter("copied_bytes") - before;
    run.set_rate(run.options.rate());
    ensure!(sent <= LISTS_BYTES_MAX, "{sent} bytes were sent, though nothing had changed");
    Ok(())
}

/// Twice as long as a terminal's burst lasts.
const LAST_TIMERS: Duration = Duration::from_secs(2);
/// Every standby is sent the list of its task's files, to see that it has them. Those come to about a third of this.
const LISTS_BYTES_MAX: u64 = 32 << 10;
/// What a record may add to its task's files. A card's row is forty times as large.
const CHANGED_BYTES_PER_RECORD: u64 = 50;

fn records_so_far(run: &Run) -> u64 {
    run.engine.watch().counter("records")
}

/// What the workers had on their disks before a fault.
pub struct FilesHeld {
    /// Each with when it was written.
    files: Vec<(PathBuf, SystemTime)>,
    /// The files include the changes of so many.
    records: u64,
    copied_bytes: u64,
}

impl FilesHeld {
    /// As [`await_copies`], and notes the files.
    pub fn await_copies(run: &Run) -> Result<(Status, FilesHeld)> {
        let ((status, records), mut files) = (await_counted_copies(run)?, Vec::new());
        for worker in &status.workers {
            files.extend(kept_files(run, worker)?.filter_map(|path| written_at(&path).map(|at| (path, at))));
        }
        ensure!(!files.is_empty(), "no worker has any files");
        Ok((status, FilesHeld { files, records, copied_bytes: run.engine.watch().counter("copied_bytes") }))
    }

    /// Once so many `copies` of each task have returned: they were sent only what records have changed since, whatever
    /// has been compacted, and no file that they had.
    pub fn expect_only_news_sent(&self, run: &mut Run, copies: u64) -> Result<()> {
        let again =
            Vec::from_iter(self.files.iter().filter(|(path, at)| written_at(path).is_some_and(|now| now != *at)));
        ensure!(again.is_empty(), "workers fetched files that they had: {again:?}");
        let sent = run.engine.watch().counter("copied_bytes") - self.copied_bytes;
        let records = records_so_far(run) - self.records;
        let account = format!("{sent} bytes were sent, after {records} records");
        ensure!(sent <= (copies * records * CHANGED_BYTES_PER_RECORD).max(LISTS_BYTES_MAX), "{account}");
        run.note(account);
        Ok(())
    }
}

fn written_at(path: &Path) -> Option<SystemTime> {
    path.metadata().ok()?.modified().ok()
}

/// After a start of new processes: no primary has downloaded anything, and every standby has gone on from its files.
fn expect_nothing_moved(run: &mut Run, before: &Status, files: &FilesHeld) -> Result<()> {
    let status = run.engine.await_checkpoint()?;
    let sum = |name| status.workers.iter().map(|worker| worker.counter(name)).sum::<u64>();
    let [restores, downloaded, returns] = ["restored_locally", "downloaded_bytes", "returned_standbys"].map(sum);
    let primaries = before.primaries().count() as u64;
    let standbys = before.workers.iter().map(|worker| worker.tasks.len() as u64).sum::<u64>() - primaries;
    ensure!(
        (restores, returns, downloaded) == (primaries, standbys, 0),
        "{restores} of {primaries} primaries and {returns} of {standbys} standbys came from local disks, and {downloaded} \
         bytes were downloaded"
    );
    files.expect_only_news_sent(run, standbys.div_ceil(primaries))
}

#[derive(Clone, Copy, Debug)]
enum Damage {
    /// Nothing shows it until that block is read.
    OneBitOfEachFile,
    TruncatedFiles,
    OneBitOfEachList,
}

pub fn damage(name: &str, options: Options) -> Result<Report> {
    Run::conduct(name, &spilling(options), |run| {
        for damage in [Damage::OneBitOfEachFile, Damage::TruncatedFiles, Damage::OneBitOfEachList] {
            let before = await_copies(run)?;
            let folders = before.workers.iter().map(|worker| run.engine.folder(worker));
            let (folders, watch) = (folders.collect::<Result<Vec<_>>>()?, run.engine.watch());
            let (downloads, exits) = (run.engine.count_in_logs(DOWNLOADS), run.engine.count_in_logs("exiting: "));
            run.strike(&format!("SIGKILL to everything, and {damage:?} in every local copy"), |run| {
                run.engine.kill_everything()?;
                folders.iter().try_for_each(|folder| inflict(damage, folder))?;
                run.engine.launch()?;
                let has_downloaded = |_: &Status| run.engine.count_in_logs(DOWNLOADS) > downloads;
                run.engine.await_status("a checkpoint to be downloaded", has_downloaded)
            })?;
            await_copies(run)?;
            let exits = run.engine.count_in_logs("exiting: ") - exits;
            let allowed = if matches!(damage, Damage::OneBitOfEachFile) { folders.len() } else { 0 };
            ensure!(exits <= allowed, "{damage:?} made workers exit {exits} times");
            let has_counted = run.engine.watch().counter("downloaded_bytes") > watch.counter("downloaded_bytes");
            ensure!(has_counted, "no worker counted its download");
        }
        Ok(())
    })
}

/// Removes the files of a running worker's local copies, but for those that it is still making.
pub fn empty_copies(run: &Run, worker: &Worker) -> Result<()> {
    // The worker may be removing them too.
    kept_files(run, worker).map(|files| files.for_each(|path| _ = fs::remove_file(path)))
}

/// A file is read-only once a local copy has it.
fn kept_files(run: &Run, worker: &Worker) -> Result<impl Iterator<Item = PathBuf> + use<>> {
    let entries = fs::read_dir(run.engine.folder(worker)?.join(FILES)).into_iter().flatten().flatten();
    Ok(entries.map(|entry| entry.path()).filter(|path| path.metadata().is_ok_and(|it| it.permissions().readonly())))
}

/// How often each task that has rows in `status` has been downloaded. The copy of any other has no files to lose.
pub fn downloads(run: &Run, status: &Status) -> Vec<usize> {
    let mut tasks = Vec::from_iter(status.primaries().map(|(_, task)| task));
    tasks.sort_by_key(|task| (task.vertex, task.index));
    let with_rows = tasks.iter().enumerate().filter(|(_, task)| task.size_bytes > 0);
    let count = |id, words| run.engine.count_in_logs(&format!("task {id}'s checkpoint {words}"));
    // Any other task's rows come and go, so it may have had none at the checkpoint.
    let keeps_rows = |task: &Task| task.stages.iter().any(|stage| KEEPING_STAGES.contains(&stage.as_str()));
    with_rows.map(|(id, task)| count(id, DOWNLOADS) + if keeps_rows(task) { 0 } else { count(id, IS_EMPTY) }).collect()
}

fn inflict(damage: Damage, folder: &Path) -> Result<()> {
    let folder = folder.join(if matches!(damage, Damage::OneBitOfEachList) { LISTS } else { FILES });
    let paths = Vec::from_iter(fs::read_dir(&folder)?.flatten().map(|entry| entry.path()));
    ensure!(!paths.is_empty(), "{} has nothing for {damage:?}", folder.display());
    for path in paths {
        // A file that has been synced is read-only, and must stay so, or the next worker would check it before using it.
        let (metadata, mut byte) = (path.metadata()?, [0]);
        fs::set_permissions(&path, PermissionsExt::from_mode(0o600))?;
        let (file, middle) = (File::options().read(true).write(true).open(&path)?, metadata.len() / 2);
        file.read_at(&mut byte, middle)?;
        match damage {
            Damage::TruncatedFiles => file.set_len(middle)?,
            _ => file.write_all_at(&[byte[0] ^ 1], middle)?,
        }
        file.set_permissions(metadata.permissions())?;
    }
    Ok(())
}
