//! Lookups against a service whose answers the test releases by hand.

use crate::{Outcome, send, take};
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{CallId, Job, Lookup, Service};
use tokio::sync::watch;

const FAILS_TWICE: u64 = 1000;
const PANICS: u64 = 1002;

/// Answers a request, once it is released, with the number of attempts that it has seen in all.
#[derive(Clone, Default)]
struct Gate {
    attempts: Arc<Mutex<Vec<(u64, CallId)>>>,
    released: watch::Sender<BTreeSet<u64>>,
}

impl Gate {
    fn release(&self, requests: impl IntoIterator<Item = u64>) {
        self.released.send_modify(|released| released.extend(requests));
    }

    fn attempts(&self) -> Vec<(u64, CallId)> {
        self.attempts.lock().unwrap().clone()
    }
}

impl Service for Gate {
    type Request = u64;
    type Answer = usize;

    async fn call(&self, request: &u64, id: CallId) -> Result<usize, tarn::Error> {
        self.attempts.lock().unwrap().push((*request, id));
        assert_ne!(*request, PANICS, "out of order");
        if *request == FAILS_TWICE && self.attempts().len() <= 2 {
            return Err("not now".into());
        }
        self.released.subscribe().wait_for(|released| released.contains(request)).await?;
        Ok(self.attempts().len())
    }

    fn only_reads(&self, _: &Self::Request) -> bool {
        true
    }
}

type Finished = (u64, tarn::Outcome<usize>);

/// Takes `(key, number)`, and asks about the numbers that are not multiples of 7.
fn start(limit: impl FnOnce(Lookup<Gate>) -> Lookup<Gate>) -> Result<(TestRun, Gate), tarn::Error> {
    let (job, gate) = (Job::new("test"), Gate::default());
    let lookup = limit(Lookup::new(gate.clone()).timeout(Duration::from_secs(600)));
    job.source("read", "in", Json)
        .key_by(|(key, _): &(char, u64)| *key)
        .lookup(
            "ask",
            lookup,
            |(_, number)| (number % 7 != 0).then_some(*number),
            |(_, number), outcome| (number, outcome),
        )
        .sink("out", Json);
    Ok((TestRun::new(job, 1)?, gate))
}

fn next_numbers(run: &mut TestRun, count: usize) -> Result<Vec<u64>, tarn::Error> {
    run.step_until(|run| run.written("out") >= count)?;
    Ok(take::<Finished>(run, "out").into_iter().map(|(number, _)| number).collect())
}

#[test]
fn a_keys_records_leave_in_order_while_other_keys_overtake() -> Outcome {
    let (mut run, gate) = start(|lookup| lookup)?;
    send(&mut run, "in", [('a', 1), ('a', 7), ('a', 2), ('b', 14), ('b', 3), ('a', 21)]);
    assert_eq!(next_numbers(&mut run, 1)?, [14]);
    gate.release([2, 3]);
    assert_eq!(next_numbers(&mut run, 1)?, [3]);
    gate.release([1]);
    assert_eq!(next_numbers(&mut run, 4)?, [1, 7, 2, 21]);
    Ok(())
}

#[test]
fn a_takeover_repeats_only_unanswered_calls_and_under_the_same_ids() -> Outcome {
    let (mut run, gate) = start(|lookup| lookup)?;
    send(&mut run, "in", [('a', 1), ('b', 2), ('a', 7)]);
    run.step()?;
    run.cut()?;
    send(&mut run, "in", [('c', 3), ('c', 3), ('d', 4)]);
    gate.release([2, 4]);
    assert_eq!(next_numbers(&mut run, 2)?.len(), 2);
    let before = gate.attempts();
    assert_eq!(BTreeSet::from_iter(before.iter().map(|(_, id)| id)).len(), 5);

    run.crash()?;
    run.step_until(|_| gate.attempts().len() >= 8)?;
    gate.release([1, 3]);
    assert_eq!(next_numbers(&mut run, 4)?.len(), 4);
    assert_eq!(gate.attempts()[5..], [before[0], before[2], before[3]]);
    Ok(())
}

#[test]
fn an_error_is_retried_under_the_same_id() -> Outcome {
    let (mut run, gate) = start(|lookup| lookup)?;
    gate.release([FAILS_TWICE]);
    send(&mut run, "in", [('a', FAILS_TWICE)]);
    run.step_until(|run| run.written("out") == 1)?;
    assert_eq!(take::<Finished>(&mut run, "out"), [(FAILS_TWICE, tarn::Outcome::Answered(3))]);
    assert_eq!(gate.attempts(), [gate.attempts()[0]; 3]);
    Ok(())
}

