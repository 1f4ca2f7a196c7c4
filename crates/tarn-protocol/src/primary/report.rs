//! Rule 3: report a tick only when no later step can have it, and the log through it is both in the ledger and
//! acknowledged by every standby.

use super::{Phase, Primary};
use crate::message::Report;
use crate::{Config, Safeguard, Tick};

impl Primary {
    /// Lowers a worker's report to what holds for this task too.
    pub fn add_to_report(&self, config: &Config, report: &mut Report) {
        report.tick = report.tick.min(self.reportable_tick(config));
        report.cut_held = report.cut_held.min(self.cuts.held_by(&self.replicas));
        report.uploaded = report.uploaded.min(self.cuts.uploaded);
        report.lost_decisions |= matches!(self.phase, Phase::LostDecisions);
    }

    /// How much of the log is safe.
    pub(super) fn confirmed(&self, config: &Config) -> u64 {
        let in_ledger = if config.keeps(Safeguard::LedgerGate) { self.in_ledger } else { self.log.end() };
        self.replicas.steps_acked().map(|(acked, _)| acked).fold(in_ledger, u64::min).max(self.log.first())
    }

    fn reportable_tick(&self, config: &Config) -> Option<Tick> {
        // A new incarnation reports nothing until rule 8's check has passed.
        if !matches!(self.phase, Phase::Live) {
            return None;
        }
        self.log.get(self.confirmed(config)).map_or(self.clock, |step| step.tick).before()
    }
}
