//! Rolling aggregates: a sort by event time, and then a queue of values for each key.
//!
//! Each value has a row, under the key and its number. The key's head row has an accumulator for each range, and says
//! where in the queue that range starts. So a value is added once and retracted once for each range, and nothing is
//! ever scanned. If more values leave a range than one step can retract, the key's next records stay in the sort meanwhile.

use super::midway::check_at_rest;
use super::sort::{Batch, Pass, Peers, Release, SUFFIX_BYTES, Sorter, Suffix, damaged, row_key, row_of};
use super::timers::{Purpose, Timers};
use super::values::Slot;
use super::{Bequest, KeyCheck, Operator, Order, Pipes, Restore};
use crate::api::sorted::{Accumulator, Rolling};
use crate::api::time::Timed;
use crate::collections::allowance::Allowance;
use crate::encoding::{Data, decode, decode_over, encode_checked};
use crate::plan::graph::Wiring;
use crate::step::fault::{Result, catch};
use crate::step::fusion::Held;
use crate::step::packed::Packed;
use crate::step::pipe::Tag;
use crate::step::rows::Rows;
use crate::step::{Keys, Step};
use crate::task::editing::Editing;
use crate::task::queryable::{Inspection, presented};
use serde::{Deserialize, Serialize};
use std::marker::PhantomData;
use std::sync::Arc;
use tarn_state::{Row, State};

/// No record has this time, so the head and the values share the stage's slot with the records that wait.
const HEAD: Suffix = (u64::MAX, 0);

/// A larger head costs more to decode once again than guessing its rows would save.
const GUESSED_HEAD_BYTES_MAX: usize = 512;

/// A step may retract this many values, and twice as many as it adds, so that retracting keeps up.
const STEP_RETRACTIONS: usize = 8192;

/// No record has so many peers.
fn value_suffix(number: u64) -> Suffix {
    (number, u32::MAX)
}

fn is_head(row: &[u8]) -> bool {
    row.ends_with(&row_key(&[], HEAD))
}

fn is_value(row: &[u8]) -> bool {
    row.ends_with(&value_suffix(0).1.to_be_bytes())
}

pub(crate) struct RollingAggregates<T, V, A, F> {
    pipes: Pipes<T, Rolling<T, A>, T>,
    value_of: Arc<F>,
    sorter: Sorter<T, V>,
    queues: Queues<V, A>,
}

struct Queues<V, A> {
    slot: u8,
    ranges_us: Vec<u64>,
    /// One timer for each key that has a head, so that its rows go even if it never comes again.
    purges: Timers,
    /// How many more values this step may retract.
    retractions: usize,
    buffer: Vec<u8>,
    row_keys: Packed,
    types: PhantomData<(V, A)>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Head<A> {
    /// The numbers of the first value that still has a row, and of the next to come.
    first: u64,
    next: u64,
    newest_us: u64,
    /// One for each range.
    frames: Vec<Frame<A>>,
}

/// The values from `start` to the end of the queue.
#[derive(Clone, Serialize, Deserialize)]
struct Frame<A> {
    start: u64,
    /// None of them is earlier. Until this is out of range, no row need be read.
    oldest_us: u64,
    accumulator: A,
}

impl<A: Default> Frame<A> {
    fn empty(start: u64) -> Self {
        Frame { start, oldest_us: 0, accumulator: A::default() }
    }
}

impl<T: Data + Timed, V: Data, A, F> RollingAggregates<T, V, A, F> {
    pub fn new(
        pipes: Pipes<T, Rolling<T, A>, T>,
        ranges_us: Vec<u64>,
        value_of: Arc<F>,
        release: Release,
        wiring: &Wiring<'_>,
    ) -> Self {
        let (slot, purges, retractions, buffer, row_keys, types) = Default::default();
        let queues = Queues { slot, ranges_us, purges, retractions, buffer, row_keys, types };
        RollingAggregates { pipes, value_of, sorter: Sorter::new(wiring, release).tallying(), queues }
    }
}

impl<V: Data, A: Accumulator<V>> Queues<V, A> {
    /// When a key whose newest value has this time has nothing left in any range.
    fn expiry_us(&self, newest_us: u64) -> u64 {
        newest_us.saturating_add(self.ranges_us.iter().max().unwrap_or(&0) + 1)
    }

