//! Records that have been rendered as JSON or Avro, where a hash map's entries come in another order in each replay.
//!
//! The bytes go out as they are. For the comparison with a replay, the record's fingerprint stands in for them.

use super::fingerprint::{Fingerprint, StandIn, Tolerance, is_fingerprinter};
use super::self_describing::MARKER;
use serde::{Deserialize, Serialize, Serializer};
use std::cell::Cell;

/// A JSON text, with the fingerprint of what it was made of if an equal value might give another text.
#[derive(Clone, Debug, Deserialize)]
pub(crate) struct Rendered {
    pub text: String,
    pub stand_in: Option<u64>,
}

impl Rendered {
    pub fn new(text: String, of: Fingerprint) -> Rendered {
        Rendered { text, stand_in: of.has_unordered.then_some(of.hash) }
    }
}

impl Serialize for Rendered {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let fields = (&self.text, self.stand_in);
        match self.stand_in {
            None => fields.serialize(serializer),
            Some(hash) if is_fingerprinter::<S>() => {
                StandIn { bytes: self.text.as_bytes(), hash, tolerance: Tolerance::Sent }.serialize(serializer)
            }
            Some(_) => serializer.serialize_newtype_struct(MARKER, &fields),
        }
    }
}

/// What the built-in formats do on this thread. A job's own format may wrap them in any way, so no argument can say.
#[derive(Clone, Copy, PartialEq)]
enum Mode {
    Writing { has_met_unordered: bool },
    StandingIn,
}

const WRITING: Mode = Mode::Writing { has_met_unordered: false };

thread_local!(static MODE: Cell<Mode> = const { Cell::new(WRITING) });

/// A built-in format calls this with the fingerprint of its record. If it gives true, that has been appended to
/// `bytes`, and the record is not wanted.
#[inline]
pub(crate) fn write_stand_in(of: Fingerprint, bytes: &mut Vec<u8>) -> bool {
    if !of.has_unordered {
        return false;
    }
    let stands_in = MODE.get() == Mode::StandingIn;
    match stands_in {
        true => bytes.extend_from_slice(format!(r#"{{"fingerprint":{}}}"#, of.hash).as_bytes()),
        false => MODE.set(Mode::Writing { has_met_unordered: true }),
    }
    stands_in
}

/// Also gives whether a built-in format has written a hash map or set during `encode`.
#[inline]
pub(crate) fn noting_unordered<T>(encode: impl FnOnce() -> T) -> (T, bool) {
    MODE.set(WRITING);
    (encode(), MODE.get() != WRITING)
}

/// Has the built-in formats write a stand-in for each record with a hash map or set during `encode`, which must not panic.
pub(crate) fn standing_in<T>(encode: impl FnOnce() -> T) -> T {
    MODE.set(Mode::StandingIn);
    let encoded = encode();
    MODE.set(WRITING);
    encoded
}
