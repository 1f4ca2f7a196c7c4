//! Edits: `tarn state set` and `tarn erase`, as `docs/editing.md` describes them.
//!
//! The leader sees an edit through (`tarn-coordinator/src/operations/edit.rs` and `purge.rs`), and each primary that it concerns makes it
//! in a logged step (`tarn-worker/src/task/edits.rs`). What it does to rows only the [`Program`](crate::program::Program) knows.

use crate::models::Order;
use crate::query::Reading;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use std::collections::BTreeSet;
use tarn_protocol::{Role, Tick, VertexId};

/// The key of the engine's row in which a task keeps its staged edits and their receipts.
pub const ROW: &[u8] = b"\xffedits";

/// The body of `POST /admin/state/set`. With none of the last three fields, it sets the stage's own value.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetRequest {
    /// The stage's name.
    pub stage: String,
    /// The key as JSON, or a string that holds that JSON.
    pub key: Box<RawValue>,
    /// Which of the types that the key could have is meant, by the name that an answer has given it.
    #[serde(default, rename = "type", skip_serializing_if = "Option::is_none")]
    pub key_type: Option<String>,
    /// What the key is to have.
    pub value: Box<RawValue>,
    /// The name of the collection to set.
    pub collection: Option<String>,
    /// The `start_us` of the open window or session to set.
    pub window: Option<u64>,
    /// Whether to set the key's timers.
    #[serde(default)]
    pub timers: bool,
}

/// The body of `POST /admin/erase`.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EraseRequest {
    /// Each as JSON, or a string that holds that JSON.
    pub keys: Vec<Box<RawValue>>,
    /// Which of the types that the key could have is meant, by the name that an answer has given it.
    #[serde(default, rename = "type", skip_serializing_if = "Option::is_none")]
    pub key_type: Option<String>,
    /// The stages' names.
    pub stages: Vec<String>,
    /// In place of those: every stage whose keys are of a key's type.
    pub all_stages: bool,
    /// With `all_stages`: whether to go on even if a key has state in stages that may mean different things by it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub any_kind: bool,
    /// Whether to leave the files as they are.
    pub state_only: bool,
    /// The names of absent workers whose disks, on the operator's word, have been wiped or no longer exist.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub wiped: Vec<String>,
}

/// What an operator asks for.
#[derive(Debug, Serialize)]
pub enum EditRequest {
    /// To replace something that a key has.
    Set(SetRequest),
    /// To remove all that some keys have.
    Erase(EraseRequest),
}

/// What is to happen in one stage.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    /// The stage's name.
    pub stage: String,
    /// As tasks encode them.
    pub keys: BTreeSet<Vec<u8>>,
    /// What is to be done to each, in the program's own encoding.
    pub action: Vec<u8>,
    /// Whether that removes the key.
    pub is_erasure: bool,
}

/// A change that has been checked against the job's types.
pub struct Prepared {
    /// The stage's vertex.
    pub vertex: VertexId,
    /// Whether every task of the vertex has every key.
    pub is_broadcast: bool,
    /// For a key of `change`, the key whose task has it.
    pub owner_of: fn(&[u8]) -> &[u8],
    /// With the keys of all tasks.
    pub change: Change,
    /// Whether the stage can be asked which keys have state.
    pub is_queryable: bool,
    /// What the stage's keys stand for.
    pub key_kind: KeyKind,
    /// Each key of the request that fits the stage: its place there, and its readings. `change` has them all.
    /// An erasure from all stages gives none for a stage that it must pass over.
    pub given: Vec<(usize, Vec<Reading>)>,
    /// What it sets, and to which value, as that was understood.
    pub setting_words: (String, String),
}

/// It is equal for stages that are known to mean the same thing by a key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum KeyKind {
    /// That of the stages after a `key_by`, by the first of their vertices.
    Shared(usize),
    /// That of some broadcast state or of an endpoint's ids, by its name.
    Own(String),
}

/// Why a request is refused.
#[derive(Debug, thiserror::Error)]
pub enum EditError {
    /// There is no such stage, or it has no such part.
    #[error("{0}")]
    Unknown(String),
    /// A key or the value is of another type, or the request contradicts itself.
    #[error("{0}")]
    Invalid(String),
}

/// Tells a request that is repeated from a new one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EditId {
    /// A hash of the job's instance and generation. Receipts outlast neither, since a reshaping moves keys.
    pub run: u64,
    /// The last complete cut when it was first asked for.
    pub cut: Tick,
    /// Tells it from others of the same cut.
    pub nonce: u64,
}

/// One task's part of a request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Edit {
    /// That of the whole request.
    pub id: EditId,
    /// What it does to this task's keys.
    pub changes: Vec<Change>,
}

/// How far a primary has come with an edit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Standing {
    /// It has a step to take first.
    Waiting,
    /// It waits for a checkpoint after this tick.
    Staged(Tick),
    /// By a step with this tick. For each key of each change, whether the stage had anything to change.
    Made(Tick, Vec<bool>),
    /// So many have come since that it cannot tell.
    Forgotten,
}

/// From the leader to a worker. Each may be repeated freely.
#[derive(Serialize, Deserialize)]
pub enum Errand {
    /// For this primary. The answer is a [`Standing`].
    Make(Role, Edit),
    /// These primaries are to replace their files, once for this edit. The answer is whether all have.
    Purge(EditId, Vec<Role>),
    /// It is to drop its local copies from before this checkpoint. The answer is its disk's place, and [`Leftovers`].
    DropCopies(Tick),
    /// The answer is a [`Readiness`](crate::models::Readiness).
    Models(Order),
    /// What would this primary find, if it made this erasure? The answer says that for each key of each change, unless the
    /// primary cannot tell yet.
    Find(Role, Edit),
}

/// The files on a worker's disk that no local copy names, unless one of its standbys has yet to follow such a copy.
pub type Leftovers = Option<BTreeSet<String>>;
