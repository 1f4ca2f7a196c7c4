//! Which producers have written to a partition so long ago that it has forgotten them.
//!
//! Only writes since the last checkpoint matter, since a checkpoint has each sink's count. The ledger is trimmed to just
//! before it, and so tells that time. Therefore nothing is read unless the job has been down for about as long as Kafka
//! remembers a producer.

use super::Kafka;
use super::append::Expiries;
use super::client::Partition;
use crate::Result;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::OnceCell;

const LOOK_AGE_MAX: Duration = Duration::from_secs(600);
/// No takeover waits for long for a partition of the ledger that has no leader.
const LEDGER_PATIENCE: Duration = Duration::from_secs(1);
const PARTITIONS_AT_ONCE_MAX: usize = 64;

/// What this process has last found. All the sinks of a rollback share it.
#[derive(Default)]
pub(super) struct Forgotten(tokio::sync::Mutex<Option<(Instant, Arc<Period>)>>);

/// The time since the last checkpoint whose producers may be forgotten.
pub(super) struct Period {
    pub times_ms: Range<i64>,
    producers: Mutex<HashMap<Partition, Arc<OnceCell<BTreeSet<i64>>>>>,
}

impl Kafka {
    pub(super) async fn forgotten_period(&self) -> Result<Arc<Period>> {
        let mut known = self.forgotten.0.lock().await;
        if let Some((_, period)) = known.as_ref().filter(|(at, _)| at.elapsed() < LOOK_AGE_MAX) {
            return Ok(period.clone());
        }
        let (client, pin) = (&self.client, self.pins.get(&self.ledger_name(self.job.instance)).await?);
        let first_time = |partition: Partition| async move {
            let first = client.first_offset(&partition).await.ok()?;
            client.end_offset(&partition).await.ok().filter(|end| *end > first)?;
            Some(client.read_uncommitted(&partition, first).await.ok()??.batches.first()?.timestamp_ms)
        };
        let memory_ms = Expiries::read(client).await?.shortest.as_millis() as i64;
        let times = Vec::from_iter((0..pin.partitions).map(|index| first_time(pin.topic().partition(index))));
        let times = stream::iter(times).buffer_unordered(PARTITIONS_AT_ONCE_MAX);
        let (mut times, mut start_ms) = (std::pin::pin!(times), i64::MAX);
        let mut next = times.next().await;
        while let Some(time_ms) = next {
            start_ms = start_ms.min(time_ms.unwrap_or(i64::MAX));
            next = tokio::time::timeout(LEDGER_PATIENCE, times.next()).await.ok().flatten();
        }
        let end_ms = client.brokers_unix_ms() as i64 + LOOK_AGE_MAX.as_millis() as i64 - memory_ms;
        let period = Arc::new(Period { times_ms: start_ms..end_ms, producers: Mutex::default() });
        Ok(known.insert((Instant::now(), period)).1.clone())
    }

    /// Whether the partition has a batch of this period by any of these producers.
    pub(super) async fn has_written(&self, period: &Period, partition: &Partition, ids: [i64; 2]) -> Result<bool> {
        let read = async || {
            let (client, mut found) = (&self.client, BTreeSet::new());
            let mut offset = client.first_offset_since(partition, period.times_ms.start as u64).await?;
            let end = client.first_offset_since(partition, period.times_ms.end as u64).await?;
            let end = end.min(client.end_offset(partition).await?);
            while offset < end
                && let Some(fetched) = client.read_uncommitted(partition, offset).await?
            {
                found.extend(fetched.batches.iter().map(|batch| batch.producer_id));
                offset = fetched.batches.last().map_or(end, |last| last.offsets.end);
            }
            Ok::<_, crate::Error>(found)
        };
        let known = period.producers.lock().entry(partition.clone()).or_default().clone();
        let producers = known.get_or_try_init(read).await?;
        Ok(ids.iter().any(|id| producers.contains(id)))
    }
}
