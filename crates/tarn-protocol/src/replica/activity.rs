//! What a primary is doing, for those who watch the job. No rule depends on it.

use serde::{Deserialize, Serialize};

/// What a primary that has its state is doing at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Activity {
    /// Waiting to learn its log, or for a rollback.
    Waiting,
    /// Replaying the log that it inherited.
    Replaying {
        /// The steps that it has run.
        done: u64,
        /// The steps in that log.
        total: u64,
    },
    /// Taking live steps, unless it is pushed back.
    Live(Option<Backpressure>),
}

/// What a live task is waiting for when it may take no step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Backpressure {
    /// Its consumers, to take its frames.
    Consumers,
    /// Its output, to be committed.
    Commits,
    /// The ledger, to confirm its decisions.
    Ledger,
    /// A standby, to confirm its decisions or its cuts.
    Standbys,
    /// A service, to answer its lookups.
    Lookups,
    /// Its worker's disk, to take its state or its sent log.
    Disk,
    /// A cut, to clear the changes or decisions that have piled up on its worker.
    Cuts,
    /// The sources that come before this one, to be loaded.
    Loading,
    /// The watermark, to catch up with all that this source has read.
    Alignment,
    /// A checkpoint, which this source has asked for.
    Checkpoint,
}
