//! Sending rows whole, for a standby whose own may be stale.

use super::State;
use crate::changes::{Before, take_key};
use crate::error::{Error, Result};
use crate::mask::Mask;
use bytes::{Buf, Bytes};

/// Nearly all of these rows have just been used. Of the rest, this many take hardly longer to read than one.
const KEYS_AT_ONCE: usize = 64;

impl State {
    /// The keys that the [cuts](State::cut) since the last call have changed, wanted or not, or `None` if there were too
    /// many. A key may be listed more than once.
    pub fn take_changed_keys(&mut self) -> Option<Bytes> {
        self.changes.take_keys()
    }

    /// Takes a few keys off such a list, and has the next cut carry their rows whole, or else their deletion. Ends the step.
    pub fn resend_some(&mut self, list: &mut Bytes) -> Result<()> {
        let mut rest = &list[..];
        let keys = std::iter::from_fn(|| (!rest.is_empty()).then(|| take_key(&mut rest))).take(KEYS_AT_ONCE);
        let keys: Vec<&[u8]> = keys.collect::<Option<_>>().ok_or_else(|| Error::transfer("a key is cut short"))?;
        let mut rows = Vec::new();
        self.resolve(&keys, &mut rows)?;
        for row in rows {
            let change = self.changes.get_mut(row);
            (change.mask, change.before) = (Mask::ALL, Before::Cold);
        }
        self.end_step();
        list.advance(list.len() - rest.len());
        Ok(())
    }
}
