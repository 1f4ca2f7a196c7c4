//! The work between steps: sweeping, evicting and closing holes, a slice at a time.
//!
//! Eviction is a clock. Its hand takes the log's oldest segment apart: a row that has been reused moves to the log's
//! end, and any other is dropped, as soon as the store has it. A standby moves its dirty rows' changes to the backlog.

use super::State;
use crate::cache::{Address, Area, Flag, Header, LEAD_KEYS, Position, SEGMENTS_MAX};
use crate::error::Result;
use crate::pool::Usage;
use crate::store::{JOBS_CONGESTED, Job, Written};
use crate::sweep::{Kind, VISIT_BYTES, write_unswept};
use tarn_segments::Budget;

/// One slice of work, in bytes of copying: a few hundred microseconds.
const SLICE_BYTES: usize = 768 << 10;
/// A state that is no larger is left alone: it would free next to nothing.
const EVICTED_FROM_BYTES: usize = 16 << 10;
/// Bounds the time that a cut takes. Once the changed rows are about this large, the oldest are encoded early.
const CHANGED_BYTES_MAX: usize = 12 << 20;

/// Why the hand moves.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Aim {
    CloseHoles,
    Evict,
    /// Memory is so short that reused rows go too.
    EvictAll,
}

impl State {
    /// Does a slice of sweeping and evicting, in about a millisecond at most. Call it in every round, between steps.
    /// True if there is more to do at once; otherwise it is done, or waits for the disk.
    ///
    /// This is where failures of writes in the background are reported.
    pub fn maintain(&mut self) -> Result<bool> {
        self.store.check()?;
        if self.is_in_step {
            return Ok(false);
        }
        self.account.pool.restock();
        let written = self.store.written();
        self.store.set_leads(self.leads);
        self.store.look_for_arrival();
        self.sweeps.drop_reserve(&self.store, |_, promise| promise.is_closed());
        if self.leads {
            self.sweeps.wake_reserve();
        }
        self.tend_backlog(&written);
        self.report_memory();
        if self.sweeps.is_spilled {
            // A standby that merged its runs could not follow its mark, and in a bulk load would never follow any.
            let awaits_files = !self.leads && written.followed.is_before(self.marked);
            let budget = self.account.store_budget();
            self.store.set_budget(Budget { is_bulk_load: budget.is_bulk_load || awaits_files, ..budget });
        }
        let more = [self.shorten_changes(), self.move_hand(), self.sweep(), self.refill()];
        self.report_memory();
        Ok(more.contains(&true))
    }

    /// Whether the disk lags so far that memory is running out. Take no steps and apply no chunks meanwhile, but go on
    /// calling [`maintain`](State::maintain).
    pub fn is_congested(&self) -> bool {
        let is_full = self.account.is_far_over() || self.segments() > SEGMENTS_MAX / 16 * 15;
        (is_full && self.can_shrink())
            || self.is_backlog_full()
            || (!self.sweeps.is_idle() && self.sweeps.jobs_held() + self.store.jobs_queued() > JOBS_CONGESTED)
    }

    /// The changes that wait in memory for the next cut, apart from the rows that they were made to.
    pub fn uncut_bytes(&self) -> usize {
        self.changes.chunk_bytes()
    }

    pub(super) fn report_memory(&mut self) {
        let in_transit_bytes = self.sweeps.batch_bytes() + self.store.queued_bytes() + self.changes.chunk_bytes();
        let stats = self.store.written().stats;
        self.account.report(Usage {
            cached_bytes: self.cached_bytes(),
            in_transit_bytes: in_transit_bytes + self.backlog.size_bytes(),
            index_bytes: stats.memory_bytes as usize,
            spilled_bytes: if self.sweeps.is_spilled { stats.row_bytes as usize } else { 0 },
            cold_standbys: usize::from(!self.leads && !self.holds_all() && !self.refill.is_under_way()),
        });
    }

    /// Has the store get ready for reads, so that rows can leave the cache.
    pub(super) fn spill(&mut self) {
        (self.sweeps.is_spilled, self.spills) = (true, self.spills + 1);
        self.report_memory();
        self.store.set_budget(self.account.store_budget());
        // This comes after the sweeps so far, which drop a tombstone from the cache before the store has the deletion.
        self.sweeps.submit(&self.store, Job::Load);
    }

    pub(super) fn segments(&self) -> usize {
        self.cache.arena.sequences().count()
    }

    fn can_shrink(&self) -> bool {
        self.cache.arena.live_bytes() + self.cache.arena.hole_bytes() > EVICTED_FROM_BYTES
    }

    fn shorten_changes(&mut self) -> bool {
        let each_bytes = VISIT_BYTES + self.cache.usual_row_bytes();
        let count_max = (self.account.pool.budget_bytes() / 4).min(CHANGED_BYTES_MAX) / each_bytes;
        let (excess, in_slice) = (self.changes.count().saturating_sub(count_max), SLICE_BYTES.div_ceil(each_bytes));
        self.changes.retire_oldest(excess.min(in_slice), &mut self.cache.arena, self.usual_row_bytes);
        excess > in_slice
    }

