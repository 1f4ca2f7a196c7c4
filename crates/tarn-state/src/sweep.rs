//! Copying rows to the store exactly as they were at one moment, without stopping.
//!
//! Starting a sweep ends a *generation*. The sweep is then *owed* each dirty row of that generation or an earlier one.
//! It walks the log in slices to collect them, and a row that is about to change or move pays first. Sweeps reach the
//! store strictly in order, so when one ends, the store holds the state as of its start.
//!
//! A standby ends a generation at each [mark](crate::State::mark), but starts no sweep there. Once its store has switched to
//! the primary's files of that moment, a sweep that writes nothing makes the rows of those generations clean.
//!
//! A [reserve](crate::State::reserve) is a sweep that copies rows to files of its own, and leaves them dirty. It is *dormant* at
//! first: rows pay it, but it does not walk.

use crate::cache::{Address, Arena, Flag, Header, Position, RowRef};
use crate::snapshot::Promise;
use crate::store::{Job, Step, Store};
use crate::{Chore, Slack};
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use tarn_segments::record;

/// The walk waits while the worker's stores have more jobs than this to do.
const JOBS_QUEUED_MAX: usize = 2;
/// Or, for a spilled state, as many as there are threads to write its larger batches.
const SPILLED_JOBS_QUEUED_MAX: usize = 4;
/// What looking at a row costs, in bytes of copying.
pub(crate) const VISIT_BYTES: usize = 128;

/// What a sweep writes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    /// What has changed in the dirty rows, on top of what the store has.
    Changed,
    /// The dirty rows whole, for a store that has no room for patches.
    ChangedRows,
    /// Every row, in place of what the store has. It has no news if no row has changed since the sweep before it.
    Rewrite { has_news: bool },
    /// Nothing, because the store has the dirty rows already.
    Forget,
    /// What has changed in the dirty rows, for a reserve.
    Reserve,
}

/// How far sweeps have come: through all earlier generations, and up to a segment in this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Progress {
    generation: u32,
    sequence: u64,
}

impl Progress {
    pub const START: Progress = Progress::through(0);

    const fn through(generation: u32) -> Progress {
        Progress { generation, sequence: u64::MAX }
    }

    /// Whether it has passed the last sweep that can have taken a clean row, which lies in segment `sequence`.
    pub fn covers(self, header: &Header, sequence: u64) -> bool {
        Progress { generation: header.generation - 1, sequence } < self
    }
}

struct Sweep {
    /// Those that no earlier sweep has taken.
    generations: RangeInclusive<u32>,
    kind: Kind,
    cursor: Position,
    /// The first segment that was not there when it started.
    end_sequence: u64,
    batch: Vec<u8>,
    batch_bytes_max: usize,
    /// Held back until the sweeps before this one have ended.
    jobs: Vec<Job>,
    /// Held back until this one has ended.
    later_jobs: Vec<Job>,
    /// What it asks for its turns as. `None` if it takes them without asking.
    chore: Option<Chore>,
}

pub(crate) struct Sweeps {
    generation: u32,
    /// The last generation of the last sweep that has started.
    swept: u32,
    pending: VecDeque<Sweep>,
    /// It comes after all of those.
    dormant: Option<(Sweep, Promise)>,
    /// Whether rows may be read from the store.
    pub is_spilled: bool,
}

impl Default for Sweeps {
    fn default() -> Sweeps {
        Sweeps { generation: 1, swept: 0, pending: VecDeque::new(), dormant: None, is_spilled: false }
    }
}

impl Sweeps {
    #[inline]
    pub fn generation(&self) -> u32 {
        self.generation
    }

    /// Ends the present generation, and returns it.
    pub fn end_generation(&mut self) -> u32 {
        self.generation += 1;
        self.generation - 1
    }

    /// Whether a sweep that takes this generation has started.
    pub fn has_taken(&self, generation: u32) -> bool {
        generation <= self.swept
    }

    #[inline]
    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    /// Whether the store has all that any sweep has taken or is owed.
    pub fn are_stored(&self, progress: Progress) -> bool {
        progress == Progress::through(self.swept)
    }

    /// Starts a sweep of the generations up to `last`, which has ended.
    pub fn start(&mut self, kind: Kind, last: u32, arena: &Arena, batch_bytes_max: usize, chore: Option<Chore>) {
        assert!(self.swept < last && last < self.generation, "sweeps take ended generations, in order");
        assert!(self.dormant.is_none(), "a dormant reserve is owed the dirty rows first");
        let sweep = self.next_sweep(kind, last, arena, batch_bytes_max, chore);
        self.swept = last;
        self.pending.push_back(sweep);
    }

    fn next_sweep(&self, kind: Kind, last: u32, arena: &Arena, batch_bytes_max: usize, chore: Option<Chore>) -> Sweep {
        Sweep {
            generations: self.swept + 1..=last,
            kind,
            cursor: Position { sequence: arena.sequences().start, offset: 0 },
            end_sequence: arena.sequences().end,
            batch: Vec::new(),
            batch_bytes_max,
            jobs: if let Kind::Rewrite { has_news } = kind { vec![Job::Clear { has_news }] } else { Vec::new() },
            later_jobs: Vec::new(),
            chore,
        }
    }

