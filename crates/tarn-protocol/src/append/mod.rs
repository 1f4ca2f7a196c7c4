//! Rule 4 for a store without transactions: which batch an open sink may send, and what its bookmark must say first.
//!
//! Each partition has a lane that advances alone, so one that waits for a failed broker holds up no other. The next open
//! fences only the partitions that the last bookmark lists, trips only the wires that it names, and searches only above
//! its floors. So the [`Appender`] sends a batch only once the store has a bookmark that covers it in all three ways.
//!
//! The Kafka connector and the simulator drive the same machine. After each call they carry out its [requests](Request).

mod bookmark;
mod lane;

pub use bookmark::{Bookmark, Cursor, Listing};
pub use lane::Batch;

use crate::{Safeguard, Tick, Time};
use lane::{Lane, Status};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// What an [`Appender`] asks of the store.
pub enum Request<P, W, M> {
    /// Ask where these partitions end. Ends in [`Appender::on_located`] for each.
    Locate(Vec<P>),
    /// The same, but it ends in [`Appender::on_refloored`], with no ends if the store is slow.
    Refloor(Vec<P>),
    /// Append a batch once. Ends in [`Appender::on_written`], or in [`Appender::on_tripped`] if no attempt can land any more.
    Append {
        /// Where.
        partition: P,
        /// `None` for the partition's last batch again.
        batch: Option<Batch<M>>,
        /// The batch cannot land below this offset.
        floor: u64,
        /// The tripwire that it must bear.
        wire: W,
    },
    /// Find the lowest wire above this one that is not tripped. Ends in [`Appender::on_rewired`].
    Rewire(W),
    /// Store this, behind the fence. Ends in [`Appender::on_bookmarked`].
    Bookmark(Bookmark<P, W>),
}

/// When a bookmark is worth writing. Safety depends on none of it.
#[derive(Clone, Copy)]
pub struct Policy {
    /// The sink keeps its frames until a bookmark counts them, so one is due once it could count this much.
    pub unrecorded_bytes: usize,
    /// A quiet partition's floor is raised this often, so that an open has little to search.
    pub floor_age: Duration,
    /// A partition that is not written for this long leaves the bookmark, so that an idle sink writes nothing.
    pub listed_idle: Duration,
    /// See [`Config::without`](crate::Config::without).
    pub without: Option<Safeguard>,
}

/// The writer of one open sink. `P` names a partition, `W` a tripwire, and `M` gathers a batch's messages.
pub struct Appender<P, W, M> {
    policy: Policy,
    lanes: BTreeMap<P, Lane<W, M>>,
    requests: VecDeque<Request<P, W, M>>,
    /// How many frames it has been given, and under what frontier.
    given: u64,
    frontier: Tick,
    /// The highest tick that it has been asked to settle, and the highest that a write has settled since (rule 14).
    settling: Tick,
    settled: Tick,
    /// Whether no batch will soon settle that, so that a bookmark must. And what the last bookmark that was sent settles.
    settles_by_bookmark: bool,
    bookmark_settles: Tick,
    /// The lanes that were still busy when the last order began, and those that the order waits for.
    slow: Vec<P>,
    awaited: Vec<P>,
    is_closing: bool,
    /// Whether it may soon write no more, and so cannot keep any floor fresh.
    pub has_expired: bool,
    /// Whether it is a *stand-in*, which writes in its predecessor's epoch and has put no marker in any partition. A batch of
    /// the predecessor's may then land above a floor until its own next one has, so no floor is raised and no partition dropped.
    pub is_stand_in: bool,
    /// Whether a stand-in may follow it. The store may then take that one's batch for its own, under another frontier. So
    /// only its bookmarks settle ticks, since no stand-in's can pass for one of those.
    pub may_be_stood_in_for: bool,
    /// The last bookmark that was sent, and whether the store has yet to acknowledge it.
    bookmark: Bookmark<P, W>,
    is_bookmarking: bool,
    /// Whether the next bookmark must be written even if it says the same, because the driver stores news beside it.
    pub has_news: bool,
    /// The count and the highest wire of the last bookmark that the store has acknowledged.
    recorded: u64,
    recorded_wire: Option<W>,
    /// The wire for the next batches, and whether that has been tripped and the store is being asked for another.
    wire: W,
    is_rewiring: bool,
    /// The count and the size of each order that the last bookmark does not cover.
    unrecorded: VecDeque<(u64, usize)>,
    is_reflooring: bool,
}

