//! The ledger. Entries are numbered in one sequence for all tasks, so a mark is one number, and are sorted by task.

use super::database::Database;
use super::{Store, Tables, blocking};
use crate::{Error, Result};
use bytes::Bytes;
use rocksdb::ReadOptions;
use tarn_protocol::TaskId;

/// A page takes no more entries once it has this much.
const PAGE_BYTES: usize = 4 << 20;
/// Bounds the work of one trim, whatever a client claims.
const TASKS_MAX: u32 = 1 << 20;

impl Store {
    pub(crate) async fn append_ledger(&self, instance: u64, entries: Vec<(TaskId, Bytes)>) -> Result<()> {
        let append = self.0.committer.write(move |tables, group| {
            let first = end(tables);
            for (number, (task, entry)) in (first..).zip(&entries) {
                group.batch.put_cf(group.database.ledger(), key(instance, *task, number), entry);
            }
            tables.ledger_end.put(&mut group.batch, (), first + entries.len() as u64);
        });
        append.await
    }

    /// A page of the task's entries from number `from` on, and where the next page starts if there is one.
    pub(crate) async fn read_ledger(
        &self,
        instance: u64,
        task: TaskId,
        from: u64,
    ) -> Result<(Vec<Bytes>, Option<u64>)> {
        let database = self.0.database.clone();
        blocking(move || read_page(&database, instance, task, from)).await
    }

    pub(crate) async fn mark_ledger(&self) -> Result<u64> {
        self.0.committer.write(|tables, _| end(tables)).await
    }

    pub(crate) async fn trim_ledger(&self, instance: u64, tasks: u32, mark: u64) -> Result<()> {
        if tasks > TASKS_MAX {
            return Err(Error::fatal(format!("the ledger serves at most {TASKS_MAX} tasks, not {tasks}")));
        }
        let trim = self.0.committer.write(move |tables, group| {
            // Starting from the last trim keeps the deleted ranges apart; RocksDB is slow with many that overlap.
            let (start, mark) = (tables.ledger_starts.get(&instance).copied().unwrap_or(0), mark.min(end(tables)));
            if mark <= start {
                return;
            }
            tables.ledger_starts.put(&mut group.batch, instance, mark);
            for task in (0..tasks).map(TaskId) {
                let (from, to) = (key(instance, task, start), key(instance, task, mark));
                group.batch.delete_range_cf(group.database.ledger(), from, to);
            }
        });
        trim.await
    }

    pub(crate) async fn purge_ledger(&self) -> Result<()> {
        let database = self.0.database.clone();
        blocking(move || database.compact(database.ledger())).await
    }
}

fn end(tables: &Tables) -> u64 {
    tables.ledger_end.get(&()).copied().unwrap_or(0)
}

fn key(instance: u64, task: TaskId, number: u64) -> Vec<u8> {
    [instance, task.0.into(), number].map(u64::to_be_bytes).concat()
}

fn read_page(database: &Database, instance: u64, task: TaskId, from: u64) -> Result<(Vec<Bytes>, Option<u64>)> {
    let mut options = ReadOptions::default();
    options.set_iterate_upper_bound(key(instance, task, u64::MAX));
    let mut stored = database.rocks.raw_iterator_cf_opt(database.ledger(), options);
    stored.seek(key(instance, task, from));
    let (mut entries, mut size_bytes) = (Vec::new(), 0);
    while let Some((key, entry)) = stored.item() {
        if size_bytes >= PAGE_BYTES {
            let number = key.last_chunk().ok_or_else(|| database.damaged("a ledger entry has no number"))?;
            return Ok((entries, Some(u64::from_be_bytes(*number))));
        }
        size_bytes += size_of::<Bytes>() + entry.len();
        entries.push(Bytes::copy_from_slice(entry));
        stored.next();
    }
    stored.status().map_err(|error| database.unreadable(error))?;
    Ok((entries, None))
}
