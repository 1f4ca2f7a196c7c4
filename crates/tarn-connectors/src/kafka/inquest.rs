//! Finding out what became of a transaction that may be torn, by looking for its marker in each of its partitions.
//!
//! Its sink was never told that it had committed, and so still has its frames. The next transaction gives the
//! partitions that aborted it what they lack, and passes over the others.

use super::client::{Client, Partition, Search};
use super::intent::Progress;
use super::records::{Kind, RecordBatch};
use super::tally::Transaction;
use crate::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tarn_protocol::TaskId;

const SEARCHES_AT_ONCE_MAX: usize = 8;

/// What one partition says of a transaction.
#[derive(Clone, Copy, PartialEq)]
enum Finding {
    Committed,
    Aborted,
    /// It has none of the transaction's messages.
    Absent,
    /// The place where they would be has been deleted, perhaps with the whole topic.
    Deleted,
}

/// The transactional id must have been initialised since, so that every marker that counts has been written.
pub async fn hold(
    client: &Client,
    task: TaskId,
    transaction: &Transaction,
    is_committed_here: bool,
) -> Result<Progress> {
    let search = |(partition, floor)| async move {
        let finding = examine(client, transaction, &partition, floor).await?;
        Ok::<_, Error>((partition, finding))
    };
    let searches = Vec::from_iter(transaction.intent.floors.iter().map(search));
    let findings: Vec<_> = stream::iter(searches).buffered(SEARCHES_AT_ONCE_MAX).try_collect().await?;
    let having =
        |wanted| findings.iter().filter(move |(_, finding)| *finding == wanted).map(|(partition, _)| partition);
    // A quiet sink's last commit may be older than its topics' retention.
    if is_committed_here && having(Finding::Aborted).next().is_none() {
        return Ok(transaction.intent.fulfilled());
    }

    let committed = Vec::from_iter(having(Finding::Committed).cloned());
    // A sink asks for a commit only when every partition has its messages.
    let was_whole = is_committed_here || !committed.is_empty();
    if let Some(partition) = having(Finding::Deleted).chain(having(Finding::Absent).filter(|_| was_whole)).next() {
        return Err(Error::Fatal(format!(
            "Kafka changed coordinators during task {task}'s last transaction, and has since deleted its messages from \
             {partition}, so nothing tells whether they were committed; raise the topic's retention"
        )));
    }
    if was_whole {
        let (some, all) = (committed.len(), findings.len());
        tracing::warn!("Kafka tore a transaction of task {task}, committing {some} of {all} partitions; mending it");
    }
    Ok(transaction.intent.fulfilled_in(&committed))
}

async fn examine(client: &Client, transaction: &Transaction, partition: &Partition, floor: u64) -> Result<Finding> {
    let id = client.describe_surely(&partition.topic).await?.map(|layout| layout.id.as_u128());
    if id.as_ref() != transaction.intent.topic_ids.get(partition.topic.name.as_str()) {
        return Ok(Finding::Deleted);
    }
    let mut has_messages = false;
    let judge = |batch: &RecordBatch| match batch.kind {
        _ if batch.producer_id != transaction.producer_id => None,
        Kind::Commit if has_messages => Some(Finding::Committed),
        Kind::Abort if has_messages => Some(Finding::Aborted),
        // After this the transaction's messages would be refused. Other markers are those of the one before.
        Kind::Abort if batch.producer_epoch > transaction.producer_epoch => Some(Finding::Absent),
        kind => {
            has_messages |= kind == Kind::Transactional && batch.producer_epoch == transaction.producer_epoch;
            None
        }
    };
    match client.search(partition, floor, judge).await? {
        Search::Found(finding) => Ok(finding),
        Search::Deleted => Ok(Finding::Deleted),
        Search::Ended => Err(Error::Unavailable(format!("{partition} does not yet show how a transaction ended"))),
    }
}
