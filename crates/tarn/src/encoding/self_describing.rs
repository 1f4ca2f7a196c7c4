//! A wrapper that stores a value with its field names, so that only the types which need them pay for them.

use super::fingerprint::is_fingerprinter;
use super::sorted::{Sorted, is_sorting};
use crate::Timed;
use bytes::Bytes;
use serde::de::{DeserializeOwned, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use std::cell::Cell;
use std::fmt;
use std::hash::BuildHasher;
use std::ops::{Deref, DerefMut};
use std::thread::LocalKey;

/// The name under which the wrapper gives and asks for its bytes. Only what measures or studies a type takes notice of it.
pub(super) const MARKER: &str = "tarn::SelfDescribing";

/// Makes any serde type fit to cross a `key_by` or be kept in state: `serde_json::Value`, and types that use
/// `skip_serializing_if`, `flatten`, `tag` or `untagged`. Wrap a whole record or state, or just the field.
///
/// Inside the job the value is kept as MessagePack with field names, which is larger and slower than the
/// [usual form](crate::Data). In JSON and Avro the wrapper leaves no trace. Like JSON, it has only one null, so a
/// value with `Some(None)` or `Some(Value::Null)` in it is stopped before it is stored.
///
/// The type must have `PartialEq`, since each value is compared with the copy that would be read back, and is stopped if
/// they differ. Nothing else shows a field that its writer rounds, or an `untagged` variant that becomes another. So a field
/// with serde's `skip` must be left out of that comparison, or be kept outside the wrapper. A value with a NaN in it
/// equals nothing, so it is only checked as any other [`Data`](crate::Data) is.
///
/// ```
/// use serde_json::Value;
/// use tarn::{Job, SelfDescribing, format::Json, testing::TestRun};
///
/// let job = Job::new("visits");
/// job.source("read", "in", Json)
///     .key_by(|visit: &SelfDescribing<Value>| visit["user"].to_string())
///     .map_with_state("previous", |visit, last: &mut SelfDescribing<Value>, _| std::mem::replace(last, visit))
///     .sink("out", Json);
///
/// let mut run = TestRun::new(job, 2)?;
/// run.send("in", None, br#"{"page": "home", "user": 7}"#);
/// run.send("in", None, br#"{"user": 7}"#);
/// run.step()?;
/// assert_eq!(run.take_text("out"), ["null", r#"{"page":"home","user":7}"#]);
/// # Ok::<(), tarn::Error>(())
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SelfDescribing<T>(pub T);

/// It is stored as a [`SelfDescribing`] is, where Tarn gives field names to a type that may have no equality.
#[derive(Clone)]
pub(crate) struct WithNames<T>(pub T);

thread_local! {
    static IS_IN_FORMAT: Cell<bool> = const { Cell::new(false) };
    static COMPARISON: Cell<Comparison> = const { Cell::new(Comparison::Off) };
}

/// Whether the wrappers that are being written are to compare their values with copies. Serde passes them no arguments.
#[derive(Clone, Copy, PartialEq)]
enum Comparison {
    Off,
    On,
    /// With the name of the type that was wrapped.
    Failed(&'static str),
}

/// Puts a thread's variable back as it was, however the work ends.
struct Restore<T: Copy + 'static>(&'static LocalKey<Cell<T>>, T);

impl<T: Copy> Drop for Restore<T> {
    fn drop(&mut self) {
        self.0.set(self.1);
    }
}

/// Also gives the name of a type whose value, in a wrapper that `work` has written, would not come back equal.
pub(super) fn comparing<T>(work: impl FnOnce() -> T) -> (T, Option<&'static str>) {
    let _restore = Restore(&COMPARISON, COMPARISON.replace(Comparison::On));
    (work(), if let Comparison::Failed(name) = COMPARISON.get() { Some(name) } else { None })
}

/// Has the wrapper leave no trace while `work` reads, writes or hashes a value. Serde gives it no way to tell another
/// binary format from the job's own encoding.
#[inline]
pub(crate) fn in_format<T>(work: impl FnOnce() -> T) -> T {
    let _restore = Restore(&IS_IN_FORMAT, IS_IN_FORMAT.replace(true));
    work()
}

impl<T: Serialize + DeserializeOwned + PartialEq> Serialize for SelfDescribing<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let _restore = (COMPARISON.get() == Comparison::On).then(|| self.compare());
        Described(&self.0).serialize(serializer)
    }
}

