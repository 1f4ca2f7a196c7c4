//! The ways between the operators of one task.
//!
//! Unless a pipe is [fused](crate::step::fusion), a step's records gather there in a batch, and its readers take that in the order
//! of the graph. That would lose the order of records which take different branches, so each record carries its [`Rank`].

use crate::encoding::{Data, fingerprint};
use crate::step::fault::{Result, catch};
use crate::step::fusion::{Held, Hop, Remake};
use crate::step::lineage::Lineage;
pub(crate) use crate::step::rank::Rank;
use crate::step::{KeyId, Step, rank};
use std::any::Any;
use std::cell::{Cell, OnceCell, RefCell, RefMut};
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
    /// See [`Lineage::result`].
    #[inline]
    pub fn result(self, stage_salt: u64, index: u64) -> Tag {
        Tag { lineage: self.lineage.result(stage_salt, index), ..self }
    }
}

pub(crate) struct Pipe<T> {
    batch: RefCell<Vec<(Tag, T)>>,
    spacing: Cell<Spacing>,
    /// If it is fused.
    hop: OnceCell<Hop<T>>,
    /// Of the records that have taken the hop in this round.
    witness: Witness,
    readers: Cell<usize>,
    watermark: Cell<Watermark>,
    /// The batches of a step's earlier rounds.
    gathered: RefCell<Vec<(Tag, T)>>,
}

/// How the ranks of a batch lie.
#[derive(Clone, Copy, Default)]
struct Spacing {
    /// Where the last record's rank ends.
    free_from: u64,
    /// Whether any two ranks overlap.
    is_crowded: bool,
}

/// How many records a pipe has had in a round, and a hash of the first or, under scrutiny, of all.
#[derive(Default)]
struct Witness {
    count: Cell<u64>,
    hash: Cell<u64>,
}

#[cold]
#[inline(never)]
fn add_sample<T: Data>(hash: u64, record: &T) -> u64 {
    // The stage that made the record has done with it, so a panic is left for whoever next encodes it.
    xxh3_64_with_seed(&catch(|| Ok(fingerprint::of_value(record))).unwrap_or(0).to_le_bytes(), hash)
}

/// A pipe of any type.
pub(crate) trait AnyPipe: Any {
    /// A hash of how many records the round has had and of the first `sample_count`, or 0 if it has had none.
    fn witness(&self, sample_count: usize) -> u64;

    /// Called once the round has had all its records.
    fn close(&self);

    fn reader_count(&self) -> usize;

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
        let (batch, count, hash) = (self.batch.borrow(), self.witness.count.get(), self.witness.hash.get());
        let hash = batch.iter().take(sample_count).fold(hash, |hash, (_, record)| add_sample(hash, record));
        match count + batch.len() as u64 {
            0 => 0,
            count => xxh3_64_with_seed(&count.to_le_bytes(), hash),
        }
    }

    fn close(&self) {
        self.witness.count.set(0);
        self.witness.hash.set(0);
        self.hop.get().into_iter().for_each(Hop::end_round);
        let mut batch = self.batch.borrow_mut();
        if self.readers.get() == 0 {
            batch.clear();
        }
        if self.spacing.take().is_crowded {
            rank::separate(&mut batch, |(tag, _)| &mut tag.rank);
        }
    }

    fn reader_count(&self) -> usize {
        self.readers.get()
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
        let (batch, spacing, hop, witness, readers, watermark, gathered) = Default::default();
        Rc::new(Pipe { batch, spacing, hop, witness, readers, watermark, gathered })
    }

    /// For an operator that may take records back. They join the batch even if the pipe is fused.
    #[inline]
    pub fn write(&self) -> Writer<'_, T> {
        Writer { batch: self.batch.borrow_mut(), spacing: &self.spacing }
    }

    /// Adds a reader. Readers must run in the order in which they were added.
    pub fn reader(self: Rc<Self>) -> Reader<T> {
        self.readers.update(|readers| readers + 1);
        Reader { number: self.readers.get(), pipe: self, batch: Vec::new() }
    }
}

impl<T: Data> Pipe<T> {
    /// Passes a record on for good. If the pipe is fused, the later stages have done with the record when this returns.
    #[inline(always)]
    pub fn emit(&self, step: &mut Step<'_>, tag: Tag, record: &mut Held<T>) -> Result<()> {
        self.emit_decoded(step, &tag, record, None)
    }

