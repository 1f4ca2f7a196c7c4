//! Writing to a ledger in which each task has two partitions that share no broker. Either one's answer confirms a write.
//!
//! A write that has lost the race runs on, since cutting it short would cost its connection. It keeps one of its own
//! side's slots meanwhile. So a frozen side fills up, is sent nothing more, and takes nothing from the other.

use super::{APPENDS_AT_ONCE_MAX, Entry, append_to};
use crate::kafka::client::{Client, Topic};
use crate::kafka::pins::Pin;
use crate::kafka::usage::Total;
use crate::{Error, Result};
use bytes::Bytes;
use futures::future::{select, try_join_all};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tarn_protocol::TaskId;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

/// Any less, and a thread's wait for a core would pass for a broker's failure.
const HEDGE_DELAY_MIN: Duration = Duration::from_millis(5);
const HEDGE_DELAY_MAX: Duration = Duration::from_millis(500);

/// When the second partition is written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Writes {
    /// Always.
    Both,
    /// When the first is late.
    Hedged,
}

pub struct Pairs {
    client: Arc<Client>,
    topic: Topic,
    writes: Writes,
    /// Each pair's group, and its partition on each of that group's sides.
    pairs: Vec<(usize, [u32; 2])>,
    groups: Vec<Group>,
}

/// The pairs that have the same two lists of replicas. They fail together, and so lose nothing by sharing requests.
struct Group {
    slots: [Arc<Semaphore>; 2],
    /// The side that answered last, or [`Group::UNUSED`].
    preferred: AtomicUsize,
}

impl Group {
    const UNUSED: usize = usize::MAX;

    fn new() -> Group {
        let slots = [(); 2].map(|()| Arc::new(Semaphore::new(APPENDS_AT_ONCE_MAX)));
        Group { slots, preferred: AtomicUsize::new(Group::UNUSED) }
    }
}

impl Pairs {
    pub async fn new(client: Arc<Client>, pin: &Pin, writes: Writes) -> Result<Pairs> {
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
        Ok(Pairs { client, topic, writes, pairs, groups: groups.values().map(|_| Group::new()).collect() })
    }

    pub async fn append(&self, entries: &[(TaskId, Bytes)]) -> Result<()> {
        let mut by_group = BTreeMap::<usize, [Vec<Entry>; 2]>::new();
        for (task, entry) in entries {
            let (group, indexes) = self.pairs[task.0 as usize % self.pairs.len()];
            for (side, index) in by_group.entry(group).or_default().iter_mut().zip(indexes) {
                side.push((index, *task, entry.clone()));
            }
        }
        try_join_all(by_group.into_iter().map(|(group, sides)| self.race(&self.groups[group], sides))).await.map(drop)
    }

    async fn race(&self, group: &Group, mut sides: [Vec<Entry>; 2]) -> Result<()> {
        let first = match group.preferred.load(Relaxed) {
            // The topic's first half has its leaders evenly spread.
            Group::UNUSED => usize::from(sides[1][0].0 < sides[0][0].0),
            side => side,
        };
        let [mut one, other] =
            [first, 1 - first].map(|side| Box::pin(self.write(group, side, std::mem::take(&mut sides[side]))));
        let early = match self.writes {
            Writes::Both => None,
            Writes::Hedged => {
                let delay = self.client.latency().unusual().clamp(HEDGE_DELAY_MIN, HEDGE_DELAY_MAX);
                timeout(delay, &mut one).await.inspect_err(|_| Total::LedgerHedges.add(1)).ok()
            }
        };
        let (outcome, rest) = match early {
            Some(outcome) => (outcome, other),
            None => select(one, other).await.into_inner(),
        };
        let (side, latency) = match outcome {
            Ok(answer) => answer,
            Err(error @ Error::Fatal(_)) => return Err(error),
            Err(_) => rest.await?,
        };
        group.preferred.store(side, Relaxed);
        self.client.record_latency(latency);
        Ok(())
    }

    /// Tells which side it was, and how long its brokers took.
    async fn write(&self, group: &Group, side: usize, entries: Vec<Entry>) -> Result<(usize, Duration)> {
        let slot = group.slots[side].clone().acquire_owned().await;
        let (client, topic, started_at) = (self.client.clone(), self.topic.clone(), Instant::now());
        let write = tokio::spawn(async move {
            let _slot = slot;
            append_to(&client, topic, entries).await
        });
        write.await.map_err(|error| Error::Unavailable(format!("a write to the ledger was cut short: {error}")))??;
        Ok((side, started_at.elapsed()))
    }
}
