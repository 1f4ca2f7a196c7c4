//! Sinks' positions, in a topic that never expires and that several sinks share.
//!
//! A reader matches each record with its transaction's marker itself, so another sink's open transaction does not
//! hold it up, as it would a `read_committed` consumer. To keep that reading short, writers now and then append a
//! summary and delete what it covers. A partition that starts later than any summary covers has lost something, and
//! says so: a lost position is never mistaken for "nothing committed".

use super::client::{Appended, Client, Partition, Producer, ScanEnd, Scanned};
use super::inquest;
use super::intent::{Intent, Progress};
use super::pins::foreign;
use super::tally::{Fate, Note, Reading, Tally, Transaction};
use crate::{Error, Message, Result};
use std::sync::Arc;
use std::time::Duration;
use tarn_protocol::TaskId;
use tokio::task::JoinHandle;

/// A partition is summarised when it has this many offsets. A commit takes two, and about 270 bytes.
const OFFSETS_MAX: u64 = 2048;
/// A summary that has failed is not tried again at once.
const SUMMARY_PAUSE: Duration = Duration::from_secs(2);

const KEY: &[u8] = b"position";

/// One partition of the positions topic.
pub struct Positions {
    client: Arc<Client>,
    pub partition: Partition,
    summarising: Option<JoinHandle<()>>,
}

impl Positions {
    pub fn new(client: Arc<Client>, partition: Partition) -> Positions {
        Positions { client, partition, summarising: None }
    }

    /// Hands `write` the message that records an intent, for it to put in that transaction.
    pub fn record(task: TaskId, intent: Intent, write: impl FnOnce(Message<'_>)) {
        write(Message::new(Some(KEY), &Note::Intent(task, intent).encode()));
    }

    pub async fn last_transaction(&self, task: TaskId) -> Result<Option<Transaction>> {
        let (Tally(mut tally), _) = self.tally().await?;
        Ok(tally.remove(&task))
    }

    /// What the task has committed. `producer` must have initialised its transactional id just before `last` was read.
    pub async fn judge(
        &self,
        task: TaskId,
        mut last: Transaction,
        producer: &Producer,
        outputs: &[String],
    ) -> Result<Progress> {
        if last.has_lost_marker(producer.identity()) {
            return Err(inquest::lost_marker(&self.client, task, &self.partition));
        }
        // The job may have no right to read a topic that it no longer writes.
        let receipts = &mut last.intent.before.receipts;
        *receipts = receipts.filter(|partition| outputs.iter().any(|name| name == partition.topic.name.as_str()));
        receipts.check(&self.client, Some(producer.identity())).await?;
        let progress = match last.fate {
            Fate::Open | Fate::Aborted => last.intent.before.clone(),
            _ => inquest::hold(&self.client, task, &last, producer).await?,
        };
        if !matches!(last.fate, Fate::Open | Fate::Aborted) {
            self.settle(last.offset, progress.clone()).await?;
        }
        Ok(progress)
    }

    /// Records what the transaction whose intent is at `offset` came to, while the output still shows that.
    pub async fn settle(&self, offset: u64, progress: Progress) -> Result<()> {
        self.append(Note::Verdict(offset, progress)).await
    }

    /// Given where a position was just put, starts a summary in the background if one is due.
    pub fn keep_short(&mut self, appended: Appended) {
        let is_long = appended.offset.saturating_sub(appended.first_offset) >= OFFSETS_MAX;
        if is_long && self.summarising.as_ref().is_none_or(JoinHandle::is_finished) {
            let positions = Positions::new(self.client.clone(), self.partition.clone());
            self.summarising = Some(tokio::spawn(async move {
                if let Err(error) = positions.summarise().await {
                    tracing::warn!("cannot shorten {}: {error}", positions.partition);
                }
                tokio::time::sleep(SUMMARY_PAUSE).await;
            }));
        }
    }

    async fn summarise(&self) -> Result<()> {
        let (tally, covers_below) = self.tally().await?;
        self.append(Note::Summary { covers_below, tally }).await?;
        self.client.delete_before(&self.partition, covers_below).await
    }

    async fn append(&self, note: Note) -> Result<()> {
        self.client.append_one(&self.partition, Message::new(Some(KEY), &note.encode())).await.map(drop)
    }

    /// The tally of everything acknowledged so far, and the offset where that ends.
    async fn tally(&self) -> Result<(Tally, u64)> {
        let partition = &self.partition;
        let add = |reading: &mut Reading, scanned: Scanned<'_>| {
            reading.add(&scanned).ok_or_else(|| foreign(partition, &scanned))
        };
        // A scan finds its start before its end, and a summary is appended before anything is deleted.
        let (reading, offsets) = self.client.scan(partition, ScanEnd::Acknowledged, add).await?;
        if reading.covered_below < offsets.start {
            return Err(Error::fatal(format!(
                "something other than Tarn has deleted the records of {partition} before offset {}, so nothing tells \
                 what the job has committed",
                offsets.start
            )));
        }
        Ok((reading.tally(), offsets.end))
    }
}