    fn sweep(&mut self) -> bool {
        let mut void = Vec::new();
        let has_more =
            self.sweeps.advance(&mut self.cache.arena, &self.store, self.account.pool.slack(), SLICE_BYTES, &mut void);
        for address in void {
            // Two sweeps may both have passed it.
            if !self.cache.arena.row(address).header.is(Flag::Dead) {
                self.remove(address);
            }
        }
        has_more
    }

    fn aim(&self) -> Option<Aim> {
        let (live_bytes, hole_bytes) = (self.cache.arena.live_bytes(), self.cache.arena.hole_bytes());
        if !self.can_shrink() {
            None
        } else if hole_bytes > live_bytes {
            Some(Aim::CloseHoles)
        } else if !self.account.must_evict() && self.segments() <= SEGMENTS_MAX / 8 * 7 {
            None
        } else if !self.sweeps.is_spilled && hole_bytes > live_bytes / 4 {
            Some(Aim::CloseHoles)
        } else if self.account.is_far_over() {
            Some(Aim::EvictAll)
        } else {
            Some(Aim::Evict)
        }
    }

    fn move_hand(&mut self) -> bool {
        let mut work_bytes = 0;
        while let Some(aim) = self.aim() {
            self.cache.arena.close_oldest();
            let (sequence, written) = (self.cache.arena.sequences().start, self.store.written());
            let mut scout = Position { sequence, offset: self.hand_offset };
            (0..LEAD_KEYS).for_each(|_| self.look_ahead(&mut scout));
            while let Some(address) = self.cache.arena.address_at(Position { sequence, offset: self.hand_offset }) {
                if work_bytes >= SLICE_BYTES {
                    return true;
                }
                self.look_ahead(&mut scout);
                let size_bytes = self.cache.arena.row(address).header.size_bytes();
                if !self.clear_out(address, aim, &written) {
                    return false;
                }
                self.hand_offset += size_bytes;
                work_bytes += 4 * VISIT_BYTES + size_bytes;
            }
            self.cache.arena.free_oldest();
            self.hand_offset = 0;
            self.report_memory();
        }
        false
    }

    /// Passes one row that the hand will soon come to, so that it need not wait for memory then.
    fn look_ahead(&self, scout: &mut Position) {
        let Some(address) = self.cache.arena.address_at(*scout) else { return };
        let header = self.cache.arena.row(address).header;
        scout.offset += header.size_bytes();
        if !header.is(Flag::Dead) {
            self.cache.prepare_to_move(address);
        }
    }

    /// Moves or drops the row under the hand. False if it must wait until the store has it.
    fn clear_out(&mut self, address: Address, aim: Aim, written: &Written) -> bool {
        let header = *self.cache.arena.row(address).header;
        if header.is(Flag::Dead) {
            return true;
        }
        let may_leave = self.may_leave(&header, written);
        if header.is_void() {
            self.remove(address);
        } else if aim == Aim::CloseHoles {
            self.relocate(address, Area::Log, header.room_bytes());
        } else if header.is(Flag::Reused) && !(aim == Aim::EvictAll && may_leave) {
            self.cache.arena.row_mut(address).header.set(Flag::Reused, false);
            self.relocate(address, Area::Log, header.room_bytes());
        } else if may_leave {
            if header.is(Flag::Dirty) {
                // Only a reserve can be owed it.
                self.pay_sweeps(address);
                let row = self.cache.arena.row(address);
                self.backlog.push(row.key(), |records| write_unswept(records, row));
            }
            self.refill.give_up();
            self.remove(address);
            self.rows_on_disk_alone.iter_mut().for_each(|rows| *rows += u64::from(header.body_bytes() > 0));
            self.counts.evictions += 1;
        } else {
            if !self.sweeps.is_spilled {
                self.spill();
            }
            if self.leads && header.is(Flag::Dirty) && !self.sweeps.are_owed(&header) {
                self.start_sweep(Kind::Changed, None);
            }
            self.sweeps.hurry();
            return false;
        }
        true
    }

    /// Whether this row of the oldest segment could be evicted now, and read back as it is.
    fn may_leave(&self, header: &Header, written: &Written) -> bool {
        if !self.sweeps.is_spilled || written.loads < self.spills {
            return false;
        }
        let are_sweeps_stored = self.sweeps.are_stored(written.progress);
        if header.is(Flag::Dirty) {
            return !self.leads && are_sweeps_stored && !self.is_backlog_full();
        }
        are_sweeps_stored
            || !self.sweeps.are_owed(header) && written.progress.covers(header, self.cache.arena.sequences().start)
    }
}
