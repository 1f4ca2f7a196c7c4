//! What becomes of the records that wait in a stage when a new version discards that, or moves the stages around it.

use serde::{Deserialize, Serialize};
use std::time::Duration;
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{CallId, Change, Data, Job, Lookup, Service, Stream, Timed, Watermarks};

type Outcome = Result<(), tarn::Error>;

const DAY_US: u64 = 86_400_000_000;

/// A card, a time and an amount.
#[derive(Clone, Serialize, Deserialize)]
struct Payment(u8, u64, u8);

impl Timed for Payment {
    fn event_time_us(&self) -> u64 {
        self.1
    }
}

fn send<T: Serialize>(run: &mut TestRun, stream: &str, records: impl IntoIterator<Item = T>) {
    records.into_iter().for_each(|record| run.send(stream, None, &serde_json::to_vec(&record).unwrap()));
}

fn job(version: u32, discarded: &[&str]) -> Job {
    let job = Job::new("cards");
    job.version(version);
    job.made_up_times();
    discarded.iter().for_each(|stage| job.discard(stage, version));
    job
}

fn read<T: Data + Timed + serde::de::DeserializeOwned>(job: &Job, stream: &str) -> Stream<T> {
    job.timed_source(stream, stream, Json, Watermarks::lagging(Duration::from_micros(10)))
}

/// Gives each payment's amount with its limit, of type `V`.
fn limited<V: Data>(job: Job, key_of: fn(&Payment) -> u8) -> Job {
    let (limits, payments) = (read::<Change<u8, V>>(&job, "limits"), read(&job, "payments").key_by(key_of));
    let (joined, late) = payments.join_as_of("limit", limits, Duration::ZERO, |it, limit| (it.2, limit.cloned()));
    joined.sink("out", Json);
    late.sink("out", Json);
    job
}

fn change(key: u8, time_us: u64, value: Option<u8>) -> Change<u8, u8> {
    Change { key, time_us, value }
}

#[test]
fn a_join_that_is_discarded_keeps_its_records_until_its_table_has_been_read_again() -> Outcome {
    for parallelism in 1..=5 {
        let mut run = TestRun::with_faults(limited::<u8>(job(0, &[]), |it| it.0), 1, parallelism.into())?;
        let now_us = 9 * DAY_US;
        // The first join forgets the deletion, and then takes no change from before it. The last row is not read again.
        let history = [change(7, 1, Some(1)), change(7, DAY_US, None), change(1, DAY_US, Some(50))];
        send(&mut run, "limits", history.iter().chain([&change(2, now_us, Some(60))]));
        send(&mut run, "payments", [Payment(1, now_us - 20, 0), Payment(1, now_us, 1), Payment(2, now_us, 2)]);
        run.step()?;
        run.step()?;
        assert_eq!(run.take_text("out"), ["[0,50]"]);

        let mut run = run.restart_as(limited::<u64>(job(1, &["limit", "limits"]), |it| it.0), parallelism)?;
        for change in history {
            send(&mut run, "limits", [change]);
            run.step()?;
        }
        assert_eq!(run.written("out"), 0);
        run.end_input();
        run.step()?;
        let mut out = run.take_text("out");
        out.sort();
        assert_eq!(out, ["[1,50]", "[2,null]"]);
    }
    Ok(())
}

#[test]
fn a_record_that_would_have_another_key_is_not_joined_by_its_old_one() -> Outcome {
    let mut run = TestRun::new(limited::<u8>(job(0, &[]), |it| it.0), 1)?;
    send(&mut run, "payments", [Payment(1, 5, 2)]);
    let refusal = run.restart_as(limited::<u8>(job(1, &["limit", "limits"]), |it| it.2), 1).err().expect("it fails");
    assert!(refusal.to_string().contains("would now have another key. A discard leaves"), "{refusal}");
    Ok(())
}

#[test]
fn rolling_aggregates_that_are_discarded_keep_their_records() -> Outcome {
    let rolling = |job: Job, range_us, factor: i64| {
        let keyed = read::<Payment>(&job, "payments").key_by(|it| it.0);
        let (sums, _) = keyed.rolling("spent", [Duration::from_micros(range_us)], move |it| factor * i64::from(it.2));
        sums.map("sum", |it, _| it.aggregates[0].sum).sink("out", Json);
        job
    };
    let mut run = TestRun::with_faults(rolling(job(0, &[]), 100, 1), 1, 0)?;
    send(&mut run, "payments", [Payment(1, 1, 7), Payment(1, 20, 1), Payment(1, 20, 2), Payment(1, 21, 3)]);
    let mut run = run.restart_as(rolling(job(1, &["spent"]), 200, 10), 2)?;
    run.end_input();
    run.step()?;
    run.step()?;
    assert_eq!(run.take_text("out"), ["7", "30", "30", "60"]);
    assert_eq!(run.rows_but_timers()?, 0);
    Ok(())
}

