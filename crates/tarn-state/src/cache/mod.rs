//! Rows in memory, found by key. Every live row of the arena has exactly one entry in the index.

mod arena;
mod handles;
mod header;
mod index;
mod prefetch;
mod spares;
mod words;

pub(crate) use arena::{Address, Area, Arena, Position, SEGMENTS_MAX};
pub use handles::Row;
pub(crate) use header::{Flag, Header, RowMut, RowRef};
pub(crate) use index::Hash;
pub(crate) use spares::Spares;
pub(crate) use words::copy_bytes;
pub use words::same_bytes;

use handles::Handles;
use index::Index;
use std::hash::{BuildHasher, Hasher};

/// How many rows ahead of being moved a row's part of the index starts loading.
pub(crate) const LEAD_KEYS: usize = 12;
/// Rows are found so many at a time: first all their parts of the index start loading, and then all the rows. A wait for
/// memory is then shared by the whole batch, which still fits in the processor's first cache.
pub(crate) const BATCH_KEYS: usize = 96;

#[derive(Default)]
pub(crate) struct Cache {
    pub arena: Arena,
    pub handles: Handles,
    index: Index,
    /// Seeded at random, so that nobody can choose keys that collide.
    hasher: foldhash::quality::RandomState,
}

impl Cache {
    pub fn new(spares: Spares) -> Cache {
        Cache { arena: Arena::new(spares), ..Cache::default() }
    }

    #[inline(always)]
    fn hash(&self, key: &[u8]) -> Hash {
        let mut hasher = self.hasher.build_hasher();
        hasher.write(key);
        Hash::new(hasher.finish() as u32).unwrap_or(Hash::MIN)
    }

    /// Hashes a key, and starts loading its part of the index.
    #[inline(always)]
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

    /// Where the row with this hash probably is, for prefetching. If there is none it gives the `last` guess again, which is
    /// loading already.
    #[inline(always)]
    pub fn guess(&self, hash: Hash, last: Address) -> Address {
        self.index.guess(hash, last)
    }

    #[inline(always)]
    pub fn find(&self, hash: Hash, key: &[u8]) -> Option<Address> {
        self.index.find(
            hash,
            #[inline(always)]
            |address| same_bytes(self.arena.row(address).key(), key),
        )
    }

    #[inline(always)]
    pub fn row(&self, row: Row) -> RowRef<'_> {
        self.arena.row(self.handles.address_of(row))
    }

    /// Adds a row for a key that has none.
    #[inline]
    pub fn insert(&mut self, area: Area, hash: Hash, header: Header, key: &[u8]) -> Address {
        let address = self.arena.add(area, header, key);
        self.index.insert(hash, address);
        address
    }

    pub fn relocate(&mut self, from: Address, area: Area, room_bytes: usize) -> Address {
        let to = self.arena.relocate(from, area, room_bytes);
        let row = self.arena.row(to);
        self.index.replace(self.hash(row.key()), from, to);
        self.handles.note_move(row.header, from, to);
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
