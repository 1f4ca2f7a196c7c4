//! Rules 9 and 11: the snapshots whose files stay on this worker's disk, so that a replica that starts here has less to fetch.
//!
//! Reading gigabytes to check them would take longer than the rest of a rollback. So the files that an earlier process left are
//! used at once, under the guard of each block's checksum, and read through in the background. Damage that either finds
//! ends the process, as any failure of its disk does. It leaves a marker, which tells the next process to check each file
//! before it uses it. So damage costs one more failure, and never a series of them.
//!
//! A standby reads none of its files, and damage must not wait for its promotion. So every file is read through now and then.
//!
//! A block may also have been bad before its file's checksum was taken, and then every copy has it. So any bad block leaves
//! the marker, and the next process reads every row of a checkpoint before it restores that.

use super::heirs::{Heirs, is_before};
use crate::Process;
use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tarn_protocol::{TaskId, Tick, Worker, message};
use tarn_runtime::threads::{self, die};
use tarn_state::{Chore, Error, Folder, LocalCopy, Name, Result, Segment, Sieve, Snapshot, SnapshotId, State};
use tarn_threads::{CeilingMutex, Mutex};

/// In a worker's folder. It has the next three.
pub(crate) const FOLDER: &str = "state";
const FILES: &str = "files";
const LISTS: &str = "lists";
/// It is there while the files that were there when it was made are suspect.
const MARKER: &str = "suspect";
/// How often a file is read through, on average.
const CHECK_INTERVAL: Duration = Duration::from_secs(3600);

pub(crate) struct LocalCopies {
    dir: PathBuf,
    /// The files of all the worker's states and snapshots.
    pub folder: Folder,
    /// Each with whether all its files are here.
    kept: CeilingMutex<BTreeMap<SnapshotId, (LocalCopy, bool)>>,
    heirs: Mutex<Heirs>,
    has_news: AtomicBool,
    /// The files that an earlier process left, until they have been checked or are about to be.
    found: Mutex<HashSet<Name>>,
    /// Those that are in use, and have yet to be read through.
    to_check: Mutex<Vec<Arc<Segment>>>,
    /// How many those are, with the one that is being read.
    unchecked: AtomicUsize,
    /// Whether an earlier process's marker is still there.
    is_marked: AtomicBool,
    /// Whether it was there at first.
    pub was_marked: bool,
    is_tidying: AtomicBool,
    /// When the last check began, unless it is still under way.
    checked_at: CeilingMutex<Option<Instant>>,
}

impl LocalCopies {
    /// Takes on the copies in `dir`, and removes whatever none of them names. Blocks.
    pub fn find(dir: PathBuf, sieves: fn(&[u8]) -> Option<Sieve>) -> LocalCopies {
        let (was_marked, folder) = (dir.join(MARKER).exists(), Folder::new(dir.join(FILES)));
        folder.set_sieves(sieves);
        let local = LocalCopies {
            folder,
            dir,
            kept: CeilingMutex::default(),
            heirs: Mutex::default(),
            has_news: false.into(),
            found: Mutex::default(),
            to_check: Mutex::default(),
            unchecked: 0.into(),
            is_marked: was_marked.into(),
            was_marked,
            is_tidying: false.into(),
            checked_at: CeilingMutex::new(Some(Instant::now())),
        };
        for path in paths_in(&local.dir.join(LISTS)) {
            let Ok(copy) = LocalCopy::find(path.clone(), &local.folder) else {
                let _ = fs::remove_file(path);
                continue;
            };
            let files = copy.snapshot.view().segments();
            local.found.lock().extend(files.iter().filter(|file| file.is_here()).map(|file| file.info().name));
            local.add(copy);
        }
        // Only a migration makes folders among the files.
        let (folder, scratch) =
            (local.folder.clone(), Vec::from_iter(paths_in(local.folder.path()).filter(|it| it.is_dir())));
        let _ = threads::spawn("remove", move || {
            scratch.iter().for_each(|path| drop(fs::remove_dir_all(path)));
            folder.remove_unused()
        });
        local
    }

