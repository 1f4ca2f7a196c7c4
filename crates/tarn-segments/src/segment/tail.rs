//! The part of a segment that stays in memory: its patches, and an index each for those and for its rows.
//!
//! ```text
//! tail:   patches  index of patches  index of rows  padding
//! index:  records:u32  blocks:u32  filter_blocks:u32  first_hash:u64 * blocks  end:u32 * blocks  filter
//! ```

use super::block::TRAILER_BYTES;
use super::filter::{self, Filter};
use crate::hashes::Hashes;
use crate::list::FileInfo;
use crate::record::Record;
use crate::varint;
use std::ops::Range;

/// Small rows share a block of up to this size. A larger row has a block to itself.
pub(crate) const ROW_BLOCK_BYTES: usize = 2048;
/// Patches are in memory, where looking through a block is all that a read costs.
pub(super) const PATCH_BLOCK_BYTES: usize = 256;

/// The two indexes. The patches are kept [in pages](super::resident).
pub(crate) struct Tail {
    pub patch_index: Index,
    pub row_index: Index,
}

/// Finds the one block in which a hash can be. Records with the same hash are always in the same block.
pub(crate) struct Index {
    records: u32,
    /// The first hash in each block.
    first_hashes: Vec<u64>,
    /// The offset at which each block ends, and the next starts.
    ends: Vec<u32>,
    filter: Filter,
}

impl Tail {
    /// Also gives the patches. `None` if it is malformed. A filter that is larger than `filter_bytes_max` is left out.
    pub(super) fn decode<'a>(
        mut bytes: &'a [u8],
        info: &FileInfo,
        filter_bytes_max: usize,
    ) -> Option<(Tail, &'a [u8])> {
        let patches = bytes.split_off(..info.patch_bytes as usize)?;
        let patch_index = Index::take(&mut bytes, info.patch_bytes, filter_bytes_max)?;
        let row_index = Index::take(&mut bytes, info.row_bytes, filter_bytes_max)?;
        Some((Tail { patch_index, row_index }, patches))
    }

    pub fn index_bytes(&self) -> usize {
        self.patch_index.memory_bytes() + self.row_index.memory_bytes()
    }
}

/// Looks through a block for a key. The outer `None` means that the block is malformed.
#[inline]
pub(crate) fn find<'a>(mut block: &'a [u8], key: &[u8]) -> Option<Option<Record<'a>>> {
    while !block.is_empty() {
        let record = Record::take(&mut block)?;
        // Keys mostly differ at one of their ends, and looking there first saves a call.
        if (record.key.last() == key.last()) & (record.key.first() == key.first()) && record.key == key {
            return Some(Some(record));
        }
    }
    Some(None)
}

fn take_words<T, const BYTES: usize>(bytes: &mut &[u8], count: u32, decode: fn([u8; BYTES]) -> T) -> Option<Vec<T>> {
    Some(bytes.split_off(..count as usize * BYTES)?.as_chunks().0.iter().copied().map(decode).collect())
}

impl Index {
    fn take(bytes: &mut &[u8], size_bytes: u64, filter_bytes_max: usize) -> Option<Index> {
        let [records, blocks, filter_blocks] = take_words(bytes, 3, u32::from_le_bytes)?.try_into().ok()?;
        let first_hashes = take_words(bytes, blocks, u64::from_le_bytes)?;
        let ends = take_words(bytes, blocks, u32::from_le_bytes)?;
        let filter = bytes.split_off(..filter_blocks as usize * filter::BLOCK_BYTES)?;
        let filter = if filter.len() <= filter_bytes_max { Filter::decode(filter) } else { Filter::default() };
        let is_sound = first_hashes.is_sorted_by(|one, next| one < next)
            && ends.is_sorted_by(|one, next| one < next)
            && u64::from(ends.last().copied().unwrap_or(0)) == size_bytes
            && records >= blocks;
        is_sound.then_some(Index { records, first_hashes, ends, filter })
    }

    /// False only if no record has this hash.
    #[inline]
    pub fn may_have(&self, hash: u64) -> bool {
        !self.ends.is_empty() && self.filter.may_have(hash)
    }

    #[inline]
    pub fn block_count(&self) -> usize {
        self.ends.len()
    }

    /// How many blocks start at or before a hash.
    #[inline]
    pub fn blocks_through(&self, hash: u64) -> usize {
        self.first_hashes.partition_point(|first| *first <= hash)
    }

    /// The bytes of the block that would have a hash.
    #[inline]
    pub fn block_of(&self, hash: u64) -> Option<Range<usize>> {
        self.blocks_through(hash).checked_sub(1).map(|block| self.bytes_of(block..block + 1))
    }

