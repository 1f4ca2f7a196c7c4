//! Opening a sink while its transaction coordinator is slow, as when that has a replica on a frozen broker.
//!
//! A *stand-in* goes on in its predecessor's epoch, so it needs only the brokers of its own partitions. Sequence numbers
//! take the place of markers, since a partition accepts only the batch that follows its last.
//!
//! - **The bookmarks.** It takes the next two numbers with one batch. The predecessor's next bookmark has one record, so it
//!   is no repeat of that batch, and is refused. The predecessor can then name no other wire, and the last ones are tripped.
//! - **The output.** A batch that has passed the check of its wire may still land. But within an epoch a message's number
//!   follows from its place in the sink's output. So of two batches that begin at one place the second is refused, or is
//!   taken for a repeat if it has the very same messages.
//!
//! To any later open the two look like one writer. A stand-in's lease is short, and whatever is unusual ends it, or keeps it
//! from beginning. The sink is then opened in the ordinary way. `journal/stand-ins.md` has the reasons.

use super::POSITION_HEADER;
use super::bookmark::{Bookmark, Listing, SetAside};
use super::catch_up::{CatchUp, PARTITIONS_AT_ONCE_MAX};
use super::lease::Lease;
use super::open::{Opened, last_bookmark};
use super::wires::Wires;
use super::writer::Right;
use crate::kafka::Kafka;
use crate::kafka::client::{Partition, Sent};
use crate::kafka::receipts::{Receipt, Receipts};
use crate::kafka::records::{BatchBuilder, RecordBatch, Stamp};
use crate::{Error, Message, Result};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;
use tarn_protocol::TaskId;

/// It outlasts Kafka's default wait for a follower.
const LEASE_MAX: Duration = Duration::from_secs(60);
/// A predecessor that is still alive may be quicker, once a second.
const TRIES: u32 = 2;

/// The sequence numbers with which a stand-in goes on. A partition that is not here begins at 0.
#[derive(Default)]
pub(super) struct Sequences {
    pub bookmarks: i32,
    pub outputs: HashMap<Partition, i32>,
}

/// Adds the record that makes a batch of bookmarks a stand-in's. No reader takes its key for a task's.
pub(super) fn add_filler(batch: &mut BatchBuilder, task: TaskId) {
    batch.push(Message::new(Some(&[&task.0.to_be_bytes()[..], b"+"].concat()), &[]));
}

fn unless(is_usual: bool, why: &str) -> Result<()> {
    is_usual.then_some(()).ok_or_else(|| Error::Unavailable(why.into()))
}

impl Kafka {
    /// `usual_lease` is the length of an ordinary writer's. No error of this says anything of the sink's own health.
    pub(super) async fn stand_in(
        &self,
        task: TaskId,
        bookmarks: &Partition,
        wires: &Wires,
        usual_lease: Duration,
    ) -> Result<Opened> {
        let lease = Lease::begin(LEASE_MAX.min(usual_lease / 8)).with_broker_time(self.client.brokers_unix_ms() as i64);
        let mut tries = 0;
        let (mut found, fence) = loop {
            let (last, batch) = self.bookmark_to_go_on_from(task, bookmarks, lease, usual_lease).await?;
            tries += 1;
            match self.take_next_sequences(task, bookmarks, &batch, lease).await {
                Err(Error::Unavailable(_)) if tries < TRIES => {}
                fence => break (last, fence?),
            }
        };
        let listed = Vec::from_iter(found.listed.iter().map(Listing::partition));
        try_join_all(found.wires.iter().map(|wire| wires.trip(*wire, &listed))).await?;
        let ends = self.client.end_offsets(&Vec::from_iter(&listed)).await?;
        let fences = ends.into_iter().map(|(partition, end)| (partition.clone(), end..end)).collect();

        found.receipts = self.standing_receipts(&found.receipts, found.generation);
        let (recorded, lowest) = (found.receipts.clone(), found.wire_after(lease.now_ms()));
        let catch_up = CatchUp { client: &self.client, task, fences }.run(&mut found);
        let (wire, (), ()) = tokio::try_join!(wires.lowest_from(lowest), recorded.check(&self.client, None), catch_up)?;
        for (Listing { topic_id, .. }, partition) in found.listed.iter().zip(&listed) {
            unless(self.client.has_topic(&partition.topic, *topic_id).await?, "an output has been created again")?;
        }
        let identity = (fence.producer_id, fence.producer_epoch);
        let outputs = self.sequences_after(&found.receipts, identity).await?;
        tracing::info!("task {task}'s sink stands in for the last, since Kafka's transaction coordinator is slow");
        let right = Right::Inherited(Sequences { bookmarks: fence.next_sequence, outputs });
        Ok(Opened { right, identity, found, wire, lease })
    }

