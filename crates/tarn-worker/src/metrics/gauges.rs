//! What a worker measures for those who watch the job. The leader gets it as [`Readings`], twice in each silence.
//!
//! Nothing here is done for each record. Pushback is sampled, and the rest is counted for each step or commit.

use super::forecasts::Forecasts;
use super::stages::StageGauges;
use crate::Process;
use crate::replica::Replica;
use crate::sink::samples::Samples;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tarn_protocol::worker::{Activity, Backpressure};
use tarn_protocol::{Role, TaskId, Tick, Worker};
use tarn_runtime::logs;
use tarn_runtime::net::Readings;
use tarn_runtime::status::{Delays, Load, Queue, Work};
use tarn_state::Transfer;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// Loads are averaged over about this long.
const SMOOTHING: Duration = Duration::from_secs(1);

/// What the worker's other threads leave for the next readings.
#[derive(Default)]
pub(crate) struct PendingMetrics {
    transfers: Vec<(TaskId, Work, Weak<Transfer>)>,
    uploads: Vec<(Tick, u64)>,
    pub samples: Samples,
}

impl PendingMetrics {
    /// The work counts as under way until the result is dropped.
    pub fn begin(&mut self, task: TaskId, work: Work) -> Arc<Transfer> {
        let transfer = Arc::default();
        self.transfers.push((task, work, Arc::downgrade(&transfer)));
        transfer
    }

    pub fn uploaded(&mut self, checkpoint: Tick, size_bytes: u64) {
        tracing::debug!("checkpoint {checkpoint}: a part of {size_bytes} bytes is uploaded");
        self.uploads.push((checkpoint, size_bytes));
    }

    /// What each has done, and its total.
    fn progress(&mut self) -> Vec<(TaskId, Work, u64, u64)> {
        self.transfers.retain(|(.., transfer)| transfer.strong_count() > 0);
        let read = |(task, work, transfer): &(TaskId, Work, Weak<Transfer>)| {
            let transfer = transfer.upgrade()?;
            let (done, total) = (transfer.done_bytes.load(Relaxed), transfer.total_bytes.load(Relaxed));
            Some((*task, *work, done.min(total), total))
        };
        self.transfers.iter().filter_map(read).collect()
    }
}

pub(crate) struct Gauges {
    read_at: Instant,
    sampled_at: Instant,
    busy: f64,
    tasks: BTreeMap<Role, TaskGauge>,
    forecasts: Forecasts,
    /// The time of all steps so far.
    pub stepping: Duration,
    pub commit_delays: Delays,
    pub latencies: Delays,
    pub stages: StageGauges,
}

#[derive(Default)]
struct TaskGauge {
    /// Its count of records at the last readings, and how long it has waited since.
    records: u64,
    waited: BTreeMap<Backpressure, Duration>,
    /// How long it has been measured.
    age: Duration,
    /// The averages. Times are shares, from 0 to 1.
    records_per_second: f64,
    busy: f64,
    waiting: BTreeMap<Backpressure, f64>,
}

impl Gauges {
    pub fn start() -> Gauges {
        let (now, (tasks, forecasts, commit_delays, latencies)) = (Instant::now(), Default::default());
        Gauges {
            read_at: now,
            sampled_at: now,
            busy: 0.0,
            tasks,
            forecasts,
            stepping: Duration::ZERO,
            commit_delays,
            latencies,
            stages: StageGauges::start(),
        }
    }

    /// Now and then, notes which primaries are pushed back, and takes them to have been so since the last time.
    /// `of_all` is what holds up the whole worker.
    pub fn sample(
        &mut self,
        now: Instant,
        worker: &Worker,
        replicas: &BTreeMap<Role, Replica>,
        of_all: Option<Backpressure>,
    ) {
        let period = now.saturating_duration_since(self.sampled_at);
        if period < SAMPLE_INTERVAL {
            return;
        }
        self.sampled_at = now;
        for (role, activity) in worker.activities() {
            let Activity::Live(by_protocol) = activity else { continue };
            if let Some(cause) = by_protocol.or(of_all).or_else(|| replicas.get(&role)?.backpressure()) {
                *self.tasks.entry(role).or_default().waited.entry(cause).or_default() += period;
            }
        }
    }

