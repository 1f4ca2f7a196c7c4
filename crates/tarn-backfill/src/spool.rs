//! A temporary file of blocks. It has no name, so it goes with the process however that ends.

use anyhow::{Context, Result};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const ADVICE: &str = "cannot write a temporary file; set TMPDIR to a folder with room for the input and the output";

pub(crate) struct Spool {
    file: File,
    size_bytes: AtomicU64,
}

#[derive(Clone, Copy)]
pub(crate) struct Block {
    start: u64,
    size_bytes: usize,
}

impl Spool {
    pub fn new() -> Result<Spool> {
        Ok(Spool { file: tempfile::tempfile().context(ADVICE)?, size_bytes: AtomicU64::new(0) })
    }

    pub fn write(&self, bytes: &[u8]) -> Result<Block> {
        let start = self.size_bytes.fetch_add(bytes.len() as u64, Relaxed);
        self.file.write_all_at(bytes, start).context(ADVICE)?;
        Ok(Block { start, size_bytes: bytes.len() })
    }

    pub fn read(&self, block: Block) -> Result<Vec<u8>> {
        let mut bytes = vec![0; block.size_bytes];
        self.file.read_exact_at(&mut bytes, block.start).context("cannot read a temporary file")?;
        Ok(bytes)
    }
}
