//! The leader's part in `tarn upgrade`: it stops the job once the next version's processes are all waiting.

use super::admin::{Outcome, done};
use super::models::Models;
use super::resuming::explain_failure;
use crate::{CoordinatorLoop, Process};
use axum::http::StatusCode;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_connectors::transport::Socket;
use tarn_protocol::{Epoch, JobPhase, Record, Tick, Version};
use tarn_runtime::admission::Build;
use tarn_runtime::admission::upgrade::Successor;
use tarn_runtime::status::Answer;
use tarn_threads::Mutex;
use tokio::io::AsyncReadExt;

/// A refusal that is older than this is taken to be of an earlier attempt.
const REFUSAL_AGE_MAX: Duration = Duration::from_secs(300);
/// How long `tarn upgrade` shows a refusal before it gives up. The operator may just have started that process again.
const REFUSAL_GRACE: Duration = Duration::from_secs(5);

/// The next version's processes.
#[derive(Default)]
pub(crate) struct Successors {
    /// Those that are connected, by the numbers of their connections.
    waiting: Mutex<BTreeMap<u64, Successor>>,
    /// Why others have exited, and when. Each is known by whether it is a worker, and by its name.
    refused: Mutex<BTreeMap<(bool, String), (String, Instant)>>,
    /// Since when an operator has been shown one of those refusals.
    shown_since: Mutex<Option<Instant>>,
}

impl Successors {
    /// Adds to `missing` why a process was refused, if one was and has not come back. When that ends the upgrade it is
    /// forgotten, so that the next one waits for new processes again.
    fn explain(&self, missing: String) -> Result<String, String> {
        let (mut refused, mut shown_since) = (self.refused.lock(), self.shown_since.lock());
        refused.retain(|_, (_, at)| at.elapsed() < REFUSAL_AGE_MAX);
        let Some(((_, name), (why, _))) = refused.iter().max_by_key(|(_, (_, at))| *at) else {
            *shown_since = None;
            return Ok(missing);
        };
        let refusal = format!("the new process {name:?} was refused: {why}");
        if shown_since.get_or_insert_with(Instant::now).elapsed() < REFUSAL_GRACE {
            return Ok(format!("{missing}. But {refusal}"));
        }
        (*refused, *shown_since) = Default::default();
        Err(format!("the job runs on, because {refusal}"))
    }

    /// The version whose processes are all waiting, or why none can take over yet. `former` are those that have had the job.
    /// A revert takes only the logic that it goes `back_to`.
    fn choose(&self, former: &[Version], back_to: Option<u64>, models: &Models) -> Result<Option<Version>, String> {
        let waiting = self.waiting.lock();
        let is_wanted =
            |it: &&Successor| back_to.is_none_or(|logic| it.build.as_ref().is_some_and(|it| has_logic(it, logic)));
        let (which, flags) = if back_to.is_some() { ("old", "--upgrade --downgrade") } else { ("new", "--upgrade") };
        // Beside a new version, one that has had the job is most likely left over. A rollback is a rollout like any other.
        let is_new = |it: &&Successor| it.rollout.is_some() || it.version().is_none_or(|it| !former.contains(&it));
        let has_new = waiting.values().filter(is_wanted).any(|it| is_new(&it));
        let candidates = Vec::from_iter(waiting.values().filter(is_wanted).filter(|it| !has_new || is_new(it)));
        let Some(coordinator) = candidates.iter().rfind(|successor| !successor.is_worker) else {
            return Err(format!("waiting for a coordinator of the {which} version; start it with {flags}"));
        };
        let (own, others): (Vec<&Successor>, _) = candidates.iter().partition(|it| it.may_run_beside(coordinator));
        // The latest rollout is the wanted one, and Kubernetes ends an abandoned one only later.
        if let Some(other) = others.first().filter(|_| coordinator.rollout.is_none()) {
            return Err(format!(
                "processes of more than one version are waiting, such as {coordinator} and {other}; end those that are not wanted"
            ));
        }
        let is_ready =
            |it: &&&Successor| it.is_worker && it.models.is_none_or(|revision| models.are_loaded_at(revision));
        let workers = BTreeSet::from_iter(own.iter().filter(is_ready).map(|it| &it.name)).len();
        match coordinator.workers as usize {
            wanted if workers < wanted => {
                Err(format!("waiting for the {which} version's workers: {workers} of {wanted} are ready"))
            }
            _ => Ok(coordinator.version()),
        }
    }
}

/// Whether a build has that binary and those arguments, or is declared to be as good, at whatever parallelism.
fn has_logic(build: &Build, logic: u64) -> bool {
    build.is(Version { logic, plan: build.fingerprint })
}

