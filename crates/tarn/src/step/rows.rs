//! A step's way to its task's state. Every write that a record causes passes here, so that one record's writes can be undone.

use crate::encoding::append;
use crate::operators::ENGINE_SLOT;
use crate::step::fault::{Fault, Result};
use std::collections::BTreeMap;
use tarn_state::{Row, Spot, State, hash_of_note};

/// A trial that uses more of its collections than this is given up, so that its cost does not grow with them.
const SNAPSHOT_BYTES_MAX: usize = 32 << 10;

/// Between steps, what undoes writes keeps no more memory than this.
const UNDO_BYTES_KEPT: usize = 4 << 10;

/// Once a record has overwritten this much, as by removing a collection, no value is copied that can be had in another way.
const UNDO_BYTES_COPIED: usize = 256 << 10;
/// Removing an entry writes this many rows, and removing the next entry writes one of those again.
const RECENT_WRITES: usize = 4;

pub(crate) struct Rows<'a> {
    state: &'a mut State,
    watch: &'a mut Watch,
}

/// What is noted about writes.
#[derive(Default)]
pub(crate) struct Watch {
    is_undoable: bool,
    /// What the record at hand has overwritten, oldest first, and the bytes of those values.
    overwritten: Vec<Overwritten>,
    old_values: Vec<u8>,
    undo_count: u64,
    /// The sum of all that the running stage has [noted](Rows::note_kept), and what that was before the record at hand.
    kept: u64,
    kept_before: u64,
    resolved: Vec<Row>,
    /// During a trial.
    snapshot: Option<Snapshot>,
}

/// Rows of collections, by key, as they were when a trial first used them.
#[derive(Default)]
pub(crate) struct Snapshot {
    values: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    size_bytes: usize,
}

struct Overwritten {
    row: Row,
    slot: u8,
    old: OldValue,
}

#[derive(Clone, Copy)]
enum OldValue {
    Absent,
    /// It starts here in [`Watch::old_values`].
    Copied(usize),
    OnDisk,
}

impl<'a> Rows<'a> {
    pub fn new(state: &'a mut State, watch: &'a mut Watch) -> Self {
        Rows { state, watch }
    }

