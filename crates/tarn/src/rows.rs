//! A step's way to its task's state. Every write that a record causes passes here, so that one record's writes can be undone.

use crate::encoding::append;
use crate::fault::{Fault, Result};
use crate::operators::ENGINE_SLOT;
use std::collections::BTreeMap;
use tarn_state::{Row, State};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A trial that uses more of its collections than this is given up, so that its cost does not grow with them.
const SNAPSHOT_BYTES_MAX: usize = 32 << 10;

/// Between steps, what undoes writes keeps no more memory than this.
const UNDO_BYTES_KEPT: usize = 4 << 10;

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
    /// Where its value starts in [`Watch::old_values`], if it had one.
    start: Option<usize>,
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
        rows.undo();
        *snapshot = watch.snapshot.unwrap_or_default();
        Ok(result.map(|result| (result, kept)))
    }

    #[inline]
    pub fn prefetch(&self, row: Option<Row>) {
        row.into_iter().for_each(|row| self.state.prefetch(row));
    }

    #[inline(always)]
    pub fn get(&self, row: Row, slot: u8) -> Option<&[u8]> {
        self.state.get(row, slot)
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

    #[inline(never)]
    fn note_overwritten(&mut self, row: Row, slot: u8) {
        let value = self.state.get(row, slot);
        self.watch.overwritten.push(Overwritten { row, slot, start: value.map(|_| self.watch.old_values.len()) });
        append(value.unwrap_or_default(), &mut self.watch.old_values);
    }

    /// Adds something of the job's, by its [fingerprint](crate::encoding::fingerprint), to what a replay must keep too.
    ///
    /// Rows themselves will not do for that. What is written to them, and when, depends on cuts, migrations and the order
    /// of hash maps. The notes are summed, so their own order does not matter.
    #[inline]
    pub fn note_kept(&mut self, key: &[u8], fingerprint: u64) {
        self.watch.kept = self.watch.kept.wrapping_add(xxh3_64_with_seed(key, fingerprint));
    }

    /// The same for the key of `row`.
    #[inline]
    pub fn note_kept_in(&mut self, row: Row, fingerprint: u64) {
        self.watch.kept = self.watch.kept.wrapping_add(xxh3_64_with_seed(self.state.key(row), fingerprint));
    }

    /// The opposite of [`note_kept`](Self::note_kept), so that what a step writes and then replaces counts for nothing.
    pub fn note_dropped(&mut self, key: &[u8], fingerprint: u64) {
        self.watch.kept = self.watch.kept.wrapping_sub(xxh3_64_with_seed(key, fingerprint));
    }

    /// A checksum of the notes since the last call.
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

    pub fn undo(&mut self) {
        self.watch.kept = self.watch.kept_before;
        let mut values = &self.watch.old_values[..];
        for &Overwritten { row, slot, start } in self.watch.overwritten.iter().rev() {
            put(self.state, row, slot, start.and_then(|start| values.split_off(start..)));
        }
        self.watch.undo_count += 1;
        self.end_undo();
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
