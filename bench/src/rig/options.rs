//! How to start the engine, and with what job.

use super::flink::FlinkState;
use anyhow::{Context, Result, ensure};
use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

/// How to start the engine.
#[derive(Clone, Debug, clap::Args)]
pub struct EngineOptions {
    /// How many workers [default: by the number of cores, and at least 3]
    #[arg(long)]
    pub workers: Option<u32>,
    /// How many tasks each stage has [default: as many as workers]
    #[arg(long)]
    pub parallelism: Option<u32>,
    /// How many workers may fail together
    #[arg(long, default_value_t = 1)]
    pub tolerate: u32,
    /// The time between durable checkpoints
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    pub checkpoint_interval: Duration,
    /// Keep the engine on these CPUs, such as 0-7; use taskset on this command to keep the clients off them
    #[arg(long)]
    pub cpus: Option<String>,
    /// Where `tarn` and the job's binary are [default: beside this program]
    #[arg(long)]
    pub bin_dir: Option<PathBuf>,
    /// A program to run in place of `kestrel` or `authorise`, such as examples/python/kestrel.py
    #[arg(long, visible_alias = "job", value_name = "FILE")]
    pub kestrel: Option<PathBuf>,
    /// Run Flink in place of Tarn, through Kafka, with its state kept this way
    #[arg(long, value_name = "STATE")]
    pub flink: Option<FlinkState>,
    /// More flags for `tarn run`, or KEY=VALUE settings for Flink
    #[arg(last = true, value_name = "TARN-RUN-FLAGS")]
    pub extra_flags: Vec<String>,
    /// More variables for every process.
    #[arg(skip)]
    pub variables: Vec<(&'static str, String)>,
    /// A limit on each worker's memory, page cache included.
    #[arg(skip)]
    pub worker_limit_bytes: Option<u64>,
    /// Where `tarn run` makes its folder, if not in the run's.
    #[arg(skip)]
    pub data_parent: Option<PathBuf>,
    /// Whether each process has a machine of its own, and no `tarn run`.
    #[arg(skip)]
    pub is_cluster: bool,
    /// Whether those machines' clocks can be set, which slows every reading of them.
    #[arg(skip)]
    pub has_false_clocks: bool,
    /// How many zones those machines are dealt into, if any.
    #[arg(skip)]
    pub zones: u8,
    /// Whether to go on without waiting for new standbys to get all their files.
    #[arg(skip)]
    pub is_promotable_enough: bool,
}

impl EngineOptions {
    /// The cores that the engine can count on: those that it was given, or half of those that it shares with the clients.
    pub fn cores(&self) -> u32 {
        let shared = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u32).div_ceil(2);
        self.cpu_list().map_or(shared, |cpus| cpus.len() as u32)
    }

    /// Each of `--cpus`, if that was given and makes sense.
    pub fn cpu_list(&self) -> Option<Vec<u32>> {
        let mut cpus = Vec::new();
        for range in self.cpus.as_ref()?.split(',') {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            cpus.extend((first.parse::<u16>().ok()?..=last.parse().ok()?).map(u32::from));
        }
        Some(cpus)
    }

    /// How long a healthy engine may hold its output back. Flink commits only at checkpoints.
    pub fn commit_delay(&self) -> Duration {
        if self.flink.is_some() { 2 * self.checkpoint_interval } else { Duration::ZERO }
    }

    /// `--workers`, or its default, which leaves room for a task's standbys after as many failures as are tolerated.
    pub fn workers(&self) -> u32 {
        self.workers.unwrap_or(self.cores().clamp(3, 8).max(2 * self.tolerate + 1))
    }

    /// `--parallelism`, or its default.
    pub fn parallelism(&self) -> u32 {
        self.parallelism.unwrap_or(self.workers())
    }

    /// The job's settings that have flags of their own here.
    pub(super) fn settings(&self) -> [(&'static str, String); 4] {
        [
            ("workers", self.workers().to_string()),
            ("parallelism", self.parallelism().to_string()),
            ("tolerate", self.tolerate.to_string()),
            ("checkpoint-interval", format!("{}ms", self.checkpoint_interval.as_millis())),
        ]
    }

    /// The words that run a binary on the engine's CPUs.
    pub(crate) fn invocation(&self, name: &str) -> Result<Vec<OsString>> {
        Ok(self.pinning().into_iter().chain([self.binary(name)?.into()]).collect())
    }

    /// The words that keep the command after them on the engine's CPUs.
    pub(super) fn pinning(&self) -> Vec<OsString> {
        self.cpus.iter().flat_map(|cpus| ["taskset", "-c", cpus]).map(OsString::from).collect()
    }

    /// Where one of the engine's or the job's programs is.
    pub fn binary(&self, name: &str) -> Result<PathBuf> {
        if let Some(other) = self.kestrel.as_ref().filter(|_| ["kestrel", "authorise"].contains(&name)) {
            return other.canonicalize().with_context(|| format!("there is no {}", other.display()));
        }
        let beside_this = std::env::current_exe()?.with_file_name(name);
        let path = self.bin_dir.as_ref().map_or(beside_this, |folder| folder.join(name));
        ensure!(path.is_file(), "there is no {}; run `make build`, or pass --bin-dir", path.display());
        Ok(path)
    }
}

/// What the engine is to run.
pub struct Job {
    /// The name of its binary.
    pub binary: &'static str,
    /// The job's own arguments.
    pub arguments: Vec<String>,
}
