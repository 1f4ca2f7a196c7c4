//! Gives what encoding and decoding a value would, without the bytes. Parts that cannot change are shared.
//!
//! It takes only values whose encoding cannot fail and needs none of the job's code, so that it can be put off.

use crate::classes::Class;
use crate::fields::Values;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyBytes, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use tarn_runtime::python_values::DEPTH_MAX;

/// How deep the encoding of a constant goes: a time has a zone, which has an offset, which has numbers.
const CONSTANT_DEPTH_MAX: usize = 3;

/// The value must be encoded. If anything is wrong with it, that will say what.
pub struct NeedsBytes;

impl From<PyErr> for NeedsBytes {
    fn from(_: PyErr) -> NeedsBytes {
        NeedsBytes
    }
}

type Copied<'py> = Result<Bound<'py, PyAny>, NeedsBytes>;

pub fn copy(value: Bound<'_, PyAny>) -> Copied<'_> {
    copy_at(value, 0)
}

#[inline(always)]
fn copy_at(value: Bound<'_, PyAny>, depth: usize) -> Copied<'_> {
    let can_be_shared = value.is_exact_instance_of::<PyInt>()
        // Half of a surrogate pair has no UTF-8.
        || value.cast_exact::<PyString>().is_ok_and(|text| text.to_str().is_ok())
        // In a list or a record, a NaN equals the very same object and no other.
        || value.cast_exact::<PyFloat>().is_ok_and(|number| !number.value().is_nan())
        || value.is_exact_instance_of::<PyBytes>()
        || value.is_exact_instance_of::<PyBool>()
        || value.is_none();
    if can_be_shared { Ok(value) } else { copy_parts(&value, depth + 1) }
}

fn copy_parts<'py>(value: &Bound<'py, PyAny>, depth: usize) -> Copied<'py> {
    let py = value.py();
    if depth > DEPTH_MAX {
        Err(NeedsBytes)
    } else if let Ok(number) = value.cast_exact::<PyFloat>() {
        Ok(PyFloat::new(py, number.value()).into_any())
    } else if let Ok(list) = value.cast_exact::<PyList>() {
        Ok(PyList::new(py, copy_each(list.iter(), depth)?)?.into_any())
    } else if let Ok(tuple) = value.cast_exact::<PyTuple>() {
        Ok(PyTuple::new(py, copy_each(tuple.iter(), depth)?)?.into_any())
    } else if let Ok(dict) = value.cast_exact::<PyDict>() {
        let copy = PyDict::new(py);
        for (key, item) in dict {
            copy.set_item(copy_at(key, depth)?, copy_at(item, depth)?)?;
        }
        Ok(copy.into_any())
    } else {
        copy_object(value, depth)
    }
}

fn copy_object<'py>(object: &Bound<'py, PyAny>, depth: usize) -> Copied<'py> {
    let class = Class::of(&object.get_type())?;
    if let Some(is_constant) = &class.is_constant {
        let is_shared =
            depth + CONSTANT_DEPTH_MAX <= DEPTH_MAX && is_constant.bind(object.py()).call1((object,))?.is_truthy()?;
        return is_shared.then(|| object.clone()).ok_or(NeedsBytes);
    }
    let (fields, mut values) = (class.direct.as_ref().ok_or(NeedsBytes)?, Values::new());
    fields.read(object, &mut values).ok_or(NeedsBytes)?;
    let mut values = values.drain(..);
    fields.build(object.py(), || copy_at(values.next().ok_or(NeedsBytes)?, depth))
}

fn copy_each<'py>(
    items: impl ExactSizeIterator<Item = Bound<'py, PyAny>>,
    depth: usize,
) -> Result<Vec<Bound<'py, PyAny>>, NeedsBytes> {
    let mut copies = Vec::with_capacity(items.len());
    for item in items {
        copies.push(copy_at(item, depth)?);
    }
    Ok(copies)
}
