//! The connector traits, as calls to the launcher's store.

use super::connection::Connection;
use super::wire::{LONG_POLL, Reply, Request};
use super::{Run, packed};
use crate::input::Entry;
use crate::ledger::Visit;
use crate::transport::Transport;
use crate::{
    Batch, ClaimStore, ControlStore, Error, Input, JobIdentity, Ledger, LedgerMark, Output, Position, StoredClaim,
};
use crate::{Continuity, Extent, InputPosition, Landmark, Reader, Result, StartingOffsets, Stored, Writer};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tarn_protocol::{Epoch, LedgerKey, Role, TaskId};

/// The store is on this machine, so only a stalled disk or a stopped launcher takes this long.
const PATIENCE: Duration = Duration::from_secs(10);

/// Makes a call whose reply must match a pattern, and gives what is picked out of it.
macro_rules! call {
    ($connection:expr, $request:expr) => {
        call!($connection, $request, Reply::Done => ())
    };
    ($connection:expr, $request:expr, $reply:pat => $picked:expr) => {
        match $connection.call($request, PATIENCE).await {
            Ok($reply) => Ok($picked),
            Ok(_) => Err(wrong_reply()),
            Err(error) => Err(error),
        }
    };
}

fn wrong_reply() -> Error {
    Error::Fatal("the launcher's store gave the wrong kind of reply; build the job with its version of Tarn".into())
}

/// A job's input, output and ledger. Each has its own connection, so that none waits behind another's bytes.
pub struct Client {
    job: JobIdentity,
    generation: Epoch,
    input: Arc<Connection>,
    output: Arc<Connection>,
    ledger: Connection,
}

impl Client {
    /// A client of the store at `address`. It connects when it is first used.
    pub fn new(address: SocketAddr, transport: Transport, job: JobIdentity) -> Client {
        let connection = || Connection::new(address, transport.clone());
        let (input, output) = (connection().into(), connection().into());
        Client { job, generation: Epoch::default(), input, output, ledger: connection() }
    }

    /// The same client, for [this generation](tarn_protocol::Assignment::generation) of the job.
    pub fn in_generation(self, generation: Epoch) -> Client {
        Client { generation, ..self }
    }

    /// Whether this instance of the job has made its claim in this store.
    pub async fn has_job(&self) -> Result<bool> {
        call!(self.output, Request::HasJob { instance: self.job.instance }, Reply::HasJob(found) => found)
    }

    /// Takes its outputs from this instance of the job, which can then never go on.
    pub async fn retire(&self) -> Result<()> {
        call!(self.output, Request::Retire { instance: self.job.instance })
    }

    /// The first offset with a timestamp of `time_ms` or later, or else `end`. The store has no index of times.
    async fn find_time(&self, stream: &str, partition: u32, time_ms: u64, end: u64) -> Result<u64> {
        let mut next = self.first_offset(stream, partition).await?;
        let mut reader = Input::read(self, stream, partition, next);
        while next < end {
            let batch = reader.next().await?;
            for index in 0..batch.len() {
                let offset = batch.offset(index);
                let untimed = || {
                    Error::fatal(format!(
                        "offset {offset} of partition {partition} of stream {stream:?} has no timestamp, so a source \
                         cannot start there at a time; start it at the earliest or the latest offsets"
                    ))
                };
                if batch.message(index).timestamp_ms.ok_or_else(untimed)? >= time_ms {
                    return Ok(offset);
                }
            }
            next = batch.end();
        }
        Ok(next)
    }
}

#[async_trait]
impl Input for Client {
    async fn partitions(&self, stream: &str) -> Result<u32> {
        call!(self.input, Request::Partitions { stream: stream.into() }, Reply::Partitions(count) => count)
    }

    async fn first_offset(&self, stream: &str, partition: u32) -> Result<u64> {
        call!(self.input, Request::FirstOffset { stream: stream.into(), partition }, Reply::Offset(offset) => offset)
    }

