//! Which of a job's several stores has an object.
//!
//! A task's parts and small files are in its own store. Its large files are scattered, since all its lenders would otherwise
//! fetch from one machine. Such an object's folder has the number of its store, and any other's has that of the task that wrote it.

use super::layout::{home_of, object_name, part_name, task_folder};
use super::{Checkpoints, PIECE_BYTES};
use crate::{FileInfo, Segment};
use std::sync::Arc;
use tarn_protocol::{TaskId, Tick};

/// Each store that a task uses costs it one more listing for each checkpoint.
const STORES_PER_TASK_MAX: usize = 32;

impl Checkpoints {
    /// The names for the objects of a snapshot's files, if the part of `task` at `tick` is the first to need them.
    ///
    /// The stores take turns. Lenders wait longest for the fullest, and by chance that would have twice its share.
    pub(super) fn names_for(&self, files: &[Arc<Segment>], task: TaskId, tick: Tick) -> Vec<String> {
        let count = self.all_stores.len();
        let mut turns = (0..count.min(STORES_PER_TASK_MAX)).cycle().map(|turn| (task.index() + turn) % count);
        let name_for = |file: &FileInfo| match (count > 1 && file.size_bytes > PIECE_BYTES).then(|| turns.next()) {
            Some(Some(store)) => format!("{}-{store}/{}_{}", task_folder(task), part_name(task, tick), file.name),
            _ => object_name(task, tick, file.name),
        };
        files.iter().map(|file| file.info()).map(name_for).collect()
    }

    /// The store that has an object, or a folder of them, which a part in this store names. It keeps this one's limits and patience.
    pub(super) fn holder_of(&self, name: &str) -> Checkpoints {
        let Some(other) = home_of(name, self.all_stores.len()).and_then(|place| self.all_stores.get(place)) else {
            return self.clone();
        };
        let is_patient = Arc::ptr_eq(&self.store, &self.patient_store);
        let other = if is_patient { other.patiently() } else { other.clone() };
        Checkpoints {
            store: other.store,
            patient_store: other.patient_store,
            origin: other.origin,
            root: other.root,
            folder: other.folder,
            #[cfg(feature = "s3")]
            unfinished: other.unfinished,
            ..self.clone()
        }
    }
}
