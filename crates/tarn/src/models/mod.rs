//! Files that stages need, and that `tarn model set` replaces while the job runs.

pub(crate) mod in_use;

use crate::step::fault::{Fault, panic_message};
use crate::{Error, Job};
use std::marker::PhantomData;
use std::ops::Deref;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tarn_plan::models::{self, Digest, Loaded, Loader, Standing};

/// A trained model, a list, or anything else that is loaded from one file. See [`Job::model`].
pub struct Model<T> {
    shared: Arc<models::Model>,
    value_type: PhantomData<fn() -> T>,
}

/// One version of a [`Model`]. It dereferences to what the loader gave.
pub struct ModelVersion<T> {
    loaded: Arc<Loaded>,
    value_type: PhantomData<fn() -> T>,
}

impl Job {
    /// Declares a file that stages need, which `tarn model set NAME FILE` can replace with no pause.
    ///
    /// Each worker calls `load` on `path` before it joins, and later on each file that is set, on a thread of its own. A file
    /// for which it fails or panics is refused. It must make the same of equal files in every process.
    ///
    /// ```
    /// # use tarn::{Job, format::Json, testing::TestRun};
    /// # let folder = tempfile::tempdir()?;
    /// # let path = folder.path().join("limit.txt");
    /// std::fs::write(&path, "500")?;
    ///
    /// let job = Job::new("limits");
    /// let limit = job.model("limit", &path, |path| Ok(std::fs::read_to_string(path)?.parse::<u32>()?))?;
    /// job.source::<u32>("read", "cents", Json)
    ///     .map("decide", move |cents, _| {
    ///         let limit = limit.get();
    ///         (cents <= *limit, limit.version().to_owned())
    ///     })
    ///     .sink("verdicts", Json);
    ///
    /// let mut run = TestRun::new(job, 1)?;
    /// run.send("cents", None, b"700");
    /// run.step()?;
    /// assert_eq!(run.take_text("verdicts"), [r#"[false,"0604cd3138fe"]"#]);
    /// # Ok::<(), tarn::Error>(())
    /// ```
    ///
    /// # Errors
    /// If the file cannot be read, or `name` has anything but letters, digits, `-` and `_`.
    pub fn model<T: Send + Sync + 'static>(
        &self,
        name: &str,
        path: impl Into<PathBuf>,
        load: impl Fn(&Path) -> Result<T, Error> + Send + Sync + 'static,
    ) -> Result<Model<T>, Error> {
        Model::new(name, path.into(), move |path, _| load(path)).inspect(|model| self.add_model(model))
    }

    /// For an [interpreter](crate::interpreter), whose models are made before its job.
    #[doc(hidden)]
    pub fn add_model<T>(&self, Model { shared, .. }: &Model<T>) {
        let graph = &mut *self.graph.borrow_mut();
        if graph.models.iter().any(|other| other.name == shared.name) {
            graph.mistakes.push(format!("two models are named \"{}\", so rename one", shared.name));
        }
        graph.models.push(shared.clone());
        // Decisions go by their order, which must not depend on that of the code.
        graph.models.sort_by(|one, other| one.name.cmp(&other.name));
    }
}

impl<T: Send + Sync + 'static> Model<T> {
    /// See [`Job::add_model`]. `load` is also told whether the file is a [candidate](Standing::Candidate).
    #[doc(hidden)]
    pub fn new(
        name: &str,
        path: PathBuf,
        load: impl Fn(&Path, bool) -> Result<T, Error> + Send + Sync + 'static,
    ) -> Result<Model<T>, Error> {
        let is_plain = |letter: char| letter.is_alphanumeric() || "-_".contains(letter);
        if !(1..=100).contains(&name.len()) || !name.chars().all(is_plain) {
            return Err(
                format!("a model is named {name:?}; use up to 100 letters, digits, dashes and underscores").into()
            );
        }
        let remedy = if path.is_dir() { "a model with a name is one file" } else { "put it on every machine" };
        let own = Digest::of_file(&path)
            .map_err(|error| format!("model {name:?} cannot be read from {} ({error}); {remedy}", path.display()))?;
        let loader: Loader = Box::new(move |path, standing| {
            match catch_unwind(AssertUnwindSafe(|| load(path, standing == Standing::Candidate))) {
                Ok(Ok(value)) => Ok(Box::new(value)),
                Ok(Err(error)) => Err(error.to_string()),
                Err(panic) => Err(format!("its loader panicked: {}", panic_message(&*panic))),
            }
        });
        Ok(Model { shared: Arc::new(models::Model::new(name, path, own, loader)), value_type: PhantomData })
    }

    /// The version that the running step uses, which is the same for all its records and in any replay. Do not keep it for a
    /// later call.
    ///
    /// Outside a step, as in a lookup's service, it is the latest. A lookup's `ask` may not call this, since it is called again
    /// after a failure, and must then make the same request.
    pub fn get(&self) -> ModelVersion<T> {
        self.try_get().unwrap_or_else(|why| Fault::new(why).escape())
    }

    /// The same, for an [interpreter](crate::interpreter).
    #[doc(hidden)]
    pub fn try_get(&self) -> Result<ModelVersion<T>, String> {
        in_use::version_of(&self.shared).map(|loaded| ModelVersion { loaded, value_type: PhantomData })
    }
}

impl<T> Clone for Model<T> {
    fn clone(&self) -> Self {
        Model { shared: self.shared.clone(), value_type: PhantomData }
    }
}

impl<T> ModelVersion<T> {
    /// The first twelve digits of its file's SHA-256. Put it in each verdict, so that the verdict can be checked.
    pub fn version(&self) -> &str {
        &self.loaded.version
    }
}

impl<T: 'static> Deref for ModelVersion<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.loaded.value.downcast_ref().expect("a model's loader gives one type")
    }
}
