//! Output: fenced writers, whose every commit records how far its sink has come.

use crate::local::packed;
use crate::{Limits, Message, Result};
use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use tarn_protocol::{Role, Tick};
use tokio::sync::{Notify, watch};

/// An output stream's place in [`JobIdentity::outputs`].
pub type StreamId = u16;

/// The job on whose behalf a store is used. Two instances share no ledger entry, fence or position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobIdentity {
    /// The job's name.
    pub name: String,
    /// Drawn at random when the job first starts, and kept in the control store.
    pub instance: u64,
    /// The streams that its sinks write, numbered by this list.
    pub outputs: Vec<String>,
    /// How many tasks it has.
    pub tasks: u32,
    /// How many workers it starts with.
    pub workers: u32,
}

/// A table that a vertex writes. Each of its messages is a JSON object, whose fields name columns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Table {
    /// Its name as SQL would have it, perhaps with a schema.
    pub name: String,
    /// Whether a row replaces one that has the same primary key.
    pub is_upsert: bool,
}

/// What a sink's last transaction recorded beside its messages (rule 4). The default is "nothing committed".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// How many of the sink's frames are committed.
    pub count: u64,
    /// The frontier that allowed the transaction.
    pub frontier: Tick,
}

impl Position {
    /// Takes the first of the `frames` that lead up to this position, until they have `size_bytes`, with their own position.
    #[cfg(any(feature = "kafka", feature = "postgres"))]
    pub(crate) fn split_off<'a>(self, frames: &mut &'a [Bytes], size_bytes: usize) -> (&'a [Bytes], Position) {
        let mut sizes_before = frames.iter().scan(0, |sum, frame| Some(std::mem::replace(sum, *sum + frame.len())));
        let end = sizes_before.position(|before| before >= size_bytes).unwrap_or(frames.len());
        let first = frames.split_off(..end).expect("it has that many");
        (first, Position { count: self.count - frames.len() as u64, ..self })
    }
}

/// What a sink lets a store do, to open it sooner.
#[derive(Clone, Copy)]
pub struct Opener<'a> {
    /// If the store numbers the writer before it has done the rest, it tells this then: any open that begins after that will
    /// fence this writer, and cannot be fenced by it.
    pub numbered: &'a Notify,
    /// Whether the writer may share its predecessor's number for a while. That one may then still store the beginning of what
    /// both would write, under a frontier of its own, so a message of neither [settles](Writer::commit_and_settle) a tick.
    pub may_stand_in: bool,
}

/// Where a job's sinks write.
#[async_trait]
pub trait Output: Send + Sync {
    /// Checks that the control store and this store remember the same job, before a rollback trusts either.
    ///
    /// A job is refused if another instance of it has claimed any of the same streams, since both would write
    /// everything. One that is not `new` is also refused if its earlier claim is gone.
    async fn claim(&self, new: bool) -> Result<()>;

    /// Refuses a new job that [`claim`](Output::claim) would refuse, and changes nothing.
    async fn vet_new(&self) -> Result<()>;

    /// Fences the task's earlier writers, settles any transaction that they left open, and then reads the position.
    ///
    /// A store may refuse an incarnation older than one that it has seen, or may let the last caller win. The
    /// protocol is safe with either. A rollback's coordinator calls this too, and drops the writer.
    async fn open(&self, sink: Role) -> Result<(Box<dyn Writer>, Position)>;

    /// The same, for a sink that means to write.
    async fn open_for(&self, sink: Role, _opener: Opener<'_>) -> Result<(Box<dyn Writer>, Position)> {
        self.open(sink).await
    }

    /// The position of a sink that an earlier version of the job had, unless that wrote a table and this output has none.
    /// It may fence the task's writers, as [`open`](Output::open) does.
    async fn former_position(&self, sink: Role, wrote_table: bool) -> Result<Option<Position>> {
        if wrote_table {
            return Ok(None);
        }
        let (writer, position) = self.open(sink).await?;
        Ok(Some(Position { count: writer.partial().map_or(position.count, |partial| partial.end), ..position }))
    }

    /// What each output stream can never accept, by its [`StreamId`]. Its owner may change that at any time.
    async fn limits(&self) -> Result<Vec<Limits>> {
        Ok(Vec::new())
    }

    /// Makes connections and learns whatever else a later `open` or `commit` would wait for. It fences nobody.
    async fn warm_up(&self) -> Result<()> {
        Ok(())
    }
}

/// The right to commit one task's output, until someone else opens it.
#[async_trait]
pub trait Writer: Send {
    /// Does ahead of a commit whatever needs none of its messages. If that fails, the commit says so.
    async fn prepare(&mut self) {}

    /// Whether [`prepare`](Writer::prepare) does anything, and so is worth a call.
    fn prepares(&self) -> bool {
        false
    }

