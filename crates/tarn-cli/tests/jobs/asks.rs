//! A job whose records wait in a lookup. It writes `[key, message, whether it was answered, count]` for each `[key, message]`.

use std::process::ExitCode;
use std::time::Duration;
use tarn::format::Json;
use tarn::{CallId, Job, Lookup, Outcome, Service};

#[derive(clap::Parser)]
struct Arguments {
    /// The service never answers.
    #[arg(long)]
    silent: bool,
    /// The name of the lookup.
    #[arg(long, default_value = "ask")]
    lookup: String,
}

impl Service for Arguments {
    type Request = ();
    type Answer = ();

    async fn call(&self, (): &(), _: CallId) -> Result<(), tarn::Error> {
        if self.silent { std::future::pending().await } else { Ok(()) }
    }
}

fn main() -> ExitCode {
    tarn::main(|arguments: Arguments| {
        let (job, name) = (Job::new("asks"), arguments.lookup.clone());
        let keyed = job.source("read", "in", Json).key_by(|(key, _): &(u64, u64)| *key);
        keyed.clone().sink("arrived", Json);
        let ask = |(_, message): &(u64, u64)| (message % 3 > 0).then_some(());
        let finish = |record, outcome| (record, matches!(outcome, Outcome::Answered(())));
        let answered = keyed.lookup(&name, Lookup::new(arguments).timeout(Duration::from_secs(600)), ask, finish);
        let counted = answered.map_with_state("count", |((key, message), is_answered), count: &mut u64, _| {
            *count += 1;
            (key, message, is_answered, *count)
        });
        counted.sink("out", Json);
        job
    })
}
