//! Decision logs: a primary's whole one, and the fragments of it that standbys, consumers and the ledger hold.

use crate::flow::take_bytes;
use crate::{Epoch, Tick};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

/// The decisions of one batch of a task's work.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Step {
    /// The incarnation that chose it.
    pub by: Epoch,
    /// When, in logical time.
    pub tick: Tick,
    /// For each frame that it read, in order, the input that it came from.
    pub inputs: SmallVec<[u32; 8]>,
    /// See [`StepResult::leaves_frame`](crate::worker::StepResult::leaves_frame).
    pub leaves_frame: bool,
    /// The driver's own decisions: the clock, the seed, source offsets and lookup answers. Empty only in a seal.
    pub decisions: Bytes,
    /// Of its output. A seal has none, and names here the incarnation that chose the step before it.
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
    /// The driver's hints as to which stage is to blame if the checksum differs.
    pub witnesses: SmallVec<[u8; 16]>,
    /// See [`StepResult::kept`](crate::worker::StepResult::kept).
    pub kept: SmallVec<[u8; 16]>,
}

impl Step {
    /// Rule 10: the empty step with which an incarnation ends the log that it inherited.
    pub(crate) fn seal(by: Epoch, follows: Epoch) -> Step {
        Step { by, tick: Tick::start_of(by), checksum: follows.0, ..Step::default() }
    }

    /// If it is a seal, the incarnation that chose the step before it.
    pub(crate) fn follows(&self) -> Option<Epoch> {
        self.is_seal().then_some(Epoch(self.checksum))
    }

    pub(crate) fn is_seal(&self) -> bool {
        self.decisions.is_empty()
    }

    /// The inputs of the frames that it read to their ends.
    pub(crate) fn consumed(&self) -> &[u32] {
        if self.leaves_frame { &[] } else { &self.inputs }
    }

    /// Roughly its size on the wire.
    pub(crate) fn size_bytes(&self) -> usize {
        14 + self.inputs.len() + self.decisions.len() + self.witnesses.len() + self.kept.len()
    }
}

/// Consecutive steps of one log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Steps {
    /// The offset of the first.
    pub first: u64,
    /// The steps.
    pub steps: Vec<Arc<Step>>,
}

impl Steps {
    pub(crate) fn end(&self) -> u64 {
        self.first + self.steps.len() as u64
    }

    /// Roughly their size on the wire.
    pub fn size_bytes(&self) -> usize {
        self.steps.iter().map(|step| step.size_bytes()).sum()
    }
}

/// A primary's log from its last complete cut on.
#[derive(Debug, Default)]
pub(crate) struct Log {
    first: u64,
    steps: VecDeque<Arc<Step>>,
    size_bytes: usize,
}

impl Log {
    pub fn starting_at(first: u64) -> Log {
        Log { first, ..Log::default() }
    }

    pub fn first(&self) -> u64 {
        self.first
    }

    pub fn end(&self) -> u64 {
        self.first + self.steps.len() as u64
    }

    pub fn get(&self, offset: u64) -> Option<&Arc<Step>> {
        self.steps.get(offset.checked_sub(self.first)? as usize)
    }

    /// The steps from `from` up to `to`, less any that it does not hold.
    pub fn range(&self, from: u64, to: u64) -> impl Iterator<Item = &Arc<Step>> {
        let index = |offset: u64| (offset.clamp(self.first, self.end()) - self.first) as usize;
        self.steps.range(index(from.min(to))..index(to))
    }

    pub fn copy(&self, from: u64, to: u64) -> Steps {
        Steps { first: from.max(self.first), steps: self.range(from, to).cloned().collect() }
    }

    /// About `limit_bytes` of the steps from `from` up to `to`.
    pub fn copy_bytes(&self, from: u64, to: u64, limit_bytes: usize) -> Steps {
        let steps = take_bytes(self.range(from, to), limit_bytes, |step| step.size_bytes());
        Steps { first: from.max(self.first), steps: steps.cloned().collect() }
    }

    /// Roughly the memory that it takes.
    pub fn memory_bytes(&self) -> usize {
        self.size_bytes + self.steps.len() * size_of::<Step>()
    }

    pub fn push(&mut self, step: impl Into<Arc<Step>>) {
        let step = step.into();
        self.size_bytes += step.size_bytes();
        self.steps.push_back(step);
    }

    pub fn drop_before(&mut self, offset: u64) {
        let dropped = self.steps.drain(..(offset - self.first) as usize);
        self.size_bytes -= dropped.map(|step| step.size_bytes()).sum::<usize>();
        self.first = offset;
    }

    pub fn drop_from(&mut self, offset: u64) {
        let dropped = self.steps.drain((offset - self.first) as usize..);
        self.size_bytes -= dropped.map(|step| step.size_bytes()).sum::<usize>();
    }
}

/// Steps of one task, from any of its incarnations, with holes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fragments(BTreeMap<u64, Arc<Step>>);

/// Which steps some [`Fragments`] hold: runs of offsets, in order, each with the incarnation that chose them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Inventory(Vec<(Range<u64>, Epoch)>);

