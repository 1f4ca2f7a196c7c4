//! Checkpoints that are too much for one store.

use super::{Checkpoints, upload_memory};
use crate::error::Result;
use futures::future::{join_all, try_join_all};
use std::sync::Arc;
use tarn_protocol::{TaskId, Tick};

/// One job's checkpoints, in one store or several. A task's parts are all in the same store, so each store can be
/// pruned by itself.
#[derive(Clone, Debug)]
pub struct SpreadCheckpoints(Arc<[Checkpoints]>);

impl SpreadCheckpoints {
    /// `urls` has commas between URLs for [`Checkpoints::new`]. Their order decides where each task's parts are.
    pub fn new(urls: &str, job: &str, instance: u64) -> Result<SpreadCheckpoints> {
        urls.split(',').map(|url| Checkpoints::new(url, job, instance)).collect::<Result<_>>().map(SpreadCheckpoints)
    }

    /// Keeps the uploads to all its stores within about this much memory, or else to one piece at a time.
    pub fn with_upload_memory(self, size_bytes: u64) -> SpreadCheckpoints {
        let shared = upload_memory(size_bytes);
        let limit = |store: &Checkpoints| Checkpoints { upload_memory: shared.clone(), ..store.clone() };
        SpreadCheckpoints(self.0.iter().map(limit).collect())
    }

    /// The store of a task's parts.
    pub fn of(&self, task: TaskId) -> &Checkpoints {
        &self.0[task.0 as usize % self.0.len()]
    }

    /// Writes a marker to each store, for [`SpreadCheckpoints::has_markers`] to find.
    pub async fn write_markers(&self) -> Result<()> {
        try_join_all(self.markers().map(|(store, name)| async move { store.write_marker(&name).await })).await.map(drop)
    }

    /// Whether these are the stores that got the markers, in the same order.
    pub async fn has_markers(&self) -> Result<bool> {
        let found = try_join_all(self.markers().map(|(store, name)| async move { store.has_marker(&name).await }));
        Ok(!found.await?.contains(&false))
    }

    fn markers(&self) -> impl Iterator<Item = (&Checkpoints, String)> {
        self.0.iter().zip((1..).map(|place| format!("marker-{place}-of-{}", self.0.len())))
    }

    /// Prunes every store, even if one of them fails. `tasks` is how many that checkpoint has. See
    /// [`Checkpoints::prune`].
    pub async fn prune(&self, keep_from: Tick, tasks: u32) -> Result<()> {
        let prunings = self.0.iter().zip(0..).map(|(store, first)| async move {
            store.prune(keep_from, &Vec::from_iter((first..tasks).step_by(self.0.len()).map(TaskId))).await
        });
        join_all(prunings).await.into_iter().collect()
    }
}
