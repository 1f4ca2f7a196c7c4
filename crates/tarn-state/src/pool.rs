//! What the states of one worker share: memory and threads.

use crate::cache::Spares;
use crate::disk::Disk;
use crate::error::{Error, Result};
use crate::threads::Threads;
use crate::{Chore, Slack};
use parking_lot::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};

/// Of the budget: what rows may fill before they are evicted, and before their states take no more steps. The rest is
/// for batches on their way to disk, and for RocksDB's indexes and filters.
const ROWS_PERCENT: usize = 76;
const ROWS_CONGESTED_PERCENT: usize = 86;
const BLOCK_CACHE_PERCENT: usize = 8;
/// The most that rows give up to what is kept beside them. With no cache left, a job would all but stop.
const ROOM_LEFT_PERCENT_MAX: usize = 38;
/// A small budget is what is left of a larger memory, and so has more state for its size. Every read needs several
/// filters and only some need a given row, so up to this much is taken from the rows, within a quarter of the budget.
const BLOCK_CACHE_BYTES_WANTED: usize = 24 << 20;
/// RocksDB maps address space in proportion, and aborts if that is nothing or more than it can have.
const BLOCK_CACHE_BYTES_MIN: usize = 4 << 10;
const BLOCK_CACHE_BYTES_MAX: usize = 2 << 30;

const WRITERS_MAX: usize = 4;
/// A state has one merge in hand at a time, and never waits for another state's.
const MERGERS_MAX: usize = 4096;
/// Between the loop and the readers. When merges starve, every read has more tables to look at, and they starve more.
const MERGER_NICENESS: i32 = 4;
/// Readers mostly wait for the disk, so there may be more of them than cores.
pub(crate) const READERS_MAX: usize = 32;
/// Each waits for one on another worker, so none may be left waiting for a thread.
const COPIERS_MAX: usize = 4096;

/// One worker's memory budget and background threads, shared by all its [`State`](crate::State)s.
///
/// When memory is short the largest states give it up, down to a common level, so a state that is smaller than that
/// level never touches its disk between snapshots.
#[derive(Clone)]
pub struct Pool(Arc<Shared>);

struct Shared {
    budget_bytes: usize,
    cached_bytes: AtomicUsize,
    room_left_bytes: AtomicUsize,
    store_reads: AtomicU64,
    awaited_reads: AtomicU64,
    disk: Arc<Disk>,
    slack: Slack,
    waker: OnceLock<Box<dyn Fn() + Send + Sync>>,
    /// Jobs that all its states' stores have yet to finish.
    jobs_queued: AtomicUsize,
    usages: Mutex<Vec<Arc<Usage>>>,
    /// Made when the first state spills.
    block_cache: OnceLock<rocksdb::Cache>,
    rocks_options: OnceLock<rocksdb::Options>,
    spares: Spares,
    writers: Threads,
    spillers: Threads,
    mergers: Threads,
    readers: Threads,
    copiers: Threads,
}

#[derive(Default)]
struct Usage {
    cached_bytes: AtomicUsize,
    in_transit_bytes: AtomicUsize,
}

impl Pool {
    /// A pool whose states use about `memory_bytes` at most, all together.
    pub fn new(memory_bytes: usize) -> Result<Pool> {
        Ok(Pool(Arc::new(Shared {
            budget_bytes: memory_bytes,
            cached_bytes: AtomicUsize::new(0),
            room_left_bytes: AtomicUsize::new(0),
            store_reads: AtomicU64::new(0),
            awaited_reads: AtomicU64::new(0),
            disk: Arc::default(),
            slack: Slack::default(),
            waker: OnceLock::new(),
            jobs_queued: AtomicUsize::new(0),
            usages: Mutex::default(),
            block_cache: OnceLock::new(),
            rocks_options: OnceLock::new(),
            spares: Spares::default(),
            writers: Threads::crowd("state-write", WRITERS_MAX)?,
            spillers: Threads::urgent("state-spill", WRITERS_MAX)?,
            mergers: Threads::nicer_by(MERGER_NICENESS, "state-merge", MERGERS_MAX)?,
            readers: Threads::crowd("state-read", READERS_MAX)?,
            copiers: Threads::crowd("state-copy", COPIERS_MAX)?,
        })))
    }

