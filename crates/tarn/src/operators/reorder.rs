//! Restores a key's order. Its waiting records are ordinary state, so they spill to disk and cuts carry only changes.
//!
//! Most records wait for far less than a cut interval. So a line that has any stays decoded, and is written only when
//! it is empty again, at a cut, or when the lines have grown large. Then all but its front is *shelved*, in a row for each
//! number: in overload a hot key may have a hundred thousand waiting, and no step or cut can afford to rewrite them all.
//!
//! It does not wait for the records that Tarn has taken out of its stream. [`Losses`] knows of those.

mod editing;

use super::losses::{Losses, Overdue};
use super::values::Slot;
use super::{Bequest, ENGINE_SLOT, Operator, Restore};
use crate::collections::chain::chain_name;
use crate::editing::{Editing, Setting};
use crate::encoding::{Data, Keeper, decode, encode};
use crate::fault::{Result, catch};
use crate::fusion::{Held, Receiver};
use crate::graph::Graph;
use crate::lineage::Lineage;
use crate::pipe::{Pipe, Rank, Tag};
use crate::queryable::Inspection;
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
/// How many records are written with their line.
const FRONT_RECORDS: usize = 8;
/// A record that is further ahead than this has a mistaken number. To pass over the gap would leave its key no order.
const GAP_MAX: u64 = 1 << 20;

pub(crate) struct Reorder<T, F> {
    output: Rc<Pipe<T>>,
    number_of: Arc<F>,
    lines: Lines<T>,
    /// Records that have left their line, until that has been put back.
    released: Vec<(Tag, Box<T>)>,
    /// Those whose turn an edit has brought, with their keys, until the same step emits them.
    freed: Vec<(KeyBytes, Lineage, Box<T>)>,
}

struct Lines<T> {
    first: u64,
    slot: Slot,
    shelves: Shelves,
    losses: Losses,
    /// Those that are newer than their rows. Each has a record waiting.
    decoded: HashMap<KeyBytes, Line<T>>,
    decoded_bytes: usize,
    keeper: Keeper<T>,
    buffer: Vec<u8>,
}

/// One key's state.
#[derive(Clone, Serialize, Deserialize)]
struct Line<T> {
    /// The number whose turn it is.
    next: u64,
    /// In the order of their numbers, all of which are beyond `next`. Boxed, since each one that joins moves others.
    waiting: VecDeque<(u64, Lineage, Box<T>)>,
    /// How many more numbers have records on a shelf. Those came before any of the same number that are here.
    shelved: u64,
}

/// Rows that are named like those of a collection, so that they follow their key when the job is reshaped.
#[derive(Default)]
struct Shelves {
    slot: u8,
}

impl<T> Default for Line<T> {
    fn default() -> Self {
        Line { next: 0, waiting: VecDeque::new(), shelved: 0 }
    }
}

/// The stored value of a key for which nothing waits.
pub(crate) fn empty_line(next: u64) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    encode(&Line::<()> { next, ..Line::default() }, &mut bytes).map(|()| bytes)
}

impl<T: Data, F> Reorder<T, F> {
    /// `id` is what notices call it.
    pub fn new(output: Rc<Pipe<T>>, first: u64, number_of: Arc<F>, graph: &Graph, id: usize) -> Self {
        let ((slot, shelves, decoded, decoded_bytes, buffer), losses) = (Default::default(), Losses::new(graph, id));
        let lines = Lines { first, slot, shelves, losses, decoded, decoded_bytes, keeper: Keeper::new(), buffer };
        Reorder { output, number_of, lines, released: Vec::new(), freed: Vec::new() }
    }
}

impl<T: Data, F: Fn(&T) -> u64> Receiver<T> for Reorder<T, F> {
    #[inline(always)]
    fn receive(&mut self, step: &mut Step<'_>, tag: Tag, record: &mut Held<T>) -> Result<()> {
        let (lines, lineage) = (&mut self.lines, step.lineage_to_store(tag.lineage));
        let (key, Resolved { row, upcoming, .. }) = (step.keys.bytes(tag.key), step.keys.resolved(tag.key));
        step.rows.prefetch(upcoming);
        // If the job's code fails on this record, it does so before the line is touched.
        let number = (self.number_of)(record.get());
        step.rows.note_kept(key, number);
        let mut line = lines.take(&step.rows, key, row)?;
        if number > line.next {
            let record = record.get();
            let position = line.waiting.partition_point(|(other, ..)| *other <= number);
            let stored =
                || lines.keeper.as_stored(record, &mut lines.buffer).map(|(stored, kept)| (Box::new(stored), kept));
            let (stored, kept) = match catch(stored) {
                Ok(stored) => stored,
                // Those that wait must not be set aside with it.
                Err(fault) => return lines.put_back(&mut step.rows, key, row, line).and(Err(fault)),
            };
            line.waiting.insert(position, (number, lineage, stored));
            lines.decoded_bytes += lines.buffer.len();
            step.rows.note_kept(key, kept);
            lines.losses.note_waiting(step.input.clock_us, key, number);
            return lines.put_back(&mut step.rows, key, row, line);
        }
        line.pass(number);
        self.released.clear();
        if line.is_waiting() {
            let shelf = |number| lines.shelves.take(step.rows.unwatched(), key, number);
            line.release(shelf, |lineage, other| self.released.push((Tag { lineage, ..tag }, other)))?;
        }
        lines.put_back(&mut step.rows, key, row, line)?;
        self.output.emit_last(step, tag, record)?;
        if self.released.is_empty() { Ok(()) } else { emit_released(step, &mut self.released, &self.output) }
    }

