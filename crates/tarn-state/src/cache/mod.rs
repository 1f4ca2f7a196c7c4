//! Rows in memory, found by key. Every live row of the arena has exactly one entry in the index.

mod arena;
mod header;
mod index;
mod prefetch;
mod spares;

pub(crate) use arena::{Address, Area, Arena, Position, SEGMENTS_MAX};
pub(crate) use header::{Flag, Header, RowMut, RowRef};
pub(crate) use index::Hash;
pub(crate) use spares::Spares;

use index::Index;
use std::hash::BuildHasher;

/// How many keys ahead of its use a row starts loading. Its part of the index starts twice as far ahead.
pub(crate) const LEAD_KEYS: usize = 12;

#[derive(Default)]
pub(crate) struct Cache {
    pub arena: Arena,
    index: Index,
    /// Seeded at random, so that nobody can choose keys that collide.
    hasher: foldhash::quality::RandomState,
}

impl Cache {
    pub fn new(spares: Spares) -> Cache {
        Cache { arena: Arena::new(spares), ..Cache::default() }
    }

    #[inline]
    fn hash(&self, key: &[u8]) -> Hash {
        Hash::new(self.hasher.hash_one(key) as u32).unwrap_or(Hash::MIN)
    }

    /// Hashes a key, and starts loading its part of the index.
    #[inline]
    pub fn prepare(&self, key: &[u8]) -> Hash {
        let hash = self.hash(key);
        self.index.prefetch(hash);
        hash
    }

    /// Starts loading the part of the index that moving or removing this row will change.
    #[inline]
    pub fn prepare_to_move(&self, address: Address) {
        self.prepare(self.arena.row(address).key());
    }

    /// Where the row with this hash probably is, without waiting for the row to load.
    #[inline]
    pub fn guess(&self, hash: Hash) -> Option<Address> {
        self.index.find(hash, |_| true)
    }

    #[inline]
    pub fn find(&self, hash: Hash, key: &[u8]) -> Option<Address> {
        self.index.find(hash, |address| crate::same_bytes(self.arena.row(address).key(), key))
    }

    /// Adds a row for a key that has none.
    pub fn insert(&mut self, area: Area, hash: Hash, header: Header, key: &[u8]) -> Address {
        let address = self.arena.add(area, header, key);
        self.index.insert(hash, address);
        address
    }

    pub fn relocate(&mut self, from: Address, area: Area, room_bytes: usize) -> Address {
        let to = self.arena.relocate(from, area, room_bytes);
        self.index.replace(self.hash(self.arena.row(to).key()), from, to);
        to
    }

    pub fn remove(&mut self, address: Address) {
        self.index.remove(self.hash(self.arena.row(address).key()), address);
        self.arena.discard(address);
    }

    pub fn rows(&self) -> usize {
        self.index.rows()
    }

    pub fn usual_row_bytes(&self) -> usize {
        self.arena.live_bytes() / self.rows().max(1)
    }

    pub fn allocated_bytes(&self) -> usize {
        self.arena.allocated_bytes() + self.index.allocated_bytes()
    }
}
