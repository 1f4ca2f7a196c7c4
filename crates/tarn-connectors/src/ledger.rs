//! The ledger: durable storage for decision logs, read only by a rollback (rules 9 and 10).
//!
//! It takes anyone's writes, in any order and any number of times. Its reader sorts them out.

use crate::Result;
use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::HashSet;
use tarn_protocol::{LedgerKey, TaskId};

/// Takes a task's entry.
pub(crate) type Visit<'a> = dyn Fn(TaskId, Bytes) -> Result<()> + Sync + 'a;

/// The end of the ledger at some moment, in terms that only the store that gave it understands.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LedgerMark(pub Vec<u64>);

/// Where decision logs are kept.
#[async_trait]
pub trait Ledger: Send + Sync {
    /// Returns once every entry is as durable as committed output. Calls may overlap. Entries of one group are
    /// cheapest to write together.
    async fn append(&self, entries: &[(LedgerKey, Bytes)]) -> Result<()>;

    /// Shows `visit` every entry of these tasks that was confirmed before this call and has not been trimmed, at least once,
    /// with its task. It may also show entries of theirs that were not confirmed, but never another task's. What the store
    /// keeps together it reads once. It has up to `at_once` reads under way, each of which holds a few megabytes.
    async fn scan_all(&self, keys: &[LedgerKey], at_once: usize, visit: &Visit<'_>) -> Result<()>;

    /// The same for one task.
    async fn scan(&self, key: LedgerKey, visit: &mut (dyn FnMut(Bytes) -> Result<()> + Send)) -> Result<()> {
        let visit = Mutex::new(visit);
        self.scan_all(&[key], 1, &|_, entry| visit.lock()(entry)).await
    }

    /// All that a [scan](Ledger::scan) shows, without repeats.
    async fn read(&self, key: LedgerKey) -> Result<Vec<Bytes>> {
        let (mut entries, mut seen) = (Vec::new(), HashSet::new());
        let mut keep = |entry: Bytes| {
            entries.extend(seen.insert(entry.clone()).then_some(entry));
            Ok(())
        };
        self.scan(key, &mut keep).await?;
        Ok(entries)
    }

    /// From now on, keeps this runtime ready to append without delay.
    fn keep_warm(&self) {}

    /// Notes where the ledger ends now.
    async fn mark(&self) -> Result<LedgerMark>;

    /// Lets go of the entries that were there when `mark` was taken, and of no later one.
    async fn trim(&self, mark: &LedgerMark) -> Result<()>;

    /// Takes the trimmed entries off the store's disk now, if the store can be told to. Kafka cannot.
    async fn purge(&self) -> Result<()> {
        Ok(())
    }
}
