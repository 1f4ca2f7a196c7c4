//! Output. Each task has one transactional id. By default it only fences with that, and `append` has the rest. The writer
//! here is the other kind, which puts the sink's messages and its position in a transaction.

use super::Kafka;
use super::client::{Client, Outbox, Partition, Producer, Topic};
use super::floors::Floors;
use super::intent::{Intent, Progress};
use super::pins::Pin;
use super::positions::Positions;
use super::receipts::{PATROL_BATCHES_MAX, PATROL_INTERVAL, Receipt, Receipts};
use super::tally::Transaction;
use crate::{Error, Output, Position, Result, Writer, Written, partition_of};
use async_trait::async_trait;
use bytes::Bytes;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;
use tarn_protocol::{Epoch, Role, TaskId};
use tokio::time::{Instant, sleep};

/// A rollback opens every sink, and each open takes a connection.
pub const OPENS_AT_ONCE_MAX: usize = 32;
/// No partition loses its leader, and gets one that lacks something, in less.
const ELECTION_MIN: Duration = Duration::from_secs(1);
/// A sink that has had nothing to commit for this long records that its last commit was confirmed.
const QUIET_AFTER: Duration = Duration::from_secs(1);
/// A writer's first transaction ends with the frame that brings it to this size, since the last writer's may have timed out.
const FIRST_TRANSACTION_BYTES: usize = 512 << 10;
/// Later ones are sized to take this part of the timeout, by what the last one took.
const TIMEOUT_SHARE: f64 = 1.0 / 6.0;
const GROWTH_MAX: usize = 16;
/// About what the readers and writers of one takeover need at once.
const WARM_PER_BROKER: usize = 3;

#[async_trait]
impl Output for Kafka {
    async fn claim(&self, new: bool) -> Result<()> {
        if new { self.claim_new().await } else { self.claim_again().await }?;
        if !self.is_transactional {
            let wires = self.wires(self.job.instance);
            tokio::try_join!(self.lease_length(), wires.vet())?;
        }
        Ok(())
    }

    async fn vet_new(&self) -> Result<()> {
        self.refuse_rivals(&self.pins.peek().await?).await
    }

    async fn open(&self, sink: Role) -> Result<(Box<dyn Writer>, Position)> {
        let _turn = self.opens.acquire().await;
        if !self.is_transactional {
            self.read_limits_once().await?;
            return self.open_appending(sink.task).await;
        }
        let (outputs, positions) =
            (self.output_pins().await?, self.pins.get(&self.positions_name(self.job.instance)).await?);
        // An output that its owner has emptied by creating it again is still good to write to, so only names are used.
        let topics = outputs.iter().map(|pin| Topic::named(&pin.name)).chain([positions.topic()]).collect();
        let positions = Positions::new(self.client.clone(), positions.partition_for(sink.task));

        let transactional_id = self.own_name(self.job.instance, sink.task);
        let producer = Producer::init(self.client.clone(), transactional_id).await?;
        let last = positions.last_transaction(sink.task).await?;
        Box::pin(self.refuse_later_commits(sink.task, &positions.partition, last.as_ref(), producer.identity()))
            .await?;
        let own = last.as_ref().map(Transaction::epoch).unwrap_or_default();
        let mut progress = match (self.inherit_from_bookmark(sink.task, own).await?, last) {
            (Some(inherited), _) => inherited,
            (None, Some(last)) => positions.judge(sink.task, last, &producer, &self.job.outputs).await?,
            (None, None) => Progress::default(),
        };
        let position = progress.position;
        if position.frontier.epoch < self.pins.generation {
            // Frames have been numbered afresh since, so no partition has any of those to come.
            progress.ahead = Default::default();
        }
        let writer = KafkaWriter {
            kafka: self.clone(),
            client: self.client.clone(),
            task: sink.task,
            topics,
            partition_counts: outputs.iter().map(|pin| pin.partitions).collect(),
            positions,
            progress,
            floors: Floors::default(),
            seen_at: HashMap::new(),
            unsettled: None,
            transaction_bytes: FIRST_TRANSACTION_BYTES,
            producer: Ok(producer),
        };
        Ok((Box::new(writer), position))
    }

    async fn limits(&self) -> Result<Vec<crate::Limits>> {
        self.read_limits().await
    }

