//! Reading the files that a replica has started without.
//!
//! A read tries the local disk, which the file may have reached meanwhile, then each [`Holder`] in turn, and then the object
//! store. It outlasts an outage of any of them, and fails only if the store has lost the bytes or nobody wants them any more.

mod batch;
mod depth;
mod holder;
mod requests;
mod yielding;

pub use holder::{Holder, Holders};
pub use yielding::Awaited;
pub(crate) use yielding::Yielding;

use crate::{Name, Remote, StoredPart};
use std::sync::{Arc, OnceLock, Weak};
use tarn_segments::{Backlogged, RemoteRange, Reply};
use tarn_threads::Mutex;
use tokio::runtime::Handle;

/// Serves a [`Folder`](crate::Folder)'s missing files out of checkpoints.
pub struct StoredFiles {
    sources: Arc<Sources>,
    runtime: Handle,
}

#[derive(Default)]
struct Sources {
    parts: Mutex<Vec<Weak<StoredPart>>>,
    holders: OnceLock<Arc<dyn Holders>>,
    requests: requests::Requests,
    claims: yielding::Claims,
}

impl StoredFiles {
    /// Its requests are made on `runtime`.
    pub fn new(runtime: Handle) -> StoredFiles {
        StoredFiles { sources: Arc::default(), runtime }
    }

    /// Has reads try other workers before the store. Only the first call counts.
    pub fn set_holders(&self, holders: Arc<dyn Holders>) {
        let _ = self.sources.holders.set(holders);
    }

    /// Serves the files of `part` until that is dropped, which whoever fetches them does once they are all here.
    pub fn add(&self, part: &Arc<StoredPart>) {
        if !self.are_in_use() {
            self.sources.requests.forget_delays();
        }
        self.sources.parts.lock().push(Arc::downgrade(part));
    }

    /// Whether it serves any file.
    pub fn are_in_use(&self) -> bool {
        !self.sources.parts().is_empty()
    }

    /// No task steps until all are restored. So while the result is kept, [`StoredPart::fetch_behind`] starts no file.
    pub fn note_restore(&self) -> Awaited {
        self.sources.claims.restores.add()
    }
}

impl Sources {
    fn has_holders(&self) -> bool {
        self.holders.get().is_some_and(|holders| holders.are_any())
    }

    fn parts(&self) -> Vec<Arc<StoredPart>> {
        let mut parts = self.parts.lock();
        parts.retain(|part| part.strong_count() > 0);
        parts.iter().filter_map(Weak::upgrade).collect()
    }

    /// The latest, since an earlier checkpoint's object may be pruned sooner.
    fn part_with(&self, file: Name) -> Option<Arc<StoredPart>> {
        self.parts().into_iter().rfind(|part| part.has_object_of(file))
    }
}

impl Remote for StoredFiles {
    fn fetch(&self, ranges: Vec<RemoteRange>, is_awaited: bool, reply: Reply) {
        let sources = self.sources.clone();
        self.runtime.spawn(async move { reply(batch::fetch(&sources, &ranges, is_awaited).await) });
    }

    fn note_backlog(&self) -> Backlogged {
        Box::new(self.sources.claims.backlogs.add())
    }
}
