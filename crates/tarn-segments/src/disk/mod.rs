//! Local files, read and written with or without the page cache.

mod batch;
mod kept;
mod output;
mod ring;
mod write_back;

pub(crate) use batch::{Wanted, read_batch};
pub(crate) use kept::Kept;
pub(crate) use output::{Output, TEMPORARY_EXTENSION};
pub use write_back::WriteBack;

use rustix::fs::{Advice, AtFlags, OFlags, StatxFlags};
use std::fs::{File, Metadata, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// Direct I/O that is aligned to this works on any disk.
pub(crate) const PAGE_BYTES: usize = 4096;
/// Whole files move in pieces of this size. Reads of rows would queue behind larger ones.
pub(crate) const PIECE_BYTES: usize = 1 << 20;

pub(crate) static LOCAL_DISK: WriteBack = WriteBack::new();

/// Memory that starts at a page, as direct I/O needs.
#[derive(Default)]
pub(crate) struct Buffer {
    bytes: Vec<u8>,
    start: usize,
}

impl Buffer {
    /// Its first `size_bytes`. If it has to grow, its contents are lost.
    pub fn room(&mut self, size_bytes: usize) -> &mut [u8] {
        if self.bytes.len() - self.start < size_bytes {
            self.bytes = vec![0; size_bytes + size_bytes / 8 + PAGE_BYTES];
            self.start = self.bytes.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
        }
        &mut self.bytes[self.start..][..size_bytes]
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        &self.bytes[self.start..]
    }

    pub fn into_bytes(self) -> bytes::Bytes {
        bytes::Bytes::from(self.bytes).slice(self.start..)
    }
}

/// An open segment.
#[derive(Debug)]
pub(crate) struct LocalFile {
    cached: Handle,
    direct: Option<Handle>,
}

/// One way to a file's bytes.
#[derive(Debug)]
struct Handle {
    file: File,
    /// Reads start and end at multiples of this. It is 1 if they go through the page cache.
    sector_bytes: u64,
}

impl LocalFile {
    /// On a file system that has no direct I/O, everything goes through the page cache.
    pub fn open(path: &Path, options: &OpenOptions, is_direct: bool) -> io::Result<LocalFile> {
        let file = options.open(path)?;
        // This turns off the kernel's reading ahead. If it is refused, reads of rows only cost more.
        let _ = rustix::fs::fadvise(&file, 0, None, Advice::Random);
        let second = is_direct.then(|| options.open(path)).transpose()?;
        let direct = second.filter(|file| rustix::fs::fcntl_setfl(file, OFlags::DIRECT).is_ok()).map(|file| {
            // Linux says this from 6.1 on.
            let status = rustix::fs::statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
            let told = status.map_or(0, |status| status.stx_dio_offset_align.max(status.stx_dio_mem_align));
            Handle { file, sector_bytes: if told == 0 { PAGE_BYTES as u64 } else { told.into() } }
        });
        Ok(LocalFile { cached: Handle { file, sector_bytes: 1 }, direct })
    }

    fn handle(&self, wants_page_cache: bool) -> &Handle {
        self.direct.as_ref().filter(|_| !wants_page_cache).unwrap_or(&self.cached)
    }

    pub fn metadata(&self) -> io::Result<Metadata> {
        self.cached.file.metadata()
    }

    /// Makes the file durable, and then read-only. So a read-only file is whole even after a loss of power.
    pub fn sync(&self) -> io::Result<()> {
        let found = self.metadata()?;
        let mut permissions = found.permissions();
        if !permissions.readonly() {
            LOCAL_DISK.write(&self.cached.file, 0..found.len())?;
            self.cached.file.sync_data()?;
            permissions.set_readonly(true);
            // A file system that refuses this only has the file checked again when it is next found.
            let _ = self.cached.file.set_permissions(permissions);
        }
        Ok(())
    }

    /// Reads a range, and returns where in `buffer` it is.
    pub fn read(&self, range: &Range<u64>, buffer: &mut Buffer) -> io::Result<Range<usize>> {
        let handle = self.handle(false);
        let (offset, size_bytes, wanted) = handle.widen(range);
        handle.file.read_exact_at(buffer.room(size_bytes), offset).map(|()| wanted)
    }
}

impl Handle {
    /// The whole sectors that hold `range`: their offset, their length, and where `range` lies in them.
    fn widen(&self, range: &Range<u64>) -> (u64, usize, Range<usize>) {
        let offset = range.start - range.start % self.sector_bytes;
        let size_bytes = range.end.next_multiple_of(self.sector_bytes) - offset;
        (offset, size_bytes as usize, (range.start - offset) as usize..(range.end - offset) as usize)
    }
}

/// One read of a batch.
struct Request<'a> {
    file: &'a File,
    offset: u64,
    into: &'a mut [u8],
    is_done: bool,
}
