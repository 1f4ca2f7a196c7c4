//! One lane's records, in memory and in pages of state.
//!
//! Where the pages end depends on cuts and on the worker's memory, so nothing that a step makes may depend on it.

use super::{Moment, NEIGHBOURS, median_us};
use crate::operators::ENGINE_SLOT;
use crate::step::fault::{Fault, Result};
use crate::step::lineage::Lineage;
use bytes::Bytes;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use tarn_state::{Row, State};
use xxhash_rust::xxh3::xxh3_64;

/// A page ends with the record that makes it this large. Each lane has one in memory.
const PAGE_BYTES: usize = 128 << 10;

/// A meta has only its pages, and how many records of the first have gone on.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Lane {
    /// The numbers of the rows that have its oldest records.
    pages: VecDeque<u64>,
    gone: usize,
    /// The rest of the first page.
    #[serde(skip)]
    front: VecDeque<Waiting>,
    /// The records that are in no page yet, and their size.
    #[serde(skip)]
    newest: VecDeque<Waiting>,
    #[serde(skip)]
    pub unstored_bytes: usize,
    /// The moment of each record, wherever that is.
    #[serde(skip)]
    times_us: VecDeque<u64>,
    /// How many of them have each hash of a key.
    #[serde(skip)]
    key_counts: HashMap<u64, usize>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Waiting {
    pub inlet: usize,
    pub lineage: Lineage,
    pub(super) key_bytes: usize,
    /// Its key, and then the record.
    pub(super) bytes: Bytes,
    pub(super) moment: Moment,
    /// The [`loaded`](tarn_protocol::Watermark::loaded) and the read mark that came before it.
    pub(super) marks: (u8, u64),
}

impl Waiting {
    pub fn key_and_record(&self) -> (&[u8], &[u8]) {
        self.bytes.split_at(self.key_bytes)
    }

    fn key_hash(&self) -> u64 {
        xxh3_64(self.key_and_record().0)
    }

    pub(super) fn size_bytes(&self) -> usize {
        size_of::<Waiting>() + self.bytes.len()
    }
}

impl Lane {
    pub fn first(&self) -> Option<&Waiting> {
        self.front.front().or(self.newest.front())
    }

    /// When its first record is due. That is its moment, unless most of the lane is earlier. Then it seems to be from the
    /// future, and is due with the first record that does not. Its neighbours show up a few such, and the whole lane a long run.
    ///
    /// A horizon may leave it too few neighbours for that. But one that is beyond `horizon_us` was read only for their sake.
    pub fn next_us(&self, horizon_us: u64) -> Option<u64> {
        let next_us = self.usual_next_us()?;
        let within = || self.times_us.iter().take(NEIGHBOURS).copied().find(|it| (1..=horizon_us).contains(it));
        Some((next_us > horizon_us && self.times_us[0] > horizon_us).then(within).flatten().unwrap_or(next_us))
    }

    fn usual_next_us(&self) -> Option<u64> {
        let (first_us, count) = (*self.times_us.front()?, self.times_us.len());
        let times_us = |stride| self.times_us.iter().step_by(stride).copied().filter(|it| *it > 0);
        let is_no_earlier = |index: usize| first_us <= self.times_us[index.min(count - 1)];
        if [1, NEIGHBOURS / 2, count / 2].into_iter().all(is_no_earlier) {
            return Some(first_us);
        }
        let usual_us = [1, count.div_ceil(NEIGHBOURS)].into_iter().filter_map(|it| median_us(times_us(it))).min();
        usual_us.and_then(|usual_us| times_us(1).find(|it| *it <= usual_us)).or(Some(first_us))
    }

    pub fn may_have(&self, key: &[u8]) -> bool {
        self.key_counts.contains_key(&xxh3_64(key))
    }

    fn count_in(&mut self, waiting: &Waiting) {
        self.times_us.push_back(waiting.moment.time_us);
        *self.key_counts.entry(waiting.key_hash()).or_default() += 1;
    }

    fn count_out_first(&mut self) {
        self.times_us.pop_front();
        match self.key_counts.entry(self.first().expect("it has a record").key_hash()) {
            Entry::Occupied(count) if *count.get() == 1 => drop(count.remove()),
            count => *count.or_default() -= 1,
        }
    }

    pub fn push(&mut self, waiting: Waiting) {
        self.unstored_bytes += waiting.size_bytes();
        self.count_in(&waiting);
        self.newest.push_back(waiting);
    }

    pub fn pop(&mut self, state: &mut State) -> Result<Waiting> {
        self.count_out_first();
        let Some(waiting) = self.front.pop_front() else {
            let waiting = self.newest.pop_front().expect("it has a record");
            self.unstored_bytes -= waiting.size_bytes();
            return Ok(waiting);
        };
        self.gone += 1;
        if self.front.is_empty() {
            let row = row_of(self.pages.pop_front().expect("the record was in a page"), state)?;
            state.clear(row, ENGINE_SLOT);
            (self.gone, self.front) = (0, self.pages.front().map_or(Ok(VecDeque::new()), |it| read(*it, state))?);
        }
        Ok(waiting)
    }

    /// Puts all its records in pages, which it numbers from `next_page` on.
    pub fn store(&mut self, next_page: &mut u64, state: &mut State) -> Result<()> {
        while !self.newest.is_empty() {
            let (mut page, mut size_bytes) = (VecDeque::new(), 0);
            while let Some(waiting) = self.newest.pop_front_if(|_| size_bytes < PAGE_BYTES) {
                size_bytes += waiting.size_bytes();
                page.push_back(waiting);
            }
            let row = row_of(*next_page, state)?;
            state.set(row, ENGINE_SLOT, &postcard::to_stdvec(&page)?);
            if self.pages.is_empty() {
                self.front = page;
            }
            self.pages.push_back(*next_page);
            *next_page += 1;
        }
        self.unstored_bytes = 0;
        Ok(())
    }

    /// Completes a lane that a meta has given.
    pub fn load(&mut self, state: &mut State) -> Result<()> {
        for (index, page) in self.pages.clone().into_iter().enumerate() {
            let mut records = read(page, state)?;
            // Or else every page would stay in memory.
            state.end_step();
            records.drain(..if index == 0 { self.gone.min(records.len()) } else { 0 });
            if records.is_empty() {
                return Err(missing());
            }
            records.iter().for_each(|it| self.count_in(it));
            if index == 0 {
                self.front = records;
            }
        }
        Ok(())
    }
}

fn read(page: u64, state: &mut State) -> Result<VecDeque<Waiting>> {
    let row = row_of(page, state)?;
    Ok(postcard::from_bytes(state.get(row, ENGINE_SLOT).ok_or_else(missing)?)?)
}

fn missing() -> Fault {
    Fault::new("some of the records that it holds from a backlog are missing")
}

fn row_of(page: u64, state: &mut State) -> Result<Row> {
    Ok(state.resolve_one(&[b"\xffbacklog", &page.to_be_bytes()[..]].concat())?)
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_lanes: Lane, Waiting; u64 = crate::step::lineage::HAS_CAUSE);
