//! What every scenario does before its first run, and with each report.

use super::peak;
use crate::rig::Server;
use crate::run::{Options, Report};
use anyhow::{Context, Result, ensure};
use std::fs::File;
use std::io::Write;
use std::net::Ipv4Addr;
use std::path::PathBuf;

/// Peak traffic is this much of the peak rate.
const PEAK_TRAFFIC_PERCENT: u64 = 70;
/// A recovery figure is the worst of at least this many faults.
const FAULTS_MIN: usize = 10;
const FULL_SIZE_WORKERS: u32 = 8;

/// The flags that every scenario takes.
#[derive(Clone, Debug, clap::Args)]
pub struct Setup {
    /// Run at 70% of this peak rate, or else of the one that a search finds first
    #[arg(long, value_name = "PEAK-RATE", conflicts_with = "rate", value_parser = clap::value_parser!(u64).range(2..))]
    peak_traffic: Option<Option<u64>>,
    /// Use the embedded log in a scenario that would go through Kafka
    #[arg(long, conflicts_with = "kafka")]
    embedded: bool,
    /// How many faults to strike [default: the scenario's own, mostly 10]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    faults: Option<u16>,
    /// Also append each run's line of JSON to this file
    #[arg(long, value_name = "FILE")]
    results: Option<PathBuf>,
    #[command(flatten)]
    pub options: Options,
}

impl Setup {
    /// Makes Kafka the default.
    pub fn through_kafka(mut self) -> Setup {
        if !self.embedded {
            self.options.kafka.get_or_insert(None);
        }
        self
    }

    /// Makes Kafka and eight workers the default, which is how recovery is measured.
    pub fn at_full_size(mut self) -> Setup {
        self.options.engine.workers.get_or_insert(FULL_SIZE_WORKERS);
        self.through_kafka()
    }

    /// Has the job tolerate at least this many failures.
    pub fn tolerating(mut self, failures: u32) -> Setup {
        self.options.engine.tolerate = self.options.engine.tolerate.max(failures);
        self
    }

    /// `--faults`, or the scenario's default.
    pub fn faults_or(&self, count: usize) -> usize {
        self.faults.map_or(count, usize::from)
    }

    /// `--faults`, or enough for a recovery figure with this many kinds of fault or victim.
    pub fn faults_for(&self, kinds: usize) -> usize {
        self.faults_or(FAULTS_MIN.max(kinds))
    }

    /// Prepares, makes one run and publishes its report. Returns whether it was correct.
    pub fn perform(mut self, run: impl FnOnce(&Setup) -> Result<Report>) -> Result<bool> {
        let _broker = self.prepare()?;
        let report = run(&self)?;
        self.publish(&report)?;
        Ok(report.correct)
    }

    /// Starts the broker that all runs will share, if one is needed, and settles the rate.
    pub fn prepare(&mut self) -> Result<Option<Server>> {
        self.open_results()?;
        if self.options.engine.flink.is_some() {
            self.options.kafka.get_or_insert(None);
        }
        let mut broker = None;
        if let Some(brokers @ None) = &mut self.options.kafka {
            let server = broker.insert(Server::start("kafka", 1, Ipv4Addr::LOCALHOST, &self.options.dir)?);
            *brokers = Some(server.endpoints.clone());
        }
        if let Some(given) = self.peak_traffic {
            self.options = self.options.clone().with_full_state();
            let peak_rate = given.map_or_else(|| self.find_peak_rate(), Ok)?;
            self.options.rate = Some(peak_rate * PEAK_TRAFFIC_PERCENT / 100);
        }
        Ok(broker)
    }

    fn find_peak_rate(&self) -> Result<u64> {
        let report = peak::search("peak", &Options { seconds: None, ..self.options.clone() })?;
        self.publish(&report)?;
        ensure!(report.correct, "the search for the peak rate met a wrong answer");
        report.peak_rate.context("the search found no peak rate")
    }

    /// Says what went wrong, if anything did, and prints the report as a line of JSON.
    pub fn publish(&self, report: &Report) -> Result<()> {
        report.explain();
        let line = serde_json::to_string(report)? + "\n";
        print!("{line}");
        Ok(self.open_results()?.map_or(Ok(()), |mut file| file.write_all(line.as_bytes()))?)
    }

    fn open_results(&self) -> Result<Option<File>> {
        let open = |path: &PathBuf| {
            let file = File::options().create(true).append(true).open(path);
            file.with_context(|| format!("cannot append results to {}", path.display()))
        };
        self.results.as_ref().map(open).transpose()
    }
}
