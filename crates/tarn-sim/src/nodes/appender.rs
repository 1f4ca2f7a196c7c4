//! A sink's writer for the output store whose partitions advance alone. It follows the Kafka connector's `append`.

use crate::Moment;
use crate::job::{self, Trail};
use crate::world::partitions::{Batch, Bookmark, Content, Cursor, Listing, Write};
use crate::world::{Call, Cargo, Due, Node, Packet, Reply, World};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tarn_protocol::worker::Event;
use tarn_protocol::{Epoch, Role, Safeguard, Tick};

/// How often, in a thousand, a commit finds the lease ended, and refreshes the bookmark, and how often that then leaves
/// out a partition that is up to date. All are far more often than in life.
const LEASE_END_PERMILLE: u32 = 15;
const BOOKMARK_PERMILLE: u32 = 150;
const UNLIST_PERMILLE: u32 = 300;
const BATCH_MESSAGES_MAX: usize = 4;
/// In place of an order's number, for the wait after which a bookmark is due.
const CHORES: u64 = u64::MAX;

pub(crate) struct Appender {
    me: Node,
    sink: Role,
    pub writer: u64,
    lanes: BTreeMap<u32, Lane>,
    /// How many frames it has been given, and under what frontier.
    given: u64,
    frontier: Tick,
    /// The last bookmark that was sent, how many have been, and whether that one is in flight.
    bookmark: Bookmark,
    bookmarks_sent: u64,
    is_bookmarking: bool,
    /// The count of the last that the store has acknowledged, and whether a later one has been timed.
    pub recorded: u64,
    awaits_chores: bool,
    /// The tripwire for its next batches, and the one that the last acknowledged bookmark names.
    wire: u64,
    recorded_wire: Option<u64>,
    /// The number and the size of each frame that the last bookmark does not count.
    unrecorded: VecDeque<(u64, usize)>,
    /// How many commits and flushes it has been asked for, and whether the last is yet to be answered.
    orders: u64,
    owes_answer: bool,
    is_closing: bool,
    pub has_failed: bool,
}

/// The way into one partition.
#[derive(Default)]
struct Lane {
    status: Status,
    listing: Listing,
    /// The first of them may have been sent, and is in flight unless its wire has been tripped since.
    batches: VecDeque<Batch>,
    is_sent: bool,
    is_in_flight: bool,
    written: u64,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Status {
    #[default]
    Unlisted,
    /// The bookmark that is in flight lists it.
    Listing,
    Listed,
}

impl Appender {
    pub fn new(me: Node, sink: Role, writer: u64, generation: Epoch, mut found: Bookmark) -> Appender {
        let wire = found.wire.take().expect("an open gives a wire");
        if found.generation != generation {
            found = Bookmark { generation, ..Bookmark::default() };
        }
        let lane = |listing: &Listing| Lane { status: Status::Listed, listing: *listing, ..Lane::default() };
        Appender {
            me,
            sink,
            writer,
            lanes: found.listed.iter().map(|(partition, listing)| (*partition, lane(listing))).collect(),
            given: found.count,
            frontier: found.frontier,
            recorded: found.count,
            awaits_chores: false,
            wire,
            recorded_wire: None,
            unrecorded: VecDeque::new(),
            bookmark: found,
            bookmarks_sent: 0,
            is_bookmarking: false,
            orders: 0,
            owes_answer: false,
            is_closing: false,
            has_failed: false,
        }
    }

    /// Takes the last of `count` frames.
    pub fn commit(&mut self, world: &mut World, frames: &[Bytes], count: u64, frontier: Tick) {
        if world.chance(LEASE_END_PERMILLE) {
            world.note(Moment::LeaseEnded, Some(self.sink.task));
            self.has_failed = true;
        }
        self.frontier = self.frontier.max(frontier);
        for (frame, bytes) in (count - frames.len() as u64..).zip(frames) {
            self.unrecorded.push_back((frame, bytes.len()));
            for (message, trail) in job::decode::<Vec<Trail>>(bytes).into_iter().enumerate() {
                self.push(world, Cursor { frame, message }, trail);
            }
        }
        self.flush(world, count, false);
    }