    /// The same for a record that can be made once more, so that no dead letter needs a copy.
    #[inline(always)]
    pub fn emit_decoded(
        &self,
        step: &mut Step<'_>,
        tag: &Tag,
        record: &mut Held<T>,
        remake: Remake<'_, T>,
    ) -> Result<()> {
        let own = step.station;
        self.hand_over(step, tag, record, remake)?;
        step.enter(own);
        Ok(())
    }

    /// The same for a receiver that will do nothing more for its record but emit, and so need not have its turn back.
    #[inline(always)]
    pub fn emit_last(&self, step: &mut Step<'_>, tag: &Tag, record: &mut Held<T>) -> Result<()> {
        self.hand_over(step, tag, record, None)
    }

    #[inline(always)]
    fn hand_over(&self, step: &mut Step<'_>, tag: &Tag, record: &mut Held<T>, remake: Remake<'_, T>) -> Result<()> {
        match self.hop.get() {
            Some(hop) if hop.is_routine(step) => {
                self.witness.count.update(|count| count + 1);
                hop.deliver(step, tag, record)
            }
            _ => self.hand_over_any(step, tag, record, remake),
        }
    }

    #[inline(never)]
    fn hand_over_any(&self, step: &mut Step<'_>, tag: &Tag, record: &mut Held<T>, remake: Remake<'_, T>) -> Result<()> {
        let Some(hop) = self.hop.get() else {
            self.write().push(*tag, record.take());
            return Ok(());
        };
        let Witness { count, hash } = &self.witness;
        if count.replace(count.get() + 1) == 0 || step.checks.is_scrutinized {
            hash.set(add_sample(hash.get(), record.get()));
        }
        hop.pass(step, tag, record, remake)
    }

    /// [Emits](Self::emit_last) all that one record gave rise to. That record has been taken out of `spent`.
    ///
    /// The job's iterator may yet fail, so that is run to its end first, and then
    /// the operator gets to `keep` what else the record has done.
    #[inline(always)]
    pub fn emit_all(
        &self,
        step: &mut Step<'_>,
        tag: &Tag,
        spent: &mut Held<impl Sized + 'static>,
        records: impl IntoIterator<Item = T>,
        keep: impl FnOnce(&mut Step<'_>) -> Result<()>,
    ) -> Result<()> {
        let (mut records, mut own) = (records.into_iter(), Held(None));
        let first = spent.place_for(&mut own);
        first.0 = records.next();
        let has_first = first.0.is_some();
        // For an `Option` or an array of one, the compiler sees that there are no others.
        let second = if has_first { records.next() } else { None };
        let others = second.map(|second| (second, Vec::from_iter(records)));
        keep(step)?;
        let salt = step.station.salt;
        if has_first {
            self.emit_last(step, tag, first)?;
        }
        let Some((second, rest)) = others else { return Ok(()) };
        for (index, record) in (1..).zip(std::iter::once(second).chain(rest)) {
            self.emit_last(step, &tag.result(salt, index), &mut Held::new(record))?;
        }
        Ok(())
    }
}

pub(crate) struct Writer<'a, T> {
    pub batch: RefMut<'a, Vec<(Tag, T)>>,
    spacing: &'a Cell<Spacing>,
}

impl<T> Writer<'_, T> {
    #[inline]
    pub fn push(&mut self, mut tag: Tag, record: T) {
        let Spacing { free_from, mut is_crowded } = self.spacing.get();
        if tag.rank.start() < free_from {
            is_crowded = true;
            let later = self.batch.last().map(|(last, _)| last.rank).filter(|last| last.start() > tag.rank.start());
            tag.rank = later.unwrap_or(tag.rank);
        }
        self.spacing.set(Spacing { free_from: tag.rank.end(), is_crowded });
        self.batch.push((tag, record));
    }
}

pub(crate) struct Reader<T> {
    pipe: Rc<Pipe<T>>,
    number: usize,
    batch: Vec<(Tag, T)>,
}

impl<T: Clone> Reader<T> {
    /// Has the pipe's records take `hop` straight away, unless it has other readers.
    pub fn fuse(&self, hop: Hop<T>) {
        if self.pipe.readers.get() == 1 {
            self.pipe.hop.get_or_init(|| hop);
        }
    }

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
