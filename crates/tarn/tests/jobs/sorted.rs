//! Event-time timers, sorts and rolling aggregates against batch computations, under injected faults and restarts.

use crate::{Outcome, send, take};
use proptest::prelude::*;
use serde::{Deserialize, Serialize};
use std::time::Duration;
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{DeadLetter, Job, Rolling, Stream, Timed, Timer, Totals, Watermarks, Windows};
use tarn_connectors::partition_of;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Payment {
    pub at: u64,
    pub cents: i64,
    pub card: u8,
    pub shop: u8,
}

impl Timed for Payment {
    fn event_time_us(&self) -> u64 {
        self.at
    }
}

pub const fn us(count: u64) -> Duration {
    Duration::from_micros(count)
}

const LAG: u64 = 12;
const RANGES: [u64; 3] = [0, 9, 40];

pub fn at(at: u64) -> Payment {
    Payment { at, cents: 1, card: 0, shop: 0 }
}

fn read(job: &Job, partitions: u32) -> Stream<Payment> {
    job.timed_source("read", "in", Json, Watermarks::lagging(us(LAG))).parallelism(partitions)
}

fn send_to(run: &mut TestRun, (partition, partitions): (u32, u32), payments: impl IntoIterator<Item = Payment>) {
    let key = (0..u8::MAX).find(|key| partition_of(&[*key], partitions) == partition).unwrap();
    payments.into_iter().for_each(|payment| run.send("in", Some(&[key]), &serde_json::to_vec(&payment).unwrap()));
}

/// Batches that drift forwards, with many ties, and are out of order by up to `disorder`.
fn batches(disorder: u64) -> impl Strategy<Value = Vec<Vec<Payment>>> {
    let payment = (0..disorder, -300..300i64, 0..3u8, 0..2u8);
    prop::collection::vec(prop::collection::vec(payment, 0..7), 0..14).prop_map(|batches| {
        let drift = |(batch, index): (Vec<_>, u64)| {
            batch.into_iter().map(|(at, cents, card, shop)| Payment { at: index * 5 + at, cents, card, shop }).collect()
        };
        batches.into_iter().zip(0..).map(drift).collect()
    })
}

/// Sends `batches` to one partition, with a restart halfway. Gives the run, and the payments on time and late.
fn feed(job: fn() -> Job, seed: u64, batches: &[Vec<Payment>]) -> Result<(TestRun, [Vec<Payment>; 2]), tarn::Error> {
    let (mut run, mut fates, mut watermark) = (TestRun::with_faults(job(), 2, seed)?, [Vec::new(), Vec::new()], 0);
    for (index, batch) in batches.iter().enumerate() {
        if index == batches.len() / 2 {
            run = run.restart_as(job(), 3)?;
        }
        send(&mut run, "in", batch);
        run.step()?;
        batch.iter().for_each(|payment| fates[usize::from(payment.at < watermark)].push(*payment));
        watermark = batch.iter().map(|payment| payment.at.saturating_sub(LAG)).fold(watermark, u64::max);
    }
    run.end_input();
    run.step()?;
    Ok((run, fates))
}

fn check_sort(seed: u64, batches: &[Vec<Payment>]) -> Outcome {
    let job = || {
        let job = Job::new("test");
        let (sorted, late) = read(&job, 1).key_by(|it| it.card).sort_by_time("sort", |it| (it.cents, it.shop));
        sorted.sink("out", Json);
        late.sink("late", Json);
        job
    };
    let (mut run, [mut timely, mut late]) = feed(job, seed, batches)?;
    let (mut out, mut set_aside) = (take::<Payment>(&mut run, "out"), take::<Payment>(&mut run, "late"));
    out.sort_by_key(|payment| payment.card);
    timely.sort_by_key(|payment| (payment.card, *payment));
    set_aside.sort();
    late.sort();
    assert_eq!((out, set_aside, run.rows()?), (timely, late, 0));
    Ok(())
}

