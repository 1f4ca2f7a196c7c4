//! The versions of the job's models that one task's steps use.
//!
//! They are a decision, and go in front of a step's answers. A step logs them when they change, and so does the first after
//! each cut and each takeover. Every replay starts at such a step, so no state, meta or savepoint has them.

use crate::encoding::{put_field, take_field};
use crate::step::fault::{Fault, Result};
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use tarn_plan::models::{Digest, Loaded, Model};

/// Each model with a version of it.
type Versions = Rc<[(Arc<Model>, Arc<Loaded>)]>;

thread_local! {
    /// Those of the step that this thread is taking. Any of the job's functions can reach them so, with a context or without.
    static CURRENT: RefCell<Option<Versions>> = const { RefCell::new(None) };
    static IS_ASKING: Cell<bool> = const { Cell::new(false) };
}

pub(crate) struct InUse {
    models: Vec<Arc<Model>>,
    /// As last logged.
    current: Option<Versions>,
    /// For each model, what the next step will name. Holding it keeps it loaded until then.
    coming: Vec<Option<Arc<Loaded>>>,
    must_log: bool,
}

/// Ends a step's use of its versions, however the step ends.
pub(crate) struct Using(());

impl Drop for Using {
    fn drop(&mut self) {
        CURRENT.take();
    }
}

impl InUse {
    pub fn of(models: &[Arc<Model>]) -> Option<InUse> {
        (!models.is_empty()).then(|| InUse {
            models: models.to_vec(),
            current: None,
            coming: Vec::new(),
            must_log: true,
        })
    }

    /// A replay may start from the next step.
    pub fn log_again(&mut self) {
        self.must_log = true;
    }

    /// Puts what a live step is to log in front of its other `answers`.
    pub fn choose(&mut self, answers: Vec<u8>) -> Vec<u8> {
        self.coming.clear();
        self.coming.extend(self.models.iter().map(|model| model.live().filter(|it| it.digest != model.own)));
        let chosen =
            self.models.iter().zip(&self.coming).map(|(model, it)| it.as_ref().map_or(model.own, |it| it.digest));
        let is_news = std::mem::take(&mut self.must_log) || !digests(&self.current).eq(chosen);
        if !is_news && answers.is_empty() {
            return answers;
        }
        let (mut named, mut own) = (Vec::new(), Vec::new());
        for version in self.coming.iter().filter(|_| is_news) {
            // The job's own file goes by no digest, so that code with a corrected one can replay the log.
            put_field(version.as_ref().map_or(&[], |it| &it.digest.0), &mut named);
        }
        put_field(&named, &mut own);
        [own, answers].concat()
    }

    /// Takes its part off the front of a step's answers, and gives the versions that it names, if it names any.
    fn read(&self, answers: &mut &[u8]) -> Result<Option<Vec<Digest>>> {
        if answers.is_empty() {
            return Ok(None);
        }
        let foreign = || Fault::new("its log does not say which models it used; run the code that wrote it");
        let mut named = take_field(answers).ok_or_else(foreign)?;
        let is_named = !named.is_empty();
        let next = |model: &Arc<Model>| match take_field(&mut named).ok_or_else(foreign)? {
            [] => Ok(model.own),
            digest => digest.try_into().map(Digest).map_err(|_| foreign()),
        };
        is_named.then(|| self.models.iter().map(next).collect()).transpose()
    }

    /// A version that a logged step with these answers needs, and that this process has not loaded.
    pub fn missing(&mut self, mut answers: &[u8]) -> Option<(Arc<Model>, Digest)> {
        let named = self.read(&mut answers).ok()??;
        self.coming = self.models.iter().zip(&named).map(|(model, digest)| model.get(*digest)).collect();
        let mut all = self.models.iter().zip(named).zip(&self.coming);
        let ((model, digest), _) = all.find(|((model, digest), held)| held.is_none() && *digest != model.own)?;
        Some((model.clone(), digest))
    }

    /// Follows a step's decisions. Also gives whether its versions are others than the last step's.
    pub fn begin_step(&mut self, answers: &mut &[u8]) -> Result<(Using, bool)> {
        let mut has_switched = false;
        if let Some(named) = self.read(answers)? {
            has_switched = !digests(&self.current).eq(named.iter().copied());
            let mut held = self.coming.drain(..);
            let find = |(model, digest): (&Arc<Model>, Digest)| {
                let version = match held.next().flatten().filter(|it| it.digest == digest).or_else(|| model.get(digest))
                {
                    Some(version) => Ok(version),
                    None if digest == model.own => model.own(),
                    None => Err(format!("version {} of model {:?} is not loaded", digest.version(), model.name)),
                };
                Ok((model.clone(), version.map_err(Fault::new)?))
            };
            self.current = Some(self.models.iter().zip(named).map(find).collect::<Result<_>>()?);
        }
        CURRENT.set(self.current.clone());
        Ok((Using(()), has_switched))
    }
}

fn digests(versions: &Option<Versions>) -> impl Iterator<Item = Digest> {
    versions.iter().flat_map(|all| all.iter()).map(|(_, version)| version.digest)
}

/// The running step's version of `model`, or outside a step the latest.
pub(super) fn version_of(model: &Arc<Model>) -> Result<Arc<Loaded>, String> {
    if IS_ASKING.get() {
        return Err(format!(
            "a lookup's `ask` reads model {:?}, but is called again after a failure, and might then make another request; read \
             the model in a stage before the lookup, and put what `ask` needs in the record",
            model.name
        ));
    }
    let own = |(other, _): &&(Arc<Model>, _)| Arc::ptr_eq(other, model);
    let of_step = CURRENT.with_borrow(|current| Some(current.as_ref()?.iter().find(own)?.1.clone()));
    of_step.or_else(|| model.live()).map_or_else(|| model.own(), Ok)
}

/// Calls a lookup's `ask`, which may read no model.
pub(crate) fn asking<T>(ask: impl FnOnce() -> T) -> T {
    struct Asking;
    impl Drop for Asking {
        fn drop(&mut self) {
            IS_ASKING.set(false);
        }
    }
    IS_ASKING.set(true);
    let _asking = Asking;
    ask()
}
