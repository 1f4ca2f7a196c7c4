//! Making a state of a snapshot.

use super::State;
use super::standby::Stored;
use crate::error::Result;
use crate::pool::Pool;
use crate::snapshot::Snapshot;
use std::sync::Arc;
use std::thread;
use std::time::Duration;
use tarn_segments::View;

/// Loading this much of the smallest rows takes about a fifth of a second.
const PROMPT_BYTES_MAX: u64 = 16 << 20;

impl State {
    /// A state with the rows of a snapshot, whose files it shares. Blocks, so call it off the event loop.
    ///
    /// If the files are all on this disk and the rows fit in memory, the rows are loaded. If not they are left where they
    /// are, since nothing tells which are hot.
    pub fn open(pool: &Pool, snapshot: &Snapshot) -> Result<State> {
        let mut state = State::adopt(pool, snapshot)?;
        // The store's figure is an estimate, and a state that fits must not be left cold because of that.
        let least_bytes = state.store.written().stats.row_bytes as usize / 4 * 3;
        if !(state.has_all_files() && state.account.has_room_for(least_bytes) && state.load_all()?) {
            state.leave_rows_on_disk()?;
        }
        Ok(state)
    }

    /// As [`open`](State::open), for a state that the job is waiting for. Unless its rows are few, it starts cold, and those
    /// that fit come in as it is [maintained](State::maintain).
    pub fn open_promptly(pool: &Pool, snapshot: &Snapshot) -> Result<State> {
        let are_few = snapshot.view().stats().row_bytes <= PROMPT_BYTES_MAX;
        if are_few { State::open(pool, snapshot) } else { State::open_cold(pool, snapshot) }
    }

    /// As [`open`](State::open), but it loads no rows before it returns.
    pub fn open_cold(pool: &Pool, snapshot: &Snapshot) -> Result<State> {
        let mut state = State::adopt(pool, snapshot)?;
        state.leave_rows_on_disk().map(|()| state)
    }

    /// While this is held, a state that is opened with the same files finds their patches, indexes and filters in memory.
    pub fn tails(&self) -> Arc<View> {
        self.store.view().0
    }

    fn adopt(pool: &Pool, snapshot: &Snapshot) -> Result<State> {
        let state = State::new(pool, snapshot.folder());
        state.store.adopt(snapshot).map(|()| state)
    }

    /// False if memory ran out first.
    fn load_all(&mut self) -> Result<bool> {
        let mut scan = self.store.view().0.scan();
        loop {
            let page = scan.page(self.page_bytes())?;
            if page.is_empty() || !self.has_room_for(page.len()) {
                return Ok(page.is_empty());
            }
            self.apply_records(&page, Stored::Already)?;
            self.report_memory();
            crate::pace();
        }
    }

    fn leave_rows_on_disk(&mut self) -> Result<()> {
        if self.store.written().stats.files > 0 {
            self.rows_on_disk_alone = None;
            self.spill();
        }
        // `maintain_until` would go on for as long as a refill had pages.
        while self.is_writing() {
            self.maintain()?;
            thread::sleep(Duration::from_millis(1));
        }
        self.store.check()
    }

    /// Maintains the state until it has nothing left to write or to merge. Blocks.
    pub fn settle(&mut self) -> Result<()> {
        // A standby starts a sweep only when it sees that its store has switched.
        (0..2).try_for_each(|_| self.maintain_until(|state| !state.is_writing() && !state.store.is_merging()))
    }

    /// Blocks.
    pub(super) fn maintain_until(&mut self, is_done: impl Fn(&State) -> bool) -> Result<()> {
        loop {
            while self.maintain()? {}
            if is_done(self) {
                return self.store.check();
            }
            thread::sleep(Duration::from_millis(1));
        }
    }
}
