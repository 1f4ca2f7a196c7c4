//! Reading rows within a step without keeping them. Nothing is evicted until a step ends, and one record may walk over a
//! collection, or remove one, that is far larger than memory.

use super::State;
use crate::cache::{Flag, Row};
use crate::error::Result;
use crate::slots;
use std::time::Instant;

/// A step keeps the rows that it only reads until it has loaded this fraction of the pool's memory.
const BUDGET_DIVISOR: usize = 16;

impl State {
    /// The value in one slot of a row that the step may have no more use for.
    pub fn read(&mut self, key: &[u8], slot: u8) -> Result<Option<&[u8]>> {
        let has_room = self.holds_all() || self.loaded_bytes <= self.account.pool.budget_bytes() / BUDGET_DIVISOR;
        if has_room || self.cache.find(self.cache.prepare(key), key).is_some() {
            let row = self.resolve_one(key)?;
            return Ok(self.get(row, slot));
        }
        self.read_stored(key, slot)
    }

    /// Whether [`read_stored`](State::read_stored) will give this row as it is now, whatever the rest of the step does to it.
    pub fn is_stored(&self, row: Row) -> bool {
        let is_settled = || self.sweeps.is_spilled && self.sweeps.are_stored(self.store.written().progress);
        !self.cache.row(row).header.is(Flag::Dirty) && (self.last_loaded == Some(row) || is_settled())
    }

    /// The value that the disk has in one slot of a row. Blocks.
    pub fn read_stored(&mut self, key: &[u8], slot: u8) -> Result<Option<&[u8]>> {
        let (started, reading) = (Instant::now(), self.reading(&[key]));
        let body = self.account.pool.await_rows(|| reading.body(0))?;
        body.unwrap_or_default().clone_into(&mut self.passing_body);
        self.count_reads(1);
        self.count_awaited_reads(1, started);
        Ok(slots::find(&self.passing_body, slot).map(|span| &self.passing_body[span.value]))
    }
}