fn check_timers(seed: u64, batches: &[Vec<Payment>]) -> Outcome {
    let job = || {
        let job = Job::new("test");
        let echoes = read(&job, 1).key_by(|payment| payment.card).process_with_timers(
            "echo",
            |payment, (): &mut (), cx| {
                if payment.at >= cx.watermark_us() {
                    cx.set_event_timer_at_us(2 * payment.at + 2);
                }
                None
            },
            |(), cx| {
                let Some(Timer::EventTime(due_us)) = cx.timer() else { panic!("no other timer is set") };
                assert!(due_us <= cx.watermark_us());
                // It must fire before the later timers that are due already.
                if due_us % 2 == 0 {
                    cx.set_event_timer_at_us(due_us + 1);
                }
                Some((cx.key(), due_us))
            },
        );
        echoes.sink("out", Json);
        job
    };
    let (mut run, [timely, _]) = feed(job, seed, batches)?;
    let mut expected = Vec::from_iter(timely.iter().flat_map(|it| [2, 3].map(|more| (it.card, 2 * it.at + more))));
    let mut out = take::<(u8, u64)>(&mut run, "out");
    out.sort_by_key(|(card, _)| *card);
    expected.sort();
    assert_eq!((out, run.rows()?), (expected, 0));
    Ok(())
}

pub type Features = Rolling<Rolling<Payment>>;

pub fn roll_twice<K: 'static>(payments: Stream<Payment, K>) {
    let (by_card, late) = payments.key_by(|it| it.card).rolling("by-card", RANGES.map(us), |it| it.cents);
    late.sink("late", Json);
    let (by_shop, late) = by_card.key_by(|it| it.record.shop).rolling("by-shop", RANGES.map(us), |it| it.record.cents);
    late.sink("late", Json);
    by_shop.sink("out", Json);
}

/// What SQL's `RANGE BETWEEN ... PRECEDING AND CURRENT ROW` gives.
#[track_caller]
pub fn assert_rolled(run: &mut TestRun, mut payments: Vec<Payment>) {
    payments.sort();
    let totals = |own: &Payment, key: fn(&Payment) -> u8| {
        let over = |range| {
            let within = payments.iter().filter(|it| key(it) == key(own) && it.at <= own.at && own.at - it.at <= range);
            Totals { count: within.clone().count() as u64, sum: within.map(|it| i128::from(it.cents)).sum() }
        };
        RANGES.map(over).to_vec()
    };
    let expected = payments.iter().map(|own| Rolling {
        record: Rolling { record: *own, aggregates: totals(own, |it| it.card) },
        aggregates: totals(own, |it| it.shop),
    });
    let mut out = take::<Features>(run, "out");
    out.sort_by_key(|features| features.record.record);
    assert_eq!((out, run.written("late")), (expected.collect(), 0));
}

fn check_rolling(seed: u64, partitions: &[Vec<Vec<Payment>>; 2], is_backlog: bool) -> Outcome {
    let job = || {
        let job = Job::new("test");
        roll_twice(read(&job, 2));
        job
    };
    let mut arrivals = Vec::from_iter((0..2).flat_map(|it| (0..).zip(&partitions[it]).map(move |batch| (it, batch))));
    // From a backlog, one partition is read to its end before the other.
    arrivals.sort_by_key(|(partition, (index, _))| if is_backlog { *partition } else { *index });
    let mut run = TestRun::with_faults(job(), 2, seed)?;
    for (place, (partition, (_, batch))) in arrivals.iter().enumerate() {
        if place == arrivals.len() * 3 / 4 {
            run = run.restart_as(job(), 3)?;
        }
        send_to(&mut run, (*partition as u32, 2), batch.iter().copied());
        run.step()?;
    }
    run.end_input();
    run.step()?;
    assert_rolled(&mut run, partitions.concat().concat());
    assert_eq!(run.rows()?, 0);
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn a_sort_gives_each_key_its_records_in_order_and_sets_the_late_aside(seed: u64, batches in batches(30)) {
        check_sort(seed, &batches).unwrap();
    }

    #[test]
    fn event_time_timers_fire_once_in_order_and_never_early(seed: u64, batches in batches(30)) {
        check_timers(seed, &batches).unwrap();
    }

    #[test]
    fn rolling_aggregates_on_two_keys_are_exact_live_and_from_a_backlog(
        seed: u64,
        partitions in [batches(LAG), batches(LAG)],
    ) {
        [false, true].into_iter().try_for_each(|is_backlog| check_rolling(seed, &partitions, is_backlog)).unwrap();
    }
}

