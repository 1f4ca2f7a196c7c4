//! The classes whose objects can be records or state. `tarn/_classes.py` says how each is taken apart and rebuilt.

use crate::helper;
use foldhash::HashMap;
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyString, PyType};
use std::sync::LazyLock;

#[derive(FromPyObject)]
pub struct Class {
    /// Kept so that no other class can get its address.
    cls: Py<PyType>,
    /// A hash of its names, which is the same in every process.
    pub id: u64,
    /// The attributes that make up an object, unless it has `dump`.
    pub fields: Vec<Py<PyString>>,
    /// Gives an object's parts as a tuple.
    pub dump: Option<Py<PyAny>>,
    /// Makes an object of its parts. Without it, `dump` gives a plain value that is stored in the object's place.
    pub build: Option<Py<PyAny>>,
}

#[derive(Default)]
struct Known {
    by_address: HashMap<usize, &'static Class>,
    by_id: HashMap<u64, &'static Class>,
    /// The classes that stand in for those of an earlier version.
    by_old_id: HashMap<u64, &'static Class>,
}

/// Never held while Python runs, which may give the GIL to a thread that wants this.
static KNOWN: LazyLock<Mutex<Known>> = LazyLock::new(Mutex::default);

impl Class {
    pub fn of(object: &Bound<'_, PyAny>) -> PyResult<&'static Class> {
        let known = KNOWN.lock().by_address.get(&(object.get_type_ptr() as usize)).copied();
        known.map_or_else(
            || Class::learn(helper(object.py(), "tarn._classes", "layout_of")?.call1((object.get_type(),))?),
            Ok,
        )
    }

    /// `is_migrating` accepts any class that has the right fields, since an old class is kept under a new name.
    pub fn with_id(py: Python<'_>, id: u64, is_migrating: bool) -> PyResult<&'static Class> {
        if let Some(class) = KNOWN.lock().by_id.get(&id) {
            return Ok(class);
        }
        if is_migrating && let Some(class) = KNOWN.lock().by_old_id.get(&id) {
            return Ok(class);
        }
        let find = |is_migrating| Class::learn(helper(py, "tarn._classes", "find")?.call1((id, is_migrating))?);
        let found = find(false).inspect(|class| _ = KNOWN.lock().by_id.insert(id, class));
        found.or_else(|error| {
            if is_migrating {
                find(true).inspect(|class| _ = KNOWN.lock().by_old_id.insert(id, class))
            } else {
                Err(error)
            }
        })
    }

    fn learn(layout: Bound<'_, PyAny>) -> PyResult<&'static Class> {
        let class: Class = layout.extract()?;
        let known = &mut *KNOWN.lock();
        let class = *known.by_address.entry(class.cls.as_ptr() as usize).or_insert_with(|| Box::leak(Box::new(class)));
        known.by_id.insert(class.id, class);
        Ok(class)
    }

    /// Tests run many jobs in one process, and one must not find the classes of another.
    pub fn forget_ids() {
        let known = &mut *KNOWN.lock();
        known.by_address.clear();
        known.by_id.clear();
        known.by_old_id.clear();
    }
}
