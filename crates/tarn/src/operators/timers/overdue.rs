//! Firing one key's overdue timers out of turn, when a record of that key cannot wait for all the others.
//!
//! Nothing finds a timer by its key, so the first such record has the overdue timers copied into an index. That lasts until
//! they have all fired. A timer that is *taken* from it stays in its run, and is skipped there, until the next cut.
//!
//! The index is only a cache: which timers fire, and when, does not depend on when it was made. See `journal/overdue-timers.md`.

use super::{Fired, Run, Stray, Timers, Turn};
use crate::fault::Result;
use crate::lineage::Lineage;
use foldhash::HashSet;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use tarn_state::State;
use xxhash_rust::xxh3::xxh3_64;

/// To follow the clock, an index must look through all overdue timers again. So it reaches as far ahead of the clock as it
/// is old, up to this.
const AHEAD_MAX_US: u64 = 1_000_000;

pub(super) struct Overdue {
    /// Whether each timer has its lineage in front of its key.
    has_lineage: bool,
    made_us: u64,
    until_us: u64,
    /// Each timer that is due by then and has yet to fire, after the hash of its key.
    by_key: BTreeSet<(u64, Stray)>,
    /// The serials of those that have been taken and are still in their runs. None of them has the next turn.
    taken: HashSet<u64>,
}

impl Overdue {
    fn entry(&self, turn: Turn, timer: Fired<'_>) -> (u64, Stray) {
        (xxh3_64(self.key_of(timer.key)), (turn, timer.time_us, timer.key.into()))
    }

    fn key_of<'a>(&self, timer: &'a [u8]) -> &'a [u8] {
        Lineage::of_stored_timer(timer, self.has_lineage).1
    }

    #[cold]
    pub fn add(&mut self, turn: Turn, timer: Fired<'_>) {
        if turn.due_us <= self.until_us {
            self.by_key.insert(self.entry(turn, timer));
        }
    }

    fn timers_of(&self, key: &[u8], due_us: RangeInclusive<u64>) -> impl Iterator<Item = &(u64, Stray)> {
        let (hash, first) = (xxh3_64(key), Turn { due_us: *due_us.start(), serial: 0 });
        let onward = self.by_key.range((hash, (first, 0, Default::default()))..);
        let alike = onward.take_while(move |(its_hash, (turn, ..))| *its_hash == hash && turn.due_us <= *due_us.end());
        alike.filter(move |(_, (.., timer))| self.key_of(timer) == key)
    }

    pub fn size_bytes(&self) -> usize {
        self.by_key.len() * size_of::<(u64, Stray)>() + self.taken.capacity() * size_of::<u64>()
    }
}

impl Timers {
    /// When the first of `key`'s timers is due, among those that are due from `from_us` to `now_us`.
    pub fn next_of_key(
        &mut self,
        state: &mut State,
        (key, has_lineage): (&[u8], bool),
        from_us: u64,
        now_us: u64,
    ) -> Result<Option<u64>> {
        if self.next_us().is_none_or(|due_us| due_us > now_us) {
            return Ok(None);
        }
        if self.overdue.as_ref().is_none_or(|overdue| overdue.until_us < now_us) {
            self.index_overdue(state, has_lineage, now_us)?;
        }
        let first = self.overdue.as_ref().and_then(|overdue| overdue.timers_of(key, from_us..=now_us).next());
        Ok(first.map(|(_, (turn, ..))| turn.due_us))
    }