    async fn starting_offsets(&self, stream: &str, start: &StartingOffsets) -> Result<Vec<Option<u64>>> {
        let ends = call!(self.input, Request::EndOffsets { stream: stream.into() }, Reply::Offsets(ends) => ends)?;
        let mut offsets = Vec::new();
        for (partition, end) in (0..).zip(ends) {
            offsets.push(match start {
                StartingOffsets::Earliest => Some(self.first_offset(stream, partition).await?),
                StartingOffsets::Latest => Some(end),
                StartingOffsets::Timestamp(time_ms) => Some(self.find_time(stream, partition, *time_ms, end).await?),
                StartingOffsets::Group { .. } => None,
            });
        }
        Ok(offsets)
    }

    async fn end_offsets(&self, stream: &str) -> Result<Vec<u64>> {
        call!(self.input, Request::EndOffsets { stream: stream.into() }, Reply::Offsets(ends) => ends)
    }

    async fn extent(&self, stream: &str) -> Result<Extent> {
        let offsets = call!(self.input, Request::Extent { stream: stream.into() }, Reply::Extent(offsets) => offsets)?;
        Ok(Extent { offsets, is_replaced: false })
    }

    fn read(&self, stream: &str, partition: u32, offset: u64) -> Box<dyn Reader> {
        let connection = self.input.clone();
        Box::new(PartitionReader {
            connection,
            stream: stream.into(),
            partition,
            offset,
            batch_bytes: usize::MAX,
            poll: None,
        })
    }

    async fn landmark_before(&self, stream: &str, partition: u32, offset: u64) -> Result<Landmark> {
        let (mut landmark, Some(last)) = (Landmark::default(), offset.checked_sub(1)) else {
            return Ok(Landmark::default());
        };
        if self.end_offsets(stream).await?.get(partition as usize).is_some_and(|end| last < *end) {
            let mut reader = Input::read(self, stream, partition, last);
            reader.limit_batches(1);
            match reader.next().await {
                Err(Error::Fatal(_)) if self.first_offset(stream, partition).await? > last => {}
                batch => landmark.pass(&batch?, 1),
            }
        }
        Ok(landmark)
    }

    /// A folder that is put back from a backup gives the offsets since then to other messages.
    async fn continuity(&self, stream: &str, partition: u32, at: InputPosition) -> Result<Continuity> {
        let (held, ends) = (self.extent(stream).await?.offsets, self.end_offsets(stream).await?);
        let end = held.iter().zip(ends).nth(partition as usize).map_or(0, |(held, end)| end.min(held.end));
        if end < at.offset {
            return Ok(Continuity::CutBackTo(end));
        }
        Ok(match at.landmark.witness.zip(self.landmark_before(stream, partition, at.offset).await?.witness) {
            Some((read, found)) if read != found => Continuity::Overwritten,
            _ => Continuity::Unbroken,
        })
    }

    async fn publish_offsets(&self, stream: &str, offsets: &[(u32, u64)]) -> Result<()> {
        call!(self.input, Request::PublishOffsets { stream: stream.into(), offsets: offsets.to_vec() })
    }

    async fn release(&self, stream: &str, offsets: &[(u32, u64)]) -> Result<()> {
        let (stream, generation, offsets) = (stream.into(), self.generation, offsets.to_vec());
        call!(self.input, Request::Release { stream, generation, offsets })
    }

    async fn resume(&self, stream: &str, offsets: &[(u32, u64)]) -> Result<()> {
        let (stream, generation, offsets) = (stream.into(), self.generation, offsets.to_vec());
        call!(self.input, Request::Resume { stream, generation, offsets })
    }
}

#[async_trait]
impl crate::Exchange for Client {
    async fn create(&self, stream: &str) -> Result<()> {
        self.partitions(stream).await.map(drop)
    }

