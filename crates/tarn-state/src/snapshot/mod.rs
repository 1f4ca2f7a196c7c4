//! A task's whole state at one moment, as a list of immutable files.

mod local;
mod transfer;

pub use local::{LocalCopy, SnapshotId};
pub use transfer::Fetch;

use crate::error::{Error, Result};
use crate::store::Place;
use tarn_segments::{Budget, Fingerprint, Folder, List, Store, View};
use tokio::sync::oneshot;

/// A state's rows at one moment. Its files stay on the disk for as long as it lives, which may be longer than its
/// [`State`](crate::State). Successive snapshots share most of their files.
#[derive(Clone, Debug)]
pub struct Snapshot {
    view: View,
    /// How earlier snapshots of the same state lead to it.
    pub(crate) place: Place,
    /// Its primary's list, if that has the same rows in other files.
    twin: Option<Fingerprint>,
}

impl Snapshot {
    /// Holds the files of `view`, but none of its memory.
    pub fn new(view: &View) -> Snapshot {
        Snapshot { view: view.unloaded(), place: Place::default(), twin: None }
    }

    /// The snapshot that `list` describes. Its files need not be in `folder` yet. Blocks.
    pub fn open(folder: &Folder, list: &List) -> Result<Snapshot> {
        Ok(Snapshot::new(&folder.view(list)?))
    }

    /// The same rows in files that need no merging. The old files are freed as it goes, unless others hold them. Blocks.
    pub fn folded(self) -> Result<Snapshot> {
        let store = Store::new(self.folder());
        store.set_budget(Budget { memory_bytes: 0, ..Budget::default() });
        store.switch(self.view)?;
        store.fold_all()?;
        Ok(Snapshot::new(&store.view()))
    }

    /// Its rows and its files.
    pub fn view(&self) -> &View {
        &self.view
    }

    /// What another worker needs, beside the files, to open it.
    pub fn list(&self) -> List {
        self.view.list()
    }

    /// The lists that are known to have its rows.
    pub(crate) fn fingerprints(&self) -> impl Iterator<Item = Fingerprint> {
        self.twin.into_iter().chain([self.list().fingerprint()])
    }

    /// The folder that has its files.
    pub fn folder(&self) -> &Folder {
        self.view.folder()
    }

    /// The length of all its files.
    pub fn size_bytes(&self) -> u64 {
        self.view.stats().stored_bytes
    }
}

/// A snapshot that is still being written. It advances only while [`State::maintain`](crate::State::maintain) is called.
#[derive(Debug)]
pub struct PendingSnapshot(oneshot::Receiver<Result<Snapshot>>);

/// The writer's end of a [`PendingSnapshot`].
pub type Promise = oneshot::Sender<Result<Snapshot>>;

impl PendingSnapshot {
    /// One that is ready when the promise is kept, as by a [reserve](crate::State::reserve).
    pub fn new() -> (Promise, PendingSnapshot) {
        let (promise, pending) = oneshot::channel();
        (promise, PendingSnapshot(pending))
    }

    /// For a caller that knows the files to be written.
    pub(crate) fn take(mut self) -> Result<Snapshot> {
        self.0.try_recv().unwrap_or(Err(Error::Abandoned))
    }

    /// Waits until the files are written. Gives [`Error::Abandoned`] if the state was dropped first.
    pub async fn ready(self) -> Result<Snapshot> {
        self.0.await.unwrap_or(Err(Error::Abandoned))
    }
}
