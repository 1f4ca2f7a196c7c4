//! The status, as the leader sees it.

use super::Desk;
use crate::status::{CoordinatorStatus, JobState, Status, TaskRole, TaskStatus, WorkerStatus};
use std::collections::BTreeMap;
use tarn_protocol::{CoordinatorId, Epoch, Member, Record, TaskId, WorkerId};

impl Desk {
    /// Gives who leads instead, if this coordinator does not.
    pub(super) fn status(&self) -> Result<Status, CoordinatorId> {
        let record @ Record { assignment, progress, .. } = self.coordinator.record();
        if !self.coordinator.is_leader() {
            return Err(assignment.leader);
        }
        let (state, me) = (self.state(record), &self.process.me);
        let notices = self.process.notices.borrow();
        let others = notices.iter().filter(|notice| notice.name != me.name);
        let mut coordinators: Vec<_> = others
            .chain([me])
            .map(|notice| CoordinatorStatus { name: notice.name.clone(), pid: notice.pid, leader: notice.id == me.id })
            .collect();
        coordinators.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(Status {
            state,
            error: progress.halt.clone(),
            protected: state == JobState::Running && record.is_protected(self.process.job.settings.tolerate as usize),
            takeovers: assignment.takeovers,
            rollbacks: assignment.rollbacks,
            handovers: assignment.handovers,
            epoch: assignment.epoch.0,
            checkpoints: progress.checkpoints,
            workers: self.workers(record),
            coordinators,
            recoveries: self.timeline.recoveries(),
            ..Status::default()
        })
    }

    fn state(&self, record: &Record) -> JobState {
        match () {
            () if record.progress.halt.is_some() => JobState::Failed,
            () if self.coordinator.all_are_live() => JobState::Running,
            () if record.has_cut() && !record.assignment.tasks.is_empty() => JobState::Recovering,
            () if record.assignment.rollbacks == 0 => JobState::Starting,
            () => JobState::RollingBack,
        }
    }

    fn workers(&self, record: &Record) -> Vec<WorkerStatus> {
        let describe = |member: &Member| {
            let counters = self.lines.get(&member.id).map(|line| line.counters.clone()).unwrap_or_default();
            let Member { name, host, pid, .. } = member.clone();
            (member.id, WorkerStatus { name, host, pid, tasks: Vec::new(), counters })
        };
        let mut workers: BTreeMap<WorkerId, WorkerStatus> = record.assignment.members.iter().map(describe).collect();
        for (task, placement) in record.assignment.placements() {
            let seats = placement.standbys.iter().map(|seat| {
                let role = if seat.is_promotable(record.progress.cut) { TaskRole::Standby } else { TaskRole::Joining };
                (seat.worker, role, seat.since)
            });
            for (worker, role, since) in seats.chain([(placement.primary, TaskRole::Primary, placement.incarnation)]) {
                workers.entry(worker).and_modify(|it| it.tasks.push(self.task(worker, task, role, since)));
            }
        }
        let mut workers: Vec<_> = workers.into_values().collect();
        workers.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
        workers
    }

    fn task(&self, worker: WorkerId, task: TaskId, role: TaskRole, since: Epoch) -> TaskStatus {
        let (vertex, index) = self.process.job.topology.locate(task);
        TaskStatus {
            stages: self.process.job.plan.vertices[vertex.0].stages.clone(),
            index,
            role,
            incarnation: since.0,
            records: self.lines.get(&worker).and_then(|line| line.records.get(&task)).copied().unwrap_or(0),
        }
    }
}
