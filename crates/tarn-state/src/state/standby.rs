//! What a standby does: it applies its primary's changes, and from time to time switches to its primary's files.
//!
//! A change goes into the cache if that needs no read, and otherwise into the [backlog](crate::backlog). So a standby whose
//! rows fit in memory has them all there, ready for a takeover.

use super::{State, room_for};
use crate::Chore;
use crate::cache::{Address, Area, BATCH_KEYS, Flag, Hash, Header, copy_bytes};
use crate::changes::{PREFETCHED_WHOLE_BYTES_MAX, records_of};
use crate::error::{Error, Result};
use crate::snapshot::{Promise, Snapshot};
use crate::store::{Job, Step, Written};
use crate::sweep::Kind;
use tarn_segments::Record;

/// A moment in one standby's history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark {
    /// The generation of the cache that ended then.
    generation: u32,
    /// How many pieces the backlog had had.
    pub(crate) pieces: u64,
}

impl Mark {
    pub(super) fn is_before(self, generation: u32) -> bool {
        self.generation < generation
    }
}

/// Whether the store already has the records that are being applied.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Stored {
    Already,
    NotYet,
}

impl State {
    /// Applies the next chunk of a primary's [`cut`](State::cut). None of it goes into this state's own cuts.
    ///
    /// After an error the state is of no use.
    pub fn apply(&mut self, chunk: &[u8]) -> Result<()> {
        self.end_step();
        self.leads = false;
        self.apply_records(records_of(chunk)?, Stored::NotYet)
    }

    /// Notes that this standby is exactly at a cut of which its primary takes a snapshot.
    pub fn mark(&mut self) -> Mark {
        self.end_step();
        (self.leads, self.marked) = (false, self.sweeps.end_generation());
        Mark { generation: self.marked, pieces: self.backlog.close() }
    }

    /// Keeps the means of making a snapshot as of `mark`, which it has just given, in case its primary dies with the only one.
    ///
    /// That costs a copy of each dirty row that changes meanwhile. The `promise` is kept with the primary's files if it
    /// [follows](State::follow) that mark, or else with files of its own once it acts as a primary. The reserve ends early if nobody
    /// waits for it any more, or at the next.
    pub fn reserve(&mut self, mark: Mark, promise: Promise) {
        self.sweeps.submit(&self.store, Job::Reserve(Step::Begin(self.backlog.closed())));
        self.sweeps.start_reserve(mark.generation, &self.cache.arena, self.batch_bytes_max(), promise);
    }

    /// Starts switching to the files of the primary's snapshot at `mark`, which replace its own files and its changes up
    /// to then. Its rows stay as they are. It does nothing if the state has taken a snapshot of its own since the mark,
    /// or followed a later mark.
    pub fn follow(&mut self, mark: Mark, snapshot: Snapshot) {
        if let Some(promise) = self.sweeps.drop_reserve(&self.store, |generation, _| generation == mark.generation) {
            let _ = promise.send(Ok(snapshot.clone()));
        }
        if !self.sweeps.has_taken(mark.generation) {
            self.sweeps.submit(&self.store, Job::Follow(mark, snapshot));
        }
    }

    /// Whether more changes could only be applied by reading files that it lacks and cannot reach. Apply none meanwhile, since
    /// those reads would hold the threads that write all of the worker's states.
    pub fn is_cut_off(&self) -> bool {
        !self.has_all_files() && self.store.written().is_full_of_patches && !self.can_reach_files()
    }

    /// Drops the changes that the store has by now, and bounds the rest.
    pub(super) fn tend_backlog(&mut self, written: &Written) {
        // A reserve lies on the files from before, and so still needs those changes.
        if !self.sweeps.has_taken(written.followed.generation) && !self.sweeps.has_dormant_reserve() {
            self.sweeps.start(Kind::Forget, written.followed.generation, &self.cache.arena, 0, Some(Chore::Checkpoint));
        }
        if !self.backlog.is_empty() {
            self.backlog.trim(written.pieces, self.refill.first_piece());
            if self.backlog.waiting_bytes() > self.account.backlog_bytes_max() {
                self.write_backlog();
                self.sweeps.hurry();
            }
        }
    }

    pub(super) fn write_backlog(&mut self) {
        for (number, piece) in self.backlog.hand_over() {
            self.sweeps.submit(&self.store, Job::WritePiece(number, piece));
        }
    }

    /// Whether the backlog grows faster than the disk takes it.
    pub(super) fn is_backlog_full(&self) -> bool {
        !self.backlog.is_empty() && self.backlog.size_bytes() > 2 * self.account.backlog_bytes_max()
    }

