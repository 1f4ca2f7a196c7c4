//! Reading the state that formats 19 and 20 saved. Nothing else in this crate knows those formats, or RocksDB.
//!
//! A state that fitted in memory was saved as *dumps*, and any other as a RocksDB. Either may have *deltas* on top. Dumps and
//! deltas are whole [records](tarn_segments::record), and the names of each kind sort in the order in which they apply.

use crate::error::{At, Result};
use crate::snapshot::Snapshot;
use rocksdb::{DB, Options};
use std::fs;
use std::path::{Path, PathBuf};
use tarn_segments::{Folder, Store, record};

/// Rows are sorted this many bytes at a time.
const BATCH_BYTES: usize = 32 << 20;
/// As many as those formats gave RocksDB.
const LEVELS: i32 = 64;

/// Writes into `folder` the rows of an earlier format's snapshot, whose files are in `dir` and have been checked. Blocks.
pub fn migrate(folder: &Folder, dir: &Path) -> Result<Snapshot> {
    let (store, mut batch) = (Store::new(folder), Vec::new());
    let append_if_full = |batch: &mut Vec<u8>| match batch.len() >= BATCH_BYTES {
        true => store.append(batch).map(|()| batch.clear()),
        false => Ok(()),
    };
    let mut paths: Vec<PathBuf> =
        fs::read_dir(dir).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect()).at(dir)?;
    paths.sort();
    if paths.iter().any(|path| path.ends_with("CURRENT")) {
        let mut options = Options::default();
        options.set_num_levels(LEVELS);
        options.set_level_compaction_dynamic_level_bytes(false);
        options.set_max_bytes_for_level_multiplier(1.0);
        let database = DB::open_for_read_only(&options, dir, false).at(dir)?;
        let mut rows = database.raw_iterator();
        rows.seek_to_first();
        while let Some((key, body)) = rows.item() {
            record::write_whole(&mut batch, key, body);
            append_if_full(&mut batch)?;
            rows.next();
        }
        rows.status().at(dir)?;
    }
    for kind in ["dump", "delta"] {
        for path in paths.iter().filter(|path| path.extension().is_some_and(|extension| extension == kind)) {
            batch.extend(fs::read(path).at(path)?);
            append_if_full(&mut batch)?;
        }
    }
    store.append(&batch)?;
    store.fold_all()?;
    Ok(Snapshot::new(&store.view()))
}
