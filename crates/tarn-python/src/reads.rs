//! What a function reads of its record, as `tarn/_reads.py` has found it. One that reaches nothing changeable needs no copy.

use crate::classes::Class;
use crate::copy::{can_be_shared, is_constant};
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyList, PyString, PyTuple};

#[derive(FromPyObject)]
pub struct Reads(Vec<Vec<Step>>);

/// A part's name, whether it may be an attribute, and whether it may be an item.
#[derive(FromPyObject)]
struct Step(Py<PyAny>, bool, bool);

impl Reads {
    pub fn of(function: &Bound<'_, PyAny>) -> PyResult<Option<Reads>> {
        crate::helper(function.py(), "tarn._reads", "paths_of")?.call1((function,))?.extract()
    }

    /// Whether each path ends at what cannot change, and runs none of the job's code on its way there.
    pub fn are_harmless_to(&self, record: &Bound<'_, PyAny>) -> bool {
        self.0.iter().all(|path| is_harmless(record, path))
    }
}

fn is_harmless(object: &Bound<'_, PyAny>, path: &[Step]) -> bool {
    if can_be_shared(object) {
        return true;
    }
    match path.split_first().and_then(|(step, rest)| Some((step.part_of(object)?, rest))) {
        Some((part, rest)) => is_harmless(&part, rest),
        None => is_constant(object),
    }
}

impl Step {
    fn part_of<'py>(&self, object: &Bound<'py, PyAny>) -> Option<Bound<'py, PyAny>> {
        let (Step(name, is_attribute, is_item), py) = (self, object.py());
        if let Ok(dict) = object.cast_exact::<PyDict>() {
            is_item.then(|| dict.get_item(name).ok())??
        } else if object.is_exact_instance_of::<PyTuple>() || object.is_exact_instance_of::<PyList>() {
            (*is_item && !is_attribute).then(|| object.get_item(name).ok())?
        } else {
            let (class, name) = (Class::of_object(object).ok()?, name.bind(py).cast::<PyString>().ok()?);
            let is_plain = *is_attribute && class.direct.as_ref()?.has_plain(name);
            is_plain.then(|| object.getattr(name).ok())?
        }
    }
}
