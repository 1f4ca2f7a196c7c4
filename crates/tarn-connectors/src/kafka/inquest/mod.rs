//! Finding out what became of a sink's last transaction, by looking for its marker in each of its partitions.
//!
//! If it is torn, its sink was never told that it had committed, and so still has its frames. The next transaction gives the
//! partitions that aborted it what they lack, and passes over the others.

#[cfg(test)]
mod tests;

use super::client::{Client, Partition, Producer, Search};
use super::intent::Progress;
use super::receipts::{Receipt, has_markers};
use super::records::{Kind, RecordBatch};
use super::tally::{Fate, Transaction};
use crate::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tarn_protocol::TaskId;

const SEARCHES_AT_ONCE_MAX: usize = 8;

/// What one partition says of a transaction.
#[derive(Clone, Copy, PartialEq)]
enum Finding {
    /// With its last batch there.
    Committed(Receipt),
    Aborted,
    /// It has none of the transaction's messages.
    Absent,
    /// The place where they would be has been deleted, perhaps with the whole topic.
    Deleted,
    /// The partition ends before its marker.
    Unfinished,
}

/// `producer` must have initialised the transactional id since, so that every marker that counts has been written.
pub async fn hold(client: &Client, task: TaskId, transaction: &Transaction, producer: &Producer) -> Result<Progress> {
    let Transaction { intent, fate, .. } = transaction;
    let search = |(partition, floor)| async move {
        let finding = examine(client, producer, transaction, &partition, floor).await?;
        Ok::<_, Error>((partition, floor, finding))
    };
    let searches = Vec::from_iter(intent.floors.iter().map(search));
    let findings: Vec<_> = stream::iter(searches).buffered(SEARCHES_AT_ONCE_MAX).try_collect().await?;
    let is_in_doubt = matches!(fate, Fate::InDoubt { .. });
    let mut committed = Vec::new();
    for (partition, _, finding) in &findings {
        if let Finding::Committed(receipt) = finding {
            committed.push((partition.clone(), intent.topic_ids[partition.topic.name.as_str()], *receipt));
        }
    }
    // A sink asks for a commit only when every partition has its messages.
    let was_whole = *fate != Fate::InDoubt { is_committed_here: false } || !committed.is_empty();
    let is_settled = has_markers((transaction.producer_id, transaction.producer_epoch), producer.identity());
    for (partition, floor, finding) in &findings {
        return Err(match finding {
            Finding::Unfinished if !is_settled => {
                Error::Unavailable(format!("{partition} does not yet show how a transaction ended"))
            }
            // Kafka will write no other marker, and the lost one may have been the only commit of a torn transaction.
            Finding::Unfinished if !was_whole => lost_marker(client, task, partition),
            Finding::Deleted if is_in_doubt => Error::fatal(format!(
                "Kafka changed coordinators during task {task}'s last transaction, and has since deleted its messages from \
                 {partition}, so nothing tells whether they were committed; raise the topic's retention"
            )),
            Finding::Unfinished | Finding::Absent if was_whole => Error::fatal(partition.lost_output(*floor)),
            Finding::Aborted if !is_in_doubt => Error::fatal(partition.lost_output(*floor)),
            _ => continue,
        });
    }

    let (some, all) = (committed.len(), findings.len());
    let mut progress = match was_whole {
        false => intent.before.clone(),
        true if !is_in_doubt || some == all => intent.fulfilled(),
        true => {
            tracing::warn!(
                "Kafka tore a transaction of task {task}, committing {some} of {all} partitions; mending it"
            );
            intent.fulfilled_in(&Vec::from_iter(committed.iter().map(|(partition, ..)| partition.clone())))
        }
    };
    committed.into_iter().for_each(|(partition, id, receipt)| progress.receipts.insert(&partition, id, receipt));
    Ok(progress)
}

/// The error for a partition that lacks the marker of the task's last transaction, although Kafka has ended that.
pub fn lost_marker(client: &Client, task: TaskId, partition: &Partition) -> Error {
    let other_cause = match client.may_drop_markers() {
        true => ", or a broker of release 4.3 or later never wrote the marker (KAFKA-20734)",
        false => "",
    };
    Error::fatal(format!(
        "Kafka has ended task {task}'s last transaction, but {partition} has no marker for it, so nothing tells whether \
         it was committed there. The partition has lost its end, as by an unclean election, a power loss or a restored \
         backup{other_cause}; see docs/kafka.md for how to prevent that"
    ))
}

async fn examine(
    client: &Client,
    producer: &Producer,
    transaction: &Transaction,
    partition: &Partition,
    floor: u64,
) -> Result<Finding> {
    let id = client.describe_surely(&partition.topic).await?.map(|layout| layout.id.as_u128());
    if id.as_ref() != transaction.intent.topic_ids.get(partition.topic.name.as_str()) {
        return Ok(Finding::Deleted);
    }
    let new_judge = || {
        let mut last = None;
        move |batch: &RecordBatch| match (batch.kind, last) {
            _ if batch.producer_id != transaction.producer_id => None,
            (Kind::Commit, Some(receipt)) => Some(Finding::Committed(receipt)),
            (Kind::Abort, Some(_)) => Some(Finding::Aborted),
            // After this the transaction's messages would be refused, also if compaction has since emptied it. Other markers
            // are those of the one before.
            (Kind::Abort | Kind::Other, None) if batch.producer_epoch > transaction.producer_epoch => {
                Some(Finding::Absent)
            }
            (Kind::Transactional, _) if batch.producer_epoch == transaction.producer_epoch => {
                last = Some(Receipt::of(batch));
                None
            }
            _ => None,
        }
    };
    let mut search = client.search(partition, floor, new_judge()).await?;
    if matches!(search, Search::Ended) {
        producer.learn_leaders().await?;
        search = client.search_surely(partition, floor, new_judge).await?;
    }
    Ok(match search {
        Search::Found(finding) => finding,
        Search::Deleted => Finding::Deleted,
        Search::Ended => Finding::Unfinished,
    })
}
