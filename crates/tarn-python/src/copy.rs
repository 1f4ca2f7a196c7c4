//! Gives what encoding and decoding a value would, without the bytes. Parts that cannot change are shared.
//!
//! It takes only values whose encoding cannot fail and needs none of the job's code, so that it can be put off.
//! A value that holds a changeable object twice is left to the encoding too.

use crate::classes::Class;
use crate::codec::Met;
use crate::fields::Values;
use pyo3::prelude::*;
use pyo3::types::{PyBool, PyBytes, PyDict, PyFloat, PyInt, PyList, PyString, PyTuple};
use tarn_plan::python_values::DEPTH_MAX;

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
    copy_at(value, Place { depth: 0, is_in_constant: false }, &mut Met::default())
}

#[derive(Clone, Copy)]
struct Place {
    depth: usize,
    is_in_constant: bool,
}

impl Place {
    /// That of the parts of an object which is here.
    #[inline]
    fn inside<'py>(
        self,
        object: &Bound<'py, PyAny>,
        is_changeable: bool,
        met: &mut Met<'py>,
    ) -> Result<Place, NeedsBytes> {
        let is_repeat = is_changeable && self.depth > 1 && met.meet(object, self.is_in_constant, 0).is_some();
        if is_repeat { Err(NeedsBytes) } else { Ok(Place { is_in_constant: !is_changeable, ..self }) }
    }
}

#[inline(always)]
fn copy_at<'py>(value: Bound<'py, PyAny>, place: Place, met: &mut Met<'py>) -> Copied<'py> {
    let can_be_shared = value.is_exact_instance_of::<PyInt>()
        // Half of a surrogate pair has no UTF-8.
        || value.cast_exact::<PyString>().is_ok_and(|text| text.to_str().is_ok())
        // In a list or a record, a NaN equals the very same object and no other.
        || value.cast_exact::<PyFloat>().is_ok_and(|number| !number.value().is_nan())
        || value.is_exact_instance_of::<PyBytes>()
        || value.is_exact_instance_of::<PyBool>()
        || value.is_none();
    if can_be_shared { Ok(value) } else { copy_parts(&value, Place { depth: place.depth + 1, ..place }, met) }
}

fn copy_parts<'py>(value: &Bound<'py, PyAny>, place: Place, met: &mut Met<'py>) -> Copied<'py> {
    let py = value.py();
    if place.depth > DEPTH_MAX {
        Err(NeedsBytes)
    } else if let Ok(number) = value.cast_exact::<PyFloat>() {
        Ok(PyFloat::new(py, number.value()).into_any())
    } else if let Ok(list) = value.cast_exact::<PyList>() {
        Ok(PyList::new(py, copy_each(list.iter(), place.inside(value, true, met)?, met)?)?.into_any())
    } else if let Ok(tuple) = value.cast_exact::<PyTuple>() {
        Ok(PyTuple::new(py, copy_each(tuple.iter(), place.inside(value, false, met)?, met)?)?.into_any())
    } else if let Ok(dict) = value.cast_exact::<PyDict>() {
        let (place, copy) = (place.inside(value, true, met)?, PyDict::new(py));
        for (key, item) in dict {
            copy.set_item(copy_at(key, place, met)?, copy_at(item, place, met)?)?;
        }
        Ok(copy.into_any())
    } else {
        copy_object(value, place, met)
    }
}

fn copy_object<'py>(object: &Bound<'py, PyAny>, place: Place, met: &mut Met<'py>) -> Copied<'py> {
    let class = Class::of(&object.get_type())?;
    if let Some(is_constant) = &class.is_constant {
        let is_shared = place.depth + CONSTANT_DEPTH_MAX <= DEPTH_MAX
            && is_constant.bind(object.py()).call1((object,))?.is_truthy()?;
        return is_shared.then(|| object.clone()).ok_or(NeedsBytes);
    }
    let place = place.inside(object, class.is_changeable, met)?;
    let (fields, mut values) = (class.direct.as_ref().ok_or(NeedsBytes)?, Values::new());
    fields.read(object, &mut values).ok_or(NeedsBytes)?;
    let mut values = values.drain(..);
    fields.build(object.py(), || copy_at(values.next().ok_or(NeedsBytes)?, place, met))
}

fn copy_each<'py>(
    items: impl ExactSizeIterator<Item = Bound<'py, PyAny>>,
    place: Place,
    met: &mut Met<'py>,
) -> Result<Vec<Bound<'py, PyAny>>, NeedsBytes> {
    let mut copies = Vec::with_capacity(items.len());
    for item in items {
        copies.push(copy_at(item, place, met)?);
    }
    Ok(copies)
}
