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
    /// Its two stages that count are in different tasks.
    #[arg(long)]
    split: bool,
}

impl Service for Arguments {
    type Request = ();
    type Answer = ();

    async fn call(&self, (): &(), _: CallId) -> Result<(), tarn::Error> {
        if self.silent { std::future::pending().await } else { Ok(()) }
    }

    fn only_reads(&self, _: &Self::Request) -> bool {
        false
    }
}

fn main() -> ExitCode {
    tarn::main(|arguments: Arguments| {
        let (job, name, is_split) = (Job::new("asks"), arguments.lookup.clone(), arguments.split);
        let keyed = job.source("read", "in", Json).key_by(|(key, _): &(u64, u64)| *key);
        keyed.clone().sink("arrived", Json);
        let ask = |(_, message): &(u64, u64)| (message % 3 > 0).then_some(());
        let finish = |record, outcome| (record, matches!(outcome, Outcome::Answered(())));
        let answered = keyed.lookup(&name, Lookup::new(arguments).timeout(Duration::from_secs(600)), ask, finish);
        let counted = answered.map_with_state("count", |((key, message), is_answered), count: &mut u64, _| {
            *count += 1;
            (key, message, is_answered, *count)
        });
        let counted = if is_split { counted.key_by(|(key, ..)| *key) } else { counted };
        let recounted = counted.map_with_state("recount", |record, count: &mut u64, _| {
            *count += 1;
            assert_eq!(*count, record.3);
            record
        });
        recounted.sink("out", Json);
        job
    })
}
