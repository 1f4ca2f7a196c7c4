//! Tells whose code reads a part of a type. Serde's own gives back what it is given, and any other may alter it.
//!
//! Only the names of types show this. One that is not recognised counts as other code, which costs time but no value.

use serde::de::Visitor;
use std::any::type_name;

/// Where the visitors of the standard types are, and of a few others that alter nothing.
const PLAIN_VISITORS: [&str; 4] = ["serde_core::de::impls::", "serde::de::impls::", "smallvec::", "bytes::"];
const PLAIN_TYPES: [&str; 5] = [
    "alloc::boxed::Box",
    "alloc::string::String",
    "alloc::vec::Vec",
    "core::option::Option",
    "std::hash::random::RandomState",
];
const MAPS_AND_SETS: [&str; 4] = [
    "alloc::collections::btree::map::BTreeMap",
    "alloc::collections::btree::set::BTreeSet",
    "std::collections::hash::map::HashMap",
    "std::collections::hash::set::HashSet",
];
/// Its records are bytes in a wrapper.
const PYTHON_BINDING: &str = "tarn_python::";

/// Whether a `T` has values of another language in it.
pub(crate) fn is_foreign<T>() -> bool {
    type_name::<T>().contains(PYTHON_BINDING)
}

/// Whether a `T` has maps or sets, and is certain to be just what decoding its encoding would give.
///
/// Any type of a job's own may have fields that serde skips, or write only a part of itself. A fixed hasher's order depends on
/// its map's history.
pub(crate) fn is_worth_keeping_decoded<T>() -> bool {
    let paths = type_name::<T>().split(|it: char| !it.is_alphanumeric() && !"_:".contains(it));
    let mut paths = paths.filter(|path| path.contains("::") && !PLAIN_TYPES.contains(path)).peekable();
    paths.peek().is_some() && paths.all(|path| MAPS_AND_SETS.contains(&path))
}

/// Whether the type with the name `wanted` is read by `V` alone, and as it was written.
///
/// If `V` makes another type, something converts that: `from`, `deserialize_with` or a handwritten `Deserialize`.
pub(super) fn is_plain<'de, V: Visitor<'de>>(mut wanted: &str) -> bool {
    while let Some(boxed) = argument_of("alloc::boxed::Box<", wanted) {
        wanted = boxed;
    }
    (is_derived::<V>() || is_standard::<V>()) && wanted == type_name::<V::Value>() || wanted.starts_with(PYTHON_BINDING)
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

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
    use std::hash::{BuildHasherDefault, DefaultHasher};

    #[test]
    fn only_maps_and_sets_of_standard_types_stay_decoded() {
        struct Own;
        assert!(is_worth_keeping_decoded::<HashMap<String, (Vec<u64>, BTreeSet<[u8; 4]>)>>());
        assert!(is_worth_keeping_decoded::<Option<BTreeMap<Box<str>, HashSet<u8>>>>());
        assert!(!is_worth_keeping_decoded::<Vec<String>>());
        assert!(!is_worth_keeping_decoded::<BTreeMap<u8, Own>>());
        assert!(!is_worth_keeping_decoded::<HashSet<u8, BuildHasherDefault<DefaultHasher>>>());
    }
}
