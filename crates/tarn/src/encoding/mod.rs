//! How records, keys and state become bytes: bincode, with integers at their full width and little-endian.
//! The engine's own small values, such as lookups' answers and the links of a collection, use postcard.

mod copies;
mod cursors;
mod elements;
mod fields;
pub(crate) mod fingerprint;
mod hash_order;
mod measure;
mod named;
mod order;
mod probe;
mod readers;
mod sampler;
mod samples;
mod self_describing;
mod sorted;
mod survey;
mod walk;

pub(crate) use copies::{repeatably, rightly};
pub(crate) use elements::{decode_element, encode_element, encode_element_key, shape_of_element};
pub(crate) use fields::{append, put_field, put_number, take_field, take_number};
pub(crate) use hash_order::{FOLLOWS_HASH_ORDER, follows_hash_order};
pub(crate) use measure::Measure;
pub(crate) use probe::{Finding, UNEVEN, finding, is_doubtful, read_back};
pub(crate) use samples::Samples;
pub use self_describing::SelfDescribing;
pub(crate) use self_describing::in_format;
pub(crate) use sorted::Sorted;
pub(crate) use walk::{has_hash_map, shape_of, shape_of_key, shape_with};

use crate::fault::{Fault, Result, catch};
use bincode::Options;
use copies::Readable;
use cursors::{Rest, Room};
use serde::Serialize;
use serde::de::{Deserialize, DeserializeOwned};
use std::any::{TypeId, type_name};
use std::fmt::Display;

/// What a record, a key or a state must be: `#[derive(Clone, Serialize, Deserialize)]` is enough.
///
/// Between tasks, in state and while they wait for a lookup, values are kept in a compact form that has no field names.
/// Some types need those: `serde_json::Value`, and any that use serde's `flatten`, `tag`, `untagged` or
/// `skip_serializing_if`. Wrap them in [`SelfDescribing`], or the job is refused before it starts. Records that stay in
/// their task need no wrapper, and nor do the elements of [collections](crate::collections).
///
/// Such a type must also read back what it writes: a field with serde's `deserialize_with` needs a `serialize_with` that
/// undoes it. Otherwise the job is refused, or fails at the first value that would change, before that is stored.
///
/// Hash maps and sets are sorted as they are written, so a type's own `Serialize` must not write anything else in their order.
/// Where Tarn sees that it does, the job is refused, or fails at that key or record before it is sent. So it does for a
/// `HashMap` under `flatten`, and for a type that makes a list as long as the set beside it and cannot read that back.
pub trait Data: Clone + Serialize + DeserializeOwned + 'static {}

impl<T: Clone + Serialize + DeserializeOwned + 'static> Data for T {}

/// Decoding is always from a slice, so a length that lies is found out before anything is allocated for it.
fn options() -> impl Options {
    bincode::DefaultOptions::new().with_fixint_encoding()
}

/// Appends `value` to `bytes`, to be stored.
#[inline]
pub(crate) fn encode<T: Readable>(value: &T, bytes: &mut Vec<u8>) -> Result<()> {
    encode_as::<T>(value, bytes)
}

/// The same for a value that is written just as a `T` is.
#[inline]
pub(crate) fn encode_as<T: Readable>(value: &impl Serialize, bytes: &mut Vec<u8>) -> Result<()> {
    let start = bytes.len();
    let (written, met) = sorted::noting(|| encode_sorted(value, bytes));
    if met.sorted == 0 || written.is_err() || copies::may_store_sorted::<T>(value, met) {
        return written;
    }
    encode_unsorted(value, start, bytes)
}

/// Replaces what `bytes` has from `start` on.
#[cold]
pub(crate) fn encode_unsorted<T: Serialize>(value: &T, start: usize, bytes: &mut Vec<u8>) -> Result<()> {
    bytes.truncate(start);
    sorted::unsorted(|| encode_sorted(value, bytes))
}

/// Sorts without a check, so its bytes are only for comparing, or for a caller that makes them [`repeatably`].
#[inline]
pub(crate) fn encode_sorted<T: Serialize>(value: &T, bytes: &mut Vec<u8>) -> Result<()> {
    encode_measured(value, measure(value)?, bytes)
}

/// Like [`encode`], but fails if the value would not come back as it is.
#[inline]
pub(crate) fn encode_checked<T: Data>(value: &T, bytes: &mut Vec<u8>) -> Result<()> {
    let start = bytes.len();
    encode(value, bytes)?;
    check_written::<T>(value, &bytes[start..])
}

/// An encoding that is only for comparing values, in which heaps are sorted too.
pub(crate) fn comparable<T: Serialize>(value: &T) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let mut write = || encode_measured(value, Measure { has_hashed: true, ..measure(value)? }, &mut bytes);
    sorted::with_heaps(|| catch(&mut write)).map(|()| bytes)
}

/// The check of [`encode_checked`] alone.
#[inline]
pub(crate) fn check_written<T: Data>(value: &impl Serialize, encoded: &[u8]) -> Result<()> {
    if is_doubtful::<T>() { read_back::<T>(value, encoded) } else { Ok(()) }
}

/// For most types the compiler knows the result, or nearly.
#[inline]
pub(crate) fn measure<T: Serialize>(value: &T) -> Result<Measure> {
    measure::size_of_encoding(value).map_err(|error| unfit::<T>("encode", &error))
}

