//! Input: topics, read as a `read_committed` consumer would, but at offsets that Tarn keeps itself.

use super::Kafka;
use super::client::{Place, Topic};
use super::reader::{KafkaReader, is_overwritten, landmark_before};
use crate::{Compaction, Continuity, Error, Extent, Input, InputPosition, Landmark, Reader, Result, StartingOffsets};
use async_trait::async_trait;
use futures::future::try_join_all;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

/// Longer than a reader tries a broker, so that it blames no transaction for an outage.
const TRANSACTION_PATIENCE: Duration = Duration::from_secs(25);

impl Kafka {
    /// The first committed message among `offsets` of this time or later, or else their end. Kafka's own search also stops at
    /// aborted messages, and at markers, which bear the time of their commit.
    async fn find_time(&self, stream: &str, partition: u32, mut offsets: Range<u64>, time_ms: u64) -> Result<u64> {
        let mut reader = crate::Exchange::follow(self, stream, partition, offsets.start);
        while !offsets.is_empty() {
            let is_open = |_| {
                Error::Unavailable(format!(
                    "the start in partition {partition} of topic {stream:?} waits for a transaction that is open at offset {}",
                    offsets.start
                ))
            };
            let batch = tokio::time::timeout(TRANSACTION_PATIENCE, reader.next()).await.map_err(is_open)??;
            if let Some(index) = (0..batch.len()).find(|index| batch.message(*index).timestamp_ms >= Some(time_ms)) {
                return Ok(batch.offset(index).min(offsets.end));
            }
            offsets.start = batch.end().min(offsets.end);
        }
        Ok(offsets.start)
    }
}

#[async_trait]
impl Input for Kafka {
    async fn partitions(&self, stream: &str) -> Result<u32> {
        let topic = Topic::named(stream);
        let missing = || Error::Unavailable(format!("the input {topic} does not exist in Kafka; create it"));
        Ok(self.client.describe(&topic).await?.ok_or_else(missing)?.partitions())
    }

    async fn has_grown(&self, stream: &str, count: u32, beside: u32) -> Result<bool> {
        self.client.has_sibling(&Topic::named(stream).partition(beside), count).await
    }

    async fn retention(&self, stream: &str) -> Result<Duration> {
        const LIMITS: [&str; 2] = ["retention.ms", "retention.bytes"];
        let settings = self.client.topic_settings(&Topic::named(stream), &LIMITS).await?.unwrap_or_default();
        // Under a time of -1 nothing should be missing, so it explains no deletion either.
        Ok(match LIMITS.map(|name| settings.get(name)?.parse::<i64>().ok()) {
            [Some(time_ms @ 0..), Some(..0)] => Duration::from_millis(time_ms as u64),
            _ => Duration::ZERO,
        })
    }

    async fn first_offset(&self, stream: &str, partition: u32) -> Result<u64> {
        self.client.first_offset(&Topic::named(stream).partition(partition)).await
    }

    async fn starting_offsets(&self, stream: &str, start: &StartingOffsets) -> Result<Vec<Option<u64>>> {
        let topic = Topic::named(stream);
        let partitions = Vec::from_iter((0..self.partitions(stream).await?).map(|index| topic.partition(index)));
        let offsets = match start {
            StartingOffsets::Earliest => try_join_all(partitions.iter().map(|it| self.client.first_offset(it))).await?,
            StartingOffsets::Latest => self.client.stable_offsets(&partitions).await?,
            StartingOffsets::Timestamp(time_ms) => {
                // For a time to come, earlier messages are read in any case.
                let ends = match *time_ms > self.client.brokers_unix_ms() {
                    true => self.client.stable_offsets(&partitions).await?,
                    false => self.end_offsets(stream).await?,
                };
                let found = (0..).zip(self.client.offsets_at(&partitions, *time_ms).await?).zip(ends);
                try_join_all(found.map(|((index, from), end)| self.find_time(stream, index, from..end, *time_ms)))
                    .await?
            }
            StartingOffsets::Group { group, .. } => {
                let offsets = self.client.committed_offsets(group, &topic, partitions.len() as u32).await?;
                for (partition, offset) in partitions.iter().zip(&offsets) {
                    let end = self.client.end_offset(partition).await?;
                    if let Some(offset) = offset.filter(|offset| *offset > end) {
                        return Err(Error::fatal(format!(
                            "group {group:?} is at offset {offset} of {partition}, which ends at {end}; its offsets \
                             are those of another topic, so reset them or start the source elsewhere"
                        )));
                    }
                }
                return Ok(offsets);
            }
        };
        Ok(offsets.into_iter().map(Some).collect())
    }

    async fn pin(&self, stream: &str) -> Result<()> {
        self.pins.get_or_pin(stream).await.map(drop)
    }

