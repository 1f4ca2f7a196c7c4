//! A replay must keep the same state and timers as the original, though not in the same bytes.

use crate::{Outcome, send, take};
use serde::{Deserialize, Serialize, Serializer};
use std::borrow::Cow;
use std::collections::{BTreeMap, BinaryHeap, HashMap, HashSet, VecDeque};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tarn::collections::{ListState, MapState, ValueState};
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{Job, SelfDescribing, TimerContext};

const VALUE: ValueState<u64> = ValueState::new("value");
const LIST: ListState<u64> = ListState::new("list");
const MAP: MapState<u64, u64> = MapState::new("map");
const SETS: MapState<u64, HashSet<u64>> = MapState::new("sets");

/// Gives `keep` a number that is 0 in the original step, and 1 in its replay. Nothing is output.
pub fn replay_of<S: tarn::Data + Default>(keep: fn(u64, &mut S, &mut TimerContext<u64>)) -> Outcome {
    let (job, hidden) = (Job::new("test"), AtomicU64::new(0));
    let on_record = move |_, state: &mut S, cx: &mut TimerContext<u64>| {
        keep(hidden.fetch_add(1, Relaxed), state, cx);
        None::<()>
    };
    let numbers = job.source("read", "in", Json).key_by(|number: &u64| *number);
    numbers.process_with_timers("sly", on_record, |_, _| None).sink("out", Json);
    let mut run = TestRun::new(job, 1).unwrap();
    send(&mut run, "in", [7]);
    run.step().unwrap();
    run.crash()
}

fn assert_is_caught<S: tarn::Data + Default>(keep: fn(u64, &mut S, &mut TimerContext<u64>)) {
    assert!(replay_of(keep).unwrap_err().to_string().contains("stage \"sly\""));
}

#[test]
fn what_reaches_only_state_or_timers_stops_a_replay() {
    assert_is_caught(|hidden, kept: &mut u64, _| *kept = hidden);
    assert_is_caught(|hidden, kept: &mut (u64, u64), _| *kept = (hidden, 1 - hidden));
    assert_is_caught(|hidden, kept: &mut BTreeMap<u64, u64>, _| *kept = [(0, hidden), (1, 1 - hidden)].into());
    assert_is_caught(|hidden, kept: &mut Vec<u64>, _| *kept = vec![1 + hidden, 4 - hidden]);
    assert_is_caught(|hidden, kept: &mut SelfDescribing<String>, _| kept.0 = hidden.to_string());
    assert_is_caught(|hidden, (): &mut (), cx| cx.value(VALUE).set(&hidden));
    assert_is_caught(|hidden, (): &mut (), cx| cx.list(LIST).push(&hidden));
    assert_is_caught(|hidden, (): &mut (), cx| cx.map(MAP).insert(&hidden, &0));
    assert_is_caught(|hidden, (): &mut (), cx| cx.set_timer(Duration::from_secs(1 + hidden)));
}

#[test]
fn so_does_another_order_within_a_value() {
    #[derive(Clone, Default, Serialize, Deserialize)]
    enum Route<T> {
        #[default]
        Direct,
        Via {
            stops: T,
        },
    }
    fn pair(hidden: u64) -> Vec<u64> {
        vec![hidden, 1 - hidden]
    }
    assert_is_caught(|hidden, kept: &mut Vec<u64>, _| *kept = pair(hidden));
    assert_is_caught(|hidden, kept: &mut Vec<Route<Vec<u64>>>, _| kept.push(Route::Via { stops: pair(hidden) }));
    assert_is_caught(|hidden, kept: &mut Option<Box<VecDeque<u64>>>, _| *kept = Some(Box::new(pair(hidden).into())));
    assert_is_caught(|hidden, kept: &mut HashMap<u8, Vec<u64>>, _| *kept = [(0, pair(hidden))].into());
    assert_is_caught(|hidden, kept: &mut String, _| *kept = format!("{:?}", pair(hidden)));
    assert_is_caught(|hidden, kept: &mut bytes::Bytes, _| *kept = format!("{:?}", pair(hidden)).into());
    assert_is_caught(|hidden, kept: &mut SelfDescribing<Vec<u64>>, _| kept.0 = pair(hidden));
    assert_is_caught(|hidden, kept: &mut SelfDescribing<serde_json::Value>, _| kept.0 = pair(hidden).into());
    assert_is_caught(|hidden, (): &mut (), cx| cx.value(ValueState::new("pair")).set(&(hidden, 1 - hidden)));
    assert_is_caught(|hidden, (): &mut (), cx| cx.list(ListState::new("pairs")).push(&pair(hidden)));
}

