//! The task that does a sink's writing. The protocol's [`Appender`] decides what may be sent and when a bookmark is due.
//! This sorts messages into its batches, makes its requests to Kafka, and keeps the receipts.

use super::bookmark::{Bookmark, Listing, SetAside};
use super::delivery::{self, Delivered, Delivery, History};
use super::header::Header;
use super::output_partition::OutputPartition;
use super::stand_in::{Sequences, add_filler};
use super::wires::Wire;
use super::writer::{Destination, Order, Report};
use super::{HEADER_BYTES_MAX, POSITION_HEADER};
use crate::kafka::client::{Deadline, Partition};
use crate::kafka::dealing::{Dealer, LaneId, numbered};
use crate::kafka::receipts::{PATROL_BATCHES_MAX, PATROL_INTERVAL, Receipt, Receipts};
use crate::kafka::records::{BatchBuilder, Stamp};
use crate::{Error, Message, Result};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, stream};
use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;
use tarn_protocol::Tick;
use tarn_protocol::append::{self, Appender, Batch, Policy, Request};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until, timeout};

/// An open searches back through about this much of each busy partition, and five times as much of a quiet one.
const BOOKMARK_INTERVAL: Duration = Duration::from_secs(1);
const FLOOR_AGE_MAX: Duration = Duration::from_secs(5);
/// The sink keeps its frames until a bookmark counts them, so one is also due once it could count this much. That is half
/// of the least that a sink may hold before it pushes back, which counts something more for each frame.
const UNRECORDED_BYTES_MAX: usize = 128 << 10;
const FRAME_OVERHEAD_BYTES: usize = 64;
/// A partition that is not written for this long leaves the bookmark, so that an idle sink writes nothing. Its last batch
/// is then looked for this often.
const LISTED_IDLE_MAX: Duration = Duration::from_secs(60);

/// The end of a request to Kafka.
enum Done {
    /// With the batch's receipt and the offset after it, if Kafka said, and until when that receipt is trusted.
    Written(LaneId, Option<(Receipt, u64)>, Deadline),
    /// The wire that the lane's batch bore has been tripped.
    Tripped(LaneId),
    /// The lowest wire that has not.
    Rewired(Wire),
    /// Each lane's topic id and end, for lanes that are to be listed.
    Located(Vec<(LaneId, u128, u64)>),
    Refloored(Vec<(LaneId, u128, u64)>),
    /// These two bring receipts that have been [dated](Receipts::dated).
    Bookmarked(Receipts),
    Patrolled(Receipts),
}

pub(super) struct Pump {
    to: Destination,
    dealer: Dealer,
    set_aside: SetAside,
    /// Whether Kafka has taken a batch without saying where, so that it may lie above its floor.
    has_unplaced_batch: bool,
    appender: Appender<LaneId, Wire, BatchBuilder>,
    /// The appender's clock counts from here.
    opened_at: Instant,
    /// Those that have been located or written, by this writer or an earlier one.
    partitions: BTreeMap<LaneId, OutputPartition>,
    requests: FuturesUnordered<BoxFuture<'static, Result<Done>>>,
    orders: u64,
    bookmark_sequence: i32,
    /// Those of the last bookmark that was sent.
    bookmarked_receipts: Receipts,
    /// The count of the last bookmark that Kafka has acknowledged.
    recorded: watch::Sender<u64>,
    is_patrolling: bool,
    next_patrol_at: Instant,
    next_chores_at: Instant,
    spread: (u32, u16),
}

impl Destination {
    fn lane_of(&self, topic: &str, index: u32) -> Option<LaneId> {
        Some((self.outputs.iter().position(|(output, _)| output.name.as_str() == topic)? as u16, index))
    }

    fn partition_of(&self, (stream, index): LaneId) -> Partition {
        self.outputs[usize::from(stream)].0.partition(index)
    }
}