    /// From now on, has its states leave `size_bytes` of the budget for what cannot be evicted, such as timers. They give
    /// up half of the rows' share at most.
    pub fn leave_room_for(&self, size_bytes: usize) {
        self.0.room_left_bytes.store(size_bytes.min(self.share_bytes(ROOM_LEFT_PERCENT_MAX)), Relaxed);
    }

    /// The memory that its states use, as of each one's last [`maintain`](crate::State::maintain).
    pub fn used_bytes(&self) -> usize {
        let in_transit_bytes: usize =
            self.0.usages.lock().iter().map(|usage| usage.in_transit_bytes.load(Relaxed)).sum();
        self.0.cached_bytes.load(Relaxed) + in_transit_bytes + self.block_bytes() + self.0.spares.size_bytes()
    }

    /// The part of that which is blocks that RocksDB has cached. They outlast their states.
    pub fn block_bytes(&self) -> usize {
        self.0.block_cache.get().map_or(0, rocksdb::Cache::get_usage)
    }

    /// How many rows its states have ever looked for on disk.
    pub fn store_reads(&self) -> u64 {
        self.0.store_reads.load(Relaxed)
    }

    /// How many rows its states have waited for since this was last asked, because they had not been read ahead.
    pub fn take_awaited_reads(&self) -> u64 {
        self.0.awaited_reads.swap(0, Relaxed)
    }

    /// Has `waker` called, on some other thread, whenever rows that were read ahead have come. Only the first counts.
    pub fn wake_with(&self, waker: impl Fn() + Send + Sync + 'static) {
        let _ = self.0.waker.set(Box::new(waker));
    }

    /// Runs either end of a copy to a new standby, or of a [mending](crate::State::mend). On threads that give way to
    /// everything, a busy machine would leave the task unprotected for minutes.
    pub async fn run_copy<T: Send + 'static>(&self, work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
        let (reply, outcome) = tokio::sync::oneshot::channel();
        let slack = self.slack().clone();
        self.0.copiers.run(move || _ = reply.send(slack.run(Chore::Rebuild, work)));
        outcome.await.unwrap_or(Err(Error::Abandoned))
    }

    /// Where its background work asks for a turn.
    pub fn slack(&self) -> &Slack {
        &self.0.slack
    }

    pub(crate) fn wake(&self) {
        self.0.waker.get().into_iter().for_each(|waker| waker());
    }

    pub(crate) fn disk(&self) -> &Arc<Disk> {
        &self.0.disk
    }

    pub(crate) fn count_awaited_reads(&self, rows: usize) {
        self.0.awaited_reads.fetch_add(rows as u64, Relaxed);
    }

    pub(crate) fn jobs_queued(&self) -> &AtomicUsize {
        &self.0.jobs_queued
    }

    pub(crate) fn count_reads(&self, rows: usize) {
        self.0.store_reads.fetch_add(rows as u64, Relaxed);
    }

    pub(crate) fn budget_bytes(&self) -> usize {
        self.0.budget_bytes
    }

    fn share_bytes(&self, percent: usize) -> usize {
        self.0.budget_bytes / 100 * percent
    }

    fn block_cache_bytes(&self) -> usize {
        self.share_bytes(BLOCK_CACHE_PERCENT).max(BLOCK_CACHE_BYTES_WANTED.min(self.0.budget_bytes / 4))
    }

    /// What rows may fill before they are evicted. If the block cache has more than its share, it comes out of this, and
    /// so a small budget also has more room in which to wait for the disk before it is congested.
    fn rows_bytes(&self) -> usize {
        let taken_bytes = |_| self.block_cache_bytes() - self.share_bytes(BLOCK_CACHE_PERCENT);
        let others_bytes = self.0.block_cache.get().map_or(0, taken_bytes) + self.0.room_left_bytes.load(Relaxed);
        self.share_bytes(ROWS_PERCENT).saturating_sub(others_bytes)
    }

    fn rows_congested_bytes(&self) -> usize {
        self.share_bytes(ROWS_CONGESTED_PERCENT) - self.0.room_left_bytes.load(Relaxed)
    }

    /// How much more could be cached before anything is evicted.
    pub(crate) fn free_bytes(&self) -> usize {
        self.rows_bytes().saturating_sub(self.0.cached_bytes.load(Relaxed))
    }

    pub(crate) fn spares(&self) -> Spares {
        self.0.spares.clone()
    }

    /// Replaces, in the background, the spare segments that have been taken.
    pub(crate) fn restock(&self) {
        if let Some(work) = self.0.spares.restocking() {
            self.read_in_background(work);
        }
    }

    /// It takes no locks, since all the readers look at the same few filters. Its table grows to suit the blocks.
    pub(crate) fn block_cache(&self) -> &rocksdb::Cache {
        let size_bytes = self.block_cache_bytes().clamp(BLOCK_CACHE_BYTES_MIN, BLOCK_CACHE_BYTES_MAX);
        self.0.block_cache.get_or_init(|| rocksdb::Cache::new_hyper_clock_cache(size_bytes, 0))
    }

    /// What each database's options are cloned from, so that they share one rate limiter.
    pub(crate) fn rocks_options(&self, make: fn() -> rocksdb::Options) -> &rocksdb::Options {
        crate::heaps::keep_small(&self.0.spillers);
        self.0.rocks_options.get_or_init(make)
    }

    /// A dump's writer never waits, since steps may wait for it. Its time holds back the sweeps that feed it.
    pub(crate) fn write_in_background(&self, work: impl FnOnce() + Send + 'static) {
        let slack = self.slack().clone();
        self.0.writers.run(move || slack.run(Chore::Checkpoint, work));
    }

    /// For writes that eviction waits for, and so in the end steps too.
    pub(crate) fn spill_in_background(&self, work: impl FnOnce() + Send + 'static) {
        self.0.spillers.run(work);
    }

    pub(crate) fn merge_in_background(&self, work: impl FnOnce() + Send + 'static) {
        self.0.mergers.run(work);
    }

    pub(crate) fn read_in_background(&self, work: impl FnOnce() + Send + 'static) {
        self.0.readers.run(work);
    }
}

