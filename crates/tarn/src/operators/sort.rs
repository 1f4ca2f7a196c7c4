//! Sorting by event time.
//!
//! A key's records of one time are *peers*. They wait in rows of state, under the key, the time and a number, so a great
//! many can go to disk. One timer releases them together, once the watermark has passed their time.
//!
//! Records are stored and released in batches, so that the waits for their rows overlap.

use super::deadlines::Deadlines;
use super::values::Slot;
use super::{Bequest, ENGINE_SLOT, KeyCheck, Operator, Order, Pipes, Restore};
use crate::api::time::{AHEAD_MAX, Timed, micros, time_of};
use crate::encoding::fingerprint::{self, Tolerance};
use crate::encoding::{Data, afresh, decode, encode_checked};
use crate::plan::graph::Wiring;
use crate::step::fault::{Fault, Result, catch};
use crate::step::fusion::Held;
use crate::step::lineage::Lineage;
use crate::step::packed::Packed;
use crate::step::pipe::{Pipe, Rank, Reader, Tag};
use crate::step::rows::Rows;
use crate::step::{KeyId, Step};
use crate::task::editing::Editing;
use either::Either;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::sync::Arc;
use tarn_state::{Row, State};

/// What follows the key in the key of a row: a time or another number, and then a smaller number.
pub(super) type Suffix = (u64, u32);

pub(crate) const SUFFIX_BYTES: usize = size_of::<u64>() + size_of::<u32>();

/// How many sets of peers are released at a time. Their rows and records fit in the processor's cache.
const BATCH_PEERS: usize = 96;

#[inline]
pub(super) fn row_key(key: &[u8], (major, minor): Suffix) -> SmallVec<[u8; 64]> {
    let mut bytes = SmallVec::from_elem(0, key.len() + SUFFIX_BYTES);
    let (start, suffix) = bytes.split_at_mut(key.len());
    start.copy_from_slice(key);
    suffix[..size_of::<u64>()].copy_from_slice(&major.to_be_bytes());
    suffix[size_of::<u64>()..].copy_from_slice(&minor.to_be_bytes());
    bytes
}

pub(super) fn row_of(rows: &mut Rows<'_>, key: &[u8], suffix: Suffix) -> Result<Row> {
    rows.resolve(&row_key(key, suffix))
}

fn key_and_time(timer: &[u8]) -> Result<(&[u8], u64)> {
    timer.split_last_chunk().map(|(key, time)| (key, u64::from_be_bytes(*time))).ok_or_else(damaged)
}

pub(super) fn damaged() -> Fault {
    Fault::new("its stored records are damaged")
}

/// Records that wait for the watermark, each with an `E` that the job's code made of it when it came.
pub(super) struct Sorter<T, E> {
    pub slot: u8,
    pub deadlines: Deadlines,
    release: Release,
    /// Only if its own records reach a stage that goes by it. A task has one mark, for all its branches.
    holds_read_mark: bool,
    batch: Batch<T, E>,
    row_keys: Packed,
}

/// When records leave, and in which order a key's peers do.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Release {
    /// Once the watermark has passed them, in an order that depends only on their contents: that of their encodings, or
    /// for those with a hash map or set, whose encodings vary, that of their fingerprints.
    ByContents,
    /// At the same time, in the order in which they came.
    AsTheyCame,
    /// By their contents, in the step in which they come. They must come from a sort, which keeps peers together.
    AtOnce,
}

/// Records that are released together.
pub(super) struct Batch<T, E> {
    pub peers: Vec<Peers>,
    /// Those of each set of peers in turn.
    pub records: Vec<(Tag, T, E)>,
}

/// One key's records of one time.
#[derive(Clone, Copy)]
pub(super) struct Peers {
    pub key: KeyId,
    pub time_us: u64,
    pub count: usize,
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
    pub fn new(wiring: &Wiring<'_>, release: Release) -> Self {
        let batch = Batch { peers: Vec::new(), records: Vec::new() };
        let holds_read_mark = wiring.destinations.iter().any(|port| wiring.graph.ports.leads_to_mark_reader(*port));
        Sorter {
            slot: 0,
            deadlines: Deadlines::default(),
            release,
            holds_read_mark,
            batch,
            row_keys: Packed::default(),
        }
    }

    /// Stores the step's records, and gives how many there were.
    pub fn admit(
        &mut self,
        step: &mut Step<'_>,
        input: &mut Reader<T>,
        late: &Pipe<T>,
        extract: &Arc<impl Fn(&T) -> E + 'static>,
    ) -> Result<usize> {
        self.admit_from(step, input.read(), |_, watermark_us| watermark_us, late, extract)
    }