    async fn warm_up(&self) -> Result<()> {
        self.client.keep_warm(WARM_PER_BROKER);
        let outputs = self.output_pins().await?;
        self.client.expect(&self.pins.get(&self.progress_name()).await?.topic()).await?;
        if !self.is_transactional {
            self.lease_length().await?;
        }
        for pin in outputs {
            self.client.expect(&Topic::named(&pin.name)).await?;
        }
        Ok(())
    }
}

impl Kafka {
    /// The name of the topic that tells what this kind of sink has committed.
    pub(super) fn progress_name(&self) -> String {
        if self.is_transactional {
            self.positions_name(self.job.instance)
        } else {
            self.bookmarks_name(self.job.instance)
        }
    }

    /// Whether a waiver has given up whatever Kafka had lost of the output of this epoch.
    pub(super) fn is_waived(&self, epoch: Epoch) -> bool {
        epoch < *self.last_waiver.lock()
    }

    /// Those receipts of a bookmark of this generation that are still to be checked. The job may have no right to read a
    /// topic that it no longer writes.
    pub(super) fn standing_receipts(&self, receipts: &Receipts, generation: Epoch) -> Receipts {
        let is_output =
            |partition: &Partition| self.job.outputs.iter().any(|name| name == partition.topic.name.as_str());
        receipts.filter(|partition| !self.is_waived(generation) && is_output(partition))
    }

    pub(super) async fn output_pins(&self) -> Result<Vec<Pin>> {
        let mut outputs = Vec::new();
        for name in &self.job.outputs {
            outputs.push(self.pins.get(name).await?);
        }
        Ok(outputs)
    }
}

struct KafkaWriter {
    kafka: Kafka,
    client: Arc<Client>,
    task: TaskId,
    /// The output streams by number, and last the positions topic.
    topics: Vec<Topic>,
    /// How many partitions each output stream's pin has.
    partition_counts: Vec<u32>,
    positions: Positions,
    progress: Progress,
    floors: Floors,
    /// When each partition was last known to have its last batch.
    seen_at: HashMap<Partition, Instant>,
    /// Where its last intent is, until it has recorded that Kafka confirmed that.
    unsettled: Option<u64>,
    transaction_bytes: usize,
    /// An error once a call has failed, or has been dropped half way.
    producer: Result<Producer>,
}

#[async_trait]
impl Writer for KafkaWriter {
    fn prepares(&self) -> bool {
        true
    }

    async fn prepare(&mut self) {
        let taken = self.take_producer();
        self.producer = async {
            let mut producer = taken?;
            producer.begin().await.map(|()| producer)
        }
        .await;
    }

    async fn commit(&mut self, mut frames: &[Bytes], position: Position) -> Result<()> {
        loop {
            let ((some, reached), began) = (position.split_off(&mut frames, self.transaction_bytes), Instant::now());
            self.transact(some, reached).await?;
            let size_bytes: usize = some.iter().map(Bytes::len).sum();
            let factor = self.client.transaction_timeout().div_duration_f64(began.elapsed()) * TIMEOUT_SHARE;
            let most_bytes = self.transaction_bytes.max(size_bytes * GROWTH_MAX);
            self.transaction_bytes = ((size_bytes as f64 * factor) as usize).clamp(FIRST_TRANSACTION_BYTES, most_bytes);
            if frames.is_empty() {
                return Ok(());
            }
        }
    }

    async fn flush(&mut self, _count: u64, closes: bool) -> Result<()> {
        self.producer.as_ref().map_err(Error::clone)?;
        if closes { self.settle().await } else { Ok(()) }
    }

    async fn await_failure(&mut self) {
        sleep(QUIET_AFTER).await;
        loop {
            if let Err(fatal @ Error::Fatal(_)) = self.settle().await.and(self.patrol().await) {
                self.producer = Err(fatal);
                return;
            }
            sleep(PATROL_INTERVAL).await;
        }
    }
}