    /// For a process that is failing, perhaps because of a file that it has not checked. Blocks.
    pub fn warn_successor(&self) {
        if self.unchecked.load(Relaxed) > 0 || self.folder.has_met_damage() {
            let _ = File::create(self.dir.join(MARKER)).and_then(|_| File::open(&self.dir)?.sync_all());
        }
    }

    fn add(&self, copy: LocalCopy) {
        let is_whole = copy.snapshot.view().has_all_files();
        let replaced = self.kept.with(|kept| kept.insert(copy.id, (copy, is_whole)));
        replaced.into_iter().for_each(|(old, _)| old.discard());
        self.has_news.store(true, Relaxed);
    }

    /// Keeps the snapshot's files, also those that have yet to come. So a fetch that is broken off is not in vain. Blocks.
    pub fn keep(&self, id: SnapshotId, is_primarys: bool, snapshot: &Snapshot) -> LocalCopy {
        let copy = LocalCopy::write(&self.dir.join(LISTS), id, is_primarys, snapshot.clone())
            .unwrap_or_else(|error| die(error));
        self.add(copy.clone());
        copy
    }

    /// The same, and through a loss of power. Blocks for longer.
    pub fn keep_durably(&self, id: SnapshotId, is_primarys: bool, snapshot: &Snapshot) {
        self.keep(id, is_primarys, snapshot).sync().unwrap_or_else(|error| die(error));
    }

    /// As [`keep`](LocalCopies::keep), unless it has the same rows whole already, in other files. Blocks.
    pub fn keep_coming(&self, id: SnapshotId, snapshot: &Snapshot) {
        let has_whole = self.kept.with(|kept| kept.get(&id).is_some_and(|(_, is_whole)| *is_whole));
        if !has_whole {
            self.keep(id, false, snapshot);
        }
    }

    /// Files of a task's copies have come since those were kept, and are to outlast a loss of power too. Blocks.
    pub fn note_arrivals(&self, task: TaskId) {
        let own = Vec::from_iter(self.kept.get().values().map(|it| &it.0).filter(|it| it.id.task == task).cloned());
        own.iter().try_for_each(LocalCopy::sync).unwrap_or_else(|error| die(error));
        self.has_news.store(true, Relaxed);
    }

    /// Discards those from before `checkpoint`, whatever they might spare. Gives the task and the files of each other. Blocks.
    pub fn keep_only_from(&self, checkpoint: Tick) -> Vec<(TaskId, Vec<Name>)> {
        let older = self.kept.with(|kept| Vec::from_iter(kept.extract_if(.., |id, _| id.tick < checkpoint)));
        self.has_news.fetch_or(!older.is_empty(), Relaxed);
        older.into_iter().for_each(|(_, (copy, _))| copy.discard());
        self.folder.remove_released().unwrap_or_else(|error| die(Error::from(error)));
        let files = |copy: &LocalCopy| copy.snapshot.list().files().iter().map(|file| file.name).collect();
        self.kept.get().values().map(|(copy, _)| (copy.id.task, files(copy))).collect()
    }

    /// The task's snapshots, oldest first.
    pub fn all_of(&self, task: TaskId) -> Vec<Snapshot> {
        let kept = self.kept.get();
        kept.values().filter(|(copy, _)| copy.id.task == task).map(|(copy, _)| copy.snapshot.clone()).collect()
    }

    /// Makes a state by `open`. Gives `None` if files that were found here have proved damaged, and must be fetched. An error
    /// means that the files match their checksums, or that the disk has failed. Blocks.
    pub fn open(&self, snapshot: &Snapshot, open: impl FnOnce() -> Result<State>) -> Result<Option<State>> {
        let here = Vec::from_iter(snapshot.view().segments().into_iter().filter(|file| file.is_here()));
        let found = self.found_of(snapshot);
        if self.was_marked && self.discard_damaged(&found) {
            return Ok(None);
        }
        match open() {
            Err(_) if self.discard_damaged(&here) => Ok(None),
            opened => {
                self.note_in_use(found);
                opened.map(Some)
            }
        }
    }

