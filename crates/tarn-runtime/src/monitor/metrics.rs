//! `GET /metrics`: the status again, in Prometheus's text format.

use crate::gateway::{Gateway, Tally};
use crate::monitor::counters::{GAUGES, TOTALS};
use crate::status::{Counts, Delays, JobState, PartitionName, PartitionStatus, Status, TaskStatus};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt::{Display, Write};
use tarn_connectors::kafka;
use tarn_plan::query::TaskRole;

/// The whole job's metrics, from its leader's status.
pub fn of_job(status: &Status) -> Response {
    job_page(status).into_response()
}

/// The job's metrics, and those of the launcher's own gateway.
pub fn of_launcher(status: &Status, gateway: &Gateway) -> Response {
    let mut page = job_page(status);
    page.endpoints(gateway);
    page.into_response()
}

/// The metrics of a process that is only a gateway.
pub(crate) fn of_gateway(gateway: &Gateway) -> Response {
    let mut page = Page::default();
    page.endpoints(gateway);
    page.certificate_expiry(tarn_connectors::certificates::first_expiry_unix_seconds());
    page.into_response()
}

fn job_page(status: &Status) -> Page {
    let mut page = Page::default();
    page.gauge(
        "leader",
        "Whether a leading coordinator gave these figures.",
        status.coordinators.iter().any(|it| it.leader) as u8,
    );
    page.job(status);
    page.certificate_expiry(status.certificate_expiry_unix_seconds);
    page.recoveries(status);
    page.checkpoints(status);
    page.delays(status);
    page.ticks(status);
    page.tasks(status);
    page.input(status);
    page.event_time(status);
    page.stages(status);
    page.workers(status);
    page
}

/// What a spare coordinator has to say.
pub fn of_spare() -> Response {
    let mut page = Page::default();
    page.gauge("leader", "Whether a leading coordinator gave these figures.", 0);
    page.certificate_expiry(tarn_connectors::certificates::first_expiry_unix_seconds());
    page.into_response()
}

/// One worker's counters, under the names that the leader gives them.
pub fn of_worker(name: &str, counters: &BTreeMap<String, u64>) -> Response {
    let mut page = Page::default();
    page.counters(&[(name, counters)]);
    page.into_response()
}

#[derive(Default)]
struct Page {
    text: String,
    /// The name of the family that samples are being added to.
    family: String,
}

impl Page {
    fn job(&mut self, status: &Status) {
        use JobState::*;
        self.begin("job_info", "gauge", "The job's name.");
        self.sample(&[("name", &status.job)], 1);
        self.begin("job_state", "gauge", "1 for the state that the job is in.");
        for state in [Starting, Running, Recovering, RollingBack, Failed, Stopping, Stopped, Reshaping, Cancelled] {
            self.sample(&[("state", &word_for(state))], u8::from(state == status.state));
        }
        self.gauge("job_protected", "Whether every task has all its standbys.", u8::from(status.protected));
        self.gauge(
            "job_promotable",
            "The same, though some standbys may still lack files.",
            u8::from(status.promotable),
        );
        self.gauge(
            "job_protected_share",
            "The share of the tasks that have all their standbys.",
            status.protected_share,
        );
        self.gauge("job_warnings", "How many warnings the status has.", status.warnings.len());
        self.gauge("job_epoch", "The assignment's epoch.", status.epoch);
        self.gauge("workers", "The workers that are members of the job.", status.workers.len());
    }

    fn certificate_expiry(&mut self, unix_seconds: Option<u64>) {
        let value = unix_seconds.map_or("+Inf".into(), |seconds| seconds.to_string());
        self.gauge("certificate_expiry_timestamp_seconds", "When the first certificate in use expires.", value);
    }

    fn recoveries(&mut self, status: &Status) {
        self.begin("recoveries_total", "counter", "How often tasks have got new primaries.");
        for (kind, count) in
            [("takeover", status.takeovers), ("rollback", status.rollbacks), ("handover", status.handovers)]
        {
            self.sample(&[("kind", kind)], count);
        }
        self.begin("last_recovery_seconds", "gauge", "How long the last takeover or rollback took to each milestone.");
        if let Some(recovery) = status.recoveries.iter().rfind(|recovery| recovery.kind != "handover") {
            for milestone in &recovery.timeline {
                self.sample(&[("milestone", &milestone.event)], milestone.ms as f64 / 1e3);
            }
        }
        self.begin(
            "work_done_ratio",
            "gauge",
            "How far the restores, replays and copies that are under way have come.",
        );
        for progress in &status.progress {
            self.sample(&[("work", &word_for(progress.work))], progress.done as f64 / progress.total.max(1) as f64);
        }
    }