    /// The blocks that may have hashes of a range.
    pub fn blocks_in(&self, hashes: Hashes) -> Range<usize> {
        self.blocks_through(hashes.first).saturating_sub(1)..self.blocks_through(hashes.last)
    }

    /// About how many bytes of records have hashes up to `hash`, given that none that counts is above `last`.
    pub fn bytes_through(&self, hash: u64, last: u64) -> u64 {
        let Some(block) = self.blocks_through(hash).checked_sub(1) else { return 0 };
        let last = self.first_hashes.get(block + 1).map_or(last, |next| next - 1);
        let fraction = Hashes { first: self.first_hashes[block], last }.fraction_in(Hashes { first: 0, last: hash });
        let bytes = self.bytes_of(block..block + 1);
        bytes.start as u64 + (bytes.len() as f64 * fraction) as u64
    }

    #[inline]
    pub fn bytes_of(&self, blocks: Range<usize>) -> Range<usize> {
        let start_of = |block: usize| block.checked_sub(1).map_or(0, |before| self.ends[before] as usize);
        start_of(blocks.start)..start_of(blocks.end)
    }

    /// As many of the first of `blocks` as fit in `size_bytes`, and at least one.
    pub fn first_blocks(&self, blocks: Range<usize>, size_bytes: usize) -> Range<usize> {
        let limit = self.bytes_of(blocks.clone()).start + size_bytes;
        blocks.start..blocks.start + self.ends[blocks].partition_point(|end| *end as usize <= limit).max(1)
    }

    /// About how large the row with this hash is, if there may be one.
    pub fn row_bytes(&self, hash: u64) -> Option<usize> {
        let block_bytes = self.may_have(hash).then(|| self.block_of(hash))??.len();
        let mean_bytes = (self.ends.last()? / self.records) as usize;
        Some(if block_bytes > ROW_BLOCK_BYTES { block_bytes } else { mean_bytes.min(block_bytes) })
    }

    /// The exact length of the body of the row with this key and its hash, if that row is so large that it has a block to itself.
    pub fn lone_body_bytes(&self, hash: u64, key: &[u8]) -> Option<usize> {
        let block = self.blocks_through(hash).checked_sub(1).filter(|block| self.first_hashes[*block] == hash)?;
        let block_bytes = Some(self.bytes_of(block..block + 1).len()).filter(|bytes| *bytes > ROW_BLOCK_BYTES)?;
        let rest_bytes = block_bytes.checked_sub(TRAILER_BYTES + varint::size_bytes(key.len()) + key.len())?;
        let mut bodies = (1..=varint::BYTES_MAX).filter_map(|length_bytes| rest_bytes.checked_sub(length_bytes));
        bodies.find(|body_bytes| body_bytes + varint::size_bytes(2 * body_bytes) == rest_bytes)
    }

    fn memory_bytes(&self) -> usize {
        size_of_val(&self.first_hashes[..]) + size_of_val(&self.ends[..]) + self.filter.size_bytes()
    }
}

/// An index of records that come in order of hash.
#[derive(Default)]
pub(super) struct IndexBuilder {
    pub hashes: Vec<u64>,
    first_hashes: Vec<u64>,
    starts: Vec<u32>,
}

impl IndexBuilder {
    /// Whether the next record starts a block, given whether it would overfill the present one.
    #[inline]
    pub fn needs_block(&self, hash: u64, is_full: bool) -> bool {
        self.hashes.last().is_none_or(|last| is_full && *last != hash)
    }

    /// Offsets that do not fit are cut short here, and the writer refuses such a file at its end.
    pub fn start_block(&mut self, hash: u64, offset: u64) {
        self.first_hashes.push(hash);
        self.starts.push(offset as u32);
    }

    #[inline]
    pub fn add(&mut self, hash: u64) {
        assert!(self.hashes.last().is_none_or(|last| *last <= hash), "a segment's records are in order");
        self.hashes.push(hash);
    }

    pub fn encode(&self, size_bytes: u64, filter_bits_per_key: usize, out: &mut Vec<u8>) {
        let filter = Filter::build(&self.hashes, filter_bits_per_key);
        let counts = [self.hashes.len(), self.first_hashes.len(), filter.size_bytes() / filter::BLOCK_BYTES];
        let ends = self.starts.iter().copied().chain([size_bytes as u32]).skip(1);
        out.extend(counts.into_iter().flat_map(|count| (count as u32).to_le_bytes()));
        out.extend(self.first_hashes.iter().copied().flat_map(u64::to_le_bytes));
        out.extend(ends.flat_map(u32::to_le_bytes));
        filter.encode(out);
    }
}
