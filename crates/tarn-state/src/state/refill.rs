//! Bringing a spilled state's rows back once they fit again, so that new keys need not be looked for on disk.
//!
//! The store is read a page at a time, beside the steps. A row changes only in the cache, and one that the
//! store has, deleted or not, leaves the cache only by eviction. So **while nothing is evicted**, a key that the cache lacks
//! has in the store what it had when the refill began. Each page is then true of those keys whenever it was read, and
//! after the last page the cache holds every row. An eviction ends the refill.
//!
//! A standby also patches rows that it lacks. Its backlog keeps those patches until the refill ends, and they are applied to
//! each row as it comes in.

use super::State;
use super::standby::Stored;
use crate::Chore;
use crate::cache::SEGMENTS_MAX;
use crate::store::Job;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::{Duration, Instant};
use tarn_segments::{Record, Scan};

/// One slice of work. A page ends with the row that takes it to this size, or to this fraction of the pool's budget.
const PAGE_BYTES_MAX: usize = 256 << 10;
const PAGE_BUDGET_DIVISOR: usize = 256;
/// It leaves free this fraction of the budget, so that it causes no eviction.
const SPARED_DIVISOR: usize = 16;
/// After an eviction or an attempt that failed, it waits for one miss for each so many stored bytes. So attempts cost about
/// as much as the reads between them.
const STORED_BYTES_PER_MISS: u64 = 16 << 10;
/// After each page, a standby pauses for so many times as long as that took. Its machine may be busy with copies, and a loop that
/// always has work would then wait for a core most of the time, and be evicted as far too slow.
const STANDBY_PAUSES: u32 = 2;
/// A process that was stopped in the middle of a page has no need to pause for twice as long.
const PAUSE_MAX: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Refill {
    /// The keys that the cache has lacked since the last eviction or attempt, if there has been one.
    misses: Option<u64>,
    stage: Stage,
    /// How long the last page took to come in, with any wait for a core.
    page_time: Duration,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    /// The store must first have this many pieces of the backlog, since evicted rows may be there alone.
    Awaiting { pieces: u64 },
    /// It scans a view that has this many.
    Reading { pieces: u64, coming: Receiver<(Vec<u8>, Scan)> },
}

impl Refill {
    #[inline]
    pub fn note_misses(&mut self, count: usize) {
        self.misses.iter_mut().for_each(|misses| *misses += count as u64);
    }

    pub fn give_up(&mut self) {
        *self = Refill { misses: Some(0), ..Refill::default() };
    }

    pub fn is_under_way(&self) -> bool {
        !matches!(self.stage, Stage::Idle)
    }

    /// The first piece of the backlog that it needs.
    pub fn first_piece(&self) -> u64 {
        if let Stage::Reading { pieces, .. } = self.stage { pieces } else { u64::MAX }
    }
}

impl State {
    /// Whether it was opened cold though its rows fit in memory, and has yet to load them.
    pub fn is_warming(&self) -> bool {
        self.refill.misses.is_none() && !self.holds_all() && (self.refill.is_under_way() || self.is_refill_due())
    }

    /// Takes in a page, if one has come, and returns whether it did. Only between steps.
    pub(super) fn refill(&mut self) -> bool {
        if !self.sweeps.is_spilled {
            return false;
        }
        match &self.refill.stage {
            _ if self.holds_all() => {
                self.refill.give_up();
                if self.can_spare(0) {
                    self.sweeps.is_spilled = false;
                    self.sweeps.submit(&self.store, Job::Unload);
                }
            }
            Stage::Idle if self.is_refill_due() => {
                self.write_backlog();
                self.refill.stage = Stage::Awaiting { pieces: self.backlog.close() };
            }
            Stage::Awaiting { pieces } if self.store.written().pieces >= *pieces => {
                let (view, pieces) = self.store.view();
                self.ask_for_page(view.scan(), pieces);
            }
            Stage::Idle | Stage::Awaiting { .. } => {}
            Stage::Reading { .. } if self.is_backlog_full() => self.refill.give_up(),
            &Stage::Reading { pieces, ref coming } => {
                let turn = self.account.pool.slack().try_turn(Chore::Rebuild);
                // A backlog leaves no slack, and a primary that is cold may never clear its backlog.
                if turn.is_none() && !(self.leads && self.is_warming()) {
                    return false;
                }
                match coming.try_recv() {
                    Err(TryRecvError::Empty) => {}
                    Ok((page, _)) if page.is_empty() => self.note_rows_on_disk_alone(Some(0)),
                    Ok((page, scan)) if self.can_spare(page.len()) => {
                        self.ask_for_page(scan, pieces);
                        let began = Instant::now();
                        if self.take_in(&page, pieces) {
                            self.refill.page_time = began.elapsed();
                            return true;
                        }
                        self.refill.give_up();
                    }
                    // A row that cannot be read is left for the step that needs it to report.
                    _ => self.refill.give_up(),
                }
            }
        }
        false
    }

