//! Sending rows whole, for a standby whose own may be stale.

use super::State;
use crate::changes::{Before, take_key};
use crate::error::{Error, Result};
use crate::mask::Mask;
use bytes::Bytes;
use foldhash::HashSet;

/// Nearly all of these rows have just been used. Of the rest, this many take hardly longer to read than one.
const KEYS_AT_ONCE: usize = 64;

/// The rows that a primary has yet to send whole.
#[derive(Default)]
pub struct Resend {
    lists: Vec<Bytes>,
    /// A busy key is in every cut's list.
    sent: HashSet<Bytes>,
}

impl Resend {
    /// Adds lists of [changed keys](State::take_changed_keys), for a standby that has had none of the rows sent so far.
    pub fn add(&mut self, lists: impl IntoIterator<Item = Bytes>) {
        self.lists.extend(lists.into_iter().filter(|list| !list.is_empty()));
        self.sent.clear();
    }

    /// Whether no row is left.
    pub fn is_done(&self) -> bool {
        self.lists.is_empty()
    }

    fn take_some(&mut self) -> Result<Vec<Bytes>> {
        let mut keys = Vec::new();
        for _ in 0..KEYS_AT_ONCE {
            let Some(list) = self.lists.pop() else { break };
            let mut rest = &list[..];
            let key = list.slice_ref(take_key(&mut rest).ok_or_else(|| Error::transfer("a key is cut short"))?);
            self.lists.extend((!rest.is_empty()).then(|| list.slice_ref(rest)));
            keys.extend(self.sent.insert(key.clone()).then_some(key));
        }
        if self.is_done() {
            self.sent = HashSet::default();
        }
        Ok(keys)
    }
}

impl State {
    /// The keys that the [cuts](State::cut) since the last call have changed, wanted or not, or `None` if there were too
    /// many. A key may be listed more than once.
    pub fn take_changed_keys(&mut self) -> Option<Bytes> {
        self.changes.take_keys()
    }

    /// Puts a few more of these rows among the [early chunks](State::take_early_chunks) whole, or else their deletion.
    /// Ends the step.
    pub fn resend_some(&mut self, resend: &mut Resend) -> Result<()> {
        let keys = resend.take_some()?;
        let mut rows = Vec::new();
        self.resolve(&Vec::from_iter(keys.iter().map(|key| &key[..])), &mut rows)?;
        for &row in &rows {
            let change = self.changes.get_mut(row);
            (change.mask, change.before) = (Mask::ALL, Before::Cold);
        }
        self.end_step();
        // Marking a row costs next to nothing, so left to the next cut, a whole state could be encoded in one go.
        for row in rows {
            if self.changes.address_of(row).is_some() {
                self.changes.retire(row, &self.cache.arena);
            }
        }
        Ok(())
    }
}
