//! Sorting by event time.
//!
//! A key's records of one time are *peers*. They wait in rows of state, under the key, the time and a number, so a great
//! many can go to disk. One timer releases them together, once the watermark has passed their time.
//!
//! Records are stored and released in batches, so that the waits for their rows overlap.
//!
//! A step releases only so many records. More peers than it can take [leave in slices](slices), and a stage may also need
//! several steps to get ready for some. The sorter is then [`midway`], and each step goes on with that instant, whatever
//! its watermark.

mod slices;

use super::deadlines::Deadlines;
use super::midway::{self, check_at_rest};
use super::timers::STEP_TIMERS_MAX;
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
use slices::{Cursor, MOVED_FIRST, SLICE_RECORDS};
use smallvec::SmallVec;
use std::cmp::Ordering;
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
    /// Comes before the contents in the order of peers.
    tie_break: fn(&E, &E) -> Ordering,
    /// Whether its stage must see all of a key's peers before any can leave.
    tallies: bool,
    /// While it is midway, the time through which its timers must fire.
    midway_us: Option<u64>,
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
    /// By their contents, in the step in which they come. They must come from a sort, which keeps peers together unless
    /// it is midway. Only then, or while this one is midway too, do any wait.
    AtOnce,
}

/// Records that are released together.
pub(super) struct Batch<T, E> {
    pub peers: Vec<Peers>,
    /// Those of each set of peers in turn.
    pub records: Vec<(Tag, T, E)>,
    pub pass: Pass,
    /// The rows of its records, in any order within each set.
    rows: Vec<Row>,
}

/// What a stage is to do with a batch.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Pass {
    /// All of its work.
    Whole,
    /// Only take the records into account. They are a slice of their peers, and will come again.
    Tally,
    /// Only let them leave.
    Leave,
}

impl<T, E> Batch<T, E> {
    fn clear(&mut self) {
        self.peers.clear();
        self.records.clear();
        self.records.shrink_to(2 * BATCH_PEERS);
        self.rows.clear();
        self.rows.shrink_to(2 * BATCH_PEERS);
    }
}

