//! A job with broadcast state whose values say when they are decoded, by adding a byte to a file named after the process.
//!
//! A number in `tariffs` sets that many entries. For each record of `in` it writes how many entries there are.

use serde::{Deserialize, Deserializer, Serialize};
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use tarn::Job;
use tarn::format::Json;

static TALLY: OnceLock<File> = OnceLock::new();
/// A sender reads each value back as a check. That is not counted, or it could pass for the work of a standby beside it.
static UNCHECKED: AtomicU32 = AtomicU32::new(0);

/// Counts what it decodes.
#[derive(clap::Parser)]
struct Arguments {
    /// Where the files go.
    tallies: PathBuf,
}

#[derive(Clone, Serialize)]
#[serde(transparent)]
struct Tariff(u32);

impl<'de> Deserialize<'de> for Tariff {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Tariff, D::Error> {
        if UNCHECKED.try_update(Relaxed, Relaxed, |count| count.checked_sub(1)).is_err() {
            TALLY.get().unwrap().write_all(b".").unwrap();
        }
        u32::deserialize(deserializer).map(Tariff)
    }
}

fn main() -> ExitCode {
    tarn::main(|Arguments { tallies }| {
        TALLY.get_or_init(|| File::create(tallies.join(std::process::id().to_string())).unwrap());
        let job = Job::new("tariffs");
        let tariffs = job
            .source("read-tariffs", "tariffs", Json)
            .flat_map("spread", |count: u32, _| {
                UNCHECKED.fetch_add(count, Relaxed);
                (0..count).map(|key| (key, Some(Tariff(key))))
            })
            .broadcast("tariffs");
        job.source::<u32>("read", "in", Json)
            .key_by(|key| *key)
            .process_with_broadcast("check", tariffs, |_, (): &mut (), all, _| Some(all.len()))
            .sink("out", Json);
        job
    })
}
