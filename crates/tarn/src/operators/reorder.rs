//! Restores a key's order. Its waiting records are ordinary state, so they spill to disk and cuts carry only changes.
//!
//! Most records wait for far less than a cut interval. So a line that has any stays decoded, and is written only when
//! it is empty again, at a cut, or when the lines have grown large. Then all but its front is *shelved*, in a row for each
//! number: in overload a hot key may have a hundred thousand waiting, and no step or cut can afford to rewrite them all.
//!
//! A line that is too long to leave in one step leaves in slices. The stage is then [`midway`], and holds the watermark back.
//!
//! It does not wait for the records that Tarn has taken out of its stream. [`Losses`] knows of those.

mod editing;
mod holds;
mod line;
mod long_waits;
mod spares;
mod stranded;

use super::losses::{Losses, Overdue};
use super::midway::{self, check_at_rest};
use super::values::Slot;
use super::{Bequest, ENGINE_SLOT, Operator, Restore};
use crate::collections::chain::chain_name;
use crate::encoding::{Data, Keeper, decode, decode_into, encode};
use crate::plan::graph::Wiring;
use crate::step::fault::{Result, catch};
use crate::step::fusion::{Held, Receiver};
use crate::step::lineage::Lineage;
use crate::step::pipe::{Pipe, Rank, Tag};
use crate::step::rows::{Rows, Watch};
use crate::step::{KeyBytes, Resolved, Step};
use crate::task::editing::{Editing, Setting};
use crate::task::queryable::Inspection;
use foldhash::HashMap;
use holds::{Hold, Holds};
use line::{Encoded, Line, Shelf, read_shelf, write_shelf};
use long_waits::LongWaits;
use spares::Spares;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use stranded::Stranded;
use tarn_protocol::Watermark;
use tarn_state::{Row, Spot, State};

/// Once this much has joined the decoded lines, they go back to their rows, where the memory budget counts them.
const DECODED_BYTES_MAX: usize = 4 << 20;
/// How many records are written with their line.
const FRONT_RECORDS: usize = 8;
/// A step may release this many waiting records, and twice as many as it makes wait, so that releasing keeps up.
const STEP_RELEASES: usize = 8192;
/// A record that is further ahead than this has a mistaken number, unless as many more have been taken out. To pass over
/// the gap would leave its key no order.
const GAP_MAX: u64 = 1 << 20;

pub(crate) struct Reorder<T, F> {
    output: Rc<Pipe<T>>,
    number_of: Arc<F>,
    lines: Lines<T>,
    holds: Holds,
    /// Whether a later stage goes by the watermark.
    is_holding: bool,
    /// Records that have left their line, until that has been put back.
    released: Vec<(Tag, Encoded)>,
    /// Those whose turn an edit has brought, with their keys, until the same step emits them.
    freed: Vec<(KeyBytes, Lineage, Encoded)>,
    long_waits: LongWaits,
    /// How many more waiting records this step may release.
    releases: usize,
    /// The keys whose lines may still have the record whose turn it is.
    unfinished: BTreeSet<Vec<u8>>,
}

struct Lines<T> {
    first: u64,
    slot: Slot,
    shelves: Shelves,
    losses: Losses,
    /// Those that are newer than their rows. Each has a record waiting.
    decoded: HashMap<KeyBytes, Line>,
    decoded_bytes: usize,
    keeper: Keeper<T>,
    buffer: Vec<u8>,
    spares: Spares,
    stranded: Stranded,
}

/// Rows that are named like those of a collection, so that they follow their key when the job is reshaped.
#[derive(Default)]
struct Shelves {
    slot: u8,
}

/// The stored value of a key for which nothing waits.
pub(crate) fn empty_line(next: u64) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    encode(&Line::<()> { next, ..Line::default() }, &mut bytes).map(|()| bytes)
}