    #[inline]
    pub fn reborrow(&mut self) -> Rows<'_> {
        Rows { state: self.state, watch: self.watch }
    }

    /// For writes that belong to no record, and that a replay need not repeat.
    pub fn unwatched(&mut self) -> &mut State {
        self.state
    }

    pub fn resolve_all(&mut self, keys: &[&[u8]]) -> Result<&[Row]> {
        self.watch.resolved.clear();
        self.state.resolve(keys, &mut self.watch.resolved)?;
        Ok(&self.watch.resolved)
    }

    pub fn resolve(&mut self, key: &[u8]) -> Result<Row> {
        let row = self.state.resolve_one(key)?;
        if let Some(snapshot) = self.watch.snapshot.as_mut().filter(|snapshot| !snapshot.values.contains_key(key)) {
            let value = self.state.get(row, ENGINE_SLOT);
            snapshot.size_bytes += key.len() + value.map_or(0, <[u8]>::len);
            if snapshot.size_bytes > SNAPSHOT_BYTES_MAX {
                return Err(Fault::new("it uses too many rows for a trial"));
            }
            snapshot.values.insert(key.to_vec(), value.map(<[u8]>::to_vec));
        }
        Ok(row)
    }

    /// The value in one slot of a row, which need not stay in memory.
    pub fn read(&mut self, key: &[u8], slot: u8) -> Result<Option<&[u8]>> {
        if self.watch.snapshot.is_none() {
            return Ok(self.state.read(key, slot)?);
        }
        let row = self.resolve(key)?;
        Ok(self.get(row, slot))
    }

    /// Does `work` on the rows as `snapshot` has them, adds to that any others that it uses, and undoes it all. Unless
    /// it failed, gives its result and the sum of what it [noted](Self::note_kept).
    pub fn try_out<T>(
        &mut self,
        snapshot: &mut Snapshot,
        work: impl FnOnce(Rows<'_>) -> Result<T>,
    ) -> Result<Option<(T, u64)>> {
        let mut watch = Watch::default();
        let mut rows = Rows::new(self.state, &mut watch);
        rows.start_undo();
        for (key, value) in &snapshot.values {
            let row = rows.resolve(key)?;
            if rows.get(row, ENGINE_SLOT) != value.as_deref() {
                rows.put(row, ENGINE_SLOT, value.as_deref());
            }
        }
        rows.watch.snapshot = Some(std::mem::take(snapshot));
        let result = match work(rows.reborrow()) {
            Err(fault) if fault.is_of_disk() => return Err(fault),
            result => result.ok(),
        };
        let kept = rows.watch.kept;
        rows.undo()?;
        *snapshot = watch.snapshot.unwrap_or_default();
        Ok(result.map(|result| (result, kept)))
    }

    #[inline(always)]
    pub fn prefetch(&self, row: Option<Row>) {
        row.into_iter().for_each(|row| self.state.prefetch(row));
    }

    #[inline(always)]
    pub fn get(&self, row: Row, slot: u8) -> Option<&[u8]> {
        self.state.get(row, slot)
    }

    #[inline(always)]
    pub fn find(&self, row: Row, slot: u8) -> Option<(&[u8], Spot)> {
        self.state.find(row, slot)
    }

    /// Sets a slot, or with `None` clears it.
    #[inline]
    pub fn put(&mut self, row: Row, slot: u8, value: Option<&[u8]>) {
        if self.watch.is_undoable {
            self.note_overwritten(row, slot);
        }
        put(self.state, row, slot, value);
    }

    /// Sets a slot and [notes](Self::note_kept) what that changes. A replay must have the same bytes, before and after.
    #[inline]
    pub fn put_kept(&mut self, row: Row, slot: u8, value: &[u8]) {
        if self.watch.is_undoable {
            self.note_overwritten(row, slot);
        }
        self.watch.kept = self.watch.kept.wrapping_add(self.state.set_and_hash(row, slot, value));
    }

    /// Tries that for a small value, at the `spot` where the old one was [found](Self::find). Gives whether it could.
    #[inline(always)]
    pub fn overwrite_kept(&mut self, row: Row, slot: u8, spot: Spot, value: &[u8]) -> bool {
        self.overwrite(row, slot, spot, value)
            .map(|hash| self.watch.kept = self.watch.kept.wrapping_add(hash))
            .is_some()
    }

    /// The same, but it notes nothing and gives the hash.
    #[inline(always)]
    pub fn overwrite(&mut self, row: Row, slot: u8, spot: Spot, value: &[u8]) -> Option<u64> {
        if self.watch.is_undoable {
            self.note_overwritten(row, slot);
        }
        self.state.overwrite(spot, value)
    }

    #[inline(never)]
    fn note_overwritten(&mut self, row: Row, slot: u8) {
        let Watch { overwritten, old_values, .. } = &mut *self.watch;
        let is_large = old_values.len() > UNDO_BYTES_COPIED;
        if is_large && overwritten.iter().rev().take(RECENT_WRITES).any(|it| (it.row, it.slot) == (row, slot)) {
            return;
        }
        let old = match self.state.get(row, slot) {
            None => OldValue::Absent,
            Some(_) if is_large && self.state.is_stored(row) => OldValue::OnDisk,
            Some(value) => {
                append(value, old_values);
                OldValue::Copied(old_values.len() - value.len())
            }
        };
        overwritten.push(Overwritten { row, slot, old });
    }

    /// Adds something of the job's, by its [fingerprint](crate::encoding::fingerprint), to what a replay must keep too.
    ///
    /// Rows themselves will not do for that. What is written to them, and when, depends on cuts, migrations and the order
    /// of hash maps. The notes are summed, so their own order does not matter.
    #[inline(always)]
    pub fn note_kept(&mut self, key: &[u8], fingerprint: u64) {
        self.watch.kept = self.watch.kept.wrapping_add(hash_of_note(key, fingerprint));
    }

    /// The same for the key of `row`.
    #[inline]
    pub fn note_kept_in(&mut self, row: Row, fingerprint: u64) {
        self.watch.kept = self.watch.kept.wrapping_add(hash_of_note(self.state.key(row), fingerprint));
    }

    /// The opposite of [`note_kept`](Self::note_kept), so that what a step writes and then replaces counts for nothing.
    pub fn note_dropped(&mut self, key: &[u8], fingerprint: u64) {
        self.watch.kept = self.watch.kept.wrapping_sub(hash_of_note(key, fingerprint));
    }

    /// A checksum of the notes since the last call.
    #[inline(always)]
    pub fn take_kept(&mut self) -> u32 {
        std::mem::take(&mut self.watch.kept) as u32
    }

    /// Lets the writes so far stand, and makes those to come undoable.
    #[inline]
    pub fn start_undo(&mut self) {
        self.watch.overwritten.clear();
        self.watch.old_values.clear();
        (self.watch.is_undoable, self.watch.kept_before) = (true, self.watch.kept);
    }

    /// Lets the writes so far stand, and those to come too.
    pub fn end_undo(&mut self) {
        self.watch.is_undoable = false;
        self.watch.overwritten.clear();
        self.watch.overwritten.shrink_to(UNDO_BYTES_KEPT / size_of::<Overwritten>());
        self.watch.old_values.clear();
        self.watch.old_values.shrink_to(UNDO_BYTES_KEPT);
    }

    pub fn undo(&mut self) -> Result<()> {
        self.watch.kept = self.watch.kept_before;
        let mut values = &self.watch.old_values[..];
        for &Overwritten { row, slot, old } in self.watch.overwritten.iter().rev() {
            match old {
                OldValue::Absent => put(self.state, row, slot, None),
                OldValue::Copied(start) => put(self.state, row, slot, values.split_off(start..)),
                OldValue::OnDisk => {
                    let key = self.state.key(row).to_vec();
                    let value = self.state.read_stored(&key, slot)?.expect("the disk had the value").to_vec();
                    self.state.set(row, slot, &value);
                }
            }
        }
        self.watch.undo_count += 1;
        self.end_undo();
        Ok(())
    }

    /// How many records' writes have been undone.
    #[inline]
    pub fn undo_count(&self) -> u64 {
        self.watch.undo_count
    }
}

