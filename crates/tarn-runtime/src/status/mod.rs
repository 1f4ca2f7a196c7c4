//! What `GET /status` says. Outside scripts read it, so fields may be added but not renamed.

mod bottleneck;
mod delays;
mod endpoints;
mod graph;
mod history;
mod hot_keys;
mod models;
mod positions;
mod progress;
mod queues;
mod stages;

pub use bottleneck::Bottleneck;
pub use delays::Delays;
pub use endpoints::EndpointStatus;
pub use graph::{Load, VertexStatus};
pub use history::{Checkpoint, CommitDelay, Excerpt, History, LoggedError};
pub use hot_keys::Deliveries;
pub use hot_keys::HotKey;
pub use models::ModelStatus;
pub use positions::{PartitionName, PartitionStatus, StageTime};
pub use positions::{
    PartitionPosition, QUIET_AFTER, TaskPosition, find_slowest_partitions, keep_watermarks_up, stalled_watermarks,
};
pub use progress::{Progress, TaskProgress, Work};
pub use queues::{Queue, count_queued};
pub use stages::{Counts, StageStatus};
pub use stages::{RECENT, ShownTotals, StageReport, TaskCounts, TaskReport};

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;
use tarn_plan::query::TaskRole;
use tarn_protocol::Waiver;

/// A job as its leading coordinator sees it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Status {
    /// The job's name.
    pub job: String,
    /// The id of the leader's binary and arguments, for `--same-logic-as`.
    pub logic: String,
    /// The numbers of the leader's release of Tarn.
    pub release: tarn_plan::release::Release,
    /// What the job is doing.
    pub state: JobState,
    /// Why it failed, if it has.
    pub error: Option<String>,
    /// The latest times that an operator had it go on with `tarn recover`, and so not exactly once, oldest first.
    pub waivers: Vec<WaiverStatus>,
    /// What its processes have been retrying for a while, such as a store that is away; certificates to renew;
    /// quiet partitions that hold back a watermark; and dead letters, late records and fallbacks.
    pub warnings: Vec<String>,
    /// Two words for each way in which records have lately gone without their results. The warnings say more.
    pub troubles: Vec<String>,
    /// When the first certificate of the leader or a worker expires, if they have any.
    pub certificate_expiry_unix_seconds: Option<u64>,
    /// Whether every task has all its standbys, ready to take over, and the control store could record that.
    pub protected: bool,
    /// Whether every task has all its standbys, though some may still lack files. A takeover by one of those waits for a download.
    pub promotable: bool,
    /// From 0 to 1: the share of the tasks that are protected. A failure rolls the job back only if it strikes one of the rest.
    pub protected_share: f64,
    /// How many standbys that is.
    pub tolerate: u32,
    /// Whether it runs, and the leader has looked for tasks to move in this epoch and found none.
    pub settled: bool,
    /// How often standbys have taken over from a failure.
    pub takeovers: u64,
    /// How often the whole job has gone back to a checkpoint.
    pub rollbacks: u64,
    /// How often tasks have moved without a failure.
    pub handovers: u64,
    /// The assignment's epoch.
    pub epoch: u32,
    /// How many checkpoints have completed.
    pub checkpoints: u64,
    /// The name of the last, by which `tarn recover` knows it.
    pub checkpoint: String,
    /// What this leader has seen of `tarn savepoint`, if anything.
    pub savepoint: Option<SavepointStatus>,
    /// The last checkpoint, if it began under this leader.
    pub last_checkpoint: Option<Checkpoint>,
    /// The job's graph, each vertex after its upstreams.
    pub vertices: Vec<VertexStatus>,
    /// Its stages, in the same order, with what they have counted.
    pub stages: Vec<StageStatus>,
    /// How many records its sources have read. Like the next two, it is a sum of the stages' [totals](StageStatus::total).
    pub records_read: Option<u64>,
    /// How many records its stages have failed on, and set aside.
    pub dead_letters: Option<u64>,
    /// How often a record has come too late for a stage.
    pub late_records: Option<u64>,
    /// What it serves.
    pub endpoints: Vec<EndpointStatus>,
    /// Its models that have names.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub models: Vec<ModelStatus>,
    /// What limits the job, if anything but its input does.
    pub bottleneck: Option<Bottleneck>,
    /// The restores, replays and copies that are under way.
    pub progress: Vec<Progress>,
    /// The same for each task, with those first that have the longest to go.
    pub task_progress: Vec<TaskProgress>,
    /// The times from a sink's step until its output was committed, under this leader.
    pub commit_delays: Delays,
    /// The same from when the oldest input behind that step could first have been read.
    pub latencies: Delays,
    /// The age of the oldest input that is not yet committed: unread, between stages, in a lookup or at a sink.
    /// While it is not known it is left out, since earlier releases could not read a null.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub lag_ms: Option<u64>,
    /// Whether that is only the most that it can be, since the oldest input is from before the job last started.
    pub lag_is_upper_bound: bool,
    /// The longest that any input has now waited for one task's step. Background work gives way as this rises.
    pub queued_ms: u64,
    /// The present time between ticks, and so between commits. It rises above `tick-interval` when `finality_us` does.
    pub tick_interval_us: u64,
    /// How long a tick has lately taken to become final, which is mostly the slowest worker's write to the ledger.
    pub finality_us: u64,
    /// The hosts that have failed again and again, and must wait for their share of primaries.
    #[serde(default)]
    pub on_probation: Vec<String>,
    /// The workers that are up.
    pub workers: Vec<WorkerStatus>,
    /// The leader and its spares.
    pub coordinators: Vec<CoordinatorStatus>,
    /// The latest recoveries, oldest first.
    pub recoveries: Vec<Recovery>,
    /// How many commits by fenced sinks the launcher's store has refused since it started. Only `tarn run` knows.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refused_commits: Option<u64>,
    /// Whether the launcher kills a worker when asked to.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub kill_button: bool,
}

