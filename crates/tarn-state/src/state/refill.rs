//! Bringing a spilled state's rows back once they fit again, so that new keys need not be looked for on disk.
//!
//! The store is read in order of key, a page at a time, beside the steps. A row changes only in the cache, and one that the
//! store has, deleted or not, leaves the cache only by eviction. So **while nothing is evicted**, a key that the cache lacks
//! has in the store what it had when the refill began. Each page is then true of those keys whenever it was read, and
//! after the last page the cache holds every row. An eviction ends the refill.

use super::State;
use super::standby::Stored;
use crate::Chore;
use crate::cache::SEGMENTS_MAX;
use crate::record::Record;
use crate::store::Page;
use std::sync::mpsc::{Receiver, TryRecvError};

/// One slice of work. A page ends with the row that takes it to this size, or to this fraction of the pool's budget.
const PAGE_BYTES_MAX: usize = 256 << 10;
const PAGE_BUDGET_DIVISOR: usize = 64;
/// It leaves free this fraction of the budget, so that it causes no eviction.
const SPARED_DIVISOR: usize = 16;
/// It begins once a row has been looked for on disk for each so many stored bytes, with no eviction meanwhile. So a state
/// that is hardly used stays where it is, and attempts that fail cost about as much as the reads between them.
const STORED_BYTES_PER_READ: u64 = 16 << 10;

#[derive(Default)]
pub(super) struct Refill {
    /// The state's counts as of the last eviction or attempt.
    evictions: u64,
    store_reads: u64,
    under_way: Option<Receiver<Page>>,
}

impl State {
    /// Takes in a page, if one has come. Only between steps.
    pub(super) fn refill(&mut self) {
        if self.holds_all() || self.refill.evictions != self.counts.evictions {
            return self.end_refill();
        }
        if self.refill.under_way.is_none() && self.is_refill_due() {
            return self.ask_for_page(Vec::new());
        }
        let Some(coming) = &self.refill.under_way else { return };
        let Some(_turn) = self.account.pool.slack().try_turn(Chore::Compaction) else { return };
        match coming.try_recv() {
            Err(TryRecvError::Empty) => {}
            Ok(Page { records, next, cost_bytes }) if self.has_room_for(cost_bytes) => {
                self.take_in(&records);
                match next {
                    Some(key) => self.ask_for_page(key),
                    None => {
                        self.rows_on_disk_alone = Some(0);
                        self.ahead.forget_rows();
                    }
                }
            }
            // A page that cannot be read is left for the step that needs it to report.
            _ => self.end_refill(),
        }
    }

    fn end_refill(&mut self) {
        self.refill =
            Refill { evictions: self.counts.evictions, store_reads: self.counts.store_reads, under_way: None };
    }

    fn is_refill_due(&self) -> bool {
        let (reads, stored_bytes) =
            (self.counts.store_reads - self.refill.store_reads, self.store.written().stored_bytes);
        let uncached_bytes = stored_bytes.saturating_sub(self.cache.arena.live_bytes() as u64);
        let counted_bytes = self.rows_on_disk_alone.map_or(u64::MAX, |rows| rows * self.cache.usual_row_bytes() as u64);
        reads > stored_bytes / STORED_BYTES_PER_READ && self.has_room_for(uncached_bytes.min(counted_bytes) as usize)
    }

    fn has_room_for(&self, size_bytes: usize) -> bool {
        let pool = &self.account.pool;
        pool.free_bytes() > size_bytes + pool.budget_bytes() / SPARED_DIVISOR && self.segments() < SEGMENTS_MAX / 4 * 3
    }

    fn ask_for_page(&mut self, from: Vec<u8>) {
        let size_bytes = (self.account.pool.budget_bytes() / PAGE_BUDGET_DIVISOR).min(PAGE_BYTES_MAX);
        self.refill.under_way = Some(self.store.read_page(from, size_bytes));
    }

    /// The cache has the later word on any key that it knows.
    fn take_in(&mut self, mut records: &[u8]) {
        while let Some(record) = Record::take(&mut records) {
            let hash = self.cache.prepare(record.key);
            if self.cache.find(hash, record.key).is_none() {
                self.apply_record(hash, &record, Stored::Already).expect("a whole record always fits");
                if record.body_bytes > 0 {
                    self.count_row_back();
                }
            }
        }
        assert!(records.is_empty(), "a page is made of whole records");
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pool::{Account, Pool};
    use crate::{Result, Row};
    use std::sync::mpsc;
    use std::time::Duration;

    const BUDGET_BYTES: usize = 64 << 20;

    fn for_each_row(state: &mut State, mut visit: impl FnMut(&mut State, u16, Row)) -> Result<()> {
        for key in 0..4000u16 {
            let mut rows = Vec::new();
            state.resolve(&[&key.to_be_bytes()], &mut rows)?;
            visit(state, key, rows[0]);
        }
        state.cut(false);
        Ok(())
    }

    /// Other states take all the memory, until this one has evicted half of its rows, and then go.
    fn crowd_out(state: &mut State) -> Result<()> {
        let others = Vec::from_iter((0..4096).map(|_| Account::open(&state.account.pool)));
        others.iter().for_each(|other| other.report(BUDGET_BYTES, 0));
        while state.cache.rows() > 2000 {
            state.maintain()?;
            std::thread::sleep(Duration::from_micros(200));
        }
        Ok(())
    }

    #[test]
    fn a_page_that_was_read_before_an_eviction_neither_brings_a_row_back_nor_ends_the_reads() -> Result<()> {
        let dir = tempfile::tempdir().unwrap();
        let mut state = State::create(&Pool::new(BUDGET_BYTES)?, dir.path().join("task"));
        for_each_row(&mut state, |state, _, row| state.set(row, 0, &[1; 100]))?;
        crowd_out(&mut state)?;
        let (page, (reply, coming)) = (state.rocks().page(&[], usize::MAX)?, mpsc::channel());
        state.end_refill();
        state.refill.under_way = Some(coming);

        for_each_row(&mut state, |state, key, row| match key % 2 {
            0 => state.clear(row, 0),
            _ => state.set(row, 0, &[2; 100]),
        })?;
        // It is kept from seeing that the cache holds every row, or lacks room, so that only the evictions can end it.
        let under_way = std::mem::take(&mut state.refill);
        crowd_out(&mut state)?;
        state.refill = under_way;
        assert!(reply.send(page).is_ok());
        state.maintain()?;
        for_each_row(&mut state, |state, key, row| {
            assert_eq!(state.get(row, 0), (key % 2 == 1).then_some(&[2; 100][..]), "row {key}");
        })?;
        // RocksDB must have closed before the process ends, and its files go after that.
        drop(state);
        while dir.path().read_dir().unwrap().next().is_some() {
            std::thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }
}