#[test]
fn an_event_time_timer_without_a_watermark_stops_the_job() -> Outcome {
    let job = Job::new("test");
    let set = |_: u8, (): &mut (), cx: &mut tarn::TimerContext<u8>| {
        cx.set_event_timer_at_us(1);
        None::<u8>
    };
    job.source("read", "in", Json)
        .key_by(|key: &u8| *key)
        .process_with_timers("set", set, |_, _| None)
        .sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", [1]);
    assert!(run.step().unwrap_err().to_string().contains("timed_source"));
    Ok(())
}

#[test]
fn what_takes_many_steps_to_release_is_not_late_after_it() -> Outcome {
    const COUNT: u64 = 40_000;
    let job = Job::new("test");
    let (sorted, _) = read(&job, 1).key_by(|it| it.at % 7).sort_by_time("sort", |_| ());
    let set = |payment: Payment, (): &mut (), cx: &mut tarn::TimerContext<u64>| {
        [1, 1].into_iter().for_each(|more| cx.set_event_timer_at_us(payment.at + more));
        None
    };
    let echoes = sorted.process_with_timers("echo", set, |(), cx| match cx.timer() {
        Some(Timer::EventTime(due_us)) => Some(at(due_us - 1)),
        _ => None,
    });
    let (counts, late) =
        echoes.key_by(|_| ()).window("count", Windows::tumbling(us(100)), |count: &mut u64, _| *count += 1);
    counts.map("value", |window, _| window.value).sink("out", Json);
    late.sink("late", Json);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", (0..COUNT).map(at));
    run.end_input();
    (0..6).try_for_each(|_| run.step().and_then(|()| run.crash()))?;
    assert_eq!((take::<u64>(&mut run, "out"), run.written("late")), (vec![200; COUNT as usize / 100], 0));
    Ok(())
}

fn rolling_job(partitions: u32) -> Job {
    let job = Job::new("test");
    let payments = read(&job, partitions);
    payments.clone().map("seen", |payment, _| payment.at).sink("seen", Json);
    let (rolled, _) = payments.key_by(|it| it.card).rolling("roll", [us(10_000)], |it| 1 / it.cents);
    rolled.map("count", |it, _| it.aggregates[0].count).sink("out", Json);
    job
}

#[test]
fn a_record_changes_few_rows_however_many_its_range_holds_and_all_go_in_the_end() -> Outcome {
    let mut run = TestRun::new(rolling_job(1), 1)?;
    for thousand in 0..30 {
        send(&mut run, "in", (0..1000).map(|more| at(1000 * thousand + more)));
        run.step()?;
    }
    assert!((10_000..10_100).contains(&run.rows()?));
    send(&mut run, "in", [at(30_000)]);
    run.step()?;
    assert_eq!(take::<u64>(&mut run, "out").last(), Some(&10_001));
    assert!(run.cut()? < 1000);

    // The key never comes again, and its rows go a share in each step.
    send(&mut run, "in", [Payment { card: 1, ..at(50_000) }]);
    run.step()?;
    assert!(run.rows()? > 5000);
    (0..12).try_for_each(|_| run.step().and_then(|()| run.crash()))?;
    assert!(run.rows()? < 10);
    Ok(())
}

