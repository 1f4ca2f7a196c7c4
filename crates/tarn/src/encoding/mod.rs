//! How records, keys and state become bytes: bincode, with integers at their full width and little-endian.
//! The engine's own small values, such as lookups' answers and the links of a collection, use postcard.

mod copies;
mod decoder;
mod elements;
mod encoder;
mod fields;
pub(crate) mod fingerprint;
mod keeper;
mod keys;
mod measure;
mod named;
mod order;
mod parts;
mod probe;
mod readers;
mod rendering;
mod sampler;
mod samples;
mod self_describing;
mod sorted;
mod twins;
mod walk;

pub(crate) use copies::{afresh, quietly};
pub(crate) use elements::{decode_element, encode_element, encode_element_key, former_element_key, shape_of_element};
pub(crate) use fields::{append, put_field, put_number, take_field, take_number};
pub(crate) use keeper::Keeper;
pub(crate) use keys::{check_stored_key, decode_key, encode_checked_key, encode_key, is_plain_key, needs_key_check};
pub(crate) use measure::Measure;
pub use probe::is_sampling;
pub(crate) use probe::{
    Finding, ReadVariants, UNEVEN, finding, has_own_reader, has_steady_bytes, is_doubtful, is_in_hash_order, lossy,
    may_have_hash_table, read_back, reads_hash_table, take_type_in_hash_order,
};
pub(crate) use readers::is_foreign;
pub(crate) use rendering::{Rendered, noting_unordered, standing_in, write_stand_in};
pub(crate) use samples::Samples;
pub use self_describing::SelfDescribing;
pub(crate) use self_describing::{WithNames, in_format};
pub(crate) use sorted::Sorted;
pub(crate) use walk::{has_hash_map, shape_of, shape_of_key, shape_with};

use crate::step::fault::{Fault, Result, catch};
use bincode::Options;
use decoder::{Decoder, Escaping, Refusing, Shortage};
use serde::Serialize;
use serde::de::{Deserialize, DeserializeOwned};
use sorted::{Sorting, write_sorted};
use std::any::type_name;
use std::fmt::Display;

/// What a record, a key or a state must be: `#[derive(Clone, Serialize, Deserialize)]` is enough.
///
/// Between tasks, in state and while they wait for a lookup, values are kept in a compact form that has no field names.
/// Some types need those: `serde_json::Value`, and any that use serde's `flatten`, `tag`, `untagged` or
/// `skip_serializing_if`. Wrap them in [`SelfDescribing`], or the job is refused before it starts. Records that stay in
/// their task need no wrapper, and nor do the elements of [collections](crate::collections).
///
/// Such a type must also read back what it writes: a field with serde's `deserialize_with` needs a `serialize_with` that
/// undoes it. Otherwise the job is refused, or fails at the first value that would change, before that is stored. So a
/// `skip_serializing`, or a `serialize_with` that rounds or masks, belongs on a type that goes straight to a sink. A field
/// with serde's `skip` is no part of the value, and may be emptied at any time.
///
/// Only equality shows every such loss, and only [`SelfDescribing`] asks for that. Outside it, a type that has both a writer
/// and a reader of its own, as with serde's `with`, is taken to be what it writes: each record finds a state or a window's
/// value as it would be read back.
///
/// Keys are compared as they are written, and not by their own `Eq`. But `0.0` and `-0.0` are one key, and so is every NaN.
///
/// A `HashMap` or `HashSet` may be anywhere in a value. It is written in its own order, which a replay need not repeat.
/// But nothing else may follow that order, so a type must not write one as a list, as `#[serde(into = "Vec<_>")]` would.
/// A running job warns of such a type, and a replay stops at it. As a key it stops the job at once, and so does a key with
/// a `HashMap` under `flatten`. Use a `BTreeMap` or a `BTreeSet` there.
pub trait Data: Clone + Serialize + DeserializeOwned + 'static {}

impl<T: Clone + Serialize + DeserializeOwned + 'static> Data for T {}

/// Decoding is always from a slice, so a length that lies is found out before anything is allocated for it.
fn options() -> impl Options {
    bincode::DefaultOptions::new().with_fixint_encoding()
}

/// Appends `value` to `bytes`, in the order that serde gives.
#[inline]
pub(crate) fn encode<T: Serialize>(value: &T, bytes: &mut Vec<u8>) -> Result<()> {
    encode_measured(value, measure(value)?, bytes)
}

/// The same for a key, whose hash maps and sets are sorted, and which has only one zero and one NaN.
#[inline]
fn encode_sorted<T: Serialize>(value: &T, bytes: &mut Vec<u8>) -> Result<Measure> {
    let measure = measure(value)?;
    match measure.may_have_unordered || measure.has_float {
        false => encode_measured(value, measure, bytes)?,
        true => write_sorted(value, Sorting::KEY, bytes)?,
    }
    Ok(measure)
}

