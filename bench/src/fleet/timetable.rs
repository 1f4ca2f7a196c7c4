//! The few numbers from which every client works out the same inputs.

use super::plan::Plan;
use crate::clock::{Span, micros};
use crate::workload::Workload;
use anyhow::Result;
use serde::{Deserialize, Serialize};

/// When things happen, by the judge's clock. The judge changes only what lies well ahead.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Timetable {
    pub seed: u64,
    /// When the steps are taken. It ends early if the engine cannot keep up.
    pub load: Span,
    /// How much longer than planned the first step is.
    overtime_us: u64,
    /// When the closing payments begin, and at what rate, once that is known.
    pub closing: Option<(u64, u64)>,
}

impl Timetable {
    pub fn new(plan: &Plan, from_us: u64) -> Timetable {
        let until_us = from_us + plan.steps.iter().map(|step| micros(step.duration)).sum::<u64>();
        Timetable {
            seed: plan.import_cards.unwrap_or_else(|| rand::random::<u32>().into()),
            load: Span { from_us, until_us },
            overtime_us: 0,
            closing: None,
        }
    }

    /// Has the first step last at least until `until_us`, and the others follow it.
    pub fn prolong_first_step(&mut self, plan: &Plan, until_us: u64) {
        let more_us = until_us.saturating_sub(self.load.from_us + micros(plan.steps[0].duration) + self.overtime_us);
        self.overtime_us += more_us;
        self.load.until_us += more_us;
    }

    /// The rate and the time of each step that is begun.
    pub fn steps(&self, plan: &Plan) -> Vec<(u64, Span)> {
        let (mut until_us, mut overtime_us) = (self.load.from_us, self.overtime_us);
        let steps = plan.steps.iter().map(|step| {
            let from_us = until_us;
            until_us = self.load.until_us.min(from_us + micros(step.duration) + std::mem::take(&mut overtime_us));
            (step.rate, Span { from_us, until_us })
        });
        steps.filter(|(_, span)| span.length_us() > 0).collect()
    }

    pub fn workload(&self, plan: &Plan) -> Result<Workload> {
        let mut workload = Workload::new(self.seed, &plan.shape)?;
        if plan.import_cards.is_some() {
            workload.assume_earlier_payments();
        }
        for (rate, span) in self.steps(plan) {
            match plan.preload && span.from_us == self.load.from_us {
                true => workload.preload(span.from_us, rate),
                false => workload.set_rate(span.from_us, rate),
            }
        }
        workload.set_rate(self.load.until_us, 0);
        if let Some((from_us, rate)) = self.closing {
            workload.close_all(from_us, rate);
        }
        Ok(workload)
    }
}
