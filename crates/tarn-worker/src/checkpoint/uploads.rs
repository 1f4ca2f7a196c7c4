//! A worker's uploads for a checkpoint, which outlive the primaries that began them.

use crate::restore::keeper::Keeper;
use std::collections::BTreeMap;
use std::sync::Arc;
use tarn_protocol::{TaskId, Tick};
use tarn_runtime::threads::{BackgroundTask, die};
use tarn_state::{PendingSnapshot, State};
use tokio::sync::oneshot;

#[derive(Default)]
pub(crate) struct Uploads {
    errands: BTreeMap<TaskId, BackgroundTask>,
    /// Those of their primaries, since an upload may have to read files that are missing, or wait for them.
    keepers: BTreeMap<TaskId, Arc<Keeper>>,
    /// For those that wait to hear which checkpoint they follow.
    bases: BTreeMap<TaskId, oneshot::Sender<Tick>>,
    /// States that have no role left, but have yet to write the snapshot that one of those errands waits for.
    writing: Vec<(TaskId, State)>,
    /// Those of standbys, and of heirs that have not begun to upload theirs.
    pub reserves: BTreeMap<TaskId, PendingSnapshot>,
}

impl Uploads {
    pub fn start(&mut self, task: TaskId, upload: BackgroundTask, keeper: Arc<Keeper>) {
        self.errands.insert(task, upload);
        self.keepers.insert(task, keeper);
    }

    /// Gives the base of the task's upload, once that is named.
    pub fn await_base(&mut self, task: TaskId) -> oneshot::Receiver<Tick> {
        let (name_base, base) = oneshot::channel();
        self.bases.insert(task, name_base);
        base
    }

    /// The oldest checkpoint that any of them may read.
    pub fn counts_on(&self) -> Option<Tick> {
        self.keepers.values().filter_map(|keeper| keeper.counts_on()).min()
    }

    pub fn name_base(&mut self, task: TaskId, base: Tick) {
        self.bases.remove(&task).into_iter().for_each(|upload| _ = upload.send(base));
    }

    pub fn cancel(&mut self, task: TaskId) {
        self.errands.remove(&task);
        self.keepers.remove(&task);
        self.bases.remove(&task);
    }

    /// Drops a state, as soon as no upload needs it.
    pub fn let_go(&mut self, task: TaskId, state: State) {
        if self.errands.get(&task).is_some_and(|upload| !upload.is_finished()) && state.is_writing() {
            self.writing.push((task, state));
        }
    }

    /// A slice of that writing. Returns whether there is more to do at once.
    pub fn maintain(&mut self) -> bool {
        self.keepers.retain(|task, _| !self.errands[task].is_finished());
        let mut has_more = false;
        for (task, mut state) in std::mem::take(&mut self.writing) {
            has_more |= state.maintain().unwrap_or_else(|error| die(error));
            self.let_go(task, state);
        }
        has_more
    }
}
