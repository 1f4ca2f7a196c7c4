//! Reads and makes structs and dataclasses that have nothing but their fields, with no call of Python code.
#![expect(unsafe_code)]

use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyString, PyType};
use pyo3::{ffi, intern};
use smallvec::SmallVec;
use std::ffi::CStr;

/// An object's fields, in order.
pub type Values<'py> = SmallVec<[Bound<'py, PyAny>; 32]>;

/// The fields of one class.
pub struct Fields {
    cls: Py<PyType>,
    storage: Storage,
    /// The interned names of those that are read as attributes with no call of Python code.
    plain: Vec<Py<PyString>>,
    /// Whether all of an object is in its slots, and nothing can refer to it without being counted.
    is_counted: bool,
}

enum Storage {
    /// A struct's, at these offsets.
    Slots(Vec<usize>),
    /// In the object's `__dict__`, under these interned names. With `object.__new__`.
    Dict(Vec<Py<PyString>>, Py<PyAny>),
}

impl Fields {
    /// For a struct, `owners` has the class that declares each field's slot.
    pub fn new(cls: Bound<'_, PyType>, names: &[String], owners: Option<&[Bound<'_, PyType>]>) -> PyResult<Fields> {
        let offset_of = |(name, owner): (&String, &Bound<'_, PyType>)| {
            let offset = cls.mro().contains(owner)?.then(|| offset_in(owner, name)).flatten();
            offset.ok_or_else(|| PyTypeError::new_err(format!("the field {name} of {cls} is no slot of {owner}")))
        };
        let storage = match owners {
            Some(owners) => {
                blank_struct(&cls)?;
                Storage::Slots(names.iter().zip(owners).map(offset_of).collect::<PyResult<_>>()?)
            }
            None => {
                let names = names.iter().map(|name| PyString::intern(cls.py(), name).unbind());
                Storage::Dict(names.collect(), cls.py().get_type::<PyAny>().getattr("__new__")?.unbind())
            }
        };
        let py = cls.py();
        let slot_type = crate::helper(py, "types", "MemberDescriptorType")?;
        let is_plain = |name: &&String| match cls.getattr(name.as_str()) {
            Ok(found) => found.get_type().is(&slot_type) || matches!(found.get_type().hasattr("__get__"), Ok(false)),
            Err(_) => true,
        };
        let has_own_getter =
            !cls.getattr("__getattribute__")?.is(py.get_type::<PyAny>().getattr("__getattribute__")?);
        let plain = names.iter().filter(|name| !has_own_getter && is_plain(name));
        let plain = plain.map(|name| PyString::intern(py, name).unbind()).collect();
        let has = |offset| cls.getattr(offset)?.is_truthy();
        // A hash that is kept is in none of its slots, and may be of earlier fields.
        let config = cls.getattr("__struct_config__");
        let keeps_hash = config.and_then(|it| it.getattr("cache_hash")?.is_truthy()).unwrap_or(false);
        let is_counted = owners.is_some() && !keeps_hash && !has("__weakrefoffset__")? && !has("__dictoffset__")?;
        Ok(Fields { cls: cls.unbind(), storage, plain, is_counted })
    }

    /// Whether getting this attribute only reads a field.
    #[inline]
    pub fn has_plain(&self, name: &Bound<'_, PyString>) -> bool {
        self.plain.iter().any(|own| own.is(name))
    }

    /// Whether an object is a struct that only counted references reach, and has every field, and each `holds`.
    ///
    /// # Safety
    /// The fields are only borrowed, so nothing may change the object meanwhile.
    #[inline]
    pub unsafe fn all_hold<'py>(&self, object: &Bound<'py, PyAny>, holds: impl Fn(&Bound<'py, PyAny>) -> bool) -> bool {
        let Storage::Slots(offsets) = &self.storage else { return false };
        // SAFETY: an object of this class has a reference or null at each offset, and the GIL is held.
        let field =
            |offset| unsafe { Borrowed::from_ptr_or_opt(object.py(), *object.as_ptr().byte_add(offset).cast()) };
        self.is_counted
            && object.get_type_ptr() == self.cls.as_ptr().cast()
            && offsets.iter().all(|offset| field(*offset).is_some_and(|field| holds(&field)))
    }

    /// Adds an object's fields to `values`. `None` if it lacks one of them, or has any other attribute.
    #[inline]
    pub fn read<'py>(&self, object: &Bound<'py, PyAny>, values: &mut Values<'py>) -> Option<()> {
        let py = object.py();
        // Learning a class runs Python code, during which another thread may assign to `__class__`.
        (object.get_type_ptr() == self.cls.as_ptr().cast()).then_some(())?;
        match &self.storage {
            Storage::Slots(offsets) => {
                for offset in offsets {
                    // SAFETY: an object of this class has a reference or null at this offset, and the GIL is held.
                    values.push(unsafe {
                        Bound::from_borrowed_ptr_or_opt(py, *object.as_ptr().byte_add(*offset).cast())
                    }?);
                }
            }
            Storage::Dict(names, _) => {
                let dict = object.getattr(intern!(py, "__dict__")).ok()?.cast_into_exact::<PyDict>().ok()?;
                (dict.len() == names.len()).then_some(())?;
                for name in names {
                    values.push(dict.get_item(name).ok()??);
                }
            }
        }
        Some(())
    }

    /// An object whose fields are what `next_field` gives, in order.
    #[inline]
    pub fn build<'py, E: From<PyErr>>(
        &self,
        py: Python<'py>,
        mut next_field: impl FnMut() -> Result<Bound<'py, PyAny>, E>,
    ) -> Result<Bound<'py, PyAny>, E> {
        match &self.storage {
            Storage::Slots(offsets) => {
                // SAFETY: `new` has seen that the class is a struct.
                let object = unsafe { allocate(self.cls.bind(py)) }?;
                for offset in offsets {
                    let field = next_field()?.into_ptr();
                    // SAFETY: the object has an empty slot at this offset, which takes over the reference.
                    unsafe { *object.as_ptr().byte_add(*offset).cast() = field };
                }
                Ok(object)
            }
            Storage::Dict(names, new) => {
                let object = new.bind(py).call1((&self.cls,))?;
                for name in names {
                    let field = next_field()?;
                    // SAFETY: all three are alive, and the GIL is held. It is `object.__setattr__`, as a frozen class needs.
                    if unsafe { ffi::PyObject_GenericSetAttr(object.as_ptr(), name.as_ptr(), field.as_ptr()) } != 0 {
                        return Err(PyErr::fetch(py).into());
                    }
                }
                Ok(object)
            }
        }
    }
}

