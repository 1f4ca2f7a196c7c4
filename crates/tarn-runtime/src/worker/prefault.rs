//! Keeps page faults away from the rounds.
//!
//! In a virtual machine, the first touch of a megabyte can take two milliseconds. A checkpoint or a stall needs tens of
//! megabytes at once, and paying for them then makes queues longer, which needs more. So a busy worker has some of its
//! allocator's free memory touched in advance.

use super::schedule::memory_limit::resident_bytes;
use crate::threads;
use crate::worker::{FRUGAL_BELOW_BYTES, Process};
use anyhow::{Context, Result};
use std::sync::Arc;
use std::time::Duration;
use tarn_state::Chore;
use tokio::task::JoinHandle;

/// The allocator gives its memory to one size of object at a time, in chunks a little larger than this.
const BLOCK_BYTES: usize = 31 << 20;
const BLOCKS: usize = 3;
const PIECE_BYTES: usize = 2 << 20;
const PAGE_BYTES: usize = 4 << 10;
const INTERVAL: Duration = Duration::from_millis(250);
/// A worker that takes fewer records than this in an interval has time to spare.
const BUSY_RECORDS: u64 = 2000;

pub(crate) fn start(process: Arc<Process>) -> Result<()> {
    threads::spawn("steward", move || tend(process)).context("cannot start a thread")
}

fn tend(process: Arc<Process>) {
    let budget_bytes = process.job.settings.memory_bytes;
    let (mut records, mut touching) = (0, None);
    loop {
        let before = std::mem::replace(&mut records, process.counters.records.get());
        let is_busy = records - before >= BUSY_RECORDS;
        let is_frugal = budget_bytes < FRUGAL_BELOW_BYTES;
        let has_room = !is_frugal && resident_bytes().is_some_and(|bytes| bytes < budget_bytes / 3 * 2);
        process.job.program.keep_freed_memory((!has_room).then_some(if is_frugal { Duration::ZERO } else { INTERVAL }));
        if is_busy && has_room && touching.as_ref().is_none_or(JoinHandle::is_finished) {
            let slack = process.pool.slack().clone();
            touching = Some(process.bulk.spawn_blocking(move || slack.run(Chore::Compaction, touch_blocks)));
        }
        std::thread::sleep(INTERVAL);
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