#[test]
fn whatever_type_holds_that_order() {
    #[derive(Clone, Default, Serialize, Deserialize)]
    #[serde(transparent)]
    struct Queue(Vec<u64>);

    #[derive(Clone, Default, Serialize, Deserialize)]
    #[serde(rename = "line")]
    struct Line {
        waiting: Vec<u64>,
    }

    assert_is_caught(|hidden, kept: &mut Queue, _| kept.0 = vec![hidden, 1 - hidden]);
    assert_is_caught(|hidden, kept: &mut Line, _| kept.waiting = vec![hidden, 1 - hidden]);
    assert_is_caught(|hidden, kept: &mut (HashSet<u8>, Queue), _| {
        *kept = ([1, 2].into(), Queue(vec![hidden, 1 - hidden]))
    });
}

#[test]
fn so_does_another_order_of_pushes_or_insertions() {
    assert_is_caught(|hidden, (): &mut (), cx| [hidden, 1 - hidden].iter().for_each(|it| cx.list(LIST).push(it)));
    assert_is_caught(|hidden, (): &mut (), cx| [hidden, 1 - hidden].iter().for_each(|it| cx.map(MAP).insert(it, &0)));
}

/// What is shared comes back as the value's own, and so its fields come to lie within that value.
#[test]
fn it_is_no_difference_whether_a_struct_is_shared_or_owned() -> Outcome {
    #[derive(Clone, Default, Serialize, Deserialize)]
    struct Route {
        stops: Vec<u64>,
    }

    #[derive(Clone, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Plan {
        Own(Route),
        Usual(Box<Route>),
    }

    impl PartialEq for Plan {
        fn eq(&self, other: &Plan) -> bool {
            serde_json::json!(self) == serde_json::json!(other)
        }
    }

    static USUAL: LazyLock<Route> = LazyLock::new(|| Route { stops: vec![1, 2] });
    replay_of(|_, kept: &mut Cow<'static, Route>, _| *kept = Cow::Borrowed(&USUAL))?;
    replay_of(|_, kept: &mut SelfDescribing<Option<Plan>>, _| kept.0 = Some(Plan::Usual(USUAL.clone().into())))
}

#[test]
fn the_order_of_hash_maps_and_sets_is_no_difference() -> Outcome {
    type Kept = (HashMap<u64, HashSet<String>>, SelfDescribing<HashSet<u64>>, BinaryHeap<u64>);
    for has_dead_letters in [false, true] {
        let job = Job::new("test");
        if has_dead_letters {
            job.dead_letters("failed");
        }
        let on_record = |number: u64, (names, numbers, heap): &mut Kept, cx: &mut TimerContext<u64>| {
            names.entry(number % 5).or_default().insert((number % 40).to_string());
            numbers.insert(number % 30);
            cx.map(SETS.time_to_live(Duration::from_secs(2))).insert(&(number % 4), numbers);
            *heap = numbers.iter().copied().collect();
            // A new entry takes a place in the map, but one that is written again keeps its own.
            cx.map(MAP).insert(&(number % 30), &number);
            for other in numbers.iter() {
                let sum = cx.value(VALUE).get().unwrap_or(0) + other;
                cx.value(VALUE).set(&sum);
                cx.map(MAP).insert(other, &number);
                cx.set_timer(Duration::from_secs(1 + other));
            }
            Some(numbers.len())
        };
        let numbers = job.source("read", "in", Json).key_by(|number: &u64| number % 3);
        numbers.process_with_timers("sound", on_record, |_, _| None).sink("out", Json);
        let mut run = TestRun::new(job, 2)?;
        for round in 0..12 {
            send(&mut run, "in", round * 20..round * 20 + 20);
            run.step()?;
            run.advance(Duration::from_secs(1));
            match round % 4 {
                0 => drop(run.cut()?),
                1 => run.roll_back()?,
                _ => run.crash()?,
            }
        }
    }
    Ok(())
}

