//! Which parts of a Python value are one object.
//!
//! A value is always written as a whole tree, so that columns can be made of it. If it holds a changeable object in several
//! places, a list of those comes first.

use super::{DICT, put_field, take_head, take_number};
use std::collections::BTreeMap;
use tarn_protocol::varint;

/// In front of a whole value, with the [`Repeat`]s as its own bytes.
pub(super) const SHARING: u8 = 14;

/// A part that is the same object as an earlier one. Both go by where their bytes begin in the tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Repeat {
    pub at: usize,
    pub first: usize,
}

/// The whole value of a tree and its `repeats`, which must be in order.
#[inline]
pub fn with_repeats(repeats: &[Repeat], tree: Vec<u8>) -> Vec<u8> {
    if repeats.is_empty() {
        return tree;
    }
    let (mut list, mut whole) = (Vec::new(), Vec::new());
    repeats.iter().flat_map(|it| [it.at, it.first]).for_each(|offset| varint::put(offset as u64, &mut list));
    put_field(SHARING, &list, &mut whole);
    [whole, tree].concat()
}

/// A whole value's repeats, and its tree.
#[inline]
pub fn split_repeats(whole: &[u8]) -> (Vec<Repeat>, &[u8]) {
    let mut tree = whole;
    let Some(head) = whole.starts_with(&[SHARING]).then(|| take_head(&mut tree)).flatten() else {
        return (Vec::new(), whole);
    };
    let mut list = head.bytes;
    let mut offset = || take_number(&mut list).map(|it| it as usize);
    (Vec::from_iter(std::iter::from_fn(|| Some(Repeat { at: offset()?, first: offset()? }))), tree)
}

/// Takes a value with all its parts off the front of a tree.
pub fn take_part<'a>(tree: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (start, mut left) = (*tree, 1u64);
    while left > 0 {
        let head = take_head(tree)?;
        left = (left - 1).checked_add(head.part_count.checked_mul(1 + u64::from(head.tag == DICT))?)?;
    }
    Some(&start[..start.len() - tree.len()])
}

/// The whole value of a `tree` that was made by changing the `original`. There is none if parts that were one
/// object now differ or have moved, since nothing tells then which are to be one.
pub fn with_repeats_of(original: &[u8], tree: Vec<u8>) -> Option<Vec<u8>> {
    let (repeats, old) = split_repeats(original);
    let mut moved = BTreeMap::from_iter(repeats.iter().flat_map(|it| [(it.at, None), (it.first, None)]));
    let mut pending = Vec::from_iter((!repeats.is_empty()).then_some((0, 0)));
    while let Some((from, to)) = pending.pop() {
        moved.entry(from).and_modify(|place| *place = Some(to));
        let new_parts = parts_at(&tree, to)?;
        pending.extend(parts_at(old, from)?.iter().filter_map(|(name, from)| Some((*from, *new_parts.get(name)?))));
    }
    let carry = |it: &Repeat| {
        let (at, first) = (moved[&it.at]?, moved[&it.first]?);
        (first < at && take_part(&mut &tree[at..]) == take_part(&mut &tree[first..])).then_some(Repeat { at, first })
    };
    let mut carried = repeats.iter().map(carry).collect::<Option<Vec<_>>>()?;
    carried.sort_unstable();
    Some(with_repeats(&carried, tree))
}

/// Where the parts of the value at `start` begin: a dictionary's by their keys, and any other's by their numbers.
fn parts_at(tree: &[u8], start: usize) -> Option<BTreeMap<(u64, &[u8]), usize>> {
    let mut rest = tree.get(start..)?;
    let head = take_head(&mut rest)?;
    let mut next = |number| {
        let name = if head.tag == DICT { (0, take_part(&mut rest)?) } else { (number, &[][..]) };
        let at = tree.len() - rest.len();
        take_part(&mut rest).map(|_| (name, at))
    };
    (0..head.part_count).map(&mut next).collect()
}
