//! Which tasks have a use for the local copies that a stopped job has left.
//!
//! Those go by that job's numbers, and the tasks that replace its own may have others. After a doubling there are two for each.
//! The leader places primaries by the former numbers. Standbys are seated later, by what each worker offers under the new ones.

use tarn_protocol::{Epoch, TaskId, Tick};
use tarn_state::SnapshotId;

#[derive(Default)]
pub(super) struct Heirs {
    /// The job's instance, and the epoch in which it was reshaped.
    pub since: (u64, Epoch),
    /// For each task, the one that it has replaced.
    pub replaced: Vec<Option<TaskId>>,
}

/// For a copy that a task has from a forebear. It is earlier than any of the task's own.
pub(super) fn first_id_since((instance, reshaped): (u64, Epoch), task: TaskId) -> SnapshotId {
    SnapshotId { instance, tick: Tick { epoch: reshaped, ..Tick::ZERO }, task }
}

pub(super) fn is_before((instance, reshaped): (u64, Epoch), id: &SnapshotId) -> bool {
    id.instance == instance && id.tick.epoch < reshaped
}

impl Heirs {
    /// What a copy counts as.
    pub fn ids_of(&self, id: SnapshotId) -> Vec<SnapshotId> {
        let tasks = || (0..).map(TaskId).zip(&self.replaced);
        if !is_before(self.since, &id) || tasks().all(|(task, forebear)| *forebear == Some(task)) {
            return vec![id];
        }
        let heirs = tasks().filter(|(_, forebear)| **forebear == Some(id.task));
        heirs.map(|(task, _)| first_id_since(self.since, task)).collect()
    }
}

#[test]
fn a_former_tasks_copy_counts_for_both_its_heirs_and_a_later_one_only_for_its_own_task() {
    let id = |epoch, task| first_id_since((7, Epoch(epoch)), TaskId(task));
    let heirs = |replaced: &[u32]| Heirs {
        since: (7, Epoch(2)),
        replaced: replaced.iter().map(|it| Some(TaskId(*it))).collect(),
    };
    assert_eq!(heirs(&[0, 0, 1, 1]).ids_of(id(1, 1)), [id(2, 2), id(2, 3)]);
    assert_eq!(heirs(&[0, 0, 1, 1]).ids_of(id(3, 1)), [id(3, 1)]);
    assert_eq!(heirs(&[0, 2]).ids_of(id(1, 1)), []);
    assert_eq!(heirs(&[0, 1]).ids_of(id(1, 1)), [id(1, 1)]);
}
