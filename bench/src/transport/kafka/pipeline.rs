//! Writing hundreds of partitions, with one request to each broker.
//!
//! librdkafka makes a request for each partition, and spins while a partition's last one is unanswered. That took more
//! CPU than the engine did.
//!
//! A broker answers a request only when every partition in it is replicated, and a connection's requests in turn. So that
//! one silent follower does not hold up all of a leader's partitions, a request times out soon, and those that it left
//! unacknowledged are sent again on a second connection.

use super::line::Line;
use super::{Kafka, REQUEST_TIMEOUT, nullable_value};
use crate::clock::{micros, now_us};
use crate::contract::partition_of;
use crate::patience::wait_for;
use crate::transport::Batch;
use anyhow::{Context, Result, bail, ensure};
use bytes::{Bytes, BytesMut};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{InitProducerIdRequest, MetadataRequest, ProduceRequest, TopicName};
use kafka_protocol::records::{self, Compression, Record, RecordBatchEncoder, RecordEncodeOptions, TimestampType};
use parking_lot::{Mutex, MutexGuard};
use rdkafka::producer::{BaseProducer, Producer};
use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicI32, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

/// Well under the megabyte that a broker takes by default.
const BATCH_BYTES_FULL: usize = 512 << 10;
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The longest for which a partition waits for the followers of others.
const REPLICATION_TIMEOUT_MS: i32 = 250;
const METADATA_VERSION: i16 = 9;
const PRODUCE_VERSION: i16 = 9;
const INIT_PRODUCER_VERSION: i16 = 4;

/// Appends to one stream without waiting, so that a slow broker delays no other. Each key keeps its order, and each
/// message is appended once.
pub struct Pipeline(Arc<Shared>);

/// Is shown each batch as it is acknowledged, with its partition.
type Witness = Box<dyn Fn(u32, &Batch) + Send + Sync>;

struct Shared {
    topic: TopicName,
    /// The id and epoch by which brokers know a batch that is sent again.
    producer: (i64, i16),
    /// One for each broker, only to ask who leads.
    informants: Vec<Mutex<Line>>,
    inquiries: AtomicUsize,
    lanes: Vec<Lane>,
    unacknowledged: AtomicU64,
    slowest_us: AtomicU64,
    failure: Mutex<Option<anyhow::Error>>,
    witness: OnceLock<Witness>,
}

/// One partition.
#[derive(Default)]
struct Lane {
    leader: AtomicI32,
    /// With the time at which each was begun.
    queued: Mutex<VecDeque<(Instant, Batch)>>,
    /// Held for as long as a request is out, so that an old leader and a new one are never written to at once.
    flight: Mutex<Flight>,
}

#[derive(Default)]
struct Flight {
    /// The batch that is sent until it is acknowledged.
    sealed: Option<Sealed>,
    next_sequence: i32,
}

struct Sealed {
    batch: Batch,
    records: Bytes,
    count: i32,
    queued_at: Instant,
}

/// What one of the two connections to a broker carries.
#[derive(Clone, Copy, PartialEq)]
enum Attempt {
    First,
    Later,
}

impl Kafka {
    /// A pipeline that writes to each broker at most once in `linger`. All brokers must be up when it starts.
    pub fn pipeline(&self, stream: &str, linger: Duration) -> Result<Pipeline> {
        let (topic, client): (_, BaseProducer) = (self.topic(stream), self.config().create()?);
        // The broker that answers may not have heard of a new topic yet.
        let (partitions, metadata) = wait_for(&format!("the topic {topic} at {}", self.brokers), || {
            let metadata = client.client().fetch_metadata(Some(&topic), REQUEST_TIMEOUT)?;
            let partitions = metadata.topics().first().map_or(0, |topic| topic.partitions().len());
            Ok((partitions > 0).then_some((partitions, metadata)))
        })?;
        let both = metadata.brokers().iter().flat_map(|broker| [(broker, Attempt::First), (broker, Attempt::Later)]);
        let mut lines =
            Vec::from_iter(both.map(|(it, attempt)| (it.id(), attempt, Line::new(it.host(), it.port() as u16))));
        let shared = Arc::new(Shared {
            topic: TopicName(topic.into()),
            producer: new_producer(&mut lines.first_mut().context("no broker is up")?.2)?,
            informants: metadata
                .brokers()
                .iter()
                .map(|it| Mutex::new(Line::new(it.host(), it.port() as u16)))
                .collect(),
            inquiries: AtomicUsize::new(0),
            lanes: (0..partitions).map(|_| Lane::default()).collect(),
            unacknowledged: AtomicU64::new(0),
            slowest_us: AtomicU64::new(0),
            failure: Mutex::default(),
            witness: OnceLock::new(),
        });
        for partition in metadata.topics()[0].partitions() {
            // Any broker will do for one that has no leader yet.
            let leader = if partition.leader() >= 0 { partition.leader() } else { lines[0].0 };
            shared.lanes[partition.id() as usize].leader.store(leader, Relaxed);
        }
        for (broker, attempt, mut line) in lines {
            let shared = Arc::downgrade(&shared);
            spawn(move || {
                while let Some(shared) = shared.upgrade() {
                    let started = Instant::now();
                    if let Err(error) = shared.deliver(broker, attempt, &mut line) {
                        *shared.failure.lock() = Some(error);
                    }
                    sleep(linger.saturating_sub(started.elapsed()));
                }
            });
        }
        Ok(Pipeline(shared))
    }
}

