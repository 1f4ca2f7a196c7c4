//! Atlas, a job that looks each query up in a compacted table, and weighs it by a model that is replaced as it runs.

#[path = "../arguments.rs"]
mod arguments;

use arguments::Arguments;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::process::ExitCode;
use tarn::Job;
use tarn::format::{Changelog, Json};

/// `era` and `weight` are the least that its sender knew to be in force.
#[derive(Clone, Serialize, Deserialize)]
struct Query {
    id: u64,
    key: u64,
    era: u64,
    weight: u64,
}

/// `sum` depends on every weight and row that its key has met.
#[derive(Clone, Serialize, Deserialize)]
struct Answer {
    query: Query,
    found: Option<u64>,
    weight: u64,
    version: String,
    sum: u64,
}

/// Atlas, a job of the audit's campaign
#[derive(clap::Parser)]
struct AtlasArguments {
    #[command(flatten)]
    arguments: Arguments,
    /// The model, which is a file with one number
    #[arg(long)]
    weight: PathBuf,
}

fn atlas(AtlasArguments { arguments, weight }: AtlasArguments) -> Result<Job, tarn::Error> {
    let job = arguments.job("atlas");
    let model = job.model("weight", weight, |path| Ok(std::fs::read_to_string(path)?.parse::<u64>()?))?;
    let source =
        |side: &str| job.source::<Query>(&format!("read-{side}"), &arguments.named(side), Json).key_by(|it| it.key);
    let table = job.source::<(u64, Option<u64>)>("read-table", &arguments.named("table"), Changelog(Json, Json));
    source("left")
        .union(source("right"))
        .join_table("join", table, |query, found| (query, found.copied()))
        .map_with_state("chain", move |(query, found), sum: &mut u64, _| {
            let weight = model.get();
            *sum = (*sum * 31 + query.id * *weight + found.unwrap_or(0)) % (1 << 50);
            Answer { query, found, weight: *weight, version: weight.version().to_owned(), sum: *sum }
        })
        .sink(&arguments.named("answers"), Json);
    Ok(job)
}

fn main() -> ExitCode {
    tarn::try_main(atlas)
}