#[test]
fn the_advice_to_discard_a_sort_says_what_that_costs() -> Outcome {
    let (first, second) = (job(0, &[]), job(1, &[]));
    read::<Payment>(&first, "payments").key_by(|it| it.0).sort_by_time("sort", |_| ()).0.sink("out", Json);
    read::<Payment>(&second, "payments").sink("out", Json);
    let refusal = TestRun::new(first, 1)?.restart_as(second, 1).err().expect("it is refused");
    assert!(refusal.to_string().contains("which gives up the records that wait there"), "{refusal}");
    Ok(())
}

/// Joins each payment with one table as many times as there are `names`.
fn joined(names: &[&str], is_as_of: bool) -> Job {
    let job = job(0, &[]);
    let (limits, mut payments) =
        (read::<Change<u8, u8>>(&job, "limits"), read::<Payment>(&job, "payments").key_by(|it| it.0));
    for name in names {
        payments = match is_as_of {
            true => payments.join_as_of(name, limits.clone(), Duration::ZERO, |it, _| it).0,
            false => payments.join_table(name, limits.clone().convert(|it| (it.key, it.value)), |it, _| it),
        }
        .key_by(|it| it.2);
    }
    payments.sink("out", Json);
    job
}

#[test]
fn a_second_join_of_a_table_that_has_been_read_is_refused() -> Outcome {
    for is_as_of in [true, false] {
        let both = joined(&["payer", "payee"], is_as_of).build()?;
        let refusal = both.heirs(&joined(&["payer"], is_as_of).build()?.plan(1)).expect_err("it is refused");
        assert!(refusal.contains("\"payee\" would start empty, and never get what source \"limits\""), "{refusal}");

        // This is what stored format 28 has noted of the same job.
        let mut former = both.plan(1);
        former.terms.has_whole_changelogs = false;
        former.terms.changelogs.insert("payee".into(), Vec::new());
        assert!(both.heirs(&former)?.contains("payee"));
    }
    Ok(())
}

#[test]
fn a_join_as_of_keeps_the_order_of_a_keys_records_of_one_time() -> Outcome {
    let mut run = TestRun::with_faults(limited::<u8>(job(0, &[]), |it| it.0), 1, 0)?;
    send(&mut run, "payments", [3, 1].map(|amount| Payment(1, 5, amount)));
    let mut run = run.restart_as(limited::<u8>(job(0, &[]), |it| it.0), 2)?;
    send(&mut run, "payments", [Payment(1, 5, 2)]);
    run.end_input();
    run.step()?;
    assert_eq!(run.take_text("out"), ["[3,null]", "[1,null]", "[2,null]"]);
    Ok(())
}

struct Echo;

impl Service for Echo {
    type Request = u8;
    type Answer = u8;

    async fn call(&self, request: &u8, _: CallId) -> Result<u8, tarn::Error> {
        Ok(*request)
    }

    fn only_reads(&self, _: &u8) -> bool {
        true
    }
}

/// Has a lookup, a count and an output in the order of `steps`.
fn asking(steps: &str) -> Job {
    let job = job(0, &[]);
    let keyed = job.source::<u8>("read", "in", Json).key_by(|it| *it);
    let last = steps.split(' ').fold(keyed, |stream, step| match step {
        "ask" => stream.lookup(step, Lookup::new(Echo), |it| Some(*it), |it, _| it),
        "count" => stream.map_with_state(step, |it, _: &mut u8, _| it),
        "log" => {
            stream.clone().sink(step, Json);
            stream
        }
        _ => stream.map(step, |it, _| it),
    });
    last.sink("out", Json);
    job
}

#[test]
fn nothing_that_counts_may_cross_a_lookup_in_which_records_wait() -> Outcome {
    for (before, now, is_refused, is_refused_in_format_28) in [
        ("count ask", "ask count", true, true),
        ("ask count", "count ask", true, true),
        ("log ask", "ask log", true, false),
        ("count log ask", "log count ask", false, false),
        ("map ask count", "ask map count log", false, false),
    ] {
        let (mut former, program) = (asking(before).build()?.plan(1), asking(now).build()?);
        program.heirs(&former)?;
        former.state.insert("ask".into(), "records that wait for answers".into());
        for is_refused in [is_refused, is_refused_in_format_28] {
            let refusal = program.heirs(&former).err();
            assert_eq!(refusal.is_some_and(|it| it.contains("other side")), is_refused, "from {before} to {now}");
            former.terms.after_lookups.clear();
        }
    }
    Ok(())
}

