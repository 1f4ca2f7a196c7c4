//! Joining some runs in one range of hashes, a step at a time.

use crate::error::{Error, Result};
use crate::hashes::Hashes;
use crate::policy::Plan;
use crate::scan::Merged;
use crate::segment::{Segment, Writer};
use crate::store::Turn;
use crate::view::{Run, Slice, View, sizes_in};
use std::sync::Arc;

/// What handling a record costs, in bytes of copying.
const RECORD_COST_BYTES: usize = 64;

/// A merge or a fold that is under way. The store does not change until it is [committed](Merge::commit), and dropping
/// it abandons it.
pub struct Merge {
    turn: Turn,
    view: View,
    plan: Plan,
    is_direct: bool,
    input: Merged,
    /// The ranges of the files that are not finished, last first.
    parts: Vec<Hashes>,
    writer: Option<Writer>,
    outputs: Vec<Slice>,
    failure: Option<Error>,
}

impl Merge {
    pub(crate) fn new(turn: Turn, view: View, plan: Plan, is_direct: bool) -> Merge {
        let input = Merged::new(&view.runs[plan.runs.clone()], plan.hashes);
        let parts = plan.hashes.split(plan.files).rev().collect();
        Merge { turn, view, plan, is_direct, input, parts, writer: None, outputs: Vec::new(), failure: None }
    }

    /// About how much it reads in all.
    pub fn size_bytes(&self) -> u64 {
        sizes_in(&self.view.runs[self.plan.runs.clone()], self.plan.hashes).total_bytes()
    }

    /// Does about as much work as copying `size_bytes`. True if there is more to do. Blocks.
    pub fn step(&mut self, size_bytes: usize) -> Result<bool> {
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        self.work(size_bytes).inspect_err(|failure| self.failure = Some(failure.clone()))
    }

    fn work(&mut self, size_bytes: usize) -> Result<bool> {
        let mut work_bytes = 0;
        while self.input.advance()? {
            let (hash, is_patch) = (self.input.hash(), self.input.is_patch());
            if is_patch && self.plan.is_fold() {
                return Err(Error::misfit(self.input.record().key));
            }
            if !self.input.is_deletion() || self.may_be_older(hash) {
                let part = self.finish_parts_before(Some(hash))?.expect("the parts cover the range");
                let writer = match &mut self.writer {
                    Some(writer) => writer,
                    none => none.insert(Writer::create(&self.view.folder, part, self.is_direct, self.plan.file_bytes)?),
                };
                writer.push(hash, is_patch, self.input.bytes())?;
            }
            work_bytes += RECORD_COST_BYTES + self.input.bytes().len();
            if work_bytes >= size_bytes {
                return Ok(true);
            }
        }
        self.finish_parts_before(None).map(|_| false)
    }

    fn older_runs(&self) -> &[Arc<Run>] {
        &self.view.runs[..self.plan.runs.start]
    }

    /// Whether a deletion may still have a row to hide.
    fn may_be_older(&self, hash: u64) -> bool {
        let mut slices = self.older_runs().iter().filter_map(|run| run.slice_of(hash));
        slices.any(|slice| slice.loaded().is_none_or(|tail| tail.row_index.may_have(hash)))
    }

    /// Finishes the files that end before `hash`, or all of them. Returns the range of the next.
    #[inline]
    fn finish_parts_before(&mut self, hash: Option<u64>) -> Result<Option<Hashes>> {
        while let Some(hashes) = self.parts.pop_if(|part| hash.is_none_or(|hash| part.last < hash)) {
            if let Some(writer) = self.writer.take() {
                self.outputs.push(Slice::new(hashes, writer.finish(self.older_runs())?));
            }
        }
        Ok(self.parts.last().copied())
    }

    /// The files that it has finished. If they are uploaded before the commit, no checkpoint has to wait for them.
    pub fn outputs(&self) -> Vec<Arc<Segment>> {
        self.outputs.iter().map(|slice| slice.segment.clone()).collect()
    }

    /// Does whatever steps are left, and puts the new files in place of the old. If the store has been switched or
    /// cleared meanwhile, it only removes the new files. Blocks.
    pub fn commit(mut self) -> Result<()> {
        while self.step(usize::MAX)? {}
        let Merge { turn, view, plan, input, outputs, .. } = self;
        let folder = view.folder.clone();
        drop((view, input));
        turn.commit(&plan.clone(), move |view| {
            let mut runs = view.runs.to_vec();
            for place in plan.runs.clone() {
                let mut left = runs[place].without(plan.hashes);
                if place == plan.runs.start {
                    left.slices.extend(outputs.iter().cloned());
                    left.slices.sort_by_key(|slice| slice.hashes.first);
                }
                runs[place] = Arc::new(left);
            }
            View::new(
                &view.folder,
                runs,
                if plan.is_fold() { plan.hashes.last.wrapping_add(1) } else { view.fold_from },
            )
        })?;
        folder.remove_released()
    }
}
