//! The keys that a step mentions, and their rows.

use crate::step::fault::Result;
use crate::step::rows::Rows;
use std::cell::Cell;
use std::hint::select_unpredictable;
use std::ops::Range;
use tarn_state::Row;

/// How far ahead of a stage its rows are loaded into the processor's cache.
const PREFETCH_MENTIONS: usize = 8;

/// In [`Keys::uses`]. The first repeated row has the next number, and so on.
const UNUSED: u32 = 0;
const USED_ONCE: u32 = 1;

/// One mention of a key in a step. It travels beside a record, so that no stage encodes or hashes the key again.
#[derive(Clone, Copy)]
pub(crate) struct KeyId(u32);

impl KeyId {
    /// Its place among the step's mentions.
    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
    }

    /// The mention that is so many places later.
    #[inline(always)]
    pub fn plus(self, places: u32) -> KeyId {
        KeyId(self.0 + places)
    }
}

/// A key's place in state, and its number among the keys that the step mentions more than once, if it is one of them.
#[derive(Clone, Copy)]
pub(crate) struct Resolved {
    pub row: Row,
    pub repeated: Option<u32>,
    /// A row to prefetch. Stages mostly take keys in the order of their mention, so it will soon be wanted.
    pub upcoming: Option<Row>,
}

#[derive(Clone, Copy)]
struct Mention {
    row: Row,
    /// Among the step's different rows.
    place: u32,
}

/// The keys of one step.
#[derive(Default)]
pub(crate) struct Keys {
    bytes: Vec<u8>,
    spans: Vec<Range<usize>>,
    /// As far as `resolve` has come.
    mentions: Vec<Mention>,
    /// By each row's place: how the round has mentioned it.
    uses: Vec<u32>,
    repeated_count: u32,
    last_resolved: Cell<u32>,
    /// How many of the `mentions` belong to earlier rounds.
    round_start: usize,
    /// By mention, as far as any has one: an event time that its records are no earlier than.
    times_us: Vec<u64>,
    /// The stations that have made those mentions, each with its first.
    releasers: Vec<(usize, usize)>,
    /// The station whose turn it is to run.
    pub station: usize,
}

