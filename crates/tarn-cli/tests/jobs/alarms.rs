//! A job that takes numbers of minutes, and says when it has set a timer of that length and when that fires.

use std::process::ExitCode;
use std::time::Duration;
use tarn::format::Json;
use tarn::{Job, NoArguments};

fn main() -> ExitCode {
    tarn::main(|NoArguments| {
        let job = Job::new("alarms");
        job.source("read", "minutes", Json)
            .key_by(|minutes: &u64| *minutes)
            .process_with_timers(
                "wait",
                |minutes, _: &mut (), cx| {
                    cx.set_timer(Duration::from_secs(60 * minutes));
                    Some(format!("set {minutes}"))
                },
                |_, cx| Some(format!("rang {}", cx.key())),
            )
            .sink("alarms", Json);
        job
    })
}
