//! In a lasting backlog, a worker's other threads let their work gather.
//!
//! The event loop takes what they bring only once a round, and its rounds are then long. So a thread that woke for each
//! packet would only take the loop's core and caches from it. `journal/one-loop.md` has the figures.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

const NAP_TIME: Duration = Duration::from_millis(3);
/// A call may wait a nap for each of its round trips, and must not time out for that.
const LOOKUP_TIMEOUT_MIN: Duration = NAP_TIME.saturating_mul(100);

static STORES_NAP: AtomicBool = AtomicBool::new(false);
static LOOKUPS_NAP: AtomicBool = AtomicBool::new(false);
static HAS_HASTY_LOOKUP: AtomicBool = AtomicBool::new(false);

/// Says after each round whether the worker has a lasting backlog. Calls that wait for their turn start only as others end,
/// so while it `has_queued_calls` the lookups' thread stays awake.
pub fn follow(has_backlog: bool, has_queued_calls: impl FnOnce() -> bool) {
    STORES_NAP.store(has_backlog, Relaxed);
    LOOKUPS_NAP.store(has_backlog && !HAS_HASTY_LOOKUP.load(Relaxed) && !has_queued_calls(), Relaxed);
}

/// Says that this process has a lookup with this timeout.
pub fn note_lookup(timeout: Duration) {
    HAS_HASTY_LOOKUP.fetch_or(timeout < LOOKUP_TIMEOUT_MIN, Relaxed);
}

/// For a store's thread that has nothing more to do.
pub(crate) fn before_stores_wait() {
    nap_if(&STORES_NAP);
}

/// The same for the lookups' thread.
pub(crate) fn before_lookups_wait() {
    nap_if(&LOOKUPS_NAP);
}

fn nap_if(flag: &AtomicBool) {
    if flag.load(Relaxed) {
        std::thread::sleep(NAP_TIME);
    }
}
