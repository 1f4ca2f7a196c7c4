//! A job in which each key that it is sent polls a service for ever, so that some call is always open.

use std::process::ExitCode;
use std::time::Duration;
use tarn::format::Json;
use tarn::{CallId, Job, Lookup, NoArguments, Service, TimerContext};

const INTERVAL: Duration = Duration::from_millis(50);

struct Slow;

impl Service for Slow {
    type Request = ();
    type Answer = ();

    async fn call(&self, (): &(), _: CallId) -> Result<(), tarn::Error> {
        tokio::time::sleep(4 * INTERVAL).await;
        Ok(())
    }

    fn only_reads(&self, _: &Self::Request) -> bool {
        true
    }
}

/// Gives the key, and how often it has polled.
fn poll(count: &mut u64, cx: &mut TimerContext<u64>) -> Option<(u64, u64)> {
    cx.set_timer(INTERVAL);
    *count += 1;
    Some((cx.key(), *count))
}

fn main() -> ExitCode {
    tarn::main(|NoArguments| {
        let job = Job::new("polls");
        job.source("read", "in", Json)
            .key_by(|key: &u64| *key)
            .process_with_timers("poll", |_, count, cx| poll(count, cx), poll)
            .lookup("ask", Lookup::new(Slow), |_| Some(()), |poll, _| poll)
            .sink("out", Json);
        job
    })
}
