//! An external merge sort of rows, which are only bytes here.

use crate::spool::{Block, Spool};
use anyhow::Result;
use bytes::{Buf, BufMut, Bytes};
use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, VecDeque};

const BLOCK_BYTES: usize = 256 << 10;
/// How many runs are merged at once. Each has a block in memory.
const RUNS_MAX: usize = if cfg!(test) { 4 } else { 128 };

/// A row's time, and what decides between rows of the same time.
pub(crate) type SortKey = (u64, [u64; 3]);

/// Rows in order.
pub(crate) type Run = VecDeque<Block>;

/// Rows that are yet to be sorted.
#[derive(Default)]
pub(crate) struct Unsorted {
    /// Each row's key, and where it starts and ends in `bytes`.
    index: Vec<(SortKey, usize, usize)>,
    bytes: Vec<u8>,
}

#[derive(Default)]
struct RunWriter {
    run: Run,
    block: Vec<u8>,
}

/// The rows of several runs, in order.
pub(crate) struct Merge {
    /// Each run, and what is left of its open block, from the length of its next row on.
    runs: Vec<(Run, Bytes)>,
    next_keys: BinaryHeap<Reverse<(SortKey, usize)>>,
}

impl Unsorted {
    pub fn push(&mut self, key: SortKey, row: &[u8]) {
        self.index.push((key, self.bytes.len(), self.bytes.len() + row.len()));
        self.bytes.extend_from_slice(row);
    }

    pub fn size_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.index[..])
    }

    pub fn spill(&mut self, spool: &Spool) -> Result<Run> {
        self.index.sort_unstable();
        let mut writer = RunWriter::default();
        self.index.drain(..).try_for_each(|(key, start, end)| writer.push(key, &self.bytes[start..end], spool))?;
        self.bytes.clear();
        writer.finish(spool)
    }
}

impl RunWriter {
    fn push(&mut self, (time_us, tie): SortKey, row: &[u8], spool: &Spool) -> Result<()> {
        [time_us].into_iter().chain(tie).chain([row.len() as u64]).for_each(|word| self.block.put_u64_le(word));
        self.block.extend_from_slice(row);
        if self.block.len() >= BLOCK_BYTES {
            self.run.push_back(spool.write(&self.block)?);
            self.block.clear();
        }
        Ok(())
    }

    fn finish(mut self, spool: &Spool) -> Result<Run> {
        self.run.extend((!self.block.is_empty()).then(|| spool.write(&self.block)).transpose()?);
        Ok(self.run)
    }
}

impl Merge {
    /// If there are too many runs to open, it first makes fewer and longer ones of them.
    pub fn new(mut runs: Vec<Run>, spool: &Spool) -> Result<Merge> {
        while runs.len() > RUNS_MAX {
            let count = RUNS_MAX.min(runs.len() - RUNS_MAX + 1);
            let (mut some, mut longer) = (Merge::new(runs.drain(..count).collect(), spool)?, RunWriter::default());
            while let Some((key, row)) = some.pop(spool)? {
                longer.push(key, &row, spool)?;
            }
            runs.push(longer.finish(spool)?);
        }
        let mut merge = Merge { runs: runs.into_iter().map(|run| (run, Bytes::new())).collect(), next_keys: [].into() };
        for (number, run) in merge.runs.iter_mut().enumerate() {
            merge.next_keys.extend(take_key(run, spool)?.map(|key| Reverse((key, number))));
        }
        Ok(merge)
    }

    pub fn next_key(&self) -> Option<SortKey> {
        self.next_keys.peek().map(|Reverse((key, _))| *key)
    }

    pub fn pop(&mut self, spool: &Spool) -> Result<Option<(SortKey, Bytes)>> {
        let Some(mut first) = self.next_keys.peek_mut() else { return Ok(None) };
        let (key, run) = (first.0.0, &mut self.runs[first.0.1]);
        let length = run.1.get_u64_le() as usize;
        let row = run.1.split_to(length);
        match take_key(run, spool)? {
            Some(next) => first.0.0 = next,
            None => drop(PeekMut::pop(first)),
        }
        Ok(Some((key, row)))
    }
}

fn take_key((run, block): &mut (Run, Bytes), spool: &Spool) -> Result<Option<SortKey>> {
    if block.is_empty() {
        *block = run.pop_front().map(|next| spool.read(next)).transpose()?.unwrap_or_default().into();
    }
    Ok((!block.is_empty()).then(|| (block.get_u64_le(), std::array::from_fn(|_| block.get_u64_le()))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_runs_than_can_be_open_come_out_in_order() {
        let (spool, mut random) = (Spool::new().unwrap(), fastrand::Rng::with_seed(1));
        let (mut expected, mut runs, mut unsorted) = (Vec::new(), Vec::new(), Unsorted::default());
        for row_count in (0..30).map(|run| run * run) {
            for _ in 0..row_count {
                let (key, row) = (
                    (random.u64(..50), [random.u64(..2), random.u64(..), 0]),
                    vec![random.u8(..); random.usize(..2000)],
                );
                unsorted.push(key, &row);
                expected.push((key, Bytes::from(row)));
            }
            runs.push(unsorted.spill(&spool).unwrap());
        }
        expected.sort();
        let mut merge = Merge::new(runs, &spool).unwrap();
        assert!(std::iter::from_fn(|| merge.pop(&spool).unwrap()).eq(expected));
    }
}
