//! One stage's slot of each row, as typed values.
//!
//! A key that a step mentions once is decoded into a scratch value and written straight back. One that it mentions
//! again stays decoded until the step ends, so a hot key costs one decoding a step however many records it has. No
//! value is kept from one step to the next: what a stage sees is always what a standby would see.
//!
//! Only what has been written can be undone. So with dead letters, a value that stays decoded is also written after each
//! record, and is decoded again if any record has failed since. So is a value whose type [has a reader of its
//! own](has_own_reader), and the next record gets the copy that was read back.

use crate::encoding::fingerprint::{self, Tolerance};
use crate::encoding::{
    Data, ReadVariants, decode, decode_over, encode, encode_into, encode_measured, has_own_reader, has_steady_bytes,
    is_doubtful, is_foreign, is_in_hash_order, measure, read_back, reads_hash_table,
};
use crate::step::fault::{Fault, Result};
use crate::step::rows::Rows;
use crate::step::{Resolved, Step};
use crate::upgrade::migration::Migration;
use std::any::type_name;
use tarn_state::{Row, SMALL_BYTES_MAX, Spot, same_bytes, same_words};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Default)]
pub(super) struct Values<S> {
    slot: Slot,
    migration: Migration,
    /// How many of the step's mentions have had their values migrated.
    migrated_count: usize,
    scratch: Option<S>,
    /// Where the value that was last decoded came from.
    spot: Option<Spot>,
    /// By the key's number among the repeated ones: the row while its value is decoded, and the value.
    repeated: Vec<(Option<Row>, S)>,
    /// If they are written after each record: the [count of failures](Rows::undo_count) as of which those values are right.
    undo_count: Option<u64>,
}

/// Where a stage's values lie in each row.
#[derive(Default)]
pub(super) struct Slot {
    number: u8,
    /// The encoding of the default value, which is what an empty slot stands for.
    default: Vec<u8>,
    /// Whether each value must be seen to survive its encoding.
    is_doubtful: bool,
    has_own_reader: bool,
    variants: ReadVariants,
    /// Whether a value is read with a hash map or set in it.
    has_hash_table: bool,
    is_foreign: bool,
    /// Whether a replay has the very bytes of each stored value, so that it need be checked only in what changes.
    is_checked_by_changes: bool,
    /// Whether any value with the default's fingerprint is the default.
    has_steady_default: bool,
    buffer: Vec<u8>,
}

impl<S: Data + Default> Values<S> {
    pub fn new(slot: u8) -> Result<Self> {
        Ok(Values { slot: Slot::new::<S>(slot)?, ..Values::default() })
    }

    /// For a stage that may have values of earlier versions.
    pub fn migrating(migration: Migration) -> Result<Self> {
        let mut slot = Slot::new::<S>(migration.slot)?;
        // What a conversion gives is checked only as a part of the next value.
        slot.is_checked_by_changes &= !migration.may_convert();
        Ok(Values { slot, migration, ..Values::default() })
    }

    pub fn check(&self, value: &[u8]) -> Result<()> {
        Slot::check::<S>(value)
    }

    /// Finds the rows of all the keys that the step has mentioned so far.
    pub fn begin_step(&mut self, step: &mut Step<'_>) -> Result<()> {
        step.resolve_keys()?;
        let writes_each = step.dead_letters.is_some() || self.slot.has_own_reader;
        self.undo_count = writes_each.then(|| self.undo_count.unwrap_or(step.rows.undo_count()));
        let new_rows = step.keys.rows_from(self.migrated_count);
        self.migrated_count += new_rows.len();
        self.migration.convert(step.rows.unwatched(), new_rows)?;
        self.repeated.resize_with(self.repeated.len().max(step.keys.repeated_count()), Default::default);
        Ok(())
    }

    #[inline]
    pub fn update(
        &mut self,
        rows: &mut Rows<'_>,
        key: Resolved,
        change: impl FnOnce(&mut S) -> Result<()>,
    ) -> Result<()> {
        change(self.open(rows, key)?)?;
        self.close(rows, key)
    }

