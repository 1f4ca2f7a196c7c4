//! Finding some keys' timers and taking them out, for an edit. Nothing finds a timer by its key, so this looks through them all.

use super::{Fired, Run, Timers, Turn};
use crate::step::fault::Result;
use crate::task::editing::Editing;
use std::cmp::Reverse;

/// About a millisecond's search.
const RUNS_PER_PAUSE: usize = 64;

impl Timers {
    /// Notes which of the edit's keys have a timer. `key_of` gives the key that a timer belongs to.
    pub fn find(&self, it: &mut Editing<'_>, key_of: &dyn Fn(&[u8]) -> Option<&[u8]>) -> Result<()> {
        let note = |it: &mut Editing<'_>, timer: &[u8]| {
            it.found.extend(key_of(timer).and_then(|key| it.keys.get(key)).cloned());
        };
        let search = |it: &mut Editing<'_>, run: &Run| {
            run.unfired().for_each(|(_, timer)| note(it, timer.key));
            it.pause()
        };
        self.strays.iter().for_each(|Reverse((.., timer))| note(it, timer));
        self.changed.values().chain(self.stored.values()).chain([&self.open]).try_for_each(|run| search(it, run))?;
        for number in self.unread.values().cloned().flatten() {
            Run::load(self.owner, number, it.state)?.map_or(Ok(()), |run| search(it, &run))?;
        }
        Ok(())
    }

    /// Removes the timers that are `unwanted`, and gives them in no set order. The others keep their turns.
    ///
    /// A run keeps the bytes of the timers that have fired, so one in which an unwanted timer has fired is replaced too.
    pub fn remove(&mut self, it: &mut Editing<'_>, unwanted: &dyn Fn(&[u8]) -> bool) -> Result<Vec<Vec<u8>>> {
        self.drop_index();
        while let Some(first) = self.next_unread() {
            self.read(first, it.state)?;
            it.pause()?;
        }
        self.close();
        let mut removed = Vec::new();
        self.strays.retain(|Reverse((.., timer))| unwanted(timer).then(|| removed.push(timer.to_vec())).is_none());
        let mut turns = Vec::new();
        for (count, (turn, run)) in (1..).zip(self.changed.iter().chain(&self.stored)) {
            let mut timers = std::iter::successors(Run::first_of(&run.bytes), |(.., rest)| Run::first_of(rest));
            turns.extend(timers.any(|(_, timer, _)| unwanted(timer.key)).then_some(*turn));
            if count % RUNS_PER_PAUSE == 0 {
                it.pause()?;
            }
        }
        for turn in turns {
            self.rewrite(turn, |_, timer| unwanted(timer.key).then(|| removed.push(timer.key.to_vec())).is_none());
        }
        Ok(removed)
    }

    /// Replaces the closed run that has this turn by one with only the timers that it `keeps`, and none that has fired.
    pub(super) fn rewrite(&mut self, turn: Turn, mut keeps: impl FnMut(Turn, Fired<'_>) -> bool) {
        let old = self.take_run(turn).expect("it has just been seen");
        let (mut left, mut bytes) = (&old.bytes[old.fired_bytes..], Vec::with_capacity(old.left_bytes()));
        while let Some((turn, timer, rest)) = Run::first_of(left) {
            if keeps(turn, timer) {
                bytes.extend_from_slice(&left[..left.len() - rest.len()]);
            }
            left = rest;
        }
        self.spent.extend(old.stored.map(|(number, _)| number));
        self.shelve(Run { bytes, ..Run::default() });
    }

    /// The same where each timer is a key and nothing more.
    pub fn remove_keys(&mut self, it: &mut Editing<'_>) -> Result<()> {
        let keys = it.keys;
        self.remove(it, &|key| keys.contains(key)).map(drop)
    }

    /// The same where each timer is the name of a chain.
    pub fn remove_chains(&mut self, it: &mut Editing<'_>) -> Result<Vec<Vec<u8>>> {
        let keys = it.keys;
        self.remove(it, &|name| crate::collections::chain::owner_of(name).is_some_and(|(_, key)| keys.contains(key)))
    }
}
