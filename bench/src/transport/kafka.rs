//! Kafka, through a standard client: an idempotent producer and a consumer, by default `read_committed`.

mod bulk;
mod follower;
mod line;
mod pipeline;
mod topics;

pub use pipeline::Pipeline;

use super::{Batch, Stop, Transport, Writer};
use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::producer::{BaseProducer, BaseRecord, DeliveryResult, Producer, ProducerContext};
use rdkafka::{ClientConfig, ClientContext, Message, Offset, TopicPartitionList};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// A batch is shown once it is this long, so that a backlog does not delay the sighting of its first messages.
const BATCH_BYTES_MAX: usize = 64 << 10;

/// A job's topics in one Kafka cluster.
pub struct Kafka {
    brokers: String,
    prefix: String,
    isolation_level: &'static str,
    /// How often writers have been told to look for new partitions.
    rescans: Arc<AtomicU32>,
    /// A client that sees uncommitted messages too, once one is needed.
    onlooker: Mutex<Option<BaseConsumer>>,
}

impl Kafka {
    /// The topics whose names are `prefix` followed by a stream's name.
    pub fn new(brokers: &str, prefix: &str) -> Kafka {
        let (brokers, prefix) = (brokers.to_owned(), prefix.to_owned());
        Kafka {
            brokers,
            prefix,
            isolation_level: "read_committed",
            rescans: Arc::default(),
            onlooker: Mutex::default(),
        }
    }

    /// Has its readers see all that is written, even by a transaction that is open or aborted.
    pub fn reading_uncommitted(self) -> Kafka {
        Kafka { isolation_level: "read_uncommitted", ..self }
    }

    /// How many brokers are up.
    pub fn brokers(&self) -> Result<usize> {
        let metadata = self.config().create::<BaseProducer>()?.client().fetch_metadata(None, REQUEST_TIMEOUT);
        Ok(metadata.with_context(|| format!("no Kafka broker answers at {}", self.brokers))?.brokers().len())
    }

    /// Makes writers use every partition from their next batch on. That moves keys, so nothing may be in flight.
    pub fn rescan(&self) {
        self.rescans.fetch_add(1, Relaxed);
    }

    /// What goes in front of the names of the job and its streams.
    pub fn prefix(&self) -> &str {
        &self.prefix
    }

    fn topic(&self, stream: &str) -> String {
        format!("{}{stream}", self.prefix)
    }

    /// The default back-offs are long enough to show in the waits.
    fn config(&self) -> ClientConfig {
        let mut config = ClientConfig::new();
        config
            .set("bootstrap.servers", &self.brokers)
            .set("enable.sparse.connections", "false")
            .set("retry.backoff.ms", "5")
            .set("retry.backoff.max.ms", "50")
            .set("reconnect.backoff.ms", "20")
            .set("reconnect.backoff.max.ms", "200");
        config
    }

    fn consumer(&self, stream: &str, starts: &[(u32, i64)], reports_end: bool) -> Result<BaseConsumer> {
        let mut config = self.config();
        if starts.len() > 1 {
            // A frozen leader never says that it has been replaced. Clients of one partition are too many to keep asking.
            config.set("topic.metadata.refresh.interval.ms", "1000").set("metadata.max.age.ms", "900000");
        }
        let consumer: BaseConsumer = config
            .set("group.id", "tarn-bench")
            .set("isolation.level", self.isolation_level)
            .set("enable.auto.commit", "false")
            .set("enable.auto.offset.store", "false")
            .set("enable.partition.eof", reports_end.to_string())
            .set("auto.offset.reset", "error")
            .set("check.crcs", "true")
            .set("fetch.wait.max.ms", "100")
            .set("fetch.queue.backoff.ms", "1")
            .set("fetch.error.backoff.ms", "10")
            .create()?;
        let mut assignment = TopicPartitionList::new();
        for &(partition, offset) in starts {
            assignment.add_partition_offset(&self.topic(stream), partition as i32, Offset::Offset(offset))?;
        }
        consumer.assign(&assignment)?;
        Ok(consumer)
    }

    fn producer(&self, stream: &str, stop: Stop) -> Result<KafkaWriter> {
        let producer: BaseProducer<FirstFailure> = self
            .config()
            .set("enable.idempotence", "true")
            .set("enable.gapless.guarantee", "true")
            .set("partitioner", "murmur2_random")
            // The client spins through any shorter wait.
            .set("linger.ms", "1")
            .set("message.timeout.ms", "0")
            .set("queue.buffering.max.messages", "0")
            .set("delivery.report.only.error", "true")
            .create_with_context(FirstFailure::default())?;
        let topic = self.topic(stream);
        producer.client().fetch_metadata(Some(&topic), REQUEST_TIMEOUT)?;
        Ok(KafkaWriter { producer, topic, stop, rescans: self.rescans.clone(), rescans_done: 0 })
    }
}

