//! What `GET /history` says: the recent past, as far back as the present leader has led.

use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// Each list is bounded, and has its oldest entry first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct History {
    /// The leader's clock, by which all the entries are dated.
    pub now_unix_ms: u64,
    /// One for each second in which anything was committed.
    pub commit_delays: VecDeque<CommitDelay>,
    /// The same for the whole wait of the input.
    pub latencies: VecDeque<CommitDelay>,
    /// The checkpoints that were begun.
    pub checkpoints: VecDeque<Checkpoint>,
    /// The warnings and errors in the logs of the workers and the leader.
    pub errors: VecDeque<LoggedError>,
    /// A sample of the committed output, dead letters aside.
    pub output: VecDeque<Excerpt>,
    /// A sample of those.
    pub dead_letters: VecDeque<Excerpt>,
}

/// The times until output was committed, over one second.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CommitDelay {
    /// When that second ended.
    pub at_unix_ms: u64,
    /// The median.
    pub p50_ms: f32,
    /// The 99th percentile.
    pub p99_ms: f32,
    /// The longest.
    pub max_ms: f32,
}

/// One checkpoint.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// When it began.
    pub at_unix_ms: u64,
    /// How long it took, once it is complete. One that a later one follows without that was given up.
    pub duration_ms: Option<u64>,
    /// The size of the parts that are stored so far, counting files that they share with earlier checkpoints.
    pub size_bytes: u64,
}

/// A warning or an error, however often it has been logged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedError {
    /// When it was last logged.
    pub at_unix_ms: u64,
    /// By which process.
    pub process: String,
    /// What was logged.
    pub message: String,
    /// How often, by any process.
    pub count: u64,
}

/// A committed message, as text and cut short.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpt {
    /// When the leader heard of it, which is up to half a `silence` after it was committed.
    pub at_unix_ms: u64,
    /// The stream that it is in.
    pub stream: String,
    /// Its record's key, as `tarn state` takes it, or else the key that its format has given it.
    pub key: Option<String>,
    /// Its value.
    pub value: String,
}