    fn checkpoints(&mut self, status: &Status) {
        self.begin("checkpoints_total", "counter", "Checkpoints that have completed.");
        self.sample(&[], status.checkpoints);
        let Some(last) = &status.last_checkpoint else { return };
        let duration_seconds = last.duration_ms.unwrap_or_default() as f64 / 1e3;
        self.gauge("last_checkpoint_timestamp_seconds", "When the last complete one began.", last.at_unix_ms / 1000);
        self.gauge("last_checkpoint_duration_seconds", "How long the last complete one took.", duration_seconds);
        self.gauge("last_checkpoint_size_bytes", "The size of the last complete one.", last.size_bytes);
    }

    fn delays(&mut self, status: &Status) {
        if let Some([lag, queued]) = status.lag_ms.map(|lag_ms| [lag_ms, status.queued_ms].map(|ms| ms as f64 / 1e3)) {
            self.gauge("lag_seconds", "The age of the oldest input that is not yet committed.", lag);
            self.gauge("queued_seconds", "The longest that any input has now waited for one task's step.", queued);
        }
        self.histogram("latency_seconds", "The time from an input's arrival until its commit.", &status.latencies);
        self.histogram(
            "commit_delay_seconds",
            "The time from a sink's step until its output is committed.",
            &status.commit_delays,
        );
    }

    fn histogram(&mut self, name: &str, help: &str, delays: &Delays) {
        self.begin(name, "histogram", help);
        self.buckets(&[], delays);
    }

    fn buckets(&mut self, labels: &[(&str, &str)], delays: &Delays) {
        let bounds = Delays::BOUNDS_MS.map(|bound_ms| (bound_ms as f64 / 1e3).to_string());
        let mut count = 0u64;
        for (bound, more) in bounds.iter().map(String::as_str).chain(["+Inf"]).zip(delays.counts) {
            count = count.saturating_add(more);
            self.line("_bucket", &[labels, &[("le", bound)]].concat(), count);
        }
        self.line("_sum", labels, delays.sum_us as f64 / 1e6);
        self.line("_count", labels, count);
    }

    fn endpoints(&mut self, gateway: &Gateway) {
        let tallies = gateway.tallies();
        if tallies.is_empty() {
            return;
        }
        self.begin("serve_requests_total", "counter", "The requests to this gateway that have ended in each way.");
        for ((name, tally), outcome) in tallies.iter().flat_map(|it| Tally::OUTCOMES.map(|outcome| (it, outcome))) {
            self.sample(&[("endpoint", name), ("outcome", outcome)], tally.outcomes.get(outcome).unwrap_or(&0));
        }
        self.begin("serve_waiting", "gauge", "The callers who are waiting at this gateway.");
        tallies.iter().for_each(|(name, tally)| self.sample(&[("endpoint", name)], tally.waiting));
        self.begin("serve_seconds", "histogram", "The time from a request's headers to its response.");
        tallies.iter().for_each(|(name, tally)| self.buckets(&[("endpoint", name)], &tally.delays));
    }

    fn ticks(&mut self, status: &Status) {
        let [interval, finality] = [status.tick_interval_us, status.finality_us].map(|us| us as f64 / 1e6);
        self.gauge("tick_interval_seconds", "The present time between ticks, and so between commits.", interval);
        self.gauge("finality_seconds", "How long a tick has lately taken to become final.", finality);
    }

