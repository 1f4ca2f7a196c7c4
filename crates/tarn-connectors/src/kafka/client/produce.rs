//! Appending messages to partitions, acknowledged by all replicas that are in sync.

use super::failure::{Attempt, Attempts, Failure, check, only};
use super::metadata::Broker;
use super::{Client, Partition, Topic};
use crate::kafka::records::{BatchBuilder, Compression, Stamp};
use crate::{Error, Message, Result};
use bytes::Bytes;
use futures::future::join_all;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{ProduceRequest, ProduceResponse, TransactionalId};
use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::Ordering;
use std::time::{Instant, SystemTime};

/// Just under Kafka's default `max.message.bytes`, which limits a batch.
pub const BATCH_BYTES_MAX: usize = 1_000_000;
/// A request that has reached this size takes no more batches.
const REQUEST_BYTES_FULL: usize = 8 << 20;

/// In the error for a message that a broker has refused for its size.
pub const TOO_LARGE: &str = "is too large for";

/// Messages that are to be sent together, in batches for each partition.
pub struct Outbox<'a> {
    topics: &'a [Topic],
    batch_bytes_max: usize,
    /// Only output is compressed.
    pub compression: Compression,
    now_ms: i64,
    /// By the topic's place in `topics`, and the partition.
    batches: BTreeMap<(usize, u32), Vec<BatchBuilder>>,
}

impl Outbox<'_> {
    pub fn push(&mut self, topic: usize, partition: u32, message: Message<'_>) {
        // Messages with and without timestamps of their own may share a batch.
        let message = Message { timestamp_ms: message.timestamp_ms.or(Some(self.now_ms as u64)), ..message };
        let batches = self.batches.entry((topic, partition)).or_default();
        match batches.last_mut() {
            Some(batch) if batch.has_room(message, self.batch_bytes_max) => batch.push(message),
            _ => batches.push_mut(BatchBuilder::new()).push(message),
        }
    }

    /// The partitions that have messages so far, with those of one topic next to each other.
    pub fn partitions(&self) -> Vec<Partition> {
        self.batches.keys().map(|(topic, index)| self.topics[*topic].partition(*index)).collect()
    }

    /// Finishes the batches. `stamp` is told each one's partition and number of messages, in order.
    pub(super) fn seal(self, mut stamp: impl FnMut(&Partition, i32) -> Option<Stamp>) -> Vec<Parcel> {
        let parcel = |((topic, index), builders): ((usize, u32), Vec<BatchBuilder>)| {
            let partition = self.topics[topic].partition(index);
            let finish = |builder: BatchBuilder| {
                let count = builder.count();
                Sealed {
                    count,
                    bytes: builder.compressed(self.compression).finish(stamp(&partition, count), self.now_ms),
                }
            };
            Parcel { unsent: builders.into_iter().map(finish).collect(), partition, appended: Appended::default() }
        };
        self.batches.into_iter().map(parcel).collect()
    }
}

/// All that goes to one partition.
pub(super) struct Parcel {
    partition: Partition,
    unsent: VecDeque<Sealed>,
    appended: Appended,
}

struct Sealed {
    bytes: Bytes,
    count: i32,
}

/// The brokers' time, as last told by a topic that stamps messages on arrival. Messages get their timestamps from it,
/// because a broker refuses those that are an hour ahead, and deletes early those that are far behind.
pub(super) struct BrokerClock {
    read_ms: i64,
    read_at: Instant,
}

impl BrokerClock {
    /// Until a broker has told the time, this machine's will do.
    pub fn new() -> BrokerClock {
        let read_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64;
        BrokerClock { read_ms, read_at: Instant::now() }
    }

    fn now_ms(&self) -> i64 {
        self.read_ms + self.read_at.elapsed().as_millis() as i64
    }
}

/// Where a batch was put.
#[derive(Clone, Copy, Default)]
pub struct Appended {
    pub offset: u64,
    /// The oldest offset that the partition still had.
    pub first_offset: u64,
}

impl Client {
    /// The size at which batches are split.
    pub fn batch_bytes_max(&self) -> usize {
        self.batch_bytes_max.load(Ordering::Relaxed)
    }

    /// The brokers' time, counted on from the last write that told it.
    pub fn brokers_unix_ms(&self) -> u64 {
        self.clock.lock().now_ms() as u64
    }

    pub fn compression(&self) -> Compression {
        self.options.compression
    }

