//! The workload's numbers for one run. Outside scripts read them, so fields may be added but not renamed.

use super::Aftermath;
use crate::rig::Recovery;
use serde::Serialize;
use std::time::Duration;

/// What a run came to. Waits, rates, CPU and bytes cover the measured time, which leaves out the warm-up.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// Each fault's own figures. They come first, so that the end of a long line still shows the totals.
    pub faults: Vec<FaultReport>,
    /// The scenario's name.
    pub scenario: String,
    /// `tarn`, or `flink-` and how it keeps its state.
    pub engine: String,
    /// `embedded` or `kafka`.
    pub transport: &'static str,
    /// With `--seed`, it repeats the inputs.
    pub seed: u64,
    /// As given to `tarn run`.
    pub workers: u32,
    /// As given to `tarn run`.
    pub parallelism: u32,
    /// As given to `tarn run`.
    pub tolerate: u32,
    /// As given to `tarn run`.
    pub checkpoint_interval_s: f64,
    /// How many cores the engine had to itself, if it was given any.
    pub cores: Option<usize>,
    /// From the launch until the job was running and protected, with every process up.
    pub start_s: f64,
    /// The measured time.
    pub seconds: f64,
    /// Payments due each second.
    pub offered_rate: u64,
    /// Verdicts seen each second; for Flink, verdicts written.
    pub achieved_rate: u64,
    /// The highest rate held, if the scenario searched for it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub peak_rate: Option<u64>,
    /// The median time from when a payment was due until its verdict was seen.
    pub p50_wait_ms: f64,
    /// The same wait's 99th percentile.
    pub p99_wait_ms: f64,
    /// The same wait's 99.9th percentile.
    pub p999_wait_ms: f64,
    /// The longest wait.
    pub worst_wait_ms: f64,
    /// The longest wait before measuring began.
    pub warm_up_worst_wait_ms: f64,
    /// The part of the waits that comes before the engine: the 99th percentile, over requests, of the time from when
    /// the oldest input in one could have been due until it was acknowledged.
    pub p99_append_ms: f64,
    /// The longest time for which a partition that owed a verdict showed nothing new.
    pub gap_ms: f64,
    /// The longest time from a fault until every task had its standbys again.
    pub protected_again_ms: Option<f64>,
    /// Over the CPU time of all the engine's processes, living and dead.
    pub payments_per_core_second: u64,
    /// The same without the launcher, which does the work that is Kafka's in a cluster.
    pub payments_per_core_second_without_launcher: u64,
    /// How many cores the engine kept busy, the launcher included.
    pub cores_busy: f64,
    /// The launcher's share of that.
    pub launcher_cpu_share: f64,
    /// The share of the time for which a hypervisor kept the engine's cores from running. Above a few hundredths, distrust the waits.
    pub stolen_share: f64,
    /// What the workers say that making standbys cost.
    pub rebuild_core_seconds: f64,
    /// The same for checkpoints.
    pub checkpoint_core_seconds: f64,
    /// The most memory that the engine's processes had resident together.
    pub peak_rss_bytes: u64,
    /// The most that any one worker had.
    pub peak_worker_rss_bytes: u64,
    /// Bytes sent between tasks.
    pub payload_bytes: u64,
    /// Bytes of decisions sent.
    pub decision_bytes: u64,
    /// Those of them that went to standbys.
    pub decision_bytes_to_standbys: u64,
    /// Those that frames carried.
    pub decision_bytes_carried: u64,
    /// Those that went to the ledger.
    pub decision_bytes_to_ledger: u64,
    /// How many requests to Kafka those took.
    pub ledger_requests: u64,
    /// Bytes of decisions sent, over payments.
    pub decision_bytes_per_payment: f64,
    /// Bytes of any kind that workers passed on for others. They are in no other figure.
    pub relayed_bytes: u64,
    /// Bytes of headers and acknowledgements sent.
    pub overhead_bytes: u64,
    /// Bytes of state sent to standbys.
    pub state_bytes: u64,
    /// Decisions and overhead, over payload.
    pub recovery_bytes: f64,
    /// The same, over the number of standbys that a task has.
    pub recovery_bytes_per_standby: f64,
    /// State sent to standbys, over payload.
    pub state_bytes_per_payload_byte: f64,
    /// Over the whole run. In a run without faults, these are false alarms.
    pub takeovers: u64,
    /// Over the whole run.
    pub rollbacks: u64,
    /// Over the whole run.
    pub handovers: u64,
    /// Over the whole run.
    pub checkpoints: u64,
    /// Over the whole run.
    pub leader_changes: u64,
    /// Worker processes that were started in place of others.
    pub worker_restarts: usize,
    /// Messages from fenced tasks that workers turned away.
    pub refused_messages: u64,
    /// Commits by fenced sinks that the output store turned away.
    pub refused_commits: u64,
    /// Verdicts whose lookup timed out.
    pub lookup_timeouts: u64,
    /// Every verdict of the run.
    pub verdicts_checked: u64,
    /// How often a rule was broken.
    pub violations: u64,
    /// Some of those, in words.
    #[serde(skip)]
    pub findings: String,
    /// Figures of the scenario's own, each a field by itself.
    #[serde(flatten)]
    pub figures: serde_json::Map<String, serde_json::Value>,
    /// Figures of the scenario's own, in words.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub notes: Vec<String>,
    /// What else went wrong, such as an expectation of the scenario's.
    pub problems: Vec<String>,
    /// Where the run's logs were kept, if they were.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub logs: Option<String>,
    /// Whether there were no violations and no problems.
    pub correct: bool,
}

