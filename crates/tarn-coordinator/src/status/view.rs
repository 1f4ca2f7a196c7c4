//! The status, as the leader sees it. The thread that issues ticks only takes a [`View`], and HTTP's does the rest.

use crate::connections::Measures;
use crate::operations::resuming::explain_failure;
use crate::{CoordinatorLoop, Process};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tarn_connectors::{certificates, retry};
use tarn_plan::program::PlannedVertex;
use tarn_plan::query::TaskRole;
use tarn_protocol::coordinator::Overload;
use tarn_protocol::{Epoch, JobPhase, Member, Record, TaskId, Tick, VertexId, WorkerId};
use tarn_runtime::status::{
    Bottleneck, CoordinatorStatus, JobState, Progress, Status, TaskCounts, TaskProgress, TaskStatus, VertexStatus,
    WaiverStatus, WorkerStatus, count_queued, find_slowest_partitions, keep_watermarks_up, stalled_watermarks,
};

const WARNINGS_MAX: usize = 16;
/// A worker's readings are overdue when they are this much older than a silence.
const READINGS_SLACK: Duration = Duration::from_secs(2);

pub(crate) struct View {
    /// The parts of the status that do not grow with the job.
    outline: Status,
    record: Record,
    /// Of each task.
    sizes_bytes: Vec<u64>,
    measures: BTreeMap<WorkerId, Measures>,
}

impl CoordinatorLoop {
    pub(crate) fn view(&self) -> View {
        let record @ Record { assignment, progress, .. } = self.coordinator.record();
        let state = self.state(record);
        // A handover costs no task a standby. But a new leader knows of no worker's health until the frontier has moved.
        let is_known_to_run =
            state == JobState::Running || state == JobState::Recovering && self.coordinator.frontier() > Tick::ZERO;
        // No standby can take over until the record says so.
        let can_take_over = is_known_to_run && !self.process.failing_swaps.have_lasted();
        let promotable = can_take_over && record.is_protected(self.process.job.settings.tolerate as usize);
        let outline = Status {
            state,
            protected: promotable && self.coordinator.workers_lacking_files().is_empty(),
            promotable,
            protected_share: if can_take_over { self.coordinator.protected_share() } else { 0.0 },
            settled: state == JobState::Running && self.coordinator.is_settled(),
            error: explain_failure(progress),
            waivers: assignment.waivers.iter().map(WaiverStatus::from).collect(),
            warnings: self.warnings(),
            takeovers: assignment.takeovers,
            rollbacks: assignment.rollbacks,
            handovers: assignment.handovers,
            epoch: assignment.epoch.0,
            checkpoints: progress.checkpoints,
            checkpoint: progress.checkpoint.to_string(),
            savepoint: self.process.savepoints.status(),
            models: self.process.models.status.lock().clone(),
            last_checkpoint: self.recent.last_complete_checkpoint(),
            commit_delays: self.recent.all_delays.clone(),
            latencies: self.recent.all_latencies.clone(),
            lag_ms: self.coordinator.lag(self.process.clock.now()).map(|lag| lag.as_millis() as u64),
            lag_is_upper_bound: self.coordinator.is_lag_a_bound(),
            queued_ms: self.coordinator.queued().as_millis() as u64,
            tick_interval_us: self.coordinator.tick_interval().as_micros() as u64,
            finality_us: self.coordinator.finality().as_micros() as u64,
            on_probation: Vec::from_iter(self.coordinator.hosts_on_probation(self.process.clock.now())),
            recoveries: self.timeline.recoveries(),
            ..Status::default()
        };
        let measures = self.lines.iter().map(|(worker, line)| (*worker, line.measures.clone())).collect();
        View { outline, record: record.clone(), sizes_bytes: self.coordinator.sizes_bytes().to_vec(), measures }
    }

