//! The launcher's part in `tarn upgrade`: it starts the next version's processes beside the running ones.
//!
//! The order is a file in the job's folder, and HTTP only names it. So the admin token does not let anyone run a program.

use super::folder::Folder;
use super::intake::Intake;
use super::job::Job;
use super::narrator::say;
use super::supervisor::Supervisor;
use super::{Deployment, Leader, Shell};
use crate::client::{Client, Failure};
use anyhow::{Context, Result, bail, ensure};
use axum::http::StatusCode;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_runtime::Description;
use tarn_runtime::admission::upgrade::SAME_AS_RUNNING;
use tarn_runtime::gateway::ForeignStreams;
use tarn_runtime::settings::Given;
use tarn_runtime::status::{Answer, JobState};
use tokio::sync::{Notify, watch};

const ASK_INTERVAL: Duration = Duration::from_millis(50);
/// How long the new processes get to start and pass their checks.
const READY_PATIENCE: Duration = Duration::from_secs(60);

/// The launcher stays a while for whoever ended the job, and its exit would end the new version too.
const ENDED: &str = "the job has ended, and `tarn run` is about to exit; start it again, and then upgrade";

const STOPPED: &str =
    "the job has been stopped meanwhile, so it is not upgraded; start the new version with `tarn run`";

/// Part of the warning that asks for an upgrade.
const UNUSED_PARTITIONS: &str = "gained partitions";

/// What the job is to become. Whatever is left out stays as it is.
#[derive(Default, Serialize, Deserialize)]
pub struct Order {
    /// The binary and its arguments.
    pub job: Vec<OsString>,
    /// Where those were typed.
    pub shell: Option<Shell>,
    pub parallelism: Option<u32>,
    #[serde(default)]
    pub downgrade: bool,
    /// If the upgrade may have to be undone, a number for it. The launcher then keeps the version that it replaces.
    pub trial: Option<u64>,
    /// In place of a binary and a parallelism: the trial to undo.
    pub reverts: Option<u64>,
}

impl Order {
    /// Puts it in the folder of a `tarn run`, and gives its id.
    pub fn place(&self, dir: &Path) -> Result<u64> {
        let id = uuid::Uuid::new_v4().as_u64_pair().1;
        let text = serde_json::to_vec(self)?;
        // The launcher must be able to read an order of root's, and a command line is no secret.
        let file = File::options().write(true).create_new(true).mode(0o644).open(path_of(dir, id));
        file.and_then(|mut file| file.write_all(&text))
            .with_context(|| format!("cannot write in {}; give the --dir of `tarn run`", dir.display()))?;
        Ok(id)
    }

    fn take(dir: &Path, id: u64) -> Result<Order> {
        let path = path_of(dir, id);
        let file = File::open(&path).with_context(|| format!("`tarn run` has no such order; its --dir is {dir:?}"))?;
        // Others may be able to write in the folder.
        let found = file.metadata()?;
        ensure!(
            [0, rustix::process::geteuid().as_raw()].contains(&found.uid()) && found.mode() & 0o022 == 0,
            "another user may have written {}; run `tarn upgrade` as the user of `tarn run`",
            path.display()
        );
        fs::remove_file(&path)?;
        Ok(serde_json::from_str(&std::io::read_to_string(file)?)?)
    }
}

fn is_stopped(state: JobState) -> bool {
    matches!(state, JobState::Stopping | JobState::Stopped)
}

fn path_of(dir: &Path, id: u64) -> PathBuf {
    dir.join(format!("upgrade-{id}.json"))
}

/// The latest order and how far it has come, which the HTTP API shares with whoever carries it out.
#[derive(Default)]
pub struct Upgrades {
    latest: Mutex<Option<(u64, Result<Answer, String>)>>,
    ordered: Notify,
}

impl Upgrades {
    /// How far the order has come. If it is new, it is set going.
    pub fn ask(&self, id: u64) -> Result<Answer, String> {
        match &mut *self.latest.lock() {
            Some((latest, outcome)) if *latest == id => outcome.clone(),
            Some((_, Ok(Answer { done: false, .. }))) => Err("another upgrade is under way".into()),
            latest => {
                self.ordered.notify_one();
                let answer = Answer { done: false, message: "checking the new version".into(), again: None };
                latest.insert((id, Ok(answer))).1.clone()
            }
        }
    }