    /// Commits the messages in `frames`, which [`Written::append`] filled, and `position`, in one transaction.
    /// Messages of one stream and key keep their order. The frames are the last that the position counts.
    ///
    /// After any error the writer is spent, and only [`Output::open`] can tell whether the transaction happened. If a
    /// store has let half of it happen, `open` gives the count from before it and its frontier, and the new writer
    /// leaves that half out when it is given the same frames. A store may also commit the first frames by themselves,
    /// with their own count.
    ///
    /// A writer that has [`partial`](Writer::partial) progress uses no transaction, and may return before a slow
    /// partition has its messages. It goes on writing them.
    async fn commit(&mut self, frames: &[Bytes], position: Position) -> Result<()>;

    /// A commit, perhaps of no frames, that must write its frontier to the store whatever that has already. Gives the highest
    /// tick of those asked for that such a write has [settled](tarn_protocol::worker::Commit::settles).
    async fn commit_and_settle(&mut self, frames: &[Bytes], position: Position, settles: Tick) -> Result<Tick> {
        self.commit(frames, position).await.map(|()| settles)
    }

    /// If the store's partitions advance alone: how many frames they all have, and how many any has a part of. After an
    /// open the first may be too low, and the writer skips what it is given again.
    fn partial(&self) -> Option<Range<u64>> {
        None
    }

    /// If it has [`partial`](Writer::partial) progress: how many frames the next open will know to have been written, so
    /// that it notices if the store has lost any. Later ones must be kept, and given again after that open.
    fn recorded(&self) -> Option<watch::Receiver<u64>> {
        None
    }

    /// Says that the writer needs no more of the first `count` frames, and waits a little for those that it is writing.
    /// If it `closes`, the next open will not need the output itself, however much later that is.
    async fn flush(&mut self, _count: u64, _closes: bool) -> Result<()> {
        Ok(())
    }

    /// Waits until what it does between calls has failed. The next call then says how.
    async fn await_failure(&mut self) {
        std::future::pending().await
    }

    /// Whether it was opened so long ago that it must be renewed, or opened again, before it commits.
    fn has_expired(&self) -> bool {
        false
    }

    /// Whether it [shares its predecessor's number](Opener::may_stand_in), and so must not be asked to settle a tick.
    fn is_stand_in(&self) -> bool {
        false
    }

    /// Makes it as good as newly opened, if the store itself can show that nobody has opened the sink since.
    async fn renew(&mut self) -> Result<()> {
        Ok(())
    }

    /// The most partitions of one stream that a single commit has gone to, with that stream's name and partitions.
    fn spread(&self) -> Option<(u32, &str, u32)> {
        None
    }

    /// What is wrong though its commits succeed, in words that follow the name of its process.
    fn trouble(&self) -> Option<String> {
        None
    }
}

/// A message on its way to an output stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Written<'a> {
    /// Where it goes.
    pub stream: StreamId,
    /// What goes there.
    pub message: Message<'a>,
}

impl<'a> Written<'a> {
    /// Adds this message to a sink's frame: its stream, and then the message, [`packed`].
    #[inline]
    pub fn append(self, frame: &mut Vec<u8>) {
        frame.extend_from_slice(&self.stream.to_le_bytes());
        packed::append(frame, self.message);
    }

    /// Takes the first message off a frame. Gives `None`, and leaves `frame` alone, if no whole one is there.
    #[inline]
    pub fn take(frame: &mut &'a [u8]) -> Option<Written<'a>> {
        let (stream, mut rest) = frame.split_first_chunk()?;
        let message = packed::take(&mut rest)?;
        *frame = rest;
        Some(Written { stream: u16::from_le_bytes(*stream), message })
    }
}

/// Which of `count` partitions, or tasks, a key belongs to.
///
/// It is the choice that Kafka's Java producer makes. Using it for tasks as well means that a task which writes by
/// its own key touches few partitions, and just one when the counts are equal.
#[inline]
pub fn partition_of(key: &[u8], count: u32) -> u32 {
    (key.try_into().map_or_else(|_| murmur2::murmur2(key, murmur2::KAFKA_SEED), murmur2_of_word) & 0x7fff_ffff) % count
}

/// The library's hash for the commonest length of key, with no call and no loop.
#[inline(always)]
fn murmur2_of_word(key: [u8; 8]) -> u32 {
    const FACTOR: u32 = 0x5bd1_e995;
    let round = |hash: u32, half: &[u8; 4]| {
        let half = u32::from_le_bytes(*half).wrapping_mul(FACTOR);
        hash.wrapping_mul(FACTOR) ^ (half ^ half >> 24).wrapping_mul(FACTOR)
    };
    let hash = key.as_chunks().0.iter().fold(murmur2::KAFKA_SEED ^ key.len() as u32, round);
    let hash = (hash ^ hash >> 13).wrapping_mul(FACTOR);
    hash ^ hash >> 15
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_word_has_the_hash_that_the_library_gives_it() {
        for key in (0..10_000u64).map(|number| number.wrapping_pow(5).to_le_bytes()).chain([[0xff; 8]]) {
            assert_eq!(murmur2_of_word(key), murmur2::murmur2(&key, murmur2::KAFKA_SEED));
        }
    }
}
