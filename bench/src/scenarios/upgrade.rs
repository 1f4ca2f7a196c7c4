//! `upgrade`: new versions of Kestrel in a row, under load, each of which migrates every card's state.

use super::large_state::{MB, RATE_PER_WORKER, fill, limit};
use super::setup::Setup;
use crate::run::{Report, Run};
use anyhow::{Result, ensure};
use std::collections::BTreeMap;
use std::time::Duration;

/// A worker needs this much beside its state.
const MEMORY_MB_MIN: u64 = 512;
/// The counters of state that has gone to or from the object store, or whole to a standby.
const MOVED: [&str; 4] = ["uploaded_bytes", "followed_bytes", "downloaded_bytes", "copied_bytes"];
const UPGRADES: usize = 3;
/// Long enough for each version to leave changes that its successor must save.
const RUN_UP: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[group(skip)]
pub struct Flags {
    /// The state of each worker's primaries; its standbys hold as much again
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u64).range(1..=1_000_000))]
    state_mb: u64,
    /// How many times its memory that is, page cache included. A worker gets 512 MB at least
    #[arg(long, default_value_t = 3.0)]
    times_memory: f64,
    /// Leave the page cache unlimited, where control groups cannot be made or --dir is in memory
    #[arg(long)]
    unconfined: bool,
    /// Have the last upgrade change the parallelism to this
    #[arg(long, value_name = "N")]
    rescale_to: Option<u32>,
    #[command(flatten)]
    setup: Setup,
}

pub fn run(Flags { state_mb, times_memory, unconfined, rescale_to, mut setup }: Flags) -> Result<bool> {
    ensure!(times_memory > 0.0, "--times-memory is {times_memory}; give a number above zero");
    let options = &mut setup.options;
    let workers = u64::from(*options.engine.workers.get_or_insert(3));
    options.rate.get_or_insert(RATE_PER_WORKER * workers);
    fill(options, state_mb * MB * workers);
    limit(options, ((state_mb as f64 / times_memory) as u64).max(MEMORY_MB_MIN) * MB);
    options.engine.worker_limit_bytes.take_if(|_| unconfined);
    setup.through_kafka().perform(|setup| {
        let mut report = upgrade_in_turn(setup, rescale_to)?;
        report.figures.insert("state_bytes_per_worker".to_owned(), (state_mb * MB).into());
        report.figures.insert("engine_flags".to_owned(), setup.options.engine.extra_flags.clone().into());
        report.figures.insert("memory_limit_bytes".to_owned(), setup.options.engine.worker_limit_bytes.into());
        Ok(report)
    })
}

fn upgrade_in_turn(setup: &Setup, rescale_to: Option<u32>) -> Result<Report> {
    let last = setup.faults_or(UPGRADES) as u32;
    Run::conduct("upgrade", &setup.options, |run| {
        run.engine.await_settled()?;
        run.engine.await_checkpoint()?;
        run.hold(RUN_UP)?;
        let mut moved = Vec::new();
        for version in 1..=last {
            let before = run.engine.watch();
            let aftermath = run.upgrade(version, rescale_to.filter(|_| version == last))?;
            ensure!(aftermath.rollbacks() == 0, "the upgrade to version {version} cost a rollback");
            run.hold(RUN_UP)?;
            let after = run.engine.watch();
            moved.push(BTreeMap::from(MOVED.map(|name| (name, after.counter(name) - before.counter(name)))));
        }
        run.record("moved_by_each_upgrade", serde_json::to_value(moved)?);
        Ok(())
    })
}
