//! Sending a state's own files in the background, so that a later part can name them instead of a chain.

use super::Checkpoints;
use super::scrub::Scrub;
use super::send::Lane;
use crate::Chore;
use crate::error::Result;
use crate::snapshot::Snapshot;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tokio::sync::Notify;

/// The files that a primary's last part did without. Clones are the same.
///
/// It outlasts checkpoints, because one file may take longer than an interval.
#[derive(Clone, Default)]
pub struct Materializer(Arc<Shared>);

#[derive(Default)]
struct Shared {
    /// Only for as long as the store lacks some of it, since it keeps files on the disk.
    latest: Mutex<Option<Snapshot>>,
    has_begun: AtomicBool,
    scrub: Scrub,
    news: Notify,
}

impl Materializer {
    /// Turns to a snapshot whose part has been uploaded, once it has finished the file that it is sending.
    pub fn follow(&self, snapshot: Snapshot) {
        *self.0.latest.lock() = Some(snapshot);
        self.0.has_begun.store(true, Relaxed);
        self.0.news.notify_one();
    }

    /// Whether the store has all the files of this primary's last snapshot. It has none at first.
    pub fn has_caught_up(&self) -> bool {
        self.0.has_begun.load(Relaxed) && self.unfinished().is_none()
    }

    /// What this primary knows of its objects, whether a part has waited for them or not.
    pub(super) fn scrub(&self) -> &Scrub {
        &self.0.scrub
    }

    fn unfinished(&self) -> Option<Snapshot> {
        let mut latest = self.0.latest.lock();
        latest.take_if(|snapshot| snapshot.files().iter().all(|file| file.copies.owed().is_none()));
        latest.clone()
    }

    /// Waits until there is a file that `store` lacks, and sends it. The oldest go first, as the likeliest to last.
    pub async fn send_next(&self, store: &Checkpoints) -> Result<()> {
        loop {
            let Some(snapshot) = self.unfinished() else {
                self.0.news.notified().await;
                continue;
            };
            let owed = snapshot.files().iter().filter_map(|file| Some((file, file.copies.owed()?)));
            let Some((file, object)) = owed.min_by_key(|(file, _)| &file.listed.name) else { continue };
            let lane = Lane {
                slack: &store.slack,
                chore: Chore::Compaction,
                turns: &store.background_uploads,
                sent_bytes: &store.uploaded.background_bytes,
            };
            return store.patiently().send(&snapshot, file, &object, lane, self.scrub()).await;
        }
    }
}