impl Inventory {
    /// Whether its owner has this step, or one that overrules it.
    fn covers(&self, offset: u64, step: &Step) -> bool {
        let run = self.0.get(self.0.partition_point(|(offsets, _)| offsets.end <= offset));
        run.is_some_and(|(offsets, by)| offsets.contains(&offset) && *by >= step.by)
    }
}

impl Fragments {
    pub(crate) fn inventory(&self) -> Inventory {
        let mut runs: Vec<(Range<u64>, Epoch)> = Vec::new();
        for (offset, step) in &self.0 {
            match runs.last_mut().filter(|(offsets, by)| offsets.end == *offset && *by == step.by) {
                Some((offsets, _)) => offsets.end = offset.saturating_add(1),
                None => runs.push((*offset..offset.saturating_add(1), step.by)),
            }
        }
        Inventory(runs)
    }

    /// About `limit_bytes` of the steps that would be news to the owner of `held`, and whether those are all.
    pub(crate) fn beyond(&self, held: &Inventory, limit_bytes: usize) -> (Fragments, bool) {
        let news = || self.0.iter().filter(|(offset, step)| !held.covers(**offset, step));
        let first = take_bytes(news(), limit_bytes, |(_, step)| step.size_bytes());
        let first = Fragments(first.map(|(offset, step)| (*offset, step.clone())).collect());
        let is_all = news().nth(first.len()).is_none();
        (first, is_all)
    }

    pub(crate) fn add(&mut self, steps: Steps) {
        self.add_except(steps, &[]);
    }

    /// Adds those that no `void` incarnation chose.
    pub(crate) fn add_except(&mut self, steps: Steps, void: &[Epoch]) {
        self.extend((steps.first..=u64::MAX).zip(steps.steps).filter(|(_, step)| !void.contains(&step.by)));
    }

    /// Whether it holds another incarnation's step at the offset of any of these.
    pub(crate) fn contradicts(&self, steps: &Steps) -> bool {
        let mut offered = (steps.first..=u64::MAX).zip(&steps.steps);
        offered.any(|(offset, step)| self.0.get(&offset).is_some_and(|held| held.by != step.by))
    }

    pub(crate) fn merge(&mut self, other: Fragments) {
        self.extend(other.0);
    }

    /// Rule 10: of two steps at one offset, the newer incarnation's wins.
    fn extend(&mut self, steps: impl IntoIterator<Item = (u64, Arc<Step>)>) {
        for (offset, step) in steps {
            let held = self.0.entry(offset).or_insert_with(|| step.clone());
            if step.by > held.by {
                *held = step;
            }
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    /// As [`Log::memory_bytes`], but it looks at every step.
    pub(crate) fn memory_bytes(&self) -> usize {
        self.0.values().map(|step| step.size_bytes() + size_of::<Step>()).sum()
    }

    /// One past the highest offset.
    pub(crate) fn end(&self) -> u64 {
        self.0.last_key_value().map_or(0, |(offset, _)| offset.saturating_add(1))
    }

    pub(crate) fn drop_before(&mut self, offset: u64) {
        self.0 = self.0.split_off(&offset);
    }

    pub(crate) fn take_before(&mut self, offset: u64) -> Fragments {
        let later = self.0.split_off(&offset);
        Fragments(std::mem::replace(&mut self.0, later))
    }

    /// Drops the leading steps that are final, and so are held by every standby.
    pub(crate) fn drop_final(&mut self, frontier: Tick) {
        while let Some(entry) = self.0.first_entry().filter(|entry| entry.get().tick <= frontier) {
            entry.remove();
        }
    }

    /// Rule 10: the log that follows a cut at `offset` whose last step was chosen `by` some incarnation. It stops at
    /// a hole, above `through`, or where the incarnation falls, since what follows a fall is a zombie's work.
    ///
    /// Also says whether it stopped at such a fall.
    pub(crate) fn settle(mut self, offset: u64, mut by: Epoch, through: Tick) -> (Log, bool) {
        let mut log = Log::starting_at(offset);
        while let Some(step) = self.0.remove(&log.end()).filter(|step| step.tick <= through) {
            if step.by < by {
                return (log, true);
            }
            by = step.by;
            log.push(step);
        }
        (log, false)
    }
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_ledger_entry: Steps);

#[cfg(test)]
mod tests {
    use super::*;

    /// The incarnation that chose the step at each offset. Zero is a hole.
    fn fragments(incarnations: &[u32]) -> Fragments {
        let held = (0..).zip(incarnations).filter(|(_, by)| **by > 0);
        Fragments(held.map(|(offset, by)| (offset, Step::seal(Epoch(*by), Epoch(0)).into())).collect())
    }

    #[test]
    fn only_the_steps_that_fill_a_hole_or_overrule_another_are_news() {
        let (asker, fellow) = (fragments(&[1, 1, 0, 1, 1, 3, 3]), fragments(&[1, 1, 1, 1, 2, 2, 0, 2]));
        assert_eq!(fellow.beyond(&asker.inventory(), usize::MAX), (fragments(&[0, 0, 1, 0, 2, 0, 0, 2]), true));
        assert_eq!(fellow.beyond(&asker.inventory(), 1), (fragments(&[0, 0, 1]), false));
        assert_eq!(fellow.beyond(&fellow.inventory(), 1), (Fragments::default(), true));
    }
}
