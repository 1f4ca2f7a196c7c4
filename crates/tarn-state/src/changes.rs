//! What the next cut must carry.
//!
//! Each row that has been resolved since the last cut has one entry, in which `set` marks what it changes. At the cut,
//! or sooner if the row is evicted or the list grows long, the entry is *retired* into a chunk. A chunk is a run of
//! [records](crate::record) and their CRC-32C.

use crate::cache::{Address, Arena, HEADER_BYTES, Header, RowRef};
use crate::error::{Error, Result};
use crate::mask::Mask;
use crate::record::{self, MASK_BYTES};
use crate::varint;
use bytes::Bytes;
use std::collections::VecDeque;

const CHUNK_BYTES: usize = 64 << 10;
/// A standby may have to read the row of every patch in a chunk from its disk, and holds them all until it applies it.
const SPILLED_CHUNK_PATCHES_MAX: usize = 128;
/// Once a state has spilled, a row is sent whole unless a patch saves this much, which is worth the risk of a read.
const SPILLED_SAVING_BYTES_MIN: usize = 128;
/// Beyond this, the keys of one cut's changes are not listed.
const KEYS_BYTES_MAX: usize = 16 << 20;
/// How many entries ahead a row's changed bytes are prefetched. Its header is prefetched twice as far ahead.
const LOOKAHEAD: usize = 8;

/// A handle on a row of a [`State`](crate::State), valid until the step ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Row(u32);

/// What a standby has of a row, before this change.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Before {
    Absent,
    /// It was read from the store, so the standby would probably have to read its own in order to patch it.
    Cold,
    Warm,
}

#[derive(Clone, Copy)]
pub(crate) struct Change {
    pub address: Address,
    pub mask: Mask,
    pub before: Before,
    is_retired: bool,
}

#[derive(Default)]
pub(crate) struct Changes {
    entries: VecDeque<Change>,
    /// The number of the first entry. Numbers wrap.
    first: u32,
    open_chunk: Vec<u8>,
    open_patches: usize,
    pub has_spilled: bool,
    chunks: Vec<Bytes>,
    chunk_bytes: usize,
    keys: Keys,
}

/// The keys of the entries that have been retired, each after its length.
#[derive(Default)]
struct Keys {
    list: Vec<u8>,
    has_gaps: bool,
}

impl Keys {
    #[inline]
    fn push(&mut self, key: &[u8]) {
        self.has_gaps |= self.list.len() >= KEYS_BYTES_MAX;
        if !self.has_gaps {
            varint::write(key.len(), |byte| self.list.push(byte));
            self.list.extend_from_slice(key);
        }
    }
}

/// Takes the first key off a list that [`Changes::take_keys`] gave. `None` if there is none, or it is cut short.
pub(crate) fn take_key<'a>(list: &mut &'a [u8]) -> Option<&'a [u8]> {
    let key_bytes = varint::take(list)?;
    list.split_off(..key_bytes)
}

impl Changes {
    /// The row's entry, if it has one. A header is never cleaned, so its number counts only if the entry agrees.
    #[inline]
    pub fn find(&self, address: Address, header: &Header) -> Option<Row> {
        let entry = self.entries.get(header.change.wrapping_sub(self.first) as usize)?;
        (entry.address == address && !entry.is_retired).then_some(Row(header.change))
    }

    #[inline]
    pub fn add(&mut self, address: Address, header: &mut Header, before: Before) -> Row {
        header.change = self.first.wrapping_add(self.entries.len() as u32);
        self.entries.push_back(Change { address, mask: Mask::NONE, before, is_retired: false });
        Row(header.change)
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
            arena.prefetch(far.address, 0..2 * HEADER_BYTES);
        }
        if let Some(near) = pending_at(LOOKAHEAD) {
            let header = arena.row(near.address).header;
            for stretch in near.mask.stretches(header.body_bytes()) {
                arena.prefetch(near.address, header.body_offset() + stretch.start..header.body_offset() + stretch.end);
            }
        }
    }

    #[inline]
    fn encode(&mut self, change: Change, row: RowRef<'_>) {
        let body = row.body();
        if !change.is_pending() || (change.before == Before::Absent && body.is_empty()) {
            return;
        }
        self.keys.push(row.key());
        let overhead_bytes = if self.has_spilled { SPILLED_SAVING_BYTES_MIN } else { MASK_BYTES };
        if change.before == Before::Warm && change.mask.marked_bytes(body.len()) + overhead_bytes < body.len() {
            record::write_patch(&mut self.open_chunk, row.key(), body, change.mask);
            self.open_patches += usize::from(self.has_spilled);
        } else {
            record::write_whole(&mut self.open_chunk, row.key(), body);
        }
        if self.open_chunk.len() >= CHUNK_BYTES || self.open_patches >= SPILLED_CHUNK_PATCHES_MAX {
            self.close_chunk();
            self.open_chunk.reserve(CHUNK_BYTES + CHUNK_BYTES / 16);
        }
    }

    fn close_chunk(&mut self) {
        let mut chunk = std::mem::take(&mut self.open_chunk);
        self.open_patches = 0;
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
            for change in self.entries.drain(..).filter(Change::is_pending) {
                self.keys.push(arena.row(change.address).key());
            }
            self.first = self.first.wrapping_add(count as u32);
            (self.open_chunk, self.open_patches, self.chunks) = Default::default();
        }
        if self.entries.capacity() > 4 * count {
            self.entries.shrink_to(2 * count);
        }
        self.take_chunks()
    }

    /// The keys of the changes that have been retired since this was last called, unless there were too many.
    pub fn take_keys(&mut self) -> Option<Bytes> {
        // A copy, since it is kept for long, and the list's room will be needed again.
        let keys = (!std::mem::take(&mut self.keys.has_gaps)).then(|| Bytes::copy_from_slice(&self.keys.list));
        self.keys.list.shrink_to(2 * self.keys.list.len());
        self.keys.list.clear();
        keys
    }

    pub fn count(&self) -> usize {
        self.entries.len()
    }

    /// The length of the chunks that wait to be taken.
    pub fn chunk_bytes(&self) -> usize {
        self.chunk_bytes
    }

    pub fn allocated_bytes(&self) -> usize {
        self.entries.capacity() * size_of::<Change>() + self.keys.list.capacity()
    }
}

impl Change {
    #[inline]
    fn is_pending(&self) -> bool {
        !self.is_retired && self.mask != Mask::NONE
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
    let mut records = unchecked_records_of(chunk);
    std::iter::from_fn(move || Some(record::Record::take(&mut records)?.key))
}

pub(crate) fn unchecked_records_of(chunk: &[u8]) -> &[u8] {
    &chunk[..chunk.len().saturating_sub(size_of::<u32>())]
}
