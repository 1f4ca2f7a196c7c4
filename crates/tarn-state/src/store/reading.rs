//! Rows on their way from the store. Any number of threads share the work, each taking the next key that is left.

use super::Shared;
use crate::error::Result;
use crate::pool::READERS_MAX;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

/// Waking a thread costs as much as several reads from the page cache, so each is called for about this much work.
const SHARE_TIME: Duration = Duration::from_millis(2);
/// Or this much, if the loop waits meanwhile.
const AWAITED_SHARE_TIME: Duration = Duration::from_micros(200);

/// The bodies of some keys, as the store has them at some time between this being made and being done.
pub(crate) struct Reading {
    keys: Vec<Box<[u8]>>,
    bodies: Vec<OnceLock<Result<Option<Vec<u8>>>>>,
    taken: AtomicUsize,
    unread: AtomicUsize,
    /// Whether the loop has gone on to other work, and so must be told when it is done.
    is_ahead: bool,
}

impl Reading {
    /// If it is not `ahead`, the caller must ask for every [`body`](Reading::body), and so counts as one of its readers.
    pub(super) fn start(store: &Arc<Shared>, keys: Vec<Box<[u8]>>, is_ahead: bool) -> Arc<Reading> {
        let (count, pool) = (keys.len(), &store.pool);
        let bodies = keys.iter().map(|_| OnceLock::new()).collect();
        let reading = Arc::new(Reading { keys, bodies, taken: 0.into(), unread: count.into(), is_ahead });
        pool.disk().note_queued(count);
        let share_time = if is_ahead { SHARE_TIME } else { AWAITED_SHARE_TIME };
        let shares = (pool.disk().usual_read_time().div_duration_f64(share_time) * count as f64) as usize + 1;
        for _ in usize::from(!is_ahead)..shares.min(count).min(READERS_MAX) {
            let (reading, store) = (reading.clone(), store.clone());
            pool.read_in_background(move || while reading.read_next(&store) {});
        }
        reading
    }

    pub fn keys(&self) -> &[Box<[u8]>] {
        &self.keys
    }

    pub fn is_done(&self) -> bool {
        self.unread.load(Acquire) == 0
    }

    pub fn has(&self, place: usize) -> bool {
        self.bodies[place].get().is_some()
    }

    /// The body of one of its keys, if that has a row. Blocks, and helps with the reading meanwhile.
    pub(super) fn body(&self, store: &Shared, place: usize) -> Result<Option<&[u8]>> {
        while !self.has(place) && self.read_next(store) {}
        self.wait_for(place)
    }

    /// The same without helping, for a reading that was started ahead.
    pub fn wait_for(&self, place: usize) -> Result<Option<&[u8]>> {
        self.bodies[place].wait().as_ref().map(Option::as_deref).map_err(Clone::clone)
    }

    /// False if no key was left.
    fn read_next(&self, store: &Shared) -> bool {
        let place = self.taken.fetch_add(1, Relaxed);
        let Some(key) = self.keys.get(place) else { return false };
        let (started, body) = (Instant::now(), store.check().and_then(|()| store.rocks().get(key)));
        store.pool.disk().note_read(started.elapsed());
        self.bodies[place].get_or_init(|| body);
        if self.unread.fetch_sub(1, AcqRel) == 1 && self.is_ahead {
            store.pool.wake();
        }
        true
    }
}