impl Status {
    /// Whether each task of a vertex has a primary that has said how hard it works. Until then its `load` is too low.
    pub fn measured_vertices(&self) -> Vec<bool> {
        let mut counts = vec![0; self.vertices.len()];
        for task in self.workers.iter().flat_map(|worker| &worker.tasks).filter(|task| task.load.is_some()) {
            counts.get_mut(task.vertex).into_iter().for_each(|count| *count += 1);
        }
        self.vertices.iter().zip(counts).map(|(vertex, count)| count >= vertex.parallelism).collect()
    }

    fn find_troubles(&mut self) {
        let all = [
            ("dead letters", self.stages.iter().any(|stage| stage.last_minute.dead_letters > 0)),
            ("late records", self.stages.iter().any(StageStatus::is_often_too_late)),
            ("unanswered requests", self.endpoints.iter().any(EndpointStatus::is_missing_answers)),
        ];
        self.troubles = all.into_iter().filter(|(_, has)| *has).map(|(words, _)| words.to_owned()).collect();
    }
}

/// What a job is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum JobState {
    /// Waiting for workers, or for their tasks to go live for the first time.
    #[default]
    Starting,
    /// Every task is live.
    Running,
    /// A standby or a spare coordinator is taking over, or tasks that have gone on from a stopping point are still reading its files.
    Recovering,
    /// Every task is restoring the last checkpoint and replaying the ledger.
    RollingBack,
    /// Sources read no more, and what is in flight is being finished and saved.
    Stopping,
    /// At a stopping point, from which other code or another parallelism may go on.
    Stopped,
    /// Taking its state from the stopping point of another version or parallelism.
    Reshaping,
    /// Ended on request, with no stopping point.
    Cancelled,
    /// Stopped for the reason in [`Status::error`].
    Failed,
}

