//! `reorder` does not wait for the records that Tarn has taken out of its stream, and does wait for all others.

use crate::tables::Gate;
use crate::{Outcome, send, take};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tarn::format::{Json, Raw};
use tarn::testing::TestRun;
use tarn::{Job, Lookup, Stream, Timed, Watermarks};
use tokio::sync::watch;

/// Longer than any record waits once its key is suspect.
const LONG: Duration = Duration::from_secs(100);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Payment {
    card: u8,
    number: u64,
    /// The stage that fails on it, counted from 1.
    fails_at: u8,
    time_us: u64,
}

impl Timed for Payment {
    fn event_time_us(&self) -> u64 {
        self.time_us
    }
}

fn payment(card: u8, number: u64, fails_at: u8) -> Payment {
    Payment { card, number, fails_at, time_us: 0 }
}

fn check(stage: u8, payment: Payment) -> Payment {
    assert_ne!(payment.fails_at, stage);
    payment
}

fn with_letters() -> Job {
    let job = Job::new("test");
    job.dead_letters("dead");
    job
}

fn numbered(payments: Stream<Payment>) -> Stream<Payment, u8> {
    payments.key_by(|it| it.card).map_with_state("number", |it, count: &mut u64, _| {
        *count += 1;
        Payment { number: *count, ..check(1, it) }
    })
}

fn finish<K: 'static>(payments: Stream<Payment, K>) {
    let ordered = payments.key_by(|it| it.card).reorder("reorder", 1, |it| it.number);
    ordered.map("show", |it, _| (it.card, it.number)).sink("out", Json);
}

fn out(run: &mut TestRun) -> Vec<(u8, u64)> {
    take(run, "out")
}

/// Lets time pass second by second, as it does for a running job.
fn tick(run: &mut TestRun, seconds: u32) -> Outcome {
    (0..seconds).try_for_each(|_| wait(run, Duration::from_secs(1)))
}

fn wait(run: &mut TestRun, time: Duration) -> Outcome {
    run.advance(time);
    (0..3).try_for_each(|_| run.step())
}

/// Every kind of stage can fail. On the way the records have other keys, and another type.
fn eventful_job() -> Job {
    let job = with_letters();
    let wrapped = numbered(job.source("read", "in", Json))
        .map("wrap", |it, _| (check(2, it), ()))
        .key_by(|(it, ())| check(3, *it).number % 7)
        .map_with_state("count", |(it, ()), count: &mut u64, _| {
            *count += 1;
            (check(4, it), ())
        })
        .key_by(|(it, ())| it.number % 3);
    let unwrapped = wrapped.map("unwrap", |(it, ()), _| check(5, it)).map("last", |it, _| check(6, it));
    let ordered = unwrapped.key_by(|it| check(7, *it).card).reorder("reorder", 1, |it| check(8, *it).number);
    ordered.map("show", |it, _| (it.card, it.number)).sink("out", Json);
    job
}

#[test]
fn whichever_stage_makes_a_dead_letter_its_keys_later_records_come_out_in_order() -> Outcome {
    for seed in 0..16 {
        let (mut run, mut random) = (TestRun::with_faults(eventful_job(), 3, seed)?, fastrand::Rng::with_seed(seed));
        let (mut expected, mut counts) = (BTreeMap::<u8, Vec<u64>>::new(), [0; 3]);
        for round in 0..6 {
            for _ in 0..random.usize(..30) {
                let (card, fails_at) = (random.u8(..3), if random.u8(..5) == 0 { 1 + seed as u8 % 8 } else { 0 });
                send(&mut run, "in", [payment(card, 0, fails_at)]);
                counts[usize::from(card)] += u64::from(fails_at != 1);
                if fails_at == 0 {
                    expected.entry(card).or_default().push(counts[usize::from(card)]);
                }
            }
            wait(&mut run, Duration::from_secs(random.u64(..4)))?;
            if round % 3 == 1 {
                run = run.restart_as(eventful_job(), 2 + seed as u32 / 8)?;
            }
        }
        wait(&mut run, LONG)?;
        let mut got = BTreeMap::<u8, Vec<u64>>::new();
        out(&mut run).into_iter().for_each(|(card, number)| got.entry(card).or_default().push(number));
        assert_eq!(got, expected, "seed {seed}");
    }
    Ok(())
}

