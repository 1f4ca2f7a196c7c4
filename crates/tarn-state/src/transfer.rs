//! What every way of moving a state has: a checked reading of its files, and a measure of progress.

use crate::error::Result;
use crate::{Segment, pace};
use bytes::Bytes;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A disk moves this much in about the time that it takes to find a row.
pub(crate) const PIECE_BYTES: u64 = 256 << 10;

/// How far a state has come on its way here, for another thread to read.
#[derive(Debug, Default)]
pub struct Transfer {
    /// What has arrived.
    pub done_bytes: AtomicU64,
    /// What has come from the object store, over all attempts.
    pub downloaded_bytes: AtomicU64,
    /// The size of what was lacking, or 0 until that is known.
    pub total_bytes: AtomicU64,
}

impl Transfer {
    /// Starts counting from nothing.
    pub(crate) fn begin(&self, total_bytes: u64) {
        self.done_bytes.store(0, Relaxed);
        self.total_bytes.store(total_bytes, Relaxed);
    }

    /// Counts more that has arrived.
    pub(crate) fn advance(&self, bytes: usize) {
        self.done_bytes.fetch_add(bytes as u64, Relaxed);
    }
}

/// Reads a file from front to back. It withholds the last piece of a damaged file, so that no copy of that is ever whole.
#[derive(Clone)]
pub(crate) struct FileReader {
    file: Arc<Segment>,
    offset: u64,
    checksum: u32,
}

impl FileReader {
    pub fn new(file: Arc<Segment>) -> FileReader {
        FileReader { file, offset: 0, checksum: 0 }
    }

    pub fn left_bytes(&self) -> u64 {
        self.file.info().size_bytes - self.offset
    }

    /// The next piece, of at most this size. Blocks.
    pub fn read(&mut self, size_bytes: u64) -> Result<Bytes> {
        let end = self.offset + size_bytes.min(self.left_bytes());
        let piece = self.file.read(self.offset..end)?;
        (self.offset, self.checksum) = (end, crc32c::crc32c_append(self.checksum, &piece));
        let is_damaged = self.left_bytes() == 0 && self.checksum != self.file.info().checksum;
        if is_damaged { Err(self.file.damaged("it does not match its checksum").into()) } else { Ok(piece) }
    }

    /// Passes the rest to `sink` in small pieces, each in its chore's turn. Blocks.
    pub fn forward(mut self, mut sink: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        while self.left_bytes() > 0 {
            pace();
            sink(&self.read(PIECE_BYTES)?)?;
        }
        Ok(())
    }
}
