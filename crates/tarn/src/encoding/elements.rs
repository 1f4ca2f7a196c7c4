//! How the elements of collections are stored.
//!
//! A stage opens its collections only as it runs, which is too late to refuse the job. So an element that needs field
//! names is given them, unasked. Where no sample has shown that need, just the elements that have it are [marked](NAMED).

use super::keys::encode_and_check;
use super::measure::size_of_encoding;
use super::probe::{Finding, with_finding};
use super::self_describing::{Described, WithNames};
use super::sorted::{Sorting, write_sorted};
use super::{Data, Samples, check_written, decode, encode, encode_checked, shape_of, shape_with};
use crate::step::fault::Result;
use std::convert::identity;
use tarn_plan::shape::Shape;

/// In front of an element that has field names, though others of its type have none. No length or variant begins so.
const NAMED: &[u8] = b"\xff\xff\xff\xff\xff\xff\xff\xfftarn::named";

/// `bytes` must be empty.
pub(crate) fn encode_element<T: Data>(element: &T, bytes: &mut Vec<u8>) -> Result<()> {
    in_either_form(element, bytes, encode_checked, |element, bytes| {
        encode(&Described(element), bytes)?;
        check_written::<WithNames<T>>(&Described(element), bytes)
    })
}

/// The same for a key of a map, which is found by its bytes.
pub(crate) fn encode_element_key<T: Data>(key: &T, bytes: &mut Vec<u8>) -> Result<()> {
    let plain = |key: &T, bytes: &mut _| encode_and_check::<T>(key, bytes, identity);
    in_either_form(key, bytes, plain, |key, bytes| encode_and_check::<WithNames<T>>(&Described(key), bytes, identity))
}

fn in_either_form<T: Data>(
    element: &T,
    bytes: &mut Vec<u8>,
    plain: impl Fn(&T, &mut Vec<u8>) -> Result<()>,
    named: impl Fn(&T, &mut Vec<u8>) -> Result<()>,
) -> Result<()> {
    if needs_names::<T>() {
        return named(element, bytes);
    }
    let fault = match plain(element, bytes) {
        Ok(()) if bytes.starts_with(NAMED) => None,
        Err(fault) if size_of_encoding(element).is_err_and(|unfit| unfit.skips_field()) => Some(fault),
        written => return written,
    };
    bytes.clear();
    named(element, bytes).map_err(|own| fault.unwrap_or(own))?;
    bytes.splice(..0, NAMED.iter().copied());
    Ok(())
}

/// The bytes that a map's key had before stored format 24, if it may have a float. Those kept the sign of a zero or a NaN.
pub(crate) fn former_element_key<T: Data>(key: &T) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    let written = match needs_names::<T>() {
        true => write_sorted(&Described(key), Sorting::WITH_EXACT_FLOATS, &mut bytes),
        false if super::measure(key).ok()?.has_float => write_sorted(key, Sorting::WITH_EXACT_FLOATS, &mut bytes),
        false => return None,
    };
    written.ok().map(|()| bytes)
}

pub(crate) fn decode_element<T: Data>(bytes: &[u8]) -> Result<T> {
    match bytes.strip_prefix(NAMED).or_else(|| needs_names::<T>().then_some(bytes)) {
        Some(named) => decode(named).map(|WithNames(element)| element),
        None => decode(bytes),
    }
}

pub(crate) fn shape_of_element<T: Data>(samples: &Samples) -> Shape {
    if needs_names::<T>() { shape_of::<WithNames<T>>() } else { shape_with::<T>(samples) }
}

fn needs_names<T: Data>() -> bool {
    with_finding::<T, _>(|finding| matches!(finding, Finding::NeedsNames(_)))
}
