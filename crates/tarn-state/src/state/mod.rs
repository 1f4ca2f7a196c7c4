//! One task's rows. This file has what every role shares; its children have one duty each.

mod ahead;
#[cfg(test)]
mod fuzz;
mod new_rows;
mod open;
mod passing;
mod peek;
mod purge;
mod refill;
mod scan;
mod share;
mod small;
mod standby;
mod step;
mod upkeep;

pub use peek::Peek;
pub use scan::ABSORBED_BYTES_MAX;
pub use small::{SMALL_BYTES_MAX, Spot, same_words};
pub use standby::Mark;

use crate::Chore;
use crate::backlog::Backlog;
use crate::cache::{Address, Area, Cache, Row, RowMut};
use crate::changes::Changes;
use crate::pool::{Account, Pool};
use crate::snapshot::PendingSnapshot;
use crate::store::{Job, Reading, Store};
use crate::sweep::{Kind, Sweeps};
use ahead::Ahead;
use bytes::Bytes;
use new_rows::NewRows;
use refill::Refill;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_segments::Folder;

/// What one more file costs a checkpoint and a rollback, beyond its length.
const FILE_OVERHEAD_BYTES: u64 = 16 << 10;
/// A state that fits in memory has at most this many runs beyond those that its rows fill.
const SMALL_RUNS_MAX: usize = 64;
/// One request to the object store.
const BATCH_BYTES_MAX: usize = 8 << 20;
const SPILLED_BATCH_BYTES_MAX: usize = 64 << 20;
/// A larger cache is freed in the background.
const FREED_IN_PLACE_BYTES_MAX: usize = 4 << 20;

/// One task's rows, on a primary or a standby. A row is a key with a value in each of up to 256 slots.
///
/// A primary's step calls [`resolve`](State::resolve), then [`get`](State::get), [`set`](State::set) and
/// [`clear`](State::clear), then [`end_step`](State::end_step). Between steps it may [`cut`](State::cut) and
/// [`snapshot`](State::snapshot). A standby calls [`apply`](State::apply), [`mark`](State::mark) and
/// [`follow`](State::follow). Both call [`maintain`](State::maintain) in every round.
pub struct State {
    cache: Cache,
    changes: Changes,
    backlog: Backlog,
    sweeps: Sweeps,
    store: Store,
    ahead: Ahead,
    refill: Refill,
    account: Account,
    /// At most this many rows are in the store and not in the cache. Nobody has counted those of a store that was opened.
    rows_on_disk_alone: Option<u64>,
    /// Whether it was last used as a primary, and not as a standby.
    leads: bool,
    /// The generation that the last [`Mark`] ended.
    marked: u32,
    /// How many times it has told its store to get ready for reads.
    spills: u64,
    is_in_step: bool,
    /// As of the last `resolve`.
    usual_row_bytes: usize,
    new_rows: NewRows,
    /// The row that this step has read from the store last.
    last_loaded: Option<Row>,
    /// How much this step has brought into the cache from the store.
    loaded_bytes: usize,
    /// The last row that it has read from there and not kept.
    passing_body: Vec<u8>,
    /// The rows in the log that this step has resized, perhaps more than once each.
    unsettled: Vec<Row>,
    /// How far eviction has come in the log's oldest segment.
    hand_offset: usize,
    counts: Stats,
    writes: u64,
    /// How often a value has been added, removed or resized.
    splices: u64,
}

/// A state's sizes, and its counts since it was created or opened.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Rows in the cache, including deleted ones that the store still has.
    pub cached_rows: u64,
    /// The cache's memory.
    pub cached_bytes: u64,
    /// About how large all its rows are, wherever they are, without stale versions.
    pub size_bytes: u64,
    /// The length of the store's files.
    pub stored_bytes: u64,
    /// What a copy of the state should be given on a disk, with the files that only the last checkpoint holds.
    pub footprint_bytes: u64,
    /// Rows that have been looked for in the store.
    pub store_reads: u64,
    /// Those of them that a caller had to wait for, since they had not been read ahead.
    pub awaited_reads: u64,
    /// How long it waited.
    pub awaited_time: Duration,
    /// Rows that have been evicted.
    pub evictions: u64,
    /// The length of all the chunks that cuts have given.
    pub cut_bytes: u64,
}

impl State {
    /// An empty state with a folder of its own, at `dir`.
    pub fn create(pool: &Pool, dir: PathBuf) -> State {
        State::new(pool, &Folder::new(dir))
    }