    /// Finds the row of each one's head, and starts loading the rows of the values that it will probably need.
    fn find_heads(&mut self, rows: &mut Rows<'_>, keys: &Keys, all: &[Peers]) -> Result<Vec<Row>> {
        self.row_keys.clear();
        all.iter().for_each(|peers| self.row_keys.push([&row_key(keys.bytes(peers.key), HEAD)]));
        let head_rows = rows.resolve_all(&self.row_keys.slices())?.to_vec();
        self.row_keys.clear();
        let mut head = Head::<A> { first: 0, next: 0, newest_us: 0, frames: Vec::new() };
        for (index, (peers, row)) in all.iter().zip(&head_rows).enumerate().take_while(|_| all.len() > 1) {
            // Each earlier record of the key will have moved every place in the queue on by about one.
            let shift = head_rows[..index].iter().map(|other| u32::from(other == row)).sum::<u32>();
            let mut guess = |number: u64| {
                self.row_keys.push([&row_key(keys.bytes(peers.key), value_suffix(number.wrapping_add(shift.into())))]);
            };
            let Some(stored) = rows.get(*row, self.slot).filter(|it| it.len() <= GUESSED_HEAD_BYTES_MAX) else {
                guess(0);
                continue;
            };
            decode_over(stored, &mut head)?;
            guess(head.next);
            for (frame, range_us) in head.frames.iter().zip(&self.ranges_us) {
                if frame.oldest_us < peers.time_us.saturating_sub(*range_us) {
                    (frame.start..head.next).take(2).for_each(&mut guess);
                }
            }
        }
        rows.unwatched().prefetch_keys(&self.row_keys.slices());
        Ok(head_rows)
    }

    /// Adds the values of some peers, and gives the aggregates as of their time. `row` is that of their key's head.
    /// It adds none, and gives none, if the step cannot retract all that it must first.
    fn add<T>(
        &mut self,
        rows: &mut Rows<'_>,
        row: Row,
        key: &[u8],
        time_us: u64,
        records: &[(Tag, T, V)],
    ) -> Result<Option<Vec<A>>> {
        let mut head = self.head_in(rows, row)?.unwrap_or_else(|| {
            self.purges.set(self.expiry_us(time_us), key);
            Head { first: 0, next: 0, newest_us: 0, frames: self.ranges_us.iter().map(|_| Frame::empty(0)).collect() }
        });
        self.retractions += 2 * records.len() * self.ranges_us.len();
        if !self.retract(rows, key, &mut head, time_us)? {
            return self.write(rows, row, &head).map(|()| None);
        }
        for (.., value) in records {
            head.frames.iter_mut().for_each(|frame| frame.accumulator.add(value));
            let value_row = row_of(rows, key, value_suffix(head.next))?;
            self.write(rows, value_row, &(time_us, value.clone()))?;
            head.next = head.next.checked_add(1).ok_or_else(damaged)?;
        }
        head.newest_us = time_us;
        // Twice as many go as come, so removing keeps up, and no record pays for a burst that came long before it.
        let mut removals = 0..2 * records.len();
        self.remove_spent(rows, key, &mut head, || removals.next().is_some())?;
        self.write(rows, row, &head)?;
        // Collecting in place would shrink the frames' memory, which costs more than new memory does.
        let mut aggregates = Vec::with_capacity(head.frames.len());
        aggregates.extend(head.frames.into_iter().map(|frame| frame.accumulator));
        Ok(Some(aggregates))
    }

