//! What the next cut must carry.
//!
//! Each row that has been resolved since the last cut has one entry, and `set` [marks](crate::marks) what it changes. At the cut,
//! or sooner if the row is evicted or the list grows long, the entry is *retired* into a chunk. A chunk is a run of
//! [records](tarn_segments::record) and their CRC-32C.

use crate::cache::{Address, Arena, Header, RowMut, RowRef};
use crate::error::{Error, Result};
use bytes::Bytes;
use std::collections::VecDeque;
use tarn_segments::Record;

const CHUNK_BYTES: usize = 64 << 10;
/// A row goes whole unless a patch saves more than this, since a whole row is quicker to write and to apply.
const PATCH_SAVING_BYTES_MIN: usize = 8;
/// This much of a row mostly holds its header, its key and its marks.
pub(crate) const HEAD_BYTES: usize = 96;
/// How many entries ahead a row's changed bytes are prefetched. Its header is prefetched twice as far ahead.
const LOOKAHEAD: usize = 8;

/// A handle on a row of a [`State`](crate::State), valid until the step ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Row(u32);

#[derive(Clone, Copy)]
pub(crate) struct Change {
    pub address: Address,
    pub is_written: bool,
    /// Whether a standby has the row, before this change.
    pub existed: bool,
    is_retired: bool,
}

#[derive(Default)]
pub(crate) struct Changes {
    entries: VecDeque<Change>,
    /// The number of the first entry. Numbers wrap.
    first: u32,
    open_chunk: Vec<u8>,
    chunks: Vec<Bytes>,
    chunk_bytes: usize,
}

impl Changes {
    /// The row's entry, if it has one. A header is never cleaned, so its number counts only if the entry agrees.
    #[inline]
    pub fn find(&self, address: Address, header: &Header) -> Option<Row> {
        let entry = self.entries.get(header.change.wrapping_sub(self.first) as usize)?;
        (entry.address == address && !entry.is_retired).then_some(Row(header.change))
    }

    #[inline]
    pub fn add(&mut self, address: Address, mut row: RowMut<'_>) -> Row {
        // Now, while the row is in the processor's cache, so that a cut writes to no row.
        crate::marks::clear(row.marks().uncut);
        row.header.change = self.first.wrapping_add(self.entries.len() as u32);
        let existed = row.header.body_bytes() > 0;
        self.entries.push_back(Change { address, is_written: false, existed, is_retired: false });
        Row(row.header.change)
    }

    #[inline]
    pub fn get(&self, row: Row) -> &Change {
        self.entries.get(row.0.wrapping_sub(self.first) as usize).expect("a row is used only in its own step")
    }

    #[inline]
    pub fn get_mut(&mut self, row: Row) -> &mut Change {
        self.entries.get_mut(row.0.wrapping_sub(self.first) as usize).expect("a row is used only in its own step")
    }

    /// Where the row is, unless its entry has been retired.
    pub fn address_of(&self, row: Row) -> Option<Address> {
        Some(self.get(row)).filter(|change| !change.is_retired).map(|change| change.address)
    }

    /// Retires the entry of a row that is about to leave the cache.
    pub fn retire(&mut self, row: Row, arena: &Arena) {
        let change = *self.get(row);
        self.get_mut(row).is_retired = true;
        self.encode(change, arena.row(change.address));
    }

    pub fn retire_oldest(&mut self, count: usize, arena: &Arena) {
        for _ in 0..count {
            self.prefetch(arena);
            let Some(change) = self.entries.pop_front() else { return };
            self.first = self.first.wrapping_add(1);
            if change.is_pending() {
                self.encode(change, arena.row(change.address));
            }
        }
    }

    #[inline]
    fn prefetch(&self, arena: &Arena) {
        let pending_at = |place: usize| self.entries.get(place).filter(|change| change.is_pending());
        if let Some(far) = pending_at(2 * LOOKAHEAD) {
            arena.prefetch(far.address, 0..HEAD_BYTES);
        }
        if let Some(near) = pending_at(LOOKAHEAD) {
            let row = arena.row(near.address);
            let (offset, body_bytes) = (row.header.body_offset(), row.header.body_bytes());
            if offset + body_bytes > HEAD_BYTES {
                let stretches = row.uncut().stretches(body_bytes);
                stretches
                    .for_each(|stretch| arena.prefetch(near.address, offset + stretch.start..offset + stretch.end));
            }
        }
    }

    #[inline]
    fn encode(&mut self, change: Change, row: RowRef<'_>) {
        let body = row.body();
        if !change.is_pending() || (!change.existed && body.is_empty()) {
            return;
        }
        let pays = |patch_bytes, row_bytes| patch_bytes + PATCH_SAVING_BYTES_MIN < row_bytes;
        row.uncut().write_record(&mut self.open_chunk, row.key(), body, pays);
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
    pub fn cut(&mut self, wanted: bool, arena: &Arena) -> Vec<Bytes> {
        let count = self.entries.len();
        if wanted {
            self.retire_oldest(count, arena);
            self.close_chunk();
        } else {
            self.entries.clear();
            self.first = self.first.wrapping_add(count as u32);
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

impl Change {
    #[inline]
    fn is_pending(&self) -> bool {
        !self.is_retired && self.is_written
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
