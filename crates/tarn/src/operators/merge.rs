//! Interleaves two pipes by rank, which is the order in which their records arrived at the task.

use super::Operator;
use crate::encoding::Data;
use crate::step::fault::Result;
use crate::step::fusion::Held;
use crate::step::pipe::{Pipe, Reader, Tag};
use crate::step::{Step, rank};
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

impl<L: Data, R: Data, U: Data, F: Fn(L) -> U, G: Fn(R) -> U> Operator for Merge<L, R, U, F, G> {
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
