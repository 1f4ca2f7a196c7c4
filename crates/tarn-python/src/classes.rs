//! The classes whose objects can be records or state. `tarn/_classes.py` says how each is taken apart and rebuilt.

use crate::fields::Fields;
use crate::helper;
use foldhash::HashMap;
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::types::{PyString, PyType};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicPtr, Ordering};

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
    /// Takes the place of `dump` in a key, if equal objects may have different parts. What is no tuple stands for itself.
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

/// In front of that, with no lock: by their addresses, and by their ids.
static BY_ADDRESS: Recent = Recent::new();
static BY_ID: Recent = Recent::new();

/// The class that was last found in each of a few places, to which hashes lead.
struct Recent([AtomicPtr<Class>; 256]);

impl Recent {
    const fn new() -> Recent {
        Recent([const { AtomicPtr::new(std::ptr::null_mut()) }; _])
    }

    #[inline(always)]
    #[expect(unsafe_code)]
    fn get_or(
        &self,
        hash: u64,
        is_wanted: impl Fn(&Class) -> bool,
        find: impl FnOnce() -> PyResult<&'static Class>,
    ) -> PyResult<&'static Class> {
        let place = &self.0[(hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as usize];
        // SAFETY: it is null, or has been made of a static reference.
        match unsafe { place.load(Ordering::Acquire).as_ref() }.filter(|class| is_wanted(class)) {
            Some(class) => Ok(class),
            None => find().inspect(|class| place.store(std::ptr::from_ref(*class).cast_mut(), Ordering::Release)),
        }
    }

    fn clear(&self) {
        self.0.iter().for_each(|place| place.store(std::ptr::null_mut(), Ordering::Release));
    }
}

impl Class {
    #[inline]
    pub fn of_object(object: &Bound<'_, PyAny>) -> PyResult<&'static Class> {
        let address = object.get_type_ptr().addr();
        BY_ADDRESS.get_or(address as u64, |it| it.cls.as_ptr().addr() == address, || Class::of(&object.get_type()))
    }

    pub fn of(cls: &Bound<'_, PyType>) -> PyResult<&'static Class> {
        Class::look_up(Entry::Address(cls.as_ptr() as usize), || {
            let layout = helper(cls.py(), "tarn._classes", "layout_of")?.call1((cls,))?;
            let class: &'static Class = Box::leak(Box::new(layout.extract()?));
            KNOWN.lock().insert(Entry::Id(class.id), class);
            BY_ID.clear();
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
        let learn = || Class::of(helper(py, "tarn._classes", "find")?.call1((id,))?.cast()?);
        BY_ID.get_or(id as u64 ^ (id >> 64) as u64, |it| it.id == id, || Class::look_up(Entry::Id(id), learn))
    }

    fn look_up(entry: Entry, learn: impl FnOnce() -> PyResult<&'static Class>) -> PyResult<&'static Class> {
        let known = KNOWN.lock().get(&entry).copied();
        known.map_or_else(|| learn().inspect(|class| _ = KNOWN.lock().insert(entry, class)), Ok)
    }

    /// Tests run many jobs in one process, and one must not find the classes of another.
    pub fn forget_ids() {
        KNOWN.lock().clear();
        BY_ADDRESS.clear();
        BY_ID.clear();
    }
}
