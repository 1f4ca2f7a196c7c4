//! Which types are whole hash maps and sets. Serde writes a set just as it writes a list, so only the type's name tells.
//!
//! The compiler knows the answers, so asking costs nothing.

use std::any::type_name;

/// Their order differs from one process to the next.
const HASHED: [&str; 2] = ["std::collections::hash::", "hashbrown::"];
/// What gives the entries of those whole. A map's keys and its values may be written apart, and matched by their places.
const WHOLE: [&str; 4] = ["map::HashMap<", "set::HashSet<", "map::Iter<", "set::Iter<"];

/// Whether a `C` is a hash map or set, or an iterator over the entries of one.
#[inline(always)]
pub(super) fn is_hashed<C>() -> bool {
    names_hashed(type_name::<C>())
}

/// Whether a `C` gives a hash map's entries, perhaps each in another form, as `serde_with` does.
#[inline(always)]
pub(super) fn is_from_hashed<C>() -> bool {
    is_hashed::<C>() || type_name::<C>().strip_prefix("core::iter::adapters::map::Map<").is_some_and(names_hashed)
}

/// Whether a `C` is serde's own copy of a list or a set, which it makes for the fields of a flattened variant.
#[inline(always)]
pub(super) fn is_buffered<C>() -> bool {
    let name = type_name::<C>();
    name.starts_with("&alloc::vec::Vec<serde::") && name.ends_with("::ser::content::Content>")
}

/// Equal heaps may have their elements in other orders, though each can be repeated.
#[inline(always)]
pub(super) fn is_heap<C>() -> bool {
    type_name::<C>().starts_with("&alloc::collections::binary_heap::BinaryHeap<")
}

#[inline(always)]
fn names_hashed(name: &str) -> bool {
    let name = name.strip_prefix('&').unwrap_or(name);
    let name = name.strip_prefix(HASHED[0]).or_else(|| name.strip_prefix(HASHED[1]));
    name.is_some_and(|name| WHOLE.iter().any(|start| name.starts_with(start)))
}
