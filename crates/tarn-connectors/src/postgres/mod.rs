//! Output to PostgreSQL tables, as `docs/postgres.md` describes it.
//!
//! A task commits to one store only, so each transaction is that store's own, and holds the task's rows, count and
//! frontier (rule 4). A rollback opens every sink through the same [`Output`], whichever store it is in (rule 9).

mod batching;
mod claim;
mod failure;
mod hosts;
mod inserts;
mod integers;
mod parents;
mod password;
mod races;
mod row_keys;
mod rows;
mod server;
mod sink;
mod times;
mod turns;
mod url;
mod values;

pub use crate::Table;
pub use claim::Claims;
pub use server::Server;
pub use url::hosts_without_tls;

use crate::{JobIdentity, Limits, Opener, Output, Position, Result, Writer};
use async_trait::async_trait;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tarn_protocol::{Epoch, Role, TaskId};
use tokio::sync::Notify;

/// The output of a job in which some tasks write tables, and the others streams.
pub struct WithTables {
    /// Where the tables are.
    pub server: Server,
    /// Whose they are.
    pub job: JobIdentity,
    /// Frames are numbered afresh in each [generation](tarn_protocol::Assignment::generation).
    pub generation: Epoch,
    /// The tasks of each vertex that writes a table.
    pub sinks: Vec<Vec<TaskId>>,
    /// The table of each task that has one.
    pub tables: BTreeMap<TaskId, Table>,
    /// Whether a row that its table refuses goes to `tarn_refused`. Otherwise it stops the job.
    pub sets_aside: bool,
    /// The tasks that an endpoint's requests reach. Callers may name their records' fields, and none may stop the job.
    pub requested: BTreeSet<TaskId>,
    /// Where every other task commits.
    pub streams: Arc<dyn Output>,
}

impl WithTables {
    /// The tasks among which this one's stream is dealt, itself included.
    fn fellows_of<'a>(&'a self, task: &'a TaskId) -> &'a [TaskId] {
        self.sinks.iter().find(|tasks| tasks.contains(task)).map_or(std::slice::from_ref(task), |tasks| tasks)
    }
}

#[async_trait]
impl Output for WithTables {
    async fn claim(&self, new: bool) -> Result<()> {
        self.streams.claim(new).await?;
        server::in_time(claim::claim(self, new)).await
    }

    async fn vet_new(&self) -> Result<()> {
        self.streams.vet_new().await?;
        server::in_time(claim::vet_new(self)).await
    }

    async fn open(&self, sink: Role) -> Result<(Box<dyn Writer>, Position)> {
        self.open_for(sink, Opener { numbered: &Notify::new(), may_stand_in: false }).await
    }

    async fn open_for(&self, sink: Role, opener: Opener<'_>) -> Result<(Box<dyn Writer>, Position)> {
        match self.tables.get(&sink.task) {
            Some(table) => server::in_time(sink::open(self, sink, table)).await,
            None => self.streams.open_for(sink, opener).await,
        }
    }

    async fn former_position(&self, sink: Role, wrote_table: bool) -> Result<Option<Position>> {
        match wrote_table {
            true => server::in_time(sink::read_position(&self.server, self.job.instance, sink.task)).await.map(Some),
            false => self.streams.former_position(sink, false).await,
        }
    }

    async fn limits(&self) -> Result<Vec<Limits>> {
        self.streams.limits().await
    }

    async fn warm_up(&self) -> Result<()> {
        self.streams.warm_up().await
    }
}
