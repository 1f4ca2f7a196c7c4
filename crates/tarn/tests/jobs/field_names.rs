//! Types that need their fields' names are refused before the job starts, and work once they are wrapped.

use crate::Outcome;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::time::Duration;
use tarn::collections::{ListState, MapState};
use tarn::format::{Envelope, Json, WithMetadata};
use tarn::testing::TestRun;
use tarn::{Data, Job, SelfDescribing, Watermarks};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Skips {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    note: Option<String>,
    cents: u64,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Flattens {
    #[serde(flatten)]
    rest: Skips,
    address: Untagged,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Untagged {
    Number(f64),
    Address(IpAddr),
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Tagged {
    Sale { cents: u64 },
}

#[derive(Clone, Serialize, Deserialize)]
enum Deep<T> {
    Leaf,
    Fork(Box<Deep<T>>, Box<Deep<T>>),
    Rare { count: NonZeroU32, extras: Option<BTreeMap<String, Vec<T>>> },
}

fn refusal_at_key_by<T: Data>() -> Option<String> {
    let job = Job::new("test");
    job.source::<T>("read", "in", Json).key_by(|_| 0).sink("out", Json);
    job.build().err().map(|error| error.to_string())
}

#[track_caller]
fn assert_mentions(refusal: Option<String>, phrases: &[&str]) {
    assert!(phrases.iter().all(|phrase| refusal.as_ref().is_some_and(|it| it.contains(phrase))), "{refusal:?}");
}

#[test]
fn records_that_need_names_are_refused_however_deep_the_cause_lies() {
    assert_mentions(refusal_at_key_by::<Value>(), &["stage \"read\"", "serde_json", "SelfDescribing"]);
    assert_mentions(refusal_at_key_by::<Skips>(), &["::Skips", "skip_serializing_if"]);
    assert_mentions(refusal_at_key_by::<Flattens>(), &["::Flattens", "flatten"]);
    assert_mentions(refusal_at_key_by::<Untagged>(), &["::Untagged", "untagged"]);
    assert_mentions(refusal_at_key_by::<Tagged>(), &["::Tagged"]);
    assert_mentions(refusal_at_key_by::<Deep<Value>>(), &["field `extras`"]);
    assert_mentions(refusal_at_key_by::<Deep<Skips>>(), &["skip_serializing_if"]);
    assert_eq!(refusal_at_key_by::<Deep<(IpAddr, std::time::SystemTime, char, SelfDescribing<Skips>)>>(), None);
}

#[test]
fn so_are_keys_and_state() {
    let job = Job::new("test");
    job.source::<u32>("read", "in", Json)
        .key_by(|number| json!(number))
        .map_with_state("keep", |number, _: &mut Skips, _| number)
        .sink("out", Json);
    let refusal = job.build().err().map(|error| error.to_string());
    assert_mentions(refusal, &["the key after stage \"read\"", "the state of stage \"keep\"", "::Skips"]);
}

#[test]
fn so_is_what_sorts_and_broadcast_state_keep() {
    let job = Job::new("test");
    let rules = job.source::<(u32, Option<Value>)>("read-rules", "rules", Json).broadcast("rules");
    let sales = job.timed_source("read", "in", WithMetadata(Json), Watermarks::lagging(Duration::ZERO)).key_by(|_| 0);
    let (sorted, _) =
        sales.map("note", |it: Envelope<u32>, _| it.map(|_| Skips::default())).sort_by_time("sort", |_| ());
    sorted.process_with_broadcast("check", rules, |_, (): &mut (), _, _| Some(0)).sink("out", Json);
    let refusal = job.build().err().map(|error| error.to_string());
    assert_mentions(refusal, &["a record that waits in stage \"sort\"", "the state of stage \"rules\""]);
}

#[test]
fn collections_need_no_wrapper() -> Outcome {
    const NOTES: ListState<Skips> = ListState::new("notes");
    const SEEN: MapState<Value, Value> = MapState::new("seen");
    let job = Job::new("test");
    job.source::<u64>("read", "in", Json)
        .key_by(|_| 0)
        .process("keep", |cents, (): &mut (), cx| {
            cx.list(NOTES).push(&Skips { note: (cents == 2).then(|| "two".into()), cents });
            let previous = cx.map(SEEN).get(&json!([cents - 1]));
            cx.map(SEEN).insert(&json!([cents]), &json!({"cents": cents}));
            Some((Vec::from_iter(cx.list(NOTES).iter()), previous))
        })
        .sink("out", Json);
    let mut run = TestRun::with_faults(job, 1, 1)?;
    for cents in [b"1", b"2"] {
        run.send("in", None, cents);
        run.step()?;
        run.cut()?;
        run.crash()?;
    }
    assert_eq!(run.take_text("out")[1], r#"[[{"cents":1},{"note":"two","cents":2}],{"cents":1}]"#);
    Ok(())
}

#[test]
fn records_that_stay_in_their_task_need_no_wrapper() {
    let job = Job::new("test");
    job.source("read", "in", Json).map("wrap", |it: Flattens, _| json!([it])).sink("out", Json);
    assert!(job.build().is_ok());
}

#[test]
fn wrapped_records_and_state_come_through_crashes_and_rollbacks_unchanged() -> Outcome {
    type Record = SelfDescribing<(Flattens, Tagged, Value)>;
    let record = |number: u64| {
        let mut flat = json!({"cents": number, "address": if number < 9 { json!("10.0.0.1") } else { json!(0.1) }});
        if number.is_multiple_of(2) {
            flat["note"] = "even".into();
        }
        json!([flat, {"kind": "Sale", "cents": u64::MAX}, {"any": [null, -1, 2.5, {"thing": number}]}])
    };
    let job = Job::new("test");
    job.source::<Record>("read", "in", Json)
        .key_by(|_| 0)
        .process("previous", |record, last: &mut Option<Record>, _| last.replace(record))
        .sink("out", Json);
    let mut run = TestRun::with_faults(job, 2, 1)?;
    for number in 0..=20 {
        run.send("in", None, record(number).to_string().as_bytes());
        run.step()?;
        run.roll_back()?;
    }
    let written: Vec<Value> = run.take_text("out").iter().map(|text| serde_json::from_str(text).unwrap()).collect();
    assert_eq!(written, (0..20).map(record).collect::<Vec<_>>());
    Ok(())
}
