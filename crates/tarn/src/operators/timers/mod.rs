//! One stage's timers, kept so that a cut carries only what has changed.
//!
//! Timers fire in the order of `(due_us, serial)`, which says nothing of how they are stored. They are stored in
//! *runs*: byte strings of timers in that order, from which they fire off the front. A run is written to a row at
//! the first cut that it lives to see, and never again; later cuts note only how far it has fired. So a timer crosses
//! to the standbys once, and a timer with a fixed delay costs an append and no allocation.
//!
//! Every cut that follows a new timer makes a run, however few timers it has. So once there are many small runs, the
//! smallest are merged. A cut visits only the runs that have changed, and so costs the same at any age of the job.
//!
//! A restore reads no run. The meta says when each *page* of runs has its first timer, and a page is read when that
//! timer's turn comes. So a task with timers for a month ahead starts as soon as one with none.
//!
//! Time is only an argument here, so the same structure follows a watermark for windows.

mod overdue;
mod removal;

use super::ENGINE_SLOT;
use crate::encoding::{put_field, take_field};
use crate::step::KeyBytes;
use crate::step::fault::{Fault, Result};
use overdue::Overdue;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::ops::Range;
use tarn_state::{Row, State};

/// The key of a run's row starts with this, and then with its owner.
pub(crate) const ROW_PREFIX: &[u8] = b"\xfftimers";

/// The size at which a run is closed.
const RUN_BYTES: usize = 32 * 1024;

/// A run is small if it has less than this left to fire.
const SMALL_RUN_BYTES: usize = RUN_BYTES / 8;

/// How many small runs are left as they are. At five cuts a second, a timer of a few minutes is never written twice.
const SMALL_RUNS_MAX: usize = 2048;

/// How many runs a cut merges at a time, or reads in order to merge them.
const CUT_RUNS: usize = 512;

/// How many rows of free numbers a cut removes.
const CUT_NUMBERS: usize = 4096;

/// How many numbers of runs make a page.
const PAGE_RUNS: u32 = 256;

/// What a run's row holds from when it has fired out until its number is used again. So a row that is missing shows.
const VACANT: &[u8] = &[0];

/// Comes before the event time of a timer that has one, in place of its key's length. No length is written so.
const DATED: &[u8] = &[0x80, 0];

/// A step fires this many timers at most, and one more for each of its records, so that firing keeps up with setting.
/// It keeps a step short when a great many timers fall due together. The runtime lowers it for timers that are slow.
pub(crate) const STEP_TIMERS_MAX: usize = 16_384;

/// Which of a stage's sets of timers.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    /// Those that its records set.
    Stage,
    /// Those that remove what has expired from its collections.
    Purges,
    /// Those that go by the watermark.
    EventTime,
}

/// The stage's slot and a purpose.
type Owner = [u8; 2];

/// A timer's place in the order of firing.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Turn {
    due_us: u64,
    serial: u64,
}

/// A timer that fires.
#[derive(Clone, Copy)]
pub(crate) struct Fired<'a> {
    pub due_us: u64,
    /// What it was [dated](Timers::set_dated) with, or 0.
    pub time_us: u64,
    pub key: &'a [u8],
}

/// A timer's turn, event time and key.
type Stray = (Turn, u64, KeyBytes);

#[derive(Default)]
pub(crate) struct Timers {
    /// Tells its rows from those of other sets of timers.
    owner: Owner,
    counts: Counts,
    /// No timer that has been set since the restore is due later.
    pub latest_us: u64,
    /// Takes each new timer that is due no sooner than its last.
    open: Run,
    open_until_us: u64,
    /// Takes the other new timers, until a cut sorts them into runs.
    strays: BinaryHeap<Reverse<Stray>>,
    /// The closed runs that are new since the last cut or have fired since, by the turn of each one's next timer.
    changed: BTreeMap<Turn, Run>,
    /// The other closed runs, in the same way. They are as their rows have them.
    stored: BTreeMap<Turn, Run>,
    /// The small ones among those, by how much they have left.
    small: BTreeSet<(usize, Turn)>,
    /// The memory of all closed runs.
    closed_bytes: usize,
    /// The numbers of the stored runs that have fired out, or been merged, since the last cut.
    spent: Vec<u32>,
    /// The numbers below `counts.runs` whose rows are [`VACANT`].
    free: BTreeSet<u32>,
    /// By each page's number.
    pages: Vec<Page>,
    /// The pages that have not been read since the restore, by the turn of each one's first timer.
    unread: BTreeMap<Turn, Range<u32>>,
    /// The pages whose runs have changed since the last cut.
    changed_pages: BTreeSet<usize>,
    /// The pages that stored format 19 wrote, which merged no runs. Cuts read them in turn, so that theirs are merged too.
    unmerged_pages: Range<usize>,
    /// Only while some keys' timers fire out of turn.
    overdue: Option<Box<Overdue>>,
}

