//! Waiting until the job's status says something.

use super::Engine;
use crate::patience::{wait_at_most, wait_for};
use crate::rig::{Coordinator, Status, Worker};
use anyhow::{Context, Result};
use std::time::{Duration, Instant};

/// The leader evens out the load once an assignment has stood for this long, twice the default `silence`.
const REBALANCING: Duration = Duration::from_secs(1);
/// An assignment is settled once it has stood this long, and the leader says that it has nothing to move. Otherwise a
/// fault could meet a handover, and be blamed for the tasks that it moves.
const SETTLING: Duration = REBALANCING.saturating_add(Duration::from_millis(500));
const IMPORT_PATIENCE: Duration = Duration::from_secs(3600);

impl Engine {
    /// The status, once it can be had.
    pub fn status(&self) -> Result<Status> {
        self.await_status("a status", |_| true)
    }

    /// Waits for a status that `is_wanted`. Fails at once if the launcher exits or, unless that is wanted, the job fails.
    pub fn await_status(&self, what: &str, mut is_wanted: impl FnMut(&Status) -> bool) -> Result<Status> {
        wait_for(what, || {
            let status = self.watcher.ask().ok().filter(&mut is_wanted);
            if status.is_none() {
                self.ensure_healthy()?;
            }
            Ok(status)
        })
        .with_context(|| {
            let Status { state, protected, epoch, workers, .. } = self.watch().status;
            format!("the job is {state:?} at epoch {epoch}, with {} workers and protected {protected}", workers.len())
        })
    }

    /// Waits until the job is protected, for as long as a large state may take to load.
    pub(super) fn await_import(&self) -> Result<Status> {
        wait_at_most(IMPORT_PATIENCE, "the job to import its state", || {
            self.ensure_healthy().map(|()| self.watcher.ask().ok().filter(|status| self.is_protected(status)))
        })
    }

    /// Waits until every task is live and has its standbys.
    pub fn await_protected(&self) -> Result<Status> {
        self.await_status("the job to be running and protected", |status| self.is_protected(status))
    }

    /// Waits until the job is protected, with all its workers and a spare coordinator up.
    pub fn await_well(&self) -> Result<Status> {
        self.await_status("the job to be running and protected, with every process up", |status| self.is_well(status))
    }

    /// Waits until the job is well and its assignment has stopped changing, so that a worker's role is what it seems.
    pub fn await_settled(&self) -> Result<Status> {
        self.await_lull(SETTLING, |status| status.on_probation.is_empty(), |status| status.settled != Some(false))
    }

    /// The same, but primaries may be about to move, and a host may still be on probation, for up to half a minute.
    pub fn await_settled_for_now(&self) -> Result<Status> {
        self.await_lull(REBALANCING, |_| true, |_| true)
    }

    fn await_lull(
        &self,
        length: Duration,
        counts: fn(&Status) -> bool,
        may_end: fn(&Status) -> bool,
    ) -> Result<Status> {
        let (mut epoch, mut since) = (None, Instant::now());
        self.await_status("the job to be well, with no more tasks to move", |status| {
            let is_copying = status.workers.iter().flat_map(|worker| &worker.tasks).any(|task| task.role == "joining");
            if epoch.replace(status.epoch) != Some(status.epoch) || is_copying || !counts(status) {
                since = Instant::now();
            }
            self.is_well(status) && since.elapsed() >= length && may_end(status)
        })
    }

    /// Waits until a job that has failed is running again.
    pub fn await_resumption(&self) -> Result<Status> {
        let running = || Ok(self.watcher.ask().ok().filter(Status::is_running));
        wait_for("the job to run again", running).with_context(|| format!("it says {:?}", self.watch().status.error))
    }

    /// Waits until another checkpoint completes.
    pub fn await_checkpoint(&self) -> Result<Status> {
        let count = self.status()?.checkpoints;
        self.await_status("a checkpoint", |status| status.checkpoints > count)
    }

    /// Waits until the job has been reassigned, and none of `victims` has its old part in it.
    pub fn await_dismissal(&self, victims: &[&Worker]) -> Result<Status> {
        let is_unchanged = |now: &Worker, victim: &Worker| {
            now.pid == victim.pid && now.tasks.iter().any(|task| victim.tasks.contains(task))
        };
        self.await_status("the victims' tasks to be moved", |status| {
            let is_any_left = status.workers.iter().any(|now| victims.iter().any(|victim| is_unchanged(now, victim)));
            !status.workers.is_empty() && !is_any_left
        })
    }

    /// Waits until a coordinator other than `old` leads.
    pub fn await_new_leader(&self, old: &Coordinator) -> Result<Status> {
        self.await_status("another leader", |status| status.leader().is_ok_and(|leader| leader.pid != old.pid))
    }

    fn is_well(&self, status: &Status) -> bool {
        let is_whole = status.workers.len() == self.options.workers() as usize && status.coordinators.len() > 1;
        self.is_protected(status) && (is_whole || self.options.flink.is_some())
    }

    fn is_protected(&self, status: &Status) -> bool {
        let has_standbys = if self.options.is_promotable_enough { status.promotable } else { status.protected };
        status.is_running() && (has_standbys || self.options.tolerate == 0)
    }
}
