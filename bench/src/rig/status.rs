//! What `GET /status` says, as far as benchmarks care.

#![expect(missing_docs, reason = "the fields are the engine's, under the names that it gives them")]

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

/// A run of fused stages.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
pub struct Vertex {
    pub partitions: Vec<Partition>,
}

/// One partition of a source's stream.
#[derive(Clone, Debug, Deserialize)]
pub struct Partition {
    /// Whether it has been read to its end, and nothing has come for a while.
    pub quiet: bool,
}

/// A job at one moment.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default)]
pub struct Status {
    pub state: String,
    pub error: Option<String>,
    pub warnings: Vec<String>,
    pub protected: bool,
    pub promotable: bool,
    pub task_progress: Vec<Progress>,
    pub vertices: Vec<Vertex>,
    /// Whether the leader has found nothing to move. Other engines do not say.
    pub settled: Option<bool>,
    /// The hosts that are yet to get their primaries back.
    #[serde(default)]
    pub on_probation: Vec<String>,
    pub takeovers: u64,
    pub rollbacks: u64,
    pub handovers: u64,
    pub epoch: u64,
    pub checkpoints: u64,
    pub last_checkpoint: Option<Checkpoint>,
    pub refused_commits: u64,
    pub workers: Vec<Worker>,
    pub coordinators: Vec<Coordinator>,
    pub recoveries: Vec<Recovery>,
}

/// One task's slow work.
#[derive(Clone, Debug, Deserialize)]
pub struct Progress {
    pub work: String,
    pub worker: String,
    pub total: u64,
}

/// A complete checkpoint.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Checkpoint {
    pub at_unix_ms: u64,
    pub duration_ms: Option<u64>,
    pub size_bytes: u64,
}

/// A worker that is up.
#[derive(Clone, Debug, Deserialize)]
pub struct Worker {
    pub name: String,
    pub zone: Option<String>,
    pub pid: u32,
    pub tasks: Vec<Task>,
    #[serde(default)]
    pub counters: BTreeMap<String, u64>,
}

/// A worker's part in one task.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Task {
    pub stages: Vec<String>,
    #[serde(default)]
    pub vertex: usize,
    pub index: u32,
    pub role: String,
    #[serde(default)]
    pub thin: bool,
    #[serde(default)]
    pub incarnation: u64,
    #[serde(default)]
    pub records: u64,
    #[serde(default)]
    pub size_bytes: u64,
}

/// The leader or a spare.
#[derive(Clone, Debug, Deserialize)]
pub struct Coordinator {
    pub name: String,
    pub pid: u32,
    pub leader: bool,
}

/// The engine's own account of a recovery.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct Recovery {
    pub kind: String,
    pub cause: String,
    pub tasks: usize,
    pub at_unix_ms: u64,
    pub timeline: serde_json::Value,
}

impl Status {
    /// Whether every task is live.
    pub fn is_running(&self) -> bool {
        self.state == "running"
    }

    /// Whether the job has stopped for good.
    pub fn has_failed(&self) -> bool {
        self.state == "failed"
    }

    /// The coordinator that leads.
    pub fn leader(&self) -> Result<&Coordinator> {
        self.coordinators.iter().find(|coordinator| coordinator.leader).context("no coordinator leads")
    }

    /// Every primary, with its worker.
    pub fn primaries(&self) -> impl Iterator<Item = (&Worker, &Task)> {
        self.workers.iter().flat_map(|worker| worker.primaries().map(move |task| (worker, task)))
    }

    /// The roles that a victim can have: one for each run of fused stages.
    pub fn roles(&self) -> BTreeSet<Vec<String>> {
        self.primaries().map(|(_, task)| task.stages.clone()).collect()
    }

    /// The worker of this name.
    pub fn worker(&self, name: &str) -> Result<&Worker> {
        self.workers.iter().find(|worker| worker.name == name).with_context(|| format!("{name} is not up"))
    }

    /// The workers that hold the first task of `stage`: its primary's, and then the others.
    pub fn holders_of(&self, stage: &str) -> Result<Vec<&Worker>> {
        let is_wanted = |task: &Task| task.index == 0 && task.stages.iter().any(|name| name == stage);
        let primary = self.primaries().find(|(_, task)| is_wanted(task));
        let (primary, _) = primary.with_context(|| format!("no worker runs stage {stage:?}"))?;
        let others = self.workers.iter().filter(|worker| worker.standbys().any(is_wanted));
        Ok([primary].into_iter().chain(others).collect())
    }
}

impl Worker {
    /// One of its counters.
    pub fn counter(&self, name: &str) -> u64 {
        self.counters.get(name).copied().unwrap_or(0)
    }

    /// The tasks that it runs.
    pub fn primaries(&self) -> impl Iterator<Item = &Task> {
        self.tasks.iter().filter(|task| task.role == "primary")
    }

    /// The tasks of which it has a copy, ready or not.
    pub fn standbys(&self) -> impl Iterator<Item = &Task> {
        self.tasks.iter().filter(|task| task.role != "primary")
    }

    /// Whether it runs a task of these stages.
    pub fn runs(&self, stages: &[String]) -> bool {
        self.primaries().any(|task| task.stages == stages)
    }
}

impl Task {
    /// Whether both are the same task, in whatever role.
    pub fn is(&self, other: &Task) -> bool {
        self.stages == other.stages && self.index == other.index
    }
}

/// The same part in the same task, however much work it has done since.
impl PartialEq for Task {
    fn eq(&self, other: &Task) -> bool {
        self.is(other) && (&self.role, self.incarnation) == (&other.role, other.incarnation)
    }
}

impl fmt::Display for Task {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}[{}]", self.stages.join("+"), self.index)
    }
}
