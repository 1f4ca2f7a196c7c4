//! Where each partition put a sink's last batch. A log loses only its end, so while that batch is there, so are all the
//! sink's earlier ones. A receipt outlives the writer, a stop and an upgrade, and is given up only by a waiver.

use super::client::{Client, Partition, Search, Topic};
use super::records::{Kind, RecordBatch};
use crate::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// A sink that has nothing to write looks this often for so many of its batches, which take turns.
pub const PATROL_INTERVAL: Duration = Duration::from_secs(5);
pub const PATROL_BATCHES_MAX: usize = 4;
const CHECKS_AT_ONCE_MAX: usize = 64;
const DATING_PATIENCE: Duration = Duration::from_secs(2);

/// One batch that Kafka has acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredReceipt", into = "StoredReceipt")]
pub struct Receipt {
    /// Its first.
    pub offset: u64,
    /// The id and epoch that it was written with.
    pub producer: (i64, i16),
    /// That of the leader which appended it. Only reading the batch back tells that.
    pub leader_epoch: Option<i32>,
}

#[derive(Serialize, Deserialize)]
struct StoredReceipt {
    /// The offset, and above its 64 bits one more than the leader's epoch, or 0. Up to stored format 23 it is the offset alone.
    place: u128,
    producer: (i64, i16),
}

impl From<Receipt> for StoredReceipt {
    fn from(Receipt { offset, producer, leader_epoch }: Receipt) -> StoredReceipt {
        let epoch = leader_epoch.map_or(0, |epoch| u128::from(epoch.cast_unsigned()) + 1);
        StoredReceipt { place: epoch << 64 | u128::from(offset), producer }
    }
}

impl From<StoredReceipt> for Receipt {
    fn from(StoredReceipt { place, producer }: StoredReceipt) -> Receipt {
        Receipt { offset: place as u64, producer, leader_epoch: (place >> 64).checked_sub(1).map(|it| it as i32) }
    }
}

impl Receipt {
    pub fn of(batch: &RecordBatch) -> Receipt {
        let (offset, producer) = (batch.offsets.start, (batch.producer_id, batch.producer_epoch));
        Receipt { offset, producer, leader_epoch: Some(batch.leader_epoch) }
    }

    pub fn is_of_same_batch(self, other: Receipt) -> bool {
        (self.offset, self.producer) == (other.offset, other.producer)
    }

    fn is_of(self, batch: &RecordBatch) -> bool {
        self.is_of_same_batch(Receipt::of(batch)) && matches!(batch.kind, Kind::Plain | Kind::Transactional)
    }

    /// Gives the batch, unless retention or compaction has removed it, or it is only in a remote tier. It is fatal if
    /// Kafka has lost it.
    pub async fn find(self, client: &Client, partition: &Partition) -> Result<Option<RecordBatch>> {
        let lost = || partition.lost_output(self.offset);
        match client.batch_at(partition, self.offset, lost).await? {
            Some(batch) if !self.is_of(&batch) => Err(Error::fatal(lost())),
            None if self.is_past_its_epoch(client, partition).await? => Err(Error::fatal(lost())),
            batch => Ok(batch),
        }
    }

    /// Whether the partition now says that the batch's leader never got so far. Compaction leaves that history alone.
    async fn is_past_its_epoch(self, client: &Client, partition: &Partition) -> Result<bool> {
        let Some(epoch) = self.leader_epoch else { return Ok(false) };
        Ok(client.end_of_epoch(partition, epoch).await?.is_some_and(|end| end <= self.offset))
    }

    /// Like [`find`](Self::find), and a transaction's batch must have been committed. `opened_as` is the producer id and
    /// epoch that the caller has just been given, if it is opening a sink.
    async fn check(self, client: &Client, partition: &Partition, opened_as: Option<(i64, i16)>) -> Result<()> {
        if self.find(client, partition).await?.is_none_or(|batch| batch.kind == Kind::Plain) {
            return Ok(());
        }
        let marker = |batch: &RecordBatch| {
            let is_marker = matches!(batch.kind, Kind::Commit | Kind::Abort);
            (is_marker && batch.producer_id == self.producer.0).then_some(batch.kind)
        };
        let is_lost = match opened_as.is_some_and(|opened_as| has_markers(self.producer, opened_as)) {
            true => matches!(
                client.search_surely(partition, self.offset, || marker).await?,
                Search::Found(Kind::Abort) | Search::Ended
            ),
            false => matches!(client.search(partition, self.offset, marker).await?, Search::Found(Kind::Abort)),
        };
        if is_lost { Err(Error::fatal(partition.lost_output(self.offset))) } else { Ok(()) }
    }
}

/// Whether an open has waited for the markers of this producer's transactions. It has, unless that is a successor.
pub fn has_markers(producer: (i64, i16), opened_as: (i64, i16)) -> bool {
    producer.0 != opened_as.0 || producer.1 < opened_as.1
}

