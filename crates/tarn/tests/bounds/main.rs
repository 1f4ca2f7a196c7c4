//! Bounded work and memory: what one step does must not grow with all that a key holds. These tests assert counts, never times.

mod hot_key;
mod known_issues;
mod lookups;
mod slices;

use serde::{Deserialize, Serialize};
use std::time::Duration;
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{Job, Stream, Timed, Watermarks};

const SECOND_US: u64 = 1_000_000;
const HOUR: Duration = Duration::from_secs(3600);
const HOUR_US: u64 = 3600 * SECOND_US;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Event {
    key: u8,
    time_us: u64,
    number: u64,
}

impl Timed for Event {
    fn event_time_us(&self) -> u64 {
        self.time_us
    }
}

fn new_job() -> Job {
    let job = Job::new("bounds");
    job.made_up_times();
    job
}

fn events(job: &Job, stream: &str) -> Stream<Event, u8> {
    let watermarks = Watermarks::lagging(Duration::ZERO);
    job.timed_source::<Event>(&format!("read-{stream}"), stream, Json, watermarks).key_by(|event| event.key)
}

fn send(run: &mut TestRun, stream: &str, Event { key, time_us, number }: Event) {
    run.send(stream, Some(b"one"), format!(r#"{{"key":{key},"time_us":{time_us},"number":{number}}}"#).as_bytes());
}