#[test]
fn a_record_whose_value_cannot_be_had_is_a_dead_letter_and_counts_nowhere() -> Outcome {
    let job = rolling_job(1);
    job.dead_letters("dead");
    let mut run = TestRun::with_faults(job, 2, 0)?;
    send(&mut run, "in", [Payment { cents: 0, ..at(1) }, at(1), Payment { cents: 0, ..at(2) }, at(3)]);
    run.end_input();
    run.step()?;
    assert_eq!((take::<u64>(&mut run, "out"), take::<DeadLetter>(&mut run, "dead").len()), (vec![1, 2], 2));
    Ok(())
}

const BATCH: u64 = 50_000;

/// Sends five batches to the first of two partitions, of which it may read only three until the other catches up.
fn race(first: Payment) -> Result<TestRun, tarn::Error> {
    let mut run = TestRun::new(rolling_job(2), 1)?;
    send_to(&mut run, (0, 2), [first]);
    for batch in 0..5 {
        send_to(&mut run, (0, 2), (0..BATCH).map(|more| at(100 + batch * BATCH + more)));
        run.step()?;
    }
    assert_eq!(run.written("seen") as u64, 1 + 3 * BATCH);
    Ok(run)
}

#[test]
fn a_partition_that_races_ahead_waits_for_the_other() -> Outcome {
    let mut run = race(at(0))?;
    send_to(&mut run, (1, 2), [at(6 * BATCH)]);
    run.end_input();
    run.step_until(|run| run.written("out") as u64 == 2 + 5 * BATCH)
}

#[test]
fn one_record_from_the_far_future_does_not_stop_its_partition_for_good() -> Outcome {
    let mut run = race(at(u64::MAX))?;
    (0..2).for_each(|partition| send_to(&mut run, (partition, 2), [at(6 * BATCH)]));
    (0..30).try_for_each(|_| run.step())?;
    assert_eq!((run.written("seen") as u64, run.written("out") as u64), (3 + 5 * BATCH, 5 * BATCH));
    Ok(())
}

#[test]
fn a_record_from_the_far_future_makes_no_other_late_and_waits_for_its_own_time() -> Outcome {
    const HOUR: u64 = 3_600_000_000;
    let job = || {
        let job = Job::new("test");
        let (sorted, late) = read(&job, 1).key_by(|it| it.card).sort_by_time("sort", |_| ());
        sorted.map("time", |it, _| it.at).sink("out", Json);
        late.sink("late", Json);
        job
    };
    let mut run = TestRun::with_faults(job(), 2, 0)?;
    let now = run.now_us();
    send(&mut run, "in", [now, now * 1000, now + 2 * HOUR].map(at));
    let mut run = run.restart_as(job(), 3)?;
    send(&mut run, "in", [at(now + 1)]);
    run.step()?;
    run.advance(us(3 * HOUR));
    send(&mut run, "in", [at(now + 3 * HOUR)]);
    run.step()?;
    assert_eq!((take::<u64>(&mut run, "out"), run.written("late")), (vec![now, now + 1, now + 2 * HOUR], 0));
    Ok(())
}

/// A sort, and in the same vertex a count of each thousand microseconds.
fn sort_and_count() -> Job {
    let job = Job::new("test");
    let payments = job.timed_source::<Payment>("read", "in", Json, Watermarks::lagging(us(100_000))).parallelism(1);
    let (sorted, behind) = payments.key_by(|it| it.card).sort_by_time("sort", |_| ());
    let (counts, late) = sorted.union(behind).window("count", Windows::tumbling(us(1000)), |n: &mut u64, _| *n += 1);
    counts.map("value", |window, _| window.value).sink("out", Json);
    late.sink("late", Json);
    job
}

