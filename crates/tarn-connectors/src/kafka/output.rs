//! Output. Each task has one transactional id. By default it only fences with that, and `append` has the rest. The writer
//! here is the other kind, which puts the sink's messages and its position in a transaction.

use super::Kafka;
use super::client::{Appended, Client, Outbox, Partition, Producer, Topic};
use super::dealing::{Dealer, LaneId, numbered};
use super::floors::Floors;
use super::intent::{Intent, Pieces, Progress};
use super::pins::Pin;
use super::positions::Positions;
use super::receipts::{PATROL_BATCHES_MAX, PATROL_INTERVAL, Receipt, Receipts};
use super::tally::Transaction;
use crate::{Error, Opener, Output, Position, Result, Writer, Written};
use async_trait::async_trait;
use bytes::Bytes;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;
use tarn_protocol::append::Cursor;
use tarn_protocol::{Epoch, Role, TaskId};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

/// A rollback opens every sink, and each open takes a connection, on which it mostly waits for replicas.
pub const OPENS_PER_BROKER: usize = 32;
pub const OPENS_AT_ONCE_MAX: usize = 16 * OPENS_PER_BROKER;
/// No partition loses its leader, and gets one that lacks something, in less.
const ELECTION_MIN: Duration = Duration::from_secs(1);
/// A sink that has had nothing to commit for this long records that its last commit was confirmed.
const QUIET_AFTER: Duration = Duration::from_secs(1);
/// A writer's first transaction ends with the frame that brings it to this size, since the last writer's may have timed out.
const FIRST_TRANSACTION_BYTES: usize = 512 << 10;
/// Later ones are sized to take this part of the timeout, by what the last one took.
const TIMEOUT_SHARE: f64 = 1.0 / 6.0;
const GROWTH_MAX: usize = 16;
/// Frames whose transaction has outlasted the timeout are written in pieces of this size.
const PIECE_BYTES: usize = 128 << 10;
const MESSAGE_OVERHEAD_BYTES: usize = 8;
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
        self.open_for(sink, Opener { numbered: &Notify::new(), may_stand_in: false }).await
    }

    async fn open_for(&self, sink: Role, opener: Opener<'_>) -> Result<(Box<dyn Writer>, Position)> {
        let at_once = OPENS_PER_BROKER * self.client.broker_count().max(1);
        let _turn = self.opens.acquire_many(OPENS_AT_ONCE_MAX.div_ceil(at_once) as u32).await;
        if !self.is_transactional {
            self.read_limits_once().await?;
            return self.open_appending(sink.task, opener).await;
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
            (progress.ahead, progress.pieces) = Default::default();
        }
        let writer = KafkaWriter {
            kafka: self.clone(),
            client: self.client.clone(),
            task: sink.task,
            topics,
            dealer: Dealer { task: sink.task, partition_counts: outputs.iter().map(|pin| pin.partitions).collect() },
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
    topics: Arc<[Topic]>,
    dealer: Dealer,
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
            let size_bytes: usize = some.iter().map(Bytes::len).sum();
            if let Err(error) = self.write(some, reached).await {
                let count = reached.count.saturating_sub(some.len() as u64);
                let was_least = self.transaction_bytes == FIRST_TRANSACTION_BYTES && size_bytes > PIECE_BYTES;
                if was_least && began.elapsed() >= self.client.transaction_timeout() {
                    self.kafka.overruns.lock().insert(self.task, count);
                }
                self.take_producer().ok();
                return Err(self.kafka.after_failure(self.task, count, error).await);
            }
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
    async fn write(&mut self, frames: &[Bytes], position: Position) -> Result<()> {
        let before = Position { count: position.count.saturating_sub(frames.len() as u64), ..position };
        if self.kafka.is_wary(self.task) {
            Box::pin(self.set_refused_aside(frames, before)).await?;
        }
        if self.kafka.overruns.lock().get(&self.task) == Some(&before.count) {
            Box::pin(self.write_in_pieces(frames, before)).await?;
        }
        let topics = self.topics.clone();
        let mut outbox = self.client.outbox(&topics);
        for (number, frame) in numbered(frames, position.count) {
            self.deal_unwritten(number, frame, |_, (stream, index), it| outbox.push(stream.into(), index, it.message))?;
            // A commit after an outage may be tens of megabytes.
            tokio::task::consume_budget().await;
        }
        self.transact(outbox, before.count, position, Pieces::default()).await
    }

    /// Commits dead letters for what the topics would refuse of the frames that follow `before`.
    async fn set_refused_aside(&mut self, frames: &[Bytes], before: Position) -> Result<()> {
        let (mut unwritten, topics) = (Vec::new(), self.topics.clone());
        for (number, frame) in (before.count..).zip(frames) {
            self.deal_unwritten(number, frame, |at, _, written| unwritten.push((at, written)))?;
        }
        let all = self.kafka.letters_for(self.task, &unwritten, |it| self.dealer.lane_of(it)).await?;
        for letters in all {
            let (mut outbox, (stream, index)) = (self.client.outbox(&topics), letters.lane);
            letters.iter().for_each(|letter| outbox.push(stream.into(), index, letter.message));
            let pieces = Pieces { set_aside: letters.of.into_iter().collect(), ..Pieces::default() };
            self.transact(outbox, before.count, before, pieces).await?;
        }
        Ok(())
    }

    /// Commits the messages of the frames that follow `before` in small transactions, since one step's may be too many.
    async fn write_in_pieces(&mut self, frames: &[Bytes], before: Position) -> Result<()> {
        let (mut lanes, topics) = (BTreeMap::<LaneId, Vec<_>>::new(), self.topics.clone());
        for (number, frame) in (before.count..).zip(frames) {
            self.deal_unwritten(number, frame, |at, lane, it| lanes.entry(lane).or_default().push((at, it.message)))?;
        }
        for ((stream, index), messages) in lanes {
            let (mut outbox, mut size_bytes) = (self.client.outbox(&topics), 0);
            for (count, &(at, message)) in (1..).zip(&messages) {
                outbox.push(stream.into(), index, message);
                size_bytes += message.size_bytes() + MESSAGE_OVERHEAD_BYTES;
                if size_bytes >= PIECE_BYTES || count == messages.len() {
                    let (name, end) = (&topics[usize::from(stream)].name, Cursor { message: at.message + 1, ..at });
                    let pieces =
                        Pieces { ends: [(name.to_string(), [(index, end)].into())].into(), ..Pieces::default() };
                    self.transact(outbox, before.count, before, pieces).await?;
                    (outbox, size_bytes) = (self.client.outbox(&topics), 0);
                }
            }
        }
        Ok(())
    }

    async fn transact(
        &mut self,
        mut outbox: Outbox<'_>,
        first_frame: u64,
        position: Position,
        pieces: Pieces,
    ) -> Result<()> {
        let (mut producer, began) = (self.take_producer()?, Instant::now());
        outbox.compression = self.client.compression();
        let outputs = outbox.partitions();
        self.own_outputs(&outputs).await?;
        let all = outputs.iter().chain([&self.positions.partition]).cloned().collect();
        let ((), floors) = tokio::try_join!(producer.include(all), self.floors.of(&self.client, &outputs))?;

        let topic_ids = self.own_outputs(&outputs).await?;
        let intent = Intent { before: self.progress.clone(), first_frame, position, floors, topic_ids, pieces };
        let (mut fulfilled, topic_ids, identity) = (intent.fulfilled(), intent.topic_ids.clone(), producer.identity());
        let (topic, partition) = (self.topics.len() - 1, self.positions.partition.index as u32);
        Positions::record(self.task, intent, |message| outbox.push(topic, partition, message));
        let is_dealt_rightly =
            |appended: &[(Partition, Appended)]| self.confirm_topics(self.doubtful(appended), &outputs);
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

    /// A partition of each output that may have been created again unnoticed. One that the sink has just written, and whose
    /// offsets have gone on rising, has not.
    fn doubtful(&self, appended: &[(Partition, Appended)]) -> Vec<Partition> {
        let goes_on = |(partition, last): &(Partition, Appended)| {
            self.seen_at.get(partition).is_some_and(|at| at.elapsed() < ELECTION_MIN)
                && self.progress.receipts.get(partition).is_some_and(|receipt| receipt.offset < last.offset)
        };
        let by_topic = appended[..appended.len() - 1].chunk_by(|a, b| a.0.topic == b.0.topic);
        by_topic.filter(|same| !same.iter().any(goes_on)).map(|same| same[0].0.clone()).collect()
    }

    /// A transaction writes by name, and so may have reached a new topic with another number of partitions.
    async fn confirm_topics(&self, doubtful: Vec<Partition>, outputs: &[Partition]) -> Result<()> {
        for partition in &doubtful {
            self.client.refresh_from_leader(partition).await?;
        }
        self.own_outputs(outputs).await.map(drop)
    }

    /// The ids of these partitions' topics, which are [the job's](Kafka::own_output).
    async fn own_outputs(&self, partitions: &[Partition]) -> Result<BTreeMap<String, u128>> {
        let mut ids = BTreeMap::new();
        for (topic, count) in self.topics.iter().zip(&self.dealer.partition_counts) {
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

    /// Gives `take` each of a frame's messages that no earlier transaction has dealt with.
    #[inline]
    fn deal_unwritten<'a>(
        &self,
        number: u64,
        frame: &'a [u8],
        mut take: impl FnMut(Cursor, LaneId, Written<'a>),
    ) -> Result<()> {
        self.dealer.deal(number, frame, |at, lane, written| {
            if self.progress.lacks(&self.topics[usize::from(lane.0)], lane.1, at) {
                take(at, lane, written);
            }
        })
    }
}