    /// Each trouble once, however many processes have it.
    fn warnings(&self) -> Vec<String> {
        let (own, mut sufferers) = (retry::warnings(), BTreeMap::<&str, BTreeSet<&str>>::new());
        let of_workers = self.lines.values().map(|line| (&line.member.name, &line.warnings));
        for (name, warnings) in of_workers.chain([(&self.process.me.name, &own)]) {
            warnings.iter().for_each(|warning| _ = sufferers.entry(warning).or_default().insert(name));
        }
        let describe = |(warning, names): (&str, BTreeSet<&str>)| match (names.first(), names.len()) {
            (Some(name), 1) => format!("{name} {warning}"),
            _ => format!("several processes {warning}"),
        };
        let overload = self.coordinator.overload(self.process.clock.now()).map(|Overload { host, worker, percent }| {
            format!(
                "if host {host} fails, {worker} may need {percent}% of a core and be slow to catch up, and no other worker \
                 has room for those standbys; add workers, or raise the parallelism"
            )
        });
        let no_room = self.coordinator.task_without_room().map(|task| {
            let (vertex, index) = self.process.job.topology.locate(task);
            let stages = self.process.job.plan.vertices[vertex.0].stages.join(", ");
            format!("no worker has the disk space for a standby of task {index} of {stages}; free some, or add workers")
        });
        // While standbys are being made, the status says that the job is unprotected.
        let record = self.coordinator.record();
        let zones = record.is_protected(1).then(|| record.indispensable_zones()).into_iter().flatten().map(|zone| {
            format!(
                "some task has every copy in zone {zone}, so the loss of that zone would roll the job back; if this lasts, \
                 add workers in another zone"
            )
        });
        self.crash_loops
            .warnings()
            .chain(zones)
            .chain(overload)
            .chain(no_room)
            .chain(sufferers.into_iter().map(describe))
            .take(WARNINGS_MAX)
            .collect()
    }

    pub(crate) fn state(&self, record: &Record) -> JobState {
        // A failed worker's tasks count as live until its eviction is stored.
        let awaits_eviction = self.process.failing_swaps.have_lasted() && self.timeline.proposes_recovery();
        match () {
            () if record.progress.halt.is_some() => JobState::Failed,
            () if self.coordinator.is_restarting(self.process.clock.now()) => JobState::Starting,
            () if record.progress.phase == JobPhase::Stopped => JobState::Stopped,
            () if record.progress.cancelled => JobState::Cancelled,
            () if record.progress.phase == JobPhase::Reshaping => JobState::Reshaping,
            () if matches!(record.progress.phase, JobPhase::Resuming { .. }) => JobState::RollingBack,
            () if record.progress.phase != JobPhase::Running => JobState::Stopping,
            () if self.coordinator.awaits_rollback(self.process.clock.now()) => JobState::RollingBack,
            () if self.coordinator.all_are_live() && self.coordinator.is_reading_stopping_point() => {
                JobState::Recovering
            }
            () if self.coordinator.all_are_live() && !awaits_eviction => JobState::Running,
            () if record.has_cut() && !record.assignment.tasks.is_empty() => JobState::Recovering,
            () if record.assignment.rollbacks == 0 => JobState::Starting,
            () => JobState::RollingBack,
        }
    }
}

impl View {
    /// Of a job that was not let in.
    pub fn of_refusal(reason: String) -> View {
        let outline = Status { state: JobState::Failed, error: Some(reason), ..Status::default() };
        View { outline, record: Record::default(), sizes_bytes: Vec::new(), measures: BTreeMap::new() }
    }

