//! What a job and the `tarn` command tell each other about savepoints.
//!
//! The command reads and writes the Parquet, so that no job is built with it. It exports from a checkpoint, and it
//! imports by writing a stopping point, from which the job goes on as from any other.

pub use crate::output_ends::OutputEnds;

use crate::models::Choice;
use crate::program::Plan;
use crate::shape::Shape;
use crate::task_meta::{Began, TaskMeta};
use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use tarn_connectors::InputPosition;
use tarn_connectors::retry::Backoff;
use tarn_protocol::{Epoch, Provenance, TaskId, Tick, Topology, meta_of_part, part_at_rest};
use tarn_state::{Scrub, SpreadCheckpoints, State};
use tokio::runtime::Handle;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The exit code with which the command says that a [`Request`] has failed because a store did not answer.
pub const OUTAGE_EXIT_CODE: i32 = 75;
/// A shorter outage of the store costs an import none of its work.
const UPLOAD_PATIENCE: Duration = Duration::from_secs(5);

/// A job's last checkpoint, which its leader has promised not to remove for a while.
#[derive(Clone, Serialize, Deserialize)]
pub struct Pinned {
    /// The job's setting of that name.
    pub checkpoints: String,
    /// Whether the job is on its way to a stopping point.
    pub is_stopping: bool,
    /// Whether it has come to one, which is this checkpoint.
    pub has_stopped: bool,
    /// See [`Assignment::generation`](tarn_protocol::Assignment::generation).
    pub generation: Epoch,
    /// The job and the checkpoint. Its inputs have only what the checkpoint lacks, and it has no time.
    pub origin: Origin,
}

/// The job that a savepoint was taken of.
#[derive(Clone, Serialize, Deserialize)]
pub struct Origin {
    /// The stored format of the job's release, in which the engine's own rows are.
    pub stored_format: u32,
    /// The stored format in which the job first started. It decides how sinks write keys.
    pub first_format: u32,
    /// Tells that run of the job from any other.
    pub instance: u64,
    /// The checkpoint that was exported.
    pub checkpoint: Tick,
    /// The latest clock reading of any step before it.
    pub clock_us: u64,
    /// By the name of each source.
    pub inputs: BTreeMap<String, Input>,
    /// Its stages, and what they keep.
    pub plan: Plan,
    /// See [`Program::describe_state`](crate::program::Program::describe_state).
    pub state: serde_json::Value,
    /// See [`Program::own_code`](crate::program::Program::own_code).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub own_code: Option<u32>,
    /// How that run began.
    #[serde(default)]
    pub provenance: Provenance,
    /// What its tables have been given up to the checkpoint. A job that starts from here does not write that again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub table_sinks: Vec<TableSink>,
    /// The same for its streams, as they were once all that had been committed.
    #[serde(default, skip_serializing_if = "OutputEnds::is_empty")]
    pub output_ends: OutputEnds,
    /// The models that had been set. The savepoint has their files.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub models: Vec<Choice>,
}

/// How far a task that writes a table had come.
#[derive(Clone, Serialize, Deserialize)]
pub struct TableSink {
    /// The table's name.
    pub table: String,
    /// The task's number.
    pub task: TaskId,
    /// How many frames it had made.
    pub count: u64,
    /// The generation in which it counted those.
    pub since: Epoch,
}

impl Origin {
    /// Tells the saved state from any other, such as one that is saved at the same URL later.
    pub fn id(&self) -> (u64, Tick, u64) {
        (self.instance, self.checkpoint, self.clock_us)
    }
}

/// Where an import has decided that a source begins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FixedStart {
    /// See [`StepInput::origin`](crate::program::StepInput::origin).
    pub origin: u32,
    /// By partition. `None` stands for the oldest message, whichever that is by the time it is read.
    pub offsets: Vec<Option<u64>>,
    /// The stream. Up to stored format 28 it was left out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stream: Option<String>,
    /// The stream, if they are its ends at that time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub latest_of: Option<String>,
    /// With those, all that was imported. The ends say how far these rows have read, and nothing of any others.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rows: Option<Rows>,
}

