//! Which stages feed which, and what they write, for the console.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What a job's description says of a vertex beyond its plan.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Outline {
    /// For each stage but a source, the stages that feed it, in this vertex or in earlier ones.
    pub stage_inputs: BTreeMap<String, Vec<String>>,
    /// The streams and the table that it writes, dead letters aside.
    pub outputs: Vec<Output>,
    /// The stages whose state `POST /state` can show.
    pub queryable: Vec<String>,
    /// Whether it has a stage that waits for the watermark, such as a window.
    pub awaits_watermark: bool,
    /// Whether it is a source that stops waiting for a partition which has gone quiet.
    pub has_idle_timeout: bool,
}

/// A stream or a table that a vertex writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Output {
    /// Its name.
    pub name: String,
    /// Whether it is a table.
    pub table: bool,
    /// The stages whose records go there. For a table, the vertex's upstreams say that.
    pub stages: Vec<String>,
}
