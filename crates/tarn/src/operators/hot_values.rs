//! Maps and sets that stay decoded from step to step, since building one costs five times as much as writing it.
//!
//! This is only a memo of decoding. Each value is still written at every step, and is used again only if its row has the same
//! bytes. It is for [types](crate::encoding::is_worth_keeping_decoded) of which no stage can tell whether they were decoded
//! again, so a replay need not have the same ones. There are few, since one that has left the processor's cache saves nothing.

use std::any::Any;
use std::cell::RefCell;
use std::hash::BuildHasher;
use tarn_state::same_bytes;

const PLACES: usize = 16 << 10;
/// Of the encodings. A decoded map takes up to about ten times as much.
const ENCODED_BYTES_MAX: usize = 3 << 20;
const MEMORY_DIVISOR: usize = 512;
/// What even an empty value counts as.
const OVERHEAD_BYTES: usize = 64;

thread_local!(static TABLE: RefCell<Table> = RefCell::new(Table::new()));

/// One stage's way to the values. All the stages of a worker share one table, and so one limit.
pub(super) struct HotValues {
    hasher: foldhash::quality::RandomState,
    size_bytes_max: usize,
}

struct Table {
    places: Vec<Place>,
    size_bytes: usize,
    /// The place that is next to be emptied when room is needed.
    hand: usize,
}

#[derive(Default)]
struct Place {
    /// The hash of the last key that was offered here. A key gets the place by being offered twice in a row.
    offered: u64,
    /// The hash of the entry's key.
    owner: u64,
    entry: Option<Box<Entry<dyn Any>>>,
}

struct Entry<S: ?Sized> {
    encoded: Vec<u8>,
    /// While a stage has the value, another stands in for it.
    is_lent: bool,
    value: S,
}

impl HotValues {
    pub fn new(worker_memory_bytes: usize) -> HotValues {
        let size_bytes_max = ENCODED_BYTES_MAX.min(worker_memory_bytes / MEMORY_DIVISOR);
        HotValues { hasher: Default::default(), size_bytes_max }
    }

    /// Makes `value` what decoding `stored` would give, if it has that.
    pub fn take<S: 'static>(&self, key: &[u8], stored: &[u8], value: &mut S) -> bool {
        let hash = self.hasher.hash_one(key);
        let take = |table: &mut Table| {
            let entry = table.entry_of(hash).filter(|entry| !entry.is_lent && same_bytes(&entry.encoded, stored))?;
            std::mem::swap(entry.value.downcast_mut()?, value);
            entry.is_lent = true;
            Some(())
        };
        TABLE.with_borrow_mut(take).is_some()
    }

    /// May take the `value` that is now `stored`, and leave any other in its stead.
    pub fn offer<S: Default + 'static>(&self, key: &[u8], stored: &[u8], value: &mut S) {
        let hash = self.hasher.hash_one(key);
        TABLE.with_borrow_mut(|table| {
            let number = hash as usize % PLACES;
            let is_repeated = std::mem::replace(&mut table.places[number].offered, hash) == hash;
            if stored.len() > self.size_bytes_max / 2 {
                return;
            }
            if is_repeated && table.entry_of(hash).is_none() {
                table.empty(number);
                let entry = Box::new(Entry { encoded: Vec::new(), is_lent: true, value: S::default() });
                table.places[number] = Place { offered: hash, owner: hash, entry: Some(entry) };
                table.size_bytes += OVERHEAD_BYTES;
            }
            let Some(entry) = table.entry_of(hash) else { return };
            let Some(stand_in) = entry.value.downcast_mut() else { return };
            std::mem::swap(stand_in, value);
            let old_bytes = entry.encoded.capacity();
            stored.clone_into(&mut entry.encoded);
            entry.is_lent = false;
            // A value that has shrunk keeps its room, as its encoding does.
            let added_bytes = entry.encoded.capacity() - old_bytes;
            table.size_bytes += added_bytes;
            while table.size_bytes > self.size_bytes_max {
                table.hand = (table.hand + 1) % PLACES;
                table.empty(table.hand);
            }
        });
    }
}

impl Table {
    fn new() -> Table {
        Table { places: std::iter::repeat_with(Place::default).take(PLACES).collect(), size_bytes: 0, hand: 0 }
    }

    #[inline]
    fn entry_of(&mut self, hash: u64) -> Option<&mut Entry<dyn Any>> {
        let place = &mut self.places[hash as usize % PLACES];
        if place.owner == hash { place.entry.as_deref_mut() } else { None }
    }

    fn empty(&mut self, number: usize) {
        self.size_bytes -=
            self.places[number].entry.take().map_or(0, |entry| entry.encoded.capacity() + OVERHEAD_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::rc::Rc;

    #[test]
    fn a_value_comes_back_once_and_only_to_its_stage_with_its_bytes() {
        let (hot, mut value) = (HotValues::new(1 << 30), 0u8);
        hot.offer(b"key", b"seven", &mut 7u8);
        assert!(!hot.take(b"key", b"seven", &mut value), "a key that has come once is not hot");
        hot.offer(b"key", b"seven", &mut 7u8);
        assert!(!hot.take(b"key", b"eight", &mut value) && !hot.take(b"other", b"seven", &mut value));
        assert!(!HotValues::new(1 << 30).take(b"key", b"seven", &mut value));
        assert!(hot.take(b"key", b"seven", &mut value) && value == 7);
        assert!(!hot.take(b"key", b"seven", &mut value), "a stage that failed may have changed it");
    }

    #[test]
    fn all_stages_together_keep_within_the_limit() {
        let value = Rc::new(());
        for hot in [(); 3].map(|()| HotValues::new(10_000 * MEMORY_DIVISOR)) {
            (0..2000u32).for_each(|turn| hot.offer(&(turn / 2).to_le_bytes(), &[0; 1000], &mut value.clone()));
        }
        assert_eq!(Rc::strong_count(&value) - 1, 10_000 / (1000 + OVERHEAD_BYTES));
    }
}
