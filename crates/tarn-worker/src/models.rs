//! Keeps loaded each version of a [model](tarn_plan::models) that this worker's primaries or standbys may need.
//!
//! Files are fetched and loaded beside the event loop. A copy of each stays in the worker's folder, for the next process.

use anyhow::{Context, Result, anyhow, ensure};
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tarn_connectors::retry::{persist, warn_while_kept};
use tarn_plan::models::{Choices, Digest, Model, Order, Readiness, Standing};
use tarn_protocol::Epoch;
use tarn_runtime::job::Job;
use tarn_runtime::models::ChoicesRecord;
use tarn_runtime::refusal::Refusal;
use tarn_state::Checkpoints;
use tarn_threads::Mutex;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;

const FOLDER: &str = "models";
/// For so long a failure is given as the answer, and then the file is tried again.
const FAILURE_KEPT: Duration = Duration::from_secs(2);

pub(crate) struct Library {
    models: Vec<Arc<Model>>,
    store: Checkpoints,
    dir: PathBuf,
    runtime: Handle,
    /// By a model's name and a version: those that are being loaded, or have just failed to.
    attempts: Mutex<BTreeMap<(String, Digest), Readiness>>,
    /// That of the latest choices that a leader has sent, and the epoch in which it last found itself evicted.
    heard: Mutex<(u64, Epoch)>,
    is_confirmed: AtomicBool,
}

/// The versions that a worker should have: the live one, and then those that a replay may need.
fn versions_of(model: &Model, choices: &Choices) -> Vec<Digest> {
    let replaced = choices.of(model).into_iter().flat_map(|it| it.replaced.iter().copied());
    [choices.live(model)].into_iter().chain(replaced).collect()
}

impl Library {
    pub fn new(job: &Job) -> Result<Arc<Library>> {
        let models = job.program.models().to_vec();
        Ok(Arc::new(Library {
            is_confirmed: models.is_empty().into(),
            models,
            store: job.checkpoints(0)?.all()[0].clone(),
            dir: job.settings.dir.join(FOLDER),
            runtime: Handle::current(),
            attempts: Mutex::default(),
            heard: Mutex::default(),
        }))
    }

    /// Before the worker joins, so that no task waits for it, and so that code which cannot load a file replaces none that can.
    /// Gives the revision of the choices, if there are any models.
    pub async fn preload(&self, job: &Job) -> Result<Option<u64>, Refusal> {
        if !self.has_any() {
            return Ok(None);
        }
        let record = ChoicesRecord::of(job);
        let choices = persist("read which models have been set", || record.read()).await.map_err(Refusal::from)?;
        for model in &self.models {
            let own = model.clone();
            aside(move || own.own().map_err(|why| anyhow!(why))).await.map_err(|why| Refusal(why.to_string()))?;
            for digest in versions_of(model, &choices).into_iter().filter(|it| model.get(*it).is_none()) {
                // A store that is away must not keep the worker from starting. The leader will ask for the file again.
                if let Ok(path) = self.fetch(model, digest).await
                    && let Err(why) = load(model.clone(), digest, path, Standing::Accepted).await
                    && digest == choices.live(model)
                {
                    return Err(Refusal(format!(
                        "model {:?} has been set to version {}, which this code does not load: {why:#}. Set a file that it \
                         does, or give it a new file of its own, which then takes that one's place",
                        model.name,
                        digest.version()
                    )));
                }
            }
            // It may wait for days before its version takes over, and through many choices.
            let spare = model.keep_only(&versions_of(model, &choices));
            self.runtime.spawn_blocking(move || drop(spare));
        }
        Ok(Some(choices.revision))
    }

    #[inline]
    pub fn has_any(&self) -> bool {
        !self.models.is_empty()
    }

