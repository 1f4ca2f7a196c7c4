//! `tarn model set`: the file is stored, tried on one worker, loaded on all, and only then chosen.

use super::super::admin::{Outcome, done, under_way};
use super::super::edit::{Refusal, aside};
use super::uploads::missing;
use super::{Keeper, ROUND_INTERVAL};
use crate::Process;
use axum::http::StatusCode;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_plan::models::{Choice, Digest, Model, Readiness, SetRequest};
use tarn_protocol::{JobPhase, Record, WorkerId};

/// How long the workers get to load a file.
const LOAD_PATIENCE: Duration = Duration::from_secs(600);
/// How many workers may be lost while each alone loads a file. The first may have had another cause.
const TRIALS_MAX: usize = 2;
/// How many replaced versions workers keep loaded. A replay that needs an older one waits for it.
const REPLACED_MAX: usize = 2;

/// The one that is being carried out, or whose caller has yet to hear how it ended.
pub(super) struct Request {
    asked: SetRequest,
    news: Outcome,
}

impl Request {
    pub(super) fn has_ended(&self) -> bool {
        self.news.as_ref().map_or(true, |answer| answer.done)
    }
}

/// Takes a part of a file.
pub(crate) fn upload(process: &Process, digest: Digest, offset: usize, part: &[u8]) -> Outcome {
    if process.job.program.models().is_empty() {
        let why = "the job has no model with a name, so give job.model one, and upgrade the job";
        return Err((StatusCode::NOT_FOUND, why.into()));
    }
    process.models.uploads.add(digest, offset, part)
}

/// Says how far the request has come, and sets it going if it is not.
pub(crate) fn answer(process: &Process, asked: SetRequest) -> Outcome {
    find(process, &asked.name).inspect_err(|_| drop(process.models.uploads.take(asked.sha256)))?;
    let mut request = process.models.request.lock();
    match request.take() {
        Some(own) if own.asked == asked && own.has_ended() => own.news,
        Some(own) if own.asked == asked => request.insert(own).news.clone(),
        Some(other) if !other.has_ended() => {
            under_way(format!("waiting until model {:?} has been set", request.insert(other).asked.name))
        }
        _ => request.insert(Request { asked, news: under_way("storing the file") }).news.clone(),
    }
}

fn find<'a>(process: &'a Process, name: &str) -> Result<&'a Arc<Model>, Refusal> {
    let models = process.job.program.models();
    models.iter().find(|it| it.name == name).ok_or_else(|| {
        let names = Vec::from_iter(models.iter().map(|it| &it.name));
        (StatusCode::NOT_FOUND, format!("the job has no model {name:?}; it has {names:?}"))
    })
}

fn refusal(code: StatusCode, why: impl std::fmt::Display) -> Refusal {
    (code, format!("nothing was changed: {why}"))
}

