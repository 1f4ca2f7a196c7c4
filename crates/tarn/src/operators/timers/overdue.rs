//! Firing one key's overdue timers out of turn, when a record of that key cannot wait for all the others.
//!
//! Nothing finds a timer by its key, so the first such record has the overdue timers copied into an index. That lasts until
//! a step leaves none overdue. A timer that is *taken* from it stays in its run, and is skipped there, until the next cut.
//!
//! The index is only a cache: which timers fire, and when, does not depend on when it was made. See `journal/overdue-timers.md`.

use super::{Fired, Run, Stray, Timers, Turn};
use crate::step::fault::Result;
use crate::step::lineage::Lineage;
use foldhash::HashSet;
use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use tarn_state::State;
use xxhash_rust::xxh3::xxh3_64;

/// An index is made anew when the clock outruns it. So that this is rare, it reaches ahead by this many times the age of the first.
const REACH_FACTOR: u64 = 8;

#[derive(Default)]
pub(super) struct Overdue {
    /// Whether each timer has its lineage in front of its key.
    has_lineage: bool,
    /// When the first of this series of indices was made.
    since_us: u64,
    /// It has the timers that are due by then.
    until_us: u64,
    /// Those that there were when it was made, in no order. They never change, so a timer that fires in turn costs little.
    copies: Run,
    /// Where each of the copies starts, after the hash of its key. It is sorted.
    places: Vec<(u64, usize)>,
    /// The copies up to this turn have fired.
    fired_through: Option<Turn>,
    /// The hashes that have been asked for. Their copies no longer count.
    opened: HashSet<u64>,
    /// The timers with those hashes that have yet to fire, and all that have been set since it was made.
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
    #[inline(never)]
    pub fn add(&mut self, turn: Turn, time_us: u64, key: &[u8]) {
        if turn.due_us <= self.until_us {
            self.by_key.insert(self.entry(turn, Fired { due_us: turn.due_us, time_us, key }));
        }
    }

    fn open(&mut self, key: &[u8]) {
        let hash = xxh3_64(key);
        if !self.opened.insert(hash) {
            return;
        }
        let onward = &self.places[self.places.partition_point(|place| place.0 < hash)..];
        for (_, start) in onward.iter().take_while(|place| place.0 == hash) {
            let (turn, timer, _) = Run::first_of(&self.copies.bytes[*start..]).expect("a timer was copied there");
            if Some(turn) > self.fired_through {
                self.by_key.insert((hash, (turn, timer.time_us, timer.key.into())));
            }
        }
    }

    /// Notes that a timer's turn has come, and says whether it has yet to fire.
    fn pass(&mut self, turn: Turn, timer: Fired<'_>) -> bool {
        self.fired_through = self.fired_through.max(Some(turn));
        if !self.by_key.is_empty() {
            self.by_key.remove(&self.entry(turn, timer));
        }
        !self.taken.remove(&turn.serial)
    }

    fn timers_of(&self, key: &[u8], due_us: RangeInclusive<u64>) -> impl Iterator<Item = &(u64, Stray)> {
        let (hash, first) = (xxh3_64(key), Turn { due_us: *due_us.start(), serial: 0 });
        let onward = self.by_key.range((hash, (first, 0, Default::default()))..);
        let alike = onward.take_while(move |(its_hash, (turn, ..))| *its_hash == hash && turn.due_us <= *due_us.end());
        alike.filter(move |(_, (.., timer))| self.key_of(timer) == key)
    }

    pub fn size_bytes(&self) -> usize {
        let words = 2 * self.places.capacity() + self.opened.capacity() + self.taken.capacity();
        self.copies.bytes.capacity() + words * size_of::<u64>() + self.by_key.len() * size_of::<(u64, Stray)>()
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
        let overdue = self.overdue.as_mut().expect("it has been made");
        overdue.open(key);
        Ok(overdue.timers_of(key, from_us..=now_us).next().map(|(_, (turn, ..))| turn.due_us))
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

    /// Makes an index that has all timers which are due by `now_us`.
    fn index_overdue(&mut self, state: &mut State, has_lineage: bool, now_us: u64) -> Result<()> {
        let since_us = self.overdue.as_ref().map_or(now_us, |overdue| overdue.since_us);
        let until_us = now_us.saturating_add((now_us - since_us).saturating_mul(REACH_FACTOR));
        self.drop_index();
        while let Some(first) = self.next_unread().filter(|turn| turn.due_us <= until_us) {
            self.read(first, state)?;
        }
        let runs = self.runs_due_by(until_us).map(|(_, run)| run).chain([&self.open]);
        let in_runs = runs.flat_map(|run| run.unfired().take_while(|(turn, _)| turn.due_us <= until_us));
        let strays = self.strays.iter().filter(|Reverse((turn, ..))| turn.due_us <= until_us);
        let strays =
            strays.map(|Reverse((turn, time_us, key))| (*turn, Fired { due_us: turn.due_us, time_us: *time_us, key }));
        let mut overdue = Overdue { has_lineage, since_us, until_us, ..Overdue::default() };
        in_runs.chain(strays).for_each(|(turn, timer)| {
            overdue.places.push((xxh3_64(overdue.key_of(timer.key)), overdue.copies.bytes.len()));
            overdue.copies.push(turn, timer.time_us, timer.key);
        });
        overdue.places.sort_unstable_by_key(|place| place.0);
        self.overdue = Some(Box::new(overdue));
        Ok(())
    }

    /// Frees the index, if there is one.
    #[inline]
    pub fn drop_index(&mut self) {
        if self.overdue.is_some() {
            self.drop_taken();
            self.overdue = None;
        }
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
                if overdue.pass(turn, timer) {
                    fired(timer);
                    limit -= 1;
                }
            })?;
        }
        self.overdue = Some(overdue);
        self.skip_taken(state)
    }

    /// Moves on to a timer that has not been taken.
    fn skip_taken(&mut self, state: &mut State) -> Result<()> {
        while let Some(next) = self.next_turn()
            && self.overdue.as_mut().is_some_and(|overdue| overdue.taken.remove(&next.serial))
        {
            self.fire_in_turn(state, next.due_us, 1, |_, _| {})?;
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
