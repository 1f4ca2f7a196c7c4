//! The ledger: one message for each entry, keyed by its task, in a topic that only Tarn trims.

use super::Kafka;
use super::client::{ScanEnd, Scanned};
use super::pins::Pin;
use crate::{Ledger, LedgerMark, Message, Result};
use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tarn_protocol::TaskId;

/// Appends that overlap each take a connection to every broker that they write to.
pub const APPENDS_AT_ONCE_MAX: usize = 8;
const PARTITIONS_AT_ONCE_MAX: usize = 8;

#[async_trait]
impl Ledger for Kafka {
    async fn append(&self, entries: &[(TaskId, Bytes)]) -> Result<()> {
        let _turn = self.appends.acquire().await;
        let pin = self.ledger_pin().await?;
        let topics = [pin.topic()];
        let mut outbox = self.client.outbox(&topics);
        for (task, entry) in entries {
            outbox.push(0, pin.index_for(*task), Message { key: Some(&task.0.to_be_bytes()), value: entry });
        }
        self.client.append(outbox).await.map(drop)
    }

    async fn read(&self, task: TaskId) -> Result<Vec<Bytes>> {
        let partition = self.ledger_pin().await?.partition_for(task);
        let keep = |entries: &mut Vec<Bytes>, scanned: Scanned<'_>| {
            if scanned.key == task.0.to_be_bytes() {
                entries.push(Bytes::copy_from_slice(scanned.value));
            }
            Ok(())
        };
        Ok(self.client.scan(&partition, ScanEnd::Acknowledged, keep).await?.0)
    }

    async fn mark(&self) -> Result<LedgerMark> {
        let pin = &self.ledger_pin().await?;
        let end = |index| async move { self.client.end_offset(&pin.topic().partition(index)).await };
        stream::iter(0..pin.partitions).map(end).buffered(PARTITIONS_AT_ONCE_MAX).try_collect().await.map(LedgerMark)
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