    pub(super) fn apply_records(&mut self, mut records: &[u8], stored: Stored) -> Result<()> {
        let (mut batch, mut hashes) = (Vec::with_capacity(BATCH_KEYS), [Hash::MIN; BATCH_KEYS]);
        while !records.is_empty() {
            batch.clear();
            while batch.len() < BATCH_KEYS && !records.is_empty() {
                let record = Record::take(&mut records).ok_or_else(cut_short)?;
                hashes[batch.len()] = self.cache.prepare(record.key);
                batch.push(record);
            }
            self.cache
                .guess_rows(&hashes[..batch.len()], |place, address| self.prefetch_target(address, &batch[place]));
            for (hash, record) in hashes.iter().zip(&batch) {
                self.apply_record(*hash, record, stored)?;
            }
        }
        Ok(())
    }

    #[inline]
    fn prefetch_target(&self, address: Address, record: &Record<'_>) {
        // A patch may claim any length until it has been checked against its row, and this is only a hint.
        let body_offset = Header::new(record.key, room_for(record.body_bytes.min(1 << 30)), 0).body_offset();
        if !record.is_patch || record.body_bytes <= PREFETCHED_WHOLE_BYTES_MAX {
            return self.cache.arena.prefetch(address, 0..body_offset + record.body_bytes);
        }
        self.cache.arena.prefetch(address, 0..body_offset);
        for (start, bytes) in record.stretches() {
            self.cache.arena.prefetch(address, body_offset + start..body_offset + start + bytes.len());
        }
    }

    #[inline(always)]
    pub(super) fn apply_record(&mut self, hash: Hash, record: &Record<'_>, stored: Stored) -> Result<()> {
        let found = self.cache.find(hash, record.key);
        if found.is_none() && !self.holds_all() {
            self.ahead.claim(record.key);
            self.refill.note_misses(1);
            if record.is_patch {
                self.writes += 1;
                self.backlog.push(record.key, |records| record.write(records));
                return Ok(());
            }
        }
        let old_bytes = found.map_or(0, |address| self.cache.arena.row(address).header.body_bytes());
        let address = match found {
            Some(address) if old_bytes == record.body_bytes && old_bytes > 0 => address,
            _ => self.make_room_for(hash, record, found, old_bytes)?,
        };
        let mut row = match stored {
            Stored::NotYet => self.make_dirty(address).0,
            Stored::Already => self.cache.arena.row_mut(address),
        };
        if old_bytes != record.body_bytes {
            row.resize(record.body_bytes);
        }
        let (mut marks, body) = row.marks_and_body();
        // A primary marks the end of a body whose length has changed, so no patch is without a stretch.
        if record.is_patch {
            let mut stretches = record.stretches();
            for (start, bytes) in &mut stretches {
                copy_bytes(&mut body[start..][..bytes.len()], bytes);
                marks.mark(start..start + bytes.len());
            }
            if !stretches.is_finished() {
                return Err(Error::missed_chunk());
            }
        } else {
            copy_bytes(body, record.data);
            marks.mark(0..if stored == Stored::NotYet { record.body_bytes } else { 0 });
        }
        match stored {
            Stored::Already => row.header.set(Flag::InStore, record.body_bytes > 0),
            Stored::NotYet => row.header.set(Flag::Reused, found.is_some()),
        }
        if row.header.is_void() {
            self.remove(address);
        }
        Ok(())
    }

    /// The row for a record that is not the size of the `old_bytes` that were `found`.
    #[inline(never)]
    fn make_room_for(
        &mut self,
        hash: Hash,
        record: &Record<'_>,
        found: Option<Address>,
        old_bytes: usize,
    ) -> Result<Address> {
        if !record.fits(old_bytes) {
            return Err(Error::missed_chunk());
        }
        let address = found.unwrap_or_else(|| self.add_for(hash, record));
        let suits = self.cache.arena.row(address).header.suits(record.body_bytes);
        Ok(if suits { address } else { self.relocate(address, Area::Log, room_for(record.body_bytes)) })
    }

    fn add_for(&mut self, hash: Hash, record: &Record<'_>) -> Address {
        // Whether the store has the key is not known, so it stays counted among the rows that are there alone.
        let mut header = Header::new(record.key, room_for(record.body_bytes), self.sweeps.generation());
        header.set(Flag::InStore, !self.holds_all());
        self.cache.insert(Area::Log, hash, header, record.key)
    }
}

fn cut_short() -> Error {
    Error::transfer("a row is cut short")
}