/// Making all the room first is far cheaper than making it for each field.
#[inline]
pub(crate) fn encode_measured<T: Serialize>(value: &T, measure: Measure, bytes: &mut Vec<u8>) -> Result<()> {
    let start = bytes.len();
    bytes.resize(start + measure.size_bytes, 0);
    let room = Room(&mut bytes[start..]);
    let written = if measure.has_hashed { write_sorted(room, value) } else { options().serialize_into(room, value) };
    written.map_err(|error| unfit::<T>("encode", &error))
}

#[inline(never)]
fn write_sorted<T: Serialize>(room: Room<'_>, value: &T) -> bincode::Result<()> {
    options().serialize_into(room, &Sorted(value))
}

#[inline]
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    options().deserialize(bytes).map_err(|error| unfit::<T>("decode", &error))
}

/// A faster [`decode`], for a caller under [`catch`]: bytes that end too soon unwind to there.
#[inline(always)]
pub(crate) fn decode_or_escape<T: DeserializeOwned>(mut bytes: &[u8]) -> Result<T> {
    let rest = Rest { bytes: &mut bytes, too_short: || unfit::<T>("decode", &"its bytes end too soon") };
    match T::deserialize(&mut bincode::Deserializer::with_bincode_read(rest, options())) {
        Ok(_) if !bytes.is_empty() => Err(unfit::<T>("decode", &"bytes are left over")),
        decoded => decoded.map_err(|error| unfit::<T>("decode", &error)),
    }
}

/// The value as a standby would have it: without the fields that serde skips, for instance. Whatever waits in memory for a
/// cut must pass through here, or only a takeover would find out. Its encoding is left in `buffer`.
pub(crate) fn as_stored<T: Data>(value: &T, buffer: &mut Vec<u8>) -> Result<T> {
    buffer.clear();
    encode_checked(value, buffer)?;
    decode(buffer)
}

/// Decodes over an old value, whose buffers are used again.
#[inline]
pub(crate) fn decode_over<T: DeserializeOwned>(bytes: &[u8], value: &mut T) -> Result<()> {
    let mut decoder = bincode::Deserializer::from_slice(bytes, options());
    Deserialize::deserialize_in_place(&mut decoder, value).map_err(|error| unfit::<T>("decode", &error))
}

#[cold]
#[inline(never)]
fn unfit<T>(verb: &str, error: &dyn Display) -> Fault {
    Fault::new(format!(
        "cannot {verb} a {} ({error}). What is stored, waits for a lookup or crosses a key_by has no field names, so \
         a type that has a serde_json::Value, or uses serde's skip_serializing_if, flatten, tag or untagged, must be \
         wrapped in tarn::SelfDescribing; see tarn::Data. A job that has state already can take skip_serializing_if off",
        type_name::<T>()
    ))
}

/// Text and bytes are keys as they are, with no length in front. So they go to the task whose number is that of their
/// partition, and come out of a sink as a reader expects them.
pub(crate) fn is_plain_key<K: 'static>() -> bool {
    [TypeId::of::<String>(), TypeId::of::<Vec<u8>>()].contains(&TypeId::of::<K>())
}

/// Replaces `bytes` with `key`. A refusal for hash order fails the job, since a replay might not refuse the same record.
#[inline]
pub(crate) fn encode_key<K: Data>(key: &K, bytes: &mut Vec<u8>) -> Result<()> {
    bytes.clear();
    repeatably(key, || encode_sorted(key, bytes))?.map_err(Fault::blame_record)?;
    if is_plain_key::<K>() {
        bytes.drain(..size_of::<u64>());
    }
    Ok(())
}

pub(crate) fn decode_key<K: Data>(bytes: &[u8]) -> Result<K> {
    if is_plain_key::<K>() { decode(&[&(bytes.len() as u64).to_le_bytes(), bytes].concat()) } else { decode(bytes) }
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
    fn values_of_plain_types_are_spared_the_reading_back() {
        #[derive(Clone, Serialize, serde::Deserialize)]
        struct Cents(u64);
        #[derive(Clone, Serialize, serde::Deserialize)]
        enum Entry<T> {
            Void,
            Sale(Cents, T),
            Refund { of: Option<Box<Entry<T>>>, notes: std::collections::BTreeMap<String, Vec<char>> },
        }
        assert!(!is_doubtful::<Entry<[f32; 4]>>());
        assert!(!is_doubtful::<(bytes::Bytes, crate::step::KeyBytes, either::Either<(), usize>)>());
    }

    #[test]
    fn a_length_that_lies_is_refused() {
        let huge = (u64::MAX / 2).to_le_bytes();
        assert!(decode::<String>(&huge).is_err());
        assert!(decode::<Vec<u64>>(&huge).is_err());
        assert!(catch(|| decode_or_escape::<String>(&huge)).is_err());
        assert!(catch(|| decode_or_escape::<Vec<u64>>(&huge)).is_err());
        assert!(decode_or_escape::<u32>(&huge).is_err());
        assert!(decode_over(&huge, &mut vec![1u64]).is_err());
        assert_eq!(take_field(&mut &[5, 1, 2][..]), None);
    }
}
