//! The buffers between the operators of one task.
//!
//! In a step each operator runs once, in the order of the graph, over the whole batch that those before it left. That
//! would lose the order of records which take different branches, so each record carries its [`Rank`].

use crate::encoding::{Data, fingerprint};
use crate::lineage::Lineage;
use crate::rank;
pub(crate) use crate::rank::Rank;
use crate::step::KeyId;
use std::any::Any;
use std::cell::{Cell, RefCell, RefMut};
use std::rc::Rc;
use std::vec::Drain;
use tarn_protocol::Watermark;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// What travels beside a record.
#[derive(Clone, Copy)]
pub(crate) struct Tag {
    pub rank: Rank,
    /// In a stream that has no key, an empty one.
    pub key: KeyId,
    pub lineage: Lineage,
}

impl Tag {
    /// For the record at `index` among those that this tag's gives rise to.
    #[inline]
    pub fn child(self, index: u64) -> Tag {
        Tag { lineage: self.lineage.child(index), ..self }
    }
}

pub(crate) struct Pipe<T> {
    batch: RefCell<Vec<(Tag, T)>>,
    readers: Cell<usize>,
    watermark: Cell<Watermark>,
    /// The batches of a step's earlier rounds.
    gathered: RefCell<Vec<(Tag, T)>>,
}

/// A pipe of any type.
pub(crate) trait AnyPipe: Any {
    /// A hash of the batch's length and of its first `sample_count` records, or 0 if it is empty.
    fn witness(&self, sample_count: usize) -> u64;

    /// The watermark that comes after the batch.
    fn watermark(&self) -> &Cell<Watermark>;

    /// Shows `visit` each record of the batch, with its key.
    fn for_each(&self, visit: &mut dyn FnMut(KeyId, &dyn Any));

    /// Puts the batch aside after a round, for the readers that take all rounds together.
    fn gather(&self, rank_offset: u64);

    /// Makes all that has been put aside the batch.
    fn end_rounds(&self);
}

impl<T: Data> AnyPipe for Pipe<T> {
    fn witness(&self, sample_count: usize) -> u64 {
        let batch = self.batch.borrow();
        batch.iter().take(sample_count).fold(batch.len() as u64, |hash, (_, record)| {
            xxh3_64_with_seed(&fingerprint::of_value(record).to_le_bytes(), hash)
        })
    }

    fn watermark(&self) -> &Cell<Watermark> {
        &self.watermark
    }

    fn for_each(&self, visit: &mut dyn FnMut(KeyId, &dyn Any)) {
        self.batch.borrow().iter().for_each(|(tag, record)| visit(tag.key, record));
    }

    fn gather(&self, rank_offset: u64) {
        let raise = |(tag, record): (Tag, T)| (Tag { rank: tag.rank.raised(rank_offset), ..tag }, record);
        self.gathered.borrow_mut().extend(self.batch.borrow_mut().drain(..).map(raise));
    }

    fn end_rounds(&self) {
        self.batch.borrow_mut().append(&mut self.gathered.borrow_mut());
    }
}

impl<T> Pipe<T> {
    pub fn new() -> Rc<Pipe<T>> {
        let (batch, readers, watermark, gathered) = Default::default();
        Rc::new(Pipe { batch, readers, watermark, gathered })
    }

    /// Starts this step's batch.
    pub fn write(&self) -> Writer<'_, T> {
        let mut batch = self.batch.borrow_mut();
        batch.clear();
        Writer { batch, free_from: 0, is_crowded: false }
    }

    /// Adds a reader. Readers must run in the order in which they were added.
    pub fn reader(self: Rc<Self>) -> Reader<T> {
        self.readers.update(|readers| readers + 1);
        Reader { number: self.readers.get(), pipe: self, batch: Vec::new() }
    }
}

pub(crate) struct Writer<'a, T> {
    pub batch: RefMut<'a, Vec<(Tag, T)>>,
    /// Where the last record's rank ends.
    free_from: u64,
    /// Whether any two ranks overlap.
    is_crowded: bool,
}

impl<T> Drop for Writer<'_, T> {
    fn drop(&mut self) {
        if self.is_crowded {
            rank::separate(&mut self.batch, |(tag, _)| &mut tag.rank);
        }
    }
}

impl<T> Writer<'_, T> {
    #[inline]
    pub fn push(&mut self, mut tag: Tag, record: T) {
        if tag.rank.start() < self.free_from {
            self.is_crowded = true;
            let later = self.batch.last().map(|(last, _)| last.rank).filter(|last| last.start() > tag.rank.start());
            tag.rank = later.unwrap_or(tag.rank);
        }
        self.free_from = tag.rank.end();
        self.batch.push((tag, record));
    }

    /// Pushes all that one record gave rise to.
    #[inline]
    pub fn extend(&mut self, tag: Tag, records: impl IntoIterator<Item = T>) {
        for (index, record) in (0..).zip(records) {
            self.push(tag.child(index), record);
        }
    }
}

pub(crate) struct Reader<T> {
    pipe: Rc<Pipe<T>>,
    number: usize,
    batch: Vec<(Tag, T)>,
}

impl<T: Clone> Reader<T> {
    /// This step's batch. The pipe's last reader gets the records themselves, and any other gets clones.
    pub fn read(&mut self) -> Drain<'_, (Tag, T)> {
        let mut written = self.pipe.batch.borrow_mut();
        if self.number == self.pipe.readers.get() {
            std::mem::swap(&mut self.batch, &mut written);
        } else {
            self.batch.extend_from_slice(&written);
        }
        self.batch.drain(..)
    }
}
