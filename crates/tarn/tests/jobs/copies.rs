//! What no sample shows, each real value does: whether sorting its hash maps and sets would part them from anything.

use crate::hash_order::{Codes, Columns, Fixed};
use crate::*;
use serde::ser::SerializeStruct;
use serde::{Deserialize, Serializer};
use serde_json::{Value, json};
use std::cell::Cell;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::{BuildHasher, Hasher, RandomState};
use tarn::collections::{ListState, MapState};
use tarn::format::Json;
use tarn::{Context, Data, Job, SelfDescribing, StateContext, Stream, Table};

/// No sample can be made of what this holds.
#[derive(Clone, Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Tagged<T> {
    Daily { report: T },
}

/// Ids and, if there are over three, something that goes by their order.
#[derive(Clone, Default, Deserialize)]
#[serde(bound = "H: BuildHasher + Default")]
struct Large<const FORM: char, H = RandomState> {
    ids: HashSet<u8, H>,
}

impl<const FORM: char, H: BuildHasher> Serialize for Large<FORM, H> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let codes = Vec::from_iter(self.ids.iter().filter(|_| self.ids.len() > 3).map(u8::to_string));
        let mut fields = serializer.serialize_struct("Large", 2)?;
        if FORM == 'f' {
            fields.serialize_field("first", codes.join(",").as_str())?;
        }
        fields.serialize_field("ids", &self.ids)?;
        match FORM {
            'l' => fields.serialize_field("list", &codes)?,
            's' => fields.serialize_field("slice", codes.as_slice())?,
            't' => fields.serialize_field("text", codes.join(",").as_str())?,
            'p' => fields.serialize_field("place", &codes.iter().position(|code| code == "0"))?,
            _ => {}
        }
        fields.end()
    }
}

/// Makes a record of each of `counts`, in a step of its own.
fn run_of<T: Data>(make: fn(u8) -> T, counts: &[u8], finish: fn(&Job, Stream<T>)) -> Result<TestRun, tarn::Error> {
    let job = Job::new("test");
    finish(&job, job.source("read", "in", Json).map("make", move |count, _| make(count)));
    let mut run = TestRun::with_faults(job, 2, 0)?;
    for count in counts {
        send(&mut run, "in", [count]);
        run.step()?;
        run.crash()?;
    }
    Ok(run)
}

fn output<T: Data>(_: &Job, records: Stream<T>) {
    records.sink("out", Json);
}

#[track_caller]
fn assert_fails(outcome: Result<TestRun, tarn::Error>, flaw: &str) {
    let error = outcome.err().map(|error| error.to_string()).unwrap_or_default();
    assert!([flaw, "copies::", "BTreeMap"].iter().all(|phrase| error.contains(phrase)), "{error:?}");
}

const BESIDE: &str = "makes something beside it";
const ORDERS: &str = "equal values in different orders";

fn tagged_codes(count: u8) -> SelfDescribing<Tagged<Codes<RandomState>>> {
    SelfDescribing(Tagged::Daily { report: Codes((0..count).map(|id| (id, id.into())).collect()) })
}

#[test]
fn a_list_beside_a_set_fails_the_job_before_it_is_sent_though_its_type_has_no_samples() {
    let columns = |count| Tagged::Daily { report: Columns::<u8> { ids: (0..count).collect() } };
    assert_fails(run_of(columns, &[50], output), BESIDE);
    assert_fails(run_of(columns, &[2], |_, records| records.sink_to_table(Table::upsert("out"))), BESIDE);
    let fixed = |count| Tagged::Daily { report: Columns::<u8, Fixed> { ids: (0..count).collect() } };
    assert_fails(run_of(fixed, &[50], output), BESIDE);
    assert!(run_of(columns, &[0, 1], output).is_ok());
    assert_fails(run_of(|count| Large::<'t', Fixed> { ids: (0..count).collect() }, &[50], output), BESIDE);

    let crossing = run_of(tagged_codes, &[2], |_, it| it.key_by(|_| 0).map("drop", |_, _| 0).sink("out", Json));
    assert_fails(crossing, BESIDE);
    assert_fails(run_of(|count| count, &[2], |_, it| it.key_by(|it| tagged_codes(*it)).sink("out", Json)), BESIDE);
    let as_map_key = run_of(
        |count| count,
        &[2],
        |_, counts| {
            let find = |count, (): &mut (), cx: &mut StateContext<u8>| -> Option<u8> {
                cx.map(MapState::new("found")).get(&tagged_codes(count))
            };
            counts.key_by(|_| 0).process("find", find).sink("out", Json);
        },
    );
    assert_fails(as_map_key, BESIDE);
}