#[test]
fn tasks_that_stop_at_different_watermarks_neither_make_a_record_late_nor_open_a_window_again() -> Outcome {
    let card_of = |task| (0..u8::MAX).find(|card| partition_of(&[*card], 2) == task).unwrap();
    let (slow, quick) = (card_of(0), card_of(1));
    for parallelisms in [&[1][..], &[3], &[4, 1]] {
        let mut run = TestRun::new(sort_and_count(), 2)?;
        send(&mut run, "in", (0..60_000).map(|time| Payment { card: slow, ..at(time) }));
        send(&mut run, "in", (59_000..60_000).map(|time| Payment { card: quick, ..at(time) }));
        run.step()?;
        // It takes one of the tasks several steps to release what this lets go, and the stop comes after the first.
        send(&mut run, "in", [at(200_000)]);
        for parallelism in parallelisms {
            run = run.restart_as(sort_and_count(), *parallelism)?;
        }
        send(&mut run, "in", [Payment { card: quick, ..at(59_500) }]);
        (0..8).try_for_each(|_| run.step().and_then(|()| run.crash()))?;
        assert_eq!((take::<u64>(&mut run, "out"), run.written("late")), (vec![1000; 61], 1));
    }
    Ok(())
}

const GAP: u64 = 20;

/// The job gives a card and a time whenever the card has had no payment for `GAP`.
fn gaps_job(partitions: u32) -> Job {
    let job = Job::new("test");
    let (sorted, _) = read(&job, partitions).key_by(|it| it.card).sort_by_time("sort", |_| ());
    let relayed = sorted.join_table("relay", job.source::<(u8, Option<u8>)>("read-table", "table", Json), |it, _| it);
    let note = |payment: Payment, due_us: &mut u64, cx: &mut tarn::TimerContext<u8>| {
        *due_us = payment.at + GAP;
        cx.set_event_timer_at_us(*due_us);
        None
    };
    let gaps = relayed.process_with_timers("quiet", note, |due_us, cx| {
        (cx.timer() == Some(Timer::EventTime(*due_us))).then(|| (cx.key(), std::mem::take(due_us)))
    });
    gaps.sink("out", Json);
    job
}

fn check_gaps(seed: u64, mut payments: Vec<(u64, u8)>, step_size: usize) -> Outcome {
    let mut run = TestRun::with_faults(gaps_job(1), 2, seed)?;
    payments.sort();
    payments.dedup();
    for step in payments.chunks(step_size) {
        send(&mut run, "in", step.iter().map(|&(time, card)| Payment { card, ..at(time) }));
        run.step()?;
    }
    run.end_input();
    run.step()?;
    let is_last = |(time, card): &&(u64, u8)| !(time + 1..time + GAP).any(|later| payments.contains(&(later, *card)));
    let mut expected = Vec::from_iter(payments.iter().filter(is_last).map(|(time, card)| (*card, time + GAP)));
    let mut out = take::<(u8, u64)>(&mut run, "out");
    expected.sort();
    out.sort_by_key(|(card, _)| *card);
    assert_eq!(out, expected);
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    #[test]
    fn timers_after_a_sort_find_every_gap_live_and_in_a_backlog(
        seed: u64,
        payments in prop::collection::vec((0..600u64, 0..3u8), 0..80),
        step_size in prop::sample::select(&[3, 20, 80][..]),
    ) {
        check_gaps(seed, payments, step_size).unwrap();
    }
}

#[test]
fn timers_after_a_sort_keep_their_place_however_many_are_due_there_or_on_another_branch() -> Outcome {
    const COUNT: u64 = 40_000;
    let job = Job::new("test");
    let (sorted, _) = read(&job, 1).key_by(|it| it.card).sort_by_time("sort", |_| ());
    let set = |payment: Payment, (): &mut (), cx: &mut tarn::TimerContext<u8>| {
        (1..=COUNT).for_each(|more| cx.set_event_timer_at_us(payment.at + more));
        Some(payment.at)
    };
    let fire = |(): &mut (), cx: &mut tarn::TimerContext<u8>| match cx.timer() {
        Some(Timer::EventTime(due_us)) => Some(due_us),
        _ => None,
    };
    let first = sorted.clone().filter("first", |payment, _| payment.at == 0);
    first.process_with_timers("aside", set, fire).sink("aside", Json);
    sorted.process_with_timers("ring", set, fire).sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", [0, COUNT + 1].map(at));
    run.end_input();
    (0..8).try_for_each(|_| run.step())?;
    assert!(take::<u64>(&mut run, "out").into_iter().eq(0..2 * COUNT + 2));
    Ok(())
}

