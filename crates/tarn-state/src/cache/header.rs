//! A row as it lies in memory: a header, its key, its [marks](crate::marks), its body, and room to grow.

use crate::marks::{Bitmap, LINE_BYTES, Marks};
use bytemuck::{Pod, Zeroable};
use std::num::NonZeroU32;

pub(crate) const HEADER_BYTES: usize = size_of::<Header>();
/// A row's size is a multiple of this, which leaves its low bits for flags and lets 32 bits address 64 GiB.
pub(super) const ALIGN_BYTES: usize = 16;

/// One fact about a cached row.
#[derive(Clone, Copy)]
pub(crate) enum Flag {
    /// It has moved or been removed, and this is the hole that it left.
    Dead = 1,
    /// It has changed since a sweep last took it.
    Dirty = 2,
    /// It has been used again since it was put here, so eviction gives it another round.
    Reused = 4,
    /// The store may have a value under its key, so deleting it takes a tombstone.
    InStore = 8,
}

#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, packed)]
pub(crate) struct Header {
    size_and_flags: u32,
    key_bytes: u32,
    body_bytes: u32,
    /// The number of its entry among the [changes](crate::changes).
    pub change: Option<NonZeroU32>,
    /// The number of the last [handle](super::handles) that it had.
    pub(super) handle: u32,
    /// The generation in which it was last changed or loaded, or the one after that of the last sweep to take it.
    pub generation: u32,
}

const FLAGS: u32 = ALIGN_BYTES as u32 - 1;

impl Header {
    /// For a row with an empty body, and room for one of `room_bytes`.
    #[inline(always)]
    pub fn new(key: &[u8], room_bytes: usize, generation: u32) -> Header {
        Header { key_bytes: narrow(key.len()), generation, ..Header::default() }.with_room(room_bytes)
    }

    #[inline(always)]
    pub(super) fn with_room(self, room_bytes: usize) -> Header {
        let unmarked_bytes = self.marks_offset() + room_bytes;
        let size_bytes = (unmarked_bytes + 2 * unmarked_bytes.div_ceil(LINE_BYTES - 2)).next_multiple_of(ALIGN_BYTES);
        Header { size_and_flags: narrow(size_bytes) | self.size_and_flags & FLAGS, ..self }
    }

    #[inline(always)]
    pub fn size_bytes(&self) -> usize {
        (self.size_and_flags & !FLAGS) as usize
    }

    #[inline(always)]
    pub fn body_bytes(&self) -> usize {
        self.body_bytes as usize
    }

    #[inline(always)]
    pub(super) fn marks_offset(&self) -> usize {
        HEADER_BYTES + self.key_bytes as usize
    }

    /// The length of each bitmap. It follows from the row's size, so the header needs no field for it.
    #[inline(always)]
    pub(super) fn bitmap_bytes(&self) -> usize {
        self.size_bytes().div_ceil(LINE_BYTES)
    }

    /// Where the body starts, from the start of the header.
    #[inline(always)]
    pub fn body_offset(&self) -> usize {
        self.marks_offset() + 2 * self.bitmap_bytes()
    }

    /// The longest body that fits here.
    #[inline(always)]
    pub fn room_bytes(&self) -> usize {
        self.size_bytes() - self.body_offset()
    }

    /// Whether a body of this length fits here without wasting most of the room.
    #[inline(always)]
    pub fn suits(&self, body_bytes: usize) -> bool {
        (body_bytes..=2 * body_bytes + 64).contains(&self.room_bytes())
    }

    /// Whether the row is deleted, and nothing needs to remember that.
    #[inline(always)]
    pub fn is_void(&self) -> bool {
        self.body_bytes == 0 && !self.is(Flag::InStore)
    }

    #[inline(always)]
    pub fn is(&self, flag: Flag) -> bool {
        self.size_and_flags & flag as u32 != 0
    }

    #[inline(always)]
    pub fn set(&mut self, flag: Flag, on: bool) {
        self.size_and_flags = self.size_and_flags & !(flag as u32) | if on { flag as u32 } else { 0 };
    }