    fn find_rows(&mut self, step: &mut Step<'_>) -> Result<()> {
        step.resolve_keys()
    }
}

#[inline(never)]
fn emit_released<T: Data>(step: &mut Step<'_>, released: &mut Vec<(Tag, Box<T>)>, output: &Pipe<T>) -> Result<()> {
    released.drain(..).try_for_each(|(tag, record)| output.emit(step, tag, &mut Held::new(*record)))
}

impl<T: Data, F> Operator for Reorder<T, F> {
    fn begin(&mut self, step: &mut Step<'_>) -> Result<()> {
        if self.freed.is_empty() { Ok(()) } else { self.emit_freed(step) }
    }

    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let lines = &mut self.lines;
        lines.losses.take_notices(step)?;
        self.released.clear();
        for overdue in lines.losses.take_overdue(step, step.output.records as usize)? {
            let is_waiting = lines.end_wait(step, &overdue, &mut self.released)?;
            lines.losses.note_looked(step.input.clock_us, overdue, is_waiting);
        }
        catch(|| emit_released(step, &mut self.released, &self.output)).map_err(|fault| step.stop_at(fault))?;
        lines.losses.hold_read_mark(step);
        if lines.decoded_bytes > DECODED_BYTES_MAX {
            lines.write_all(step.rows.unwatched())?;
        }
        Ok(())
    }

    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        self.lines.write_all(state)?;
        self.lines.losses.cut(state)
    }

    fn check_value(&self, _: &[u8], value: &[u8]) -> Result<()> {
        Slot::check_record::<Line<T>>(value)
    }

    fn check_entry(&self, row_key: &[u8], shelf: &[u8]) -> Result<()> {
        if Losses::has_row(row_key) { Ok(()) } else { Slot::check_record::<Vec<(Lineage, T)>>(shelf) }
    }

    fn erase(&mut self, it: &mut Editing<'_>) -> Result<()> {
        self.lines.erase(it)
    }

    fn set(&mut self, it: &mut Editing<'_>, key: &[u8], setting: &Setting) -> Result<()> {
        self.set_turn(it, key, decode(setting.value().unwrap_or_default())?)
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        let slot = from.slots.claim(from.stage)?;
        (self.lines.slot, self.lines.shelves) = (Slot::new::<Line<T>>(slot)?, Shelves { slot });
        self.lines.losses.restore(slot, from.memo)
    }

    fn inherit(&mut self, from: Bequest<'_>) -> Result<()> {
        self.lines.losses.inherit(from)
    }

    fn timer_bytes(&self) -> usize {
        self.lines.losses.timer_bytes()
    }

    fn next_timer_us(&self) -> Option<u64> {
        self.lines.losses.next_timer_us()
    }
}

