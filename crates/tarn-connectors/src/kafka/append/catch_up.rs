//! Adding to a bookmark what was written after it.

use super::POSITION_HEADER;
use super::bookmark::{Bookmark, Listing};
use super::header::Header;
use super::search::find_last;
use crate::kafka::client::{Client, Partition};
use crate::kafka::receipts::Receipt;
use crate::kafka::records::{Kind, RecordBatch};
use crate::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::HashMap;
use std::ops::Range;
use tarn_protocol::TaskId;

pub(super) const PARTITIONS_AT_ONCE_MAX: usize = 64;

pub(super) struct CatchUp<'a> {
    pub client: &'a Client,
    pub task: TaskId,
    /// The offsets of each listed partition's marker, up to which it is searched. A stand-in's are empty.
    pub fences: HashMap<Partition, Range<u64>>,
}

impl CatchUp<'_> {
    pub async fn run(self, bookmark: &mut Bookmark) -> Result<()> {
        let searches = Vec::from_iter(bookmark.listed.iter().map(|it| self.last_header(it, bookmark.producer_id)));
        let found: Vec<_> = stream::iter(searches).buffered(PARTITIONS_AT_ONCE_MAX).try_collect().await?;
        bookmark.set_aside.settle(found.iter().any(Option::is_some));
        for (listing, last) in bookmark.listed.iter_mut().zip(found) {
            let (header, receipt) = last.unzip();
            let Header { end, frontier } = header.unwrap_or_default();
            receipt.into_iter().for_each(|it| bookmark.receipts.insert(&listing.partition(), listing.topic_id, it));
            (listing.end, listing.floor) = (listing.end.max(end), self.fences[&listing.partition()].end);
            bookmark.frontier = bookmark.frontier.max(frontier);
        }
        Ok(())
    }

    async fn last_header(&self, listing: &Listing, producer_id: i64) -> Result<Option<(Header, Receipt)>> {
        let partition = listing.partition();
        let unknown = |why: &str| {
            Error::fatal(format!("{partition} {why}, so nothing tells what task {} has committed there", self.task))
        };
        let fence =
            self.fences.get(&partition).ok_or_else(|| unknown("has been deleted while the job was using it"))?;
        if fence.start < listing.floor {
            return Err(unknown("has lost messages that Kafka had confirmed"));
        }
        // The inner `None` is a batch of this sink's whose last message, and so its header, has been compacted away.
        let pick = |batch: &RecordBatch, buffer: &[u8]| {
            if batch.producer_id != producer_id || batch.kind != Kind::Plain {
                return Ok(None);
            }
            let unreadable = |why| Error::fatal(partition.unreadable(batch.offsets.start, why));
            let value = batch.last_header(buffer, POSITION_HEADER).map_err(unreadable)?;
            Ok(Some(value.and_then(|value| Some((Header::decode(&value)?, Receipt::of(batch))))))
        };
        let last = find_last(self.client, &partition, listing.floor..fence.start, pick).await?;
        if last.has_gap || matches!(last.found, Some(None)) {
            return Err(unknown(&format!(
                "has had messages after offset {} removed; its retention.ms and min.compaction.lag.ms must outlast an outage",
                listing.floor
            )));
        }
        Ok(last.found.flatten())
    }
}
