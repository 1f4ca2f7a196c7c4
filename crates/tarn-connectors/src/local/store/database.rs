//! A RocksDB database whose every write is synced, and which refuses to open if it has lost one.
//!
//! RocksDB cannot tell a log that was cut short by a crash, which is harmless, from one that was cut short or
//! overwritten later, which is not. So each write is numbered, and once it is synced its number goes in a separate
//! *witness* file. A database that recovers to a lower number than its witness has lost something that it confirmed.

use crate::{Error, Result};
use parking_lot::Mutex;
use rocksdb::{ColumnFamily, ColumnFamilyDescriptor, DB, DBRecoveryMode, ErrorKind, Options, WriteBatch, WriteOptions};
use std::fmt::Display;
use std::fs::File;
use std::io::ErrorKind::NotFound;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread::Builder;
use std::time::{Duration, Instant};
use tokio::sync::SetOnce;

/// Small tables, which are read whole at the start.
const TABLES: &str = rocksdb::DEFAULT_COLUMN_FAMILY_NAME;
const MESSAGES: &str = "messages";
const LEDGER: &str = "ledger";

const WRITES_KEY: &[u8] = b"writes";
const WITNESS_FILE: &str = "witness";
/// A witness that lags, as it may after a power cut, only checks less. Syncing it each time would double the syncs.
const WITNESS_SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// RocksDB takes writes again once a full disk has room. After most other errors it repeats the first for good.
const RECOVERY_PATIENCE: Duration = Duration::from_secs(5);

pub struct Database {
    pub rocks: DB,
    dir: PathBuf,
    witness: Mutex<Witness>,
    broken: SetOnce<Error>,
}

struct Witness {
    file: File,
    writes: u64,
    synced_at: Instant,
    /// Since when RocksDB has refused every write, other than for want of room.
    refused_since: Option<Instant>,
}

impl Database {
    pub fn open(dir: &Path) -> Result<Database> {
        let cannot_open = |error| Error::fatal(format!("cannot open the store in {}: {error}", dir.display()));
        let (rocks_dir, witness_path) = (dir.join("rocks"), dir.join(WITNESS_FILE));
        std::fs::create_dir_all(&rocks_dir).map_err(cannot_open)?;
        let confirmed = read_witness(&witness_path)?;
        if confirmed > 0 {
            // Opening for writes would discard a damaged log, and with it any hope of repair.
            let rocks = DB::open_cf_descriptors_read_only(&options(), &rocks_dir, families(), false)
                .map_err(|error| damaged(dir, error))?;
            let found = count_writes(&rocks, dir)?;
            if found < confirmed {
                return Err(damaged(dir, format_args!("it confirmed {confirmed} writes, and has only {found}")));
            }
        }
        let rocks =
            DB::open_cf_descriptors(&options(), &rocks_dir, families()).map_err(|error| match error.kind() {
                ErrorKind::Corruption => damaged(dir, error),
                _ => cannot_open(std::io::Error::other(error)),
            })?;
        let file = File::options().write(true).create(true).truncate(false).open(witness_path).map_err(cannot_open)?;
        // A synced file is no use in a folder that a power cut makes vanish. Those far above may be unreadable.
        for folder in dir.ancestors().filter_map(|folder| File::open(folder).ok()).take(4) {
            folder.sync_all().map_err(cannot_open)?;
        }
        let witness =
            Witness { file, writes: count_writes(&rocks, dir)?, synced_at: Instant::now(), refused_since: None };
        Ok(Database { rocks, dir: dir.into(), witness: Mutex::new(witness), broken: SetOnce::new() })
    }

    /// See [`Store::broken`](super::Store::broken).
    pub async fn broken(&self) -> Error {
        self.broken.wait().await.clone()
    }

    pub fn messages(&self) -> &ColumnFamily {
        self.rocks.cf_handle(MESSAGES).expect("it was opened with the database")
    }

    pub fn ledger(&self) -> &ColumnFamily {
        self.rocks.cf_handle(LEDGER).expect("it was opened with the database")
    }

    /// Writes all of the batch or none, and syncs it. After an error, the same batch may be written again.
    pub fn write(&self, batch: &WriteBatch) -> Result<()> {
        let failed = |error: &dyn Display| {
            Error::Unavailable(format!("the store cannot write to {}: {error}", self.dir.display()))
        };
        let mut witness = self.witness.lock();
        let mut options = WriteOptions::new();
        options.set_sync(true);
        let mut numbered = WriteBatch::from_data(batch.data());
        numbered.put(WRITES_KEY, (witness.writes + 1).to_le_bytes());
        let written = self.rocks.write_opt(numbered, &options);
        match written.as_ref().err().filter(|error| !error.as_ref().contains("No space left")) {
            Some(error) if witness.refused_since.get_or_insert_with(Instant::now).elapsed() >= RECOVERY_PATIENCE => {
                let _ = self.broken.set(failed(error));
            }
            Some(_) => {}
            None => witness.refused_since = None,
        }
        written.map_err(|error| failed(&error))?;
        witness.advance().map_err(|error| failed(&error))
    }

