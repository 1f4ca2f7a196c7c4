//! Lengths as [varints](tarn_protocol::varint). They are bounded, so that no sum of a few overflows.

use tarn_protocol::varint;

/// Enough for 35 bits.
pub const BYTES_MAX: usize = 5;

/// Gives `put` each byte of a length.
#[inline]
pub fn write(length: usize, put: impl FnMut(u8)) {
    varint::write(length as u64, put);
}

/// How many bytes a length takes.
pub(crate) fn size_bytes(length: usize) -> usize {
    length.max(1).ilog2() as usize / 7 + 1
}

/// Takes a length off the front of `bytes`. `None` if it is cut short or too long.
#[inline]
pub fn take(bytes: &mut &[u8]) -> Option<usize> {
    varint::take_within(BYTES_MAX, bytes).map(|length| length as usize)
}
