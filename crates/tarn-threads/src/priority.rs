//! Each thread's rank. A thread is born with the priority of the one that starts it, and may lower that but never raise it.

use rayon::{ThreadPool, ThreadPoolBuilder};
use rustix::process::{getpid, getpriority_process, setpriority_process};
use std::cell::Cell;
use std::sync::LazyLock;

/// The lowest there is, since a machine may have dozens of these threads and their shares add up.
const LOWEST_NICENESS: i32 = 19;
/// Nine such threads weigh as much as one ordinary one.
const CROWD_NICENESS_STEPS: i32 = 10;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    EventLoop,
    Ordinary,
    Crowd,
    Lowest,
}

thread_local! {
    static RANK: Cell<Rank> = Cell::new(rank_at_birth());
}

/// It is started before any thread is lowered, and so has ordinary priority.
static DEPUTY: LazyLock<ThreadPool> = LazyLock::new(|| {
    let pool = ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "tarn:deputy".to_owned());
    pool.start_handler(|_| RANK.set(Rank::Ordinary)).build().expect("a process can start one more thread")
});

fn ordinary_niceness() -> i32 {
    getpriority_process(Some(getpid())).unwrap_or(0)
}

fn rank_at_birth() -> Rank {
    if getpriority_process(None).is_ok_and(|own| own > ordinary_niceness()) { Rank::Crowd } else { Rank::Ordinary }
}

pub(crate) fn rank() -> Rank {
    RANK.get()
}

fn lower(rank: Rank, niceness: i32) {
    if RANK.get() < rank {
        LazyLock::force(&DEPUTY);
        // Where that is not allowed, the work only competes on equal terms.
        let _ = setpriority_process(None, niceness);
        RANK.set(rank);
    }
}

/// Marks the calling thread as one that no lowered thread may hold up.
pub fn become_event_loop() {
    RANK.set(Rank::EventLoop);
}

/// Gives the calling thread the lowest priority. That does not decide how much background work is done, but only keeps each
/// piece of it from delaying a round.
pub fn give_way() {
    lower(Rank::Lowest, LOWEST_NICENESS);
}

/// Lowers the calling thread less far, for work that must not starve but that on equal terms would starve the event loop.
pub fn join_crowd() {
    let ordinary = ordinary_niceness();
    lower(Rank::Crowd, (ordinary + CROWD_NICENESS_STEPS).min(LOWEST_NICENESS - 1).max(ordinary));
}

/// Whether the calling thread has the lowest priority.
pub fn gives_way() -> bool {
    rank() == Rank::Lowest
}

/// Whether the calling thread has less than ordinary priority.
pub fn is_lowered() -> bool {
    rank() > Rank::Ordinary
}

/// Does brief `work` on this thread, or on an ordinary one if this one is lowered. That costs about ten microseconds.
///
/// All lowered threads have one such deputy, so `work` must not wait for any of them.
pub fn at_ordinary_priority<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    if is_lowered() { DEPUTY.install(work) } else { work() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::thread::spawn;

    #[test]
    fn a_lowered_thread_has_its_deputy_work_at_ordinary_priority() {
        let look = || (is_lowered(), getpriority_process(None).unwrap());
        for lower in [give_way, join_crowd] {
            let (own, deputys) =
                spawn(move || (lower(), look(), at_ordinary_priority(look))).join().map(|it| (it.1, it.2)).unwrap();
            assert!(own.0);
            assert_eq!(deputys, look());
        }
    }

    #[test]
    fn a_thread_that_a_lowered_one_starts_counts_as_lowered() {
        let child = spawn(|| (give_way(), spawn(is_lowered).join().unwrap()).1);
        assert_eq!(child.join().unwrap(), ordinary_niceness() < LOWEST_NICENESS);
    }
}
