//! What to merge next, and how large files are.
//!
//! Runs are *merged* with each other when there are too many, or when they mostly replace each other's rows. They are
//! *folded* into the images when they hide too many rows there, or when their patches take too much memory.
//!
//! Folds go round the hashes in order. So each takes the range that has waited longest, which has gathered twice the
//! average, and the files of old runs are freed one after another.
//!
//! While files are missing, a fold would fetch them a second time. So only the newest runs are merged, whose rows are here.

use crate::hashes::Hashes;
use crate::list::Sizes;
use crate::store::Budget;
use crate::view::{Run, Slice, View, sizes_in};
use std::ops::Range;
use std::sync::Arc;

/// Each run over a key costs a read of that key a look at a filter, but fewer runs take more merging.
const DEPTH_WANTED: usize = 20;
/// Once folds go round, the average run covers half of the hashes.
const RUNS_WANTED: usize = 2 * DEPTH_WANTED;
/// A bulk load may have this many times as many.
const BULK_LOAD_FACTOR: usize = 16;
/// Obsolete rows may take this share of the disk, over the live ones. A byte that is overwritten then costs two more.
const HIDDEN_PERCENT_WANTED: u64 = 25;
/// Patches may take this share of the rows' size. A byte of a patch then costs twelve more.
const PATCH_PERCENT_WANTED: u64 = 4;
/// At this many times any of those limits, appends should wait.
const BEHIND_FACTOR: u64 = 2;
/// A fold needs room for its output beside its input, so an image is about this fraction of the store.
const IMAGES_WANTED: u64 = 32;
/// A merge that only lowers the number of runs takes at most this fraction of the store. The smallest append can make one
/// due, and all that it writes goes to the next checkpoint and to each standby. Of too many runs, two neighbours always fit.
const MERGED_FRACTION_MAX: u64 = DEPTH_WANTED as u64 / 2;
/// A large run is cut into this many files, so that folds can free it piece by piece.
const RUN_FILES_WANTED: u64 = 8;
pub(crate) const FILE_BYTES_MAX: u64 = 128 << 20;

/// Runs to be joined in a range of hashes. If they start with the images, it is a fold.
#[derive(Clone, Debug)]
pub(crate) struct Plan {
    pub runs: Range<usize>,
    pub hashes: Hashes,
    pub files: Files,
}

/// The files that an append or a merge is expected to write.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Files {
    pub count: u64,
    pub each_bytes: u64,
    pub is_direct: bool,
}

impl Files {
    fn new(view: &View, size_bytes: u64, count: u64, budget: &Budget) -> Files {
        let each_bytes = size_bytes / count;
        // A small file is not worth padding to whole pages, nor a wait for the disk.
        let is_direct =
            view.size_bytes + size_bytes > budget.page_cache_bytes && each_bytes >= budget.file_bytes_min / 8;
        Files { count, each_bytes, is_direct }
    }
}

impl Plan {
    pub fn is_fold(&self) -> bool {
        self.runs.start == 0
    }

    /// Runs are merged one file at a time. This gives the next part, once `view` has the outcome of this part.
    pub fn sequel(&self, view: &View) -> Option<Plan> {
        let from = self.hashes.last.checked_add(1).filter(|_| !self.is_fold())?;
        Some(merge_from(view, self.runs.clone(), from, self.files))
    }
}

pub(crate) fn files_for_batch(view: &View, size_bytes: u64, is_loaded: bool, budget: &Budget) -> Files {
    // Nothing folds a store that is not loaded, and each file costs a checkpoint a request.
    let count = if is_loaded { (2 * size_bytes / budget.file_bytes_min).clamp(1, RUN_FILES_WANTED) } else { 1 };
    Files::new(view, size_bytes, count.max(size_bytes.div_ceil(FILE_BYTES_MAX)), budget)
}

/// What appends add to, and merges take from.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Debt {
    depth: usize,
    runs: usize,
    hidden_bytes: u64,
    patch_bytes: u64,
}

impl Debt {
    pub fn of(view: &View) -> Debt {
        let all = sizes_in(&view.runs, Hashes::ALL);
        Debt { hidden_bytes: all.hidden_bytes(), patch_bytes: all.patch_bytes, ..Debt::of_runs(&view.runs[1..]) }
    }

    /// The part that a merge of these runs would end. The oldest one's hidden rows are in other runs.
    fn of_runs(runs: &[Arc<Run>]) -> Debt {
        let depth: f64 = runs.iter().flat_map(|run| &run.slices).map(|it| Hashes::ALL.fraction_in(it.hashes)).sum();
        let hidden_bytes = sizes_in(runs.get(1..).unwrap_or_default(), Hashes::ALL).hidden_run_bytes;
        Debt { depth: depth.round() as usize, runs: runs.len(), hidden_bytes, patch_bytes: 0 }
    }

