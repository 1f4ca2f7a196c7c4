//! The changes that a standby has for rows which are not in its cache.
//!
//! A standby never reads a row in order to patch it. It keeps the patch here until its primary's files include it, or
//! until there are so many that it writes them as a run of its own. A read applies them on top of what the store has.
//!
//! The changes are kept in numbered *pieces*. The store takes whole pieces in order, and says how many it has.

use foldhash::HashMap;
use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;
use tarn_segments::Record;

/// What finding one record takes, beside its bytes.
const ENTRY_BYTES: usize = 32;

#[derive(Default)]
pub(crate) struct Backlog {
    /// The number of the first closed piece.
    first: u64,
    closed: VecDeque<Arc<Piece>>,
    open: Piece,
    /// How many pieces the store has, or has been given to write.
    handed_over: u64,
}

#[derive(Default)]
pub(crate) struct Piece {
    pub records: Vec<u8>,
    /// Where each record starts, and the entry of the previous record with the same hash.
    entries: Vec<(usize, Option<u32>)>,
    /// The last entry for each hash of a key.
    newest: HashMap<u32, u32>,
}

impl Piece {
    fn hash(&self, key: &[u8]) -> u32 {
        self.newest.hasher().hash_one(key) as u32
    }

    fn size_bytes(&self) -> usize {
        self.records.len() + self.entries.len() * ENTRY_BYTES
    }

    /// Newest first.
    fn records_of<'a>(&'a self, key: &[u8]) -> impl Iterator<Item = Record<'a>> {
        let entry = |number: Option<u32>| number.map(|number| self.entries[number as usize]);
        std::iter::successors(entry(self.newest.get(&self.hash(key)).copied()), move |(_, previous)| entry(*previous))
            .map(|(offset, _)| Record::take(&mut &self.records[offset..]).expect("a record was written there"))
            .filter(move |record| record.key == key)
    }
}

impl Backlog {
    /// `write` adds one record for `key`, or nothing.
    pub fn push(&mut self, key: &[u8], write: impl FnOnce(&mut Vec<u8>)) {
        let piece = &mut self.open;
        let offset = piece.records.len();
        write(&mut piece.records);
        if piece.records.len() > offset {
            let previous = piece.newest.insert(piece.hash(key), piece.entries.len() as u32);
            piece.entries.push((offset, previous));
        }
    }

    /// Ends the open piece, and returns how many pieces there have been.
    pub fn close(&mut self) -> u64 {
        if !self.open.records.is_empty() {
            self.closed.push_back(Arc::new(std::mem::take(&mut self.open)));
        }
        self.first + self.closed.len() as u64
    }

    /// The pieces that the store has yet to be given, with their numbers.
    pub fn hand_over(&mut self) -> impl Iterator<Item = (u64, Arc<Piece>)> {
        let end = self.close();
        let start = std::mem::replace(&mut self.handed_over, end);
        (start..end).map(|number| (number, self.closed[(number - self.first) as usize].clone()))
    }

    /// The closed pieces that it still has, with their numbers.
    pub fn closed(&self) -> Vec<(u64, Arc<Piece>)> {
        (self.first..).zip(self.closed.iter().cloned()).collect()
    }

    /// The store has the first `stored` pieces, and no reader needs those before `needed`.
    pub fn trim(&mut self, stored: u64, needed: u64) {
        self.handed_over = self.handed_over.max(stored);
        while self.first < needed.min(stored) {
            self.closed.pop_front();
            self.first += 1;
        }
    }

    fn pieces_from(&self, number: u64) -> impl DoubleEndedIterator<Item = &Piece> {
        self.closed.range((number - self.first) as usize..).map(Arc::as_ref).chain([&self.open])
    }

    /// The records of one key, in order, that a store with the first `stored` pieces lacks.
    pub fn records_of(&self, key: &[u8], stored: u64) -> impl Iterator<Item = Record<'_>> + use<'_> {
        Vec::from_iter(self.pieces_from(stored).rev().flat_map(|piece| piece.records_of(key))).into_iter().rev()
    }

    pub fn is_empty(&self) -> bool {
        self.closed.is_empty() && self.open.records.is_empty()
    }

    pub fn size_bytes(&self) -> usize {
        self.pieces_from(self.first).map(Piece::size_bytes).sum()
    }

    /// The part of that which has not been handed over.
    pub fn waiting_bytes(&self) -> usize {
        self.pieces_from(self.handed_over).map(Piece::size_bytes).sum()
    }
}
