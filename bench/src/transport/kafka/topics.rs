//! Making, changing and looking at topics.

use super::{Kafka, REQUEST_TIMEOUT};
use crate::patience::wait_for;
use anyhow::{Context, Result, anyhow};
use rdkafka::admin::{
    AdminClient, AdminOptions, AlterConfig, NewPartitions, NewTopic, ResourceSpecifier, TopicReplication,
};
use rdkafka::client::DefaultClientContext;
use rdkafka::consumer::Consumer;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::metadata::{Metadata, MetadataTopic};
use rdkafka::producer::{BaseProducer, Producer};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

impl Kafka {
    /// Creates a topic for each stream, with as many replicas as there are brokers, up to three.
    pub fn create_topics(&self, streams: &[&str], partitions: u32) -> Result<()> {
        self.create_topics_with(streams, partitions, &[])
    }

    /// The same, with these of Kafka's settings.
    pub fn create_topics_with(&self, streams: &[&str], partitions: u32, settings: &[(&str, &str)]) -> Result<()> {
        let brokers = self.brokers()?;
        for topic in streams.iter().map(|stream| self.topic(stream)) {
            let new = NewTopic::new(&topic, partitions as i32, TopicReplication::Fixed(brokers.min(3) as i32));
            self.create(settings.iter().fold(new, |new, (key, value)| new.set(key, value)))?;
        }
        Ok(())
    }

    /// Creates a stream's topic with these replicas for each partition, the leader first.
    pub fn create_placed_topic(&self, stream: &str, replicas: &[[i32; 3]]) -> Result<()> {
        let lists = Vec::from_iter(replicas.iter().map(|ids| &ids[..]));
        self.create(NewTopic::new(&self.topic(stream), lists.len() as i32, TopicReplication::Variable(&lists)))
    }

    #[tokio::main(flavor = "current_thread")]
    async fn create(&self, new: NewTopic<'_>) -> Result<()> {
        let admin: AdminClient<DefaultClientContext> = self.config().create()?;
        let options = AdminOptions::new().operation_timeout(Some(REQUEST_TIMEOUT));
        for outcome in admin.create_topics([&new], &options).await? {
            // A broker asks a slow controller again, and passes on the second answer. No other run has this name.
            if !matches!(outcome, Err((_, RDKafkaErrorCode::TopicAlreadyExists))) {
                outcome.map_err(|(topic, code)| anyhow!("cannot create topic {topic}: {code}"))?;
            }
        }
        Ok(())
    }

    /// Deletes the topics of these streams.
    #[tokio::main(flavor = "current_thread")]
    pub async fn delete_topics(&self, streams: &[&str]) -> Result<()> {
        let admin: AdminClient<DefaultClientContext> = self.config().create()?;
        for topic in streams.iter().map(|stream| self.topic(stream)) {
            admin.delete_topics(&[&topic], &AdminOptions::new()).await?;
        }
        Ok(())
    }

    /// Deletes all but Kafka's own topics, whatever their prefix.
    #[tokio::main(flavor = "current_thread")]
    pub async fn delete_every_topic(&self) -> Result<()> {
        let admin: AdminClient<DefaultClientContext> = self.config().create()?;
        let metadata = admin.inner().fetch_metadata(None, REQUEST_TIMEOUT)?;
        let topics = Vec::from_iter(metadata.topics().iter().map(|it| it.name()).filter(|it| !it.starts_with("__")));
        if !topics.is_empty() {
            let options = AdminOptions::new().operation_timeout(Some(REQUEST_TIMEOUT));
            for outcome in admin.delete_topics(&topics, &options).await? {
                outcome.map_err(|(topic, code)| anyhow!("cannot delete topic {topic}: {code}"))?;
            }
        }
        Ok(())
    }

    /// The ids of the brokers that hold each partition of a stream. It waits until so many `partitions` are known.
    pub fn replicas(&self, stream: &str, partitions: u32) -> Result<Vec<Vec<i32>>> {
        let (topic, producer): (_, BaseProducer) = (self.topic(stream), self.config().create()?);
        wait_for(&format!("the partitions of {topic}"), || {
            let metadata = producer.client().fetch_metadata(Some(&topic), REQUEST_TIMEOUT)?;
            let known = metadata.topics().iter().flat_map(|topic| topic.partitions());
            let replicas = BTreeMap::from_iter(known.map(|it| (it.id(), it.replicas().to_vec())));
            Ok((replicas.len() == partitions as usize).then(|| replicas.into_values().collect()))
        })
    }

