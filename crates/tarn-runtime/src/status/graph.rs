//! The job's graph, and how hard each part of it is working.

use super::{HotKey, PartitionName, PartitionStatus, StageTime};
use serde::{Deserialize, Serialize};
use tarn_plan::outline::Outline;
use tarn_protocol::worker::Backpressure;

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
    /// How its stages are joined, and what they write.
    #[serde(flatten)]
    pub outline: Outline,
    /// For a source, how many offsets it has yet to read, if that is known of every partition, and its part of the
    /// records that are `queued` further on.
    pub lag: Option<u64>,
    /// About how many records wait for those of its tasks that are more than a second behind.
    pub queued: u64,
    /// For a source, the partitions that its live tasks read, in order.
    pub partitions: Vec<PartitionStatus>,
    /// Each stage, if the vertex or a later one goes by event time and all its tasks are live.
    pub event_time: Vec<StageTime>,
    /// Of the partitions that feed it and are not idle, the one with the lowest watermark.
    pub held_back_by: Option<PartitionName>,
    /// The keys that most of its records have lately had, commonest first.
    pub hot_keys: Vec<HotKey>,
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
    pub pushed_back_by: Option<Backpressure>,
}

impl Load {
    /// Counts in one more of a vertex's tasks.
    pub fn include(&mut self, task: Load) {
        self.records_per_second = self.records_per_second.saturating_add(task.records_per_second);
        self.busy_percent = self.busy_percent.max(task.busy_percent);
        if task.pushed_back_percent > self.pushed_back_percent {
            (self.pushed_back_percent, self.pushed_back_by) = (task.pushed_back_percent, task.pushed_back_by);
        }
    }
}
