//! Rule 9: the states of the latest checkpoints that are on this worker's disk, so that a rollback need not download them.
//!
//! Reading gigabytes to check them would take longer than the rest of a rollback. So a copy that an earlier process left is
//! opened at once, under the guard of RocksDB's own checksums, and read through in the background. Damage that either
//! finds ends the process, as any failure of its disk does. It leaves a marker, which tells the next process to check each
//! copy before it opens it. So damage costs one more failure, and never a series of them.
//!
//! A block may also have been bad before its file's checksum was taken, and then every copy and download has it. So any bad
//! block leaves the marker, and the next process reads every row of such a copy, or of a download, before it opens that.

use crate::threads::{self, die};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use tarn_protocol::message::LocalCopies;
use tarn_protocol::{Assignment, TaskId, Tick, Worker};
use tarn_state::{CheckpointId, Error, LocalCheckpoint, Pool, Result, Snapshot, State};
use tokio::runtime::Handle;

pub(crate) const FOLDER: &str = "local-checkpoints";
/// Inside that one, with a folder for each checkpoint.
const DOWNLOADS: &str = "downloads";
/// Beside that, while the copies that were there when it was made are suspect.
const MARKER: &str = "suspect";

#[derive(Default)]
pub(crate) struct LocalCheckpoints {
    dir: PathBuf,
    kept: Mutex<BTreeMap<CheckpointId, Kept>>,
    has_news: AtomicBool,
    /// Those that have been opened and have yet to be read through.
    to_check: Mutex<Vec<Arc<LocalCheckpoint>>>,
    /// How many those are, with the ones that are being read.
    unchecked: AtomicUsize,
    /// Whether an earlier process's marker is still there.
    is_marked: AtomicBool,
    /// Whether it was there at first.
    was_marked: bool,
    /// Held by the one that is being read.
    checking: Mutex<()>,
    /// Each is held by whoever is restoring that state, so that no two download into one folder.
    turns: Mutex<BTreeMap<CheckpointId, Arc<tokio::sync::Mutex<()>>>>,
    /// The instance and checkpoint for which older downloads were last removed.
    tidied_for: Mutex<Option<(u64, Tick)>>,
}

#[derive(Clone)]
pub(crate) struct Kept {
    pub copy: Arc<LocalCheckpoint>,
    trust: Trust,
}

#[derive(Clone, Copy, PartialEq)]
enum Trust {
    /// This process has made or checked it, so it is as sound as the states that it runs on.
    Own,
    /// An earlier process left it.
    Found,
    /// And a process has failed while it was using such a copy unchecked, or at a bad block.
    Suspect,
}

/// What a task's state as of a checkpoint is called in the history that `assignment` is of.
pub(crate) fn id_in(assignment: &Assignment, tick: Tick, task: TaskId) -> CheckpointId {
    CheckpointId { instance: assignment.instance, tick, task, leader: assignment.leader_in(tick.epoch) }
}

impl LocalCheckpoints {
    /// Takes on the copies in `dir`, and removes whatever is not a whole one.
    pub fn find(dir: PathBuf) -> LocalCheckpoints {
        let is_marked = dir.join(MARKER).exists();
        let local =
            LocalCheckpoints { dir, is_marked: is_marked.into(), was_marked: is_marked, ..LocalCheckpoints::default() };
        let paths = fs::read_dir(&local.dir).into_iter().flatten().flatten().map(|entry| entry.path());
        for path in paths.filter(|path| path.is_dir() && !path.ends_with(DOWNLOADS)) {
            match LocalCheckpoint::find(path.clone()) {
                Ok(copy) => drop(local.add(copy, if is_marked { Trust::Suspect } else { Trust::Found })),
                Err(_) => drop(threads::spawn("remove", move || fs::remove_dir_all(path))),
            }
        }
        local
    }

