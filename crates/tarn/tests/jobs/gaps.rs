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
fn a_dead_letter_that_shows_its_number_is_passed_over_at_once_and_no_other_gap_is() -> Outcome {
    let job = || {
        let job = with_letters();
        let checked = job.source("read", "in", Json).map("early", |it, _| check(1, it));
        finish(checked.key_by(|it| it.number).map("late", |it, _| check(2, it)));
        job
    };
    for seed in 0..4 {
        let mut run = TestRun::with_faults(job(), 3, seed)?;
        send(&mut run, "in", [payment(1, 1, 1), payment(1, 2, 0), payment(1, 5, 2), payment(1, 4, 0)]);
        send(&mut run, "in", [payment(1, 6, 0), payment(2, 2, 0)]);
        run.step()?;
        assert_eq!(out(&mut run), [(1, 2)]);
        run = run.restart_as(job(), 2)?;
        wait(&mut run, LONG)?;
        assert_eq!(out(&mut run), []);
        send(&mut run, "in", [payment(1, 3, 0)]);
        run.step()?;
        assert_eq!(out(&mut run), [(1, 3), (1, 4), (1, 6)]);
        send(&mut run, "in", [payment(2, 1, 2)]);
        run.step()?;
        assert_eq!(out(&mut run), [(2, 2)]);
        wait(&mut run, LONG)?;
        assert_eq!(run.rows()?, 2, "only each card's turn is left");
    }
    Ok(())
}

#[test]
fn a_dead_letter_that_shows_only_its_key_leaves_other_keys_waiting() -> Outcome {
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

mod known_issues {
    use super::*;

    /// Tarn reads a dead letter's key as the failing stage got it, and cannot tell that the stage would have changed it.
    #[test]
    #[should_panic(expected = "the card is held back")]
    fn a_dead_letter_holds_no_key_back_though_its_stage_changes_the_key() {
        let job = with_letters();
        finish(job.source("read", "in", Json).map("rename", |it: Payment, _| Payment { card: 2, ..check(1, it) }));
        let mut run = TestRun::new(job, 2).unwrap();
        send(&mut run, "in", [payment(1, 1, 1), payment(1, 2, 0)]);
        (0..3).for_each(|_| wait(&mut run, LONG).unwrap());
        assert_eq!(out(&mut run), [(2, 2)], "the card is held back");
    }
}
