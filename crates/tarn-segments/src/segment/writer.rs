//! Writing a segment from records that come in order of hash.

use super::block::{self, TRAILER_BYTES};
use super::tail::{IndexBuilder, PATCH_BLOCK_BYTES, ROW_BLOCK_BYTES};
use crate::disk::{Output, PAGE_BYTES};
use crate::error::{Error, Result};
use crate::folder::Folder;
use crate::hashes::Hashes;
use crate::list::{FileInfo, Name, Sizes};
use crate::record::Record;
use crate::view::{Run, Slice};
use std::sync::Arc;

/// A read asks the filter of every run, so each may be wrong only about once in 800 times.
const RUN_FILTER_BITS: usize = 16;
/// Only reads of absent keys gain from an image's filter, which is wrong about once in 80 times.
const IMAGE_FILTER_BITS: usize = 10;
/// This many of a segment's keys are looked up, to estimate what it hides.
const SAMPLES: usize = 512;

pub(crate) struct Writer {
    folder: Folder,
    name: Name,
    is_direct: bool,
    output: Output,
    block: Vec<u8>,
    spare: Vec<u8>,
    deletion_bytes: usize,
    row_index: IndexBuilder,
    patches: Vec<u8>,
    patch_index: IndexBuilder,
}

impl Writer {
    pub fn create(folder: &Folder, is_direct: bool, expected_bytes: u64) -> Result<Writer> {
        Ok(Writer {
            folder: folder.clone(),
            name: Name::random(),
            is_direct,
            output: folder.create(is_direct, expected_bytes)?,
            block: Vec::new(),
            spare: Vec::new(),
            deletion_bytes: 0,
            row_index: IndexBuilder::default(),
            patches: Vec::new(),
            patch_index: IndexBuilder::default(),
        })
    }

    /// Adds one encoded record.
    #[inline]
    pub fn push(&mut self, hash: u64, is_patch: bool, record: &[u8]) -> Result<()> {
        if is_patch {
            let (start, end) = (self.patches.len(), self.patches.len() + record.len());
            if self.patch_index.needs_block(hash, start / PATCH_BLOCK_BYTES != end / PATCH_BLOCK_BYTES) {
                self.patch_index.start_block(hash, start as u64);
            }
            self.patch_index.add(hash);
            self.patches.extend_from_slice(record);
        } else {
            if self.row_index.needs_block(hash, self.block.len() + record.len() + TRAILER_BYTES > ROW_BLOCK_BYTES) {
                self.end_block()?;
                self.row_index.start_block(hash, self.output.size_bytes());
            }
            if Record::take(&mut { record }).is_some_and(|record| record.is_deletion()) {
                self.deletion_bytes += record.len();
            }
            self.row_index.add(hash);
            self.block.extend_from_slice(record);
        }
        Ok(())
    }

    /// The length of its records so far.
    #[inline]
    pub fn size_bytes(&self) -> u64 {
        self.output.size_bytes() + (self.block.len() + self.patches.len()) as u64
    }

    fn end_block(&mut self) -> Result<()> {
        if !self.block.is_empty() {
            block::seal(self.name, self.output.size_bytes(), &mut self.block, &mut self.spare);
            self.output.write(&self.block)?;
            self.block.clear();
        }
        Ok(())
    }

    /// `older` is the runs that the segment will lie on, so none for an image.
    pub fn finish(mut self, hashes: Hashes, older: &[Arc<Run>]) -> Result<Slice> {
        self.end_block()?;
        let Writer { folder, name, is_direct, mut output, row_index, patches, patch_index, .. } = self;
        let (row_bytes, patch_bytes, mut tail) = (output.size_bytes(), patches.len() as u64, patches);
        patch_index.encode(patch_bytes, RUN_FILTER_BITS, &mut tail);
        row_index.encode(row_bytes, if older.is_empty() { IMAGE_FILTER_BITS } else { RUN_FILTER_BITS }, &mut tail);
        let size_bytes =
            (row_bytes + tail.len() as u64).next_multiple_of(if is_direct { PAGE_BYTES as u64 } else { 1 });
        if size_bytes > FileInfo::BYTES_MAX {
            return Err(Error::Invalid(format!(
                "a few rows take {size_bytes} bytes, and a segment holds 4 GiB at most"
            )));
        }
        tail.resize((size_bytes - row_bytes) as usize, 0);
        output.write(&tail)?;
        let (checksum, tail_checksum) = (output.end()?, crc_fast::crc32_iscsi(&tail));
        let sizes = Sizes { row_bytes, patch_bytes, ..hidden_by(&row_index.hashes, self.deletion_bytes, older) };
        let segment = folder.segment(&FileInfo {
            name,
            size_bytes,
            checksum,
            tail_checksum,
            is_direct,
            row_bytes,
            patch_bytes,
        })?;
        segment.attach(output)?;
        Ok(Slice::new(segment, hashes, sizes))
    }
}

/// Estimates from the filters how much of `older` the rows with these hashes replace. Runs that are not loaded are
/// passed over.
fn hidden_by(hashes: &[u64], deletion_bytes: usize, older: &[Arc<Run>]) -> Sizes {
    let samples = hashes.iter().step_by(hashes.len().div_ceil(SAMPLES).max(1));
    let (weight, mut in_runs, mut in_images) = (hashes.len() as f64 / samples.len() as f64, 0, 0);
    for &hash in samples {
        let row_bytes = |run: &Run| run.slice_of(hash)?.loaded()?.row_index.row_bytes(hash);
        match older.iter().enumerate().rev().find_map(|(place, run)| Some((place, row_bytes(run)?))) {
            Some((0, size_bytes)) => in_images += size_bytes,
            Some((_, size_bytes)) => in_runs += size_bytes,
            None => {}
        }
    }
    // A deletion goes when the row that it hides goes, so it counts with that row.
    let weight = weight + deletion_bytes as f64 / (in_runs + in_images).max(1) as f64;
    let of_all = |size_bytes: usize| ((size_bytes as f64 * weight) as u64).min(Sizes::BYTES_MAX);
    Sizes { hidden_run_bytes: of_all(in_runs), hidden_image_bytes: of_all(in_images), ..Sizes::default() }
}
