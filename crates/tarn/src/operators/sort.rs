//! Sorting by event time.
//!
//! A key's records of one time are *peers*. They wait in rows of state, under the key, the time and a number, so a great
//! many can go to disk. One timer releases them together, once the watermark has passed their time.

use super::deadlines::Deadlines;
use super::values::Slot;
use super::{Bequest, ENGINE_SLOT, Operator, Order, Pipes, Restore};
use crate::encoding::fingerprint::{self, Tolerance};
use crate::encoding::{Data, afresh, decode, encode_checked};
use crate::fault::{Fault, Result};
use crate::lineage::Lineage;
use crate::pipe::{Pipe, Rank, Reader, Tag};
use crate::step::Step;
use crate::time::{AHEAD_MAX, Timed, micros, time_of};
use either::Either;
use serde::{Deserialize, Serialize};
use std::marker::PhantomData;
use std::sync::Arc;
use tarn_state::{Row, State};

/// What follows the key in the key of a row: a time or another number, and then a smaller number.
pub(super) type Suffix = (u64, u32);

pub(crate) const SUFFIX_BYTES: usize = size_of::<u64>() + size_of::<u32>();

pub(super) fn row_key(key: &[u8], (major, minor): Suffix) -> Vec<u8> {
    [key, &major.to_be_bytes(), &minor.to_be_bytes()].concat()
}

pub(super) fn row_of(step: &mut Step<'_>, key: &[u8], suffix: Suffix) -> Result<Row> {
    step.rows.resolve(&row_key(key, suffix))
}

pub(super) fn key_of_row(row_key: &[u8]) -> &[u8] {
    &row_key[..row_key.len().saturating_sub(SUFFIX_BYTES)]
}

pub(super) fn damaged() -> Fault {
    Fault::new("its stored records are damaged")
}

/// Records that wait for the watermark, each with an `E` that the job's code made of it when it came.
pub(super) struct Sorter<T, E> {
    pub slot: u8,
    pub deadlines: Deadlines,
    types: PhantomData<(T, E)>,
}

/// One key's records of one time, in an order that depends only on their contents: that of their encodings, or for
/// those with a hash map or set, whose encodings vary, that of their fingerprints.
pub(super) struct Peers<T, E> {
    pub key: Vec<u8>,
    pub time_us: u64,
    pub records: Vec<(Tag, T, E)>,
}

/// The last read mark that has passed, and the next, which waits until event time has reached `until_us`.
#[derive(Default, Serialize, Deserialize)]
struct Marks {
    passed_us: u64,
    held_us: u64,
    until_us: u64,
}

/// The start of a waiting record's row. Only the first of the peers keeps their count up to date.
type Header = (u32, Lineage);

impl<T: Data + Timed, E: Data> Sorter<T, E> {
    pub fn new() -> Self {
        Sorter { slot: 0, deadlines: Deadlines::default(), types: PhantomData }
    }

    /// Stores the step's records, and gives how many there were.
    pub fn admit(
        &mut self,
        step: &mut Step<'_>,
        input: &mut Reader<T>,
        late: &Pipe<T>,
        extract: &Arc<impl Fn(&T) -> E + 'static>,
    ) -> Result<usize> {
        let records = input.read();
        let count = records.len();
        step.attempt_each(records, &mut late.write(), |step, late, tag, record| {
            let time_us = time_of(&record);
            if time_us < self.deadlines.watermark_of(step, tag.key) {
                step.count_late();
                late.push(tag, record);
                return Ok(());
            }
            if step.wants_spot_check() {
                let (extract, record) = (extract.clone(), record.clone());
                step.spot_check(tag.key, move |sandbox| {
                    sandbox.emit([extract(&afresh(&record))]);
                    Ok(())
                })?;
            }
            let mut value = postcard::to_stdvec::<Header>(&(1, step.lineage_to_store(tag.lineage)))?;
            let extracted = extract(&record);
            encode_checked(&record, &mut value)?;
            encode_checked(&extracted, &mut value)?;
            step.rows.note_kept(step.keys.bytes(tag.key), fingerprint::of_value(&(&record, extracted)));
            self.store(step, tag, time_us, &value)
        })?;
        Ok(count)
    }

    fn store(&mut self, step: &mut Step<'_>, tag: Tag, time_us: u64, value: &[u8]) -> Result<()> {
        let key = step.keys.bytes(tag.key).to_vec();
        let mut row = row_of(step, &key, (time_us, 0))?;
        match step.rows.get(row, self.slot).map(postcard::take_from_bytes::<Header>).transpose()? {
            None => self.deadlines.timers.set(time_us + 1, &[&key[..], &time_us.to_be_bytes()].concat()),
            Some(((count, lineage), record)) => {
                let header = postcard::to_stdvec::<Header>(&(count.checked_add(1).ok_or_else(damaged)?, lineage))?;
                let first = [&header[..], record].concat();
                step.rows.put(row, self.slot, Some(&first));
                row = row_of(step, &key, (time_us, count))?;
            }
        }
        step.rows.put(row, self.slot, Some(value));
        Ok(())
    }

