//! Removing what no checkpoint that may still be restored can need. The parent module says why that is safe.

use super::layout::{Contents, FILES, PARTS, parse_name};
use super::{Checkpoints, blocking, unavailable};
use crate::error::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path as ObjectPath;
use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::path::Path;
use tarn_protocol::{TaskId, Tick};

const PART_READS_MAX: usize = 32;

impl Checkpoints {
    /// Removes the checkpoints before `keep_from`, which must be, or have been, a complete checkpoint. It is safe
    /// beside any upload and any other pruning, however late it is called.
    pub async fn prune(&self, keep_from: Tick) -> Result<()> {
        self.prune_to_tasks(keep_from, u32::MAX).await
    }

    /// The same, given how many `tasks` that checkpoint has. Files of others are from before the job was scaled down.
    pub async fn prune_to_tasks(&self, keep_from: Tick, tasks: u32) -> Result<()> {
        // Parts go first, so that a part that exists has its files.
        let old_parts = self.list_before(PARTS, keep_from).await?;
        self.delete(old_parts.into_values().flatten().collect()).await?;

        let mut old_files = self.list_before(FILES, keep_from).await?;
        self.delete(old_files.split_off(&TaskId(tasks)).into_values().flatten().collect()).await?;
        let checks: Vec<_> = old_files.into_iter().map(|(task, files)| self.unused(task, keep_from, files)).collect();
        self.delete(stream::iter(checks).buffer_unordered(PART_READS_MAX).try_concat().await?).await?;

        let Some(folder) = self.folder.clone() else { return Ok(()) };
        blocking(move || {
            remove_staged(&folder.join(PARTS), keep_from);
            remove_staged(&folder.join(FILES), keep_from);
            Ok(())
        })
        .await
    }

    async fn list_before(&self, kind: &str, keep_from: Tick) -> Result<BTreeMap<TaskId, Vec<ObjectPath>>> {
        let mut by_task = BTreeMap::<_, Vec<_>>::new();
        let mut objects = self.store.list(Some(&self.root.clone().join(kind)));
        while let Some(object) = objects.try_next().await.map_err(unavailable)? {
            if let Some((tick, task)) = object.location.filename().and_then(parse_name)
                && tick < keep_from
            {
                by_task.entry(task).or_default().push(object.location);
            }
        }
        Ok(by_task)
    }

    /// Those of a task's `files` that its part of checkpoint `tick` does not use.
    async fn unused(&self, task: TaskId, tick: Tick, mut files: Vec<ObjectPath>) -> Result<Vec<ObjectPath>> {
        let part = match self.read_part(task, tick).await {
            Ok(part) => part,
            // A later pruning has removed the part, or it is damaged. Either way nothing is proven unused.
            Err(Error::Checkpoint { .. }) => return Ok(Vec::new()),
            Err(error) => return Err(error),
        };
        let objects = part.files.iter().filter_map(|(_, contents)| match contents {
            Contents::Object(name) => Some(self.file_path(name)),
            Contents::Inline(_) => None,
        });
        let used: HashSet<_> = objects.collect();
        files.retain(|file| !used.contains(file));
        Ok(files)
    }

    async fn delete(&self, objects: Vec<ObjectPath>) -> Result<()> {
        let mut results = self.store.delete_stream(stream::iter(objects).map(Ok).boxed());
        while let Some(result) = results.next().await {
            match result {
                Ok(_) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(unavailable(error)),
            }
        }
        Ok(())
    }
}

/// A writer that dies leaves `NAME#N` in a folder, which the store neither lists nor deletes. Failures are left for
/// the next pruning.
fn remove_staged(folder: &Path, keep_from: Tick) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.contains('#') && parse_name(&name).is_some_and(|(tick, _)| tick < keep_from) {
            let _ = fs::remove_file(entry.path());
        }
    }
}