    /// Removes `key`'s timers for the instant that [`next_of_key`](Self::next_of_key) has just given, and gives them in order.
    pub fn fire_of_key(
        &mut self,
        state: &mut State,
        key: &[u8],
        due_us: u64,
        mut fired: impl FnMut(Fired<'_>),
    ) -> Result<()> {
        let overdue = self.overdue.as_mut().expect("the instant was found in it");
        for entry in Vec::from_iter(overdue.timers_of(key, due_us..=due_us).cloned()) {
            let (_, (turn, time_us, timer)) = &entry;
            fired(Fired { due_us, time_us: *time_us, key: timer });
            overdue.taken.insert(turn.serial);
            overdue.by_key.remove(&entry);
        }
        self.skip_taken(state)
    }

    /// Makes the index, or extends it, so that it has all timers that are due by `now_us`.
    fn index_overdue(&mut self, state: &mut State, has_lineage: bool, now_us: u64) -> Result<()> {
        let from_us = self.overdue.as_ref().map_or(0, |overdue| overdue.until_us + 1);
        let mut overdue = self.overdue.take().unwrap_or_else(|| {
            let (by_key, taken) = Default::default();
            Box::new(Overdue { has_lineage, made_us: now_us, until_us: now_us, by_key, taken })
        });
        let until_us = now_us.saturating_add((now_us - overdue.made_us).min(AHEAD_MAX_US));
        while let Some(first) = self.next_unread().filter(|turn| turn.due_us <= until_us) {
            self.read(first, state)?;
        }
        let runs = self.runs_due_by(until_us).map(|(_, run)| run).chain([&self.open]);
        let in_runs = runs.flat_map(|run| run.unfired().take_while(|(turn, _)| turn.due_us <= until_us));
        let strays = self
            .strays
            .iter()
            .map(|Reverse((turn, time_us, key))| (*turn, Fired { due_us: turn.due_us, time_us: *time_us, key }));
        let new = in_runs.chain(strays).filter(|(turn, _)| (from_us..=until_us).contains(&turn.due_us));
        let new = BTreeSet::from_iter(new.map(|(turn, timer)| overdue.entry(turn, timer)));
        if overdue.by_key.is_empty() {
            overdue.by_key = new
        } else {
            overdue.by_key.extend(new)
        }
        overdue.until_us = until_us;
        self.overdue = Some(overdue);
        Ok(())
    }

    /// The closed runs that have a timer which is due by `until_us`, each with its turn.
    fn runs_due_by(&self, until_us: u64) -> impl Iterator<Item = (&Turn, &Run)> {
        let last = Turn { due_us: until_us, serial: u64::MAX };
        self.changed.range(..=last).chain(self.stored.range(..=last))
    }

    /// What [`fire_with_times`](Self::fire_with_times) does while there is an index.
    #[cold]
    pub(super) fn fire_untaken(
        &mut self,
        state: &mut State,
        now_us: u64,
        mut limit: usize,
        fired: &mut dyn FnMut(Fired<'_>),
    ) -> Result<()> {
        let mut overdue = self.overdue.take().expect("there is an index");
        while limit > 0 && self.next_us().is_some_and(|due_us| due_us <= now_us) {
            self.fire_in_turn(state, now_us, limit, |turn, timer| {
                if !overdue.taken.remove(&turn.serial) {
                    overdue.by_key.remove(&overdue.entry(turn, timer));
                    fired(timer);
                    limit -= 1;
                }
            })?;
        }
        self.overdue = Some(overdue);
        self.skip_taken(state)
    }

    /// Moves on to a timer that has not been taken, and drops an index that has none left.
    fn skip_taken(&mut self, state: &mut State) -> Result<()> {
        while let Some(next) = self.next_turn()
            && self.overdue.as_mut().is_some_and(|overdue| overdue.taken.remove(&next.serial))
        {
            self.fire_in_turn(state, next.due_us, 1, |_, _| {})?;
        }
        if let Some(spent) = self.overdue.take_if(|overdue| overdue.by_key.is_empty()) {
            assert!(spent.taken.is_empty(), "a timer that was taken is due before any that the index never had");
        }
        Ok(())
    }

    /// Removes the timers that have been taken from their runs, so that none is stored.
    pub(super) fn drop_taken(&mut self) {
        let Some(overdue) = self.overdue.as_mut().filter(|overdue| !overdue.taken.is_empty()) else { return };
        let (taken, until_us) = (std::mem::take(&mut overdue.taken), overdue.until_us);
        let is_taken = |turn: Turn| taken.contains(&turn.serial);
        self.close();
        self.strays.retain(|Reverse((turn, ..))| !is_taken(*turn));
        let has_taken =
            |run: &Run| run.unfired().take_while(|(turn, _)| turn.due_us <= until_us).any(|(turn, _)| is_taken(turn));
        for turn in Vec::from_iter(self.runs_due_by(until_us).filter(|(_, run)| has_taken(run)).map(|(turn, _)| *turn))
        {
            self.rewrite(turn, |turn, _| !is_taken(turn));
        }
    }
}
