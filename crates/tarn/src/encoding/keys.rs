//! How keys become bytes. A key is found by its bytes, so equal keys must have equal bytes.
//!
//! Whole hash maps and sets are [sorted](super::sorted) for that. Nothing can sort a list, a text or a flattened map that
//! follows a hash order, so such a key stops the job before it is used. Copies show that: they are written differently.

use super::copies::{COPIES, quietly};
use super::fingerprint::is_permutation;
use super::sorted::{Sorting, write_sorted};
use super::{Data, Measure, check_written, decode, encode, encode_sorted, is_doubtful, may_have_hash_table};
use crate::step::fault::{Fault, Result};
use foldhash::HashMap;
use serde::Serialize;
use std::any::{TypeId, type_name};
use std::cell::RefCell;

/// So many keys of each size get enough copies to show any hash order. A later one gets one copy, or none.
const KEYS_PROVEN: u8 = 8;
/// Larger keys, and those with more elements, are alike to the nearest power of two.
const EXACT_SIZE_MAX: usize = 128;

/// Text and bytes are keys as they are, with no length in front. So they go to the task whose number is that of their
/// partition, and come out of a sink as a reader expects them.
pub(crate) fn is_plain_key<K: 'static>() -> bool {
    [TypeId::of::<String>(), TypeId::of::<Vec<u8>>()].contains(&TypeId::of::<K>())
}

/// Whether a `K` needs [`encode_checked_key`], and not just [`encode_key`].
pub(crate) fn needs_key_check<K: Data>() -> bool {
    is_doubtful::<K>() || may_have_hash_table::<K>()
}

/// Replaces `bytes` with `key`.
#[inline]
pub(crate) fn encode_key<K: Data>(key: &K, bytes: &mut Vec<u8>) -> Result<()> {
    bytes.clear();
    let measure = encode_sorted(key, bytes).map_err(Fault::blame_record)?;
    if is_plain_key::<K>() {
        bytes.drain(..size_of::<u64>());
    } else if measure.element_count > 1 {
        check_order::<K>(bytes, measure, false)?;
    }
    Ok(())
}

/// The same, but it fails if the key would not come back as it is.
pub(crate) fn encode_checked_key<K: Data>(key: &K, bytes: &mut Vec<u8>) -> Result<()> {
    bytes.clear();
    encode_and_check::<K>(key, bytes, Fault::blame_record)
}

/// `key` is written as a `K` is, and `bytes` must be empty. `blame` is given any fault that every replay would meet too.
pub(super) fn encode_and_check<K: Data>(
    key: &impl Serialize,
    bytes: &mut Vec<u8>,
    blame: fn(Fault) -> Fault,
) -> Result<()> {
    let measure = encode_sorted(key, bytes).map_err(blame)?;
    let is_suspect = may_have_hash_table::<K>();
    if is_suspect || measure.element_count > 1 && !is_plain_key::<K>() {
        check_order::<K>(bytes, measure, is_suspect)?;
    }
    // A zero comes back without its sign, which is no change of the key.
    let exactly = |_| {
        let mut exact = Vec::new();
        encode(key, &mut exact).and_then(|()| check_written::<K>(key, &exact))
    };
    check_written::<K>(key, bytes).or_else(exactly).map_err(blame)
}

/// Fails unless a key that has state would be given the same bytes again.
pub(crate) fn check_stored_key<K: Data>(stored: &[u8]) -> Result<()> {
    let (key, mut again) = (decode_key::<K>(stored)?, Vec::new());
    encode_key(&key, &mut again)?;
    if again == stored {
        return Ok(());
    }
    let [was, is] = [key, decode_key(&again)?].map(|key| serde_json::to_string(&key).unwrap_or_default());
    Err(Fault::new(format!(
        "it has state for the key {was}, which no record would find, since that key is now written otherwise, as {is}; \
         put its type back, rename or remove the key in a savepoint, or use Job::discard"
    )))
}

pub(crate) fn decode_key<K: Data>(bytes: &[u8]) -> Result<K> {
    if is_plain_key::<K>() { decode(&[&(bytes.len() as u64).to_le_bytes(), bytes].concat()) } else { decode(bytes) }
}

