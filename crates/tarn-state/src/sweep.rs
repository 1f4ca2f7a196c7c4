//! Copying rows to the store exactly as they were at one moment, without stopping.
//!
//! Starting a sweep ends a *generation*. The sweep is then *owed* each dirty row of that generation or an earlier one.
//! It walks the log in slices to collect them, and a row that is about to change or move pays first. Sweeps reach the
//! store strictly in order, so when one ends, the store holds the state as of its start.

use crate::cache::{Address, Arena, Flag, Header, Position, RowMut};
use crate::record;
use crate::snapshot::Promise;
use crate::store::{Job, Store};
use crate::{Chore, Slack};
use std::collections::VecDeque;

/// The walk waits while the worker's stores have more jobs than this to do.
const JOBS_QUEUED_MAX: usize = 2;
/// Or as many as there are threads to write tables.
const TABLES_QUEUED_MAX: usize = 4;
/// What looking at a row costs, in bytes of copying.
pub(crate) const VISIT_BYTES: usize = 128;

/// What a sweep writes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    /// The dirty rows, on top of what the store has.
    Changed,
    /// Every row, as new dumps that replace the old.
    Rewrite,
    /// Every row, into RocksDB.
    Spill,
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
    generation: u32,
    kind: Kind,
    cursor: Position,
    /// The first segment that was not there when it started.
    end_sequence: u64,
    batch: Vec<u8>,
    batch_bytes_max: usize,
    /// Held back until the sweeps before this one have ended.
    jobs: Vec<Job>,
    promise: Option<Promise>,
    chore: Chore,
}

pub(crate) struct Sweeps {
    generation: u32,
    pending: VecDeque<Sweep>,
    has_spilled: bool,
}

impl Sweeps {
    pub fn new(has_spilled: bool) -> Sweeps {
        Sweeps { generation: 1, pending: VecDeque::new(), has_spilled }
    }

    #[inline]
    pub fn generation(&self) -> u32 {
        self.generation
    }