/// How far a source, or one of its tasks, has read.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Input {
    /// See [`StepInput::origin`](crate::program::StepInput::origin).
    pub generation: u32,
    /// By number.
    pub partitions: BTreeMap<u32, InputPosition>,
    /// How many partitions the stream had when the source began, if that is known. Any later one is read from offset 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_partitions: Option<u32>,
    /// The [identity](tarn_connectors::Input::identity) of the stream that those are positions in, if it is known.
    pub stream_id: Option<String>,
    /// If it has read files in a backfill, and so has no partitions.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub backfill: Option<Backfilled>,
    /// When that backfill began, by the real clock. Its files have no message that was sent later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub backfill_began_ms: Option<u64>,
}

/// What keeps a source from counting again the records that it has read from files.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Backfilled {
    /// It skips them, so it may read its stream from the start.
    WithBoundary,
    /// Nothing does, since they have no times or are said not to come again. The operator must say where the stream goes on.
    #[serde(rename = "without_times")]
    WithoutBoundary,
}

/// What a job that is about to start asks of the command.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// To print the [`Origin`] of the savepoint at this URL.
    Describe(String),
    /// To write a stopping point, or a share of one, and print the [`Rows`] that its files have for each share.
    Import(Box<Import>),
}

/// A stopping point to be written.
#[derive(Serialize, Deserialize)]
pub struct Import {
    /// The savepoint's URL, if there is one.
    pub from: Option<String>,
    /// Tables, each with the URL of the user's files that take its place.
    pub replacements: Vec<(String, String)>,
    /// The plan of the job that is to start.
    pub plan: Plan,
    /// That job's [`Origin::state`].
    pub state: serde_json::Value,
    /// The stages whose state it takes on.
    pub heirs: BTreeSet<String>,
    /// Its setting of that name.
    pub checkpoints: String,
    /// Its instance.
    pub instance: u64,
    /// The stopping point. Its first tasks are those of `plan`, with all that belongs to keys. The savepoint's own tasks
    /// follow, with the rest.
    pub tick: Tick,
    /// Which of those tasks to write.
    pub share: ImportShare,
    /// Whether another run may write the same tasks. No part is then replaced.
    #[serde(default)]
    pub has_rivals: bool,
    /// A folder for temporary files.
    pub dir: PathBuf,
    /// How much memory the command may use for state.
    pub memory_bytes: u64,
}

/// One machine's part of an import.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ImportShare {
    /// From 0. The share has the tasks of each vertex whose index leaves this remainder.
    pub number: u32,
    /// How many shares there are.
    pub count: u32,
}

impl ImportShare {
    /// All of an import.
    pub const WHOLE: ImportShare = ImportShare { number: 0, count: 1 };

    /// The number of the share that has a task of the [stopping point](Import::tick), given the topology of the job that is to start.
    pub fn owner_of(self, task: TaskId, topology: &Topology) -> u32 {
        (if (task.0 as usize) < topology.task_count() { topology.locate(task).1 } else { task.0 }) % self.count
    }
}

/// Stands for some rows of an import, in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rows {
    /// How many there are.
    pub count: u64,
    /// The sum of their hashes.
    pub checksum: u64,
}

impl Rows {
    /// The one row that has these cells.
    pub fn of_cells<'a>(cells: impl IntoIterator<Item = &'a [u8]>) -> Rows {
        Rows { count: 1, checksum: cells.into_iter().fold(0, |seed, cell| xxh3_64_with_seed(cell, seed)) }
    }
}

impl std::ops::AddAssign for Rows {
    fn add_assign(&mut self, more: Rows) {
        *self = Rows { count: self.count + more.count, checksum: self.checksum.wrapping_add(more.checksum) };
    }
}

impl std::iter::Sum for Rows {
    fn sum<I: Iterator<Item = Rows>>(parts: I) -> Rows {
        let mut all = Rows::default();
        parts.for_each(|part| all += part);
        all
    }
}

