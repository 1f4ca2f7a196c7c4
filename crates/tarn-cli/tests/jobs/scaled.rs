//! A job whose output depends on an argument that its plan does not show.

use std::process::ExitCode;
use tarn::Job;
use tarn::format::Json;

/// Multiplies numbers.
#[derive(clap::Parser)]
struct Arguments {
    #[arg(long, default_value = "1")]
    factor: u64,
    /// Changes nothing.
    #[arg(long)]
    note: Option<String>,
    /// Changes nothing either, and the job says so.
    #[arg(long)]
    zone: Option<String>,
}

pub(crate) fn main() -> ExitCode {
    tarn::main(|Arguments { factor, .. }| {
        let job = Job::new("scaled");
        job.per_process_argument("--zone");
        job.source("read", "in", Json).map("scale", move |number: u64, _| number * factor).sink("out", Json);
        job
    })
}
