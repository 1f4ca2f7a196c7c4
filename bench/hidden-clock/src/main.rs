//! A job with a deliberate bug: one stage reads the system clock itself, where it should ask its context.
//!
//! No replay can repeat that reading, so Tarn must stop the job. If it carried on, a stamp's `previous_ns` would differ
//! from the `read_ns` that was committed before it.

use serde::{Deserialize, Serialize};
use std::process::ExitCode;
use std::time::SystemTime;
use tarn::format::Json;
use tarn::{Job, NoArguments};

#[derive(Clone, Serialize, Deserialize)]
struct Stamp {
    counter: u64,
    count: u64,
    #[serde(default)]
    read_ns: u64,
    #[serde(default)]
    previous_ns: u64,
}

fn job() -> Job {
    let job = Job::new("stamps");
    job.source("read", "counts", Json)
        .key_by(|stamp: &Stamp| stamp.counter)
        .map_with_state("peek-at-clock", |stamp, last_ns: &mut u64, _| {
            let read_ns = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
            Stamp { read_ns, previous_ns: std::mem::replace(last_ns, read_ns), ..stamp }
        })
        .key_by(|stamp| !stamp.counter)
        .map("pass-on", |stamp, _| stamp)
        .sink("stamps", Json);
    job
}

fn main() -> ExitCode {
    tarn::main(|NoArguments| job())
}
