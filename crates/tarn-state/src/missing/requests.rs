//! How reads of missing files use the object store: how many at once, when one is repeated, and how downloads make way.

use super::Sources;
use super::batch::unwanted;
use super::depth::{DEPTH, Depth};
use crate::{Error, Segment};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use std::ops::Range;
use std::time::Duration;
use tokio::sync::{Semaphore, watch};
use tokio::time::{Instant, sleep, timeout};

const AWAITED_BLOCKS_AT_ONCE: usize = 128;
/// Larger requests are limited by the link, and more of them at once would only make each slower.
const BLOCK_BYTES_MAX: u64 = 64 << 10;
const LARGE_AT_ONCE: usize = 32;
/// Input is taken in order, so the slowest of many reads sets the pace. A read of a block is therefore made again once it has
/// taken this many times the mean. With S3's spread of delays, that is one in nine.
const REPEAT_FACTOR: u32 = 2;
const REPEAT_AFTER_MIN: Duration = Duration::from_millis(10);
const COPIES_MAX: usize = 3;
const RETRY_PAUSE: Duration = Duration::from_millis(200);
/// A download waits this long at most before each piece, since only its end ends the slow reads.
const YIELDING_MAX: Duration = Duration::from_millis(200);

/// One worker's reads of missing files.
pub(crate) struct Requests {
    /// Turns are given in order, so the earliest input gets its rows first. Awaited reads have a queue of their own.
    blocks_ahead: Semaphore,
    blocks_awaited: Semaphore,
    large: Semaphore,
    depth: Mutex<Depth>,
    /// How many batches a thread is waiting for.
    awaited: watch::Sender<usize>,
    /// How many of the worker's primaries have yet to be restored.
    restores: watch::Sender<usize>,
}

impl Default for Requests {
    fn default() -> Requests {
        Requests {
            blocks_ahead: Semaphore::new(*DEPTH.start()),
            blocks_awaited: Semaphore::new(AWAITED_BLOCKS_AT_ONCE),
            large: Semaphore::new(LARGE_AT_ONCE),
            depth: Mutex::default(),
            awaited: watch::Sender::new(0),
            restores: watch::Sender::new(0),
        }
    }
}

/// Downloads make way for as long as this lasts.
pub struct Awaited<'a>(&'a watch::Sender<usize>);

impl Awaited<'_> {
    fn among(count: &watch::Sender<usize>) -> Awaited<'_> {
        count.send_modify(|count| *count += 1);
        Awaited(count)
    }
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

impl Requests {
    pub(super) fn note_read(&self, is_awaited: bool) -> Option<Awaited<'_>> {
        is_awaited.then(|| Awaited::among(&self.awaited))
    }

    pub(super) fn note_restore(&self) -> Awaited<'_> {
        Awaited::among(&self.restores)
    }

    /// Holds a download's next file back until the job can step.
    pub async fn await_restores(&self) {
        let _ = self.restores.subscribe().wait_for(|count| *count == 0).await;
    }

    /// Holds a download's next piece back while a thread waits for a read. If the store is saturated, only the download helps.
    pub async fn make_way(&self) {
        if !self.depth.lock().is_saturated() {
            let _ = timeout(YIELDING_MAX, self.awaited.subscribe().wait_for(|count| *count == 0)).await;
        }
    }

    pub(super) fn forget_delays(&self) {
        self.depth.lock().forget_delays();
    }
}

impl Sources {
    /// Some bytes of a file's object, unchecked. It goes on through an outage, for as long as some part has the file.
    pub(super) async fn read_stored(
        &self,
        segment: &Segment,
        range: Range<u64>,
        is_awaited: bool,
    ) -> tarn_segments::Result<Bytes> {
        let (requests, name) = (&self.requests, segment.info().name);
        let is_block = range.end - range.start <= BLOCK_BYTES_MAX;
        let queue = match (is_block, is_awaited) {
            (true, false) => &requests.blocks_ahead,
            (true, true) => &requests.blocks_awaited,
            (false, _) => &requests.large,
        };
        let turn = queue.acquire().await.expect("no queue is closed");
        let (began, mut copies) = (Instant::now(), FuturesUnordered::new());
        loop {
            let read = self.part_with(name).and_then(|part| part.read(name, range.clone()));
            let read = read.ok_or_else(|| unwanted(segment))?;
            copies.extend((copies.len() < if is_block { COPIES_MAX } else { 1 }).then_some(read));
            let patience = (requests.depth.lock().mean() * REPEAT_FACTOR).max(REPEAT_AFTER_MIN).max(began.elapsed());
            match timeout(patience, copies.next()).await {
                Ok(Some(Ok(bytes))) => {
                    if is_block && !is_awaited {
                        turn.forget();
                        queue.add_permits(requests.depth.lock().note(began.elapsed()));
                    }
                    return Ok(bytes);
                }
                Ok(Some(Err(Error::Checkpoint { file, reason }))) => {
                    return Err(segment.damaged(&format!("it has not come, and checkpoint file {file} {reason}")));
                }
                // The download meets the same failure, and reports it.
                Ok(_) => sleep(RETRY_PAUSE).await,
                Err(_) => {}
            }
        }
    }
}
