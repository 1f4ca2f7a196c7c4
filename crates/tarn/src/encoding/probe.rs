//! Finds out whether a type's values come back from their encoding as they went in.
//!
//! Serde's attributes cannot be inspected, so this tries samples, before the job starts. Where they prove nothing,
//! because code of the type's own has a part in reading it, each real value is read back as it is written.

use super::copies::{Rewrite, lists_hash_order, quietly};
use super::measure::size_of_encoding;
use super::sampler::{Notes, Sampler};
use super::self_describing::comparing;
use super::{Data, Measure, fingerprint, options, twins, walk};
use crate::step::fault::{Fault, Result, catch};
use bincode::Options;
use serde::Serialize;
use std::any::{TypeId, type_name};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::rc::Rc;

const SAMPLES: usize = 512;
/// By then the sampler has learnt what the type accepts, if it ever will.
const LEARNING_SAMPLES: usize = SAMPLES / 2;
/// The samples may be tried within a step. So a large type gets only a few, which prove nothing.
const OFFERED_BYTES_MAX: usize = 1 << 20;
const FEW_SAMPLES: usize = 16;
/// A sample that is misread may seem to have any length.
const SAMPLE_BYTES_MAX: u64 = 16 << 20;

/// What to do about a type that [changes values](Finding::ChangesValues).
pub(crate) const UNEVEN: &str = "does not read back what it writes, as when a field has serde's deserialize_with and no \
                                 serialize_with that undoes it; add that, or map the record to a plain type first";

