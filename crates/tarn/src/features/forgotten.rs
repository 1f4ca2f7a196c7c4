//! What a task knows of the keys that it has removed as idle, so that no late record is answered as if they had never been.
//!
//! To tell such a key from a new one would take something for each, without bound. So keys share cells, by their hashes.

use super::filling::{Caution, Filling};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64;

/// Every cut carries them, at seven bytes each.
const CELLS: u64 = 1024;
const SECOND_US: u64 = 1_000_000;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Forgotten {
    /// No later record lacks anything in a range that the stage had then.
    lacking_until_us: u64,
    /// The newest record of any of the cell's keys, in seconds that are rounded up.
    newest: BTreeMap<u16, u64>,
    /// What the task has never had. The stage's meta has it after the rest, if there is any.
    #[serde(skip)]
    pub filling: Filling,
}

fn cell_of(key: &[u8]) -> u16 {
    (xxh3_64(key) % CELLS) as u16
}

impl Forgotten {
    pub fn add(&mut self, key: &[u8], newest_us: u64, longest_range_us: u64) {
        self.lacking_until_us = self.lacking_until_us.max(newest_us.saturating_add(longest_range_us));
        self.raise(cell_of(key), newest_us.div_ceil(SECOND_US));
    }

    /// If a record of this time may lack any of the key's history, the time through which that may be gone.
    #[inline]
    pub(super) fn through_us(&self, key: &[u8], time_us: u64, lag_us: u64, caution: Caution) -> Option<u64> {
        let is_in_former_range = time_us <= self.lacking_until_us;
        let seconds =
            (is_in_former_range || caution == Caution::AllRecords).then(|| self.newest.get(&cell_of(key)))??;
        // With no lag, a time that is rounded up would be in every punctual record's range.
        let rounds_down = !is_in_former_range && lag_us <= SECOND_US;
        Some(seconds.saturating_sub(rounds_down.into()).saturating_mul(SECOND_US))
    }

    pub fn absorb(&mut self, other: Forgotten) {
        self.filling.absorb(other.filling);
        self.lacking_until_us = self.lacking_until_us.max(other.lacking_until_us);
        other.newest.into_iter().for_each(|(cell, seconds)| self.raise(cell, seconds));
    }

    fn raise(&mut self, cell: u16, seconds: u64) {
        let newest = self.newest.entry(cell).or_default();
        *newest = seconds.max(*newest);
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_forgotten: Forgotten);
