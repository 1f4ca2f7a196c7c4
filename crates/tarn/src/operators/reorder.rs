//! Restores a key's order. Its waiting records are ordinary state, so they spill to disk and cuts carry only changes.

use super::values::Values;
use super::{Operator, Restore};
use crate::encoding::Data;
use crate::fault::Result;
use crate::lineage::Lineage;
use crate::pipe::{Pipe, Reader, Tag};
use crate::step::Step;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;

pub(crate) struct Reorder<T, F> {
    input: Reader<T>,
    output: Rc<Pipe<T>>,
    first: u64,
    number_of: Arc<F>,
    lines: Values<Line<T>>,
}

/// One key's state.
#[derive(Clone, Serialize, Deserialize)]
struct Line<T> {
    /// The number whose turn it is.
    next: u64,
    /// In the order of their numbers, all of which are beyond `next`.
    waiting: VecDeque<(Lineage, T)>,
}

impl<T> Default for Line<T> {
    fn default() -> Self {
        Line { next: 0, waiting: VecDeque::new() }
    }
}

impl<T, F> Reorder<T, F> {
    pub fn new(input: Reader<T>, output: Rc<Pipe<T>>, first: u64, number_of: Arc<F>) -> Self {
        Reorder { input, output, first, number_of, lines: Values::default() }
    }
}

impl<T: Data, F: Fn(&T) -> u64> Operator for Reorder<T, F> {
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        self.lines.begin_step(step)?;
        step.attempt_each(self.input.read(), &mut self.output.write(), |step, output, tag, record| {
            self.lines.update(&mut step.rows, step.keys.resolved(tag.key), |line| {
                line.next = line.next.max(self.first);
                let leave = |lineage, record| output.push(Tag { lineage, ..tag }, record);
                line.admit(tag.lineage, record, &*self.number_of, leave);
                Ok(())
            })
        })?;
        self.lines.end_step(&mut step.rows)
    }

    fn check_value(&self, value: &[u8]) -> Result<()> {
        self.lines.check(value)
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        self.lines = Values::new(from.slots.claim(from.stage)?)?;
        Ok(())
    }
}

impl<T> Line<T> {
    /// Gives `leave` the record if its turn has come, and then those that were waiting for it.
    #[inline]
    fn admit(&mut self, lineage: Lineage, record: T, number_of: impl Fn(&T) -> u64, mut leave: impl FnMut(Lineage, T)) {
        let number = number_of(&record);
        if number > self.next {
            let position = self.waiting.partition_point(|(_, other)| number_of(other) <= number);
            return self.waiting.insert(position, (lineage, record));
        }
        self.pass(number);
        leave(lineage, record);
        while let Some((lineage, other)) = self.waiting.pop_front_if(|(_, other)| number_of(other) <= self.next) {
            self.pass(number_of(&other));
            leave(lineage, other);
        }
    }

    fn pass(&mut self, number: u64) {
        self.next = self.next.max(number.saturating_add(1));
    }
}
