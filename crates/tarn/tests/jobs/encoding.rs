//! Tarn's own encoding never changes a value. A type that it would change is refused, or at the latest such a value is.

use crate::*;
use proptest::prelude::*;
use serde::{Deserialize, Deserializer};
use std::collections::{BTreeMap, HashMap};
use std::time::Duration;
use tarn::collections::{ListState, ValueState};
use tarn::format::Json;
use tarn::{Data, Job, SelfDescribing};

fn from_euros<'de, D: Deserializer<'de>>(euros: D) -> Result<i64, D::Error> {
    Ok((f64::deserialize(euros)? * 100.0).round() as i64)
}

fn from_millis<'de, D: Deserializer<'de>>(millis: D) -> Result<u64, D::Error> {
    Ok(u64::deserialize(millis)? / 1000)
}

fn lowercase<'de, D: Deserializer<'de>>(text: D) -> Result<String, D::Error> {
    Ok(String::deserialize(text)?.to_lowercase())
}

fn is_five_hundred(cents: &u64) -> bool {
    *cents == 500
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Price(#[serde(deserialize_with = "from_euros")] i64);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Seconds(#[serde(deserialize_with = "from_millis")] u64);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Name(#[serde(deserialize_with = "lowercase")] String);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Skips {
    #[serde(default, skip_serializing_if = "is_five_hundred")]
    cents: u64,
}

/// It accepts no sample.
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "String")]
struct Card(String);

impl TryFrom<String> for Card {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Card, Self::Error> {
        if text == "4002" { Ok(Card(text)) } else { Err("no such card") }
    }
}

fn card() -> Card {
    Card("4002".to_owned())
}

const PLACES: [&str; 5] = ["key_by", "key", "state", "reorder", "list"];

/// Puts the value that `make` gives for the one record in a `place`.
fn job_with<T: Data>(place: &str, make: impl Fn() -> T + Send + Sync + 'static) -> Job {
    let job = Job::new("test");
    job.dead_letters("failed");
    let numbers = job.source::<u8>("read", "in", Json);
    match place {
        "key_by" => numbers.map("make", move |_, _| make()).key_by(|_| 0).map("take", |_, _| ()).sink("out", Json),
        "key" => numbers.key_by(move |_| make()).sink("out", Json),
        "state" => {
            let keep = move |_, state: &mut Option<T>, _: &mut tarn::Context<_>| *state = Some(make());
            numbers.key_by(|_| 0).map_with_state("keep", keep).sink("out", Json)
        }
        "reorder" => numbers.key_by(|_| 0).map("make", move |_, _| make()).reorder("wait", 0, |_| 1).sink("out", Json),
        _ => {
            let keep = move |number, (): &mut (), cx: &mut tarn::StateContext<_>| {
                cx.list(ListState::new("list")).push(&make());
                Some(number)
            };
            numbers.key_by(|_| 0).process("keep", keep).sink("out", Json)
        }
    }
    job
}

/// Why the job is refused, or fails, or makes a dead letter.
fn complaint(job: Job) -> Option<String> {
    let mut run = match TestRun::new(job, 2) {
        Ok(run) => run,
        Err(refusal) => return Some(format!("refused: {refusal}")),
    };
    send(&mut run, "in", [1]);
    let failure = run.step().err().map(|failure| format!("failed: {failure}"));
    failure.or(run.take_text("failed").pop().map(|letter| format!("set aside: {letter}")))
}

#[track_caller]
fn assert_stopped<T: Data>(make: fn() -> T, is_refused: bool, phrase: &str) {
    for place in PLACES {
        let start = match place {
            "list" => "failed",
            _ if is_refused => "refused",
            "key_by" | "key" => "set aside",
            _ => "failed",
        };
        let complaint = complaint(job_with(place, make)).unwrap_or_default();
        assert!(complaint.starts_with(start) && complaint.contains(phrase), "{place}: {complaint}");
    }
}

#[test]
fn a_type_that_does_not_read_back_what_it_writes_is_refused() {
    assert_stopped(|| Price(1250), true, "deserialize_with");
    assert_stopped(|| Seconds(7), true, "deserialize_with");
    assert_stopped(|| SelfDescribing(Price(1250)), true, "deserialize_with");
    assert_stopped(|| (SelfDescribing(Skips::default()), Price(1250)), true, "deserialize_with");
}

#[test]
fn where_samples_prove_nothing_the_value_that_would_change_is_stopped() {
    assert_stopped(|| (card(), Price(1250)), false, "deserialize_with");
    assert_stopped(|| SelfDescribing((card(), Price(1250))), false, "deserialize_with");
    assert_stopped(|| SelfDescribing(Skips { cents: 500 }), false, "does not read back");
    assert_stopped(|| Name("Quay".to_owned()), false, "deserialize_with");
}