#[derive(Clone, Default)]
struct Page {
    /// The turn of its first timer, as of the last cut.
    first: Option<Turn>,
    /// The same among the runs that it had at the restore, until those have been read.
    unread: Option<Turn>,
    /// The turn of each of its runs that is in [`Timers::stored`].
    turns: BTreeSet<Turn>,
}

/// The stage's part of the meta is this, then the first turn of each page that has a timer, and then
/// [`Timers::unmerged_pages`].
#[derive(Default, Serialize, Deserialize)]
struct Counts {
    next_serial: u64,
    /// Every stored run has a number below this.
    runs: u32,
}

#[derive(Default)]
struct Run {
    bytes: Vec<u8>,
    fired_bytes: usize,
    /// The number that it is stored under, and the `fired_bytes` that is stored with it.
    stored: Option<(u32, usize)>,
}

/// A stored run has two rows, so that a change to one does not send the other again.
#[derive(Clone, Copy)]
enum Part {
    Timers,
    FiredBytes,
}

impl Timers {
    #[inline]
    pub fn set(&mut self, due_us: u64, key: &[u8]) {
        self.set_dated(due_us, 0, key);
    }

    /// Sets a timer that keeps an event time. That takes no room if it is 0.
    #[inline]
    pub fn set_dated(&mut self, due_us: u64, time_us: u64, key: &[u8]) {
        let turn = Turn { due_us, serial: self.counts.next_serial };
        self.counts.next_serial += 1;
        self.latest_us = self.latest_us.max(due_us);
        if let Some(overdue) = &mut self.overdue {
            overdue.add(turn, time_us, key);
        }
        if due_us >= self.open_until_us {
            self.append(turn, time_us, key)
        } else {
            self.strays.push(Reverse((turn, time_us, key.into())))
        }
    }

    /// Makes it cheap to set many timers for `due_us`, although a later one has been set. It changes no timer's turn.
    pub fn expect_many(&mut self, due_us: u64) {
        if due_us < self.open_until_us {
            self.close();
        }
    }

    /// The memory that it takes, beside its rows.
    pub fn size_bytes(&self) -> usize {
        let overdue_bytes = self.overdue.as_ref().map_or(0, |overdue| overdue.size_bytes());
        overdue_bytes + self.closed_bytes + self.open.bytes.capacity() + self.strays.capacity() * size_of::<Stray>()
    }

    pub fn next_us(&self) -> Option<u64> {
        self.next_turn().map(|turn| turn.due_us)
    }

    fn next_turn(&self) -> Option<Turn> {
        self.next_turns().into_iter().chain([self.next_unread()]).flatten().min()
    }

    /// Removes the timers that are due by `now_us`, up to `limit` of them, and gives `fired` their keys in order.
    pub fn fire(&mut self, state: &mut State, now_us: u64, limit: usize, mut fired: impl FnMut(&[u8])) -> Result<()> {
        self.fire_with_times(state, now_us, limit, |timer| fired(timer.key))
    }

