//! Which values of an adopted state are still its task's.
//!
//! A large state is not read through to remove the others. Its list of files says which they are, so this must be enough for any
//! process that reads those files, whatever code it runs.

use crate::collections::chain;
use crate::operators::{ENGINE_SLOT, Portion};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use tarn_state::{Share, Sieve, State, retain_slots};

#[derive(Serialize, Deserialize)]
pub(super) struct KeyShare {
    pub portion: Portion,
    /// The slots that are kept, each with its stage's [`suffix_bytes`](crate::operators::Operator::suffix_bytes).
    pub suffixes: BTreeMap<u8, usize>,
}

/// Makes the sieve of a share that a task has kept of a stopped job's state.
pub fn sieve_of(description: &[u8]) -> Option<Sieve> {
    let share: KeyShare = postcard::from_bytes(description).ok()?;
    Some(Arc::new(move |row_key, body| retain_slots(body, |slot| share.has(row_key, slot))))
}

/// The slot and the key that a value belongs to. Timers and broadcast state have none: stages see to those.
pub(super) fn owner_of(row_key: &[u8], slot: u8, suffix_of: impl Fn(u8) -> Option<usize>) -> Option<(u8, &[u8])> {
    match slot {
        ENGINE_SLOT => chain::owner_of(row_key).filter(|(slot, _)| suffix_of(*slot).is_some()),
        _ => Some((slot, &row_key[..row_key.len().saturating_sub(suffix_of(slot)?)])),
    }
}

impl KeyShare {
    fn has(&self, row_key: &[u8], slot: u8) -> bool {
        let owner = owner_of(row_key, slot, |slot| self.suffixes.get(&slot).copied());
        owner.is_some_and(|(_, key)| self.portion.has_key(key))
    }

    /// Takes all else out of a state that had the keys of the `former` portion.
    pub fn apply(&self, state: &mut State, former: Portion) -> tarn_state::Result<()> {
        if state.is_in_memory() {
            return state.retain(|row_key, slot| self.has(row_key, slot));
        }
        let description = postcard::to_stdvec(self).expect("plain data encodes into memory");
        let (own, former) = (self.portion.parallelism, former.parallelism.max(1));
        let heirs = (1..=own).find(|count| (u64::from(*count) * u64::from(former)).is_multiple_of(own.into()));
        state.keep(Share { description, kept_percent: 100u32.div_ceil(heirs.unwrap_or(1)) as u8 })
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_key_share: KeyShare);
