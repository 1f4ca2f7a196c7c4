//! Which words of a body have changed, so that neither a cut nor a sweep need carry the rest.
//!
//! Each cached row has two bitmaps, with one bit for every eight bytes of its body. One says what has changed since the
//! last cut, and the other what has changed since the last sweep. A body that grows has its new bytes marked. So a patch of
//! the marked words gives the present body when it is applied to **any** version since the bitmap was cleared.

use crate::cache::{copy_bytes, same_bytes};
use std::ops::Range;
use tarn_segments::record;

const WORD_BYTES: usize = 8;
/// The bytes of a body that one byte of a bitmap stands for.
pub(crate) const LINE_BYTES: usize = 8 * WORD_BYTES;
/// Bytes that are compared at once, to skip quickly over what is unchanged.
pub(crate) const STRIDE_BYTES: usize = 32;
/// About what a patch spends on saying where one stretch is.
const STRETCH_OVERHEAD_BYTES: usize = 3;
/// A body that is no longer goes whole. A patch would save a few bytes at best, and is slower to write and to apply.
const WHOLE_BYTES_MAX: usize = 48;

/// Clears a bitmap. Most are a byte or two, for which a call of `memset` would cost more than finding the row.
#[inline(always)]
pub(crate) fn clear(bitmap: &mut [u8]) {
    match bitmap {
        [only] => *only = 0,
        [first, second] => (*first, *second) = (0, 0),
        longer => clear_long(longer),
    }
}

/// Inlined, it would have the compiler turn the short cases into that call too.
#[inline(never)]
fn clear_long(bitmap: &mut [u8]) {
    bitmap.fill(0);
}

/// Both bitmaps of a row, to change.
pub(crate) struct Marks<'a> {
    pub uncut: &'a mut [u8],
    pub unswept: &'a mut [u8],
}

impl Marks<'_> {
    #[inline(always)]
    pub fn mark(&mut self, bytes: Range<usize>) {
        if bytes.is_empty() {
            return;
        }
        let (first_word, last_word) = (bytes.start / WORD_BYTES, (bytes.end - 1) / WORD_BYTES);
        let (first, last) = (first_word / 8, last_word / 8);
        let (from_first, up_to_last) = (u8::MAX << (first_word % 8), u8::MAX >> (7 - last_word % 8));
        if first == last {
            return self.mark_line(first, from_first & up_to_last);
        }
        self.mark_line(first, from_first);
        if last > first + 1 {
            self.uncut[first + 1..last].fill(u8::MAX);
            self.unswept[first + 1..last].fill(u8::MAX);
        }
        self.mark_line(last, up_to_last);
    }

    /// Marks the last byte of a body whose length has changed, since a row with no marks counts as unchanged.
    #[inline]
    pub fn mark_end(&mut self, body_bytes: usize) {
        let last_word = body_bytes.saturating_sub(1) / WORD_BYTES;
        self.mark_line(last_word / 8, 1 << (last_word % 8));
    }

    #[inline(always)]
    fn mark_line(&mut self, line: usize, words: u8) {
        self.uncut[line] |= words;
        self.unswept[line] |= words;
    }

    /// Writes `new` into `body` at `start`, and marks the words in which it differs from what was there. Less than a stride
    /// is marked whole. Otherwise `on_change` is shown each stride that differs, with its place in `new`.
    #[inline(always)]
    pub fn overwrite(
        &mut self,
        body: &mut [u8],
        start: usize,
        new: &[u8],
        mut on_change: impl FnMut(usize, &[u8; STRIDE_BYTES]),
    ) {
        let old = &mut body[start..][..new.len()];
        let strides = old.as_chunks_mut::<STRIDE_BYTES>().0.iter_mut().zip(new.as_chunks().0);
        for (number, (old, new)) in strides.enumerate() {
            if old != new {
                self.overwrite_stride(old, new, start + number * STRIDE_BYTES);
                on_change(number * STRIDE_BYTES, new);
            }
        }
        // The last stride may overlap the one before it.
        match old.last_chunk_mut().zip(new.last_chunk()) {
            Some((old, last)) if old == last => {}
            Some((old, last)) => {
                self.overwrite_stride(old, last, start + new.len() - STRIDE_BYTES);
                on_change(new.len() - STRIDE_BYTES, last);
            }
            None => {
                if !same_bytes(old, new) {
                    copy_bytes(old, new);
                    self.mark(start..start + new.len());
                }
            }
        }
    }

    #[inline(always)]
    fn overwrite_stride(&mut self, old: &mut [u8; STRIDE_BYTES], new: &[u8; STRIDE_BYTES], at: usize) {
        let (old_words, new_words) = (old.as_chunks_mut::<WORD_BYTES>().0, new.as_chunks().0);
        // Eight bytes of a value mostly lie across two words of the body. No branch, since which differs cannot be predicted.
        let in_first_word = u64::MAX >> (8 * (at % WORD_BYTES));
        let words_of =
            |difference: u64| u16::from(difference & in_first_word != 0) | u16::from(difference > in_first_word) << 1;
        let mut words = 0;
        for (place, (old, new)) in old_words.iter_mut().zip(new_words).enumerate() {
            words |= words_of(u64::from_le_bytes(std::mem::replace(old, *new)) ^ u64::from_le_bytes(*new)) << place;
        }
        let [in_line, in_next_line] = (words << (at / WORD_BYTES % 8)).to_le_bytes();
        self.mark_line(at / LINE_BYTES, in_line);
        self.mark_line((at + STRIDE_BYTES - 1) / LINE_BYTES, in_next_line);
    }
}

