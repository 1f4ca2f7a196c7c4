//! A writer for bincode that never returns an error.
//!
//! With no error to pass up from each field, a record's whole encoding is inlined, and takes half the time.

use std::io::{self, Write};

/// The room that is left of what a value was measured to need.
pub(super) struct Room<'a>(pub &'a mut [u8]);

impl Write for Room<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        let (place, rest) = std::mem::take(&mut self.0).split_at_mut(bytes.len());
        place.copy_from_slice(bytes);
        self.0 = rest;
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