    /// The last bookmark with its batch, if a stand-in can go on from there.
    async fn bookmark_to_go_on_from(
        &self,
        task: TaskId,
        bookmarks: &Partition,
        lease: Lease,
        usual_lease: Duration,
    ) -> Result<(Bookmark, RecordBatch)> {
        let (first, end) = tokio::try_join!(self.client.first_offset(bookmarks), self.client.end_offset(bookmarks))?;
        let none = || Error::Unavailable("it has no bookmark".into());
        let last = last_bookmark(&self.client, bookmarks, task, first..end).await?.ok_or_else(none)?;
        let batch = self.client.batch_at(bookmarks, last.offset, String::new).await?.ok_or_else(none)?;
        unless(last.generation == self.pins.generation, "its bookmark is of another generation")?;
        // A batch of dead letters would take sequence numbers that no message of the output has.
        unless(last.set_aside == SetAside::default() && !self.is_wary(task), "it has messages to set aside")?;
        // Together, these two end every stand-in while Kafka still remembers the transactional id that can fence it.
        unless(batch.offsets.end - batch.offsets.start == 1, "the last writer was a stand-in too")?;
        let age = Duration::from_millis(lease.now_ms().abs_diff(batch.timestamp_ms));
        unless(age < usual_lease / 4, "its bookmark is old")?;
        Ok((last, batch))
    }

    /// Writes the batch that follows the `last` of its producer in the bookmarks, and reads it back.
    async fn take_next_sequences(
        &self,
        task: TaskId,
        bookmarks: &Partition,
        last: &RecordBatch,
        lease: Lease,
    ) -> Result<RecordBatch> {
        // Kafka would take another stand-in's batch for an earlier attempt of this one.
        let (mut batch, nonce) = (BatchBuilder::new(), RandomState::new().hash_one(()).to_string());
        (0..2).for_each(|_| add_filler(&mut batch, task));
        batch.add_header_to_last(POSITION_HEADER, nonce.as_bytes());
        let &RecordBatch { producer_id, producer_epoch, next_sequence: first_sequence, .. } = last;
        let stamp = Stamp { producer_id, producer_epoch, first_sequence, is_transactional: false };
        let batch = batch.finish(Some(stamp), lease.timestamp_ms()?);
        let unplaced = || Error::Unavailable("Kafka did not say where its fence is".into());
        let Sent::Appended(Some(offset)) =
            self.client.append_once(bookmarks, &batch, 2, None, || async { lease.deadline() }).await?
        else {
            return Err(unplaced());
        };
        let fetched = self.client.read_uncommitted(bookmarks, offset).await?.ok_or_else(unplaced)?;
        let fence = fetched.batches.first().ok_or_else(unplaced)?;
        let stored = fence.last_header(&fetched.buffer, POSITION_HEADER).ok().flatten();
        unless(stored.is_some_and(|it| *it == *nonce.as_bytes()), "another sink has stood in")?;
        // Only an ordinary open finds out whether a new leader has lost later bookmarks.
        unless(fence.leader_epoch == last.leader_epoch, "its bookmarks have a new leader")?;
        Ok(fence.clone())
    }

    /// Reads them from the very batches that tell how far each partition has come, so that the two agree.
    async fn sequences_after(&self, receipts: &Receipts, identity: (i64, i16)) -> Result<HashMap<Partition, i32>> {
        let after = async |(partition, topic_id, receipt): (Partition, u128, Receipt)| {
            let batch = receipt.find(&self.client, &partition.clone().with_topic_id(topic_id)).await?;
            let batch = batch.ok_or_else(|| Error::Unavailable(format!("its last batch has left {partition}")))?;
            Ok((partition, batch.next_sequence))
        };
        let own = Vec::from_iter(receipts.iter().filter(|(.., receipt)| receipt.producer == identity).map(after));
        stream::iter(own).buffer_unordered(PARTITIONS_AT_ONCE_MAX).try_collect().await
    }
}