impl<P: Copy + Ord, W: Copy + Ord, M: Default> Appender<P, W, M> {
    /// Goes on from what an open has `found`. It `relists` the partitions first if the stored bookmark would not lead the
    /// next open to its batches.
    pub fn new(now: Time, policy: Policy, found: Bookmark<P, W>, wire: W, relists: bool) -> Self {
        let status = if relists { Status::Located } else { Status::Listed };
        Appender {
            policy,
            lanes: found.listed.iter().map(|(id, listing)| (*id, Lane::new(now, status, *listing))).collect(),
            requests: VecDeque::new(),
            given: found.count,
            frontier: found.frontier,
            settling: Tick::ZERO,
            settled: Tick::ZERO,
            settles_by_bookmark: false,
            bookmark_settles: Tick::ZERO,
            slow: Vec::new(),
            awaited: Vec::new(),
            is_closing: false,
            has_expired: false,
            is_stand_in: false,
            may_be_stood_in_for: false,
            recorded: found.count,
            recorded_wire: None,
            bookmark: found,
            is_bookmarking: false,
            has_news: false,
            wire,
            is_rewiring: false,
            unrecorded: VecDeque::new(),
            is_reflooring: false,
        }
    }

    /// The next thing for the driver to begin.
    pub fn next_request(&mut self) -> Option<Request<P, W, M>> {
        self.requests.pop_front()
    }

    /// How many frames every partition has.
    pub fn confirmed(&self) -> u64 {
        self.lanes.values().filter_map(Lane::first_unwritten).fold(self.given, u64::min)
    }

    /// How many frames the next open will know to have been written.
    pub fn recorded(&self) -> u64 {
        self.recorded
    }

    /// See [`Event::Committed`](crate::worker::Event::Committed).
    pub fn settled(&self) -> Tick {
        self.settled
    }

    /// Whether the last order has been carried out in all but slow partitions.
    pub fn is_done(&self) -> bool {
        let is_closed = !self.is_bookmarking && self.bookmark.listed.is_empty();
        let is_written = !self.awaited.iter().any(|id| self.lanes[id].is_busy());
        is_written && self.settled == self.settling && (is_closed || !self.is_closing)
    }

    /// Whether this partition is in the bookmark, or on its way there.
    pub fn is_using(&self, partition: P) -> bool {
        self.lanes.get(&partition).is_some_and(|lane| lane.status != Status::Unlisted)
    }

    /// Begins an *order*, which is a commit or a flush. Its batches bear no wire below `least_wire`.
    pub fn begin_order(&mut self, frontier: Tick, least_wire: W) {
        (self.frontier, self.wire) = (self.frontier.max(frontier), self.wire.max(least_wire));
        self.slow = self.lanes_with(Lane::is_busy);
    }

    /// Has the order that has begun [settle](crate::worker::Commit::settles) a tick.
    pub fn settle(&mut self, tick: Tick) {
        assert!(tick <= self.frontier, "the store is given every tick that it settles");
        assert!(tick == Tick::ZERO || !self.is_stand_in, "a stand-in settles nothing");
        self.settling = self.settling.max(tick);
    }

    /// Where the driver must put the message that is `at` this place in the output, unless its partition already has it.
    pub fn batch_for(&mut self, partition: P, at: Cursor, has_room: impl FnOnce(&M) -> bool) -> Option<&mut M> {
        let skips = self.keeps(Safeguard::SkipWritten);
        let new = || Lane::new(Time::ZERO, Status::Unlisted, Listing::default());
        let lane = self.lanes.entry(partition).or_insert_with(new);
        (at >= lane.listing.end || !skips).then(|| lane.batch_for(at, self.frontier, has_room))
    }

    /// Whether the store has acknowledged every batch and bookmark.
    pub fn is_idle(&self) -> bool {
        !self.is_bookmarking && !self.lanes.values().any(Lane::is_busy)
    }

    /// Ends an order that has no frames, but one batch of the driver's own making. It must be [idle](Self::is_idle).
    pub fn insert(&mut self, partition: P, messages: M) {
        let new = || Lane::new(Time::ZERO, Status::Unlisted, Listing::default());
        self.lanes.entry(partition).or_insert_with(new).insert(messages, self.given, self.frontier);
        self.end_order(self.given, 0, false);
    }

    /// Whether a partition already has its message that is `at` this place in the output.
    pub fn has(&self, partition: P, at: Cursor) -> bool {
        self.lanes.get(&partition).is_some_and(|lane| at < lane.listing.end)
    }

