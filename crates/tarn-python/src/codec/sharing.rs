//! Finds the changeable objects that a value holds in several places.

use foldhash::HashMap;
use pyo3::prelude::*;
use smallvec::SmallVec;

/// So many objects are looked for one by one.
const FEW: usize = 8;

/// The objects that a walk of a value may meet again, each with a number. It keeps them, so that none's address is reused.
#[derive(Default)]
pub struct Met<'py> {
    few: SmallVec<[(Bound<'py, PyAny>, usize); FEW]>,
    more: Option<HashMap<usize, (Bound<'py, PyAny>, usize)>>,
}

impl<'py> Met<'py> {
    /// The number with which this changeable object was met first, if it has been.
    ///
    /// Its holder has one reference to it, and the caller another. Without a third it is in no other place, unless that
    /// holder `is_constant`, as a tuple is: those are not looked for themselves.
    #[inline]
    pub fn meet(&mut self, object: &Bound<'py, PyAny>, is_constant: bool, number: usize) -> Option<usize> {
        if is_constant || reference_count(object) > 2 { self.find_or_add(object, number) } else { None }
    }

    fn find_or_add(&mut self, object: &Bound<'py, PyAny>, number: usize) -> Option<usize> {
        let address = object.as_ptr() as usize;
        let found = self.few.iter().find(|it| it.0.is(object)).or_else(|| self.more.as_ref()?.get(&address));
        match found {
            Some((_, first)) => return Some(*first),
            None if self.few.len() < FEW => self.few.push((object.clone(), number)),
            None => drop(self.more.get_or_insert_default().insert(address, (object.clone(), number))),
        }
        None
    }
}

#[inline]
#[expect(unsafe_code)]
pub fn reference_count(object: &Bound<'_, PyAny>) -> isize {
    // SAFETY: the object is alive, and the GIL is held.
    unsafe { pyo3::ffi::Py_REFCNT(object.as_ptr()) }
}
