//! Proving that a view can be read: its files open, and each patch fits the row that it lies on.
//!
//! Whether a patch fits depends only on the length of the row's previous version. That is in memory if it is a patch too, and
//! in the index if the row has a block to itself. Only other rows are read.

use crate::disk::{self, Buffer, Wanted};
use crate::error::{Error, Result};
use crate::hashes::{family_of, hash_of};
use crate::list::Name;
use crate::record::Record;
use crate::remote::{Contents, RemoteRange};
use crate::segment::{self, Records, Segment};
use crate::view::{Slice, View};
use std::ops::Range;
use std::sync::Arc;

/// Blocks are read together until they take this much.
const READ_BYTES: u64 = 1 << 20;
/// Rows that pass through a sieve are read whole, this many at a time.
const SIFTED_KEYS: usize = 128;

/// One whose row has yet to be found.
struct Patch {
    hash: u64,
    /// The place of its run, or 0 once it has been found to fit.
    age: usize,
    /// Where it starts among the records.
    start: usize,
}

struct Proof<'a> {
    view: &'a View,
    records: Vec<u8>,
    buffer: Buffer,
    pace: &'a dyn Fn(),
}

impl View {
    /// Fails unless each file opens and each of its patches fits, but for the files that `are_proved` as part of an earlier view
    /// of the same history. It has about `memory_bytes` of patches and two tails in memory, and often calls `pace`. Blocks.
    pub fn prove(&self, are_proved: impl Fn(Name) -> bool, memory_bytes: usize, pace: &dyn Fn()) -> Result<()> {
        let (mut proof, mut patches) = (Proof { view: self, records: vec![], buffer: Buffer::default(), pace }, vec![]);
        for (age, run) in self.runs.iter().enumerate().rev() {
            for Slice { segment, hashes, .. } in run.slices.iter().filter(|it| !are_proved(it.segment.info().name)) {
                for page in segment.passing_tail(*hashes)?.pages() {
                    pace();
                    let mut rest = &page[..];
                    while !rest.is_empty() {
                        let patch =
                            Record::take(&mut rest).filter(|it| it.is_patch).ok_or_else(|| segment.malformed())?;
                        let hash = hash_of(patch.key);
                        if hashes.contains(hash) {
                            // The images lie on nothing.
                            (age > 0).then_some(()).ok_or_else(|| Error::misfit(patch.key))?;
                            patches.push(Patch { hash, age, start: proof.records.len() });
                            patch.write(&mut proof.records);
                        }
                    }
                    if proof.records.len() + size_of_val(&patches[..]) > memory_bytes {
                        proof.fit_all(std::mem::take(&mut patches))?;
                    }
                }
            }
        }
        proof.fit_all(patches)
    }
}

fn record_of<'a>(records: &'a [u8], patch: &Patch) -> Record<'a> {
    Record::take(&mut &records[patch.start..]).expect("a record was written there")
}

/// `older_bytes` is the length of the body that it lies on.
fn fit(records: &[u8], patch: &mut Patch, older_bytes: usize) -> Result<()> {
    let record = record_of(records, patch);
    patch.age = 0;
    if record.fits(older_bytes) { Ok(()) } else { Err(Error::misfit(record.key)) }
}

