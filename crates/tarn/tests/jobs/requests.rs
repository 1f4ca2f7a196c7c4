//! A record is never given the answer to another request than its own.

use crate::*;
use serde::Deserialize;
use std::collections::HashSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tarn::format::Json;
use tarn::{CallId, Data, Job, Lookup, Service};
use tokio::sync::watch;

/// Gives each card's number as its risk, in the order in which the cards came. It is slow about card 0.
struct Risk<R> {
    is_released: watch::Sender<bool>,
    answer_count: watch::Sender<usize>,
    request: std::marker::PhantomData<fn(R)>,
}

impl<R: Clone + IntoIterator<Item = u64> + Serialize + Send + Sync + 'static> Service for Risk<R> {
    type Request = R;
    type Answer = Vec<u64>;

    async fn call(&self, cards: &R, _: CallId) -> Result<Vec<u64>, tarn::Error> {
        let risks = Vec::from_iter(cards.clone());
        self.is_released.subscribe().wait_for(|is_released| risks != [0] || *is_released).await?;
        self.answer_count.send_modify(|count| *count += 1);
        Ok(risks)
    }

    fn only_reads(&self, _: &Self::Request) -> bool {
        true
    }
}

/// Asks about card 0, and then about the cards from 1 to 50. That answer comes first, and `fault` strikes while it waits.
/// Gives whether every card got its own risk.
fn scores_rightly<
    T: Data + IntoIterator<Item = u64>,
    R: Clone + IntoIterator<Item = u64> + Serialize + Send + Sync + 'static,
>(
    make: impl Fn(Vec<u64>) -> T + Send + Sync + 'static,
    ask: impl Fn(&T) -> R + Send + Sync + 'static,
    fault: fn(&mut TestRun) -> Outcome,
) -> Result<bool, tarn::Error> {
    let (job, is_released, answer_count) = (Job::new("test"), watch::Sender::new(false), watch::Sender::new(0));
    let risk =
        Risk { is_released: is_released.clone(), answer_count: answer_count.clone(), request: Default::default() };
    let finish = |cards: T, outcome| outcome == tarn::Outcome::Answered(Vec::from_iter(cards));
    job.source("read", "in", Json)
        .key_by(|_| 0)
        .map("make", move |cards, _| make(cards))
        .lookup("ask", Lookup::new(risk).timeout(Duration::from_secs(600)), move |cards| Some(ask(cards)), finish)
        .sink("out", Json);
    let mut run = TestRun::new(job, 1)?;
    send(&mut run, "in", [vec![0], Vec::from_iter(1..=50)]);
    run.step_until(|_| *answer_count.borrow() == 1)?;
    // The answer reaches the task just after it is counted.
    std::thread::sleep(Duration::from_millis(50));
    run.step()?;
    fault(&mut run)?;
    is_released.send_replace(true);
    run.step_until(|run| run.written("out") == 2)?;
    Ok(take::<bool>(&mut run, "out") == [true; 2])
}

const NO_FAULT: fn(&mut TestRun) -> Outcome = |_| Ok(());
const REPLAY: fn(&mut TestRun) -> Outcome = TestRun::crash;
const RESTORE: fn(&mut TestRun) -> Outcome = |run| run.cut().and_then(|_| run.crash());

#[test]
fn a_queue_in_a_hash_sets_order_stops_the_replay_that_would_give_its_cards_other_risks() -> Outcome {
    #[derive(Clone, Serialize, Deserialize)]
    #[serde(transparent)]
    struct Queue(Vec<u64>);

    impl IntoIterator for Queue {
        type Item = u64;
        type IntoIter = std::vec::IntoIter<u64>;

        fn into_iter(self) -> Self::IntoIter {
            self.0.into_iter()
        }
    }

    let shuffled = |cards| Queue(HashSet::<u64>::from_iter(cards).into_iter().collect());
    assert!(scores_rightly(shuffled, Queue::clone, RESTORE)?);
    assert!(scores_rightly(shuffled, Queue::clone, REPLAY).is_err());
    Ok(())
}

#[test]
fn so_does_another_request_about_the_same_record() {
    let hidden = AtomicU64::new(0);
    let ask = move |cards: &Vec<u64>| if cards.len() > 1 { vec![1 + hidden.fetch_add(1, Relaxed)] } else { vec![0] };
    let error = scores_rightly(|cards| cards, ask, REPLAY).unwrap_err().to_string();
    assert!(error.contains("stage \"ask\"") && error.contains("asked its service something else"), "{error}");
}

#[test]
fn an_answer_that_goes_by_the_order_of_a_records_set_still_matches_that_record() -> Outcome {
    let listed = |cards: &HashSet<u64>| Vec::from_iter(cards.iter().copied());
    assert!(scores_rightly(HashSet::from_iter, listed, NO_FAULT)?);
    assert!(scores_rightly(HashSet::from_iter, listed, RESTORE)?);
    assert!(scores_rightly(HashSet::from_iter, listed, REPLAY).is_err());
    Ok(())
}

#[test]
fn a_whole_set_may_be_asked_about_in_any_order() -> Outcome {
    for fault in [NO_FAULT, RESTORE, REPLAY] {
        assert!(scores_rightly(HashSet::<u64>::from_iter, HashSet::clone, fault)?);
    }
    Ok(())
}