#[inline]
fn put(state: &mut State, row: Row, slot: u8, value: Option<&[u8]>) {
    match value {
        Some(value) => state.set(row, slot, value),
        None => state.clear(row, slot),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::collections::allowance::Allowance;
    use crate::collections::chain::{Chain, chain_name};
    use tarn_state::Pool;

    const MEMORY_BYTES: usize = 1 << 20;
    const ENTRIES: u32 = 2000;

    fn element(number: u32) -> Vec<u8> {
        number.to_le_bytes().repeat(2000)
    }

    fn list<'a>(state: &'a mut State, watch: &'a mut Watch) -> Chain<'a> {
        Chain::open(Rows::new(state, watch), chain_name(0, b"key", &[b"list"])).ok().unwrap()
    }

    /// It has one list, which is sixteen times as large as its memory.
    fn with_large_list(dir: &std::path::Path) -> State {
        let (mut state, mut watch) = (State::create(&Pool::new(MEMORY_BYTES).unwrap(), dir.into()), Watch::default());
        for number in 0..ENTRIES {
            let mut list = list(&mut state, &mut watch);
            list.push(&element(number), 1).and_then(|()| list.plan_purge()).ok().unwrap();
            if number % 50 == 49 {
                state.cut(false);
                state.settle().unwrap();
            }
        }
        state
    }

    fn assert_whole(mut list: Chain<'_>) {
        let mut cursor = list.cursor();
        (0..ENTRIES).for_each(|number| assert!(list.advance(&mut cursor).ok().unwrap().unwrap().1 == element(number)));
        assert!(list.advance(&mut cursor).ok().unwrap().is_none());
    }

    #[test]
    fn a_list_that_a_record_walks_over_need_not_fit_in_memory() {
        let (dir, mut watch) = (tempfile::tempdir().unwrap(), Watch::default());
        let mut state = with_large_list(dir.path());
        assert_whole(list(&mut state, &mut watch));
        assert!((state.stats().cached_bytes as usize) < 2 * MEMORY_BYTES, "{:?}", state.stats());
    }

    #[test]
    fn nor_need_one_whose_removal_can_be_undone() {
        for expires in [false, true] {
            let (dir, mut watch) = (tempfile::tempdir().unwrap(), Watch::default());
            let mut state = with_large_list(dir.path());
            Rows::new(&mut state, &mut watch).start_undo();
            let mut removed = list(&mut state, &mut watch);
            if expires { removed.expire(1, &mut { Allowance::BOUNDLESS }) } else { removed.clear() }.ok().unwrap();
            assert_eq!(removed.len(), 0);
            let held_bytes = state.stats().cached_bytes as usize + watch.old_values.len();
            assert!(held_bytes < 3 * MEMORY_BYTES, "{held_bytes} bytes, when it expires: {expires}");
            Rows::new(&mut state, &mut watch).undo().ok().unwrap();
            assert_whole(list(&mut state, &mut watch));
        }
    }
}
