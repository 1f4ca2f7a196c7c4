//! How the elements of collections are stored.
//!
//! A stage opens its collections only as it runs, which is too late to refuse the job. So an element that needs field
//! names is given them, unasked.

use super::keys::encode_and_check;
use super::probe::{Finding, with_finding};
use super::{Data, Samples, SelfDescribing, check_written, decode, encode, encode_checked, shape_of, shape_with};
use crate::fault::Result;
use std::convert::identity;
use tarn_runtime::shape::Shape;

/// `bytes` must be empty.
pub(crate) fn encode_element<T: Data>(element: &T, bytes: &mut Vec<u8>) -> Result<()> {
    if !needs_names::<T>() {
        return encode_checked(element, bytes);
    }
    encode(&SelfDescribing(element), bytes)?;
    check_written::<SelfDescribing<T>>(element, bytes)
}

/// The same for a key of a map, which is found by its bytes.
pub(crate) fn encode_element_key<T: Data>(key: &T, bytes: &mut Vec<u8>) -> Result<()> {
    match needs_names::<T>() {
        false => encode_and_check::<T>(key, bytes, identity),
        true => encode_and_check::<SelfDescribing<T>>(&SelfDescribing(key), bytes, identity),
    }
}

pub(crate) fn decode_element<T: Data>(bytes: &[u8]) -> Result<T> {
    if needs_names::<T>() { decode(bytes).map(|SelfDescribing(element)| element) } else { decode(bytes) }
}

pub(crate) fn shape_of_element<T: Data>(samples: &Samples) -> Shape {
    if needs_names::<T>() { shape_of::<SelfDescribing<T>>() } else { shape_with::<T>(samples) }
}

fn needs_names<T: Data>() -> bool {
    with_finding::<T, _>(|finding| matches!(finding, Finding::NeedsNames(_)))
}
