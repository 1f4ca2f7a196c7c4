//! Moving rows from one state to another, off the event loop.

use super::State;
use crate::cache::{Flag, Position};
use crate::error::{Error, Result};
use crate::slots;

impl State {
    /// Shows `visit` the key, the slot and the value of everything that it holds, once each and in no set order. It
    /// blocks, and ends the step.
    pub fn scan<E: From<Error>>(&mut self, mut visit: impl FnMut(&[u8], u8, &[u8]) -> Result<(), E>) -> Result<(), E> {
        self.end_step();
        let mut visit_row =
            |key: &[u8], body: &[u8]| slots::all(body).try_for_each(|(slot, value)| visit(key, slot, value));
        let arena = &self.cache.arena;
        for sequence in arena.sequences() {
            let mut offset = 0;
            while let Some(row) = arena.address_at(Position { sequence, offset }).map(|address| arena.row(address)) {
                if !row.header.is(Flag::Dead) {
                    visit_row(row.key(), row.body())?;
                }
                offset += row.header.size_bytes();
            }
        }
        if self.holds_all {
            return Ok(());
        }
        let mut scan = self.store.rocks().scan();
        while let Some((key, body)) = scan.row()? {
            // The cache has the later word on any key that it knows.
            if self.cache.find(self.cache.prepare(key), key).is_none() {
                visit_row(key, body)?;
            }
            scan.advance();
        }
        Ok(())
    }

    /// Forgets the changes so far, as no standby wants them, and waits for the disk if they leave too little memory. It
    /// blocks, and ends the step.
    pub fn absorb(&mut self) -> Result<()> {
        self.cut(false);
        self.make_way()
    }
}