    /// Takes what has been deleted from `family` out of every file.
    pub fn compact(&self, family: &ColumnFamily) -> Result<()> {
        // All families share one log, which goes only once each has been flushed.
        let tables = self.rocks.cf_handle(TABLES).expect("it was opened with the database");
        let flushed = self.rocks.flush_cfs_opt(&[tables, self.messages(), self.ledger()], &Default::default());
        flushed.map_err(|error| Error::Unavailable(format!("the store cannot flush its log: {error}")))?;
        let mut options = rocksdb::CompactOptions::default();
        options.set_bottommost_level_compaction(rocksdb::BottommostLevelCompaction::Force);
        self.rocks.compact_range_cf_opt(family, None::<&[u8]>, None::<&[u8]>, &options);
        Ok(())
    }

    /// How much more the disk can take.
    pub fn free_bytes(&self) -> Option<u64> {
        let disk = rustix::fs::statvfs(&self.dir).ok()?;
        Some(disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    /// The error for data that is not as it was written.
    pub fn damaged(&self, how: impl Display) -> Error {
        damaged(&self.dir, how)
    }

    /// The error for a read that failed.
    pub fn unreadable(&self, error: rocksdb::Error) -> Error {
        let is_passing = error.as_ref().contains("Too many open files");
        if is_passing { Error::Unavailable(format!("the store cannot read: {error}")) } else { self.damaged(error) }
    }
}

impl Witness {
    fn advance(&mut self) -> std::io::Result<()> {
        self.writes += 1;
        self.file.write_all_at([self.writes.to_le_bytes(), (!self.writes).to_le_bytes()].as_flattened(), 0)?;
        if self.writes == 1 {
            self.file.sync_data()?;
        } else if self.synced_at.elapsed() > WITNESS_SYNC_INTERVAL {
            // On a busy disk this takes tenths of a second, and a takeover may be waiting for the write.
            let warn = |error| tracing::warn!("cannot sync the store's count of writes: {error}");
            let aside =
                |file: File| Builder::new().name("witness".into()).spawn(move || file.sync_data().map_err(warn));
            if self.file.try_clone().and_then(aside).is_err() {
                self.file.sync_data()?;
            }
            self.synced_at = Instant::now();
        }
        Ok(())
    }
}

/// The file holds the number and then its complement.
fn read_witness(path: &Path) -> Result<u64> {
    let unreadable = |how: &dyn Display| {
        let path = path.display();
        Error::fatal(format!("{path} is damaged: {how}; if you trust the files beside it, delete it and start again"))
    };
    let bytes = match std::fs::read(path) {
        Err(error) if error.kind() == NotFound => Vec::new(),
        read => read.map_err(|error| unreadable(&error))?,
    };
    match bytes.as_chunks() {
        ([], []) => Ok(0),
        ([writes, check], []) if u64::from_le_bytes(*writes) == !u64::from_le_bytes(*check) => {
            Ok(u64::from_le_bytes(*writes))
        }
        _ => Err(unreadable(&"it fails its check")),
    }
}

fn count_writes(rocks: &DB, dir: &Path) -> Result<u64> {
    let Some(count) = rocks.get(WRITES_KEY).map_err(|error| damaged(dir, error))? else { return Ok(0) };
    count.try_into().map(u64::from_le_bytes).map_err(|_| damaged(dir, "its count of writes is not a number"))
}

fn damaged(dir: &Path, how: impl Display) -> Error {
    Error::fatal(format!(
        "the store in {} is damaged: {how}; restore the job's folder from a backup, or start afresh in another",
        dir.display()
    ))
}

fn options() -> Options {
    let mut options = Options::default();
    options.create_if_missing(true);
    options.create_missing_column_families(true);
    // Keeps what precedes the first bad record, and leaves it to the witness to say whether that is enough.
    options.set_wal_recovery_mode(DBRecoveryMode::PointInTime);
    options.set_max_total_wal_size(128 << 20);
    // A flush that is written out as it goes does not make the next sync of the log wait for all of it.
    options.set_bytes_per_sync(1 << 20);
    options.set_max_background_jobs(4);
    options.set_max_open_files(512);
    options.set_keep_log_file_num(2);
    options.set_max_log_file_size(4 << 20);
    options
}

fn families() -> [ColumnFamilyDescriptor; 3] {
    let buffered = |bytes| {
        let mut options = Options::default();
        options.set_write_buffer_size(bytes);
        options.set_max_write_buffer_number(4);
        options
    };
    // Each partition and each task only appends. Remembering where spares a search for every key of a wide job.
    let appended = |bytes, prefix_bytes: usize| {
        let hint = format!("memtable_insert_with_hint_prefix_extractor=fixed:{prefix_bytes}");
        buffered(bytes).get_options_from_string(hint).expect("RocksDB has this option")
    };
    // Partitions interleave, so compaction would copy every message again and again. Blobs stay where they are put.
    let mut messages = appended(32 << 20, 8);
    messages.set_enable_blob_files(true);
    messages.set_min_blob_size(512);
    [(TABLES, buffered(4 << 20)), (MESSAGES, messages), (LEDGER, appended(16 << 20, 16))]
        .map(|(name, options)| ColumnFamilyDescriptor::new(name, options))
}
