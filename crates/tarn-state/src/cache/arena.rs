//! The memory that rows lie in.
//!
//! Rows are appended to a *log* of segments and changed in place. Memory is freed only a whole segment at a time,
//! oldest first, so one pass both evicts cold rows and closes holes, and no mix of row sizes can fragment it. A row
//! that a step creates or resizes may wait in *scratch* segments until the step ends and its size is known.

use super::header::{ALIGN_BYTES, Flag, HEADER_BYTES, Header, RowMut, RowRef};
use super::prefetch;
use super::spares::Spares;
use super::words::copy_bytes;
use std::collections::VecDeque;
use std::ops::Range;

const SEGMENT_BYTES_MIN: usize = 2 << 10;
/// Only a row that is larger gets a larger segment, all to itself.
pub(super) const SEGMENT_BYTES_MAX: usize = 2 << 20;
const SCRATCH_BYTES_KEPT: usize = 256 << 10;
/// How far beyond the end of the log its memory starts loading.
const APPEND_LEAD_BYTES: usize = 4 << 10;
const OFFSET_BITS: u32 = (SEGMENT_BYTES_MAX / ALIGN_BYTES).ilog2();
pub(crate) const SEGMENTS_MAX: usize = 1 << (u32::BITS - OFFSET_BITS);

/// Where a row is: a segment's number and an offset in it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Address(pub(super) u32);

/// A place in the log's order. Unlike an address, it is never used twice.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Position {
    /// Counts the segments that the log has ever had.
    pub sequence: u64,
    pub offset: usize,
}

/// Where to put a row.
#[derive(Clone, Copy, PartialEq, Eq, Default)]
pub(crate) enum Area {
    #[default]
    Log,
    Scratch,
}

#[derive(Default)]
struct Segment {
    bytes: Vec<u8>,
    area: Area,
    /// No row here was made dirty in a later generation, which lets a sweep skip idle segments.
    dirtied_in: u32,
}

#[derive(Default)]
pub(crate) struct Arena {
    spares: Spares,
    segments: Vec<Segment>,
    vacant: Vec<usize>,
    log: VecDeque<usize>,
    first_sequence: u64,
    /// Whether the log's last segment takes more rows.
    is_open: bool,
    scratch: Vec<usize>,
    allocated_bytes: usize,
    /// Of the log: its rows and its holes, and its rows alone.
    filled_bytes: usize,
    live_bytes: usize,
}

impl Address {
    fn new(segment: usize, offset: usize) -> Address {
        Address(((segment << OFFSET_BITS) | (offset / ALIGN_BYTES)) as u32)
    }

    #[inline]
    fn segment(self) -> usize {
        (self.0 >> OFFSET_BITS) as usize
    }

    #[inline]
    fn offset(self) -> usize {
        (self.0 & ((1 << OFFSET_BITS) - 1)) as usize * ALIGN_BYTES
    }
}

impl Arena {
    pub(super) fn new(spares: Spares) -> Arena {
        Arena { spares, ..Arena::default() }
    }

