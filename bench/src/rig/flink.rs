//! Kestrel on Flink, in Tarn's place. `peers/flink/run` starts and restarts its processes, as `tarn run` does Tarn's,
//! and what its JobManager says is put into the words of Tarn's status.

use super::options::{EngineOptions, Job};
use super::process::execute;
use super::status::{Status, Task, Worker};
use super::usage;
use crate::transport::agent;
use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::Deserialize;
use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread;
use std::time::Duration;

const SCRIPT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/peers/flink/run");
/// Where the JobManager lists its jobs.
pub(super) const JOBS_PATH: &str = "/jobs/overview";
/// The file in which the script says how many TaskManagers there should be.
const MANAGERS_FILE: &str = "managers";

/// Where Flink keeps its state. `peers/flink/README.md` has each one's settings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FlinkState {
    /// In RocksDB, tuned for a quick recovery
    Rocksdb,
    /// On the heap, tuned for throughput
    Heap,
    /// On the heap with a changelog, tuned for short waits
    Changelog,
}

impl FlinkState {
    /// As the flag has it.
    pub fn name(self) -> &'static str {
        match self {
            FlinkState::Rocksdb => "rocksdb",
            FlinkState::Heap => "heap",
            FlinkState::Changelog => "changelog",
        }
    }

    /// Installs Flink if need be, and gives the words that run the job, with the JobManager's HTTP on `port`.
    pub(super) fn invocation(
        self,
        options: &EngineOptions,
        job: &Job,
        data: &Path,
        port: u16,
    ) -> Result<Vec<OsString>> {
        execute(Command::new(SCRIPT).arg("install"))?;
        let mut words = options.pinning();
        words.extend([SCRIPT.into(), "start".into(), data.into()]);
        let interval = format!("{}ms", options.checkpoint_interval.as_millis());
        let settings = [port.to_string(), options.parallelism().to_string(), self.name().to_owned(), interval];
        words.extend(settings.iter().chain(&options.extra_flags).chain(&job.arguments).map(OsString::from));
        Ok(words)
    }
}

#[derive(Deserialize)]
struct Jobs {
    jobs: Vec<Overview>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Overview {
    jid: String,
    state: String,
    /// When it last changed its state.
    last_modification: u64,
    tasks: TaskCounts,
}

#[derive(Deserialize)]
struct TaskCounts {
    running: u32,
    total: u32,
}

fn parse(body: &str) -> Result<Overview> {
    serde_json::from_str::<Jobs>(body)?.jobs.pop().context("Flink has no job yet")
}

/// Puts the answers of one JobManager into Tarn's words. A restart of the job is a rollback, and the job is protected
/// while its spare TaskManager is up.
pub(super) struct Interpreter {
    data: PathBuf,
    /// Each time at which the job has been seen to start running.
    starts: Mutex<BTreeSet<u64>>,
}

impl Interpreter {
    pub fn new(data: &Path) -> Interpreter {
        Interpreter { data: data.to_owned(), starts: Mutex::default() }
    }

    pub fn interpret(&self, body: &str) -> Result<Status> {
        let Overview { jid, state, last_modification, tasks } = parse(body)?;
        let mut starts = self.starts.lock();
        let state = match state.as_str() {
            "RUNNING" if tasks.running == tasks.total => {
                starts.insert(last_modification);
                "running"
            }
            "FAILED" => "failed",
            _ => "rolling-back",
        };
        let workers = self.task_managers();
        Ok(Status {
            state: state.to_owned(),
            protected: workers.len() == fs::read_to_string(self.data.join(MANAGERS_FILE))?.trim().parse::<usize>()?,
            rollbacks: starts.len().saturating_sub(1) as u64,
            checkpoints: self.last_checkpoint(&jid).unwrap_or(0),
            workers,
            ..Status::default()
        })
    }

    /// Each slot runs a share of every stage, so they all have the one role.
    fn task_managers(&self) -> Vec<Worker> {
        let manager = |index| {
            let name = format!("tm{index}");
            let pid = fs::read_to_string(self.data.join(format!("{name}.pid"))).ok()?.trim().parse().unwrap_or(0);
            let task = Task { stages: vec!["all".to_owned()], index, role: "primary".to_owned(), ..Task::default() };
            Some(Worker { name, zone: None, pid, tasks: vec![task], counters: Default::default() })
        };
        (1..).map_while(manager).filter(|manager| !usage::has_ended(manager.pid)).collect()
    }

    /// Read from the folder, since asking would cost the JobManager time that is counted against it.
    fn last_checkpoint(&self, job: &str) -> Option<u64> {
        let entries = fs::read_dir(self.data.join("checkpoints").join(job)).ok()?.flatten();
        let complete = entries.filter(|entry| entry.path().join("_metadata").exists());
        complete.filter_map(|entry| entry.file_name().to_str()?.strip_prefix("chk-")?.parse().ok()).max()
    }
}

/// Asks the JobManager at `url` for a checkpoint every second, for as long as it answers.
pub(super) fn hurry(url: String) {
    thread::spawn(move || -> Result<()> {
        let agent = agent(Some(Duration::from_secs(10)));
        let job = parse(&agent.get(format!("{url}{JOBS_PATH}")).call()?.body_mut().read_to_string()?)?.jid;
        loop {
            agent.post(format!("{url}/jobs/{job}/checkpoints")).content_type("application/json").send("{}")?;
            thread::sleep(Duration::from_secs(1));
        }
    });
}