    async fn end_offsets(&self, stream: &str) -> Result<Vec<u64>> {
        let topic = Topic::named(stream);
        let partitions = Vec::from_iter((0..self.partitions(stream).await?).map(|index| topic.partition(index)));
        let mut ends = self.client.end_offsets(&Vec::from_iter(&partitions)).await?;
        ends.sort_by_key(|(partition, _)| partition.index);
        Ok(ends.into_iter().map(|(_, end)| end).collect())
    }

    async fn compaction(&self, stream: &str) -> Result<Compaction> {
        const POLICY: &str = "cleanup.policy";
        let settings = self.client.topic_settings(&Topic::named(stream), &[POLICY]).await?;
        Ok(match settings.as_ref().and_then(|settings| settings.get(POLICY)) {
            // It may be a list, such as `compact,delete`.
            Some(policy) if policy.contains("compact") => Compaction::On,
            Some(_) => Compaction::Off,
            None => Compaction::Undisclosed,
        })
    }

    async fn has_gap(&self, stream: &str, partition: u32, offset: u64) -> Result<bool> {
        // A fetch at the end would wait.
        if self.client.end_offset(&Topic::named(stream).partition(partition)).await? == offset {
            return Ok(false);
        }
        // Unlike a source's reader, this one pins no topic.
        let mut reader = crate::Exchange::follow(self, stream, partition, offset);
        loop {
            let has_gap = reader.poll().await?.is_some_and(|batch| batch.has_gap);
            if has_gap || !reader.is_behind() {
                return Ok(has_gap);
            }
        }
    }

    async fn tenure(&self, stream: &str, partition: u32) -> Result<RangeInclusive<i32>> {
        self.client.tenure(&Topic::named(stream).partition(partition)).await
    }

    async fn tombstone_retention(&self, stream: &str) -> Result<Duration> {
        if self.trusts_tombstones {
            return Ok(Duration::MAX);
        }
        const RETENTION: &str = "delete.retention.ms";
        const USUAL_MS: u64 = 86_400_000;
        let settings = self.client.topic_settings(&Topic::named(stream), &[RETENTION]).await?;
        Ok(Duration::from_millis(settings.and_then(|it| it.get(RETENTION)?.parse().ok()).unwrap_or(USUAL_MS)))
    }

    async fn extent(&self, stream: &str) -> Result<Extent> {
        let mut offsets = Vec::new();
        for index in 0..self.partitions(stream).await? {
            let partition = Topic::named(stream).partition(index);
            offsets.push(self.client.first_offset(&partition).await?..self.client.end_offset(&partition).await?);
        }
        let is_replaced = match self.pins.all().await?.get(&(self.job.instance, stream.to_owned())) {
            Some(pin) => !self.exists(&pin.for_reading()).await?,
            None => false,
        };
        Ok(Extent { offsets, is_replaced })
    }

    async fn identity(&self, stream: &str) -> Result<Option<String>> {
        let id = match self.pins.peek().await?.get(&(self.job.instance, stream.to_owned())) {
            Some(pin) => pin.for_reading().topic().id,
            None => self.client.describe(&Topic::named(stream)).await?.map(|layout| layout.id),
        };
        Ok(id.map(|id| id.to_string()))
    }

    fn read(&self, stream: &str, partition: u32, offset: u64) -> Box<dyn Reader> {
        self.read_on(stream, partition, InputPosition::starting_at(offset))
    }

    fn read_on(&self, stream: &str, partition: u32, from: InputPosition) -> Box<dyn Reader> {
        Box::new(KafkaReader::new(self.client.clone(), self.pins.clone(), stream.to_owned(), partition, from))
    }

    async fn landmark_before(&self, stream: &str, partition: u32, offset: u64) -> Result<Landmark> {
        landmark_before(&self.client, &Topic::named(stream).partition(partition), offset).await
    }

    async fn continuity(&self, stream: &str, partition: u32, at: InputPosition) -> Result<Continuity> {
        let partition = Topic::named(stream).partition(partition);
        let place = Place { offset: at.offset, leader_epoch: at.landmark.leader_epoch };
        match self.client.continuity(&partition, place).await? {
            Continuity::Unbroken if is_overwritten(&self.client, &partition, at.offset, at.landmark).await? => {
                Ok(Continuity::Overwritten)
            }
            Continuity::Unbroken => Ok(match self.client.next_readable(&partition, at.offset).await? {
                end if end > at.offset => Continuity::UnreadableUntil(end),
                _ => Continuity::Unbroken,
            }),
            continuity => Ok(continuity),
        }
    }

    async fn has_published(&self, stream: &str, partitions: Range<u32>) -> Result<bool> {
        let offsets = self.client.committed_offsets(&self.group, &Topic::named(stream), partitions.end).await?;
        Ok(offsets.iter().skip(partitions.start as usize).all(Option::is_some))
    }

    async fn publish_offsets(&self, stream: &str, offsets: &[(u32, u64)]) -> Result<()> {
        // The job does not depend on it, so not even a missing ACL is fatal.
        let outcome = self.lag.publish(stream, offsets).await;
        outcome.map_err(|error| Error::Unavailable(error.to_string()))
    }
}