impl Keys {
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.spans.clear();
        self.times_us.clear();
        self.releasers.clear();
        self.end_rounds();
    }

    /// Has stages pass over the keys that have been resolved so far, or else each round would cost more than the last.
    pub fn begin_round(&mut self) {
        self.mentions[self.round_start..].iter().for_each(|mention| self.uses[mention.place as usize] = UNUSED);
        (self.repeated_count, self.round_start) = (0, self.mentions.len());
    }

    /// Has all keys resolved afresh, for the stages that take the records of all rounds together.
    pub fn end_rounds(&mut self) {
        self.mentions.clear();
        self.uses.clear();
        (self.repeated_count, self.round_start) = (0, 0);
    }

    /// How many mentions there are.
    #[inline(always)]
    pub fn count(&self) -> usize {
        self.spans.len()
    }

    #[inline(always)]
    pub fn add(&mut self, key: &[u8]) -> KeyId {
        let start = self.bytes.len();
        crate::encoding::append(key, &mut self.bytes);
        self.spans.push(start..self.bytes.len());
        KeyId(self.spans.len() as u32 - 1)
    }

    /// For records that are released in the order of their event times, so that timers can fire between them.
    pub fn add_timed(&mut self, key: &[u8], time_us: u64) -> KeyId {
        self.times_us.resize(self.spans.len(), 0);
        self.times_us.push(time_us);
        if self.releasers.last().is_none_or(|(station, _)| *station != self.station) {
            self.releasers.push((self.station, self.spans.len()));
        }
        self.add(key)
    }

    /// The event time that it was [mentioned with](Self::add_timed), if any.
    pub fn time_us(&self, key: KeyId) -> Option<u64> {
        self.times_us.get(key.index()).copied().filter(|time_us| *time_us > 0)
    }

    /// The station that mentioned it with that time.
    #[inline]
    pub fn releaser(&self, key: KeyId) -> Option<usize> {
        self.time_us(key)?;
        Some(self.releasers[self.releasers.partition_point(|(_, first)| *first <= key.index()) - 1].0)
    }

    /// Whether any mention has an event time.
    pub fn has_times(&self) -> bool {
        !self.times_us.is_empty()
    }

    /// For each of a batch's records, given by their keys, an event time that neither it nor any after it is earlier than.
    /// It is empty if nothing is known.
    pub fn earliest_times(&self, keys: impl DoubleEndedIterator<Item = KeyId>) -> Vec<u64> {
        if self.times_us.is_empty() {
            return Vec::new();
        }
        let lower = |earliest_us: &mut u64, key: KeyId| {
            *earliest_us = self.times_us.get(key.0 as usize).map_or(0, |time_us| *time_us.min(earliest_us));
            Some(*earliest_us)
        };
        let mut times_us = Vec::from_iter(keys.rev().scan(u64::MAX, lower));
        times_us.reverse();
        times_us
    }

    #[inline(always)]
    pub fn bytes(&self, key: KeyId) -> &[u8] {
        &self.bytes[self.spans[key.0 as usize].clone()]
    }

    /// The same for a context. It cannot panic, so nothing is left of it in a stage that never asks for its key.
    #[inline(always)]
    pub fn bytes_if_asked(&self, key: KeyId) -> &[u8] {
        debug_assert!(key.index() < self.spans.len());
        self.spans.get(key.index()).and_then(|span| self.bytes.get(span.clone())).unwrap_or_default()
    }

    /// The key of the mention at this place.
    pub fn bytes_at(&self, index: usize) -> &[u8] {
        self.bytes(KeyId(index as u32))
    }

    /// Finds the rows of all keys added since the last call, together, so that their cache misses overlap.
    pub fn resolve(&mut self, rows: &mut Rows<'_>) -> Result<()> {
        let new_spans = &self.spans[self.mentions.len()..];
        if new_spans.is_empty() {
            return Ok(());
        }
        let keys: Vec<&[u8]> = new_spans.iter().map(|span| &self.bytes[span.clone()]).collect();
        let (state, mut found) = (rows.unwatched(), Vec::with_capacity(keys.len()));
        state.resolve(&keys, &mut found)?;
        let start = self.mentions.len();
        self.mentions.extend(found.into_iter().map(|row| Mention { row, place: state.place_in_step(row) as u32 }));
        let places = self.mentions[start..].iter().map(|mention| mention.place as usize);
        self.uses.resize(places.clone().fold(self.uses.len(), |length, place| length.max(place + 1)), UNUSED);
        for place in places {
            // No branch, since which keys are repeated cannot be predicted.
            let uses = &mut self.uses[place];
            self.repeated_count += u32::from(*uses == USED_ONCE);
            *uses = select_unpredictable(*uses == USED_ONCE, USED_ONCE + self.repeated_count, USED_ONCE.max(*uses));
        }
        Ok(())
    }

    #[inline(always)]
    pub fn resolved(&self, key: KeyId) -> Resolved {
        // Of the stages that one record passes, only the first need prefetch.
        let is_first = self.last_resolved.replace(key.0) != key.0;
        let upcoming = self.mentions.get(key.index() + PREFETCH_MENTIONS).filter(|_| is_first).map(|later| later.row);
        let Mention { row, place } = self.mentions[key.0 as usize];
        Resolved { row, repeated: self.uses[place as usize].checked_sub(USED_ONCE + 1), upcoming }
    }

    /// The row of each mention that has been resolved in this round, but for the first `skipped`.
    pub fn rows_from(&self, skipped: usize) -> impl ExactSizeIterator<Item = Row> + Clone {
        self.mentions[self.round_start + skipped..].iter().map(|mention| mention.row)
    }

    pub fn repeated_count(&self) -> usize {
        self.repeated_count as usize
    }
}
