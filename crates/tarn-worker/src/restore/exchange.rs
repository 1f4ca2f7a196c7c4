//! Handing one former task's rows to its many heirs, through the object store.
//!
//! From 32 tasks to 33, each former task has rows for every new one. So one heir reads it and *deals* its rows into
//! chunks, in which each heir has a section, and the others read only their sections. An index is written last. A dealer
//! that is restored again writes other chunks, so whichever index an heir finds is whole.

use super::snapshot_copy::unless_disk;
use crate::Process;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tarn_connectors::Error;
use tarn_connectors::retry::persist;
use tarn_protocol::message::Store;
use tarn_protocol::{Epoch, Halt, TaskId, Tick, VertexId, wire};
use tarn_runtime::job::Instance;
use tarn_runtime::threads::die;
use tarn_state::Checkpoints;
use tokio::sync::{Semaphore, mpsc};

const CHUNK_BYTES_MAX: usize = 64 << 20;
/// The first and the longest wait between looks for an index.
const LOOK_INTERVALS: [Duration; 2] = [Duration::from_millis(5), Duration::from_millis(500)];

/// How many requests one heir has under way.
pub(super) const READS_AT_ONCE: usize = 4;

/// Each dealer holds up to three chunks, so only a few on a worker deal at once.
static DEALERS: Semaphore = Semaphore::const_new(4);

/// Takes a row for one heir or for all, and says whether more are wanted.
pub(super) type Put<'a> = &'a mut dyn FnMut(Option<u32>, &[u8]) -> bool;

/// Rows, by their heir.
type Chunk = BTreeMap<Option<u32>, Vec<u8>>;

/// The rows that one former task has for the tasks of one new vertex.
#[derive(Clone)]
pub(super) struct Exchange {
    process: Arc<Process>,
    store: Checkpoints,
    epoch: Epoch,
    task: TaskId,
    /// That of its index.
    name: String,
}

/// Some rows, as [`Inheriting::deal`](tarn_plan::program::Inheriting::deal) gave them.
#[derive(Serialize, Deserialize)]
pub(super) struct Section {
    /// The index of the heir that they are for, unless they are for all.
    heir: Option<u32>,
    chunk: u64,
    range: Range<u64>,
    checksum: u32,
}

impl Exchange {
    pub fn new(
        process: &Arc<Process>,
        instance: &Instance,
        stopping_point: Tick,
        task: TaskId,
        to: VertexId,
    ) -> Exchange {
        // A control store that is restored from a backup may give the same epoch to another rescaling.
        let name = format!("{stopping_point}_{:016x}_{task}_{}", process.job.fingerprint, to.0);
        let (store, epoch) = (instance.checkpoints.of(task).clone(), instance.generation);
        Exchange { process: process.clone(), store, epoch, task, name }
    }

    /// The one that has, in place of rows, a meta with the types of the collections of all the task's vertex.
    pub fn of_types(self) -> Exchange {
        Exchange { name: format!("{}_types", self.name), ..self }
    }

    /// The one that has, in place of rows, the [gaps](tarn_plan::program::Program::gaps_after) of the new job.
    pub fn of_gaps(self) -> Exchange {
        Exchange { name: format!("{}_gaps", self.name), ..self }
    }

    /// Runs `deal` on a thread of its own, and stores the rows that it puts.
    pub async fn write<T: Send + 'static>(
        &self,
        deal: impl FnOnce(Put<'_>) -> Result<T, Halt> + Send + 'static,
    ) -> Result<T, Halt> {
        let _turn = DEALERS.acquire().await;
        let size_max_bytes = (self.process.job.usable_memory_bytes() as usize / 64).min(CHUNK_BYTES_MAX);
        let (sender, mut chunks) = mpsc::channel(1);
        let dealing = tokio::task::spawn_blocking(move || {
            let (mut chunk, mut size_bytes) = (Chunk::new(), 0);
            let outcome = deal(&mut |heir, row| {
                chunk.entry(heir).or_default().extend_from_slice(row);
                size_bytes += row.len();
                if size_bytes < size_max_bytes {
                    return true;
                }
                size_bytes = 0;
                sender.blocking_send(std::mem::take(&mut chunk)).is_ok()
            });
            outcome.map(|outcome| (outcome, chunk))
        });
        let mut sections = Vec::new();
        while let Some(chunk) = chunks.recv().await {
            sections.extend(self.write_chunk(chunk).await?);
        }
        let (outcome, last) = dealing.await.unwrap_or_else(|panic| die(panic))?;
        if !last.is_empty() {
            sections.extend(self.write_chunk(last).await?);
        }
        let index = [wire::encode(&sections)];
        self.call(|| self.store.write_exchanged(self.epoch, &self.name, &index)).await.map(|()| outcome)
    }

