//! From a key's hash to its row's address.
//!
//! Unlike a library's table, this one can prefetch, and it is split into shards that grow one at a time, so that no
//! insertion moves millions of entries. A *bucket* is one cache line, whose hashes are compared all at once.

use super::arena::Address;
use super::prefetch;
use std::num::NonZeroU32;
use wide::u32x8;

/// A key's hash. Its high bits pick a shard and its low bits a bucket, so the index can grow without reading any key.
pub(crate) type Hash = NonZeroU32;

const SHARD_BITS: u32 = 8;
/// A smaller index has one shard, so that a small state stays small.
const SHARDED_FROM_ROWS: usize = 4096;
const BUCKET_PLACES: usize = 8;
/// In place of a hash.
const EMPTY: u32 = 0;

pub(super) struct Index {
    shards: Vec<Shard>,
    rows: usize,
    buckets: usize,
}

/// A row's entry is in the first bucket from its home that had room. The length is a power of two, and not all are full.
struct Shard {
    buckets: Box<[Bucket]>,
    rows: usize,
}

#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct Bucket {
    hashes: [u32; BUCKET_PLACES],
    addresses: [Address; BUCKET_PLACES],
}

/// Some places of a bucket, with a bit for each.
#[derive(Clone, Copy)]
struct Places(u32);

impl Default for Index {
    fn default() -> Index {
        Index { shards: vec![Shard::new(1)], rows: 0, buckets: 1 }
    }
}

impl Index {
    #[inline(always)]
    fn shard_of(&self, hash: Hash) -> usize {
        (hash.get() >> (u32::BITS - SHARD_BITS)) as usize & (self.shards.len() - 1)
    }

    /// Starts loading the bucket that is so far from the hash's home.
    #[inline(always)]
    pub fn prefetch(&self, hash: Hash, distance: usize) {
        let shard = &self.shards[self.shard_of(hash)];
        prefetch::stretch(shard.buckets.as_ptr().wrapping_add(shard.wrap(hash.get() as usize + distance)).cast(), 1);
    }

    /// The first row with this hash, or else `otherwise`, if its home bucket can tell. It has no branch on which of the two,
    /// since that cannot be predicted.
    #[inline(always)]
    pub fn guess(&self, hash: Hash, otherwise: Address) -> Option<Address> {
        let shard = &self.shards[self.shard_of(hash)];
        let bucket = &shard.buckets[shard.home(hash.get())];
        let Places(found) = bucket.places_of(hash.get());
        let address = bucket.addresses[found.trailing_zeros() as usize % BUCKET_PLACES];
        (found | bucket.places_of(EMPTY).0 != 0)
            .then(|| std::hint::select_unpredictable(found != 0, address, otherwise))
    }

    /// The first row with this hash that `is_wanted`.
    #[inline(always)]
    pub fn find(&self, hash: Hash, is_wanted: impl Fn(Address) -> bool) -> Option<Address> {
        let shard = &self.shards[self.shard_of(hash)];
        shard.probe(hash.get(), is_wanted).map(|(number, place)| shard.buckets[number].addresses[place])
    }

    #[inline]
    pub fn insert(&mut self, hash: Hash, address: Address) {
        if self.shards.len() == 1 && self.rows == SHARDED_FROM_ROWS {
            self.split();
        }
        let number = self.shard_of(hash);
        let shard = &mut self.shards[number];
        if 4 * (shard.rows + 1) > 3 * BUCKET_PLACES * shard.buckets.len() {
            self.buckets += shard.buckets.len();
            shard.resize(2 * shard.buckets.len());
        }
        shard.insert(hash.get(), address);
        self.rows += 1;
    }

    #[inline]
    pub fn replace(&mut self, hash: Hash, from: Address, to: Address) {
        let number = self.shard_of(hash);
        let shard = &mut self.shards[number];
        let (number, place) = shard.entry_of(hash, from);
        shard.buckets[number].addresses[place] = to;
    }

    pub fn remove(&mut self, hash: Hash, address: Address) {
        let number = self.shard_of(hash);
        let shard = &mut self.shards[number];
        shard.remove(shard.entry_of(hash, address));
        self.rows -= 1;
        if shard.rows < shard.buckets.len() && shard.buckets.len() > 1 {
            shard.resize(shard.buckets.len() / 2);
            self.buckets -= shard.buckets.len();
        }
    }

    #[cold]
    fn split(&mut self) {
        let shards = (0..1 << SHARD_BITS).map(|_| Shard::new(1)).collect();
        let whole = std::mem::replace(self, Index { shards, rows: 0, buckets: 1 << SHARD_BITS });
        for (hash, address) in whole.shards[0].entries() {
            self.insert(Hash::new(hash).expect("the place is not empty"), address);
        }
    }

    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn allocated_bytes(&self) -> usize {
        self.buckets * size_of::<Bucket>()
    }
}

impl Shard {
    fn new(buckets: usize) -> Shard {
        Shard { buckets: vec![Bucket::default(); buckets].into(), rows: 0 }
    }

    #[inline(always)]
    fn wrap(&self, number: usize) -> usize {
        number & (self.buckets.len() - 1)
    }