    /// The same, but `oldest_us` makes of a key and its watermark the earliest time that is not late.
    pub fn admit_from(
        &mut self,
        step: &mut Step<'_>,
        records: impl ExactSizeIterator<Item = (Tag, T)>,
        oldest_us: impl Fn(&[u8], u64) -> u64,
        late: &Pipe<T>,
        extract: &Arc<impl Fn(&T) -> E + 'static>,
    ) -> Result<usize> {
        let (count, mut row_keys, mut values) = (records.len(), Packed::default(), Packed::default());
        step.attempt_each(records, &mut late.write(), |step, late, tag, record| {
            let time_us = time_of(&record);
            if time_us < oldest_us(step.keys.bytes(tag.key), self.deadlines.watermark_of(step, tag.key)) {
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
            let (header, extracted): (Header, _) = ((1, step.lineage_to_store(tag.lineage)), extract(&record));
            let key = step.keys.bytes(tag.key);
            step.rows.note_kept(key, fingerprint::of_value(&(&record, &extracted)));
            values.try_push(|value| {
                *value = postcard::to_extend(&header, std::mem::take(value))?;
                encode_checked(&record, value)?;
                encode_checked(&extracted, value)
            })?;
            row_keys.push([&row_key(key, (time_us, 0))]);
            Ok(())
        })?;
        if row_keys.len() > 0 {
            let firsts = step.rows.resolve_all(&row_keys.slices())?.to_vec();
            for ((first, row_key), value) in firsts.into_iter().zip(row_keys.iter()).zip(values.iter()) {
                self.store(&mut step.rows, first, &row_key[..row_key.len() - size_of::<u32>()], value)?;
            }
        }
        Ok(count)
    }

    /// `row` is that of the first of the record's peers, and `timer` is their key and time.
    fn store(&mut self, rows: &mut Rows<'_>, mut row: Row, timer: &[u8], value: &[u8]) -> Result<()> {
        let (key, time_us) = key_and_time(timer)?;
        match rows.get(row, self.slot).map(postcard::take_from_bytes::<Header>).transpose()? {
            None => self.deadlines.timers.set(time_us + 1, timer),
            Some(((count, lineage), record)) => {
                let header = postcard::to_stdvec::<Header>(&(count.checked_add(1).ok_or_else(damaged)?, lineage))?;
                let first = [&header[..], record].concat();
                rows.put(row, self.slot, Some(&first));
                row = row_of(rows, key, (time_us, count))?;
            }
        }
        rows.put(row, self.slot, Some(value));
        Ok(())
    }

    /// Follows the watermark, and gives `released` the peers that it has passed, earliest first.
    pub fn release(
        &mut self,
        step: &mut Step<'_>,
        admitted_count: usize,
        mut released: impl FnMut(&mut Step<'_>, &mut Batch<T, E>) -> Result<()>,
    ) -> Result<()> {
        let due = match self.release {
            // Only a stage that waited for the watermark, as it did up to stored format 28, has records from earlier steps.
            Release::AtOnce if admitted_count > 0 || step.timers_max(0) > 0 => self.deadlines.drain(step)?,
            _ => self.deadlines.advance(step, admitted_count)?,
        };
        for timers in due.slices().chunks(BATCH_PEERS) {
            self.row_keys.clear();
            timers.iter().for_each(|timer| self.row_keys.push([timer, &0u32.to_be_bytes()]));
            let firsts = step.rows.resolve_all(&self.row_keys.slices())?.to_vec();
            firsts.into_iter().zip(timers).try_for_each(|(first, timer)| self.take(step, first, timer))?;
            released(step, &mut self.batch)?;
            self.batch.peers.clear();
            self.batch.records.clear();
            self.batch.records.shrink_to(2 * BATCH_PEERS);
        }
        if step.watermark.read_us > 0 { self.hold_read_mark(step) } else { Ok(()) }
    }

    /// Lets a [read mark](tarn_protocol::Watermark::read_us) pass only once the records that came before it have left.
    fn hold_read_mark(&mut self, step: &mut Step<'_>) -> Result<()> {
        let row = step.rows.resolve(&[b"\xffmark", &[self.slot][..]].concat())?;
        if !self.holds_read_mark || self.deadlines.timers.next_us().is_none() {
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

    /// Moves one set of peers from their rows to the batch.
    fn take(&mut self, step: &mut Step<'_>, first: Row, timer: &[u8]) -> Result<()> {
        let (key, time_us) = key_and_time(timer)?;
        let key_id = step.keys.add_timed(key, time_us);
        let (mut unsorted, mut number, mut count) = (Vec::new(), 0, 1);
        while number < count {
            let row = if number == 0 { first } else { row_of(&mut step.rows, key, (time_us, number))? };
            let value = step.rows.get(row, self.slot).ok_or_else(damaged)?;
            let ((noted_count, lineage), encoded) = postcard::take_from_bytes::<Header>(value)?;
            (number, count) = (number + 1, count.max(noted_count));
            let (decoded, tag): ((T, E), _) = (decode(encoded)?, Tag { rank: Rank::FIRST, key: key_id, lineage });
            if count == 1 || self.release == Release::AsTheyCame {
                self.batch.records.push((tag, decoded.0, decoded.1));
            } else {
                let print = fingerprint::of(&decoded, Tolerance::Sent);
                let contents =
                    if print.has_unordered { Either::Right(print.hash) } else { Either::Left(encoded.to_vec()) };
                unsorted.push(((contents, lineage.0), (tag, decoded.0, decoded.1)));
            }
            step.rows.put(row, self.slot, None);
        }
        unsorted.sort_unstable_by(|one, other| one.0.cmp(&other.0));
        self.batch.records.extend(unsorted.into_iter().map(|(_, record)| record));
        self.batch.peers.push(Peers { key: key_id, time_us, count: count as usize });
        Ok(())
    }

    /// Fails if it could not read this row of a waiting record.
    pub fn check(&self, value: &[u8]) -> Result<()> {
        Slot::check_record::<(T, E)>(postcard::take_from_bytes::<Header>(value)?.1)
    }

    /// The row of a record that outlives its stage's other state. `extract` may be other code than it came under.
    pub fn renew(&self, value: &[u8], extract: impl Fn(&T) -> E, check: KeyCheck<'_>) -> Result<Vec<u8>> {
        let (header, encoded) = postcard::take_from_bytes::<Header>(value)?;
        let ((record, _), mut row): ((T, E), _) = (decode(encoded)?, postcard::to_stdvec(&header)?);
        check(&record)?;
        encode_checked(&record, &mut row)?;
        encode_checked(&extract(&record), &mut row).map(|()| row)
    }

    /// Asks for a step at once while records are due.
    pub fn next_timer_us(&self) -> Option<u64> {
        match self.release {
            Release::AtOnce => self.deadlines.timers.next_us().map(|_| 0),
            _ => self.deadlines.next_timer_us(),
        }
    }

    /// Notes the keys that have a record waiting.
    pub fn find(&self, it: &mut Editing<'_>) -> Result<()> {
        self.deadlines.timers.find(it, &|timer| key_and_time(timer).ok().map(|(key, _)| key))
    }

    /// Drops the records that wait.
    pub fn erase(&mut self, it: &mut Editing<'_>) -> Result<()> {
        let keys = it.keys;
        let is_own = |timer: &[u8]| key_and_time(timer).is_ok_and(|(key, _)| keys.contains(key));
        for timer in self.deadlines.timers.remove(it, &is_own)? {
            let ((key, time_us), mut number) = (key_and_time(&timer)?, 0);
            while it.take(&row_key(key, (time_us, number)), self.slot)?.is_some() {
                number += 1;
            }
        }
        Ok(())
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
    pub fn new(pipes: Pipes<T, T, T>, tie_break: Arc<F>, wiring: &Wiring<'_>) -> Self {
        Sort { pipes, tie_break, sorter: Sorter::new(wiring, Release::ByContents) }
    }
}

impl<T: Data + Timed, O: Data + Ord, F: Fn(&T) -> O + 'static> Operator for Sort<T, O, F> {
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let count = self.sorter.admit(step, &mut self.pipes.input, &self.pipes.side, &self.tie_break)?;
        self.sorter.release(step, count, |step, batch| {
            for peers in batch.records.chunk_by_mut(|(one, ..), (other, ..)| one.key.index() == other.key.index()) {
                peers.sort_by(|(.., one), (.., other)| one.cmp(other));
            }
            let mut records = batch.records.drain(..);
            catch(|| records.try_for_each(|(tag, record, _)| self.pipes.output.emit(step, tag, &mut Held::new(record))))
                .map_err(|fault| step.stop_at(fault))
        })
    }

    fn find(&self, it: &mut Editing<'_>) -> Result<()> {
        self.sorter.find(it)
    }

    fn erase(&mut self, it: &mut Editing<'_>) -> Result<()> {
        self.sorter.erase(it)
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        self.sorter.restore(from)
    }

    fn inherit(&mut self, from: Bequest<'_>) -> Result<()> {
        self.sorter.inherit(from)
    }

    fn suffix_bytes(&self) -> usize {
        SUFFIX_BYTES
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

    fn deadlines(&self) -> Option<&Deadlines> {
        Some(&self.sorter.deadlines)
    }

    /// It has no chains.
    fn check_entry(&self, _: &[u8], _: &[u8]) -> Result<()> {
        Ok(())
    }

    fn timer_bytes(&self) -> usize {
        self.sorter.deadlines.timers.size_bytes()
    }

    fn next_event_timer_us(&self) -> Option<u64> {
        self.sorter.deadlines.timers.next_us()
    }

    fn next_timer_us(&self) -> Option<u64> {
        self.sorter.next_timer_us()
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_sort: Header; u64 = crate::step::lineage::HAS_CAUSE);