/// Copies are random, so a replay might send the record that became a dead letter.
#[test]
fn such_a_key_makes_no_dead_letter() {
    let finish = |job: &Job, counts: Stream<u8>| {
        job.dead_letters("failed");
        counts.key_by(|it| tagged_codes(*it)).sink("out", Json);
    };
    assert_fails(run_of(|count| count, &[50], finish), BESIDE);
}

#[test]
fn so_does_whatever_goes_by_the_order_of_large_sets_alone() {
    fn check<const FORM: char>(flaw: &str) {
        let make = |count| Large::<FORM> { ids: (0..count).collect() };
        assert!(run_of(make, &[2, 3, 3], output).is_ok());
        assert_fails(run_of(make, &[50], output), flaw);
    }
    check::<'l'>(BESIDE);
    check::<'s'>(BESIDE);
    check::<'t'>(BESIDE);
    check::<'p'>(BESIDE);
    check::<'f'>(ORDERS);
}

#[test]
fn such_a_value_is_stored_unsorted_and_comes_back_as_it_was() -> Outcome {
    type Kept = SelfDescribing<Option<Tagged<Codes<RandomState>>>>;
    let keep = |count, kept: &mut Kept, cx: &mut StateContext<u8>| {
        let mut list = cx.list(ListState::<Codes<RandomState>>::new("codes"));
        let Tagged::Daily { report } = tagged_codes(count).0;
        let before = kept.replace(tagged_codes(count).0).map(|Tagged::Daily { report }| report);
        let before = before.into_iter().chain(list.pop_front()).map(|codes| BTreeMap::from_iter(codes.0));
        list.push(&report);
        Some(Vec::from_iter(before))
    };
    let job = Job::new("test");
    job.source("read", "in", Json).key_by(|_: &u8| 0).process("keep", keep).sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    for _ in 0..2 {
        send(&mut run, "in", [50]);
        run.step()?;
        run.cut()?;
        run.crash()?;
    }
    let codes = BTreeMap::from_iter((0..50).map(|id| (id, id)));
    assert_eq!(take::<Vec<BTreeMap<u8, u8>>>(&mut run, "out"), [vec![], vec![codes; 2]]);
    Ok(())
}

#[test]
fn its_dead_letter_is_unsorted_too() -> Outcome {
    let job = Job::new("test");
    job.dead_letters("failed");
    let records = job.source("read", "in", Json).map("make", |count, _| tagged_codes(count));
    records.map("refuse", |_, _| -> u8 { panic!("it is refused") }).sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", [50]);
    run.step()?;
    let report = &take::<Value>(&mut run, "failed")[0]["record"]["report"];
    assert!(report[0].is_array() && report[0] == report[1], "{report}");
    Ok(())
}

/// Sends it across a `key_by`, as a key, into state, into a dead letter and out, with a replay of each step.
fn everywhere<T: Data>(job: &Job, records: Stream<SelfDescribing<T>>) {
    job.dead_letters("failed");
    let keyed = records.key_by(SelfDescribing::clone);
    keyed.clone().map("refuse", |_, _| -> u8 { panic!("it is refused") }).sink("none", Json);
    let keep = |record: SelfDescribing<T>, last: &mut Option<SelfDescribing<T>>, _: &mut Context<_>| {
        (last.replace(record.clone()).is_some(), record)
    };
    keyed.map_with_state("keep", keep).sink("out", Json);
}

fn assert_runs_everywhere<T: Data>(make: fn(u8) -> SelfDescribing<T>) {
    let mut run = run_of(make, &[2, 2, 50, 50], everywhere).unwrap();
    let is_known = take::<(bool, Value)>(&mut run, "out").into_iter().map(|(is_known, _)| is_known);
    assert!(is_known.eq([false, true, false, true]));
}

#[test]
fn own_code_may_make_what_is_free_of_the_order() {
    #[derive(Clone, Serialize, Deserialize)]
    #[serde(from = "Written", into = "Written")]
    struct Labels(HashSet<u8>);

    #[derive(Serialize, Deserialize)]
    struct Written {
        count: String,
        all: HashSet<u8>,
        doubles: HashMap<String, u8>,
    }

    impl From<Labels> for Written {
        fn from(Labels(all): Labels) -> Written {
            let doubles = all.iter().map(|label| (label.to_string(), 2 * label)).collect();
            Written { count: all.len().to_string(), all, doubles }
        }
    }

    impl From<Written> for Labels {
        fn from(written: Written) -> Labels {
            Labels(written.all)
        }
    }

    assert_runs_everywhere(|count| SelfDescribing(Tagged::Daily { report: Labels((0..count).collect()) }));
}