    /// Starts a dormant reserve of the generations up to `last`, which has just ended, in the place of any earlier one.
    pub fn start_reserve(&mut self, last: u32, arena: &Arena, batch_bytes_max: usize, promise: Promise) {
        assert_eq!(last + 1, self.generation, "no row has changed since the mark");
        let sweep = self.next_sweep(Kind::Reserve, last, arena, batch_bytes_max, Some(Chore::Checkpoint));
        self.dormant = Some((sweep, promise));
    }

    #[inline]
    pub fn has_dormant_reserve(&self) -> bool {
        self.dormant.is_some()
    }

    /// Has a dormant reserve walk, and so come to an end.
    pub fn wake_reserve(&mut self) {
        if let Some((mut sweep, promise)) = self.dormant.take() {
            sweep.later_jobs.push(Job::Reserve(Step::End(promise)));
            self.pending.push_back(sweep);
        }
    }

    /// Ends a dormant reserve, and gives its promise, if that or its generation says that it `is_needless`.
    pub fn drop_reserve(&mut self, store: &Store, is_needless: impl Fn(u32, &Promise) -> bool) -> Option<Promise> {
        let (_, promise) = self.dormant.take_if(|(sweep, promise)| is_needless(sweep.generation(), promise))?;
        self.submit(store, Job::Reserve(Step::Drop));
        Some(promise)
    }

    /// Gives the store a job, after those of the sweeps that have started.
    pub fn submit(&mut self, store: &Store, job: Job) {
        match self.pending.back_mut() {
            Some(last) => last.later_jobs.push(job),
            None => store.submit(job),
        }
    }

    /// The pending sweeps stop asking for their turns, because steps will soon be waiting for them.
    pub fn hurry(&mut self) {
        self.pending.iter_mut().for_each(|sweep| sweep.chore = None);
    }

    pub fn are_owed(&self, header: &Header) -> bool {
        self.pending.iter().any(|sweep| sweep.is_owed(header))
    }

    /// Must be called before a row changes or moves.
    #[inline]
    pub fn collect(&mut self, arena: &mut Arena, address: Address) {
        for sweep in self.pending.iter_mut().chain(self.dormant.as_mut().map(|(sweep, _)| sweep)) {
            sweep.collect(arena, address, self.is_spilled);
        }
    }

    /// Walks on for about `work_bytes`, and adds to `void` the tombstones that are of no more use. True if it could
    /// go further at once.
    pub fn advance(
        &mut self,
        arena: &mut Arena,
        store: &Store,
        slack: &Slack,
        mut work_bytes: usize,
        void: &mut Vec<Address>,
    ) -> bool {
        let paid = self.dormant.as_mut().map(|(sweep, _)| std::mem::take(&mut sweep.jobs));
        paid.into_iter().flatten().for_each(|job| self.submit(store, job));
        loop {
            // The first sweep holds up the others, so it may use the turn of any of them.
            let turn_of = |sweep: &Sweep| sweep.chore.map_or(Some(None), |chore| slack.try_turn(chore).map(Some));
            let Some(sweep) = self.pending.front_mut() else { return false };
            sweep.jobs.drain(..).for_each(|job| store.submit(job));
            let (is_busy, all_jobs) = (store.jobs_queued() > 0, store.all_jobs_queued());
            let must_wait = match self.is_spilled {
                true => is_busy || (all_jobs >= SPILLED_JOBS_QUEUED_MAX && sweep.batch.is_empty()),
                // Small batches are quick to write, so a few buffers go round. More would each be memory to touch for the first time.
                false => is_busy && all_jobs > JOBS_QUEUED_MAX,
            };
            if must_wait || work_bytes == 0 {
                return !must_wait;
            }
            let Some(_turn) = self.pending.iter().find_map(turn_of) else { return false };
            let sweep = &mut self.pending[0];
            if sweep.kind == Kind::Changed && store.is_full_of_patches() {
                sweep.kind = Kind::ChangedRows;
            }
            if sweep.walk(arena, self.is_spilled, &mut work_bytes, void) {
                sweep.close_batch(Progress::through(sweep.generation()));
                sweep.jobs.drain(..).chain(sweep.later_jobs.drain(..)).for_each(|job| store.submit(job));
                self.pending.pop_front();
            }
        }
    }

    /// The batches that are full, and wait for an earlier sweep.
    pub fn jobs_held(&self) -> usize {
        self.pending.iter().map(|sweep| sweep.jobs.len()).sum()
    }

