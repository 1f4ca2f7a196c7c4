//! Walking the rows of one run, or its patches, in order of hash.

use crate::disk::Buffer;
use crate::error::Result;
use crate::hashes::hash_of;
use crate::record::Record;
use crate::segment::{Records, Resident};
use crate::view::Slice;
use std::ops::Range;

pub(super) struct Cursor {
    /// The place of its run among those that are merged.
    pub age: usize,
    pub has_patches: bool,
    /// The hash of the present record.
    pub hash: u64,
    pub is_deletion: bool,
    slices: std::vec::IntoIter<Slice>,
    open: Option<(Slice, Resident)>,
    piece_bytes: usize,
    buffer: Buffer,
    /// The records of the present block, if they are not in the buffer as they are.
    expanded: Vec<u8>,
    is_expanded: bool,
    /// The blocks of the open slice that have not been read, or its pages of patches that have not been entered.
    unread: Range<usize>,
    /// The blocks in the buffer that have not been entered, and where the first of them is.
    buffered: Range<usize>,
    next_block_at: usize,
    /// Where the present record is in its source, and where the records around it end.
    record: Range<usize>,
    records_end: usize,
}

impl Cursor {
    /// It has no record until it has been advanced.
    pub fn new(age: usize, has_patches: bool, slices: Vec<Slice>, piece_bytes: usize) -> Cursor {
        Cursor {
            age,
            has_patches,
            hash: 0,
            is_deletion: false,
            slices: slices.into_iter(),
            open: None,
            piece_bytes,
            buffer: Buffer::default(),
            expanded: Vec::new(),
            is_expanded: false,
            unread: 0..0,
            buffered: 0..0,
            next_block_at: 0,
            record: 0..0,
            records_end: 0,
        }
    }

    #[inline]
    fn source(&self) -> &[u8] {
        match &self.open {
            Some((_, tail)) if self.has_patches => &tail.pages()[self.unread.start - 1],
            _ if self.is_expanded => &self.expanded,
            _ => self.buffer.bytes(),
        }
    }

    /// The present record, encoded.
    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.source()[self.record.clone()]
    }

    #[inline]
    pub fn record(&self) -> Record<'_> {
        Record::take(&mut self.bytes()).expect("it has been decoded once")
    }

    /// False after the last record.
    #[inline]
    pub fn advance(&mut self) -> Result<bool> {
        loop {
            while self.record.end == self.records_end {
                if !self.enter_block()? {
                    return Ok(false);
                }
            }
            let (Slice { hashes, segment, .. }, _) = self.open.as_ref().expect("a block has been entered");
            let mut rest = &self.source()[self.record.end..self.records_end];
            let record = Record::take(&mut rest).filter(|record| record.is_patch == self.has_patches);
            let record = record.ok_or_else(|| segment.malformed())?;
            let (hash, is_deletion, end) = (hash_of(record.key), record.is_deletion(), self.records_end - rest.len());
            self.record = self.record.end..end;
            // The first and the last block may reach beyond the slice.
            if hashes.contains(hash) {
                if hash < self.hash {
                    return Err(segment.malformed());
                }
                (self.hash, self.is_deletion) = (hash, is_deletion);
                return Ok(true);
            }
        }
    }

    /// Takes one step towards more records: to the next block, piece or slice. False if there are none.
    fn enter_block(&mut self) -> Result<bool> {
        match &self.open {
            Some((slice, tail)) if !self.buffered.is_empty() => {
                let (block, at) = (self.buffered.start, self.next_block_at);
                let bytes = tail.row_index.bytes_of(block..block + 1);
                let stored = &self.buffer.bytes()[at..][..bytes.len()];
                (self.is_expanded, self.record, self.records_end) =
                    match slice.segment.decode(bytes.start as u64, stored, &mut self.expanded)? {
                        Records::InPlace(size_bytes) => (false, at..at, at + size_bytes),
                        Records::Expanded => (true, 0..0, self.expanded.len()),
                    };
                (self.buffered.start, self.next_block_at) = (block + 1, at + bytes.len());
            }
            Some((_, tail)) if self.has_patches && !self.unread.is_empty() => {
                (self.record, self.records_end) = (0..0, tail.pages()[self.unread.start].len());
                self.unread.start += 1;
            }
            Some((slice, tail)) if !self.unread.is_empty() => {
                let blocks = tail.row_index.first_blocks(self.unread.clone(), self.piece_bytes);
                let Range { start, end } = tail.row_index.bytes_of(blocks.clone());
                let lengths = blocks.clone().map(|block| tail.row_index.bytes_of(block..block + 1).len());
                self.next_block_at =
                    slice.segment.read_blocks(start as u64..end as u64, lengths, &mut self.buffer)?.start;
                (self.unread.start, self.buffered) = (blocks.end, blocks);
            }
            _ => {
                self.open = None;
                let Some(slice) = self.slices.next() else { return Ok(false) };
                let tail = slice.loaded().cloned().map_or_else(|| slice.segment.unshared_tail(slice.hashes), Ok)?;
                self.unread =
                    if self.has_patches { 0..tail.pages().len() } else { tail.row_index.blocks_in(slice.hashes) };
                self.open = Some((slice, tail));
            }
        }
        Ok(true)
    }
}
