//! The ledger: one message for each entry or [part](parts) of one, keyed by its task, in a topic that only Tarn trims.
//!
//! Where there are enough brokers, each group of tasks has two partitions and an entry may be in either: see [`pairs`].

mod pairs;
mod parts;
mod time;

pub use pairs::Pairs;

use super::Kafka;
use super::client::{Client, ScanEnd, Scanned, Topic};
use super::pins::Pin;
use super::usage::Total;
use crate::ledger::Visit;
use crate::{Ledger, LedgerMark, Message, Result};
use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use parts::Assembler;
use std::collections::BTreeMap;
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

    async fn scan_all(&self, keys: &[LedgerKey], at_once: usize, visit: &Visit<'_>) -> Result<()> {
        let (pin, mut by_place) = (&self.ledger_pin().await?, BTreeMap::<_, Vec<TaskId>>::new());
        keys.iter().for_each(|key| by_place.entry(partitions_of(pin, *key)).or_default().push(key.task));
        let scan = |(indexes, tasks): (Vec<u32>, Vec<TaskId>)| async move {
            let assemblers = Mutex::new(BTreeMap::from_iter(tasks.into_iter().map(|it| (it, Assembler::new(it)))));
            let pass_on = |(): &mut (), Scanned { key, value, .. }: Scanned<'_>| {
                let add = |task| Some((task, assemblers.lock().get_mut(&task)?.add(key, value)?));
                parts::task_of(key).and_then(add).map_or(Ok(()), |(task, entry)| visit(task, entry))
            };
            // One after the other, so that a task's entries stay nearly in order.
            for index in indexes {
                self.client.scan(&pin.topic().partition(index), ScanEnd::Acknowledged, pass_on).await?;
            }
            Ok(())
        };
        stream::iter(Vec::from_iter(by_place.into_iter().map(scan))).buffer_unordered(at_once).try_collect().await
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
fn partitions_of(pin: &Pin, key: LedgerKey) -> Vec<u32> {
    let count = if pin.is_paired { pin.partitions / 2 } else { pin.partitions };
    (key.group % count..pin.partitions).step_by(count as usize).collect()
}

async fn append_to(client: &Client, topic: Topic, entries: Vec<Entry>) -> Result<()> {
    let topics = [topic];
    let mut outbox = client.outbox(&topics);
    for (index, task, entry) in entries {
        parts::split(task, &entry, |key, value| outbox.push(0, index, Message::new(Some(key), value)));
    }
    client.append(outbox).await.map(drop)
}