    pub(super) async fn next_order(&self) -> u64 {
        self.ordered.notified().await;
        self.latest.lock().as_ref().map_or(0, |(id, _)| *id)
    }
}

/// What an upgrade replaces.
pub(super) struct Running<'a> {
    pub job: Job,
    pub given: Given,
    pub client: Client,
    pub supervisor: Supervisor,
    pub folder: &'a Folder,
    pub leader: Arc<Leader>,
    pub deployment: watch::Sender<Deployment>,
    /// If the last upgrade was a trial: its number, and what ran before it.
    pub way_back: Option<(u64, Job, Given)>,
    pub foreign: ForeignStreams,
}

impl Running<'_> {
    pub async fn upgrade(&mut self, upgrades: &Upgrades, id: u64) {
        let tell = |outcome| *upgrades.latest.lock() = Some((id, outcome));
        let outcome = self.carry_out(id, |answer| tell(Ok(answer))).await.map_err(|error| format!("{error:#}"));
        say(outcome.as_ref().map_or_else(|why| format!("the upgrade has failed: {why}"), |it| it.message.clone()));
        tell(outcome);
    }

    async fn carry_out(&mut self, id: u64, tell: impl Fn(Answer)) -> Result<Answer> {
        let order = Order::take(self.folder.path(), id)?;
        let reverts = order.reverts;
        let (present, outcome) = ((self.job.clone(), self.given.clone()), self.replace(order, &tell).await);
        let (Some(trial), Err(why)) = (reverts, &outcome) else { return outcome };
        // The way back is gone once the old version has taken over.
        if self.way_back.is_some() || self.leader.status().await.state != JobState::Failed {
            return outcome;
        }
        // Only the stored values could show that it cannot go on. It has not touched the stopping point.
        self.way_back = Some((trial, present.0, present.1));
        self.replace(Order { reverts, downgrade: true, ..Order::default() }, &tell).await?;
        bail!("the new version is running again, because the old one could not take the state back: {why:#}")
    }

    async fn replace(&mut self, order: Order, tell: impl Fn(Answer)) -> Result<Answer> {
        ensure!(!self.supervisor.ending().is_known(), ENDED);
        let was_running = !is_stopped(self.leader.status().await.state);
        let (mut job, mut given) = match (order.reverts, &self.way_back) {
            (None, _) if order.job.is_empty() => (self.job.reopened()?, self.given.clone()),
            (None, _) if let Some(shell) = &order.shell => (Job::typed_in(shell, order.job)?, self.given.clone()),
            (None, _) => (Job::new(order.job)?, self.given.clone()),
            (Some(wanted), Some((trial, job, given))) if wanted == *trial => (job.taken_back(), given.clone()),
            (Some(_), _) => bail!("the job has been upgraded again since"),
        };
        given.set("downgrade", order.downgrade.to_string());
        let workers = *self.supervisor.wanted_workers().borrow();
        order.parallelism.into_iter().for_each(|parallelism| given.set("parallelism", parallelism.to_string()));
        given.set("workers", workers.to_string());
        given.set("upgrade", "true");
        // Only a reshaping takes up an output's new partitions. As another launcher's, even the same code replaces the job.
        if self.leader.status().await.warnings.iter().any(|warning| warning.contains(UNUSED_PARTITIONS)) {
            given.set("launcher", uuid::Uuid::new_v4().to_string());
        }
        let (settings, Description { plan, mut endpoints, skipping_sources }) =
            (given.resolve()?, job.describe(&given).await?);
        if let Some(why) = order.trial.and_then(|_| plan.obstacle_to_reverting(&self.deployment.borrow().plan)) {
            bail!(
                "the job runs on, because it could not go back from the new version, which {why}; upgrade without --revert-if"
            );
        }
        if order.trial.is_some() {
            self.check_way_back().await?;
        }
        let plan = Arc::new(plan);
        let hint = "a job in SQL has its file's name, unless it says SET name = '...'";
        self.folder.check(&plan.name, &settings).map_err(|why| if job.is_sql() { why.context(hint) } else { why })?;
        ensure!(job.check(&given, self.folder.path()).await?, "the new version could not be checked; the job runs on");
        // The checks take seconds, and whoever has stopped the job meanwhile has been told that it stays so.
        ensure!(!(was_running && is_stopped(self.leader.status().await.state)), STOPPED);
        let mut answer: Answer = self.leader.post("/admin/upgrade", Default::default()).await?;

        say("starting the new version's processes beside the running ones");
        let mut next = Supervisor::start(job.clone(), &given, self.client.clone(), self.folder.path(), workers);
        let next_leader = Leader::new(next.roster(), self.client.clone());
        self.supervisor.expect_dismissal(true);
        if let Err(error) = self.await_takeover(&mut next, &next_leader, was_running, &mut answer, &tell).await {
            self.supervisor.expect_dismissal(false);
            next.stop().await;
            return Err(error);
        }
        self.leader.follow(next.roster());
        self.foreign.mark(&mut endpoints);
        let intake = Intake::watch(&plan, &skipping_sources, self.leader.clone());
        self.deployment.send_replace(Deployment::of(plan.clone(), endpoints, intake, &next));
        let (old_job, old_given) = (std::mem::replace(&mut self.job, job), std::mem::replace(&mut self.given, given));
        self.way_back = order.trial.map(|trial| (trial, old_job, old_given));
        std::mem::replace(&mut self.supervisor, next).stop().await;
        self.folder.remember(&plan.name, &settings)?;
        while !answer.done {
            self.ask_again(&mut answer, &tell).await?;
        }
        Ok(answer)
    }

    /// Fails unless the old command would still start the job that is running. Its code is kept, but its models' files are not.
    async fn check_way_back(&self) -> Result<()> {
        let mut given = self.given.clone();
        given.set("upgrade", "true");
        let outcome = self.job.taken_back().check(&given, self.folder.path()).await;
        ensure!(
            outcome.is_err_and(|why| why.to_string().contains(SAME_AS_RUNNING)),
            "the job runs on, because it could not go back: its old command no longer gives the running version, as when a \
             model's file has been overwritten. Put that file back and give the new one another name, or upgrade without --revert-if"
        );
        Ok(())
    }

    /// Waits until one of the new coordinators leads. It gives up only while the old version can simply run on.
    async fn await_takeover(
        &self,
        next: &mut Supervisor,
        next_leader: &Leader,
        was_running: bool,
        answer: &mut Answer,
        tell: impl Fn(Answer),
    ) -> Result<()> {
        let began = Instant::now();
        while !next_leader.has_ever_led() {
            self.ask_again(answer, &tell).await?;
            let is_ready = answer.again.as_ref().is_some_and(|again| again.contains("?after="));
            match (self.leader.status().await.state, next.refusal()) {
                (JobState::Running, Some(refusal)) => bail!(refusal),
                (JobState::Running, None) if !is_ready && began.elapsed() > READY_PATIENCE => {
                    bail!("after {READY_PATIENCE:?} it is still {}; see the logs", answer.message)
                }
                (JobState::Running, None) => {}
                // The upgrade's own stop comes only after that.
                (JobState::Stopping, _) if was_running && !is_ready => bail!(STOPPED),
                _ => drop(next_leader.status().await),
            }
        }
        Ok(())
    }

    async fn ask_again(&self, answer: &mut Answer, tell: impl Fn(Answer)) -> Result<()> {
        tokio::time::sleep(ASK_INTERVAL).await;
        let path = answer.again.clone().context("the job did not say how to ask again")?;
        match self.leader.post::<Answer>(&path, Default::default()).await {
            Ok(next) => *answer = Answer { again: next.again.or(Some(path)), ..next },
            Err(Failure::Refused(StatusCode::CONFLICT, why)) => bail!(why),
            // Nobody leads, for the moment.
            Err(_) => {}
        }
        tell(Answer { done: false, message: answer.message.clone(), again: None });
        Ok(())
    }
}
