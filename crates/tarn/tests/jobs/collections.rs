//! Values, lists and maps against plain ones, under injected faults.

use crate::{Outcome, send, take};
use proptest::prelude::*;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tarn::collections::{ListState, MapState, ValueState};
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{Job, StateContext};

const LIFE_S: u64 = 10;
const LIFE: Duration = Duration::from_secs(LIFE_S);
const VALUE: ValueState<u8> = ValueState::new("it").time_to_live(LIFE);
const LIST: ListState<u8> = ListState::new("it").time_to_live(LIFE);
const MAP: MapState<u8, u8> = MapState::new("it").time_to_live(LIFE);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Change {
    Set(u8),
    Push(u8),
    Pop,
    Insert(u8, u8),
    Remove(u8),
    Clear,
}

type Contents = (Option<u8>, Vec<u8>, Vec<(u8, u8)>);

fn apply(change: Change, cx: &mut StateContext<bool>) -> Contents {
    match change {
        Change::Set(value) => cx.value(VALUE).set(&value),
        Change::Push(value) => cx.list(LIST).push(&value),
        Change::Pop => drop(cx.list(LIST).pop_front()),
        Change::Insert(key, value) => cx.map(MAP).insert(&key, &value),
        Change::Remove(key) => drop(cx.map(MAP).remove(&key)),
        Change::Clear => {
            cx.value(VALUE).clear();
            cx.list(LIST).clear();
            cx.map(MAP).clear();
        }
    }
    let (list, map): (Vec<_>, Vec<_>) = (cx.list(LIST).iter().collect(), cx.map(MAP).iter().collect());
    assert_eq!((cx.list(LIST).len(), cx.map(MAP).len()), (list.len(), map.len()));
    assert!(map.iter().all(|(key, value)| cx.map(MAP).get(key) == Some(*value)));
    (cx.value(VALUE).get(), list, map)
}

/// The changes that still show, each with its second.
#[derive(Default)]
struct Model(Vec<(u64, Change)>);

impl Model {
    fn apply(&mut self, now_s: u64, change: Change) -> Contents {
        self.0.retain(|(at_s, old)| {
            at_s + LIFE_S > now_s
                && match (*old, change) {
                    (Change::Insert(old, _), Change::Insert(key, _) | Change::Remove(key)) => old != key,
                    (Change::Set(_), Change::Set(_)) | (_, Change::Clear) => false,
                    _ => true,
                }
        });
        if let (Change::Pop, Some(first)) = (change, self.0.iter().position(|(_, old)| matches!(old, Change::Push(_))))
        {
            self.0.remove(first);
        }
        self.0.push((now_s, change));
        let mut contents = Contents::default();
        self.0.iter().for_each(|(_, change)| match *change {
            Change::Set(value) => contents.0 = Some(value),
            Change::Push(value) => contents.1.push(value),
            Change::Insert(key, value) => contents.2.push((key, value)),
            Change::Pop | Change::Remove(_) | Change::Clear => {}
        });
        contents
    }
}

fn change() -> impl Strategy<Value = Change> {
    prop_oneof![
        2 => any::<u8>().prop_map(Change::Set),
        6 => any::<u8>().prop_map(Change::Push),
        2 => Just(Change::Pop),
        8 => (0..5u8, any::<u8>()).prop_map(|(key, value)| Change::Insert(key, value)),
        3 => (0..5u8).prop_map(Change::Remove),
        1 => Just(Change::Clear),
    ]
}

fn compare_with_a_model(seed: u64, steps: Vec<(u64, Vec<(bool, Change)>)>) -> Outcome {
    let job = Job::new("test");
    let changes = job.source("read", "in", Json).key_by(|(key, _): &(bool, Change)| *key);
    changes.process("keep", |(_, change), (): &mut (), cx| [apply(change, cx)]).sink("out", Json);
    let (mut run, mut models, mut now_s) = (TestRun::with_faults(job, 1, seed)?, BTreeMap::<bool, Model>::new(), 0);
    for (pause_s, changes) in steps.into_iter().chain([(LIFE_S, Vec::new())]) {
        run.advance(Duration::from_secs(pause_s));
        now_s += pause_s;
        send(&mut run, "in", &changes);
        run.step()?;
        let expected = changes.iter().map(|(key, change)| models.entry(*key).or_default().apply(now_s, *change));
        assert_eq!(take::<Contents>(&mut run, "out"), Vec::from_iter(expected));
    }
    assert_eq!(run.rows()?, 0, "what has expired takes no room, though its key never came again");
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn collections_change_and_expire_as_plain_ones_would(
        seed: u64,
        steps in prop::collection::vec((0..5u64, prop::collection::vec((any::<bool>(), change()), 0..8)), 0..20),
    ) {
        compare_with_a_model(seed, steps).unwrap();
    }
}