    /// `marked` is the generation that the last [`Mark`](crate::Mark) ended.
    #[inline(always)]
    pub fn make_dirty(&mut self, generation: u32, marked: u32) {
        // The row is in the primary's files of that mark, which may yet become this store's.
        let in_store = if self.generation <= marked { Flag::InStore as u32 } else { 0 };
        (self.size_and_flags, self.generation) = (self.size_and_flags | Flag::Dirty as u32 | in_store, generation);
    }
}

fn narrow(size_bytes: usize) -> u32 {
    u32::try_from(size_bytes).expect("a row is far smaller than 4 GiB")
}

/// A cached row, to read.
#[derive(Clone, Copy)]
pub(crate) struct RowRef<'a> {
    pub header: &'a Header,
    rest: &'a [u8],
}

/// A cached row, to change in place.
pub(crate) struct RowMut<'a> {
    pub header: &'a mut Header,
    rest: &'a mut [u8],
}

impl<'a> RowRef<'a> {
    /// The row with which `bytes` starts.
    #[inline(always)]
    pub(super) fn new(bytes: &'a [u8]) -> RowRef<'a> {
        let (header, rest) = bytes.split_at(HEADER_BYTES);
        RowRef { header: bytemuck::from_bytes(header), rest }
    }

    #[inline(always)]
    pub fn key(self) -> &'a [u8] {
        &self.rest[..self.header.key_bytes as usize]
    }

    #[inline(always)]
    pub fn body(self) -> &'a [u8] {
        &self.rest[self.header.body_offset() - HEADER_BYTES..][..self.header.body_bytes()]
    }

    /// What has changed since the row got its entry among the [changes](crate::changes).
    #[inline(always)]
    pub fn uncut(self) -> Bitmap<'a> {
        Bitmap(&self.rest[self.header.key_bytes as usize..][..self.header.bitmap_bytes()])
    }

    /// What may differ from the store.
    #[inline(always)]
    pub fn unswept(self) -> Bitmap<'a> {
        let bitmap_bytes = self.header.bitmap_bytes();
        Bitmap(&self.rest[self.header.key_bytes as usize + bitmap_bytes..][..bitmap_bytes])
    }
}

impl<'a> RowMut<'a> {
    #[inline(always)]
    pub(super) fn new(bytes: &'a mut [u8]) -> RowMut<'a> {
        let (header, rest) = bytes.split_at_mut(HEADER_BYTES);
        RowMut { header: bytemuck::from_bytes_mut(header), rest }
    }

    #[inline(always)]
    pub fn as_ref(&self) -> RowRef<'_> {
        RowRef { header: self.header, rest: self.rest }
    }

    #[inline(always)]
    pub fn body_mut(&mut self) -> &mut [u8] {
        &mut self.rest[self.header.body_offset() - HEADER_BYTES..][..self.header.body_bytes()]
    }

    #[inline(always)]
    pub fn marks_and_body(&mut self) -> (Marks<'_>, &mut [u8]) {
        let (_, _, marks, body) = self.parts();
        (marks, body)
    }

    /// Its header, its key, its marks and its body.
    #[inline(always)]
    pub fn parts(&mut self) -> (&mut Header, &[u8], Marks<'_>, &mut [u8]) {
        let (key, rest) = self.rest.split_at_mut(self.header.key_bytes as usize);
        let (uncut, rest) = rest.split_at_mut(self.header.bitmap_bytes());
        let (unswept, rest) = rest.split_at_mut(self.header.bitmap_bytes());
        let body = &mut rest[..self.header.body_bytes()];
        (self.header, key, Marks { uncut, unswept }, body)
    }

    #[inline(always)]
    pub fn marks(&mut self) -> Marks<'_> {
        self.marks_and_body().0
    }

    /// Changes the body's length, within its room. Bytes that it gains are arbitrary.
    #[inline(always)]
    pub fn resize(&mut self, body_bytes: usize) -> &mut [u8] {
        assert!(body_bytes <= self.header.room_bytes(), "a body must not run into the next row");
        self.header.body_bytes = body_bytes as u32;
        self.body_mut()
    }
}