    #[inline(always)]
    fn home(&self, hash: u32) -> usize {
        self.wrap(hash as usize)
    }

    /// The bucket and the place of the first entry with this hash that `is_wanted`.
    #[inline(always)]
    fn probe(&self, hash: u32, is_wanted: impl Fn(Address) -> bool) -> Option<(usize, usize)> {
        let mut number = self.home(hash);
        loop {
            let bucket = &self.buckets[number];
            for place in bucket.places_of(hash) {
                if is_wanted(bucket.addresses[place]) {
                    return Some((number, place));
                }
            }
            if !bucket.is_full() {
                return None;
            }
            number = self.wrap(number + 1);
        }
    }

    #[inline]
    fn entry_of(&self, hash: Hash, address: Address) -> (usize, usize) {
        self.probe(hash.get(), |other| other == address).expect("every live row is in the index")
    }

    #[inline]
    fn insert(&mut self, hash: u32, address: Address) {
        self.rows += 1;
        let mut number = self.home(hash);
        loop {
            let bucket = &mut self.buckets[number];
            if let Some(place) = bucket.places_of(EMPTY).next() {
                return bucket.put(place, hash, address);
            }
            number = self.wrap(number + 1);
        }
    }

    /// Moves later entries back into the gap, so that probes need no tombstones.
    fn remove(&mut self, (mut number, mut place): (usize, usize)) {
        while let Some((later_number, later_place)) = self.entry_that_passed(number) {
            let later = self.buckets[later_number];
            self.buckets[number].put(place, later.hashes[later_place], later.addresses[later_place]);
            (number, place) = (later_number, later_place);
        }
        self.buckets[number].hashes[place] = EMPTY;
        self.rows -= 1;
    }

    /// An entry that can be found only as long as this bucket is full.
    fn entry_that_passed(&self, mut number: usize) -> Option<(usize, usize)> {
        let mut distance = 0;
        while self.buckets[number].is_full() {
            (number, distance) = (self.wrap(number + 1), distance + 1);
            let bucket = &self.buckets[number];
            let has_passed = |place: &usize| self.wrap(number.wrapping_sub(bucket.hashes[*place] as usize)) >= distance;
            if let Some(place) = bucket.taken_places().find(has_passed) {
                return Some((number, place));
            }
        }
        None
    }

    fn entries(&self) -> impl Iterator<Item = (u32, Address)> {
        self.buckets.iter().flat_map(|it| it.taken_places().map(|place| (it.hashes[place], it.addresses[place])))
    }

    #[inline(never)]
    fn resize(&mut self, buckets: usize) {
        let old = std::mem::replace(self, Shard::new(buckets));
        old.entries().for_each(|(hash, address)| self.insert(hash, address));
    }
}

impl Bucket {
    #[inline(always)]
    fn places_of(&self, hash: u32) -> Places {
        Places(u32x8::from_array(self.hashes).simd_eq(u32x8::splat(hash)).to_bitmask())
    }

    #[inline]
    fn taken_places(&self) -> Places {
        Places(self.places_of(EMPTY).0 ^ ((1 << BUCKET_PLACES) - 1))
    }

    #[inline(always)]
    fn is_full(&self) -> bool {
        self.places_of(EMPTY).0 == 0
    }

    #[inline(always)]
    fn put(&mut self, place: usize, hash: u32, address: Address) {
        (self.hashes[place], self.addresses[place]) = (hash, address);
    }
}

impl Iterator for Places {
    type Item = usize;

    #[inline(always)]
    fn next(&mut self) -> Option<usize> {
        let place = NonZeroU32::new(self.0)?.trailing_zeros() as usize % BUCKET_PLACES;
        self.0 &= self.0 - 1;
        Some(place)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With few hashes, entries run over many buckets and round the end of their shard.
    #[test]
    fn every_entry_is_found_while_others_come_and_go() {
        for (seed, hash_count, rows_max) in [(1, 3, 100), (2, 40, 300), (3, 1 << 20, 6000)] {
            let (mut random, mut index, mut model) = (fastrand::Rng::with_seed(seed), Index::default(), Vec::new());
            for turn in 0..4 * rows_max {
                if model.is_empty() || (random.u8(..8) == 0) == (turn >= 2 * rows_max) {
                    let hash = Hash::new(random.u32(1..=hash_count).wrapping_mul(0x9e37_79bf)).unwrap();
                    index.insert(hash, Address(turn));
                    model.push((hash, Address(turn)));
                } else {
                    let (hash, address) = model.swap_remove(random.usize(..model.len()));
                    index.remove(hash, address);
                    assert_eq!(index.find(hash, |other| other == address), None);
                }
                for &(hash, address) in model.iter().take_while(|_| turn % (rows_max / 100) == 0) {
                    assert_eq!(index.find(hash, |other| other == address), Some(address));
                    let guess = index.guess(hash, Address(u32::MAX));
                    assert!(guess.is_none() || guess == index.find(hash, |_| true));
                }
                assert_eq!(index.rows(), model.len());
            }
        }
    }
}