/// One sink's receipts: by topic's name, its id and each partition's.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Receipts(BTreeMap<String, (u128, BTreeMap<u32, Receipt>)>);

impl Receipts {
    /// It forgets those of another topic of the same name.
    pub fn insert(&mut self, partition: &Partition, topic_id: u128, receipt: Receipt) {
        let (id, receipts) = self.0.entry(partition.topic.name.to_string()).or_default();
        if std::mem::replace(id, topic_id) != topic_id {
            receipts.clear();
        }
        receipts.insert(partition.index as u32, receipt);
    }

    pub fn get(&self, partition: &Partition) -> Option<Receipt> {
        self.0.get(partition.topic.name.as_str())?.1.get(&(partition.index as u32)).copied()
    }

    /// Each with its partition and that topic's id.
    pub fn iter(&self) -> impl Iterator<Item = (Partition, u128, Receipt)> + Send {
        self.0.iter().flat_map(|(name, (id, receipts))| {
            let topic = Topic::named(name);
            receipts.iter().map(move |(index, receipt)| (topic.partition(*index), *id, *receipt))
        })
    }

    pub fn filter(&self, is_wanted: impl Fn(&Partition) -> bool) -> Receipts {
        self.iter().filter(|(partition, ..)| is_wanted(partition)).collect()
    }

    /// Those that lacked their leader's epoch, with it, as far as their batches can be read promptly. With the epoch a receipt
    /// shows a loss even after compaction has removed what took the batch's place.
    pub async fn dated(&self, client: &Client) -> Receipts {
        let date = |(partition, topic_id, receipt): (Partition, u128, Receipt)| async move {
            if client.describe(&partition.topic).await.ok()??.id.as_u128() != topic_id {
                return None;
            }
            let batch = receipt.find(client, &partition).await.ok()??;
            Some((partition, topic_id, Receipt::of(&batch)))
        };
        let dates = Vec::from_iter(self.iter().filter(|(.., receipt)| receipt.leader_epoch.is_none()).map(date));
        let dates = stream::iter(dates).buffer_unordered(CHECKS_AT_ONCE_MAX);
        let dated: Vec<_> = dates.take_until(tokio::time::sleep(DATING_PATIENCE)).collect().await;
        dated.into_iter().flatten().collect()
    }

    pub fn update(&mut self, newer: &Receipts) {
        newer.iter().for_each(|(partition, topic_id, receipt)| self.insert(&partition, topic_id, receipt));
    }

    /// Fails for good if Kafka has lost any of these batches. A topic that its owner has deleted has lost nothing.
    pub async fn check(&self, client: &Client, opened_as: Option<(i64, i16)>) -> Result<()> {
        let mut checks = Vec::new();
        for (name, (id, receipts)) in &self.0 {
            let topic = Topic::named(name);
            if client.has_topic(&topic, *id).await? {
                checks.extend(receipts.iter().map(|(index, receipt)| {
                    let (partition, receipt) = (topic.partition(*index), *receipt);
                    async move { receipt.check(client, &partition, opened_as).await }
                }));
            }
        }
        stream::iter(checks).buffer_unordered(CHECKS_AT_ONCE_MAX).try_collect().await
    }

    /// Fails for good if a remote tier holds another batch in the place of one of these. Nothing else reads the tier for
    /// a receipt, so no output waits for it. A batch that the tier is slow to give passes, until its next turn.
    pub async fn check_remote(&self, client: &Client) -> Result<()> {
        for (partition, topic_id, receipt) in self.iter() {
            let batch = client.remote_batch_at(&partition.clone().with_topic_id(topic_id), receipt.offset).await;
            if batch.is_some_and(|batch| !receipt.is_of(&batch)) {
                return Err(Error::fatal(partition.lost_output(receipt.offset)));
            }
        }
        Ok(())
    }
}

impl FromIterator<(Partition, u128, Receipt)> for Receipts {
    fn from_iter<I: IntoIterator<Item = (Partition, u128, Receipt)>>(all: I) -> Receipts {
        let mut receipts = Receipts::default();
        all.into_iter().for_each(|(partition, topic_id, receipt)| receipts.insert(&partition, topic_id, receipt));
        receipts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_receipt_of_format_23_has_no_epoch_and_a_later_one_keeps_its_own() {
        let former = Receipt { offset: u64::MAX, producer: (7, 3), leader_epoch: None };
        assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&(u64::MAX, 7i64, 3i16)).unwrap()), Ok(former));
        for receipt in [-1, 0, i32::MAX].map(|epoch| Receipt { leader_epoch: Some(epoch), ..former }) {
            assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&receipt).unwrap()), Ok(receipt));
        }
    }
}