impl Pump {
    pub fn new(to: Destination, mut found: Bookmark, inherited: Option<Sequences>) -> Pump {
        if found.generation != to.generation {
            found = Bookmark { producer_id: to.producer.0, receipts: found.receipts, ..Bookmark::default() };
        }
        let Bookmark { producer_id, count, frontier, listed, receipts, wires, set_aside, .. } = found;
        let lanes = Vec::from_iter(listed.iter().filter_map(|it| Some((to.lane_of(&it.topic, it.partition)?, it))));
        let own = lanes.iter().map(|&(id, &Listing { end, floor, .. })| (id, append::Listing { end, floor }));
        let found = append::Bookmark { count, frontier, listed: own.collect(), wires };
        let policy = Policy {
            unrecorded_bytes: UNRECORDED_BYTES_MAX,
            floor_age: FLOOR_AGE_MAX,
            listed_idle: LISTED_IDLE_MAX,
            without: None,
        };
        let mut pump = Pump {
            // The next open would look for the batches of the producer that the bookmark names.
            appender: Appender::new(Duration::ZERO, policy, found, to.wire, producer_id != to.producer.0),
            opened_at: Instant::now(),
            partitions: BTreeMap::new(),
            requests: FuturesUnordered::new(),
            orders: 0,
            bookmark_sequence: 0,
            bookmarked_receipts: receipts.clone(),
            recorded: watch::Sender::new(count),
            is_patrolling: false,
            next_patrol_at: Instant::now(),
            next_chores_at: Instant::now(),
            spread: (0, 0),
            dealer: Dealer { task: to.task, partition_counts: to.outputs.iter().map(|(_, count)| *count).collect() },
            set_aside,
            has_unplaced_batch: false,
            to,
        };
        (pump.appender.is_stand_in, pump.appender.may_be_stood_in_for) = (inherited.is_some(), pump.to.may_stand_in);
        let sequences = inherited.unwrap_or_default();
        pump.bookmark_sequence = sequences.bookmarks;
        for (partition, topic_id, receipt) in receipts.iter() {
            if let Some(id) = pump.to.lane_of(partition.topic.name.as_str(), partition.index as u32) {
                let known = pump.take_topic_id(id, topic_id);
                known.receipt = Some(receipt);
                known.next_sequence = sequences.outputs.get(&partition).copied().unwrap_or(0);
            }
        }
        lanes.iter().for_each(|(id, listing)| _ = pump.take_topic_id(*id, listing.topic_id));
        // The receipts of a topic that the job no longer writes are dropped.
        pump.appender.has_news = pump.receipts_where(|_| true) != receipts;
        pump
    }

    pub fn recorded(&self) -> watch::Receiver<u64> {
        self.recorded.subscribe()
    }

    pub async fn run(mut self, mut orders: mpsc::Receiver<Order>, reports: watch::Sender<Result<Report>>) {
        loop {
            let outcome = tokio::select! {
                Some(order) = orders.recv() => self.take(order).await,
                Some(done) = self.requests.next() => self.take_answers(done),
                () = sleep_until(self.next_chores_at), if self.orders > 0 => self.do_chores(),
                else => return,
            };
            let report = match outcome {
                Ok(()) => Ok(self.report()),
                Err(error) => {
                    // Left unpolled during the pause, one of them might hold a lock that the whole process needs.
                    self.requests.clear();
                    Err(self.to.kafka.after_failure(self.to.task, self.appender.confirmed(), error).await)
                }
            };
            if reports.send(report).is_err() || reports.borrow().is_err() {
                return;
            }
        }
    }

    fn report(&self) -> Report {
        let (is_done, confirmed) = (self.appender.is_done(), self.appender.confirmed());
        Report { orders: self.orders, is_done, confirmed, settled: self.appender.settled(), spread: self.spread }
    }

