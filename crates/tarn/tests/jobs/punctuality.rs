//! Punctual records are never late, no stage waits for a source that does not feed it, and a batch means what its records
//! mean one by one. `tests/random_graphs.rs` checks the same of random jobs.

use crate::sorted::{Payment, at, us};
use crate::{Outcome, send, take};
use std::collections::{BTreeSet, HashMap};
use std::hash::{BuildHasherDefault, DefaultHasher};
use std::time::Duration;
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{DeadLetter, Either, Job, Stream, Timer, Watermarks, Windows};
use tarn_connectors::partition_of;

fn timed(job: &Job, stream: &str) -> Stream<Payment> {
    job.timed_source(stream, stream, Json, Watermarks::lagging(Duration::ZERO))
}

fn count_in_tens(payments: Stream<Payment, u8>) {
    let (counts, late) = payments.window("count", Windows::tumbling(us(10)), |count: &mut u32, _| *count += 1);
    counts.map("value", |it, _| it.value).sink("out", Json);
    late.sink("late", Json);
}

fn wait(run: &mut TestRun, seconds: u32) -> Outcome {
    (0..seconds).try_for_each(|_| {
        run.advance(Duration::from_secs(1));
        run.step()
    })
}

#[test]
fn reorder_holds_the_watermark_while_a_record_waits_but_not_for_good() -> Outcome {
    let job = || {
        let job = Job::new("test");
        count_in_tens(timed(&job, "in").parallelism(1).key_by(|it| it.card).reorder("turn", 0, |it| it.cents as u64));
        job
    };
    let numbered = |cents, time_us| Payment { cents, ..at(time_us) };
    let mut run = TestRun::with_faults(job(), 2, 0)?;
    send(&mut run, "in", [numbered(1, 5), numbered(2, 15)]);
    wait(&mut run, 20)?;
    let mut run = run.restart_as(job(), 3)?;
    send(&mut run, "in", [numbered(0, 25)]);
    run.step()?;
    assert_eq!(take::<u32>(&mut run, "out"), [1, 1], "the hold ends with the wait");

    send(&mut run, "in", [numbered(9, 35)]);
    wait(&mut run, 30)?;
    assert_eq!(run.written("out"), 0);
    wait(&mut run, 10)?;
    assert_eq!((take::<u32>(&mut run, "out"), run.written("late")), (vec![1], 0));
    Ok(())
}

#[test]
fn a_short_branch_that_wakes_does_not_pass_the_results_of_a_long_one() -> Outcome {
    let (job, watermarks) = (Job::new("test"), Watermarks::lagging(Duration::ZERO).idle_after(Duration::from_secs(1)));
    let short = job.timed_source::<Payment>("read", "in", Json, watermarks);
    let long = (0..3).fold(short.clone().key_by(|it| it.card), |long, hop| {
        long.map(&format!("hop-{hop}"), |it, _| it).key_by(|it| it.card)
    });
    let (sorted, _) = long.sort_by_time("sort", |_| ());
    count_in_tens(sorted.key_by(|it| it.card).union(short.key_by(|it| it.card)));
    let mut run = TestRun::new(job, 1)?;
    for time_us in (5..100).step_by(10) {
        send(&mut run, "in", [at(time_us)]);
        (0..20).try_for_each(|_| run.step_unevenly())?;
        wait(&mut run, 2)?;
    }
    assert_eq!((take::<u32>(&mut run, "out"), run.written("late")), (vec![2; 9], 0));
    Ok(())
}

