//! Reading every row of a view.

mod cursor;
mod merged;

pub(crate) use merged::Merged;

use crate::error::{Error, Result};
use crate::hashes::Hashes;
use crate::view::View;

/// The rows of a [`View`], once each, in an order that depends only on their keys. After an error it only repeats that.
pub struct Scan(Merged);

impl View {
    /// Starts a scan, which holds the files that it has yet to read.
    pub fn scan(&self) -> Scan {
        Scan(Merged::new(&self.runs, Hashes::ALL))
    }

    /// The same rows as `count` scans of about equal size, for as many threads.
    pub fn scans(&self, count: usize) -> Vec<Scan> {
        Hashes::ALL.split(count as u64).map(|hashes| Scan(Merged::new(&self.runs, hashes))).collect()
    }
}

impl Scan {
    #[inline]
    fn advance(&mut self) -> Result<bool> {
        while self.0.advance()? {
            if self.0.is_patch() {
                return Err(Error::misfit(self.0.record().key));
            } else if !self.0.is_deletion() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The next key and its body, or `None` after the last. Blocks.
    pub fn next_row(&mut self) -> Result<Option<(&[u8], &[u8])>> {
        Ok(self.advance()?.then(|| self.0.record()).map(|record| (record.key, record.data)))
    }

    /// The next rows as whole [records](crate::record), until they take `size_bytes`. Empty after the last. Blocks.
    pub fn page(&mut self, size_bytes: usize) -> Result<Vec<u8>> {
        let mut records = Vec::new();
        while records.len() < size_bytes.max(1) && self.advance()? {
            records.extend_from_slice(self.0.bytes());
        }
        Ok(records)
    }
}
