//! The control store. Every call blocks. RocksDB shows a write only once it is synced, so reads need no lock.

use super::database::Database;
use super::table::encode;
use crate::{Result, Stored};
use bytes::Bytes;
use parking_lot::Mutex;
use rocksdb::{SnapshotWithThreadMode, WriteBatch};
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;
use std::path::Path;

/// Of each job, the small half of its record, with the version.
const PROGRESS: &str = "progress";
const ASSIGNMENT: &str = "assignment";
const NOTICES: &str = "notices";

type Snapshot<'a> = SnapshotWithThreadMode<'a, rocksdb::DB>;

pub struct Control {
    pub database: Database,
    /// Held from a change's read until its write.
    changing: Mutex<()>,
}

impl Control {
    pub fn open(dir: &Path) -> Result<Control> {
        Ok(Control { database: Database::open(dir)?, changing: Mutex::new(()) })
    }

    pub fn read(&self, job: &str) -> Result<Stored> {
        let snapshot = self.database.rocks.snapshot();
        let (version, progress) = self.get(&snapshot, job, PROGRESS)?;
        Ok(Stored { version, assignment: self.get(&snapshot, job, ASSIGNMENT)?, progress })
    }

    pub fn swap(&self, job: &str, version: u64, assignment: Option<Bytes>, progress: Bytes) -> Result<bool> {
        let _changing = self.changing.lock();
        let (found, _): (u64, Bytes) = self.get(&self.database.rocks.snapshot(), job, PROGRESS)?;
        if found != version {
            return Ok(false);
        }
        let mut batch = WriteBatch::new();
        batch.put(encode(&(job, PROGRESS)), encode(&(version + 1, progress)));
        if let Some(assignment) = assignment {
            batch.put(encode(&(job, ASSIGNMENT)), encode(&assignment));
        }
        self.database.write(&batch).map(|()| true)
    }

    /// Replaces the notice under `name`, or with `None` removes it.
    pub fn post(&self, job: &str, name: String, notice: Option<Bytes>) -> Result<()> {
        let _changing = self.changing.lock();
        let mut notices = self.notices_by_name(job)?;
        match notice {
            Some(notice) => notices.insert(name, notice),
            None => notices.remove(&name),
        };
        let mut batch = WriteBatch::new();
        batch.put(encode(&(job, NOTICES)), encode(&notices));
        self.database.write(&batch)
    }

    pub fn notices(&self, job: &str) -> Result<Vec<Bytes>> {
        Ok(self.notices_by_name(job)?.into_values().collect())
    }

    fn notices_by_name(&self, job: &str) -> Result<BTreeMap<String, Bytes>> {
        self.get(&self.database.rocks.snapshot(), job, NOTICES)
    }

    fn get<T: DeserializeOwned + Default>(&self, snapshot: &Snapshot<'_>, job: &str, part: &str) -> Result<T> {
        let found = snapshot.get(encode(&(job, part))).map_err(|error| self.database.unreadable(error))?;
        let decoded = found.map_or_else(|| Ok(T::default()), |bytes| postcard::from_bytes(&bytes));
        decoded.map_err(|error| self.database.damaged(format_args!("the {part} of job {job:?} is garbled: {error}")))
    }
}
