//! A lookup starts a call only when there is room for its answer, and a connection for it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;
use tarn::format::Json;
use tarn::testing::TestRun;
use tarn::{CallId, Error, Job, Lookup, Outcome, Service};
use tokio::sync::Semaphore;

const CALLS: usize = 2000;

/// Answers with so many bytes. The call about 0 waits for `gate`.
struct Documents {
    size_bytes: usize,
    gate: Arc<Semaphore>,
    calls: Arc<AtomicUsize>,
    connections: Option<Semaphore>,
}

impl Service for Documents {
    type Request = usize;
    type Answer = String;

    async fn call(&self, number: &usize, _: CallId) -> Result<String, Error> {
        self.calls.fetch_add(1, SeqCst);
        if *number == 0 {
            self.gate.acquire().await?.forget();
        }
        Ok("x".repeat(self.size_bytes))
    }

    fn only_reads(&self, _: &usize) -> bool {
        true
    }

    fn connections(&self) -> Option<&Semaphore> {
        self.connections.as_ref()
    }
}

/// How many calls are made while the first is unanswered, once `least` have been. Then all must be answered, in order.
fn calls_behind_a_slow_one(size_bytes: usize, connections: Option<usize>, least: usize) -> usize {
    let (gate, calls) = (Arc::new(Semaphore::new(0)), Arc::new(AtomicUsize::new(0)));
    let service = Documents {
        size_bytes,
        gate: gate.clone(),
        calls: calls.clone(),
        connections: connections.map(Semaphore::new),
    };
    let (job, lookup) = (Job::new("documents"), Lookup::new(service).timeout(Duration::from_secs(3600)));
    let finish = |number, outcome| matches!(outcome, Outcome::Answered(_)).then_some(number);
    job.source::<usize>("read", "in", Json)
        .key_by(|_| ())
        .lookup("ask", lookup, |it| Some(*it), finish)
        .sink("out", Json);
    let mut run = TestRun::new(job, 1).unwrap();
    (0..CALLS).for_each(|number| run.send("in", None, number.to_string().as_bytes()));
    let mut further_steps = 0..100;
    run.step_until(|_| calls.load(SeqCst) >= least && further_steps.next().is_none()).unwrap();
    let made = calls.load(SeqCst);
    gate.add_permits(1);
    run.step_until(|run| run.written("out") == CALLS).unwrap();
    assert!(run.take_text("out").into_iter().eq((0..CALLS).map(|number| number.to_string())));
    made
}

#[test]
fn large_answers_behind_a_slow_call_take_no_more_than_their_room() {
    let made = calls_behind_a_slow_one(64 << 10, None, 250);
    assert!(made < 300, "{made} answers of 64 KiB, in 16 MiB");
}

#[test]
fn small_answers_hold_up_no_call() {
    assert_eq!(calls_behind_a_slow_one(10, None, CALLS), CALLS);
}

#[test]
fn a_call_waits_for_a_connection() {
    assert_eq!(calls_behind_a_slow_one(10, Some(1), 1), 1);
    assert_eq!(calls_behind_a_slow_one(10, Some(2), CALLS), CALLS);
}
