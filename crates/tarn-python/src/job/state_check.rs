//! Shows `tarn/_succession.py` the keys and values that a stage inherits in an upgrade.

use crate::function::python;
use crate::{codec, collections, keys};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyString;
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;
use tarn::interpreter::{KeyType, Place, StateCheck, fail_job};

/// A `tarn._succession.Heir`.
pub struct Heir(pub Rc<Py<PyAny>>);

thread_local! {
    /// That of the stage whose values are being decoded.
    static CURRENT: RefCell<Option<Rc<Py<PyAny>>>> = const { RefCell::new(None) };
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
        keys::check(key)?;
        with_reason(|py| {
            self.0.call_method1(py, intern!(py, "check_key"), (keys::decode(py, key)?,))?.extract(py).map(key_type)
        })
    }

    fn check_element(&self, place: Place<'_>, element: &[u8]) -> Result<KeyType, String> {
        let (Place::Element(label) | Place::MapKey(label)) = place else { return Ok(KeyType::Declared) };
        // What is left of a collection that the code has given up is never read, so its classes may be gone.
        let Some((kind, name)) = label.split_once(' ').filter(|it| collections::is_declared(it.1)) else {
            return Ok(KeyType::Declared);
        };
        if !with_reason(|py| codec::is_found_again(py, element))? {
            return Err("a stored key could not be found again, since it has another name now".into());
        }
        with_reason(|py| {
            let given = (kind, name, matches!(place, Place::MapKey(_)), codec::decode(py, element)?);
            self.0.call_method1(py, intern!(py, "check_element"), given)?.extract(py).map(key_type)
        })
    }

    fn check_values(&self, decode: &mut dyn FnMut()) -> BTreeSet<String> {
        CURRENT.set(Some(self.0.clone()));
        let outcome = catch_unwind(AssertUnwindSafe(decode));
        CURRENT.set(None);
        let key_types = KEY_TYPES.take();
        outcome.map_or_else(|fault| resume_unwind(fault), |()| key_types)
    }
}

/// Stops the job if a value that is being inherited does not fit its stage.
pub fn check_value(value: &Bound<'_, PyAny>) {
    check_with(intern!(value.py(), "check_value"), value);
}

/// The same for a record that waits there.
pub fn check_record(record: &Bound<'_, PyAny>) {
    check_with(intern!(record.py(), "check_record"), record);
}

fn check_with(method: &Bound<'_, PyString>, value: &Bound<'_, PyAny>) {
    if let Some(heir) = CURRENT.with_borrow(Clone::clone) {
        with_reason(|py| heir.call_method1(py, method, (value,)).map(drop)).unwrap_or_else(|reason| fail_job(reason));
    }
}

/// The same for a key of broadcast state.
pub fn check_broadcast_key(key: &[u8]) {
    let heir = CURRENT.with_borrow(Clone::clone).map(Heir);
    match heir.map_or_else(|| keys::check(key).map(|()| KeyType::Declared), |it| it.check_key(key)) {
        Ok(KeyType::Undeclared(name)) => _ = KEY_TYPES.with_borrow_mut(|types| types.insert(name)),
        Ok(_) => {}
        Err(reason) => fail_job(reason),
    }
}
