//! A run from its warm-up on: the measured script, the drain, the check and the report.

use super::reckoning::Totals;
use super::report::rounded;
use super::{Report, Run};
use crate::check::check;
use crate::clock::{Span, millis, now_us};
use crate::contract::Stream;
use crate::history::History;
use crate::rig::stolen_seconds_per_core;
use crate::transport::Batch;
use anyhow::Result;
use std::time::{Duration, Instant};

/// The workload's quiet before the closing payments.
const QUIET: Duration = Duration::from_secs(3);
/// How long the reader goes on after the last verdict that is owed, in case of one that is not.
const LINGER: Duration = Duration::from_millis(500);

impl Run {
    pub(super) fn perform(mut self, script: impl FnOnce(&mut Run) -> Result<()>) -> Report {
        let mut report = Report::new(&self.narrator.name, &self.options, self.seed);
        let loaded_us = now_us();
        let warmed = self.warm_up();
        self.measure_from_now();
        report.note_problem(warmed.and_then(|()| script(&mut self)));
        let (first, last) = (std::mem::take(&mut self.first), self.totals());
        report.note_usage(&first, &last);
        (report.notes, report.figures) = (std::mem::take(&mut self.notes), std::mem::take(&mut self.figures));
        report.start_s = rounded(self.start_time.as_secs_f64());

        self.set_rate(0);
        self.engine.hurry();
        self.narrator.stop_following();
        self.say("draining, and then sending the closing payments");
        let drained = self.await_answers();
        let measured = Span::since(first.at_us);
        report.note_problem(drained.and_then(|()| if self.is_over { Ok(()) } else { self.close() }));
        report.note_waits(&self.waits(measured));
        report.warm_up_worst_wait_ms =
            millis(self.waits(Span { from_us: loaded_us, until_us: first.at_us }).worst_us());

        let (workload, receipts) = self.load.finish();
        let (verdicts, rejects) = (self.verdicts.finish(), self.rejects.finish());
        let history = History { workload, receipts, verdicts, rejects, disturbances: self.disturbances.clone() };
        report.note_history(&history, measured);
        report.note_faults(std::mem::take(&mut self.faults), &history, measured, |span| self.waits(span));
        let judged = self.judge(&history, &mut report);
        report.note_problem(judged);
        report.note_engine(&self.totals().watch);
        report.problems.extend(self.engine.logged_bugs());
        report.correct = report.violations == 0 && report.problems.is_empty();
        if !report.correct {
            report.notes.extend(self.engine.stalls());
        }
        report
    }

    pub(super) fn totals(&self) -> Totals {
        // This only refreshes the watch. If the engine is gone, whatever waits for it next says so.
        _ = self.engine.status();
        let payments = self.processed().unwrap_or_else(|_| self.verdicts.count());
        let cpu = self.engine.cpu().unwrap_or_default();
        let stolen_seconds = stolen_seconds_per_core(self.options.engine.cpu_list().as_deref()).unwrap_or_default();
        Totals { at_us: now_us(), payments, cpu, stolen_seconds, watch: self.engine.watch() }
    }

    fn close(&self) -> Result<()> {
        self.hold(QUIET)?;
        let rate = self.options.rate().max(5000);
        self.load.reschedule(|workload, now_us| workload.close(now_us, rate));
        self.await_count("closing payments to fall due", self.load.final_count(), || self.load.due_count())?;
        self.await_answers()?;
        self.hold(LINGER)
    }

    fn judge(&self, history: &History, report: &mut Report) -> Result<()> {
        self.say("reading the output again, and checking every verdict");
        let began = Instant::now();
        let reread = |stream: Stream, partition, see: &mut dyn FnMut(&Batch)| {
            self.transport.reread(stream.name(), partition, see)
        };
        let judgement = check(history, &self.options.parameters, &self.options.tolerances, &reread)?;
        let (verdicts, violations) = (judgement.verdicts, judgement.findings.count());
        let seconds = began.elapsed().as_secs_f64();
        self.say(format_args!("checked {verdicts} verdicts in {seconds:.1} s; violations: {violations}"));
        report.note_judgement(&judgement);
        Ok(())
    }
}
