//! Small jobs on the public API, run through cuts and crashes. Every crash demands the same state and output of its replay.

mod backlogs;
mod call_ids;
mod call_names;
mod collections;
mod counters;
mod dead_letters;
mod debezium;
mod encoding;
mod event_time;
mod features;
mod field_names;
mod fusion;
mod gaps;
mod graphs;
mod hash_keys;
mod hash_order;
mod http;
mod lookups;
mod lossy_writers;
mod messages;
mod mistakes;
mod outages;
mod overdue;
mod punctuality;
mod registries;
mod replays;
mod requests;
mod restarts;
mod round_trips;
mod shapes;
mod sliding;
mod sorted;
mod state;
mod tables;
mod temporal;
mod time_units;
mod time_zones;
mod timers;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tarn::testing::TestRun;

type Outcome = Result<(), tarn::Error>;

fn send<T: Serialize>(run: &mut TestRun, stream: &str, records: impl IntoIterator<Item = T>) {
    for record in records {
        run.send(stream, None, &serde_json::to_vec(&record).unwrap());
    }
}

fn take<T: DeserializeOwned>(run: &mut TestRun, stream: &str) -> Vec<T> {
    run.take(stream).iter().map(|message| serde_json::from_slice(&message.value).unwrap()).collect()
}

/// The stages of each vertex.
fn shape(run: &TestRun) -> Vec<String> {
    run.plan().vertices.iter().map(|vertex| vertex.stages.join(" ")).collect()
}