    fn is_refill_due(&self) -> bool {
        let stats = self.store.written().stats;
        let uncached_bytes = stats.row_bytes.saturating_sub(self.cache.arena.live_bytes() as u64);
        let counted_bytes = self.rows_on_disk_alone.filter(|_| self.cache.rows() > 0);
        let counted_bytes = counted_bytes.map_or(u64::MAX, |rows| rows * self.cache.usual_row_bytes() as u64);
        self.refill.misses.is_none_or(|misses| misses > stats.stored_bytes / STORED_BYTES_PER_MISS)
            && self.can_spare(uncached_bytes.min(counted_bytes) as usize)
            && self.has_all_files()
    }

    fn can_spare(&self, size_bytes: usize) -> bool {
        let margin_bytes = (self.account.pool.budget_bytes() / SPARED_DIVISOR).min(self.cached_bytes() + size_bytes);
        self.has_room_for(size_bytes + margin_bytes)
    }

    /// Whether the cache could grow by this much without having to evict.
    pub(super) fn has_room_for(&self, size_bytes: usize) -> bool {
        self.account.has_room_for(size_bytes) && self.segments() < SEGMENTS_MAX / 4 * 3
    }

    pub(super) fn page_bytes(&self) -> usize {
        (self.account.pool.budget_bytes() / PAGE_BUDGET_DIVISOR).min(PAGE_BYTES_MAX)
    }

    fn ask_for_page(&mut self, mut scan: Scan, pieces: u64) {
        let ((reply, coming), size_bytes, pool) = (mpsc::channel(), self.page_bytes(), self.account.pool.clone());
        let pause = if self.leads { Duration::ZERO } else { (self.refill.page_time * STANDBY_PAUSES).min(PAUSE_MAX) };
        self.account.pool.read_in_background(move || {
            std::thread::sleep(pause);
            if let Ok(page) = scan.page(size_bytes) {
                let _ = reply.send((page, scan));
                pool.wake();
            }
        });
        self.refill.stage = Stage::Reading { pieces, coming };
    }

    /// The cache has the later word on any key that it knows. False if a patch of the backlog does not fit.
    fn take_in(&mut self, mut page: &[u8], pieces: u64) -> bool {
        let mut body = Vec::new();
        while let Some(Record { key, data, .. }) = Record::take(&mut page) {
            let hash = self.cache.prepare(key);
            if self.cache.find(hash, key).is_some() {
                continue;
            }
            data.clone_into(&mut body);
            if !self.backlog.records_of(key, pieces).all(|patch| patch.apply(&mut body)) {
                return false;
            }
            self.apply_record(hash, &Record::whole(key, &body), Stored::Already).expect("a whole record always fits");
            self.count_loaded_row();
        }
        true
    }

    /// A row that was on the disk alone has come into the cache.
    pub(super) fn count_loaded_row(&mut self) {
        self.note_rows_on_disk_alone(self.rows_on_disk_alone.and_then(|rows| rows.checked_sub(1)));
    }

    fn note_rows_on_disk_alone(&mut self, rows: Option<u64>) {
        self.rows_on_disk_alone = rows;
        if self.holds_all() {
            self.ahead.forget_rows();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pool::{Account, Pool, Usage};
    use crate::{Result, Row};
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
        let mut others = Vec::from_iter((0..4096).map(|_| Account::open(&state.account.pool)));
        others.iter_mut().for_each(|other| other.report(Usage { cached_bytes: BUDGET_BYTES, ..Usage::default() }));
        while state.cache.rows() > 2000 {
            state.maintain()?;
            std::thread::sleep(Duration::from_micros(200));
        }
        Ok(())
    }

    #[test]
    fn a_standby_leaves_its_loop_free_for_twice_as_long_as_a_page_took() -> Result<()> {
        let dir = tempfile::tempdir().unwrap();
        let (mut state, began) = (State::create(&Pool::new(BUDGET_BYTES)?, dir.path().join("task")), Instant::now());
        state.refill.page_time = Duration::from_millis(40);
        state.ask_for_page(state.store.view().0.scan(), 0);
        let Stage::Reading { coming, .. } = &state.refill.stage else { panic!("no page is coming") };
        assert!(coming.recv().is_ok() && began.elapsed() >= Duration::from_millis(80));
        Ok(())
    }

    #[test]
    fn a_page_that_was_read_before_an_eviction_neither_brings_a_row_back_nor_ends_the_reads() -> Result<()> {
        let dir = tempfile::tempdir().unwrap();
        let mut state = State::create(&Pool::new(BUDGET_BYTES)?, dir.path().join("task"));
        for_each_row(&mut state, |state, _, row| state.set(row, 0, &[1; 100]))?;
        crowd_out(&mut state)?;
        let (mut scan, (reply, coming)) = (state.store.view().0.scan(), mpsc::channel());
        let page = scan.page(usize::MAX)?;

        for_each_row(&mut state, |state, key, row| match key % 2 {
            0 => state.clear(row, 0),
            _ => state.set(row, 0, &[2; 100]),
        })?;
        // It is kept from seeing that the cache holds every row, so that only the evictions can end it.
        state.rows_on_disk_alone = None;
        state.refill.stage = Stage::Reading { pieces: 0, coming };
        crowd_out(&mut state)?;
        let _ = reply.send((page, scan));
        state.maintain()?;
        for_each_row(&mut state, |state, key, row| {
            assert_eq!(state.get(row, 0), (key % 2 == 1).then_some(&[2; 100][..]), "row {key}");
        })
    }
}
