//! Shows `tarn/_succession.py` the keys and values that a stage inherits in an upgrade: one of each
//! [form](codec::form_of).

use crate::codec::Detail;
use crate::function::python;
use crate::{codec, collections, keys};
use foldhash::HashMap;
use pyo3::exceptions::PyTypeError;
use pyo3::intern;
use pyo3::prelude::*;
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hash};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;
use tarn::interpreter::{KeyType, Place, StateCheck, fail_job};
use tarn_plan::python_values::NOT_TEXT;

/// Values of any further form are each decoded.
const FORMS_MAX: usize = 1 << 16;

#[derive(Clone)]
pub struct Heir(Rc<Checks>);

struct Checks {
    /// A `tarn._succession.Heir`.
    hints: Py<PyAny>,
    has_names: bool,
    /// By a hash of a place and a form, what the first of those gave.
    passed: RefCell<HashMap<u64, KeyType>>,
}

impl Heir {
    pub fn new(hints: Bound<'_, PyAny>) -> PyResult<Heir> {
        let has_names = hints.call_method0("goes_by_names")?.extract()?;
        Ok(Heir(Rc::new(Checks { hints: hints.unbind(), has_names, passed: RefCell::default() })))
    }

    fn form_of(&self, bytes: &[u8], is_key: bool) -> Option<u64> {
        python(|py| codec::form_of(py, bytes, Detail { has_names: self.0.has_names, is_key }))
    }

    /// Calls `check`, unless something of this form has passed it in this place.
    fn once_for<E>(
        &self,
        place: impl Hash,
        form: Option<u64>,
        check: impl FnOnce() -> Result<KeyType, E>,
    ) -> Result<KeyType, E> {
        let (Some(form), passed) = (form, &self.0.passed) else { return check() };
        let id = foldhash::quality::FixedState::default().hash_one((place, form));
        let known = passed.borrow().get(&id).cloned();
        let has_room = passed.borrow().len() < FORMS_MAX;
        known.map_or_else(|| check().inspect(|it| passed.borrow_mut().extend(has_room.then(|| (id, it.clone())))), Ok)
    }
}

thread_local! {
    /// That of the stage whose values are being decoded.
    static CURRENT: RefCell<Option<Heir>> = const { RefCell::new(None) };
    /// The undeclared types of the keys of its broadcast state.
    static KEY_TYPES: RefCell<BTreeSet<String>> = const { RefCell::new(BTreeSet::new()) };
}

/// Of what `StoredKeys.undeclared_type` gives.
pub fn key_type(words: Option<String>) -> KeyType {
    words.map_or(KeyType::Declared, |it| if it.is_empty() { KeyType::Incomplete } else { KeyType::Undeclared(it) })
}

fn with_reason<T>(work: impl FnOnce(Python<'_>) -> PyResult<T>) -> Result<T, String> {
    python(|py| work(py).map_err(|error| error.value(py).to_string()))
}

impl StateCheck for Heir {
    fn check_key(&self, key: &[u8]) -> Result<KeyType, String> {
        let form = match key {
            [NOT_TEXT, encoded @ ..] => self.form_of(encoded, true),
            text => str::from_utf8(text).ok().map(|_| NOT_TEXT.into()),
        };
        self.once_for("key", form, || {
            keys::check(key)?;
            with_reason(|py| {
                self.0
                    .hints
                    .call_method1(py, intern!(py, "check_key"), (keys::decode(py, key)?,))?
                    .extract(py)
                    .map(key_type)
            })
        })
    }

    fn check_element(&self, place: Place<'_>, element: &[u8]) -> Result<KeyType, String> {
        let (Place::Element(label) | Place::MapKey(label)) = place else { return Ok(KeyType::Declared) };
        let is_key = matches!(place, Place::MapKey(_));
        self.once_for((label, is_key), self.form_of(element, is_key), || {
            // What is left of a collection that the code has given up is never read, so its classes may be gone.
            let Some((kind, name)) = label.split_once(' ').filter(|it| collections::is_declared(it.1)) else {
                return Ok(KeyType::Declared);
            };
            if !with_reason(|py| codec::is_found_again(py, element))? {
                return Err("a stored key could not be found again, since it has another name now".into());
            }
            with_reason(|py| {
                let given = (kind, name, is_key, codec::decode(py, element)?);
                self.0.hints.call_method1(py, intern!(py, "check_element"), given)?.extract(py).map(key_type)
            })
        })
    }

    fn check_values(&self, decode: &mut dyn FnMut()) -> BTreeSet<String> {
        CURRENT.set(Some(self.clone()));
        let outcome = catch_unwind(AssertUnwindSafe(decode));
        CURRENT.set(None);
        let key_types = KEY_TYPES.take();
        outcome.map_or_else(|fault| resume_unwind(fault), |()| key_types)
    }
}

#[derive(Clone, Copy, Hash)]
pub enum Stored {
    Value,
    /// One that waits in the stage.
    Record,
}

/// Fails if something that is being inherited cannot be decoded, and stops the job if it does not fit its stage.
pub fn check_stored(py: Python<'_>, what: Stored, bytes: &[u8]) -> PyResult<()> {
    let Some(heir) = CURRENT.with_borrow(Clone::clone) else { return codec::decode(py, bytes).map(drop) };
    let check = || {
        let method = if let Stored::Value = what { intern!(py, "check_value") } else { intern!(py, "check_record") };
        let value = match (codec::decode(py, bytes), what) {
            // The engine would leave out the reason.
            (Err(error), Stored::Value) if error.is_instance_of::<PyTypeError>(py) => {
                fail_job(format!("its saved state cannot be read: {}. Job::migrate can convert it", error.value(py)))
            }
            (decoded, _) => decoded?,
        };
        let checked = heir.0.hints.call_method1(py, method, (value,));
        Ok(checked.map_or_else(|error| fail_job(error.value(py).to_string()), |_| KeyType::Declared))
    };
    heir.once_for(what, heir.form_of(bytes, false), check).map(drop)
}

/// The same for a key of broadcast state.
pub fn check_broadcast_key(key: &[u8]) {
    let heir = CURRENT.with_borrow(Clone::clone);
    match heir.map_or_else(|| keys::check(key).map(|()| KeyType::Declared), |it| it.check_key(key)) {
        Ok(KeyType::Undeclared(name)) => _ = KEY_TYPES.with_borrow_mut(|types| types.insert(name)),
        Ok(_) => {}
        Err(reason) => fail_job(reason),
    }
}