    /// Whether it has followed a leader's choices. Until then a live step might use a version that has long been replaced.
    #[inline]
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed.load(Relaxed)
    }

    /// A model may have been set without it, so it must be told again, by an order from after its return.
    pub fn note_eviction(&self, epoch: Epoch) {
        let (_, evicted_in) = &mut *self.heard.lock();
        *evicted_in = epoch;
        self.is_confirmed.store(!self.has_any(), Relaxed);
    }

    pub fn obey(self: &Arc<Self>, Order { choices, epoch, candidate }: &Order) -> Readiness {
        let (revision, evicted_in) = &mut *self.heard.lock();
        if choices.revision < *revision || epoch < evicted_in {
            return Readiness::Loading;
        }
        *revision = choices.revision;
        let (mut of_choices, mut of_candidate, mut has_switched) = (Readiness::Ready, Readiness::Ready, true);
        for model in &self.models {
            let mut wanted = versions_of(model, choices);
            of_choices = of_choices.max(self.want(model, wanted[0], || ()));
            has_switched &= model.switch_to(wanted[0]);
            wanted[1..].iter().for_each(|replaced| drop(self.want(model, *replaced, || ())));
            if let Some((_, digest)) = candidate.as_ref().filter(|(name, _)| *name == model.name) {
                of_candidate = self.want_as(Standing::Candidate, model, *digest, || ());
                wanted.push(*digest);
            }
            let (spare, paths) = (model.keep_only(&wanted), self.dir.join(&model.name));
            if !spare.is_empty() {
                let remove = move |digest: Digest| drop(fs::remove_dir_all(paths.join(digest.to_string())));
                self.runtime.spawn_blocking(move || spare.into_iter().for_each(|version| remove(version.digest)));
            }
        }
        self.is_confirmed.fetch_or(has_switched, Relaxed);
        if candidate.is_some() { of_candidate } else { of_choices }
    }

    /// Has a version loaded, unless it is or is being. `wake` is called once it is worth asking again.
    pub fn want(
        self: &Arc<Self>,
        model: &Arc<Model>,
        digest: Digest,
        wake: impl FnOnce() + Send + 'static,
    ) -> Readiness {
        self.want_as(Standing::Accepted, model, digest, wake)
    }

    fn want_as(
        self: &Arc<Self>,
        standing: Standing,
        model: &Arc<Model>,
        digest: Digest,
        wake: impl FnOnce() + Send + 'static,
    ) -> Readiness {
        let (mut attempts, id) = (self.attempts.lock(), (model.name.clone(), digest));
        if model.get(digest).is_some() {
            return Readiness::Ready;
        }
        if let Some(attempt) = attempts.get(&id) {
            return attempt.clone();
        }
        attempts.insert(id.clone(), Readiness::Loading);
        let (library, model) = (self.clone(), model.clone());
        self.runtime.spawn(async move {
            let loading = async { load(model.clone(), digest, library.fetch(&model, digest).await?, standing).await };
            if let Err(why) = loading.await {
                let _warning = warn_while_kept(format!(
                    "cannot load version {} of model {:?}: {why:#}",
                    digest.version(),
                    model.name
                ));
                library.attempts.lock().insert(id.clone(), Readiness::Failed(format!("{why:#}")));
                let _ = tokio::fs::remove_dir_all(library.folder_of(&model, digest)).await;
                tokio::time::sleep(FAILURE_KEPT).await;
            }
            library.attempts.lock().remove(&id);
            wake();
        });
        Readiness::Loading
    }

    fn folder_of(&self, model: &Model, digest: Digest) -> PathBuf {
        self.dir.join(&model.name).join(digest.to_string())
    }

    /// Gives the path of a sound copy.
    async fn fetch(&self, model: &Model, digest: Digest) -> Result<PathBuf> {
        let path = self.folder_of(model, digest).join(model.file_name());
        let (old, new) = (path.clone(), path.clone());
        if aside(move || Ok(Digest::of_file(&old)?)).await.ok() != Some(digest) {
            let file = self.store.read_model(&digest.to_string()).await?;
            let keep = move || {
                ensure!(Digest::of(&file[..])? == digest, "its stored file is damaged; set it again");
                write(&new, &file).with_context(|| format!("cannot write {}", new.display()))
            };
            aside(keep).await?;
        }
        Ok(path)
    }
}

/// In one step, since the job's next version may be loading from the same folder.
fn write(path: &Path, file: &[u8]) -> std::io::Result<()> {
    let draft = path.with_file_name(format!(".{}", std::process::id()));
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    fs::write(&draft, file)?;
    fs::rename(draft, path)
}

async fn load(model: Arc<Model>, digest: Digest, path: PathBuf, standing: Standing) -> Result<()> {
    aside(move || model.load(digest, &path, standing).map(drop).map_err(|why| anyhow!(why))).await
}

async fn aside<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    spawn_blocking(work).await?
}
