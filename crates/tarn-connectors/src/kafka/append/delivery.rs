//! Sending one batch of output until its partition has it, or until it needs another [wire](super::wires).

use super::lease::Lease;
use super::wires::{Wire, Wires};
use crate::kafka::client::{APPEND_PATIENCE, Client, Deadline, Partition, Sent};
use crate::kafka::receipts::Receipt;
use crate::{Error, Result};
use bytes::Bytes;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// No partition loses a batch, and is ready to take the next, in less.
const RECEIPT_TRUSTED_FOR: Duration = Duration::from_secs(3);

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
    /// Whether an attempt has failed that the partition may have taken all the same.
    is_in_doubt: bool,
}

pub(super) enum Delivered {
    /// With the batch's offset, if Kafka told it, and until when its receipt is trusted.
    Appended(Option<u64>, Deadline),
    /// The wire is tripped, and no attempt that bore it can still be accepted.
    NeedsWire,
}

impl History {
    pub fn new(receipt_trusted_until: Deadline) -> Mutex<History> {
        Mutex::new(History { receipt_trusted_until, first_sent_at: None, is_in_doubt: false })
    }
}

impl Delivery {
    pub async fn send(&self, wires: &Wires, wire: Wire, lease: Lease) -> Result<Delivered> {
        // However long this takes, it uses up none of the time for which the batch is tried.
        self.check_receipt().await?;
        let first_sent_at = *self.history.lock().first_sent_at.get_or_insert_with(Instant::now);
        let may_send = |is_repeat| async move {
            self.history.lock().is_in_doubt |= is_repeat;
            self.check_receipt().await?;
            self.check_floor().await?;
            lease.deadline()
        };
        let (trusted_until, tripwire) = (trust_from_now(), wires.tripwire(wire));
        match self.client.append_once(&self.partition, &self.batch, self.count, Some(&tripwire), may_send).await? {
            Sent::Appended(offset) => Ok(Delivered::Appended(offset, trusted_until)),
            Sent::Tripped => Ok(Delivered::NeedsWire),
            Sent::Unanswered(why) if first_sent_at.elapsed() >= APPEND_PATIENCE => Err(Error::Unavailable(why)),
            Sent::Unanswered(why) => {
                tracing::debug!("tripping a wire: {why}");
                self.history.lock().is_in_doubt = true;
                sleep(wire.pause_before_trip()).await;
                patiently(|| wires.trip(wire, std::slice::from_ref(&self.partition))).await?;
                Ok(Delivered::NeedsWire)
            }
        }
    }

    /// A new batch's receipt would hide that the last one has been lost.
    async fn check_receipt(&self) -> Result<()> {
        let is_due = self.history.lock().receipt_trusted_until.has_passed();
        if let Some(receipt) = self.receipt.filter(|_| is_due) {
            patiently(|| receipt.find(&self.client, &self.partition)).await.map_err(doubt)?;
            self.history.lock().receipt_trusted_until = trust_from_now();
        }
        Ok(())
    }

    /// A partition recognises a repeat only while it remembers the first attempt, which it may not once that is deleted.
    async fn check_floor(&self) -> Result<()> {
        let is_in_doubt = self.history.lock().is_in_doubt;
        if is_in_doubt && patiently(|| self.client.first_offset(&self.partition)).await? > self.floor {
            return Err(Error::Unavailable(format!("{} was emptied while a batch was in doubt", self.partition)));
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

/// Only an open can tell whether the sink still has what Kafka has lost.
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
