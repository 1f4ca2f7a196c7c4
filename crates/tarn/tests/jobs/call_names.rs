//! Calls that write after a stage which can choose, and so are named by their author.

use crate::Outcome;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tarn::format::{Json, RawMessage};
use tarn::testing::TestRun;
use tarn::{CallId, Job, Lookup, Service, Stream};

/// A card, and the number of a payment with it. Payment 0 needs no call, and payment 1 only reads.
type Payment = (u8, u8);

#[derive(Clone, Default)]
struct Bank(Arc<Mutex<BTreeMap<Payment, BTreeSet<CallId>>>>);

impl Service for Bank {
    type Request = Payment;
    type Answer = ();

    async fn call(&self, payment: &Payment, id: CallId) -> Result<(), tarn::Error> {
        self.0.lock().unwrap().entry(*payment).or_default().insert(id);
        Ok(())
    }

    fn only_reads(&self, (_, number): &Payment) -> bool {
        *number == 1
    }
}

impl Bank {
    fn job(&self, is_named: bool, way: impl FnOnce(Stream<Payment, u8>) -> Stream<Payment, u8>) -> Job {
        let job = Job::new("test");
        job.dead_letters("failed");
        let payments = way(job.source("read", "in", Json).key_by(|(card, _): &Payment| *card));
        let (lookup, ask) = (Lookup::new(self.clone()), |it: &Payment| (it.1 > 0).then_some(*it));
        match is_named {
            true => payments.lookup_with_id("charge", lookup, |(_, number)| *number, ask, |it, _| it),
            false => payments.lookup("charge", lookup, ask, |it, _| it),
        }
        .sink("out", Json);
        job
    }

    fn calls(&self) -> BTreeMap<Payment, BTreeSet<CallId>> {
        self.0.lock().unwrap().clone()
    }
}

fn pay(run: &mut TestRun, payments: &[Payment]) -> Outcome {
    let written = run.written("out");
    for payment in payments {
        let value = serde_json::to_vec(payment)?;
        run.send_message("in", &RawMessage { value, timestamp_ms: Some(1), ..Default::default() });
    }
    run.step_until(|run| run.written("out") == written + payments.len())
}

/// Each stage passes every payment on once, by a way that chance and the stage's name decide.
fn by_chance(random: &mut fastrand::Rng, payments: Stream<Payment, u8>) -> Stream<Payment, u8> {
    let padded = |it, draw: u64| (0..draw % 5).map(|_| None).chain([Some(it)]).collect::<Vec<Option<Payment>>>();
    (0..random.u8(1..4)).fold(payments, |payments, _| {
        let name = format!("stage-{}", random.u64(..));
        let some = match random.u8(..3) {
            0 => payments.flat_map(&name, move |it, cx| padded(it, cx.random())),
            1 => payments.process(&name, move |it, (): &mut (), cx| padded(it, cx.random())),
            _ => {
                let copy = |side: u8| {
                    let name = format!("{name}-{side}");
                    payments.clone().map(&name, move |it, _| (it.1 % 2 == side).then_some(it)).key_by(|_| 0u8)
                };
                let first = random.u8(..2);
                copy(first).union(copy(1 - first))
            }
        };
        let kept = some.filter(&format!("{name}-some"), |it, _| it.is_some());
        kept.map(&format!("{name}-unwrap"), |it, _| it.unwrap()).key_by(|(card, _)| *card)
    })
}

/// Each run goes back to the start with another graph and other names, and has takeovers and rollbacks of its own.
#[test]
fn each_name_has_one_id_whatever_way_its_record_takes_and_no_write_without_one_is_made() -> Outcome {
    for seed in 0..20 {
        let (bank, mut random) = (Bank::default(), fastrand::Rng::with_seed(seed));
        let mut payments = Vec::from_iter((0..3).flat_map(|card| (2..6).map(move |number| (card, number))));

        let mut run = TestRun::new(bank.job(false, |it| by_chance(&mut random, it)), 2)?;
        pay(&mut run, &[(0, 0), (0, 1)])?;
        let refusal = pay(&mut run, &payments).unwrap_err().to_string();
        assert!(refusal.contains("\"charge\"") && refusal.contains("lookup_with_id"), "seed {seed}: {refusal}");
        assert_eq!(Vec::from_iter(std::mem::take(&mut *bank.0.lock().unwrap()).into_keys()), [(0, 1)]);

        for parallelism in 1..=3 {
            let job = bank.job(true, |it| by_chance(&mut random, it));
            let mut run = TestRun::with_faults(job, parallelism, random.u64(..))?;
            random.shuffle(&mut payments);
            for some in payments.chunks(4) {
                pay(&mut run, some)?;
                if random.bool() { run.crash() } else { run.roll_back() }?;
            }
        }
        let ids = Vec::from_iter(bank.calls().into_values().flatten());
        assert_eq!([ids.len(), BTreeSet::from_iter(ids).len()], [payments.len(); 2], "seed {seed}");
    }
    Ok(())
}

#[test]
fn a_second_record_with_a_name_stops_the_job_for_a_day_even_after_a_rescale() -> Outcome {
    const DAY: Duration = Duration::from_secs(24 * 60 * 60);
    for (pause, stops) in [(Duration::ZERO, true), (DAY - Duration::from_secs(60), true), (DAY, false)] {
        let (first, second) = (Bank::default(), Bank::default());
        let mut run = TestRun::new(first.job(true, |it| it), 2)?;
        // Only a key's own writes count.
        pay(&mut run, &[(7, 0), (7, 0), (7, 1), (7, 1), (7, 42), (8, 42)])?;
        let mut run = run.restart_as(second.job(true, |it| it), 3)?;
        run.advance(pause);
        match pay(&mut run, &[(7, 42)]) {
            Err(error) => assert!(stops && error.to_string().contains("has the id 42 within a day"), "{error}"),
            Ok(()) => assert!(!stops, "after {pause:?}"),
        }
        assert_eq!(second.calls().is_empty(), stops);
    }
    Ok(())
}

#[test]
fn two_records_with_one_name_in_one_step_make_no_second_call() -> Outcome {
    let bank = Bank::default();
    let mut run = TestRun::new(bank.job(true, |it| it.flat_map("twice", |it, _| [it, it])), 1)?;
    assert!(pay(&mut run, &[(7, 2)]).unwrap_err().to_string().contains("a second record"));
    assert_eq!(bank.calls(), BTreeMap::new());
    Ok(())
}
