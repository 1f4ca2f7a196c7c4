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

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Price(#[serde(deserialize_with = "from_euros")] i64);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Seconds(#[serde(deserialize_with = "from_millis")] u64);

#[derive(Clone, Default, Serialize, Deserialize)]
struct Name(#[serde(deserialize_with = "lowercase")] String);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Skips {
    #[serde(default, skip_serializing_if = "is_five_hundred")]
    cents: u64,
}

/// It accepts no sample.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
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

pub const PLACES: [&str; 5] = ["key_by", "key", "state", "reorder", "list"];

/// Puts the value that `make` gives for the one record in a `place`.
pub fn job_with<T: Data>(place: &str, make: impl Fn() -> T + Send + Sync + 'static) -> Job {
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
pub fn complaint(job: Job) -> Option<String> {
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
    #[derive(Clone, PartialEq, Serialize, Deserialize)]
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
    #[derive(Clone, Serialize, Deserialize)]
    struct Heap(std::collections::BinaryHeap<u8>);
    impl PartialEq for Heap {
        fn eq(&self, other: &Heap) -> bool {
            self.0.as_slice() == other.0.as_slice()
        }
    }
    let sound = || {
        let address = "[::1]:80".parse::<std::net::SocketAddr>().unwrap();
        let times = (std::time::UNIX_EPOCH + Duration::new(5, 7), Duration::from_nanos(9));
        let numbers = (std::num::NonZeroU8::MAX, 1..=5u8, std::ops::Bound::Excluded(i128::MIN), [7u8; 32]);
        let texts = (std::path::PathBuf::from("/a"), c"b".to_owned(), 'é', apache_avro::Uuid::from_u128(77));
        let all = (address, times, numbers, texts, Heap([1, 3, 2].into()));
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

        fn only_reads(&self, _: &Self::Request) -> bool {
            true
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
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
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
    // A key has only one zero.
    let as_key =
        |value: &T| format!("{value:?}").replace("floats: (-0.0,", "floats: (0.0,").replace(", -0.0) }", ", 0.0) }");
    let shown = Vec::from_iter(values.iter().map(|it| format!("[{it:?}, {}, {it:?}, {it:?}]", as_key(it))));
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

#[test]
fn a_type_whose_writer_loses_a_part_is_refused() {
    fn rounded<S: serde::Serializer>(euros: &f64, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_f64((euros * 100.0).round() / 100.0)
    }
    fn masked<S: serde::Serializer>(card: &str, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&card[card.len().saturating_sub(4)..])
    }
    fn whole_seconds<S: serde::Serializer>(time_us: &u64, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_u64(time_us - time_us % 1_000_000)
    }
    #[derive(Clone, Serialize, Deserialize)]
    struct Fee(#[serde(serialize_with = "rounded")] f64);
    #[derive(Clone, Serialize, Deserialize)]
    enum Payer {
        Cash,
        Card(#[serde(serialize_with = "masked")] String),
    }
    #[derive(Clone, Default, Serialize, Deserialize)]
    struct Visit {
        name: Name,
        #[serde(serialize_with = "whole_seconds")]
        at_us: u64,
    }
    #[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
    struct Login {
        user: String,
        #[serde(skip_serializing)]
        device: Option<String>,
    }
    fn short<S: serde::Serializer>(text: &str, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(&text[..text.len().min(22)])
    }
    #[derive(Clone, Serialize, Deserialize)]
    struct Shop(#[serde(serialize_with = "short")] String);
    fn first_ten<S: serde::Serializer>(all: &[Option<u32>], to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(all.iter().take(10))
    }
    #[derive(Clone, Default, Serialize, Deserialize)]
    struct Basket {
        #[serde(serialize_with = "first_ten")]
        items: Vec<Option<u32>>,
        notes: [Option<u32>; 8],
    }
    assert_stopped(Basket::default, true, "`items`");
    assert_stopped(|| Shop("quay".into()), true, "does not write all");
    assert_stopped(|| Fee(0.004), true, "does not write all");
    assert_stopped(|| vec![Payer::Card("4002000012345678".into())], true, "does not write all");
    assert_stopped(Visit::default, true, "`at_us`");
    assert_stopped(|| SelfDescribing(Login::default()), true, "`device`");
    assert!(complaint(job_with("list", Login::default)).is_some_and(|it| it.contains("`device`")));
}

#[test]
fn a_writer_that_goes_by_hash_order_gets_the_same_verdict_in_every_thread() {
    fn distinct<S: serde::Serializer>(all: &[bool], to: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(std::collections::HashSet::<_>::from_iter(all)).serialize(to)
    }
    #[derive(Clone, Default, Serialize, Deserialize)]
    struct Outcomes(#[serde(serialize_with = "distinct")] Vec<bool>);

    #[derive(Clone, Default, PartialEq, Deserialize)]
    struct Split {
        net: f64,
        tax: f64,
        tip: f64,
    }
    impl Serialize for Split {
        fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
            HashMap::from([("net", self.net), ("tax", self.tax), ("tip", self.tip.round())]).serialize(to)
        }
    }
    // Each thread tries the samples afresh.
    for _ in 0..24 {
        let verdicts = || {
            assert_eq!(complaint(job_with("key_by", Outcomes::default)), None);
            let refusal = complaint(job_with("key_by", || SelfDescribing(Split::default())));
            assert!(refusal.as_ref().is_some_and(|it| it.contains("`tip`")), "{refusal:?}");
        };
        std::thread::spawn(verdicts).join().unwrap();
    }
}

#[test]
fn an_untagged_variant_that_would_become_another_is_stopped() {
    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    struct Charge {
        cents: i64,
    }
    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    struct Refund {
        cents: i64,
    }
    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Entry {
        Charge(Charge),
        Refund(Refund),
        Iban(String),
        Card(String),
        Small(u8),
        Large(u64),
    }
    assert_stopped(|| SelfDescribing(vec![Entry::Refund(Refund { cents: 30 })]), false, "does not read back");
    assert_stopped(|| SelfDescribing(vec![Entry::Large(5)]), false, "does not read back");
    assert_stopped(|| SelfDescribing(Entry::Card("4002".into())), false, "does not read back");
    let sound = || {
        let entries = [Entry::Charge(Charge { cents: 30 }), Entry::Iban("DK".into()), Entry::Large(500)];
        (entries.map(SelfDescribing), SelfDescribing(std::borrow::Cow::Borrowed("quay")))
    };
    PLACES.into_iter().for_each(|place| assert_eq!(complaint(job_with(place, sound)), None));
}

#[test]
fn a_variant_that_cannot_be_read_is_not_stored() {
    #[derive(Clone, Serialize, Deserialize)]
    enum Standing {
        Open,
        #[serde(skip_deserializing)]
        Blocked,
    }
    for place in ["state", "reorder", "list"] {
        assert_eq!(complaint(job_with(place, || Standing::Open)), None);
        assert!(complaint(job_with(place, || Standing::Blocked)).is_some_and(|it| it.contains("skip_deserializing")));
    }
}

#[test]
fn every_zero_is_one_key_and_so_is_every_nan() -> Outcome {
    fn counts<K: Data>(key_of: fn(f64) -> K) -> Result<Vec<(u32, usize)>, tarn::Error> {
        let (job, key) = (Job::new("test"), move |index: &usize| key_of([0.0, -0.0, f64::NAN, -f64::NAN][*index]));
        job.source::<usize>("read", "in", Json)
            .key_by(|_| ())
            .process("in-a-map", move |index, (): &mut (), cx| {
                let mut seen = cx.map(tarn::collections::MapState::new("seen"));
                seen.insert(&key(&index), &());
                Some((index, seen.len()))
            })
            .key_by(move |it| key(&it.0))
            .map_with_state("count", |(_, distinct), count: &mut u32, _| {
                *count += 1;
                (*count, distinct)
            })
            .sink("out", Json);
        let mut run = TestRun::new(job, 1)?;
        send(&mut run, "in", 0..4);
        run.step().map(|_| take(&mut run, "out"))
    }
    for got in [counts(|it| it)?, counts(|it| (7, Some(it as f32)))?, counts(SelfDescribing)?] {
        assert_eq!(got, [(1, 1), (2, 1), (1, 2), (2, 2)]);
    }
    Ok(())
}

#[test]
fn a_hash_set_in_a_flattened_variant_survives_a_replay() -> Outcome {
    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    enum Kind {
        Purchase { tags: std::collections::HashSet<u32> },
    }
    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    struct Event {
        #[serde(flatten)]
        kind: Kind,
    }
    let job = Job::new("test");
    job.source::<SelfDescribing<Event>>("read", "in", Json).key_by(|_| 0).sink("out", Json);
    let mut run = TestRun::new(job, 2)?;
    send(&mut run, "in", vec![Event { kind: Kind::Purchase { tags: (0..9).collect() } }; 20]);
    run.step()?;
    run.crash()?;
    assert_eq!(run.take("out").len(), 20);
    Ok(())
}

#[test]
fn an_element_that_skips_a_field_is_given_names_though_no_sample_does() -> Outcome {
    #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
    struct Fee {
        #[serde(default = "five_hundred", skip_serializing_if = "is_five_hundred")]
        cents: u64,
    }
    fn five_hundred() -> u64 {
        500
    }
    let job = Job::new("test");
    job.source::<u64>("read", "in", Json)
        .key_by(|_| ())
        .process("keep", |cents, (): &mut (), cx| {
            let mut fees = cx.map(tarn::collections::MapState::new("fees"));
            fees.insert(&Fee { cents }, &Fee { cents });
            Some(Vec::from_iter(fees.iter().map(|(key, value)| key.cents + value.cents)))
        })
        .sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", [1, 500, 500]);
    run.step()?;
    assert_eq!(run.take_text("out"), ["[2]", "[2,1000]", "[2,1000]"]);
    Ok(())
}

#[test]
fn a_task_that_has_never_opened_a_collection_stores_no_other_type_in_it() -> Outcome {
    fn disputes<T: Data + Default>(version: u32) -> Job {
        let job = Job::new("test");
        job.version(version);
        let keep = |card, (): &mut (), cx: &mut tarn::StateContext<_>| {
            cx.list(ListState::new("disputes")).push(&T::default());
            Some(card)
        };
        job.source::<u8>("read", "in", Json).key_by(|card| *card).process("keep", keep).sink("out", Json);
        job
    }
    for card in 0..8 {
        let mut run = TestRun::new(disputes::<u32>(1), 4)?;
        send(&mut run, "in", [0]);
        let mut run = run.restart_as(disputes::<u64>(2), 4)?;
        send(&mut run, "in", [card]);
        assert!(run.step().is_err_and(|failure| failure.to_string().contains("was u32, and is u64")));
    }
    Ok(())
}
