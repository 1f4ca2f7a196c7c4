//! How the elements of collections are stored.
//!
//! A stage opens its collections only as it runs, which is too late to refuse the job. So an element that needs field
//! names is given them, unasked.

use super::{Data, SelfDescribing, decode, encode, find_flaw};
use crate::fault::Result;
use std::any::TypeId;
use std::cell::RefCell;
use std::collections::BTreeMap;

pub(crate) fn encode_element<T: Data>(element: &T, bytes: &mut Vec<u8>) -> Result<()> {
    if needs_names::<T>() { encode(&SelfDescribing(element), bytes) } else { encode(element, bytes) }
}

pub(crate) fn decode_element<T: Data>(bytes: &[u8]) -> Result<T> {
    if needs_names::<T>() { decode(bytes).map(|SelfDescribing(element)| element) } else { decode(bytes) }
}

/// The probe is seeded, so every thread and process finds the same.
fn needs_names<T: Data>() -> bool {
    thread_local!(static KNOWN: RefCell<BTreeMap<TypeId, bool>> = const { RefCell::new(BTreeMap::new()) });
    KNOWN.with_borrow_mut(|known| *known.entry(TypeId::of::<T>()).or_insert_with(|| find_flaw::<T>().is_some()))
}
