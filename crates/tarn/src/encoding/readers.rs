//! Tells whose code reads a part of a type. Serde's own gives back what it is given, and any other may alter it.
//!
//! Only the names of types show this. One that is not recognised counts as other code, which costs time but no value.

use serde::de::Visitor;
use std::any::type_name;

/// Where the visitors of the standard types are, and of a few others that alter nothing.
const PLAIN_VISITORS: [&str; 4] = ["serde_core::de::impls::", "serde::de::impls::", "smallvec::", "bytes::"];
/// Its records are bytes in a wrapper.
const PYTHON_BINDING: &str = "tarn_python::";

/// Whether a `T` has values of another language in it.
pub(crate) fn is_foreign<T>() -> bool {
    type_name::<T>().contains(PYTHON_BINDING)
}

/// Whether the type with the name `wanted` is read by `V` alone, and as it was written.
///
/// If `V` makes another type, something converts that: `from`, `deserialize_with` or a handwritten `Deserialize`.
pub(super) fn is_plain<'de, V: Visitor<'de>>(wanted: &str) -> bool {
    (is_derived::<V>() || is_standard::<V>()) && is_wanted::<V>(wanted) || unboxed(wanted).starts_with(PYTHON_BINDING)
}

/// Whether `V` makes that very type.
pub(super) fn is_wanted<'de, V: Visitor<'de>>(wanted: &str) -> bool {
    unboxed(wanted) == type_name::<V::Value>()
}

fn unboxed(name: &str) -> &str {
    argument_of("alloc::boxed::Box<", name).map_or(name, unboxed)
}

pub(super) fn is_standard<V>() -> bool {
    PLAIN_VISITORS.iter().any(|start| type_name::<V>().starts_with(start))
}

pub(super) fn is_derived<V>() -> bool {
    type_name::<V>().contains("::_::<impl serde") && type_name::<V>().contains("::deserialize::__Visitor")
}

/// What the `Option` that `V` makes holds.
pub(super) fn held_by_option<'de, V: Visitor<'de>>() -> &'static str {
    argument_of("core::option::Option<", type_name::<V::Value>()).unwrap_or_default()
}

fn argument_of<'a>(generic: &str, name: &'a str) -> Option<&'a str> {
    name.strip_prefix(generic)?.strip_suffix('>')
}
