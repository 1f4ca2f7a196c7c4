//! One task's rows, all in memory.

use crate::error::{At, Error, Result};
use crate::folder::{self, Folder};
use crate::sealed::{seal, unseal};
use crate::snapshot::listing::{self, Listed};
use crate::snapshot::{PendingSnapshot, Snapshot, SnapshotFile};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::PathBuf;

type Slots = BTreeMap<u8, Vec<u8>>;

/// What a worker's states share.
#[derive(Clone)]
pub struct Pool;

impl Pool {
    /// A pool with this budget.
    pub fn new(_memory_bytes: usize) -> Result<Pool> {
        Ok(Pool)
    }
    /// Memory in use.
    pub fn used_bytes(&self) -> usize {
        0
    }
}

/// A handle on a row, valid until `end_step`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Row(u32);

/// A state's sizes and counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Rows in the cache.
    pub cached_rows: u64,
    /// The cache's memory.
    pub cached_bytes: u64,
    /// The length of the store's files.
    pub stored_bytes: u64,
    /// Rows that have been looked for in the store.
    pub store_reads: u64,
    /// Rows that have been evicted.
    pub evictions: u64,
    /// The length of all the chunks that cuts have given.
    pub cut_bytes: u64,
}

/// One task's rows.
pub struct State {
    folder: Folder,
    index: HashMap<Vec<u8>, Row>,
    rows: Vec<(Vec<u8>, Slots)>,
    changed: BTreeSet<Row>,
}

impl State {
    /// An empty state.
    pub fn create(_pool: &Pool, dir: PathBuf) -> State {
        State { folder: Folder::own(dir), index: HashMap::new(), rows: Vec::new(), changed: BTreeSet::new() }
    }
    /// Opens a received or downloaded snapshot.
    pub fn open(pool: &Pool, dir: PathBuf) -> Result<State> {
        let mut state = State::create(pool, dir.clone());
        for (listed, object) in listing::take(&dir)? {
            let _ = (crate::checkpoints::Copies::downloaded_from(object), Listed::of_file(&dir, &listed.name)?);
            state.apply(&listed.read(&dir.join(&listed.name))?)?;
        }
        Ok(state)
    }
    fn row(&mut self, key: &[u8]) -> Row {
        *self.index.entry(key.to_vec()).or_insert_with(|| {
            self.rows.push((key.to_vec(), Slots::new()));
            Row(self.rows.len() as u32 - 1)
        })
    }
    /// Appends a row for each key.
    pub fn resolve(&mut self, keys: &[&[u8]], rows: &mut Vec<Row>) -> Result<()> {
        rows.extend(keys.iter().map(|key| self.row(key)));
        Ok(())
    }
    /// A slot's value.
    pub fn get(&self, row: Row, slot: u8) -> Option<&[u8]> {
        self.rows[row.0 as usize].1.get(&slot).map(Vec::as_slice)
    }
    /// Sets a slot.
    pub fn set(&mut self, row: Row, slot: u8, value: &[u8]) {
        self.rows[row.0 as usize].1.insert(slot, value.to_vec());
        self.changed.insert(row);
    }
    /// Empties a slot.
    pub fn clear(&mut self, row: Row, slot: u8) {
        self.rows[row.0 as usize].1.remove(&slot);
        self.changed.insert(row);
    }
    /// Ends the life of all handles.
    pub fn end_step(&mut self) {}
    /// The changes since the previous cut.
    pub fn cut(&mut self, wanted: bool) -> Vec<Bytes> {
        let changed = std::mem::take(&mut self.changed).into_iter().filter(|_| wanted);
        let changed: Vec<_> = changed.map(|row| &self.rows[row.0 as usize]).collect();
        changed.chunks(256).map(|rows| seal(&rows).into()).collect()
    }
    /// The state as of now.
    pub fn snapshot(&mut self) -> PendingSnapshot {
        let (promise, pending) = PendingSnapshot::new();
        let (dir, bytes) = (folder::sibling(self.folder.path(), "snapshot"), seal(&self.rows));
        let written = folder::create_empty(&dir).and_then(|()| std::fs::write(dir.join("ROWS"), &bytes).at(&dir));
        let files = vec![SnapshotFile::new(Listed::of_bytes("ROWS", &bytes))];
        let _ = promise.send(written.map(|()| Snapshot::new(Folder::own(dir), files)));
        pending
    }
    /// Applies a chunk of a cut.
    pub fn apply(&mut self, chunk: &[u8]) -> Result<()> {
        for (key, slots) in unseal::<Vec<(Vec<u8>, Slots)>>(chunk).map_err(Error::transfer)? {
            let row = self.row(&key);
            self.rows[row.0 as usize].1 = slots;
        }
        Ok(())
    }
    /// Does a slice of upkeep; true if there is more.
    pub fn maintain(&mut self) -> Result<bool> {
        Ok(false)
    }
    /// Whether to wait for the disk.
    pub fn is_congested(&self) -> bool {
        false
    }
    /// Sizes and counts.
    pub fn stats(&self) -> Stats {
        Stats { cached_rows: self.rows.len() as u64, ..Stats::default() }
    }
}
