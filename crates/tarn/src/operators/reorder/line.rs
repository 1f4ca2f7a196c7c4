//! One key's state in a `reorder`.
//!
//! A waiting record stays in its first bytes, and is decoded as it leaves. Each round trip may give even a fixed hasher's
//! map another order, so their number must not depend on cuts.

use crate::encoding::{Data, encode, take_encoded};
use crate::step::fault::Result;
use crate::step::lineage::Lineage;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

pub(super) type Encoded = Box<[u8]>;

/// The records of one number that are in a row of their own.
pub(super) type Shelf<R = Encoded> = Vec<(Lineage, R)>;

/// It is stored as serde would store it if its records were decoded.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Line<R = Encoded> {
    /// The number whose turn it is.
    pub next: u64,
    /// In the order of their numbers, all of which are beyond `next` unless a release was cut short.
    pub waiting: VecDeque<(u64, Lineage, R)>,
    /// How many more numbers have records on a shelf. Those came before any of the same number that are here.
    pub shelved: u64,
}

impl<R> Default for Line<R> {
    fn default() -> Self {
        Line { next: 0, waiting: VecDeque::new(), shelved: 0 }
    }
}

#[inline]
fn take_word(bytes: &mut &[u8]) -> Result<u64> {
    Ok(take_encoded(bytes)?.0)
}

fn take_record<T: Data>(bytes: &mut &[u8]) -> Result<(Lineage, Encoded)> {
    Ok((take_encoded(bytes)?.0, take_encoded::<T>(bytes)?.1.into()))
}

pub(super) fn read_shelf<T: Data>(mut bytes: &[u8]) -> Result<Shelf> {
    (0..take_word(&mut bytes)?).map(|_| take_record::<T>(&mut bytes)).collect()
}

pub(super) fn write_shelf(shelf: &Shelf) -> Result<Vec<u8>> {
    let mut bytes = (shelf.len() as u64).to_le_bytes().to_vec();
    for (lineage, record) in shelf {
        encode(lineage, &mut bytes)?;
        bytes.extend_from_slice(record);
    }
    Ok(bytes)
}

impl Line {
    /// Whose turn it is, if these are the bytes of a line in which nothing waits.
    #[inline(always)]
    pub fn next_if_empty(bytes: &[u8]) -> Option<u64> {
        let (next, rest) = bytes.split_first_chunk()?;
        (rest == [0; 16]).then_some(u64::from_le_bytes(*next))
    }

    /// The bytes of such a line.
    #[inline(always)]
    pub fn empty(next: u64) -> [u8; 24] {
        let mut bytes = [0; 24];
        bytes[..8].copy_from_slice(&next.to_le_bytes());
        bytes
    }

    #[inline]
    pub fn read<T: Data>(mut bytes: &[u8]) -> Result<Line> {
        let (next, mut waiting) = (take_word(&mut bytes)?, VecDeque::new());
        for _ in 0..take_word(&mut bytes)? {
            let (number, (lineage, record)) = (take_word(&mut bytes)?, take_record::<T>(&mut bytes)?);
            waiting.push_back((number, lineage, record));
        }
        Ok(Line { next, waiting, shelved: take_word(&mut bytes)? })
    }

    /// Replaces `bytes` with its own.
    pub fn write(&self, bytes: &mut Vec<u8>) -> Result<()> {
        bytes.clear();
        encode(&(self.next, self.waiting.len() as u64), bytes)?;
        for (number, lineage, record) in &self.waiting {
            encode(&(number, lineage), bytes)?;
            bytes.extend_from_slice(record);
        }
        encode(&self.shelved, bytes)
    }

    /// Gives `leave` the waiting records whose turn has come, until it has used up the `allowance` of numbers. Gives whether
    /// it got to the end of them.
    #[inline]
    pub fn release(
        &mut self,
        allowance: &mut usize,
        mut shelf: impl FnMut(u64) -> Result<Shelf>,
        mut leave: impl FnMut(Lineage, Encoded),
    ) -> Result<bool> {
        while *allowance > 0 {
            let turn = self.next;
            let shelved = if self.shelved > 0 { shelf(turn)? } else { Vec::new() };
            if !shelved.is_empty() {
                self.shelved -= 1;
                self.pass(turn);
            }
            shelved.into_iter().for_each(|(lineage, record)| leave(lineage, record));
            while let Some((_, lineage, record)) = self.waiting.pop_front_if(|(number, ..)| *number <= turn) {
                self.pass(turn);
                leave(lineage, record);
            }
            if self.next == turn {
                return Ok(true);
            }
            *allowance -= 1;
        }
        Ok(!self.is_waiting())
    }

    #[inline]
    pub fn is_waiting(&self) -> bool {
        !self.waiting.is_empty() || self.shelved > 0
    }

    #[inline]
    pub fn pass(&mut self, number: u64) {
        self.next = self.next.max(number.saturating_add(1));
    }
}
