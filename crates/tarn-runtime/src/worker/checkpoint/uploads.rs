//! A worker's uploads for a checkpoint, which outlive the primaries that began them.

use super::leftovers::Leftovers;
use crate::threads::{BackgroundTask, die};
use std::collections::BTreeMap;
use tarn_protocol::{TaskId, Tick};
use tarn_state::State;
use tokio::sync::oneshot;

#[derive(Default)]
pub(crate) struct Uploads {
    errands: BTreeMap<TaskId, BackgroundTask>,
    /// For those that wait to hear which checkpoint they follow.
    bases: BTreeMap<TaskId, oneshot::Sender<Tick>>,
    /// Those that only keep a standby's snapshot as a local copy.
    keeping: Vec<(TaskId, BackgroundTask)>,
    /// States that have no role left, but have yet to write the snapshot that one of those errands waits for.
    writing: Vec<(TaskId, State)>,
}

impl Uploads {
    pub fn start(&mut self, task: TaskId, upload: BackgroundTask, base: oneshot::Sender<Tick>) {
        self.errands.insert(task, upload);
        self.bases.insert(task, base);
    }

    pub fn name_base(&mut self, task: TaskId, base: Tick) {
        self.bases.remove(&task).into_iter().for_each(|upload| _ = upload.send(base));
    }

    pub fn start_keeping(&mut self, task: TaskId, background: BackgroundTask) {
        self.keeping.retain(|(_, background)| !background.is_finished());
        self.keeping.push((task, background));
    }

    /// Whether a standby's local copy is still being written.
    pub fn is_keeping(&self) -> bool {
        self.keeping.iter().any(|(_, background)| !background.is_finished())
    }

    pub fn cancel(&mut self, task: TaskId) {
        self.errands.remove(&task);
        self.bases.remove(&task);
    }

    /// Leaves a state's files to `leftovers`, as soon as no upload needs the state itself.
    pub fn let_go(&mut self, leftovers: &Leftovers, task: TaskId, state: State) {
        let keeping = self.keeping.iter().filter(|(own, _)| *own == task).map(|(_, background)| background);
        match keeping.chain(self.errands.get(&task)).any(|background| !background.is_finished()) && state.is_writing() {
            true => self.writing.push((task, state)),
            false => leftovers.keep(task, state),
        }
    }

    /// A slice of that writing. Returns whether there is more to do at once.
    pub fn maintain(&mut self, leftovers: &Leftovers) -> bool {
        let mut has_more = false;
        for (task, mut state) in std::mem::take(&mut self.writing) {
            has_more |= state.maintain().unwrap_or_else(|error| die(error));
            self.let_go(leftovers, task, state);
        }
        has_more
    }
}