#[test]
fn a_record_leaves_reorder_the_same_however_many_cuts_it_has_waited_through() -> Outcome {
    type Fixed = HashMap<u32, u8, BuildHasherDefault<DefaultHasher>>;
    let lists = |cut_count| {
        let job = Job::new("test");
        job.source("read", "in", Json)
            .map("fill", |it: (u32, u64), _| (it, Fixed::from_iter((0..28).map(|entry| (it.0 * 28 + entry, 0)))))
            .key_by(|((key, _), _)| *key)
            .reorder("turn", 0, |((_, number), _)| *number)
            .map("list", |(_, map), _| Vec::from_iter(map.into_keys()))
            .sink("out", Json);
        let mut run = TestRun::new(job, 1)?;
        for number in [3, 2, 1, 0] {
            send(&mut run, "in", (0..20).map(|key| (key, number)));
            run.step()?;
            (0..cut_count).try_for_each(|_| run.cut().map(drop))?;
        }
        Ok::<_, tarn::Error>(run.take_text("out"))
    };
    assert_eq!(lists(0)?, lists(1)?);
    Ok(())
}

#[test]
fn reorder_passes_over_a_gap_of_any_size_if_as_many_records_were_taken_out() -> Outcome {
    const GAP: u64 = (1 << 20) + 1000;
    for (reject_count, expected) in [(999, 0), (1000, 1)] {
        let job = Job::new("test");
        let (numbers, _) = job.source_with_rejects::<u64>("read", "in", Json);
        numbers.key_by(|_| ()).reorder("turn", 0, |it| *it).sink("out", Json);
        let mut run = TestRun::with_faults(job, 2, 0)?;
        send(&mut run, "in", (0..reject_count).map(|_| "broken"));
        send(&mut run, "in", [GAP]);
        wait(&mut run, 10)?;
        assert_eq!(run.written("out"), expected);
    }
    Ok(())
}

#[test]
fn a_window_does_not_wait_for_the_stream_that_its_own_was_joined_with() -> Outcome {
    let job = Job::new("test");
    let [orders, refunds] = ["in", "refunds"].map(|stream| timed(&job, stream).key_by(|it| it.card));
    orders.clone().interval_join("join", refunds, us(0), us(60)).0.sink("pairs", Json);
    count_in_tens(orders);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", [at(1), at(10)]);
    run.step()?;
    assert_eq!(take::<u32>(&mut run, "out"), [1]);
    Ok(())
}

/// Counts a stream that is also joined with a timed table, which stays empty.
fn counts_beside_a_timed_table(is_sorted: bool) -> Result<Vec<u32>, tarn::Error> {
    let job = Job::new("test");
    let mut orders = timed(&job, "in").key_by(|it| it.card);
    if is_sorted {
        orders = orders.sort_by_time("sort", |_| ()).0;
    }
    let limits = timed(&job, "limits").map("entry", |it, _| (it.card, Some(it.cents)));
    orders.clone().join_table("join", limits, |_, limit| limit.copied()).sink("joined", Json);
    count_in_tens(orders);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", [at(1), at(10)]);
    run.step()?;
    Ok(take(&mut run, "out"))
}

#[test]
fn a_window_does_not_wait_for_a_timed_table_that_is_joined_beside_it() -> Outcome {
    assert_eq!(counts_beside_a_timed_table(false)?, [1]);
    Ok(())
}

mod known_issues {
    #[test]
    #[should_panic(expected = "the sort waits for the table")]
    fn a_sort_does_not_wait_for_a_timed_table_that_is_joined_after_it() {
        assert_eq!(super::counts_beside_a_timed_table(true).unwrap(), [1], "the sort waits for the table");
    }
}

#[test]
fn two_branches_may_insert_into_one_table_but_not_upsert() {
    let refusal = |table: fn(&str) -> tarn::Table| {
        let job = Job::new("test");
        let payments = timed(&job, "in").key_by(|it| it.card);
        payments.clone().filter("some", |it, _| it.cents > 0).sink_to_table(table("cards"));
        payments.sink_to_table(table("cards"));
        job.build().err().map_or(String::new(), |error| error.to_string())
    };
    assert_eq!(refusal(tarn::Table::insert), "");
    assert!(refusal(tarn::Table::upsert).contains("cannot keep their order in table cards"));
}

