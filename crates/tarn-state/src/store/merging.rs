//! Merging a store's runs in the background.
//!
//! Only a primary merges, and its standbys fetch the outcome. The exception is a standby to which no files have come for so
//! long that its own runs would otherwise outgrow its memory or its disk.

use super::{Changing, Shared};
use crate::Chore;
use crate::error::Result;
use parking_lot::MutexGuard;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use tarn_segments::Merge;

/// A standby adds this many runs to its primary's before it looks whether they must be merged.
pub(super) const UNMERGED_PIECES_MAX: u64 = 24;
/// The work between two requests for a turn.
const STEP_BYTES: usize = 256 << 10;

impl Shared {
    fn is_awaited(&self) -> bool {
        self.queue.with(|queue| queue.awaits_merges)
    }

    fn may_merge(&self) -> bool {
        self.check().is_ok() && (self.leads.load(Relaxed) && !self.puts_off_merges.load(Relaxed) || self.is_awaited())
    }

    fn next_merge(&self, changing: &mut Changing) -> Option<Merge> {
        // Files that are still on their way would have to be read from the object store, which may be away.
        let is_purging = || changing.purges.need_folds() && self.segments.view().has_all_files();
        let for_purge = || is_purging().then(|| self.segments.next_fold())?;
        let merge = self.may_merge().then(|| self.segments.next_merge().or_else(for_purge)).flatten();
        changing.purges.note_plan();
        changing.is_merging = merge.is_some();
        merge.inspect(|_| changing.merged_pieces = self.written().pieces)
    }

    /// Has a thread do merges for as long as any are due.
    pub(super) fn start_merging(self: &Arc<Shared>, changing: &mut Changing) {
        if changing.is_merging {
            return;
        }
        let Some(first) = self.next_merge(changing) else { return };
        let shared = self.clone();
        self.pool.merge_in_background(move || {
            let mut next = Some(first);
            while let Some(merge) = next {
                if let Err(error) = shared.pool.slack().run(Chore::Compaction, || shared.merge(merge)) {
                    let _ = shared.failure.set(error);
                }
                next = shared.next_merge(&mut shared.changing.lock());
                shared.merged.notify_all();
            }
        });
    }

    fn merge(&self, mut merge: Merge) -> Result<()> {
        while merge.step(STEP_BYTES)? {
            if !self.may_merge() {
                return Ok(());
            }
            if !self.is_awaited() {
                crate::pace();
            }
        }
        let mut changing = self.changing.lock();
        // A commit drops empty runs, so the pieces that came during the merge can no longer be counted off either.
        changing.merged_pieces = self.written().pieces;
        self.pool.count_compacted(merge.outputs().iter().map(|file| file.info().size_bytes).sum());
        let folded_hashes = merge.folded_hashes();
        merge.commit()?;
        changing.purges.note_commit(folded_hashes);
        self.publish(|_| ())
    }

    /// Waits until the store can take another run.
    pub(super) fn await_merges(self: &Arc<Shared>, changing: &mut MutexGuard<'_, Changing>) -> Result<()> {
        while self.check().is_ok() && self.segments.is_behind() {
            self.queue.with(|queue| queue.awaits_merges = true);
            self.start_merging(changing);
            if changing.is_merging {
                self.merged.wait(changing);
            }
        }
        self.queue.with(|queue| queue.awaits_merges = false);
        self.check()
    }
}
