//! What a sink knows of one partition that only Kafka needs: its topic, its sequence numbers and its last batch.

use super::delivery::Delivery;
use crate::kafka::client::{Deadline, Partition};
use crate::kafka::receipts::Receipt;
use std::sync::Arc;
use tokio::time::Instant;

pub(super) struct OutputPartition {
    pub partition: Partition,
    pub topic_id: u128,
    /// Its last batch, when that was last seen to be there, and until when the next batch need not look for it.
    pub receipt: Option<Receipt>,
    pub seen_at: Instant,
    pub receipt_trusted_until: Deadline,
    /// The batch in flight.
    pub delivery: Option<Arc<Delivery>>,
    pub next_sequence: i32,
}

impl OutputPartition {
    pub fn new(partition: Partition, topic_id: u128, receipt_trusted_until: Deadline) -> OutputPartition {
        let (receipt, seen_at, delivery) = (None, Instant::now(), None);
        OutputPartition { partition, topic_id, receipt, seen_at, receipt_trusted_until, delivery, next_sequence: 0 }
    }

    /// The first sequence number of the next batch, which has `count` messages.
    pub fn take_sequence(&mut self, count: i32) -> i32 {
        let next = self.next_sequence.wrapping_add(count) & i32::MAX;
        std::mem::replace(&mut self.next_sequence, next)
    }

    /// Notes that Kafka has the batch in flight, and where, if it has said so.
    pub fn on_acknowledged(&mut self, receipt: Option<Receipt>, trusted_until: Deadline) {
        (self.receipt, self.seen_at) = (receipt.or(self.receipt), Instant::now());
        (self.receipt_trusted_until, self.delivery) = (trusted_until, None);
    }
}
