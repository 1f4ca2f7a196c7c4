//! Decides for each real value whether its hash maps and sets may be [sorted](super::Sorted).
//!
//! They may if [nothing was made beside them](doubt_about). Otherwise the value is read again, which gives them other
//! orders, and it is refused if those copies are written differently. Copies that show nothing refuse nothing, since a sound
//! type may have a fixed hasher, or be only output. Only a type with a [twin list](Doubt::Twin) must be readable.

use super::fingerprint::of_bag;
use super::hash_order::{packed, unpacked, writing};
use super::readers::PYTHON_BINDING;
use super::sorted::{Length, Met, Orders, noting, unsorted, with_length};
use super::survey::{Doubt, doubt_about};
use crate::fault::{Fault, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::any::{TypeId, type_name};
use std::cell::RefCell;
use std::collections::BTreeMap;

/// How many copies are made of a type's first value with some number of entries. A large value gets fewer, if they will do.
const COPIES_MAX: usize = 32;
const COPIES_MIN: usize = 8;
const COPIED_BYTES_MAX: usize = 256 << 10;
/// A set of two keeps its order in about three copies of five, so a proof may take this many times as many.
const TRIES: usize = 4;

/// As [`Data`](super::Data), for the engine's own types too.
pub(crate) trait Readable: Serialize + DeserializeOwned + 'static {}

impl<T: Serialize + DeserializeOwned + 'static> Readable for T {}

/// What one thread has learnt of a type's values that raise the same doubt.
#[derive(Default)]
struct Known {
    /// A bit for each [size](size_class) of which a value was proven free of its orders.
    proven: u128,
    /// And for each of which more copies would show nothing.
    closed: u128,
    /// For each size, how many copies have shown nothing.
    copies: BTreeMap<u128, usize>,
    is_stored_unsorted: bool,
}

fn known<R>(kind: (TypeId, Doubt), work: impl FnOnce(&mut Known) -> R) -> R {
    thread_local!(static KNOWN: RefCell<BTreeMap<(TypeId, Doubt), Known>> = const { RefCell::new(BTreeMap::new()) });
    KNOWN.with_borrow_mut(|known| work(known.entry(kind).or_default()))
}

/// For a key, a record that leaves its task or output, which a replay must write alike. `write` writes `value`.
#[inline(always)]
pub(crate) fn repeatably<T: Readable, R>(value: &T, write: impl FnOnce() -> R) -> Result<R> {
    match noting(write) {
        (written, Met { sorted: 0, flattened: 0, .. }) => Ok(written),
        (written, met) => check::<T>(value, met).map(|()| written),
    }
}

/// For a dead letter, which is written again without the sorting if that might be wrong.
pub(crate) fn rightly<T: Readable, R>(value: &T, write: impl Fn() -> R) -> R {
    repeatably(value, &write).unwrap_or_else(|_| unsorted(write))
}

/// Whether `value`, which is written as a `T`, may be stored as it was just sorted. A replay does not compare those bytes.
#[inline(never)]
pub(super) fn may_store_sorted<T: Readable>(value: &impl Serialize, met: Met) -> bool {
    let doubt = doubt_about(value);
    if doubt == Doubt::None {
        return true;
    }
    let kind = (TypeId::of::<T>(), doubt);
    let may = !known(kind, |known| known.is_stored_unsorted) && !shows_order::<T>(value, met, doubt);
    known(kind, |known| known.is_stored_unsorted = !may);
    may
}

#[inline(never)]
fn check<T: Readable>(value: &T, met: Met) -> Result<()> {
    let doubt = if met.sorted > 0 { doubt_about(value) } else { Doubt::None };
    let doubt = if met.flattened > 1 { doubt.max(Doubt::Slight) } else { doubt };
    if doubt == Doubt::None || type_name::<T>().contains(PYTHON_BINDING) || !shows_order::<T>(value, met, doubt) {
        return Ok(());
    }
    Err(refusal(type_name::<T>(), doubt))
}

#[cold]
fn refusal(name: &str, doubt: Doubt) -> Fault {
    let flaw = match doubt {
        Doubt::Twin => {
            "has code of its own that writes a hash map or set and makes something beside it, a list of the same length. \
             Unless the type reads back what it writes and that shows otherwise, the list may be in that order"
        }
        Doubt::Grave => "has code of its own that writes a hash map or set and makes something beside it in that order",
        _ => "writes equal values in different orders, as when it has a HashMap under serde's flatten",
    };
    Fault::new(format!("type {name} {flaw}, so a replay could not repeat it rightly; use a BTreeMap or a BTreeSet"))
}

fn shows_order<T: Readable>(value: &impl Serialize, met: Met, doubt: Doubt) -> bool {
    let value = Value { pack: &|| packed(value, true), write: &|| writing(value), copy: copy::<T> };
    value.shows_order(TypeId::of::<T>(), size_class(met), doubt)
}

fn copy<T: Readable>(packed: &[u8]) -> Option<Writing> {
    writing(&unpacked::<T>(packed)?)
}

type Writing = (Vec<u8>, Orders);

/// A value without its type, so that the reasoning is compiled once.
struct Value<'a> {
    pack: &'a dyn Fn() -> Option<Vec<u8>>,
    write: &'a dyn Fn() -> Option<Writing>,
    /// Reads what was packed, and writes that.
    copy: fn(&[u8]) -> Option<Writing>,
}

