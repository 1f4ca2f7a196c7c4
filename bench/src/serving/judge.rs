//! Whether each request was scored once, and how long callers waited.
//!
//! An answer has its card's count and sum for the last hour. So in a run of under an hour, a card's answers must count
//! 1, 2, 3 and so on, and each sum must be the one before plus that payment. A request that is scored twice leaves a gap.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use std::ops::Range;
use std::time::Duration;

/// That of the example.
const DEADLINE: Duration = Duration::from_millis(100);
const VIOLATIONS_SHOWN: usize = 10;

/// A request and its answer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Call {
    pub id: u64,
    pub card: u64,
    pub cents: u64,
    pub due: Duration,
    pub wait: Duration,
    pub features: Features,
}

#[derive(Deserialize)]
pub struct Answer {
    pub id: Value,
    #[serde(flatten)]
    pub features: Features,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
pub struct Features {
    count_1h: u64,
    spent_1h: u64,
}

impl Call {
    /// Half the ids are numbers, and half are strings.
    pub fn id_as_sent(&self) -> Value {
        if self.id.is_multiple_of(2) { self.id.into() } else { format!("payment-{}", self.id).into() }
    }

    pub fn body(&self) -> Bytes {
        let (Call { card, cents, .. }, id, terminal) = (self, self.id_as_sent(), self.cents % 1000);
        format!(r#"{{"id":{id},"card":"card-{card}","terminal":"terminal-{terminal}","cents":{cents}}}"#).into()
    }
}

/// The first break in each of the first few cards whose answers do not add up.
pub fn violations(calls: &[Call]) -> Vec<String> {
    let mut calls = Vec::from_iter(calls);
    calls.sort_unstable_by_key(|call| (call.card, call.features.count_1h));
    let first_break = |of_card: &[&Call]| {
        let mut expected = Features::default();
        of_card.iter().find_map(|call| {
            expected = Features { count_1h: expected.count_1h + 1, spent_1h: expected.spent_1h + call.cents };
            (call.features != expected).then(|| format!("{call:?} should have {expected:?}"))
        })
    };
    calls.chunk_by(|one, next| one.card == next.card).filter_map(first_break).take(VIOLATIONS_SHOWN).collect()
}

#[derive(Serialize)]
pub struct Waits {
    requests: usize,
    /// Of the requests, those whose real answer took longer than the deadline.
    missed_percent: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub worst_ms: f64,
}

impl Waits {
    /// Of the requests that were due within `span`.
    pub fn of(calls: &[Call], span: &Range<Duration>) -> Waits {
        let mut waits = Vec::from_iter(calls.iter().filter(|call| span.contains(&call.due)).map(|call| call.wait));
        waits.sort_unstable();
        let (requests, in_time) = (waits.len(), waits.partition_point(|wait| *wait <= DEADLINE));
        let percentile =
            |percent: usize| waits.get(requests.saturating_sub(1) * percent / 100).copied().unwrap_or_default();
        let [p50_ms, p99_ms, worst_ms] = [50, 99, 100].map(|it| percentile(it).as_micros() as f64 / 1e3);
        Waits {
            requests,
            missed_percent: 100.0 * (requests - in_time) as f64 / requests as f64,
            p50_ms,
            p99_ms,
            worst_ms,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payment_that_is_counted_twice_or_forgotten_is_found() {
        let count = |answers: [(u64, u64); 2]| {
            let call =
                |(count_1h, spent_1h)| Call { cents: 5, features: Features { count_1h, spent_1h }, ..Call::default() };
            violations(&answers.map(call)).len()
        };
        assert_eq!(
            [[(2, 10), (1, 5)], [(1, 5), (3, 15)], [(1, 5), (1, 5)], [(1, 5), (2, 11)]].map(count),
            [0, 1, 1, 1]
        );
    }
}