/// Like [`encode`], but fails if the value would not come back as it is.
#[inline]
pub(crate) fn encode_checked<T: Data>(value: &T, bytes: &mut Vec<u8>) -> Result<()> {
    let (start, measure) = (bytes.len(), measure(value)?);
    encode_measured(value, measure, bytes)?;
    if measure.variants != 0 {
        probe::check_variants::<T>(measure, &bytes[start..])?;
    }
    check_written::<T>(value, &bytes[start..])
}

/// An encoding that is only for comparing values, in which hash maps, hash sets and heaps are sorted.
pub(crate) fn comparable<T: Serialize>(value: &T) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    catch(|| measure(value).and_then(|_| write_sorted(value, Sorting::WITH_HEAPS, &mut bytes))).map(|()| bytes)
}

/// The check of [`encode_checked`] alone.
#[inline]
pub(crate) fn check_written<T: Data>(value: &impl Serialize, encoded: &[u8]) -> Result<()> {
    if is_doubtful::<T>() { read_back::<T>(value, encoded).map(drop) } else { Ok(()) }
}

/// For most types the compiler knows the result, or nearly.
#[inline]
pub(crate) fn measure<T: Serialize>(value: &T) -> Result<Measure> {
    measure::size_of_encoding(value).map_err(|error| unfit::<T>("encode", &error))
}

/// Making all the room first is far cheaper than making it for each field.
#[inline]
pub(crate) fn encode_measured<T: Serialize>(value: &T, measure: Measure, bytes: &mut Vec<u8>) -> Result<()> {
    encode_inlined::<(), T>(value, measure, bytes)
}

/// The same with an encoder of the caller's own, for which `C` stands.
#[inline(always)]
pub(crate) fn encode_inlined<C, T: Serialize>(value: &T, measure: Measure, bytes: &mut Vec<u8>) -> Result<()> {
    let start = bytes.len();
    // Unlike `resize`, this is compiled for each type and so inlined. Zeros that are surely overwritten are then left out.
    bytes.extend((0..measure.size_bytes).map(|_| 0));
    encode_into::<C, T>(value, &mut bytes[start..])
}

/// Fills `room`, which must be as large as the value was measured to be.
#[inline(always)]
pub(crate) fn encode_into<C, T: Serialize>(value: &T, room: &mut [u8]) -> Result<()> {
    encoder::write::<(C, T), T>(value, room).map_err(|error| unfit::<T>("encode", &error))
}

#[inline]
pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    decode_whole::<T, Refusing>(bytes)
}

/// A faster [`decode`], for a caller under [`catch`]: bytes that end too soon unwind to there.
#[inline(always)]
pub(crate) fn decode_or_escape<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let mut value = None;
    decode_into(bytes, &mut value).map(|()| value.expect("it has been decoded"))
}

/// The same, but it makes the value in an empty `place`, from which nothing need copy it.
#[inline(never)]
pub(crate) fn decode_into<T: DeserializeOwned>(bytes: &[u8], place: &mut Option<T>) -> Result<()> {
    *place = Some(decode_whole::<T, Escaping<T>>(bytes)?);
    Ok(())
}

#[inline(always)]
fn decode_whole<T: DeserializeOwned, E: Shortage>(bytes: &[u8]) -> Result<T> {
    let mut decoder = Decoder::<E>::new(bytes);
    match T::deserialize(&mut decoder) {
        Ok(_) if !decoder.rest.is_empty() => Err(undecodable::<T>(&"bytes are left over")),
        decoded => decoded.map_err(|error| undecodable::<T>(&error)),
    }
}

/// Takes a value off the front of `bytes`, and gives it with its encoding.
#[inline]
pub(crate) fn take_encoded<'a, T: DeserializeOwned>(bytes: &mut &'a [u8]) -> Result<(T, &'a [u8])> {
    let mut decoder = Decoder::<Refusing>::new(bytes);
    let value = T::deserialize(&mut decoder).map_err(|error| undecodable::<T>(&error))?;
    let encoded;
    (encoded, *bytes) = bytes.split_at(bytes.len() - decoder.rest.len());
    Ok((value, encoded))
}

/// Decodes over an old value, whose buffers are used again.
#[inline]
pub(crate) fn decode_over<T: DeserializeOwned>(bytes: &[u8], value: &mut T) -> Result<()> {
    let mut decoder = Decoder::<Refusing>::new(bytes);
    Deserialize::deserialize_in_place(&mut decoder, value).map_err(|error| undecodable::<T>(&error))
}

#[cold]
fn undecodable<T>(error: &dyn Display) -> Fault {
    unfit::<T>("decode", error)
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

#[cfg(test)]
mod tests {
    use super::*;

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