    /// Ends an order, after which it has been given `count` frames. If the order `closes`, it also records that it has
    /// written no others. Returns the partitions that have anything unwritten, in order.
    pub fn end_order(&mut self, count: u64, size_bytes: usize, closes: bool) -> Vec<P> {
        assert!(!(closes && self.is_stand_in), "only a writer that has fenced its partitions can close them");
        self.unrecorded.extend((size_bytes > 0).then_some((count, size_bytes)));
        (self.given, self.is_closing) = (count, closes);
        let busy = self.lanes_with(Lane::is_busy);
        let has_prompt = busy.iter().any(|id| !self.slow.contains(id));
        let settles_by_batch = has_prompt && !self.may_be_stood_in_for;
        self.settles_by_bookmark = !settles_by_batch && self.settling > self.settled.max(self.bookmark_settles);
        self.awaited = busy.iter().copied().filter(|id| !has_prompt || !self.slow.contains(id)).collect();
        let unlisted = Vec::from_iter(busy.iter().copied().filter(|id| !self.is_using(*id)));
        if !unlisted.is_empty() {
            unlisted.iter().for_each(|id| self.lane(*id).status = Status::Locating);
            self.requests.push_back(Request::Locate(unlisted));
        }
        busy.iter().for_each(|id| self.send(*id));
        busy
    }

    /// Takes the store's word that it has a partition's batch, and the offset after that if it has told it.
    pub fn on_written(&mut self, now: Time, partition: P, offset_after: Option<u64>) {
        self.lane(partition).on_written(now, offset_after);
        self.settled = self.settled.max(self.lanes[&partition].settles);
        self.send(partition);
    }

    /// Takes the store's word that the wire of a partition's batch is tripped, and that the batch is not there.
    pub fn on_tripped(&mut self, partition: P) {
        let wire = self.lane(partition).wire.take().expect("a batch was on its way");
        if wire == self.wire && !std::mem::replace(&mut self.is_rewiring, true) {
            self.requests.push_back(Request::Rewire(wire));
        }
        self.send(partition);
    }

    /// Takes a wire that is not known to be tripped.
    pub fn on_rewired(&mut self, wire: W) {
        (self.wire, self.is_rewiring) = (self.wire.max(wire), false);
        self.send_all();
    }

    /// Takes the end of a partition that is to be listed.
    pub fn on_located(&mut self, now: Time, partition: P, end: u64) {
        let lane = self.lane(partition);
        (lane.status, lane.listing.floor, lane.floor_at) = (Status::Located, end, now);
    }

    /// Takes the ends of quiet partitions. Fails with one that seems to have been cut back. That answer may only be old,
    /// and the next open finds out.
    pub fn on_refloored(&mut self, now: Time, ends: impl IntoIterator<Item = (P, u64)>) -> Result<(), P> {
        self.is_reflooring = false;
        let (floor_age, is_careful) = (self.policy.floor_age, self.keeps(Safeguard::FloorBehindBatch));
        for (partition, end) in ends {
            let lane = self.lane(partition);
            if now >= lane.floor_at + floor_age && end < lane.listing.floor {
                return Err(partition);
            }
            // A batch in flight may lie below that end, and the listing does not count it.
            if lane.in_flight.is_none() || !is_careful {
                (lane.listing.floor, lane.floor_at) = (lane.listing.floor.max(end), now);
            }
        }
        Ok(())
    }

    /// Takes the store's word that it has the last bookmark.
    pub fn on_bookmarked(&mut self) {
        (self.is_bookmarking, self.settled) = (false, self.settled.max(self.bookmark_settles));
        (self.recorded, self.recorded_wire) = (self.bookmark.count, self.bookmark.wires.last().copied());
        let listing = self.lanes.values_mut().filter(|lane| lane.status == Status::Listing);
        listing.for_each(|lane| lane.status = Status::Listed);
        self.send_all();
    }

    /// Asks for a bookmark if anything waits for one. Call it after each order, and after each run of answers.
    pub fn poll(&mut self, now: Time) {
        let lacks_wire = self.recorded_wire != Some(self.wire);
        let waits = |lane: &Lane<W, M>| {
            lane.status == Status::Located || lacks_wire && lane.status == Status::Listed && lane.is_busy()
        };
        let confirmed = self.confirmed();
        let written = self.unrecorded.iter().take_while(|(count, _)| *count <= confirmed);
        let holds_up_sink = written.map(|(_, size_bytes)| size_bytes).sum::<usize>() >= self.policy.unrecorded_bytes;
        if self.is_closing || self.settles_by_bookmark || holds_up_sink || self.lanes.values().any(waits) {
            self.write_bookmark(now);
        }
    }

    /// Keeps the bookmark fresh, so that an open has little to search, and none of it old enough for retention. Call it
    /// now and then, but not before the first order: whoever opened the sink may turn out not to be its owner.
    pub fn refresh(&mut self, now: Time) {
        let stale =
            self.lanes_with(|lane| lane.status == Status::Listed && now >= lane.floor_at + self.policy.floor_age);
        if !stale.is_empty() && !self.keeps_floors() && !std::mem::replace(&mut self.is_reflooring, true) {
            self.requests.push_back(Request::Refloor(stale));
        }
        self.write_bookmark(now);
    }

    fn send_all(&mut self) {
        self.lanes_with(Lane::is_busy).into_iter().for_each(|id| self.send(id));
    }

