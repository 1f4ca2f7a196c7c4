//! Readers that are behind take turns at each broker.
//!
//! A broker gives a fetch its first batch whole, whatever the limit. So only the number of fetches that are under way
//! bounds what arrives at once. Each broker has its own turns, so that one which is away holds up no other's readers.
//!
//! The fetches that clear sinks' batches have turns of their own. A late answer to one is of no use, so they must wait
//! here, before their time begins to count, and not in the broker's queue. Even so few may be what makes their answers
//! late. So after a late answer each fetch at that broker takes twice the turns, and after a prompt one half.

use super::failure::{Attempt, Failure};
use super::metadata::Route;
use super::{Client, DEPARTURE_POLL, Partition};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

const TURNS_PER_BROKER: usize = 8;
const CLEARING_TURNS_PER_BROKER: usize = 32;
/// A fetch never takes all, in case only its own partition is slow.
const CLEARING_SHARE_MAX: usize = 8;
const CLEARING_POLL: Duration = Duration::from_secs(5);

/// It lasts until it is dropped.
pub type Turn = OwnedSemaphorePermit;

#[derive(Default)]
pub struct Turns(Mutex<HashMap<Arc<str>, Arc<Semaphore>>>);

impl Turns {
    fn at(&self, route: &Route, count: usize) -> Arc<Semaphore> {
        self.0.lock().entry(route.broker.address.clone()).or_insert_with(|| Arc::new(Semaphore::new(count))).clone()
    }
}

/// Each broker's turns for the fetches that clear batches, and how many of them a fetch takes at present.
#[derive(Default)]
pub struct ClearingTurns {
    turns: Turns,
    shares: Mutex<HashMap<Arc<str>, Arc<AtomicUsize>>>,
}

/// One fetch's share of those turns. Only its own size is doubled or halved, so many answers at once count as one.
pub struct ClearingTurn {
    taken: Turn,
    share: Arc<AtomicUsize>,
}

impl ClearingTurn {
    pub fn note_late_answer(&self) {
        self.share.fetch_max((self.taken.num_permits() * 2).min(CLEARING_SHARE_MAX), Ordering::Relaxed);
    }

    pub fn note_prompt_answer(&self) {
        self.share.fetch_min(self.taken.num_permits().div_ceil(2), Ordering::Relaxed);
    }
}

impl Client {
    /// Waits for a turn at a partition's leader.
    pub async fn await_turn(&self, partition: &Partition) -> crate::Result<Turn> {
        self.retry(|| async { self.await_turn_at(partition, &self.route(partition).await?).await }).await
    }

    /// Waits for a turn to fetch what clears a batch. A partition that has no leader has no turns, and needs none.
    pub async fn await_clearing_turn(&self, partition: &Partition) -> Option<ClearingTurn> {
        let ClearingTurns { turns, shares } = &self.clearing_turns;
        loop {
            let route = self.route(partition).await.ok()?;
            // The share may change during a long wait, so a fetch waits for the largest and gives back the rest. The
            // spare turns let it do that for the last one too.
            let turns = turns.at(&route, CLEARING_TURNS_PER_BROKER + CLEARING_SHARE_MAX - 1);
            // Every partition of every sink may be waiting, so each looks seldom.
            let waiting = self.await_some_of(turns, CLEARING_SHARE_MAX as u32, partition, &route, CLEARING_POLL);
            if let Ok(mut largest) = waiting.await {
                let address = route.broker.address.clone();
                let share = shares.lock().entry(address).or_insert_with(|| Arc::new(1.into())).clone();
                let taken = largest.split(share.load(Ordering::Relaxed)).expect("no share is larger");
                return Some(ClearingTurn { taken, share });
            }
        }
    }

    pub(super) async fn await_turn_at(&self, partition: &Partition, route: &Route) -> Attempt<Turn> {
        self.await_some_of(self.fetch_turns.at(route, TURNS_PER_BROKER), 1, partition, route, DEPARTURE_POLL).await
    }

    /// Fails if the partition gets another leader meanwhile.
    async fn await_some_of(
        &self,
        turns: Arc<Semaphore>,
        count: u32,
        partition: &Partition,
        route: &Route,
        poll: Duration,
    ) -> Attempt<Turn> {
        let mut waiting = pin!(turns.acquire_many_owned(count));
        loop {
            if let Ok(turn) = timeout(poll, &mut waiting).await {
                return Ok(turn.expect("the semaphore is never closed"));
            }
            if self.route(partition).await?.broker.address != route.broker.address {
                return Err(Failure::Stale(format!("{partition} moved")));
            }
        }
    }
}