    /// For a process that is failing, perhaps because of a copy that it has not checked. Blocks.
    pub fn warn_successor(&self, reason: &str) {
        if self.unchecked.load(Relaxed) > 0 || Error::tells_of_bad_block(reason) {
            let _ = File::create(self.dir.join(MARKER)).and_then(|_| File::open(&self.dir)?.sync_all());
        }
    }

    fn add(&self, copy: LocalCheckpoint, trust: Trust) -> Kept {
        let kept = Kept { copy: Arc::new(copy), trust };
        let replaced = self.kept.lock().insert(kept.copy.id(), kept.clone());
        replaced.into_iter().for_each(|old| old.copy.discard());
        self.has_news.store(true, Relaxed);
        kept
    }

    pub fn get(&self, id: CheckpointId) -> Option<Kept> {
        self.kept.lock().get(&id).cloned()
    }

    /// Blocks.
    pub fn keep(&self, id: CheckpointId, is_primarys: bool, snapshot: &Snapshot) -> Result<()> {
        LocalCheckpoint::of_snapshot(&self.dir, id, is_primarys, snapshot).map(|copy| drop(self.add(copy, Trust::Own)))
    }

    pub async fn await_turn(&self, id: CheckpointId) -> tokio::sync::OwnedMutexGuard<()> {
        let turn = self.turns.lock().entry(id).or_default().clone();
        turn.lock_owned().await
    }

    /// Any later attempt, by this process or another, finds here what has been downloaded so far.
    pub fn download_dir(&self, id: CheckpointId) -> PathBuf {
        self.downloads_of(id.instance, id.tick).join(format!("task-{}", id.task))
    }

    fn downloads_of(&self, instance: u64, checkpoint: Tick) -> PathBuf {
        self.dir.join(DOWNLOADS).join(format!("{instance:016x}-{}-{}", checkpoint.epoch, checkpoint.span))
    }

    /// Keeps a download that has finished. Blocks.
    pub fn keep_download(&self, id: CheckpointId) -> Result<Kept> {
        let trust = if self.was_marked { Trust::Suspect } else { Trust::Own };
        LocalCheckpoint::of_download(&self.dir, id, &self.download_dir(id)).map(|copy| self.add(copy, trust))
    }

    /// A copy that cannot be opened is discarded. Blocks.
    pub fn open(&self, Kept { copy, trust }: Kept, pool: &Pool, dir: PathBuf) -> Result<State> {
        let checked =
            if trust == Trust::Suspect { copy.check(pool).and_then(|()| copy.check_rows(pool)) } else { Ok(()) };
        // A task's copies share most of their files, and so their damage.
        let discard = |_: &Error| self.discard(|id| id.task == copy.id().task);
        let state = checked.and_then(|()| copy.open(pool, dir)).inspect_err(discard)?;
        if trust == Trust::Found {
            self.unchecked.fetch_add(1, Relaxed);
            self.to_check.lock().push(copy);
        } else {
            self.trust(copy.id());
        }
        Ok(state)
    }

    fn trust(&self, id: CheckpointId) {
        self.kept.lock().entry(id).and_modify(|kept| kept.trust = Trust::Own);
    }

    /// Blocks.
    pub fn discard(&self, is_unwanted: impl Fn(&CheckpointId) -> bool) {
        self.take(is_unwanted).iter().for_each(|kept| kept.copy.discard());
    }

    fn take(&self, is_unwanted: impl Fn(&CheckpointId) -> bool) -> Vec<Kept> {
        let taken = Vec::from_iter(self.kept.lock().extract_if(.., |id, _| is_unwanted(id)).map(|(_, kept)| kept));
        self.has_news.fetch_or(!taken.is_empty(), Relaxed);
        taken
    }

    /// All that it has, if that has changed since the last call.
    pub fn take_news(&self) -> Option<Vec<LocalCopies>> {
        let kept = Vec::from_iter(self.has_news.swap(false, Relaxed).then(|| self.kept.lock())?.clone());
        let checkpoints =
            kept.chunk_by(|(one, _), (other, _)| (one.instance, one.tick) == (other.instance, other.tick));
        let describe = |copies: &[(CheckpointId, Kept)]| LocalCopies {
            instance: copies[0].0.instance,
            checkpoint: copies[0].0.tick,
            tasks: copies.iter().map(|(id, kept)| (id.task, kept.copy.is_primarys())).collect(),
        };
        Some(checkpoints.map(describe).collect())
    }

