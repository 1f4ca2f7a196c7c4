//! The peak rate and its cost, as standbys or cores are added.

use super::peak;
use super::series::Series;
use super::setup::Setup;
use anyhow::{Context, Result, ensure};
use serde_json::json;

const HEADLINES: &[&str] = &["peak_rate", "saturated_rate", "payments_per_core_second", "cores_busy", "p99_wait_ms"];

#[derive(clap::Args)]
#[group(skip)]
pub struct Flags {
    /// How many of --cpus to give the engine, with a worker for each
    #[arg(long, value_delimiter = ',', default_value = "2,4,8,16", value_parser = clap::value_parser!(u32).range(1..))]
    counts: Vec<u32>,
    #[command(flatten)]
    setup: Setup,
}

pub fn standbys(setup: Setup) -> Result<bool> {
    let mut series = Series::start("standbys", setup.at_full_size(), HEADLINES)?;
    for tolerate in 0..=2 {
        let mut options = series.options();
        options.engine.tolerate = tolerate;
        series.run(json!({ "tolerate": tolerate }), || peak::search("standbys", &options))?;
    }
    series.finish()
}

pub fn cores(Flags { counts, setup }: Flags) -> Result<bool> {
    let cpus = setup.options.engine.cpu_list().context("say which cores the engine may have, as in --cpus 0-15")?;
    ensure!(counts.iter().all(|&count| count as usize <= cpus.len()), "--cpus has too few cores for {counts:?}");
    let mut series = Series::start("cores", setup.through_kafka(), HEADLINES)?;
    for count in counts {
        let mut options = series.options();
        let engine = &mut options.engine;
        engine.cpus = Some(Vec::from_iter(cpus[..count as usize].iter().map(u32::to_string)).join(","));
        engine.workers.get_or_insert(count.max(engine.tolerate + 1));
        series.run(json!({ "cores": count }), || peak::search("cores", &options))?;
    }
    series.finish()
}