#[test]
fn a_call_that_has_waited_for_its_turn_gets_its_whole_timeout_after_a_takeover() -> Outcome {
    // It is also the slack of the upper bound, which no stall of the machine should use up.
    const TIMEOUT: Duration = Duration::from_secs(6);
    let (mut run, gate) = start(|lookup| lookup.timeout(TIMEOUT).concurrency(1))?;
    send(&mut run, "in", [('a', 1), ('b', 2), ('c', 3)]);
    run.step_until(|_| gate.attempts().len() == 1)?;
    run.advance(10 * TIMEOUT);
    gate.release([1]);
    assert_eq!(next_numbers(&mut run, 1)?, [1]);
    run.cut()?;
    let crashed = Instant::now();
    run.crash()?;
    run.step_until(|run| run.written("out") == 1)?;
    assert_eq!(take::<Finished>(&mut run, "out"), [(2, tarn::Outcome::TimedOut)]);
    assert!((TIMEOUT..2 * TIMEOUT).contains(&crashed.elapsed()), "it timed out after {:?}", crashed.elapsed());
    // Had the third call's timeout run while it waited for its turn, it would have ended with the second's.
    gate.release([3]);
    run.step_until(|run| run.written("out") == 1)?;
    assert!(matches!(take::<Finished>(&mut run, "out")[..], [(3, tarn::Outcome::Answered(_))]));
    Ok(())
}

#[test]
fn each_call_gets_its_whole_timeout_even_after_waiting_for_its_turn() -> Outcome {
    let (mut run, _gate) = start(|lookup| lookup.timeout(Duration::from_millis(50)).concurrency(2))?;
    let sent = Instant::now();
    send(&mut run, "in", (1..=5).map(|number| ('a', number)));
    run.step_until(|run| run.written("out") == 5)?;
    assert!(sent.elapsed() >= Duration::from_millis(150));
    assert!(take::<Finished>(&mut run, "out").iter().all(|(_, outcome)| *outcome == tarn::Outcome::TimedOut));
    run.crash()
}

#[test]
fn too_many_waiting_records_push_back() -> Outcome {
    let (mut run, gate) = start(|lookup| lookup.waiting_max(2))?;
    send(&mut run, "in", [('a', 1), ('a', 7)]);
    run.step()?;
    send(&mut run, "in", [('b', 14)]);
    run.step()?;
    assert_eq!(run.written("out"), 0);
    gate.release([1]);
    assert_eq!(next_numbers(&mut run, 3)?, [1, 7, 14]);
    Ok(())
}

#[test]
fn so_do_a_few_large_ones_also_after_a_takeover() -> Outcome {
    let (job, gate) = (Job::new("test"), Gate::default());
    let lookup = Lookup::new(gate.clone()).timeout(Duration::from_secs(600));
    job.source("read", "in", Json)
        .key_by(|number: &u64| *number)
        .map("pad", |number, _| (number, " ".repeat(if number == 1 { 16 << 20 } else { 0 })))
        .lookup("ask", lookup, |(number, _)| (*number == 1).then_some(1), |(number, _), outcome| (number, outcome))
        .sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", [1]);
    run.step()?;
    run.cut()?;
    send(&mut run, "in", [2]);
    run.step()?;
    run.crash()?;
    run.step()?;
    assert_eq!(run.written("out"), 0);
    gate.release([1]);
    assert_eq!(BTreeSet::from_iter(next_numbers(&mut run, 2)?), [1, 2].into());
    Ok(())
}

#[test]
fn a_service_that_panics_stops_the_job_by_name() -> Outcome {
    let (mut run, _gate) = start(|lookup| lookup)?;
    send(&mut run, "in", [('a', PANICS)]);
    let error = run.step_until(|run| run.written("out") > 0).unwrap_err().to_string();
    assert!(error.contains("stage \"ask\"") && error.contains("out of order"), "{error}");
    Ok(())
}

#[test]
fn a_call_ends_when_its_attempts_are_spent() -> Outcome {
    let (mut run, gate) = start(|lookup| lookup.attempts_max(2))?;
    gate.release([FAILS_TWICE]);
    send(&mut run, "in", [('a', FAILS_TWICE)]);
    run.step_until(|run| run.written("out") == 1)?;
    assert_eq!(take::<Finished>(&mut run, "out"), [(FAILS_TWICE, tarn::Outcome::TimedOut)]);
    assert_eq!(gate.attempts().len(), 2);
    Ok(())
}