    pub fn outbox<'a>(&self, topics: &'a [Topic]) -> Outbox<'a> {
        Outbox {
            topics,
            batch_bytes_max: self.batch_bytes_max(),
            compression: Compression::None,
            now_ms: self.clock.lock().now_ms(),
            batches: BTreeMap::new(),
        }
    }

    /// Appends outside any transaction, at least once. Tells where the last batch of the last partition was put.
    pub async fn append(&self, outbox: Outbox<'_>) -> Result<Appended> {
        let mut appended = self.produce(None, outbox.seal(|_, _| None)).await?;
        Ok(appended.pop().map(|(_, last)| last).unwrap_or_default())
    }

    /// [`Client::append`] for one message.
    pub async fn append_one(&self, partition: &Partition, message: Message<'_>) -> Result<Appended> {
        let mut outbox = self.outbox(std::slice::from_ref(&partition.topic));
        outbox.push(0, partition.index as u32, message);
        self.append(outbox).await
    }

    /// Sends in rounds of one request to each leader. A partition has one batch in a round, which keeps its order.
    /// Tells where each partition's last batch was put.
    pub(super) async fn produce(
        &self,
        id: Option<&TransactionalId>,
        mut parcels: Vec<Parcel>,
    ) -> Result<Vec<(Partition, Appended)>> {
        let mut attempts = Attempts::new();
        while parcels.iter().any(|parcel| !parcel.unsent.is_empty()) {
            match self.produce_round(id, &mut parcels).await {
                Ok(()) => attempts = Attempts::new(),
                Err(failure) => attempts.after(failure, self).await?,
            }
        }
        Ok(parcels.into_iter().map(|parcel| (parcel.partition, parcel.appended)).collect())
    }

    async fn produce_round(&self, id: Option<&TransactionalId>, parcels: &mut [Parcel]) -> Attempt<()> {
        let mut loads: BTreeMap<i32, Load> = BTreeMap::new();
        for parcel in parcels.iter_mut().filter(|parcel| !parcel.unsent.is_empty()) {
            let broker = self.route(&parcel.partition).await?.broker;
            let load = loads.entry(broker.id).or_insert_with(|| Load { broker, parcels: Vec::new(), size_bytes: 0 });
            if load.size_bytes < REQUEST_BYTES_FULL {
                load.size_bytes += parcel.unsent[0].bytes.len();
                load.parcels.push(parcel);
            }
        }
        join_all(loads.into_values().map(|load| self.deliver(id, load))).await.into_iter().collect()
    }

    async fn deliver(&self, id: Option<&TransactionalId>, load: Load<'_>) -> Attempt<()> {
        let request = ProduceRequest::default()
            .with_transactional_id(id.cloned())
            .with_acks(-1)
            .with_timeout_ms(self.options.request_timeout.as_millis() as i32)
            .with_topic_data(load.topic_data());
        let response = self.send(&load.broker, &request).await?;
        // Every parcel is settled, even after one has failed, so that the next round repeats as little as it can.
        load.parcels.into_iter().map(|parcel| self.settle(parcel, &response)).fold(Ok(()), Attempt::and)
    }

    fn settle(&self, parcel: &mut Parcel, response: &ProduceResponse) -> Attempt<()> {
        let partition = &parcel.partition;
        let topic = only(response.responses.iter().filter(|topic| topic.name == partition.topic.name))?;
        let result = only(topic.partition_responses.iter().filter(|result| result.index == partition.index))?;
        if let Some(ResponseError::MessageTooLarge | ResponseError::RecordListTooLarge) =
            ResponseError::try_from_code(result.error_code)
        {
            return Err(Failure::Final(self.too_large(
                partition,
                parcel.unsent[0].bytes.len(),
                parcel.unsent[0].count,
            )));
        }
        let record_error = result.record_errors.first().and_then(|error| error.batch_index_error_message.as_ref());
        match record_error.or(result.error_message.as_ref()) {
            Some(detail) => check(result.error_code, format_args!("write to {partition} ({detail})"))?,
            None => check(result.error_code, format_args!("write to {partition}"))?,
        }
        if result.log_append_time_ms >= 0 {
            *self.clock.lock() = BrokerClock { read_ms: result.log_append_time_ms, read_at: Instant::now() };
        }
        parcel.unsent.pop_front();
        parcel.appended =
            Appended { offset: result.base_offset as u64, first_offset: result.log_start_offset.max(0) as u64 };
        Ok(())
    }

    pub(super) fn too_large(&self, partition: &Partition, size_bytes: usize, count: i32) -> Error {
        let topic = &partition.topic;
        if count == 1 {
            return Error::fatal(format!(
                "a message of {size_bytes} bytes {TOO_LARGE} {topic}; raise the topic's max.message.bytes"
            ));
        }
        self.batch_bytes_max.fetch_min(size_bytes / 2, Ordering::Relaxed);
        Error::Unavailable(format!("{topic} refused a batch of {size_bytes} bytes; the next will be smaller"))
    }
}

/// The parcels whose next batches go to one broker in one request.
struct Load<'a> {
    broker: Broker,
    /// Those of one topic are next to each other.
    parcels: Vec<&'a mut Parcel>,
    size_bytes: usize,
}

impl Load<'_> {
    fn topic_data(&self) -> Vec<TopicProduceData> {
        let next_batch = |parcel: &&mut Parcel| {
            let records = parcel.unsent[0].bytes.clone();
            PartitionProduceData::default().with_index(parcel.partition.index).with_records(Some(records))
        };
        let topic = |parcels: &[&mut Parcel]| {
            let topic = TopicProduceData::default().with_name(parcels[0].partition.topic.name.clone());
            topic.with_partition_data(parcels.iter().map(next_batch).collect())
        };
        self.parcels.chunk_by(|a, b| a.partition.topic == b.partition.topic).map(topic).collect()
    }
}