    /// An empty state, which touches no disk until it must.
    pub fn new(pool: &Pool, folder: &Folder) -> State {
        State {
            cache: Cache::new(pool.spares()),
            changes: Changes::default(),
            backlog: Backlog::default(),
            sweeps: Sweeps::default(),
            store: Store::new(pool, folder),
            ahead: Ahead::default(),
            refill: Refill::default(),
            account: Account::open(pool),
            rows_on_disk_alone: Some(0),
            leads: false,
            marked: 0,
            spills: 0,
            is_in_step: false,
            usual_row_bytes: 0,
            new_rows: NewRows::default(),
            last_loaded: None,
            loaded_bytes: 0,
            passing_body: Vec::new(),
            unsettled: Vec::new(),
            hand_offset: 0,
            counts: Stats::default(),
            writes: 0,
            splices: 0,
        }
    }

    /// The changes since the previous cut, in chunks of about 64 KiB for a standby to [`apply`](State::apply) in order.
    /// If they are not `wanted` they are only forgotten. Ends the step.
    pub fn cut(&mut self, wanted: bool) -> Vec<Bytes> {
        self.end_step();
        self.leads = true;
        let chunks = self.changes.cut(wanted, &mut self.cache.arena, self.usual_row_bytes);
        self.count_cut(chunks)
    }

    /// The first chunks of the next cut, if any are full already; that cut will then give only the rest.
    ///
    /// Changes are encoded early when their rows are evicted or there are very many. Nothing bounds those chunks but
    /// the time until they are taken, so call this in every round if cuts are far apart.
    pub fn take_early_chunks(&mut self) -> Vec<Bytes> {
        let chunks = self.changes.take_chunks();
        self.count_cut(chunks)
    }

    fn count_cut(&mut self, chunks: Vec<Bytes>) -> Vec<Bytes> {
        self.counts.cut_bytes += chunks.iter().map(|chunk| chunk.len() as u64).sum::<u64>();
        chunks
    }

    /// Starts a snapshot of the state exactly as it is now, which [`maintain`](State::maintain) carries on. Several may
    /// be pending. Ends the step.
    pub fn snapshot(&mut self) -> PendingSnapshot {
        self.snapshot_as(Chore::Checkpoint)
    }

    /// As [`snapshot`](State::snapshot), with the turns of another chore.
    pub fn snapshot_as(&mut self, chore: Chore) -> PendingSnapshot {
        self.end_step();
        self.leads = true;
        let (promise, pending) = PendingSnapshot::new();
        let is_stale = self.are_files_stale();
        // A rewrite would mix the changes with the other rows, and a worker that returns wants them alone.
        let writes_changes = !is_stale || self.store.keeps_trail();
        if writes_changes {
            self.start_sweep(Kind::Changed, Some(chore));
        }
        if is_stale {
            self.account.pool.count_compacted(self.cache.arena.live_bytes() as u64);
            self.start_sweep(Kind::Rewrite { has_news: !writes_changes }, Some(chore));
        }
        self.sweeps.submit(&self.store, Job::Snapshot(promise, chore));
        pending
    }

    /// Whether a snapshot may be pending, which would be abandoned if the state were dropped.
    pub fn is_writing(&self) -> bool {
        !self.sweeps.is_idle() || self.store.jobs_queued() > 0
    }

    /// Whether the files hold so much that has been overwritten that it is better to start afresh. When every row is in
    /// memory, that costs less than merging.
    fn are_files_stale(&self) -> bool {
        let (stats, live_bytes) = (self.store.written().stats, self.cache.arena.live_bytes());
        let cost_bytes = stats.stored_bytes + stats.files as u64 * FILE_OVERHEAD_BYTES;
        let runs_max = 2 * live_bytes / self.batch_bytes_max() + SMALL_RUNS_MAX;
        !self.sweeps.is_spilled && (cost_bytes > 2 * live_bytes as u64 || stats.runs > runs_max)
    }

    fn start_sweep(&mut self, kind: Kind, chore: Option<Chore>) {
        self.sweeps.wake_reserve();
        // The sweep's patches go on top of what is left from its time as a standby.
        self.write_backlog();
        let (generation, batch_bytes_max) = (self.sweeps.end_generation(), self.batch_bytes_max());
        self.sweeps.start(kind, generation, &self.cache.arena, batch_bytes_max, chore);
    }

    /// A state has about four batches in memory while it sweeps, so they are sized to be a small share of it. Every read
    /// looks at every run, so a spilled state's are larger, and fewer are in memory at once.
    fn batch_bytes_max(&self) -> usize {
        let (live_bytes, budget_bytes) = (self.cache.arena.live_bytes(), self.account.pool.budget_bytes());
        if self.sweeps.is_spilled {
            return (budget_bytes / 16).min(2 * live_bytes).clamp(1 << 10, SPILLED_BATCH_BYTES_MAX);
        }
        let least_bytes = (budget_bytes / 64).min(4 << 20).min(2 * live_bytes).max(1 << 10);
        (live_bytes / 32).clamp(least_bytes, BATCH_BYTES_MAX)
    }