    /// Whether the store is RocksDB, or will be once the pending sweeps have ended.
    #[inline]
    pub fn has_spilled(&self) -> bool {
        self.has_spilled
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn start(&mut self, kind: Kind, arena: &Arena, batch_bytes_max: usize, promise: Option<Promise>, chore: Chore) {
        self.has_spilled |= kind == Kind::Spill;
        self.pending.push_back(Sweep {
            generation: self.generation,
            kind,
            cursor: Position { sequence: arena.sequences().start, offset: 0 },
            end_sequence: arena.sequences().end,
            batch: Vec::new(),
            batch_bytes_max,
            jobs: match kind {
                Kind::Changed => Vec::new(),
                Kind::Rewrite => vec![Job::DropDumps],
                Kind::Spill => vec![Job::OpenRocks],
            },
            promise,
            chore,
        });
        self.generation += 1;
    }

    pub fn are_owed(&self, header: &Header) -> bool {
        self.pending.iter().any(|sweep| sweep.is_owed(header))
    }

    /// Must be called before a row changes or moves.
    #[inline]
    pub fn collect(&mut self, arena: &mut Arena, address: Address) {
        for sweep in &mut self.pending {
            sweep.collect(arena.row_mut(address), self.has_spilled);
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
        // Once a state has spilled, eviction may be waiting for any sweep. Steps also wait if many batches are held.
        let is_awaited = self.has_spilled || self.jobs_held() > JOBS_QUEUED_MAX;
        // Sweeps end in order, so a later one lends the first its turn.
        let turn = self.pending.iter().take_while(|_| !is_awaited).find_map(|sweep| slack.try_turn(sweep.chore));
        while let Some(sweep) = self.pending.front_mut() {
            sweep.jobs.drain(..).for_each(|job| store.submit(job));
            let must_wait = match self.has_spilled {
                true => {
                    store.jobs_queued() > 0 || (store.all_jobs_queued() >= TABLES_QUEUED_MAX && sweep.batch.is_empty())
                }
                // Dumps are quick to write, so a few buffers go round. More would each be memory to touch for the first time.
                false => store.jobs_queued() > 0 && store.all_jobs_queued() > JOBS_QUEUED_MAX,
            };
            if must_wait {
                return false;
            }
            if !is_awaited && turn.is_none() {
                return false;
            }
            if work_bytes == 0 {
                return true;
            }
            if sweep.walk(arena, self.has_spilled, &mut work_bytes, void) {
                sweep.close_batch(Progress::through(sweep.generation));
                sweep.jobs.drain(..).chain(sweep.promise.take().map(Job::Snapshot)).for_each(|job| store.submit(job));
                self.pending.pop_front();
            }
        }
        false
    }

    /// The batches that are full, and wait for an earlier sweep.
    pub fn jobs_held(&self) -> usize {
        self.pending.iter().map(|sweep| sweep.jobs.len()).sum()
    }

    pub fn batch_bytes(&self) -> usize {
        self.pending.iter().map(|sweep| sweep.batch.len() + sweep.jobs.iter().map(Job::size_bytes).sum::<usize>()).sum()
    }
}

impl Sweep {
    #[inline]
    fn is_owed(&self, header: &Header) -> bool {
        header.generation <= self.generation && (header.is(Flag::Dirty) || self.kind != Kind::Changed)
    }

    /// Takes the row if it is owed, and returns the bytes that it copied.
    #[inline]
    fn collect(&mut self, row: RowMut<'_>, has_spilled: bool) -> usize {
        if !self.is_owed(row.header) {
            return 0;
        }
        let is_deleted = row.header.body_bytes() == 0;
        if !is_deleted || (self.kind == Kind::Changed && row.header.is(Flag::InStore)) {
            self.write(row.as_ref().key(), row.as_ref().body());
        }
        // Dumps are never read back while the state lives, but RocksDB is, and has the old value for a while yet.
        row.header.set(Flag::InStore, !is_deleted || (has_spilled && row.header.is(Flag::InStore)));
        row.header.set(Flag::Dirty, false);
        row.header.generation = self.generation + 1;
        row.header.size_bytes()
    }

    fn write(&mut self, key: &[u8], body: &[u8]) {
        if self.batch.is_empty() {
            self.batch.reserve(self.batch_bytes_max);
        } else if self.batch.len() + key.len() + body.len() + VISIT_BYTES > self.batch_bytes_max {
            self.close_batch(Progress { generation: self.generation, sequence: self.cursor.sequence });
            self.batch.reserve(self.batch_bytes_max);
        }
        record::write_whole(&mut self.batch, key, body);
    }

    fn close_batch(&mut self, progress: Progress) {
        self.jobs.push(Job::Write { batch: std::mem::take(&mut self.batch), progress });
    }

    /// True when it has passed every row that it is owed.
    fn walk(&mut self, arena: &mut Arena, has_spilled: bool, work_bytes: &mut usize, void: &mut Vec<Address>) -> bool {
        // Rows that have left the log's oldest segments paid as they went.
        if self.cursor.sequence < arena.sequences().start {
            self.cursor = Position { sequence: arena.sequences().start, offset: 0 };
        }
        while self.cursor.sequence < self.end_sequence {
            // The previous sweep took whatever was made dirty before this generation.
            let is_idle = self.kind == Kind::Changed && arena.dirtied_in(self.cursor.sequence) < self.generation;
            while !is_idle && let Some(address) = arena.address_at(self.cursor) {
                if *work_bytes == 0 || !self.jobs.is_empty() {
                    return false;
                }
                let header = *arena.row(address).header;
                // Each header leads to the next, so guess where later ones are: most rows are of one size.
                arena.prefetch(address, 8 * header.size_bytes()..9 * header.size_bytes());
                let copied_bytes = match header.is(Flag::Dead) {
                    true => 0,
                    false => self.collect(arena.row_mut(address), has_spilled),
                };
                if copied_bytes > 0 && arena.row(address).header.is_void() {
                    void.push(address);
                }
                *work_bytes = work_bytes.saturating_sub(VISIT_BYTES + copied_bytes);
                self.cursor.offset += header.size_bytes();
            }
            self.cursor = Position { sequence: self.cursor.sequence + 1, offset: 0 };
        }
        true
    }
}