#[test]
fn timers_after_a_sort_find_every_gap_though_the_watermark_starts_again_while_it_releases() -> Outcome {
    const COUNT: u64 = 40_000;
    let (mut run, end) = (TestRun::new(gaps_job(2), 1)?, at(2 * GAP * (COUNT + 1)));
    send_to(&mut run, (0, 2), (0..COUNT).map(|index| at(2 * GAP * index)).chain([end]));
    run.step()?;
    // The stop comes while the sort is releasing them, and a new partition has yet to give a watermark.
    send_to(&mut run, (1, 2), [end]);
    let mut run = run.restart_as(gaps_job(3), 1)?;
    (0..4).try_for_each(|_| run.step().and_then(|()| run.crash()))?;
    send_to(&mut run, (2, 3), [end]);
    (0..4).try_for_each(|_| run.step().and_then(|()| run.crash()))?;
    assert_eq!(run.written("out") as u64, COUNT);
    Ok(())
}

#[test]
fn timers_after_other_timers_find_every_gap_though_the_watermark_starts_again_while_those_fire() -> Outcome {
    const COUNT: u64 = 40_000;
    let job = |partitions| {
        let job = Job::new("test");
        let set = |payment: Payment, (): &mut (), cx: &mut tarn::TimerContext<u8>| {
            (1..=COUNT).filter(|_| payment.at == 0).for_each(|index| cx.set_event_timer_at_us(2 * GAP * index));
            None
        };
        let tick = |(): &mut (), cx: &mut tarn::TimerContext<u8>| match cx.timer() {
            Some(Timer::EventTime(due_us)) => Some(due_us),
            _ => None,
        };
        let watch = |time_us: u64, due_us: &mut u64, cx: &mut tarn::TimerContext<u8>| {
            *due_us = time_us + GAP;
            cx.set_event_timer_at_us(*due_us);
            None
        };
        let gap = |due_us: &mut u64, cx: &mut tarn::TimerContext<u8>| {
            (cx.timer() == Some(Timer::EventTime(*due_us))).then_some(())
        };
        let ticks = read(&job, partitions).key_by(|it| it.card).process_with_timers("tick", set, tick);
        ticks.process_with_timers("watch", watch, gap).sink("out", Json);
        job
    };
    for restarts in [false, true] {
        let (mut run, end) = (TestRun::new(job(2), 1)?, at(2 * GAP * (COUNT + 9)));
        send_to(&mut run, (0, 2), [at(0), end]);
        run.step()?;
        send_to(&mut run, (1, 2), [end]);
        if restarts {
            run = run.restart_as(job(3), 1)?;
            (0..4).try_for_each(|_| run.step().and_then(|()| run.crash()))?;
            send_to(&mut run, (2, 3), [end]);
        }
        (0..4).try_for_each(|_| run.step().and_then(|()| run.crash()))?;
        assert_eq!(run.written("out") as u64, COUNT, "restarts: {restarts}");
    }
    Ok(())
}

