//! The hashes by which a replay's changes to state are compared with the original's. Only the same binary compares them, so
//! they need not be the same in the next release.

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

/// The same for some bytes. A few, whose length the compiler knows, take no call.
#[inline(always)]
pub(crate) fn hash_of_words(bytes: &[u8], word: u64) -> u64 {
    let mut hasher = FixedState::default().build_hasher();
    match bytes.len() {
        17..=32 => [&bytes[..16], &bytes[16..]].into_iter().for_each(|half| hasher.write(half)),
        _ => hasher.write(bytes),
    }
    hasher.write_u64(word);
    hasher.finish()
}
