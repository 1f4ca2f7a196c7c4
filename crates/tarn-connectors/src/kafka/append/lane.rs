//! One sink's way into one partition. It has one batch in flight at most, and the rest wait in order.

use super::HEADER_BYTES_MAX;
use super::POSITION_HEADER;
use super::bookmark::{Cursor, Listing};
use super::delivery::Delivery;
use super::header::Header;
use super::wires::Wire;
use crate::Message;
use crate::kafka::client::{Deadline, Partition};
use crate::kafka::receipts::Receipt;
use crate::kafka::records::BatchBuilder;
use std::collections::VecDeque;
use std::sync::Arc;
use tarn_protocol::Tick;
use tokio::time::Instant;

/// How far a partition is on its way into the bookmark. Only a listed one may be written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Status {
    Unlisted,
    /// Kafka is being asked where it ends.
    Locating,
    /// The next bookmark will list it.
    Located,
    /// The bookmark that is being written does.
    Listing,
    Listed,
}

pub(super) struct Lane {
    pub partition: Partition,
    pub status: Status,
    pub topic_id: u128,
    /// The partition has all its messages before `end`, and has no later ones below the offset `floor`.
    end: Cursor,
    pub floor: u64,
    pub floor_at: Instant,
    pub written_at: Instant,
    /// Its last batch, when that was last seen to be there, and until when the next batch need not look for it.
    pub receipt: Option<Receipt>,
    pub seen_at: Instant,
    pub receipt_trusted_until: Deadline,
    /// The first frame of the batch in flight, and where that batch ends.
    in_flight: Option<(u64, Cursor)>,
    /// The batch in flight, and the wire that it bears. It has none while it waits for a bookmark to name the next.
    pub delivery: Option<Arc<Delivery>>,
    pub wire: Option<Wire>,
    waiting: VecDeque<Waiting>,
    next_sequence: i32,
}

struct Waiting {
    batch: BatchBuilder,
    first_frame: u64,
    header: Header,
}

impl Lane {
    pub fn new(partition: Partition, receipt_trusted_until: Deadline) -> Lane {
        let (floor_at, written_at, waiting) = (Instant::now(), Instant::now(), VecDeque::new());
        let (status, end) = (Status::Unlisted, Cursor::default());
        Lane {
            partition,
            status,
            topic_id: 0,
            end,
            floor: 0,
            floor_at,
            written_at,
            receipt: None,
            seen_at: Instant::now(),
            receipt_trusted_until,
            in_flight: None,
            delivery: None,
            wire: None,
            waiting,
            next_sequence: 0,
        }
    }

    /// Takes what an open has found of a listed partition.
    pub fn take_listing(&mut self, listing: &Listing, status: Status) {
        self.receipt.take_if(|_| self.topic_id != listing.topic_id);
        (self.status, self.topic_id, self.end, self.floor) = (status, listing.topic_id, listing.end, listing.floor);
    }

    /// Queues the message that is `at` this place in the sink's output, unless the partition already has it.
    pub fn push(&mut self, at: Cursor, frontier: Tick, message: Message<'_>, batch_bytes_max: usize) {
        if at < self.end {
            return;
        }
        let header = Header { end: Cursor { message: at.message + 1, ..at }, frontier };
        let last = match self.waiting.back_mut() {
            Some(last) if last.batch.has_room(message, batch_bytes_max.saturating_sub(HEADER_BYTES_MAX)) => last,
            _ => self.waiting.push_back_mut(Waiting { batch: BatchBuilder::new(), first_frame: at.frame, header }),
        };
        last.batch.push(message);
        last.header = header;
    }

    /// The next batch and its first sequence number, if one may be sent now.
    pub fn take_batch(&mut self) -> Option<(BatchBuilder, i32)> {
        let may_send = self.status == Status::Listed && self.in_flight.is_none();
        let Waiting { mut batch, first_frame, header } = self.waiting.pop_front_if(|_| may_send)?;
        batch.add_header_to_last(POSITION_HEADER, header.encode().as_bytes());
        self.in_flight = Some((first_frame, header.end));
        let sequence = self.next_sequence;
        self.next_sequence = sequence.wrapping_add(batch.count()) & i32::MAX;
        Some((batch, sequence))
    }

    /// Notes that Kafka has the batch in flight, and if it said so, where it is and the offset after it.
    pub fn on_acknowledged(&mut self, placed: Option<(Receipt, u64)>, trusted_until: Deadline) {
        (_, self.end) = self.in_flight.take().expect("a batch was in flight");
        (self.written_at, self.floor_at, self.seen_at) = (Instant::now(), Instant::now(), Instant::now());
        (self.receipt_trusted_until, self.delivery, self.wire) = (trusted_until, None, None);
        if let Some((receipt, offset_after)) = placed {
            (self.receipt, self.floor) = (Some(receipt), offset_after);
        }
    }

    /// Takes an offset that the partition has reached. A batch in flight may lie below it, and `end` does not count that.
    pub fn raise_floor(&mut self, offset: u64) {
        if self.in_flight.is_none() {
            (self.floor, self.floor_at) = (self.floor.max(offset), Instant::now());
        }
    }

    /// Takes the partition's topic and end, from before it is listed.
    pub fn locate(&mut self, topic_id: u128, floor: u64) {
        if topic_id != self.topic_id {
            (self.next_sequence, self.receipt) = (0, None);
        }
        (self.status, self.topic_id, self.floor, self.floor_at) = (Status::Located, topic_id, floor, Instant::now());
    }

    /// The first frame of which it has been given something that Kafka has not acknowledged.
    pub fn first_unwritten(&self) -> Option<u64> {
        self.in_flight.map(|(frame, _)| frame).or_else(|| Some(self.waiting.front()?.first_frame))
    }

    pub fn frames_begun(&self) -> u64 {
        self.end.frames_begun()
    }

    pub fn listing(&self) -> Listing {
        let (topic, partition) = (self.partition.topic.name.to_string(), self.partition.index as u32);
        Listing { topic, topic_id: self.topic_id, partition, end: self.end, floor: self.floor }
    }
}