    /// Ends the period, of which the rounds were `busy` for this share.
    pub fn read(
        &mut self,
        process: &Process,
        worker: &Worker,
        replicas: &BTreeMap<Role, Replica>,
        busy: f64,
    ) -> Readings {
        let period = std::mem::replace(&mut self.read_at, Instant::now()).elapsed();
        smooth(&mut self.busy, busy, period.div_duration_f64(SMOOTHING));
        self.tasks.retain(|role, _| replicas.contains_key(role));
        let running = replicas.iter().filter_map(|(role, replica)| Some((role, replica.startup.running()?)));
        let tasks = running.map(|(role, running)| {
            let load = self.tasks.entry(*role).or_default().read(period, running.records, running.stepping);
            (role.task, (running.records, load))
        });
        let replays = worker.activities().filter_map(|(role, activity)| match activity {
            Activity::Replaying { done, total } => Some((role.task, Work::Replay, done.min(total), total)),
            Activity::Waiting | Activity::Live(_) => None,
        });
        let joining = replicas.iter().filter(|(_, it)| it.is_joining && it.state.is_some());
        let backlogs = joining.map(|(role, it)| (role.task, Work::CatchUp, 0, it.pending_changes.complete_bytes()));
        let position = |(role, it): (&Role, &Replica)| Some((role.task, it.startup.running()?.position()?));
        let now = worker.stamp(process.clock.now());
        let queues = worker.backlogs().filter_map(|(role, backlog)| {
            let running = replicas.get(&role)?.startup.running()?;
            Some((role.task, Queue::of(&backlog, now, running.taken_bytes.div_ceil(running.records.max(1)))?))
        });
        let (members, roles) = (worker.record().assignment.members.len(), Vec::from_iter(replicas.keys().copied()));
        let (transfers, uploads, output) = process.pending_metrics.with(|pending| {
            let output = pending.samples.take(members, |it| roles.contains(it));
            (pending.progress(), std::mem::take(&mut pending.uploads), output)
        });
        Readings {
            busy_percent: percent(self.busy),
            tasks: tasks.collect(),
            positions: replicas.iter().filter_map(position).collect(),
            queues: queues.collect(),
            progress: self.forecasts.review(period, replays.chain(transfers).chain(backlogs)),
            commit_delays: std::mem::take(&mut self.commit_delays),
            latencies: std::mem::take(&mut self.latencies),
            uploads,
            errors: logs::take_errors(),
            output,
        }
    }
}

impl TaskGauge {
    fn read(&mut self, period: Duration, records: u64, stepping: Duration) -> Load {
        // A new primary has no past. An average that began at zero would show too little for seconds after each takeover.
        self.age += period;
        let weight = period.div_duration_f64(self.age.min(SMOOTHING));
        let new_records = records - std::mem::replace(&mut self.records, records);
        smooth(&mut self.records_per_second, new_records as f64 / period.as_secs_f64(), weight);
        smooth(&mut self.busy, stepping.div_duration_f64(period), weight);
        self.waited.keys().for_each(|cause| _ = self.waiting.entry(*cause).or_default());
        for (cause, share) in &mut self.waiting {
            smooth(share, self.waited.remove(cause).unwrap_or_default().div_duration_f64(period), weight);
        }
        let pushed_back_percent = percent(self.waiting.values().sum());
        let longest = self.waiting.iter().max_by(|a, b| a.1.total_cmp(b.1)).filter(|_| pushed_back_percent > 0);
        Load {
            records_per_second: self.records_per_second.round() as u64,
            busy_percent: percent(self.busy),
            pushed_back_percent,
            pushed_back_by: longest.map(|(cause, _)| *cause),
        }
    }
}

fn smooth(average: &mut f64, latest: f64, weight: f64) {
    *average += (latest - *average) * weight.min(1.0);
}

fn percent(share: f64) -> u8 {
    (100.0 * share.min(1.0)).round() as u8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_primary_shows_its_whole_rate_from_the_first() {
        let mut gauge = TaskGauge::default();
        for reading in 1..20 {
            let load = gauge.read(Duration::from_millis(125), 250 * reading, Duration::from_millis(25));
            assert_eq!((load.records_per_second, load.busy_percent), (2000, 20));
        }
    }
}