#[test]
fn a_stream_that_was_loaded_first_closes_its_own_windows_by_its_slowest_partition() -> Outcome {
    let job = || {
        let job = Job::new("test");
        let orders = timed(&job, "in").parallelism(2).load_first().key_by(|it| it.card);
        count_in_tens(orders.clone());
        let both = orders.union(timed(&job, "live").key_by(|it| it.card));
        both.window("both", Windows::tumbling(us(100)), |count: &mut u32, _| *count += 1).0.sink("both", Json);
        job
    };
    let send_to = |run: &mut TestRun, partition, time_us| {
        let key = (0..u8::MAX).find(|key| partition_of(&[*key], 2) == partition).unwrap();
        run.send("in", Some(&[key]), &serde_json::to_vec(&at(time_us)).unwrap());
    };
    let mut run = TestRun::with_faults(job(), 2, 0)?;
    [0, 1].into_iter().for_each(|partition| send_to(&mut run, partition, 1));
    run.step()?;
    send_to(&mut run, 0, 45);
    let mut run = run.restart_as(job(), 1)?;
    run.step()?;
    assert_eq!(run.written("out"), 0);
    [5, 25].into_iter().for_each(|time_us| send_to(&mut run, 1, time_us));
    run.step()?;
    assert_eq!((take::<u32>(&mut run, "out"), run.written("late")), (vec![3], 0));

    send(&mut run, "live", [at(100)]);
    run.step()?;
    assert_eq!(run.written("both"), 1, "where the streams meet, it is still not waited for");

    [0, 1].into_iter().for_each(|partition| send_to(&mut run, partition, 900));
    let mut run = run.restart_as(job(), 2)?.restart_as(job(), 1)?;
    run.step()?;
    assert_eq!(run.written("both"), 1, "no restart takes the live source to where the history has gone on to");
    Ok(())
}

#[test]
fn overdue_clock_timers_fire_in_order_with_those_that_they_set() -> Outcome {
    let job = Job::new("test");
    job.source("read", "in", Json)
        .key_by(|_: &u8| ())
        .process_with_timers(
            "meter",
            |_, _: &mut u32, cx| {
                [1000, 10_500].into_iter().for_each(|millis| cx.set_timer(Duration::from_millis(millis)));
                None
            },
            |ticks, cx| match cx.timer() {
                Some(Timer::ProcessingTime(due_us)) if due_us.is_multiple_of(1_000_000) => {
                    *ticks += 1;
                    cx.set_timer_at_us(due_us + 1_000_000);
                    None
                }
                _ => Some(*ticks),
            },
        )
        .sink("out", Json);
    let mut run = TestRun::with_faults(job, 1, 0)?;
    send(&mut run, "in", [0]);
    run.step()?;
    run.advance(Duration::from_secs(20));
    run.step()?;
    assert_eq!(take::<u32>(&mut run, "out"), [10]);
    Ok(())
}

#[test]
fn clock_timers_that_set_others_for_their_own_instants_all_fire_in_one_step() -> Outcome {
    let job = Job::new("test");
    let set = |_, _: &mut bool, cx: &mut tarn::TimerContext<u64>| {
        cx.set_timer_at_us(cx.key());
        None
    };
    let again = move |has_fired: &mut bool, cx: &mut tarn::TimerContext<u64>| {
        if std::mem::replace(has_fired, true) { Some(()) } else { set(0, has_fired, cx) }
    };
    job.source("read", "in", Json).key_by(|it: &u64| *it).process_with_timers("twice", set, again).sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", 1..=100);
    (0..2).try_for_each(|_| run.step())?;
    assert_eq!(run.written("out"), 100);
    Ok(())
}