    async fn write_chunk(&self, rows: Chunk) -> Result<Vec<Section>, Halt> {
        let (chunk, mut end): (u64, _) = (rand::random(), 0);
        let sections = Vec::from_iter(rows.iter().map(|(heir, rows)| {
            let start = end;
            end += rows.len() as u64;
            Section { heir: *heir, chunk, range: start..end, checksum: crc32c::crc32c(rows) }
        }));
        let (name, pieces) = (self.name_of(chunk), Vec::from_iter(rows.into_values().map(Bytes::from)));
        self.call(|| self.store.write_exchanged(self.epoch, &name, &pieces)).await.map(|()| sections)
    }

    /// Waits until the task has been dealt, and gives the sections for one heir.
    pub async fn await_sections(&self, heir: u32) -> Result<Vec<Section>, Halt> {
        let mut interval = LOOK_INTERVALS[0];
        let index = loop {
            match self.read(&self.name, None).await? {
                Some(index) => break index,
                None => tokio::time::sleep(interval).await,
            }
            interval = interval.mul_f32(1.3).min(LOOK_INTERVALS[1]);
        };
        let Ok(mut sections) = wire::decode::<Vec<Section>>(&index) else { return self.give_up().await };
        sections.retain(|section| section.heir.is_none_or(|it| it == heir));
        Ok(sections)
    }

    /// Sends the rows of each section, after whether they are for all, for as long as they are taken.
    pub async fn read_sections(&self, sections: Vec<Section>, to: mpsc::Sender<(bool, Bytes)>) -> Result<(), Halt> {
        let mut reads = stream::iter(sections).map(|section| self.read_section(section)).buffered(READS_AT_ONCE);
        while let Some(rows) = reads.try_next().await?
            && to.send(rows).await.is_ok()
        {}
        Ok(())
    }

    pub async fn read_section(&self, Section { heir, chunk, range, checksum }: Section) -> Result<(bool, Bytes), Halt> {
        match self.read(&self.name_of(chunk), Some(range)).await? {
            Some(rows) if crc32c::crc32c(&rows) == checksum => Ok((heir.is_none(), rows)),
            _ => self.give_up().await,
        }
    }

    /// Without the index, the next start waits for the rows to be dealt again.
    async fn give_up<T>(&self) -> Result<T, Halt> {
        let task = self.task;
        self.call(|| self.store.remove_exchanged(self.epoch, &self.name)).await?;
        Err(format!(
            "the checkpoint store has lost or damaged the rows of former task {task} on their way to new tasks"
        )
        .into())
    }

    async fn read(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>, Halt> {
        let bytes = self.call(|| self.store.read_exchanged(self.epoch, name, range.clone())).await?;
        Ok(bytes.inspect(|bytes| self.process.counters.downloaded_bytes.add(bytes.len())))
    }

    async fn call<T, F: Future<Output = tarn_state::Result<T>>>(&self, call: impl Fn() -> F) -> Result<T, Halt> {
        let attempt = || async { unless_disk(call().await).map_err(|error| Error::Unavailable(error.to_string())) };
        self.process.doubts.during(Store::Checkpoints, persist("exchange rows with other tasks", attempt)).await
    }

    fn name_of(&self, chunk: u64) -> String {
        format!("{}_{chunk:016x}", self.name)
    }
}
