//! The job's graph, and how hard each part of it is working.

use serde::{Deserialize, Serialize};
use tarn_protocol::worker::Pushback;

/// A run of fused stages.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct VertexStatus {
    /// The stages' names.
    pub stages: Vec<String>,
    /// How many tasks it has.
    pub parallelism: u32,
    /// The vertices that send to it, by their place in [`Status::vertices`](super::Status::vertices).
    pub upstreams: Vec<usize>,
    /// The stream that it reads, if it is a source.
    pub source: Option<String>,
    /// Whether it commits output.
    pub sink: bool,
    /// The sum of its tasks' rates, and the highest of their percentages.
    pub load: Load,
}

/// How a primary has spent the last second or so.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// The records that it took in.
    pub records_per_second: u64,
    /// The share of the time that went to its steps.
    pub busy_percent: u8,
    /// The share of the time in which it could take none.
    pub pushed_back_percent: u8,
    /// What it then mostly waited for.
    pub pushed_back_by: Option<Pushback>,
}

impl Load {
    /// Counts in one more of a vertex's tasks.
    pub(crate) fn include(&mut self, task: Load) {
        self.records_per_second = self.records_per_second.saturating_add(task.records_per_second);
        self.busy_percent = self.busy_percent.max(task.busy_percent);
        if task.pushed_back_percent > self.pushed_back_percent {
            (self.pushed_back_percent, self.pushed_back_by) = (task.pushed_back_percent, task.pushed_back_by);
        }
    }
}
