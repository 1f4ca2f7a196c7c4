//! The leader's part in [models](tarn_plan::models): it tells each worker which versions to load and to use.
//!
//! One loop does that, and carries out `tarn model set` between its rounds. Nothing of a request is stored until every worker
//! has loaded the file. So a new leader simply begins again, when the command asks it.

mod setting;
mod uploads;

pub(crate) use setting::{answer, upload};

use super::edit::ask;
use crate::Process;
use anyhow::{Context, Result};
use futures::future::join_all;
use setting::Request;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tarn_connectors::retry::Backoff;
use tarn_plan::edit::Errand;
use tarn_plan::models::{Choices, Digest, Order, Readiness};
use tarn_protocol::{Epoch, Member, Record, WorkerId};
use tarn_runtime::models::{ChoicesRecord, back_up};
use tarn_runtime::status::ModelStatus;
use tarn_state::Checkpoints;
use tarn_threads::Mutex;

/// A new worker takes no live step until it has been told, so this is short. A round in which all have been costs nothing.
const ROUND_INTERVAL: Duration = Duration::from_millis(20);
/// A leader that has just been deposed may still have stored a choice.
const REREAD_INTERVAL: Duration = Duration::from_secs(5);
/// After so many, no replay starts from before a switch. The first may have been under way already.
const CHECKPOINTS_UNTIL_SPARE: u64 = 2;

#[derive(Default)]
pub(crate) struct Models {
    uploads: uploads::Uploads,
    request: Mutex<Option<Request>>,
    pub status: Mutex<Vec<ModelStatus>>,
    /// That of the choices that it last knew as leader.
    revision: AtomicU64,
}

impl Models {
    /// Whether a worker of the next version that has loaded the choices of this revision has all that it will need.
    pub fn are_loaded_at(&self, revision: u64) -> bool {
        self.request.lock().as_ref().is_none_or(Request::has_ended) && revision >= self.revision.load(Relaxed)
    }
}

/// What one spell of leading has come to know.
struct Keeper<'a> {
    process: &'a Process,
    record: ChoicesRecord,
    store: Checkpoints,
    choices: Choices,
    /// That of the last round.
    epoch: Epoch,
    /// The workers that have said in that epoch that they follow those choices.
    following: BTreeSet<WorkerId>,
    /// How many checkpoints there were when all members first did.
    followed_at: Option<u64>,
}

pub(crate) async fn keep(process: Arc<Process>) {
    let (mut led, mut backoff) = (process.led.subscribe(), Backoff::new("tell the workers which models to use"));
    while !process.job.program.models().is_empty()
        && let Ok(Some(instance)) = led.wait_for(Option::is_some).await.map(|it| Some(it.as_ref()?.assignment.instance))
    {
        tokio::select! {
            Err(error) = Keeper::lead(&process, instance) => backoff.wait(format!("{error:#}")).await,
            () = async { drop(led.wait_for(Option::is_none).await) } => {
                backoff.reset();
                process.models.request.lock().take();
            }
        }
    }
}

impl Keeper<'_> {
    async fn lead(process: &Process, instance: u64) -> Result<std::convert::Infallible> {
        let (record, store) = (ChoicesRecord::of(&process.job), process.job.checkpoints(instance)?.all()[0].clone());
        let choices = record.read().await?;
        process.models.revision.store(choices.revision, Relaxed);
        let mut keeper = Keeper {
            process,
            record,
            store,
            choices,
            epoch: Epoch::default(),
            following: BTreeSet::new(),
            followed_at: None,
        };
        let mut read_at = Instant::now();
        loop {
            if keeper.tell_members().await {
                keeper.forget_replaced().await;
            }
            keeper.serve_request().await;
            if read_at.elapsed() >= REREAD_INTERVAL {
                keeper.reread().await;
                read_at = Instant::now();
            }
            tokio::time::sleep(ROUND_INTERVAL).await;
        }
    }

    fn adopt(&mut self, choices: Choices) {
        if choices.revision != self.choices.revision {
            self.process.models.revision.store(choices.revision, Relaxed);
            (self.choices, self.following, self.followed_at) = (choices, BTreeSet::new(), None);
        }
    }

    /// The job goes on with what is known while a store is away, so neither of these waits long for one.
    async fn reread(&mut self) {
        if let Ok(Ok(choices)) = tokio::time::timeout(self.process.job.settings.silence, self.record.read()).await {
            self.adopt(choices);
        }
    }

    /// Lets the workers drop the versions that no replay needs any more.
    async fn forget_replaced(&mut self) {
        let Some(count) = self.led().map(|it| it.progress.checkpoints) else { return };
        let (known, since) = (&self.choices.all, *self.followed_at.get_or_insert(count));
        if count >= since + CHECKPOINTS_UNTIL_SPARE && known.iter().any(|it| !it.replaced.is_empty()) {
            let forget = self.record.update(|all| {
                all.iter_mut().filter(|it| known.contains(it)).for_each(|it| it.replaced.clear());
            });
            match tokio::time::timeout(self.process.job.settings.silence, forget).await {
                Ok(Ok(choices)) => self.adopt(choices),
                _ => self.followed_at = None,
            }
        }
    }

    fn led(&self) -> Option<Record> {
        self.process.led.borrow().clone()
    }

    fn members(&self) -> Vec<Member> {
        self.led().map_or(Vec::new(), |it| it.assignment.members.clone())
    }

    /// Sends the choices to the members that do not follow them yet. Gives whether all now do.
    async fn tell_members(&mut self) -> bool {
        let Some(Record { assignment, .. }) = self.led() else { return false };
        // Any of them may have been evicted and have come back since the last round, and then waits to be told.
        if std::mem::replace(&mut self.epoch, assignment.epoch) != assignment.epoch {
            self.following.clear();
        }
        let others = Vec::from_iter(assignment.members.iter().filter(|it| !self.following.contains(&it.id)));
        self.show(others.len());
        for (worker, answer) in others.iter().zip(self.order(&others, None).await) {
            self.following.extend((answer == Some(Readiness::Ready)).then_some(worker.id));
        }
        let behind = assignment.members.iter().filter(|it| !self.following.contains(&it.id)).count();
        self.show(behind);
        behind == 0
    }

    /// Each worker's answer, unless it gives none in time. One that is paused must not hold up the next round for long.
    async fn order(&self, workers: &[&Member], candidate: Option<(String, Digest)>) -> Vec<Option<Readiness>> {
        let (order, patience) = (
            Order { choices: self.choices.clone(), epoch: self.epoch, candidate },
            self.process.job.settings.silence * 4,
        );
        let ask = async |worker| {
            tokio::time::timeout(patience, ask(self.process, worker, Errand::Models(order.clone()))).await
        };
        join_all(workers.iter().copied().map(ask)).await.into_iter().map(|answer| answer.ok().flatten()).collect()
    }

    fn show(&self, workers_behind: usize) {
        let models = self.process.job.program.models().iter();
        *self.process.models.status.lock() =
            models.map(|it| ModelStatus::of(it, &self.choices, workers_behind)).collect();
    }

    async fn back_up(&self) -> Result<()> {
        let record = self.led().context("this coordinator no longer leads")?;
        Ok(back_up(&self.choices, &self.process.job.instance_of(&record.assignment)?).await?)
    }
}