/// One worker.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WorkerStatus {
    /// Its name.
    pub name: String,
    /// The failure domain that it is in.
    pub host: String,
    /// The zone of that host, if it was given one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
    /// Its process id, on its own machine.
    pub pid: u32,
    /// The share of the last second that its rounds did not spend waiting for work.
    #[serde(default)]
    pub busy_percent: u8,
    /// Whether its tasks are being moved away, at its own request or an operator's.
    #[serde(default)]
    pub leaving: bool,
    /// How old its figures are, if newer ones are overdue, and otherwise 0.
    #[serde(default)]
    pub silent_ms: u64,
    /// Its primaries and standbys.
    pub tasks: Vec<TaskStatus>,
    /// Totals and gauges, by name.
    pub counters: BTreeMap<String, u64>,
}

/// A worker's part in one task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskStatus {
    /// The stages that are fused in the task.
    pub stages: Vec<String>,
    /// Their place in [`Status::vertices`].
    #[serde(default)]
    pub vertex: usize,
    /// Which partition of those stages it is.
    pub index: u32,
    /// What the worker does for it.
    pub role: TaskRole,
    /// Whether it is a standby that leaves the task's rows in the checkpoint store, and needs that store to take over.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub thin: bool,
    /// The epoch at which the worker was given that role.
    pub incarnation: u32,
    /// How many records a primary has taken in since it was appointed, replayed ones included.
    #[serde(default)]
    pub records: u64,
    /// About how large the task's rows are.
    #[serde(default)]
    pub size_bytes: u64,
    /// How hard a primary is working, once it has started.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub load: Option<Load>,
}

/// The leader's part in savepoints. The command does the export, so only it knows how that ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavepointStatus {
    /// How long ago the command last said that it was reading a checkpoint.
    pub read_ms_ago: u64,
    /// Whether checkpoints are still being kept for it.
    pub pinned: bool,
}

/// One coordinator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoordinatorStatus {
    /// Its name.
    pub name: String,
    /// Its process id, on its own machine.
    pub pid: u32,
    /// Whether it leads; the others are spares.
    pub leader: bool,
}

/// What an operator gave up with `tarn recover`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaiverStatus {
    /// When.
    pub at_unix_ms: u64,
    /// Why the job had failed.
    pub error: String,
    /// The checkpoint that it went on from, without replay.
    pub checkpoint: String,
    /// What was processed again, skipped or repeated, in words.
    pub losses: Vec<String>,
}

impl From<&Waiver> for WaiverStatus {
    fn from(Waiver { at_unix_ms, error, checkpoint, losses, .. }: &Waiver) -> WaiverStatus {
        let (error, checkpoint, losses) = (error.clone(), checkpoint.to_string(), losses.clone());
        WaiverStatus { at_unix_ms: *at_unix_ms, error, checkpoint, losses }
    }
}

/// One recovery, finished or not.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Recovery {
    /// Such as `takeover`, `rollback` or `handover`.
    pub kind: String,
    /// What set it off, in words.
    pub cause: String,
    /// How many tasks got a new primary.
    pub tasks: u32,
    /// When it began.
    pub at_unix_ms: u64,
    /// What has happened since, in order.
    pub timeline: Vec<Milestone>,
}

/// A moment in a [`Recovery`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Milestone {
    /// What happened.
    pub event: String,
    /// How long after the recovery began.
    pub ms: u64,
}

/// The answer to a `POST` under `/admin`. Each such request may be repeated, and is until it is done.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    /// Whether what was asked for has happened.
    pub done: bool,
    /// How far it has come, in words.
    pub message: String,
    /// The path to repeat the request at, if that is not the same. From `/admin/recover`, the path that consents.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub again: Option<String>,
}

impl fmt::Display for JobState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            JobState::Starting => "starting",
            JobState::Running => "running",
            JobState::Recovering => "recovering",
            JobState::RollingBack => "rolling back",
            JobState::Stopping => "stopping",
            JobState::Stopped => "stopped",
            JobState::Reshaping => "reshaping",
            JobState::Cancelled => "cancelled",
            JobState::Failed => "failed",
        })
    }
}
