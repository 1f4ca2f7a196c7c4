//! A step's way to its task's state. Every write that a record causes passes here, so that one record's writes can be undone.

use crate::fault::{Fault, Result};
use crate::operators::ENGINE_SLOT;
use std::collections::BTreeMap;
use tarn_state::{Row, State};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A trial that uses more of its collections than this is given up, so that its cost does not grow with them.
const SNAPSHOT_BYTES_MAX: usize = 32 << 10;

pub(crate) struct Rows<'a> {
    state: &'a mut State,
    watch: &'a mut Watch,
}

/// What is noted about writes.
#[derive(Default)]
pub(crate) struct Watch {
    /// What the record at hand has overwritten, oldest first.
    overwritten: Option<Vec<Overwritten>>,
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
    value: Option<Vec<u8>>,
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
        let row = self.resolve_all(&[key])?[0];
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

    #[inline]
    pub fn get(&self, row: Row, slot: u8) -> Option<&[u8]> {
        self.state.get(row, slot)
    }

    /// Sets a slot, or with `None` clears it.
    #[inline]
    pub fn put(&mut self, row: Row, slot: u8, value: Option<&[u8]>) {
        if self.watch.overwritten.is_some() {
            self.note_overwritten(row, slot);
        }
        put(self.state, row, slot, value);
    }

    #[inline(never)]
    fn note_overwritten(&mut self, row: Row, slot: u8) {
        if let Some(overwritten) = &mut self.watch.overwritten {
            overwritten.push(Overwritten { row, slot, value: self.state.get(row, slot).map(<[u8]>::to_vec) });
        }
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
    pub fn start_undo(&mut self) {
        self.watch.overwritten.get_or_insert_default().clear();
        self.watch.kept_before = self.watch.kept;
    }

    /// Lets the writes so far stand, and those to come too.
    pub fn end_undo(&mut self) {
        self.watch.overwritten = None;
    }

    pub fn undo(&mut self) {
        self.watch.kept = self.watch.kept_before;
        for Overwritten { row, slot, value } in self.watch.overwritten.take().into_iter().flatten().rev() {
            put(self.state, row, slot, value.as_deref());
        }
    }
}

#[inline]
fn put(state: &mut State, row: Row, slot: u8, value: Option<&[u8]>) {
    match value {
        Some(value) => state.set(row, slot, value),
        None => state.clear(row, slot),
    }
}
