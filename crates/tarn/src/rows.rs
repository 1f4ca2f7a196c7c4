//! A step's way to its task's state. Every write that a record causes passes here, so that one record's writes can be undone.

use crate::fault::Result;
use tarn_state::{Row, State};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(crate) struct Rows<'a> {
    state: &'a mut State,
    watch: &'a mut Watch,
}

/// What is noted about writes. In most jobs, nothing is.
pub(crate) struct Watch {
    /// What the record at hand has overwritten, oldest first.
    overwritten: Option<Vec<Overwritten>>,
    /// A hash of all that has been written, for a test that looks for hidden nondeterminism.
    digest: Option<u64>,
    resolved: Vec<Row>,
}

struct Overwritten {
    row: Row,
    slot: u8,
    value: Option<Vec<u8>>,
}

impl Watch {
    pub fn new(keeps_digest: bool) -> Watch {
        Watch { overwritten: None, digest: keeps_digest.then_some(0), resolved: Vec::new() }
    }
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
        Ok(self.resolve_all(&[key])?[0])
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
        if self.watch.overwritten.is_some() || self.watch.digest.is_some() {
            self.note(row, slot, value);
        }
        put(self.state, row, slot, value);
    }

    #[inline(never)]
    fn note(&mut self, row: Row, slot: u8, value: Option<&[u8]>) {
        if let Some(overwritten) = &mut self.watch.overwritten {
            overwritten.push(Overwritten { row, slot, value: self.state.get(row, slot).map(<[u8]>::to_vec) });
        }
        if let Some(digest) = &mut self.watch.digest {
            *digest = xxh3_64_with_seed(value.unwrap_or_default(), *digest);
        }
    }

    /// Lets the writes so far stand, and makes those to come undoable.
    pub fn start_undo(&mut self) {
        self.watch.overwritten.get_or_insert_default().clear();
    }

    /// Lets the writes so far stand, and those to come too.
    pub fn end_undo(&mut self) {
        self.watch.overwritten = None;
    }

    pub fn undo(&mut self) {
        for Overwritten { row, slot, value } in self.watch.overwritten.take().into_iter().flatten().rev() {
            put(self.state, row, slot, value.as_deref());
        }
    }

    /// Gives the hash of what has been written since the last call, if one is kept.
    pub fn take_digest(&mut self) -> Option<u64> {
        self.watch.digest.as_mut().map(std::mem::take)
    }
}

#[inline]
fn put(state: &mut State, row: Row, slot: u8, value: Option<&[u8]>) {
    match value {
        Some(value) => state.set(row, slot, value),
        None => state.clear(row, slot),
    }
}
