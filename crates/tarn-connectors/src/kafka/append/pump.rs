//! The task that does a sink's writing: it sorts messages into lanes, sends their batches, and keeps the bookmark.
//!
//! Each lane advances alone, so a partition that waits for a failed broker holds up no other.

use super::bookmark::{Bookmark, Cursor};
use super::delivery::{self, Delivered, Delivery, History};
use super::lane::{Lane, Status};
use super::wires::Wire;
use super::writer::{Destination, Order, Report};
use crate::kafka::client::Deadline;
use crate::kafka::receipts::{PATROL_BATCHES_MAX, PATROL_INTERVAL, Receipt, Receipts};
use crate::kafka::records::{BatchBuilder, Stamp};
use crate::{Error, Message, Result, Written, partition_of};
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;
use tarn_protocol::Tick;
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

/// An output stream's number, and a partition's.
type LaneId = (u16, u32);

/// The end of a request to Kafka.
enum Done {
    /// With the batch's receipt and the offset after it, if Kafka said, and until when that receipt is trusted.
    Written(LaneId, Option<(Receipt, u64)>, Deadline),
    /// The wire that the lane's batch bore has been tripped.
    Tripped(LaneId, Wire),
    /// The lowest wire that has not.
    Rewired(Wire),
    /// Each lane's topic id and end, for lanes that are to be listed.
    Located(Vec<(LaneId, u128, u64)>),
    Refloored(Vec<(LaneId, u128, u64)>),
    Bookmarked,
    Patrolled,
}

pub(super) struct Pump {
    to: Destination,
    lanes: BTreeMap<LaneId, Lane>,
    requests: FuturesUnordered<BoxFuture<'static, Result<Done>>>,
    /// How many frames it has been given, under what frontier, and how many orders that took.
    given: u64,
    frontier: Tick,
    orders: u64,
    /// The lanes that the last order waits for, which leaves out those that were already slow.
    awaited: Vec<LaneId>,
    is_closing: bool,
    /// The last bookmark that was sent, and whether Kafka has yet to acknowledge it.
    bookmark: Bookmark,
    is_bookmarking: bool,
    bookmark_sequence: i32,
    /// The count and the highest wire of the last bookmark that it has acknowledged.
    recorded: watch::Sender<u64>,
    recorded_wire: Option<Wire>,
    /// Whether the wire for the next batches has been tripped, and Kafka is being asked for another.
    is_rewiring: bool,
    /// The count and the size of each order that the last bookmark does not cover.
    unrecorded: VecDeque<(u64, usize)>,
    is_reflooring: bool,
    is_patrolling: bool,
    next_patrol_at: Instant,
    next_chores_at: Instant,
    spread: (u32, u16),
}

