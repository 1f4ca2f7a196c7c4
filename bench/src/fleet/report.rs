//! The numbers of a run on many machines.

use super::apart::Untouched;
use super::incidents::Incident;
use super::storage::StorageReport;
use super::usage::Usage;
use crate::clock::{Span, millis};
use crate::rig::Recovery;
use crate::waits::Timeline;
use serde::Serialize;
use std::collections::BTreeMap;

const PEAK_P99_MAX_MS: f64 = 1000.0;
const MEDIAN_RISE_MAX_US: u64 = 100_000;
/// A rate counts as the peak only if it was held this long.
const PEAK_SECONDS_MIN: f64 = 60.0;

/// What the judge prints, as one line of JSON.
#[derive(Default, Serialize)]
pub struct Report {
    /// Whether no rule was broken and nothing else went wrong.
    pub correct: bool,
    /// Whether relays took the job's place, so that only rules 1 and 8 were checked.
    pub control: bool,
    pub violations: u64,
    pub problems: Vec<String>,
    /// How many verdicts were checked.
    pub verdicts: u64,
    pub lookup_timeouts: u64,
    /// Bursts and timers were checked at one terminal in so many, and so many random words for repeats.
    pub sample_one_in: u64,
    /// Whether rule 8 was checked.
    pub reread: bool,
    /// The first step for which it was.
    pub reread_from: usize,
    pub seed: u64,
    pub workers: usize,
    pub parallelism: u32,
    /// The highest rate that held for 60 s.
    pub peak_rate: Option<u64>,
    /// Over all steps and the drain.
    pub worst_wait_ms: f64,
    /// The same for each broker, of the payments whose input and output have no replica on it.
    pub apart_from_broker: Vec<Untouched>,
    /// How far the furthest machine's clock was from the judge's. The clients allow for theirs.
    pub clock_offset_ms: f64,
    /// How often a worker dropped out of the job, for whatever reason.
    pub evictions: u64,
    pub takeovers: u64,
    pub rollbacks: u64,
    pub checkpoints: u64,
    pub steps: Vec<StepReport>,
    pub incidents: Vec<Incident>,
    /// [Each second of the load](super::delays::by_second), which tells faults apart where their incidents run together.
    pub by_second: Vec<(u64, u64, f64)>,
    /// The engine's own account of its latest recoveries.
    pub recoveries: Vec<Recovery>,
    /// The sums of the counters of the workers that were up at the end.
    pub counters: BTreeMap<String, u64>,
}

/// One step of the load. A verdict counts towards the step in which it was seen.
#[derive(Serialize)]
pub struct StepReport {
    #[serde(flatten)]
    pub pace: Pace,
    /// The median wait, the p99 and the worst, counted from when Kafka acknowledged each payment.
    pub from_acknowledgement_ms: [f64; 3],
    /// For each broker, the payments whose input and output have no replica on it.
    pub apart_from_broker: Vec<Untouched>,
    /// The furthest that a client was behind in handing inputs to its producer. If it is small, the load kept up.
    pub worst_send_lag_ms: f64,
    /// The longest that Kafka then took to acknowledge one. Both are part of the waits.
    pub worst_append_ms: f64,
    pub evictions: u64,
    pub checkpoints: usize,
    /// The share of the time in which the job was running and protected.
    pub protected_share: f64,
    /// How fast the sums of the workers' `kafka_*` counters grew, if the engine has any.
    pub kafka_per_second: BTreeMap<String, u64>,
    pub payments_per_core_second: u64,
    #[serde(flatten)]
    pub usage: Usage,
    #[serde(flatten)]
    pub storage: StorageReport,
}

/// How the output kept up with a rate.
#[derive(Serialize)]
pub struct Pace {
    pub rate: u64,
    pub seconds: f64,
    pub achieved_rate: u64,
    pub p50_wait_ms: f64,
    pub p99_wait_ms: f64,
    pub p999_wait_ms: f64,
    pub worst_wait_ms: f64,
    /// Whether the p99 wait was under a second, the output kept up, and the median rose by less than 100 ms.
    pub held: bool,
}

impl Pace {
    pub fn new(timeline: &Timeline, rate: u64, span: Span) -> Pace {
        let waits = timeline.during(span);
        let median_us = |part| timeline.during(span.part(part, 4)).quantile_us(0.5);
        let (achieved_rate, p99_wait_ms) = (waits.count() as f64 / span.seconds(), millis(waits.quantile_us(0.99)));
        let has_kept_up = achieved_rate > 0.95 * rate as f64 && median_us(3) < median_us(1) + MEDIAN_RISE_MAX_US;
        Pace {
            rate,
            seconds: span.seconds(),
            achieved_rate: achieved_rate as u64,
            p50_wait_ms: millis(waits.quantile_us(0.5)),
            p99_wait_ms,
            p999_wait_ms: millis(waits.quantile_us(0.999)),
            worst_wait_ms: millis(waits.worst_us()),
            held: has_kept_up && p99_wait_ms < PEAK_P99_MAX_MS,
        }
    }

    pub fn may_be_peak(&self) -> bool {
        self.held && self.seconds >= PEAK_SECONDS_MIN
    }
}
