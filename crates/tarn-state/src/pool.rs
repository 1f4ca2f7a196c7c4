//! What the states of one worker share: memory and threads.

use crate::cache::Spares;
use crate::error::{Error, Result};
use crate::threads::Threads;
use crate::{Chore, Slack};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tarn_segments::Budget;
use tarn_threads::CeilingMutex;

/// Of the budget: what rows may fill before they are evicted, and before their states take no more steps. The rest is
/// for batches on their way to disk, and for the stores' indexes and patches.
const ROWS_PERCENT: usize = 76;
const ROWS_CONGESTED_PERCENT: usize = 86;
const INDEX_PERCENT: usize = 8;
/// The stores' indexes and patches take up to this much, at the cost of the rows. A byte of a patch that has no room in memory
/// costs far more writing than a byte of a row saves in reading.
const INDEX_PERCENT_MAX: usize = 56;
/// All standbys' backlogs together, before they are written.
const BACKLOG_PERCENT: usize = 5;
const BACKLOG_BYTES: RangeInclusive<usize> = 4 << 10..=64 << 20;
/// A standby that lacks some rows must read after a takeover anyway, so when memory is short its cache gets this fraction of
/// what another state's does.
const COLD_STANDBY_DIVISOR: usize = 16;
/// The most that rows give up to what is kept beside them. With no cache left, a job would all but stop.
const ROOM_LEFT_PERCENT_MAX: usize = 38;
/// Whatever else needs room, rows keep this much.
const ROWS_PERCENT_MIN: usize = 15;

const WRITERS_MAX: usize = 4;
/// A state has one merge in hand at a time, and never waits for another state's.
const MERGERS_MAX: usize = 4096;
/// Readers mostly wait for the disk, so there may be more of them than cores.
const READERS_MAX: usize = 32;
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
    page_cache_bytes: AtomicUsize,
    is_bulk_load: AtomicBool,
    room_left_bytes: AtomicUsize,
    store_reads: AtomicU64,
    awaited_reads: AtomicU64,
    remote_wait_us: AtomicU64,
    compacted_bytes: AtomicU64,
    slack: Slack,
    waker: OnceLock<Box<dyn Fn() + Send + Sync>>,
    /// Jobs that all its states' stores have yet to finish.
    jobs_queued: AtomicUsize,
    /// Steps that are waiting for rows.
    waiting_steps: AtomicUsize,
    usages: CeilingMutex<Usages>,
    spares: Spares,
    writers: Threads,
    spillers: Threads,
    mergers: Threads,
    readers: Threads,
    copiers: Threads,
}

/// What one state uses, or all together.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Usage {
    pub cached_bytes: usize,
    pub in_transit_bytes: usize,
    /// Its store's indexes, filters and patches.
    pub index_bytes: usize,
    /// The size of its store's rows, if they may be read.
    pub spilled_bytes: usize,
    /// 1 for a standby that lacks some rows.
    pub cold_standbys: usize,
}

#[derive(Default)]
struct Usages {
    each: BTreeMap<u64, Usage>,
    total: Usage,
}

impl Usages {
    fn set(&mut self, number: u64, new: Usage) {
        let (old, total) = (self.each.insert(number, new).unwrap_or_default(), self.total);
        let sum = |field: fn(Usage) -> usize| field(total) + field(new) - field(old);
        self.total = Usage {
            cached_bytes: sum(|usage| usage.cached_bytes),
            in_transit_bytes: sum(|usage| usage.in_transit_bytes),
            index_bytes: sum(|usage| usage.index_bytes),
            spilled_bytes: sum(|usage| usage.spilled_bytes),
            cold_standbys: sum(|usage| usage.cold_standbys),
        };
    }
}