    /// A vertex goes by its first stage. No label names the worker, so that a series outlives a takeover.
    fn tasks(&mut self, status: &Status) {
        let tasks = status.workers.iter().flat_map(|worker| &worker.tasks);
        let primaries: Vec<_> = tasks.filter_map(|task| Some((task, task.index.to_string(), task.load?))).collect();
        fn labels<'a>(task: &'a TaskStatus, index: &'a str) -> [(&'static str, &'a str); 2] {
            [("vertex", task.stages.first().map_or("", String::as_str)), ("index", index)]
        }
        self.begin("task_records_total", "counter", "Records that the task's present primary has taken in.");
        primaries.iter().for_each(|(task, index, _)| self.sample(&labels(task, index), task.records));
        self.begin("task_busy_ratio", "gauge", "The share of the last second that went to the task's steps.");
        primaries.iter().for_each(|(task, index, load)| self.sample(&labels(task, index), ratio(load.busy_percent)));
        self.begin("task_pushed_back_ratio", "gauge", "The share of the last second in which it could take no step.");
        primaries
            .iter()
            .for_each(|(task, index, load)| self.sample(&labels(task, index), ratio(load.pushed_back_percent)));
        self.begin("vertex_records_per_second", "gauge", "The records that the vertex's tasks take in.");
        let measured = status.vertices.iter().zip(status.measured_vertices()).filter(|(_, is_measured)| *is_measured);
        for (vertex, _) in measured.clone() {
            self.sample(
                &[("vertex", vertex.stages.first().map_or("", String::as_str))],
                vertex.load.records_per_second,
            );
        }
        self.begin("vertex_queued_records", "gauge", "About how many records wait for its tasks that are behind.");
        for (vertex, _) in measured {
            vertex.stages.first().into_iter().for_each(|name| self.sample(&[("vertex", name)], vertex.queued));
        }
        self.begin("bottleneck", "gauge", "1 for the vertex that limits the job, if any does.");
        for (id, vertex) in status.vertices.iter().enumerate() {
            let limits = status.bottleneck.as_ref().is_some_and(|bottleneck| bottleneck.vertex == id);
            self.sample(&[("vertex", vertex.stages.first().map_or("", String::as_str))], u8::from(limits));
        }
    }

    fn input(&mut self, status: &Status) {
        let sources = || status.vertices.iter().filter_map(|it| Some((it, it.stages.first()?, it.source.as_ref()?)));
        self.begin(
            "source_lag_records",
            "gauge",
            "The offsets that the source has yet to read, and its records that are queued further on.",
        );
        for (vertex, source, stream) in sources() {
            vertex.lag.iter().for_each(|lag| self.sample(&[("source", source), ("stream", stream)], lag));
        }
        let mut by_partition = |name, help, value_of: fn(&PartitionStatus) -> Option<f64>| {
            self.begin(name, "gauge", help);
            for (vertex, source, stream) in sources() {
                for (it, value) in vertex.partitions.iter().filter_map(|it| Some((it, value_of(it)?))) {
                    self.sample(
                        &[("source", source), ("stream", stream), ("partition", &it.partition.to_string())],
                        value,
                    );
                }
            }
        };
        by_partition("partition_lag_records", "The offsets that the source has yet to read.", |it| {
            Some(it.lag? as f64)
        });
        by_partition("partition_watermark_timestamp_seconds", "Its watermark, once it has had a record.", |it| {
            it.watermark_us.filter(|time_us| *time_us > 0).map(seconds)
        });
    }

    fn event_time(&mut self, status: &Status) {
        let stages = || status.vertices.iter().flat_map(|vertex| &vertex.event_time);
        self.begin("watermark_timestamp_seconds", "gauge", "The watermark of the stage's output, once it has one.");
        for (stage, time_us) in stages().filter_map(|it| Some((&it.stage, it.watermark_us?))) {
            self.sample(&[("stage", stage)], seconds(time_us));
        }
        self.begin("watermark_held_back", "gauge", "1 for the partition that holds back the vertex's watermark.");
        for vertex in &status.vertices {
            let Some((name, held_back_by)) = vertex.stages.first().zip(vertex.held_back_by.as_ref()) else { continue };
            let PartitionName { stream, partition } = held_back_by;
            self.sample(&[("vertex", name), ("stream", stream), ("partition", &partition.to_string())], 1);
        }
    }

    /// No label names a key, since the read token may scrape.
    fn stages(&mut self, status: &Status) {
        let totals = || status.stages.iter().filter_map(|it| Some((&it.stage, it.total.as_ref()?)));
        let mut by_stage = |name, help, count: fn(&Counts) -> u64| {
            self.begin(name, "counter", help);
            totals().for_each(|(stage, total)| self.sample(&[("stage", stage)], count(total)));
        };
        by_stage("stage_records_total", "Records that the stage's vertex has taken in.", |it| it.records);
        by_stage("dead_letters_total", "Records that the stage has failed on, and set aside.", |it| it.dead_letters);
        by_stage("late_records_total", "Records that came too late for the stage.", |it| it.late_records);
        self.begin("stage_counter_total", "counter", "What the stage's own code has counted.");
        for (stage, total) in totals() {
            total.counters.iter().for_each(|(name, count)| self.sample(&[("stage", stage), ("name", name)], count));
        }
        let worst = status.endpoints.iter().map(|it| it.missed_share()).fold(0.0, f64::max);
        self.gauge(
            "unanswered_requests_ratio",
            "The worst endpoint's share of fallbacks and refusals in the last minute.",
            worst,
        );
        self.begin("stage_busy_ratio", "gauge", "The largest share of any worker's time that the stage takes.");
        status.stages.iter().for_each(|it| self.sample(&[("stage", &it.stage)], ratio(it.busy_percent)));
        self.begin("hottest_key_ratio", "gauge", "The share of the vertex's records that have its commonest key.");
        for (name, hot) in status.vertices.iter().filter_map(|it| it.stages.first().zip(it.hot_keys.first())) {
            self.sample(&[("vertex", name)], hot.percent / 100.0);
        }
    }

    fn workers(&mut self, status: &Status) {
        // A worker that has restarted may for a moment be listed beside its old self, and a series may not come twice.
        let workers: BTreeMap<&str, _> = status.workers.iter().map(|worker| (&worker.name[..], worker)).collect();
        self.begin("worker_busy_ratio", "gauge", "The share of the last second that the worker did not spend idle.");
        workers.iter().for_each(|(name, worker)| self.sample(&[("worker", name)], ratio(worker.busy_percent)));
        self.begin("worker_roles", "gauge", "How many tasks the worker has each role in.");
        for role in [TaskRole::Primary, TaskRole::Standby, TaskRole::Joining] {
            let word = word_for(role);
            for (name, worker) in &workers {
                self.sample(
                    &[("worker", name), ("role", &word)],
                    worker.tasks.iter().filter(|it| it.role == role).count(),
                );
            }
        }
        self.counters(&workers.iter().map(|(name, worker)| (*name, &worker.counters)).collect::<Vec<_>>());
    }

    fn counters(&mut self, workers: &[(&str, &BTreeMap<String, u64>)]) {
        let totals = [TOTALS, kafka::usage::TOTALS].concat();
        for (counters, kind, suffix) in [(&totals[..], "counter", "_total"), (GAUGES, "gauge", "")] {
            for (counter, meaning) in counters {
                let meaning = if meaning.is_empty() { &counter.replace('_', " ") } else { meaning.trim() };
                // The status has only whole numbers, and Prometheus wants times in seconds.
                let in_seconds = counter.strip_suffix("_ms").map(|stem| (format!("{stem}_seconds"), 1e3));
                let (family, divisor) = in_seconds.unwrap_or((counter.to_string(), 1.0));
                self.begin(&format!("worker_{family}{suffix}"), kind, meaning);
                let values = workers.iter().filter_map(|(name, values)| Some((name, values.get(*counter)?)));
                values.for_each(|(name, value)| self.sample(&[("worker", name)], *value as f64 / divisor));
            }
        }
    }

    fn gauge(&mut self, name: &str, help: &str, value: impl Display) {
        self.begin(name, "gauge", help);
        self.sample(&[], value);
    }

    fn begin(&mut self, name: &str, kind: &str, help: &str) {
        self.family = format!("tarn_{name}");
        let _ = writeln!(self.text, "# HELP {0} {help}\n# TYPE {0} {kind}", self.family);
    }

    fn sample(&mut self, labels: &[(&str, &str)], value: impl Display) {
        self.line("", labels, value);
    }

    fn line(&mut self, suffix: &str, labels: &[(&str, &str)], value: impl Display) {
        let escape = |text: &str| text.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
        let labels: Vec<_> = labels.iter().map(|(name, text)| format!("{name}=\"{}\"", escape(text))).collect();
        let labels = if labels.is_empty() { String::new() } else { format!("{{{}}}", labels.join(",")) };
        let _ = writeln!(self.text, "{}{suffix}{labels} {value}", self.family);
    }
}

impl IntoResponse for Page {
    fn into_response(self) -> Response {
        ([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], self.text).into_response()
    }
}

fn seconds(micros: u64) -> f64 {
    micros as f64 / 1e6
}

fn ratio(percent: u8) -> f64 {
    f64::from(percent) / 100.0
}

/// The word that the status uses.
fn word_for(variant: impl Serialize) -> String {
    serde_json::to_value(variant).ok().and_then(|word| word.as_str().map(str::to_owned)).unwrap_or_default()
}
