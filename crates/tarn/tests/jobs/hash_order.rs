//! Tarn reorders nothing but keys. Whole maps and sets pass a replay in any order, and whatever follows that order is
//! reported before a replay stops at it.

use crate::replays::replay_of;
use crate::*;
use serde::ser::SerializeMap;
use serde::{Deserialize, Deserializer, Serializer};
use serde_json::{Value, json};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, RandomState};
use std::process::Command;
use std::time::Duration;
use tarn::collections::{ListState, MapState};
use tarn::format::{Avro, Draft, Encode, Json, SchemaRegistry};
use tarn::{BatchSize, Context, Data, Job, SelfDescribing, StateContext, Stream, Table, Timed, Watermarks};

pub type Fixed = BuildHasherDefault<DefaultHasher>;

/// No sample can be made of what this holds.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind")]
pub enum Tagged<T> {
    Daily { report: T },
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Flat<M> {
    #[serde(flatten)]
    rest: M,
}

pub fn labels<M: FromIterator<(String, u8)>>(count: u8) -> M {
    (0..count).map(|number| (number.to_string(), number)).collect()
}

pub fn flat<M: FromIterator<(String, u8)>>(count: u8) -> Flat<M> {
    Flat { rest: labels(count) }
}

/// A set that is written as a list.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Vec<u8>", into = "Vec<u8>", bound = "H: BuildHasher + Clone + Default")]
pub struct Listed<H = RandomState>(pub HashSet<u8, H>);

impl<H: BuildHasher + Default> From<Vec<u8>> for Listed<H> {
    fn from(ids: Vec<u8>) -> Self {
        Listed(ids.into_iter().collect())
    }
}

impl<H> From<Listed<H>> for Vec<u8> {
    fn from(Listed(ids): Listed<H>) -> Self {
        ids.into_iter().collect()
    }
}

/// A set of ids, and beside it a code for each. It reads back just what it writes, unless that is sorted.
#[derive(Clone, Default)]
pub struct Codes<H = RandomState>(pub HashMap<u8, u64, H>);

pub fn codes<H: BuildHasher + Default>(count: u8) -> Codes<H> {
    Codes((0..count).map(|id| (id, id.into())).collect())
}

impl<H: BuildHasher + Default> Serialize for Codes<H> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let ids = HashSet::<u8, H>::from_iter(self.0.keys().copied());
        (&ids, Vec::from_iter(ids.iter().map(|id| self.0[id]))).serialize(serializer)
    }
}

impl<'de, H: BuildHasher + Default> Deserialize<'de> for Codes<H> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (ids, codes) = <(Vec<u8>, Vec<u64>)>::deserialize(deserializer)?;
        if ids.len() != codes.len() {
            return Err(serde::de::Error::custom("each id needs a code"));
        }
        Ok(Codes(ids.into_iter().zip(codes).collect()))
    }
}

fn job_of<T: Data>(make: fn(u8) -> T, finish: impl FnOnce(&Job, Stream<T>)) -> Job {
    let job = Job::new("test");
    finish(&job, job.source("read", "in", Json).map("make", move |count, _| make(count)));
    job
}

/// Makes a record of each of `counts`, in a step of its own that is then replayed.
fn replayed(job: Job, counts: &[u8]) -> Result<TestRun, tarn::Error> {
    let mut run = TestRun::with_faults(job, 2, 0)?;
    for count in counts {
        send(&mut run, "in", [count]);
        run.step()?;
        run.crash()?;
    }
    Ok(run)
}

/// Makes one record, with no fault and no replay.
fn stepped(job: Job, count: u8) -> Result<TestRun, tarn::Error> {
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", [count]);
    run.step().map(|()| run)
}

#[track_caller]
fn assert_reported(outcome: Result<TestRun, tarn::Error>, words: &str) {
    let error = outcome.err().map(|error| error.to_string()).unwrap_or_default();
    assert!(error.contains(words) && error.contains("BTreeSet"), "{error:?}");
}