    pub fn flush(&mut self, world: &mut World, count: u64, closes: bool) {
        (self.given, self.is_closing, self.orders, self.owes_answer) = (count, closes, self.orders + 1, true);
        let refreshes = world.chance(BOOKMARK_PERMILLE);
        self.write(world, refreshes);
        if self.has_failed || self.is_done() {
            self.stop_waiting_after(world, Duration::ZERO);
        } else if !closes {
            self.stop_waiting_after(world, world.setup.config.silence / 5);
        }
    }

    /// Takes the store's word that it has a bookmark, or a batch of a partition that now ends at `end`.
    pub fn on_written(&mut self, world: &mut World, partition: Option<u32>, end: usize) -> Option<Event> {
        if let Some(lane) = partition.and_then(|partition| self.lanes.get_mut(&partition)) {
            let batch = lane.batches.pop_front().expect("a batch was in flight");
            (lane.listing, lane.written) = (Listing { end: batch.end, floor: end }, lane.written + 1);
            (lane.is_sent, lane.is_in_flight) = (false, false);
        } else {
            (self.is_bookmarking, self.recorded, self.recorded_wire) = (false, self.bookmark.count, self.bookmark.wire);
            let listing = self.lanes.values_mut().filter(|lane| lane.status == Status::Listing);
            listing.for_each(|lane| lane.status = Status::Listed);
        }
        self.write(world, false);
        if self.is_done() { self.answer(world) } else { None }
    }

    /// Takes the store's word that a partition's batch must go again, and with which wire.
    pub fn on_tripped(&mut self, world: &mut World, partition: u32, lowest: u64) {
        self.lanes.get_mut(&partition).expect("a lane is never removed").is_in_flight = false;
        self.wire = self.wire.max(lowest);
        self.write(world, false);
    }

    pub fn on_failed(&mut self, world: &mut World) -> Option<Event> {
        self.has_failed = true;
        self.answer(world)
    }

    pub fn on_waited(&mut self, world: &mut World, order: u64) -> Option<Event> {
        if order == CHORES {
            self.awaits_chores = false;
            self.write(world, true);
        }
        if order == self.orders { self.answer(world) } else { None }
    }

    fn push(&mut self, world: &mut World, at: Cursor, trail: Trail) {
        let lane = self.lanes.entry(trail[trail.len() - 1].link.key).or_default();
        if at < lane.listing.end && world.keeps(Safeguard::SkipWritten) {
            return world.note(Moment::MessageSkipped, Some(self.sink.task));
        }
        let (end, frontier) = (Cursor { message: at.message + 1, ..at }, self.frontier);
        let (is_sent, room) = (lane.is_sent && lane.batches.len() == 1, world.rng.usize(1..=BATCH_MESSAGES_MAX));
        match lane.batches.back_mut().filter(|last| !is_sent && last.messages.len() < room) {
            Some(last) => {
                last.messages.push(trail);
                (last.end, last.frontier) = (end, frontier);
            }
            None => lane.batches.push_back(Batch { messages: vec![trail], first_frame: at.frame, end, frontier }),
        }
    }

