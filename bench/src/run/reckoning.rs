//! Working out a [`Report`]'s figures from what a run has gathered.

use super::report::{ratio, rounded};
use super::{FaultReport, Options, Report};
use crate::check::Judgement;
use crate::clock::{Span, millis};
use crate::history::History;
use crate::rig::{Cpu, Watch};
use crate::waits::Waits;
use anyhow::Result;

/// The running totals, at one end of the measured time.
#[derive(Default)]
pub struct Totals {
    pub at_us: u64,
    pub payments: u64,
    pub cpu: Cpu,
    pub stolen_seconds: f64,
    pub watch: Watch,
}

impl Report {
    pub(super) fn new(scenario: &str, options: &Options, seed: u64) -> Report {
        Report {
            scenario: scenario.to_owned(),
            engine: options.engine.flink.map_or("tarn".to_owned(), |state| format!("flink-{}", state.name())),
            checkpoint_interval_s: options.engine.checkpoint_interval.as_secs_f64(),
            cores: options.engine.cpu_list().map(|cpus| cpus.len()),
            transport: if options.kafka.is_some() { "kafka" } else { "embedded" },
            seed,
            workers: options.engine.workers(),
            parallelism: options.engine.parallelism(),
            tolerate: options.engine.tolerate,
            offered_rate: options.rate(),
            ..Report::default()
        }
    }

    pub(super) fn note_problem(&mut self, outcome: Result<()>) {
        self.problems.extend(outcome.err().map(|error| format!("{error:#}")));
    }

    pub(super) fn note_usage(&mut self, first: &Totals, last: &Totals) {
        let seconds = Span { from_us: first.at_us, until_us: last.at_us }.seconds();
        let (payments, cpu) = ((last.payments - first.payments) as f64, last.cpu - first.cpu);
        self.seconds = rounded(seconds);
        self.achieved_rate = ratio(payments, seconds) as u64;
        self.payments_per_core_second = ratio(payments, cpu.seconds()) as u64;
        self.payments_per_core_second_without_launcher = ratio(payments, cpu.others_seconds) as u64;
        self.cores_busy = ratio(cpu.seconds(), seconds);
        self.stolen_share = ratio(last.stolen_seconds - first.stolen_seconds, seconds);
        self.launcher_cpu_share = ratio(cpu.launcher_seconds, cpu.seconds());

        let bytes = |name| last.watch.counter(name).saturating_sub(first.watch.counter(name));
        [self.payload_bytes, self.decision_bytes, self.overhead_bytes, self.state_bytes] =
            ["payload_bytes", "decision_bytes", "overhead_bytes", "state_bytes"].map(bytes);
        self.recovery_bytes = ratio((self.decision_bytes + self.overhead_bytes) as f64, self.payload_bytes as f64);
        self.recovery_bytes_per_standby = ratio(self.recovery_bytes, self.tolerate.into());
        [self.decision_bytes_to_standbys, self.decision_bytes_carried, self.decision_bytes_to_ledger] =
            ["decision_bytes_to_standbys", "decision_bytes_carried", "decision_bytes_to_ledger"].map(bytes);
        self.ledger_requests = bytes("kafka_ledger_requests");
        self.decision_bytes_per_payment = ratio(self.decision_bytes as f64, payments);
        [self.rebuild_core_seconds, self.checkpoint_core_seconds] =
            ["rebuild_ms", "checkpoint_ms"].map(|name| bytes(name) as f64 / 1e3);
        self.relayed_bytes = bytes("relayed_bytes");
        self.state_bytes_per_payload_byte = ratio(self.state_bytes as f64, self.payload_bytes as f64);
        (self.peak_rss_bytes, self.peak_worker_rss_bytes) =
            (last.watch.peak_rss_bytes, last.watch.peak_worker_rss_bytes);
    }

    pub(super) fn note_waits(&mut self, waits: &Waits) {
        [self.p50_wait_ms, self.p99_wait_ms, self.p999_wait_ms] =
            [0.5, 0.99, 0.999].map(|it| millis(waits.quantile_us(it)));
        self.worst_wait_ms = millis(waits.worst_us());
    }

    pub(super) fn note_history(&mut self, history: &History, measured: Span) {
        self.gap_ms = gap_ms(history, measured);
        let mut appends = Waits::default();
        let payment_lanes = &history.receipts.by_lane[..history.receipts.lanes.for_payments];
        for [before, receipt] in payment_lanes.iter().flat_map(|receipts| receipts.array_windows()) {
            if let Some(until_us) = receipt.acknowledged_us
                && measured.contains(receipt.handed_us)
            {
                appends.record(Span { from_us: history.workload.due_us(before.below), until_us }.length_us());
            }
        }
        self.p99_append_ms = millis(appends.quantile_us(0.99));
    }

    pub(super) fn note_faults(
        &mut self,
        faults: Vec<FaultReport>,
        history: &History,
        measured: Span,
        waits: impl Fn(Span) -> Waits,
    ) {
        self.faults = faults;
        let mut until_us = measured.until_us;
        for fault in self.faults.iter_mut().rev() {
            let span = Span { from_us: fault.struck_us, until_us };
            (fault.worst_wait_ms, fault.gap_ms) = (millis(waits(span).worst_us()), gap_ms(history, span));
            until_us = fault.struck_us;
        }
        self.protected_again_ms = self.faults.iter().filter_map(|fault| fault.protected_again_ms).reduce(f64::max);
    }

    pub(super) fn note_judgement(&mut self, judgement: &Judgement) {
        (self.verdicts_checked, self.lookup_timeouts) = (judgement.verdicts, judgement.lookup_timeouts);
        (self.violations, self.findings) = (judgement.findings.count(), judgement.findings.to_string());
    }

    pub(super) fn note_engine(&mut self, watch: &Watch) {
        let status = &watch.status;
        (self.takeovers, self.rollbacks, self.handovers) = (status.takeovers, status.rollbacks, status.handovers);
        (self.checkpoints, self.leader_changes) = (status.checkpoints, watch.leader_changes);
        self.refused_commits = status.refused_commits.max(watch.counter("refused_commits"));
        self.refused_messages = watch.counter("refused_messages");
        self.worker_restarts = watch.worker_processes().saturating_sub(self.workers as usize);
    }
}

fn gap_ms(history: &History, span: Span) -> f64 {
    millis(history.verdicts.iter().map(|sightings| sightings.gap_us(span)).max().unwrap_or(0))
}
