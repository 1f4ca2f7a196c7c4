//! The hashes by which a replay's changes to state are compared with the original's. Only the same binary compares them, so
//! they need not be the same in the next release.

use crate::marks::STRIDE_BYTES;
use foldhash::quality::FixedState;
use std::hash::{BuildHasher, Hasher};

/// A hash of a key, and of a word that stands for what is kept under it.
#[inline(always)]
pub fn hash_of_note(key: &[u8], word: u64) -> u64 {
    let mut hasher = FixedState::default().build_hasher();
    hasher.write(key);
    hasher.write_u64(word);
    hasher.finish()
}

/// For a small value, and only as the `word` of a note. If the compiler knows its length, that is a multiplication for each two words.
#[inline(always)]
pub(crate) fn hash_of_small(value: &[u8]) -> u64 {
    let (mut hasher, (words, rest)) =
        (foldhash::fast::FixedState::with_seed(value.len() as u64).build_hasher(), value.as_chunks());
    words.iter().for_each(|word| hasher.write_u64(u64::from_le_bytes(*word)));
    if !rest.is_empty() {
        hasher.write_u64(rest.iter().fold(0, |word, byte| word << 8 | u64::from(*byte)));
    }
    hasher.finish()
}

/// For a stride that has changed, at this `place` in a larger value.
#[inline(always)]
pub(crate) fn hash_of_stride(stride: &[u8; STRIDE_BYTES], place: usize) -> u64 {
    hash_of_note(&place.to_le_bytes(), hash_of_small(stride))
}
