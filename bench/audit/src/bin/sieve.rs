//! Sieve, a job that sets records aside in every way that Tarn can. Each input comes out once, kept or as a dead letter.
//!
//! ```text
//! left ──┐
//!        ├─► number ─► count ─► sift ─► sort ─► join ─► weigh ─► kept
//! right ─┘                              table ───┘
//! ```

#[path = "../arguments.rs"]
mod arguments;

use arguments::Arguments;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::process::ExitCode;
use tarn::Job;
use tarn::format::{Changelog, Json, KafkaKey};

/// `fails_at` names the stage that refuses it, and `pad_bytes` lengthens its output.
#[derive(Clone, Serialize, Deserialize)]
struct Grain {
    id: u64,
    key: u64,
    fails_at: String,
    pad_bytes: usize,
}

/// The `n`th grain of its key. `tally` counts the key's grains by the remainder of their random words.
#[derive(Clone, Serialize, Deserialize)]
struct Numbered {
    grain: Grain,
    n: u64,
    word: u64,
    chain: u64,
    tally: HashMap<u64, u64>,
}

/// The `m`th grain of its key that has got this far.
#[derive(Clone, Serialize, Deserialize)]
struct Weighed {
    numbered: Numbered,
    found: Option<u64>,
    m: u64,
    sum: u64,
    pad: String,
}

fn fold(chain: u64, matter: u64) -> u64 {
    (chain * 31 + matter) % (1 << 50)
}

fn pass(stage: &str, numbered: Numbered) -> Result<Numbered, tarn::Error> {
    if numbered.grain.fails_at == stage { Err("it asked to fail here".into()) } else { Ok(numbered) }
}

fn sieve(arguments: Arguments) -> Job {
    let job = arguments.job("sieve");
    job.dead_letters(&arguments.named("failed"));
    let source =
        |side: &str| job.source::<Grain>(&format!("read-{side}"), &arguments.named(side), Json).key_by(|it| it.key);
    let table = job.source::<(u64, Option<u64>)>("read-table", &arguments.named("table"), Changelog(KafkaKey, Json));
    source("left")
        .union(source("right"))
        .map_with_state("number", |grain, (n, chain, tally): &mut (u64, u64, HashMap<u64, u64>), cx| {
            let word = cx.random() >> 24;
            (*n, *chain) = (*n + 1, fold(*chain, word + grain.id));
            *tally.entry(word % 4).or_default() += 1;
            Numbered { grain, n: *n, word, chain: *chain, tally: tally.clone() }
        })
        .key_by(|it| it.word % 101)
        // Records overtake one another here, and fail both with and without state.
        .try_process("count", |numbered, count: &mut u64, _| {
            *count += 1;
            pass("count", numbered).map(Some)
        })
        .try_map("sift", |numbered, _| pass("sift", numbered))
        .key_by(|it| it.grain.key)
        .reorder("sort", 1, |it| it.n)
        .join_table("join", table, |numbered, found| (numbered, found.copied()))
        .map_with_state("weigh", |(numbered, found), (m, sum): &mut (u64, u64), _| {
            (*m, *sum) = (*m + 1, fold(*sum, numbered.chain));
            Weighed { pad: "x".repeat(numbered.grain.pad_bytes), numbered, found, m: *m, sum: *sum }
        })
        .sink(&arguments.named("kept"), Json);
    job
}

fn main() -> ExitCode {
    tarn::main(sieve)
}
