//! Small jobs that `run.py` times beside the examples. Each reads `in` and writes `out`.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::process::ExitCode;
use tarn::format::{Json, Raw};
use tarn::{Data, Job};

const TILLS: u64 = 20;

/// Small jobs for benchmarks
#[derive(clap::Parser)]
struct Arguments {
    /// Which of them to run
    #[arg(long)]
    shape: Shape,
}

#[derive(Clone, clap::ValueEnum)]
enum Shape {
    HashMap,
    BtreeMap,
    Opaque,
}

#[derive(Clone, Serialize, Deserialize)]
struct Sale {
    shop: String,
    cents: u64,
}

/// Each shop's state is a map from its tills' names to their counts of sales.
fn count_by_till<M>(job: &Job, count_of: fn(&mut M, String) -> &mut u64)
where
    M: Data + Default + PartialEq + Extend<(String, u64)>,
{
    job.source("read", "in", Json)
        .key_by(|sale: &Sale| sale.shop.clone())
        .map_with_state("count", move |sale, tills: &mut M, _| {
            if *tills == M::default() {
                tills.extend((0..TILLS).map(|till| (format!("till-{till}"), 0)));
            }
            let count = count_of(tills, format!("till-{}", sale.cents % TILLS));
            *count += 1;
            (sale.shop, sale.cents, *count)
        })
        .sink("out", Json);
}

/// Whole messages cross a `key_by`, and a part of each key's every tenth comes out.
fn sample_messages(job: &Job) {
    job.source("read", "in", Raw)
        .key_by(|message: &Vec<u8>| message.first_chunk().copied().map_or(0, u64::from_le_bytes))
        .process("sample", |message, count: &mut u64, _| {
            *count += 1;
            (*count % 10 == 1).then(|| Vec::from_iter(message.into_iter().take(16)))
        })
        .sink("out", Json);
}

fn main() -> ExitCode {
    tarn::main(|Arguments { shape }| {
        let job = Job::new("shapes");
        match shape {
            Shape::HashMap => count_by_till::<HashMap<_, _>>(&job, |tills, till| tills.entry(till).or_default()),
            Shape::BtreeMap => count_by_till::<BTreeMap<_, _>>(&job, |tills, till| tills.entry(till).or_default()),
            Shape::Opaque => sample_messages(&job),
        }
        job
    })
}
