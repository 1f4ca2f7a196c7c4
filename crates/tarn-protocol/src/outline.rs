//! Which of a task's steps a rollback would replay, for a reader that has no room for the ledger and no disk.
//!
//! It is shown the ledger twice, in any order and with any repeats. The first time it notes only which incarnations wrote
//! at which offsets, and that is enough for rule 10. The second time it picks out the steps that count.

use crate::cut::Cut;
use crate::log::Steps;
use crate::{Epoch, Tick, wire};
use bytes::Bytes;
use std::collections::BTreeMap;

/// What a task's ledger holds, without the steps themselves.
pub struct Outline {
    /// Where the checkpoint is in the log, and who chose the step before it.
    first: u64,
    by: Epoch,
    target: Tick,
    written: BTreeMap<Epoch, Written>,
}

/// What one incarnation chose.
#[derive(Default)]
struct Written {
    /// The end of each run of offsets, by its start. No two touch.
    runs: BTreeMap<u64, u64>,
    /// Its first step above the target. Ticks never fall, so the later ones are above it too.
    first_too_late: Option<u64>,
}

impl Written {
    /// The last run that starts at or before `offset`.
    fn run_by(&self, offset: u64) -> Option<(u64, u64)> {
        self.runs.range(..=offset).next_back().map(|(start, end)| (*start, *end))
    }

    fn has(&self, offset: u64) -> bool {
        self.run_by(offset).is_some_and(|(_, end)| offset < end)
    }

    fn add(&mut self, offset: u64) {
        if !self.has(offset) {
            let start = self.run_by(offset).filter(|(_, end)| *end == offset).map_or(offset, |(start, _)| start);
            let end = self.runs.remove(&(offset + 1)).unwrap_or(offset + 1);
            self.runs.insert(start, end);
        }
    }
}

impl Outline {
    /// For a rollback from a checkpoint's `part` through `target`.
    pub fn after_part(part: Option<&[u8]>, target: Tick) -> Result<Outline, String> {
        let cut: Cut = part.map(Cut::decode).transpose()?.unwrap_or_default();
        Ok(Outline { first: cut.offset, by: cut.by, target, written: BTreeMap::new() })
    }

    /// Notes an entry of the ledger.
    pub fn add(&mut self, entry: &[u8]) -> Result<(), String> {
        let Steps { first, steps } = decode(entry)?;
        for (offset, step) in (first..u64::MAX).zip(steps) {
            let written = self.written.entry(step.by).or_default();
            written.add(offset);
            if step.tick > self.target {
                written.first_too_late = Some(written.first_too_late.map_or(offset, |first| first.min(offset)));
            }
        }
        Ok(())
    }

    /// Once every entry has been added: gives for any of them the driver's decisions in the steps that would be replayed.
    pub fn into_sieve(self) -> impl Fn(&[u8]) -> Result<Vec<Bytes>, String> {
        let replayed = self.first..self.end();
        move |entry| {
            let Steps { first, steps } = decode(entry)?;
            let wins = |offset, by| replayed.contains(&offset) && self.winner_at(offset).is_some_and(|it| *it.0 == by);
            let counted = (first..u64::MAX).zip(steps).filter(|(at, step)| wins(*at, step.by) && !step.is_seal());
            Ok(counted.map(|(_, step)| step.decisions.clone()).collect())
        }
    }

    /// Rule 10: of two steps at one offset, the newer incarnation's wins.
    fn winner_at(&self, offset: u64) -> Option<(&Epoch, &Written)> {
        self.written.iter().rfind(|(_, written)| written.has(offset))
    }

    /// Rule 10: the log stops at a hole, above the target, or where the incarnation falls.
    fn end(&self) -> u64 {
        let (mut end, mut last_by) = (self.first, self.by);
        while let Some((by, written)) = self.winner_at(end)
            && *by >= last_by
            && written.first_too_late.is_none_or(|first| end < first)
        {
            (end, last_by) = (end + 1, *by);
        }
        end
    }
}

fn decode(entry: &[u8]) -> Result<Steps, String> {
    wire::decode(entry).map_err(|error| error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::{Fragments, Step};
    use std::collections::BTreeSet;
    use std::ops::Range;

    fn tick(beat: u64) -> Tick {
        Tick { beat: beat as _, ..Tick::ZERO }
    }

    /// Each step's tick is its offset.
    fn steps(by: u32, offsets: Range<u64>) -> Steps {
        let step =
            |at| Step { by: Epoch(by), tick: tick(at), decisions: vec![by as u8, at as u8].into(), ..Step::default() };
        Steps { first: offsets.start, steps: offsets.map(|at| step(at).into()).collect() }
    }

    #[test]
    fn it_picks_the_steps_that_a_rollback_replays() {
        let runs = Vec::from_iter((0..6).flat_map(|start| (start..6).map(move |end| start..end)));
        let pairs = runs.iter().flat_map(|a| runs.iter().map(move |b| (a, b)));
        for ((a, b), c) in pairs.flat_map(|pair| runs.iter().map(move |c| (pair, c))) {
            let ledger = [steps(1, a.clone()), steps(2, b.clone()), steps(1, c.clone()), steps(2, b.clone())];
            let entries = ledger.each_ref().map(wire::encode);
            for (offset, by, target) in [(0, 0, tick(9)), (1, 1, tick(3)), (2, 2, tick(9))] {
                let cut: Cut = Cut { offset, by: Epoch(by), ..Cut::default() };
                let part = wire::encode(&cut);
                let (mut outline, mut all) = (Outline::after_part(Some(&part), target).unwrap(), Fragments::default());
                entries.iter().for_each(|entry| outline.add(entry).unwrap());
                ledger.iter().for_each(|steps| all.add(steps.clone()));
                let (sieve, (log, _)) = (outline.into_sieve(), all.settle(offset, Epoch(by), target));
                let picked = BTreeSet::from_iter(entries.iter().flat_map(|entry| sieve(entry).unwrap()));
                assert_eq!(picked, log.range(0, log.end()).map(|step| step.decisions.clone()).collect());
            }
        }
    }

    #[test]
    fn it_is_no_larger_for_a_longer_ledger() {
        let mut outline = Outline::after_part(None, Tick::MAX).unwrap();
        for first in (0..10_000).map(|number| (number ^ 1) * 10) {
            outline.add(&wire::encode(&steps(1, first..first + 10))).unwrap();
            assert!(outline.written[&Epoch(1)].runs.len() <= 2);
        }
        assert_eq!(outline.end(), 100_000);
    }
}