    /// Gives a stream's topic more partitions. Writers keep to the old ones for minutes, or until [`Kafka::rescan`].
    #[tokio::main(flavor = "current_thread")]
    pub async fn grow_topic(&self, stream: &str, partitions: u32) -> Result<()> {
        let (admin, topic): (AdminClient<DefaultClientContext>, _) = (self.config().create()?, self.topic(stream));
        let options = AdminOptions::new().operation_timeout(Some(REQUEST_TIMEOUT));
        for outcome in admin.create_partitions([&NewPartitions::new(&topic, partitions as usize)], &options).await? {
            outcome.map_err(|(topic, code)| anyhow!("cannot add partitions to {topic}: {code}"))?;
        }
        Ok(())
    }

    /// Sets how long a stream's topic keeps its messages.
    #[tokio::main(flavor = "current_thread")]
    pub async fn set_retention(&self, stream: &str, retention: Duration) -> Result<()> {
        let (admin, topic): (AdminClient<DefaultClientContext>, _) = (self.config().create()?, self.topic(stream));
        let milliseconds = retention.as_millis().to_string();
        let change = AlterConfig::new(ResourceSpecifier::Topic(&topic)).set("retention.ms", &milliseconds);
        for outcome in admin.alter_configs([&change], &AdminOptions::new()).await? {
            outcome.map_err(|(_, code)| anyhow!("cannot set the retention of {topic}: {code}"))?;
        }
        Ok(())
    }

    /// The offsets that each partition still has, of the topic whose name has this run's prefix and this `ending`.
    pub fn offsets(&self, ending: &str) -> Result<Vec<Range<i64>>> {
        let producer: BaseProducer = self.config().create()?;
        let metadata = producer.client().fetch_metadata(None, REQUEST_TIMEOUT)?;
        let topic = self.find(&metadata, ending)?;
        let offsets = |id| match producer.client().fetch_watermarks(topic.name(), id, REQUEST_TIMEOUT) {
            Err(error) if is_changing_leader(&error) => Ok(None),
            outcome => Ok(Some(outcome.map(|(low, high)| low..high)?)),
        };
        topic
            .partitions()
            .iter()
            .map(|partition| wait_for("a partition's leader", || offsets(partition.id())))
            .collect()
    }

    /// How many messages such a topic still has. Its offsets do not say, if it is compacted.
    pub fn held_count(&self, ending: &str) -> Result<u64> {
        let metadata = self.config().create::<BaseProducer>()?.client().fetch_metadata(None, REQUEST_TIMEOUT)?;
        let (topic, mut count) = (self.find(&metadata, ending)?, 0);
        let partitions = Vec::from_iter(0..topic.partitions().len() as u32);
        Kafka::new(&self.brokers, "")
            .reading_uncommitted()
            .read_many(topic.name(), &partitions, None, |_, _| count += 1)?;
        Ok(count)
    }

    fn find<'a>(&self, metadata: &'a Metadata, ending: &str) -> Result<&'a MetadataTopic> {
        let is_wanted = |name: &str| name.contains(&self.prefix) && name.ends_with(ending);
        let topic = metadata.topics().iter().find(|topic| is_wanted(topic.name()));
        topic.with_context(|| format!("no topic of this run ends in {ending:?}"))
    }

    /// How many messages have been written to a stream, committed or not. The end of a transaction counts as one.
    pub fn written_count(&self, stream: &str) -> Result<u64> {
        let (topic, mut onlooker) = (self.topic(stream), self.onlooker.lock());
        let consumer = match &mut *onlooker {
            Some(consumer) => consumer,
            none => none.insert(self.config().set("isolation.level", "read_uncommitted").create()?),
        };
        let metadata = consumer.fetch_metadata(Some(&topic), REQUEST_TIMEOUT)?;
        let partitions = metadata.topics().iter().flat_map(|topic| topic.partitions());
        partitions.map(|it| Ok(consumer.fetch_watermarks(&topic, it.id(), REQUEST_TIMEOUT)?.1 as u64)).sum()
    }
}

/// Kafka hands a partition back to a restarted broker by itself, minutes later.
fn is_changing_leader(error: &KafkaError) -> bool {
    use RDKafkaErrorCode::{LeaderNotAvailable, NotLeaderForPartition, OffsetNotAvailable};
    matches!(error.rdkafka_error_code(), Some(LeaderNotAvailable | NotLeaderForPartition | OffsetNotAvailable))
}
