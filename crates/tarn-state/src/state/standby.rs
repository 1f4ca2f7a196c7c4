//! Applying records that were made elsewhere.

use super::{State, room_for};
use crate::cache::{Address, Area, Flag, HEADER_BYTES, Hash, Header, LEAD_KEYS};
use crate::changes::{records_of, unchecked_records_of};
use crate::disk::PIECE_BYTES;
use crate::error::{Error, Result};
use crate::mask::Mask;
use crate::record::Record;
use std::collections::VecDeque;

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
        let records = records_of(chunk)?;
        if !self.holds_all() {
            self.load_for_patches(records)?;
        }
        self.apply_records(records, Stored::NotYet)?;
        self.pass(chunk.len());
        Ok(())
    }

    /// As [`apply`](State::apply), for a state in which some rows may be stale or missing. Those end up as anything, so
    /// the primary must [send them whole](State::resend_some) in this chunk or a later one.
    pub fn apply_to_stale(&mut self, chunk: &[u8]) -> Result<()> {
        self.end_step();
        let mut records = records_of(chunk)?;
        if !self.holds_all() {
            self.load_for_patches(records)?;
        }
        while !records.is_empty() {
            let record = Record::take(&mut records).ok_or_else(cut_short)?;
            let hash = self.cache.prepare(record.key);
            if self.fits(self.cache.find(hash, record.key), &record) {
                self.apply_record(hash, &record, Stored::NotYet)?;
            }
        }
        self.pass(chunk.len());
        Ok(())
    }

    /// [Reads ahead](State::read_ahead) for a chunk that will be applied after those that it has been shown before.
    pub fn read_ahead_for(&mut self, chunk: &[u8]) {
        // It is checked when it is applied, and until then damage can only make for a wrong guess.
        self.read_ahead(&patched_keys(unchecked_records_of(chunk)), chunk.len());
    }

    fn load_for_patches(&mut self, records: &[u8]) -> Result<()> {
        self.resolve(&patched_keys(records), &mut Vec::new())?;
        self.end_step();
        // Nothing has changed, and a list that no cut empties would only take up memory.
        self.changes.retire_oldest(self.changes.count(), &self.cache.arena);
        Ok(())
    }

    pub(super) fn apply_records(&mut self, mut records: &[u8], stored: Stored) -> Result<()> {
        let mut coming = VecDeque::with_capacity(2 * LEAD_KEYS + 1);
        // How many of those have had their rows prefetched.
        let (mut prefetched, mut unpaced_from) = (0, records.len());
        loop {
            if unpaced_from - records.len() >= PIECE_BYTES {
                crate::pace();
                unpaced_from = records.len();
            }
            while coming.len() < 2 * LEAD_KEYS && !records.is_empty() {
                let record = Record::take(&mut records).ok_or_else(cut_short)?;
                coming.push_back((self.cache.prepare(record.key), record));
            }
            while prefetched < coming.len().min(LEAD_KEYS) {
                let (hash, record) = &coming[prefetched];
                self.prefetch_target(*hash, record);
                prefetched += 1;
            }
            let Some((hash, record)) = coming.pop_front() else { return Ok(()) };
            prefetched -= 1;
            self.apply_record(hash, &record, stored)?;
        }
    }

    #[inline]
    fn prefetch_target(&self, hash: Hash, record: &Record<'_>) {
        let Some(address) = self.cache.guess(hash) else { return };
        let body_offset = HEADER_BYTES + record.key.len();
        self.cache.arena.prefetch(address, 0..body_offset);
        for stretch in record.patch.unwrap_or(Mask::ALL).stretches(record.body_bytes) {
            self.cache.arena.prefetch(address, body_offset + stretch.start..body_offset + stretch.end);
        }
    }

    #[inline]
    pub(super) fn apply_record(&mut self, hash: Hash, record: &Record<'_>, stored: Stored) -> Result<()> {
        let found = self.cache.find(hash, record.key);
        if !self.fits(found, record) {
            return Err(Error::transfer("a cut changes a row that this standby lacks, so it has missed a chunk"));
        }
        let mut address = found.unwrap_or_else(|| self.add_for(hash, record));
        if stored == Stored::NotYet {
            self.make_dirty(address);
        }
        if !self.cache.arena.row(address).header.suits(record.body_bytes) {
            address = self.relocate(address, Area::Log, room_for(record.body_bytes));
        }
        let mut row = self.cache.arena.row_mut(address);
        record.write_into(row.resize(record.body_bytes));
        match stored {
            Stored::Already => row.header.set(Flag::InStore, record.body_bytes > 0),
            Stored::NotYet => row.header.set(Flag::Reused, found.is_some()),
        }
        if row.header.is_void() {
            self.remove(address);
        }
        Ok(())
    }

    /// Whether a record is whole, or a patch that could have been made of the row that was `found`.
    #[inline]
    fn fits(&self, found: Option<Address>, record: &Record<'_>) -> bool {
        let old_bytes = || found.map_or(0, |address| self.cache.arena.row(address).header.body_bytes());
        record.patch.is_none() || old_bytes() > 0 && record.body_bytes <= old_bytes() + record.data.len()
    }

    fn add_for(&mut self, hash: Hash, record: &Record<'_>) -> Address {
        // Whether the store has the key is not known, so it stays counted among the rows that are there alone.
        self.ahead.claim(record.key);
        let mut header = Header::new(record.key, room_for(record.body_bytes), self.sweeps.generation());
        header.set(Flag::InStore, !self.holds_all());
        self.cache.insert(Area::Log, hash, header, record.key)
    }
}

fn cut_short() -> Error {
    Error::transfer("a row is cut short")
}

fn patched_keys(mut records: &[u8]) -> Vec<&[u8]> {
    let patches = std::iter::from_fn(|| Record::take(&mut records)).filter(|record| record.patch.is_some());
    patches.map(|record| record.key).collect()
}