impl Pool {
    /// A pool whose states use about `memory_bytes` at most, all together.
    pub fn new(memory_bytes: usize) -> Result<Pool> {
        Ok(Pool(Arc::new(Shared {
            budget_bytes: memory_bytes,
            page_cache_bytes: AtomicUsize::new(memory_bytes),
            is_bulk_load: AtomicBool::new(false),
            room_left_bytes: AtomicUsize::new(0),
            store_reads: AtomicU64::new(0),
            awaited_reads: AtomicU64::new(0),
            remote_wait_us: AtomicU64::new(0),
            compacted_bytes: AtomicU64::new(0),
            slack: Slack::default(),
            waker: OnceLock::new(),
            jobs_queued: AtomicUsize::new(0),
            waiting_steps: AtomicUsize::new(0),
            usages: CeilingMutex::default(),
            spares: Spares::default(),
            writers: Threads::crowd("state-write", WRITERS_MAX)?,
            spillers: Threads::urgent("state-spill", WRITERS_MAX)?,
            // Spills may come to wait for a merge, and a thread cannot raise its priority then. The slack paces merges.
            mergers: Threads::urgent("state-merge", MERGERS_MAX)?,
            readers: Threads::urgent("state-read", READERS_MAX)?,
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
        let total = self.0.usages.with(|usages| usages.total);
        total.cached_bytes + total.in_transit_bytes + total.index_bytes + self.0.spares.size_bytes()
    }

    /// Says how much of the kernel's page cache its states can count on. Stores that are larger together use direct I/O.
    /// Until this is called, it is as much again as the budget.
    pub fn with_page_cache(self, size_bytes: usize) -> Pool {
        self.0.page_cache_bytes.store(size_bytes, Relaxed);
        self
    }

    /// For states that are filled once, and whose snapshots are then [folded](crate::Snapshot::folded).
    pub fn for_bulk_loads(self) -> Pool {
        self.0.is_bulk_load.store(true, Relaxed);
        self
    }

    /// How many rows its states have ever looked for on disk.
    pub fn store_reads(&self) -> u64 {
        self.0.store_reads.load(Relaxed)
    }

    /// About how much its states have ever written again, by merging files or by starting them afresh.
    pub fn compacted_bytes(&self) -> u64 {
        self.0.compacted_bytes.load(Relaxed)
    }

    /// How many rows its states have waited for since this was last asked, because they had not been read ahead.
    pub fn take_awaited_reads(&self) -> u64 {
        self.0.awaited_reads.swap(0, Relaxed)
    }

    /// How long steps have waited for rows of missing files since this was last asked.
    pub fn take_remote_wait(&self) -> Duration {
        Duration::from_micros(self.0.remote_wait_us.swap(0, Relaxed))
    }

    pub(crate) fn count_remote_wait(&self, time: Duration) {
        self.0.remote_wait_us.fetch_add(time.as_micros() as u64, Relaxed);
    }

    /// Whether a step is waiting for rows at this moment, from the disk or the object store.
    pub fn is_awaiting_rows(&self) -> bool {
        self.0.waiting_steps.load(Relaxed) > 0
    }

    pub(crate) fn await_rows<T>(&self, wait: impl FnOnce() -> T) -> T {
        self.0.waiting_steps.fetch_add(1, Relaxed);
        let outcome = wait();
        self.0.waiting_steps.fetch_sub(1, Relaxed);
        outcome
    }

    /// Has `waker` called, on some other thread, whenever rows that were read ahead have come. Only the first counts.
    pub fn wake_with(&self, waker: impl Fn() + Send + Sync + 'static) {
        let _ = self.0.waker.set(Box::new(waker));
    }

    /// Runs either end of a copy to a new standby. On threads that give way to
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

    pub(crate) fn count_awaited_reads(&self, rows: usize) {
        self.0.awaited_reads.fetch_add(rows as u64, Relaxed);
    }

    pub(crate) fn jobs_queued(&self) -> &AtomicUsize {
        &self.0.jobs_queued
    }

    pub(crate) fn count_compacted(&self, size_bytes: u64) {
        self.0.compacted_bytes.fetch_add(size_bytes, Relaxed);
    }

    pub(crate) fn count_reads(&self, rows: usize) {
        self.0.store_reads.fetch_add(rows as u64, Relaxed);
    }

    /// The memory that it shares out.
    pub fn budget_bytes(&self) -> usize {
        self.0.budget_bytes
    }

    fn share_bytes(&self, percent: usize) -> usize {
        self.0.budget_bytes / 100 * percent
    }

    /// What rows give up to the stores' indexes and to what is kept beside the states.
    fn given_up_bytes(&self, total: Usage) -> usize {
        let index_bytes = total.index_bytes.saturating_sub(self.share_bytes(INDEX_PERCENT));
        (index_bytes + self.0.room_left_bytes.load(Relaxed)).min(self.share_bytes(ROWS_PERCENT - ROWS_PERCENT_MIN))
    }

    /// Whether a new state with rows of this size could keep them all in memory. Larger states may have to make room.
    pub fn has_room_for(&self, size_bytes: usize) -> bool {
        Account::open(self).has_room_for(size_bytes)
    }

    pub(crate) fn spares(&self) -> Spares {
        self.0.spares.clone()
    }

    /// Replaces, in the background, the spare segments that have been taken.
    pub(crate) fn restock(&self) {
        if let Some(work) = self.0.spares.restocking() {
            self.0.copiers.run(work);
        }
    }

    pub(crate) fn write_in_background(&self, work: impl FnOnce() + Send + 'static) {
        self.0.writers.run(work);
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
    number: u64,
    usage: Usage,
    /// Of all the pool's states, as of the last report.
    total: Usage,
}

impl Account {
    pub fn open(pool: &Pool) -> Account {
        pool.0.usages.with(|usages| {
            let number = usages.each.last_key_value().map_or(0, |(last, _)| last + 1);
            usages.set(number, Usage::default());
            Account { pool: pool.clone(), number, usage: Usage::default(), total: usages.total }
        })
    }

    pub fn report(&mut self, usage: Usage) {
        self.pool.0.usages.with(|usages| {
            if std::mem::replace(&mut self.usage, usage) != usage {
                usages.set(self.number, usage);
            }
            self.total = usages.total;
        });
    }

    pub fn must_evict(&self) -> bool {
        self.is_above_level(ROWS_PERCENT, self.usage)
    }

    pub fn is_far_over(&self) -> bool {
        self.is_above_level(ROWS_CONGESTED_PERCENT, self.usage)
    }

    /// Whether it could cache this much more and not have to evict, though larger states might.
    pub fn has_room_for(&self, size_bytes: usize) -> bool {
        let cached_bytes = self.usage.cached_bytes + size_bytes;
        !self.is_above_level(ROWS_PERCENT, Usage { cached_bytes, cold_standbys: 0, ..self.usage })
    }

    /// Whether the states would overfill that share of the budget even if none had more than its due beside `own`.
    fn is_above_level(&self, percent: usize, own: Usage) -> bool {
        self.pool.0.usages.with(|usages| {
            let limit_bytes = self.pool.share_bytes(percent) - self.pool.given_up_bytes(usages.total);
            let divisor = |usage: &Usage| if usage.cold_standbys > 0 { COLD_STANDBY_DIVISOR } else { 1 };
            let levelled = |usage: &Usage| usage.cached_bytes.min(own.cached_bytes * divisor(&own) / divisor(usage));
            let others = usages.each.iter().filter(|(number, _)| **number != self.number);
            usages.total.cached_bytes - self.usage.cached_bytes + own.cached_bytes > limit_bytes
                && own.cached_bytes + others.map(|(_, usage)| levelled(usage)).sum::<usize>() > limit_bytes
        })
    }

    pub fn backlog_bytes_max(&self) -> usize {
        let share_bytes = self.pool.share_bytes(BACKLOG_PERCENT) / self.total.cold_standbys.max(1);
        share_bytes.clamp(*BACKLOG_BYTES.start(), *BACKLOG_BYTES.end())
    }

    /// The stores share their memory by the size of their rows.
    pub fn store_budget(&self) -> Budget {
        let share = (self.usage.spilled_bytes + 1) as f64 / (self.total.spilled_bytes + 1) as f64;
        Budget {
            memory_bytes: (share * self.pool.share_bytes(INDEX_PERCENT_MAX) as f64) as u64,
            page_cache_bytes: (share * self.pool.0.page_cache_bytes.load(Relaxed) as f64) as u64,
            is_bulk_load: self.pool.0.is_bulk_load.load(Relaxed),
            ..Budget::default()
        }
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.report(Usage::default());
        self.pool.0.usages.with(|usages| usages.each.remove(&self.number));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::process::getpriority_process;

    #[test]
    fn work_that_steps_may_wait_for_has_the_priority_of_the_loop() {
        let (pool, (reply, answers)) = (Pool::new(1 << 20).unwrap(), std::sync::mpsc::channel());
        let tell = move || reply.send(getpriority_process(None)).unwrap();
        pool.read_in_background(tell.clone());
        pool.spill_in_background(tell.clone());
        pool.merge_in_background(tell);
        assert_eq!(Vec::from_iter(answers), [getpriority_process(None); 3]);
    }
}
