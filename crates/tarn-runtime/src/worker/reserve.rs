//! Keeps some of the allocator's free memory touched, so that the rounds need not.
//!
//! In a virtual machine, the first touch of a megabyte can take two milliseconds. A checkpoint or a stall needs tens of
//! megabytes at once, and paying for them then makes queues longer, which needs more.

use super::{FRUGAL_BELOW_BYTES, Process};
use anyhow::{Context, Result};
use std::sync::Arc;
use std::time::Duration;

/// The allocator gives its memory to one size of object at a time, in chunks a little larger than this.
const BLOCK_BYTES: usize = 31 << 20;
const BLOCKS: usize = 3;
const PAGE_BYTES: usize = 4 << 10;
const INTERVAL: Duration = Duration::from_millis(250);
/// A worker that takes fewer records than this in an interval has time for its own page faults.
const BUSY_RECORDS: u64 = 2000;

pub(super) fn start(process: Arc<Process>) -> Result<()> {
    if process.job.settings.memory_bytes < FRUGAL_BELOW_BYTES {
        process.job.program.keep_freed_memory(Some(Duration::ZERO));
        return Ok(());
    }
    let thread = std::thread::Builder::new().name("reserve".to_owned());
    thread.spawn(move || tend(&process)).context("cannot start a thread").map(drop)
}

fn tend(process: &Process) {
    tarn_state::give_way();
    let mut records = 0;
    loop {
        let has_room = resident_bytes().is_some_and(|bytes| bytes < process.job.settings.memory_bytes / 3 * 2);
        process.job.program.keep_freed_memory((!has_room).then_some(INTERVAL));
        let before = std::mem::replace(&mut records, process.counters.records.get());
        if has_room && records - before >= BUSY_RECORDS {
            touch_blocks();
        }
        std::thread::sleep(INTERVAL);
    }
}

/// Each block is freed as soon as it has been touched. The first ones are mostly warm already, so that is at once.
fn touch_blocks() {
    let mut blocks: Vec<Vec<u8>> = (0..BLOCKS).map(|_| Vec::with_capacity(BLOCK_BYTES)).collect();
    for mut block in blocks.drain(..) {
        block.spare_capacity_mut().iter_mut().step_by(PAGE_BYTES).for_each(|byte| _ = byte.write(0));
        std::hint::black_box(&mut block);
    }
}

fn resident_bytes() -> Option<u64> {
    let pages: u64 = std::fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}