    /// Has `bulk` remove what is no longer needed, and check what is in use once no rollback is waiting for the disk.
    pub fn review(self: &Arc<Self>, worker: &Worker, pool: &Pool, bulk: &Handle) {
        let record = worker.record();
        let is_foreign = |id: &CheckpointId| {
            id.tick.epoch <= record.assignment.epoch && id.leader != record.assignment.leader_in(id.tick.epoch)
        };
        let unneeded = self.take(|id| is_foreign(id) || !worker.needs_local_copy(id.instance, id.tick, id.task));
        if !unneeded.is_empty() {
            bulk.spawn_blocking(move || unneeded.into_iter().for_each(|kept| kept.copy.discard()));
        }
        let are_cleared = self.kept.lock().values().all(|kept| kept.trust != Trust::Suspect);
        if are_cleared && self.is_marked.swap(false, Relaxed) {
            let marker = self.dir.join(MARKER);
            bulk.spawn_blocking(move || fs::remove_file(marker));
        }
        let last = (record.assignment.instance, record.progress.checkpoint);
        if record.version > 0 && self.tidied_for.lock().replace(last) != Some(last) {
            self.turns.lock().retain(|_, turn| Arc::strong_count(turn) > 1);
            let (downloads, wanted) = (self.dir.join(DOWNLOADS), self.downloads_of(last.0, last.1));
            bulk.spawn_blocking(move || {
                let paths = fs::read_dir(downloads).into_iter().flatten().flatten().map(|entry| entry.path());
                paths.filter(|path| *path != wanted).for_each(|path| drop(fs::remove_dir_all(path)));
            });
        }
        for copy in self.to_check.lock().extract_if(.., |_| record.has_cut()) {
            let (local, pool) = (self.clone(), pool.clone());
            bulk.spawn_blocking(move || local.check_in_use(&copy, &pool));
        }
    }

    fn check_in_use(&self, copy: &LocalCheckpoint, pool: &Pool) {
        let _turn = self.checking.lock();
        copy.check(pool).unwrap_or_else(|error| die(error));
        self.trust(copy.id());
        self.unchecked.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use tarn_protocol::{Claim, CoordinatorId, Epoch};

    #[test]
    fn a_copy_that_another_history_left_is_not_taken_for_the_checkpoint_of_the_same_tick() {
        let (dir, pool) = (tempfile::tempdir().unwrap(), Pool::new(16 << 20).unwrap());
        let (tick, task) = (Tick { epoch: Epoch(7), span: 9, beat: 0 }, TaskId(0));
        let after = |leader| Assignment {
            epoch: Epoch(8),
            former_leaders: vec![Claim {
                leader: CoordinatorId(leader),
                version: 20,
                epoch: tick.epoch,
                ..Claim::default()
            }],
            ..Assignment::default()
        };
        let mut state = State::create(&pool, dir.path().join("task"));
        let mut pending = Box::pin(state.snapshot().ready());
        let snapshot = loop {
            state.maintain().unwrap();
            if let Some(snapshot) = pending.as_mut().now_or_never() {
                break snapshot.unwrap();
            }
        };
        let folder = dir.path().join(FOLDER);
        let then = Assignment { epoch: tick.epoch, leader: CoordinatorId(1), ..Assignment::default() };
        LocalCheckpoints::find(folder.clone()).keep(id_in(&then, tick, task), true, &snapshot).unwrap();

        let local = LocalCheckpoints::find(folder);
        assert!(local.get(id_in(&after(1), tick, task)).is_some());
        assert!(local.get(id_in(&after(2), tick, task)).is_none());
    }
}