    /// Sends the lane's next batch, or the one in flight again if that has been waiting for a wire.
    fn send(&mut self, partition: P) {
        let settling = if self.may_be_stood_in_for { Tick::ZERO } else { self.settling };
        let (wire, must_list) = (self.wire, self.keeps(Safeguard::ListFirst));
        let has_wire = !self.is_rewiring && (self.recorded_wire == Some(wire) || !self.keeps(Safeguard::NameWireFirst));
        let lane = self.lane(partition);
        if has_wire && lane.wire.is_none() && lane.is_busy() && (lane.status == Status::Listed || !must_list) {
            lane.wire = Some(wire);
            let (batch, floor) = (lane.take_batch(), lane.listing.floor);
            // One that is sent again may have landed before the frontier was known, so it settles no more than it did.
            lane.settles = batch.as_ref().map_or(lane.settles, |batch| batch.frontier.min(settling));
            self.requests.push_back(Request::Append { partition, batch, floor, wire });
        }
    }

    fn write_bookmark(&mut self, now: Time) {
        if self.is_bookmarking {
            return;
        }
        let (count, lists_none, mut listed) = (self.confirmed(), self.is_closing || self.has_expired, BTreeMap::new());
        let keeps_floors = self.keeps_floors();
        for (id, lane) in &mut self.lanes {
            let is_settled = !keeps_floors && !lane.is_busy() && lane.listing.end.frames_begun() <= count;
            match lane.status {
                Status::Unlisted | Status::Locating => continue,
                _ if is_settled && (lists_none || now >= lane.written_at + self.policy.listed_idle) => {
                    lane.status = Status::Unlisted;
                    continue;
                }
                Status::Located => (lane.status, self.has_news) = (Status::Listing, true),
                Status::Listing | Status::Listed => {}
            }
            listed.insert(*id, lane.listing);
        }
        // A sink that lists nothing has nothing in flight, so its successor has nothing to trip.
        let borne = self.lanes.values().filter_map(|lane| lane.wire);
        let wires = Vec::from_iter(BTreeSet::from_iter(borne.chain((!listed.is_empty()).then_some(self.wire))));
        let bookmark = Bookmark { count, frontier: self.frontier, listed, wires };
        self.has_news |= std::mem::take(&mut self.settles_by_bookmark);
        if std::mem::take(&mut self.has_news) || bookmark != self.bookmark {
            self.bookmark_settles = self.settling;
            self.unrecorded.retain(|(end, _)| *end > count);
            self.requests.push_back(Request::Bookmark(bookmark.clone()));
            (self.bookmark, self.is_bookmarking) = (bookmark, true);
        }
    }

    fn lane(&mut self, partition: P) -> &mut Lane<W, M> {
        self.lanes.get_mut(&partition).expect("a lane is never removed")
    }

    fn lanes_with(&self, is_wanted: impl Fn(&Lane<W, M>) -> bool) -> Vec<P> {
        self.lanes.iter().filter(|(_, lane)| is_wanted(lane)).map(|(id, _)| *id).collect()
    }

    fn keeps_floors(&self) -> bool {
        self.is_stand_in && self.keeps(Safeguard::StandInKeepsFloors)
    }

    fn keeps(&self, safeguard: Safeguard) -> bool {
        self.policy.without != Some(safeguard)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn where_a_stand_in_may_follow_only_a_bookmark_settles_a_tick() {
        for may_be_stood_in_for in [false, true] {
            let age = Duration::from_secs(60);
            let policy = Policy { unrecorded_bytes: usize::MAX, floor_age: age, listed_idle: age, without: None };
            let mut appender = Appender::<u8, u8, ()>::new(Time::ZERO, policy, Bookmark::default(), 0, false);
            appender.may_be_stood_in_for = may_be_stood_in_for;
            // The first order lists the partition, so the second needs no bookmark for its batch.
            for frame in 0..2 {
                let (tick, mut settled_by_batch) = (Tick { beat: frame + 1, ..Tick::ZERO }, false);
                appender.begin_order(tick, 0);
                appender.settle(tick);
                appender.batch_for(0, Cursor { frame: frame.into(), message: 0 }, |()| true);
                appender.end_order((frame + 1).into(), 1, false);
                appender.poll(Time::ZERO);
                while let Some(request) = appender.next_request() {
                    match request {
                        Request::Locate(_) => appender.on_located(Time::ZERO, 0, 0),
                        Request::Bookmark(_) => appender.on_bookmarked(),
                        _ => {
                            let before = appender.settled();
                            appender.on_written(Time::ZERO, 0, Some((frame + 1).into()));
                            settled_by_batch = appender.settled() > before;
                        }
                    }
                    appender.poll(Time::ZERO);
                }
                assert_eq!((appender.settled(), settled_by_batch), (tick, frame == 1 && !may_be_stood_in_for));
            }
        }
    }
}
