//! Reading a partition that fills a table, without missing a deletion.
//!
//! Compaction leaves each key's last message, but drops a tombstone after a while. A reader that comes later than that sees
//! only a gap in the offsets, and its table would keep the key for good. So a position notes when it was last at the
//! partition's end, since every later tombstone is younger than that. A gap is passed only while none can be old enough.

use crate::{Batch, Error, Input, InputPosition, Landmark, Reader, Result};
use async_trait::async_trait;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;

/// A first load may take this much longer than tombstones are kept, or a topic that keeps them for a moment could never be loaded.
const LOAD_GRACE_MS: u64 = 60_000;

/// How the fatal error of a [`ChangelogReader`] of this stream begins.
pub fn may_lack_deletions(stream: &str) -> String {
    format!("the job may have missed deletions in input {stream:?}")
}

fn too_late(stream: &str, partition: u32, behind: Duration, retention: Duration) -> Error {
    Error::Fatal(format!(
        "{}: it has not been at the end of partition {partition} for {}, and Kafka has compacted what it has yet to read, \
         keeping tombstones for only {} (delete.retention.ms); see docs/time-and-tables.md",
        may_lack_deletions(stream),
        humantime::format_duration(Duration::from_secs(behind.as_secs() + 1)),
        humantime::format_duration(retention),
    ))
}

/// Fails if a [`ChangelogReader`] that went on from `at` would, and changes nothing.
pub async fn vet_changelog(
    input: &dyn Input,
    stream: &str,
    partition: u32,
    at: InputPosition,
    now_ms: u64,
) -> Result<()> {
    let Some(current_at_ms) = at.landmark.witness.and(at.landmark.current_at_ms) else { return Ok(()) };
    let behind = Duration::from_millis(now_ms.saturating_sub(current_at_ms));
    let retention = input.tombstone_retention(stream).await?;
    match behind > retention && input.has_gap(stream, partition, at.offset).await? {
        true => Err(too_late(stream, partition, behind, retention)),
        false => Ok(()),
    }
}

/// A reader that fails rather than pass a gap in which a tombstone may have been dropped.
pub struct ChangelogReader {
    input: Arc<dyn Input>,
    stream: String,
    partition: u32,
    reader: Box<dyn Reader>,
    now_ms: Box<dyn Fn() -> u64 + Send>,
    /// Those of what it has handed out, and of what its caller has used. It keeps the time in both.
    fetched: Landmark,
    used: Arc<Mutex<Landmark>>,
    /// What `fetched` was at an end of the partition which `used` has yet to reach.
    awaited: Option<Landmark>,
    /// A batch that is kept back while the store is asked for its `retention`.
    unchecked: Option<Batch>,
    retention: Option<Duration>,
    /// Whether the reader may hold messages from an earlier answer of the store's.
    has_backlog: bool,
}

impl ChangelogReader {
    /// Like [`Input::read_on`]. The caller moves `used` past the messages that it has used, and stores that landmark.
    pub fn new(
        input: Arc<dyn Input>,
        (stream, partition): (&str, u32),
        from: InputPosition,
        used: Arc<Mutex<Landmark>>,
        now_ms: impl Fn() -> u64 + Send + 'static,
    ) -> ChangelogReader {
        let fetched = Landmark { current_at_ms: used.lock().current_at_ms, ..from.landmark };
        ChangelogReader {
            reader: input.read_on(stream, partition, from),
            input,
            stream: stream.to_owned(),
            partition,
            now_ms: Box::new(now_ms),
            fetched,
            used,
            awaited: None,
            unchecked: None,
            retention: None,
            has_backlog: false,
        }
    }

    async fn check_gap(&mut self, current_at_ms: u64) -> Result<()> {
        let behind = Duration::from_millis((self.now_ms)().saturating_sub(current_at_ms));
        let retention = match self.retention {
            Some(retention) if behind <= retention => retention,
            _ => *self.retention.insert(self.input.tombstone_retention(&self.stream).await?),
        };
        if behind <= retention { Ok(()) } else { Err(too_late(&self.stream, self.partition, behind, retention)) }
    }

    /// Notes that all which the partition had at this time has been handed out.
    fn note_end(&mut self, time_ms: u64) {
        (self.fetched.current_at_ms, self.retention) = (Some(time_ms), None);
        let mut used = self.used.lock();
        // A first load has ended, and its grace with it.
        used.current_at_ms = used.current_at_ms.min(Some(time_ms));
        let last_offset = |landmark: &Landmark| landmark.witness.map(|witness| witness.offset);
        for end in self.awaited.take().into_iter().chain([self.fetched]) {
            match last_offset(&end) <= last_offset(&used) {
                true => used.current_at_ms = end.current_at_ms,
                false => _ = self.awaited.get_or_insert(end),
            }
        }
    }
}

#[async_trait]
impl Reader for ChangelogReader {
    async fn poll(&mut self) -> Result<Option<Batch>> {
        let (asked_ms, is_fresh) = ((self.now_ms)(), !self.has_backlog && self.unchecked.is_none());
        if self.unchecked.is_none() {
            self.unchecked = self.reader.poll().await?;
            self.has_backlog = self.reader.is_behind();
        }
        match self.fetched.witness.and(self.fetched.current_at_ms) {
            Some(at_ms) if self.unchecked.as_ref().is_some_and(|batch| batch.has_gap) => self.check_gap(at_ms).await?,
            Some(_) => {}
            // No earlier tombstone can be for a message that is still there to be read.
            None => {
                self.fetched.current_at_ms = Some(asked_ms + LOAD_GRACE_MS);
                self.used.lock().current_at_ms = self.fetched.current_at_ms;
            }
        }
        let batch = self.unchecked.take().inspect(|batch| self.fetched.pass(batch, batch.len()));
        if is_fresh && !self.has_backlog {
            self.note_end(asked_ms);
        }
        Ok(batch)
    }

    fn limit_batches(&mut self, size_bytes: usize) {
        self.reader.limit_batches(size_bytes);
    }

    fn confirm_quiet(&mut self, every: Duration) {
        self.reader.confirm_quiet(every);
    }

    fn is_behind(&self) -> bool {
        self.reader.is_behind()
    }

    fn is_held_by_transaction(&self) -> bool {
        self.reader.is_held_by_transaction()
    }
}

#[cfg(test)]
mod tests;
