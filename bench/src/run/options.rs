//! The flags that every scenario takes.

use crate::check::Tolerances;
use crate::contract::Parameters;
use crate::history::Lanes;
use crate::rig::{EngineOptions, Job};
use crate::transport::{Kafka, Transport};
use crate::workload::Shape;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

/// Low enough that the defaults suit any machine. `peak` finds what a machine can do.
const DEFAULT_RATE_PER_CORE: u64 = 10_000;
const PRELOAD_RATE_PER_CORE: u64 = 80_000;

/// How to set up a run. A scenario may change its own copy before it starts one.
#[derive(Clone, Debug, clap::Parser)]
pub struct Options {
    /// Payments a second [default: 10,000 for each of the engine's cores, up to 80,000]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=100_000_000))]
    pub rate: Option<u64>,
    /// How long to measure for [default: the scenario's own]
    #[arg(long)]
    pub seconds: Option<u64>,
    /// How long the load runs before measuring begins
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    pub warm_up: Duration,
    /// First send one payment for every card, at this many a second
    #[arg(long, value_name = "RATE", value_parser = clap::value_parser!(u64).range(1..=100_000_000))]
    pub preload: Option<u64>,
    /// Have the engine start with every card's profile, from Parquet files. This takes the place of any preload
    #[arg(long, conflicts_with = "flink")]
    pub import_cards: bool,
    /// Go through Kafka: these brokers, or else one that is started for the run
    #[arg(long, value_name = "BROKERS")]
    pub kafka: Option<Option<String>>,
    /// The engine's Kafka sink. What the idempotent one writes is read with `read_uncommitted`, which is stricter
    #[arg(long)]
    pub sink: Option<Sink>,
    /// Have Kafka delete payments this old, to spare its disk; a rollback or a backlog must not reach further back
    #[arg(long, value_parser = humantime::parse_duration)]
    pub input_retention: Option<Duration>,
    /// How many writers share the payments [default: by the rate]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=64))]
    pub lanes: Option<u64>,
    /// Repeat an earlier run's inputs [default: a fresh seed]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Where to make the run's temporary folder
    #[arg(long, default_value_os_t = std::env::temp_dir())]
    pub dir: PathBuf,
    /// Keep that folder, with all its data, even if all went well
    #[arg(long)]
    pub keep: bool,
    /// How often to print the live rate and waits; 0s is silence
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    pub progress: Duration,
    /// Where `tarn-bench` is, for a run that a test conducts.
    #[arg(skip)]
    pub program: Option<PathBuf>,
    /// Makes the run's topics and clients, in place of the usual ones.
    #[arg(skip)]
    pub staging: Option<Arc<dyn Staging>>,
    /// The engine.
    #[command(flatten, next_help_heading = "Engine")]
    pub engine: EngineOptions,
    /// The pipeline's settings.
    #[command(flatten, next_help_heading = "Workload")]
    pub parameters: Parameters,
    /// The inputs' keys and mix.
    #[command(flatten)]
    pub shape: Shape,
    /// What the checker lets pass.
    #[command(flatten, next_help_heading = "Checker")]
    pub tolerances: Tolerances,
}

/// A scenario's own way to lay a run out on Kafka.
pub trait Staging: std::fmt::Debug + Send + Sync {
    /// Creates the job's topics, and gives the way in and out of them.
    fn set_up(&self, kafka: &Arc<Kafka>) -> anyhow::Result<Arc<dyn Transport>>;
}

/// How the engine commits output to Kafka.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Sink {
    /// With one idempotent append
    Idempotent,
    /// In a transaction
    Transactional,
}

impl Options {
    /// What has a process of the engine use these brokers, with `--sink`.
    pub fn kafka_flags(&self, brokers: &str) -> Vec<String> {
        let sink = self.sink.map(|sink| match sink {
            Sink::Idempotent => "--kafka-option=sink=idempotent".to_owned(),
            Sink::Transactional => "--kafka-option=sink=transactional".to_owned(),
        });
        [format!("--kafka={brokers}")].into_iter().chain(sink).collect()
    }

    /// `--rate`, or its default.
    pub fn rate(&self) -> u64 {
        self.rate.unwrap_or(DEFAULT_RATE_PER_CORE * u64::from(self.engine.cores().min(8)))
    }

    /// The same, with a `--preload` if it has none.
    pub fn with_full_state(self) -> Options {
        Options { preload: self.preload.or(Some(PRELOAD_RATE_PER_CORE * u64::from(self.engine.cores()))), ..self }
    }

    /// `--seconds`, or the scenario's default.
    pub fn duration_or(&self, seconds: u64) -> Duration {
        Duration::from_secs(self.seconds.unwrap_or(seconds))
    }

    pub(super) fn lanes(&self) -> Lanes {
        let rate_per_lane = if self.kafka.is_some() { 200_000 } else { 400_000 };
        let needed =
            self.rate().max(self.preload.unwrap_or(0)).div_ceil(rate_per_lane).clamp(1, 16).next_power_of_two();
        Lanes { for_payments: self.lanes.unwrap_or(needed) as usize }
    }

    pub(super) fn kestrel(&self, risk_address: &str, prefix: Option<&str>) -> Job {
        let mut arguments = vec![format!("--risk={risk_address}")];
        arguments.extend(self.parameters.flags());
        arguments.extend(prefix.map(|prefix| format!("--prefix={prefix}")));
        Job { binary: "kestrel", arguments }
    }
}