#[test]
fn a_timer_that_keeps_setting_itself_in_the_past_starves_no_other() -> Outcome {
    let job = Job::new("test");
    let set = |_, (): &mut (), cx: &mut tarn::TimerContext<u64>| {
        cx.set_timer_at_us(cx.key());
        None
    };
    let fire =
        move |(): &mut (), cx: &mut tarn::TimerContext<u64>| if cx.key() < 9 { set(0, &mut (), cx) } else { Some(()) };
    job.source("read", "in", Json).key_by(|it: &u64| *it).process_with_timers("spin", set, fire).sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", 1..=9);
    (0..2).try_for_each(|_| run.step())?;
    assert_eq!(run.written("out"), 1);
    Ok(())
}

#[test]
fn the_copies_of_broadcast_state_agree_however_its_changes_race() -> Outcome {
    let job = Job::new("test");
    let [rules, overrides] = ["rules", "overrides"].map(|it| job.source::<(u8, Option<String>)>(it, it, Json));
    job.source::<u8>("read", "in", Json)
        .key_by(|it| *it)
        .process_with_broadcast("show", rules.union(overrides).broadcast("all"), |_, (): &mut (), all, _| {
            Some(all.clone())
        })
        .sink("out", Json);
    let mut run = TestRun::new(job, 3)?;
    run.step()?;
    for key in 0..50 {
        ["rules", "overrides"].into_iter().for_each(|stream| send(&mut run, stream, [(key, stream)]));
        run.step_unevenly()?;
    }
    run.step()?;
    send(&mut run, "in", 0..20);
    run.step()?;
    assert_eq!(BTreeSet::from_iter(run.take_text("out")).len(), 1);
    Ok(())
}

#[test]
fn two_sinks_of_one_stream_are_refused_where_a_union_would_be() {
    let refusal = |is_keyed_anew: bool| {
        let job = Job::new("test");
        let numbers = job.source::<u8>("read", "in", Json).key_by(|_| ());
        let (small, large) = numbers.split("size", |it, _| if it < 9 { Either::Left(it) } else { Either::Right(it) });
        small.union(job.source("more", "more", Json).key_by(|_| ())).sink("out", Json);
        if is_keyed_anew { large.key_by(|_| ()) } else { large }.sink("out", Json);
        job.build().err().map_or(String::new(), |error| error.to_string())
    };
    assert_eq!(refusal(true), "");
    assert!(refusal(false).contains(r#"cannot keep their order in stream "out""#));
}

#[test]
fn a_window_whose_merge_fails_is_a_dead_letter_and_every_other_is_right() -> Outcome {
    for length in [6, 70] {
        let job = Job::new("test");
        job.dead_letters("failed");
        let merge = |all: &mut Vec<u64>, later: Vec<u64>| {
            all.extend(later);
            assert!(!(all.contains(&101) && all.contains(&104)));
        };
        let windows = Windows::sliding(us(length), us(1));
        let (lists, _) = timed(&job, "in").key_by(|_| ()).window_with_merge(
            "list",
            windows,
            |all: &mut Vec<u64>, it| all.push(it.at),
            merge,
        );
        lists.map("show", |it, _| (it.end_us, it.value)).sink("out", Json);
        let mut run = TestRun::with_faults(job, 1, 0)?;
        for time_us in (100..110).chain([1000]) {
            send(&mut run, "in", [at(time_us)]);
            run.step()?;
        }
        let all =
            (101..110 + length).map(|end_us| (end_us, Vec::from_iter((end_us - length).max(100)..end_us.min(110))));
        let (failed, sound): (Vec<_>, Vec<_>) = all.partition(|(_, all)| all.contains(&101) && all.contains(&104));
        assert_eq!(take::<(u64, Vec<u64>)>(&mut run, "out"), sound);
        let open =
            |letter: DeadLetter| serde_json::from_value::<tarn::Window<(), Vec<Vec<u64>>>>(letter.record).unwrap();
        let letters = take(&mut run, "failed").into_iter().map(open);
        assert_eq!(Vec::from_iter(letters.map(|it| (it.end_us, it.value.concat()))), failed);
    }
    Ok(())
}