    /// Takes out of each frame what is out of its range at `now_us`. Gives whether the step could take all of it.
    fn retract(&mut self, rows: &mut Rows<'_>, key: &[u8], head: &mut Head<A>, now_us: u64) -> Result<bool> {
        for (frame, range_us) in head.frames.iter_mut().zip(&self.ranges_us) {
            let from_us = now_us.saturating_sub(*range_us);
            if head.newest_us < from_us {
                // Starting afresh gives the same result whether or not a purge came first, even with rounding errors.
                *frame = Frame::empty(head.next);
            }
            while frame.start < head.next && frame.oldest_us < from_us {
                let row = row_of(rows, key, value_suffix(frame.start))?;
                let (time_us, value): (u64, V) = decode(rows.get(row, self.slot).ok_or_else(damaged)?)?;
                frame.oldest_us = time_us;
                if time_us < from_us {
                    let Some(left) = self.retractions.checked_sub(1) else { return Ok(false) };
                    self.retractions = left;
                    frame.accumulator.retract(&value);
                    frame.start += 1;
                }
            }
        }
        Ok(true)
    }

    /// Removes the rows of values that are in no frame, while it `may`. Gives whether any such are left.
    fn remove_spent(
        &self,
        rows: &mut Rows<'_>,
        key: &[u8],
        head: &mut Head<A>,
        mut may: impl FnMut() -> bool,
    ) -> Result<bool> {
        let end = head.frames.iter().map(|frame| frame.start).fold(head.next, u64::min);
        while head.first < end && may() {
            let row = row_of(rows, key, value_suffix(head.first))?;
            rows.put(row, self.slot, None);
            head.first += 1;
        }
        Ok(head.first < end)
    }

    /// Does this step's share of freeing rows. No record before `now_us` is still to come.
    fn purge(&mut self, step: &mut Step<'_>, now_us: u64, mut allowance: Allowance) -> Result<()> {
        while let Some(key) = allowance.next_due(&mut self.purges, &mut step.rows, now_us)? {
            let row = row_of(&mut step.rows, &key, HEAD)?;
            let mut head = self.head_in(&step.rows, row)?.ok_or_else(damaged)?;
            let expiry_us = self.expiry_us(head.newest_us);
            if expiry_us <= now_us {
                head.frames.fill_with(|| Frame::empty(head.next));
            }
            let is_unfinished = self.remove_spent(&mut step.rows, &key, &mut head, || allowance.take(1))?;
            if head.first >= head.next {
                step.rows.put(row, self.slot, None);
            } else {
                self.write(&mut step.rows, row, &head)?;
                self.purges.set(if is_unfinished { now_us } else { expiry_us }, &key);
            }
        }
        Ok(())
    }

    fn head_in(&self, rows: &Rows<'_>, row: Row) -> Result<Option<Head<A>>> {
        rows.get(row, self.slot).map(decode).transpose()
    }

