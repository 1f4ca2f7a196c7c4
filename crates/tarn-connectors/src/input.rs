//! Input: partitioned streams that give the same messages each time they are read from the same offset.

use crate::{Continuity, Headers, InputPosition, Landmark, Message, Result, StartingOffsets};
use async_trait::async_trait;
use bytes::Bytes;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

/// A compressed message that unpacks to more than this is [truncated](Batch::is_truncated).
pub const MESSAGE_BYTES_MAX: usize = 64 << 20;

/// Where a job's sources read.
#[async_trait]
pub trait Input: Send + Sync {
    /// How many partitions the stream has now. The number may grow.
    async fn partitions(&self, stream: &str) -> Result<u32>;

    /// Whether it may have more than `count` now. It is cheap, and is answered whenever the partition `beside` can be read.
    async fn has_grown(&self, _stream: &str, _count: u32, _beside: u32) -> Result<bool> {
        Ok(false)
    }

    /// The age at which the store deletes messages, if it deletes them for nothing else. Otherwise it is zero.
    async fn retention(&self, _stream: &str) -> Result<Duration> {
        Ok(Duration::ZERO)
    }

    /// The oldest offset that a partition still holds.
    async fn first_offset(&self, stream: &str, partition: u32) -> Result<u64>;

    /// Where `start` is now, in each partition. Only a group can have no offset, and its fallback is left to the caller.
    async fn starting_offsets(&self, stream: &str, start: &StartingOffsets) -> Result<Vec<Option<u64>>>;

    /// Binds the job to the stream that has this name now, as a first read would. Offsets mean nothing in a later one.
    async fn pin(&self, _stream: &str) -> Result<()> {
        Ok(())
    }

    /// The offset after each partition's newest message, committed or not. A reader gets there once open transactions end.
    async fn end_offsets(&self, stream: &str) -> Result<Vec<u64>>;

    /// Whether the store may remove messages from the middle of the stream. The answer can change at any time.
    async fn compaction(&self, _stream: &str) -> Result<Compaction> {
        Ok(Compaction::Off)
    }

    /// Whether compaction has removed any of a partition's offsets from this one on.
    async fn has_gap(&self, _stream: &str, _partition: u32, _offset: u64) -> Result<bool> {
        Ok(false)
    }

    /// The latest leader epochs, in all of which one replica has served the partition. It goes by what the last fetch knew.
    async fn tenure(&self, _stream: &str, _partition: u32) -> Result<RangeInclusive<i32>> {
        Ok(0..=0)
    }

    /// For how long compaction leaves a tombstone, at least. The longest duration says that none can have been missed.
    async fn tombstone_retention(&self, _stream: &str) -> Result<Duration> {
        Ok(Duration::MAX)
    }

    /// What the stream holds now, for a job that may have lost its place in it.
    async fn extent(&self, stream: &str) -> Result<Extent>;

    /// What tells the stream that the job reads from any other of its name, if the store has such a thing.
    async fn identity(&self, _stream: &str) -> Result<Option<String>> {
        Ok(None)
    }

    /// Whether the last message that was read before `at` is there now. Unlike [`continuity`](Input::continuity), this
    /// makes no allowance for one that has been removed, or for a position that has none.
    async fn has_last_read(&self, stream: &str, partition: u32, at: InputPosition) -> Result<bool> {
        let Some(witness) = at.landmark.witness else { return Ok(false) };
        Ok(self.landmark_before(stream, partition, witness.offset + 1).await?.witness == Some(witness))
    }

    /// Starts reading a partition at `offset`.
    fn read(&self, stream: &str, partition: u32, offset: u64) -> Box<dyn Reader>;

    /// Goes on from where another reader stopped. If the partition no longer has what that one read, the first
    /// [`next`](Reader::next) fails.
    fn read_on(&self, stream: &str, partition: u32, from: InputPosition) -> Box<dyn Reader> {
        self.read(stream, partition, from.offset)
    }

    /// What lies before an offset now, for a source that begins there.
    async fn landmark_before(&self, stream: &str, partition: u32, offset: u64) -> Result<Landmark>;

    /// What [`read_on`](Input::read_on) would find, for a job that may have lost its place.
    async fn continuity(&self, stream: &str, partition: u32, at: InputPosition) -> Result<Continuity>;

    /// Whether the job has published an offset for each of these partitions.
    async fn has_published(&self, _stream: &str, _partitions: std::ops::Range<u32>) -> Result<bool> {
        Ok(true)
    }

    /// Shows outside tools how far the job has read, as `(partition, next offset)`. Tarn never reads it back.
    async fn publish_offsets(&self, _stream: &str, _offsets: &[(u32, u64)]) -> Result<()> {
        Ok(())
    }

    /// Says that the job will never again read before these, as `(partition, offset)`, so the store may delete that.
    async fn release(&self, _stream: &str, _offsets: &[(u32, u64)]) -> Result<()> {
        Ok(())
    }

    /// Says that the job is about to go on from a checkpoint which has read this far, as `(partition, offset)`. It takes
    /// back what was released, since the job may have new sources, and fails if the store has never reached the offsets.
    async fn resume(&self, _stream: &str, _offsets: &[(u32, u64)]) -> Result<()> {
        Ok(())
    }
}

