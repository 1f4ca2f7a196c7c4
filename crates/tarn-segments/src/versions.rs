//! Reducing several records of one key to one.

use crate::error::{Error, Result};
use crate::folder::Sieve;
use crate::record::Record;

/// What one key's records come to, given oldest first.
#[derive(Default)]
pub(crate) struct Versions {
    /// If the records so far are all patches: the length of the body after them.
    patched_bytes: Option<usize>,
    is_started: bool,
    data: Vec<u8>,
    spare: Vec<u8>,
}

impl Versions {
    fn record<'a>(&'a self, key: &'a [u8]) -> Record<'a> {
        let body_bytes = self.patched_bytes.unwrap_or(self.data.len());
        Record { key, body_bytes, is_patch: self.patched_bytes.is_some(), data: &self.data }
    }

    pub fn add(&mut self, newer: &Record<'_>) -> Result<()> {
        let fits = if !std::mem::replace(&mut self.is_started, true) || !newer.is_patch {
            newer.data.clone_into(&mut self.data);
            self.patched_bytes = newer.is_patch.then_some(newer.body_bytes);
            true
        } else if let Some(body_bytes) = self.patched_bytes {
            std::mem::swap(&mut self.data, &mut self.spare);
            self.patched_bytes = Some(newer.body_bytes);
            newer.join(&Record { body_bytes, data: &self.spare, ..*newer }, &mut self.data)
        } else {
            newer.apply(&mut self.data)
        };
        if fits { Ok(()) } else { Err(Error::misfit(newer.key)) }
    }

    /// Passes the row so far, if there is one, through a sieve.
    pub fn sift(&mut self, key: &[u8], sieve: &Sieve) {
        if self.is_started && self.patched_bytes.is_none() && !self.data.is_empty() {
            sieve(key, &mut self.data);
        }
    }

    /// Makes `out` the one record, and gets ready for another key. True if the record is a patch.
    pub fn finish(&mut self, key: &[u8], out: &mut Vec<u8>) -> bool {
        assert!(std::mem::take(&mut self.is_started), "a key has a record");
        out.clear();
        self.record(key).write(out);
        self.patched_bytes.is_some()
    }
}
