//! Making a run of a batch of records.

use crate::error::{Error, Result};
use crate::hashes::{Hashes, hash_of};
use crate::policy::Files;
use crate::record::Record;
use crate::run_writer::RunWriter;
use crate::versions::Versions;
use crate::view::{Run, View};

const LOOKAHEAD: usize = 64;

/// Where a record is in its batch.
#[derive(Clone, Copy, Default)]
struct Entry {
    hash: u64,
    start: u32,
    /// Twice its length, and one more for a patch.
    length_and_kind: u32,
}

impl Entry {
    const BATCH_BYTES_MAX: usize = (u32::MAX / 2) as usize;

    #[inline]
    fn bytes(self, batch: &[u8]) -> &[u8] {
        &batch[self.start as usize..][..self.length_and_kind as usize / 2]
    }

    fn record(self, batch: &[u8]) -> Record<'_> {
        Record::take(&mut self.bytes(batch)).expect("it has been decoded once")
    }
}

/// Writes a run that is to lie on `view`.
pub(crate) fn write_run(view: &View, batch: &[u8], files: Files) -> Result<Run> {
    let mut writer = RunWriter::new(&view.folder, &view.runs, Hashes::ALL, files);
    let (mut versions, mut joined) = (Versions::default(), Vec::new());
    let entries = sort(entries_of(batch)?);
    let (mut written, mut touched) = (0, 0);
    for same_hash in entries.chunk_by(|one, next| one.hash == next.hash) {
        if written >= touched {
            touched = entries.len().min(written + LOOKAHEAD);
            touch(&entries[written..touched], batch);
        }
        written += same_hash.len();
        if let [only] = same_hash {
            writer.push(only.hash, only.length_and_kind % 2 == 1, only.bytes(batch))?;
            continue;
        }
        let mut same_hash = same_hash.to_vec();
        same_hash.sort_unstable_by_key(|entry| (entry.record(batch).key, entry.start));
        for same_key in same_hash.chunk_by(|one, next| one.record(batch).key == next.record(batch).key) {
            same_key.iter().try_for_each(|entry| versions.add(&entry.record(batch)))?;
            let is_patch = versions.finish(same_key[0].record(batch).key, &mut joined);
            writer.push(same_key[0].hash, is_patch, &joined)?;
        }
    }
    writer.finish()?;
    Ok(Run { slices: writer.finished, marker: None })
}

/// Brings both ends of some records into the processor's cache, with all the misses under way at once.
fn touch(entries: &[Entry], batch: &[u8]) {
    let ends = entries.iter().map(|entry| entry.bytes(batch)).map(|bytes| bytes[0] ^ bytes[bytes.len() - 1]);
    std::hint::black_box(ends.fold(0, u8::wrapping_add));
}

fn entries_of(batch: &[u8]) -> Result<Vec<Entry>> {
    if batch.len() > Entry::BATCH_BYTES_MAX {
        return Err(Error::Invalid(format!("a batch of rows has {} bytes, and the limit is 2 GiB", batch.len())));
    }
    let (mut entries, mut rest) = (Vec::new(), batch);
    while !rest.is_empty() {
        let start = batch.len() - rest.len();
        let Some(record) = Record::take(&mut rest).filter(|record| record.fits(record.body_bytes)) else {
            return Err(Error::Invalid(format!("a batch of rows has a malformed record at byte {start}")));
        };
        let length_and_kind = 2 * (batch.len() - rest.len() - start) as u32 + u32::from(record.is_patch);
        entries.push(Entry { hash: hash_of(record.key), start: start as u32, length_and_kind });
    }
    Ok(entries)
}

/// Sorts by hash. Dealing the entries out by their leading bits does nearly all the work, except in large families.
fn sort(entries: Vec<Entry>) -> Vec<Entry> {
    let bits = (entries.len() / 4).max(2).ilog2().min(16);
    let bucket_of = |entry: &Entry| (entry.hash >> (u64::BITS - bits)) as usize;
    let mut places = vec![0u32; 1 << bits];
    entries.iter().for_each(|entry| places[bucket_of(entry)] += 1);
    places.iter_mut().fold(0, |start, place| start + std::mem::replace(place, start));
    let mut sorted = vec![Entry::default(); entries.len()];
    for entry in entries {
        let place = &mut places[bucket_of(&entry)];
        sorted[*place as usize] = entry;
        *place += 1;
    }
    let mut start = 0;
    for end in places {
        sorted[start..end as usize].sort_unstable_by_key(|entry| entry.hash);
        start = end as usize;
    }
    sorted
}
