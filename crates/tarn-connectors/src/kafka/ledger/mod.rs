//! The ledger: one message for each entry or [part](parts) of one, keyed by its task, in a topic that only Tarn trims.
//!
//! Where there are enough brokers, each group of tasks has two partitions and an entry may be in either: see [`pairs`].

mod pairs;
mod parts;
mod time;

pub use pairs::Pairs;

use super::Kafka;
use super::client::{Client, Partition, ScanEnd, Scanned, Topic};
use super::pins::Pin;
use super::usage::Total;
use crate::{Ledger, LedgerMark, Message, Result};
use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use parts::Assembler;
use std::time::Duration;
use tarn_protocol::{LedgerKey, TaskId};
use tokio::time::Instant;

/// Appends that overlap each take a connection to every broker that they write to.
pub const APPENDS_AT_ONCE_MAX: usize = 8;
const PARTITIONS_AT_ONCE_MAX: usize = 8;
const SLOW_WRITE: Duration = Duration::from_millis(100);

/// A partition's index, and a task's entry that is to go there.
type Entry = (u32, TaskId, Bytes);

#[async_trait]
impl Ledger for Kafka {
    async fn append(&self, entries: &[(LedgerKey, Bytes)]) -> Result<()> {
        let pin = self.ledger_pin().await?;
        let called_at = Instant::now();
        if pin.is_paired {
            let pairs = || Box::pin(Pairs::new(self.client.clone(), &pin));
            self.pairs.get_or_try_init(pairs).await?.append(entries).await?;
        } else {
            let _turn = self.appends.acquire().await;
            let started_at = Instant::now();
            let entries = entries.iter().map(|(key, entry)| (key.group % pin.partitions, key.task, entry.clone()));
            append_to(&self.client, pin.topic(), entries.collect()).await?;
            self.client.record_latency(started_at.elapsed());
        }
        let time = called_at.elapsed();
        Total::LedgerWrites.add(1);
        Total::LedgerWriteMicroseconds.add(time.as_micros() as u64);
        Total::SlowLedgerWrites.add((time > SLOW_WRITE).into());
        Ok(())
    }

    async fn scan(&self, key: LedgerKey, visit: &mut (dyn FnMut(Bytes) -> Result<()> + Send)) -> Result<()> {
        let (visit, assembler) = (Mutex::new(visit), Mutex::new(Assembler::new(key.task)));
        let pass_on = |(): &mut (), scanned: Scanned<'_>| {
            assembler.lock().add(scanned.key, scanned.value).map_or(Ok(()), |entry| visit.lock()(entry))
        };
        for partition in partitions_of(&self.ledger_pin().await?, key) {
            self.client.scan(&partition, ScanEnd::Acknowledged, pass_on).await?;
        }
        Ok(())
    }

    fn keep_warm(&self) {
        self.client.keep_warm(1);
    }

    async fn mark(&self) -> Result<LedgerMark> {
        let pin = self.ledger_pin().await?;
        let partitions = Vec::from_iter((0..pin.partitions).map(|index| pin.topic().partition(index)));
        let mut ends = self.client.end_offsets(&Vec::from_iter(&partitions)).await?;
        ends.sort_by_key(|(partition, _)| partition.index);
        Ok(LedgerMark(ends.into_iter().map(|(_, end)| end).collect()))
    }

    async fn trim(&self, mark: &LedgerMark) -> Result<()> {
        let pin = &self.ledger_pin().await?;
        let ends = (0..pin.partitions).zip(mark.0.clone());
        let trim = |(index, end)| async move { self.client.delete_before(&pin.topic().partition(index), end).await };
        stream::iter(ends).map(trim).buffer_unordered(PARTITIONS_AT_ONCE_MAX).try_collect().await
    }
}

impl Kafka {
    async fn ledger_pin(&self) -> Result<Pin> {
        self.pins.get(&self.ledger_name(self.job.instance)).await
    }
}

/// Wherever the task's entries may be.
fn partitions_of(pin: &Pin, key: LedgerKey) -> Vec<Partition> {
    let count = if pin.is_paired { pin.partitions / 2 } else { pin.partitions };
    (key.group % count..pin.partitions).step_by(count as usize).map(|index| pin.topic().partition(index)).collect()
}

async fn append_to(client: &Client, topic: Topic, entries: Vec<Entry>) -> Result<()> {
    let topics = [topic];
    let mut outbox = client.outbox(&topics);
    for (index, task, entry) in entries {
        parts::split(task, &entry, |key, value| outbox.push(0, index, Message::new(Some(key), value)));
    }
    client.append(outbox).await.map(drop)
}
