//! The two kinds of lock.

use crate::priority::{Rank, at_ordinary_priority, rank};
use parking_lot::MutexGuard;
use std::panic::Location;
use std::sync::OnceLock;

/// A lock that no lowered thread ever holds, because an ordinary thread takes it on that one's behalf.
///
/// Linux would lend a waiter's priority to the holder only among real-time threads, and lets no thread raise its own.
#[derive(Debug, Default)]
pub struct CeilingMutex<T>(parking_lot::Mutex<T>);

impl<T: Send> CeilingMutex<T> {
    /// One that is free.
    pub const fn new(value: T) -> Self {
        CeilingMutex(parking_lot::Mutex::new(value))
    }

    /// Does `work` under the lock, [perhaps on another thread](at_ordinary_priority).
    pub fn with<R: Send>(&self, work: impl FnOnce(&mut T) -> R + Send) -> R {
        at_ordinary_priority(|| work(&mut self.0.lock()))
    }

    /// A copy of what it guards.
    pub fn get(&self) -> T
    where
        T: Clone,
    {
        self.with(|value| value.clone())
    }

    /// Gives what it guarded before, so that this is not dropped under the lock.
    pub fn replace(&self, new: T) -> T {
        self.with(|value| std::mem::replace(value, new))
    }
}

/// A lock that an event loop or lowered threads may take, but not both.
#[derive(Debug, Default)]
pub struct Mutex<T> {
    lock: parking_lot::Mutex<T>,
    /// Where an event loop first took it, and where a lowered thread did.
    takers: [OnceLock<&'static Location<'static>>; 2],
}

impl<T> Mutex<T> {
    /// One that is free.
    pub const fn new(value: T) -> Self {
        Mutex { lock: parking_lot::Mutex::new(value), takers: [OnceLock::new(), OnceLock::new()] }
    }

    /// Waits for the lock.
    #[track_caller]
    pub fn lock(&self) -> MutexGuard<'_, T> {
        let rank = rank();
        if rank != Rank::Ordinary && self.takers[usize::from(rank > Rank::Ordinary)].get().is_none() {
            self.note_taker(rank, Location::caller());
        }
        self.lock.lock()
    }

    /// What it guards.
    pub fn into_inner(self) -> T {
        self.lock.into_inner()
    }

    /// Whether some thread holds it at this moment.
    pub fn is_locked(&self) -> bool {
        self.lock.is_locked()
    }

    #[cold]
    fn note_taker(&self, rank: Rank, place: &'static Location<'static>) {
        let is_first = self.takers[usize::from(rank > Rank::Ordinary)].set(place).is_ok();
        if is_first && let Some([event_loop, lowered]) = self.breach() {
            // The fault suite fails any case that logs this.
            tracing::info!(
                "an event loop shares a lock with a thread of lower priority, which is a bug in Tarn: it is taken at {event_loop} and at {lowered}"
            );
        }
    }

    fn breach(&self) -> Option<[&'static Location<'static>; 2]> {
        Some([self.takers[0].get()?, self.takers[1].get()?])
    }
}

impl<T> From<T> for Mutex<T> {
    fn from(value: T) -> Self {
        Mutex::new(value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{become_event_loop, give_way, is_lowered, join_crowd};

    fn on_thread<T: Send>(take_rank: fn(), work: impl FnOnce() -> T + Send) -> T {
        std::thread::scope(|scope| scope.spawn(|| (take_rank(), work()).1).join().unwrap())
    }

    #[test]
    fn only_a_lock_that_an_event_loop_and_a_lowered_thread_have_both_taken_is_a_breach() {
        let is_breach = |ranks: &[fn()]| {
            let mutex = Mutex::new(());
            ranks.iter().for_each(|rank| on_thread(*rank, || drop(mutex.lock())));
            mutex.breach().is_some()
        };
        assert!(is_breach(&[become_event_loop, give_way]) && is_breach(&[join_crowd, || (), become_event_loop]));
        assert!(!is_breach(&[become_event_loop, || ()]) && !is_breach(&[give_way, join_crowd, || ()]));
    }

    #[test]
    fn no_lowered_thread_holds_a_lock_with_a_ceiling() {
        let holders = CeilingMutex::new(Vec::new());
        for rank in [give_way, join_crowd, become_event_loop] {
            on_thread(rank, || holders.with(|holders| holders.push(is_lowered())));
        }
        assert_eq!(holders.get(), [false; 3]);
    }
}