#[test]
fn so_it_is_where_a_field_is_tidied_in_a_way_that_no_sample_shows() {
    fn capped<'de, D: Deserializer<'de>>(cents: D) -> Result<u64, D::Error> {
        Ok(u64::deserialize(cents)?.min(1_000_000))
    }
    #[derive(Clone, Serialize, Deserialize)]
    struct Sale {
        #[serde(deserialize_with = "capped")]
        cents: u64,
    }
    #[derive(Clone, Serialize, Deserialize)]
    enum Entry {
        Refund(#[serde(deserialize_with = "capped")] u64),
    }
    assert_stopped(|| Sale { cents: 5_000_000 }, false, "deserialize_with");
    assert_stopped(|| Entry::Refund(5_000_000), false, "deserialize_with");
    PLACES.into_iter().for_each(|place| assert_eq!(complaint(job_with(place, || Sale { cents: 5 })), None));
}

#[test]
fn so_it_is_whatever_code_alters_the_value() {
    #[derive(Clone, Serialize, Deserialize)]
    #[serde(from = "u64")]
    struct Converted(u64);

    impl From<u64> for Converted {
        fn from(cents: u64) -> Converted {
            Converted(cents.min(1_000_000))
        }
    }

    #[derive(Clone, Serialize, Deserialize)]
    #[serde(remote = "Self")]
    struct Handwritten {
        cents: u64,
    }

    impl Serialize for Handwritten {
        fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            Handwritten::serialize(self, serializer)
        }
    }

    impl<'de> Deserialize<'de> for Handwritten {
        fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
            Handwritten::deserialize(deserializer).map(|it| Handwritten { cents: it.cents.min(1_000_000) })
        }
    }

    fn in_order<'de, D: Deserializer<'de>>(numbers: D) -> Result<Vec<u8>, D::Error> {
        Vec::deserialize(numbers).map(|numbers| std::collections::BinaryHeap::from(numbers).into_sorted_vec())
    }
    #[derive(Clone, Serialize, Deserialize)]
    struct Unnamed(#[serde(deserialize_with = "in_order")] Vec<u8>);

    assert_stopped(|| Converted(5_000_000), false, "does not read back");
    assert_stopped(|| vec![Some(Box::new(Converted(5_000_000)))], false, "does not read back");
    assert_stopped(|| Handwritten { cents: 5_000_000 }, false, "does not read back");
    assert_stopped(|| Unnamed(vec![2, 1]), false, "does not read back");
    let sound = || (Converted(5), Handwritten { cents: 5 }, Unnamed(vec![1, 2]));
    PLACES.into_iter().for_each(|place| assert_eq!(complaint(job_with(place, sound)), None));
}

#[test]
fn a_null_in_an_option_is_stopped_where_it_would_come_back_as_none() {
    assert_stopped(|| SelfDescribing(Some(None::<u8>)), false, "Some(None)");
    assert_stopped(|| SelfDescribing(Some(serde_json::Value::Null)), false, "Some(None)");
    let sound = || (Some(None::<u8>), SelfDescribing((Some(Some(1)), None::<Option<u8>>, None::<()>)));
    PLACES.into_iter().for_each(|place| assert_eq!(complaint(job_with(place, sound)), None));

    // Its bytes are those that are stored already.
    let job = Job::new("test");
    job.dead_letters("failed");
    let keep = |_, state: &mut SelfDescribing<Option<Option<u8>>>, _: &mut tarn::Context<_>| state.0 = Some(None);
    job.source::<u8>("read", "in", Json).key_by(|_| 0).map_with_state("keep", keep).sink("out", Json);
    assert!(complaint(job).is_some_and(|it| it.contains("Some(None)")));
}

#[test]
fn types_with_decoders_of_their_own_are_not_taken_for_uneven() {
    let sound = || {
        let address = "[::1]:80".parse::<std::net::SocketAddr>().unwrap();
        let times = (std::time::UNIX_EPOCH + Duration::new(5, 7), Duration::from_nanos(9));
        let numbers = (std::num::NonZeroU8::MAX, 1..=5u8, std::ops::Bound::Excluded(i128::MIN), [7u8; 32]);
        let texts = (std::path::PathBuf::from("/a"), c"b".to_owned(), 'é', apache_avro::Uuid::from_u128(77));
        let all = (address, times, numbers, texts, std::collections::BinaryHeap::from([1, 3, 2]));
        (SelfDescribing(all.clone()), all)
    };
    PLACES.into_iter().for_each(|place| assert_eq!(complaint(job_with(place, sound)), None));
}

#[test]
fn a_field_that_is_skipped_is_never_written_so() {
    assert_stopped(|| Skips { cents: 500 }, false, "`cents` is left out");
    assert_stopped(|| (card(), Skips { cents: 500 }), false, "`cents` is left out");
}

#[test]
fn values_that_come_back_pass_whatever_their_types() {
    let sound = || {
        let many = HashMap::<u32, String>::from_iter((0..50).map(|number| (number, number.to_string())));
        let named = SelfDescribing((many.clone(), Skips { cents: 1 }, serde_json::json!({"any": [null, 0.1]})));
        (card(), Name("quay".to_owned()), Skips { cents: 1 }, many, named, Duration::MAX, f64::NAN)
    };
    PLACES.into_iter().for_each(|place| assert_eq!(complaint(job_with(place, sound)), None));
}