    /// For a snapshot that a state is to switch to. Those of its files that are here afterwards are never discarded in silence,
    /// so call it before asking which are missing. Blocks.
    pub fn take_up(&self, snapshot: &Snapshot) {
        let found = self.found_of(snapshot);
        if self.was_marked {
            self.discard_damaged(&found);
        }
        self.note_in_use(found);
    }

    /// Those that an earlier process left, and that no state uses yet.
    fn found_of(&self, snapshot: &Snapshot) -> Vec<Arc<Segment>> {
        let is_found = |file: &Arc<Segment>| file.is_here() && self.found.lock().contains(&file.info().name);
        snapshot.view().segments().into_iter().filter(is_found).collect()
    }

    fn note_in_use(&self, found: Vec<Arc<Segment>>) {
        let in_use = Vec::from_iter(found.into_iter().filter(|it| self.found.lock().remove(&it.info().name)));
        self.unchecked.fetch_add(in_use.len(), Relaxed);
        self.to_check.lock().extend(in_use);
    }

    /// Returns whether any was. Damage to a file that this process has written or checked is a failure of the disk.
    fn discard_damaged(&self, files: &[Arc<Segment>]) -> bool {
        let is_damaged = |file: &&Arc<Segment>| {
            let (checked, was_found) = (check(file), self.found.lock().remove(&file.info().name));
            let Err(error) = checked else { return false };
            if !was_found {
                die(error);
            }
            tracing::warn!("a local copy of a checkpoint is of no use: {} is fetched again", file.path().display());
            true
        };
        files.iter().filter(is_damaged).count() > 0
    }

    /// All that it has whole, if that has changed since the last call.
    pub fn take_news(&self) -> Option<Vec<message::LocalCopies>> {
        self.has_news.swap(false, Relaxed).then(|| self.whole())
    }

    /// All that it has whole.
    pub fn whole(&self) -> Vec<message::LocalCopies> {
        let kept = self.kept.get();
        // A primary may make checkpoints before its files have come.
        let is_whole = |(copy, was_whole): &&(LocalCopy, bool)| *was_whole || copy.snapshot.view().has_all_files();
        let ids_of = |(copy, _): &(LocalCopy, bool)| {
            let is_primarys = copy.is_primarys;
            self.heirs.lock().ids_of(copy.id).into_iter().map(move |id| (id, is_primarys))
        };
        let whole = Vec::from_iter(BTreeMap::from_iter(kept.values().filter(is_whole).flat_map(ids_of)));
        let cuts = whole.chunk_by(|(one, _), (other, _)| (one.instance, one.tick) == (other.instance, other.tick));
        let describe = |copies: &[(SnapshotId, bool)]| message::LocalCopies {
            instance: copies[0].0.instance,
            cut: copies[0].0.tick,
            tasks: copies.iter().map(|(id, is_primarys)| (id.task, *is_primarys)).collect(),
        };
        cuts.map(describe).collect()
    }