impl Keeper<'_> {
    pub(super) async fn serve_request(&mut self) {
        self.process.models.uploads.drop_stale();
        let open = self.process.models.request.lock().as_ref().filter(|it| !it.has_ended()).map(|it| it.asked.clone());
        if let Some(asked) = open {
            let outcome = self.carry_out(&asked).await;
            if outcome.is_err() {
                // So that they are told again, and let go of the file.
                self.following.clear();
            }
            self.tell(outcome);
        }
    }

    fn tell(&self, news: Outcome) {
        if let Some(request) = &mut *self.process.models.request.lock() {
            request.news = news;
        }
    }

    async fn carry_out(&mut self, SetRequest { name, sha256, file }: &SetRequest) -> Outcome {
        let (model, digest) = (find(self.process, name)?, *sha256);
        self.store_file(model, digest).await?;
        self.try_on_one(model, digest).await?;
        self.tell(under_way("loading it on every worker"));
        self.await_loading(model, digest, None).await?;

        let (former, set_at_unix_ms) = (self.choices.live(model), self.process.clock.unix_us() / 1000);
        let choose = |all: &mut Vec<Choice>| {
            let old = all.extract_if(.., |it| it.is_for(model)).last();
            let mut replaced =
                Vec::from_iter(old.into_iter().flat_map(|it| [it.sha256].into_iter().chain(it.replaced)));
            replaced.retain(|it| ![digest, model.own].contains(it));
            replaced.truncate(REPLACED_MAX);
            all.push(Choice {
                name: name.clone(),
                own: model.own,
                sha256: digest,
                file: file.clone(),
                set_at_unix_ms,
                replaced,
                is_imported: false,
            });
        };
        let in_doubt = |error| {
            (StatusCode::CONFLICT, format!("the model may or may not have been set, so run this again: {error}"))
        };
        let chosen = self.record.update(choose).await.map_err(|error| in_doubt(error.to_string()))?;
        self.adopt(chosen);
        tracing::info!("an operator has set model {name:?} to version {}", digest.version());
        self.tell(under_way("switching"));
        while !self.tell_members().await {
            self.require_running().map_err(|_| in_doubt("the job has stopped".into()))?;
            tokio::time::sleep(ROUND_INTERVAL).await;
        }
        self.back_up().await.map_err(|error| in_doubt(format!("{error:#}")))?;
        let former = if former == digest { String::new() } else { format!(", in place of {}", former.version()) };
        done(format!("done: model {name:?} is at version {}{former}", digest.version()))
    }

    async fn store_file(&self, model: &Arc<Model>, digest: Digest) -> Result<(), Refusal> {
        self.require_running()?;
        let file = self.process.models.uploads.take(digest).ok_or_else(missing)?;
        let (copy, own_path) = (file.clone(), model.own_path.clone());
        let (found, own) = aside(move || (Digest::of(&copy[..]).ok(), Digest::of_file(&own_path).ok())).await;
        if found != Some(digest) {
            return Err(missing());
        }
        if own != Some(model.own) {
            let why = format!(
                "the job's own file {} has changed, so any process that restarted would be refused. Put the old one back, \
                 and give the new one another path",
                model.own_path.display()
            );
            return Err(refusal(StatusCode::CONFLICT, why));
        }
        let stored = self.store.write_model(&digest.to_string(), file).await;
        stored.map_err(|error| refusal(StatusCode::CONFLICT, format!("the file cannot be stored: {error}")))
    }

    /// A file that crashes its loader would otherwise take every copy of every task with it.
    async fn try_on_one(&mut self, model: &Model, digest: Digest) -> Result<(), Refusal> {
        let mut lost = Vec::new();
        while lost.len() < TRIALS_MAX {
            self.require_running()?;
            self.tell_members().await;
            // The second trial waits until the job has got over the first.
            let tolerate = self.process.job.settings.tolerate as usize;
            let is_ready = lost.is_empty() || self.led().is_some_and(|it| it.is_protected(tolerate));
            let Some(worker) = self.members().pop().filter(|_| is_ready) else {
                self.tell(under_way("waiting for workers"));
                tokio::time::sleep(ROUND_INTERVAL).await;
                continue;
            };
            self.tell(under_way(format!("trying it on {}", worker.name)));
            if self.await_loading(model, digest, Some(worker.id)).await? {
                return Ok(());
            }
            lost.push(worker.name);
        }
        let why = format!(
            "{} each died or stood still while loading the file; their logs may say why",
            lost.join(" and then ")
        );
        Err(refusal(StatusCode::UNPROCESSABLE_ENTITY, why))
    }

    /// Has all members load a version, or `only` one. Gives false if that one is lost meanwhile.
    async fn await_loading(&mut self, model: &Model, digest: Digest, only: Option<WorkerId>) -> Result<bool, Refusal> {
        let (mut ready, deadline) = (BTreeSet::new(), Instant::now() + LOAD_PATIENCE);
        while Instant::now() < deadline {
            self.require_running()?;
            self.tell_members().await;
            let members = self.members();
            let mut asked = Vec::from_iter(members.iter().filter(|it| only.is_none_or(|only| only == it.id)));
            if asked.is_empty() && only.is_some() {
                return Ok(false);
            }
            asked.retain(|it| !ready.contains(&it.id));
            if asked.is_empty() {
                return Ok(true);
            }
            for (worker, answer) in asked.iter().zip(self.order(&asked, Some((model.name.clone(), digest))).await) {
                match answer {
                    Some(Readiness::Ready) => drop(ready.insert(worker.id)),
                    Some(Readiness::Failed(why)) => {
                        return Err(refusal(
                            StatusCode::UNPROCESSABLE_ENTITY,
                            format!("{} cannot load the file: {why}", worker.name),
                        ));
                    }
                    Some(Readiness::Loading) | None => {}
                }
            }
            tokio::time::sleep(ROUND_INTERVAL).await;
        }
        Err(refusal(StatusCode::CONFLICT, format!("the file had not loaded after {} s", LOAD_PATIENCE.as_secs())))
    }

    fn require_running(&self) -> Result<(), Refusal> {
        match self.led() {
            None => Err((StatusCode::SERVICE_UNAVAILABLE, "this coordinator no longer leads; ask again".into())),
            // The model may be why it has failed, and its workers are still there to try another.
            Some(record) if record.progress.halt.is_some() => Ok(()),
            // Nor while it stops, since the next version's workers may have been found ready with the present choices.
            Some(Record { progress, .. })
                if progress.has_ended() || matches!(progress.phase, JobPhase::Stopping | JobPhase::AtRest(_)) =>
            {
                Err(refusal(StatusCode::CONFLICT, "the job has stopped, or is stopping, so run it again first"))
            }
            Some(_) => Ok(()),
        }
    }
}