    /// The first half of [`update`](Self::update). Unless [`close`](Self::close) follows, a change may be lost.
    #[inline(always)]
    pub fn open(&mut self, rows: &Rows<'_>, key: Resolved) -> Result<&mut S> {
        rows.prefetch(key.upcoming);
        let (value, is_decoded) = match key.repeated {
            None => (self.scratch.get_or_insert_default(), false),
            Some(number) => {
                if self.undo_count.is_some_and(|count| count != rows.undo_count()) {
                    self.forget_decoded(rows);
                }
                let (row, value) = &mut self.repeated[number as usize];
                (value, row.replace(key.row).is_some())
            }
        };
        if !is_decoded {
            let stored;
            (stored, self.spot) = self.slot.find(rows, key.row);
            match stored {
                // An old hash set would keep its room, and so give another order than a replay's, even with a fixed hasher.
                stored if const { std::mem::needs_drop::<S>() } && self.slot.has_hash_table => *value = decode(stored)?,
                stored => decode_over(stored, value)?,
            }
        }
        Ok(value)
    }

    #[cold]
    fn forget_decoded(&mut self, rows: &Rows<'_>) {
        self.repeated.iter_mut().for_each(|(row, _)| *row = None);
        self.undo_count = Some(rows.undo_count());
    }

    /// The key's value as a standby would have it, for a trial to decode afresh in each run. A clone would keep the
    /// order of its hash maps.
    #[cold]
    pub fn encoded(&mut self, rows: &Rows<'_>, key: Resolved) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        encode(self.open(rows, key)?, &mut bytes).map(|()| bytes)
    }

    #[inline(always)]
    pub fn close(&mut self, rows: &mut Rows<'_>, key: Resolved) -> Result<()> {
        match (key.repeated, &mut self.scratch) {
            (None, Some(value)) if !self.slot.keep_small(rows, (key.row, self.spot), value)? => {
                self.slot.keep(rows, key.row, value)
            }
            (Some(number), _) if self.undo_count.is_some() => {
                self.slot.keep(rows, key.row, &mut self.repeated[number as usize].1)
            }
            _ => Ok(()),
        }
    }

    pub fn end_step(&mut self, rows: &mut Rows<'_>) -> Result<()> {
        self.migrated_count = 0;
        // Spare values are kept for their buffers, but not so many that one great step holds memory for good.
        let last_used = self.repeated.iter().rposition(|(row, _)| row.is_some());
        self.repeated.truncate(2 * last_used.unwrap_or(0) + 64);
        for (row, value) in &mut self.repeated {
            if let Some(row) = row.take().filter(|_| self.undo_count.is_none()) {
                self.slot.keep(rows, row, value)?;
            }
        }
        Ok(())
    }
}

impl Slot {
    pub fn new<S: Data + Default>(number: u8) -> Result<Slot> {
        let (is_doubtful, has_hash_table, is_foreign) =
            (is_doubtful::<S>(), reads_hash_table::<S>(), is_foreign::<S>());
        let mut slot = Slot { number, is_doubtful, has_hash_table, is_foreign, ..Slot::default() };
        slot.has_own_reader = has_own_reader::<S>();
        slot.is_checked_by_changes = has_steady_bytes::<S>();
        let default = S::default();
        encode(&default, &mut slot.default)?;
        let has_unordered = measure(&default)?.may_have_unordered;
        slot.has_steady_default = has_unordered && !is_in_hash_order::<S>(&slot.default);
        Ok(slot)
    }

    pub fn check<S: Data>(value: &[u8]) -> Result<()> {
        decode::<S>(value).map(drop).map_err(|_| {
            Fault::new(format!(
                "its saved state is not a {}; say how to convert it with Job::migrate",
                type_name::<S>()
            ))
        })
    }

    /// The same for what no migration can convert.
    pub fn check_record<T: Data>(value: &[u8]) -> Result<()> {
        let unfit = "a record that waits in it cannot be read any more; put the old type back, or use Job::discard";
        decode::<T>(value).map(drop).map_err(|_| Fault::new(unfit))
    }

