//! A writer and a reader for bincode that never return an error.
//!
//! With no error to pass up from each field, a record's whole encoding is inlined, and takes half the time.

use crate::fault::Fault;
use serde::de::{Error, Visitor};
use std::io::{self, Read, Write};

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

/// What is left of a value's bytes. If they run out, the fault [escapes](Fault::escape).
pub(super) struct Rest<'a, 'b, F> {
    pub bytes: &'b mut &'a [u8],
    pub too_short: F,
}

impl<'a, F: Fn() -> Fault> Rest<'a, '_, F> {
    #[inline(always)]
    fn next(&mut self, length: usize) -> &'a [u8] {
        self.bytes.split_off(..length).unwrap_or_else(|| (self.too_short)().escape())
    }
}

impl<F: Fn() -> Fault> Read for Rest<'_, '_, F> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        self.bytes.read(into)
    }

    #[inline(always)]
    fn read_exact(&mut self, into: &mut [u8]) -> io::Result<()> {
        into.copy_from_slice(self.next(into.len()));
        Ok(())
    }
}

impl<'a, F: Fn() -> Fault> bincode::BincodeRead<'a> for Rest<'a, '_, F> {
    fn forward_read_str<V: Visitor<'a>>(&mut self, length: usize, visitor: V) -> bincode::Result<V::Value> {
        visitor.visit_borrowed_str(str::from_utf8(self.next(length)).map_err(bincode::Error::custom)?)
    }

    fn get_byte_buffer(&mut self, length: usize) -> bincode::Result<Vec<u8>> {
        Ok(self.next(length).to_vec())
    }

    fn forward_read_bytes<V: Visitor<'a>>(&mut self, length: usize, visitor: V) -> bincode::Result<V::Value> {
        visitor.visit_borrowed_bytes(self.next(length))
    }
}