impl<T: Data> Lines<T> {
    /// Passes over the numbers that are missing before an overdue record, if they may be lost. Gives whether it still waits.
    fn end_wait(&mut self, step: &mut Step<'_>, overdue: &Overdue, released: &mut Vec<(Tag, Box<T>)>) -> Result<bool> {
        let (key, number) = (&overdue.key[..], overdue.number);
        let row = step.rows.resolve(key)?;
        let (mut line, mut id) = (self.take(&step.rows, key, row)?, None);
        let gap = number.saturating_sub(line.next);
        if (1..=GAP_MAX).contains(&gap) && self.losses.gives_up(step.rows.unwatched(), overdue)? {
            while line.next < number {
                // Only trying the shelves can tell which numbers they have.
                let front = line.waiting.front().filter(|_| line.shelved == 0);
                line.next = front.map_or(line.next + 1, |(number, ..)| *number);
                let shelf = |number| self.shelves.take(step.rows.unwatched(), key, number);
                line.release(shelf, |lineage, record| {
                    let key = *id.get_or_insert_with(|| step.keys.add(key));
                    released.push((Tag { rank: Rank::FIRST, key, lineage }, record));
                })?;
            }
        }
        let is_waiting = line.next < number;
        self.put_back(&mut step.rows, key, row, line).map(|()| is_waiting)
    }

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
        if !line.is_waiting() {
            return self.slot.store(rows, row, &line);
        }
        self.decoded.insert(KeyBytes::from_slice(key), line);
        Ok(())
    }

    /// No stage can tell when this is done, or in which order.
    fn write_all(&mut self, state: &mut State) -> Result<()> {
        let (mut lines, mut handles) = (Vec::from_iter(self.decoded.drain()), Vec::new());
        self.decoded_bytes = 0;
        lines.iter_mut().try_for_each(|(key, line)| self.shelves.shelve_back_of(state, key, line))?;
        state.resolve(&Vec::from_iter(lines.iter().map(|(key, _)| &key[..])), &mut handles)?;
        let mut watch = Watch::default();
        let mut rows = Rows::new(state, &mut watch);
        handles.into_iter().zip(&lines).try_for_each(|(row, (_, line))| self.slot.store(&mut rows, row, line))
    }
}

impl Shelves {
    fn row(&self, state: &mut State, key: &[u8], number: u64) -> Result<Row> {
        let mut rows = Vec::new();
        state.resolve(&[&chain_name(self.slot, key, &[&number.to_be_bytes()])], &mut rows)?;
        Ok(rows[0])
    }

    /// Shelves what is behind a line's front. Records of one number are never parted, which keeps them in order.
    fn shelve_back_of<T: Data>(&self, state: &mut State, key: &[u8], line: &mut Line<T>) -> Result<()> {
        let Some(&(last, ..)) = line.waiting.get(FRONT_RECORDS - 1) else { return Ok(()) };
        let back = line.waiting.partition_point(|(number, ..)| *number <= last);
        for (number, lineage, record) in line.waiting.drain(back..) {
            let (row, mut bytes) = (self.row(state, key, number)?, Vec::new());
            let mut records = records_in::<T>(state, row)?;
            line.shelved += u64::from(records.is_empty());
            records.push((lineage, *record));
            encode(&records, &mut bytes)?;
            state.set(row, ENGINE_SLOT, &bytes);
        }
        Ok(())
    }

    /// Empties one shelf.
    fn take<T: Data>(&self, state: &mut State, key: &[u8], number: u64) -> Result<Vec<(Lineage, T)>> {
        let row = self.row(state, key, number)?;
        let records = records_in(state, row)?;
        state.clear(row, ENGINE_SLOT);
        Ok(records)
    }
}

/// Shows whose turn it is, and the records at the front of the line with their numbers.
pub(crate) fn show<T: Data>(it: &mut Inspection<'_>, first: u64) -> Result<()> {
    let line: Line<T> = it.value(it.key)?.unwrap_or_default();
    it.add("next", &line.next.max(first));
    it.add_list("waiting", line.waiting.iter().map(|(number, _, record)| (number, record)));
    it.is_truncated |= line.shelved > 0;
    Ok(())
}

fn records_in<T: Data>(state: &State, shelf: Row) -> Result<Vec<(Lineage, T)>> {
    state.get(shelf, ENGINE_SLOT).map_or(Ok(Vec::new()), decode)
}

impl<T> Line<T> {
    /// Gives `leave` the waiting records whose turn has come.
    #[inline]
    fn release(
        &mut self,
        mut shelf: impl FnMut(u64) -> Result<Vec<(Lineage, T)>>,
        mut leave: impl FnMut(Lineage, Box<T>),
    ) -> Result<()> {
        loop {
            let turn = self.next;
            let shelved = if self.shelved > 0 { shelf(turn)? } else { Vec::new() };
            if !shelved.is_empty() {
                self.shelved -= 1;
                self.pass(turn);
            }
            shelved.into_iter().for_each(|(lineage, record)| leave(lineage, Box::new(record)));
            while let Some((_, lineage, record)) = self.waiting.pop_front_if(|(number, ..)| *number <= turn) {
                self.pass(turn);
                leave(lineage, record);
            }
            if self.next == turn {
                return Ok(());
            }
        }
    }

    #[inline]
    fn is_waiting(&self) -> bool {
        !self.waiting.is_empty() || self.shelved > 0
    }

    fn pass(&mut self, number: u64) {
        self.next = self.next.max(number.saturating_add(1));
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_reorder: Line<u8>; u64 = crate::lineage::HAS_CAUSE);
