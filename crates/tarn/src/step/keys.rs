//! The keys that a step mentions, and their rows.
//!
//! A fused stage has rows found a *slice* of mentions at a time, as its records come to them. They are then still in the
//! processor's nearest caches when it uses them, however large the step is.

use crate::step::fault::Result;
use crate::step::rows::Rows;
use std::hint::select_unpredictable;
use std::ops::Range;
use tarn_state::{Row, State};

/// How far ahead of a stage its rows are loaded into the processor's cache.
const PREFETCH_MENTIONS: usize = 8;

/// How many mentions make a slice.
const SLICE_MENTIONS: usize = 96;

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
    /// As far as `prepare` has come. Each is `None` until it has been resolved.
    mentions: Vec<Option<Mention>>,
    /// All that come before this have been.
    resolved_count: usize,
    /// The rows of the first mentions, if those were found all together.
    found: Vec<Row>,
    /// Those of the slice at hand.
    slice: Vec<Row>,
    /// Whether rows may have to be loaded into the processor's cache again before they are used.
    must_prefetch: bool,
    /// By each row's place: how the round has mentioned it.
    uses: Vec<u32>,
    repeated_count: u32,
    /// How many of the `mentions` belong to earlier rounds.
    round_start: usize,
    /// By mention, as far as any has one: an event time that its records are no earlier than.
    times_us: Vec<u64>,
}