#[test]
fn the_key_that_a_dead_letter_shows_waits_five_seconds_and_any_other_waits_35() -> Outcome {
    let job = || {
        let job = with_letters();
        let checked = job.source("read", "in", Json).map("early", |it, _| check(1, it));
        finish(checked.key_by(|it| it.number).map("late", |it, _| check(2, it)));
        job
    };
    for seed in 0..4 {
        let mut run = TestRun::with_faults(job(), 3, seed)?;
        send(&mut run, "in", [payment(1, 1, 1), payment(1, 2, 0), payment(1, 5, 2), payment(1, 4, 0)]);
        send(&mut run, "in", [payment(1, 6, 0), payment(2, 2, 0), payment(3, 2, 0)]);
        send(&mut run, "in", [payment(4, 2, 0), payment(4, 1, 2)]);
        run.step()?;
        assert_eq!(out(&mut run), []);
        run = run.restart_as(job(), 2)?;
        tick(&mut run, 4)?;
        assert_eq!(out(&mut run), []);
        send(&mut run, "in", [payment(1, 3, 0)]);
        tick(&mut run, 1)?;
        let mut released = out(&mut run);
        released.sort_by_key(|(card, _)| *card);
        assert_eq!(released, [(1, 2), (1, 3), (1, 4), (1, 6), (4, 2)]);
        tick(&mut run, 28)?;
        send(&mut run, "in", [payment(2, 1, 0)]);
        tick(&mut run, 1)?;
        assert_eq!(out(&mut run), [(2, 1), (2, 2)]);
        tick(&mut run, 1)?;
        assert_eq!(out(&mut run), [(3, 2)]);
        wait(&mut run, LONG)?;
        assert_eq!(run.rows()?, 6, "only each card's turn is left, and that two are suspect");
    }
    Ok(())
}

#[test]
fn a_gap_in_the_input_is_waited_for_while_nothing_has_been_taken_out() -> Outcome {
    let job = with_letters();
    finish(job.source("read", "in", Json).map("check", |it, _| check(1, it)));
    let mut run = TestRun::with_faults(job, 2, 0)?;
    send(&mut run, "in", [payment(1, 2, 0)]);
    (0..8).try_for_each(|_| wait(&mut run, LONG))?;
    assert_eq!(out(&mut run), []);
    Ok(())
}

/// The first payment is a dead letter, and would have become what `change` makes of it.
fn after_a_lost_change(
    change: fn(Payment) -> Vec<Payment>,
    payments: [Payment; 2],
) -> Result<Vec<(u8, u64)>, tarn::Error> {
    let job = with_letters();
    finish(job.source("read", "in", Json).flat_map("change", move |it, _| change(check(1, it))));
    let mut run = TestRun::with_faults(job, 3, 0)?;
    send(&mut run, "in", payments);
    tick(&mut run, 36)?;
    let mut got = out(&mut run);
    got.sort_by_key(|(card, _)| *card);
    Ok(got)
}

#[test]
fn a_dead_letter_holds_no_key_back_whatever_would_have_become_of_it() -> Outcome {
    let pair = |number| [payment(1, number, 1), payment(1, number + 1, 0)];
    assert_eq!(after_a_lost_change(|it| vec![Payment { card: 2, ..it }], pair(1))?, [(2, 2)]);
    assert_eq!(after_a_lost_change(|it| vec![Payment { number: it.number - 100, ..it }], pair(101))?, [(1, 2)]);
    assert_eq!(after_a_lost_change(|it| vec![it, Payment { card: 2, ..it }], pair(1))?, [(1, 2), (2, 2)]);
    let halves = |it: Payment| [1, 0].map(|back| Payment { number: 2 * it.number - back, ..it }).to_vec();
    assert_eq!(after_a_lost_change(halves, pair(1))?, [(1, 3), (1, 4)]);
    Ok(())
}

#[test]
fn a_dead_letter_that_would_have_been_dropped_does_not_upset_the_order() -> Outcome {
    let job = with_letters();
    let checked = job.source("read", "in", Json).map("check", |it, _| check(1, it));
    finish(checked.filter("drop-refunds", |it, _| it.time_us == 0));
    let mut run = TestRun::with_faults(job, 2, 0)?;
    for next in [Payment { time_us: 1, ..payment(1, 1, 1) }, payment(1, 2, 0), payment(1, 1, 0)] {
        send(&mut run, "in", [next]);
        run.step()?;
    }
    assert_eq!(out(&mut run), [(1, 1), (1, 2)]);
    Ok(())
}