#[test]
fn nor_is_it_in_a_list_that_is_emptied_within_the_step() -> Outcome {
    let job = Job::new("test");
    let on_record = |count: u64, (): &mut (), cx: &mut tarn::StateContext<u64>| {
        let mut list = cx.list(LIST);
        HashSet::<u64>::from_iter(0..count).iter().for_each(|number| list.push(number));
        Some(std::iter::from_fn(|| list.pop_front()).sum::<u64>())
    };
    job.source("read", "in", Json).key_by(|_: &u64| 0).process("sound", on_record).sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", [30, 30]);
    run.step()?;
    run.crash()
}

#[test]
fn hash_maps_and_sets_pass_every_replay() -> Outcome {
    type Labels = (HashMap<u8, HashSet<String>>, SelfDescribing<Vec<HashMap<String, u8>>>, HashSet<u8>);
    let job = Job::new("test");
    job.dead_letters("failed");
    let keyed = job.source::<Labels>("read", "in", Json).key_by(|labels| labels.2.clone());
    keyed.clone().map("refuse", |_, _| -> u8 { panic!("it is refused") }).sink("none", Json);
    let count = |labels: Labels, (count, last): &mut (u8, Labels), _: &mut tarn::Context<_>| {
        (*count, *last) = (*count + 1, labels.clone());
        (*count, labels)
    };
    keyed.map_with_state("count", count).sink("out", Json);

    let names = || (0..20).map(|number| number.to_string());
    let sets = HashMap::from_iter((0..20).map(|key| (key, names().collect())));
    let labels: Labels = (sets, SelfDescribing(vec![names().zip(0..).collect()]), (0..20).collect());
    let mut run = TestRun::with_faults(job, 2, 0)?;
    for count in 1..4 {
        send(&mut run, "in", [&labels]);
        run.step()?;
        run.crash()?;
        assert_eq!(take::<(u8, Labels)>(&mut run, "out"), [(count, labels.clone())]);
    }
    Ok(())
}

#[test]
fn keys_and_values_that_are_written_apart_still_match() -> Outcome {
    #[derive(Clone, Serialize, Deserialize)]
    struct Columns {
        #[serde(serialize_with = "keys")]
        keys: HashMap<u8, u8>,
        #[serde(serialize_with = "values")]
        values: HashMap<u8, u8>,
    }
    fn keys<S: Serializer>(map: &HashMap<u8, u8>, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(map.keys())
    }
    fn values<S: Serializer>(map: &HashMap<u8, u8>, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(map.values())
    }

    let (job, map) = (Job::new("test"), HashMap::<u8, u8>::from_iter((0..20).map(|key| (key, 100 - key))));
    let maps = job.source::<HashMap<u8, u8>>("read", "in", Json);
    maps.map("split", |map, _| Columns { keys: map.clone(), values: map }).sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", [&map]);
    run.step()?;
    let columns = take::<BTreeMap<String, Vec<u8>>>(&mut run, "out").remove(0);
    assert_eq!(HashMap::from_iter(std::iter::zip(columns["keys"].clone(), columns["values"].clone())), map);
    Ok(())
}
