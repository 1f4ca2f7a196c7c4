//! What glibc's heaps keep. It measures the whole process, and so has one to itself.
#![cfg(all(target_os = "linux", target_env = "gnu"))]

#[allow(dead_code)]
#[path = "state/support.rs"]
mod support;

use std::hint::black_box;
use std::sync::Barrier;
use support::*;

const THREADS: usize = 8;
/// Each kind of burst frees 64 MiB.
const BURST_BYTES: usize = 8 << 20;
const KEPT_MIB_MAX: usize = 12;

fn resident_mib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kib = status.split_once("RssAnon:").unwrap().1.split_whitespace().next().unwrap();
    kib.parse::<usize>().unwrap() >> 10
}

/// The threads are all there at once, so each has a heap of its own.
fn on_threads<T: Send>(burst: impl Fn(&Barrier) -> T + Sync) -> Vec<T> {
    let together = Barrier::new(THREADS);
    std::thread::scope(|scope| {
        let threads: [_; THREADS] = std::array::from_fn(|_| scope.spawn(|| burst(&together)));
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

/// Once it has seen the first freed, glibc would keep the second at the end of the heap.
fn free_large_blocks(together: &Barrier) {
    for _ in 0..2 {
        let buffer = black_box(vec![1u8; BURST_BYTES]);
        together.wait();
        drop(buffer);
        together.wait();
    }
}

/// The blocks that stay, as those in RocksDB's cache do, keep the rest from the end of the heap.
fn leave_holes(together: &Barrier) -> Vec<Vec<u8>> {
    const BLOCK_BYTES: usize = 16 << 10;
    let mut blocks = Vec::from_iter((0..BURST_BYTES / BLOCK_BYTES).map(|_| black_box(vec![1u8; BLOCK_BYTES])));
    together.wait();
    blocks.drain(..).rev().step_by(64).collect()
}

/// The threads stand for those of the pools, and their blocks for RocksDB's buffers.
#[test]
fn once_a_state_has_spilled_threads_that_have_ended_leave_no_freed_memory_behind() {
    // The kernel could otherwise put a huge page behind each block that stays.
    rustix::thread::disable_transparent_huge_pages(true).unwrap();
    let worker = Worker::new(CRAMPED);
    let mut state = worker.create();
    write(&mut state, 0..2000, 1).unwrap();
    eventually(|| state.maintain().map(|_| (state.stats().evictions > 0).then_some(())).unwrap());
    snapshot(&mut state);

    let before_mib = resident_mib();
    let is_given_back = || (resident_mib() < before_mib + KEPT_MIB_MAX).then_some(());
    // The thresholds are fixed in the background, so a burst may come too soon for that.
    eventually(|| {
        on_threads(free_large_blocks);
        is_given_back()
    });
    let _staying = on_threads(leave_holes);
    eventually(is_given_back);
}
