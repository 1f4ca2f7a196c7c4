//! Restores a key's order. Its waiting records are ordinary state, so they spill to disk and cuts carry only changes.
//!
//! Most records wait for far less than a cut interval. So a line that has any stays decoded, and is written only when
//! it is empty again, at a cut, or when the lines have grown large.

use super::values::Slot;
use super::{Operator, Restore};
use crate::encoding::{Data, as_stored, decode};
use crate::fault::{Result, catch};
use crate::lineage::Lineage;
use crate::pipe::{Pipe, Reader, Tag};
use crate::rows::{Rows, Watch};
use crate::step::{KeyBytes, Resolved, Step};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use tarn_state::{Row, State};

/// Once this much has joined the decoded lines, they go back to their rows, where the memory budget counts them.
const DECODED_BYTES_MAX: usize = 4 << 20;

pub(crate) struct Reorder<T, F> {
    input: Reader<T>,
    output: Rc<Pipe<T>>,
    number_of: Arc<F>,
    lines: Lines<T>,
}

struct Lines<T> {
    first: u64,
    slot: Slot,
    /// Those that are newer than their rows. Each has a record waiting.
    decoded: HashMap<KeyBytes, Line<T>>,
    decoded_bytes: usize,
    buffer: Vec<u8>,
}

/// One key's state.
#[derive(Clone, Serialize, Deserialize)]
struct Line<T> {
    /// The number whose turn it is.
    next: u64,
    /// In the order of their numbers, all of which are beyond `next`.
    waiting: VecDeque<(u64, Lineage, T)>,
}

impl<T> Default for Line<T> {
    fn default() -> Self {
        Line { next: 0, waiting: VecDeque::new() }
    }
}

impl<T, F> Reorder<T, F> {
    pub fn new(input: Reader<T>, output: Rc<Pipe<T>>, first: u64, number_of: Arc<F>) -> Self {
        let (slot, decoded, decoded_bytes, buffer) = Default::default();
        Reorder { input, output, number_of, lines: Lines { first, slot, decoded, decoded_bytes, buffer } }
    }
}

impl<T: Data, F: Fn(&T) -> u64> Operator for Reorder<T, F> {
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let (lines, number_of) = (&mut self.lines, &*self.number_of);
        step.resolve_keys()?;
        step.attempt_each(self.input.read(), &mut self.output.write(), |step, output, tag, record| {
            let (key, Resolved { row, upcoming, .. }) = (step.keys.bytes(tag.key), step.keys.resolved(tag.key));
            step.rows.prefetch(upcoming);
            // If the job's code fails on this record, it does so before the line is touched.
            let number = number_of(&record);
            let mut line = lines.take(&step.rows, key, row)?;
            if number > line.next {
                let position = line.waiting.partition_point(|(other, ..)| *other <= number);
                match catch(|| as_stored(&record, &mut lines.buffer)) {
                    Ok(stored) => line.waiting.insert(position, (number, tag.lineage, stored)),
                    // Those that wait must not be set aside with it.
                    Err(fault) => return lines.put_back(&mut step.rows, key, row, line).and(Err(fault)),
                }
                lines.decoded_bytes += lines.buffer.len();
            } else {
                line.pass(number);
                output.push(tag, record);
                line.release(|lineage, other| output.push(Tag { lineage, ..tag }, other));
            }
            lines.put_back(&mut step.rows, key, row, line)
        })?;
        if lines.decoded_bytes > DECODED_BYTES_MAX {
            lines.write_all(step.rows.unwatched())?;
        }
        Ok(())
    }

    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        self.lines.write_all(state).map(|()| Vec::new())
    }

    fn check_value(&self, value: &[u8]) -> Result<()> {
        Slot::check::<Line<T>>(value)
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        self.lines.slot = Slot::new::<Line<T>>(from.slots.claim(from.stage)?)?;
        Ok(())
    }
}

impl<T: Data> Lines<T> {
    #[inline]
    fn take(&mut self, rows: &Rows<'_>, key: &[u8], row: Row) -> Result<Line<T>> {
        if let Some(line) = self.decoded.remove(key) {
            return Ok(line);
        }
        let stored = self.slot.value(rows, row);
        let line: Line<T> = decode(stored)?;
        self.decoded_bytes += if line.waiting.is_empty() { 0 } else { stored.len() };
        Ok(Line { next: line.next.max(self.first), ..line })
    }

    #[inline]
    fn put_back(&mut self, rows: &mut Rows<'_>, key: &[u8], row: Row, line: Line<T>) -> Result<()> {
        if line.waiting.is_empty() {
            return self.slot.store(rows, row, &line);
        }
        self.decoded.insert(KeyBytes::from_slice(key), line);
        Ok(())
    }

    /// No stage can tell when this is done, or in which order.
    fn write_all(&mut self, state: &mut State) -> Result<()> {
        let (lines, mut handles) = (Vec::from_iter(self.decoded.drain()), Vec::new());
        self.decoded_bytes = 0;
        state.resolve(&Vec::from_iter(lines.iter().map(|(key, _)| &key[..])), &mut handles)?;
        let mut watch = Watch::new(false);
        let mut rows = Rows::new(state, &mut watch);
        handles.into_iter().zip(&lines).try_for_each(|(row, (_, line))| self.slot.store(&mut rows, row, line))
    }
}

impl<T> Line<T> {
    /// Gives `leave` the waiting records whose turn has come.
    #[inline]
    fn release(&mut self, mut leave: impl FnMut(Lineage, T)) {
        while let Some((number, lineage, record)) = self.waiting.pop_front_if(|(number, ..)| *number <= self.next) {
            self.pass(number);
            leave(lineage, record);
        }
    }

    fn pass(&mut self, number: u64) {
        self.next = self.next.max(number.saturating_add(1));
    }
}