/// Whether a store removes the messages that later ones of the same key have replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compaction {
    /// Reading the same offsets again gives the same messages, or an error.
    Off,
    /// Reading them again may give fewer.
    On,
    /// The store does not let this client find out.
    Undisclosed,
}

/// What an input stream holds.
#[derive(Clone, Debug)]
pub struct Extent {
    /// Each partition's offsets. A store that is sure to have all that the job has read need not say where they end.
    pub offsets: Vec<Range<u64>>,
    /// Whether it is another stream than the one of that name which the job has read.
    pub is_replaced: bool,
}

/// A place in one partition. It reads ahead by a bounded amount at most, and may be dropped at any moment.
#[async_trait]
pub trait Reader: Send {
    /// Waits for the next messages, for as long as the partition is quiet. Only durable, committed ones are given.
    ///
    /// After [`Unavailable`](crate::Error::Unavailable) the reader is still at the same offset. If what it needs has
    /// been deleted, the error is [`Fatal`](crate::Error::Fatal).
    async fn next(&mut self) -> Result<Batch> {
        loop {
            if let Some(batch) = self.poll().await? {
                return Ok(batch);
            }
        }
    }

    /// Like [`next`](Self::next), but gives `None` as soon as the store has answered that nothing more can be read. A
    /// healthy store does that about twice a second, or more often.
    async fn poll(&mut self) -> Result<Option<Batch>>;

    /// Asks for batches of about this size from now on. What was written as one batch may still come whole.
    fn limit_batches(&mut self, _size_bytes: usize) {}

    /// Has it say that there is nothing more only if the store holds no message back, and make sure this often that the store
    /// could take one.
    fn confirm_quiet(&mut self, _every: Duration) {}

    /// Whether the store's last answer showed that it has more, so that the next [`poll`](Self::poll) will not wait.
    fn is_behind(&self) -> bool {
        false
    }

    /// Whether the store's last answer showed that it has more, which cannot be read until an open transaction ends.
    fn is_held_by_transaction(&self) -> bool {
        false
    }
}

/// Consecutive messages of one partition, pointing into the buffer that they arrived in. Offsets may skip numbers.
#[derive(Clone, Debug, Default)]
pub struct Batch {
    buffer: Bytes,
    entries: Vec<Entry>,
    end: u64,
    /// The epoch of the leader that wrote all of it, if the store has such things.
    pub(crate) leader_epoch: Option<i32>,
    /// Whether compaction has removed any of the offsets that it passes.
    pub(crate) has_gap: bool,
    /// Where the partition ended when this was fetched, or 0 if the store does not say.
    pub(crate) partition_end: u64,
    /// If a changelog's first load goes on after it: the epoch of a leader that has all of that so far.
    pub(crate) first_load_epoch: Option<i32>,
}

/// A [`Message`] whose parts are ranges of a batch's buffer.
#[derive(Clone, Debug)]
pub(crate) struct Entry {
    pub offset: u64,
    /// Negative if it has none.
    pub timestamp_ms: i64,
    pub key: Option<Range<u32>>,
    pub value: Range<u32>,
    pub headers: Range<u32>,
    pub is_tombstone: bool,
    /// It is only the start of a message that is too large to hold.
    pub is_truncated: bool,
}

impl Batch {
    /// An empty batch whose messages will point into `buffer`.
    pub fn new(buffer: Bytes) -> Batch {
        Batch { buffer, ..Batch::default() }
    }

    #[inline]
    pub(crate) fn push(&mut self, entry: Entry) {
        self.end = entry.offset + 1;
        self.entries.push(entry);
    }

    /// Notes that the offsets below `end` hold nothing more to read, as after a transaction's marker.
    pub fn skip_to(&mut self, end: u64) {
        self.end = self.end.max(end);
    }

    /// The offset at which the next batch starts.
    pub fn end(&self) -> u64 {
        self.end
    }

    /// How many messages it has.
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    /// Whether it only skips offsets.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// The memory that it holds on to.
    pub fn size_bytes(&self) -> usize {
        self.buffer.len() + self.entries.len() * size_of::<Entry>()
    }

    /// The offset of the message at `index`.
    pub fn offset(&self, index: usize) -> u64 {
        self.entries[index].offset
    }

    /// Whether only the start of the message at `index` is here, or it stands for those that could not be unpacked. It must
    /// not be decoded as if it were whole.
    pub fn is_truncated(&self, index: usize) -> bool {
        self.entries[index].is_truncated
    }

    /// The message at `index`.
    #[inline]
    pub fn message(&self, index: usize) -> Message<'_> {
        let slice = |range: &Range<u32>| &self.buffer[range.start as usize..range.end as usize];
        let entry = &self.entries[index];
        Message {
            key: entry.key.as_ref().map(slice),
            value: slice(&entry.value),
            is_tombstone: entry.is_tombstone,
            headers: Headers::from_encoded(slice(&entry.headers)),
            timestamp_ms: entry.timestamp_ms.try_into().ok(),
        }
    }
}