/// Kafka tells a null value from an empty one, and the job must not. Half of them go each way.
fn nullable_value(message: super::Message<'_>) -> Option<&[u8]> {
    let is_null = message.value.is_empty() && message.key.is_some_and(|key| key.first() < Some(&128));
    (!is_null).then_some(message.value)
}

/// The client mends any other error, such as a broker that is away, by itself.
fn is_fatal(error: &KafkaError) -> bool {
    matches!(
        error,
        KafkaError::MessageConsumptionFatal(_) | KafkaError::MessageConsumption(RDKafkaErrorCode::AutoOffsetReset)
    )
}

/// Waits a little for messages and shows `see` those that are there. Returns whether the partition's end was reached.
fn poll(consumer: &BaseConsumer, batch: &mut Batch, see: &mut dyn FnMut(&Batch)) -> Result<bool> {
    let mut is_at_end = false;
    batch.clear();
    while batch.as_bytes().len() < BATCH_BYTES_MAX && !is_at_end {
        match consumer.poll(Duration::from_millis(if batch.is_empty() { 100 } else { 0 })) {
            Some(Ok(message)) => batch.push(message.key(), message.payload().unwrap_or_default()),
            Some(Err(KafkaError::PartitionEOF(_))) => is_at_end = true,
            Some(Err(error)) if is_fatal(&error) => return Err(error.into()),
            Some(Err(_)) | None => break,
        }
    }
    if !batch.is_empty() {
        see(batch);
    }
    Ok(is_at_end)
}

impl Transport for Kafka {
    fn writer(&self, stream: &str, stop: Stop) -> Result<Box<dyn Writer>> {
        Ok(Box::new(self.producer(stream, stop)?))
    }

    fn partitions(&self, stream: &str) -> Result<u32> {
        let (topic, client) = (self.topic(stream), self.config().create::<BaseProducer>()?);
        let metadata = client.client().fetch_metadata(Some(&topic), REQUEST_TIMEOUT)?;
        let count = metadata.topics().first().map_or(0, |topic| topic.partitions().len());
        ensure!(count > 0, "there is no topic {topic} at {}", self.brokers);
        Ok(count as u32)
    }

    fn follow(&self, stream: &str, partition: u32, stop: &Stop, see: &mut dyn FnMut(&Batch)) -> Result<()> {
        let (consumer, mut batch) = (self.consumer(stream, &[(partition, 0)], false)?, Batch::default());
        while !stop.is_raised() {
            poll(&consumer, &mut batch, see)?;
        }
        Ok(())
    }

    fn reread(&self, stream: &str, partition: u32, see: &mut dyn FnMut(&Batch)) -> Result<()> {
        let (consumer, mut batch) = (self.consumer(stream, &[(partition, 0)], true)?, Batch::default());
        let mut last_progress = Instant::now();
        while !poll(&consumer, &mut batch, see)? {
            if !batch.is_empty() {
                last_progress = Instant::now();
            }
            ensure!(last_progress.elapsed() < REQUEST_TIMEOUT, "{}/{partition} has gone silent", self.topic(stream));
        }
        Ok(())
    }
}

struct KafkaWriter {
    producer: BaseProducer<FirstFailure>,
    topic: String,
    stop: Stop,
    rescans: Arc<AtomicU32>,
    rescans_done: u32,
}

impl KafkaWriter {
    fn enqueue(&self, batch: &Batch) -> Result<()> {
        for message in batch.messages() {
            let payload = nullable_value(message);
            let record = BaseRecord { key: message.key, payload, ..BaseRecord::to(&self.topic) };
            self.producer.send(record).map_err(|(error, _)| error)?;
        }
        Ok(())
    }

    fn ensure_nothing_failed(&self) -> Result<()> {
        match self.producer.context().0.lock().take() {
            Some(error) => bail!("cannot append to {}: {error}", self.topic),
            None => Ok(()),
        }
    }
}

impl Writer for KafkaWriter {
    fn append(&mut self, batch: &Batch) -> Result<()> {
        let rescans = self.rescans.load(Relaxed);
        if std::mem::replace(&mut self.rescans_done, rescans) != rescans {
            self.producer.client().fetch_metadata(Some(&self.topic), REQUEST_TIMEOUT)?;
        }
        self.enqueue(batch)?;
        // The client's own `flush` waits in steps of 100 ms.
        while self.producer.in_flight_count() > 0 {
            ensure!(!self.stop.is_raised(), "stopped before {} acknowledged a batch", self.topic);
            sleep(Duration::from_micros(200));
            self.producer.poll(Duration::ZERO);
        }
        self.ensure_nothing_failed()
    }
}

/// Keeps the first failed delivery.
#[derive(Default)]
struct FirstFailure(Mutex<Option<KafkaError>>);

impl ClientContext for FirstFailure {}

impl ProducerContext for FirstFailure {
    type DeliveryOpaque = ();

    fn delivery(&self, result: &DeliveryResult<'_>, (): ()) {
        if let Err((error, _)) = result {
            self.0.lock().get_or_insert_with(|| error.clone());
        }
    }
}