impl KafkaWriter {
    async fn transact(&mut self, frames: &[Bytes], position: Position) -> Result<()> {
        let (mut producer, began) = (self.take_producer()?, Instant::now());
        let mut outbox = self.client.outbox(&self.topics);
        outbox.compression = self.client.compression();
        let first_frame = position.count.saturating_sub(frames.len() as u64);
        for (number, frame) in (first_frame..).zip(frames) {
            self.sort(number, frame, &mut outbox)?;
            // A commit after an outage may be tens of megabytes.
            tokio::task::consume_budget().await;
        }
        let outputs = outbox.partitions();
        self.own_outputs(&outputs).await?;
        let all = outputs.iter().chain([&self.positions.partition]).cloned().collect();
        let ((), floors) = tokio::try_join!(producer.include(all), self.floors.of(&self.client, &outputs))?;

        let topic_ids = self.own_outputs(&outputs).await?;
        let intent = Intent { before: self.progress.clone(), first_frame, position, floors, topic_ids };
        let (mut fulfilled, topic_ids, identity) = (intent.fulfilled(), intent.topic_ids.clone(), producer.identity());
        let (topic, partition) = (self.topics.len() - 1, self.positions.partition.index as u32);
        Positions::record(self.task, intent, |message| outbox.push(topic, partition, message));
        // A write that is tried again goes by name, and may have reached a new topic with another number of partitions.
        let is_dealt_rightly = async { self.own_outputs(&outputs).await.map(drop) };
        let mut appended = producer.commit(outbox, is_dealt_rightly).await?;

        let (_, recorded) = appended.pop().expect("the positions topic comes last");
        // A new receipt would hide that the batch before it has been lost.
        let is_stale = |it: &Partition| self.seen_at.get(it).is_none_or(|at| at.elapsed() >= ELECTION_MIN);
        let replaced = fulfilled.receipts.filter(|it| is_stale(it) && outputs.contains(it));
        replaced.check(&self.client, None).await?;
        // A transaction writes by name, so that check may be the first to see that a topic is another.
        self.own_outputs(&outputs).await?;
        for (partition, last) in &appended {
            let receipt = Receipt { offset: last.offset, producer: identity, leader_epoch: None };
            fulfilled.receipts.insert(partition, topic_ids[partition.topic.name.as_str()], receipt);
            self.seen_at.insert(partition.clone(), began);
        }

        (self.producer, self.progress, self.unsettled) = (Ok(producer), fulfilled, Some(recorded.offset));
        self.positions.keep_short(recorded);
        self.floors.raise(appended);
        Ok(())
    }

    /// The ids of these partitions' topics, which are [the job's](Kafka::own_output).
    async fn own_outputs(&self, partitions: &[Partition]) -> Result<BTreeMap<String, u128>> {
        let mut ids = BTreeMap::new();
        for (topic, count) in self.topics.iter().zip(&self.partition_counts) {
            if partitions.iter().any(|partition| partition.topic == *topic) {
                ids.insert(topic.name.to_string(), self.kafka.own_output(topic, *count).await?);
            }
        }
        Ok(ids)
    }

    /// Without this, a change of coordinator would leave a quiet sink's last transaction in doubt.
    async fn settle(&mut self) -> Result<()> {
        if let Some(offset) = self.unsettled {
            let dated = self.progress.receipts.dated(&self.client).await;
            self.progress.receipts.update(&dated);
            self.positions.settle(offset, self.progress.clone()).await?;
            self.unsettled = None;
        }
        Ok(())
    }

    /// Looks for the batches that have not been seen for longest.
    async fn patrol(&mut self) -> Result<()> {
        let mut due = Vec::from_iter(self.progress.receipts.iter().map(|(partition, ..)| partition));
        due.sort_by_key(|partition| self.seen_at.get(partition).copied());
        due.truncate(PATROL_BATCHES_MAX);
        let began = Instant::now();
        let receipts = self.progress.receipts.filter(|it| due.contains(it));
        receipts.check(&self.client, None).await?;
        receipts.check_remote(&self.client).await?;
        self.seen_at.extend(due.into_iter().map(|partition| (partition, began)));
        Ok(())
    }

    fn take_producer(&mut self) -> Result<Producer> {
        let spent = Error::Unavailable("an earlier commit failed, so the sink must be opened again".into());
        std::mem::replace(&mut self.producer, Err(spent))
    }

    /// Puts each of a frame's messages with its partition, unless a torn transaction has already.
    fn sort(&self, number: u64, mut frame: &[u8], outbox: &mut Outbox<'_>) -> Result<()> {
        let malformed = || Error::Fatal(format!("task {} made a malformed frame of output", self.task));
        while !frame.is_empty() {
            let Written { stream, message } = Written::take(&mut frame).ok_or_else(malformed)?;
            let count = *self.partition_counts.get(usize::from(stream)).ok_or_else(malformed)?;
            let partition = message.key.map_or(self.task.0 % count, |key| partition_of(key, count));
            if !self.progress.has(&self.topics[usize::from(stream)], partition, number) {
                outbox.push(stream.into(), partition, message);
            }
        }
        Ok(())
    }
}
