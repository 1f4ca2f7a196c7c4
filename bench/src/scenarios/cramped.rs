//! `cramped`: Tarn and Flink on RocksDB in turn, with far more state than the memory that both are allowed.

use super::large_state::{MB, fill, limit};
use super::peak;
use super::series::Series;
use super::setup::Setup;
use crate::rig::FlinkState;
use crate::run::Options;
use anyhow::Result;
use serde_json::json;

/// As many as one TaskManager has slots, so that Flink pays for one JVM only.
const PARALLELISM: u32 = 2;
const HEADLINES: &[&str] = &["achieved_rate", "payments_per_core_second", "peak_worker_rss_bytes", "worker_restarts"];

#[derive(Clone, Copy, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
enum Peer {
    Tarn,
    FlinkRocksdb,
}

#[derive(clap::Args)]
#[group(skip)]
// A JVM is slow until it has compiled its code, and both engines' caches must fill with what is hot.
#[command(mut_args(|flag| if flag.get_id() == "warm_up" { flag.default_value("40s") } else { flag }))]
pub struct Flags {
    /// For all of Tarn's workers together, or for Flink's TaskManager, page cache included
    #[arg(long, default_value_t = 1200, value_parser = clap::value_parser!(u64).range(1000..=1_000_000))]
    memory_mb: u64,
    /// How many times that the state is. Tarn's standbys hold as much again, and the disk needs ten times as much
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=1000))]
    times_memory: u64,
    /// Whom to run
    #[arg(long, value_delimiter = ',', default_value = "tarn,flink-rocksdb")]
    engines: Vec<Peer>,
    /// How often to run each engine
    #[arg(long, default_value_t = 3)]
    rounds: u32,
    #[command(flatten)]
    setup: Setup,
}

pub fn run(Flags { memory_mb, times_memory, engines, rounds, mut setup }: Flags) -> Result<bool> {
    (setup.options.engine.workers, setup.options.engine.parallelism) = (Some(PARALLELISM), Some(PARALLELISM));
    setup.options.rate.get_or_insert(20_000);
    fill(&mut setup.options, memory_mb * MB * times_memory);
    let mut series = Series::start("cramped", setup.through_kafka(), HEADLINES)?;
    for _ in 0..rounds {
        for &engine in &engines {
            let mut options = series.options();
            match engine {
                Peer::Tarn => limit(&mut options, memory_mb * MB / u64::from(PARALLELISM)),
                Peer::FlinkRocksdb => limit_flink(&mut options, memory_mb),
            }
            let labels = json!({ "engine": engine, "memory_mb": memory_mb, "times_memory": times_memory });
            series.run(labels, || peak::saturate("cramped", &options))?;
        }
    }
    series.finish()
}

/// A fifth for the heap, and about as much for RocksDB. The JVM itself takes 350 MB, and the page cache gets the rest.
///
/// Flink's own way to bound RocksDB keeps filters in the block cache, which they overflow. So they stay outside it, and
/// it is the memtables and caches of the job's dozen or so column families that are bounded.
fn limit_flink(options: &mut Options, memory_mb: u64) {
    let engine = &mut options.engine;
    (engine.flink, engine.worker_limit_bytes) = (Some(FlinkState::Rocksdb), Some(memory_mb * MB));
    engine.variables.push(("FLINK_HEAP_MB", (memory_mb / 5).to_string()));
    let defaults = [
        format!("state.backend.rocksdb.writebuffer.size={}m", memory_mb / 80),
        format!("state.backend.rocksdb.block.cache-size={}m", memory_mb / 250),
        "taskmanager.memory.network.min=32m".to_owned(),
        "taskmanager.memory.network.max=32m".to_owned(),
    ];
    // The last value that is given for a setting wins.
    engine.extra_flags.splice(..0, defaults);
}
