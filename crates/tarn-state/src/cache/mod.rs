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
pub use prefetch::{prefetch_ahead, prefetch_value};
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
        self.index.prefetch(hash, 0);
        hash
    }

    /// Starts loading the part of the index that moving or removing this row will change.
    #[inline]
    pub fn prepare_to_move(&self, address: Address) {
        self.index.prefetch(self.prepare(self.arena.row(address).key()), 1);
    }

    /// For each of a batch of [prepared](Cache::prepare) hashes, gives `prefetch` its place in the batch and where its row
    /// probably is. For a key with no row that may be the last address again, which is loading already.
    #[inline(always)]
    pub fn guess_rows(&self, hashes: &[Hash], prefetch: impl Fn(usize, Address)) {
        let (mut address, mut deferred, mut deferred_count) = (Address::default(), [0u8; BATCH_KEYS], 0);
        for (place, hash) in (0u8..).zip(hashes) {
            if let Some(guess) = self.index.guess(*hash, address) {
                address = guess;
                prefetch(place.into(), address);
            } else {
                self.index.prefetch(*hash, 1);
                self.index.prefetch(*hash, 2);
                (deferred[deferred_count], deferred_count) = (place, deferred_count + 1);
            }
        }
        for place in deferred[..deferred_count].iter().map(|place| usize::from(*place)) {
            self.index.find(hashes[place], |_| true).into_iter().for_each(|address| prefetch(place, address));
        }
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