    /// Sends all that may be sent, and a bookmark if one is needed or it `refreshes` that.
    fn write(&mut self, world: &mut World, refreshes: bool) {
        if self.has_failed {
            return;
        }
        let has_wire = self.recorded_wire == Some(self.wire) || !world.keeps(Safeguard::NameWireFirst);
        for (partition, lane) in self.lanes.iter_mut().filter(|(_, lane)| has_wire && !lane.is_in_flight) {
            let may_send = lane.status == Status::Listed || !world.keeps(Safeguard::ListFirst);
            if let Some(batch) = lane.batches.front().filter(|_| may_send) {
                let content = Content::Batch { partition: *partition, batch: batch.clone(), wire: self.wire };
                world.call(
                    self.me,
                    Call::Write(Write { sink: self.sink, writer: self.writer, sequence: lane.written, content }),
                );
                (lane.is_sent, lane.is_in_flight) = (true, true);
            }
        }
        let is_awaited =
            self.lanes.values().any(|it| (it.status == Status::Unlisted || !has_wire) && !it.batches.is_empty());
        if !self.is_bookmarking && (refreshes || is_awaited || self.is_closing || self.holds_up_its_sink(world)) {
            self.write_bookmark(world);
        }
        if self.bookmark.count < self.confirmed() && !std::mem::replace(&mut self.awaits_chores, true) {
            self.wake_after(world, world.setup.config.silence, CHORES);
        }
    }

    fn write_bookmark(&mut self, world: &mut World) {
        let (count, mut listed) = (self.confirmed(), BTreeMap::new());
        self.unrecorded.retain(|(frame, _)| *frame >= count);
        for (partition, lane) in &mut self.lanes {
            let is_settled = lane.batches.is_empty() && lane.listing.end.frames_begun() <= count;
            if is_settled && (lane.status == Status::Unlisted || self.is_closing || world.chance(UNLIST_PERMILLE)) {
                lane.status = Status::Unlisted;
                continue;
            }
            if lane.status == Status::Unlisted {
                (lane.status, lane.listing.floor) = (Status::Listing, world.partition_end(self.sink, *partition));
            }
            listed.insert(*partition, lane.listing);
        }
        let wire = (!listed.is_empty()).then_some(self.wire);
        let bookmark = Bookmark { generation: self.bookmark.generation, count, frontier: self.frontier, listed, wire };
        if bookmark != self.bookmark {
            let (sequence, content) = (self.bookmarks_sent, Content::Bookmark(bookmark.clone()));
            world.call(self.me, Call::Write(Write { sink: self.sink, writer: self.writer, sequence, content }));
            (self.bookmark, self.bookmarks_sent, self.is_bookmarking) = (bookmark, sequence + 1, true);
        }
    }

    /// Whether a bookmark would let the sink drop half of what it may hold.
    fn holds_up_its_sink(&self, world: &World) -> bool {
        let confirmed = self.confirmed();
        let written = self.unrecorded.iter().take_while(|(frame, _)| *frame < confirmed);
        written.map(|(_, size_bytes)| size_bytes).sum::<usize>() >= world.setup.config.limits.unconsumed_bytes / 2
    }

    /// How many frames every partition has.
    fn confirmed(&self) -> u64 {
        self.lanes.values().filter_map(|lane| lane.batches.front()).map(|it| it.first_frame).fold(self.given, u64::min)
    }

    fn is_done(&self) -> bool {
        let is_closed = !self.is_bookmarking && self.bookmark.listed.is_empty();
        self.confirmed() == self.given && (is_closed || !self.is_closing)
    }

    fn stop_waiting_after(&self, world: &mut World, delay: Duration) {
        self.wake_after(world, delay, self.orders);
    }

    fn wake_after(&self, world: &mut World, delay: Duration, order: u64) {
        let cargo = Cargo::Reply(Reply::Waited { sink: self.sink, writer: self.writer, order });
        world.schedule(delay, Due::Arrival(Packet { from: self.me, to: self.me, cargo }));
    }

    fn answer(&mut self, world: &mut World) -> Option<Event> {
        if !std::mem::take(&mut self.owes_answer) {
            return None;
        }
        if self.has_failed {
            return Some(Event::CommitFailed(self.sink));
        }
        if self.confirmed() < self.given {
            world.note(Moment::CommitPartial, Some(self.sink.task));
        }
        Some(Event::Committed(self.sink, self.confirmed()))
    }
}
