//! What `tarn new` writes, with the mistakes that fail a job and the fixes for them.

use serde::{Deserialize, Serialize};
use std::collections::HashSet;
use std::process::ExitCode;
use tarn::Job;
use tarn::format::Json;

/// Counts the visits to each page.
#[derive(clap::Parser)]
struct Arguments {
    #[arg(long, default_value = "1")]
    release: u32,
    #[arg(long)]
    dead_letters: bool,
    /// Drops the messages that cannot be decoded.
    #[arg(long)]
    lenient: bool,
    /// Lets a hash set's order reach the output.
    #[arg(long)]
    unordered: bool,
    /// Forgets the source's place in its input.
    #[arg(long)]
    discard: bool,
}

#[derive(Clone, Serialize, Deserialize)]
struct Visit {
    page: String,
}

#[derive(Clone, Serialize, Deserialize)]
struct Count {
    page: String,
    visits: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    order: Option<Vec<u8>>,
}

fn main() -> ExitCode {
    tarn::main(|Arguments { release, dead_letters, lenient, unordered, discard }| {
        let job = Job::new("my-job");
        job.version(release);
        if dead_letters {
            job.dead_letters("dead");
        }
        if discard {
            job.discard("read", release);
        }
        let visits = match lenient {
            true => job.source_with_rejects("read", "visits", Json).0.map("tidy", |visit: Visit, _| visit),
            false => job.source("read", "visits", Json),
        };
        visits
            .key_by(|visit: &Visit| visit.page.clone())
            .map_with_state("count", move |visit, visits: &mut u64, _| {
                *visits += 1;
                let order = unordered.then(|| HashSet::<u8>::from_iter(0..16).into_iter().collect());
                Count { page: visit.page, visits: *visits, order }
            })
            .sink("counts", Json);
        job
    })
}