    /// What a store of these sizes should have at most, times `factor`.
    fn limit(all: Sizes, budget: &Budget, factor: u64) -> Debt {
        // A small store may have some hidden rows and patches, or else every append would rewrite it.
        let with_slack = |limit_bytes: u64| (factor * limit_bytes).max(budget.file_bytes_min / 32 * factor.pow(5));
        let runs_factor = factor as usize * if budget.is_bulk_load { BULK_LOAD_FACTOR } else { 1 };
        Debt {
            depth: runs_factor * DEPTH_WANTED,
            runs: runs_factor * RUNS_WANTED,
            hidden_bytes: with_slack(all.live_bytes() * HIDDEN_PERCENT_WANTED / 100),
            patch_bytes: with_slack((all.row_bytes * PATCH_PERCENT_WANTED / 100).min(patch_memory_bytes(budget))),
        }
    }

    fn has_more_runs_than(self, other: Debt) -> bool {
        self.depth > other.depth || self.runs > other.runs
    }

    fn exceeds(self, other: Debt) -> bool {
        self.has_more_runs_than(other) || self.hidden_bytes > other.hidden_bytes || self.patch_bytes > other.patch_bytes
    }

    fn max(self, other: Debt) -> Debt {
        Debt {
            depth: self.depth.max(other.depth),
            runs: self.runs.max(other.runs),
            hidden_bytes: self.hidden_bytes.max(other.hidden_bytes),
            patch_bytes: self.patch_bytes.max(other.patch_bytes),
        }
    }
}

fn patch_memory_bytes(budget: &Budget) -> u64 {
    budget.memory_bytes / 4 * 3
}

/// The newest runs that can be read without a missing file. Patches are in memory.
fn runs_at_hand(view: &View) -> Range<usize> {
    let is_at_hand = |slice: &Slice| slice.segment.is_here() || slice.segment.info().row_bytes == 0;
    let last_other = view.runs.iter().rposition(|run| run.marker.is_some() || !run.slices.iter().all(is_at_hand));
    last_other.unwrap_or(0) + 1..view.runs.len()
}

/// Whether patches take more memory than they should, and no fold can free any.
pub(crate) fn is_full_of_patches(view: &View, budget: &Budget) -> bool {
    sizes_in(&view.runs, Hashes::ALL).patch_bytes > budget.memory_bytes / 8 * 7 && !view.has_all_files()
}

/// Whether only a fold can keep the patches within memory, even if it has to read missing files.
fn must_fold(view: &View, budget: &Budget, admitted: Debt) -> bool {
    let all = sizes_in(&view.runs, Hashes::ALL);
    let limit = Debt::limit(all, budget, BEHIND_FACTOR).max(admitted);
    all.patch_bytes > limit.patch_bytes.max(BEHIND_FACTOR * patch_memory_bytes(budget))
}

/// If this is true, [`next`] has a plan.
///
/// A debt may pass its limit at a stroke, as when the last missing file comes or the budget is halved. So an append waits only
/// until the debt is back at what was `admitted` with the one before, and merges pay the rest off meanwhile.
pub(crate) fn is_behind(view: &View, budget: &Budget, admitted: Debt) -> bool {
    let limit = Debt::limit(sizes_in(&view.runs, Hashes::ALL), budget, BEHIND_FACTOR);
    match view.has_all_files() {
        true => Debt::of(view).exceeds(limit.max(admitted)),
        false => Debt::of_runs(&view.runs[runs_at_hand(view)]).exceeds(limit) || must_fold(view, budget, admitted),
    }
}

pub(crate) fn next(view: &View, budget: &Budget, admitted: Debt) -> Option<Plan> {
    if view.has_all_files() {
        return next_with_all_files(view, budget);
    }
    let (all, at_hand) = (sizes_in(&view.runs, Hashes::ALL), runs_at_hand(view));
    let (debt, limit) = (Debt::of_runs(&view.runs[at_hand.clone()]), Debt::limit(all, budget, 1));
    if debt.has_more_runs_than(limit) {
        Some(merge_most_alike(view, at_hand, budget))
    } else if debt.exceeds(limit) {
        Some(merge(view, at_hand, budget))
    } else {
        must_fold(view, budget, admitted).then(|| fold(view, budget))
    }
}

