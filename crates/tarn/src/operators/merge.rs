//! Interleaves two pipes by rank, which is the order in which their records arrived at the task.

use super::Operator;
use crate::encoding::Data;
use crate::fault::Result;
use crate::fusion::Held;
use crate::pipe::{Pipe, Reader};
use crate::rank;
use crate::step::Step;
use std::rc::Rc;

/// A record may come by both sides, and is then two records.
const LEFT: u64 = 0;
const RIGHT: u64 = 1;

pub(crate) struct Merge<L, R, U, F, G> {
    pub left: Reader<L>,
    pub right: Reader<R>,
    pub output: Rc<Pipe<U>>,
    pub from_left: F,
    pub from_right: G,
}

impl<L: Data, R: Data, U: Data, F: Fn(L) -> U, G: Fn(R) -> U> Operator for Merge<L, R, U, F, G> {
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let (left, mut right) = (self.left.read(), self.right.read().peekable());
        for (tag, record) in left {
            while let Some((earlier, record)) = right.next_if(|(other, _)| other.rank.start() < tag.rank.start()) {
                self.output.emit(step, earlier.child(RIGHT), &mut Held::new((self.from_right)(record)))?;
            }
            let place = tag.rank.place();
            if rank::is_spent(place) && right.peek().is_some_and(|(other, _)| other.rank.place() == place) {
                return Err(rank::order_lost());
            }
            self.output.emit(step, tag.child(LEFT), &mut Held::new((self.from_left)(record)))?;
        }
        right.try_for_each(|(tag, record)| {
            self.output.emit(step, tag.child(RIGHT), &mut Held::new((self.from_right)(record)))
        })
    }
}
