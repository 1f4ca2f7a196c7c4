//! Interleaves two pipes by rank, which is the order in which their records arrived at the task.

use super::Operator;
use crate::encoding::Data;
use crate::step::fault::Result;
use crate::step::fusion::{Held, Hop, Receiver};
use crate::step::pipe::{Pipe, Reader, Tag};
use crate::step::{Step, rank};
use std::cell::RefCell;
use std::rc::Rc;

pub(crate) struct Merge<L, R, U, F, G> {
    pub left: Reader<L>,
    pub right: Reader<R>,
    pub output: Rc<Pipe<U>>,
    pub from_left: F,
    pub from_right: G,
    /// If a record may come by both sides, and is then two records.
    pub right_salt: Option<u64>,
}

/// A merge of any types.
pub(crate) trait Merging {
    /// Has both sides' records passed on as they come, with no batch. They must come in the order of their ranks.
    fn fuse(&self, station: usize);
}

impl<L: Data, R: Data, U: Data, F, G> Merging for Merge<L, R, U, F, G>
where
    F: Fn(L) -> U + Copy + 'static,
    G: Fn(R) -> U + Copy + 'static,
{
    fn fuse(&self, station: usize) {
        let left = Side { output: self.output.clone(), convert: self.from_left, salt: None };
        let right = Side { output: self.output.clone(), convert: self.from_right, salt: self.right_salt };
        self.left.fuse(Hop::to(Rc::new(RefCell::new(left)), station));
        self.right.fuse(Hop::to(Rc::new(RefCell::new(right)), station));
    }
}

struct Side<U, F> {
    output: Rc<Pipe<U>>,
    convert: F,
    salt: Option<u64>,
}

impl<T: Data, U: Data, F: Fn(T) -> U> Receiver<T> for Side<U, F> {
    /// It runs none of the job's code.
    const LENDS_RECORDS: bool = true;

    #[inline(always)]
    fn receive(&mut self, step: &mut Step<'_>, tag: &Tag, record: &mut Held<T>) -> Result<()> {
        let (apart, converted) = (self.salt.map(|salt| tag.result(salt, 1)), [(self.convert)(record.take())]);
        self.output.emit_all(step, apart.as_ref().unwrap_or(tag), record, converted, |_| Ok(()))
    }
}

impl<L: Data, R: Data, U: Data, F, G> Operator for Merge<L, R, U, F, G>
where
    F: Fn(L) -> U + Copy + 'static,
    G: Fn(R) -> U + Copy + 'static,
{
    crate::operators::keeps_nothing!();

    fn as_merge(&self) -> Option<&dyn Merging> {
        Some(self)
    }

    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let (left, mut right) = (self.left.read(), self.right.read().peekable());
        let apart = |tag: Tag| self.right_salt.map_or(tag, |salt| tag.result(salt, 1));
        for (tag, record) in left {
            while let Some((earlier, record)) = right.next_if(|(other, _)| other.rank.start() < tag.rank.start()) {
                self.output.emit(step, apart(earlier), &mut Held::new((self.from_right)(record)))?;
            }
            let place = tag.rank.place();
            if rank::is_spent(place) && right.peek().is_some_and(|(other, _)| other.rank.place() == place) {
                return Err(rank::order_lost());
            }
            self.output.emit(step, tag, &mut Held::new((self.from_left)(record)))?;
        }
        right
            .try_for_each(|(tag, record)| self.output.emit(step, apart(tag), &mut Held::new((self.from_right)(record))))
    }
}
