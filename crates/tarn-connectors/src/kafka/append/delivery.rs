//! Sending one batch of output until its partition has it, or until it needs another [wire](super::wires).
//!
//! A partition recognises a repeat only while it remembers the first attempt, and it may forget while the repeat is on its
//! way. So a batch whose attempt has failed is looked for, and is sent again only if the partition does not have it.

use super::lease::Lease;
use super::search::find_last;
use super::wires::{Wire, Wires};
use crate::kafka::client::{APPEND_PATIENCE, Client, Deadline, Partition, Sent};
use crate::kafka::receipts::Receipt;
use crate::kafka::records::RecordBatch;
use crate::kafka::usage;
use crate::{Error, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// No partition loses a batch, and is ready to take the next, in less.
const RECEIPT_TRUSTED_FOR: Duration = Duration::from_secs(3);
const PAUSE_MAX: Duration = Duration::from_millis(100);

/// Until when a batch that is sent or looked for now need not be looked for again.
pub(super) fn trust_from_now() -> Deadline {
    Deadline::after(RECEIPT_TRUSTED_FOR)
}

/// A batch that is in flight.
pub(super) struct Delivery {
    pub client: Arc<Client>,
    pub partition: Partition,
    pub batch: Bytes,
    pub count: i32,
    /// The batch cannot land below this offset.
    pub floor: u64,
    /// That of the batch before it.
    pub receipt: Option<Receipt>,
    pub history: Mutex<History>,
}

/// What has happened to a batch, under all the wires that it has borne.
pub(super) struct History {
    receipt_trusted_until: Deadline,
    first_sent_at: Option<Instant>,
}

pub(super) enum Delivered {
    /// With the batch's offset, if Kafka told it, and until when its receipt is trusted.
    Appended(Option<u64>, Deadline),
    /// The wire is tripped, and the partition does not have the batch.
    NeedsWire,
}

impl History {
    pub fn new(receipt_trusted_until: Deadline) -> Mutex<History> {
        Mutex::new(History { receipt_trusted_until, first_sent_at: None })
    }
}

impl Delivery {
    /// What is rare is boxed, since this future is made and moved for every batch.
    pub async fn send(&self, wires: &Wires, wire: Wire, lease: Lease) -> Result<Delivered> {
        // However long this takes, it uses up none of the time for which the batch is tried.
        self.check_receipt().await?;
        let first_sent_at = *self.history.lock().first_sent_at.get_or_insert_with(Instant::now);
        let (may_send, tripwire) =
            (|| async { self.check_receipt().await.and_then(|()| lease.deadline()) }, wires.tripwire(wire));
        loop {
            let trusted_until = trust_from_now();
            let sent = self.client.append_once(&self.partition, &self.batch, self.count, Some(&tripwire), may_send);
            let (why, is_unanswered) = match sent.await? {
                Sent::Appended(offset) => return Ok(Delivered::Appended(offset, trusted_until)),
                Sent::Tripped => return Ok(Delivered::NeedsWire),
                Sent::Failed(why) => (why, false),
                Sent::Unanswered(why) => (why, true),
            };
            if first_sent_at.elapsed() >= APPEND_PATIENCE {
                return Err(Error::Unavailable(why));
            }
            tracing::debug!("looking for a batch: {why}");
            if is_unanswered {
                sleep(wire.pause_before_trip()).await;
                Box::pin(patiently(|| wires.trip(wire, std::slice::from_ref(&self.partition)))).await?;
            }
            match Box::pin(patiently(|| self.find())).await.map_err(doubt)? {
                Some(offset) => return Ok(Delivered::Appended(Some(offset), trusted_until)),
                None if is_unanswered => return Ok(Delivered::NeedsWire),
                None => sleep((first_sent_at.elapsed() / 4).min(PAUSE_MAX)).await,
            }
            usage::Total::Retries.add(1);
        }
    }

    /// Where the partition has the batch, if it has. No attempt may be on its way any more.
    async fn find(&self) -> Result<Option<u64>> {
        let (client, partition) = (&*self.client, &self.partition);
        // The leader may have been deposed unawares, or the topic created again.
        client.reach().await?;
        let end = client.log_end(partition).await?;
        if end < self.floor {
            return Err(Error::fatal(format!("{partition} seems to have been cut back")));
        }
        // All that the leader has appended must be replicated before it can be read. This waits a little for that.
        if end > self.floor
            && client.read_uncommitted(partition, end - 1).await?.is_some_and(|it| it.batches.is_empty())
        {
            return Err(Error::Unavailable(format!("{partition} is waiting for its replicas")));
        }
        let pick = |batch: &RecordBatch, buffer: &[u8]| {
            Ok(batch.is_copy_of(buffer, &self.batch).then_some(batch.offsets.start))
        };
        let last = find_last(client, partition, self.floor..end, pick).await?;
        match last.found {
            None if last.has_gap => Err(Error::fatal(format!("{partition} was emptied while a batch was in doubt"))),
            found => Ok(found),
        }
    }

    /// A new batch's receipt would hide that the last one has been lost.
    async fn check_receipt(&self) -> Result<()> {
        let is_due = self.history.lock().receipt_trusted_until.has_passed();
        if let Some(receipt) = self.receipt.filter(|_| is_due) {
            Box::pin(patiently(|| receipt.find(&self.client, &self.partition))).await.map_err(doubt)?;
            self.history.lock().receipt_trusted_until = trust_from_now();
        }
        Ok(())
    }
}

/// Repeats a call for as long as a batch is tried, since giving up makes all of the sink's partitions wait.
async fn patiently<T, F: Future<Output = Result<T>>>(call: impl Fn() -> F) -> Result<T> {
    let began = Instant::now();
    loop {
        match call().await {
            Err(Error::Unavailable(_)) if began.elapsed() < APPEND_PATIENCE => sleep(Duration::from_millis(10)).await,
            outcome => return outcome,
        }
    }
}

/// Only an open can tell whether the sink can do without what Kafka has lost or deleted.
fn doubt(error: Error) -> Error {
    Error::Unavailable(error.to_string())
}

/// For a check of receipts that holds nothing up if Kafka cannot answer it.
pub(super) fn doubt_if_lost(checked: Result<()>) -> Result<()> {
    match checked {
        Err(lost @ Error::Fatal(_)) => Err(doubt(lost)),
        _ => Ok(()),
    }
}
