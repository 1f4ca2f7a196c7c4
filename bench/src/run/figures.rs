//! What a script can measure for itself, and add to the report.

use super::Run;
use super::report::ratio;
use crate::clock::{Span, millis};
use crate::contract::Stream;
use anyhow::Result;
use serde_json::{Value, json};

impl Run {
    /// Adds a field to the report.
    pub fn record(&mut self, name: &str, figure: impl Into<Value>) {
        self.figures.insert(name.to_owned(), figure.into());
    }

    /// Adds a quotient to the report, rounded as its own are.
    pub fn record_ratio(&mut self, name: &str, numerator: f64, denominator: f64) {
        self.record(name, ratio(numerator, denominator));
    }

    /// Adds the waits of the measured time so far to the report.
    pub fn record_waits(&mut self, name: &str) {
        let waits = self.waits(Span::since(self.first.at_us));
        let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|share| millis(waits.quantile_us(share)));
        let worst = millis(waits.worst_us());
        self.record(
            name,
            json!({ "p50_wait_ms": p50, "p99_wait_ms": p99, "p999_wait_ms": p999, "worst_wait_ms": worst }),
        );
    }

    /// Leaves all that has happened so far out of the measured time.
    pub fn measure_from_now(&mut self) {
        self.first = self.totals();
    }

    /// Tells the checker that the engine is given more than it can take, so that any timer or flag may be late.
    pub fn excuse_overload(&mut self) {
        self.disturbances = vec![Span { from_us: 0, until_us: u64::MAX }];
    }

    /// How many payments have fallen due. While the writers lag, this takes the few flags among them for payments.
    pub fn payments_due(&self) -> u64 {
        let unsent = self.load.due_count().saturating_sub(self.load.acknowledged_below());
        self.payments_acknowledged() + unsent
    }

    /// How many payments are in the input.
    pub fn payments_acknowledged(&self) -> u64 {
        self.load.owed().verdicts
    }

    /// How many payments the engine has done its work for. Flink's verdicts count once written, because it commits them
    /// too seldom for a rate to be read from that.
    pub fn processed(&self) -> Result<u64> {
        match self.options.engine.flink {
            Some(_) => self.kafka()?.written_count(Stream::Verdicts.name()),
            None => Ok(self.verdicts.count()),
        }
    }
}
