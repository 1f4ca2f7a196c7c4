//! `peers`: Tarn and Flink in turn, on the same cores, broker and load.

use super::peak;
use super::series::Series;
use super::setup::Setup;
use crate::rig::FlinkState;
use crate::run::Options;
use anyhow::Result;
use clap::ValueEnum;
use serde::Serialize;
use serde_json::json;
use std::time::Duration;

const STEADY_RATE: u64 = 80_000;
const HEADLINES: &[&str] = &["achieved_rate", "payments_per_core_second", "p50_wait_ms", "p99_wait_ms", "held"];

/// Flink's compilers need the longer warm-up, and Tarn gets the same, so that their states are as large.
#[derive(clap::Args)]
#[group(skip)]
#[command(mut_args(|flag| if flag.get_id() == "warm_up" { flag.default_value("40s") } else { flag }))]
pub struct Flags {
    /// Whom to run
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "tarn,flink-rocksdb,flink-rocksdb-seldom,flink-heap,flink-changelog"
    )]
    engines: Vec<Peer>,
    /// What to measure
    #[arg(long, value_delimiter = ',', default_value = "saturated,steady")]
    loads: Vec<Load>,
    /// How often to run each engine under each load
    #[arg(long, default_value_t = 3)]
    rounds: u32,
    #[command(flatten)]
    setup: Setup,
}

#[derive(Clone, Copy, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
enum Peer {
    /// On its default settings
    Tarn,
    /// Checkpoints every second
    FlinkRocksdb,
    /// Checkpoints as seldom as Tarn does: RocksDB at its cheapest
    FlinkRocksdbSeldom,
    /// Checkpoints as seldom as Tarn does: Flink at its cheapest
    FlinkHeap,
    /// Checkpoints every 100 ms: Flink at its quickest
    FlinkChangelog,
}

#[derive(Clone, Copy, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
enum Load {
    /// The rate and its cost, with a backlog always waiting
    Saturated,
    /// The waits at --rate, by default 80,000
    Steady,
}

pub fn run(Flags { engines, loads, rounds, setup }: Flags) -> Result<bool> {
    let mut series = Series::start("peers", setup.at_full_size(), HEADLINES)?;
    for _ in 0..rounds {
        for &load in &loads {
            for &peer in &engines {
                let options = peer.configure(series.options());
                series.run(json!({ "engine": peer, "load": load }), || match load {
                    Load::Saturated => peak::saturate("peers", &options),
                    Load::Steady => peak::attempt("peers", &options),
                })?;
            }
        }
    }
    series.finish()
}

impl Peer {
    fn configure(self, mut options: Options) -> Options {
        options.rate.get_or_insert(STEADY_RATE);
        let (state, interval) = match self {
            Peer::Tarn => return options,
            Peer::FlinkRocksdb => (FlinkState::Rocksdb, Duration::from_secs(1)),
            Peer::FlinkRocksdbSeldom => (FlinkState::Rocksdb, options.engine.checkpoint_interval),
            Peer::FlinkHeap => (FlinkState::Heap, options.engine.checkpoint_interval),
            Peer::FlinkChangelog => (FlinkState::Changelog, Duration::from_millis(100)),
        };
        (options.engine.flink, options.engine.checkpoint_interval) = (Some(state), interval);
        options.engine.extra_flags.clear();
        options
    }
}