impl<T: Data, F> Reorder<T, F> {
    /// `id` is what notices call it.
    pub fn new(output: Rc<Pipe<T>>, first: u64, number_of: Arc<F>, wiring: &Wiring<'_>, id: usize) -> Self {
        let (graph, long_waits) = (wiring.graph, LongWaits::new(wiring));
        let ((slot, shelves, decoded, decoded_bytes, buffer, spares), losses, stranded) =
            (Default::default(), Losses::new(graph, id), Stranded::new(graph));
        let lines = Lines {
            first,
            slot,
            shelves,
            losses,
            decoded,
            decoded_bytes,
            keeper: Keeper::new(),
            buffer,
            spares,
            stranded,
        };
        let (holds, is_holding) = (Holds::default(), graph.feeds_watermark_reader(id));
        Reorder {
            output,
            number_of,
            lines,
            holds,
            is_holding,
            released: Vec::new(),
            freed: Vec::new(),
            long_waits,
            releases: 0,
            unfinished: BTreeSet::new(),
        }
    }
}

impl<T: Data, F: Fn(&T) -> u64> Receiver<T> for Reorder<T, F> {
    #[inline(always)]
    fn receive(&mut self, step: &mut Step<'_>, tag: &Tag, record: &mut Held<T>) -> Result<()> {
        let (lines, lineage) = (&self.lines, step.lineage_to_store(tag.lineage));
        let (Resolved { row, upcoming, .. }, key) = (step.keys.resolved(tag.key), step.keys.bytes(tag.key));
        step.rows.prefetch(upcoming);
        // If the job's code fails on this record, it does so before the line is touched.
        let number = (self.number_of)(record.get());
        step.rows.note_kept(key, number);
        // Mostly it is this record's turn, and none waits.
        if let Some((next, spot)) = lines.next_if_empty(&step.rows, key, row)
            && number <= next.max(lines.first)
        {
            let (slot, line) = (lines.shelves.slot, Line::empty(next.max(lines.first).max(number.saturating_add(1))));
            if spot.and_then(|spot| step.rows.overwrite(row, slot, spot, &line)).is_none() {
                step.rows.put(row, slot, Some(&line));
            }
            return self.output.emit_last(step, tag, record);
        }
        self.pass_line(step, tag, record, (row, number, lineage))
    }

    fn find_rows(&mut self, step: &mut Step<'_>) -> Result<()> {
        step.resolve_keys()
    }
}

impl<T: Data, F> Reorder<T, F> {
    /// Puts a record in its key's line, or else emits it with those whose turn that brings.
    #[inline(never)]
    fn pass_line(
        &mut self,
        step: &mut Step<'_>,
        tag: &Tag,
        record: &mut Held<T>,
        (row, number, lineage): (Row, u64, Lineage),
    ) -> Result<()> {
        let (lines, key) = (&mut self.lines, step.keys.bytes(tag.key));
        let mut line = lines.take(&step.rows, key, row)?;
        if number > line.next || number == line.next && self.unfinished.contains(key) {
            self.releases += 2;
            let record = record.get();
            lines.spares.give_room(&mut line.waiting);
            let position = line.waiting.partition_point(|(other, ..)| *other <= number);
            lines.buffer.clear();
            let kept = match catch(|| lines.keeper.encode(record, &mut lines.buffer)) {
                Ok(kept) => kept,
                // Those that wait must not be set aside with it.
                Err(fault) => return lines.put_back(&mut step.rows, key, row, line).and(Err(fault)),
            };
            line.waiting.insert(position, (number, lineage, lines.spares.record_of(&lines.buffer)));
            self.long_waits.note_waiting(step.input.clock_us, key, number);
            lines.decoded_bytes += lines.buffer.len();
            step.rows.note_kept(key, kept);
            if let Some(read_us) =
                lines.losses.note_waiting(step.input.clock_us, key, number).filter(|_| self.is_holding)
            {
                self.holds.add(&Hold { key, number, read_us });
            }
            return lines.put_back(&mut step.rows, key, row, line);
        }
        line.pass(number);
        self.released.clear();
        if line.is_waiting() {
            let shelf = |number| lines.shelves.take::<T>(step.rows.unwatched(), key, number);
            let leave = |lineage, other| self.released.push((Tag { lineage, ..*tag }, other));
            if !line.release(&mut self.releases, shelf, leave)? {
                self.unfinished.insert(key.to_vec());
            }
        }
        lines.put_back(&mut step.rows, key, row, line)?;
        self.output.emit_last(step, tag, record)?;
        if self.released.is_empty() { Ok(()) } else { self.emit_released(step) }
    }