    async fn take(&mut self, Order { frames, count, frontier, settles, closes, lease }: Order) -> Result<()> {
        (self.to.lease, self.orders) = (lease, self.orders + 1);
        let is_wary = !frames.is_empty() && self.to.kafka.is_wary(self.to.task);
        if self.appender.is_stand_in && (is_wary || closes || settles > Tick::ZERO) {
            return Err(Error::Unavailable("the sink has been standing in, and must be opened again".into()));
        }
        if is_wary {
            Box::pin(self.set_refused_aside(&frames, count, frontier)).await?;
        }
        self.appender.begin_order(frontier, Wire::first_at(lease.now_ms()));
        self.appender.settle(settles);
        for (number, frame) in numbered(&frames, count) {
            self.sort(number, frame)?;
            // A commit after an outage may be tens of megabytes.
            tokio::task::consume_budget().await;
        }
        let size_bytes = frames.iter().map(|frame| frame.len() + FRAME_OVERHEAD_BYTES).sum();
        for same in self.appender.end_order(count, size_bytes, closes).chunk_by(|a, b| a.0 == b.0) {
            self.spread = self.spread.max((same.len() as u32, same[0].0));
        }
        self.make_requests(Appender::poll)
    }

    fn sort(&mut self, number: u64, frame: &[u8]) -> Result<()> {
        let (batch_bytes_max, mut is_timed) =
            (self.to.client.batch_bytes_max().saturating_sub(HEADER_BYTES_MAX), false);
        self.dealer.deal(number, frame, |at, lane, written| {
            is_timed |= written.message.timestamp_ms.is_some();
            if !is_timed
                && !self.set_aside.done.contains(&at)
                && let Some(batch) =
                    self.appender.batch_for(lane, at, |it| it.has_room(written.message, batch_bytes_max))
            {
                batch.push(written.message);
            }
        })?;
        // A partition forgets a producer by its batches' timestamps. A job that sets them is refused at the start.
        match is_timed {
            true => Err(Error::Fatal("output with timestamps needs --kafka-option sink=transactional".into())),
            false => Ok(()),
        }
    }

    /// Writes dead letters for what the topics would refuse of an order. Nothing else is in flight beside a batch of those.
    async fn set_refused_aside(&mut self, frames: &[Bytes], count: u64, frontier: Tick) -> Result<()> {
        let (mut unwritten, dealer) = (Vec::new(), &self.dealer);
        for (number, frame) in numbered(frames, count) {
            dealer.deal(number, frame, |at, lane, written| {
                let is_done = self.appender.has(lane, at) || self.set_aside.done.contains(&at);
                unwritten.extend((!is_done).then_some((at, written)));
            })?;
        }
        let mut answers = Vec::new();
        // The requests go on meanwhile, since one of them may hold a lock that this needs.
        let requests = (&mut self.requests).chain(stream::pending()).for_each(|done| {
            answers.push(done);
            ready(())
        });
        let all = tokio::select! {
            all = self.to.kafka.letters_for(self.to.task, &unwritten, |it| dealer.lane_of(it)) => all?,
            () = requests => unreachable!("the stream has no end"),
        };
        self.requests.extend(answers.into_iter().map(|done| ready(done).boxed()));
        for letters in all {
            self.await_idleness().await?;
            if self.has_unplaced_batch {
                return Err(Error::Unavailable("the sink must be opened again before it writes dead letters".into()));
            }
            let mut batch = BatchBuilder::new();
            letters.iter().for_each(|letter| batch.push(letter.message));
            (self.set_aside.next, self.appender.has_news) = (letters.of, true);
            self.make_requests(Appender::refresh)?;
            self.await_idleness().await?;
            self.appender.begin_order(frontier, Wire::first_at(self.to.lease.now_ms()));
            self.appender.insert(letters.lane, batch);
            self.make_requests(Appender::poll)?;
            self.await_idleness().await?;
        }
        Ok(())
    }

    async fn await_idleness(&mut self) -> Result<()> {
        while !self.appender.is_idle() {
            let done = self.requests.next().await.expect("an appender that is not idle waits for a request");
            self.take_answers(done)?;
        }
        Ok(())
    }

    fn partition(&mut self, id: LaneId) -> &mut OutputPartition {
        self.partitions.get_mut(&id).expect("a partition is located before it is written")
    }

