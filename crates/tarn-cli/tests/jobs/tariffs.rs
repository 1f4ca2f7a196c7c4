//! A job with broadcast state whose values say when they are decoded, by adding a byte to a file named after the process.
//!
//! A number in `tariffs` sets that many entries. For each record of `in` it writes how many entries there are.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::cell::Cell;
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::OnceLock;
use tarn::Job;
use tarn::format::Json;

static TALLY: OnceLock<File> = OnceLock::new();
thread_local!(static JUST_WRITTEN: Cell<Option<u32>> = const { Cell::new(None) });

/// Counts what it decodes.
#[derive(clap::Parser)]
struct Arguments {
    /// Where the files go.
    tallies: PathBuf,
}

#[derive(Clone)]
struct Tariff(u32);

impl Serialize for Tariff {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        JUST_WRITTEN.set(Some(self.0));
        self.0.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Tariff {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Tariff, D::Error> {
        let value = u32::deserialize(deserializer)?;
        // A sender reads each value back as a check. If that counted, it could pass for the work of a standby beside it.
        if JUST_WRITTEN.take() != Some(value) {
            TALLY.get().unwrap().write_all(b".").unwrap();
        }
        Ok(Tariff(value))
    }
}

fn main() -> ExitCode {
    tarn::main(|Arguments { tallies }| {
        TALLY.get_or_init(|| File::create(tallies.join(std::process::id().to_string())).unwrap());
        let job = Job::new("tariffs");
        let tariffs = job
            .source("read-tariffs", "tariffs", Json)
            .flat_map("spread", |count: u32, _| (0..count).map(|key| (key, Some(Tariff(key)))))
            .broadcast("tariffs");
        job.source::<u32>("read", "in", Json)
            .key_by(|key| *key)
            .process_with_broadcast("check", tariffs, |_, (): &mut (), all, _| Some(all.len()))
            .sink("out", Json);
        job
    })
}
