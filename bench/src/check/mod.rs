//! The checker: the nine rules of a correct run, judged from a [`History`] and a second reading of the output.
//!
//! It reads the partitions side by side, and follows each card as it goes (`cards`). What the later passes need of a
//! verdict is kept as a `Passage`. Passages are then sorted into each merchant's order (`merchants`), and into each
//! terminal's (`terminals`). After a mismatch a pass carries on from what the verdict claims, so that one fault gives
//! one message and not a cascade.
//!
//! A run that is too large for that is judged by [`streaming`].

mod cards;
mod findings;
mod inputs;
mod merchants;
mod passage;
mod random;
mod reread;
pub mod streaming;
mod terminals;

pub use findings::{Findings, Rule};

use crate::clock::{Span, micros};
use crate::contract::{Parameters, Stream};
use crate::history::History;
use crate::transport::Batch;
use crate::workload::Workload;
use anyhow::Result;
use std::time::Duration;

/// How far from the ideal an engine's timing may be. Nothing else has a tolerance.
#[derive(Clone, Debug, clap::Args)]
pub struct Tolerances {
    /// How far the engine's clocks may differ from the checker's
    #[arg(long, default_value = "1ms", value_parser = humantime::parse_duration)]
    pub clock_skew: Duration,
    /// How late a timer may be, not counting faults and overloads
    #[arg(long, default_value = "250ms", value_parser = humantime::parse_duration)]
    pub timer_slack: Duration,
    /// How much older than a payment a flag that it misses may be, not counting faults and overloads
    #[arg(long, default_value = "2s", value_parser = humantime::parse_duration)]
    pub flag_slack: Duration,
}

/// Shows its last argument all that a partition of an output stream holds.
pub type Reread<'a> = dyn Fn(Stream, u32, &mut dyn FnMut(&Batch)) -> Result<()> + Sync + 'a;

/// What a check found.
pub struct Judgement {
    /// Every violation.
    pub findings: Findings,
    /// How many verdicts were followed through every chain.
    pub verdicts: u64,
    /// How many of them had no answer from the risk service in time.
    pub lookup_timeouts: u64,
}

/// What every pass needs.
struct Case<'a> {
    workload: &'a Workload,
    /// When a fault or an overload excused late timers and flags. They do not overlap.
    disturbances: &'a [Span],
    parameters: &'a Parameters,
    tolerances: &'a Tolerances,
    findings: &'a Findings,
}

/// What the passes over the inputs and the output need besides.
struct Evidence<'a> {
    history: &'a History,
    reread: &'a Reread<'a>,
}

/// Judges a run that has drained. An error means that the output could not be read again.
pub fn check(
    history: &History,
    parameters: &Parameters,
    tolerances: &Tolerances,
    reread: &Reread<'_>,
) -> Result<Judgement> {
    let (findings, evidence) = (Findings::default(), Evidence { history, reread });
    let History { workload, disturbances, .. } = history;
    let case = Case { workload, disturbances, parameters, tolerances, findings: &findings };
    let answered = inputs::Answered::new(history.receipts.end());
    let cards::Outcome { mut passages, lookup_timeouts } = cards::check(&case, &evidence, &answered)?;
    let flags = inputs::check(&case, &evidence, &answered)?;
    random::check(&case, &passages);
    merchants::check(&case, &mut passages, &flags);
    terminals::check(&case, &mut passages);
    Ok(Judgement { findings, verdicts: passages.len() as u64, lookup_timeouts })
}

impl Case<'_> {
    /// Whether a reading of `earlier_us` cannot have been taken before one of `later_us`, even on another clock.
    fn is_out_of_order(&self, earlier_us: u64, later_us: u64) -> bool {
        earlier_us > later_us.saturating_add(micros(self.tolerances.clock_skew))
    }

    /// Whether more than `slack` of `span` went by with nothing disturbing the engine.
    fn is_overdue(&self, span: Span, slack: Duration) -> bool {
        let allowed_us = micros(slack + self.tolerances.clock_skew);
        let excused_us = || self.disturbances.iter().map(|other| other.overlap_us(span)).sum::<u64>();
        span.length_us() > allowed_us && span.length_us() > allowed_us + excused_us()
    }
}