#[test]
fn a_change_to_a_large_collection_sends_the_standby_little() -> Outcome {
    const ALL: ListState<u64> = ListState::new("all");
    const LATEST: MapState<u64, u64> = MapState::new("latest");
    let job = Job::new("test");
    let keep = |number: u64, (): &mut (), cx: &mut StateContext<()>| {
        cx.list(ALL).push(&number);
        cx.map(LATEST).insert(&(number % 10_000), &number);
        [(cx.list(ALL).len(), cx.map(LATEST).len())]
    };
    job.source("read", "in", Json).key_by(|_| ()).process("keep", keep).sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", 0..10_000);
    run.step()?;
    assert!(run.cut()? > 10_000 * 16);
    run.crash()?;
    send(&mut run, "in", [15_000]);
    run.step()?;
    assert!(run.cut()? < 400);
    assert_eq!(take::<(usize, usize)>(&mut run, "out").pop(), Some((10_001, 10_000)));
    Ok(())
}

/// Keeps each number in its key's list, and gives the list's length.
fn expiring_lists(key_of: fn(&u32) -> u32, copies: usize) -> Result<TestRun, tarn::Error> {
    let job = Job::new("test");
    let keep = move |_, (): &mut (), cx: &mut StateContext<u32>| {
        (0..copies).for_each(|_| cx.list(LIST).push(&0));
        [cx.list(LIST).len()]
    };
    job.source("read", "in", Json).key_by(key_of).process("keep", keep).sink("out", Json);
    TestRun::with_faults(job, 1, 0)
}

#[test]
fn a_great_collection_expires_over_many_steps_yet_is_never_seen_half_gone() -> Outcome {
    for is_opened in [false, true] {
        let mut run = expiring_lists(|_| 0, 1)?;
        send(&mut run, "in", 0..10_000);
        run.step()?;
        run.advance(LIFE);
        run.step()?;
        assert!((8000..10_000).contains(&run.rows()?));
        if is_opened {
            send(&mut run, "in", [0]);
            run.step()?;
            assert_eq!(take::<usize>(&mut run, "out").pop(), Some(1));
            run.advance(LIFE);
        }
        (0..10).try_for_each(|_| run.step())?;
        assert_eq!(run.rows()?, 0);
    }
    Ok(())
}

#[test]
fn expiry_keeps_up_however_much_each_step_writes() -> Outcome {
    let mut run = expiring_lists(|number| *number, 50)?;
    for round in 0..5 {
        send(&mut run, "in", round * 100..(round + 1) * 100);
        run.step()?;
        assert!(run.rows()? < 6000);
        run.advance(LIFE);
    }
    Ok(())
}

#[test]
fn each_element_expires_by_the_time_to_live_that_it_was_last_written_with() -> Outcome {
    /// A key of the map, and the seconds for which to write it, if at all. With 0 it never expires.
    type Write = (u8, Option<u64>);
    fn declared<C>(declared: tarn::collections::Declared<C>, life_s: u64) -> tarn::collections::Declared<C> {
        if life_s == 0 { declared } else { declared.time_to_live(Duration::from_secs(life_s)) }
    }
    let job = Job::new("test");
    let write = |(key, life_s): Write, (): &mut (), cx: &mut StateContext<()>| {
        let map = MapState::<u8, ()>::new("it");
        match life_s {
            Some(life_s) => cx.map(declared(map, life_s)).insert(&key, &()),
            None => _ = cx.map(map).remove(&key),
        }
        Some(BTreeMap::from_iter(cx.map(map).iter()))
    };
    job.source("read", "in", Json).key_by(|_| ()).process("write", write).sink("out", Json);

    let (mut run, mut model) = (TestRun::with_faults(job, 1, 0)?, BTreeMap::new());
    let mut random = fastrand::Rng::with_seed(0);
    for now_s in 0..400 {
        let (key, life_s) = (random.u8(..12), [None, Some(0), Some(2), Some(5), Some(30)][random.usize(..5)]);
        model.retain(|other, expires_s| *other != key && *expires_s > now_s);
        model.extend(life_s.map(|life_s| (key, if life_s == 0 { u64::MAX } else { now_s + life_s })));
        send(&mut run, "in", [(key, life_s)]);
        run.step()?;
        let found: Vec<BTreeMap<u8, ()>> = take(&mut run, "out");
        assert!(found[0].keys().eq(model.keys()), "at {now_s} s it has {found:?}, and not {model:?}");
        run.advance(Duration::from_secs(1));
    }
    Ok(())
}

#[test]
fn a_collection_that_is_often_emptied_keeps_one_timer() -> Outcome {
    let job = Job::new("test");
    let toggle = |number: u8, (): &mut (), cx: &mut StateContext<()>| {
        cx.value(VALUE).set(&number);
        cx.value(VALUE).clear();
        cx.map(MAP).insert(&number, &number);
        cx.map(MAP).remove(&number);
        cx.list(LIST).push(&number);
        cx.list(LIST).pop_front()
    };
    job.source("read", "in", Json).key_by(|_| ()).process("toggle", toggle).sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", [1; 5000]);
    run.step()?;
    assert!(run.cut()? < 1000);
    run.crash()?;
    run.advance(LIFE);
    run.step()?;
    assert_eq!(run.rows()?, 0);
    Ok(())
}
