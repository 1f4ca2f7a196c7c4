//! The jobs that the cases run. Each reads the stream `in` and writes `out`.

use serde::{Deserialize, Serialize};
use tarn::Job;
use tarn::format::Json;

#[derive(Clone, Copy, clap::ValueEnum)]
enum Shape {
    /// Counts each key's records
    Count,
}

/// The jobs that show Tarn's open bugs.
#[derive(clap::Parser)]
struct Arguments {
    shape: Shape,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
struct Record {
    id: u64,
    key: u64,
}

fn main() -> std::process::ExitCode {
    tarn::main(|Arguments { shape }| {
        let job = Job::new("known-issues");
        let records = job.source::<Record>("read", "in", Json);
        match shape {
            Shape::Count => records
                .key_by(|record| record.key)
                .map_with_state("count", |_, count: &mut u64, _| {
                    *count += 1;
                    *count
                })
                .sink("out", Json),
        }
        job
    })
}
