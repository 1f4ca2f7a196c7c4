//! The control store: one record that changes only by compare-and-swap, and a notice board for coordinators.

use crate::Result;
use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// So much of an assignment names it.
pub(crate) const HEAD_BYTES: usize = 64;

/// The control record, in two halves because the large one seldom changes and the small one changes at every cut.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    /// How many swaps there have been. At 0 both halves are empty.
    pub version: u64,
    /// Who runs what.
    pub assignment: Bytes,
    /// The last complete cut, and the like.
    pub progress: Bytes,
}

/// Where a job's assignment is kept. Reads and swaps are linearizable, and durable once confirmed.
#[async_trait]
pub trait ControlStore: Send + Sync {
    /// The record as it is now.
    async fn read(&self) -> Result<Stored>;

    /// The same, by a caller that has heard of this `assignment`. If it is the stored one, the store need not send it. Its
    /// first 64 bytes must tell it from any other.
    async fn read_expecting(&self, _assignment: &Bytes) -> Result<Stored> {
        self.read().await
    }

    /// If the record is at `version`, replaces its progress, and its assignment if one is given, raises the version
    /// by one and returns true. Otherwise changes nothing and returns false.
    ///
    /// A store that has had to repeat the call may also return true if another caller made the very same change.
    async fn swap(&self, version: u64, assignment: Option<Bytes>, progress: Bytes) -> Result<bool>;

    /// Another record of the same job, which is kept and deleted with this one. `name` may have slashes.
    fn subrecord(&self, name: &str) -> Box<dyn ControlStore>;

    /// Posts how to reach the coordinator called `name`, in place of whatever was posted under that name.
    async fn announce(&self, name: &str, notice: Bytes) -> Result<()>;

    /// Removes what was posted under `name`, if anything was.
    async fn withdraw(&self, name: &str) -> Result<()>;

    /// Every coordinator's latest notice, in order of name. Some of them may be dead.
    async fn notices(&self) -> Result<Vec<Bytes>>;

    /// Stops trusting any connections that it has now. They may have been cut in silence, even within one machine.
    fn reconnect(&self);
}