    pub fn status(mut self, process: &Process) -> Status {
        // A worker that was evicted may still be connected.
        self.measures.retain(|worker, _| self.record.assignment.member(*worker).is_some());
        let (workers, tolerate) = (self.workers(process), process.job.settings.tolerate);
        let is_running = self.outline.state == JobState::Running;
        let mut vertices = vertices(process, &workers);
        self.add_positions(process, &mut vertices);
        let (topology, queues) = (&process.job.topology, self.measures.values().flat_map(|it| &it.readings.queues));
        let queues = queues.filter(|(task, _)| task.index() < topology.task_count());
        count_queued(&mut vertices, queues.map(|(task, queue)| (topology.locate(*task).0.0, *queue)));
        self.outline.warnings.extend(stalled_watermarks(&vertices));
        let task_progress = self.task_progress(process);
        let mut status = Status {
            job: process.job.plan.name.clone(),
            logic: process.job.identity.logic_id(),
            release: process.job.identity.release,
            tolerate,
            certificate_expiry_unix_seconds: first_certificate_expiry(&workers),
            vertices,
            progress: Progress::sum(task_progress.iter().map(|it| it.progress)),
            task_progress,
            workers,
            coordinators: coordinators(process),
            ..std::mem::take(&mut self.outline)
        };
        // Only its store can say that a source has nothing to read.
        status
            .lag_ms
            .take_if(|ms| *ms == 0 && status.vertices.iter().any(|it| it.source.is_some() && it.lag.is_none()));
        self.add_counts(process, &mut status);
        status.error.iter_mut().chain(&mut status.warnings).for_each(|words| process.job.program.reword(words));
        Status { bottleneck: Bottleneck::of(&status).filter(|_| is_running), ..status }
    }

    fn add_counts(&self, process: &Process, status: &mut Status) {
        let (assignment, mut shown) = (&self.record.assignment, process.shown_totals.lock());
        let tasks = Vec::from_iter(assignment.placements().map(|(task, placement)| {
            let ((vertex, index), measures) =
                (process.job.topology.locate(task), self.measures.get(&placement.primary));
            let report = measures.and_then(|it| it.stages.tasks.get(&task));
            let queue = measures.and_then(|it| it.readings.queues.iter().find(|(own, _)| *own == task));
            TaskCounts {
                queued_bytes: queue.map_or(0, |(_, queue)| queue.input_bytes),
                vertex: vertex.0,
                index,
                report,
                total: shown.advance(assignment.reshaped, task, report),
            }
        }));
        drop(shown);
        // If the job has dead letters, theirs is its last output.
        let dead_letter_stream = process.job.plan.outputs.last();
        status.add_stages(&tasks, self.measures.values().flat_map(|it| &it.stages.busy_percents), dead_letter_stream);
        let deliveries = self.measures.values().flat_map(|it| &it.stages.deliveries);
        status.add_hot_keys(&tasks, deliveries, |vertex, key| process.job.program.spell_key(VertexId(vertex), key));
        status.add_endpoints(process.job.program.endpoints());
    }

    fn task_progress(&self, process: &Process) -> Vec<TaskProgress> {
        let mut all = Vec::new();
        for member in &self.record.assignment.members {
            let works = self.measures.get(&member.id).into_iter().flat_map(|it| &it.readings.progress);
            for &(task, progress) in works.filter(|(task, _)| task.index() < process.job.topology.task_count()) {
                let (vertex, index) = process.job.topology.locate(task);
                all.push(TaskProgress { worker: member.name.clone(), vertex: vertex.0, index, progress });
            }
        }
        all.sort_by_key(|it| Reverse((it.progress.seconds_left, it.progress.total)));
        all
    }

    fn add_positions(&self, process: &Process, vertices: &mut [VertexStatus]) {
        let mut positions = vec![Vec::new(); vertices.len()];
        for (task, placement) in self.record.assignment.placements() {
            let position = self.measures.get(&placement.primary).and_then(|it| it.readings.positions.get(&task));
            let (vertex, index) = process.job.topology.locate(task);
            positions[vertex.0].extend(position.map(|position| (index, position)));
        }
        let ends = process.input_ends.lock().clone();
        for (vertex, positions) in vertices.iter_mut().zip(positions) {
            let ends = vertex.source.as_ref().and_then(|stream| ends.get(stream));
            vertex.add_positions(&positions, ends.map_or(&[], Vec::as_slice));
        }
        keep_watermarks_up(vertices);
        find_slowest_partitions(vertices);
    }

