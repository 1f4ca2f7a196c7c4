//! What the states of one worker share: memory and threads.

use crate::cache::Spares;
use crate::error::{At, Result};
use parking_lot::Mutex;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use tokio::runtime::{Builder, Runtime};

/// Of the budget: what rows may fill before they are evicted, and before their states take no more steps. The rest is
/// for batches on their way to disk, and for RocksDB's indexes and filters.
const ROWS_PERCENT: usize = 76;
const ROWS_CONGESTED_PERCENT: usize = 86;
const BLOCK_CACHE_PERCENT: usize = 8;

const WRITERS_MAX: usize = 4;
/// Readers mostly wait for the disk, so there may be more of them than cores.
pub(crate) const READERS_MAX: usize = 16;

/// One worker's memory budget and background threads, shared by all its [`State`](crate::State)s.
///
/// When memory is short the largest states give it up, down to a common level, so a state that is smaller than that
/// level never touches its disk between snapshots.
#[derive(Clone)]
pub struct Pool(Arc<Shared>);

struct Shared {
    budget_bytes: usize,
    cached_bytes: AtomicUsize,
    store_reads: AtomicU64,
    /// Jobs that all its states' stores have yet to finish.
    jobs_queued: AtomicUsize,
    usages: Mutex<Vec<Arc<Usage>>>,
    block_cache: OnceLock<rocksdb::Cache>,
    spares: Spares,
    writers: Threads,
    readers: Threads,
}

#[derive(Default)]
struct Usage {
    cached_bytes: AtomicUsize,
    in_transit_bytes: AtomicUsize,
}

impl Pool {
    /// A pool whose states use about `memory_bytes` at most, all together. It starts threads only when it has work.
    pub fn new(memory_bytes: usize) -> Result<Pool> {
        Ok(Pool(Arc::new(Shared {
            budget_bytes: memory_bytes,
            cached_bytes: AtomicUsize::new(0),
            store_reads: AtomicU64::new(0),
            jobs_queued: AtomicUsize::new(0),
            usages: Mutex::default(),
            block_cache: OnceLock::new(),
            spares: Spares::default(),
            writers: Threads::new("state-write", WRITERS_MAX, give_way)?,
            readers: Threads::new("state-read", READERS_MAX, || {})?,
        })))
    }

    /// The memory that its states use, as of each one's last [`maintain`](crate::State::maintain).
    pub fn used_bytes(&self) -> usize {
        let in_transit_bytes: usize =
            self.0.usages.lock().iter().map(|usage| usage.in_transit_bytes.load(Relaxed)).sum();
        let block_bytes = self.0.block_cache.get().map_or(0, rocksdb::Cache::get_usage);
        self.0.cached_bytes.load(Relaxed) + in_transit_bytes + block_bytes + self.0.spares.size_bytes()
    }

    /// How many rows its states have ever looked for on disk.
    pub fn store_reads(&self) -> u64 {
        self.0.store_reads.load(Relaxed)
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

    /// How much more could be cached before anything is evicted.
    pub(crate) fn free_bytes(&self) -> usize {
        self.share_bytes(ROWS_PERCENT).saturating_sub(self.0.cached_bytes.load(Relaxed))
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

    pub(crate) fn block_cache(&self) -> &rocksdb::Cache {
        self.0.block_cache.get_or_init(|| rocksdb::Cache::new_lru_cache(self.share_bytes(BLOCK_CACHE_PERCENT)))
    }

    pub(crate) fn write_in_background(&self, work: impl FnOnce() + Send + 'static) {
        self.0.writers.run(work);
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
        self.is_above_level(ROWS_PERCENT)
    }

    pub fn is_far_over(&self) -> bool {
        self.is_above_level(ROWS_CONGESTED_PERCENT)
    }

    /// Whether the states would overfill that share of the budget even if none were larger than this one.
    fn is_above_level(&self, percent: usize) -> bool {
        let (limit_bytes, own_bytes) = (self.pool.share_bytes(percent), self.usage.cached_bytes.load(Relaxed));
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

/// Lowers the calling thread's priority, and that of the threads that it starts. A checkpoint or a copy of state is a
/// second or so of work for each worker, and at peak traffic records would otherwise wait for as long.
pub fn give_way() {
    // The lowest there is, since a machine may have dozens of these threads and their shares add up.
    const NICENESS: i32 = 19;
    // Where that is not allowed, the work only competes on equal terms.
    let _ = rustix::process::setpriority_process(None, NICENESS);
}

/// Tokio's blocking pool, on its own: its threads start when there is work and end when there has been none.
struct Threads(Option<Runtime>);

impl Threads {
    fn new(name: &str, count_max: usize, on_start: fn()) -> Result<Threads> {
        let runtime = Builder::new_current_thread()
            .thread_name(name)
            .max_blocking_threads(count_max)
            .on_thread_start(on_start)
            .build();
        Ok(Threads(Some(runtime.at(Path::new(name))?)))
    }

    fn run(&self, work: impl FnOnce() + Send + 'static) {
        self.0.as_ref().expect("it is there until it is dropped").spawn_blocking(work);
    }
}

impl Drop for Threads {
    /// Does not wait, because the last owner may be async code, or one of these very threads.
    fn drop(&mut self) {
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}