    /// Its sizes and counts.
    pub fn stats(&self) -> Stats {
        let stats = self.store.written().stats;
        let size_bytes = stats.row_bytes.max(self.cache.arena.live_bytes() as u64);
        // The more stale rows a store has, the faster it replaces its files, and so the more of them a checkpoint pins.
        // A state in memory is rewritten now and then, so its share swings, and its average counts.
        let stale_bytes = stats.stored_bytes.saturating_sub(size_bytes);
        let pinned_bytes = match stats.has_foreign_rows {
            // Each fold frees more than it writes.
            true => size_bytes / 4,
            false => stale_bytes.saturating_sub(size_bytes / 10) / 2 * 3,
        };
        let excess_bytes = if self.sweeps.is_spilled { stale_bytes + pinned_bytes } else { size_bytes / 5 * 3 };
        Stats {
            cached_rows: self.cache.rows() as u64,
            cached_bytes: self.cached_bytes() as u64,
            size_bytes,
            stored_bytes: stats.stored_bytes,
            footprint_bytes: size_bytes + excess_bytes,
            ..self.counts
        }
    }

    /// Two of its [`stats`](State::stats), cheaply enough for every step: `awaited_reads` and `awaited_time`.
    pub fn reads(&self) -> (u64, Duration) {
        (self.counts.awaited_reads, self.counts.awaited_time)
    }

    /// Whether its files are all on the local disk. Until they are, a row that has not been read ahead may keep the
    /// caller waiting for another machine, and a scan for minutes. A standby's work reads no row.
    pub fn has_all_files(&self) -> bool {
        self.store.has_all_files()
    }

    /// Whether it has all its files, or has lately been able to read those that it lacks. Take no step otherwise, since that
    /// might wait for as long as the object store is away. The pool's [waker](Pool::wake_with) is called when that ends.
    pub fn can_reach_files(&self) -> bool {
        self.store.can_reach_files()
    }

    /// A number that rises whenever a row is written.
    pub fn writes(&self) -> u64 {
        self.writes
    }

    /// Whether a key that is not in the cache is nowhere.
    #[inline]
    fn holds_all(&self) -> bool {
        self.rows_on_disk_alone == Some(0)
    }

    /// For keys that are not in the cache.
    fn reading(&self, keys: &[&[u8]]) -> Arc<Reading> {
        self.store.reading(keys, &self.backlog)
    }

    fn count_reads(&mut self, rows: usize) {
        self.counts.store_reads += rows as u64;
        self.refill.note_misses(rows);
        self.account.pool.count_reads(rows);
    }

    fn count_awaited_reads(&mut self, rows: usize, since: Instant) {
        self.counts.awaited_time += since.elapsed();
        self.counts.awaited_reads += rows as u64;
        self.account.pool.count_awaited_reads(rows);
    }

    fn cached_bytes(&self) -> usize {
        self.cache.allocated_bytes() + self.changes.allocated_bytes()
    }

    /// Must be called before a row's body changes.
    #[inline(always)]
    fn make_dirty(&mut self, address: Address) -> (RowMut<'_>, &mut Changes) {
        self.writes += 1;
        self.pay_sweeps(address);
        let (row, dirtied_in) = self.cache.arena.row_and_generation(address);
        *dirtied_in = self.sweeps.generation();
        row.header.make_dirty(self.sweeps.generation(), self.marked);
        (row, &mut self.changes)
    }

    #[inline(always)]
    fn pay_sweeps(&mut self, address: Address) {
        if !self.sweeps.is_idle() || self.sweeps.has_dormant_reserve() {
            std::hint::cold_path();
            self.sweeps.collect(&mut self.cache.arena, address);
        }
    }

    fn relocate(&mut self, from: Address, area: Area, room_bytes: usize) -> Address {
        self.pay_sweeps(from);
        let to = self.cache.relocate(from, area, room_bytes);
        self.changes.note_move(self.cache.arena.row(to).header, to);
        to
    }

    /// The row must be void, or in the store as it is.
    fn remove(&mut self, address: Address) {
        self.changes.retire(self.cache.arena.row_mut(address));
        self.cache.remove(address);
    }
}

/// The room that a body gets in the log, so that it can grow a little, as counters do, without moving.
fn room_for(body_bytes: usize) -> usize {
    body_bytes + body_bytes / 32 + 4
}

impl Drop for State {
    fn drop(&mut self) {
        if self.cache.allocated_bytes() > FREED_IN_PLACE_BYTES_MAX {
            let cache = std::mem::take(&mut self.cache);
            self.account.pool.write_in_background(move || drop(cache));
        }
    }
}