    /// Like [`fire`](Self::fire), and also gives their times.
    pub fn fire_with_times(
        &mut self,
        state: &mut State,
        now_us: u64,
        limit: usize,
        mut fired: impl FnMut(Fired<'_>),
    ) -> Result<()> {
        match self.overdue {
            None => self.fire_in_turn(state, now_us, limit, |_, timer| fired(timer)),
            Some(_) => self.fire_untaken(state, now_us, limit, &mut fired),
        }
    }

    fn fire_in_turn(
        &mut self,
        state: &mut State,
        now_us: u64,
        mut limit: usize,
        mut fired: impl FnMut(Turn, Fired<'_>),
    ) -> Result<()> {
        let last_due = Turn { due_us: now_us, serial: u64::MAX };
        while limit > 0 {
            let unread = self.next_unread().filter(|turn| *turn <= last_due);
            let end = unread.unwrap_or(last_due);
            let [open, stray, closed] = self.next_turns().map(|turn| turn.map_or(end, |turn| turn.min(end)));
            if open < stray.min(closed) {
                self.open.fire_through(stray.min(closed), &mut limit, &mut fired);
            } else if stray < closed {
                let Reverse((turn, time_us, key)) = self.strays.pop().expect("it has the next turn");
                fired(turn, Fired { due_us: turn.due_us, time_us, key: &key });
                limit -= 1;
            } else if let Some(mut run) = (closed < end).then(|| self.take_run(closed)).flatten() {
                let next_closed = self.next_closed().map_or(end, |turn| turn.min(end));
                run.fire_through(next_closed.min(open).min(stray), &mut limit, &mut fired);
                self.shelve(run);
            } else if let Some(turn) = unread {
                self.read(turn, state)?;
            } else {
                break;
            }
        }
        Ok(())
    }

    /// Sets each of `former` again, in order, under the key that `adopt` gives it, if that gives one. `state` is theirs.
    pub fn inherit(
        &mut self,
        mut former: Timers,
        state: &mut State,
        mut adopt: impl FnMut(u64, &[u8]) -> Option<Vec<u8>>,
    ) -> Result<()> {
        former.fire_with_times(state, u64::MAX, usize::MAX, |Fired { due_us, time_us, key }| {
            adopt(due_us, key).into_iter().for_each(|key| self.set_dated(due_us, time_us, &key))
        })
    }

    /// Reads the page whose first timer has this turn, unless it has been read.
    fn read(&mut self, first: Turn, state: &mut State) -> Result<()> {
        let Some(numbers) = self.unread.remove(&first) else { return Ok(()) };
        self.page_of(numbers.start).unread = None;
        for number in numbers {
            match Run::load(self.owner, number, state)? {
                Some(run) => self.shelve(run),
                None => drop(self.free.insert(number)),
            }
        }
        Ok(())
    }

    fn next_closed(&self) -> Option<Turn> {
        self.changed.keys().next().into_iter().chain(self.stored.keys().next()).min().copied()
    }

    fn next_unread(&self) -> Option<Turn> {
        self.unread.keys().next().copied()
    }

    fn next_turns(&self) -> [Option<Turn>; 3] {
        let stray = self.strays.peek().map(|Reverse((turn, ..))| *turn);
        [self.open.peek().map(|(turn, ..)| turn), stray, self.next_closed()]
    }

    #[inline]
    fn append(&mut self, turn: Turn, time_us: u64, key: &[u8]) {
        self.open.push(turn, time_us, key);
        self.open_until_us = turn.due_us;
        if self.open.bytes.len() >= RUN_BYTES {
            self.close();
        }
    }

    fn close(&mut self) {
        let bytes = self.open.bytes[self.open.fired_bytes..].to_vec();
        self.shelve(Run { bytes, ..Run::default() });
        self.open.bytes.clear();
        (self.open.fired_bytes, self.open_until_us) = (0, 0);
    }

    fn shelve(&mut self, run: Run) {
        let Some((turn, ..)) = run.peek() else { return self.spent.extend(run.stored.map(|(number, _)| number)) };
        self.closed_bytes += run.bytes.capacity();
        self.changed.insert(turn, run);
    }

    /// Takes out the closed run whose next timer has this turn.
    fn take_run(&mut self, turn: Turn) -> Option<Run> {
        let run = self.changed.remove(&turn).or_else(|| {
            let run = self.stored.remove(&turn)?;
            self.small.remove(&(run.left_bytes(), turn));
            self.page_of(run.stored?.0).turns.remove(&turn);
            Some(run)
        })?;
        self.closed_bytes -= run.bytes.capacity();
        Some(run)
    }

    /// The page of the run with this number, to be changed.
    fn page_of(&mut self, number: u32) -> &mut Page {
        let page = (number / PAGE_RUNS) as usize;
        self.changed_pages.insert(page);
        self.pages.resize(self.pages.len().max(page + 1), Page::default());
        &mut self.pages[page]
    }

    /// Brings the rows up to date, and gives the stage's part of the meta.
    pub fn cut(&mut self, state: &mut State) -> Result<Vec<u8>> {
        self.drop_taken();
        for _ in 0..CUT_RUNS / PAGE_RUNS as usize {
            let first = self.unmerged_pages.next().and_then(|page| self.pages.get(page)?.unread);
            first.map_or(Ok(()), |first| self.read(first, state))?;
        }
        self.scatter_small_runs();
        self.close();
        let mut strays = std::mem::take(&mut self.strays).into_vec();
        strays.sort_unstable_by_key(|Reverse((turn, ..))| *turn);
        strays.iter().for_each(|Reverse((turn, time_us, key))| self.append(*turn, *time_us, key));
        self.close();
        self.store_changes(state)?;
        self.give_back_numbers(state)?;
        if self.counts.runs == 0 {
            // Serials only order the timers that exist together, so with none left they may start again.
            (self.counts, self.unmerged_pages, self.overdue) = Default::default();
            return Ok(Vec::new());
        }
        let firsts = Vec::from_iter(self.pages.iter().map(|page| page.first));
        Ok(postcard::to_stdvec(&(&self.counts, firsts, &self.unmerged_pages))?)
    }

    /// Makes strays of the smallest runs' timers, if there are too many small runs. The cut then sorts those into few.
    fn scatter_small_runs(&mut self) {
        let excess = self.small.len().saturating_sub(SMALL_RUNS_MAX);
        if excess == 0 {
            return;
        }
        let mut scattered_bytes = 0;
        for count in 0..excess.max(CUT_RUNS) {
            let (left_bytes, turn) = *self.small.first().expect("more are small than are taken");
            if count > excess && scattered_bytes + left_bytes > RUN_BYTES {
                break;
            }
            let run = self.take_run(turn).expect("a small run is a stored one");
            self.strays.extend(run.unfired().map(|(turn, timer)| Reverse((turn, timer.time_us, timer.key.into()))));
            self.spent.extend(run.stored.map(|(number, _)| number));
            scattered_bytes += left_bytes;
        }
    }

    fn store_changes(&mut self, state: &mut State) -> Result<()> {
        for number in self.spent.drain(..) {
            let timers = Part::Timers.row(self.owner, number, state)?;
            state.set(timers, ENGINE_SLOT, VACANT);
            let fired = Part::FiredBytes.row(self.owner, number, state)?;
            state.clear(fired, ENGINE_SLOT);
            self.free.insert(number);
        }
        for (turn, mut run) in std::mem::take(&mut self.changed) {
            // The lowest numbers are used first, so that the highest can be given back.
            let number = run.store(self.owner, state, || {
                self.free.pop_first().unwrap_or_else(|| {
                    self.counts.runs += 1;
                    self.counts.runs - 1
                })
            })?;
            self.page_of(number).turns.insert(turn);
            self.small.extend((run.left_bytes() < SMALL_RUN_BYTES).then_some((run.left_bytes(), turn)));
            self.stored.insert(turn, run);
        }
        for page in std::mem::take(&mut self.changed_pages) {
            let Page { first, unread, turns } = &mut self.pages[page];
            *first = turns.first().copied().into_iter().chain(*unread).min();
        }
        Ok(())
    }

    /// Removes the rows of the highest numbers, if those are free, so that the meta shrinks when timers become fewer.
    fn give_back_numbers(&mut self, state: &mut State) -> Result<()> {
        for _ in 0..CUT_NUMBERS {
            let Some(number) = self.counts.runs.checked_sub(1).filter(|last| self.free.remove(last)) else { break };
            let row = Part::Timers.row(self.owner, number, state)?;
            state.clear(row, ENGINE_SLOT);
            self.counts.runs = number;
        }
        self.pages.truncate(self.counts.runs.div_ceil(PAGE_RUNS) as usize);
        Ok(())
    }

    pub fn restore(slot: u8, purpose: Purpose, meta: &[u8]) -> Result<Timers> {
        let ((counts, firsts), rest): ((Counts, Vec<Option<Turn>>), _) =
            if meta.is_empty() { Default::default() } else { postcard::take_from_bytes(meta)? };
        let unmerged_pages = if rest.is_empty() { 0..firsts.len() } else { postcard::from_bytes(rest)? };
        let damaged = || Err(Fault::new("its stored timers are damaged"));
        if firsts.len() != counts.runs.div_ceil(PAGE_RUNS) as usize {
            return damaged();
        }
        let mut timers = Timers { owner: [slot, purpose as u8], counts, unmerged_pages, ..Timers::default() };
        for (start, first) in (0..timers.counts.runs).step_by(PAGE_RUNS as usize).zip(firsts) {
            let numbers = start..timers.counts.runs.min(start.saturating_add(PAGE_RUNS));
            timers.pages.push(Page { first, unread: first, turns: BTreeSet::new() });
            match first {
                Some(turn) if timers.unread.contains_key(&turn) => return damaged(),
                Some(turn) => drop(timers.unread.insert(turn, numbers)),
                None => timers.free.extend(numbers),
            }
        }
        Ok(timers)
    }
}

impl Run {
    #[inline(always)]
    fn push(&mut self, turn: Turn, time_us: u64, key: &[u8]) {
        self.bytes.extend_from_slice(&turn.due_us.to_le_bytes());
        self.bytes.extend_from_slice(&turn.serial.to_le_bytes());
        if time_us > 0 {
            self.bytes.extend(DATED.iter().chain(&time_us.to_le_bytes()));
        }
        put_field(key, &mut self.bytes);
    }

    /// The next timer with its turn, and the bytes after it.
    #[inline]
    fn peek(&self) -> Option<(Turn, Fired<'_>, &[u8])> {
        Run::first_of(self.bytes.get(self.fired_bytes..)?)
    }

    fn unfired(&self) -> impl Iterator<Item = (Turn, Fired<'_>)> {
        std::iter::successors(self.peek(), |(.., rest)| Run::first_of(rest)).map(|(turn, timer, _)| (turn, timer))
    }

    fn left_bytes(&self) -> usize {
        self.bytes.len() - self.fired_bytes
    }

    #[inline]
    fn first_of(bytes: &[u8]) -> Option<(Turn, Fired<'_>, &[u8])> {
        let (due_us, rest) = bytes.split_first_chunk()?;
        let (serial, mut rest) = rest.split_first_chunk()?;
        // Only a damaged row has the highest serial, which would be due for ever and never fire.
        let turn = Turn { due_us: u64::from_le_bytes(*due_us), serial: u64::from_le_bytes(*serial).min(u64::MAX - 1) };
        let mut time_us = &[0; 8];
        if let Some(dated) = rest.strip_prefix(DATED) {
            (time_us, rest) = dated.split_first_chunk()?;
        }
        let timer = Fired { due_us: turn.due_us, time_us: u64::from_le_bytes(*time_us), key: take_field(&mut rest)? };
        Some((turn, timer, rest))
    }

    fn fire_through(&mut self, end: Turn, limit: &mut usize, fired: &mut impl FnMut(Turn, Fired<'_>)) {
        while let Some((turn, timer, rest)) = self.peek().filter(|(turn, ..)| *turn <= end && *limit > 0) {
            fired(turn, timer);
            self.fired_bytes = self.bytes.len() - rest.len();
            *limit -= 1;
        }
    }

    /// Gives the number that it is stored under.
    fn store(&mut self, owner: Owner, state: &mut State, new_number: impl FnOnce() -> u32) -> Result<u32> {
        let (number, stored_fired_bytes) = self.stored.unwrap_or_else(|| (new_number(), 0));
        if self.stored.is_none() {
            let row = Part::Timers.row(owner, number, state)?;
            state.set(row, ENGINE_SLOT, &self.bytes);
        }
        if self.fired_bytes != stored_fired_bytes {
            let row = Part::FiredBytes.row(owner, number, state)?;
            state.set(row, ENGINE_SLOT, &postcard::to_stdvec(&self.fired_bytes)?);
        }
        self.stored = Some((number, self.fired_bytes));
        Ok(number)
    }

    fn load(owner: Owner, number: u32, state: &mut State) -> Result<Option<Run>> {
        let (timers, fired) = (Part::Timers.row(owner, number, state)?, Part::FiredBytes.row(owner, number, state)?);
        let bytes =
            state.get(timers, ENGINE_SLOT).ok_or_else(|| Fault::new("some of its stored timers are missing"))?;
        if bytes == VACANT {
            return Ok(None);
        }
        let fired_bytes = state.get(fired, ENGINE_SLOT).map_or(Ok(0), postcard::from_bytes)?;
        let run = Run { bytes: bytes.to_vec(), fired_bytes, stored: Some((number, fired_bytes)) };
        run.peek().ok_or_else(|| Fault::new("its stored timers are damaged"))?;
        Ok(Some(run))
    }
}

impl Part {
    fn row(self, owner: Owner, number: u32, state: &mut State) -> Result<Row> {
        let key = [ROW_PREFIX, &owner[..], &[self as u8], &number.to_be_bytes()].concat();
        Ok(state.resolve_one(&key)?)
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_timers: Counts);

#[cfg(test)]
mod tests;
