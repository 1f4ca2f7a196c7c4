//! A sink's writer for the output store whose partitions advance alone. It drives the machine that the Kafka connector does.

use crate::Moment;
use crate::job::{self, Trail};
use crate::world::partitions::{Answer, Batch, Content, Found, Inherited, STAND_IN_RECORDS, Write};
use crate::world::{Call, Cargo, Due, Node, Packet, Reply, World};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;
use tarn_protocol::append::{self, Cursor, Policy, Request};
use tarn_protocol::worker::{Commit, Event};
use tarn_protocol::{Epoch, Role, Tick};

/// How often, in a thousand, a commit finds the lease ended, and refreshes the bookmark. Both are far more often than in life.
const LEASE_END_PERMILLE: u32 = 15;
const REFRESH_PERMILLE: u32 = 150;
const BATCH_MESSAGES_MAX: usize = 4;
/// In place of an order's number, for the wait after which a bookmark is due.
const CHORES: u64 = u64::MAX;

pub(crate) struct Appender {
    me: Node,
    sink: Role,
    pub writer: u64,
    generation: Epoch,
    pub machine: append::Appender<u32, u64, Vec<Trail>>,
    next: Inherited,
    /// Each partition's last batch, with its sequence numbers.
    batches: BTreeMap<u32, (Range<u64>, Batch)>,
    /// Whether a refresh has been timed.
    awaits_chores: bool,
    /// How many commits and flushes it has been asked for, and whether the last is yet to be answered.
    orders: u64,
    owes_answer: bool,
    given: u64,
    pub has_failed: bool,
}

impl Appender {
    pub fn new(world: &World, me: Node, sink: Role, found: Found) -> Appender {
        let (Found { writer, generation, bookmark: (stored_in, bookmark), wire, inherited, .. }, config) =
            (found, &world.setup.config);
        let bookmark = if stored_in == generation { bookmark } else { Default::default() };
        // Writers differ, so that some raise floors and drop partitions at every chance, and others seldom.
        let ages = [Duration::ZERO, config.silence / 8, config.silence * 2];
        let policy = Policy {
            unrecorded_bytes: config.limits.unconsumed_bytes / 2,
            floor_age: ages[writer as usize % 2],
            listed_idle: ages[(writer ^ world.setup.seed) as usize % 3],
            without: config.without,
        };
        let given = bookmark.count;
        let mut machine = append::Appender::new(world.now, policy, bookmark, wire, writer.is_multiple_of(5));
        machine.is_stand_in = inherited.is_some();
        machine.may_be_stood_in_for = !world.setup.topology.settles(sink.task);
        Appender {
            me,
            sink,
            writer,
            generation,
            given,
            machine,
            next: inherited.unwrap_or(Inherited { epoch: writer, bookmarks: 0, partitions: BTreeMap::new() }),
            batches: BTreeMap::new(),
            awaits_chores: false,
            orders: 0,
            owes_answer: false,
            has_failed: false,
        }
    }

    /// Takes the last of `count` frames.
    pub fn commit(&mut self, world: &mut World, Commit { frames, count, frontier, settles }: Commit) {
        if world.chance(LEASE_END_PERMILLE) {
            world.note(Moment::LeaseEnded, Some(self.sink.task));
            self.has_failed = true;
        }
        self.machine.has_expired |= world.chance(LEASE_END_PERMILLE);
        // In life a writer goes on to a higher wire each hour, whatever it has in flight.
        let least_wire = world.lowest_wire() + u64::from(world.chance(LEASE_END_PERMILLE));
        self.machine.begin_order(frontier, if world.chance(REFRESH_PERMILLE) { least_wire } else { 0 });
        self.machine.settle(settles);
        for (frame, bytes) in (count - frames.len() as u64..).zip(&frames) {
            for (message, trail) in (0..).zip(job::decode::<Vec<Trail>>(bytes)) {
                let (partition, room) = (trail[trail.len() - 1].link.key, world.rng.usize(1..=BATCH_MESSAGES_MAX));
                match self.machine.batch_for(partition, Cursor { frame, message }, |batch| batch.len() < room) {
                    Some(batch) => batch.push(trail),
                    None => world.note(Moment::MessageSkipped, Some(self.sink.task)),
                }
            }
        }
        self.end_order(world, count, frames.iter().map(Bytes::len).sum(), false);
    }

