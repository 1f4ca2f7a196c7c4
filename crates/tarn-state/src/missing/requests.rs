//! How reads of missing files use the object stores: how many at once, and when one is repeated.

use super::Sources;
use super::batch::unwanted;
use super::depth::{DEPTH, Depth};
use crate::{Error, Name, Segment, StoredPart};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tarn_threads::Mutex;
use tokio::sync::Semaphore;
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

/// One worker's reads of missing files.
pub(super) struct Requests {
    /// By the stores' numbers. In one queue, the reads of a slow store would soon have every turn.
    lanes: Mutex<HashMap<usize, Arc<Lane>>>,
    /// Over all lanes, since each read takes a connection.
    blocks_ahead: Semaphore,
    blocks_awaited: Semaphore,
    large: Semaphore,
}

/// The blocks that are read ahead from one store.
struct Lane {
    /// They are given in order, so the earliest input gets its rows first.
    turns: Semaphore,
    depth: Mutex<Depth>,
}

impl Default for Requests {
    fn default() -> Requests {
        Requests {
            lanes: Mutex::default(),
            blocks_ahead: Semaphore::new(*DEPTH.end()),
            blocks_awaited: Semaphore::new(AWAITED_BLOCKS_AT_ONCE),
            large: Semaphore::new(LARGE_AT_ONCE),
        }
    }
}

impl Requests {
    fn lane(&self, part: &StoredPart, file: Name) -> Arc<Lane> {
        let depth = Depth::new(part.has_several_stores());
        let new = || Arc::new(Lane { turns: Semaphore::new(depth.get()), depth: depth.into() });
        self.lanes.lock().entry(part.store_of(file)).or_insert_with(new).clone()
    }

    /// Whether any store is.
    pub fn is_saturated(&self) -> bool {
        self.lanes.lock().values().any(|lane| lane.depth.lock().is_saturated())
    }

    pub fn forget_delays(&self) {
        self.lanes.lock().values().for_each(|lane| lane.depth.lock().forget_delays());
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
        let lane = self.part_with(name).map(|part| requests.lane(&part, name)).ok_or_else(|| unwanted(segment))?;
        let lanes_turn = if is_block && !is_awaited { lane.turns.acquire().await.ok() } else { None };
        let _turn = queue.acquire().await.expect("no queue is closed");
        let (began, mut copies) = (Instant::now(), FuturesUnordered::new());
        loop {
            let read = self.part_with(name).and_then(|part| part.read(name, range.clone()));
            let read = read.ok_or_else(|| unwanted(segment))?;
            copies.extend((copies.len() < if is_block { COPIES_MAX } else { 1 }).then_some(read));
            let patience = (lane.depth.lock().mean() * REPEAT_FACTOR).max(REPEAT_AFTER_MIN).max(began.elapsed());
            match timeout(patience, copies.next()).await {
                Ok(Some(Ok(bytes))) => {
                    if let Some(turn) = lanes_turn {
                        turn.forget();
                        let has_lenders = self.has_holders();
                        lane.turns.add_permits(lane.depth.lock().note(began.elapsed(), has_lenders));
                    }
                    return Ok(bytes);
                }
                Ok(Some(Err(Error::Checkpoint { file, reason }))) => return Err(segment.lost(file, reason)),
                // The download meets the same failure, and reports it.
                Ok(_) => sleep(RETRY_PAUSE).await,
                Err(_) => {}
            }
        }
    }
}