#[test]
fn a_sort_waits_while_a_great_many_earlier_timers_fire_a_share_in_each_step() -> Outcome {
    const COUNT: u64 = 150_000;
    // Timers are due at one time, in the order of their setting, or against it.
    let dues: [fn(u64) -> u64; 3] = [|_| 1000, |index| 1000 + index, |index| 1000 + COUNT - index];
    for (due_of, restarts) in dues.into_iter().flat_map(|due_of| [(due_of, false), (due_of, true)]) {
        let job = || {
            let job = Job::new("test");
            let (sorted, _) = read(&job, 1).key_by(|it| it.card).sort_by_time("sort", |_| ());
            let set = move |payment: Payment, (): &mut (), cx: &mut tarn::TimerContext<u8>| {
                (0..COUNT).filter(|_| payment.at == 0).for_each(|index| cx.set_event_timer_at_us(due_of(index)));
                Some(payment.at)
            };
            let fire = |(): &mut (), cx: &mut tarn::TimerContext<u8>| match cx.timer() {
                Some(Timer::EventTime(due_us)) => Some(due_us),
                _ => None,
            };
            sorted.map("relay", |it, _| it).process_with_timers("ring", set, fire).sink("out", Json);
            job
        };
        let (mut run, times) = (TestRun::new(job(), 1)?, [0, 500, 100_000, 200_000]);
        send(&mut run, "in", times[..2].iter().copied().map(at));
        run.step()?;
        let mut out = take::<u64>(&mut run, "out");
        assert_eq!(out, [0]);
        send(&mut run, "in", [100_000, 200_000, 900_000].map(at));
        for index in 0..12 {
            run.step()?;
            let share = take::<u64>(&mut run, "out");
            assert!(share.len() < 90_000, "{} timers fired in one step", share.len());
            out.extend(share);
            match index {
                1 | 3 if restarts => run = run.restart_as(job(), 3 - index / 2)?,
                _ if restarts => run.crash()?,
                _ => {}
            }
        }
        let mut expected = Vec::from_iter((0..COUNT).map(due_of).chain(times));
        expected.sort();
        assert!(out == expected, "{} of {} came, or out of order", out.len(), expected.len());
    }
    Ok(())
}

const TICKS: u64 = 200_000;

/// Ticks in every microsecond from a card's first payment on. Gives each time, and whether it is a payment's.
fn ticking(sorted: Stream<Payment, u8>) -> Stream<(u64, bool), u8> {
    let start = |payment: Payment, has_begun: &mut bool, cx: &mut tarn::TimerContext<u8>| {
        if !std::mem::replace(has_begun, true) {
            cx.set_event_timer_at_us(payment.at + 1);
        }
        Some((payment.at, true))
    };
    sorted.process_with_timers("tick", start, |_, cx| {
        let Some(Timer::EventTime(due_us)) = cx.timer() else { return None };
        if due_us < TICKS {
            cx.set_event_timer_at_us(due_us + 1);
        }
        Some((due_us, false))
    })
}

fn sorted_payments(job: &Job) -> Stream<Payment, u8> {
    read(job, 1).key_by(|it| it.card).sort_by_time("sort", |_| ()).0
}

#[test]
fn timers_that_are_due_between_two_sorted_records_fire_a_share_in_each_step() -> Outcome {
    let job = || {
        let job = Job::new("test");
        ticking(sorted_payments(&job)).sink("out", Json);
        job
    };
    // All but the last are released in one step.
    let paid_at = [0, 10, TICKS * 3 / 4, TICKS, 2 * TICKS];
    for fault in ["none", "crash", "rollback", "stop"] {
        let (mut run, mut out) = (TestRun::new(job(), 1)?, Vec::new());
        send(&mut run, "in", paid_at.map(at));
        for index in 0..6 {
            run.step()?;
            let share = take::<(u64, bool)>(&mut run, "out");
            assert!(share.len() < 90_000 || fault == "stop" && index == 1, "{} fired in one step", share.len());
            out.extend(share);
            match fault {
                "crash" => run.cut().and_then(|_| run.crash())?,
                "rollback" => run.roll_back()?,
                "stop" if index == 0 => run = run.restart_as(job(), 2)?,
                _ => {}
            }
        }
        let mut expected = Vec::from_iter((1..=TICKS).map(|due_us| (due_us, false)));
        expected.extend(paid_at[..4].iter().map(|at| (*at, true)));
        expected.sort();
        assert!(out == expected, "{fault}: {} of {} came, or out of order", out.len(), expected.len());
    }
    Ok(())
}

#[test]
fn records_that_come_after_a_great_many_timers_keep_their_order_beside_another_branch() -> Outcome {
    let job = Job::new("test");
    let sorted = sorted_payments(&job);
    ticking(sorted.clone()).union(sorted.map("copy", |it, _| (it.at, true))).sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", [0, TICKS, TICKS + 1, 2 * TICKS].map(at));
    (0..6).try_for_each(|_| run.step())?;
    let paid = take::<(u64, bool)>(&mut run, "out").into_iter().filter(|(_, is_paid)| *is_paid);
    assert_eq!(Vec::from_iter(paid.map(|(at, _)| at)), [0, 0, TICKS, TICKS, TICKS + 1, TICKS + 1]);
    Ok(())
}

