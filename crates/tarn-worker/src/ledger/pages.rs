//! A task's ledger entries during a rollback. The first pages stay in memory, and the rest go to a file.
//!
//! The file has no name and is not synced, since it is of no use once its role has ended.

use anyhow::{Context, Result};
use bytes::Bytes;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use tarn_protocol::{first_offset_in, wire};

const PAGE_BYTES: usize = 256 << 10;

pub(crate) struct LedgerPages {
    path: PathBuf,
    /// How much more may stay in memory.
    room_bytes: usize,
    /// Each with the offset of its first step.
    pages: Vec<(u64, Page)>,
    file: Option<File>,
    file_bytes: u64,
    /// The entries of the page that is being filled.
    open: Vec<Bytes>,
    open_bytes: usize,
}

enum Page {
    InMemory(Bytes),
    InFile { offset: u64, length: usize },
}

impl LedgerPages {
    pub fn new(path: PathBuf, room_bytes: usize) -> LedgerPages {
        LedgerPages { path, room_bytes, pages: Vec::new(), file: None, file_bytes: 0, open: Vec::new(), open_bytes: 0 }
    }

    pub fn push(&mut self, entry: Bytes) -> io::Result<()> {
        self.open_bytes += entry.len();
        self.open.push(entry);
        if self.open_bytes >= PAGE_BYTES { self.close_page() } else { Ok(()) }
    }

    /// Call it after the last entry.
    pub fn close_page(&mut self) -> io::Result<()> {
        let Some(first) = self.open.iter().map(|entry| first_offset_in(entry)).min() else { return Ok(()) };
        let bytes = wire::encode(&std::mem::take(&mut self.open));
        self.open_bytes = 0;
        let page = match self.room_bytes.checked_sub(bytes.len()) {
            Some(room_bytes) => {
                self.room_bytes = room_bytes;
                Page::InMemory(bytes)
            }
            None => self.write(&bytes)?,
        };
        self.pages.push((first, page));
        Ok(())
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<Page> {
        let file = match &self.file {
            Some(file) => file,
            None => {
                let file = File::create_new(&self.path)?;
                std::fs::remove_file(&self.path)?;
                self.file.insert(file)
            }
        };
        let offset = self.file_bytes;
        file.write_all_at(bytes, offset)?;
        self.file_bytes += bytes.len() as u64;
        Ok(Page::InFile { offset, length: bytes.len() })
    }

    /// The offset of each page's first step.
    pub fn firsts(&self) -> Vec<u64> {
        self.pages.iter().map(|(first, _)| *first).collect()
    }

    /// It may block.
    pub fn read(&self, page: usize) -> Result<Vec<Bytes>> {
        let place = || self.path.display().to_string();
        match self.pages[page].1 {
            Page::InMemory(ref bytes) => Ok(wire::decode(bytes)?),
            Page::InFile { offset, length } => {
                let (file, mut bytes) = (self.file.as_ref().expect("it has been written"), vec![0; length]);
                file.read_exact_at(&mut bytes, offset).with_context(place)?;
                wire::decode(&bytes).with_context(place)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tarn_protocol::message::{Step, Steps};

    fn entry(first: u64) -> Bytes {
        let step = Step { decisions: vec![first as u8; PAGE_BYTES / 2].into(), ..Step::default() };
        wire::encode(&Steps { first, steps: vec![step.into()] })
    }

    fn pages(firsts: &[u64]) -> LedgerPages {
        let dir = tempfile::tempdir().unwrap();
        let mut pages = LedgerPages::new(dir.path().join("ledger"), PAGE_BYTES * 5 / 4);
        firsts.iter().for_each(|first| pages.push(entry(*first)).unwrap());
        pages.close_page().unwrap();
        assert_eq!(dir.path().read_dir().unwrap().count(), 0);
        pages
    }

    #[test]
    fn pages_beyond_the_room_in_memory_come_back_from_a_file() {
        let firsts = [7, 8, 10, 9, 11, 3, 12];
        let pages = pages(&firsts);
        assert_eq!(pages.firsts(), [7, 9, 3, 12]);
        assert_eq!(pages.pages.iter().filter(|(_, page)| matches!(page, Page::InMemory(_))).count(), 1);
        assert!((0..4).flat_map(|page| pages.read(page).unwrap()).eq(firsts.map(entry)));
    }

    #[test]
    fn a_damaged_page_is_an_error() {
        let pages = pages(&[0, 1, 2, 3]);
        pages.file.as_ref().unwrap().write_all_at(b"x", 1000).unwrap();
        assert!(pages.read(1).is_err());
    }
}
