//! How much of one borrower's lending each checkpoint store is given at once.
//!
//! Input is taken in order and has rows in every store, so the slowest store sets the pace. Lenders that are done with the others
//! must not all fall upon that one, where each piece and each row would then take seconds. See `journal/small-stores.md`.

use crate::Time;
use std::collections::VecDeque;
use std::ops::Range;

/// A store with few of the pieces is still given enough to keep it busy.
const FETCHES_MIN: usize = 4;
/// A standby's lenders get this fraction, if there are several stores. Its primary may be waiting for the same ones.
const STANDBY_DIVISOR: usize = 4;
/// A piece that takes longer than this, and so many times as long as its store's others, is also given to another lender.
const PATIENCE_MIN: Time = Time::from_millis(500);
const PATIENCE_FACTOR: u32 = 3;
/// A store's usual time is that of about so many pieces.
const USUAL_PIECES: u32 = 4;

#[derive(Default)]
pub(super) struct Store {
    pieces: usize,
    /// The pieces that reads are waiting for, the earliest first, and some that have since been asked for.
    pub wanted: VecDeque<usize>,
    /// Every piece that nobody has or is fetching, and some that have since ceased to be so. One that could not be fetched
    /// goes to the back, so that it holds up no other.
    pub queue: VecDeque<usize>,
    /// A piece for each fetch. Those of a piece that has been lent meanwhile are left out, so that a slow lender keeps no turn.
    pub under_way: Vec<usize>,
    usual_time: Option<Time>,
}

impl Store {
    pub fn add(&mut self, pieces: Range<usize>) {
        self.pieces += pieces.len();
        // The borrower's own download starts at the other end.
        pieces.for_each(|piece| self.queue.push_front(piece));
    }

    /// In thousandths of its part of `fetches_max`, which goes by its part of `all_pieces`. `None` if it may be given no more.
    pub fn load(&self, fetches_max: usize, all_pieces: usize, is_primary: bool) -> Option<usize> {
        let own_max = (fetches_max * self.pieces).div_ceil(all_pieces.max(1)).max(FETCHES_MIN);
        let own_max = if is_primary || self.pieces == all_pieces { own_max } else { own_max / STANDBY_DIVISOR };
        (self.under_way.len() < own_max).then(|| 1000 * self.under_way.len() / own_max)
    }

    pub fn patience(&self) -> Time {
        PATIENCE_MIN.max(self.usual_time.unwrap_or_default() * PATIENCE_FACTOR)
    }

    pub fn note_end(&mut self, piece: usize) {
        if let Some(place) = self.under_way.iter().position(|it| *it == piece) {
            self.under_way.swap_remove(place);
        }
    }

    /// Only for the first fetch of a piece that succeeds.
    pub fn note_fetched(&mut self, piece: usize, took: Time) {
        self.under_way.retain(|it| *it != piece);
        self.usual_time = Some((self.usual_time.unwrap_or(took) * (USUAL_PIECES - 1) + took) / USUAL_PIECES);
    }
}
