//! Counts the visits to each page.

use serde::{Deserialize, Serialize};
use std::process::ExitCode;
use tarn::format::Json;
use tarn::{Job, NoArguments};

#[derive(Clone, Serialize, Deserialize)]
struct Visit {
    page: String,
}

#[derive(Clone, Serialize, Deserialize)]
struct Count {
    page: String,
    visits: u64,
}

fn job() -> Job {
    let job = Job::new("my-job");
    // Raise this whenever a stage would give other output, or keep other state.
    job.version(1);
    // A message that cannot be decoded fails the job. To set it aside instead: job.dead_letters("failed");
    job.source("read", "visits", Json)
        .key_by(|visit: &Visit| visit.page.clone())
        .map_with_state("count", |visit, visits: &mut u64, _| {
            *visits += 1;
            Count { page: visit.page, visits: *visits }
        })
        .sink("counts", Json);
    job
}

fn main() -> ExitCode {
    tarn::main(|_: NoArguments| job())
}

#[test]
fn a_count_survives_a_crash() -> Result<(), tarn::Error> {
    let mut run = tarn::testing::TestRun::new(job(), 2)?;
    for _ in 0..2 {
        run.send("visits", None, br#"{"page": "home"}"#);
        run.step()?;
        run.crash()?;
    }
    assert_eq!(run.take_text("counts"), [r#"{"page":"home","visits":1}"#, r#"{"page":"home","visits":2}"#]);
    Ok(())
}