/// Sends it across a `key_by`, into state, into a dead letter, to a table and out, with a replay of each step.
fn assert_passes_everywhere<T: Data + PartialEq>(make: fn(u8) -> T) {
    #[derive(Clone, Serialize, Deserialize)]
    struct Row<T> {
        record: T,
    }
    let job = job_of(make, |job, records| {
        job.dead_letters("failed");
        let keyed = records.map("wrap", |record, _| SelfDescribing(record)).key_by(|_| 0);
        keyed.clone().map("refuse", |_, _| -> u8 { panic!("it is refused") }).sink("none", Json);
        keyed.clone().map("row", |record, _| Row { record }).sink_to_table(Table::insert("rows"));
        let keep = |record: SelfDescribing<T>, last: &mut Option<SelfDescribing<T>>, cx: &mut StateContext<_>| {
            cx.list(ListState::new("all")).push(&record);
            last.replace(record)
        };
        keyed.process("keep", keep).sink("out", Json);
    });
    let run = replayed(job, &[2, 50, 50]).unwrap();
    assert_eq!(["out", "failed", "rows"].map(|stream| run.written(stream)), [2, 3, 3]);
}

#[test]
fn whole_maps_and_sets_pass_in_any_order() {
    type Hashed = HashMap<String, u8>;
    assert_passes_everywhere(|count| (labels::<Hashed>(count), foldhash::HashSet::from_iter(0..count)));
    assert_passes_everywhere(|count| (flat::<BTreeMap<_, _>>(count), flat::<Hashed>(count)));
    assert_passes_everywhere(|count| Tagged::Daily { report: labels::<Hashed>(count) });

    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Variant {
        Whole(Hashed),
    }
    assert_passes_everywhere(|count| Variant::Whole(labels(count)));
}

#[test]
fn so_they_do_under_any_of_serdes_attributes() {
    type Set = HashSet<u8>;

    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "type")]
    struct All {
        #[serde(serialize_with = "plainly")]
        with: Set,
        #[serde(flatten)]
        flat: Inner,
        #[serde(flatten)]
        variant: External,
        #[serde(flatten)]
        tagged: Tagged<u8>,
        internal: Vec<Internal>,
        adjacent: [Adjacent; 2],
        untagged: Option<Untagged>,
        rows: Rows,
        time: (std::time::Duration, Box<str>, Set),
        value: Value,
    }

    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    struct Inner {
        name: String,
        set: Set,
    }

    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    enum External {
        Span { from: u8, to: u8 },
    }

    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Internal {
        Boxed(Box<Inner>),
        Fields {
            #[serde(flatten)]
            inner: Inner,
        },
    }

    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "kind", content = "content")]
    enum Adjacent {
        Pair(u8, Set),
        Fields { number: u8, set: Set },
    }

    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Untagged {
        Pair(u8, Box<Inner>),
    }

    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    #[serde(transparent)]
    struct Rows(Vec<BTreeMap<String, Inner>>);

    fn plainly<S: Serializer>(set: &Set, serializer: S) -> Result<S::Ok, S::Error> {
        set.serialize(serializer)
    }

    assert_passes_everywhere(|count| {
        let set = || Set::from_iter(0..count);
        let inner = || Inner { name: "quay".to_owned(), set: set() };
        All {
            with: set(),
            flat: inner(),
            variant: External::Span { from: 1, to: 2 },
            tagged: Tagged::Daily { report: 3 },
            internal: vec![Internal::Boxed(Box::new(inner())), Internal::Fields { inner: inner() }],
            adjacent: [Adjacent::Pair(1, set()), Adjacent::Fields { number: 1, set: set() }],
            untagged: Some(Untagged::Pair(1, Box::new(inner()))),
            rows: Rows(vec![[("a".to_owned(), inner())].into(); 2]),
            time: (Default::default(), "noon".into(), set()),
            value: json!({"a": [1, null], "b": "c"}),
        }
    });
}

