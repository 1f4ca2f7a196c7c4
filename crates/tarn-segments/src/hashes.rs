//! The hash that orders keys, and ranges of it.

use serde::{Deserialize, Serialize};

/// Stored files depend on this function, so it can never change.
#[inline]
pub(crate) fn hash_of(key: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(key)
}

/// A range of hashes that includes both its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    pub fn split(self, count: u64) -> impl DoubleEndedIterator<Item = Hashes> {
        let width = u128::from(self.last - self.first) + 1;
        let count = u128::from(count).clamp(1, width);
        let start = move |part: u128| u128::from(self.first) + width * part / count;
        (0..count).map(move |part| Hashes { first: start(part) as u64, last: (start(part + 1) - 1) as u64 })
    }

    /// The leading 32 bits of a hash's place in this range, which are all that an index keeps.
    #[inline]
    pub fn prefix(self, hash: u64) -> u32 {
        debug_assert!(self.contains(hash));
        ((hash - self.first) >> 32u32.saturating_sub((self.last - self.first).leading_zeros())) as u32
    }
}