/// Derived code that is converted, and so makes its fields for the writing.
#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "(u8, HashSet<u8, H>)", into = "(u8, HashSet<u8, H>)", bound = "H: BuildHasher + Clone + Default")]
struct Converted<H>(HashSet<u8, H>);

impl<H> From<(u8, HashSet<u8, H>)> for Converted<H> {
    fn from((_, ids): (u8, HashSet<u8, H>)) -> Self {
        Converted(ids)
    }
}

impl<H> From<Converted<H>> for (u8, HashSet<u8, H>) {
    fn from(Converted(ids): Converted<H>) -> Self {
        (ids.len() as u8, ids)
    }
}

#[test]
fn it_may_have_a_fixed_hasher_and_be_kept_at_any_size() {
    let keep = |_: &Job, records: Stream<Converted<Fixed>>| {
        let keep = |record, kept: &mut Vec<Converted<Fixed>>, _: &mut Context<_>| {
            // Its order is another once it has been read.
            kept.extend(vec![record; 1500]);
            kept[0].0.reserve(500);
            kept[0].clone()
        };
        records.key_by(|_| 0).map_with_state("keep", keep).sink("out", Json);
    };
    run_of(|count| Converted((0..count).collect()), &[50, 2], keep).unwrap();
}

#[test]
fn output_need_not_read_back_what_it_writes() {
    thread_local!(static SERIAL: Cell<u32> = const { Cell::new(0) });

    #[derive(Clone, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    struct Receipt {
        #[serde(skip_deserializing, default = "next_serial")]
        serial: String,
        converted: Option<Converted<RandomState>>,
        ids: HashSet<u8>,
    }

    fn next_serial() -> String {
        SERIAL.replace(SERIAL.get() + 1).to_string()
    }

    let counts = Vec::from_iter(2..20);
    let plain = |count| Receipt { serial: String::new(), converted: None, ids: (0..count).collect() };
    run_of(plain, &counts, output).unwrap();
    let converted = |count| {
        let converted = Some(Converted((0..count).collect()));
        Receipt { serial: String::new(), converted, ids: HashSet::new() }
    };
    run_of(converted, &counts, output).unwrap();

    #[derive(Clone, Deserialize)]
    struct Summary(HashSet<u8>, Vec<u8>);

    impl Serialize for Summary {
        fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            (self.0.len(), &self.0, &self.1).serialize(serializer)
        }
    }

    run_of(|count| Summary((0..count).collect(), (0..count).collect()), &[2, 50], output).unwrap();
}

/// No copy of this could prove anything, since its hasher is fixed.
#[test]
fn derived_code_needs_no_proof_whatever_its_attributes() {
    type Set = HashSet<u8, Fixed>;

    #[derive(Clone, Serialize, Deserialize)]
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

    #[derive(Clone, Serialize, Deserialize)]
    struct Inner {
        name: String,
        set: Set,
    }

    #[derive(Clone, Serialize, Deserialize)]
    enum External {
        Span { from: u8, to: u8 },
    }

    #[derive(Clone, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Internal {
        Boxed(Box<Inner>),
        Fields {
            #[serde(flatten)]
            inner: Inner,
        },
    }

    #[derive(Clone, Serialize, Deserialize)]
    #[serde(tag = "kind", content = "content")]
    enum Adjacent {
        Pair(u8, Set),
        Fields { number: u8, set: Set },
    }

    #[derive(Clone, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Untagged {
        Pair(u8, Box<Inner>),
    }

    #[derive(Clone, Serialize, Deserialize)]
    #[serde(transparent)]
    struct Rows(Vec<BTreeMap<String, Inner>>);

    fn plainly<S: Serializer>(set: &Set, serializer: S) -> Result<S::Ok, S::Error> {
        set.serialize(serializer)
    }

    assert_runs_everywhere(|count| {
        let set = || Set::from_iter(0..count);
        let inner = || Inner { name: "quay".to_owned(), set: set() };
        SelfDescribing(All {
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
        })
    });
}