    async fn send(&self, stream: &str, messages: &[crate::Message<'_>]) -> Result<()> {
        let mut packed = Vec::new();
        messages.iter().for_each(|message| packed::append(&mut packed, *message));
        call!(self.output, Request::Append { stream: stream.into(), packed: packed.into() })
    }

    async fn latest_offsets(&self, stream: &str) -> Result<Vec<u64>> {
        self.end_offsets(stream).await
    }

    fn follow(&self, stream: &str, partition: u32, offset: u64) -> Box<dyn Reader> {
        Input::read(self, stream, partition, offset)
    }
}

struct PartitionReader {
    connection: Arc<Connection>,
    stream: String,
    partition: u32,
    offset: u64,
    batch_bytes: usize,
    /// Outlives a `next` that is given up, so that an impatient caller does not pile polls up in the store.
    poll: Option<BoxFuture<'static, Result<Reply>>>,
}

#[async_trait]
impl Reader for PartitionReader {
    async fn poll(&mut self) -> Result<Option<Batch>> {
        let poll = self.poll.get_or_insert_with(|| {
            let (connection, stream) = (self.connection.clone(), self.stream.clone());
            let request =
                Request::Read { stream, partition: self.partition, offset: self.offset, size_bytes: self.batch_bytes };
            Box::pin(async move { connection.call(request, LONG_POLL + PATIENCE).await })
        });
        let outcome = poll.await;
        self.poll = None;
        let Reply::Messages(run) = outcome? else { return Err(wrong_reply()) };
        let batch = batch_of(&run).filter(|_| run.first == self.offset).ok_or_else(wrong_reply)?;
        Ok(Some(batch).filter(|batch| !batch.is_empty()).inspect(|batch| self.offset = batch.end()))
    }

    fn limit_batches(&mut self, size_bytes: usize) {
        self.batch_bytes = size_bytes;
    }
}

fn batch_of(run: &Run) -> Option<Batch> {
    let mut batch = Batch::new(run.packed.clone());
    let mut rest = &run.packed[..];
    let range = |part: &[u8]| {
        // An empty part may point anywhere.
        let start = if part.is_empty() { 0 } else { part.as_ptr().addr() - run.packed.as_ptr().addr() };
        start as u32..(start + part.len()) as u32
    };
    for offset in run.first..run.end {
        let message = packed::take(&mut rest)?;
        batch.push(Entry {
            offset,
            timestamp_ms: message.timestamp_ms.map_or(-1, |time| time as i64),
            key: message.key.map(range),
            value: range(message.value),
            headers: range(message.headers.encoded()),
            is_tombstone: message.is_tombstone,
            is_truncated: false,
        });
    }
    Some(batch)
}

#[async_trait]
impl Output for Client {
    async fn claim(&self, new: bool) -> Result<()> {
        call!(self.output, Request::Claim { job: self.job.clone(), new })
    }

    async fn vet_new(&self) -> Result<()> {
        call!(self.output, Request::VetNew { job: self.job.clone() })
    }

    async fn open(&self, sink: Role) -> Result<(Box<dyn Writer>, Position)> {
        let request = Request::Open { instance: self.job.instance, sink };
        let (opening, position) =
            call!(self.output, request, Reply::Opened { opening, position } => (opening, position))?;
        let (connection, job) = (self.output.clone(), self.job.clone());
        Ok((Box::new(SinkWriter { connection, job, task: sink.task, opening, is_spent: false }), position))
    }

    async fn limits(&self) -> Result<Vec<crate::Limits>> {
        let size = crate::SizeLimit::Bytes(super::wire::OUTPUT_BYTES_MAX);
        Ok(vec![crate::Limits { size, ..Default::default() }; self.job.outputs.len()])
    }

    async fn warm_up(&self) -> Result<()> {
        for stream in &self.job.outputs {
            call!(self.output, Request::Partitions { stream: stream.clone() }, Reply::Partitions(_) => ())?;
        }
        Ok(())
    }
}

struct SinkWriter {
    connection: Arc<Connection>,
    job: JobIdentity,
    task: TaskId,
    /// Which of the sink's openings made this writer. The store takes commits from the latest only.
    opening: u64,
    is_spent: bool,
}

#[async_trait]
impl Writer for SinkWriter {
    async fn commit(&mut self, frames: &[Bytes], position: Position) -> Result<()> {
        // Spent until proved otherwise, in case this future is dropped with the commit on its way.
        if std::mem::replace(&mut self.is_spent, true) {
            return Err(Error::Fenced);
        }
        let (job, frames) = (self.job.clone(), frames.to_vec());
        call!(self.connection, Request::Commit { job, task: self.task, opening: self.opening, frames, position })?;
        self.is_spent = false;
        Ok(())
    }
}

#[async_trait]
impl Ledger for Client {
    async fn append(&self, entries: &[(LedgerKey, Bytes)]) -> Result<()> {
        let entries = entries.iter().map(|(key, entry)| (key.task, entry.clone())).collect();
        call!(self.ledger, Request::LedgerAppend { instance: self.job.instance, entries })
    }

