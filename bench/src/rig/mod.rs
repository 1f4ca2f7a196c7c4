//! The processes around a run: the engine, the risk service and the stores. None of them outlives its owner.

mod bucket;
mod cluster;
mod disk;
mod engine;
mod flink;
mod launcher;
mod options;
mod place;
mod process;
mod quarters;
pub mod sandbox;
mod servers;
mod status;
mod usage;
mod watch;

pub use bucket::Bucket;
pub use cluster::{Cluster, Cut, Machine};
pub use disk::Disk;
pub use engine::Engine;
pub use flink::FlinkState;
pub use options::{EngineOptions, Job};
pub use place::{Folder, Ports, drop_cached_pages};
pub use process::{Group, Signal};
pub use servers::{RiskService, Server};
pub use status::{Coordinator, Recovery, Status, Task, Worker};
pub use usage::{Cpu, cpu_seconds, open_files, resident_bytes, threads};
pub use watch::Watch;
pub(crate) use {place::log_file, watch::Watcher};

use anyhow::{Context, Result, ensure};
use std::time::{Duration, Instant};

/// How long anything is waited for. It is there to end a run that hangs, and is no test of speed.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Tries `probe` until it gives something. Fails if `probe` does, or after [`PATIENCE`], naming `what` was awaited.
pub fn wait_for<T>(what: &str, probe: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    wait_at_most(PATIENCE, what, probe)
}

/// As [`wait_for`], with another limit.
pub fn wait_at_most<T>(limit: Duration, what: &str, mut probe: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let began = Instant::now();
    loop {
        if let Some(found) = probe().with_context(|| format!("while waiting for {what}"))? {
            return Ok(found);
        }
        ensure!(began.elapsed() < limit, "waited {} s in vain for {what}", limit.as_secs());
        std::thread::sleep(Duration::from_millis(20));
    }
}
