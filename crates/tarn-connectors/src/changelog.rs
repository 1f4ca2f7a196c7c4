//! Reading a partition that fills a table, without missing a deletion.
//!
//! Compaction leaves each key's last message, but drops a tombstone after a while. A reader that comes later than that sees
//! only a gap in the offsets, and its table would keep the key for good. So a position notes when it was last at the
//! partition's end, since every later tombstone is younger than that. A gap is passed only while none can be old enough.

use crate::landmark::FirstLoad;
use crate::{Batch, Compaction, Error, Input, InputPosition, Landmark, Reader, Result};
use async_trait::async_trait;
use std::sync::Arc;
use std::time::Duration;
use tarn_protocol::Halt;
use tarn_threads::Mutex;

/// A first load may take this much longer than tombstones are kept, or a topic that keeps them for a moment could never be loaded.
const LOAD_GRACE_MS: u64 = 60_000;
const RETENTION_AGE_MAX_MS: u64 = 10_000;

fn too_late(stream: &str, partition: u32, behind: Duration, retention: Duration) -> Error {
    Error::Fatal(Halt::missed_deletions(
        stream,
        format!(
            "it has not been at the end of partition {partition} for {}, and Kafka has compacted what it has yet to read, \
         keeping tombstones for only {} (delete.retention.ms); see docs/time-and-tables.md",
            humantime::format_duration(Duration::from_secs(behind.as_secs() + 1)),
            humantime::format_duration(retention),
        ),
    ))
}

/// The lower of the `present` retention and that which a landmark has noted.
fn retention_since(landmark: Landmark, present: Duration) -> Duration {
    let noted = landmark.retention_ms.filter(|_| present < Duration::MAX);
    noted.map_or(present, |noted_ms| present.min(Duration::from_millis(noted_ms)))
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
    let retention = retention_since(at.landmark, input.tombstone_retention(stream).await?);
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
    /// With the time at which it was asked for.
    retention: Option<(Duration, u64)>,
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
        let Landmark { current_at_ms, retention_ms, .. } = *used.lock();
        let fetched = Landmark { current_at_ms, retention_ms, ..from.landmark };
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

    async fn present_retention(&mut self) -> Result<Duration> {
        let now_ms = (self.now_ms)();
        Ok(match self.retention {
            Some((retention, at_ms)) if now_ms.abs_diff(at_ms) < RETENTION_AGE_MAX_MS => retention,
            _ => self.retention.insert((self.input.tombstone_retention(&self.stream).await?, now_ms)).0,
        })
    }

    fn check_gap(&self, current_at_ms: u64, present: Duration) -> Result<()> {
        let behind = Duration::from_millis((self.now_ms)().saturating_sub(current_at_ms));
        let retention = retention_since(self.fetched, present);
        if behind <= retention { Ok(()) } else { Err(too_late(&self.stream, self.partition, behind, retention)) }
    }

    /// Each replica is compacted by itself, so the next may have long dropped the tombstone of a value that the last has given.
    /// It has not, if it still has all that a first load has read. Gives the epoch of the leader that is known to have that.
    async fn check_replica(&mut self) -> Result<i32> {
        let (input, stream, partition) = (&*self.input, &self.stream, self.partition);
        let (tenure, mut read) = (input.tenure(stream, partition).await?, self.fetched);
        let leader_epoch = *tenure.end();
        self.unchecked.iter().for_each(|batch| read.pass(batch, batch.len()));
        let load = self.fetched.first_load.filter(|load| !tenure.contains(&load.leader_epoch));
        let Some((FirstLoad { messages, .. }, last)) = load.zip(read.witness) else { return Ok(leader_epoch) };
        let (mut offset, mut found) = (input.first_offset(stream, partition).await?, 0);
        let mut reader = input.read(stream, partition, offset);
        while offset <= last.offset {
            let batch = reader.next().await?;
            found += (0..batch.len()).filter(|index| batch.offset(*index) <= last.offset).count() as u64;
            offset = batch.end();
        }
        let messages = messages + self.unchecked.as_ref().map_or(0, Batch::len) as u64;
        if found >= messages || input.compaction(stream).await? == Compaction::Off {
            return Ok(leader_epoch);
        }
        Err(Error::Fatal(Halt::missed_deletions(
            stream,
            format!(
                "partition {partition} changed leaders during its first load, and the new one has compacted it further; see \
             docs/time-and-tables.md"
            ),
        )))
    }

    /// Notes that all which the partition had at this time has been handed out.
    fn note_end(&mut self, time_ms: u64, retention_ms: Option<u64>) {
        self.fetched = Landmark { current_at_ms: Some(time_ms), retention_ms, ..self.fetched };
        let mut used = self.used.lock();
        // A first load has ended, and its grace with it.
        used.current_at_ms = used.current_at_ms.min(Some(time_ms));
        let last_offset = |landmark: &Landmark| landmark.witness.map(|witness| witness.offset);
        for end in self.awaited.take().into_iter().chain([self.fetched]) {
            match last_offset(&end) <= last_offset(&used) {
                true => (used.current_at_ms, used.retention_ms) = (end.current_at_ms, end.retention_ms),
                false => _ = self.awaited.get_or_insert(end),
            }
        }
    }
}

#[async_trait]
impl Reader for ChangelogReader {
    async fn poll(&mut self) -> Result<Option<Batch>> {
        let retention = self.present_retention().await?;
        let retention_ms = retention.as_millis().try_into().ok();
        let (asked_ms, is_fresh) = ((self.now_ms)(), !self.has_backlog && self.unchecked.is_none());
        if self.unchecked.is_none() {
            self.unchecked = self.reader.poll().await?;
            self.has_backlog = self.reader.is_behind();
        }
        match self.fetched.witness.and(self.fetched.current_at_ms) {
            Some(at_ms) if self.unchecked.as_ref().is_some_and(|batch| batch.has_gap) => {
                self.check_gap(at_ms, retention)?
            }
            Some(_) => {}
            // No earlier tombstone can be for a message that is still there to be read.
            None => {
                for landmark in [&mut self.fetched, &mut *self.used.lock()] {
                    (landmark.current_at_ms, landmark.retention_ms) = (Some(asked_ms + LOAD_GRACE_MS), retention_ms);
                }
            }
        }
        let is_first_load = self.fetched.first_load.is_some() || self.fetched.witness.is_none() && self.has_backlog;
        if is_first_load && retention < Duration::MAX && self.unchecked.is_some() {
            let (leader_epoch, goes_on) = (self.check_replica().await?, self.has_backlog);
            self.unchecked.iter_mut().for_each(|batch| batch.first_load_epoch = goes_on.then_some(leader_epoch));
        }
        let batch = self.unchecked.take().inspect(|batch| self.fetched.pass(batch, batch.len()));
        if is_fresh && !self.has_backlog {
            self.note_end(asked_ms, retention_ms);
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
