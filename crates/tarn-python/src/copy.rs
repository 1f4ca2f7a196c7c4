//! Gives what encoding and decoding a value would, without the bytes. Parts that cannot change are shared.
//!
//! It takes only values whose encoding cannot fail and needs none of the job's code, so that it can be put off.
//! A value that holds a changeable object twice is left to the encoding too.
//!
//! Most values that a stage gives are new, and nothing else refers to them. Those are [adopted](adopt) as they are.

use crate::classes::Class;
use crate::codec::{Met, reference_count};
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

/// The same, but it gives the value itself if that [is its caller's own](is_own). One that needs its bytes is given back.
pub fn adopt(value: Bound<'_, PyAny>) -> Result<Bound<'_, PyAny>, Bound<'_, PyAny>> {
    if is_own(&value) { Ok(value) } else { copy(value.clone()).map_err(|NeedsBytes| value) }
}

/// Whether a value is as good as its copy, and no other reference leads to any part that can change.
pub fn is_own(value: &Bound<'_, PyAny>) -> bool {
    is_plain(value, 0, Holders::One)
}

/// Whether the encoding of a value can be put off. No code of the job's may have access to its changeable parts.
pub fn can_wait(unseen: &Bound<'_, PyAny>) -> bool {
    is_plain(unseen, 0, Holders::Any)
}

/// How many references each changeable part of a value may have.
#[derive(Clone, Copy, PartialEq)]
enum Holders {
    Any,
    One,
    /// It may have no such parts, since others can reach them through a tuple.
    None,
}

/// Whether a [`copy`] could take the value's place, and the other way round.
#[inline(always)]
fn is_plain(value: &Bound<'_, PyAny>, depth: usize, holders: Holders) -> bool {
    can_be_shared(value) || has_plain_parts(value, depth + 1, holders)
}

#[expect(unsafe_code)]
fn has_plain_parts(value: &Bound<'_, PyAny>, depth: usize, holders: Holders) -> bool {
    let is_held_rightly = holders == Holders::Any || holders == Holders::One && reference_count(value) == 1;
    let is_plain_part = |part: &Bound<'_, PyAny>| is_plain(part, depth, holders);
    // SAFETY: a list, a dictionary or a struct is looked into only if no other code can reach it.
    unsafe {
        if depth > DEPTH_MAX || value.is_exact_instance_of::<PyFloat>() || value.is_exact_instance_of::<PyString>() {
            false
        } else if let Ok(tuple) = value.cast_exact::<PyTuple>() {
            let holders = if is_held_rightly { holders } else { Holders::None };
            tuple.iter_borrowed().all(|item| is_plain(&item, depth, holders))
        } else if let Ok(list) = value.cast_exact::<PyList>() {
            is_held_rightly && all_items(list, is_plain_part)
        } else if let Ok(dict) = value.cast_exact::<PyDict>() {
            // Any other key may have changed since the dictionary took its hash.
            is_held_rightly && all_entries(dict, can_be_shared, is_plain_part)
        } else {
            Class::of_object(value).is_ok_and(|class| match &class.direct {
                _ if class.is_constant.is_some() => depth + CONSTANT_DEPTH_MAX <= DEPTH_MAX && is_constant(value),
                Some(fields) => is_held_rightly && fields.all_hold(value, is_plain_part),
                None => false,
            })
        }
    }
}

/// # Safety
/// The items are only borrowed, so nothing may change the list meanwhile.
#[inline(always)]
#[expect(unsafe_code)]
unsafe fn all_items<'py>(list: &Bound<'py, PyList>, holds: impl Fn(&Bound<'py, PyAny>) -> bool) -> bool {
    // SAFETY: each index is within the list, and the GIL is held.
    let item = |index| unsafe { Borrowed::from_ptr(list.py(), pyo3::ffi::PyList_GetItem(list.as_ptr(), index)) };
    (0..list.len() as isize).all(|index| holds(&item(index)))
}

/// # Safety
/// The same for the keys and values of a dictionary.
#[inline(always)]
#[expect(unsafe_code)]
unsafe fn all_entries<'py>(
    dict: &Bound<'py, PyDict>,
    key_holds: impl Fn(&Bound<'py, PyAny>) -> bool,
    holds: impl Fn(&Bound<'py, PyAny>) -> bool,
) -> bool {
    let (mut position, mut key, mut item) = (0, std::ptr::null_mut(), std::ptr::null_mut());
    // SAFETY: it is a dictionary, and the GIL is held. While there is an entry, the call sets both pointers.
    unsafe {
        while pyo3::ffi::PyDict_Next(dict.as_ptr(), &raw mut position, &raw mut key, &raw mut item) != 0 {
            if !key_holds(&Borrowed::from_ptr(dict.py(), key)) || !holds(&Borrowed::from_ptr(dict.py(), item)) {
                return false;
            }
        }
    }
    true
}

/// Whether an object is of a class such as `datetime`, can never change, and would come back from its bytes just as it is.
pub fn is_constant(object: &Bound<'_, PyAny>) -> bool {
    let is_builtin = object.is_exact_instance_of::<PyList>()
        || object.is_exact_instance_of::<PyDict>()
        || object.is_exact_instance_of::<PyTuple>()
        || object.is_exact_instance_of::<PyFloat>()
        || object.is_exact_instance_of::<PyString>();
    let test = || Class::of_object(object).ok()?.is_constant.as_ref()?.bind(object.py()).call1((object,)).ok();
    !is_builtin && test().is_some_and(|answer| answer.is_truthy().unwrap_or(false))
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
    if can_be_shared(&value) { Ok(value) } else { copy_parts(&value, Place { depth: place.depth + 1, ..place }, met) }
}

/// It runs no Python code.
#[inline(always)]
pub fn can_be_shared(value: &Bound<'_, PyAny>) -> bool {
    value.is_exact_instance_of::<PyInt>()
        // Half of a surrogate pair has no UTF-8.
        || value.cast_exact::<PyString>().is_ok_and(|text| text.to_str().is_ok())
        // In a list or a record, a NaN equals the very same object and no other.
        || value.cast_exact::<PyFloat>().is_ok_and(|number| !number.value().is_nan())
        || value.is_exact_instance_of::<PyBytes>()
        || value.is_exact_instance_of::<PyBool>()
        || value.is_none()
}

#[expect(unsafe_code)]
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
        let place = place.inside(value, true, met)?;
        // SAFETY: no Python code runs meanwhile.
        if unsafe { all_entries(dict, can_be_shared, can_be_shared) } {
            return Ok(dict.copy()?.into_any());
        }
        let copy = PyDict::new(py);
        for (key, item) in dict {
            copy.set_item(copy_at(key, place, met)?, copy_at(item, place, met)?)?;
        }
        Ok(copy.into_any())
    } else {
        copy_object(value, place, met)
    }
}

fn copy_object<'py>(object: &Bound<'py, PyAny>, place: Place, met: &mut Met<'py>) -> Copied<'py> {
    let class = Class::of_object(object)?;
    if class.is_constant.is_some() {
        let is_shared = place.depth + CONSTANT_DEPTH_MAX <= DEPTH_MAX && is_constant(object);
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
