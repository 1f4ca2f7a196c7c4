//! Adds each number, times a weight that can be replaced, to one total. Gives the number, the version and the total.

use std::path::PathBuf;
use std::process::ExitCode;
use tarn::Job;
use tarn::format::Json;

#[derive(clap::Parser)]
struct Arguments {
    weight: PathBuf,
}

fn main() -> ExitCode {
    tarn::try_main(|Arguments { weight }| {
        let job = Job::new("weighed");
        let weight = job.model("weight", weight, |path| Ok(std::fs::read_to_string(path)?.parse::<u64>()?))?;
        let totals = job.source::<u64>("read", "in", Json).key_by(|_| 0).map_with_state(
            "add",
            move |number, total: &mut u64, _| {
                let weight = weight.get();
                *total += number * *weight;
                (number, weight.version().to_owned(), *total)
            },
        );
        totals.sink("out", Json);
        Ok(job)
    })
}