    /// Releases the next slice of the lines that earlier steps could not finish.
    #[cold]
    fn go_on(&mut self, step: &mut Step<'_>) -> Result<()> {
        self.released.clear();
        while self.releases > 0
            && let Some(key) = self.unfinished.pop_first()
        {
            let (lines, row, id) = (&mut self.lines, step.rows.resolve(&key)?, step.keys.add(&key));
            let mut line = lines.take(&step.rows, &key, row)?;
            let shelf = |number| lines.shelves.take::<T>(step.rows.unwatched(), &key, number);
            let leave = |lineage, record| self.released.push((Tag { rank: Rank::FIRST, key: id, lineage }, record));
            let is_finished = line.release(&mut self.releases, shelf, leave)?;
            lines.put_back(&mut step.rows, &key, row, line)?;
            self.unfinished.extend((!is_finished).then_some(key));
        }
        catch(|| self.emit_released(step)).map_err(|fault| step.stop_at(fault))
    }

    #[inline(never)]
    fn emit_released(&mut self, step: &mut Step<'_>) -> Result<()> {
        for (tag, encoded) in self.released.drain(..) {
            let mut record = Held(None);
            decode_into(&encoded, &mut record.0)?;
            self.lines.spares.keep_record(encoded);
            self.output.emit(step, tag, &mut record)?;
        }
        Ok(())
    }
}

impl<T: Data, F> Operator for Reorder<T, F> {
    fn begin(&mut self, step: &mut Step<'_>) -> Result<()> {
        if !step.is_in_later_round() {
            self.releases = STEP_RELEASES;
        }
        if !self.freed.is_empty() {
            self.emit_freed(step)?;
        }
        if self.unfinished.is_empty() { Ok(()) } else { self.go_on(step) }
    }

    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let lines = &mut self.lines;
        lines.losses.take_notices(step)?;
        self.released.clear();
        for overdue in lines.losses.take_overdue(step, step.output.records as usize)? {
            let is_waiting =
                self.unfinished.contains(&overdue.key) || lines.end_wait(step, &overdue, &mut self.released)?;
            lines.losses.note_looked(step.input.clock_us, overdue, is_waiting);
        }
        catch(|| self.emit_released(step)).map_err(|fault| step.stop_at(fault))?;
        let lines = &mut self.lines;
        lines.losses.hold_read_mark(step);
        self.holds.hold_back(step, |step, Hold { key, number, read_us }| {
            Ok(lines.losses.may_hold(read_us) && lines.turn_of(&mut step.rows, key)? < number)
        })?;
        if !self.unfinished.is_empty() {
            // Later stages keep the watermark that they had, and the records that are left are no later for the wait.
            step.watermark = Watermark { time_us: 0, read_us: 0, is_idle: false, ..step.watermark };
            step.unfinished_us.get_or_insert(u64::MAX);
        }
        self.long_waits.look(step, |step, key| lines.turn_of(&mut step.rows, key))?;
        if lines.decoded_bytes > DECODED_BYTES_MAX {
            lines.write_all(step.rows.unwatched())?;
        }
        Ok(())
    }

    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        self.lines.write_all(state)?;
        let holds = self.holds.cut(state, self.is_holding)?;
        midway::mark(Some(&self.unfinished).filter(|keys| !keys.is_empty()), self.lines.losses.cut(state, holds)?)
    }

    fn check_at_end(&self, stage: &str) -> Result<()> {
        self.lines.stranded.check(|key| self.long_waits.speller.name(stage, key))
    }

    fn check_value(&self, _: &[u8], value: &[u8]) -> Result<()> {
        Slot::check_record::<Line<T>>(value)
    }

    fn check_entry(&self, row_key: &[u8], shelf: &[u8]) -> Result<()> {
        if Losses::has_row(row_key) { Ok(()) } else { Slot::check_record::<Shelf<T>>(shelf) }
    }

    fn find(&self, it: &mut Editing<'_>) -> Result<()> {
        it.found.extend(it.keys.iter().filter(|key| self.lines.decoded.contains_key(&key[..])).cloned());
        Ok(())
    }

    fn erase(&mut self, it: &mut Editing<'_>) -> Result<()> {
        self.long_waits.forget(|key| it.keys.contains(key));
        self.unfinished.retain(|key| !it.keys.contains(key));
        self.holds.erase(it)?;
        self.lines.erase(it)
    }

    fn set(&mut self, it: &mut Editing<'_>, key: &[u8], setting: &Setting) -> Result<()> {
        self.set_turn(it, key, decode(setting.value().unwrap_or_default())?)
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        let slot = from.slots.claim(from.stage)?;
        (self.lines.slot, self.lines.shelves) = (Slot::new::<Line<()>>(slot)?, Shelves { slot });
        let (unfinished, meta) = midway::unmark(from.meta)?;
        self.unfinished = unfinished.unwrap_or_default();
        self.holds = Holds::restore(slot, self.lines.losses.restore(slot, meta)?)?;
        Ok(())
    }

    fn inherit(&mut self, mut from: Bequest<'_>) -> Result<()> {
        check_at_rest(from.meta)?;
        let holds = self.lines.losses.inherit(&mut from)?;
        self.holds.inherit(Holds::restore(from.former_slot, holds)?, from.state, from.portion)
    }

    fn suffix_bytes(&self) -> usize {
        0
    }

    fn order(&self) -> super::Order {
        super::Order::Keeps
    }

    fn deadlines(&self) -> Option<&crate::operators::deadlines::Deadlines> {
        None
    }

    fn timer_bytes(&self) -> usize {
        self.lines.losses.timer_bytes() + self.holds.timer_bytes()
    }

    fn next_timer_us(&self) -> Option<u64> {
        let unfinished = (!self.unfinished.is_empty()).then_some(0);
        unfinished
            .or(self.lines.losses.next_timer_us())
            .or(self.holds.next_timer_us())
            .or(self.long_waits.next_timer_us())
    }
}

