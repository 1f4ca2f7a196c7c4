//! What the next cut must carry.
//!
//! Each row that has been written since the last cut has one entry, and `set` [marks](crate::marks) what it changes. At the cut,
//! or sooner if the row is evicted or the list grows long, the entry is *retired* into a chunk. A chunk is a run of
//! [records](tarn_segments::record) and their CRC-32C.

use crate::cache::{Address, Arena, BATCH_KEYS, Header, RowMut, prefetch_ahead};
use crate::error::{Error, Result};
use bytes::Bytes;
use std::collections::VecDeque;
use std::num::NonZeroU32;
use tarn_segments::Record;

const CHUNK_BYTES: usize = 64 << 10;
/// How far beyond its end a chunk's memory starts loading.
const CHUNK_LEAD_BYTES: usize = 1 << 10;
/// A row goes whole unless a patch saves more than this, since a whole row is quicker to write and to apply.
const PATCH_SAVING_BYTES_MIN: usize = 8;
/// This much of a row mostly holds its header, its key and its marks.
pub(crate) const HEAD_BYTES: usize = 96;
/// Loading a few lines too many costs less than finding out which are needed.
pub(crate) const PREFETCHED_WHOLE_BYTES_MAX: usize = 128;

#[derive(Clone, Copy)]
struct Change {
    address: Address,
    /// Whether a standby has the row, before this change.
    existed: bool,
    is_retired: bool,
}

#[derive(Default)]
pub(crate) struct Changes {
    entries: VecDeque<Change>,
    /// The number of the first entry. Numbers wrap. They go up by two, and a header has one more, which is never zero.
    first: u32,
    open_chunk: Vec<u8>,
    chunks: Vec<Bytes>,
    chunk_bytes: usize,
}

impl Changes {
    /// Must be called before a change to a row is marked. It `existed` if its body was not empty.
    #[inline(always)]
    pub fn note_write(&mut self, address: Address, header: &mut Header, uncut: &mut [u8], existed: bool) {
        if { header.change }.is_none() {
            crate::marks::clear(uncut);
            header.change = NonZeroU32::new(self.first.wrapping_add(2 * self.entries.len() as u32) | 1);
            self.entries.push_back(Change { address, existed, is_retired: false });
        }
    }

    #[inline]
    fn entry_of(&mut self, header: &Header) -> Option<&mut Change> {
        Some(&mut self.entries[{ header.change }?.get().wrapping_sub(self.first) as usize / 2])
    }

    #[inline]
    pub fn note_move(&mut self, header: &Header, to: Address) {
        self.entry_of(header).into_iter().for_each(|change| change.address = to);
    }

    /// Retires the entry, if it has one, of a row that is about to leave the cache.
    pub fn retire(&mut self, row: RowMut<'_>) {
        if let Some(change) = self.entry_of(row.header) {
            change.is_retired = true;
            let existed = change.existed;
            self.encode(existed, row);
        }
    }

    pub fn retire_oldest(&mut self, count: usize, arena: &mut Arena, usual_row_bytes: usize) {
        let is_small = usual_row_bytes <= PREFETCHED_WHOLE_BYTES_MAX;
        let wanted_bytes = if is_small { usual_row_bytes } else { HEAD_BYTES };
        self.take_oldest(count, arena, wanted_bytes, |changes, batch, arena| {
            for change in batch.iter().take_while(|_| !is_small) {
                let row = arena.row(change.address);
                let offset = row.header.body_offset();
                for stretch in row.uncut().stretches(row.header.body_bytes()) {
                    arena.prefetch(change.address, offset + stretch.start..offset + stretch.end);
                }
            }
            batch.iter().for_each(|change| changes.encode(change.existed, arena.row_mut(change.address)));
        });
    }

    /// Takes off so many entries. `retire` gets those that are not retired, in batches whose rows have started loading.
    fn take_oldest(
        &mut self,
        count: usize,
        arena: &mut Arena,
        wanted_bytes: usize,
        retire: impl Fn(&mut Changes, &[Change], &mut Arena),
    ) {
        let (mut left, mut batch) = (count.min(self.entries.len()), Vec::new());
        while left > 0 {
            let count = left.min(BATCH_KEYS);
            batch.clear();
            batch.extend(self.entries.drain(..count).filter(|change| !change.is_retired));
            (self.first, left) = (self.first.wrapping_add(2 * count as u32), left - count);
            batch.iter().for_each(|change| arena.prefetch(change.address, 0..wanted_bytes));
            retire(self, &batch, arena);
        }
    }

    #[inline]
    fn encode(&mut self, existed: bool, row: RowMut<'_>) {
        row.header.change = None;
        let row = row.as_ref();
        let body = row.body();
        if !existed && body.is_empty() {
            return;
        }
        let pays = |patch_bytes, row_bytes| patch_bytes + PATCH_SAVING_BYTES_MIN < row_bytes;
        let start = self.open_chunk.len();
        row.uncut().write_record(&mut self.open_chunk, row.key(), body, pays);
        prefetch_ahead(&self.open_chunk[start..], CHUNK_LEAD_BYTES);
        if self.open_chunk.len() >= CHUNK_BYTES {
            self.close_chunk();
            self.open_chunk.reserve(CHUNK_BYTES + CHUNK_BYTES / 16);
        }
    }

    fn close_chunk(&mut self) {
        let mut chunk = std::mem::take(&mut self.open_chunk);
        if !chunk.is_empty() {
            chunk.extend(tarn_protocol::wire::checksum(&chunk).to_le_bytes());
            if chunk.len() < CHUNK_BYTES {
                chunk.shrink_to_fit();
            }
            self.chunk_bytes += chunk.len();
            self.chunks.push(chunk.into());
        }
    }

    /// The chunks that are already full.
    pub fn take_chunks(&mut self) -> Vec<Bytes> {
        self.chunk_bytes = 0;
        std::mem::take(&mut self.chunks)
    }

    /// Empties the list, and returns all its chunks if they are `wanted`.
    pub fn cut(&mut self, wanted: bool, arena: &mut Arena, usual_row_bytes: usize) -> Vec<Bytes> {
        let count = self.entries.len();
        if wanted {
            self.retire_oldest(count, arena, usual_row_bytes);
            self.close_chunk();
        } else {
            self.take_oldest(count, arena, size_of::<Header>(), |_, batch, arena| {
                batch.iter().for_each(|change| arena.row_mut(change.address).header.change = None);
            });
            (self.open_chunk, self.chunks) = Default::default();
        }
        if self.entries.capacity() > 4 * count {
            self.entries.shrink_to(2 * count);
        }
        self.take_chunks()
    }

    pub fn count(&self) -> usize {
        self.entries.len()
    }

    /// The length of the chunks that wait to be taken.
    pub fn chunk_bytes(&self) -> usize {
        self.chunk_bytes
    }

    pub fn allocated_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<Change>()
    }
}

/// A chunk's records, once its checksum has been checked.
pub(crate) fn records_of(chunk: &[u8]) -> Result<&[u8]> {
    match chunk.split_last_chunk() {
        Some((records, checksum))
            if !records.is_empty() && tarn_protocol::wire::checksum(records).to_le_bytes() == *checksum =>
        {
            Ok(records)
        }
        _ => Err(Error::transfer(format!("a cut's chunk of {} bytes does not match its checksum", chunk.len()))),
    }
}

/// The keys of the rows that a chunk changes. It checks nothing, so it is for a chunk that is applied too.
pub fn changed_keys(chunk: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut records = &chunk[..chunk.len().saturating_sub(size_of::<u32>())];
    std::iter::from_fn(move || Some(Record::take(&mut records)?.key))
}
