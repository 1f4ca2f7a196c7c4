//! Queryable state: `POST /state` asks what a stage keeps for a key, as `docs/monitoring.md` describes it.
//!
//! The leader finds the key's task and asks one of its standbys (`tarn-coordinator/src/operations/query.rs`), whose worker reads the rows
//! beside its event loop (`tarn-worker/src/replica/queries.rs`). What the rows mean only the [`Program`](crate::program::Program) knows.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use std::time::Duration;
use tarn_protocol::{TaskId, Tick, VertexId};

/// How many elements of each collection, or windows, are shown unless a request says otherwise.
pub const LIMIT_DEFAULT: u32 = 100;
/// The most that a request may ask for.
pub const LIMIT_MAX: u32 = 10_000;
/// A worker closes a connection that brings no query for this long.
pub const IDLE_TIME_MAX: Duration = Duration::from_secs(4);

/// The body of `POST /state`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StateRequest {
    /// The stage's name.
    pub stage: String,
    /// The key as JSON, or a string that holds that JSON.
    pub key: Box<RawValue>,
    /// Which of the types that the key could have is meant, by the name that an answer has given it.
    #[serde(default, rename = "type", skip_serializing_if = "Option::is_none")]
    pub key_type: Option<String>,
    /// How many elements of each collection, or windows, to show at most.
    pub limit: Option<u32>,
}

/// The answer to a [`StateRequest`].
#[derive(Debug, Serialize)]
pub struct StateAnswer {
    /// The stage's name.
    pub stage: String,
    /// As it was understood.
    pub key: Box<RawValue>,
    /// Its type, if what was given could have been another key too.
    #[serde(rename = "type", skip_serializing_if = "Option::is_none")]
    pub key_type: Option<String>,
    /// Those other keys, as far as they have state.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub also: Vec<Reading>,
    /// What the stage keeps for the key.
    pub state: Box<RawValue>,
    /// Whether there may be more than is shown.
    pub truncated: bool,
    /// The complete cut that the state is as of. A primary's is as of a moment that this cut includes.
    pub cut: String,
    /// The index of the key's task among its vertex's.
    pub task: u32,
    /// The name of the worker that answered.
    pub worker: String,
    /// What that worker is to the task.
    pub role: TaskRole,
}

/// A key as an operator has given it.
#[derive(Clone, Copy)]
pub struct GivenKey<'a> {
    /// See [`StateRequest::key`].
    pub key: &'a RawValue,
    /// See [`StateRequest::key_type`].
    pub key_type: Option<&'a str>,
}

/// One of the keys that a [`GivenKey`] may stand for.
#[derive(Clone, Debug, Serialize)]
pub struct Reading {
    /// As tasks encode it.
    #[serde(skip)]
    pub key: Vec<u8>,
    /// As JSON.
    #[serde(rename = "key")]
    pub json: Box<RawValue>,
    /// A name by which it is told from the others.
    #[serde(rename = "type")]
    pub key_type: String,
    /// Whether the JSON or the job's types say that it is this. Any other counts only if it has state.
    #[serde(skip)]
    pub is_plain: bool,
}

/// Where a stage may have state for a [`GivenKey`].
pub struct Located {
    /// The stage's vertex.
    pub vertex: VertexId,
    /// There is at least one, and the usual one is the first.
    pub readings: Vec<Reading>,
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
    #[error("{0}")]
    Key(String),
}

/// What is wanted of one task's state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Query {
    /// The stage's name.
    pub stage: String,
    /// See [`Reading::key`].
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
pub struct WorkerQuery {
    /// The key's task.
    pub task: TaskId,
    /// The last cut that the leader knows to be complete. A worker that has been cut off must not answer from an older.
    pub least_cut: Tick,
    /// What to read.
    pub question: Question,
}

/// What the leader may ask a worker about state.
#[derive(Clone, Serialize, Deserialize)]
pub enum Question {
    /// The answer is one key's state.
    Show(Query),
    /// The answer's JSON lists whether the stage has state for each of the first keys, as many as there was time for.
    WhichHaveState {
        /// The stage's name.
        stage: String,
        /// As tasks encode them.
        keys: Vec<Vec<u8>>,
    },
}

/// A worker's answer, and the cut that it is as of.
pub type WorkerAnswer = Result<(Shown, Tick), Unanswered>;

/// Why a worker gives no state.
#[derive(Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Unanswered {
    /// Another worker may answer, or this one later.
    #[error("it is behind, or its role has just changed")]
    NotReady,
    /// The state moved on before it was all read.
    #[error("it could not read so much in the time that it may hold its state still; ask with a lower limit")]
    Interrupted,
    /// Asking again would not help.
    #[error("{0}")]
    Failed(String),
}

/// What a worker does for a task.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum TaskRole {
    /// Runs it.
    Primary,
    /// Holds its state and decisions, ready to take over.
    Standby,
    /// Is copying its state, to become a standby.
    Joining,
}