    async fn scan_all(&self, keys: &[LedgerKey], at_once: usize, visit: &Visit<'_>) -> Result<()> {
        let scan = |&LedgerKey { task, .. }| async move {
            let mut cursor = Some(0);
            while let Some(from) = cursor {
                let request = Request::LedgerRead { instance: self.job.instance, task, from };
                let (entries, next) =
                    call!(self.ledger, request, Reply::LedgerPage { entries, next } => (entries, next))?;
                entries.into_iter().try_for_each(|entry| visit(task, entry))?;
                cursor = next;
            }
            Ok(())
        };
        stream::iter(Vec::from_iter(keys.iter().map(scan))).buffer_unordered(at_once).try_collect().await
    }

    async fn mark(&self) -> Result<LedgerMark> {
        call!(self.ledger, Request::LedgerMark, Reply::Mark(mark) => LedgerMark(vec![mark]))
    }

    async fn trim(&self, mark: &LedgerMark) -> Result<()> {
        let [mark] = mark.0[..] else {
            return Err(Error::fatal(format!("{mark:?} is another ledger's; keep a job on the ledger it began with")));
        };
        call!(self.ledger, Request::LedgerTrim { instance: self.job.instance, tasks: self.job.tasks, mark })
    }

    async fn purge(&self) -> Result<()> {
        call!(self.ledger, Request::LedgerPurge)
    }
}

/// A job's control store. It has a connection of its own, and in the launcher a database of its own.
pub struct ControlClient {
    job: String,
    connection: Arc<Connection>,
}

impl ControlClient {
    /// A client of the store at `address`. It connects when it is first used.
    pub fn new(address: SocketAddr, transport: Transport, job_name: &str) -> ControlClient {
        ControlClient { job: job_name.into(), connection: Arc::new(Connection::new(address, transport)) }
    }
}

#[async_trait]
impl ControlStore for ControlClient {
    async fn read(&self) -> Result<Stored> {
        call!(self.connection, Request::ControlRead { job: self.job.clone() }, Reply::Stored(stored) => stored)
    }

    async fn swap(&self, version: u64, assignment: Option<Bytes>, progress: Bytes) -> Result<bool> {
        let request = Request::ControlSwap { job: self.job.clone(), version, assignment, progress };
        call!(self.connection, request, Reply::Swapped(swapped) => swapped)
    }

    fn subrecord(&self, name: &str) -> Box<dyn ControlStore> {
        Box::new(ControlClient { job: format!("{}/{name}", self.job), connection: self.connection.clone() })
    }

    async fn announce(&self, name: &str, notice: Bytes) -> Result<()> {
        call!(self.connection, Request::Announce { job: self.job.clone(), name: name.into(), notice })
    }

    async fn withdraw(&self, name: &str) -> Result<()> {
        call!(self.connection, Request::Withdraw { job: self.job.clone(), name: name.into() })
    }

    async fn notices(&self) -> Result<Vec<Bytes>> {
        call!(self.connection, Request::Notices { job: self.job.clone() }, Reply::Notices(notices) => notices)
    }

    fn reconnect(&self) {
        self.connection.close();
    }
}

/// A job that has its streams here and its record elsewhere keeps its claim where the record would be.
#[async_trait]
impl ClaimStore for ControlClient {
    async fn read_claim(&self) -> Result<StoredClaim> {
        ControlStore::read(self).await.map(|stored| StoredClaim { version: stored.version, value: stored.progress })
    }

    async fn swap_claim(&self, version: u64, value: Bytes) -> Result<bool> {
        self.swap(version, None, value).await
    }
}