/// A cluster that has just started has no ids to give at first.
fn new_producer(line: &mut Line) -> Result<(i64, i16)> {
    let (request, started) = (InitProducerIdRequest::default().with_transactional_id(None), Instant::now());
    loop {
        let response = line.call(&request, INIT_PRODUCER_VERSION, || started.elapsed() < REQUEST_TIMEOUT)?;
        let Some(error) = ResponseError::try_from_code(response.error_code) else {
            return Ok((response.producer_id.0, response.producer_epoch));
        };
        ensure!(error.is_retriable() && started.elapsed() < REQUEST_TIMEOUT, "cannot get a producer id: {error}");
        sleep(RETRY_DELAY);
    }
}

impl Pipeline {
    /// Shows `witness` each batch as it is acknowledged, with its partition.
    pub fn witnessed_by(self, witness: impl Fn(u32, &Batch) + Send + Sync + 'static) -> Pipeline {
        assert!(self.0.witness.set(Box::new(witness)).is_ok(), "a pipeline has one witness");
        self
    }

    /// Queues a batch. Fails if an earlier one could not be appended.
    pub fn push(&self, batch: &Batch) -> Result<()> {
        let Shared { lanes, unacknowledged, failure, .. } = &*self.0;
        unacknowledged.fetch_add(batch.messages().count() as u64, Relaxed);
        for message in batch.messages() {
            let partition = partition_of(message.key.unwrap_or_default(), lanes.len() as u32);
            let mut queued = lanes[partition as usize].queued.lock();
            match queued.back_mut().filter(|(_, last)| last.as_bytes().len() < BATCH_BYTES_FULL) {
                Some((_, last)) => last.push(message.key, message.value),
                None => queued.push_back_mut((Instant::now(), Batch::default())).1.push(message.key, message.value),
            }
        }
        failure.lock().take().map_or(Ok(()), Err)
    }

    /// How many messages are not yet acknowledged. The caller keeps this bounded.
    pub fn unacknowledged(&self) -> u64 {
        self.0.unacknowledged.load(Relaxed)
    }

    /// The longest that a message took to be acknowledged, since this was last asked.
    pub fn take_slowest_us(&self) -> u64 {
        self.0.slowest_us.swap(0, Relaxed)
    }
}

impl Shared {
    /// Asks the brokers in turn, where librdkafka would keep asking a frozen one. A partition that has no leader keeps
    /// its last, whose refusal makes for another look.
    fn find_leaders(&self) {
        let turn = self.inquiries.fetch_add(1, Relaxed) % self.informants.len();
        let Some(mut line) = self.informants[turn].try_lock() else { return };
        let topic = MetadataRequestTopic::default().with_name(Some(self.topic.clone()));
        let request = MetadataRequest::default().with_topics(Some(vec![topic])).with_allow_auto_topic_creation(false);
        let topics =
            line.call(&request, METADATA_VERSION, || false).map(|response| response.topics).unwrap_or_default();
        for partition in topics.iter().flat_map(|topic| &topic.partitions).filter(|it| it.leader_id.0 >= 0) {
            if let Some(lane) = self.lanes.get(partition.partition_index as usize) {
                lane.leader.store(partition.leader_id.0, Relaxed);
            }
        }
    }