    /// Follows the watermark, and gives `released` the peers that it has passed, earliest first.
    pub fn release(
        &mut self,
        step: &mut Step<'_>,
        admitted_count: usize,
        mut released: impl FnMut(&mut Step<'_>, Peers<T, E>) -> Result<()>,
    ) -> Result<()> {
        for timer in self.deadlines.advance(step, admitted_count)? {
            let (key, time) = timer.split_last_chunk().ok_or_else(damaged)?;
            let peers = self.take(step, key, u64::from_be_bytes(*time))?;
            released(step, peers)?;
        }
        if step.watermark.read_us > 0 { self.hold_read_mark(step) } else { Ok(()) }
    }

    /// Lets a [read mark](tarn_protocol::Watermark::read_us) pass only once the records that came before it have left.
    fn hold_read_mark(&mut self, step: &mut Step<'_>) -> Result<()> {
        let row = step.rows.resolve(&[b"\xffmark", &[self.slot][..]].concat())?;
        if self.deadlines.timers.next_us().is_none() {
            step.rows.unwatched().clear(row, ENGINE_SLOT);
            return Ok(());
        }
        let mut marks: Marks = step.rows.get(row, ENGINE_SLOT).map_or(Ok(Marks::default()), postcard::from_bytes)?;
        if marks.until_us <= self.deadlines.passed_us() {
            // A record from the far future must not hold the mark until its time comes.
            let until_us = self.deadlines.timers.latest_us.min(step.input.clock_us + micros(AHEAD_MAX));
            marks = Marks { passed_us: marks.held_us, held_us: step.watermark.read_us, until_us };
            step.rows.unwatched().set(row, ENGINE_SLOT, &postcard::to_stdvec(&marks)?);
        }
        step.watermark.read_us = marks.passed_us;
        Ok(())
    }

    fn take(&mut self, step: &mut Step<'_>, key: &[u8], time_us: u64) -> Result<Peers<T, E>> {
        let (mut stored, mut count) = (Vec::new(), 1);
        while stored.len() < count as usize {
            let row = row_of(step, key, (time_us, stored.len() as u32))?;
            let value = step.rows.get(row, self.slot).ok_or_else(damaged)?;
            let ((noted_count, lineage), record) = postcard::take_from_bytes::<Header>(value)?;
            count = count.max(noted_count);
            let decoded: (T, E) = decode(record)?;
            let print = (count > 1).then(|| fingerprint::of(&decoded, Tolerance::Sent));
            let contents = match print.filter(|print| print.has_unordered) {
                Some(print) => Either::Right(print.hash),
                None => Either::Left(record.to_vec()),
            };
            stored.push((contents, lineage.0, decoded));
            step.rows.put(row, self.slot, None);
        }
        stored.sort_unstable_by(|one, other| (&one.0, one.1).cmp(&(&other.0, other.1)));
        let key_id = step.keys.add_timed(key, time_us);
        let records = stored.into_iter().map(|(_, lineage, (record, extracted))| {
            (Tag { rank: Rank::FIRST, key: key_id, lineage: Lineage(lineage) }, record, extracted)
        });
        Ok(Peers { key: key.to_vec(), time_us, records: records.collect() })
    }

    /// Fails if it could not read this row of a waiting record.
    pub fn check(&self, value: &[u8]) -> Result<()> {
        Slot::check_record::<(T, E)>(postcard::take_from_bytes::<Header>(value)?.1)
    }

    pub fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        (self.deadlines, self.slot) = Deadlines::restore(from)?;
        Ok(())
    }

    pub fn inherit(&mut self, from: Bequest<'_>) -> Result<()> {
        let portion = from.portion;
        self.deadlines.inherit(from, |timer| {
            let (key, _) = timer.split_last_chunk::<{ size_of::<u64>() }>()?;
            portion.has_key(key).then(|| timer.to_vec())
        })
    }
}

pub(crate) struct Sort<T, O, F> {
    pipes: Pipes<T, T, T>,
    tie_break: Arc<F>,
    sorter: Sorter<T, O>,
}

impl<T: Data + Timed, O: Data, F> Sort<T, O, F> {
    pub fn new(pipes: Pipes<T, T, T>, tie_break: Arc<F>) -> Self {
        Sort { pipes, tie_break, sorter: Sorter::new() }
    }
}

impl<T: Data + Timed, O: Data + Ord, F: Fn(&T) -> O + 'static> Operator for Sort<T, O, F> {
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let count = self.sorter.admit(step, &mut self.pipes.input, &self.pipes.side, &self.tie_break)?;
        let mut output = self.pipes.output.write();
        self.sorter.release(step, count, |_, mut peers| {
            peers.records.sort_by(|(.., one), (.., other)| one.cmp(other));
            peers.records.into_iter().for_each(|(tag, record, _)| output.push(tag, record));
            Ok(())
        })
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        self.sorter.restore(from)
    }

    fn inherit(&mut self, from: Bequest<'_>) -> Result<()> {
        self.sorter.inherit(from)
    }

    fn key_of_row<'a>(&self, row_key: &'a [u8]) -> &'a [u8] {
        key_of_row(row_key)
    }

    fn check_value(&self, _: &[u8], value: &[u8]) -> Result<()> {
        self.sorter.check(value)
    }

    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        self.sorter.deadlines.cut(state)
    }

    fn order(&self) -> Order {
        Order::Sorts
    }

    fn timer_bytes(&self) -> usize {
        self.sorter.deadlines.timers.size_bytes()
    }

    fn next_timer_us(&self) -> Option<u64> {
        self.sorter.deadlines.next_timer_us()
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_sort: Header);