impl Proof<'_> {
    /// Takes them down the runs together, so that each tail is looked at once.
    fn fit_all(&mut self, mut patches: Vec<Patch>) -> Result<()> {
        patches.sort_unstable_by_key(|patch| patch.hash);
        for (age, run) in self.view.runs.iter().enumerate().rev() {
            if run.marker.is_some() {
                let is_sifted = |patch: &mut Patch| patch.age > age && run.sieve_of(patch.hash).is_some();
                self.fit_to_sifted(Vec::from_iter(patches.extract_if(.., is_sifted)), age)?;
            }
            for slice in &run.slices {
                let first = patches.partition_point(|patch| patch.hash < slice.hashes.first);
                let end = patches.partition_point(|patch| patch.hash <= slice.hashes.last);
                if patches[first..end].iter().any(|patch| patch.age > age) {
                    self.fit_to(slice, patches[first..end].iter_mut().filter(|patch| patch.age > age))?;
                }
            }
            patches.retain(|patch| patch.age > 0);
        }
        patches.iter_mut().try_for_each(|patch| fit(&self.records, patch, 0))?;
        self.records.clear();
        Ok(())
    }

    /// Settles those whose previous versions are in this slice.
    fn fit_to<'p>(&mut self, slice: &Slice, patches: impl Iterator<Item = &'p mut Patch>) -> Result<()> {
        (self.pace)();
        let (segment, tail) = (&slice.segment, slice.segment.passing_tail(slice.hashes)?);
        let (mut unread, mut unread_bytes) = (Vec::<(Range<u64>, Vec<&mut Patch>)>::new(), 0);
        for patch in patches {
            if let Some(block) = tail.patches_of(patch.hash)
                && let Some(older) =
                    segment::find(block, record_of(&self.records, patch).key).ok_or_else(|| segment.malformed())?
            {
                fit(&self.records, patch, older.body_bytes)?;
            } else if tail.row_index.may_have(patch.hash)
                && let Some(block) = tail.row_index.block_of(patch.hash)
            {
                let (record, block) = (record_of(&self.records, patch), block.start as u64..block.end as u64);
                // The members of a family have too few bits of the hash to be told apart by it.
                let lone =
                    family_of(record.key).is_none().then(|| tail.row_index.lone_body_bytes(patch.hash, record.key));
                if lone.flatten().is_some_and(|older_bytes| record.fits(older_bytes)) {
                    patch.age = 0;
                } else if let Some((_, others)) = unread.last_mut().filter(|(last, _)| *last == block) {
                    others.push(patch);
                } else {
                    if unread_bytes >= READ_BYTES {
                        self.fit_to_rows(segment, std::mem::take(&mut unread))?;
                        unread_bytes = 0;
                    }
                    unread_bytes += block.end - block.start;
                    unread.push((block, vec![patch]));
                }
            }
        }
        self.fit_to_rows(segment, unread)
    }

    /// Reads the blocks that may have the rows. A patch that a filter has misled is left as it is.
    fn fit_to_rows(&mut self, segment: &Arc<Segment>, blocks: Vec<(Range<u64>, Vec<&mut Patch>)>) -> Result<()> {
        if blocks.is_empty() {
            return Ok(());
        }
        (self.pace)();
        let (ranges, folder, fetched) = (blocks.iter().map(|(range, _)| range.clone()), &self.view.folder, &mut vec![]);
        let stored: Vec<&[u8]> = match segment.open_for_rows()? {
            Some(file) => {
                let wanted =
                    Vec::from_iter(ranges.map(|range| Wanted { file: file.clone(), range, wants_page_cache: false }));
                let places = disk::read_batch(&wanted, &mut self.buffer, folder.may_use_ring());
                places
                    .map_err(|(_, error)| segment.blame(error))?
                    .into_iter()
                    .map(|it| &self.buffer.bytes()[it])
                    .collect()
            }
            None => {
                let block = |range: Range<u64>| {
                    let contents = Contents::Blocks(vec![(range.end - range.start) as usize]);
                    RemoteRange { segment: segment.clone(), range, contents }
                };
                *fetched = folder.read_remote(ranges.map(block).collect(), false)?;
                fetched.iter().map(|bytes| &bytes[..]).collect()
            }
        };
        let mut expanded = Vec::new();
        for ((range, patches), bytes) in blocks.into_iter().zip(stored) {
            let rows = match segment.decode(range.start, bytes, &mut expanded)? {
                Records::InPlace(size_bytes) => &bytes[..size_bytes],
                Records::Expanded => &expanded,
            };
            for patch in patches {
                let row =
                    segment::find(rows, record_of(&self.records, patch).key).ok_or_else(|| segment.malformed())?;
                row.map_or(Ok(()), |row| fit(&self.records, patch, row.body_bytes))?;
            }
        }
        Ok(())
    }

    /// For patches that lie on the marker at `age`, whose sieve may shorten a row.
    fn fit_to_sifted(&self, mut patches: Vec<Patch>, age: usize) -> Result<()> {
        let below = View::new(&self.view.folder, self.view.runs[..=age].to_vec(), self.view.fold_from).unloaded();
        for patches in patches.chunks_mut(SIFTED_KEYS) {
            (self.pace)();
            let keys = Vec::from_iter(patches.iter().map(|patch| record_of(&self.records, patch).key));
            let bodies = below.read_as(&keys, false)?;
            for (place, patch) in patches.iter_mut().enumerate() {
                fit(&self.records, patch, bodies.get(place).map_or(0, <[u8]>::len))?;
            }
        }
        Ok(())
    }
}
