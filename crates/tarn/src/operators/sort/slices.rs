//! Releases more peers than one step can take, in the order that they would have had together.
//!
//! The first one's row gives way to a [`Cursor`], and that record moves to [`MOVED_FIRST`]. Each step then does one slice of
//! the work. It orders one *run* of rows in place or, once all are in order, takes the next records from a merge of the runs.

use super::{Pass, Peer, Peers, Release, Released, Sorter, damaged, key_and_time, row_of};
use crate::api::time::Timed;
use crate::encoding::Data;
use crate::step::Step;
use crate::step::fault::Result;
use crate::step::rows::Rows;
use serde::{Deserialize, Serialize};
use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::ops::Range;
use tarn_state::Row;

/// The length of a slice and of a run. Stored cursors depend on it.
pub(super) const SLICE_RECORDS: u32 = 4096;

/// The number of the first record's row, once a cursor has taken its place. No record has so many peers.
pub(super) const MOVED_FIRST: u32 = u32::MAX - 1;

/// In a row it follows a count of 0, which no record's row has.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Cursor {
    pub count: u32,
    /// For each run that is in order, how many of its records this pass has had.
    taken: Vec<u32>,
    is_tallying: bool,
}

impl Cursor {
    pub fn read(row: &[u8]) -> Result<Option<Cursor>> {
        Ok(row.strip_prefix(&[0]).map(postcard::from_bytes).transpose()?)
    }

    fn write(&self, rows: &mut Rows<'_>, row: Row, slot: u8) -> Result<()> {
        rows.put(row, slot, Some(&postcard::to_extend(self, vec![0])?));
        Ok(())
    }
}

/// The next record of a run. The greatest is the first to leave.
struct Front<T, E> {
    peer: Peer<T, E>,
    row: Row,
    run: usize,
}

impl<T, E> Ord for Front<T, E> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.peer.order(&self.peer).then(other.run.cmp(&self.run))
    }
}

impl<T, E> PartialOrd for Front<T, E> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T, E> PartialEq for Front<T, E> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<T, E> Eq for Front<T, E> {}

impl<T: Data + Timed, E: Data> Sorter<T, E> {
    /// Does the next slice of the work on the peers whose first row this is. Gives whether all have left.
    pub(super) fn release_slice(
        &mut self,
        step: &mut Step<'_>,
        first: Row,
        timer: &[u8],
        released: &mut impl Released<T, E>,
    ) -> Result<bool> {
        let mut cursor = self.open_cursor(&mut step.rows, first, timer)?;
        if self.run(&cursor, cursor.taken.len()).is_empty() {
            let mut next = cursor.clone();
            self.take_slice(step, &mut next, timer)?;
            if self.hand_over(step, if cursor.is_tallying { Pass::Tally } else { Pass::Leave }, released)? > 0 {
                cursor = next;
            }
        } else {
            self.order_run(&mut step.rows, timer, self.run(&cursor, cursor.taken.len()))?;
            cursor.taken.push(0);
        }
        if cursor.taken.iter().sum::<u32>() == cursor.count {
            if !std::mem::take(&mut cursor.is_tallying) {
                step.rows.put(first, self.slot, None);
                return Ok(true);
            }
            cursor.taken.fill(0);
        }
        cursor.write(&mut step.rows, first, self.slot).map(|()| false)
    }

    fn open_cursor(&self, rows: &mut Rows<'_>, first: Row, timer: &[u8]) -> Result<Cursor> {
        let value = rows.get(first, self.slot).ok_or_else(damaged)?;
        if let Some(cursor) = Cursor::read(value)? {
            return Ok(cursor);
        }
        let ((count, _), value) = (postcard::take_from_bytes::<u32>(value)?, value.to_vec());
        let moved = row_of_peer(rows, timer, 0)?;
        rows.put(moved, self.slot, Some(&value));
        let taken = if self.release == Release::AsTheyCame { vec![0] } else { Vec::new() };
        Ok(Cursor { count, taken, is_tallying: self.tallies })
    }

    /// The numbers in a run, which are none past the last. Records that leave as they came are one run, and need no ordering.
    fn run(&self, cursor: &Cursor, run: usize) -> Range<u32> {
        let length = if self.release == Release::AsTheyCame { cursor.count } else { SLICE_RECORDS };
        let start_of = |run: usize| (run as u32).saturating_mul(length).min(cursor.count);
        start_of(run)..start_of(run + 1)
    }

    fn order_run(&self, rows: &mut Rows<'_>, timer: &[u8], numbers: Range<u32>) -> Result<()> {
        let (mut places, mut peers) = (Vec::new(), Vec::new());
        for number in numbers {
            let row = row_of_peer(rows, timer, number)?;
            peers.push((self.peer_in(rows, row)?, rows.get(row, self.slot).ok_or_else(damaged)?.to_vec()));
            places.push(row);
        }
        peers.sort_by(|one, other| one.0.order(&other.0));
        places.into_iter().zip(peers).for_each(|(row, (_, value))| rows.put(row, self.slot, Some(&value)));
        Ok(())
    }

    /// Makes a batch of the next records, and moves the cursor past them.
    fn take_slice(&mut self, step: &mut Step<'_>, cursor: &mut Cursor, timer: &[u8]) -> Result<()> {
        let (key, time_us) = key_and_time(timer)?;
        let (key, mut fronts) = (step.keys.add_timed(key, time_us), BinaryHeap::new());
        for run in 0..cursor.taken.len() {
            fronts.extend(self.front(&mut step.rows, timer, cursor, run)?);
        }
        while self.batch.records.len() < SLICE_RECORDS as usize
            && let Some(Front { peer, row, run }) = fronts.pop()
        {
            self.batch.records.push(peer.leave(key));
            self.batch.rows.push(row);
            cursor.taken[run] += 1;
            fronts.extend(self.front(&mut step.rows, timer, cursor, run)?);
        }
        if self.batch.records.is_empty() {
            return Err(damaged());
        }
        self.batch.peers.push(Peers { key, time_us, count: self.batch.records.len() });
        Ok(())
    }

    fn front(&self, rows: &mut Rows<'_>, timer: &[u8], cursor: &Cursor, run: usize) -> Result<Option<Front<T, E>>> {
        let Some(number) = self.run(cursor, run).nth(cursor.taken[run] as usize) else { return Ok(None) };
        let row = row_of_peer(rows, timer, number)?;
        Ok(Some(Front { peer: self.peer_in(rows, row)?, row, run }))
    }

    /// Stores a record whose peers are leaving. It is behind the watermark, so only a join as of a time admits it.
    pub(super) fn store_behind(
        &self,
        rows: &mut Rows<'_>,
        (first, mut cursor): (Row, Cursor),
        timer: &[u8],
        value: &[u8],
    ) -> Result<()> {
        assert!(self.release == Release::AsTheyCame, "a record has come after its peers were put in order");
        let row = row_of_peer(rows, timer, cursor.count)?;
        rows.put(row, self.slot, Some(value));
        cursor.count += 1;
        cursor.write(rows, first, self.slot)
    }
}

fn row_of_peer(rows: &mut Rows<'_>, timer: &[u8], number: u32) -> Result<Row> {
    let (key, time_us) = key_and_time(timer)?;
    row_of(rows, key, (time_us, if number == 0 { MOVED_FIRST } else { number }))
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_sort_cursor: Cursor);
