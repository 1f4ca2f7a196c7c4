//! Removing what no checkpoint that may still be restored can need. The parent module says why that is safe.

use super::layout::{FILES, PARTS, parse_name};
use super::{Checkpoints, blocking, unavailable};
use crate::error::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path as ObjectPath;
use std::collections::HashSet;
use std::fs;
use std::path::Path;
use tarn_protocol::{TaskId, Tick};

const PART_READS_MAX: usize = 32;

impl Checkpoints {
    /// Removes the checkpoints before `keep_from`, which must be, or have been, a complete checkpoint. `tasks` are all
    /// whose parts of it are in this store. It is safe beside any upload and any other pruning, however late it is called.
    pub async fn prune(&self, keep_from: Tick, tasks: &[TaskId]) -> Result<()> {
        // Parts go first, so that a part that exists has its files.
        self.remove_unused(PARTS, keep_from, self.list_before(PARTS, keep_from).await?, HashSet::new()).await?;

        let old_files = self.list_before(FILES, keep_from).await?;
        if old_files.is_empty() && self.folder.is_none() {
            return Ok(());
        }
        match self.objects_of(keep_from, tasks).await {
            Ok(used) => self.remove_unused(FILES, keep_from, old_files, used).await,
            // A later pruning has removed a part, or it is damaged. Either way nothing is proven unused.
            Err(Error::Checkpoint { .. }) => Ok(()),
            Err(error) => Err(error),
        }
    }

    async fn list_before(&self, kind: &str, keep_from: Tick) -> Result<Vec<ObjectPath>> {
        let objects = self.store.list(Some(&self.root.clone().join(kind))).map_ok(|object| object.location);
        let mut objects: Vec<_> = objects.try_collect().await.map_err(unavailable)?;
        objects.retain(|object| object.filename().is_some_and(|name| is_before(name, keep_from)));
        Ok(objects)
    }

    /// All that a checkpoint names. After an upgrade, one task's part may name what was stored for another.
    async fn objects_of(&self, checkpoint: Tick, tasks: &[TaskId]) -> Result<HashSet<String>> {
        let reads: Vec<_> = tasks.iter().map(|task| self.read_part(*task, checkpoint)).collect();
        let parts = stream::iter(reads).buffer_unordered(PART_READS_MAX);
        parts.map_ok(|part| part.objects().cloned().collect()).try_concat().await
    }

    async fn remove_unused(
        &self,
        kind: &'static str,
        keep_from: Tick,
        mut old: Vec<ObjectPath>,
        used: HashSet<String>,
    ) -> Result<()> {
        old.retain(|object| object.filename().is_some_and(|name| !used.contains(name)));
        self.delete(old).await?;
        let Some(folder) = self.folder.clone() else { return Ok(()) };
        blocking(move || {
            remove_staged(&folder.join(kind), |name| is_before(name, keep_from) && !used.contains(name));
            Ok(())
        })
        .await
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

fn is_before(name: &str, checkpoint: Tick) -> bool {
    parse_name(name).is_some_and(|(tick, _)| tick < checkpoint)
}

/// A writer that dies leaves `NAME#N` in a folder, which the store neither lists nor deletes. Failures are left for
/// the next pruning.
fn remove_staged(folder: &Path, is_unused: impl Fn(&str) -> bool) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.split_once('#').is_some_and(|(name, _)| is_unused(name)) {
            let _ = fs::remove_file(entry.path());
        }
    }
}
