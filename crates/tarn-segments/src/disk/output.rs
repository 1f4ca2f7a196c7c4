//! A file that is being written. It has a temporary name until it is whole.

use super::{Buffer, LocalFile, PAGE_BYTES, PIECE_BYTES};
use crate::error::{At, Result};
use crc_fast::{CrcAlgorithm, Digest};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

pub(crate) const TEMPORARY_EXTENSION: &str = "partial";
/// Small enough to stay in the processor's cache on its way to the page cache.
const CACHED_PIECE_BYTES: usize = 256 << 10;

pub(crate) struct Output {
    local: LocalFile,
    path: TemporaryPath,
    buffer: Buffer,
    piece_bytes: usize,
    buffered_bytes: usize,
    size_bytes: u64,
    digest: Digest,
}

/// Removes its file when it is dropped, unless the file has been renamed.
struct TemporaryPath(PathBuf);

impl Drop for TemporaryPath {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.0);
    }
}

impl Output {
    pub fn create(path: PathBuf, is_direct: bool, expected_bytes: u64) -> Result<Output> {
        let piece_bytes_max = if is_direct { PIECE_BYTES } else { CACHED_PIECE_BYTES };
        Ok(Output {
            local: LocalFile::open(&path, File::options().read(true).write(true).create(true), is_direct).at(&path)?,
            path: TemporaryPath(path),
            buffer: Buffer::default(),
            piece_bytes: (expected_bytes as usize + 8 * PAGE_BYTES).next_multiple_of(PAGE_BYTES).min(piece_bytes_max),
            buffered_bytes: 0,
            size_bytes: 0,
            digest: Digest::new(CrcAlgorithm::Crc32Iscsi),
        })
    }

    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub fn write(&mut self, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            let room = &mut self.buffer.room(self.piece_bytes)[self.buffered_bytes..];
            let (next, rest) = bytes.split_at(bytes.len().min(room.len()));
            room[..next.len()].copy_from_slice(next);
            self.buffered_bytes += next.len();
            self.size_bytes += next.len() as u64;
            bytes = rest;
            if self.buffered_bytes == self.piece_bytes {
                self.flush()?;
            }
        }
        Ok(())
    }

    fn flush(&mut self) -> Result<()> {
        let piece = &self.buffer.bytes()[..std::mem::take(&mut self.buffered_bytes)];
        self.digest.update(piece);
        (&self.local.handle(false).file).write_all(piece).at(&self.path.0)
    }

    /// Writes what is left, and returns the CRC-32C of the whole file.
    pub fn end(&mut self) -> Result<u32> {
        self.flush()?;
        Ok(self.digest.finalize() as u32)
    }

    /// Gives a file that has [ended](Output::end) its name.
    pub fn rename(self, to: &Path) -> Result<()> {
        assert_eq!(self.buffered_bytes, 0);
        fs::rename(&self.path.0, to).at(to)
    }
}
