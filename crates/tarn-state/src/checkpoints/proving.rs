//! No part is stored unless its snapshot has been proved to open. Its checkpoint is about to be the only one.

use super::base::Base;
use super::{Checkpoints, Scrub, blocking};
use crate::error::{Error, Result};
use crate::{Chore, List, Pool, Snapshot, pace};
use bytes::Bytes;
use std::collections::HashSet;

/// The patches that one proof has in hand take this fraction of its pool's budget, or of this much if it has no pool.
const MEMORY_DIVISOR: usize = 32;
const MEMORY_BYTES: usize = 1 << 30;

impl std::fmt::Debug for Pool {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Pool").field(&self.budget_bytes()).finish()
    }
}

impl Checkpoints {
    /// Gives the snapshot's list as a part has it. The files that the `base` has, or that this primary has proved since, are
    /// taken as proved, since they lie on the same rows now as they did then.
    pub(super) async fn prove(&self, snapshot: &Snapshot, base: &Base, scrub: &Scrub) -> Result<Bytes> {
        let encoded = Bytes::from(postcard::to_stdvec(&snapshot.list()).expect("plain data encodes into memory"));
        let list: List = postcard::from_bytes(&encoded).map_err(|error| Error::Unsound(error.to_string()))?;
        let files = HashSet::from_iter(list.files().iter().map(|file| file.name));
        let (folder, proved) = (snapshot.folder().clone(), &base.files | &*scrub.proved.lock());
        let memory_bytes = self.pool.as_ref().map_or(MEMORY_BYTES, Pool::budget_bytes) / MEMORY_DIVISOR;
        // The view is opened as a restore would open it. The snapshot keeps its files meanwhile.
        let held = snapshot.clone();
        let proof = move || {
            let (view, _held) = (folder.view(&list)?, held);
            Ok(view.prove(|file| proved.contains(&file), memory_bytes, &pace)?)
        };
        match &self.pool {
            None => blocking(proof).await?,
            // It shares locks and readers with steps, so it is paced, as a merge is, and not given a low priority.
            Some(pool) => {
                let ((reply, outcome), slack) = (tokio::sync::oneshot::channel(), self.slack.clone());
                pool.merge_in_background(move || _ = reply.send(slack.run(Chore::Checkpoint, proof)));
                outcome.await.unwrap_or(Err(Error::Abandoned))?
            }
        }
        *scrub.proved.lock() = files;
        Ok(encoded)
    }
}