/// One cell of each row of a savepoint's table. It is encoded as state is.
#[derive(Clone)]
pub struct Cell {
    /// That of its column, unless its fields are columns of their own.
    pub name: &'static str,
    /// Its type.
    pub shape: Shape,
    /// What it is to its row.
    pub role: Role,
}

/// What a [`Cell`] is to its row.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// The key that the row belongs to.
    Key,
    /// The key of an entry in a map collection.
    MapKey,
    /// What the job keeps.
    Value,
    /// Something whose type is the engine's, and not the job's.
    Engine,
}

/// What one task has in a checkpoint, beside its rows and its frames.
#[derive(Default)]
pub struct SavedTask {
    /// Empty unless it is a source's.
    pub input: Input,
    /// The clock reading of its last step.
    pub clock_us: u64,
    /// What [`Restoring::cut`](crate::program::Restoring::cut) gave.
    pub meta: Bytes,
}

impl SavedTask {
    /// Reads a task's part of a checkpoint. The task's secret is left behind.
    pub fn of_part(part: &[u8]) -> Result<SavedTask> {
        let meta: TaskMeta = postcard::from_bytes(&meta_of_part(part).map_err(|why| anyhow!(why))?)?;
        let input =
            Input { generation: meta.began.origin().try_into()?, partitions: meta.positions, ..Input::default() };
        Ok(SavedTask { input, clock_us: meta.clock_us, meta: meta.stages })
    }

    /// Its part of the stopping point `tick`.
    pub fn into_part(self, tick: Tick) -> Bytes {
        let SavedTask { input, clock_us, meta } = self;
        let given = |partitions| Began::Given { origin: input.generation, partitions };
        let began = input.first_partitions.map_or(Began::Replaced(Epoch(input.generation)), given);
        let meta = TaskMeta { positions: input.partitions, began, clock_us, stages: meta, ..TaskMeta::default() };
        part_at_rest(tick, postcard::to_stdvec(&meta).expect("a meta can always be encoded").into())
    }
}

/// Writes a state that no worker runs, and its `part`, as one task of the checkpoint `tick`. It blocks.
///
/// If it [has rivals](Import::has_rivals), it fails where one of those has written the task.
pub fn upload_task(
    checkpoints: &SpreadCheckpoints,
    task: TaskId,
    tick: Tick,
    mut state: State,
    part: Bytes,
    has_rivals: bool,
    runtime: &Handle,
) -> Result<()> {
    state.absorb()?;
    let mut pending = Box::pin(state.snapshot().ready());
    let snapshot = loop {
        while state.maintain()? {}
        match runtime.block_on(async { pending.as_mut().now_or_never() }) {
            Some(snapshot) => break snapshot?,
            None => std::thread::sleep(Duration::from_millis(1)),
        }
    };
    // Otherwise the job would begin by merging, and would upload and copy the state twice.
    let has_spilled = state.stats().evictions > 0;
    drop(state);
    let snapshot = if has_spilled { snapshot.folded()? } else { snapshot };
    let store = checkpoints.of(task);
    runtime.block_on(async {
        let scrub = Scrub::default();
        let part = insist(|| store.upload_files(task, tick, Tick::ZERO, &snapshot, part.clone(), &scrub)).await?;
        if !has_rivals {
            return insist(|| store.upload_part(&part)).await;
        }
        ensure!(
            insist(|| store.create_part(&part)).await?,
            "another run of this share has written task {task} meanwhile; run it once more, alone"
        );
        Ok(())
    })
}

async fn insist<T, F: Future<Output = tarn_state::Result<T>>>(upload: impl Fn() -> F) -> Result<T> {
    let (mut backoff, mut failing_since) = (Backoff::new("upload a task's state"), None);
    loop {
        match upload().await {
            Err(error @ tarn_state::Error::Unavailable(_))
                if failing_since.get_or_insert_with(Instant::now).elapsed() < UPLOAD_PATIENCE =>
            {
                backoff.wait(error).await
            }
            outcome => return Ok(outcome?),
        }
    }
}
