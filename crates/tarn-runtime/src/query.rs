//! Queryable state: `POST /state` asks what a stage keeps for a key, as `docs/monitoring.md` describes it.
//!
//! The leader finds the key's task and asks one of its standbys (`coordinator/operations/query.rs`), whose worker reads the rows
//! beside its event loop (`worker/replica/queries.rs`). What the rows mean only the [`Program`](crate::program::Program) knows.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use std::time::Duration;
use tarn_protocol::{TaskId, Tick, VertexId};

/// How many elements of each collection, or windows, are shown unless a request says otherwise.
pub const LIMIT_DEFAULT: u32 = 100;
pub(crate) const LIMIT_MAX: u32 = 10_000;
/// A worker closes a connection that brings no query for this long.
pub(crate) const IDLE_TIME_MAX: Duration = Duration::from_secs(4);

/// The body of `POST /state`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StateRequest {
    /// The stage's name.
    pub stage: String,
    /// The key as JSON, or a string that holds that JSON.
    pub key: Box<RawValue>,
    /// How many elements of each collection, or windows, to show at most.
    pub limit: Option<u32>,
}

/// The answer to a [`StateRequest`].
#[derive(Debug, Serialize)]
pub(crate) struct StateAnswer {
    pub stage: String,
    /// As it was understood.
    pub key: Box<RawValue>,
    pub state: Box<RawValue>,
    /// Whether there may be more than is shown.
    pub truncated: bool,
    /// The complete cut that the state is as of. A primary's is as of a moment that this cut includes.
    pub cut: String,
    /// The index of the key's task among its vertex's.
    pub task: u32,
    pub worker: String,
    pub role: crate::status::TaskRole,
}

/// A key that a stage may have state for.
pub struct Located {
    /// The stage's vertex.
    pub vertex: VertexId,
    /// The key as tasks encode it.
    pub key: Vec<u8>,
    /// The key as JSON.
    pub json: Box<RawValue>,
}

/// Why a request names no state.
#[derive(Debug, thiserror::Error)]
pub enum LocateError {
    /// There is no such stage, or it has nothing to show.
    #[error("no stage called {stage:?} has state that can be queried; those that do are {known:?}")]
    Stage {
        /// The name that was given.
        stage: String,
        /// Those that would do.
        known: Vec<String>,
    },
    /// The key is of another type.
    #[error("stage {stage:?} is keyed by {key_type}, which this key is not ({reason}); give the key as JSON")]
    Key {
        /// The stage's name.
        stage: String,
        /// The name of its keys' type.
        key_type: &'static str,
        /// What the parser said.
        reason: String,
    },
}

/// What is wanted of one task's state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Query {
    /// The stage's name.
    pub stage: String,
    /// See [`Located::key`].
    pub key: Vec<u8>,
    /// See [`StateRequest::limit`].
    pub limit: u32,
}

/// One task's rows, which do not change between calls.
pub trait RowReader {
    /// The value in one slot of a row. It may block.
    fn get(&mut self, key: &[u8], slot: u8) -> tarn_state::Result<Option<Vec<u8>>>;
}

/// What a stage keeps for a key.
#[derive(Debug, Serialize, Deserialize)]
pub struct Shown {
    /// A JSON object.
    pub json: String,
    /// Whether there may be more.
    pub is_truncated: bool,
}

/// From the leader to a worker.
#[derive(Serialize, Deserialize)]
pub(crate) struct WorkerQuery {
    pub task: TaskId,
    /// The last cut that the leader knows to be complete. A worker that has been cut off must not answer from an older.
    pub least_cut: Tick,
    pub query: Query,
}

/// A worker's answer, and the cut that it is as of.
pub(crate) type WorkerAnswer = Result<(Shown, Tick), Unanswered>;

/// Why a worker gives no state.
#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum Unanswered {
    #[error("it is behind, or its role has just changed")]
    NotReady,
    #[error("it could not read so much in the time that it may hold its state still; ask with a lower limit")]
    Interrupted,
    /// Asking again would not help.
    #[error("{0}")]
    Failed(String),
}
