//! The ledger: durable storage for decision logs, read only by a rollback (rules 9 and 10).
//!
//! It takes anyone's writes, in any order and any number of times. Its reader sorts them out.

use crate::Result;
use async_trait::async_trait;
use bytes::Bytes;
use tarn_protocol::TaskId;

/// The end of the ledger at some moment, in terms that only the store that gave it understands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LedgerMark(pub Vec<u64>);

/// Where decision logs are kept.
#[async_trait]
pub trait Ledger: Send + Sync {
    /// Returns once every entry is as durable as committed output. Calls may overlap.
    async fn append(&self, entries: &[(TaskId, Bytes)]) -> Result<()>;

    /// Every entry of the task that was confirmed before this call and has not been trimmed.
    /// It may also give entries of the task that were not confirmed, but never another task's.
    async fn read(&self, task: TaskId) -> Result<Vec<Bytes>>;

    /// Notes where the ledger ends now.
    async fn mark(&self) -> Result<LedgerMark>;

    /// Lets go of the entries that were there when `mark` was taken, and of no later one.
    async fn trim(&self, mark: &LedgerMark) -> Result<()>;
}