impl Value<'_> {
    /// A grave doubt is tried with every value, for as long as copies can prove it wrong. A slight one is tried
    /// until a size has had [`COPIES_MAX`] copies, which takes several values if they are large.
    fn shows_order(&self, id: TypeId, size: u128, doubt: Doubt) -> bool {
        let kind = (id, doubt);
        let (is_first, is_closed) = known(kind, |known| (known.proven & size == 0, known.closed & size != 0));
        if is_closed {
            return false;
        }
        if let Some((own, packed)) = (self.write)().zip(unsorted(self.pack)) {
            let count = (COPIED_BYTES_MAX / own.0.len()).clamp(COPIES_MIN, COPIES_MAX);
            if doubt >= Doubt::Grave && self.is_proven(own, &packed, if is_first { count } else { 1 }, count * TRIES) {
                known(kind, |known| known.proven |= size);
                return false;
            }
            if self.copies_differ(&packed, count, doubt) {
                return true;
            }
            let copies = known(kind, |known| *known.copies.entry(size).and_modify(|it| *it += count).or_insert(count));
            if doubt == Doubt::Slight && copies < COPIES_MAX {
                return false;
            }
        }
        known(kind, |known| known.closed |= size);
        false
    }

    /// Whether at least `wanted` copies are written just as the value is, and each of its sets has had another order in one.
    fn is_proven(&self, (own, mut same_orders): Writing, packed: &[u8], wanted: usize, tries: usize) -> bool {
        let copies = (0..tries).map_while(|_| (self.copy)(packed));
        copies.take_while(|(bytes, _)| *bytes == own).zip(1..).any(|((_, orders), made)| {
            keep_unchanged(&mut same_orders, &orders);
            same_orders.is_empty() && made >= wanted
        })
    }

    /// A sound type may read other values than it writes, so copies are compared only with each other.
    fn copies_differ(&self, packed: &[u8], count: usize, doubt: Doubt) -> bool {
        let copy = |packed: &[u8]| (self.copy)(packed).map(|(bytes, _)| bytes);
        let copy_with = |length: Length| copy(&with_length(length, self.pack)?);
        // Sets of one have no order. If even such copies differ, the type reads a clock, a counter or a random number.
        let control = || copy_with(|length| length.min(1));
        let before = control();
        let Some((first, mut same_orders)) = (self.copy)(packed) else { return doubt == Doubt::Twin };
        let is_reordered = |other: &[u8]| of_bag(other) == of_bag(&first);
        let mut others = Vec::new();
        for made in 1..COPIES_MAX {
            // Under a grave doubt, a few copies will do only if each set has had another order in one.
            if made >= count && (doubt == Doubt::Slight || same_orders.is_empty()) {
                break;
            }
            let Some((other, orders)) = (self.copy)(packed) else { continue };
            keep_unchanged(&mut same_orders, &orders);
            others.extend((other != first).then(|| is_reordered(&other)));
        }
        let are_reordered = !others.is_empty() && !others.contains(&false);
        if are_reordered || doubt == Doubt::Slight {
            return are_reordered;
        }
        // A fixed hasher gives another order only in a larger table, which repeated entries make it ask for.
        let lengths: [Length; 3] = [|length| length, |length| 2 * length, |length| 4 * length];
        let mut roomier = lengths.into_iter().filter(|_| count > COPIES_MIN).filter_map(copy_with);
        (!others.is_empty() || roomier.any(|other| other != first && is_reordered(&other))) && control() == before
    }
}

fn keep_unchanged(orders: &mut Orders, others: &Orders) {
    orders.retain(|set, order| others.get(set).is_none_or(|other| other == order));
}

/// One bit, for each small number of entries or else each power of two. Values with a flattened map of several entries
/// have bits of their own, so that one which has only fields does not use up their check.
fn size_class(met: Met) -> u128 {
    let entries = met.sorted + met.flattened;
    let class = if entries < 32 { entries as u32 } else { (27 + entries.ilog2()).min(63) };
    1 << (class + 64 * u32::from(met.has_flattened_map))
}
