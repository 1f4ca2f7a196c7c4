//! The hash that orders keys, and ranges of it.
//!
//! Hashing scatters keys, but the entries of one collection are read one after another, and runs of timers are replaced
//! one after another. So such keys form a *family*, whose hashes share their upper half, and whose rows lie together:
//!
//! ```text
//! the family's name                                                     the member
//! FAMILY_MARKER  any:u8  length:varint bytes  length:varint bytes       any bytes
//! SERIES_PREFIX  any bytes                                              number:u32, big-endian
//! ```
//!
//! A family may be of any size, so nothing may assume that rows are spread evenly over the hashes.

use crate::varint;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The first byte of a key that is in a family. After it come any one byte and two fields, each with its length before it
/// as a [varint]. Keys that are the same that far are stored together.
pub const FAMILY_MARKER: u8 = 0xfe;

/// Keys that start with this, and differ only in their last four bytes, are stored together and in order.
pub const SERIES_PREFIX: &[u8] = b"\xfftimers";

/// The name of a key's family, if it is in one.
#[inline]
pub(crate) fn family_of(key: &[u8]) -> Option<&[u8]> {
    if key.starts_with(SERIES_PREFIX) {
        return Some(&key[..key.len() - size_of::<u32>()]);
    }
    let ([FAMILY_MARKER, _], mut member) = key.split_first_chunk()? else { return None };
    for _ in 0..2 {
        let field_bytes = varint::take(&mut member)?;
        member = member.get(field_bytes..)?;
    }
    Some(&key[..key.len() - member.len()])
}

/// Stored files depend on this function, so it can never change.
#[inline]
pub(crate) fn hash_of(key: &[u8]) -> u64 {
    let Some((family, (rest, last))) = family_of(key).zip(key.split_last_chunk()) else { return xxh3_64(key) };
    // Members that differ only in their last four bytes stay in order, so a long list is read a block at a time.
    let member = (xxh3_64(rest) as u32).wrapping_add(u32::from_be_bytes(*last));
    xxh3_64(family) << 32 | u64::from(member)
}

/// A range of hashes that includes both its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Hashes {
    pub first: u64,
    pub last: u64,
}

impl Hashes {
    pub const ALL: Hashes = Hashes { first: 0, last: u64::MAX };

    #[inline]
    pub fn contains(self, hash: u64) -> bool {
        (self.first..=self.last).contains(&hash)
    }

    pub fn intersection(self, other: Hashes) -> Option<Hashes> {
        let (first, last) = (self.first.max(other.first), self.last.min(other.last));
        (first <= last).then_some(Hashes { first, last })
    }

    /// The parts before and after `other`.
    pub fn without(self, other: Hashes) -> impl Iterator<Item = Hashes> {
        let before = other.first.checked_sub(1).map(|last| Hashes { first: 0, last });
        let after = other.last.checked_add(1).map(|first| Hashes { first, last: u64::MAX });
        before.into_iter().chain(after).filter_map(move |side| self.intersection(side))
    }

    /// How much of this range lies in `other`, from 0 to 1.
    pub fn fraction_in(self, other: Hashes) -> f64 {
        let width = |hashes: Hashes| (hashes.last - hashes.first) as f64 + 1.0;
        self.intersection(other).map_or(0.0, |common| width(common) / width(self))
    }

    /// Up to `count` equal parts, in order.
    pub fn split(self, count: u64) -> impl Iterator<Item = Hashes> {
        let width = u128::from(self.last - self.first) + 1;
        let count = u128::from(count).clamp(1, width);
        let start = move |part: u128| u128::from(self.first) + width * part / count;
        (0..count).map(move |part| Hashes { first: start(part) as u64, last: (start(part + 1) - 1) as u64 })
    }
}
