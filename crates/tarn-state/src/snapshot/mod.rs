//! A task's whole state at one moment, as a folder of immutable files.

pub(crate) mod delta;
pub(crate) mod listing;
mod local;
mod transfer;

pub use local::{CheckpointId, LocalCheckpoint};
pub(crate) use transfer::Arrival;

use crate::checkpoints::Copies;
use crate::disk::Disk;
use crate::error::{Error, Result};
use crate::folder::Folder;
use crate::key_log::{KeysSince, LoggedKeys};
use crate::pool::Pool;
use listing::{Listed, Listing};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tarn_protocol::Tick;
use tokio::sync::oneshot;

/// Immutable checksummed files in a folder, which is removed when the last clone is dropped. It may outlive its
/// [`State`](crate::State).
#[derive(Clone, Debug)]
pub struct Snapshot {
    folder: Arc<Folder>,
    files: Arc<[SnapshotFile]>,
    pub(crate) disk: Arc<Disk>,
    /// Only a snapshot of a cut has one.
    past: Option<Past>,
}

/// The keys that changed before a snapshot, and the pool in which to read their rows.
#[derive(Clone)]
pub(crate) struct Past(pub LoggedKeys, pub Pool);

impl std::fmt::Debug for Past {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Past").finish_non_exhaustive()
    }
}

/// One file of a snapshot. Successive snapshots of a state share most of theirs.
#[derive(Clone, Debug)]
pub(crate) struct SnapshotFile {
    pub listed: Listed,
    /// Shared by all the snapshots that hold this file, which is what makes checkpoints incremental.
    pub copies: Copies,
}

impl Snapshot {
    pub(crate) fn new(folder: Folder, files: Vec<SnapshotFile>, disk: &Arc<Disk>) -> Snapshot {
        Snapshot { folder: Arc::new(folder), files: files.into(), disk: disk.clone(), past: None }
    }

    pub(crate) fn logged_keys(&self) -> LoggedKeys {
        self.past.as_ref().map(|Past(keys, _)| keys.clone()).unwrap_or_default()
    }

    /// The keys in which it may differ from a complete checkpoint, if it knows.
    pub(crate) fn keys_since(&self, checkpoint: Tick) -> Option<(KeysSince, &Pool)> {
        self.past.as_ref().and_then(|Past(keys, pool)| Some((keys.since(checkpoint)?, pool)))
    }

    /// The length of all its files.
    pub fn size_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.listed.size_bytes).sum()
    }

    /// Reads every byte. Blocks.
    pub(crate) fn check(&self) -> Result<()> {
        self.files.iter().try_for_each(|file| file.listed.forward(&self.disk, &self.path_of(file), |_| Ok(())))
    }

    pub(crate) fn files(&self) -> &[SnapshotFile] {
        &self.files
    }

    /// Its files, each with the object that last held it.
    fn listing(&self) -> Listing {
        self.files.iter().map(|file| (file.listed.clone(), file.copies.stored().map(String::from))).collect()
    }

    pub(crate) fn path(&self) -> &Path {
        self.folder.path()
    }

    pub(crate) fn path_of(&self, file: &SnapshotFile) -> PathBuf {
        self.path().join(&file.listed.name)
    }
}

impl SnapshotFile {
    pub fn new(listed: Listed) -> SnapshotFile {
        SnapshotFile { listed, copies: Copies::default() }
    }
}

/// A snapshot that is still being written. It advances only while [`State::maintain`](crate::State::maintain) is called.
#[derive(Debug)]
pub struct PendingSnapshot(oneshot::Receiver<Result<Snapshot>>, Option<Past>);

/// The writer's end of a [`PendingSnapshot`].
pub(crate) type Promise = oneshot::Sender<Result<Snapshot>>;

impl PendingSnapshot {
    pub(crate) fn new() -> (Promise, PendingSnapshot) {
        let (promise, pending) = oneshot::channel();
        (promise, PendingSnapshot(pending, None))
    }

    pub(crate) fn with_past(self, past: Past) -> PendingSnapshot {
        PendingSnapshot(self.0, Some(past))
    }

    /// Waits until the files are written. Gives [`Error::Abandoned`] if the state was dropped first.
    pub async fn ready(self) -> Result<Snapshot> {
        self.0.await.unwrap_or(Err(Error::Abandoned)).map(|snapshot| Snapshot { past: self.1, ..snapshot })
    }
}