    /// The value in a row, and where it is unless it is the default.
    #[inline(always)]
    pub fn find<'a>(&'a self, rows: &'a Rows<'_>, row: Row) -> (&'a [u8], Option<Spot>) {
        rows.find(row, self.number).map_or((&self.default, None), |(stored, spot)| (stored, Some(spot)))
    }

    #[inline(always)]
    pub fn value<'a>(&'a self, rows: &'a Rows<'_>, row: Row) -> &'a [u8] {
        rows.get(row, self.number).unwrap_or(&self.default)
    }

    /// Does what [`keep`](Self::keep) would for a small value that has been read from `spot`, or was absent. Gives whether it
    /// could. It is inlined, so the value need not leave the registers.
    #[inline(always)]
    fn keep_small<S: Data>(&self, rows: &mut Rows<'_>, (row, spot): (Row, Option<Spot>), value: &S) -> Result<bool> {
        if const { size_of::<S>() > SMALL_BYTES_MAX || std::mem::needs_drop::<S>() } || !self.is_checked_by_changes {
            return Ok(false);
        }
        let (measure, mut room) = (measure(value)?, [0; SMALL_BYTES_MAX]);
        let Some(bytes) = room.get_mut(..measure.size_bytes).filter(|_| !measure.may_have_unordered) else {
            return Ok(false);
        };
        encode_into::<Self, S>(value, bytes)?;
        Ok(match (same_words(&self.default, bytes), spot) {
            (true, spot) => spot.is_none(),
            (false, Some(spot)) => self.variants.has_all(measure) && rows.overwrite_kept(row, self.number, spot, bytes),
            (false, None) => false,
        })
    }

    /// Stores a value, and notes it for a replay.
    #[inline(never)]
    fn keep<S: Data>(&mut self, rows: &mut Rows<'_>, row: Row, value: &mut S) -> Result<()> {
        let may_have_unordered = self.encode(value)?;
        if !self.is_checked_by_changes || may_have_unordered {
            self.keep_whole(rows, row, value, may_have_unordered);
        } else if !same_bytes(&self.buffer, &self.default) {
            rows.put_kept(row, self.number, &self.buffer);
        } else if rows.get(row, self.number).is_some_and(|stored| stored != self.default) {
            self.clear(rows, row);
        }
        Ok(())
    }

    #[inline(never)]
    fn clear(&self, rows: &mut Rows<'_>, row: Row) {
        rows.put(row, self.number, None);
        rows.note_kept_in(row, 0);
    }

    /// The value is noted even if it is unchanged, since its bytes may be the same in one process and not in another.
    #[inline(never)]
    fn keep_whole<S: Data>(&self, rows: &mut Rows<'_>, row: Row, value: &S, may_have_unordered: bool) {
        self.write(rows, row, value, may_have_unordered);
        let has_steady_bytes = !may_have_unordered && !self.is_foreign;
        rows.note_kept_in(row, if has_steady_bytes { xxh3_64(&self.buffer) } else { fingerprint::of_value(value) });
    }

    /// Leaves the encoding in the buffer, and gives whether an equal value may have other bytes.
    #[inline(always)]
    fn encode<S: Data>(&mut self, value: &mut S) -> Result<bool> {
        self.buffer.clear();
        let measure = measure(value)?;
        encode_measured(value, measure, &mut self.buffer)?;
        self.variants.check::<S>(measure, &self.buffer)?;
        // Before any comparing, since a value that would change may well change into the one that is stored.
        if self.is_doubtful {
            self.check_copy(value)?;
        }
        Ok(measure.may_have_unordered)
    }

    #[inline(never)]
    fn check_copy<S: Data>(&self, value: &mut S) -> Result<()> {
        let copy = read_back::<S>(value, &self.buffer)?;
        if self.has_own_reader {
            *value = copy;
        }
        Ok(())
    }

    /// Writes only what has changed, so that a stage which merely reads adds nothing to the next cut. The buffer has the
    /// value's encoding.
    #[inline]
    fn write<S: Data>(&self, rows: &mut Rows<'_>, row: Row, value: &S, may_have_unordered: bool) {
        let is_same = |stored: &[u8], is_steady: bool| {
            same_bytes(&self.buffer, stored)
                || may_have_unordered && is_steady && is_reordered(value, &self.buffer, stored)
        };
        // A type with a reader of its own may pair a set's elements with others by their places.
        if !is_same(self.value(rows, row), !self.is_doubtful) {
            rows.put(row, self.number, (!is_same(&self.default, self.has_steady_default)).then_some(&self.buffer));
        }
    }
}

/// Whether what is `stored` is the `value` that has been `encoded`, but for the order of its whole hash maps and sets.
#[inline(never)]
fn is_reordered<S: Data>(value: &S, encoded: &[u8], stored: &[u8]) -> bool {
    let sum = |bytes: &[u8]| bytes.iter().fold(0, |sum: u32, byte| sum.wrapping_add((*byte).into()));
    let hash = |value: &S| fingerprint::of(value, Tolerance::HashTables).hash;
    encoded.len() == stored.len()
        && sum(encoded) == sum(stored)
        && decode::<S>(stored).is_ok_and(|stored| hash(&stored) == hash(value))
}
