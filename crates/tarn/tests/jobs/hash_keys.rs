//! Equal keys are one key, whatever the order of their hash maps and sets, or else the job stops before they are used.

use crate::hash_order::{Fixed, Listed, Tagged, codes, flat, labels};
use crate::*;
use serde::{Deserialize, Deserializer, Serializer};
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::hash::RandomState;
use tarn::collections::MapState;
use tarn::format::Json;
use tarn::{Context, Data, Job, SelfDescribing, StateContext};

/// For a `key_by`, a `MapState` and a table: how often each of three equal keys had been seen, or why the job stopped.
fn counts<K: Data>(key: fn(u8) -> K, size: u8) -> [Result<Vec<u8>, String>; 3] {
    let count = |_, count: &mut u8, _: &mut Context<K>| std::mem::replace(count, *count + 1);
    let count_in_map = move |size, (): &mut (), cx: &mut StateContext<u8>| {
        let mut counts = cx.map(MapState::new("counts"));
        let count = counts.get(&key(size)).unwrap_or(0);
        counts.insert(&key(size), &(count + 1));
        Some(count)
    };
    [0, 1, 2].map(|place| {
        let job = Job::new("test");
        job.dead_letters("failed");
        let sizes = job.source::<u8>("read", "in", Json);
        let counts = match place {
            0 => sizes.key_by(move |size| key(*size)).map_with_state("count", count).key_by(|_| 0),
            1 => sizes.key_by(|_| 0).process("count", count_in_map),
            _ => {
                let table = sizes.clone().map("entry", move |size, _| (key(size), Some(())));
                let found = sizes.key_by(move |size| key(*size)).join_table("find", table, |_, entry| entry.is_some());
                found.map_with_state("count", move |_, seen, cx| count(0, seen, cx)).key_by(|_| 0)
            }
        };
        counts.sink("out", Json);
        let mut run = TestRun::new(job, 2).map_err(|error| error.to_string())?;
        send(&mut run, "in", [size; 3]);
        run.step().map_err(|error| error.to_string()).map(|()| take(&mut run, "out"))
    })
}

#[track_caller]
fn assert_is_one_key<K: Data>(key: fn(u8) -> K) {
    for size in [2, 50] {
        assert_eq!(counts(key, size), [(); 3].map(|()| Ok(vec![0, 1, 2])));
    }
}

/// Each size is tried in a thread of its own, which has seen no such key.
#[track_caller]
fn assert_is_refused<K: Data>(key: fn(u8) -> K, sizes: &[u8]) {
    for &size in sizes {
        let [outcome, ..] = std::thread::spawn(move || counts(key, size)).join().unwrap();
        let is_refused = |outcome: &Result<_, String>| outcome.as_ref().is_err_and(|it| it.contains("BTreeSet"));
        assert!(is_refused(&outcome), "{outcome:?}");
    }
    let outcomes = counts(key, 50);
    assert!(
        outcomes.iter().all(|it| it.as_ref().is_err_and(|it| it.contains("equal keys would have"))),
        "{outcomes:?}"
    );
}

#[test]
fn whole_maps_and_sets_make_one_key() {
    assert_is_one_key(|size| (HashSet::<u8>::from_iter(0..size), labels::<HashMap<_, _>>(size)));
    assert_is_one_key(|size| SelfDescribing(Tagged::Daily { report: vec![labels::<HashMap<_, _>>(size)] }));
}

#[test]
fn an_upsert_is_also_given_its_row_with_the_sets_sorted_to_take_its_key_from() -> Outcome {
    #[derive(Clone, Serialize, Deserialize)]
    struct Ring {
        cards: HashSet<u8>,
    }
    let job = Job::new("test");
    job.source::<Ring>("read", "in", Json).sink_to_table(tarn::Table::upsert("rings"));
    let (mut run, sorted) = (TestRun::new(job, 1)?, serde_json::json!({"cards": Vec::from_iter(0..50)}));
    send(&mut run, "in", [&sorted]);
    run.step()?;
    assert_eq!(run.take("rings")[0].key, Some(serde_json::to_vec(&sorted)?));
    run.crash()
}

#[test]
fn lists_and_maps_that_have_an_order_of_their_own_make_one_key() {
    #[derive(Clone, Serialize, Deserialize)]
    struct Tags(#[serde(serialize_with = "sorted")] HashSet<u8>);

    fn sorted<S: Serializer>(tags: &HashSet<u8>, serializer: S) -> Result<S::Ok, S::Error> {
        BTreeSet::from_iter(tags).serialize(serializer)
    }

    assert_is_one_key(|size| (Vec::from_iter((0..size).rev()), Tags((0..size).collect())));
    assert_is_one_key(|size| SelfDescribing(flat::<BTreeMap<_, _>>(size)));
}

#[test]
fn a_key_that_lists_a_hash_set_is_never_split() {
    assert_is_refused(|size| Listed::<RandomState>((0..size).collect()), &[2; 12]);
    assert_is_refused(|size| Listed::<Fixed>((0..size).collect()), &[7]);
}

#[test]
fn nor_is_one_that_writes_a_list_beside_a_whole_set_or_flattens_a_hash_map() {
    assert_is_refused(codes::<RandomState>, &[2; 12]);
    assert_is_refused(codes::<Fixed>, &[]);
    assert_is_refused(|size| SelfDescribing(flat::<HashMap<_, _>>(size)), &[2; 12]);
}

#[test]
fn nor_is_one_whose_own_code_writes_a_list_or_a_text() {
    #[derive(Clone, Deserialize)]
    struct Copied(HashSet<u8>);

    impl Serialize for Copied {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            Vec::from_iter(&self.0).serialize(serializer)
        }
    }

    #[derive(Clone, Deserialize)]
    struct Distinct(Vec<u8>);

    impl Serialize for Distinct {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            Vec::from_iter(HashSet::<_>::from_iter(&self.0)).serialize(serializer)
        }
    }

    #[derive(Clone)]
    struct Letters(HashSet<char>);

    impl Serialize for Letters {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            String::from_iter(&self.0).serialize(serializer)
        }
    }

    impl<'de> Deserialize<'de> for Letters {
        fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
            String::deserialize(deserializer).map(|text| Letters(text.chars().collect()))
        }
    }

    assert_is_refused(|size| Copied((0..size).collect()), &[2; 12]);
    assert_is_refused(|size| Distinct((0..size).collect()), &[2; 12]);
    assert_is_refused(|size| Letters((0..size).map(char::from).collect()), &[2; 12]);
}
