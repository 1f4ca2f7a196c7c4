//! Joining some runs in one range of hashes, a step at a time.

use crate::error::{Error, Result};
use crate::hashes::Hashes;
use crate::policy::{self, Plan};
use crate::run_writer::RunWriter;
use crate::scan::Merged;
use crate::segment::Segment;
use crate::store::{Budget, Turn};
use crate::view::{Run, View, sizes_in};
use std::sync::Arc;

/// What handling a record costs, in bytes of copying.
const RECORD_COST_BYTES: usize = 64;

/// A merge or a fold that is under way. The store does not change until it is [committed](Merge::commit), and dropping
/// it abandons it.
pub struct Merge {
    turn: Turn,
    view: View,
    plan: Plan,
    input: Merged,
    output: RunWriter,
    failure: Option<Error>,
}

impl View {
    /// The same rows, with its last `count` appends as one run. Blocks.
    pub fn with_newest_runs_joined(&self, count: usize) -> Result<View> {
        assert!(count < self.runs.len(), "{count} runs were asked of a view that has {}", self.runs.len() - 1);
        let (older, newest) = self.runs.split_at(self.runs.len() - count);
        let (size_bytes, budget) =
            (sizes_in(newest, Hashes::ALL).total_bytes(), Budget { page_cache_bytes: u64::MAX, ..Budget::default() });
        let files = policy::files_for_batch(self, size_bytes, true, &budget);
        let mut input = Merged::new(newest, Hashes::ALL);
        let mut output = RunWriter::new(&self.folder, older, Hashes::ALL, files);
        while input.advance()? {
            output.push(input.hash(), input.is_patch(), input.bytes())?;
        }
        output.finish()?;
        let joined = Arc::new(Run { slices: output.finished, marker: None });
        Ok(View::new(&self.folder, older.to_vec(), self.fold_from).with_runs([joined]))
    }
}

impl Merge {
    pub(crate) fn new(turn: Turn, view: View, plan: Plan) -> Merge {
        let input = Merged::new(&view.runs[plan.runs.clone()], plan.hashes);
        let output = RunWriter::new(&view.folder, &view.runs[..plan.runs.start], plan.hashes, plan.files);
        Merge { turn, view, plan, input, output, failure: None }
    }

    /// About how much it reads in all.
    pub fn size_bytes(&self) -> u64 {
        sizes_in(&self.view.runs[self.plan.runs.clone()], self.plan.hashes).total_bytes()
    }

    /// How many hashes it covers, if it is a fold. Each fold starts where the last one ended.
    pub fn folded_hashes(&self) -> Option<u128> {
        self.plan.is_fold().then(|| u128::from(self.plan.hashes.last - self.plan.hashes.first) + 1)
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
                self.output.push(hash, is_patch, self.input.bytes())?;
            }
            work_bytes += RECORD_COST_BYTES + self.input.bytes().len();
            if work_bytes >= size_bytes {
                return Ok(true);
            }
        }
        self.output.finish().map(|()| false)
    }

    /// Whether a deletion may still have a row to hide.
    fn may_be_older(&self, hash: u64) -> bool {
        let mut slices = self.output.older.iter().filter_map(|run| run.slice_of(hash));
        slices.any(|slice| slice.loaded().is_none_or(|tail| tail.row_index.may_have(hash)))
    }

    /// The files that it has finished. If they are uploaded before the commit, no checkpoint has to wait for them.
    pub fn outputs(&self) -> Vec<Arc<Segment>> {
        self.output.finished.iter().map(|slice| slice.segment.clone()).collect()
    }

    /// Does whatever steps are left, and puts the new files in place of the old. If the store has been switched or
    /// cleared meanwhile, it only removes the new files. Blocks.
    pub fn commit(mut self) -> Result<()> {
        while self.step(usize::MAX)? {}
        let Merge { turn, view, plan, input, mut output, .. } = self;
        let folder = view.folder.clone();
        let outputs = std::mem::take(&mut output.finished);
        drop((view, input, output));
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
