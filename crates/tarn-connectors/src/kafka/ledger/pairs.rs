//! Writing to a ledger in which each task has two partitions that share no broker. Both are written, and the first answer
//! confirms the write.
//!
//! A write that has lost the race runs on, since cutting it short would cost its connection. It keeps one of its own
//! side's slots meanwhile. So a frozen side fills up, is sent nothing more, and takes nothing from the other.

use super::{APPENDS_AT_ONCE_MAX, Entry, append_to};
use crate::kafka::client::{Client, Topic};
use crate::kafka::pins::Pin;
use crate::{Error, Result, spawn_eagerly};
use bytes::Bytes;
use futures::future::{select, try_join_all};
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tarn_protocol::LedgerKey;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::Instant;

pub struct Pairs {
    client: Arc<Client>,
    topic: Topic,
    /// Each pair's group, and its partition on each of that group's sides.
    pairs: Vec<(usize, [u32; 2])>,
    groups: Vec<Group>,
}

/// The pairs that have the same two lists of replicas. They fail together, and so lose nothing by sharing requests.
struct Group {
    slots: [Arc<Semaphore>; 2],
}

impl Group {
    fn new() -> Group {
        Group { slots: [(); 2].map(|()| Arc::new(Semaphore::new(APPENDS_AT_ONCE_MAX))) }
    }
}

impl Pairs {
    pub async fn new(client: Arc<Client>, pin: &Pin) -> Result<Pairs> {
        let (topic, count) = (pin.topic(), pin.partitions / 2);
        let layout = client.expect(&topic).await?;
        let mut groups = BTreeMap::new();
        let place = |pair| {
            let mut sides = [pair, pair + count];
            sides.sort_by_key(|index| layout.replicas(*index));
            let next = groups.len();
            (*groups.entry(sides.map(|index| layout.replicas(index))).or_insert(next), sides)
        };
        let pairs = (0..count).map(place).collect();
        Ok(Pairs { client, topic, pairs, groups: groups.values().map(|_| Group::new()).collect() })
    }

    pub async fn append(&self, entries: &[(LedgerKey, Bytes)]) -> Result<()> {
        let mut by_group = BTreeMap::<usize, [Vec<Entry>; 2]>::new();
        for (key, entry) in entries {
            let (group, indexes) = self.pairs[key.group as usize % self.pairs.len()];
            for (side, index) in by_group.entry(group).or_default().iter_mut().zip(indexes) {
                side.push((index, key.task, entry.clone()));
            }
        }
        try_join_all(by_group.into_iter().map(|(group, sides)| self.race(&self.groups[group], sides))).await.map(drop)
    }

    async fn race(&self, group: &Group, [one, other]: [Vec<Entry>; 2]) -> Result<()> {
        let (one, other) = (pin!(self.write(&group.slots[0], one)), pin!(self.write(&group.slots[1], other)));
        let latency = match select(one, other).await.into_inner() {
            (Ok(latency), _) => latency,
            (Err(error @ Error::Fatal(_)), _) => return Err(error),
            (Err(_), rest) => rest.await?,
        };
        self.client.record_latency(latency);
        Ok(())
    }

    /// Tells how long the brokers took.
    async fn write(&self, slots: &Arc<Semaphore>, entries: Vec<Entry>) -> Result<Duration> {
        let slot = slots.clone().acquire_owned().await;
        let (client, topic, started_at) = (self.client.clone(), self.topic.clone(), Instant::now());
        let (reply, written) = oneshot::channel();
        let write = async move {
            let _slot = slot;
            let _ = reply.send(append_to(&client, topic, entries).await);
        };
        spawn_eagerly(&Handle::current(), Box::pin(write));
        written.await.map_err(|_| Error::Unavailable("a write to the ledger was cut short".into()))??;
        Ok(started_at.elapsed())
    }
}