    /// Nothing that is known of a partition holds for another topic of the same name.
    fn take_topic_id(&mut self, id: LaneId, topic_id: u128) -> &mut OutputPartition {
        if self.partitions.get(&id).is_none_or(|known| known.topic_id != topic_id) {
            let new = OutputPartition::new(self.to.partition_of(id), topic_id, self.to.receipts_trusted_until);
            self.partitions.insert(id, new);
        }
        self.partition(id)
    }

    /// Takes all the answers that have come, since what follows each time looks at every lane.
    fn take_answers(&mut self, first: Result<Done>) -> Result<()> {
        self.on_done(first?)?;
        while let Some(Some(done)) = self.requests.next().now_or_never() {
            self.on_done(done?)?;
        }
        self.make_requests(Appender::poll)
    }

    fn on_done(&mut self, done: Done) -> Result<()> {
        let now = self.opened_at.elapsed();
        match done {
            Done::Written(id, placed, trusted_until) => {
                let (receipt, offset_after) = placed.unzip();
                self.partition(id).on_acknowledged(receipt, trusted_until);
                self.appender.on_written(now, id, offset_after);
                self.has_unplaced_batch |= placed.is_none();
                self.set_aside.settle(true);
            }
            Done::Tripped(id) => self.appender.on_tripped(id),
            Done::Rewired(wire) => self.appender.on_rewired(wire),
            Done::Located(ends) => {
                for (id, topic_id, end) in ends {
                    self.take_topic_id(id, topic_id);
                    self.appender.on_located(now, id, end);
                }
            }
            Done::Refloored(mut ends) => {
                ends.retain(|(id, topic_id, _)| self.partitions[id].topic_id == *topic_id);
                let cut_back =
                    |id| Error::Unavailable(format!("{} seems to have been cut back", self.to.partition_of(id)));
                self.appender.on_refloored(now, ends.into_iter().map(|(id, _, end)| (id, end))).map_err(cut_back)?;
            }
            Done::Patrolled(dated) => {
                self.is_patrolling = false;
                self.appender.has_news |= self.take_dates(&dated);
            }
            Done::Bookmarked(dated) => {
                self.take_dates(&dated);
                self.appender.on_bookmarked();
                self.recorded.send_replace(self.appender.recorded());
            }
        }
        Ok(())
    }

    /// Tells whether any of these receipts is still its partition's last.
    fn take_dates(&mut self, dated: &Receipts) -> bool {
        let mut is_news = false;
        for (partition, _, dated) in dated.iter() {
            let id = self.to.lane_of(partition.topic.name.as_str(), partition.index as u32);
            let last = id.and_then(|id| self.partitions.get_mut(&id)?.receipt.as_mut());
            if let Some(last) = last.filter(|last| last.is_of_same_batch(dated)) {
                (*last, is_news) = (dated, true);
            }
        }
        is_news
    }

    /// Lets the appender `decide` on a bookmark, and begins all that it has asked for.
    fn make_requests(&mut self, decide: fn(&mut Appender<LaneId, Wire, BatchBuilder>, Duration)) -> Result<()> {
        self.appender.has_expired = self.to.lease.has_expired();
        decide(&mut self.appender, self.opened_at.elapsed());
        while let Some(request) = self.appender.next_request() {
            let request = match request {
                Request::Locate(ids) => {
                    // A topic may have been created again while the sink was quiet.
                    let (client, locate) = (self.to.client.clone(), self.locate(ids));
                    async move {
                        client.reach().await?;
                        locate.await.map(Done::Located)
                    }
                    .boxed()
                }
                Request::Refloor(ids) => {
                    // An old floor is still a right one.
                    let ends = timeout(FLOOR_AGE_MAX, self.locate(ids)).map(|ends| ends.ok().and_then(Result::ok));
                    ends.map(|ends| Ok(Done::Refloored(ends.unwrap_or_default()))).boxed()
                }
                Request::Append { partition, batch, floor, wire } => {
                    batch.into_iter().try_for_each(|batch| self.prepare_delivery(partition, batch, floor))?;
                    self.deliver(partition, wire).boxed()
                }
                Request::Rewire(tripped) => {
                    let wires = self.to.wires.clone();
                    async move { wires.lowest_from(tripped.next()).await.map(Done::Rewired) }.boxed()
                }
                Request::Bookmark(bookmark) => self.write_bookmark(bookmark)?.boxed(),
            };
            self.requests.push(request);
        }
        Ok(())
    }

