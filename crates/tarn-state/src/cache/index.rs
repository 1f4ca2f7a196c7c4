//! From a key's hash to its row's address.
//!
//! Unlike a library's table, this one can prefetch, and it is split into shards that grow one at a time, so that no
//! insertion moves millions of entries.

use super::arena::Address;
use super::prefetch;
use std::num::NonZeroU32;

/// A key's hash. Its high bits pick a shard and its low bits a place, so the index can grow without reading any key.
pub(crate) type Hash = NonZeroU32;

type Entry = Option<(Hash, Address)>;

const SHARD_BITS: u32 = 8;
/// A smaller index has one shard, so that a small state stays small.
const SHARDED_FROM_ROWS: usize = 4096;
const PLACES_MIN: usize = 8;

pub(super) struct Index {
    shards: Vec<Shard>,
    rows: usize,
    places: usize,
}

/// Open addressing with linear probing. Its length is a power of two, and it is never full.
struct Shard {
    entries: Box<[Entry]>,
    rows: usize,
}

impl Default for Index {
    fn default() -> Index {
        Index { shards: vec![Shard::new(PLACES_MIN)], rows: 0, places: PLACES_MIN }
    }
}

impl Index {
    #[inline]
    fn shard_of(&self, hash: Hash) -> usize {
        (hash.get() >> (u32::BITS - SHARD_BITS)) as usize & (self.shards.len() - 1)
    }

    #[inline]
    pub fn prefetch(&self, hash: Hash) {
        let shard = &self.shards[self.shard_of(hash)];
        prefetch::stretch(shard.entries[shard.home(hash)..].as_ptr().cast(), 2 * size_of::<Entry>());
    }

    /// The first row with this hash that `is_wanted`.
    #[inline]
    pub fn find(&self, hash: Hash, is_wanted: impl Fn(Address) -> bool) -> Option<Address> {
        let shard = &self.shards[self.shard_of(hash)];
        shard.entries[shard.probe(hash, |entry| entry.0 == hash && is_wanted(entry.1))].map(|entry| entry.1)
    }

    pub fn insert(&mut self, hash: Hash, address: Address) {
        if self.shards.len() == 1 && self.rows == SHARDED_FROM_ROWS {
            self.split();
        }
        let number = self.shard_of(hash);
        let shard = &mut self.shards[number];
        if 4 * (shard.rows + 1) > 3 * shard.entries.len() {
            self.places += shard.entries.len();
            shard.resize(2 * shard.entries.len());
        }
        shard.insert(hash, address);
        self.rows += 1;
    }

    pub fn replace(&mut self, hash: Hash, from: Address, to: Address) {
        let number = self.shard_of(hash);
        let shard = &mut self.shards[number];
        shard.entries[shard.place_of(hash, from)] = Some((hash, to));
    }

    pub fn remove(&mut self, hash: Hash, address: Address) {
        let number = self.shard_of(hash);
        let shard = &mut self.shards[number];
        shard.remove(shard.place_of(hash, address));
        self.rows -= 1;
        if 8 * shard.rows < shard.entries.len() && shard.entries.len() > PLACES_MIN {
            shard.resize(shard.entries.len() / 2);
            self.places -= shard.entries.len();
        }
    }

    fn split(&mut self) {
        let shards = (0..1 << SHARD_BITS).map(|_| Shard::new(PLACES_MIN)).collect();
        let whole = std::mem::replace(self, Index { shards, rows: 0, places: PLACES_MIN << SHARD_BITS });
        for &(hash, address) in whole.shards[0].entries.iter().flatten() {
            self.insert(hash, address);
        }
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn allocated_bytes(&self) -> usize {
        self.places * size_of::<Entry>()
    }
}

impl Shard {
    fn new(places: usize) -> Shard {
        Shard { entries: vec![None; places].into(), rows: 0 }
    }

    #[inline]
    fn wrap(&self, place: usize) -> usize {
        place & (self.entries.len() - 1)
    }

    #[inline]
    fn home(&self, hash: Hash) -> usize {
        self.wrap(hash.get() as usize)
    }

    /// The first place from the hash's home that is empty or `is_wanted`.
    #[inline]
    fn probe(&self, hash: Hash, is_wanted: impl Fn((Hash, Address)) -> bool) -> usize {
        let mut place = self.home(hash);
        while self.entries[place].is_some_and(|entry| !is_wanted(entry)) {
            place = self.wrap(place + 1);
        }
        place
    }

    fn place_of(&self, hash: Hash, address: Address) -> usize {
        let place = self.probe(hash, |entry| entry.1 == address);
        assert!(self.entries[place].is_some(), "every live row is in the index");
        place
    }

    fn insert(&mut self, hash: Hash, address: Address) {
        self.entries[self.probe(hash, |_| false)] = Some((hash, address));
        self.rows += 1;
    }

    /// Moves later entries back into the gap, so that probes need no tombstones.
    fn remove(&mut self, mut gap: usize) {
        let mut place = self.wrap(gap + 1);
        while let Some((hash, _)) = self.entries[place] {
            if self.wrap(place.wrapping_sub(self.home(hash))) >= self.wrap(place.wrapping_sub(gap)) {
                self.entries[gap] = self.entries[place];
                gap = place;
            }
            place = self.wrap(place + 1);
        }
        self.entries[gap] = None;
        self.rows -= 1;
    }

    fn resize(&mut self, places: usize) {
        let old = std::mem::replace(self, Shard::new(places));
        for &(hash, address) in old.entries.iter().flatten() {
            self.insert(hash, address);
        }
    }
}
