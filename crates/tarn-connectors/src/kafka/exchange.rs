//! Kafka as a gateway uses it: a plain producer, and a `read_committed` consumer with no group.

use super::Kafka;
use super::client::{Topic, TopicSettings};
use super::reader::KafkaReader;
use crate::{Error, Exchange, Input, InputPosition, Message, Reader, Result, StartingOffsets, partition_of};
use async_trait::async_trait;

#[async_trait]
impl Exchange for Kafka {
    async fn create(&self, stream: &str) -> Result<()> {
        self.client.ensure_topic(&Topic::named(stream), TopicSettings::Default).await.map(drop)
    }

    async fn send(&self, stream: &str, messages: &[Message<'_>]) -> Result<()> {
        self.send_grouped(stream, &Vec::from_iter(messages.iter().map(|it| (it.key.unwrap_or_default(), *it)))).await
    }

    /// Each keeps its own key, or compaction would leave one message of each group.
    async fn send_grouped(&self, stream: &str, messages: &[(&[u8], Message<'_>)]) -> Result<()> {
        let topic = [Topic::named(stream)];
        let partitions = self.client.known_partitions(&topic[0]).await?;
        let mut outbox = self.client.outbox(&topic);
        for (group, message) in messages {
            outbox.push(0, partition_of(group, partitions), *message);
        }
        self.client.append(outbox).await.map(drop)
    }

    async fn latest_offsets(&self, stream: &str) -> Result<Vec<u64>> {
        let topic = Topic::named(stream);
        if self.client.describe(&topic).await?.is_none() {
            return Err(Error::Unavailable(format!("{topic} does not exist; the job creates it when it first starts")));
        }
        Ok(self.starting_offsets(stream, &StartingOffsets::Latest).await?.into_iter().flatten().collect())
    }

    fn follow(&self, stream: &str, partition: u32, offset: u64) -> Box<dyn Reader> {
        let from = InputPosition::starting_at(offset);
        Box::new(KafkaReader::new(self.client.clone(), self.pins.clone(), stream.into(), partition, from).unpinned())
    }
}
