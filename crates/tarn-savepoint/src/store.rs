//! Reading a task's state from a checkpoint, and writing one as a task's part of a checkpoint.

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use std::path::Path;
use tarn_plan::models::Digest;
use tarn_plan::savepoint::upload_task;
use tarn_protocol::{TaskId, Tick};
use tarn_state::{Folder, Pool, SpreadCheckpoints, State};
use tempfile::TempDir;
use tokio::runtime::Handle;

const PARTS_AT_ONCE: usize = 32;

/// One checkpoint of one job. Each call blocks.
pub struct Store {
    checkpoints: SpreadCheckpoints,
    tick: Tick,
    runtime: Handle,
}

/// The memory and the disk of the states that are open.
pub struct Workspace {
    pool: Pool,
    dir: TempDir,
}

/// Whether `error` says that a file of the checkpoint has gone, so that a later checkpoint may do.
pub fn is_checkpoint_lost(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(tarn_state::Error::Checkpoint { .. }))
}

impl Workspace {
    pub fn new(parent: &Path, memory_bytes: u64) -> Result<Workspace> {
        let dir = std::fs::create_dir_all(parent).and_then(|()| TempDir::with_prefix_in("tarn-savepoint-", parent));
        let dir = dir.with_context(|| format!("cannot make a temporary folder in {}", parent.display()))?;
        Ok(Workspace { pool: Pool::new(memory_bytes as usize)?.for_bulk_loads(), dir })
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn empty_state(&self, task: TaskId) -> State {
        State::create(&self.pool, self.dir().join(format!("task-{task}")))
    }
}

impl Store {
    pub fn new(urls: &str, job: &str, instance: u64, tick: Tick) -> Result<Store> {
        Ok(Store { checkpoints: SpreadCheckpoints::new(urls, job, instance)?, tick, runtime: Handle::current() })
    }

    pub fn parts(&self, tasks: impl Iterator<Item = TaskId>) -> Result<Vec<Bytes>> {
        let reads = stream::iter(tasks).map(|task| self.checkpoints.of(task).meta(task, self.tick));
        Ok(self.runtime.block_on(reads.buffered(PARTS_AT_ONCE).try_collect())?)
    }

    pub fn download(&self, task: TaskId, workspace: &Workspace) -> Result<State> {
        let folder = Folder::new(workspace.dir().join(format!("saved-{task}")));
        folder.set_sieves(tarn::stored::sieve_of);
        let (snapshot, _) = self.runtime.block_on(self.checkpoints.of(task).download(task, self.tick, &folder))?;
        Ok(State::open_cold(&workspace.pool, &snapshot)?)
    }

    pub fn read_model(&self, digest: Digest) -> Result<Bytes> {
        // It is no part of the checkpoint, so a later one would not help.
        let file = self.runtime.block_on(self.checkpoints.all()[0].read_model(&digest.to_string()));
        file.map_err(|error| anyhow::anyhow!("cannot read the file of a model: {error}"))
    }

    pub fn write_model(&self, digest: Digest, file: Bytes) -> Result<()> {
        Ok(self.runtime.block_on(self.checkpoints.all()[0].write_model(&digest.to_string(), file))?)
    }

    pub fn upload(&self, task: TaskId, state: State, part: Bytes, has_rivals: bool) -> Result<()> {
        upload_task(&self.checkpoints, task, self.tick, state, part, has_rivals, &self.runtime)
    }
}