    /// Has `bulk` remove what is no longer needed, and check what is in use once no rollback is waiting for the disk.
    pub fn review(self: &Arc<Self>, worker: &Worker, process: &Arc<Process>) {
        let (record, spare_bytes, Process { pool, bulk, .. }) =
            (worker.record(), process.disk_space.spare_bytes(), &**process);
        let since = (record.assignment.instance, record.assignment.reshaped);
        let has_own_checkpoint = record.progress.checkpoint.epoch >= since.1;
        let has_former_copies = self.kept.with(|kept| kept.keys().any(|id| is_before(since, id)));
        let are_primaries_placed = has_own_checkpoint || record.progress.target.is_some();
        if self.is_tidying.swap(true, Relaxed) {
            // The last review's work is still under way.
        } else if has_former_copies && are_primaries_placed && self.heirs.lock().since != since {
            let (local, process, assignment) = (self.clone(), process.clone(), record.assignment.clone());
            threads::hand_off(&process.transfers.clone(), move || {
                let replaced = process.job.replaced_tasks(&assignment.former_job);
                *local.heirs.lock() = Heirs { since, replaced };
                local.has_news.store(true, Relaxed);
                local.is_tidying.store(false, Relaxed);
            });
        } else {
            let crowded_out = self.crowded_out(spare_bytes.unwrap_or(0), |task| worker.has_role_in(task));
            let superseded = self.superseded(record.progress.checkpoint);
            let is_needed = |id: &SnapshotId| {
                self.heirs.lock().ids_of(*id).iter().any(|id| worker.needs_local_copy(id.instance, id.tick, id.task))
            };
            let is_unneeded = |id: &SnapshotId| {
                !(is_needed(id) || is_before(since, id) && !has_own_checkpoint)
                    || (spare_bytes.is_none() && id.tick < record.progress.checkpoint)
                    || crowded_out.contains(&id.task)
                    || superseded.contains(id)
            };
            let unneeded =
                self.kept.with(|kept| Vec::from_iter(kept.extract_if(.., |id, _| is_unneeded(id)).map(|(_, it)| it.0)));
            self.has_news.fetch_or(!unneeded.is_empty(), Relaxed);
            let local = self.clone();
            bulk.hand_off(move || local.tidy(unneeded));
        }
        if record.has_cut()
            && let Some(last) = self.checked_at.replace(None)
        {
            let (local, slack) = (self.clone(), pool.slack().clone());
            bulk.hand_off(move || slack.run(Chore::Compaction, || local.check_in_use(last)));
        }
    }

    /// The copies from before `checkpoint` that lack files and have a successor. The protocol hears only of whole copies, so it
    /// would take each of a thin standby's for the latest. Those would then keep their checkpoints from being pruned.
    fn superseded(&self, checkpoint: Tick) -> Vec<SnapshotId> {
        let kept = self.kept.get();
        let has_successor = |id: &SnapshotId| {
            kept.keys().any(|it| (it.instance, it.task) == (id.instance, id.task) && it.tick > id.tick)
        };
        let older = kept.values().filter(|(copy, was_whole)| !was_whole && copy.id.tick < checkpoint);
        let partial = older.filter(|(copy, _)| !copy.snapshot.view().has_all_files());
        partial.map(|(copy, _)| copy.id).filter(has_successor).collect()
    }

    /// The tasks whose copies must go, so that restores have room for their downloads. In a rollback, a worker still has its
    /// former standbys' files. Those only spare a copy later, whereas the whole job waits for a restore.
    fn crowded_out(&self, spare_bytes: u64, has_role: impl Fn(TaskId) -> bool) -> Vec<TaskId> {
        let kept = self.kept.get();
        let restoring =
            kept.values().filter(|(copy, is_whole)| !is_whole && copy.is_primarys && has_role(copy.id.task));
        let coming = restoring.flat_map(|(copy, _)| copy.snapshot.view().missing());
        let lacks_room = coming.map(|file| file.info().size_bytes).sum::<u64>() > spare_bytes;
        kept.keys().map(|id| id.task).filter(|task| lacks_room && !has_role(*task)).collect()
    }

    fn tidy(&self, unneeded: Vec<LocalCopy>) {
        unneeded.into_iter().for_each(LocalCopy::discard);
        self.folder.remove_released().unwrap_or_else(|error| die(Error::from(error)));
        if self.is_marked.load(Relaxed) {
            let found = self.found.lock().clone();
            if !found.into_iter().any(|name| self.folder.path_of(name).exists()) {
                self.is_marked.store(fs::remove_file(self.dir.join(MARKER)).is_err(), Relaxed);
            }
        }
        self.is_tidying.store(false, Relaxed);
    }

    fn check_in_use(&self, last: Instant) {
        let began = Instant::now();
        for file in std::iter::from_fn(|| self.to_check.lock().pop()) {
            tarn_state::pace();
            check(&file).unwrap_or_else(|error| die(error));
            self.unchecked.fetch_sub(1, Relaxed);
        }
        let files = Vec::from_iter(self.kept.get().values().flat_map(|(copy, _)| copy.snapshot.view().segments()));
        let is_due = || rand::random::<f64>() < (began - last).div_duration_f64(CHECK_INTERVAL);
        for file in files.iter().filter(|file| is_due() && file.is_here()) {
            tarn_state::pace();
            self.discard_damaged(std::slice::from_ref(file));
        }
        self.checked_at.replace(Some(began));
    }
}

