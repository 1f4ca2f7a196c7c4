//! Cutting records that come in order of hash into files.

use crate::error::Result;
use crate::folder::Folder;
use crate::hashes::Hashes;
use crate::policy::{FILE_BYTES_MAX, Files};
use crate::segment::Writer;
use crate::view::{Run, Slice};
use std::sync::Arc;

pub(crate) struct RunWriter {
    folder: Folder,
    /// The runs that the new files will lie on.
    pub older: Vec<Arc<Run>>,
    /// The hashes that no finished file covers.
    rest: Hashes,
    files: Files,
    writer: Option<Writer>,
    last_hash: u64,
    pub finished: Vec<Slice>,
}

impl RunWriter {
    pub fn new(folder: &Folder, older: &[Arc<Run>], hashes: Hashes, files: Files) -> RunWriter {
        let (folder, older) = (folder.clone(), older.to_vec());
        RunWriter { folder, older, rest: hashes, files, writer: None, last_hash: 0, finished: Vec::new() }
    }

    /// Adds one encoded record.
    #[inline]
    pub fn push(&mut self, hash: u64, is_patch: bool, record: &[u8]) -> Result<()> {
        assert!(self.rest.contains(hash), "a run's records are in its range");
        // The last of the planned files takes the rest, unless the estimate was far out.
        let is_last = self.finished.len() as u64 + 1 >= self.files.count;
        let limit_bytes = if is_last {
            (4 * self.files.each_bytes).clamp(1 << 20, 2 * FILE_BYTES_MAX)
        } else {
            self.files.each_bytes
        };
        if hash != self.last_hash && self.writer.as_ref().is_some_and(|writer| writer.size_bytes() >= limit_bytes) {
            self.finish_through(hash - 1)?;
            self.rest.first = hash;
        }
        self.last_hash = hash;
        let writer = match &mut self.writer {
            Some(writer) => writer,
            none => none.insert(Writer::create(&self.folder, self.files.is_direct, self.files.each_bytes)?),
        };
        writer.push(hash, is_patch, record)
    }

    pub fn finish(&mut self) -> Result<()> {
        self.finish_through(self.rest.last)
    }

    fn finish_through(&mut self, last: u64) -> Result<()> {
        if let Some(writer) = self.writer.take() {
            let hashes = Hashes { last, ..self.rest };
            self.finished.push(writer.finish(hashes, &self.older)?);
        }
        Ok(())
    }
}
