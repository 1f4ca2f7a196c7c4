//! Which of a job's several stores has an object.
//!
//! A task's parts and small files are in its own store. Its large files are scattered, since all its lenders would otherwise
//! fetch from one machine. Such an object's folder has the number of its store, and any other's has that of the task that wrote it.

use super::layout::{home_of, object_name, part_name, task_folder};
use super::{Checkpoints, PIECE_BYTES};
use crate::FileInfo;
use std::sync::Arc;
use tarn_protocol::{TaskId, Tick};

/// Each store that a task uses costs it one more listing for each checkpoint.
const STORES_PER_TASK_MAX: usize = 32;

impl Checkpoints {
    /// The name for a file's object, if the part of `task` at `tick` is the first to need it.
    pub(super) fn name_for(&self, file: &FileInfo, task: TaskId, tick: Tick) -> String {
        let count = self.all_stores.len();
        if count < 2 || file.size_bytes <= PIECE_BYTES {
            return object_name(task, tick, file.name);
        }
        let store = (task.index() + file.checksum as usize % count.min(STORES_PER_TASK_MAX)) % count;
        format!("{}-{store}/{}_{}", task_folder(task), part_name(task, tick), file.name)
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
