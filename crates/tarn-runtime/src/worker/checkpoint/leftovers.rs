//! The files of large states that this worker no longer holds, or that an earlier process held in its folder.
//!
//! They are not believed (rule 11). They only spare a new standby the rows that turn out to be the same as its primary's.

use crate::threads;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tarn_protocol::TaskId;
use tarn_state::State;

/// How long one is kept once the job has no use for it, and how long at most.
const KEPT_UNNEEDED: Duration = Duration::from_secs(5);
const KEPT_MAX: Duration = Duration::from_secs(600);
/// A state's files are left only once RocksDB has closed.
const CLOSING_MAX: Duration = Duration::from_secs(10);

pub(crate) struct Leftovers {
    dir: PathBuf,
    kept: Mutex<BTreeMap<TaskId, Leftover>>,
}

/// Removed when it is dropped, unless a state has taken it over.
pub(crate) struct Leftover {
    path: PathBuf,
    since: Instant,
}

impl Leftovers {
    pub fn new(dir: PathBuf) -> Leftovers {
        Leftovers { dir, kept: Mutex::default() }
    }

    fn add(&self, task: TaskId, move_to: impl FnOnce(PathBuf) -> bool) {
        let path = self.dir.join(format!("task-{task}-left-{:016x}", rand::random::<u64>()));
        if move_to(path.clone()) {
            self.kept.lock().insert(task, Leftover { path, since: Instant::now() });
        }
    }

    /// Takes what may be of use out of an earlier process's folder.
    pub fn salvage(&self, earlier: &Path) {
        for path in fs::read_dir(earlier).into_iter().flatten().flatten().map(|entry| entry.path()) {
            if let Some(task) = task_of(&path).filter(|_| State::is_leftover(&path)) {
                self.add(task, |to| fs::rename(&path, to).is_ok());
            }
        }
    }

    pub fn keep(&self, task: TaskId, state: State) {
        self.add(task, |to| state.leave(to));
    }

    pub fn take(&self, task: TaskId) -> Option<Leftover> {
        self.kept.lock().remove(&task)
    }

    /// Drops those that have had their time, and gives the tasks of the rest.
    pub fn review(&self, may_be_needed: bool) -> Vec<TaskId> {
        let mut kept = self.kept.lock();
        kept.retain(|_, leftover| leftover.since.elapsed() < if may_be_needed { KEPT_MAX } else { KEPT_UNNEEDED });
        kept.keys().copied().collect()
    }
}

fn task_of(path: &Path) -> Option<TaskId> {
    let (number, _) = path.file_name()?.to_str()?.strip_prefix("task-")?.split_once('-')?;
    number.parse().ok().map(TaskId)
}

impl Leftover {
    /// Where its files are. Blocks until they have got there.
    pub fn await_path(&self) -> PathBuf {
        await_files(&self.path, self.since);
        self.path.clone()
    }
}

fn await_files(path: &Path, since: Instant) {
    while !path.exists() && since.elapsed() < CLOSING_MAX {
        std::thread::sleep(Duration::from_millis(10));
    }
}

impl Drop for Leftover {
    fn drop(&mut self) {
        let (path, since) = (std::mem::take(&mut self.path), self.since);
        let _ = threads::spawn("remove", move || {
            await_files(&path, since);
            let _ = fs::remove_dir_all(path);
        });
    }
}