/// Sends each number down every way that a record can take to a lookup, and gives the calls that were made.
fn calls_in_steps_of(step_size: usize) -> Result<BTreeSet<(u64, CallId)>, tarn::Error> {
    let (job, gate) = (Job::new("test"), Gate::default());
    let doubled = job.source("read", "in", Json).flat_map("double", |number: u64, _| [number; 2]).key_by(|_| ());
    let set_two = |number, last: &mut u64, cx: &mut tarn::TimerContext<()>| {
        *last = number;
        (0..2).for_each(|_| cx.set_timer(Duration::from_secs(1)));
        None
    };
    let delayed = doubled.clone().process_with_timers("delay", set_two, |_, _| Some(9));
    let sorted = doubled.clone().reorder("sort", 1, |number| *number);
    let all = doubled.clone().union(doubled).union(delayed).union(sorted).key_by(|number| *number);
    let asked = all.lookup("ask", Lookup::new(gate.clone()), |number| Some(*number), |number, _| number);
    asked.lookup("again", Lookup::new(gate.clone()), |number| Some(*number), |number, _| number).sink("out", Json);

    let mut run = TestRun::new(job, 2)?;
    gate.release(0..10);
    for numbers in [3, 1, 4, 2].chunks(step_size) {
        for value in numbers.iter().map(|number: &u64| number.to_string().into_bytes()) {
            // With the clock's time as its timestamp, it would be another message in each run.
            run.send_message("in", &tarn::format::RawMessage { value, timestamp_ms: Some(1), ..Default::default() });
        }
        run.step()?;
        run.cut()?;
        run.crash()?;
        run.advance(Duration::from_secs(2));
    }
    run.step_until(|run| run.written("out") == 4 * 2 * 5)?;
    Ok(gate.attempts().into_iter().collect())
}

#[test]
fn a_record_has_an_id_of_its_own_however_its_steps_fall() -> Outcome {
    let calls = calls_in_steps_of(1)?;
    assert_eq!(BTreeSet::from_iter(calls.iter().map(|(_, id)| id)).len(), 4 * 2 * 5 * 2);
    assert_eq!(calls, calls_in_steps_of(3)?);
    Ok(())
}

#[derive(Clone, serde::Serialize, serde::Deserialize)]
struct Noted {
    number: u64,
    #[serde(skip)]
    note: u64,
}

#[test]
fn a_waiting_record_is_the_same_whether_or_not_a_standby_finishes_it() -> Outcome {
    for crashes in [false, true] {
        let (job, gate) = (Job::new("test"), Gate::default());
        job.source("read", "in", Json)
            .key_by(|_: &u64| ())
            .map("note", |number, _| Noted { number, note: 7 })
            .lookup("ask", Lookup::new(gate.clone()), |noted| Some(noted.number), |noted, _| noted.note)
            .sink("out", Json);
        let mut run = TestRun::new(job, 1)?;
        send(&mut run, "in", [1]);
        run.step()?;
        if crashes {
            run.cut()?;
            run.crash()?;
        }
        gate.release([1]);
        run.step_until(|run| run.written("out") == 1)?;
        assert_eq!(take::<u64>(&mut run, "out"), [0]);
    }
    Ok(())
}

#[test]
fn a_record_that_no_standby_could_read_stops_the_job_at_once_and_not_at_its_first_failure() {
    let job = Job::new("test");
    job.source("read", "in", Json)
        .key_by(|_: &u64| ())
        .map("loosen", |number, _| serde_json::json!({ "number": number }))
        .lookup("ask", Lookup::new(Gate::default()), |_| Some(1), |_, _| 0)
        .sink("out", Json);
    let error = job.build().err().unwrap().to_string();
    assert!(error.contains("\"ask\"") && error.contains("tarn::SelfDescribing"), "{error}");
}

