//! Reading a small value and writing it back, with one search of its row.
//!
//! All of this is inlined into a stage's code. There the value's length is mostly a constant, and its words are in registers.

use super::State;
use crate::cache::{Address, Row};
use crate::notes::{hash_of_note, hash_of_small};
use crate::slots;

/// The longest value that can be [overwritten](State::overwrite).
pub const SMALL_BYTES_MAX: usize = 64;

/// Where a slot's value was found. It is good until the step ends.
#[derive(Clone, Copy, Default)]
pub struct Spot {
    address: Address,
    /// In the row's body.
    start: usize,
    size_bytes: usize,
    /// Any splice may have moved the value.
    splices: u64,
}

impl State {
    /// As [`get`](State::get), and also says where the value is.
    #[inline(always)]
    pub fn find(&self, row: Row, slot: u8) -> Option<(&[u8], Spot)> {
        let address = self.cache.handles.address_of(row);
        let body = self.cache.arena.row(address).body();
        let value = slots::find(body, slot)?.value;
        Some((
            &body[value.clone()],
            Spot { address, start: value.start, size_bytes: value.len(), splices: self.splices },
        ))
    }

    /// Does what [`set_and_hash`](State::set_and_hash) would, and gives the same hash. But it does nothing and gives `None`
    /// unless the value is small, and as long as the one that is still at `spot`.
    #[inline(always)]
    pub fn overwrite(&mut self, spot: Spot, value: &[u8]) -> Option<u64> {
        let is_there = spot.size_bytes == value.len() && spot.splices == self.splices;
        if !is_there || value.len() > SMALL_BYTES_MAX || !self.sweeps.is_idle() {
            return None;
        }
        let (mut row, dirtied_in) = self.cache.arena.row_and_generation(spot.address);
        let (header, key, mut marks, body) = row.parts();
        let (existed, old) = (!body.is_empty(), &mut body[spot.start..][..value.len()]);
        if same_words(old, value) {
            return Some(0);
        }
        old.copy_from_slice(value);
        (*dirtied_in, self.writes) = (self.sweeps.generation(), self.writes + 1);
        header.make_dirty(self.sweeps.generation(), self.marked);
        self.changes.note_write(spot.address, header, marks.uncut, existed);
        marks.mark(spot.start..spot.start + value.len());
        Some(hash_of_note(key, hash_of_small(value)))
    }
}

/// `a == b`, for a few words of which `b` has just been written. A wider load would have to wait for those stores.
#[inline(always)]
pub fn same_words(a: &[u8], b: &[u8]) -> bool {
    let ((words, rest), (other_words, other_rest)) = (a.as_chunks(), b.as_chunks());
    let is_same = |(word, other): (&[u8; 8], &[u8; 8])| u64::from_ne_bytes(*word) == u64::from_ne_bytes(*other);
    a.len() == b.len() && words.iter().zip(other_words).all(is_same) && rest.iter().eq(other_rest)
}