#[inline(always)]
fn little_endian(bytes: impl DoubleEndedIterator<Item = u8>) -> u64 {
    bytes.rev().fold(0, |number, byte| number << 8 | u64::from(byte))
}

/// One bitmap of a row, to read.
#[derive(Clone, Copy)]
pub(crate) struct Bitmap<'a>(pub &'a [u8]);

impl Bitmap<'_> {
    /// Its bits, 64 at a time.
    #[inline]
    fn groups(self) -> impl Iterator<Item = u64> {
        let group_of = |bytes: &[u8]| match bytes.first_chunk() {
            Some(full) => u64::from_le_bytes(*full),
            None => little_endian(bytes.iter().copied()),
        };
        self.0.chunks(size_of::<u64>()).map(group_of)
    }

    /// The marked stretches of a body of this length, in order.
    #[inline]
    pub fn stretches(self, body_bytes: usize) -> impl Iterator<Item = Range<usize>> {
        let (mut groups, mut number, mut bits) = (self.groups().enumerate(), 0, 0);
        std::iter::from_fn(move || {
            while bits == 0 {
                (number, bits) = groups.next()?;
            }
            let first = bits.trailing_zeros();
            let end = first + (bits >> first).trailing_ones();
            bits &= u64::MAX.unbounded_shl(end);
            let offset_of = |word: u32| (64 * number + word as usize) * WORD_BYTES;
            Some(offset_of(first)..offset_of(end).min(body_bytes)).filter(|bytes| !bytes.is_empty())
        })
    }

    /// About the size of a patch of what is marked.
    #[inline]
    fn patch_bytes(self) -> usize {
        let stretches_in = |bits: u64| (bits & !(bits << 1)).count_ones() as usize;
        let size_of = |bits: u64| bits.count_ones() as usize * WORD_BYTES + stretches_in(bits) * STRETCH_OVERHEAD_BYTES;
        self.groups().map(size_of).sum()
    }

    /// Adds to `out` the record of what is marked, if anything is. That is a patch if `pays` says so of the sizes of the
    /// patch and of the whole row.
    #[inline(always)]
    pub fn write_record(self, out: &mut Vec<u8>, key: &[u8], body: &[u8], pays: impl Fn(usize, usize) -> bool) {
        if !body.is_empty() && self.0.iter().all(|words| *words == 0) {
            return;
        }
        // A body that has shrunk may have left marks behind it.
        let patch_bytes = || Bitmap(&self.0[..body.len().div_ceil(LINE_BYTES)]).patch_bytes();
        if body.len() > WHOLE_BYTES_MAX && pays(key.len() + patch_bytes(), key.len() + body.len()) {
            record::write_patch(out, key, body, self.stretches(body.len()));
        } else {
            record::write_whole(out, key, body);
        }
    }
}
