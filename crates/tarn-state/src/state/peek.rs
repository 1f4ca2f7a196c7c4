//! Looking at a row without changing anything, not even what the cache holds.

use super::State;
use crate::error::Result;
use crate::slots;
use crate::store::Reading;
use std::sync::Arc;

/// A row that was in memory, or is on its way from the disk. It does not borrow its [`State`].
pub struct Peek(Body);

enum Body {
    Cached(Vec<u8>),
    Stored(Arc<Reading>),
}

impl State {
    /// Starts reading a row as it is now, and never waits for the disk.
    pub fn peek(&self, key: &[u8]) -> Peek {
        Peek(match self.cache.find(self.cache.prepare(key), key) {
            Some(address) => Body::Cached(self.cache.arena.row(address).body().to_vec()),
            None if self.holds_all() => Body::Cached(Vec::new()),
            None => {
                let reading = self.reading(&[key]);
                self.store.read_ahead(&reading);
                Body::Stored(reading)
            }
        })
    }
}

impl Peek {
    /// The value in one of the row's slots. Blocks until the row has been read.
    pub fn value(&self, slot: u8) -> Result<Option<&[u8]>> {
        let body = match &self.0 {
            Body::Cached(body) => body,
            Body::Stored(reading) => reading.body(0)?.unwrap_or_default(),
        };
        Ok(slots::find(body, slot).map(|span| &body[span.value]))
    }
}
