//! Gets the job's status from whichever coordinator leads, or from what is known while none does.

use super::supervisor::{Kind, Member, Roster};
use crate::client::{Client, Failure, document};
use axum::body::{Body, Bytes};
use axum::http::Method;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use serde::de::DeserializeOwned;
use std::time::Duration;
use tarn_runtime::status::{CoordinatorStatus, JobState, Status, WorkerStatus};

/// How long a silent coordinator is waited for while no other answers as the leader.
const PATIENCE: Duration = Duration::from_millis(750);
/// Meanwhile the others are asked this often, since one of them is about to take over.
const ASK_AGAIN_INTERVAL: Duration = Duration::from_millis(50);

pub struct Leader {
    roster: Mutex<Roster>,
    client: Client,
    /// The last answer, and the process id of the coordinator that gave it.
    latest: Mutex<(u32, Status)>,
    /// What the last spare to answer keeps retrying, which may be why nobody leads.
    spare_warnings: Mutex<Vec<String>>,
}

impl Leader {
    pub fn new(roster: Roster, client: Client) -> Leader {
        Leader { roster: Mutex::new(roster), client, latest: Mutex::default(), spare_warnings: Mutex::default() }
    }

    /// From now on, asks these processes instead.
    pub fn follow(&self, roster: Roster) {
        *self.roster.lock() = roster;
    }

    fn roster(&self) -> Roster {
        self.roster.lock().clone()
    }

    /// The status as it is now. It comes at once unless the leader is stuck, and within [`PATIENCE`] even then.
    pub async fn status(&self) -> Status {
        let answer = tokio::time::timeout(PATIENCE, self.ask_all()).await.ok().flatten();
        let (leader, mut status) = match answer {
            Some((leader, status)) => (Some(leader), status),
            None => (None, self.leaderless()),
        };
        status.warnings.extend(self.roster().warnings());
        // The launcher knows better than any coordinator which of them are up.
        let describe = |Member { name, pid, .. }| CoordinatorStatus { name, pid, leader: leader == Some(pid) };
        Status { coordinators: self.members(Kind::Coordinator).into_iter().map(describe).collect(), ..status }
    }

    /// The history, as JSON, from the coordinator that last gave the status.
    pub async fn history(&self) -> Option<Body> {
        let leader = self.latest.lock().0;
        let port = self.members(Kind::Coordinator).into_iter().find(|member| member.pid == leader)?.http?;
        tokio::time::timeout(PATIENCE, self.client.get(&format!("http://{}/history", port.address))).await.ok()?.ok()
    }

    /// The process id of a worker that is up.
    pub fn worker_pid(&self, name: &str) -> Option<u32> {
        self.members(Kind::Worker).into_iter().find(|member| member.name == name).map(|member| member.pid)
    }

    pub fn note_drained(&self, worker: &str) {
        self.roster().lock().values_mut().filter(|member| member.name == worker).for_each(|it| it.is_drained = true);
    }

    /// Asks each drained worker among the `wanted` to exit, once, so that its keeper starts another.
    pub fn end_drained(&self, wanted: u32) {
        for (_, member) in self.roster().lock().range_mut((Kind::Worker, 0)..=(Kind::Worker, wanted)) {
            if std::mem::take(&mut member.is_drained) {
                let _ = Pid::from_raw(member.pid as i32).map(|pid| kill_process(pid, Signal::TERM));
            }
        }
    }

    /// Whether any coordinator has answered as the leader since the launcher started.
    pub fn has_ever_led(&self) -> bool {
        self.latest.lock().0 != 0
    }

    pub fn workers_up(&self) -> usize {
        self.members(Kind::Worker).len()
    }

    /// Posts to `path` at the leader.
    pub async fn post<T: DeserializeOwned>(&self, path: &str, body: Bytes) -> Result<T, Failure> {
        let leader = tokio::time::timeout(PATIENCE, self.ask_all()).await.ok().flatten().map(|(pid, _)| pid);
        let port = self.members(Kind::Coordinator).into_iter().find(|it| Some(it.pid) == leader).and_then(|it| it.http);
        let port = port.ok_or_else(|| Failure::Unanswered("no coordinator leads".into()))?;
        document(self.client.call_with(Method::POST, &format!("http://{}{path}", port.address), body).await?).await
    }

    /// The leader's process id and its answer, or nothing once every coordinator has declined.
    async fn ask_all(&self) -> Option<(u32, Status)> {
        let ask = async |member: Member, delay: Duration| {
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
            (self.ask(&member).await, member)
        };
        let coordinators = self.members(Kind::Coordinator);
        let mut silent: Vec<u32> = coordinators.iter().map(|member| member.pid).collect();
        let mut asks: FuturesUnordered<_> =
            coordinators.into_iter().map(|member| ask(member, Duration::ZERO)).collect();
        while !silent.is_empty() {
            let (answer, member) = asks.next().await?;
            if let Some(status) = answer {
                return Some((member.pid, status));
            }
            silent.retain(|pid| *pid != member.pid);
            asks.push(ask(member, ASK_AGAIN_INTERVAL));
        }
        None
    }

    async fn ask(&self, coordinator: &Member) -> Option<Status> {
        let answer = self.client.get(&format!("http://{}/status", coordinator.http.as_ref()?.address)).await;
        if let Err(Failure::Spare(problem)) = &answer {
            let warnings = problem.warnings.iter().flatten();
            *self.spare_warnings.lock() = warnings.map(|warning| format!("a coordinator {warning}")).collect();
        }
        let status: Status = document(answer.ok()?).await.ok()?;
        let mut latest = self.latest.lock();
        // A leader that wakes from a pause may answer once more before it learns that it was replaced.
        let (last_leader, last_status) = &*latest;
        if status.epoch < last_status.epoch && coordinator.pid != *last_leader {
            return None;
        }
        *latest = (coordinator.pid, status.clone());
        Some(status)
    }

    fn leaderless(&self) -> Status {
        let latest = self.latest.lock().1.clone();
        let state = match latest.state {
            JobState::Running => JobState::Recovering,
            other => other,
        };
        let describe = |Member { name, pid, .. }| match latest.workers.iter().find(|worker| worker.pid == pid) {
            Some(known) => known.clone(),
            None => WorkerStatus { host: name.clone(), name, pid, ..WorkerStatus::default() },
        };
        let workers = self.members(Kind::Worker).into_iter().map(describe).collect();
        let warnings = self.spare_warnings.lock().clone();
        let (progress, task_progress) = Default::default();
        Status {
            state,
            protected: false,
            promotable: false,
            protected_share: 0.0,
            settled: false,
            workers,
            warnings,
            bottleneck: None,
            lag_ms: None,
            progress,
            task_progress,
            ..latest
        }
    }

    fn members(&self, kind: Kind) -> Vec<Member> {
        self.roster().lock().range((kind, 0)..=(kind, u32::MAX)).map(|(_, member)| member.clone()).collect()
    }
}

#[cfg(test)]
mod tests;
