//! New code never gives old bytes a new meaning: it is refused while the old code can still go on.

use crate::*;
use serde::Deserialize;
use std::collections::{BTreeMap, BinaryHeap, HashSet};
use std::time::Duration;
use tarn::collections::ListState;
use tarn::format::Json;
use tarn::{Data, Job, SelfDescribing, Stream, Timed, Watermarks, Windows};

const SECOND: Duration = Duration::from_secs(1);

macro_rules! data {
    ($($item:item)*) => {$(#[derive(Clone, Default, PartialEq, Serialize, Deserialize)] $item)*};
}

data! {
    struct Total { count: u64, cents: u64 }
    struct Renamed { count: u64, cents: Cents }
    struct Cents(u64);
    struct Aliased { count: u64, #[serde(alias = "cents")] amount: u64 }
    struct Swapped { cents: u64, count: u64 }
    struct Signed { count: u64, cents: i64 }
    struct Longer { count: u64, cents: u64, note: String }

    enum Tree<T> { #[default] Leaf, Fork(Box<Tree<T>>, Box<Tree<T>>), Rare { extras: BTreeMap<Card, Vec<T>> } }
    enum Two { #[default] Sale, Refund(u32) }
    enum Appended { #[default] Sale, Refund(u32), Void }
    enum Inserted { #[default] Sale, Void, Refund(u32) }

    #[serde(try_from = "String")]
    #[derive(Eq, PartialOrd, Ord)]
    struct Card(String);
    struct Checked<T> { card: Card, #[serde(alias = "more")] rest: T }

    struct Event<T> { second: u64, rest: T }
}

impl TryFrom<String> for Card {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Card, Self::Error> {
        if text.len() < 64 { Err("a card is longer") } else { Ok(Card(text)) }
    }
}

impl<T> Timed for Event<T> {
    fn event_time_us(&self) -> u64 {
        self.second * 1_000_000
    }
}

fn versioned<U: Data, K: 'static>(version: u32, stages: impl FnOnce(&Job, Stream<u64>) -> Stream<U, K>) -> Job {
    let job = Job::new("test");
    job.version(version);
    stages(&job, job.source("read", "in", Json)).sink("out", Json);
    job
}

pub fn keeping<S: Data + Default>(version: u32) -> Job {
    versioned(version, |_, numbers| numbers.key_by(|it| *it).map_with_state("keep", |it, _: &mut S, _| it))
}

/// Why `new` may not follow `old` after a stop, and why it may not replay its work.
pub fn refusals(old: Job, new: Job) -> [Option<String>; 2] {
    let (old, new) = (old.build().unwrap().plan(2), new.build().unwrap());
    [new.heirs(&old).err(), new.plan(2).check_replay_of(&old).err()]
}

#[track_caller]
fn assert_mentions(refusal: &Option<String>, phrases: &[&str]) {
    assert!(phrases.iter().all(|phrase| refusal.as_ref().is_some_and(|it| it.contains(phrase))), "{refusal:?}");
}

#[track_caller]
fn assert_refused(old: Job, new: Job, phrases: &[&str]) {
    refusals(old, new).iter().for_each(|refusal| assert_mentions(refusal, phrases));
}

#[track_caller]
fn assert_misfit<Old: Data + Default, New: Data + Default>(how: &str) {
    assert_refused(keeping::<Old>(0), keeping::<New>(1), &["stage \"keep\"", "the state", how]);
}

#[track_caller]
fn assert_fit<Old: Data + Default, New: Data + Default>() {
    assert_eq!(refusals(keeping::<Old>(0), keeping::<New>(1)), [None, None]);
}

#[test]
fn a_state_of_another_shape_is_refused_however_deep_the_change_lies() {
    assert_misfit::<Total, Swapped>("it was a struct {count, cents}, and is a struct {cents, count}");
    assert_misfit::<Total, Signed>("`cents` was u64, and is i64");
    assert_misfit::<Total, Longer>("note");
    assert_misfit::<Two, Inserted>("Void");
    assert_misfit::<Appended, Two>("Void");
    assert_misfit::<Tree<Total>, Tree<Signed>>("`Rare.extras.value.element.cents`");
    assert_misfit::<Checked<Checked<f64>>, Checked<Checked<u64>>>("was f64, and is u64");
    assert_misfit::<([u8; 4], u32), ([u8; 4], f32)>("`1` was u32");
    assert_misfit::<Vec<u8>, SelfDescribing<Total>>("self-describing");
    let [refusal, _] = refusals(keeping::<Total>(0), keeping::<Swapped>(0));
    assert_mentions(&refusal, &["job.version(1)", "job.migrate(\"keep\", 1, ...)", "job.discard(\"keep\", 1)"]);
}

#[test]
fn changes_that_leave_the_bytes_their_meaning_are_allowed() {
    assert_fit::<Total, Renamed>();
    assert_fit::<Total, Aliased>();
    assert_fit::<Tree<Two>, Tree<Appended>>();
    assert_fit::<Checked<Total>, Checked<Renamed>>();
    assert_fit::<BTreeMap<u8, Vec<u8>>, std::collections::HashMap<u8, bytes::Bytes>>();
    assert_eq!(refusals(keeping::<()>(0), keeping::<Total>(1))[0], None);
}

#[test]
fn any_type_is_compared_behind_a_code_of_a_usual_form() {
    data! {
        #[serde(try_from = "String")]
        struct Digits<const COUNT: usize>(String);
        struct Sale<T>(Digits<16>, Digits<3>, T);
    }

    impl<const COUNT: usize> TryFrom<String> for Digits<COUNT> {
        type Error = &'static str;

        fn try_from(text: String) -> Result<Self, Self::Error> {
            let is_code = text.len() == COUNT && text.bytes().all(|it| it.is_ascii_digit());
            if is_code { Ok(Digits(text)) } else { Err("it is no such code") }
        }
    }

    assert_misfit::<Option<(Digits<16>, u64)>, Option<(Digits<16>, f64)>>("`1` was u64, and is f64");
    assert_misfit::<Sale<Total>, Sale<Signed>>("`2.cents` was u64, and is i64");
}

#[test]
fn standard_types_are_compared_even_behind_an_element_that_accepts_no_sample() {
    type Nested<T> = (Card, Total, Vec<(String, BTreeMap<u8, Option<Box<[T; 2]>>>)>);
    assert_misfit::<Option<(Card, u64)>, Option<(Card, f64)>>("`1` was u64, and is f64");
    assert_misfit::<(String, u64), (Card, f64)>("`1` was u64, and is f64");
    assert_misfit::<Nested<u32>, Nested<i32>>("`2.element.1.value.0` was u32, and is i32");
    assert_fit::<(Card, usize, Vec<()>), (String, u64, std::collections::VecDeque<()>)>();
    type Plain = (String, Total, Vec<(String, BTreeMap<u8, Option<(u32, u32)>>)>);
    assert_eq!(refusals(keeping::<Nested<u32>>(0), confirming(keeping::<Plain>(1), 1)), [None, None]);
    assert_eq!(refusals(keeping::<(Card, u64)>(0), confirming(keeping::<(Card, Cents)>(1), 1)), [None, None]);
    assert_refused(keeping::<Nested<u32>>(0), confirming(keeping::<Nested<i32>>(1), 1), &["was u32, and is i32"]);
}

data! {
    struct Price<T>(T);
    struct Purchase<T>(Card, T);
    enum Payment<T> { #[default] Cash, ByCard(Card, T) }
}

fn card() -> Card {
    Card("4".repeat(64))
}

fn confirming(job: Job, version: u32) -> Job {
    job.confirm_layouts(version);
    job
}

#[test]
fn a_changed_type_of_the_jobs_own_behind_a_validated_one_in_a_tuple_is_refused() {
    let remedy = "job.version(1) and job.confirm_layouts(1)";
    assert_misfit::<Option<(Card, Price<u64>)>, Option<(Card, Price<f64>)>>(remedy);
    assert_misfit::<Purchase<u64>, Purchase<f64>>("`1` cannot be compared");
    assert_misfit::<Payment<u64>, Payment<f64>>("`ByCard.1` cannot be compared");
    assert_misfit::<(String, u64), Purchase<f64>>(remedy);
    assert_misfit::<Purchase<u64>, (String, f64)>(remedy);
    assert_refused(keeping::<Purchase<u64>>(0), keeping::<Purchase<f64>>(0), &[remedy]);
    for stage in ["window", "sessions", "sort", "rolling", "join", "reorder", "table", "list", "rules"] {
        assert_refused(holding::<Payment<u64>>(stage), holding::<Payment<f64>>(stage), &[remedy]);
        assert_eq!(refusals(holding::<Payment<u64>>(stage), holding::<Payment<u64>>(stage)), [None, None]);
    }
    let [after_stop, in_replay] = refusals(sending::<Payment<u64>>(), sending::<Payment<f64>>());
    assert_eq!(after_stop, None);
    assert_mentions(&in_replay, &["sent to stage \"take\"", remedy]);
}

#[test]
fn a_hidden_part_is_trusted_only_in_the_binary_that_stored_it() -> Outcome {
    let program = keeping::<Payment<u64>>(0).build()?;
    let (plan, binary) = (serde_json::to_string(&program.plan(2))?, tarn_plan::shape::this_binary());
    assert!(program.heirs(&serde_json::from_str(&plan)?).is_ok());
    let of_another = serde_json::from_str(&plan.replace(&binary.to_string(), "1"))?;
    assert_mentions(&program.heirs(&of_another).err(), &["confirm_layouts(1)"]);
    assert_mentions(&program.plan(2).check_replay_of(&of_another).err(), &["confirm_layouts(1)"]);
    assert!(of_another.shape("keep", "the state").is_some_and(|shape| shape.check_origin().is_err()));
    Ok(())
}

#[test]
fn a_confirmation_covers_one_version_and_only_as_it_takes_over() {
    let new = |version, confirmed| confirming(keeping::<Purchase<Cents>>(version), confirmed);
    assert_eq!(refusals(keeping::<Purchase<u64>>(0), new(1, 1)), [None, None]);
    assert_refused(keeping::<Purchase<u64>>(1), new(1, 1), &["confirm_layouts(2)"]);
    assert_refused(keeping::<Purchase<u64>>(0), new(2, 1), &["confirm_layouts(2)"]);
    assert!(new(1, 2).build().is_err());
}

#[test]
fn a_migration_answers_for_no_hidden_part() {
    let second = || migrating::<Purchase<Cents>, u8>(keeping::<u8>(1), 1);
    assert_mentions(&refusals(keeping::<Purchase<u64>>(0), second())[0], &["confirm_layouts(1)"]);
    assert_eq!(refusals(keeping::<Purchase<u64>>(0), confirming(second(), 1))[0], None);
    assert!(migrating::<u8, Payment<u64>>(keeping::<Payment<u64>>(1), 1).build().is_ok());
    assert!(migrating::<u8, Payment<f64>>(keeping::<Payment<u64>>(1), 1).build().is_err());
}

#[test]
fn with_a_sample_nothing_is_hidden() {
    fn sampled<S: Data + Default>(version: u32) -> Job {
        let job = Job::new("test");
        job.version(version);
        job.sample(&card());
        let numbers = job.source::<u64>("read", "in", Json).key_by(|it| *it);
        numbers.map_with_state("keep", |it, _: &mut S, _| it).sink("out", Json);
        job
    }
    assert_refused(sampled::<Payment<u64>>(0), sampled::<Payment<f64>>(1), &["`ByCard.1` was u64, and is f64"]);
    assert_refused(sampled::<Purchase<Total>>(0), sampled::<Purchase<Signed>>(1), &["`1.cents` was u64, and is i64"]);
    assert_refused(sampled::<(Checked<u8>, Total)>(0), sampled::<(Checked<u8>, Signed)>(1), &["was u64, and is i64"]);
    assert_eq!(refusals(sampled::<Purchase<Total>>(0), sampled::<Purchase<Renamed>>(1)), [None, None]);
    assert_refused(keeping::<Purchase<u64>>(0), sampled::<Purchase<u64>>(1), &["confirm_layouts(1)"]);
    assert_eq!(refusals(keeping::<Purchase<u64>>(0), confirming(sampled::<Purchase<u64>>(1), 1)), [None, None]);

    let (late, invalid) = (keeping::<u8>(0), Job::new("test"));
    late.sample(&card());
    invalid.sample(&Card::default());
    invalid.source::<u8>("read", "in", Json).sink("out", Json);
    assert_mentions(&late.build().err().map(|error| error.to_string()), &["give it first"]);
    assert_mentions(&invalid.build().err().map(|error| error.to_string()), &["give a valid one"]);
}

#[test]
fn a_recursive_enum_has_no_hidden_part() {
    data! {
        enum Pair<T> { #[default] Empty, Both(Box<Pair<T>>, Box<Pair<T>>, T) }
        enum Rule<T> {
            And(Box<Rule<T>>, Box<Rule<T>>),
            Or(Box<Rule<T>>, Box<Rule<T>>),
            If(Box<Rule<T>>, Box<Rule<T>>, Box<Rule<T>>, T),
            #[default]
            Always,
        }
    }

    assert_fit::<Pair<Total>, Pair<Renamed>>();
    assert_fit::<Rule<Total>, Rule<Renamed>>();
    assert_misfit::<Pair<Total>, Pair<Signed>>("`Both.2.cents` was u64, and is i64");
    assert_misfit::<Rule<Total>, Rule<Signed>>("`If.3.cents` was u64, and is i64");
}

#[test]
fn a_field_that_swallows_errors_does_not_cover_up_a_hidden_part() {
    data! {
        #[serde(bound = "T: Data")]
        struct Lenient<T> { #[serde(deserialize_with = "or_none")] sale: Option<T> }
    }

    fn or_none<'de, D: serde::Deserializer<'de>, T: Data>(from: D) -> Result<Option<T>, D::Error> {
        Ok(Option::deserialize(from).unwrap_or(None))
    }

    assert_misfit::<Lenient<Purchase<u64>>, Lenient<Purchase<f64>>>("`sale.1` cannot be compared");
}

#[test]
fn a_sample_serves_a_type_that_borrows_its_text() -> Outcome {
    #[derive(Clone, Default, Serialize, Deserialize)]
    struct Code(#[serde(deserialize_with = "borrowed")] String);

    fn borrowed<'de, D: serde::Deserializer<'de>>(from: D) -> Result<String, D::Error> {
        Card::try_from(<&str>::deserialize(from)?.to_owned()).map(|it| it.0).map_err(serde::de::Error::custom)
    }

    let job = Job::new("test");
    job.sample(&Code(card().0));
    let numbers = job.source::<u64>("read", "in", Json).key_by(|it| *it);
    numbers.map_with_state("keep", |it, _: &mut (Code, Total), _| it).sink("out", Json);
    assert!(job.build()?.plan(2).shape("keep", "the state").is_some_and(|shape| !shape.is_opaque()));
    Ok(())
}

#[test]
fn a_collection_with_a_hidden_part_is_opened_as_another_type_only_if_that_is_confirmed() -> Outcome {
    fn listing<T: Data + Default>(version: u32) -> Job {
        versioned(version, |_, numbers| {
            numbers.key_by(|it| *it).process("keep", |_, (): &mut (), cx| {
                let purchases = ListState::<Purchase<T>>::new("purchases");
                cx.list(purchases).push(&Purchase(card(), T::default()));
                Some(cx.list(purchases).iter().count())
            })
        })
    }
    let count_after = |old, new, parallelism| -> Result<Vec<usize>, tarn::Error> {
        let mut run = TestRun::new(old, 2)?;
        send(&mut run, "in", [7]);
        let mut run = run.restart_as(new, parallelism)?;
        run.crash()?;
        send(&mut run, "in", [7]);
        run.step().map(|()| take(&mut run, "out"))
    };
    for parallelism in [2, 3] {
        let failure = |old, new| count_after(old, new, parallelism).err().map(|error| error.to_string());
        assert_mentions(&failure(listing::<u64>(0), listing::<f64>(0)), &["list \"purchases\"", "confirm_layouts(1)"]);
        assert_mentions(&failure(listing::<u64>(1), confirming(listing::<f64>(1), 1)), &["confirm_layouts(2)"]);
        assert_eq!(count_after(listing::<u64>(0), listing::<u64>(0), parallelism)?, [1, 2]);
        assert_eq!(count_after(listing::<u64>(0), confirming(listing::<Cents>(1), 1), parallelism)?, [1, 2]);
    }
    Ok(())
}

#[test]
fn a_key_of_another_shape_is_refused() {
    data! { struct Name(String); }
    fn keyed<K: Data + Default>() -> Job {
        versioned(0, |_, numbers| numbers.key_by(|_| K::default()).map_with_state("keep", |it, _: &mut u8, _| it))
    }
    assert_refused(keyed::<u32>(), keyed::<u64>(), &["stage \"keep\"", "the key", "was u32, and is u64"]);
    assert_refused(keyed::<String>(), keyed::<Name>(), &["the key"]);
}

/// A job whose one stage of this name holds on to a `T`.
fn holding<T: Data + Default>(stage: &str) -> Job {
    let job = Job::new("test");
    let read = |name| job.timed_source::<Event<u8>>(name, name, Json, Watermarks::lagging(SECOND)).key_by(|_| 0);
    let change = |it: Event<u8>, _: &mut tarn::Context<_>| Event { second: it.second, rest: T::default() };
    let events = read("read").map("change", change);
    let table = || job.source::<(i32, Option<T>)>("read-table", "table", Json);
    match stage {
        "window" => events.window(stage, Windows::tumbling(SECOND), |_: &mut T, _| ()).0.sink("out", Json),
        "sessions" => events.session_window(stage, SECOND, |_: &mut T, _| (), |_, _| ()).0.sink("out", Json),
        "sort" => events.sort_by_time(stage, |_| ()).0.sink("out", Json),
        "rolling" => events.rolling(stage, [SECOND], |_| 1).0.sink("out", Json),
        "join" => events.interval_join(stage, read("others"), SECOND, SECOND).0.sink("out", Json),
        "reorder" => events.reorder(stage, 0, |it| it.second).sink("out", Json),
        "table" => events.join_table(stage, table(), |_, _| 0).sink("out", Json),
        "list" => {
            let stream = events.process(stage, |_, (): &mut (), _| Some(0));
            stream.queryable(ListState::<T>::new("notes")).sink("out", Json)
        }
        _ => {
            let rules = table().broadcast(stage);
            events.process_with_broadcast("check", rules, |_, (): &mut (), _, _| Some(0)).sink("out", Json)
        }
    }
    job
}

#[test]
fn so_is_another_shape_of_whatever_any_other_stage_holds() {
    for stage in ["window", "sessions", "sort", "rolling", "join", "reorder", "table", "list", "rules"] {
        assert_refused(holding::<Total>(stage), holding::<Swapped>(stage), &[&format!("stage \"{stage}\""), "cents"]);
        assert_eq!(refusals(holding::<Total>(stage), holding::<Renamed>(stage)), [None, None]);
    }
}

fn sending<T: Data + Default>() -> Job {
    versioned(0, |_, numbers| numbers.map("make", |_, _| T::default()).key_by(|_| 0).map("take", |_, _| 0))
}

#[test]
fn records_between_tasks_may_change_only_after_a_stop() {
    let [after_stop, in_replay] = refusals(sending::<Total>(), sending::<Swapped>());
    assert_eq!(after_stop, None);
    assert_mentions(&in_replay, &["sent to stage \"take\"", "{cents, count}"]);
}

fn migrating<Old: Data, New: Data + Default>(job: Job, since: u32) -> Job {
    job.migrate("keep", since, |_: Old| New::default());
    job
}

#[test]
fn each_migration_must_take_what_was_stored_and_give_what_is_kept() {
    let second = || migrating::<Total, Longer>(keeping::<Longer>(1), 1);
    assert_eq!(refusals(keeping::<Total>(0), second())[0], None);
    assert_mentions(&refusals(keeping::<Swapped>(0), second())[0], &["must take the type that was stored"]);
    assert_refused(second(), migrating::<Swapped, Longer>(keeping::<Longer>(2), 1), &["from before version 1"]);
    let mistake = |job: Job| job.build().err().map(|error| error.to_string());
    assert_mentions(&mistake(migrating::<u8, Total>(keeping::<Swapped>(1), 1)), &["than the stage keeps"]);
    let chain = migrating::<Swapped, u8>(migrating::<u8, Total>(keeping::<u8>(2), 1), 2);
    assert_mentions(&mistake(chain), &["than that of version 2 takes"]);
}

#[test]
fn a_change_whose_version_has_run_without_it_is_refused() {
    for version in [1, 2] {
        assert_refused(keeping::<u64>(1), migrating::<u64, u64>(keeping::<u64>(version), 1), &["migrate", "\"keep\""]);
        let discarding = keeping::<u64>(version);
        discarding.discard("keep", 1);
        assert_refused(keeping::<u64>(1), discarding, &["discard", "\"keep\""]);
    }
}

#[test]
fn a_migration_that_a_rewrite_has_finished_may_be_put_back() {
    let rewritten = |version| {
        let job = keeping::<u64>(version);
        job.rewrite_state(1);
        job
    };
    assert_eq!(refusals(rewritten(2), migrating::<u64, u64>(rewritten(3), 1)), [None, None]);
    assert_refused(rewritten(1), migrating::<u64, u64>(rewritten(3), 1), &["migrate", "\"keep\""]);
}

#[test]
fn an_upgrade_may_not_pass_over_a_version_that_rewrites_state() {
    let rewriting = |version, rewrites: &[u32]| {
        let job = keeping::<u64>(version);
        rewrites.iter().for_each(|since| job.rewrite_state(*since));
        job
    };
    assert_mentions(&refusals(keeping::<u64>(0), rewriting(2, &[1]))[0], &["run version 1 first"]);
    assert_mentions(&refusals(keeping::<u64>(0), rewriting(2, &[1, 2]))[0], &["run version 1 first"]);
    assert_eq!(refusals(keeping::<u64>(0), rewriting(2, &[2]))[0], None);
    assert_eq!(refusals(rewriting(1, &[1]), rewriting(3, &[1]))[0], None);
}

#[test]
fn a_table_starts_empty_only_if_its_source_starts_again() {
    for stage in ["table", "rules"] {
        let discarding = |stages: &[&str]| {
            let job = holding::<u8>(stage);
            job.version(1);
            stages.iter().for_each(|stage| job.discard(stage, 1));
            refusals(holding::<u8>(stage), job)[0].take()
        };
        assert_mentions(&discarding(&[stage]), &["would start empty", "job.discard(\"read-table\", 1)"]);
        assert_eq!(discarding(&[stage, "read-table"]), None);
    }
}

#[test]
fn another_gap_between_sessions_is_refused() {
    let sessions = |gap| {
        let job = Job::new("test");
        let events = job.timed_source::<Event<u8>>("read", "in", Json, Watermarks::lagging(SECOND)).key_by(|_| 0);
        events.session_window("visits", gap, |(): &mut (), _| (), |_, _| ()).0.sink("out", Json);
        job
    };
    assert_mentions(&refusals(sessions(SECOND), sessions(2 * SECOND))[0], &["\"visits\"", "gap of 1000000 us"]);
}

#[test]
fn a_collection_cannot_be_opened_as_a_type_that_would_misread_it() -> Outcome {
    fn listing<T: Data + Default>(name: &'static str) -> Job {
        let job = versioned(0, |_, numbers| {
            numbers.key_by(|it| *it).process("keep", move |_, (): &mut (), cx| {
                cx.list(ListState::new(name)).push(&T::default());
                Some(cx.list(ListState::<T>::new(name)).iter().count())
            })
        });
        job.dead_letters("failed");
        job
    }
    let count_after = |job, parallelism| -> Result<Vec<usize>, tarn::Error> {
        let mut run = TestRun::with_faults(listing::<Total>("totals"), 2, 0)?;
        send(&mut run, "in", [7]);
        let mut run = run.restart_as(job, parallelism)?;
        send(&mut run, "in", [7]);
        run.step().map(|()| take(&mut run, "out"))
    };
    for parallelism in [2, 3] {
        let failure = count_after(listing::<Swapped>("totals"), parallelism).err().map(|error| error.to_string());
        assert_mentions(&failure, &["stage \"keep\"", "list \"totals\"", "another name"]);
        assert_eq!(count_after(listing::<Renamed>("totals"), parallelism)?, [1, 2]);
        assert_eq!(count_after(listing::<Swapped>("others"), parallelism)?, [1, 1]);
    }
    Ok(())
}

/// Every number has a row for the first stage, and only the last for the second.
fn crowded<S: Data + Default>(version: u32, fill: fn(&mut S)) -> Job {
    versioned(version, move |_, numbers| {
        let crowd = |number, count: &mut u8, _: &mut tarn::StateContext<u64>| {
            *count += 1;
            (number == 9_999).then_some(number)
        };
        numbers.key_by(|it| *it).process("crowd", crowd).map_with_state("keep", move |_, state, _| fill(state))
    })
}

fn upgrade_of_crowd(old: Job, new: Job) -> Option<String> {
    let mut run = TestRun::new(old, 1).unwrap();
    send(&mut run, "in", 0..10_000);
    run.restart_as(new, 1).err().map(|error| error.to_string())
}

#[test]
fn what_shapes_cannot_tell_is_tried_on_the_rows_of_a_stage_however_few_they_are() {
    let old = || crowded::<SelfDescribing<Total>>(0, |total| total.count += 1);
    assert_mentions(&upgrade_of_crowd(old(), crowded::<SelfDescribing<Longer>>(1, |_| ())), &["\"keep\"", "migrate"]);
    assert_eq!(upgrade_of_crowd(old(), crowded::<SelfDescribing<Swapped>>(1, |_| ())), None);

    let broken = crowded::<u8>(1, |_| ());
    broken.migrate("keep", 1, |_: u8| -> u8 { panic!("it is broken") });
    assert_mentions(&upgrade_of_crowd(crowded::<u8>(0, |count| *count += 1), broken), &["it is broken"]);
}

#[test]
fn so_it_is_on_records_that_wait() -> Outcome {
    for stage in ["sort", "rolling", "join", "reorder"] {
        for parallelism in [1, 2] {
            let upgrade = |new| {
                let mut run = TestRun::new(holding::<SelfDescribing<Total>>(stage), 1).unwrap();
                send(&mut run, "read", (1..40).map(|second| Event { second, rest: 0 }));
                run.restart_as(new, parallelism).err().map(|error| error.to_string())
            };
            assert_mentions(&upgrade(holding::<SelfDescribing<Longer>>(stage)), &[stage, "Job::discard"]);
            assert_eq!(upgrade(holding::<SelfDescribing<Swapped>>(stage)), None);
        }
    }
    Ok(())
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Credit<const START: u64>(u64);

impl<const START: u64> Default for Credit<START> {
    fn default() -> Self {
        Credit(START)
    }
}

#[test]
fn another_default_needs_a_migration_since_keys_that_have_the_old_one_are_not_stored() -> Outcome {
    for parallelism in [2, 3] {
        let upgrade = |new: Job| {
            let mut run = TestRun::new(keeping::<Credit<100>>(0), 2).unwrap();
            send(&mut run, "in", [7]);
            run.restart_as(new, parallelism).err().map(|error| error.to_string())
        };
        assert_mentions(&upgrade(keeping::<Credit<0>>(1)), &["\"keep\"", "default", "job.migrate(\"keep\", 1"]);
        assert_eq!(upgrade(keeping::<Credit<100>>(1)), None);
        assert_eq!(upgrade(migrating::<Credit<100>, Credit<0>>(keeping::<Credit<0>>(1), 1)), None);
    }
    TestRun::new(keeping::<()>(0), 2)?.restart_as(keeping::<Credit<100>>(1), 2).map(drop)
}

#[test]
fn so_it_does_in_a_self_describing_state_which_may_still_gain_fields() {
    data! {
        struct Account<C> { credit: C }
        struct Noted<C> { #[serde(default)] note: String, credit: C }
    }
    let upgrade = |new: Job| {
        let mut run = TestRun::new(keeping::<SelfDescribing<Account<Credit<100>>>>(0), 2).unwrap();
        send(&mut run, "in", [7]);
        run.restart_as(new, 2).err().map(|error| error.to_string())
    };
    assert_mentions(&upgrade(keeping::<SelfDescribing<Account<Credit<0>>>>(1)), &["\"keep\"", "default"]);
    assert_mentions(&upgrade(keeping::<SelfDescribing<Noted<Credit<0>>>>(1)), &["\"keep\"", "default"]);
    assert_eq!(upgrade(keeping::<SelfDescribing<Noted<Credit<100>>>>(1)), None);
    type Changed = SelfDescribing<Account<Credit<0>>>;
    assert_eq!(upgrade(migrating::<Changed, Changed>(keeping::<Changed>(1), 1)), None);
}

#[test]
fn an_open_window_keeps_the_default_that_it_started_with() -> Outcome {
    fn windowed<const START: u64>(version: u32) -> Job {
        let job = Job::new("test");
        job.version(version);
        let events = job.timed_source::<Event<u8>>("read", "in", Json, Watermarks::lagging(SECOND)).key_by(|_| 0);
        let windows = events.clone().window("window", Windows::tumbling(SECOND), |_: &mut Credit<START>, _| ()).0;
        let sessions = events.session_window("sessions", SECOND, |_: &mut Credit<START>, _| (), |_, _| ()).0;
        windows.map("of-window", |it, _| it.value).sink("windows", Json);
        sessions.map("of-session", |it, _| it.value).sink("sessions", Json);
        job
    }
    let mut run = TestRun::new(windowed::<100>(0), 1)?;
    send(&mut run, "in", [Event { second: 1, rest: 0 }]);
    let mut run = run.restart_as(windowed::<0>(1), 1)?;
    send(&mut run, "in", [10, 20].map(|second| Event { second, rest: 0 }));
    run.step_until(|run| run.written("windows") == 2 && run.written("sessions") == 2)?;
    assert_eq!([take::<u64>(&mut run, "windows"), take(&mut run, "sessions")], [[100, 0]; 2]);
    Ok(())
}

#[test]
fn the_same_default_in_another_type_with_the_same_bytes_needs_no_migration() -> Outcome {
    data! {
        #[serde(transparent)]
        struct Name(String);
    }
    let run = TestRun::new(keeping::<(Vec<u8>, String)>(0), 2)?;
    run.restart_as(keeping::<(bytes::Bytes, Name)>(1), 2).map(drop)
}

/// Why a stage that keeps a `New` may not follow one that kept an `Old`.
fn refusal_of_default<Old: Data + Default, New: Data + Default>() -> Option<String> {
    let run = TestRun::new(keeping::<Old>(0), 1).unwrap();
    run.restart_as(keeping::<New>(1), 1).err().map(|error| error.to_string())
}

#[test]
fn a_default_with_the_same_characters_in_another_order_is_another() {
    #[derive(Clone, Serialize, Deserialize)]
    #[serde(transparent)]
    struct Dates<const MONTH: u8, const DAY: u8, const COUNT: usize>(String);

    impl<const MONTH: u8, const DAY: u8, const COUNT: usize> Default for Dates<MONTH, DAY, COUNT> {
        fn default() -> Self {
            Dates(format!("2030-{MONTH:02}-{DAY:02}").repeat(COUNT))
        }
    }

    assert_mentions(&refusal_of_default::<Dates<1, 2, 1>, Dates<2, 1, 1>>(), &["\"keep\"", "default"]);
    assert_mentions(&refusal_of_default::<Dates<1, 2, 500>, Dates<2, 1, 500>>(), &["\"keep\"", "default"]);
    assert_eq!(refusal_of_default::<(Dates<1, 2, 500>, Vec<u8>), (Dates<1, 2, 500>, bytes::Bytes)>(), None);
}

#[test]
fn one_that_lists_a_hash_set_needs_a_migration_until_it_sorts_the_list() -> Outcome {
    #[derive(Clone, Deserialize)]
    struct Tags<const COUNT: u64, const IS_SORTED: bool>(HashSet<u64>);

    impl<const COUNT: u64, const IS_SORTED: bool> Serialize for Tags<COUNT, IS_SORTED> {
        fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            let mut tags = Vec::from_iter(&self.0);
            tags.sort_by_key(|tag| IS_SORTED.then_some(**tag));
            serializer.serialize_newtype_struct("Tags", &tags)
        }
    }

    impl<const COUNT: u64, const IS_SORTED: bool> Default for Tags<COUNT, IS_SORTED> {
        fn default() -> Self {
            Tags((0..COUNT).collect())
        }
    }

    let remedies = ["\"keep\"", "cannot tell", "sort what it writes", "job.migrate"];
    assert_mentions(&refusal_of_default::<Tags<2, false>, Tags<2, false>>(), &remedies);
    assert_mentions(&refusal_of_default::<Tags<50, false>, Tags<51, false>>(), &remedies);
    assert_mentions(&refusal_of_default::<Tags<50, false>, Tags<51, true>>(), &["\"keep\"", "has changed"]);
    assert_eq!(refusal_of_default::<Tags<1, false>, Tags<1, false>>(), None);
    assert_eq!(refusal_of_default::<Tags<2, false>, Tags<2, true>>(), None);
    assert_eq!(refusal_of_default::<Tags<600, false>, Tags<600, true>>(), None);
    assert_eq!(refusal_of_default::<Tags<600, true>, Tags<600, true>>(), None);

    let migrating = keeping::<Tags<50, false>>(1);
    migrating.migrate("keep", 1, |tags: Tags<50, false>| tags);
    let same_version = TestRun::new(keeping::<Tags<50, false>>(0), 1)?.restart_as(keeping::<Tags<50, false>>(0), 2)?;
    same_version.restart_as(migrating, 1).map(drop)
}

#[test]
fn a_reordered_default_is_refused_beside_a_set_that_is_listed_in_any_order() {
    /// The date is in the set, or else beside it.
    #[derive(Clone, Deserialize)]
    struct Offer<const IS_SWAPPED: bool, const IS_IN_SET: bool, const COUNT: u64>(String, HashSet<String>);

    impl<const IS_SWAPPED: bool, const IS_IN_SET: bool, const COUNT: u64> Serialize
        for Offer<IS_SWAPPED, IS_IN_SET, COUNT>
    {
        fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            (&self.0, Vec::from_iter(&self.1)).serialize(serializer)
        }
    }

    impl<const IS_SWAPPED: bool, const IS_IN_SET: bool, const COUNT: u64> Default for Offer<IS_SWAPPED, IS_IN_SET, COUNT> {
        fn default() -> Self {
            let date = if IS_SWAPPED { "2030-02-01" } else { "2030-01-02" }.to_owned();
            let (beside, within) = if IS_IN_SET { (String::new(), date) } else { (date, String::new()) };
            Offer(beside, (0..COUNT).map(|number| number.to_string()).chain([within]).collect())
        }
    }

    fn check<const IS_IN_SET: bool, const COUNT: u64>() {
        let refusal = refusal_of_default::<Offer<false, IS_IN_SET, COUNT>, Offer<true, IS_IN_SET, COUNT>>();
        assert_mentions(&refusal, &["\"keep\"", "default"]);
    }
    check::<false, 1>();
    check::<false, 50>();
    check::<true, 50>();
    check::<true, 600>();
    let huge = refusal_of_default::<Offer<false, false, 6000>, Offer<true, false, 6000>>();
    assert_mentions(&huge, &["\"keep\"", "default"]);
}

/// Two letters that are far apart, in a set that is listed in any order or else beside it.
#[derive(Clone, Deserialize)]
struct Padded<const IS_SWAPPED: bool, const IS_IN_SET: bool>(String, HashSet<String>);

impl<const IS_SWAPPED: bool, const IS_IN_SET: bool> Serialize for Padded<IS_SWAPPED, IS_IN_SET> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (&self.0, Vec::from_iter(&self.1)).serialize(serializer)
    }
}

impl<const IS_SWAPPED: bool, const IS_IN_SET: bool> Default for Padded<IS_SWAPPED, IS_IN_SET> {
    fn default() -> Self {
        let text = if IS_SWAPPED { ["", "b", "a", ""] } else { ["", "a", "b", ""] }.join(&"-".repeat(1000));
        let (beside, within) = if IS_IN_SET { (String::new(), text) } else { (text, String::new()) };
        Padded(beside, (0..200).map(|number| number.to_string()).chain([within]).collect())
    }
}

#[test]
fn so_it_is_however_far_apart_the_changes_are() {
    assert_mentions(&refusal_of_default::<Padded<false, true>, Padded<true, true>>(), &["\"keep\"", "default"]);
    assert_mentions(&refusal_of_default::<Padded<false, false>, Padded<true, false>>(), &["\"keep\"", "default"]);
}

#[test]
fn an_equal_heap_is_the_same_default_however_it_was_filled() {
    #[derive(Clone, Serialize, Deserialize)]
    struct Best<const IS_HASHED: bool, const COUNT: u64>(BinaryHeap<u64>);

    impl<const IS_HASHED: bool, const COUNT: u64> Default for Best<IS_HASHED, COUNT> {
        fn default() -> Self {
            let scores = 0..COUNT;
            Best(if IS_HASHED { HashSet::<u64>::from_iter(scores).into_iter().collect() } else { scores.collect() })
        }
    }

    assert_eq!(refusal_of_default::<Best<true, 50>, Best<false, 50>>(), None);
    assert_eq!(refusal_of_default::<Best<false, 600>, Best<true, 600>>(), None);
    assert_mentions(&refusal_of_default::<Best<true, 50>, Best<true, 51>>(), &["\"keep\"", "default"]);
}
