//! Finds what it can of a shape from the name of a type, for an element of a tuple that the walk cannot reach.
//!
//! A name says all about the standard types, and nothing about the job's own.

use std::any::TypeId;
use tarn_plan::shape::{Kind, Node, Origin};

/// No tuple is longer, so what is must be an array, whose elements are all alike.
pub(super) const TUPLE_MAX: usize = 32;

const SCALARS: [&str; 14] =
    ["i8", "i16", "i32", "i64", "i128", "u8", "u16", "u32", "u64", "u128", "f32", "f64", "bool", "char"];

/// The names of the elements, if the type is a tuple or an array.
pub(super) fn elements_of(name: &str) -> Vec<&str> {
    if let Some(list) = name.strip_prefix('(').and_then(|rest| rest.strip_suffix(')')) {
        return split(list);
    }
    let array = name.strip_prefix('[').and_then(|rest| rest.strip_suffix(']')?.rsplit_once("; "));
    let array = array.and_then(|(element, length)| Some((element, length.parse().ok()?)));
    array.filter(|(_, length)| *length <= TUPLE_MAX).map_or(Vec::new(), |(element, length)| vec![element; length])
}

/// Adds the nodes of the type with this name, which is a part of `stored_type`, and gives the number of its own.
pub(super) fn add_nodes(name: &str, stored_type: TypeId, nodes: &mut Vec<Node>) -> usize {
    let (kind, parts) = layout_of(name).unwrap_or_else(|| (Kind::Hidden(Origin::of(stored_type)), Vec::new()));
    let parts = parts.into_iter().map(|part| add_nodes(part, stored_type, nodes)).collect();
    nodes.push(Node { kind, names: Vec::new(), parts });
    nodes.len() - 1
}

fn layout_of(name: &str) -> Option<(Kind, Vec<&str>)> {
    let scalar = |name: &str| (Kind::Scalar(name.to_owned()), Vec::new());
    let elements = elements_of(name);
    if !elements.is_empty() {
        return Some((Kind::Tuple, elements));
    }
    let generic = name.strip_suffix('>').and_then(|rest| rest.split_once('<'));
    let (path, arguments) = generic.map_or((name, Vec::new()), |(path, arguments)| (path, split(arguments)));
    let is_standard = ["core::", "alloc::", "std::"].iter().any(|start| path.starts_with(start));
    Some(match (path.rsplit("::").next().filter(|_| is_standard).unwrap_or(name), &arguments[..]) {
        ("()", []) => (Kind::Unit, Vec::new()),
        ("usize", []) => scalar("u64"),
        ("isize", []) => scalar("i64"),
        ("String" | "str", []) => scalar("String"),
        (name, []) if SCALARS.contains(&name) => scalar(name),
        ("Box", [boxed]) => layout_of(boxed)?,
        ("Option", [held]) => (Kind::Option, vec![held]),
        ("Vec" | "VecDeque" | "BTreeSet" | "HashSet", [element, ..]) => (Kind::List, vec![element]),
        ("BTreeMap" | "HashMap", [key, value, ..]) => (Kind::Map, vec![key, value]),
        _ => return None,
    })
}

/// At the commas that are within no brackets.
fn split(list: &str) -> Vec<&str> {
    let mut depth = 0;
    let is_between = |letter| {
        depth += i32::from("<([".contains(letter)) - i32::from(">)]".contains(letter));
        letter == ',' && depth == 0
    };
    list.split(is_between).map(str::trim).filter(|name| !name.is_empty()).collect()
}