/// The same for a type that [loses](Finding::Loses) this `part`.
pub(crate) fn lossy(part: &str) -> String {
    format!(
        "does not write all of {part}, as with serde's skip_serializing or a serialize_with that rounds; take that off, \
         and map the record to a type that has it just before the sink"
    )
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Finding {
    /// Only serde's own code reads it, and every sample came back just as it was offered.
    Sound,
    Unproven,
    /// With the reason.
    NeedsNames(String),
    ChangesValues,
    /// It writes values alike that differ in this part.
    Loses(String),
}

struct Known {
    finding: Finding,
    makeup: walk::Makeup,
    variants: Rc<ReadVariants>,
}

/// The [variants](Measure::variants) that a type has been seen to read. No sample has one that serde only writes.
#[derive(Default)]
pub(crate) struct ReadVariants(Cell<u128>);

impl ReadVariants {
    /// Fails if a `T` that has just been `encoded` has a new variant, and cannot be read.
    #[inline]
    pub fn check<T: Data>(&self, measure: Measure, encoded: &[u8]) -> Result<()> {
        if self.has_all(measure) { Ok(()) } else { self.add::<T>(measure.variants, encoded) }
    }

    #[inline(always)]
    pub fn has_all(&self, measure: Measure) -> bool {
        measure.variants & !self.0.get() == 0
    }

    #[cold]
    fn add<T: Data>(&self, variants: u128, encoded: &[u8]) -> Result<()> {
        let remedy = "as when a variant has serde's skip_deserializing; take that off";
        if !is_doubtful::<T>() && decode_sample::<T>(encoded).is_none() {
            return Err(Fault::new(format!("type {} does not read back what it writes, {remedy}", type_name::<T>())));
        }
        self.0.set(self.0.get() | variants);
        Ok(())
    }
}

/// [`ReadVariants::check`], for a caller that keeps nothing.
pub(super) fn check_variants<T: Data>(measure: Measure, encoded: &[u8]) -> Result<()> {
    with_known::<T, _>(|known| known.variants.clone()).check::<T>(measure, encoded)
}

thread_local!(static IS_SAMPLING: Cell<bool> = const { Cell::new(false) });

/// Whether the values that are being read are made up, to try out a type at its first use on this thread.
pub fn is_sampling() -> bool {
    IS_SAMPLING.get()
}

/// Shows `look` what is known of a `T`. Its samples are tried once on each thread.
fn with_known<T: Data, R>(look: impl Fn(&Known) -> R) -> R {
    thread_local!(static KNOWN: RefCell<BTreeMap<TypeId, Known>> = const { RefCell::new(BTreeMap::new()) });
    KNOWN.with_borrow(|known| known.get(&TypeId::of::<T>()).map(&look)).unwrap_or_else(|| {
        let was_sampling = IS_SAMPLING.replace(true);
        let makeup = walk::makeup_of::<T>();
        let finding = match probe::<T>(makeup.is_plain) {
            Finding::Sound | Finding::Unproven if let Some(part) = twins::lost_part::<T>() => Finding::Loses(part),
            finding => finding,
        };
        IS_SAMPLING.set(was_sampling);
        let found = Known { finding, makeup, variants: Rc::default() };
        KNOWN.with_borrow_mut(|known| look(known.entry(TypeId::of::<T>()).or_insert(found)))
    })
}

pub(super) fn with_finding<T: Data, R>(look: impl Fn(&Finding) -> R) -> R {
    with_known::<T, _>(|known| look(&known.finding))
}

/// Whether a `T` is seen to be read with a hash map or set in it.
pub(crate) fn reads_hash_table<T: Data>() -> bool {
    with_known::<T, _>(|known| known.makeup.has_hash_table)
}

/// Whether reading a `T` may make a hash map or set. Code of the type's own might, whatever it is given.
pub(crate) fn may_have_hash_table<T: Data>() -> bool {
    std::mem::needs_drop::<T>()
        && with_known::<T, _>(|known| known.makeup.has_hash_table || known.finding != Finding::Sound)
}

/// Whether code of its own reads a part of a `T` that is in no [`SelfDescribing`](super::SelfDescribing). Its writer may
/// then lose something unseen, and a stage must not see more or less of that as the load varies. So no such value may
/// pass from one record to the next without being read back.
pub(crate) fn has_own_reader<T: Data>() -> bool {
    with_known::<T, _>(|known| known.makeup.has_own_reader)
}

/// Whether a replay that has an equal `T` is sure to have the same bytes, whatever the value.
pub(crate) fn has_steady_bytes<T: Data>() -> bool {
    let is_steady = |it: &Known| it.finding == Finding::Sound && !it.makeup.has_hash_table && !it.makeup.has_heap;
    with_known::<T, _>(is_steady) && !super::is_foreign::<T>()
}

pub(crate) fn finding<T: Data>() -> Finding {
    with_finding::<T, _>(Finding::clone)
}

/// Whether each value must be [read back](read_back).
pub(crate) fn is_doubtful<T: Data>() -> bool {
    with_finding::<T, _>(|finding| *finding != Finding::Sound)
}

thread_local!(static LISTING_TYPE: Cell<Option<&'static str>> = const { Cell::new(None) });

/// The name of a type that has been [read back](read_back) in a random order since the last call. Its value is sound,
/// but no replay could write it alike.
#[inline]
pub(crate) fn take_type_in_hash_order() -> Option<&'static str> {
    LISTING_TYPE.get().inspect(|_| LISTING_TYPE.set(None))
}

/// Gives the `T` that is read from `encoded`. It fails unless that is the `value` which has just been written so.
#[inline(never)]
pub(crate) fn read_back<T: Data>(value: &impl Serialize, encoded: &[u8]) -> Result<T> {
    if let Finding::Loses(part) = finding::<T>() {
        return Err(Fault::new(format!("type {} {}", type_name::<T>(), lossy(&part))));
    }
    let again = decode_sample::<T>(encoded).ok_or_else(|| uneven(type_name::<T>()))?;
    let (print, unequal_type) = comparing(|| fingerprint::with_kinds(value));
    if print != fingerprint::with_kinds(&again) {
        excuse_or_refuse(type_name::<T>(), encoded, rewrite::<T>)?;
    }
    unequal_type.map_or(Ok(again), |name| Err(unequal(name)))
}

#[cold]
fn excuse_or_refuse(name: &'static str, encoded: &[u8], rewrite: Rewrite) -> Result<()> {
    if !lists_hash_order(encoded, rewrite) {
        return Err(uneven(name));
    }
    LISTING_TYPE.set(Some(name));
    Ok(())
}

#[cold]
fn unequal(name: &str) -> Fault {
    Fault::new(format!(
        "type {name} does not read back what it writes: a value in SelfDescribing is not equal to its copy. Take off any \
         skip_serializing, or writer that rounds or cuts, and give a tag to an untagged variant that fits an earlier one. \
         If a field has serde's skip, write a PartialEq that leaves it out"
    ))
}

#[cold]
fn uneven(name: &str) -> Fault {
    Fault::new(format!(
        "type {name} {UNEVEN}. If it lists a hash map or set, use a BTreeMap or a BTreeSet. Inside SelfDescribing, as in \
         JSON, Some(None) and any other Some of a null would come back as None; use an enum for that. Nor may an \
         untagged variant fit an earlier one"
    ))
}

/// Whether the `T` that was written as `encoded` has a list or a text whose order is another at each reading.
pub(crate) fn is_in_hash_order<T: Data>(encoded: &[u8]) -> bool {
    lists_hash_order(encoded, rewrite::<T>)
}

fn rewrite<T: Data>(encoded: &[u8]) -> Option<(Vec<u8>, u64)> {
    let again = quietly(|| Ok(decode_sample::<T>(encoded))).ok()??;
    Some((encode_sample(&again)?, fingerprint::of_value(&again)))
}

/// `Data` has no equality, and two values may have one encoding.
fn is_same(value: &impl Serialize, other: &impl Serialize) -> bool {
    fingerprint::with_kinds(value) == fingerprint::with_kinds(other)
}

#[cold]
#[inline(never)]
fn probe<T: Data>(is_plain: bool) -> Finding {
    let mut sampler = Sampler::new();
    let mut finding = if is_plain { Finding::Sound } else { Finding::Unproven };
    let mut offered_bytes = 0;
    for count in 0..SAMPLES {
        offered_bytes += sampler.notes.offered.len();
        if offered_bytes > OFFERED_BYTES_MAX && count >= FEW_SAMPLES {
            return Finding::Unproven;
        }
        let judged = catch(|| Ok(sampler.make(PhantomData::<T>).ok().map(|sample| judge(&sample, &sampler.notes))));
        if let Some(need) = sampler.notes.need_of_names.take() {
            return Finding::NeedsNames(need);
        }
        match judged.ok().flatten() {
            Some(Finding::Sound) => {}
            None if count < LEARNING_SAMPLES || sampler.notes.is_too_deep => {}
            None | Some(Finding::Unproven) => finding = Finding::Unproven,
            Some(flaw) => return flaw,
        }
    }
    finding
}

fn judge<T: Data>(sample: &T, notes: &Notes) -> Finding {
    if let Err(unfit) = size_of_encoding(sample) {
        return if unfit.skips_field() { Finding::NeedsNames(unfit.to_string()) } else { Finding::Unproven };
    }
    let Some(bytes) = encode_sample(sample) else { return Finding::Unproven };
    match decode_sample::<T>(&bytes) {
        None if notes.is_self_describing => Finding::ChangesValues,
        None => Finding::NeedsNames("it writes other fields than it reads".to_owned()),
        Some(again) if encode_sample(&again).as_ref() != Some(&bytes) && !is_same(sample, &again) => {
            if is_in_hash_order::<T>(&bytes) { Finding::Unproven } else { Finding::ChangesValues }
        }
        // It has tidied its input, and then does that to a value which a stage has made too.
        Some(_) if bytes != notes.offered => Finding::Unproven,
        Some(_) => Finding::Sound,
    }
}

// With a limit these are other functions than a task's, which keep their single callers and so are inlined as before.

fn encode_sample<T: Data>(value: &T) -> Option<Vec<u8>> {
    options().with_limit(u64::MAX).serialize(value).ok()
}

fn decode_sample<T: Data>(bytes: &[u8]) -> Option<T> {
    options().with_limit(SAMPLE_BYTES_MAX + bytes.len() as u64).deserialize(bytes).ok()
}