fn offset_in(owner: &Bound<'_, PyType>, field: &str) -> Option<usize> {
    // SAFETY: a class's members are null, or an array that lives as long as the class and ends with a null name.
    unsafe {
        let mut member = ffi::PyType_GetSlot(owner.as_type_ptr(), ffi::Py_tp_members).cast::<ffi::PyMemberDef>();
        while let Some(ffi::PyMemberDef { name, type_code, offset, .. }) = member.as_ref()
            && !name.is_null()
        {
            if *type_code == ffi::Py_T_OBJECT_EX && CStr::from_ptr(*name).to_bytes() == field.as_bytes() {
                return usize::try_from(*offset).ok();
            }
            member = member.add(1);
        }
    }
    None
}

/// A msgspec struct with no fields set. Any way to make one in Python would run its `__post_init__`.
#[pyfunction]
pub fn blank_struct<'py>(cls: &Bound<'py, PyType>) -> PyResult<Bound<'py, PyAny>> {
    if !cls.is_subclass(&crate::helper(cls.py(), "msgspec", "Struct")?)? {
        return Err(PyTypeError::new_err("only a struct can be blank"));
    }
    // SAFETY: the class is a struct.
    unsafe { allocate(cls) }
}

/// # Safety
/// `cls` must be a struct. That is only slots, each of which may be empty, as after `del`.
#[inline]
unsafe fn allocate<'py>(cls: &Bound<'py, PyType>) -> PyResult<Bound<'py, PyAny>> {
    // SAFETY: the call gives a new reference or null.
    unsafe { Bound::from_owned_ptr_or_err(cls.py(), ffi::PyType_GenericAlloc(cls.as_type_ptr(), 0)) }
}