    pub fn flush(&mut self, world: &mut World, count: u64, closes: bool) {
        self.machine.begin_order(Tick::ZERO, 0);
        self.has_failed |= closes && self.machine.is_stand_in;
        self.end_order(world, count, 0, closes && !self.machine.is_stand_in);
    }

    fn end_order(&mut self, world: &mut World, count: u64, size_bytes: usize, closes: bool) {
        (self.given, self.orders, self.owes_answer) = (count, self.orders + 1, true);
        self.machine.end_order(count, size_bytes, closes);
        if world.chance(REFRESH_PERMILLE) {
            self.machine.refresh(world.now);
        }
        self.make_calls(world);
        if self.has_failed || self.machine.is_done() {
            self.wake_after(world, Duration::ZERO, self.orders);
        } else if !closes {
            self.wake_after(world, world.setup.config.silence / 5, self.orders);
        }
    }

    /// Takes the store's answer to one of its calls.
    pub fn on_answer(&mut self, world: &mut World, answer: Answer) -> Option<Event> {
        let (machine, now) = (&mut self.machine, world.now);
        match answer {
            Answer::Written { partition, end } => machine.on_written(now, partition, Some(end)),
            Answer::Tripped { partition } => machine.on_tripped(partition),
            Answer::LowestWire(wire) => machine.on_rewired(wire),
            Answer::Located(ends) => {
                ends.into_iter().for_each(|(partition, end)| machine.on_located(now, partition, end))
            }
            Answer::Refloored(ends) => self.has_failed |= machine.on_refloored(now, ends).is_err(),
            Answer::Bookmarked => machine.on_bookmarked(),
            Answer::Failed => self.has_failed = true,
        }
        self.make_calls(world);
        if self.has_failed || self.machine.is_done() { self.answer(world) } else { None }
    }

    pub fn on_waited(&mut self, world: &mut World, order: u64) -> Option<Event> {
        if order == CHORES {
            self.awaits_chores = false;
            self.machine.refresh(world.now);
            self.make_calls(world);
        }
        if order == self.orders { self.answer(world) } else { None }
    }

    fn make_calls(&mut self, world: &mut World) {
        if self.has_failed {
            return;
        }
        self.machine.poll(world.now);
        while let Some(request) = self.machine.next_request() {
            let ((sequences, content), sink, writer) = (self.number(request), self.sink, self.writer);
            let write = Write { sink, writer, epoch: self.next.epoch, sequences, content, stall: None };
            world.call(self.me, Call::Write(write));
        }
        if self.machine.recorded() < self.machine.confirmed() && !std::mem::replace(&mut self.awaits_chores, true) {
            self.wake_after(world, world.setup.config.silence, CHORES);
        }
    }

    /// Gives a request as the store takes it, with the sequence numbers by which the store knows a repeat.
    fn number(&mut self, request: Request<u32, u64, Vec<Trail>>) -> (Range<u64>, Content) {
        let take = |next: &mut u64, count| std::mem::replace(next, *next + count)..*next;
        match request {
            Request::Append { partition, batch, wire, .. } => {
                let next = self.next.partitions.entry(partition).or_default();
                self.batches.extend(batch.map(|batch| (partition, (take(next, batch.messages.len() as u64), batch))));
                let (sequences, batch) = self.batches[&partition].clone();
                (sequences, Content::Batch { partition, batch, wire })
            }
            Request::Bookmark(bookmark) => {
                let records = if self.machine.is_stand_in { STAND_IN_RECORDS } else { 1 };
                (take(&mut self.next.bookmarks, records), Content::Bookmark(self.generation, bookmark))
            }
            Request::Locate(partitions) => (0..0, Content::Locate(partitions)),
            Request::Refloor(partitions) => (0..0, Content::Refloor(partitions)),
            Request::Rewire(_) => (0..0, Content::FindWire),
        }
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
        if self.machine.confirmed() < self.given {
            world.note(Moment::CommitPartial, Some(self.sink.task));
        }
        Some(Event::Committed(self.sink, self.machine.confirmed(), self.machine.settled()))
    }
}
