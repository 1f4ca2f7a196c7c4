//! Bugs that are still open. Each test asserts the right behaviour, and is expected to fail.

use crate::replays::replay_of;
use crate::*;
use serde::Deserialize;
use serde::ser::SerializeMap;
use std::collections::{BTreeMap, HashMap, HashSet};
use tarn::Job;
use tarn::format::Json;

/// known-19: a type that is written through a list may be a set, so its order is not compared.
#[test]
#[should_panic(expected = "the replay kept another order")]
fn a_replay_that_keeps_a_list_of_the_jobs_own_type_in_another_order_is_stopped() {
    #[derive(Clone, Default, Serialize, Deserialize)]
    #[serde(transparent)]
    struct Queue(Vec<u64>);

    let replay = replay_of(|hidden, kept: &mut Queue, _| kept.0 = vec![hidden, 1 - hidden]);
    assert!(replay.is_err(), "the replay kept another order, and passed");
}

/// known-19: a struct that is written under another name makes the calls of a `Cow` that owns a struct of that name.
#[test]
#[should_panic(expected = "the replay kept another order")]
fn so_is_one_that_keeps_another_order_in_a_renamed_struct() {
    #[derive(Clone, Default, Serialize, Deserialize)]
    #[serde(rename = "queue")]
    struct Queue {
        waiting: Vec<u64>,
    }

    let replay = replay_of(|hidden, kept: &mut Queue, _| kept.waiting = vec![hidden, 1 - hidden]);
    assert!(replay.is_err(), "the replay kept another order, and passed");
}

/// tables-12: entries that are handed over one by one cannot be sorted, since they may be those of an ordered map.
#[test]
#[should_panic(expected = "the replay stopped the job")]
fn a_hash_map_that_is_written_entry_by_entry_can_cross_a_key_by() {
    #[derive(Clone, Deserialize)]
    #[serde(transparent)]
    struct Labels(HashMap<String, u8>);

    impl Serialize for Labels {
        fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            let mut entries = serializer.serialize_map(Some(self.0.len()))?;
            self.0.iter().try_for_each(|(key, value)| entries.serialize_entry(key, value))?;
            entries.end()
        }
    }

    let job = Job::new("test");
    let labels = job.source::<Labels>("read", "in", Json).key_by(|_| 0);
    labels.map("count", |labels, _| labels.0.len()).sink("out", Json);
    let Ok(mut run) = TestRun::new(job, 2) else { return };
    send(&mut run, "in", [HashMap::<u8, u8>::from_iter((0..50).map(|key| (key, 0)))]);
    let Ok(()) = run.step() else { return };
    assert!(run.crash().is_ok(), "the replay stopped the job");
}

/// tables-12: a `BTreeMap` makes the calls of a `HashMap`, so its record uses up the check of that size.
#[test]
#[should_panic(expected = "the replay stopped the job")]
fn a_flattened_hash_map_is_found_after_a_flattened_ordered_map_of_its_size() {
    #[derive(Clone, Default, Serialize, Deserialize)]
    struct Flat<M> {
        #[serde(flatten)]
        entries: M,
    }
    type Both = (Flat<BTreeMap<String, u8>>, Flat<HashMap<String, u8>>);

    let make = |is_hashed: bool, _: &mut tarn::Context<_>| {
        let (mut both, entries) = (Both::default(), (0..50).map(|key| (key.to_string(), 0)));
        if is_hashed {
            both.1.entries.extend(entries)
        } else {
            both.0.entries.extend(entries)
        }
        both
    };
    let job = Job::new("test");
    job.source("read", "in", Json).map("make", make).sink("out", Json);
    let mut run = TestRun::new(job, 1).unwrap();
    send(&mut run, "in", [false, true]);
    let Ok(()) = run.step() else { return };
    assert!(run.crash().is_ok(), "the replay stopped the job");
}

/// operators-41: it makes the calls of a `transparent` list of derived structs, and has neither samples nor copies.
#[test]
#[should_panic(expected = "the columns no longer match")]
fn a_hash_set_still_matches_a_list_beside_it_in_what_passes_for_derived_data() {
    #[derive(Clone, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Report {
        Daily { rows: Rows },
    }

    #[derive(Clone, Deserialize)]
    struct Rows(HashSet<u8>);

    impl Serialize for Rows {
        fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            vec![(self.0.clone(), Vec::from_iter(self.0.clone()))].serialize(serializer)
        }
    }

    let job = Job::new("test");
    let report = |count, _: &mut tarn::Context<_>| Report::Daily { rows: Rows((0..count).collect()) };
    job.source::<u8>("read", "in", Json).map("list", report).sink("out", Json);
    let Ok(mut run) = TestRun::new(job, 1) else { return };
    send(&mut run, "in", [50]);
    let Ok(()) = run.step() else { return };
    let columns = take::<serde_json::Value>(&mut run, "out").remove(0)["rows"][0].take();
    assert!(columns[0] == columns[1], "the columns no longer match");
}

/// operators-35: a copy on the heap makes the calls of a boxed derived struct, whose order counts.
#[test]
#[should_panic(expected = "kept other state in a replay")]
fn state_may_copy_a_hash_set_into_a_boxed_namesake() {
    #[derive(Clone, Default, Deserialize)]
    struct Tags {
        all: HashSet<u64>,
    }

    impl Serialize for Tags {
        fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            #[derive(Serialize)]
            struct Tags {
                all: Vec<u64>,
            }
            // The optimizer must not move it to the stack.
            std::hint::black_box(Box::new(Tags { all: self.all.iter().copied().collect() })).serialize(serializer)
        }
    }

    replay_of(|_, kept: &mut Tags, _| kept.all = (0..50).collect()).unwrap();
}