#[test]
fn a_dead_letter_that_would_have_come_under_two_keys_holds_neither_back() -> Outcome {
    for is_swapped in [false, true] {
        let job = with_letters();
        let keyed = job.source("read", "in", Json).key_by(|it: &Payment| it.card).map("check", |it, _| check(1, it));
        let mut ways = [keyed.clone(), keyed.key_by(|it| it.card + 100)];
        ways.rotate_left(is_swapped.into());
        let [one, other] = ways;
        one.union(other)
            .reorder("reorder", 1, |it| it.number)
            .map("show", |it, cx| (cx.key(), it.number))
            .sink("out", Json);
        let mut run = TestRun::with_faults(job, 3, 0)?;
        send(&mut run, "in", [payment(1, 1, 1), payment(1, 2, 0)]);
        tick(&mut run, 36)?;
        assert_eq!(BTreeMap::from_iter(out(&mut run)), [(1, 2), (101, 2)].into());
    }
    Ok(())
}

#[test]
fn a_record_that_waits_in_an_earlier_reorder_is_waited_for() -> Outcome {
    let job = || {
        let job = with_letters();
        // The first puts each card's payments in order, and the second those of all cards, by their times.
        let by_card =
            job.source("read", "in", Json).key_by(|it: &Payment| it.card).reorder("by-card", 1, |it| it.number);
        let checked = by_card.key_by(|_| ()).map("check", |it, _| check(1, it));
        checked.reorder("by-time", 1, |it| it.time_us).map("show", |it, _| (it.card, it.time_us)).sink("out", Json);
        job
    };
    let at = |time_us, payment| Payment { time_us, ..payment };
    for seed in 0..4 {
        let mut run = TestRun::with_faults(job(), 2, seed)?;
        send(&mut run, "in", [at(1, payment(9, 1, 1)), at(2, payment(1, 2, 0)), at(3, payment(2, 1, 0))]);
        tick(&mut run, 7)?;
        run = run.restart_as(job(), 3)?;
        tick(&mut run, 7)?;
        // No payment ever ends the wait of the second of these.
        send(&mut run, "in", [at(4, payment(1, 1, 0)), at(5, payment(3, 2, 0)), at(6, payment(4, 1, 0))]);
        tick(&mut run, 36)?;
        assert_eq!(out(&mut run), [(1, 2), (2, 3), (1, 4), (4, 6)]);
    }
    Ok(())
}

#[test]
fn a_dead_letter_that_has_its_last_key_leaves_other_keys_waiting() -> Outcome {
    let job = with_letters();
    let keyed = job.source("read", "in", Json).key_by(|it: &Payment| it.card);
    let unwrapped = keyed.map("wrap", |it, _| (it,)).map("unwrap", |(it,), _| check(1, it));
    unwrapped.reorder("reorder", 1, |it| it.number).map("show", |it, _| (it.card, it.number)).sink("out", Json);
    let mut run = TestRun::with_faults(job, 2, 0)?;
    send(&mut run, "in", [payment(1, 1, 1), payment(2, 2, 0)]);
    run.step()?;
    wait(&mut run, LONG)?;
    // So many that most are shelved, and then one whose number is a mistake.
    send(&mut run, "in", (2..2000).rev().filter(|it| it % 100 > 1).chain([1 << 40]).map(|it| payment(1, it, 0)));
    run.step()?;
    run.cut()?;
    wait(&mut run, LONG)?;
    assert_eq!(out(&mut run), Vec::from_iter((2..2000).filter(|it| it % 100 > 1).map(|it| (1, it))));
    (0..3).try_for_each(|_| wait(&mut run, LONG))?;
    assert_eq!(out(&mut run), []);
    Ok(())
}