impl<T: Data> Lines<T> {
    /// Passes over the numbers that are missing before an overdue record, if they may be lost. Gives whether it still waits.
    fn end_wait(&mut self, step: &mut Step<'_>, overdue: &Overdue, released: &mut Vec<(Tag, Encoded)>) -> Result<bool> {
        let (key, number) = (&overdue.key[..], overdue.number);
        let row = step.rows.resolve(key)?;
        if self.next_if_empty(&step.rows, key, row).is_some_and(|(next, _)| next >= number.max(self.first)) {
            return Ok(false);
        }
        let (mut line, mut id) = (self.take(&step.rows, key, row)?, None);
        let gap = number.saturating_sub(line.next);
        if (1..=GAP_MAX + self.losses.count).contains(&gap) && self.losses.gives_up(step.rows.unwatched(), overdue)? {
            // Only trying the shelves can tell which numbers they have. A longer search goes on at a later look.
            let last_tried = line.next.saturating_add(2 * GAP_MAX);
            while line.next < number && (line.shelved == 0 || line.next < last_tried) {
                let front = line.waiting.front().filter(|_| line.shelved == 0);
                line.next = front.map_or(line.next + 1, |(number, ..)| *number);
                let shelf = |number| self.shelves.take::<T>(step.rows.unwatched(), key, number);
                line.release(&mut { usize::MAX }, shelf, |lineage, record| {
                    let key = *id.get_or_insert_with(|| step.keys.add(key));
                    released.push((Tag { rank: Rank::FIRST, key, lineage }, record));
                })?;
            }
        }
        let is_waiting = line.next < number;
        self.put_back(&mut step.rows, key, row, line).map(|()| is_waiting)
    }

    /// The number that is stored as the next, and where, if nothing waits.
    #[inline(always)]
    fn next_if_empty(&self, rows: &Rows<'_>, key: &[u8], row: Row) -> Option<(u64, Option<Spot>)> {
        let (stored, spot) = self.slot.find(rows, row);
        Some((Line::next_if_empty(stored)?, spot)).filter(|_| !self.decoded.contains_key(key))
    }

