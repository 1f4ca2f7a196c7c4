//! How a download makes way for the reads of the files that it is fetching.
//!
//! It takes a minute, and shares a link and a few cores with a task that has seconds to catch up. See `journal/small-stores.md`.

use super::{Sources, StoredFiles};
use crate::checkpoints::TRANSFERS_MAX;
use std::time::Duration;
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::{Instant, sleep, timeout};

/// For this long, a download stands still while a task is behind. One that has not caught up by then needs its files.
const HEAD_START: Duration = Duration::from_secs(15);
/// A task that has just started, or has just caught up, may yet prove to be behind.
const CALM: Duration = Duration::from_millis(300);
const GLANCE: Duration = Duration::from_millis(20);
/// It always makes way for a step that waits, but at most this long before each piece.
const STEP_PATIENCE: Duration = Duration::from_millis(200);

/// What one worker's downloads make way for.
pub(super) struct Claims {
    /// The batches that a thread is waiting for.
    pub reads: Count,
    /// The primaries that have yet to be restored.
    pub restores: Count,
    /// The states whose input is waiting for missing files.
    pub backlogs: Count,
    /// A piece waits with one of these, so that it keeps no turn from a download that somebody is waiting for.
    turns: Semaphore,
}

impl Default for Claims {
    fn default() -> Claims {
        let (reads, restores, backlogs) = Default::default();
        Claims { reads, restores, backlogs, turns: Semaphore::new(TRANSFERS_MAX) }
    }
}

/// How many there are, and when the last one ended.
pub(super) struct Count(watch::Sender<(usize, Instant)>);

/// Downloads make way for as long as this lasts.
pub struct Awaited(watch::Sender<(usize, Instant)>);

impl Default for Count {
    fn default() -> Count {
        Count(watch::Sender::new((0, Instant::now())))
    }
}

impl Count {
    pub fn add(&self) -> Awaited {
        self.0.send_modify(|(count, _)| *count += 1);
        Awaited(self.0.clone())
    }

    pub fn has_any(&self) -> bool {
        self.0.borrow().0 > 0
    }

    async fn await_none(&self) {
        let _ = self.0.subscribe().wait_for(|(count, _)| *count == 0).await;
    }

    fn has_had_any_since(&self, time: Instant) -> bool {
        let (count, ended_at) = *self.0.borrow();
        count > 0 || ended_at > time
    }
}

impl Drop for Awaited {
    fn drop(&mut self) {
        self.0.send_modify(|(count, ended_at)| (*count, *ended_at) = (*count - 1, Instant::now()));
    }
}

/// One download that makes way.
pub(crate) struct Yielding<'a> {
    sources: &'a Sources,
    began: Instant,
}

impl<'a> Yielding<'a> {
    pub fn to(reads: &'a StoredFiles) -> Yielding<'a> {
        Yielding { sources: &reads.sources, began: Instant::now() }
    }

    /// Holds the next file back until the job can step.
    pub async fn await_restores(&self) {
        self.sources.claims.restores.await_none().await;
    }

    /// Holds the next piece back. Pieces get their turns in order, and there are no more of these than the store gives.
    pub async fn turn(&self) -> SemaphorePermit<'a> {
        let claims = &self.sources.claims;
        let turn = claims.turns.acquire().await.expect("no queue is closed");
        while self.stands_still(Instant::now()) {
            sleep(GLANCE).await;
        }
        if self.can_reads_catch_up() {
            let _ = timeout(STEP_PATIENCE, claims.reads.await_none()).await;
        }
        turn
    }

    fn stands_still(&self, now: Instant) -> bool {
        let is_behind = now < self.began + CALM || self.sources.claims.backlogs.has_had_any_since(now - CALM);
        is_behind && now < self.began + HEAD_START && self.can_reads_catch_up()
    }

    /// If nobody lends and a store is saturated, only the download helps.
    fn can_reads_catch_up(&self) -> bool {
        self.sources.has_holders() || !self.sources.requests.is_saturated()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_download_stands_still_for_a_backlog_but_not_for_ever() {
        let sources = Sources::default();
        let download = Yielding { sources: &sources, began: Instant::now() };
        let stands_still = || [CALM / 2, CALM, HEAD_START].map(|age| download.stands_still(download.began + age));
        assert_eq!(stands_still(), [true, false, false]);
        let backlog = sources.claims.backlogs.add();
        assert_eq!(stands_still(), [true, true, false]);
        drop(backlog);
        assert!(!download.stands_still(Instant::now() + CALM));
    }
}
