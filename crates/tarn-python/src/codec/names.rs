//! The keys of dictionaries are mostly the same few names. A string that is used again need not be made, hashed or freed.

use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::PyString;
use std::hash::BuildHasher;

const PLACES: usize = 1024;
const NAME_BYTES_MAX: usize = 64;

/// The last name that was read for each place, to which its hash leads. No Python code runs while this is held.
static RECENT: Mutex<[Option<Py<PyString>>; PLACES]> = Mutex::new([const { None }; _]);

pub fn name_of<'py>(py: Python<'py>, bytes: &[u8]) -> PyResult<Bound<'py, PyString>> {
    if bytes.len() > NAME_BYTES_MAX {
        return PyString::from_bytes(py, bytes);
    }
    let place = foldhash::fast::FixedState::default().hash_one(bytes) as usize % PLACES;
    let recent = RECENT.lock()[place].as_ref().map(|name| name.bind(py).clone());
    if let Some(name) = recent.filter(|name| name.to_str().is_ok_and(|name| name.as_bytes() == bytes)) {
        return Ok(name);
    }
    let name = PyString::from_bytes(py, bytes)?;
    RECENT.lock()[place] = Some(name.clone().unbind());
    Ok(name)
}