#[test]
fn an_answer_that_would_change_in_the_log_fails_the_job() -> Outcome {
    struct Names;

    impl tarn::Service for Names {
        type Request = ();
        type Answer = Name;

        async fn call(&self, (): &(), _: tarn::CallId) -> Result<Name, tarn::Error> {
            Ok(Name("Quay".to_owned()))
        }
    }

    let job = Job::new("test");
    let keyed = job.source::<u8>("read", "in", Json).key_by(|_| 0);
    keyed.lookup("ask", tarn::Lookup::new(Names), |_| Some(()), |_, outcome| outcome).sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", [1]);
    let failure = run.step_until(|run| run.written("out") == 1).unwrap_err().to_string();
    assert!(failure.contains("stage \"ask\"") && failure.contains("deserialize_with"), "{failure}");
    Ok(())
}

/// Every form that serde has.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
enum Any {
    #[default]
    Unit,
    Narrow(bool, u8, i8, u16, i16, u32, i32, char),
    Wide {
        natural: u64,
        signed: i64,
        huge: (u128, i128),
        floats: (f32, f64),
    },
    Text(String),
    Bytes(bytes::Bytes),
    Maybe(Option<Box<Any>>),
    List(Vec<Any>),
    Map(BTreeMap<(u8, String), Any>),
}

fn any_value() -> impl Strategy<Value = Any> {
    let leaf = prop_oneof![
        Just(Any::Unit),
        any::<(bool, u8, i8, u16, i16, u32, i32, char)>()
            .prop_map(|it| Any::Narrow(it.0, it.1, it.2, it.3, it.4, it.5, it.6, it.7)),
        (any::<(u64, i64, (u128, i128))>(), prop::num::f32::ANY, prop::num::f64::ANY).prop_map(
            |((natural, signed, huge), one, other)| Any::Wide { natural, signed, huge, floats: (one, other) }
        ),
        any::<String>().prop_map(Any::Text),
        any::<Vec<u8>>().prop_map(|bytes| Any::Bytes(bytes.into())),
    ];
    leaf.prop_recursive(4, 32, 4, |inner| {
        prop_oneof![
            prop::option::of(inner.clone()).prop_map(|it| Any::Maybe(it.map(Box::new))),
            prop::collection::vec(inner.clone(), 0..4).prop_map(Any::List),
            prop::collection::btree_map(any::<(u8, String)>(), inner, 0..4).prop_map(Any::Map),
        ]
    })
}

/// Each value as it is after being a record between tasks, a key, a state and an element.
fn round_trips<T: Data + Default + std::fmt::Debug + Send + Sync>(values: Vec<T>) -> Outcome {
    let shown = Vec::from_iter(values.iter().map(|value| format!("{:?}", [value; 4])));
    let job = Job::new("test");
    job.source::<usize>("read", "in", Json)
        .map("make", move |index, _| (index, values[index].clone()))
        .key_by(|record| record.clone())
        .process("keep", |(index, value), state: &mut Option<T>, cx| {
            let (earlier, element) = (state.replace(value.clone()), cx.value(ValueState::new("value")).get());
            cx.value(ValueState::new("value")).set(&value);
            Some((index, format!("{:?}", [value, cx.key().1, earlier?, element?])))
        })
        .sink("out", Json);
    let mut run = TestRun::new(job, 2)?;
    for _ in 0..2 {
        send(&mut run, "in", 0..shown.len());
        run.step()?;
        run.cut()?;
        run.crash()?;
    }
    assert_eq!(Vec::from_iter(BTreeMap::<usize, String>::from_iter(take(&mut run, "out")).into_values()), shown);
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 8, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn any_value_comes_back_as_it_went(values in prop::collection::vec(any_value(), 64)) {
        round_trips(values.clone()).unwrap();
        round_trips(values.into_iter().map(SelfDescribing).collect()).unwrap();
    }
}

#[test]
fn a_large_element_is_sampled_only_a_few_times_within_a_step() -> Outcome {
    thread_local!(static READINGS: std::cell::Cell<usize> = const { std::cell::Cell::new(0) });

    #[derive(Clone, Default, Serialize, Deserialize)]
    struct Image {
        pixels: [[[[u64; 8]; 8]; 8]; 8],
        #[serde(skip, default = "count")]
        _counted: (),
    }

    fn count() {
        READINGS.set(READINGS.get() + 1);
    }

    let push = |_, (): &mut (), cx: &mut tarn::StateContext<u8>| {
        cx.list(tarn::collections::ListState::new("images")).push(&Image::default());
        Some(READINGS.get())
    };
    let job = Job::new("test");
    job.source("read", "in", Json).key_by(|id: &u8| *id).process("push", push).sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", [1]);
    run.step()?;
    let readings = take::<usize>(&mut run, "out")[0];
    assert!((1..100).contains(&readings), "{readings}");
    Ok(())
}