#[test]
fn a_large_element_is_sampled_only_a_few_times_within_a_step() -> Outcome {
    thread_local!(static READINGS: Cell<usize> = const { Cell::new(0) });

    #[derive(Clone, Default, Serialize, Deserialize)]
    struct Image {
        pixels: [[[[u64; 8]; 8]; 8]; 8],
        #[serde(skip, default = "count")]
        _counted: (),
    }

    fn count() {
        READINGS.set(READINGS.get() + 1);
    }

    let push = |_, (): &mut (), cx: &mut StateContext<u8>| {
        cx.list(ListState::new("images")).push(&Image::default());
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

#[derive(Clone, Serialize, Deserialize)]
struct Flat<M> {
    id: u8,
    #[serde(flatten)]
    rest: M,
}

fn flat<M: FromIterator<(String, u8)>>(count: u8) -> SelfDescribing<Flat<M>> {
    SelfDescribing(Flat { id: 7, rest: (0..count).map(|number| (number.to_string(), number)).collect() })
}

#[test]
fn a_flattened_hash_map_fails_the_job_before_it_is_sent_and_not_at_a_takeover() {
    let hashed = flat::<HashMap<String, u8>>;
    assert!(run_of(hashed, &[0, 1], output).is_ok());
    assert_fails(run_of(hashed, &[5], output), ORDERS);
    assert_fails(run_of(hashed, &[50], |_, it| it.key_by(|_| 0).map("drop", |_, _| 0).sink("out", Json)), ORDERS);
    assert_runs_everywhere(flat::<BTreeMap<String, u8>>);
}

#[test]
fn a_record_whose_flattened_map_has_no_order_does_not_excuse_another_of_its_size() {
    #[derive(Clone, Serialize, Deserialize)]
    struct Sparse {
        #[serde(flatten)]
        fields: Option<Fields>,
        #[serde(flatten)]
        rest: HashMap<String, u8>,
    }

    #[derive(Clone, Default, Serialize, Deserialize)]
    struct Fields {
        north: u8,
        east: u8,
        south: u8,
        west: u8,
    }

    let sparse = |count| Sparse { fields: (count < 2).then(Fields::default), rest: flat(count).0.rest };
    assert!(run_of(sparse, &[0, 1], output).is_ok());
    assert_fails(run_of(sparse, &[4], output), ORDERS);
    assert_fails(run_of(sparse, &[5], output), ORDERS);
}

thread_local!(static TABLES: Cell<usize> = const { Cell::new(0) });

/// Gives one order to every table that is read but the `NTH`, as a random hasher may by bad luck.
#[derive(Clone)]
struct Unlucky<const NTH: usize> {
    sum: u64,
    is_reversed: bool,
}

impl<const NTH: usize> Default for Unlucky<NTH> {
    fn default() -> Self {
        TABLES.set(TABLES.get() + 1);
        Unlucky { sum: 0, is_reversed: TABLES.get() == NTH }
    }
}

impl<const NTH: usize> BuildHasher for Unlucky<NTH> {
    type Hasher = Self;

    fn build_hasher(&self) -> Self {
        self.clone()
    }
}

impl<const NTH: usize> Hasher for Unlucky<NTH> {
    fn write(&mut self, bytes: &[u8]) {
        self.sum += bytes.iter().copied().map(u64::from).sum::<u64>();
    }

    fn finish(&self) -> u64 {
        if self.is_reversed { !self.sum } else { self.sum }
    }
}

/// Outputs `records` records that are large enough to get the fewest copies, and counts the tables that are read.
fn run_of_large<T: Data>(make: fn() -> T, records: u8) -> Result<TestRun, tarn::Error> {
    let job = Job::new("test");
    output(&job, job.source::<u8>("read", "in", Json).map("make", move |_, _| (make(), "x".repeat(40_000))));
    let mut run = TestRun::new(job, 1)?;
    TABLES.set(0);
    send(&mut run, "in", 0..records);
    run.step()?;
    Ok(run)
}

fn unlucky_set<const NTH: usize>() -> Large<'t', Unlucky<NTH>> {
    let mut ids = HashSet::with_hasher(Unlucky { sum: 0, is_reversed: true });
    ids.extend(0..4);
    Large { ids }
}

fn unlucky_map<const NTH: usize>() -> Flat<HashMap<String, u8, Unlucky<NTH>>> {
    let mut rest = HashMap::with_hasher(Unlucky { sum: 0, is_reversed: true });
    rest.extend((0..2).map(|number: u8| (number.to_string(), number)));
    Flat { id: 7, rest }
}

#[test]
fn a_large_record_is_copied_until_its_set_has_had_another_order() {
    assert_fails(run_of_large(unlucky_set::<30>, 1), BESIDE);
}

#[test]
fn the_few_copies_of_one_large_record_do_not_excuse_the_next() {
    assert_fails(run_of_large(unlucky_map::<30>, 4), ORDERS);
}

#[test]
fn copies_that_show_nothing_come_to_an_end() {
    run_of_large(unlucky_set::<0>, 20).unwrap();
    assert!(TABLES.get() < 40, "{}", TABLES.get());
    run_of_large(unlucky_map::<0>, 20).unwrap();
    assert!(TABLES.get() < 40, "{}", TABLES.get());
}