    /// Sends a broker the next batch of each partition that it leads. It fails only if trying again is of no use.
    fn deliver(&self, broker: i32, attempt: Attempt, line: &mut Line) -> Result<()> {
        let mut flights = self.take_flights(broker, attempt)?;
        if flights.is_empty() {
            return Ok(());
        }
        let data = |(index, flight): (&i32, &MutexGuard<Flight>)| {
            let records = flight.sealed.as_ref().map(|sealed| sealed.records.clone());
            PartitionProduceData::default().with_index(*index).with_records(records)
        };
        let topic = TopicProduceData::default().with_name(self.topic.clone());
        let request = ProduceRequest::default()
            .with_acks(-1)
            .with_timeout_ms(REPLICATION_TIMEOUT_MS)
            .with_topic_data(vec![topic.with_partition_data(flights.iter().map(data).collect())]);
        // Sending again to a broker that is only slow would slow it more.
        let sent = Instant::now();
        let is_wanted = || {
            self.find_leaders();
            let still_leads = |&index: &i32| self.lanes[index as usize].leader.load(Relaxed) == broker;
            flights.keys().all(still_leads) && sent.elapsed() < REQUEST_TIMEOUT
        };
        let topics =
            line.call(&request, PRODUCE_VERSION, is_wanted).map(|response| response.responses).unwrap_or_default();
        for outcome in topics.iter().flat_map(|topic| &topic.partition_responses) {
            match ResponseError::try_from_code(outcome.error_code) {
                None | Some(ResponseError::DuplicateSequenceNumber) => {
                    if let Some(mut flight) = flights.remove(&outcome.index)
                        && let Some(Sealed { batch, count, queued_at, .. }) = flight.sealed.take()
                    {
                        self.witness.get().into_iter().for_each(|witness| witness(outcome.index as u32, &batch));
                        self.slowest_us.fetch_max(micros(queued_at.elapsed()), Relaxed);
                        self.unacknowledged.fetch_sub(count as u64, Relaxed);
                    }
                }
                Some(error) if error.is_retriable() => {}
                Some(error) => bail!("cannot append to {}/{}: {error}", self.topic.as_str(), outcome.index),
            }
        }
        if !flights.is_empty() && attempt == Attempt::Later {
            drop(flights);
            sleep(RETRY_DELAY);
            self.find_leaders();
        }
        Ok(())
    }

    /// By partition, those that have something for this broker.
    fn take_flights(&self, broker: i32, attempt: Attempt) -> Result<BTreeMap<i32, MutexGuard<'_, Flight>>> {
        let mut flights = BTreeMap::new();
        for (index, lane) in (0..).zip(&self.lanes).filter(|(_, lane)| lane.leader.load(Relaxed) == broker) {
            let Some(mut flight) = lane.flight.try_lock() else { continue };
            if flight.sealed.is_some() != (attempt == Attempt::Later) {
                continue;
            }
            if flight.sealed.is_none() {
                let Some((queued_at, batch)) = lane.queued.lock().pop_front() else { continue };
                let (records, count) = self.seal(&batch, flight.next_sequence)?;
                let next_sequence = flight.next_sequence.wrapping_add(count) & i32::MAX;
                *flight = Flight { sealed: Some(Sealed { batch, records, count, queued_at }), next_sequence };
            }
            flights.insert(index, flight);
        }
        Ok(flights)
    }

    fn seal(&self, batch: &Batch, first_sequence: i32) -> Result<(Bytes, i32)> {
        let ((producer_id, producer_epoch), timestamp) = (self.producer, (now_us() / 1000) as i64);
        let record = |(offset, message): (i32, crate::transport::Message<'_>)| Record {
            transactional: false,
            control: false,
            delete_horizon: false,
            partition_leader_epoch: records::NO_PARTITION_LEADER_EPOCH,
            producer_id,
            producer_epoch,
            timestamp_type: TimestampType::Creation,
            offset: offset.into(),
            sequence: first_sequence.wrapping_add(offset),
            timestamp,
            key: message.key.map(Bytes::copy_from_slice),
            value: nullable_value(message).map(Bytes::copy_from_slice),
            headers: Default::default(),
        };
        let (records, mut encoded): (Vec<_>, _) = ((0..).zip(batch.messages()).map(record).collect(), BytesMut::new());
        let options = RecordEncodeOptions { version: 2, compression: Compression::None };
        RecordBatchEncoder::encode(&mut encoded, &records, &options)?;
        Ok((encoded.freeze(), records.len() as i32))
    }
}
