//! Finds the arrays of a value that may share memory. `tarn/_views.py` works out how, and puts them together again.

use crate::helper;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::{PyByteArray, PyDict};

const MODULE: &str = "tarn._views";

/// The arrays and `bytearray`s that a walk of a value has met.
#[derive(Default)]
pub struct Buffers<'py> {
    met: Vec<Bound<'py, PyAny>>,
    /// Unless one has another's memory, none can overlap.
    has_view: bool,
    /// In a second walk: by its address, the part to add to each that shares memory.
    places: Option<Bound<'py, PyDict>>,
}

impl<'py> Buffers<'py> {
    /// Gives the part to write after the object's own, if there is one.
    pub fn meet(&mut self, object: &Bound<'py, PyAny>) -> PyResult<Option<Bound<'py, PyAny>>> {
        if let Some(places) = &self.places {
            return places.get_item(object.as_ptr() as usize);
        }
        let is_array = !object.is_instance_of::<PyByteArray>();
        self.has_view = self.has_view || is_array && !object.getattr(intern!(object.py(), "base"))?.is_none();
        self.met.push(object.clone());
        Ok(None)
    }

    /// Whether some do share memory, so that the value must be written again.
    #[inline]
    pub fn find_places(&mut self, py: Python<'py>) -> PyResult<bool> {
        if self.has_view {
            let places = helper(py, MODULE, "places")?.call1((&self.met,))?.cast_into::<PyDict>()?;
            self.places = Some(places).filter(|places| !places.is_empty());
        }
        Ok(self.places.is_some())
    }
}

/// What the arrays of a value share, as it is decoded.
#[derive(Default)]
pub struct Memory<'py>(Option<Bound<'py, PyAny>>);

impl<'py> Memory<'py> {
    /// Moves a `copy` to its `place`.
    #[cold]
    pub fn place(&mut self, copy: Bound<'py, PyAny>, place: Bound<'py, PyAny>) -> PyResult<Bound<'py, PyAny>> {
        let memory = match &self.0 {
            Some(memory) => memory,
            None => self.0.insert(helper(copy.py(), MODULE, "Memory")?.call0()?),
        };
        memory.call_method1("place", (copy, place))
    }

    /// Fails if one array has overwritten another with other values.
    #[inline]
    pub fn check(&self) -> PyResult<()> {
        self.0.as_ref().map_or(Ok(()), |memory| memory.call_method0("check").map(drop))
    }
}