/// Is given a batch, and says for how many of its sets of peers it was ready. The others will come again.
pub(super) trait Released<T, E>: FnMut(&mut Step<'_>, &mut Batch<T, E>) -> Result<usize> {}

impl<T, E, F: FnMut(&mut Step<'_>, &mut Batch<T, E>) -> Result<usize>> Released<T, E> for F {}

/// A waiting record, with its place among its peers.
struct Peer<T, E> {
    record: T,
    extracted: E,
    contents: Either<Vec<u8>, u64>,
    lineage: Lineage,
    tie_break: fn(&E, &E) -> Ordering,
}

impl<T, E> Peer<T, E> {
    fn order(&self, other: &Self) -> Ordering {
        let by_contents = || (&self.contents, self.lineage.0).cmp(&(&other.contents, other.lineage.0));
        (self.tie_break)(&self.extracted, &other.extracted).then_with(by_contents)
    }

    fn leave(self, key: KeyId) -> (Tag, T, E) {
        (Tag { rank: Rank::FIRST, key, lineage: self.lineage }, self.record, self.extracted)
    }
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
        let batch = Batch { peers: Vec::new(), records: Vec::new(), pass: Pass::Whole, rows: Vec::new() };
        let holds_read_mark = wiring.destinations.iter().any(|port| wiring.graph.ports.leads_to_mark_reader(*port));
        Sorter {
            slot: 0,
            deadlines: Deadlines::default(),
            release,
            tie_break: |_, _| Ordering::Equal,
            tallies: false,
            midway_us: None,
            holds_read_mark,
            batch,
            row_keys: Packed::default(),
        }
    }

    /// Has its stage [tally](Pass::Tally) all of a key's peers before the first leaves.
    pub fn tallying(self) -> Self {
        Sorter { tallies: true, ..self }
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
        if let Some(cursor) = rows.get(row, self.slot).map(Cursor::read).transpose()?.flatten() {
            return self.store_behind(rows, (row, cursor), timer, value);
        }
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

    /// Follows the watermark, and gives `released` the peers that it has passed, earliest first. Each record counts as a timer.
    pub fn release(
        &mut self,
        step: &mut Step<'_>,
        admitted_count: usize,
        mut released: impl Released<T, E>,
    ) -> Result<()> {
        self.deadlines.follow(step);
        let ((until_us, most), mut spent, mut due) = (self.reach(step, admitted_count), 0, Packed::default());
        while spent < most {
            due.clear();
            let count = BATCH_PEERS.min(most - spent);
            self.deadlines.timers.fire(step.rows.unwatched(), until_us, count, |timer| due.push([timer]))?;
            if due.len() == 0 || !self.release_due(step, &due.slices(), (&mut spent, most), &mut released)? {
                break;
            }
        }
        step.count_timers(spent);
        let next_us = self.deadlines.timers.next_us();
        if self.release == Release::AtOnce && most > 0 {
            self.midway_us = Some(u64::MAX);
        }
        self.midway_us.take_if(|midway_us| next_us.is_none_or(|next_us| next_us > *midway_us));
        if self.midway_us.is_some() {
            step.unfinished_us = next_us.map(|due_us| due_us - 1).into_iter().chain(step.unfinished_us).min();
        }
        self.deadlines.wait_or_hold_back(step, self.release != Release::AtOnce);
        if step.watermark.read_us > 0 { self.hold_read_mark(step) } else { Ok(()) }
    }

    /// The time through which its timers may fire in this round, and how many records may leave.
    fn reach(&self, step: &Step<'_>, admitted_count: usize) -> (u64, usize) {
        let most = step.timers_max(admitted_count);
        if self.release == Release::AtOnce {
            // If it is not midway, it has records from earlier steps only if it waited for the watermark, as it did up to
            // stored format 28.
            let may_release = admitted_count > 0 || most > 0 || self.midway_us.is_some();
            let most = if may_release { admitted_count + STEP_TIMERS_MAX } else { 0 };
            return (step.unfinished_us.unwrap_or(u64::MAX), most);
        }
        match self.midway_us {
            Some(midway_us) => (midway_us, most.max(BATCH_PEERS)),
            None => (self.deadlines.round_end_us(step).unwrap_or(step.watermark.time_us), most),
        }
    }

    /// Releases the peers of timers that have fired, and sets again those of any that must wait. Gives whether more may follow.
    fn release_due(
        &mut self,
        step: &mut Step<'_>,
        timers: &[&[u8]],
        (spent, most): (&mut usize, usize),
        released: &mut impl Released<T, E>,
    ) -> Result<bool> {
        self.row_keys.clear();
        timers.iter().for_each(|timer| self.row_keys.push([timer, &0u32.to_be_bytes()]));
        let firsts = step.rows.resolve_all(&self.row_keys.slices())?.to_vec();
        let (mut done, mut is_stuck) = (0, false);
        while done < timers.len() && !is_stuck && *spent < most + SLICE_RECORDS as usize {
            for (first, timer) in firsts.iter().zip(timers).skip(done) {
                if self.batch.records.len() >= SLICE_RECORDS as usize || !self.take(step, *first, timer)? {
                    break;
                }
            }
            let taken = self.batch.peers.len().max(1);
            let finished = if self.batch.peers.is_empty() {
                *spent += SLICE_RECORDS as usize;
                usize::from(self.release_slice(step, firsts[done], timers[done], released)?)
            } else {
                *spent += self.batch.records.len();
                self.hand_over(step, Pass::Whole, released)?
            };
            (done, is_stuck) = (done + finished, finished < taken);
        }
        for (index, timer) in timers[done..].iter().enumerate() {
            let due_us = key_and_time(timer)?.1 + 1;
            self.midway_us = self.midway_us.max((is_stuck && index == 0).then_some(due_us));
            self.deadlines.timers.set(due_us, timer);
        }
        Ok(done == timers.len())
    }

    /// Gives the stage the batch, and removes the rows of what has left. Gives for how many sets of peers it was ready.
    fn hand_over(&mut self, step: &mut Step<'_>, pass: Pass, released: &mut impl Released<T, E>) -> Result<usize> {
        self.batch.pass = pass;
        let ready = released(step, &mut self.batch)?;
        // Or else these writes would be noted as those of a later stage's last record.
        step.rows.end_undo();
        if pass != Pass::Tally {
            let count = self.batch.peers[..ready].iter().map(|peers| peers.count).sum();
            self.batch.rows[..count].iter().for_each(|row| step.rows.put(*row, self.slot, None));
        }
        self.batch.clear();
        Ok(ready)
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

    /// Adds one set of peers to the batch, unless they are so many that they must leave in slices.
    fn take(&mut self, step: &mut Step<'_>, first: Row, timer: &[u8]) -> Result<bool> {
        let (key, time_us) = key_and_time(timer)?;
        let value = step.rows.get(first, self.slot).ok_or_else(damaged)?;
        let (count, _) = postcard::take_from_bytes::<u32>(value)?;
        if !(1..=SLICE_RECORDS).contains(&count) {
            return Ok(false);
        }
        let key_id = step.keys.add_timed(key, time_us);
        self.batch.peers.push(Peers { key: key_id, time_us, count: count as usize });
        if count == 1 {
            let ((_, lineage), encoded) = postcard::take_from_bytes::<Header>(value)?;
            let (record, extracted) = decode(encoded)?;
            self.batch.records.push((Tag { rank: Rank::FIRST, key: key_id, lineage }, record, extracted));
            self.batch.rows.push(first);
            return Ok(true);
        }
        let mut peers = Vec::with_capacity(count as usize);
        for number in 0..count {
            let row = if number == 0 { first } else { row_of(&mut step.rows, key, (time_us, number))? };
            peers.push(self.peer_in(&step.rows, row)?);
            self.batch.rows.push(row);
        }
        if self.release != Release::AsTheyCame {
            peers.sort_unstable_by(Peer::order);
        }
        self.batch.records.extend(peers.into_iter().map(|peer| peer.leave(key_id)));
        Ok(true)
    }

    fn peer_in(&self, rows: &Rows<'_>, row: Row) -> Result<Peer<T, E>> {
        let value = rows.get(row, self.slot).ok_or_else(damaged)?;
        let ((_, lineage), encoded) = postcard::take_from_bytes::<Header>(value)?;
        let decoded: (T, E) = decode(encoded)?;
        let contents = match self.release {
            Release::AsTheyCame => Either::Right(0),
            _ => match fingerprint::of(&decoded, Tolerance::Sent) {
                print if print.has_unordered => Either::Right(print.hash),
                _ => Either::Left(encoded.to_vec()),
            },
        };
        Ok(Peer { record: decoded.0, extracted: decoded.1, contents, lineage, tie_break: self.tie_break })
    }

    /// Fails if it could not read this row of a waiting record.
    pub fn check(&self, value: &[u8]) -> Result<()> {
        if Cursor::read(value)?.is_some() {
            return Ok(());
        }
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
            _ if self.midway_us.is_some() => Some(0),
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
            let (key, time_us) = key_and_time(&timer)?;
            let Some(first) = it.take(&row_key(key, (time_us, 0)), self.slot)? else { continue };
            let count = match Cursor::read(&first)? {
                Some(cursor) => cursor.count,
                None => postcard::take_from_bytes::<u32>(&first)?.0,
            };
            let mut numbers = (1..count).chain((count > SLICE_RECORDS).then_some(MOVED_FIRST));
            numbers.try_for_each(|number| it.take(&row_key(key, (time_us, number)), self.slot).map(drop))?;
        }
        Ok(())
    }

    /// Marks its stage's whole meta, if it is midway.
    pub fn mark(&self, meta: Vec<u8>) -> Result<Vec<u8>> {
        midway::mark(self.midway_us, meta)
    }

    /// Takes any such mark off.
    pub fn unmark<'a>(&mut self, mut meta: &'a [u8]) -> Result<&'a [u8]> {
        (self.midway_us, meta) = midway::unmark(meta)?;
        Ok(meta)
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

impl<T: Data + Timed, O: Data + Ord, F> Sort<T, O, F> {
    pub fn new(pipes: Pipes<T, T, T>, tie_break: Arc<F>, wiring: &Wiring<'_>) -> Self {
        Sort { pipes, tie_break, sorter: Sorter { tie_break: O::cmp, ..Sorter::new(wiring, Release::ByContents) } }
    }
}

impl<T: Data + Timed, O: Data + Ord, F: Fn(&T) -> O + 'static> Operator for Sort<T, O, F> {
    fn run(&mut self, step: &mut Step<'_>) -> Result<()> {
        let count = self.sorter.admit(step, &mut self.pipes.input, &self.pipes.side, &self.tie_break)?;
        self.sorter.release(step, count, |step, batch| {
            let mut records = batch.records.drain(..);
            catch(|| {
                records.try_for_each(|(tag, record, _)| self.pipes.output.emit(step, tag, &mut Held::new(record)))
            })
            .map_err(|fault| step.stop_at(fault))?;
            Ok(batch.peers.len())
        })
    }

    fn find(&self, it: &mut Editing<'_>) -> Result<()> {
        self.sorter.find(it)
    }

    fn erase(&mut self, it: &mut Editing<'_>) -> Result<()> {
        self.sorter.erase(it)
    }

    fn restore(&mut self, from: Restore<'_>) -> Result<()> {
        let meta = self.sorter.unmark(from.meta)?;
        self.sorter.restore(Restore { meta, ..from })
    }

    fn inherit(&mut self, from: Bequest<'_>) -> Result<()> {
        check_at_rest(from.meta)?;
        self.sorter.inherit(from)
    }

    fn suffix_bytes(&self) -> usize {
        SUFFIX_BYTES
    }

    fn check_value(&self, _: &[u8], value: &[u8]) -> Result<()> {
        self.sorter.check(value)
    }

    fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        self.sorter.deadlines.cut(state).and_then(|meta| self.sorter.mark(meta))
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