    #[inline(always)]
    pub fn row(&self, address: Address) -> RowRef<'_> {
        RowRef::new(&self.segments[address.segment()].bytes[address.offset()..])
    }

    #[inline(always)]
    pub fn row_mut(&mut self, address: Address) -> RowMut<'_> {
        RowMut::new(&mut self.segments[address.segment()].bytes[address.offset()..])
    }

    /// Starts loading some bytes, counted from a row's start, into the processor's cache. Any address will do.
    #[inline(always)]
    pub fn prefetch(&self, address: Address, bytes: Range<usize>) {
        let Some(segment) = self.segments.get(address.segment()) else { return };
        let row = segment.bytes.as_ptr().wrapping_add(address.offset());
        prefetch::stretch(row.wrapping_add(bytes.start), bytes.len());
    }

    pub fn area_of(&self, address: Address) -> Area {
        self.segments[address.segment()].area
    }

    /// A row that may be made dirty, and the latest generation in which one of its segment was.
    #[inline(always)]
    pub fn row_and_generation(&mut self, address: Address) -> (RowMut<'_>, &mut u32) {
        let Segment { bytes, dirtied_in, .. } = &mut self.segments[address.segment()];
        (RowMut::new(&mut bytes[address.offset()..]), dirtied_in)
    }

    #[inline]
    pub(super) fn add(&mut self, area: Area, header: Header, key: &[u8]) -> Address {
        let address = self.append(area, header);
        copy_bytes(&mut self.segments[address.segment()].bytes[address.offset() + HEADER_BYTES..][..key.len()], key);
        address
    }

    /// Copies a row to a new place, with as much of its body as fits, and leaves a hole.
    pub(super) fn relocate(&mut self, from: Address, area: Area, room_bytes: usize) -> Address {
        let old = *self.row(from).header;
        let (new, body_bytes) = (old.with_room(room_bytes), old.body_bytes().min(room_bytes));
        let (to, marks) = (self.append(area, new), old.marks_offset());
        let (source, target) = match self.segments.get_disjoint_mut([from.segment(), to.segment()]) {
            Ok([source, target]) => (&mut source.bytes[..], &mut target.bytes[to.offset()..]),
            Err(_) => self.segments[to.segment()].bytes.split_at_mut(to.offset()),
        };
        let (source, bitmap_bytes) = (&source[from.offset()..], old.bitmap_bytes().min(new.bitmap_bytes()));
        // The key with the first bitmap, the second bitmap, and the body.
        copy_bytes(&mut target[HEADER_BYTES..marks + bitmap_bytes], &source[HEADER_BYTES..marks + bitmap_bytes]);
        let unswept = &source[marks + old.bitmap_bytes()..][..bitmap_bytes];
        copy_bytes(&mut target[marks + new.bitmap_bytes()..][..bitmap_bytes], unswept);
        copy_bytes(&mut target[new.body_offset()..][..body_bytes], &source[old.body_offset()..][..body_bytes]);
        RowMut::new(target).resize(body_bytes);
        self.discard(from);
        to
    }

    #[inline]
    pub(super) fn discard(&mut self, address: Address) {
        self.row_mut(address).header.set(Flag::Dead, true);
        if self.area_of(address) == Area::Log {
            self.live_bytes -= self.row(address).header.size_bytes();
        }
    }

    pub fn ends_log(&self, address: Address) -> bool {
        let end = address.offset() + self.row(address).header.size_bytes();
        self.log.back() == Some(&address.segment()) && end == self.segments[address.segment()].bytes.len()
    }

    /// Cuts off the hole that [ends the log](Self::ends_log). No [`Position`] may lie beyond its start.
    pub fn take_back(&mut self, address: Address) {
        assert!(self.ends_log(address) && self.row(address).header.is(Flag::Dead), "only a last hole can be cut off");
        self.filled_bytes -= self.row(address).header.size_bytes();
        self.segments[address.segment()].bytes.truncate(address.offset());
    }

    /// Adds a row that has zeros after its header.
    #[inline(always)]
    fn append(&mut self, area: Area, header: Header) -> Address {
        let size_bytes = header.size_bytes();
        let number = self.segment_with_room(area, size_bytes);
        let segment = &mut self.segments[number];
        let offset = segment.bytes.len();
        segment.bytes.resize(offset + size_bytes, 0);
        *RowMut::new(&mut segment.bytes[offset..]).header = header;
        if header.is(Flag::Dirty) {
            segment.dirtied_in = segment.dirtied_in.max(header.generation);
        }
        if area == Area::Log {
            prefetch::stretch(segment.bytes.as_ptr().wrapping_add(offset + APPEND_LEAD_BYTES), size_bytes);
            self.filled_bytes += size_bytes;
            self.live_bytes += size_bytes;
        }
        Address::new(number, offset)
    }

    #[inline(always)]
    fn segment_with_room(&mut self, area: Area, size_bytes: usize) -> usize {
        let last = match area {
            Area::Log => self.log.back().filter(|_| self.is_open),
            Area::Scratch => self.scratch.last(),
        };
        let last = last.map(|&number| (number, &self.segments[number].bytes));
        if let Some((number, bytes)) = last
            && bytes.len() + size_bytes <= bytes.capacity().min(SEGMENT_BYTES_MAX)
        {
            return number;
        }
        // Segments grow with the state, so that a small state is small and a large one has few.
        let usual_bytes = match area {
            Area::Log => (self.live_bytes / 32).next_power_of_two(),
            Area::Scratch => last.map_or(0, |(_, bytes)| 2 * bytes.capacity()),
        };
        self.allocate(area, usual_bytes.clamp(SEGMENT_BYTES_MIN, SEGMENT_BYTES_MAX).max(size_bytes))
    }

    #[cold]
    fn allocate(&mut self, area: Area, size_bytes: usize) -> usize {
        let number = self.vacant.pop().unwrap_or(self.segments.len());
        assert!(number < SEGMENTS_MAX, "a state took steps while it was congested, and ran out of addresses");
        self.segments.resize_with(self.segments.len().max(number + 1), Segment::default);
        let spare = if size_bytes == SEGMENT_BYTES_MAX { self.spares.take() } else { None };
        let bytes = spare.unwrap_or_else(|| Vec::with_capacity(size_bytes));
        self.segments[number] = Segment { bytes, area, dirtied_in: 0 };
        self.allocated_bytes += self.segments[number].bytes.capacity();
        match area {
            Area::Log => {
                self.log.push_back(number);
                self.is_open = true;
            }
            Area::Scratch => self.scratch.push(number),
        }
        number
    }

    fn free(&mut self, number: usize) {
        let bytes = std::mem::take(&mut self.segments[number].bytes);
        self.allocated_bytes -= bytes.capacity();
        self.spares.give(bytes);
        self.vacant.push(number);
    }

    /// Every row must have left the scratch segments. One is kept for the next step, unless it is large.
    pub fn clear_scratch(&mut self) {
        let kept = self.scratch.pop_if(|&mut last| self.segments[last].bytes.capacity() <= SCRATCH_BYTES_KEPT);
        while let Some(number) = self.scratch.pop() {
            self.free(number);
        }
        if let Some(number) = kept {
            self.segments[number].bytes.clear();
            self.scratch.push(number);
        }
    }

    /// The sequence numbers of the log's segments.
    pub fn sequences(&self) -> Range<u64> {
        self.first_sequence..self.first_sequence + self.log.len() as u64
    }

    fn number_of(&self, sequence: u64) -> usize {
        self.log[(sequence - self.first_sequence) as usize]
    }

    /// The row or hole at `position`, or `None` at the end of its segment.
    #[inline]
    pub fn address_at(&self, position: Position) -> Option<Address> {
        let number = self.number_of(position.sequence);
        (position.offset < self.segments[number].bytes.len()).then(|| Address::new(number, position.offset))
    }

    pub fn dirtied_in(&self, sequence: u64) -> u32 {
        self.segments[self.number_of(sequence)].dirtied_in
    }

    /// Makes sure that rows which leave the oldest segment are not put back in it.
    pub fn close_oldest(&mut self) {
        self.is_open &= self.log.len() > 1;
    }

    /// Every row must have left the oldest segment.
    pub fn free_oldest(&mut self) {
        let number = self.log.pop_front().expect("the log has a segment");
        self.first_sequence += 1;
        self.filled_bytes -= self.segments[number].bytes.len();
        self.free(number);
    }

    pub fn allocated_bytes(&self) -> usize {
        self.allocated_bytes
    }

    pub fn live_bytes(&self) -> usize {
        self.live_bytes
    }

    pub fn hole_bytes(&self) -> usize {
        self.filled_bytes - self.live_bytes
    }
}
