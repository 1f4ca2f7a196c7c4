//! Keeps page faults away from the rounds.
//!
//! In a virtual machine, the first touch of a megabyte can take two milliseconds. A checkpoint or a stall needs tens of
//! megabytes at once, and paying for them then makes queues longer, which needs more. So a busy worker has some of its
//! allocator's free memory touched in advance.

use super::schedule::memory_limit::resident_bytes;
use crate::{FRUGAL_BELOW_BYTES, Process};
use anyhow::{Context, Result};
use std::sync::Arc;
use std::time::Duration;
use tarn_runtime::threads::{self, BackgroundTask};
use tarn_state::Chore;
use tokio::task::spawn_blocking;

/// The allocator gives its memory to one size of object at a time, in chunks a little larger than this.
const BLOCK_BYTES: usize = 31 << 20;
const BLOCKS: usize = 3;
const PIECE_BYTES: usize = 2 << 20;
const PAGE_BYTES: usize = 4 << 10;
const INTERVAL: Duration = Duration::from_millis(250);
/// A worker that takes fewer records than this in an interval has time to spare.
const BUSY_RECORDS: u64 = 2000;
/// While memory grows by less than this between two touches, they grow rarer, up to so many intervals apart.
const GROWTH_BYTES: u64 = 16 << 20;
const GAP_INTERVALS_MAX: u32 = 32;

pub(crate) fn start(process: Arc<Process>) -> Result<()> {
    threads::spawn("steward", move || tend(process)).context("cannot start a thread")
}

fn tend(process: Arc<Process>) {
    let budget_bytes = process.job.settings.memory_bytes;
    let (mut records, mut touching, mut growth) = (0, None, Growth::default());
    loop {
        let before = std::mem::replace(&mut records, process.counters.records.get());
        let is_busy = records - before >= BUSY_RECORDS;
        let is_frugal = budget_bytes < FRUGAL_BELOW_BYTES;
        let resident_bytes = resident_bytes();
        let has_room = !is_frugal && resident_bytes.is_some_and(|bytes| bytes < budget_bytes / 3 * 2);
        process.job.program.keep_freed_memory((!has_room).then_some(if is_frugal { Duration::ZERO } else { INTERVAL }));
        if is_busy
            && has_room
            && touching.as_ref().is_none_or(BackgroundTask::is_finished)
            && growth.is_touch_due(resident_bytes.unwrap_or(0))
        {
            let slack = process.pool.slack().clone();
            let touch = move || slack.run(Chore::Compaction, touch_blocks);
            touching = Some(process.bulk.start(async { drop(spawn_blocking(touch).await) }));
        }
        std::thread::sleep(INTERVAL);
    }
}

/// Memory that has been touched is resident, so only the next touch shows how much of it the job has taken.
#[derive(Default)]
struct Growth {
    /// As the last touch began.
    resident_bytes: u64,
    /// In intervals: the time between touches, and the time since the last.
    gap: u32,
    waited: u32,
}

impl Growth {
    fn is_touch_due(&mut self, resident_bytes: u64) -> bool {
        self.waited += 1;
        let has_grown = resident_bytes >= self.resident_bytes + GROWTH_BYTES;
        let is_due = has_grown || self.waited >= self.gap;
        if is_due {
            let gap = if has_grown { 1 } else { (self.gap * 2).clamp(1, GAP_INTERVALS_MAX) };
            *self = Growth { resident_bytes, gap, waited: 0 };
        }
        is_due
    }
}

/// Each block is freed as soon as it has been touched. The first ones are mostly warm already, so that is at once.
fn touch_blocks() {
    let blocks: [Vec<u8>; BLOCKS] = std::array::from_fn(|_| Vec::with_capacity(BLOCK_BYTES));
    for mut block in blocks {
        for piece in block.spare_capacity_mut().chunks_mut(PIECE_BYTES) {
            tarn_state::pace();
            piece.iter_mut().step_by(PAGE_BYTES).for_each(|byte| _ = byte.write(0));
        }
        std::hint::black_box(&mut block);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn touches_grow_rare_while_memory_is_steady_and_resume_when_it_grows() {
        let mut growth = Growth::default();
        let touches = Vec::from_iter((0..100).filter(|_| growth.is_touch_due(1 << 30)));
        assert_eq!(touches, [0, 1, 3, 7, 15, 31, 63, 95]);
        assert!(growth.is_touch_due((1 << 30) + GROWTH_BYTES));
    }
}