/// Counts a successor for as long as it stays connected. To hang up tells it that the job has stopped.
pub(crate) async fn attend(process: &Arc<Process>, number: u64, successor: Successor, mut stream: Socket) {
    let who = (successor.is_worker, successor.name.clone());
    if let Some(why) = successor.refusal {
        process.successors.refused.lock().insert(who, (why, Instant::now()));
        return;
    }
    process.successors.refused.lock().remove(&who);
    let asks_for_upgrade = successor.rollout.is_some() && !successor.is_worker;
    process.successors.waiting.lock().insert(number, successor);
    let mut led = process.led.subscribe();
    tokio::select! {
        _ = stream.read_u8() => {}
        _ = super::rollout::keep_asking(process), if asks_for_upgrade => {}
        _ = led.wait_for(|led| led.as_ref().is_some_and(|record| record.progress.awaits_successor())) => {}
    }
    process.successors.waiting.lock().remove(&number);
}

impl CoordinatorLoop {
    /// Begins an upgrade to the logic that last ran before the present version.
    pub(crate) fn revert(&mut self) -> Outcome {
        let (_, replaced) = self.coordinator.record().assignment.predecessor;
        let replaced = replaced.ok_or((StatusCode::CONFLICT, "the job knows of no version to go back to".into()))?;
        self.upgrade(None, None, Some(replaced.logic))
    }

    /// `from` is the epoch in which the operator first asked, and `after` the tick at which the successors were ready.
    /// `back_to` is the only logic that a revert accepts.
    pub(crate) fn upgrade(&mut self, from: Option<Epoch>, mut after: Option<Tick>, back_to: Option<u64>) -> Outcome {
        let Record { assignment, progress, .. } = self.coordinator.record().clone();
        let from = from.unwrap_or(assignment.epoch);
        let is_replaced = assignment.reshaped > from;
        let chosen = self.process.successors.choose(&assignment.versions, back_to, &self.process.models);
        let message = match progress.phase {
            _ if progress.awaits_successor() && !is_replaced => "waiting for the new version to take over".into(),
            _ if let Some(error) = explain_failure(&progress) => {
                return Err((StatusCode::CONFLICT, format!("the job has failed: {error}")));
            }
            _ if progress.cancelled => return Err((StatusCode::CONFLICT, "the job is cancelled".into())),
            JobPhase::Reshaping | JobPhase::Resuming { .. } => "waiting for the job to take on its state".into(),
            _ if is_replaced && back_to.is_some_and(|logic| !has_logic(&self.process.job.build(), logic)) => {
                return Err((StatusCode::CONFLICT, "another upgrade has replaced the version meanwhile".into()));
            }
            // Without `after`, the job had stopped for an earlier request, whose version may have failed since.
            _ if is_replaced
                && after.is_some()
                && progress.heir.is_some_and(|heir| !self.process.job.build().is(heir)) =>
            {
                let why = "another version has taken the job over than the one that it was stopped for, and is running";
                return Err((StatusCode::CONFLICT, format!("{why}; run `tarn upgrade` again")));
            }
            _ if is_replaced && self.coordinator.is_reading_stopping_point() => {
                "the new version has started, and is still reading its state; keep the old workers' disks".into()
            }
            _ if is_replaced => return done("the new version is running"),
            JobPhase::Running if let Err(missing) = &chosen => {
                self.process.successors.explain(missing.clone()).map_err(|why| (StatusCode::CONFLICT, why))?
            }
            JobPhase::Running if self.is_saving_ahead(from, &mut after) => {
                "the new version is ready; saving the state while the job runs on".into()
            }
            _ => {
                self.coordinator.stop_for(chosen.ok().flatten());
                "stopping the old version".into()
            }
        };
        let query = after.map(|after| format!("?after={after}")).unwrap_or_default();
        let again = match back_to {
            Some(logic) => format!("/admin/revert/{}/{logic}{query}", from.0),
            None => format!("/admin/upgrade/{}{query}", from.0),
        };
        Ok(Answer { done: false, message, again: Some(again) })
    }

    /// Takes two checkpoints in a row. The first saves up to a whole interval's changes, and the second those that came
    /// meanwhile. The stopping point, for which output waits, is then left with a moment's.
    fn is_saving_ahead(&mut self, from: Epoch, after: &mut Option<Tick>) -> bool {
        let last = self.coordinator.record().progress.checkpoint;
        if after.is_some_and(|after| last > after) {
            if self.saved_ahead_for.replace(from) == Some(from) {
                return false;
            }
            *after = None;
        }
        *after = Some(self.coordinator.want_checkpoint(*after));
        true
    }

    /// Has each task of a job that is reshaping placed where the files are of the task that it replaces.
    pub(crate) fn name_forebears(&mut self, record: &Record) {
        self.coordinator.set_forebears(self.process.job.replaced_tasks(&record.assignment.former_job));
    }
}
