//! Reading the rows of some keys out of a snapshot.
//!
//! A *delta* is a file of whole [records](crate::record), like a dump. It is applied on top of another snapshot's files,
//! of either kind, when those are opened.

use super::Snapshot;
use crate::error::{Error, Result};
use crate::key_log::KeysSince;
use crate::pool::Pool;
use crate::record::{self, Record};
use crate::store::{self, is_dump};
use std::collections::HashSet;
use std::thread;

const SUFFIX: &str = ".delta";
/// One request to the object store.
const DELTA_BYTES: usize = 2 << 20;
/// Rows that have changed lately are mostly in the page cache. For the rest, a disk does best with a few reads at once.
const READERS: usize = 4;
/// What a read costs the disk, if it gets that far.
const READ_BYTES: usize = 4 << 10;

/// The names of deltas sort in the order in which they are applied. `link` counts the checkpoints of a chain.
pub(crate) fn name(link: usize, number: usize) -> String {
    format!("{link:06}-{number:06}{SUFFIX}")
}

/// `None` if this is not the name of a delta.
pub(crate) fn link_of(name: &str) -> Option<usize> {
    name.strip_suffix(SUFFIX)?.split_once('-')?.0.parse().ok()
}

impl Snapshot {
    /// Gives `sink` deltas that hold the row of each key, or else its deletion. Blocks.
    pub(crate) fn read_deltas(
        &self,
        pool: &Pool,
        keys: &KeysSince,
        sink: impl Fn(Vec<u8>) -> Result<()> + Sync,
    ) -> Result<()> {
        match keys.sorted() {
            keys if keys.is_empty() => Ok(()),
            keys if self.files().iter().all(|file| is_dump(&file.listed.name)) => self.sift_dumps(keys, sink),
            keys => self.look_up(pool, &keys, sink),
        }
    }

    /// The newest dumps come first, so this seldom has to read them all.
    fn sift_dumps(&self, keys: Vec<&[u8]>, sink: impl Fn(Vec<u8>) -> Result<()>) -> Result<()> {
        let (mut wanted, mut writer) = (HashSet::<_>::from_iter(keys), Writer(Vec::new(), sink));
        let mut dumps = Vec::from_iter(self.files());
        dumps.sort_by_key(|dump| &dump.listed.name);
        while let Some(dump) = dumps.pop().filter(|_| !wanted.is_empty()) {
            let bytes = dump.listed.read(&self.path_of(dump))?;
            let mut records = &bytes[..];
            while let Some(Record { key, data: body, .. }) = Record::take(&mut records) {
                if wanted.remove(key) {
                    writer.write(key, body)?;
                }
            }
            self.disk.give_way(bytes.len());
        }
        wanted.into_iter().try_for_each(|key| writer.write(key, &[]))?;
        writer.flush()
    }

    /// In order of key, so that each table is read from front to back.
    fn look_up(&self, pool: &Pool, keys: &[&[u8]], sink: impl Fn(Vec<u8>) -> Result<()> + Sync) -> Result<()> {
        let rocks = store::open_to_read(pool, self)?;
        let read = |keys: &[&[u8]]| {
            let mut writer = Writer(Vec::new(), &sink);
            for key in keys {
                writer.write(key, &rocks.get(key)?.unwrap_or_default())?;
                self.disk.give_way(READ_BYTES);
            }
            writer.flush()
        };
        thread::scope(|scope| {
            let readers =
                Vec::from_iter(keys.chunks(keys.len().div_ceil(READERS)).map(|keys| scope.spawn(|| read(keys))));
            readers.into_iter().try_for_each(|reader| reader.join().unwrap_or(Err(Error::Abandoned)))
        })
    }
}

/// The delta that is being filled, and where the full ones go.
struct Writer<Sink>(Vec<u8>, Sink);

impl<Sink: Fn(Vec<u8>) -> Result<()>> Writer<Sink> {
    fn write(&mut self, key: &[u8], body: &[u8]) -> Result<()> {
        record::write_whole(&mut self.0, key, body);
        if self.0.len() >= DELTA_BYTES { self.flush() } else { Ok(()) }
    }

    fn flush(&mut self) -> Result<()> {
        if self.0.is_empty() { Ok(()) } else { self.1(std::mem::take(&mut self.0)) }
    }
}