/// A refusal fails the job, and makes no dead letter, since a replay might not refuse the same record.
#[inline(never)]
fn check_order<K: Data>(bytes: &[u8], measure: Measure, is_suspect: bool) -> Result<()> {
    let is_new = is_of_new_size(TypeId::of::<K>(), measure);
    if (is_new || is_suspect) && follows_hash_order(bytes, is_new, is_doubtful::<K>(), rewrite::<K>) {
        return Err(refusal(type_name::<K>()));
    }
    Ok(())
}

/// Counts the key among those of its size that this thread has seen.
fn is_of_new_size(key_type: TypeId, Measure { size_bytes, element_count, .. }: Measure) -> bool {
    thread_local!(static SEEN: RefCell<HashMap<(TypeId, [usize; 2]), u8>> = RefCell::default());
    let rounded = |size: usize| if size <= EXACT_SIZE_MAX { size } else { size.next_power_of_two() };
    SEEN.with_borrow_mut(|seen| {
        let count = seen.entry((key_type, [size_bytes, element_count].map(rounded))).or_default();
        *count = count.saturating_add(1);
        *count <= KEYS_PROVEN
    })
}

/// Reads a key, and writes it again with each of its lists so many times over.
fn rewrite<K: Data>(bytes: &[u8], repeats: usize) -> Option<Vec<u8>> {
    let mut again = Vec::new();
    quietly(|| write_sorted(&decode::<K>(bytes)?, Sorting::repeating(repeats), &mut again)).ok().map(|()| again)
}

/// A key that `is_read_back` afterwards is left to that, if it is unreadable or always comes back changed in one way.
fn follows_hash_order(
    bytes: &[u8],
    is_new: bool,
    is_read_back: bool,
    rewrite: fn(&[u8], usize) -> Option<Vec<u8>>,
) -> bool {
    let Some(first) = rewrite(bytes, 1).filter(|first| is_new || first != bytes) else { return false };
    let is_reordered = |other: &Vec<u8>| other != bytes && is_permutation(other, bytes);
    // A fixed hasher gives another order only in a larger table, which a list with repeated elements makes it ask for.
    let mut roomier = [2, 4, 8, 16].into_iter().filter_map(|repeats| rewrite(&rewrite(bytes, repeats)?, 1));
    !is_read_back && is_reordered(&first)
        || (0..COPIES).any(|_| rewrite(bytes, 1).is_some_and(|other| other != first))
        || roomier.any(|other| is_reordered(&other))
}

#[cold]
fn refusal(name: &str) -> Fault {
    Fault::new(format!(
        "its key of type {name} is written in the order of a hash map or set, as a list, a text or under serde's \
         flatten or tag, so equal keys would have different state; use a BTreeMap or a BTreeSet"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key_bytes<K: Data + PartialEq>(key: K) -> Vec<u8> {
        let mut bytes = Vec::new();
        assert!(encode_key(&key, &mut bytes).is_ok());
        assert!(decode_key::<K>(&bytes).is_ok_and(|decoded| decoded == key));
        bytes
    }

    #[test]
    fn numbers_text_and_bytes_are_keys_in_their_plain_form() {
        assert_eq!(key_bytes(258u64), [2, 1, 0, 0, 0, 0, 0, 0]);
        assert_eq!(key_bytes("quay".to_owned()), b"quay");
        assert_eq!(key_bytes(vec![1u8, 2]), [1, 2]);
        assert_ne!(key_bytes(("a".to_owned(), "b".to_owned())), key_bytes(("ab".to_owned(), String::new())));
    }

    #[test]
    fn a_negative_zero_that_an_earlier_release_stored_is_named() {
        assert!(check_stored_key::<f64>(&0f64.to_le_bytes()).is_ok());
        let refusal = check_stored_key::<f64>(&(-0f64).to_le_bytes()).unwrap_err().blame_record();
        assert!(refusal.record_reason().is_some_and(|it| it.contains("the key -0.0")));
    }

    /// Stored keys depend on this order, which is that of the elements' MessagePack.
    #[test]
    fn a_hash_set_in_a_key_is_sorted() {
        let set = std::collections::HashSet::from([-1i8, 3, 0, 100]);
        assert_eq!(key_bytes(set.clone()), [4, 0, 0, 0, 0, 0, 0, 0, 0, 3, 100, 255]);
        assert_eq!(key_bytes(crate::SelfDescribing(set)), [5, 0, 0, 0, 0, 0, 0, 0, 0x94, 0, 3, 100, 255]);
    }
}
