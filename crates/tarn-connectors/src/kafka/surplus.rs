//! Finding output that a sink's own topic knows nothing of.
//!
//! Receipts show that the output has all that a bookmark or a position says, but not that it has no more. It has more if that
//! topic has lost its end, which takes a change of leader. So after one, a sink that opens asks every partition of its outputs
//! when its producer last wrote there, and reads those in which that may be since its last record. A partition may have
//! [forgotten](super::forgotten) that.

use super::Kafka;
use super::client::{LastWrite, Partition, Search, Topic};
use super::records::{Kind, RecordBatch};
use super::tally::Transaction;
use crate::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tarn_protocol::{Halt, TaskId};

const PARTITIONS_AT_ONCE_MAX: usize = 64;
/// How far the timestamps of one sink's batches and markers may be out of order.
const SKEW_MS: i64 = 1000;

/// The last record that a sink has found in its `partition` of the bookmarks or the positions.
pub(super) struct LastRecord<'a> {
    pub task: TaskId,
    pub partition: &'a Partition,
    /// It is 0 if there is none.
    pub offset: u64,
    /// Its producer id. The sink has another if Kafka has forgotten its transactional id since.
    pub written_by: i64,
    /// The producer id and epoch that the sink has just been given.
    pub opened_as: (i64, i16),
}

impl Kafka {
    /// Fails if a partition that `may_have_more` has a batch of the producer's which `is_surplus`.
    pub(super) async fn refuse_surplus(
        &self,
        LastRecord { task, partition: own, offset, written_by, opened_as: (producer_id, epoch) }: LastRecord<'_>,
        may_have_more: impl Fn(&Partition, LastWrite) -> bool + Sync,
        is_surplus: impl Fn(&RecordBatch, &[u8]) -> bool + Sync,
    ) -> Result<()> {
        let Some(since_ms) = self.time_before_election(own, offset).await? else { return Ok(()) };
        let (client, may_have_more, is_surplus) = (&self.client, &may_have_more, &is_surplus);
        let (period, ids) = (&*self.forgotten_period().await?, [producer_id, written_by]);
        let may_be_forgotten = period.times_ms.start.max(since_ms) < period.times_ms.end;
        let check = |partition: Partition| async move {
            let last = match client.last_write(&partition, producer_id).await {
                // Another maker's broker may lack the request.
                Err(Error::Fatal(_)) => None,
                last => last?,
            };
            let is_suspect = match last {
                Some(last) => last.timestamp_ms >= since_ms && may_have_more(&partition, last),
                None => {
                    may_be_forgotten
                        && may_have_more(&partition, LastWrite { epoch: i32::MAX, timestamp_ms: i64::MAX })
                        && self.has_written(period, &partition, ids).await?
                }
            };
            if !is_suspect {
                return Ok(());
            }
            let floor = client.first_offset_since(&partition, since_ms as u64).await?;
            let pick = |it: &RecordBatch, buffer: &[u8]| {
                let is_successor = it.producer_id == producer_id && it.producer_epoch > epoch;
                (ids.contains(&it.producer_id) && is_surplus(it, buffer)).then_some(is_successor)
            };
            match client.search_contents(&partition, floor, pick).await? {
                Search::Found(true) => Err(Error::Fenced),
                Search::Found(false) => Err(Error::Fatal(Halt::store_loss(format!(
                    "{own} has lost its end, so nothing tells what task {task} has committed to {partition}; \
                     see docs/kafka.md for how to prevent that"
                )))),
                Search::Deleted | Search::Ended => Ok(()),
            }
        };
        let mut checks = Vec::new();
        for topic in self.job.outputs.iter().map(|name| Topic::named(name)) {
            let count = client.describe(&topic).await?.map_or(0, |layout| layout.partitions());
            checks.extend((0..count).map(|index| check(topic.partition(index))));
        }
        stream::iter(checks).buffer_unordered(PARTITIONS_AT_ONCE_MAX).try_collect().await
    }

    /// The same for a transactional sink. A commit's marker has its transaction's epoch or the next.
    pub(super) async fn refuse_later_commits(
        &self,
        task: TaskId,
        partition: &Partition,
        last: Option<&Transaction>,
        opened_as: (i64, i16),
    ) -> Result<()> {
        if self.is_waived(last.map(Transaction::epoch).unwrap_or_default()) {
            return Ok(());
        }
        let offset = last.map_or(0, |it| it.offset);
        // The commit that uses up a producer id has that id in its markers, so any under the next is a later one.
        let epoch_max =
            last.filter(|it| it.producer_id == opened_as.0).map_or(-1, |it| i32::from(it.producer_epoch) + 1);
        let (written_by, its_epoch) = last.map_or(opened_as, |it| (it.producer_id, it.producer_epoch));
        let is_later = |it: &RecordBatch, _: &[u8]| {
            let most = if it.producer_id == opened_as.0 { epoch_max } else { i32::from(its_epoch) + 1 };
            it.kind == Kind::Commit && i32::from(it.producer_epoch) > most
        };
        let last = LastRecord { task, partition, offset, written_by, opened_as };
        self.refuse_surplus(last, |_, last| last.epoch > epoch_max, is_later).await
    }

    /// A time before anything that followed `offset` was written, unless the partition has had one leader since.
    async fn time_before_election(&self, partition: &Partition, offset: u64) -> Result<Option<i64>> {
        let leader_epoch = self.client.leader_epoch(partition).await?;
        if leader_epoch == 0 {
            return Ok(None);
        }
        if offset == 0 && self.client.end_offset(partition).await? == 0 {
            return Ok(Some(0));
        }
        let offset = offset.max(self.client.first_offset(partition).await?);
        let fetched = self.client.read_uncommitted(partition, offset).await?;
        let changed = || Error::Unavailable(format!("{partition} changed while a sink was searching it"));
        let batch = fetched.and_then(|it| it.batches.into_iter().next()).ok_or_else(changed)?;
        // If even its first batch is the present leader's, it may have lost them all.
        Ok(match batch.leader_epoch < leader_epoch {
            true => Some((batch.timestamp_ms - SKEW_MS).max(0)),
            false => (offset == 0).then_some(0),
        })
    }
}