    fn prepare_delivery(&mut self, id: LaneId, batch: Batch<BatchBuilder>, floor: u64) -> Result<()> {
        let Batch { mut messages, end, frontier, .. } = batch;
        messages.add_header_to_last(POSITION_HEADER, Header { end, frontier }.encode().as_bytes());
        let (sequence, known) = (self.partition(id).take_sequence(messages.count()), &self.partitions[&id]);
        let delivery = Delivery {
            client: self.to.client.clone(),
            partition: known.partition.clone().with_topic_id(known.topic_id),
            count: messages.count(),
            batch: (self.to.client.compressed_for(&known.partition.topic, messages))
                .finish(Some(self.stamp(sequence)), self.to.lease.timestamp_ms()?),
            floor,
            receipt: known.receipt,
            history: History::new(known.receipt_trusted_until),
        };
        self.partition(id).delivery = Some(Arc::new(delivery));
        Ok(())
    }

    fn deliver(&self, id: LaneId, wire: Wire) -> impl Future<Output = Result<Done>> + use<> {
        let delivery = self.partitions[&id].delivery.clone().expect("a batch is kept until Kafka has it");
        let (wires, lease, producer) = (self.to.wires.clone(), self.to.lease, self.to.producer);
        let is_stand_in = self.appender.is_stand_in;
        async move {
            let place = |offset| (Receipt { offset, producer, leader_epoch: None }, offset + delivery.count as u64);
            Ok(match delivery.send(&wires, wire, lease).await? {
                // Kafka has taken it for the repeat of a batch from before the search, whose receipt must have been missing.
                Delivered::Appended(offset, _) if is_stand_in && offset.is_none_or(|it| it < delivery.floor) => {
                    return Err(Error::Unavailable(format!("a stand-in has misjudged {}", delivery.partition)));
                }
                Delivered::Appended(offset, trusted_until) => Done::Written(id, offset.map(place), trusted_until),
                Delivered::NeedsWire => Done::Tripped(id),
            })
        }
    }

    fn stamp(&self, first_sequence: i32) -> Stamp {
        let (producer_id, producer_epoch) = self.to.producer;
        Stamp { producer_id, producer_epoch, first_sequence, is_transactional: false }
    }

    /// Asks for these lanes' topic ids and ends.
    fn locate(&self, ids: Vec<LaneId>) -> impl Future<Output = Result<Vec<(LaneId, u128, u64)>>> + use<> {
        let (kafka, client) = (self.to.kafka.clone(), self.to.client.clone());
        let partitions = Vec::from_iter(ids.iter().map(|id| self.to.partition_of(*id)));
        let outputs = BTreeMap::from_iter(ids.iter().map(|id| (id.0, self.to.outputs[usize::from(id.0)].clone())));
        async move {
            // A topic that has been created again may lack the partitions.
            for (topic, count) in outputs.values() {
                kafka.own_output(topic, *count).await?;
            }
            let mut located = Vec::new();
            for (partition, end) in client.end_offsets(&Vec::from_iter(&partitions)).await? {
                let id = ids[partitions.iter().position(|asked| asked == partition).expect("it was asked about")];
                located.push((id, kafka.own_output(&partition.topic, outputs[&id.0].1).await?, end));
            }
            Ok(located)
        }
    }

    fn do_chores(&mut self) -> Result<()> {
        self.next_chores_at = Instant::now() + BOOKMARK_INTERVAL.min(self.to.lease.length / 4);
        if self.appender.is_stand_in {
            // Even with nothing to write it must give way, since its floors grow old.
            self.to.lease.deadline()?;
        }
        self.patrol();
        self.make_requests(Appender::refresh)
    }