/// Has a sort, a count and an output in the order of `steps`.
fn sorting(steps: &str, discards: &[&str]) -> Job {
    let job = job(1, &[]);
    if !discards.is_empty() {
        job.version(2);
        discards.iter().for_each(|name| job.discard(name, 2));
    }
    let payments = job.timed_source::<Payment>("read", "in", Json, Watermarks::lagging(Duration::ZERO));
    let last = steps.split(' ').fold(payments.key_by(|it| it.0), |stream, step| match step {
        "sort" => stream.sort_by_time(step, |_| ()).0,
        "count" => stream.map_with_state(step, |it, _: &mut u8, _| it),
        "log" => {
            stream.clone().key_by(|it| it.0).sink(step, Json);
            stream
        }
        _ => stream.map(step, |it, _| it),
    });
    last.sink("out", Json);
    job
}

#[test]
fn nothing_that_counts_may_cross_a_sort_without_consent() -> Outcome {
    for (before, now, discards, harm) in [
        ("sort log", "log sort", &[][..], Some("miss")),
        ("log sort", "sort log", &[], Some("get twice")),
        ("count sort", "sort count", &[], Some("get twice")),
        ("sort log", "log sort", &["sort>log"], None),
        ("count sort", "sort count", &["count"], None),
        ("count sort", "sort count", &["sort"], None),
        ("log sort", "log sort log", &[], None),
        ("log map log sort", "log map sort log", &[], Some("get twice")),
        ("log sort log", "sort log map log", &[], Some("get twice")),
        ("map sort count", "sort map count log", &[], None),
    ] {
        let refusal = sorting(now, discards).build()?.heirs(&sorting(before, &[]).build()?.plan(1)).err();
        let told =
            refusal.as_deref().map(|it| it.split(" would ").nth(1).and_then(|it| it.split(" the records").next()));
        assert_eq!(told, harm.map(Some), "from {before} to {now}: {refusal:?}");
    }
    Ok(())
}

/// Joins payments with a table once for each of `joins`. The table's changes pass a stage with state if there is one `between`.
fn refilling(between: Option<&str>, joins: &[&str], discards: &[&str]) -> Job {
    let (job, watermarks) = (job(1, &[]), Watermarks::lagging(Duration::ZERO));
    if !discards.is_empty() {
        job.version(2);
        discards.iter().for_each(|name| job.discard(name, 2));
    }
    let mut limits = job.timed_source::<Payment>("limits", "limits", Json, watermarks).key_by(|it| it.0);
    if let Some(stage) = between {
        limits = limits.map_with_state(stage, |it, _: &mut u8, _| it);
    }
    let changes = limits.map("change", |it, _| Change { key: it.0, value: Some(it.2), time_us: it.1 });
    let payments = job.timed_source::<Payment>("read", "in", Json, watermarks).key_by(|it| it.0);
    for join in joins {
        let joined = payments.clone().join_as_of(join, changes.clone(), Duration::ZERO, |_, limit| limit.copied());
        joined.0.sink(join, Json);
    }
    job
}

#[test]
fn a_source_is_read_again_for_a_table_only_if_nothing_on_its_way_remembers_it() -> Outcome {
    for (between, joins, discards, also) in [
        (Some("newest"), &["first"][..], &["first", "limits"][..], Some("newest")),
        (Some("newest"), &["first"], &["first", "limits", "newest"], None),
        (None, &["first", "second"], &["limits"], Some("first")),
        (None, &["first", "second"], &["limits", "first"], None),
        (None, &["first"], &["limits"], None),
    ] {
        let former = refilling(between, &["first"], &[]).build()?.plan(1);
        let refusal = refilling(between, joins, discards).build()?.heirs(&former).err();
        let told = refusal.as_deref().map(|it| it.split("job.discard(\"").nth(1).and_then(|it| it.split('"').next()));
        assert_eq!(told, also.map(Some), "{joins:?} without {discards:?}: {refusal:?}");
    }
    Ok(())
}

#[test]
fn a_stage_between_two_joins_of_a_table_keeps_its_state_when_that_is_read_again() -> Outcome {
    let joining = |version: u32| {
        let job = job(version, &[]);
        (version > 0).then(|| job.discard("limits", 1));
        let limits = job.source::<(u8, Option<u8>)>("limits", "limits", Json);
        let payments = job.source::<u8>("read", "in", Json).key_by(|it| *it);
        let joined = payments.join_table("payer", limits.clone(), |it, _| it);
        let counted = joined.map_with_state("count", |it, _: &mut u8, _| it);
        if version > 0 { counted.join_table("payee", limits, |it, _| it) } else { counted }.sink("out", Json);
        job.build()
    };
    assert!(joining(1)?.heirs(&joining(0)?.plan(1))?.contains("count"));
    Ok(())
}