#[test]
fn a_record_that_is_only_slow_is_waited_for_however_long_it_takes() -> Outcome {
    let (job, (opener, gate)) = (with_letters(), watch::channel(false));
    let gate = Lookup::new(Gate(gate)).timeout(100 * LONG);
    let spread = numbered(job.source("read", "in", Json)).map("wrap", |it, _| (it,)).key_by(|(it,)| it.number);
    finish(spread.lookup("gate", gate, |(it,)| (it.number == 2).then_some(()), |(it,), _| check(2, it)));
    let mut run = TestRun::with_faults(job, 2, 0)?;
    send(&mut run, "in", [payment(1, 0, 2), payment(1, 0, 0), payment(1, 0, 0)]);
    (0..5).try_for_each(|_| wait(&mut run, LONG))?;
    assert_eq!(out(&mut run), []);
    opener.send(true)?;
    run.step_until(|run| run.written("out") > 0)?;
    wait(&mut run, LONG)?;
    assert_eq!(out(&mut run), [(1, 2), (1, 3)]);
    Ok(())
}

#[test]
fn a_message_that_cannot_be_decoded_holds_no_key_back() -> Outcome {
    for has_letters in [true, false] {
        let job = if has_letters { with_letters() } else { Job::new("test") };
        if has_letters {
            finish(job.source("read", "in", Json));
        } else {
            let (payments, rejects) = job.source_with_rejects("read", "in", Json);
            rejects.sink("rejects", Raw);
            finish(payments);
        }
        let mut run = TestRun::with_faults(job, 3, 0)?;
        send(&mut run, "in", [payment(1, 2, 0), payment(1, 3, 0)]);
        (0..8).try_for_each(|_| wait(&mut run, LONG))?;
        assert_eq!(out(&mut run), []);
        run.send("in", None, b"the first, but damaged");
        wait(&mut run, LONG)?;
        assert_eq!(out(&mut run), [(1, 2), (1, 3)]);
    }
    Ok(())
}

#[test]
fn a_late_record_holds_no_key_back_and_one_that_waits_in_a_sort_does() -> Outcome {
    let job = Job::new("test");
    let payments = job.timed_source("read", "in", Json, Watermarks::lagging(Duration::from_micros(10))).parallelism(1);
    let (sorted, late) = numbered(payments).key_by(|it| it.number).sort_by_time("sort", |_| ());
    late.sink("late", Json);
    finish(sorted);
    let mut run = TestRun::with_faults(job, 2, 0)?;
    let pay = |run: &mut TestRun, card, time_us| {
        send(run, "in", [Payment { time_us, ..payment(card, 0, 0) }]);
        run.step()
    };
    [(1, 100), (1, 50), (1, 108), (1, 101), (2, 115)].into_iter().try_for_each(|(card, at)| pay(&mut run, card, at))?;
    (0..3).try_for_each(|_| wait(&mut run, LONG))?;
    assert_eq!((out(&mut run), run.written("late")), (vec![(1, 1)], 1));
    for time_us in [200, 300, 400] {
        pay(&mut run, 3, time_us)?;
        wait(&mut run, LONG)?;
    }
    assert_eq!(Vec::from_iter(out(&mut run).into_iter().filter(|(card, _)| *card == 1)), [(1, 3), (1, 4)]);
    Ok(())
}

#[test]
fn a_dead_letter_on_another_branch_or_in_a_table_makes_no_gap() -> Outcome {
    let job = with_letters();
    let payments = job.source::<Payment>("read", "in", Json);
    payments.clone().map("aside", |it, _| check(1, it)).sink("aside", Json);
    let table = job.source::<(u8, Option<u8>)>("read-table", "table", Json);
    finish(payments.key_by(|it| it.card).join_table("join", table, |it, _| it));
    let mut run = TestRun::with_faults(job, 2, 0)?;
    run.send("table", None, b"damaged");
    send(&mut run, "in", [payment(1, 2, 1), payment(1, 3, 0)]);
    (0..3).try_for_each(|_| wait(&mut run, LONG))?;
    assert_eq!((out(&mut run), run.written("dead")), (vec![], 2));
    Ok(())
}

#[test]
fn a_dead_letter_holds_no_key_back_though_its_stage_changes_the_key() {
    let job = with_letters();
    finish(job.source("read", "in", Json).map("rename", |it: Payment, _| Payment { card: 2, ..check(1, it) }));
    let mut run = TestRun::new(job, 2).unwrap();
    send(&mut run, "in", [payment(1, 1, 1), payment(1, 2, 0)]);
    run.step().unwrap();
    (0..3).for_each(|_| wait(&mut run, LONG).unwrap());
    assert_eq!(out(&mut run), [(2, 2)], "the card is held back");
}