#[test]
fn large_answers_are_spread_over_steps_that_the_ledger_can_take() -> Outcome {
    struct Verbose(Arc<Mutex<usize>>);
    impl Service for Verbose {
        type Request = ();
        type Answer = String;

        async fn call(&self, (): &(), _: CallId) -> Result<String, tarn::Error> {
            *self.0.lock().unwrap() += 1;
            Ok("x".repeat(300_000))
        }

        fn only_reads(&self, _: &Self::Request) -> bool {
            true
        }
    }
    let (job, calls) = (Job::new("test"), Arc::default());
    job.source("read", "in", Json)
        .key_by(|key: &u64| *key)
        .lookup("ask", Lookup::new(Verbose(Arc::clone(&calls))), |_| Some(()), |key, _| key)
        .sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", 0..40);
    run.step()?;
    while *calls.lock().unwrap() < 40 {
        std::thread::yield_now();
    }
    let mut before = 0;
    run.step_until(|run| {
        assert!(run.written("out") - std::mem::replace(&mut before, run.written("out")) <= 3);
        before == 40
    })?;
    run.crash()
}

#[test]
fn an_answer_that_no_ledger_could_take_fails_its_record() -> Outcome {
    struct Verbose;
    impl Service for Verbose {
        type Request = usize;
        type Answer = String;

        async fn call(&self, length: &usize, _: CallId) -> Result<String, tarn::Error> {
            Ok("x".repeat(*length))
        }

        fn only_reads(&self, _: &Self::Request) -> bool {
            true
        }
    }
    let (job, lookup) = (Job::new("test"), Lookup::new(Verbose).timeout(Duration::from_secs(600)));
    job.dead_letters("failed");
    let lengths = job.source("read", "in", Json).key_by(|length: &usize| *length);
    lengths.lookup("ask", lookup, |length| Some(*length), |length, _| length).sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", [64 << 20, 5]);
    run.step_until(|run| run.written("out") + run.written("failed") == 2)?;
    assert_eq!(run.take_text("out"), ["5"]);
    assert!(run.take_text("failed")[0].contains("have the service answer with less"));
    run.crash()
}

fn different_ids(gate: &Gate) -> usize {
    BTreeSet::from_iter(gate.attempts().into_iter().map(|(_, id)| id)).len()
}

#[test]
fn records_that_waited_while_an_upgrade_added_the_lookup_have_ids_of_their_own() -> Outcome {
    #[derive(Clone, serde::Serialize, serde::Deserialize)]
    struct Event(u64);

    impl tarn::Timed for Event {
        fn event_time_us(&self) -> u64 {
            self.0
        }
    }

    for stage in ["sort", "reorder", "join"] {
        let (gate, span) = (Gate::default(), Duration::from_secs(60));
        gate.release([1]);
        let job = |has_lookup: bool| {
            let job = Job::new("test");
            let read =
                |name| job.timed_source::<Event>(name, name, Json, tarn::Watermarks::lagging(span)).key_by(|_| ());
            let (early, last) = (read("early"), read("last"));
            let mut held = match stage {
                "sort" => early.union(last).sort_by_time(stage, |_| ()).0,
                "reorder" => early.union(last).reorder(stage, 0, |event| event.0),
                _ => early.interval_join(stage, last, span, span).0.map("left", |pair, _| pair.left),
            };
            if has_lookup {
                held = held.lookup("ask", Lookup::new(gate.clone()), |event| (event.0 > 0).then_some(1), |it, _| it);
            }
            held.sink("out", Json);
            job
        };
        let mut run = TestRun::new(job(false), 2)?;
        send(&mut run, "early", [1, 1, 2, 3, 4, 5, 5]);
        let mut run = run.restart_as(job(true), 2)?;
        send(&mut run, "last", [0]);
        run.end_input();
        run.step_until(|_| gate.attempts().len() == 7)?;
        assert_eq!(different_ids(&gate), 7, "after the {stage}");
    }
    Ok(())
}

#[test]
fn a_rollback_keeps_the_id_of_a_call_whose_key_was_chosen_by_chance() {
    // A step that is taken afresh has another seed.
    let first_call = |seed| {
        let (job, gate) = (Job::new("test"), Gate::default());
        job.source::<u64>("read", "in", Json)
            .map("route", |number, cx| (cx.random(), number))
            .key_by(|(bank, _)| *bank)
            .lookup("charge", Lookup::new(gate.clone()), |(_, number)| Some(*number), |record, _| record)
            .sink("out", Json);
        let mut run = TestRun::with_faults(job, 1, seed).unwrap();
        send(&mut run, "in", [1]);
        run.step_until(|_| !gate.attempts().is_empty()).unwrap();
        gate.attempts()[0]
    };
    assert_eq!(first_call(1), first_call(2), "the call was made again under another id");
}