/// Removes a file that fails.
fn check(file: &Segment) -> Result<()> {
    Ok(file.check().inspect_err(|_| drop(file.discard()))?)
}

fn paths_in(dir: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path())
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use tarn_state::Pool;

    fn snapshot_in(folder: &Folder) -> Snapshot {
        let (mut state, mut rows) = (State::new(&Pool::new(1 << 30).unwrap(), folder), Vec::new());
        state.resolve(&[b"key"], &mut rows).unwrap();
        state.set(rows[0], 0, &[1; 1000]);
        let pending = state.snapshot();
        state.settle().unwrap();
        pending.ready().now_or_never().unwrap().unwrap()
    }

    /// A restore opens the stored list in the worker's folder, keeps it, and downloads whatever is then missing.
    #[test]
    fn a_copy_that_another_history_left_is_not_taken_for_the_checkpoint_of_the_same_tick() {
        let (dir, id) = (tempfile::tempdir().unwrap(), SnapshotId::default());
        // They stand for a process that was killed, and so released nothing.
        let former = LocalCopies::find(dir.path().join("worker"), |_| None);
        let left = snapshot_in(&former.folder);
        former.keep_durably(id, true, &left);

        let local = LocalCopies::find(dir.path().join("worker"), |_| None);
        let is_here = |stored: &Snapshot| {
            let snapshot = Snapshot::open(&local.folder, &stored.list()).unwrap();
            local.keep(id, true, &snapshot);
            assert_eq!(local.all_of(id.task).pop().unwrap().list(), stored.list());
            (snapshot.view().missing().is_empty(), !local.whole().is_empty())
        };
        assert_eq!(is_here(&left), (true, true));
        assert_eq!(is_here(&snapshot_in(&Folder::new(dir.path().join("store")))), (false, false));
    }

    #[test]
    fn a_copy_that_lacks_files_goes_once_it_has_a_successor_and_no_rollback_can_want_it() {
        let dir = tempfile::tempdir().unwrap();
        let (local, store) =
            (LocalCopies::find(dir.path().join("worker"), |_| None), Folder::new(dir.path().join("store")));
        let ticks = [0, 1, 2, 3, 4].map(|span| Tick { span, ..Tick::ZERO });
        let id = |place: usize| SnapshotId { tick: ticks[place], ..SnapshotId::default() };
        local.keep(id(0), false, &snapshot_in(&local.folder));
        for place in 1..4 {
            local.keep(id(place), false, &Snapshot::open(&local.folder, &snapshot_in(&store).list()).unwrap());
        }
        assert_eq!(local.superseded(ticks[2]), [id(1)]);
        assert_eq!(local.superseded(ticks[4]), [id(1), id(2)]);
    }

    #[test]
    fn a_former_standbys_files_give_way_only_to_a_restore_that_lacks_room() {
        let dir = tempfile::tempdir().unwrap();
        let (local, [own, former, lost]) =
            (LocalCopies::find(dir.path().join("worker"), |_| None), [0, 1, 2].map(TaskId));
        let id = |task| SnapshotId { task, ..SnapshotId::default() };
        local.keep(id(own), true, &snapshot_in(&local.folder));
        local.keep(id(former), false, &snapshot_in(&local.folder));
        let crowded_out = |spare_bytes| local.crowded_out(spare_bytes, |task| task != former);
        assert_eq!(crowded_out(0), []);

        let stored = snapshot_in(&Folder::new(dir.path().join("store")));
        local.keep(id(lost), true, &Snapshot::open(&local.folder, &stored.list()).unwrap());
        assert_eq!(crowded_out(stored.size_bytes()), []);
        assert_eq!(crowded_out(stored.size_bytes() - 1), [former]);
    }
}