impl Keys {
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.spans.clear();
        self.times_us.clear();
        self.end_rounds();
    }

    /// Has stages pass over the keys that have been resolved so far, or else each round would cost more than the last.
    pub fn begin_round(&mut self) {
        self.mentions[self.round_start..]
            .iter()
            .flatten()
            .for_each(|mention| self.uses[mention.place as usize] = UNUSED);
        (self.repeated_count, self.round_start) = (0, self.mentions.len());
    }

    /// Has all keys resolved afresh, for the stages that take the records of all rounds together.
    pub fn end_rounds(&mut self) {
        self.mentions.clear();
        self.found.clear();
        (self.resolved_count, self.must_prefetch) = (0, false);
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
        self.add(key)
    }

    /// The event time that it was [mentioned with](Self::add_timed), if any.
    pub fn time_us(&self, key: KeyId) -> Option<u64> {
        self.times_us.get(key.index()).copied().filter(|time_us| *time_us > 0)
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

    /// Gets ready to [resolve](Self::resolve) the keys added since the last call. If their rows may be on disk, it finds
    /// them all now, so that those reads overlap.
    pub fn prepare(&mut self, rows: &mut Rows<'_>) -> Result<()> {
        let state = rows.unwatched();
        self.mentions.resize(self.spans.len(), None);
        self.must_prefetch |= !state.loads_rows_whole();
        if state.holds_all() { Ok(()) } else { self.find_all(state) }
    }

    fn find_all(&mut self, state: &mut State) -> Result<()> {
        let new_spans = &self.spans[self.found.len()..];
        if !new_spans.is_empty() {
            state.resolve(&Vec::from_iter(new_spans.iter().map(|span| &self.bytes[span.clone()])), &mut self.found)?;
            self.must_prefetch = true;
        }
        Ok(())
    }

    /// Resolves all the keys of this round, for a stage that takes a batch.
    pub fn resolve_all(&mut self, rows: &mut Rows<'_>) -> Result<()> {
        self.mentions.resize(self.spans.len(), None);
        let (state, start) = (rows.unwatched(), self.round_start.max(self.resolved_count));
        self.find_all(state)?;
        (start..self.spans.len()).for_each(|index| self.count_use(state, index, self.found[index]));
        self.resolved_count = self.spans.len();
        Ok(())
    }

    /// Resolves a key that has been [prepared](Self::prepare), with its slice if it is the first of that.
    #[inline(always)]
    pub fn resolve(&mut self, rows: &mut Rows<'_>, key: KeyId) -> Result<Resolved> {
        if self.mentions[key.index()].is_none() {
            self.resolve_slice(rows.unwatched(), key.index())?;
        }
        Ok(self.resolved(key))
    }

    /// Which keys count as repeated decides how often their values are written, and a replay must repeat that. So it goes
    /// by slices even if the rows have all been found.
    #[inline(never)]
    fn resolve_slice(&mut self, state: &mut State, start: usize) -> Result<()> {
        let count = self.mentions[start..].iter().take(SLICE_MENTIONS).take_while(|it| it.is_none()).count();
        let mut slice = std::mem::take(&mut self.slice);
        slice.clear();
        match self.found.get(start..start + count) {
            Some(found) => slice.extend_from_slice(found),
            None => {
                let mut keys = [&[][..]; SLICE_MENTIONS];
                let spans = &self.spans[start..start + count];
                keys.iter_mut().zip(spans).for_each(|(key, span)| *key = &self.bytes[span.clone()]);
                state.resolve(&keys[..count], &mut slice)?;
            }
        }
        (start..).zip(&slice).for_each(|(index, row)| self.count_use(state, index, *row));
        self.slice = slice;
        Ok(())
    }

    /// Gives a mention its row, unless it has that.
    #[inline(always)]
    fn count_use(&mut self, state: &State, index: usize, row: Row) {
        let (mention @ None, place) = (&mut self.mentions[index], state.place_in_step(row)) else { return };
        *mention = Some(Mention { row, place: place as u32 });
        if place >= self.uses.len() {
            self.uses.resize(place + SLICE_MENTIONS, UNUSED);
        }
        // No branch, since which keys are repeated cannot be predicted.
        let uses = &mut self.uses[place];
        self.repeated_count += u32::from(*uses == USED_ONCE);
        *uses = select_unpredictable(*uses == USED_ONCE, USED_ONCE + self.repeated_count, USED_ONCE.max(*uses));
    }

    /// A key that has been resolved.
    #[inline(always)]
    pub fn resolved(&self, key: KeyId) -> Resolved {
        let Mention { row, place } = self.mentions[key.index()].expect("a stage resolves its keys before it uses them");
        let upcoming = if self.must_prefetch { self.row_at(key.index() + PREFETCH_MENTIONS) } else { None };
        Resolved { row, repeated: self.uses[place as usize].checked_sub(USED_ONCE + 1), upcoming }
    }

    #[inline(always)]
    fn row_at(&self, index: usize) -> Option<Row> {
        self.found.get(index).copied().or_else(|| Some((*self.mentions.get(index)?)?.row))
    }

    /// After [`resolve_all`](Self::resolve_all): the row of each mention of this round, but for the first `skipped`.
    pub fn rows_from(&self, skipped: usize) -> impl ExactSizeIterator<Item = Row> + Clone {
        self.found[self.round_start + skipped..].iter().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::step::rows::Watch;
    use tarn_state::Pool;

    /// A standby may have on disk the rows that its primary had in memory.
    #[test]
    fn the_same_mentions_count_as_repeated_whether_or_not_all_rows_were_found_first() {
        let repeats = [false, true].map(|finds_all| {
            let (dir, mut watch, mut keys) = (tempfile::tempdir().unwrap(), Watch::default(), Keys::default());
            let mut state = State::create(&Pool::new(1 << 20).unwrap(), dir.path().into());
            let key_at = |index: u32| (index * index % 251).to_le_bytes();
            let ids = Vec::from_iter((0..500).map(|index| keys.add(&key_at(index))));
            if finds_all {
                keys.find_all(&mut state).ok().unwrap();
            }
            let mut rows = Rows::new(&mut state, &mut watch);
            keys.prepare(&mut rows).ok().unwrap();
            // Timers are mentioned after the records, and come before them.
            let resolve = |id: &KeyId| {
                let Resolved { row, repeated, .. } = keys.resolve(&mut rows, *id).ok().unwrap();
                assert_eq!(rows.unwatched().key(row), key_at(id.0));
                repeated
            };
            Vec::from_iter(ids[490..].iter().chain(&ids[..490]).map(resolve))
        });
        assert_eq!(repeats[0], repeats[1]);
        assert!(repeats[0].contains(&None) && repeats[0].last().unwrap().is_some());
    }
}
