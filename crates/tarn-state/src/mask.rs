//! Which parts of a body have changed, so that a cut need not carry the rest.

use std::ops::Range;

/// Bytes that are compared at once, to skip quickly over what is unchanged.
const STRIDE_BYTES: usize = 32;
const WORD_BYTES: usize = 8;

/// One bit for each of a body's blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Mask(pub u64);

/// The size of a body's blocks, as a power of two: the least, from 8 bytes up, at which 64 blocks cover it.
#[inline]
pub(crate) fn block_shift(body_bytes: usize) -> u32 {
    (body_bytes.saturating_sub(1) | 511).ilog2() - 5
}

/// `a == b`, without a call where the first words settle it. They mostly do: keys are short, and values start with counts.
#[inline]
pub fn same_bytes(a: &[u8], b: &[u8]) -> bool {
    match (a.split_first_chunk::<WORD_BYTES>(), b.split_first_chunk::<WORD_BYTES>()) {
        (Some((a, a_rest)), Some((b, b_rest))) => a == b && (a_rest.len() + b_rest.len() == 0 || a_rest == b_rest),
        _ => a == b,
    }
}

impl Mask {
    pub const NONE: Mask = Mask(0);
    pub const ALL: Mask = Mask(u64::MAX);

    #[inline]
    pub fn mark(&mut self, bytes: Range<usize>, shift: u32) {
        if !bytes.is_empty() {
            self.0 |= (u64::MAX << (bytes.start >> shift)) & (u64::MAX >> (63 - ((bytes.end - 1) >> shift)));
        }
    }

    /// Writes `new` into `body` at `start`, and marks the blocks in which it differs from what was there.
    #[inline]
    pub fn overwrite(&mut self, body: &mut [u8], start: usize, new: &[u8]) {
        let shift = block_shift(body.len());
        let (old_strides, old_rest) = body[start..][..new.len()].as_chunks_mut::<STRIDE_BYTES>();
        let (new_strides, new_rest) = new.as_chunks::<STRIDE_BYTES>();
        let mut at = start;
        for (old, new) in old_strides.iter_mut().zip(new_strides) {
            if old != new {
                self.overwrite_words(old, new, at, shift);
            }
            at += STRIDE_BYTES;
        }
        self.overwrite_words(old_rest, new_rest, at, shift);
    }

    #[inline(always)]
    fn overwrite_words(&mut self, old: &mut [u8], new: &[u8], mut at: usize, shift: u32) {
        let ((old_words, old_rest), (new_words, new_rest)) = (old.as_chunks_mut::<WORD_BYTES>(), new.as_chunks());
        for (old, new) in old_words.iter_mut().zip(new_words) {
            // No branch, since which word differs cannot be predicted.
            let differs = u64::from(old != new);
            self.0 |= differs << (at >> shift) | differs << ((at + WORD_BYTES - 1) >> shift);
            *old = *new;
            at += WORD_BYTES;
        }
        if !new_rest.is_empty() && old_rest != new_rest {
            old_rest.copy_from_slice(new_rest);
            self.mark(at..at + new_rest.len(), shift);
        }
    }

    /// The marked stretches of a body of this length, in order.
    #[inline]
    pub fn stretches(self, body_bytes: usize) -> impl Iterator<Item = Range<usize>> {
        let (mut bits, shift) = (self.0, block_shift(body_bytes));
        std::iter::from_fn(move || {
            let first = bits.trailing_zeros();
            let end = first + bits.checked_shr(first)?.trailing_ones();
            bits &= u64::MAX.unbounded_shl(end);
            Some((first as usize) << shift..body_bytes.min((end as usize) << shift)).filter(|bytes| !bytes.is_empty())
        })
    }

    #[inline]
    pub fn marked_bytes(self, body_bytes: usize) -> usize {
        let shift = block_shift(body_bytes);
        let (full_blocks, rest_bytes) = ((body_bytes >> shift) as u32, body_bytes & ((1 << shift) - 1));
        let marked_full = (self.0 & !u64::MAX.unbounded_shl(full_blocks)).count_ones() as usize;
        (marked_full << shift) + rest_bytes * (self.0.unbounded_shr(full_blocks) & 1) as usize
    }
}