    fn write(&mut self, rows: &mut Rows<'_>, row: Row, value: &impl Data) -> Result<()> {
        self.buffer.clear();
        encode_checked(value, &mut self.buffer)?;
        rows.put(row, self.slot, Some(&self.buffer));
        Ok(())
    }
}

impl<T: Data + Timed, V: Data, A: Accumulator<V>, F: Fn(&T) -> V + 'static> Operator for RollingAggregates<T, V, A, F> {
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let count = self.sorter.admit(step, &mut self.pipes.input, &self.pipes.side, &self.value_of)?;
        let mut released_count = 0;
        if !step.is_in_later_round() {
            self.queues.retractions = STEP_RETRACTIONS;
        }
        self.sorter.release(step, count, |step, Batch { peers, records, pass, .. }| {
            let (head_rows, mut records) =
                (self.queues.find_heads(&mut step.rows, step.keys, peers)?, records.drain(..));
            for (index, (&Peers { key, time_us, count }, row)) in peers.iter().zip(head_rows).enumerate() {
                let (key, own) = (step.keys.bytes(key), &records.as_slice()[..count]);
                let added = if *pass == Pass::Leave { &[] } else { own };
                let Some(aggregates) = self.queues.add(&mut step.rows, row, key, time_us, added)? else {
                    return Ok(index);
                };
                if *pass == Pass::Tally {
                    continue;
                }
                for (aggregates, (tag, record, _)) in std::iter::repeat_n(aggregates, count).zip(&mut records) {
                    catch(|| self.pipes.output.emit(step, tag, &mut Held::new(Rolling { record, aggregates })))
                        .map_err(|fault| step.stop_at(fault))?;
                }
                // Or else its own writes would be noted as those of the later stage's last record.
                step.rows.end_undo();
                released_count += count;
            }
            Ok(peers.len())
        })?;
        let allowance = Allowance::after_writing(step, released_count);
        self.queues.purge(step, self.sorter.deadlines.passed_us(), allowance)
    }

    fn find(&self, it: &mut Editing<'_>) -> Result<()> {
        it.keys.iter().try_for_each(|key| it.find_value(key, &row_key(key, HEAD)))?;
        self.sorter.find(it)
    }

    fn erase(&mut self, it: &mut Editing<'_>) -> Result<()> {
        for key in it.keys {
            let Some(head) = it.take(&row_key(key, HEAD), self.queues.slot)? else { continue };
            let Head::<A> { first, next, .. } = decode(&head)?;
            (first..next).try_for_each(|number| it.put_value(&row_key(key, value_suffix(number)), None))?;
        }
        self.queues.purges.remove_keys(it)?;
        self.sorter.erase(it)
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        let meta = self.sorter.unmark(from.meta)?;
        let (meta, purges) = if meta.is_empty() { Default::default() } else { postcard::from_bytes(meta)? };
        self.queues.slot = from.slots.claim(from.stage)?;
        self.queues.purges = Timers::restore(self.queues.slot, Purpose::Purges, purges)?;
        self.sorter.restore(Restore { meta, ..from })
    }

    fn inherit(&mut self, from: Bequest<'_>) -> Result<()> {
        check_at_rest(from.meta)?;
        let (meta, purges) = postcard::from_bytes(from.meta)?;
        if !from.is_discarded {
            let purges = Timers::restore(from.former_slot, Purpose::Purges, purges)?;
            self.queues.purges.inherit(purges, from.state, |_, key| from.portion.key(key))?;
        }
        self.sorter.inherit(Bequest { meta, ..from })
    }

    fn outliving_row(&self, row_key: &[u8], value: &[u8], check: KeyCheck<'_>) -> Result<Option<Vec<u8>>> {
        let waits = !is_head(row_key) && !is_value(row_key);
        waits.then(|| self.sorter.renew(value, &*self.value_of, check)).transpose()
    }

    fn suffix_bytes(&self) -> usize {
        SUFFIX_BYTES
    }

    fn check_value(&self, row_key: &[u8], value: &[u8]) -> Result<()> {
        if is_head(row_key) {
            Slot::check_record::<Head<A>>(value)
        } else if is_value(row_key) {
            Slot::check_record::<(u64, V)>(value)
        } else {
            self.sorter.check(value)
        }
    }

    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        let parts = (self.sorter.deadlines.cut(state)?, self.queues.purges.cut(state)?);
        self.sorter.mark(postcard::to_stdvec(&parts)?)
    }

    fn order(&self) -> Order {
        Order::Sorts
    }

    fn deadlines(&self) -> Option<&super::deadlines::Deadlines> {
        Some(&self.sorter.deadlines)
    }

    /// It has no chains.
    fn check_entry(&self, _: &[u8], _: &[u8]) -> Result<()> {
        Ok(())
    }

    fn timer_bytes(&self) -> usize {
        self.sorter.deadlines.timers.size_bytes() + self.queues.purges.size_bytes()
    }

    fn next_event_timer_us(&self) -> Option<u64> {
        self.sorter.deadlines.timers.next_us()
    }

    fn next_timer_us(&self) -> Option<u64> {
        let owes_purge = self.queues.purges.next_us().is_some_and(|due_us| due_us <= self.sorter.deadlines.passed_us());
        self.sorter.next_timer_us().or(owes_purge.then_some(0))
    }
}

/// Shows the aggregates that the key's latest record was given, and that record's time.
pub(crate) fn show<A: Data>(it: &mut Inspection<'_>) -> Result<()> {
    let head = it.value::<Head<A>>(&row_key(it.key, HEAD))?;
    it.add("as_of_us", &head.as_ref().map(|head| head.newest_us));
    let presenters = it.presenters;
    let shown = |frame: &Frame<A>| presented(&frame.accumulator, presenters);
    it.add("aggregates", &head.map(|head| Vec::from_iter(head.frames.iter().map(shown))));
    Ok(())
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_rolling: Head<u8>);
