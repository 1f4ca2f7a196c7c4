//! Reading the state that formats 19 and 20 saved. Nothing else in this crate knows those formats, or RocksDB.
//!
//! A state that fitted in memory was saved as *dumps*, and any other as a RocksDB. Either may have *deltas* on top. Dumps and
//! deltas are whole [records](tarn_segments::record), and the names of each kind sort in the order in which they apply.

use crate::error::{At, Result};
use crate::snapshot::Snapshot;
use std::fs;
use std::path::{Path, PathBuf};
use tarn_segments::{Budget, Folder, Store};

/// Rows are sorted this many bytes at a time. For small rows that takes about three times as much memory.
const BATCH_BYTES: usize = 16 << 20;
/// Only a RocksDB has a file of this name.
pub(crate) const ROCKSDB_FILE: &str = "CURRENT";

/// Why this build cannot read the state that formats 19 and 20 kept on disk, if it cannot.
pub const LACK_OF_ROCKSDB: Option<&str> = match cfg!(feature = "rocksdb") {
    true => None,
    false => Some(
        "an earlier release of Tarn saved this state in RocksDB, which this build leaves out. Add \"rocksdb\" to the \
         features of `tarn` in the job's Cargo.toml, and build again",
    ),
};

/// Moves into `folder` the rows of an earlier format's snapshot, whose files are in `dir` and have been checked. Blocks.
pub fn migrate(folder: &Folder, dir: &Path) -> Result<Snapshot> {
    let (store, mut batch) = (Store::new(folder), Vec::new());
    // Nothing reads rows from this store, so its images can do without their filters.
    store.set_budget(Budget { memory_bytes: 0, ..Budget::default() });
    store.load()?;
    let mut paths: Vec<PathBuf> =
        fs::read_dir(dir).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect()).at(dir)?;
    paths.sort();
    if paths.iter().any(|path| path.ends_with(ROCKSDB_FILE)) {
        read_tables(dir, &store, &mut batch)?;
    }
    for kind in ["dump", "delta"] {
        for path in paths.iter().filter(|path| path.extension().is_some_and(|extension| extension == kind)) {
            batch.extend(fs::read(path).at(path)?);
            append_if_full(&store, &mut batch)?;
        }
    }
    store.append(&batch)?;
    // Folding needs room too, and the disk already holds the state twice.
    paths.iter().try_for_each(|path| fs::remove_file(path).at(path))?;
    store.fold_all()?;
    Ok(Snapshot::new(&store.view()))
}

fn append_if_full(store: &Store, batch: &mut Vec<u8>) -> Result<()> {
    if batch.len() >= BATCH_BYTES {
        store.append(batch)?;
        batch.clear();
    }
    Ok(())
}

#[cfg(feature = "rocksdb")]
fn read_tables(dir: &Path, store: &Store, batch: &mut Vec<u8>) -> Result<()> {
    /// As many as those formats gave RocksDB.
    const LEVELS: i32 = 48;

    let (mut options, mut once_through) = (rocksdb::Options::default(), rocksdb::ReadOptions::default());
    options.set_num_levels(LEVELS);
    options.set_level_compaction_dynamic_level_bytes(false);
    options.set_max_bytes_for_level_multiplier(1.0);
    once_through.fill_cache(false);
    let database = rocksdb::DB::open_for_read_only(&options, dir, false).at(dir)?;
    let mut rows = database.raw_iterator_opt(once_through);
    rows.seek_to_first();
    while let Some((key, body)) = rows.item() {
        tarn_segments::record::write_whole(batch, key, body);
        append_if_full(store, batch)?;
        rows.next();
    }
    rows.status().at(dir)
}

#[cfg(not(feature = "rocksdb"))]
fn read_tables(dir: &Path, _: &Store, _: &mut Vec<u8>) -> Result<()> {
    Err(LACK_OF_ROCKSDB.expect("the feature is off")).at(dir)
}
