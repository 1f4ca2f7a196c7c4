//! The classes whose objects can be records or state. `tarn/_classes.py` says how each is taken apart and rebuilt.

use crate::fields::Fields;
use crate::helper;
use foldhash::HashMap;
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyString, PyType};
use std::sync::LazyLock;

/// Hashes of a class's module, name and fields, 32 bits each, which are the same in every process.
pub type Id = u128;

#[derive(FromPyObject)]
pub struct Class {
    /// Kept so that no other class can get its address.
    cls: Py<PyType>,
    pub id: Id,
    /// The attributes that make up an object, unless it has `dump`.
    pub fields: Vec<Py<PyString>>,
    /// Gives an object's parts as a tuple.
    pub dump: Option<Py<PyAny>>,
    /// Takes the place of `dump` in a key, if equal objects may have different parts.
    pub dump_key: Option<Py<PyAny>>,
    /// Makes an object of its parts. Without it, `dump` gives a plain value that is stored in the object's place.
    pub build: Option<Py<PyAny>>,
    /// A quicker way to the same parts and objects, for a plain struct or dataclass.
    #[pyo3(from_py_with = direct_fields)]
    pub direct: Option<Fields>,
    /// Tells whether an object can never change, and would come back from its bytes just as it is.
    pub is_constant: Option<Py<PyAny>>,
    /// Whether its objects may share their memory, as arrays do.
    pub has_buffer: bool,
    /// Whether its objects can be changed in place.
    pub is_changeable: bool,
    /// Whether its code allows only certain parts, as an enum does names, and a message bytes.
    pub is_closed: bool,
}

fn direct_fields(given: &Bound<'_, PyAny>) -> PyResult<Option<Fields>> {
    let given: Option<(_, Vec<_>, Option<Vec<_>>)> = given.extract()?;
    given.map(|(cls, names, owners)| Fields::new(cls, &names, owners.as_deref())).transpose()
}

/// The ways to look for a class.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Entry {
    Address(usize),
    AddressInKey(usize),
    Id(Id),
}

/// Never held while Python runs, which may give the GIL to a thread that wants this.
static KNOWN: LazyLock<Mutex<HashMap<Entry, &'static Class>>> = LazyLock::new(Mutex::default);

impl Class {
    pub fn of(cls: &Bound<'_, PyType>) -> PyResult<&'static Class> {
        Class::look_up(Entry::Address(cls.as_ptr() as usize), || {
            let layout = helper(cls.py(), "tarn._classes", "layout_of")?.call1((cls,))?;
            let class: &'static Class = Box::leak(Box::new(layout.extract()?));
            KNOWN.lock().insert(Entry::Id(class.id), class);
            Ok(class)
        })
    }

    /// Refuses a class that the bytes of a key could not tell from another.
    pub fn in_key(cls: &Bound<'_, PyType>) -> PyResult<&'static Class> {
        Class::look_up(Entry::AddressInKey(cls.as_ptr() as usize), || {
            let class = Class::of(cls)?;
            helper(cls.py(), "tarn._classes", "check_for_keys")?.call1((&class.cls,)).map(|_| class)
        })
    }

    pub fn with_id(py: Python<'_>, id: Id) -> PyResult<&'static Class> {
        Class::look_up(Entry::Id(id), || Class::of(helper(py, "tarn._classes", "find")?.call1((id,))?.cast()?))
    }

    fn look_up(entry: Entry, learn: impl FnOnce() -> PyResult<&'static Class>) -> PyResult<&'static Class> {
        let known = KNOWN.lock().get(&entry).copied();
        known.map_or_else(|| learn().inspect(|class| _ = KNOWN.lock().insert(entry, class)), Ok)
    }

    /// Tests run many jobs in one process, and one must not find the classes of another.
    pub fn forget_ids() {
        KNOWN.lock().clear();
    }
}