/// One fault. Its waits and gap are those that ended between it and the next.
#[derive(Clone, Debug, Default, Serialize)]
pub struct FaultReport {
    /// What was done, and to whom.
    pub fault: String,
    /// When.
    #[serde(skip)]
    pub struck_us: u64,
    /// How long after the last checkpoint.
    pub checkpoint_age_s: f64,
    /// The longest wait.
    pub worst_wait_ms: f64,
    /// The longest gap.
    pub gap_ms: f64,
    /// The time until every task had its standbys again, if that came.
    pub protected_again_ms: Option<f64>,
    /// How many takeovers it took.
    pub takeovers: u64,
    /// How many rollbacks it took.
    pub rollbacks: u64,
    /// The engine's own account.
    pub recoveries: Vec<Recovery>,
}

impl FaultReport {
    pub(super) fn new(fault: &str, struck_us: u64, checkpoint_age: Duration) -> FaultReport {
        let checkpoint_age_s = rounded(checkpoint_age.as_secs_f64());
        FaultReport { fault: fault.to_owned(), struck_us, checkpoint_age_s, ..FaultReport::default() }
    }

    pub(super) fn note_recovery(&mut self, protected_again_ms: f64, aftermath: &Aftermath) {
        self.protected_again_ms = Some(protected_again_ms);
        (self.takeovers, self.rollbacks) = (aftermath.takeovers(), aftermath.rollbacks());
        let is_since = |recovery: &&Recovery| recovery.at_unix_ms >= self.struck_us / 1000;
        self.recoveries = aftermath.after.recoveries.iter().filter(is_since).cloned().collect();
    }
}

impl Report {
    /// Adds a note for each fault, with its worst wait.
    pub fn list_faults(&mut self) {
        self.notes.extend(self.faults.iter().map(|it| format!("{:>7.0} ms  {}", it.worst_wait_ms, it.fault)));
    }

    /// Says on standard error what went wrong, if anything did.
    pub fn explain(&self) {
        let problems = self.problems.iter().map(|problem| format!("{}: {problem}\n", self.scenario));
        let logs = self.logs.iter().map(|logs| format!("{}: the logs are in {logs}\n", self.scenario));
        eprint!("{}{}", self.findings, problems.chain(logs).collect::<String>());
    }

    /// Makes the run incorrect, for this reason, unless an expectation about it is met.
    pub fn expect(&mut self, is_met: bool, otherwise: &str) {
        if !is_met {
            self.problems.push(otherwise.to_owned());
            self.correct = false;
        }
    }
}

pub(super) fn ratio(numerator: f64, denominator: f64) -> f64 {
    if denominator > 0.0 { rounded(numerator / denominator) } else { 0.0 }
}

pub(super) fn rounded(value: f64) -> f64 {
    (value * 1000.0).round() / 1000.0
}
