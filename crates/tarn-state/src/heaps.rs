//! Has glibc, from which RocksDB takes its memory, give back what has been freed.
//!
//! It gives each thread a heap, and keeps that when the thread has ended. Once it has seen a large block freed, it lets
//! every heap keep twice as much at its end, and holes further in it keeps in any case. Every failure brings a burst of work
//! on some more threads, so all that adds up. Fewer heaps would mend it too, but the event loop would then wait for locks
//! that threads of the [idle class](crate::priority) hold.

use crate::threads::Threads;
use rustix::time::{ClockId, clock_gettime};
use std::sync::Once;
use std::time::Duration;

const TRIM_INTERVAL_MIN: Duration = Duration::from_secs(2);
const TRIM_INTERVAL_MAX: Duration = Duration::from_secs(30);
/// Trimming locks each heap in turn, the event loop's too. Within those bounds it gets this fraction of the time.
const TRIM_TIME_DIVISOR: u32 = 1000;

/// For the rest of the process's life. A job whose states all fit in memory has no need of it, and its own code may be
/// quicker without.
pub(crate) fn keep_small(urgent: &Threads) {
    static STARTED: Once = Once::new();
    // The thread takes the heaps' locks, so it must not be born with the priority of a caller that gives way.
    let start = || drop(std::thread::Builder::new().name("state-trim".into()).spawn(trim_for_good));
    STARTED.call_once(|| urgent.run(start));
}

fn trim_for_good() {
    glibc::fix_thresholds();
    loop {
        let before = run_time();
        glibc::trim();
        std::thread::sleep(
            (run_time().saturating_sub(before) * TRIM_TIME_DIVISOR).clamp(TRIM_INTERVAL_MIN, TRIM_INTERVAL_MAX),
        );
    }
}

/// Waiting for a core or a lock does not count.
fn run_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[cfg(target_env = "gnu")]
#[expect(unsafe_code)]
mod glibc {
    /// What both begin as. Setting them keeps them from rising.
    const THRESHOLD_BYTES: libc::c_int = 128 << 10;

    /// Leaves alone what the user has set.
    pub fn fix_thresholds() {
        let settings = [
            (libc::M_MMAP_THRESHOLD, "MALLOC_MMAP_THRESHOLD_", THRESHOLD_BYTES),
            (libc::M_TRIM_THRESHOLD, "MALLOC_TRIM_THRESHOLD_", THRESHOLD_BYTES),
            (libc::M_TOP_PAD, "MALLOC_TOP_PAD_", 0),
        ];
        for (setting, _, value) in settings.into_iter().filter(|(_, name, _)| std::env::var_os(name).is_none()) {
            // SAFETY: the call only stores a number, which glibc itself changes while other threads read it.
            unsafe { libc::mallopt(setting, value) };
        }
    }

    pub fn trim() {
        // SAFETY: the call touches only free memory, under the allocator's locks.
        unsafe { libc::malloc_trim(0) };
    }
}

#[cfg(not(target_env = "gnu"))]
mod glibc {
    pub fn fix_thresholds() {}

    pub fn trim() {}
}
