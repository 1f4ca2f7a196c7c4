//! The processes around a run: the engine, the risk service and the stores. None of them outlives its owner.

mod bucket;
mod cluster;
mod disk;
mod engine;
mod far_bucket;
mod flink;
mod launcher;
mod options;
mod place;
mod process;
mod processes;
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
pub use far_bucket::FarBucket;
pub use flink::FlinkState;
pub use options::{EngineOptions, Job};
pub use place::{Folder, Ports, drop_cached_pages};
pub use process::{Group, Signal};
pub use servers::{RiskService, Server};
pub use status::{Coordinator, Recovery, Status, Task, Worker};
pub use usage::{Cpu, cpu_seconds, open_files, resident_bytes, stolen_seconds_per_core, threads};
pub use watch::{Completion, Watch};
pub(crate) use {place::log_file, process::execute, watch::Watcher};
