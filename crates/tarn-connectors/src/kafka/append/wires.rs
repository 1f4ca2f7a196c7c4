//! The job's [tripwires](crate::kafka::client::Tripwire), which keep out the batches that a marker cannot.
//!
//! A partition forgets its fence, and which batches it has taken, if it is emptied and then moved, or is created again. A
//! batch that the network or a pause has held up would then be accepted. So every batch bears a wire, under three rules:
//!
//! 1. A writer sends a wire only once Kafka has taken a bookmark that names it. So a fenced writer can get no other wire.
//! 2. An open trips the wires that the last bookmark names, and only then reads its markers back. A marker that is still
//!    there shows that its partition forgot nothing before the trip.
//! 3. A writer trips the wire of a request that went unanswered, before it [looks](super::delivery) whether the partition
//!    has the batch.
//!
//! All sinks use the lowest wire that is not tripped, so one trip serves every sink of a lost worker or of a rollback. Each
//! of the other sinks has a request refused, names the next wire in a bookmark, and goes on.
//!
//! Partitions cannot be removed from a topic, so each hour has a topic of its own. Its first trip creates it, and deletes
//! the topics whose wires no request can bear any more.

use super::lease::Expiries;
use crate::Result;
use crate::kafka::Kafka;
use crate::kafka::client::{Client, Partition, Topic, Tripwire, Wiring};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

const HOUR: Duration = Duration::from_secs(3600);
/// Each trip adds two partitions. Past this many in an hour, writers that keep losing connections trip ever more slowly.
const PROMPT_TRIPS_MAX: u32 = 100;
const PAUSE_PER_TRIP: Duration = Duration::from_millis(20);

/// One of the job's wires. A writer only ever goes on to a higher one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(in crate::kafka) struct Wire {
    /// Since 1970, by the brokers' clock.
    hour: u32,
    index: u32,
}

impl Wire {
    pub fn first_at(now_ms: i64) -> Wire {
        Wire { hour: (now_ms / HOUR.as_millis() as i64) as u32, index: 0 }
    }

    pub fn next(self) -> Wire {
        Wire { index: self.index + 1, ..self }
    }

    /// How long a writer waits before it trips its own wire.
    pub fn pause_before_trip(self) -> Duration {
        PAUSE_PER_TRIP * self.index.saturating_sub(PROMPT_TRIPS_MAX)
    }
}

#[derive(Clone)]
pub(in crate::kafka) struct Wires {
    client: Arc<Client>,
    wiring: Arc<Wiring>,
}

impl Kafka {
    pub(in crate::kafka) fn wires(&self, instance: u64) -> Wires {
        let topics = [self.bookmarks_name(instance), self.claims_name(instance)].map(|name| Topic::named(&name));
        let wiring = Wiring { name: self.own_name(instance, "wires"), topics };
        Wires { client: self.client.clone(), wiring: Arc::new(wiring) }
    }
}

impl Wires {
    /// Refuses a cluster that does not heed tripwires. Each broker is also probed before its first write.
    pub async fn vet(&self) -> Result<()> {
        self.client.vet_wiring(&self.wiring).await
    }

    pub(super) fn tripwire(&self, wire: Wire) -> Tripwire {
        let topic = Topic::named(&format!("{}{}", self.prefix(), wire.hour));
        Tripwire { wiring: self.wiring.clone(), topic, index: wire.index }
    }

    /// The lowest wire from this one on that is not known to be tripped.
    pub(super) async fn lowest_from(&self, wire: Wire) -> Result<Wire> {
        let index = self.client.lowest_wire(&self.tripwire(wire).topic).await?;
        Ok(wire.max(Wire { index, ..wire }))
    }

    /// Returns once none of these partitions can accept a batch that bears the wire.
    pub async fn trip(&self, wire: Wire, partitions: &[Partition]) -> Result<()> {
        if self.client.trip(&self.tripwire(wire), partitions).await? {
            let wires = self.clone();
            tokio::spawn(async move {
                if let Err(error) = wires.delete_outlived(wire.hour).await {
                    tracing::warn!("cannot delete old topics of tripwires: {error}");
                }
            });
        }
        Ok(())
    }

    /// Deletes the topics whose wires no request can bear at this time of the brokers'.
    pub async fn delete_outlived_at(&self, now_ms: u64) -> Result<()> {
        self.delete_outlived(Wire::first_at(now_ms as i64).hour).await
    }

    async fn delete_outlived(&self, hour_now: u32) -> Result<()> {
        let lifetime = Expiries::read(&self.client).await?.batch_lifetime();
        self.delete_before(hour_now.saturating_sub(lifetime.div_duration_f64(HOUR).ceil() as u32)).await
    }

    /// Deletes the topics of earlier hours than this. Their wires are then as if they had never been tripped.
    async fn delete_before(&self, hour: u32) -> Result<()> {
        let prefix = self.prefix();
        for topic in self.client.topics_beginning(&prefix).await? {
            if topic.name[prefix.len()..].parse().is_ok_and(|its_hour: u32| its_hour < hour) {
                self.client.delete_topic(&topic).await?;
            }
        }
        Ok(())
    }

    fn prefix(&self) -> String {
        format!("{}-", self.wiring.name)
    }
}