/// One state's standing in the pool.
pub(crate) struct Account {
    pub pool: Pool,
    usage: Arc<Usage>,
}

impl Account {
    pub fn open(pool: &Pool) -> Account {
        let usage = Arc::<Usage>::default();
        pool.0.usages.lock().push(usage.clone());
        Account { pool: pool.clone(), usage }
    }

    pub fn report(&self, cached_bytes: usize, in_transit_bytes: usize) {
        let before = self.usage.cached_bytes.load(Relaxed);
        if before != cached_bytes {
            self.usage.cached_bytes.store(cached_bytes, Relaxed);
            self.pool.0.cached_bytes.fetch_add(cached_bytes.wrapping_sub(before), Relaxed);
        }
        self.usage.in_transit_bytes.store(in_transit_bytes, Relaxed);
    }

    pub fn must_evict(&self) -> bool {
        self.is_above_level(self.pool.rows_bytes())
    }

    pub fn is_far_over(&self) -> bool {
        self.is_above_level(self.pool.rows_congested_bytes())
    }

    /// Whether the states would overfill that limit even if none were larger than this one.
    fn is_above_level(&self, limit_bytes: usize) -> bool {
        let own_bytes = self.usage.cached_bytes.load(Relaxed);
        let levelled = |usage: &Arc<Usage>| usage.cached_bytes.load(Relaxed).min(own_bytes);
        self.pool.0.cached_bytes.load(Relaxed) > limit_bytes
            && self.pool.0.usages.lock().iter().map(levelled).sum::<usize>() > limit_bytes
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.report(0, 0);
        self.pool.0.usages.lock().retain(|usage| !Arc::ptr_eq(usage, &self.usage));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What the cache holds may pass its capacity by a block or two, so only RocksDB's own word on that is exact.
    #[test]
    fn the_block_cache_has_exactly_its_share_of_the_budget() {
        for (budget_bytes, expected_bytes) in [(100 << 10, 25 << 10), (200 << 20, 24 << 20), (1000 << 20, 80 << 20)] {
            let (pool, dir) = (Pool::new(budget_bytes).unwrap(), tempfile::tempdir().unwrap());
            let (mut options, mut tables) = (rocksdb::Options::default(), rocksdb::BlockBasedOptions::default());
            tables.set_block_cache(pool.block_cache());
            options.set_block_based_table_factory(&tables);
            options.create_if_missing(true);
            let database = rocksdb::DB::open(&options, dir.path()).unwrap();
            assert_eq!(database.property_int_value("rocksdb.block-cache-capacity"), Ok(Some(expected_bytes)));
        }
    }
}
