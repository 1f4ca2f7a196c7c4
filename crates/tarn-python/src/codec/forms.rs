//! The *form* of a stored value: its types and classes, in their places, without its numbers and texts.
//!
//! Whether code can decode a value, and whether that fits a type hint, depend on nothing else. Millions of values have a few
//! forms, so an upgrade decodes one value of each.

use crate::classes::{Class, Id};
use pyo3::prelude::*;
use std::hash::BuildHasher;
use tarn_plan::python_values::*;

/// What must be part of a form beside types.
#[derive(Clone, Copy)]
pub struct Detail {
    /// The texts that are keys of dictionaries, which a `TypedDict` goes by.
    pub has_names: bool,
    /// Whatever has one spelling for several values in a key, since a stored key must have just that.
    pub is_key: bool,
}

fn hash(parts: impl std::hash::Hash) -> u64 {
    foldhash::quality::FixedState::default().hash_one(parts)
}

/// A hash of it. There is none for a value that is damaged, or that only decoding can judge.
pub fn form_of(py: Python<'_>, whole: &[u8], detail: Detail) -> Option<u64> {
    take_form(py, &mut split_repeats(whole).1, detail, 0)
}

/// Most parts of most values are numbers, and need no call.
#[inline(always)]
fn take_form(py: Python<'_>, bytes: &mut &[u8], detail: Detail, depth: usize) -> Option<u64> {
    let start = *bytes;
    let head = take_head(bytes)?;
    Some(match head.tag {
        NATURAL | NEGATIVE | HUGE => NATURAL.into(),
        FALSE | TRUE => TRUE.into(),
        FLOAT if detail.is_key => hash(head.bytes),
        TEXT => str::from_utf8(head.bytes).map(|_| TEXT.into()).ok()?,
        NONE | FLOAT | BYTES => head.tag.into(),
        _ if depth > DEPTH_MAX => return None,
        _ => take_parts(py, (start, head), bytes, detail, depth + 1)?,
    })
}

fn take_parts<'a>(
    py: Python<'_>,
    (start, head): (&'a [u8], Head<'a>),
    bytes: &mut &'a [u8],
    detail: Detail,
    depth: usize,
) -> Option<u64> {
    let (tag, count) = (head.tag, head.part_count);
    let take_verbatim = |bytes: &mut &'a [u8]| {
        *bytes = start;
        take_part(bytes).map(hash)
    };
    match tag {
        LIST => as_set(tag, count, || take_form(py, bytes, detail, depth)),
        TUPLE => (0..count).try_fold(hash(tag), |before, _| Some(hash((before, take_form(py, bytes, detail, depth)?)))),
        DICT if detail.is_key => take_verbatim(bytes),
        DICT => as_set(tag, count, || {
            let is_name = detail.has_names && bytes.starts_with(&[TEXT]);
            let key = if is_name { hash(take_part(bytes)?) } else { take_form(py, bytes, detail, depth)? };
            Some(hash((key, take_form(py, bytes, detail, depth)?)))
        }),
        OBJECT | OBJECT_IN_KEY => {
            let mut id = [0; size_of::<Id>()];
            id[..head.bytes.len()].copy_from_slice(head.bytes);
            let class = Class::with_id(py, Id::from_le_bytes(id)).ok()?;
            if class.is_closed || detail.is_key && class.dump_key.is_some() && class.direct.is_none() {
                return take_verbatim(bytes);
            }
            (0..count).try_fold(hash((tag, id)), |before, index| {
                // Only a view of shared memory ends so, and views may contradict each other.
                if class.has_buffer && index + 1 == count && bytes.starts_with(&[TUPLE]) {
                    return None;
                }
                // After the fields come any other attributes, for which the class may no longer have room.
                let has_names = detail.has_names || !class.fields.is_empty() && index >= class.fields.len() as u64;
                Some(hash((before, take_form(py, bytes, Detail { has_names, ..detail }, depth)?)))
            })
        }
        _ => None,
    }
}

/// Neither the order of its parts counts, nor how many have each form.
#[inline]
fn as_set(tag: u8, count: u64, mut take: impl FnMut() -> Option<u64>) -> Option<u64> {
    let first = if count > 0 { Some(take()?) } else { None };
    let mut others = Vec::new();
    for _ in 1..count {
        others.extend(Some(take()?).filter(|form| Some(*form) != first));
    }
    if others.is_empty() {
        return Some(hash((tag, first)));
    }
    others.extend(first);
    others.sort_unstable();
    others.dedup();
    Some(hash((tag, others)))
}
