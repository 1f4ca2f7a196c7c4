//! What one slice of a segment keeps in memory: the file's indexes, and those pages of its patches that lie in the slice.
//!
//! A fold narrows every run's slices a little. With pages, that frees memory at once, and not only when a whole file has been
//! folded. Views share the pages.

use super::tail::Tail;
use crate::hashes::Hashes;
use std::ops::{Deref, Range};
use std::sync::{Arc, Weak};

/// About 16 KB.
const PAGE_BLOCKS: usize = 64;

/// A `Vec`, since a weak reference would keep the memory of a bare slice.
type Page = Arc<Vec<u8>>;

#[derive(Clone)]
pub(crate) struct Resident {
    tail: Arc<Tail>,
    first_page: usize,
    pages: Arc<[Page]>,
}

/// All that any slice of one segment has in memory.
#[derive(Default)]
pub(super) struct Residents {
    tail: Weak<Tail>,
    pages: Vec<Weak<Vec<u8>>>,
}

fn pages_in(tail: &Tail, hashes: Hashes) -> Range<usize> {
    let blocks = tail.patch_index.blocks_in(hashes);
    blocks.start / PAGE_BLOCKS..blocks.end.div_ceil(PAGE_BLOCKS)
}

#[inline]
fn bytes_of(tail: &Tail, pages: Range<usize>) -> Range<usize> {
    let index = &tail.patch_index;
    index.bytes_of(pages.start * PAGE_BLOCKS..index.block_count().min(pages.end * PAGE_BLOCKS))
}

impl Residents {
    /// `None` if any of it must be read from the file.
    pub fn find(&self, hashes: Hashes) -> Option<Resident> {
        let tail = self.tail.upgrade()?;
        let numbers = pages_in(&tail, hashes);
        let pages = self.pages[numbers.clone()].iter().map(Weak::upgrade).collect::<Option<_>>()?;
        Some(Resident { tail, first_page: numbers.start, pages })
    }

    /// Takes whatever it lacks from a tail that has just been read.
    pub fn add(&mut self, hashes: Hashes, tail: Tail, patches: &[u8]) -> Resident {
        let tail = share(&mut self.tail, || tail);
        self.pages.resize(pages_in(&tail, Hashes::ALL).end, Weak::new());
        let numbers = pages_in(&tail, hashes);
        let page = |at: usize| share(&mut self.pages[at], || patches[bytes_of(&tail, at..at + 1)].to_vec());
        Resident { first_page: numbers.start, pages: numbers.map(page).collect(), tail }
    }
}

fn share<T>(known: &mut Weak<T>, make: impl FnOnce() -> T) -> Arc<T> {
    let shared = known.upgrade().unwrap_or_else(|| Arc::new(make()));
    *known = Arc::downgrade(&shared);
    shared
}

impl Resident {
    /// `hashes` must lie within those that it was made for.
    pub fn narrowed(&self, hashes: Hashes) -> Resident {
        let Range { start, end } = pages_in(self, hashes);
        let pages = &self.pages[start - self.first_page..end - self.first_page];
        let pages = if pages.len() == self.pages.len() { self.pages.clone() } else { pages.into() };
        Resident { tail: self.tail.clone(), first_page: start, pages }
    }

    /// The block of patches that may have this hash, which must be one of the slice's.
    #[inline]
    pub fn patches_of(&self, hash: u64) -> Option<&[u8]> {
        let index = &self.patch_index;
        let block = index.may_have(hash).then(|| index.blocks_through(hash).checked_sub(1))??;
        let (page, bytes) = (block / PAGE_BLOCKS, index.bytes_of(block..block + 1));
        let page_start = bytes_of(self, page..page).start;
        Some(&self.pages[page - self.first_page][bytes.start - page_start..bytes.end - page_start])
    }

    /// Whole patches, in order. The first page and the last may reach beyond the slice.
    #[inline]
    pub fn pages(&self) -> &[Page] {
        &self.pages
    }

    /// Where its pages lie among the file's patches.
    pub fn page_span(&self) -> Range<usize> {
        bytes_of(self, self.first_page..self.first_page + self.pages.len())
    }
}

impl Deref for Resident {
    type Target = Tail;

    #[inline]
    fn deref(&self) -> &Tail {
        &self.tail
    }
}