impl<T: Serialize + DeserializeOwned + PartialEq> SelfDescribing<T> {
    /// Wrappers within this one compare their own values only if this one cannot be compared.
    #[inline(never)]
    fn compare(&self) -> Option<Restore<Comparison>> {
        let (value, mut restore) = (&self.0, Restore(&COMPARISON, COMPARISON.replace(Comparison::Off)));
        if pack(value).ok().and_then(|bytes| unpack::<T>(&bytes).ok()).is_none_or(|copy| copy != *value) {
            #[expect(clippy::eq_op, reason = "it is false for a value with a NaN in it")]
            (value == value).then_some(())?;
            restore.1 = Comparison::Failed(std::any::type_name::<T>());
        }
        Some(restore)
    }
}

impl<T: Serialize> Serialize for WithNames<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Described(&self.0).serialize(serializer)
    }
}

/// It is written as a [`WithNames`] of what it borrows.
pub(super) struct Described<'a, T>(pub &'a T);

impl<T: Serialize> Serialize for Described<'_, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        // An untagged variant may leave no other trace. A `Cow` is the same value in either of its variants.
        if is_fingerprinter::<S>()
            && IS_IN_FORMAT.get()
            && !std::any::type_name::<T>().starts_with("alloc::borrow::Cow<")
        {
            let variant = foldhash::quality::FixedState::default().hash_one(std::mem::discriminant(self.0));
            return serializer.serialize_newtype_variant(MARKER, variant as u32, "", self.0);
        }
        if serializer.is_human_readable() || IS_IN_FORMAT.get() {
            return self.0.serialize(serializer);
        }
        let bytes = if is_sorting() { pack(&Sorted(&self.0)) } else { pack(&self.0) };
        serializer.serialize_newtype_struct(MARKER, &Bytes::from(bytes.map_err(ser::Error::custom)?))
    }
}

pub(super) fn pack<T: Serialize>(value: &T) -> Result<Vec<u8>, rmp_serde::encode::Error> {
    let mut bytes = Vec::new();
    // Serde reads what is flattened or untagged as if it were human-readable, however it was written.
    value.serialize(&mut rmp_serde::Serializer::new(&mut bytes).with_struct_map().with_human_readable())?;
    Ok(bytes)
}

pub(super) fn unpack<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, rmp_serde::decode::Error> {
    T::deserialize(&mut rmp_serde::Deserializer::from_read_ref(bytes).with_human_readable())
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for SelfDescribing<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Unwrap(SelfDescribing).read(deserializer)
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for WithNames<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Unwrap(WithNames).read(deserializer)
    }
}

/// With what makes the wrapper.
struct Unwrap<T, W>(fn(T) -> W);

impl<T: DeserializeOwned, W> Unwrap<T, W> {
    fn read<'de, D: Deserializer<'de>>(self, deserializer: D) -> Result<W, D::Error> {
        if deserializer.is_human_readable() || IS_IN_FORMAT.get() {
            return T::deserialize(deserializer).map(self.0);
        }
        deserializer.deserialize_newtype_struct(MARKER, self)
    }
}

impl<'de, T: DeserializeOwned, W> Visitor<'de> for Unwrap<T, W> {
    type Value = W;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a self-describing value")
    }

    fn visit_newtype_struct<D: Deserializer<'de>>(self, deserializer: D) -> Result<Self::Value, D::Error> {
        // The sampler turns human-readable here, and makes the value itself.
        if deserializer.is_human_readable() {
            return T::deserialize(deserializer).map(self.0);
        }
        unpack(&Bytes::deserialize(deserializer)?).map(self.0).map_err(de::Error::custom)
    }
}

impl<T> Deref for SelfDescribing<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> DerefMut for SelfDescribing<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

impl<T: Timed> Timed for SelfDescribing<T> {
    fn event_time_us(&self) -> u64 {
        self.0.event_time_us()
    }
}
