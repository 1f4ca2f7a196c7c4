//! Looking for things at the end of a partition.

use crate::kafka::client::{Client, Partition};
use crate::kafka::records::{Kind, RecordBatch};
use crate::{Error, Result};
use std::ops::Range;
use std::time::Duration;
use tokio::time::Instant;

/// A backward search looks at this many offsets first, and then at eight times as many each time.
const FIRST_WINDOW: u64 = 256;
/// Kafka 4.3 and 4.4 never write the marker of a partition that had no leader at the time.
const MARKER_PATIENCE: Duration = Duration::from_secs(2);

/// A transaction's marker.
#[derive(Clone, Copy)]
pub(super) struct Marker {
    pub offset: u64,
    pub timestamp_ms: i64,
}

/// Waits for the first marker of this producer and epoch at or after `offset`. Gives `None` if it does not come soon.
///
/// A marker that a consumer can read is replicated, and so is everything before it. The coordinator's word shows neither.
pub(super) async fn await_marker(
    client: &Client,
    partition: &Partition,
    mut offset: u64,
    (producer_id, epoch): (i64, i16),
) -> Result<Option<Marker>> {
    let (began, mut is_at_end) = (Instant::now(), false);
    while !is_at_end || began.elapsed() < MARKER_PATIENCE {
        let Some(fetched) = client.read_uncommitted(partition, offset).await? else {
            return Err(Error::Unavailable(format!("{partition} changed while a sink was searching it")));
        };
        for batch in fetched.batches.iter().filter(|batch| batch.producer_id == producer_id) {
            if batch.producer_epoch > epoch {
                return Err(Error::Fenced);
            } else if batch.producer_epoch == epoch && batch.kind == Kind::Abort {
                return Ok(Some(Marker { offset: batch.offsets.start, timestamp_ms: batch.timestamp_ms }));
            }
        }
        is_at_end = fetched.buffer.len() < 64 << 10;
        offset = fetched.batches.last().map_or(offset, |last| last.offsets.end);
    }
    Ok(None)
}

/// What a backward search has found.
pub(super) struct Last<T> {
    pub found: Option<T>,
    /// Whether retention or compaction has removed anything after that, so that there may have been a later one.
    pub has_gap: bool,
}

/// Finds the last batch within `offsets` in which `pick` finds something. It is given the buffer that the batch is in.
pub(super) async fn find_last<T>(
    client: &Client,
    partition: &Partition,
    offsets: Range<u64>,
    pick: impl Fn(&RecordBatch, &[u8]) -> Result<Option<T>>,
) -> Result<Last<T>> {
    let (mut end, mut window, mut has_gap) = (offsets.end, FIRST_WINDOW, false);
    let mut floor = offsets.start;
    while end > floor {
        let start = end.saturating_sub(window).max(floor);
        let (mut offset, mut found, mut has_gap_here) = (start, None, false);
        while offset < end {
            let Some(fetched) = client.read_uncommitted(partition, offset).await? else {
                floor = floor.max(client.first_offset(partition).await?);
                (offset, has_gap_here) = (floor, true);
                if floor <= start {
                    return Err(Error::Unavailable(format!("{partition} changed while a sink was searching it")));
                }
                continue;
            };
            if fetched.batches.is_empty() {
                return Err(Error::Unavailable(format!(
                    "the leader of {partition} has not yet reached offset {offset}"
                )));
            }
            for batch in &fetched.batches {
                has_gap_here |= offset < end && batch.offsets.start > offset;
                offset = batch.offsets.end;
                if batch.offsets.start < end
                    && let Some(picked) = pick(batch, &fetched.buffer)?
                {
                    (found, has_gap_here) = (Some(picked), false);
                }
            }
        }
        has_gap |= has_gap_here;
        if found.is_some() {
            return Ok(Last { found, has_gap });
        }
        (end, window) = (start, window * 8);
    }
    Ok(Last { found: None, has_gap })
}
