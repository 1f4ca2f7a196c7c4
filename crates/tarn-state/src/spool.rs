//! A queue of chunks that overflows to disk.
//!
//! The oldest chunks are in memory and the rest in segment files, each chunk as `length:u32 checksum:u32 bytes`.
//! Nothing is synced: a spool does not outlive its process.

use crate::error::{At, Error, Result};
use crate::folder::{self, Folder};
use bytes::Bytes;
use std::collections::VecDeque;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::thread;

const SEGMENT_BYTES: u64 = 16 << 20;
const HEADER_BYTES: u64 = 8;

/// The chunks that a standby cannot apply yet, first in, first out. Dropping it removes its folder.
#[derive(Debug)]
pub struct Spool {
    memory: VecDeque<Bytes>,
    memory_bytes: usize,
    memory_bytes_max: usize,
    segments: VecDeque<Segment>,
    segments_made: u64,
    size_bytes: u64,
    folder: Folder,
}

#[derive(Debug)]
struct Segment {
    path: PathBuf,
    /// Only the first and the last segment are kept open.
    file: Option<File>,
    read_bytes: u64,
    written_bytes: u64,
}

impl Spool {
    /// An empty spool that touches `dir` only once it holds more than `memory_bytes`.
    pub fn new(dir: PathBuf, memory_bytes: usize) -> Spool {
        Spool {
            memory: VecDeque::new(),
            memory_bytes: 0,
            memory_bytes_max: memory_bytes,
            segments: VecDeque::new(),
            segments_made: 0,
            size_bytes: 0,
            folder: Folder::own(dir),
        }
    }

    /// Adds a chunk at the back.
    pub fn push(&mut self, chunk: Bytes) -> Result<()> {
        let size_bytes = chunk.len();
        if self.segments.is_empty() && self.memory_bytes + size_bytes <= self.memory_bytes_max {
            self.memory_bytes += size_bytes;
            self.memory.push_back(chunk);
        } else {
            self.open_segment()?.append(&chunk)?;
        }
        self.size_bytes += size_bytes as u64;
        Ok(())
    }

    /// Takes the oldest chunk.
    pub fn pop(&mut self) -> Result<Option<Bytes>> {
        let chunk = if let Some(chunk) = self.memory.pop_front() {
            self.memory_bytes -= chunk.len();
            chunk
        } else if let Some(segment) = self.segments.front_mut() {
            let chunk = segment.read()?;
            if segment.read_bytes == segment.written_bytes {
                fs::remove_file(&segment.path).at(&segment.path)?;
                // Its blocks are freed as it is closed, and that waits for the disk.
                let spent = self.segments.pop_front();
                let remover = thread::Builder::new().name("state-remove".to_owned());
                let _ = tarn_threads::at_ordinary_priority(|| remover.spawn(move || drop(spent)));
            }
            chunk
        } else {
            return Ok(None);
        };
        self.size_bytes -= chunk.len() as u64;
        Ok(Some(chunk))
    }

    /// Whether it holds no chunk.
    pub fn is_empty(&self) -> bool {
        self.memory.is_empty() && self.segments.is_empty()
    }

    /// The length of all its chunks, in memory and on disk.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// The length of those that are on disk.
    pub fn stored_bytes(&self) -> u64 {
        self.size_bytes - self.memory_bytes as u64
    }

    fn open_segment(&mut self) -> Result<&mut Segment> {
        if self.segments.back().is_none_or(|last| last.written_bytes >= SEGMENT_BYTES) {
            if self.segments_made == 0 {
                folder::create_empty(self.folder.path())?;
            }
            if let Some(full) = self.segments.back_mut() {
                full.file = None;
            }
            self.segments_made += 1;
            let path = self.folder.path().join(format!("{:08}.spool", self.segments_made));
            let file = File::create_new(&path).at(&path)?;
            self.segments.push_back(Segment { path, file: Some(file), read_bytes: 0, written_bytes: 0 });
        }
        Ok(self.segments.back_mut().expect("one was just made"))
    }
}

impl Segment {
    fn append(&mut self, chunk: &[u8]) -> Result<()> {
        let file = self.file.as_ref().expect("the last segment is open");
        let length = u32::try_from(chunk.len()).at(&self.path)?;
        let header = [length.to_le_bytes(), checksum(self.written_bytes, chunk).to_le_bytes()];
        file.write_all_at(header.as_flattened(), self.written_bytes).at(&self.path)?;
        file.write_all_at(chunk, self.written_bytes + HEADER_BYTES).at(&self.path)?;
        self.written_bytes += HEADER_BYTES + u64::from(length);
        Ok(())
    }

    fn read(&mut self) -> Result<Bytes> {
        let file = match &mut self.file {
            Some(file) => file,
            closed => closed.insert(File::open(&self.path).at(&self.path)?),
        };
        let mut header = [[0; 4]; 2];
        file.read_exact_at(header.as_flattened_mut(), self.read_bytes).at(&self.path)?;
        let [length, expected] = header.map(u32::from_le_bytes);
        let end = self.read_bytes + HEADER_BYTES + u64::from(length);
        if end > self.written_bytes {
            return Err(Error::corrupt(&self.path));
        }
        let mut chunk = vec![0; length as usize];
        file.read_exact_at(&mut chunk, self.read_bytes + HEADER_BYTES).at(&self.path)?;
        if checksum(self.read_bytes, &chunk) != expected {
            return Err(Error::corrupt(&self.path));
        }
        self.read_bytes = end;
        Ok(chunk.into())
    }
}

/// Covers the chunk's place too, so that neither zeros nor a misplaced write pass for a chunk.
fn checksum(offset: u64, chunk: &[u8]) -> u32 {
    crc32c::crc32c_append(crc32c::crc32c(&offset.to_le_bytes()), chunk)
}

#[cfg(test)]
mod fuzz {
    use super::*;
    use tarn_fuzz::Fuzz;

    #[test]
    fn segments() {
        let file = Some(tempfile::tempfile().unwrap());
        let mut segment = Segment { path: PathBuf::new(), file, read_bytes: 0, written_bytes: 0 };
        Fuzz::new("spools").examples([b"\x05\0\0\0....chunk"]).run(|input| {
            let mut bytes = input.to_vec();
            if let Some((header, rest)) = bytes.split_first_chunk_mut::<8>()
                && let Some(chunk) = rest.get(..u32::from_le_bytes(header.as_chunks().0[0]) as usize)
            {
                header[4..].copy_from_slice(&checksum(0, chunk).to_le_bytes());
            }
            segment.file.as_ref().unwrap().write_all_at(&bytes, 0).unwrap();
            (segment.read_bytes, segment.written_bytes) = (0, bytes.len() as u64);
            segment.read().is_ok()
        });
    }
}
