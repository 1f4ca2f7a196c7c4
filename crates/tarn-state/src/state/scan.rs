//! Moving rows from one state to another, off the event loop.

use super::State;
use crate::cache::{Flag, Position};
use crate::error::{Error, Result};
use crate::slots;
use tarn_segments::Scan;

/// The state gets to flush and evict after this many values.
const CLEARED_PER_STEP: usize = 1024;
/// Whoever gives a state many rows has it [absorb](State::absorb) them after this much, however few they are.
pub const ABSORBED_BYTES_MAX: usize = 1 << 20;

impl State {
    /// Shows `visit` the key, the slot and the value of everything that it holds, once each and in no set order. It
    /// blocks, and ends the step.
    pub fn scan<E: From<Error>>(&mut self, mut visit: impl FnMut(&[u8], u8, &[u8]) -> Result<(), E>) -> Result<(), E> {
        self.scan_while(|key, slot, value| visit(key, slot, value).map(|()| true))
    }

    /// As [`scan`](State::scan), but ends when `visit` gives false.
    pub fn scan_while<E: From<Error>>(
        &mut self,
        mut visit: impl FnMut(&[u8], u8, &[u8]) -> Result<bool, E>,
    ) -> Result<(), E> {
        let stored = self.scan_store()?;
        let mut visit_row = |key: &[u8], body: &[u8]| {
            slots::all(body).try_fold(true, |goes_on, (slot, value)| Ok::<_, E>(goes_on && visit(key, slot, value)?))
        };
        for (key, body) in self.cached_rows() {
            if !visit_row(key, body)? {
                return Ok(());
            }
        }
        let Some(mut scan) = stored else { return Ok(()) };
        while let Some((key, body)) = scan.next_row().map_err(Error::from)? {
            // The cache has the later word on any key that it knows.
            if self.cache.find(self.cache.prepare(key), key).is_none() && !visit_row(key, body)? {
                break;
            }
        }
        Ok(())
    }

    /// Clears every slot of every row for which `keep` gives false, and writes nothing else. It blocks, ends the step,
    /// and [forgets](State::absorb) the changes.
    pub fn retain(&mut self, keep: impl Fn(&[u8], u8) -> bool) -> Result<()> {
        let stored = self.scan_store()?;
        let add_unwanted = |unwanted: &mut Vec<(Vec<u8>, u8)>, key: &[u8], body: &[u8]| {
            unwanted.extend(slots::all(body).filter(|(slot, _)| !keep(key, *slot)).map(|(slot, _)| (key.into(), slot)));
        };
        let mut unwanted = Vec::new();
        self.cached_rows().for_each(|(key, body)| add_unwanted(&mut unwanted, key, body));
        self.clear_all(&mut unwanted)?;
        let Some(mut scan) = stored else { return Ok(()) };
        // A row that is stale in the store only has a slot cleared that is clear already.
        let mut size_bytes = 0;
        while let Some((key, body)) = scan.next_row()? {
            let before = unwanted.len();
            add_unwanted(&mut unwanted, key, body);
            size_bytes += if unwanted.len() > before { body.len() } else { 0 };
            if unwanted.len() >= CLEARED_PER_STEP || size_bytes >= ABSORBED_BYTES_MAX {
                self.clear_all(&mut unwanted)?;
                size_bytes = 0;
            }
        }
        self.clear_all(&mut unwanted)
    }

    /// A scan that has every row which the cache lacks, if it lacks any. It blocks, and ends the step.
    fn scan_store(&mut self) -> Result<Option<Scan>> {
        self.end_step();
        while !self.holds_all() && self.backlog.close() > self.store.written().pieces {
            self.write_backlog();
            self.sweeps.hurry();
            self.maintain_until(|state| !state.is_writing())?;
        }
        Ok((!self.holds_all()).then(|| self.store.view().0.scan()))
    }

    fn clear_all(&mut self, unwanted: &mut Vec<(Vec<u8>, u8)>) -> Result<()> {
        for step in std::mem::take(unwanted).chunks(CLEARED_PER_STEP) {
            let (keys, mut rows) = (Vec::from_iter(step.iter().map(|(key, _)| &key[..])), Vec::new());
            self.resolve(&keys, &mut rows)?;
            rows.into_iter().zip(step).for_each(|(row, (_, slot))| self.clear(row, *slot));
            self.absorb()?;
        }
        Ok(())
    }

    /// The key and the body of each row in the cache.
    fn cached_rows(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let arena = &self.cache.arena;
        let segment = move |sequence| {
            let mut offset = 0;
            std::iter::from_fn(move || {
                let row = arena.row(arena.address_at(Position { sequence, offset })?);
                offset += row.header.size_bytes();
                Some(row)
            })
        };
        let rows = arena.sequences().flat_map(segment).filter(|row| !row.header.is(Flag::Dead));
        rows.map(|row| (row.key(), row.body()))
    }

    /// Forgets the changes so far, as no standby wants them, and waits for the disk if they leave too little memory. It
    /// blocks, and ends the step.
    pub fn absorb(&mut self) -> Result<()> {
        self.cut(false);
        self.maintain_until(|state| !state.is_congested())
    }
}