    pub fn batch_bytes(&self) -> usize {
        let sweeps = self.pending.iter().chain(self.dormant.as_ref().map(|(sweep, _)| sweep));
        let jobs_bytes = |sweep: &Sweep| sweep.jobs.iter().chain(&sweep.later_jobs).map(Job::size_bytes).sum::<usize>();
        sweeps.map(|sweep| sweep.batch.len() + jobs_bytes(sweep)).sum()
    }
}

impl Sweep {
    #[inline]
    fn generation(&self) -> u32 {
        *self.generations.end()
    }

    #[inline]
    fn is_rewrite(&self) -> bool {
        matches!(self.kind, Kind::Rewrite { .. })
    }

    #[inline]
    fn is_owed(&self, header: &Header) -> bool {
        header.generation <= self.generation() && (header.is(Flag::Dirty) || self.is_rewrite())
    }

    /// Takes the row if it is owed, and then returns the bytes that it copied.
    #[inline]
    fn collect(&mut self, arena: &mut Arena, address: Address, is_spilled: bool) -> Option<usize> {
        let (mut row, dirtied_in) = arena.row_and_generation(address);
        if !self.is_owed(row.header) {
            return None;
        }
        let is_deleted = row.header.body_bytes() == 0;
        let is_wanted = match self.kind {
            Kind::Changed | Kind::ChangedRows | Kind::Reserve => !row.header.is_void(),
            Kind::Rewrite { .. } => !is_deleted,
            Kind::Forget => false,
        };
        let copied_bytes = if is_wanted { self.write(row.as_ref()) } else { 0 };
        if self.kind == Kind::Reserve {
            // It is as if the row had been written again just after the mark, and so it is owed only to later sweeps.
            row.header.make_dirty(self.generation() + 1, self.generation());
            *dirtied_in = (self.generation() + 1).max(*dirtied_in);
            return Some(copied_bytes);
        }
        // The store has a deleted row's old value for a while yet, which matters only if the store is read.
        row.header.set(Flag::InStore, !is_deleted || (is_spilled && row.header.is(Flag::InStore)));
        row.header.set(Flag::Dirty, false);
        row.header.generation = self.generation() + 1;
        crate::marks::clear(row.marks().unswept);
        Some(copied_bytes)
    }

    fn write(&mut self, row: RowRef<'_>) -> usize {
        if self.batch.is_empty() {
            self.batch.reserve(self.batch_bytes_max);
        } else if self.batch.len() + row.header.size_bytes() > self.batch_bytes_max {
            self.close_batch(Progress { generation: self.generation(), sequence: self.cursor.sequence });
            self.batch.reserve(self.batch_bytes_max);
        }
        let before_bytes = self.batch.len();
        match self.kind {
            Kind::Rewrite { .. } | Kind::ChangedRows => record::write_whole(&mut self.batch, row.key(), row.body()),
            _ => write_unswept(&mut self.batch, row),
        }
        self.batch.len() - before_bytes
    }

    fn close_batch(&mut self, progress: Progress) {
        let has_news = self.kind != Kind::Rewrite { has_news: false };
        let batch = std::mem::take(&mut self.batch);
        self.jobs.push(match self.kind {
            Kind::Reserve => Job::Reserve(Step::Write(batch)),
            _ => Job::Write { batch, progress, has_news },
        });
    }

    /// True when it has passed every row that it is owed.
    fn walk(&mut self, arena: &mut Arena, is_spilled: bool, work_bytes: &mut usize, void: &mut Vec<Address>) -> bool {
        // Rows that have left the log's oldest segments paid as they went.
        if self.cursor.sequence < arena.sequences().start {
            self.cursor = Position { sequence: arena.sequences().start, offset: 0 };
        }
        while self.cursor.sequence < self.end_sequence {
            // The previous sweep took whatever was made dirty before these generations.
            let is_idle = !self.is_rewrite() && arena.dirtied_in(self.cursor.sequence) < *self.generations.start();
            while !is_idle && let Some(address) = arena.address_at(self.cursor) {
                if *work_bytes == 0 || !self.jobs.is_empty() {
                    return false;
                }
                let header = *arena.row(address).header;
                // Each header leads to the next, so guess where later ones are: most rows are of one size.
                arena.prefetch(address, 8 * header.size_bytes()..9 * header.size_bytes());
                let copied_bytes = match header.is(Flag::Dead) {
                    true => None,
                    false => self.collect(arena, address, is_spilled),
                };
                if copied_bytes.is_some() && arena.row(address).header.is_void() {
                    void.push(address);
                }
                *work_bytes =
                    work_bytes.saturating_sub(VISIT_BYTES + copied_bytes.map_or(0, |copied| copied.max(VISIT_BYTES)));
                self.cursor.offset += header.size_bytes();
            }
            self.cursor = Position { sequence: self.cursor.sequence + 1, offset: 0 };
        }
        true
    }
}

/// Adds to `out` the record that brings the store up to date with a dirty row.
pub(crate) fn write_unswept(out: &mut Vec<u8>, row: RowRef<'_>) {
    row.unswept().write_record(out, row.key(), row.body(), record::patch_pays);
}
