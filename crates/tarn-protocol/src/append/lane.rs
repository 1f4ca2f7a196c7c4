//! One sink's way into one partition. It has one batch in flight at most, and the rest wait in order.

use super::{Cursor, Listing};
use crate::{Tick, Time};
use std::collections::VecDeque;

/// Some consecutive messages for one partition.
#[derive(Clone, Debug)]
pub struct Batch<M> {
    /// In whatever form the driver gathers them.
    pub messages: M,
    /// The frame of the first.
    pub first_frame: u64,
    /// The place after the last. The driver stores this and the next with the messages.
    pub end: Cursor,
    /// The frontier that allowed them (rule 9).
    pub frontier: Tick,
}

/// How far a partition is on its way into the bookmark. Only a listed one may be written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Status {
    Unlisted,
    /// The store is being asked where it ends.
    Locating,
    /// The next bookmark will list it.
    Located,
    /// The bookmark that is being written does.
    Listing,
    Listed,
}

pub(super) struct Lane<W, M> {
    pub status: Status,
    pub listing: Listing,
    pub floor_at: Time,
    pub written_at: Time,
    /// The first frame of the batch in flight, and where that batch ends.
    pub in_flight: Option<(u64, Cursor)>,
    /// The wire which that batch bears. It has none while it waits for a bookmark to name the next.
    pub wire: Option<W>,
    /// The tick that the batch settles by being written.
    pub settles: Tick,
    waiting: VecDeque<Batch<M>>,
}

impl<W, M: Default> Lane<W, M> {
    pub fn new(now: Time, status: Status, listing: Listing) -> Self {
        let (in_flight, wire, settles, waiting) = Default::default();
        Lane { status, listing, floor_at: now, written_at: now, in_flight, wire, settles, waiting }
    }

    /// The batch that takes the message which is `at` this place in the sink's output.
    pub fn batch_for(&mut self, at: Cursor, frontier: Tick, has_room: impl FnOnce(&M) -> bool) -> &mut M {
        if !self.waiting.back().is_some_and(|last| has_room(&last.messages)) {
            self.waiting.push_back(Batch { messages: M::default(), first_frame: at.frame, end: at, frontier });
        }
        let last = self.waiting.back_mut().expect("there is a batch with room");
        (last.end, last.frontier) = (Cursor { message: at.message + 1, ..at }, frontier);
        &mut last.messages
    }

    /// A batch that leaves its end where it is.
    pub fn insert(&mut self, messages: M, first_frame: u64, frontier: Tick) {
        assert!(!self.is_busy(), "its end would move meanwhile");
        self.waiting.push_back(Batch { messages, first_frame, end: self.listing.end, frontier });
    }

    /// Puts the next batch in flight, unless one is.
    pub fn take_batch(&mut self) -> Option<Batch<M>> {
        let batch = self.waiting.pop_front_if(|_| self.in_flight.is_none())?;
        self.in_flight = Some((batch.first_frame, batch.end));
        Some(batch)
    }

    pub fn on_written(&mut self, now: Time, offset_after: Option<u64>) {
        let (_, end) = self.in_flight.take().expect("a batch was in flight");
        self.listing = Listing { end, floor: offset_after.unwrap_or(self.listing.floor) };
        (self.written_at, self.floor_at, self.wire) = (now, now, None);
    }

    /// The first frame of which it has been given something that the store has not acknowledged.
    pub fn first_unwritten(&self) -> Option<u64> {
        self.in_flight.map(|(frame, _)| frame).or_else(|| Some(self.waiting.front()?.first_frame))
    }

    pub fn is_busy(&self) -> bool {
        self.first_unwritten().is_some()
    }
}
