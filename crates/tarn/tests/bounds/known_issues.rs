//! Open bugs; see docs/known-issues.md.

use crate::{Event, HOUR, HOUR_US, events, new_job, send};
use serde::{Deserialize, Serialize, Serializer};
use std::cell::Cell;
use tarn::Windows;
use tarn::format::Json;
use tarn::testing::TestRun;

thread_local! {
    static ENCODINGS: Cell<usize> = const { Cell::new(0) };
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Numbers(#[serde(serialize_with = "counted")] Vec<u64>);

fn counted<S: Serializer>(numbers: &[u64], serializer: S) -> Result<S::Ok, S::Error> {
    ENCODINGS.set(ENCODINGS.get() + 1);
    numbers.serialize(serializer)
}

fn encodings_for_a_step(has_dead_letters: bool, records: u64) -> usize {
    let job = new_job();
    has_dead_letters.then(|| job.dead_letters("failed"));
    let keep = |numbers: &mut Numbers, event: &Event| numbers.0.push(event.number);
    events(&job, "in").window("keep", Windows::tumbling(HOUR), keep).0.sink("out", Json);
    let mut run = TestRun::new(job, 1).unwrap();
    (0..records).for_each(|number| send(&mut run, "in", Event { key: 0, time_us: HOUR_US, number }));
    ENCODINGS.set(0);
    run.step().unwrap();
    ENCODINGS.get()
}

/// limits-502
#[test]
#[should_panic = "with dead letters, each record has its key's whole value encoded"]
fn a_step_encodes_a_busy_keys_value_once() {
    assert!(encodings_for_a_step(false, 1000) < 100);
    assert!(encodings_for_a_step(true, 1000) < 100, "with dead letters, each record has its key's whole value encoded");
}