    fn workers(&self, process: &Process) -> Vec<WorkerStatus> {
        let Record { assignment, progress, .. } = &self.record;
        let describe = |member: &Member| {
            let Measures { counters, readings, read_at, .. } =
                self.measures.get(&member.id).cloned().unwrap_or_default();
            let (counters, busy_percent) = (BTreeMap::clone(&counters), readings.busy_percent);
            let leaving = assignment.leaving.contains(&member.id);
            let age = read_at.map_or(Duration::ZERO, |at| process.clock.now() - at);
            let silent_ms =
                if age > process.job.settings.silence + READINGS_SLACK { age.as_millis() as u64 } else { 0 };
            let Member { name, host, zone, pid, .. } = member.clone();
            (
                member.id,
                WorkerStatus { name, host, zone, pid, busy_percent, leaving, silent_ms, tasks: Vec::new(), counters },
            )
        };
        let mut workers: BTreeMap<WorkerId, WorkerStatus> = assignment.members.iter().map(describe).collect();
        for (task, placement) in assignment.placements() {
            let seats = placement.standbys.iter().map(|seat| {
                let role = if seat.is_promotable(progress.cut) { TaskRole::Standby } else { TaskRole::Joining };
                (seat.worker, role, seat.since)
            });
            for (worker, role, since) in seats.chain([(placement.primary, TaskRole::Primary, placement.incarnation)]) {
                let thin = placement.seat(worker).is_some_and(|seat| seat.is_thin);
                let status = TaskStatus { thin, ..self.task(process, worker, task, role, since) };
                workers.entry(worker).and_modify(|it| it.tasks.push(status));
            }
        }
        let mut workers: Vec<_> = workers.into_values().collect();
        workers.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
        workers
    }

    fn task(&self, process: &Process, worker: WorkerId, task: TaskId, role: TaskRole, since: Epoch) -> TaskStatus {
        let (vertex, index) = process.job.topology.locate(task);
        let measures = self.measures.get(&worker).filter(|_| role == TaskRole::Primary);
        let (records, load) = measures.and_then(|it| it.readings.tasks.get(&task).copied()).unzip();
        TaskStatus {
            stages: process.job.plan.vertices[vertex.0].stages.clone(),
            vertex: vertex.0,
            index,
            role,
            thin: false,
            incarnation: since.0,
            records: records.unwrap_or(0),
            size_bytes: self.sizes_bytes.get(task.index()).copied().unwrap_or(0),
            load,
        }
    }
}

fn first_certificate_expiry(workers: &[WorkerStatus]) -> Option<u64> {
    let of_workers = workers.iter().filter_map(|worker| worker.counters.get("certificate_expiry_timestamp_seconds"));
    of_workers.copied().filter(|seconds| *seconds > 0).chain(certificates::first_expiry_unix_seconds()).min()
}

fn coordinators(Process { me, notices, .. }: &Process) -> Vec<CoordinatorStatus> {
    let notices = notices.borrow();
    let others = notices.iter().filter(|notice| notice.name != me.name);
    let mut coordinators: Vec<_> = others
        .chain([me])
        .map(|notice| CoordinatorStatus { name: notice.name.clone(), pid: notice.pid, leader: notice.id == me.id })
        .collect();
    coordinators.sort_by(|a, b| a.name.cmp(&b.name));
    coordinators
}

fn vertices(process: &Process, workers: &[WorkerStatus]) -> Vec<VertexStatus> {
    let describe = |(id, PlannedVertex { stages, source, shape, .. }): (usize, &PlannedVertex)| VertexStatus {
        stages: stages.clone(),
        parallelism: shape.parallelism,
        upstreams: shape.upstreams.iter().map(|upstream| upstream.0).collect(),
        source: source.clone(),
        sink: shape.sink,
        outline: process.job.program.outline(VertexId(id)),
        ..VertexStatus::default()
    };
    let mut vertices: Vec<_> = process.job.plan.vertices.iter().enumerate().map(describe).collect();
    for task in workers.iter().flat_map(|worker| &worker.tasks) {
        vertices[task.vertex].load.include(task.load.unwrap_or_default());
    }
    vertices
}