#[test]
fn so_does_a_hash_map_that_is_written_entry_by_entry_or_in_another_form() -> Outcome {
    #[derive(Clone, Default, Deserialize)]
    #[serde(transparent)]
    struct Labels<const IS_MAPPED: bool>(HashMap<String, u8>);

    impl<const IS_MAPPED: bool> Serialize for Labels<IS_MAPPED> {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            if IS_MAPPED {
                return serializer.collect_map(self.0.iter().map(|(key, value)| (key.as_str(), *value)));
            }
            let mut entries = serializer.serialize_map(Some(self.0.len()))?;
            self.0.iter().try_for_each(|(key, value)| entries.serialize_entry(key, value))?;
            entries.end()
        }
    }

    type Both = (Labels<false>, Labels<true>);
    let keep = |both: Both, last: &mut Both, _: &mut Context<_>| std::mem::replace(last, both);
    let make = |count| (Labels(labels(count)), Labels(labels(count)));
    let job = job_of(make, |_, both| both.key_by(|_| 0).map_with_state("keep", keep).sink("out", Json));
    replayed(job, &[50, 40]).map(drop)
}

#[test]
fn so_does_a_hash_map_in_avro() -> Outcome {
    let server = tokio::runtime::Runtime::new()?;
    let listener = server.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))?;
    let registry = SchemaRegistry::new(&format!("http://{}", listener.local_addr()?))?;
    server.spawn(axum::serve(listener, axum::Router::new().fallback(async || r#"{"id": 7}"#)).into_future());
    let avro = Avro::new(&registry, r#"{"type": "map", "values": "int"}"#)?;
    let mut run = TestRun::with_faults(job_of(labels::<HashMap<_, _>>, |_, it| it.sink("out", avro)), 1, 0)?;
    send(&mut run, "in", [50]);
    run.step_until(|run| run.written("out") == 1)?;
    run.crash()
}

#[test]
fn a_format_that_wraps_json_passes_too_unless_it_follows_the_order_itself() {
    /// JSON in hexadecimal. In the first mode the key lists the labels, and in the second a header does.
    struct Hex(u8);

    impl Encode<HashMap<String, u8>> for Hex {
        fn encode(&self, labels: &HashMap<String, u8>, draft: &mut Draft) -> Result<(), tarn::Error> {
            let (mut inner, listed) = (Draft::default(), Vec::from_iter(labels.values().copied()));
            Json.encode(labels, &mut inner)?;
            draft.value().extend(inner.value().iter().flat_map(|byte| format!("{byte:02x}").into_bytes()));
            draft.set_key((self.0 == 1).then_some(&listed));
            draft.add_header("listed", (self.0 == 2).then_some(&listed))
        }
    }

    let run = |mode| replayed(job_of(labels, |_, labels| labels.sink("out", Hex(mode))), &[50]);
    run(0).unwrap();
    assert_reported(run(1), "\"make\"");
    assert_reported(run(2), "\"make\"");
}

#[test]
fn a_format_whose_headers_size_follows_the_order_is_reported_at_its_first_record() {
    /// Its header is as long as the first label says.
    struct Signed;

    impl Encode<HashMap<String, u8>> for Signed {
        fn encode(&self, labels: &HashMap<String, u8>, draft: &mut Draft) -> Result<(), tarn::Error> {
            Json.encode(labels, draft)?;
            let signature = vec![0; draft.value()[2].into()];
            draft.add_header("signature", Some(&signature))
        }
    }

    // A replay alone would miss about one in six.
    for _ in 0..30 {
        let mut run = TestRun::with_faults(job_of(labels, |_, labels| labels.sink("out", Signed)), 1, 0).unwrap();
        send(&mut run, "in", [6]);
        assert_reported(run.step().map(|()| run), "make");
    }
}

#[test]
fn a_dead_letter_that_is_cut_short_passes_whichever_entries_it_shows() -> Outcome {
    let quoted =
        |_| HashMap::<u16, String>::from_iter((0..2000).map(|it| (it, ["\"", "é"][it as usize % 2].repeat(99))));
    let job = job_of(quoted, |job, records| {
        job.dead_letters("failed");
        records.map("refuse", |_, _| -> u8 { panic!("it is refused") }).sink("out", Json);
    });
    assert_eq!(take::<Value>(&mut replayed(job, &[0])?, "failed")[0]["record"]["truncated"], true);
    Ok(())
}

#[test]
fn another_entry_in_a_whole_map_stops_a_replay() {
    type Records = Stream<HashMap<u8, u8>>;
    let ends: [fn(&Job, Records); 4] = [
        |_, it| it.sink("out", Json),
        |_, it| it.key_by(|_| 0).map("drop", |_, _| 0).sink("out", Json),
        |_, it| it.map("row", |row, _| flat_of(row)).sink_to_table(Table::insert("rows")),
        |job, it| {
            job.dead_letters("failed");
            it.map("refuse", |_, _| -> u8 { panic!("it is refused") }).sink("out", Json);
        },
    ];
    fn flat_of(rest: HashMap<u8, u8>) -> Flat<HashMap<u8, u8>> {
        Flat { rest }
    }
    for end in ends {
        let (job, calls) = (Job::new("test"), std::sync::atomic::AtomicU8::new(0));
        // Only the second record differs, since the first of a step is also compared as a witness.
        let make = move |is_second: bool, _: &mut Context<_>| {
            let hidden = if is_second { calls.fetch_add(1, std::sync::atomic::Ordering::Relaxed) } else { 0 };
            HashMap::from([(0, hidden), (1, 1 - hidden)])
        };
        end(&job, job.source("read", "in", Json).map("make", make));
        let mut run = TestRun::new(job, 1).unwrap();
        send(&mut run, "in", [false, true]);
        run.step().unwrap();
        assert!(run.crash().is_err());
    }
}

#[test]
fn a_list_beside_a_set_still_matches_it_wherever_it_is_written() -> Outcome {
    #[derive(Clone, Serialize, Deserialize)]
    struct Columns {
        set: HashSet<u8>,
        list: Vec<u8>,
    }
    let columns = |count| {
        let set = HashSet::from_iter(0..count);
        Tagged::Daily { report: Columns { list: set.iter().copied().collect(), set } }
    };
    let finish = |job: &Job, records: Stream<_>| {
        job.dead_letters("failed");
        records.clone().sink("out", Json);
        records.clone().sink_to_table(Table::upsert("rows"));
        records.map("refuse", |_, _| -> u8 { panic!("it is refused") }).sink("none", Json);
    };
    let mut run = stepped(job_of(columns, finish), 50)?;
    let [out, row, letter] = ["out", "rows", "failed"].map(|stream| take::<Value>(&mut run, stream).remove(0));
    for Tagged::Daily { report } in [&out, &row, &letter["record"]].map(|it| Tagged::<Value>::deserialize(it).unwrap())
    {
        assert!(report["set"].is_array() && report["set"] == report["list"], "{report}");
    }
    assert!(run.crash().is_err());
    assert_reported(replayed(job_of(columns, finish), &[2]), "\"make\"");
    Ok(())
}

#[test]
fn a_type_that_lists_a_hash_set_is_reported_with_no_replay() {
    fn kept<T: Data + Default>(make: fn(u8) -> T) -> Job {
        let keep = move |count, kept: &mut T, _: &mut Context<_>| *kept = make(count);
        job_of(|count| count, |_, counts| counts.key_by(|_| 0).map_with_state("keep", keep).sink("out", Json))
    }
    let listed = |count| Listed::<RandomState>((0..count).collect());
    assert!(stepped(kept(listed), 1).is_ok());
    assert_reported(stepped(kept(listed), 50), "stage \"keep\" is not repeatable: its type jobs::hash_order::Listed");
    assert_reported(stepped(kept(codes::<RandomState>), 50), "its type jobs::hash_order::Codes");
    let crossing = job_of(listed, |_, it| it.key_by(|_| 0).map("drop", |_, _| 0).sink("out", Json));
    assert_reported(stepped(crossing, 50), "stage \"make\" is not repeatable: its type");

    #[derive(Clone, Default, Deserialize)]
    struct Boxed(HashSet<u8>);

    impl Serialize for Boxed {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            Box::new(Vec::from_iter(self.0.iter().copied())).serialize(serializer)
        }
    }
    assert_reported(replayed(kept(|count| Boxed((0..count).collect())), &[2]), "\"keep\"");
}

#[test]
fn such_a_value_is_stored_as_it_was_written_and_so_comes_back_whole() -> Outcome {
    let keep =
        |count, kept: &mut Codes, _: &mut Context<_>| BTreeMap::from_iter(std::mem::replace(kept, codes(count)).0);
    let job = job_of(|count| count, |_, it| it.key_by(|_| 0).map_with_state("keep", keep).sink("out", Json));
    let mut run = TestRun::new(job, 1)?;
    for count in [50, 0] {
        send(&mut run, "in", [count]);
        // The report is made once the step's output has been written.
        assert_eq!(run.step().is_err(), count > 0);
    }
    assert_eq!(take::<BTreeMap<u8, u64>>(&mut run, "out")[1], BTreeMap::from_iter(codes::<Fixed>(50).0));
    Ok(())
}

#[derive(Clone, Serialize, Deserialize)]
struct Basket(HashSet<u8>);

impl Basket {
    fn first(&self) -> u8 {
        *self.0.iter().next().unwrap()
    }
}

impl Timed for Basket {
    fn event_time_us(&self) -> u64 {
        5
    }
}

/// A set of two has the same order in a replay more often than not, so it takes the trials to find these every time.
#[test]
fn a_stage_that_follows_the_order_of_its_records_set_is_reported_at_its_first_record() {
    type Stage = fn(&Job, Stream<Basket, u8>);
    let stages: [Stage; 6] = [
        |_, it| it.map("sly", |it, _| it.first()).sink("out", Json),
        |_, it| {
            it.map_batch("sly", BatchSize::Step, |all, _| Ok(all.iter().map(Basket::first).collect())).sink("out", Json)
        },
        |_, it| it.map_with_state("sly", |it, kept: &mut u8, _| *kept = it.first()).sink("out", Json),
        |_, it| {
            let insert = |it: Basket, (): &mut (), cx: &mut StateContext<u8>| {
                it.0.iter().for_each(|id| cx.map(MapState::new("ids")).insert(id, &()));
                None::<()>
            };
            it.process("sly", insert).sink("out", Json);
        },
        |job, it| {
            let table = job.source::<(u8, Option<u8>)>("read-table", "table", Json).broadcast("table");
            it.process_with_broadcast("sly", table, |it, (): &mut (), _, _| [it.first()]).sink("out", Json);
        },
        |job, it| {
            let table = job.source::<(u8, Option<Basket>)>("read-table", "table", Json).broadcast("table");
            it.process_with_broadcast("sly", table, |_, (): &mut (), table, _| [table[&0].first()]).sink("out", Json);
        },
    ];
    for (index, stage) in stages.into_iter().enumerate().cycle().take(4 * stages.len()) {
        let job = Job::new("test");
        stage(&job, job.source::<Basket>("read", "in", Json).key_by(|_| 0));
        let mut run = TestRun::with_faults(job, 1, 0).unwrap();
        if index == 5 {
            send(&mut run, "table", [(0, [1, 2])]);
        }
        send(&mut run, "in", [[1, 2]]);
        assert_reported(run.step().map(|()| run), "\"sly\"");
    }
}

#[test]
fn a_stage_may_follow_a_fixed_hashers_order_in_its_state() -> Outcome {
    let evict = |count, seen: &mut HashSet<u8, Fixed>, _: &mut Context<_>| {
        let order = Vec::from_iter(std::mem::take(seen));
        seen.extend(0..count);
        order
    };
    let job = job_of(|count| count, |_, it| it.key_by(|it| it % 2).map_with_state("evict", evict).sink("out", Json));
    let mut run = TestRun::new(job, 1)?;
    for count in [5, 200, 5, 200, 5] {
        run.cut()?;
        send(&mut run, "in", [count]);
        run.step()?;
    }
    run.crash()
}

#[test]
fn records_of_one_time_are_sorted_alike_whatever_the_order_of_their_sets() -> Outcome {
    let sorted = |baskets: Vec<Vec<u8>>| -> Result<Vec<u8>, tarn::Error> {
        let job = Job::new("test");
        let baskets_in = job.timed_source::<Basket>("read", "in", Json, Watermarks::lagging(Duration::from_secs(1)));
        let (sorted, _) = baskets_in.key_by(|_| 0).sort_by_time("sort", |_| ());
        sorted.map("least", |basket, _| basket.0.into_iter().min()).sink("out", Json);
        let mut run = TestRun::new(job, 1)?;
        send(&mut run, "in", baskets);
        run.end_input();
        run.step()?;
        run.crash().map(|()| take(&mut run, "out"))
    };
    let baskets = (0..20).map(|least| Vec::from_iter(least..least + 30));
    let order = sorted(baskets.clone().collect())?;
    assert!(order.len() == 20 && order == sorted(baskets.rev().collect())?);
    Ok(())
}

#[test]
fn a_hash_map_that_is_only_read_is_not_written_again_and_one_that_is_the_default_is_let_go() -> Outcome {
    #[derive(Clone, Serialize, Deserialize)]
    struct Stock(HashMap<String, u8>);

    impl Default for Stock {
        fn default() -> Stock {
            Stock(labels(30))
        }
    }

    let change = |count, stock: &mut Stock, _: &mut Context<_>| match count {
        0 => {}
        1 => stock.0.iter_mut().for_each(|(_, number)| *number = 29 - *number),
        _ => *stock = Stock(labels(count)),
    };
    let job = job_of(|count| count, |_, it| it.key_by(|_| 0).map_with_state("stock", change).sink("out", Json));
    let mut run = TestRun::new(job, 1)?;
    let mut cut_after = |count: u8| {
        send(&mut run, "in", [count]);
        run.step().and_then(|()| Ok((run.cut()?, run.rows()?))).unwrap()
    };
    let [(idle_bytes, 0), (changed_bytes, 1), (read_bytes, 1), (_, 0)] = [0, 1, 0, 30].map(&mut cut_after) else {
        panic!("the default has a row, or another value has none");
    };
    assert!(changed_bytes > 300 && read_bytes == idle_bytes);
    Ok(())
}

#[test]
fn state_may_list_a_set_that_it_has_sorted() -> Outcome {
    #[derive(Clone, Default, Deserialize)]
    struct Tags(HashSet<u8>);

    impl Serialize for Tags {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            std::collections::BTreeSet::from_iter(&self.0).serialize(serializer)
        }
    }
    replay_of(|_, kept: &mut Tags, _| kept.0 = (0..50).collect())
}

#[test]
fn output_need_not_be_readable() {
    #[derive(Clone, Serialize)]
    struct Report(HashSet<u8>);

    impl<'de> Deserialize<'de> for Report {
        fn deserialize<D: Deserializer<'de>>(_: D) -> Result<Self, D::Error> {
            panic!("a report is never read")
        }
    }

    replayed(job_of(|count| Report((0..count).collect()), |_, it| it.sink("out", Json)), &[50]).unwrap();
    assert!(std::panic::catch_unwind(|| panic!("no copy is at fault")).is_err());
}

#[test]
fn only_the_panics_of_copies_go_unreported() {
    let arguments = ["--exact", "hash_order::output_need_not_be_readable", "--nocapture"];
    let output = Command::new(std::env::current_exe().unwrap()).args(arguments).output().unwrap();
    let reported = String::from_utf8_lossy(&output.stderr);
    assert!(reported.contains("no copy is at fault") && !reported.contains("never read"), "{reported:.500}");
}