impl Pump {
    pub fn new(to: Destination, mut found: Bookmark) -> Pump {
        if found.generation != to.generation {
            let (generation, producer_id, receipts) = (to.generation, to.producer.0, found.receipts);
            found = Bookmark { generation, producer_id, receipts, ..Bookmark::default() };
        }
        // The next open would look for the batches of the producer that the bookmark names.
        let status = if found.producer_id == to.producer.0 { Status::Listed } else { Status::Located };
        let place = |topic: &str, index: u32| {
            let stream = to.outputs.iter().position(|(output, _)| output.name.as_str() == topic)?;
            Some(((stream as u16, index), Lane::new(to.outputs[stream].0.partition(index), to.receipts_trusted_until)))
        };
        let mut lanes = BTreeMap::new();
        for (partition, topic_id, receipt) in found.receipts.iter() {
            if let Some((id, mut lane)) = place(partition.topic.name.as_str(), partition.index as u32) {
                (lane.topic_id, lane.receipt) = (topic_id, Some(receipt));
                lanes.insert(id, lane);
            }
        }
        for listing in &found.listed {
            if let Some((id, lane)) = place(&listing.topic, listing.partition) {
                lanes.entry(id).or_insert(lane).take_listing(listing, status);
            }
        }
        Pump {
            lanes,
            requests: FuturesUnordered::new(),
            given: found.count,
            frontier: found.frontier,
            orders: 0,
            awaited: Vec::new(),
            is_closing: false,
            recorded: watch::Sender::new(found.count),
            recorded_wire: None,
            is_rewiring: false,
            unrecorded: VecDeque::new(),
            bookmark: Bookmark { producer_id: to.producer.0, ..found },
            is_bookmarking: false,
            bookmark_sequence: 0,
            is_reflooring: false,
            is_patrolling: false,
            next_patrol_at: Instant::now(),
            next_chores_at: Instant::now(),
            spread: (0, 0),
            to,
        }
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
            if reports.send(outcome.map(|()| self.report())).is_err() || reports.borrow().is_err() {
                return;
            }
        }
    }

    fn report(&self) -> Report {
        let is_written = |id: &LaneId| self.lanes[id].first_unwritten().is_none();
        let is_closed = !self.is_bookmarking && self.bookmark.listed.is_empty();
        let is_done = self.awaited.iter().all(is_written) && (is_closed || !self.is_closing);
        Report { orders: self.orders, is_done, confirmed: self.confirmed(), spread: self.spread }
    }

    fn confirmed(&self) -> u64 {
        self.lanes.values().filter_map(Lane::first_unwritten).fold(self.given, u64::min)
    }

    async fn take(&mut self, Order { frames, count, frontier, closes, lease }: Order) -> Result<()> {
        self.to.lease = lease;
        self.to.wire = self.to.wire.max(Wire::first_at(lease.now_ms()));
        let slow = self.lanes_with(|lane| lane.first_unwritten().is_some());
        self.frontier = self.frontier.max(frontier);
        for (number, frame) in (count.saturating_sub(frames.len() as u64)..).zip(&frames) {
            self.sort(number, frame)?;
            // A commit after an outage may be tens of megabytes.
            tokio::task::consume_budget().await;
        }
        let size_bytes = frames.iter().map(|frame| frame.len() + FRAME_OVERHEAD_BYTES).sum();
        self.unrecorded.extend((size_bytes > 0).then_some((count, size_bytes)));
        (self.given, self.orders, self.is_closing) = (count, self.orders + 1, closes);

        let busy = self.lanes_with(|lane| lane.first_unwritten().is_some());
        for same in busy.chunk_by(|a, b| a.0 == b.0) {
            self.spread = self.spread.max((same.len() as u32, same[0].0));
        }
        let has_prompt = busy.iter().any(|id| !slow.contains(id));
        self.awaited = busy.iter().copied().filter(|id| !has_prompt || !slow.contains(id)).collect();
        let unlisted = Vec::from_iter(busy.iter().copied().filter(|id| self.lanes[id].status == Status::Unlisted));
        if !unlisted.is_empty() {
            unlisted.iter().for_each(|id| self.lane(*id).status = Status::Locating);
            let locating = self.locate(unlisted);
            self.requests.push(Box::pin(async { locating.await.map(Done::Located) }));
        }
        busy.into_iter().try_for_each(|id| self.send(id))?;
        self.write_bookmark_if_awaited()
    }

    fn sort(&mut self, number: u64, mut frame: &[u8]) -> Result<()> {
        let malformed = || Error::Fatal(format!("task {} made a malformed frame of output", self.to.task));
        let (mut at, batch_bytes_max) = (Cursor { frame: number, message: 0 }, self.to.client.batch_bytes_max());
        while !frame.is_empty() {
            let Written { stream, message } = Written::take(&mut frame).ok_or_else(malformed)?;
            // A partition forgets a producer by its batches' timestamps. A job that sets them is refused at the start.
            if message.timestamp_ms.is_some() {
                return Err(Error::Fatal("output with timestamps needs --kafka-option sink=transactional".into()));
            }
            let (topic, count) = self.to.outputs.get(usize::from(stream)).ok_or_else(malformed)?;
            let index = message.key.map_or(self.to.task.0 % count, |key| partition_of(key, *count));
            let new = || Lane::new(topic.partition(index), self.to.receipts_trusted_until);
            let lane = self.lanes.entry((stream, index)).or_insert_with(new);
            lane.push(at, self.frontier, message, batch_bytes_max);
            at.message += 1;
        }
        Ok(())
    }

    fn lane(&mut self, id: LaneId) -> &mut Lane {
        self.lanes.get_mut(&id).expect("a lane is never removed")
    }

    /// Takes all the answers that have come, since what follows each time looks at every lane.
    fn take_answers(&mut self, first: Result<Done>) -> Result<()> {
        self.on_done(first?)?;
        while let Some(Some(done)) = self.requests.next().now_or_never() {
            self.on_done(done?)?;
        }
        self.write_bookmark_if_awaited()
    }

    fn on_done(&mut self, done: Done) -> Result<()> {
        match done {
            Done::Written(id, placed, trusted_until) => {
                self.lane(id).on_acknowledged(placed, trusted_until);
                self.send(id)?;
            }
            Done::Tripped(id, wire) => {
                self.lane(id).wire = None;
                if wire == self.to.wire && !std::mem::replace(&mut self.is_rewiring, true) {
                    let wires = self.to.wires.clone();
                    self.requests
                        .push(Box::pin(async move { wires.lowest_from(wire.next()).await.map(Done::Rewired) }));
                }
                self.send(id)?;
            }
            Done::Rewired(wire) => (self.to.wire, self.is_rewiring) = (self.to.wire.max(wire), false),
            Done::Located(ends) => ends.into_iter().for_each(|(id, topic_id, end)| self.lane(id).locate(topic_id, end)),
            Done::Refloored(ends) => {
                self.is_reflooring = false;
                for (id, topic_id, end) in ends {
                    let lane = self.lane(id);
                    if lane.topic_id == topic_id {
                        // The answer may only be old. The next open finds out, by where its marker lands.
                        if lane.floor_at.elapsed() >= FLOOR_AGE_MAX && end < lane.listing().floor {
                            return Err(Error::Unavailable(format!("{} seems to have been cut back", lane.partition)));
                        }
                        lane.raise_floor(end);
                    }
                }
            }
            Done::Patrolled => self.is_patrolling = false,
            Done::Bookmarked => {
                (self.is_bookmarking, self.recorded_wire) = (false, self.bookmark.wires.last().copied());
                self.recorded.send_replace(self.bookmark.count);
                for id in self.lanes_with(|lane| lane.status == Status::Listing) {
                    self.lane(id).status = Status::Listed;
                }
                self.send_all()?;
            }
        }
        Ok(())
    }

    fn lanes_with(&self, is_wanted: impl Fn(&Lane) -> bool) -> Vec<LaneId> {
        self.lanes.iter().filter(|(_, lane)| is_wanted(lane)).map(|(id, _)| *id).collect()
    }

    fn send_all(&mut self) -> Result<()> {
        self.lanes_with(|lane| lane.first_unwritten().is_some()).into_iter().try_for_each(|id| self.send(id))
    }

    /// Sends the lane's next batch, or the one in flight again if that has been waiting for a wire.
    fn send(&mut self, id: LaneId) -> Result<()> {
        let (wire, lease, producer) = (self.to.wire, self.to.lease, self.to.producer);
        if self.is_rewiring || self.recorded_wire != Some(wire) || self.lanes[&id].wire.is_some() {
            return Ok(());
        }
        if let Some((batch, sequence)) = self.lane(id).take_batch() {
            let lane = &self.lanes[&id];
            let delivery = Delivery {
                client: self.to.client.clone(),
                partition: lane.partition.clone().with_topic_id(lane.topic_id),
                count: batch.count(),
                batch: self.finish(self.to.client.compressed_for(&lane.partition.topic, batch), sequence)?,
                floor: lane.floor,
                receipt: lane.receipt,
                history: History::new(lane.receipt_trusted_until),
            };
            self.lane(id).delivery = Some(Arc::new(delivery));
        }
        let Some(delivery) = self.lane(id).delivery.clone() else { return Ok(()) };
        self.lane(id).wire = Some(wire);
        let wires = self.to.wires.clone();
        self.requests.push(Box::pin(async move {
            let place = |offset| (Receipt { offset, producer }, offset + delivery.count as u64);
            Ok(match delivery.send(&wires, wire, lease).await? {
                Delivered::Appended(offset, trusted_until) => Done::Written(id, offset.map(place), trusted_until),
                Delivered::NeedsWire => Done::Tripped(id, wire),
            })
        }));
        Ok(())
    }

    fn finish(&self, batch: BatchBuilder, first_sequence: i32) -> Result<Bytes> {
        let (producer_id, producer_epoch) = self.to.producer;
        let stamp = Stamp { producer_id, producer_epoch, first_sequence, is_transactional: false };
        Ok(batch.finish(Some(stamp), self.to.lease.timestamp_ms()?))
    }

    /// Asks for these lanes' topic ids and ends.
    fn locate(&self, ids: Vec<LaneId>) -> impl Future<Output = Result<Vec<(LaneId, u128, u64)>>> + use<> {
        let client = self.to.client.clone();
        let partitions = Vec::from_iter(ids.iter().map(|id| self.lanes[id].partition.clone()));
        async move {
            let mut located = Vec::new();
            for (partition, end) in client.end_offsets(&Vec::from_iter(&partitions)).await? {
                let id = ids[partitions.iter().position(|asked| asked == partition).expect("it was asked about")];
                located.push((id, client.topic_id(&partition.topic).await?.as_u128(), end));
            }
            Ok(located)
        }
    }

    /// Keeps the bookmark fresh, so that an open has little to search, and none of it old enough for retention.
    fn do_chores(&mut self) -> Result<()> {
        self.next_chores_at = Instant::now() + BOOKMARK_INTERVAL.min(self.to.lease.length / 4);
        let stale = self.lanes_with(|lane| lane.status == Status::Listed && lane.floor_at.elapsed() >= FLOOR_AGE_MAX);
        if !stale.is_empty() && !std::mem::replace(&mut self.is_reflooring, true) {
            // An old floor is still a right one.
            let locating = timeout(FLOOR_AGE_MAX, self.locate(stale));
            let ends = async { locating.await.ok().and_then(Result::ok).unwrap_or_default() };
            self.requests.push(Box::pin(async { Ok(Done::Refloored(ends.await)) }));
        }
        self.patrol();
        self.write_bookmark()
    }

    /// Looks for the last batches of quiet partitions, since no later one would show that they have been lost.
    fn patrol(&mut self) {
        if self.is_patrolling || Instant::now() < self.next_patrol_at {
            return;
        }
        let interval = |lane: &Lane| if lane.status == Status::Unlisted { LISTED_IDLE_MAX } else { PATROL_INTERVAL };
        let mut due = self.lanes_with(|lane| lane.receipt.is_some() && lane.seen_at.elapsed() >= interval(lane));
        if due.is_empty() {
            return;
        }
        due.sort_by_key(|id| self.lanes[id].seen_at);
        due.truncate(PATROL_BATCHES_MAX);
        due.iter().for_each(|id| self.lane(*id).seen_at = Instant::now());
        let (receipts, client) = (self.receipts(due), self.to.client.clone());
        (self.is_patrolling, self.next_patrol_at) = (true, Instant::now() + PATROL_INTERVAL);
        self.requests.push(Box::pin(async move {
            delivery::doubt_if_lost(receipts.check(&client, None).await)?;
            // The sink has long dropped frames that are so old.
            receipts.check_remote(&client).await.map(|()| Done::Patrolled)
        }));
    }

    fn receipts(&self, ids: Vec<LaneId>) -> Receipts {
        let lanes = ids.iter().map(|id| &self.lanes[id]);
        lanes.filter_map(|lane| Some((lane.partition.clone(), lane.topic_id, lane.receipt?))).collect()
    }

    /// Whether a batch is waiting for a bookmark to name its wire.
    fn lacks_wire(&self) -> bool {
        let is_waiting = |lane: &Lane| lane.status == Status::Listed && lane.first_unwritten().is_some();
        self.recorded_wire != Some(self.to.wire) && self.lanes.values().any(is_waiting)
    }

    fn write_bookmark_if_awaited(&mut self) -> Result<()> {
        let is_awaited = self.is_closing || self.lanes.values().any(|lane| lane.status == Status::Located);
        let confirmed = self.confirmed();
        let written = self.unrecorded.iter().take_while(|(count, _)| *count <= confirmed);
        let is_due =
            written.map(|(_, size_bytes)| size_bytes).sum::<usize>() >= UNRECORDED_BYTES_MAX || self.lacks_wire();
        if is_awaited || is_due { self.write_bookmark() } else { Ok(()) }
    }

    fn write_bookmark(&mut self) -> Result<()> {
        if self.is_bookmarking {
            return Ok(());
        }
        // A writer whose lease has ended cannot keep the floors fresh for much longer.
        let (count, lists_none) = (self.confirmed(), self.is_closing || self.to.lease.has_expired());
        let (mut listed, mut lists_more) = (Vec::new(), false);
        for lane in self.lanes.values_mut().filter(|lane| !matches!(lane.status, Status::Unlisted | Status::Locating)) {
            let is_settled = lane.first_unwritten().is_none() && lane.frames_begun() <= count;
            if is_settled && (lists_none || lane.written_at.elapsed() >= LISTED_IDLE_MAX) {
                lane.status = Status::Unlisted;
                continue;
            }
            if lane.status == Status::Located {
                (lane.status, lists_more) = (Status::Listing, true);
            }
            listed.push(lane.listing());
        }
        let receipts = self.receipts(self.lanes_with(|_| true));
        // A sink that lists nothing has nothing in flight, so its successor has nothing to trip.
        let borne = self.lanes.values().filter_map(|lane| lane.wire);
        let wires = Vec::from_iter(BTreeSet::from_iter(borne.chain((!listed.is_empty()).then_some(self.to.wire))));
        let bookmark = Bookmark { count, frontier: self.frontier, listed, receipts, wires, ..self.bookmark };
        if bookmark == self.bookmark && !lists_more {
            return Ok(());
        }
        let mut batch = BatchBuilder::new();
        batch.push(Message::new(Some(&self.to.task.0.to_be_bytes()), &bookmark.encode()));
        let batch = self.finish(batch, self.bookmark_sequence)?;
        let is_new = |id: &LaneId| self.bookmark.receipts.get(&self.lanes[id].partition) != self.lanes[id].receipt;
        let news = self.receipts(self.lanes.keys().copied().filter(is_new).collect());
        let (client, partition, lease) = (self.to.client.clone(), self.to.bookmarks.clone(), self.to.lease);
        let trusted_until = delivery::trust_from_now();
        self.requests.push(Box::pin(async move {
            let may_send = || async {
                // Kafka has been away, and may have come back with less. The sink can mend that until this is recorded.
                if trusted_until.has_passed() {
                    delivery::doubt_if_lost(news.check(&client, None).await)?;
                }
                lease.deadline()
            };
            // Bookmarks are never emptied, so their fence needs no wire.
            client.append_once(&partition, &batch, 1, None, may_send).await.map(|_| Done::Bookmarked)
        }));
        self.unrecorded.retain(|(end, _)| *end > count);
        (self.bookmark, self.is_bookmarking, self.bookmark_sequence) = (bookmark, true, self.bookmark_sequence + 1);
        Ok(())
    }
}
