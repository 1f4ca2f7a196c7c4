//! Readers that are behind take turns at each broker.
//!
//! A broker gives a fetch its first batch whole, whatever the limit. So only the number of fetches that are under way
//! bounds what arrives at once. Each broker has its own turns, so that one which is away holds up no other's readers.
//!
//! The fetches that clear sinks' batches have turns of their own. A late answer to one is of no use, so they must wait
//! here, before their time begins to count, and not in the broker's queue.

use super::failure::{Attempt, Failure};
use super::metadata::Route;
use super::{Client, DEPARTURE_POLL, Partition};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

const TURNS_PER_BROKER: usize = 8;
const CLEARING_TURNS_PER_BROKER: usize = 32;
const CLEARING_DOUBLINGS_MAX: u32 = 3;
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

impl Client {
    /// Waits for a turn at a partition's leader.
    pub async fn await_turn(&self, partition: &Partition) -> crate::Result<Turn> {
        self.retry(|| async { self.await_turn_at(partition, &self.route(partition).await?).await }).await
    }

    /// Waits for a turn to fetch what clears a batch. A partition that has no leader has no turns, and needs none.
    ///
    /// Even so few fetches may be what makes their answers late, so each of the batch's `late_answers` doubles the turns that
    /// it takes. It never takes all, in case only its own partition is slow.
    pub async fn await_clearing_turn(&self, partition: &Partition, late_answers: u32) -> Option<Turn> {
        let count = 1 << late_answers.min(CLEARING_DOUBLINGS_MAX);
        loop {
            let route = self.route(partition).await.ok()?;
            let turns = self.clearing_turns.at(&route, CLEARING_TURNS_PER_BROKER);
            // Every partition of every sink may be waiting, so each looks seldom.
            if let Ok(turn) = self.await_some_of(turns, count, partition, &route, CLEARING_POLL).await {
                return Some(turn);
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
