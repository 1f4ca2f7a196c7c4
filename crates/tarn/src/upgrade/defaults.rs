//! A state that equals its default is not stored. So a task's meta describes the default, and the next version compares.

use crate::encoding::{Data, comparable, decode, shape_of};
use crate::step::fault::{Result, catch};
use xxhash_rust::xxh3::xxh3_64;

/// Every cut carries the meta, so a larger default is known only by its digest.
const ENCODED_BYTES_MAX: usize = 4096;
/// A default without steady bytes has no digest that would do. A version that sorts it must read it.
const UNSTEADY_BYTES_MAX: usize = 16 * ENCODED_BYTES_MAX;
/// A hash set of two comes back in the same order about three times in five.
const READINGS: usize = 64;

/// The state that one stage's keys start with.
#[derive(Clone)]
pub(crate) struct DefaultState {
    /// For the meta. In Rust it is a digest and then, unless that is large, the encoding.
    pub description: Vec<u8>,
    /// Whether the default that another version has described is this one. An interpreter judges that by itself.
    /// In Rust there is none if equal defaults have different bytes, since then nothing could show that two are equal.
    pub is_same: Option<fn(&[u8]) -> bool>,
}

impl DefaultState {
    /// Gives none for a state that is never stored, or a default that is new each time.
    pub fn of<S: Data + Default>() -> Option<DefaultState> {
        let encoded = written(|| Ok(S::default()))?;
        let is_steady = is_steady::<S>(&encoded);
        if shape_of::<S>().is_unit() || is_steady && written(|| Ok(S::default()))? != encoded {
            return None;
        }
        let digest = xxh3_64(&encoded).to_le_bytes();
        let bytes_max = if is_steady { ENCODED_BYTES_MAX } else { UNSTEADY_BYTES_MAX };
        let encoded = if encoded.len() <= bytes_max { &encoded[..] } else { &[] };
        let is_same = is_steady.then_some(is_default::<S> as _);
        Some(DefaultState { description: [&digest, encoded].concat(), is_same })
    }
}

/// Unless its bytes are the same, the former default is read as if it had been stored. A self-describing state may have
/// gained or moved fields.
fn is_default<S: Data + Default>(description: &[u8]) -> bool {
    let own = written(|| Ok(S::default()));
    description.split_first_chunk().zip(own).is_some_and(|((digest, encoded), own)| {
        *digest == xxh3_64(&own).to_le_bytes() || !encoded.is_empty() && written(|| decode::<S>(encoded)) == Some(own)
    })
}

fn written<S: Data>(make: impl FnOnce() -> Result<S>) -> Option<Vec<u8>> {
    comparable(&catch(make).ok()?).ok()
}

/// Whether equal values have the same bytes, which they do not if the type lists a hash set.
fn is_steady<S: Data + Default>(encoded: &[u8]) -> bool {
    let mut readings =
        (0..READINGS).filter_map(|_| written(|| decode::<S>(encoded)).or_else(|| written(|| Ok(S::default()))));
    readings.next().is_none_or(|first| readings.all(|again| again == first))
}