    /// The number whose turn it is, which a stored line starts with.
    fn turn_of(&self, rows: &mut Rows<'_>, key: &[u8]) -> Result<u64> {
        if let Some(line) = self.decoded.get(key) {
            return Ok(line.next);
        }
        let row = rows.resolve(key)?;
        decode(self.slot.value(rows, row).get(..size_of::<u64>()).unwrap_or_default()).map(|next| self.first.max(next))
    }

    #[inline]
    fn take(&mut self, rows: &Rows<'_>, key: &[u8], row: Row) -> Result<Line> {
        if let Some(line) = self.decoded.remove(key) {
            return Ok(line);
        }
        let stored = self.slot.value(rows, row);
        let line = Line::read::<T>(stored)?;
        self.decoded_bytes += if line.waiting.is_empty() { 0 } else { stored.len() };
        Ok(Line { next: line.next.max(self.first), ..line })
    }

    #[inline]
    fn put_back(&mut self, rows: &mut Rows<'_>, key: &[u8], row: Row, line: Line) -> Result<()> {
        self.stranded.note(key, &line);
        if !line.is_waiting() {
            rows.put(row, self.shelves.slot, (line.next > 0).then_some(&Line::empty(line.next)));
            self.spares.keep_line(line.waiting);
            return Ok(());
        }
        self.decoded.insert(KeyBytes::from_slice(key), line);
        Ok(())
    }

    /// No stage can tell when this is done, or in which order.
    fn write_all(&mut self, state: &mut State) -> Result<()> {
        let (mut lines, mut handles) = (Vec::from_iter(self.decoded.drain()), Vec::new());
        self.decoded_bytes = 0;
        lines.iter_mut().try_for_each(|(key, line)| self.shelves.shelve_back_of::<T>(state, key, line))?;
        state.resolve(&Vec::from_iter(lines.iter().map(|(key, _)| &key[..])), &mut handles)?;
        let mut watch = Watch::default();
        let mut rows = Rows::new(state, &mut watch);
        for (row, (_, line)) in handles.into_iter().zip(&lines) {
            line.write(&mut self.buffer)?;
            if self.slot.value(&rows, row) != self.buffer {
                rows.put(row, self.shelves.slot, Some(&self.buffer));
            }
        }
        Ok(())
    }
}

impl Shelves {
    fn row(&self, state: &mut State, key: &[u8], number: u64) -> Result<Row> {
        let mut rows = Vec::new();
        state.resolve(&[&chain_name(self.slot, key, &[&number.to_be_bytes()])], &mut rows)?;
        Ok(rows[0])
    }

    /// Shelves what is behind a line's front. Records of one number are never parted, which keeps them in order.
    fn shelve_back_of<T: Data>(&self, state: &mut State, key: &[u8], line: &mut Line) -> Result<()> {
        let Some(&(last, ..)) = line.waiting.get(FRONT_RECORDS - 1) else { return Ok(()) };
        let back = line.waiting.partition_point(|(number, ..)| *number <= last);
        for (number, lineage, record) in line.waiting.drain(back..) {
            let row = self.row(state, key, number)?;
            let mut records = records_in::<T>(state, row)?;
            line.shelved += u64::from(records.is_empty());
            records.push((lineage, record));
            state.set(row, ENGINE_SLOT, &write_shelf(&records)?);
        }
        Ok(())
    }

    /// Empties one shelf.
    fn take<T: Data>(&self, state: &mut State, key: &[u8], number: u64) -> Result<Shelf> {
        let row = self.row(state, key, number)?;
        let records = records_in::<T>(state, row)?;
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

fn records_in<T: Data>(state: &State, shelf: Row) -> Result<Shelf> {
    state.get(shelf, ENGINE_SLOT).map_or(Ok(Vec::new()), read_shelf::<T>)
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_reorder: Line<u8>; u64 = crate::step::lineage::HAS_CAUSE);
