//! A task's whole state at one moment, as a folder of immutable files.

pub(crate) mod listing;
mod local;
mod transfer;

pub use local::{CheckpointId, LocalCheckpoint};
pub(crate) use transfer::Arrival;

use crate::checkpoints::Copies;
use crate::disk::Disk;
use crate::error::{Error, Result};
use crate::folder::Folder;
use listing::Listed;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio::sync::oneshot;

/// Immutable checksummed files in a folder, which is removed when the last clone is dropped. It may outlive its
/// [`State`](crate::State).
#[derive(Clone, Debug)]
pub struct Snapshot {
    folder: Arc<Folder>,
    files: Arc<[SnapshotFile]>,
    pub(crate) disk: Arc<Disk>,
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
        Snapshot { folder: Arc::new(folder), files: files.into(), disk: disk.clone() }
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
pub struct PendingSnapshot(oneshot::Receiver<Result<Snapshot>>);

/// The writer's end of a [`PendingSnapshot`].
pub(crate) type Promise = oneshot::Sender<Result<Snapshot>>;

impl PendingSnapshot {
    pub(crate) fn new() -> (Promise, PendingSnapshot) {
        let (promise, pending) = oneshot::channel();
        (promise, PendingSnapshot(pending))
    }

    /// Waits until the files are written. Gives [`Error::Abandoned`] if the state was dropped first.
    pub async fn ready(self) -> Result<Snapshot> {
        self.0.await.unwrap_or(Err(Error::Abandoned))
    }
}