    /// Looks for the last batches of quiet partitions, since no later one would show that they have been lost.
    fn patrol(&mut self) {
        if self.is_patrolling || Instant::now() < self.next_patrol_at {
            return;
        }
        let interval = |id: LaneId| if self.appender.is_using(id) { PATROL_INTERVAL } else { LISTED_IDLE_MAX };
        let due = self
            .partitions
            .iter_mut()
            .filter(|(id, it)| it.receipt.is_some() && it.seen_at.elapsed() >= interval(**id));
        let mut due = Vec::from_iter(due.map(|(_, known)| known));
        if due.is_empty() {
            return;
        }
        due.sort_by_key(|known| known.seen_at);
        due.truncate(PATROL_BATCHES_MAX);
        due.iter_mut().for_each(|known| known.seen_at = Instant::now());
        let (receipts, client) = (receipts_of(due.iter().map(|known| &**known)), self.to.client.clone());
        (self.is_patrolling, self.next_patrol_at) = (true, Instant::now() + PATROL_INTERVAL);
        self.requests.push(Box::pin(async move {
            delivery::doubt_if_lost(receipts.check(&client, None).await)?;
            // The sink has long dropped frames that are so old.
            receipts.check_remote(&client).await?;
            Ok(Done::Patrolled(receipts.dated(&client).await))
        }));
    }

    fn receipts_where(&self, is_wanted: impl Fn(&&OutputPartition) -> bool) -> Receipts {
        receipts_of(self.partitions.values().filter(is_wanted))
    }

    fn write_bookmark(
        &mut self,
        append::Bookmark { count, frontier, listed, wires }: append::Bookmark<LaneId, Wire>,
    ) -> Result<impl Future<Output = Result<Done>> + use<>> {
        let name = |(id, append::Listing { end, floor }): (LaneId, _)| {
            let OutputPartition { ref partition, topic_id, .. } = self.partitions[&id];
            Listing { topic: partition.topic.name.to_string(), topic_id, partition: id.1, end, floor }
        };
        let (listed, receipts) = (listed.into_iter().map(name).collect(), self.receipts_where(|_| true));
        let (generation, producer_id) = (self.to.generation, self.to.producer.0);
        self.set_aside.done.retain(|at| at.frame >= count);
        let set_aside = self.set_aside.clone();
        let mut bookmark =
            Bookmark { generation, producer_id, count, frontier, listed, receipts, wires, set_aside, offset: 0 };
        let (task, stamp) = (self.to.task, self.stamp(self.bookmark_sequence));
        let records = 1 + i32::from(self.appender.is_stand_in);
        let news = self.receipts_where(|known| self.bookmarked_receipts.get(&known.partition) != known.receipt);
        (self.bookmarked_receipts, self.bookmark_sequence) =
            (bookmark.receipts.clone(), self.bookmark_sequence + records);
        let (client, partition, lease) = (self.to.client.clone(), self.to.bookmarks.clone(), self.to.lease);
        let trusted_until = delivery::trust_from_now();
        Ok(async move {
            // This may be the last bookmark for a long time. No partition is in use, so no output waits for the dates.
            let mut dated = Receipts::default();
            if bookmark.listed.is_empty() {
                dated = bookmark.receipts.dated(&client).await;
                bookmark.receipts.update(&dated);
            }
            let mut batch = BatchBuilder::new();
            batch.push(Message::new(Some(&task.0.to_be_bytes()), &bookmark.encode()));
            (1..records).for_each(|_| add_filler(&mut batch, task));
            let batch = batch.finish(Some(stamp), lease.timestamp_ms()?);
            let may_send = || async {
                // Kafka has been away, and may have come back with less. The sink can mend that until this is recorded.
                if trusted_until.has_passed() {
                    delivery::doubt_if_lost(news.check(&client, None).await)?;
                }
                lease.deadline()
            };
            // Bookmarks are never emptied, so their fence needs no wire.
            client.append_once(&partition, &batch, records, None, may_send).await.map(|_| Done::Bookmarked(dated))
        })
    }
}

fn receipts_of<'a>(partitions: impl Iterator<Item = &'a OutputPartition>) -> Receipts {
    partitions.filter_map(|known| Some((known.partition.clone(), known.topic_id, known.receipt?))).collect()
}