#[test]
fn timers_fire_a_share_in_each_step_and_in_order_wherever_their_stage_is() -> Outcome {
    type Between = fn(Stream<Payment, u8>) -> Stream<Payment, u8>;
    let ways: [Between; 4] = [
        |sorted| sorted.map("relay", |it, _| it),
        |sorted| {
            sorted.clone().sink("aside", Json);
            sorted
        },
        |sorted| sorted.rolling("roll", [us(5)], |_| 1).0.map("unwrap", |it, _| it.record),
        // This stage gives the second payment when a timer fires.
        |sorted| {
            let delay = |payment: Payment, (): &mut (), cx: &mut tarn::TimerContext<u8>| {
                cx.set_event_timer_at_us(TICKS + 1);
                (payment.at == 0).then_some(payment)
            };
            let first = sorted.filter("first", |payment, _| payment.at == 0);
            first.process_with_timers("delay", delay, |(), _| Some(at(TICKS)))
        },
    ];
    for (index, way) in ways.into_iter().enumerate() {
        let job = Job::new("test");
        ticking(way(sorted_payments(&job))).sink("out", Json);
        let (mut run, mut out) = (TestRun::new(job, 1)?, Vec::new());
        send(&mut run, "in", [0, TICKS, 2 * TICKS].map(at));
        for _ in 0..5 {
            run.step()?;
            assert!(run.written("out") < 90_000, "way {index}: {} timers fired in one step", run.written("out"));
            out.extend(take::<(u64, bool)>(&mut run, "out"));
            run.cut().and_then(|_| run.crash())?;
        }
        let ticks = (1..=TICKS).map(|due_us| (due_us, false));
        assert!(out.into_iter().eq([(0, true)].into_iter().chain(ticks).chain([(TICKS, true)])), "way {index}");
    }
    Ok(())
}

fn passing(sorted: Stream<Payment, u8>) -> Stream<Payment, u8> {
    sorted.process_with_timers("pass", |payment, (): &mut (), _| Some(payment), |(), _| None)
}

#[test]
fn the_stages_after_the_last_with_timers_get_all_of_a_steps_records_together() -> Outcome {
    let job = Job::new("test");
    let counted = passing(sorted_payments(&job)).map_with_state("count", |_, count: &mut u64, _| {
        *count += 1;
        *count
    });
    let sized = |counts: &[u64], _: &mut tarn::Context<_>| Ok(counts.iter().map(|it| (*it, counts.len())).collect());
    counted.map_batch("size", tarn::BatchSize::Step, sized).sink("out", Json);
    let mut run = TestRun::with_faults(job, 1, 0)?;
    send(&mut run, "in", (0..100).chain([1000]).map(at));
    run.step()?;
    assert_eq!(take::<(u64, usize)>(&mut run, "out"), Vec::from_iter((1..=100).map(|count| (count, 100))));
    Ok(())
}

#[test]
fn sorted_records_keep_their_order_across_a_shuffle_that_is_described_before_the_timers() -> Outcome {
    let job = Job::new("test");
    let (even, odd) = sorted_payments(&job).split("parity", |it, _| match it.at % 2 {
        0 => tarn::Either::Left(it),
        _ => tarn::Either::Right(it),
    });
    let thrice = even.clone().flat_map("thrice", |it, _| [it; 3]);
    thrice.key_by(|_| ()).union(odd.key_by(|_| ())).map("time", |it, _| it.at).sink("out", Json);
    passing(even).sink("aside", Json);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", (0..4).chain([1000]).map(at));
    run.step()?;
    assert_eq!(take::<u64>(&mut run, "out"), [0, 0, 0, 1, 2, 2, 2, 3]);
    Ok(())
}
