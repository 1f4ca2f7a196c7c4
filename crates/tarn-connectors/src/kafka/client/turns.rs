//! Readers that are behind take turns at each broker.
//!
//! A broker gives a fetch its first batch whole, whatever the limit. So only the number of fetches that are under way
//! bounds what arrives at once. Each broker has its own turns, so that one which is away holds up no other's readers.

use super::failure::{Attempt, Failure};
use super::metadata::Route;
use super::{Client, DEPARTURE_POLL, Partition};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

const TURNS_PER_BROKER: usize = 8;

/// It lasts until it is dropped.
pub type Turn = OwnedSemaphorePermit;

#[derive(Default)]
pub struct Turns(Mutex<HashMap<Arc<str>, Arc<Semaphore>>>);

impl Client {
    /// Waits for a turn at a partition's leader.
    pub async fn await_turn(&self, partition: &Partition) -> crate::Result<Turn> {
        self.retry(|| async { self.await_turn_at(partition, &self.route(partition).await?).await }).await
    }

    /// Fails if the partition gets another leader meanwhile.
    pub(super) async fn await_turn_at(&self, partition: &Partition, route: &Route) -> Attempt<Turn> {
        let new = || Arc::new(Semaphore::new(TURNS_PER_BROKER));
        let turns = self.fetch_turns.0.lock().entry(route.broker.address.clone()).or_insert_with(new).clone();
        let mut waiting = pin!(turns.acquire_owned());
        loop {
            if let Ok(turn) = timeout(DEPARTURE_POLL, &mut waiting).await {
                return Ok(turn.expect("the semaphore is never closed"));
            }
            if self.route(partition).await?.broker.address != route.broker.address {
                return Err(Failure::Stale(format!("{partition} moved")));
            }
        }
    }
}
