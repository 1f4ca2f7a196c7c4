//! How a join's records are laid out in pages.

use crate::collections::chain;
use crate::encoding::{put_field, take_field};
use crate::operators::older_rows::MARK;
use crate::step::fault::{Fault, Result};
use crate::step::lineage::Lineage;

pub(super) const LEFT: usize = 0;
pub(super) const RIGHT: usize = 1;
/// In place of a side, it names a bucket's open page.
pub(super) const BOTH: usize = 2;

/// An open page is copied for each record that joins it, and is full at this size.
pub(super) const PAGE_BYTES: usize = 1024;

/// An open page starts with one of these, which says whether its bucket has chains. A page in a chain starts with [`MARK`].
pub(super) const ALONE: u8 = 0;
pub(super) const CHAINED: u8 = 1;

/// A record that a bucket keeps.
pub(super) struct Kept<'a> {
    pub side: usize,
    /// Its time and its lineage, and then the record.
    pub entry: &'a [u8],
}

impl<'a> Kept<'a> {
    #[inline]
    pub fn open(&self) -> Result<((u64, Lineage), &'a [u8])> {
        Ok(postcard::take_from_bytes(self.entry)?)
    }

    #[inline]
    pub fn put(&self, page: &mut Vec<u8>) {
        page.push(self.side as u8);
        put_field(self.entry, page);
    }
}

/// Shows `visit` the records that follow the start of a page.
#[inline]
fn read_page(mut records: &[u8], visit: &mut impl FnMut(Kept<'_>) -> Result<()>) -> Result<()> {
    while let Some(side) = records.split_off_first().map(|side| usize::from(*side)) {
        let entry = take_field(&mut records).filter(|_| side < BOTH);
        visit(Kept { side, entry: entry.ok_or_else(|| Fault::new("its stored records are damaged"))? })?;
    }
    Ok(())
}

#[inline]
pub(super) fn read_open_page(page: &[u8], visit: &mut impl FnMut(Kept<'_>) -> Result<()>) -> Result<()> {
    read_page(page.get(1..).unwrap_or_default(), visit)
}

/// The same for an entry of a side's chain. Up to stored format 21 that was a single record.
pub(super) fn read_chained(side: usize, entry: &[u8], visit: &mut impl FnMut(Kept<'_>) -> Result<()>) -> Result<()> {
    match entry.strip_prefix(MARK) {
        Some(records) => read_page(records, visit),
        None => visit(Kept { side, entry }),
    }
}

#[inline]
pub(super) fn label(side: usize, bucket: u64) -> [u8; 9] {
    let mut label = [side as u8; 9];
    label[1..].copy_from_slice(&bucket.to_be_bytes());
    label
}

pub(super) fn is_open_page(name: &[u8]) -> bool {
    chain::label_of(name).is_some_and(|(label, _)| label.starts_with(&[BOTH as u8]))
}
