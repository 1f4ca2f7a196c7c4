//! Looking for the objects that a checkpoint names. A store may lose one, and a worker may have written to another store.
//!
//! Only names and lengths are compared. The bytes are checked by the primaries, which can send them again (`scrub.rs`).

use super::layout::{FILES, Part};
use super::{Checkpoints, LOOKS_MAX, unavailable};
use crate::error::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path as ObjectPath;
use object_store::{ObjectMeta, ObjectStoreExt};
use std::collections::HashMap;
use tarn_protocol::{TaskId, Tick};

/// Why one task cannot be downloaded from a checkpoint.
#[derive(Debug)]
pub struct Flaw {
    /// The task.
    pub task: TaskId,
    /// Whether it is the part itself that is missing or damaged, and not just a file that it names.
    pub is_in_part: bool,
    /// Names the object.
    pub error: Error,
}

impl Checkpoints {
    /// The first flaw in the part of each of these `tasks` that has one.
    pub(super) async fn flaws(&self, checkpoint: Tick, tasks: Vec<TaskId>) -> Result<Vec<Flaw>> {
        let files = self.store.list(Some(&self.root.clone().join(FILES))).map_ok(|it| (it.location, it.size));
        let sizes: &HashMap<ObjectPath, u64> = &files.try_collect().await.map_err(unavailable)?;
        let store = &self.patiently();
        let look = |task| async move {
            let (is_in_part, outcome) = match store.read_part(task, checkpoint).await {
                Ok(part) => (false, store.find_files_of(&part, sizes).await),
                Err(error) => (true, Err(error)),
            };
            match outcome {
                Err(error @ Error::Checkpoint { .. }) => Ok(Some(Flaw { task, is_in_part, error })),
                outcome => outcome.map(|()| None),
            }
        };
        let found: Vec<_> = stream::iter(tasks).map(look).buffered(LOOKS_MAX).try_collect().await?;
        Ok(found.into_iter().flatten().collect())
    }

    /// A listing may be out of date, so what `listed_sizes` lacks is asked for by name.
    async fn find_files_of(&self, part: &Part, listed_sizes: &HashMap<ObjectPath, u64>) -> Result<()> {
        let objects = part.stored_files().map(|(listed, name)| (self.file_path(name), listed.size_bytes));
        let unlisted = objects.filter(|(object, size_bytes)| listed_sizes.get(object) != Some(size_bytes));
        let looks = Vec::from_iter(unlisted.map(|(object, size)| async move { self.find(&object, size).await }));
        stream::iter(looks).buffer_unordered(LOOKS_MAX).map_ok(drop).try_collect().await
    }

    /// Fails unless `object` is there, with this length.
    pub(super) async fn find(&self, object: &ObjectPath, size_bytes: u64) -> Result<ObjectMeta> {
        match self.store.head(object).await.map_err(|error| self.unreadable(object, error))? {
            meta if meta.size == size_bytes => Ok(meta),
            meta => Err(self.damaged(object, format!("has {} bytes instead of {size_bytes}", meta.size))),
        }
    }
}