fn next_with_all_files(view: &View, budget: &Budget) -> Option<Plan> {
    let (all, images) = (sizes_in(&view.runs, Hashes::ALL), sizes_in(&view.runs[..1], Hashes::ALL));
    let limit = Debt::limit(all, budget, 1);
    // No merge takes runs from both sides of a marker.
    let marker = view.runs.iter().rposition(|run| run.marker.is_some());
    let mergeable = marker.unwrap_or(0) + 1..view.runs.len();
    let is_short_of_memory = view.stats().memory_bytes > budget.memory_bytes;
    // Indexes and filters may leave the patches less than their usual share.
    let has_too_many_patches =
        all.patch_bytes > limit.patch_bytes || is_short_of_memory && all.patch_bytes > budget.memory_bytes / 4;
    // Runs of new keys hide nothing, but their filters are larger than those of images, and cannot be left out.
    let run_bytes_max = (images.row_bytes / if is_short_of_memory { 4 } else { 1 }).max(budget.file_bytes_min);

    if Debt::of_runs(&view.runs[mergeable.clone()]).has_more_runs_than(limit) {
        Some(merge_most_alike(view, mergeable, budget))
    } else if all.hidden_bytes() > limit.hidden_bytes {
        let fold = fold(view, budget);
        let (folded, merged) = (sizes_in(&view.runs, fold.hashes), sizes_in(&view.runs[1..], Hashes::ALL));
        let freed_bytes = Debt::of_runs(&view.runs[1..]).hidden_bytes;
        let gain = |freed_bytes: u64, of: Sizes| freed_bytes as f64 / of.total_bytes().max(1) as f64;
        let is_merge_better =
            marker.is_none() && gain(freed_bytes, merged) > gain(folded.hidden_bytes(), folded).max(0.3);
        Some(if is_merge_better { merge(view, mergeable, budget) } else { fold })
    } else {
        let has_outgrown_images =
            all.row_bytes - images.row_bytes > run_bytes_max && (is_short_of_memory || !budget.is_bulk_load);
        (has_too_many_patches || has_outgrown_images || marker.is_some()).then(|| fold(view, budget))
    }
}

fn merge_most_alike(view: &View, among: Range<usize>, budget: &Budget) -> Plan {
    let size_bytes_max = (view.size_bytes / MERGED_FRACTION_MAX).max(budget.file_bytes_min);
    merge(view, most_alike(&view.runs, among, size_bytes_max), budget)
}

/// The neighbours whose merging does the most sorting for each byte that it writes: many runs of much the same size.
/// The measure is the entropy of their sizes. Together they have at most `size_bytes_max`.
fn most_alike(runs: &[Arc<Run>], among: Range<usize>, size_bytes_max: u64) -> Range<usize> {
    let sizes = Vec::from_iter(runs.chunks(1).map(|run| sizes_in(run, Hashes::ALL).total_bytes().max(1) as f64));
    let mut best = (0.0, among.clone());
    for start in among.clone() {
        let (mut total, mut weighted) = (0.0, 0.0);
        // A merge has a buffer for each run, so it takes no more than a store should have.
        for (end, size) in (start + 1..).zip(&sizes[start..among.end]).take(RUNS_WANTED) {
            (total, weighted) = (total + size, weighted + size * size.ln());
            let entropy = total.ln() - weighted / total;
            if end - start > 1 && total <= size_bytes_max as f64 && entropy > best.0 {
                best = (entropy, start..end);
            }
        }
    }
    best.1
}

fn merge(view: &View, runs: Range<usize>, budget: &Budget) -> Plan {
    let size_bytes = sizes_in(&view.runs[runs.clone()], Hashes::ALL).total_bytes();
    let file_bytes = (size_bytes / RUN_FILES_WANTED).max(budget.file_bytes_min).min(FILE_BYTES_MAX);
    merge_from(view, runs, 0, Files::new(view, file_bytes.min(size_bytes), 1, budget))
}

fn merge_from(view: &View, runs: Range<usize>, from: u64, files: Files) -> Plan {
    Plan { hashes: range_holding(&view.runs[runs.clone()], from, files.each_bytes), runs, files }
}

/// The next fold, whether or not one is due.
pub(crate) fn fold(view: &View, budget: &Budget) -> Plan {
    let live_bytes = sizes_in(&view.runs, Hashes::ALL).live_bytes();
    let image_bytes = (live_bytes / IMAGES_WANTED).max(budget.file_bytes_min).min(FILE_BYTES_MAX);
    let least = range_holding(&view.runs, view.fold_from, image_bytes / 2);
    // It goes on to the end of an image, so that the image's file is freed, unless that is too much for one fold.
    let most = range_holding(&view.runs, view.fold_from, 4 * image_bytes);
    let hashes = match view.runs[0].slices.iter().find(|image| image.hashes.contains(least.last)) {
        Some(image) => Hashes { last: image.hashes.last.min(most.last), ..least },
        None => range_holding(&view.runs, view.fold_from, image_bytes / 4 * 3),
    };
    let size_bytes = sizes_in(&view.runs, hashes).live_bytes();
    let files = Files::new(view, size_bytes, size_bytes.div_ceil(image_bytes).max(1), budget);
    Plan { runs: 0..view.runs.len(), hashes, files }
}

/// The range from `first` on in which the runs have about `size_bytes`. It leaves no small remainder at the end.
fn range_holding(runs: &[Arc<Run>], first: u64, size_bytes: u64) -> Hashes {
    let bytes_through = |last| sizes_in(runs, Hashes { first, last }).total_bytes();
    let (mut low, mut high) = (first, u64::MAX);
    if bytes_through(high) > size_bytes + size_bytes / 4 {
        while high - low > 1 {
            let middle = low.midpoint(high);
            if bytes_through(middle) < size_bytes { low = middle } else { high = middle }
        }
    }
    Hashes { first, last: high }
}
