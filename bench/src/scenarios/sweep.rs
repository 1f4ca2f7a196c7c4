//! `sweep`: whether worst wait grows with the checkpoint interval or with the state.

use super::recovery::kill_at;
use super::series::Series;
use super::setup::Setup;
use crate::rig::FlinkState;
use crate::run::{Options, Run};
use anyhow::{Result, ensure};
use clap::ValueEnum;
use serde::Serialize;
use serde_json::json;
use std::path::{Path, PathBuf};
use std::time::Duration;

const HEADLINES: &[&str] = &["worst_wait_ms", "gap_ms"];
/// Each fault takes a whole interval, so a point has as many as fit in this time, from one to ten.
const FAULTS_TIME: Duration = Duration::from_secs(150);
/// What Flink recovers soonest with. It is used wherever the interval is not what varies.
const FLINK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[group(skip)]
pub struct Flags {
    /// Whom to run [default: all, but for the baseline if there is no --baseline-dir]
    #[arg(long, value_delimiter = ',')]
    engines: Vec<Contender>,
    /// Where the baseline commit's `tarn` and `kestrel` are
    #[arg(long, value_name = "DIR")]
    baseline_dir: Option<PathBuf>,
    /// The checkpoint intervals to try [default: 5s,30s,300s, unless --preloads is given]
    #[arg(long, value_delimiter = ',', value_parser = humantime::parse_duration)]
    intervals: Vec<Duration>,
    /// The numbers of cards to load first [default: a tenth of --cards and all, unless --intervals is given]
    #[arg(long, value_delimiter = ',', value_parser = clap::value_parser!(u64).range(1..))]
    preloads: Vec<u64>,
    #[command(flatten)]
    setup: Setup,
}

#[derive(Clone, Copy, PartialEq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
enum Contender {
    /// This build, on its default settings
    Tarn,
    /// The build in --baseline-dir
    Baseline,
    /// This build, carrying every decision, with cuts only at checkpoints
    Classic,
    /// On RocksDB, tuned, with a warm spare
    Flink,
}

pub fn run(Flags { mut engines, baseline_dir, mut intervals, mut preloads, setup }: Flags) -> Result<bool> {
    let can_run = |contender: &Contender| *contender != Contender::Baseline || baseline_dir.is_some();
    ensure!(engines.iter().all(can_run), "the baseline needs --baseline-dir");
    if engines.is_empty() {
        engines.extend(Contender::value_variants().iter().copied().filter(can_run));
    }
    if intervals.is_empty() && preloads.is_empty() {
        intervals = [5, 30, 300].map(Duration::from_secs).into();
        preloads = vec![setup.options.shape.cards / 10, setup.options.shape.cards];
    }
    let mut series = Series::start("sweep", setup.at_full_size(), HEADLINES)?;
    for contender in engines {
        for &interval in &intervals {
            let mut options = series.options();
            options.engine.checkpoint_interval = interval;
            let labels = json!({ "engine": contender, "interval_s": interval.as_secs_f64() });
            point(&mut series, labels, contender.configure(options, baseline_dir.as_deref()))?;
        }
        for &cards in &preloads {
            let mut options = series.options();
            (options.shape.cards, options.preload) = (cards, options.preload.or(Some(2 * options.rate())));
            if contender == Contender::Flink {
                options.engine.checkpoint_interval = FLINK_INTERVAL;
            }
            let labels = json!({ "engine": contender, "cards": cards });
            point(&mut series, labels, contender.configure(options, baseline_dir.as_deref()))?;
        }
    }
    series.finish()
}

/// Every kill comes in the last tenth of the interval, when an engine that replays from its checkpoint has most to do.
fn point(series: &mut Series, labels: serde_json::Value, options: Options) -> Result<()> {
    let interval = options.engine.checkpoint_interval;
    let faults = series.setup.faults_or((FAULTS_TIME.div_duration_f64(interval) as usize).clamp(1, 10));
    let moments = vec![interval * 9 / 10..interval; faults];
    series.run(labels, || Run::conduct("sweep", &options, |run| kill_at(run, moments)))
}

impl Contender {
    fn configure(self, mut options: Options, baseline_dir: Option<&Path>) -> Options {
        let engine = &mut options.engine;
        match self {
            Contender::Tarn => {}
            Contender::Baseline => engine.bin_dir = baseline_dir.map(Path::to_owned),
            Contender::Classic => {
                let cut_interval = format!("--cut-interval={}ms", engine.checkpoint_interval.as_millis());
                engine.extra_flags.extend(["--carry=classic".to_owned(), cut_interval]);
            }
            Contender::Flink => {
                engine.flink = Some(FlinkState::Rocksdb);
                engine.extra_flags = vec!["taskmanager.load-balance.mode=SLOTS".to_owned()];
                options.warm_up = options.warm_up.max(Duration::from_secs(40));
            }
        }
        options
    }
}
