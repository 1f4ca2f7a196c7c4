//! A store's contents at one moment, with a hold on its files.

use crate::error::Result;
use crate::folder::{Folder, Sieve};
use crate::hashes::Hashes;
use crate::list::{List, ListedRun, ListedSlice, Marker, Share, Sizes};
use crate::remote::{Contents, RemoteRange, Reply};
use crate::segment::{Resident, Segment};
use std::collections::{HashMap, HashSet};
use std::sync::{Arc, OnceLock};
use tarn_threads::at_ordinary_priority;

/// A [`List`] that has been opened. It never changes, whatever its store does later, and clones are cheap.
#[derive(Clone)]
pub struct View {
    pub(crate) folder: Folder,
    /// Oldest first. The first run is the images, and is there even if it is empty.
    pub(crate) runs: Arc<[Arc<Run>]>,
    pub(crate) fold_from: u64,
    /// The records of all its slices.
    pub(crate) size_bytes: u64,
    /// Whether all rows are read through the page cache, however their files were written.
    pub(crate) fits_page_cache: bool,
}

/// Segments that have each key at most once between them, or else a marker.
#[derive(Default)]
pub(crate) struct Run {
    pub slices: Vec<Slice>,
    pub marker: Option<(Marker, Sieve)>,
}

/// The part of a segment that still counts.
#[derive(Clone)]
pub(crate) struct Slice {
    pub hashes: Hashes,
    pub segment: Arc<Segment>,
    sizes: Sizes,
    tail: OnceLock<Resident>,
}

impl Slice {
    pub fn new(segment: Arc<Segment>, hashes: Hashes, sizes: Sizes) -> Slice {
        Slice { hashes, segment, sizes, tail: OnceLock::new() }
    }

    pub fn narrowed(&self, hashes: Hashes) -> Slice {
        let tail = self.loaded().map_or_else(OnceLock::new, |tail| tail.narrowed(hashes).into());
        Slice { hashes, segment: self.segment.clone(), sizes: self.sizes_in(hashes), tail }
    }

    /// How much it has in a part of its range. Without the index, it can only suppose that rows are spread evenly.
    fn sizes_in(&self, part: Hashes) -> Sizes {
        let Sizes { row_bytes, patch_bytes, hidden_run_bytes, hidden_image_bytes } = self.sizes;
        let scale = |size_bytes: u64, fraction: f64| (size_bytes as f64 * fraction.min(1.0)) as u64;
        let [rows, patches] = match self.loaded() {
            _ if part == self.hashes => return self.sizes,
            Some(tail) => [&tail.row_index, &tail.patch_index].map(|index| {
                let through = |hash| index.bytes_through(hash, self.hashes.last);
                through(part.last) - part.first.checked_sub(1).map_or(0, through)
            }),
            None => [row_bytes, patch_bytes].map(|size_bytes| scale(size_bytes, self.hashes.fraction_in(part))),
        };
        let [hidden_run_bytes, hidden_image_bytes] =
            [hidden_run_bytes, hidden_image_bytes].map(|hidden| scale(hidden, rows as f64 / row_bytes.max(1) as f64));
        Sizes { row_bytes: rows, patch_bytes: patches, hidden_run_bytes, hidden_image_bytes }
    }

    #[inline]
    pub fn loaded(&self) -> Option<&Resident> {
        self.tail.get()
    }

    /// The segment's tail, which stays in memory from now on. A filter larger than `filter_bytes_max` is left out.
    #[inline]
    pub fn load(&self, filter_bytes_max: usize) -> Result<&Resident> {
        match self.loaded() {
            Some(tail) => Ok(tail),
            None => self.segment.shared_tail(self.hashes, filter_bytes_max).map(|tail| self.tail.get_or_init(|| tail)),
        }
    }
}

/// A view's sizes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// The length of all its files.
    pub stored_bytes: u64,
    /// About what its rows would take with nothing obsolete among them.
    pub row_bytes: u64,
    /// The patches, indexes and filters that are in memory.
    pub memory_bytes: u64,
    /// Its runs, apart from the images.
    pub runs: usize,
    /// Its files.
    pub files: usize,
    /// Whether those still have rows outside a share that it [keeps](View::keeping).
    pub has_foreign_rows: bool,
}

impl Run {
    #[inline]
    pub fn slice_of(&self, hash: u64) -> Option<&Slice> {
        let slice = self.slices.get(self.slices.partition_point(|slice| slice.hashes.last < hash))?;
        (slice.hashes.first <= hash).then_some(slice)
    }

    #[inline]
    pub fn sieve_of(&self, hash: u64) -> Option<&Sieve> {
        let (marker, sieve) = self.marker.as_ref()?;
        marker.ranges.iter().any(|range| range.contains(hash)).then_some(sieve)
    }

    /// Its slices, cut down to a range.
    pub fn slices_in(&self, range: Hashes) -> impl Iterator<Item = (Hashes, &Slice)> {
        self.slices.iter().filter_map(move |slice| Some((slice.hashes.intersection(range)?, slice)))
    }

    /// What is left of it when a range is taken out.
    pub fn without(&self, range: Hashes) -> Run {
        let mut left = Run::default();
        for slice in &self.slices {
            left.slices.extend(slice.hashes.without(range).map(|hashes| slice.narrowed(hashes)));
        }
        if let Some((Marker { share, ranges }, sieve)) = &self.marker {
            let ranges = Vec::from_iter(ranges.iter().flat_map(|hashes| hashes.without(range)));
            left.marker = (!ranges.is_empty()).then(|| (Marker { share: share.clone(), ranges }, sieve.clone()));
        }
        left
    }

    pub fn is_empty(&self) -> bool {
        self.slices.is_empty() && self.marker.is_none()
    }
}

/// About how much some runs have in a range.
pub(crate) fn sizes_in(runs: &[Arc<Run>], range: Hashes) -> Sizes {
    runs.iter().flat_map(|run| run.slices_in(range)).map(|(hashes, slice)| slice.sizes_in(hashes)).sum()
}

impl View {
    pub(crate) fn new(folder: &Folder, mut runs: Vec<Arc<Run>>, fold_from: u64) -> View {
        if runs.is_empty() {
            runs.push(Arc::default());
        }
        let size_bytes = sizes_in(&runs, Hashes::ALL).total_bytes();
        View { folder: folder.clone(), runs: runs.into(), fold_from, size_bytes, fits_page_cache: false }
    }

    pub(crate) fn with_runs(&self, newer: impl IntoIterator<Item = Arc<Run>>) -> View {
        View::new(&self.folder, self.runs.iter().cloned().chain(newer).collect(), self.fold_from)
    }

    /// The folder that has its files.
    pub fn folder(&self) -> &Folder {
        &self.folder
    }

    /// What another process needs, beside the files, to open the same view.
    pub fn list(&self) -> List {
        let listed_slice =
            |it: &Slice| ListedSlice { file: it.segment.info().clone(), hashes: it.hashes, sizes: it.sizes };
        let listed = |run: &Arc<Run>| ListedRun {
            slices: run.slices.iter().map(listed_slice).collect(),
            marker: run.marker.as_ref().map(|(marker, _)| marker.clone()),
        };
        match &self.runs[..] {
            [images] if images.is_empty() => List::default(),
            runs => List { runs: runs.iter().map(listed).collect(), fold_from: self.fold_from },
        }
    }

    /// Its files, once each and oldest first.
    pub fn segments(&self) -> Vec<Arc<Segment>> {
        self.first_slices().map(|slice| slice.segment.clone()).collect()
    }

    /// One slice of each file.
    fn first_slices(&self) -> impl Iterator<Item = &Slice> {
        let mut seen = HashSet::new();
        self.runs.iter().flat_map(|run| &run.slices).filter(move |slice| seen.insert(slice.segment.info().name))
    }

    /// The same view, holding its files but no memory. This is the form to keep for long, as for a checkpoint.
    pub fn unloaded(&self) -> View {
        let unload = |run: &Arc<Run>| {
            let slices = run.slices.iter().map(|it| Slice::new(it.segment.clone(), it.hashes, it.sizes)).collect();
            Arc::new(Run { slices, marker: run.marker.clone() })
        };
        View::new(&self.folder, self.runs.iter().map(unload).collect(), self.fold_from)
    }

    /// Those of its files that are not on the local disk.
    pub fn missing(&self) -> Vec<Arc<Segment>> {
        self.segments().into_iter().filter(|segment| !segment.is_here()).collect()
    }

    /// Fetches a byte of the last of those, to see whether the [`Remote`](crate::Remote) answers.
    pub fn probe(&self, reply: Reply) {
        let byte = |segment| RemoteRange { segment, range: 0..1, contents: Contents::Unchecked };
        self.folder.fetch(Vec::from_iter(self.missing().pop().map(byte)), false, reply);
    }

    /// Whether none is [missing](View::missing).
    pub fn has_all_files(&self) -> bool {
        self.runs.iter().flat_map(|run| &run.slices).all(|slice| slice.segment.is_here())
    }

    /// Its sizes. This looks at every file's entry, so keep the answer until the store changes.
    pub fn stats(&self) -> Stats {
        let files = Vec::from_iter(self.first_slices());
        Stats {
            stored_bytes: files.iter().map(|slice| slice.segment.info().size_bytes).sum(),
            row_bytes: self.list().row_bytes(),
            memory_bytes: self.memory_bytes() as u64,
            runs: self.runs.len() - 1,
            files: files.len(),
            has_foreign_rows: self.runs.iter().any(|run| run.marker.is_some()),
        }
    }

    /// Two slices of one file share its indexes, and may share the page between them.
    fn memory_bytes(&self) -> usize {
        let (mut size_bytes, mut counted_until) = (0, HashMap::new());
        for slice in self.runs.iter().flat_map(|run| &run.slices) {
            let Some(tail) = slice.loaded() else { continue };
            let pages = tail.page_span();
            size_bytes += match counted_until.insert(slice.segment.info().name, pages.end) {
                Some(end) => pages.end.saturating_sub(pages.start.max(end)),
                None => pages.len() + tail.index_bytes(),
            };
        }
        size_bytes
    }

    /// This view with the last `count` appends of `other` on top. They must not have been merged since.
    pub fn with_newest_runs_of(&self, other: &View, count: usize) -> View {
        assert!(count < other.runs.len(), "{count} runs were asked of a view that has {}", other.runs.len() - 1);
        self.with_runs(other.runs[other.runs.len() - count..].iter().cloned())
    }

    /// This view with all the appends of `other` on top.
    pub fn with_runs_of(&self, other: &View) -> View {
        self.with_newest_runs_of(other, other.runs.len() - 1)
    }

    /// This view with only a share of its rows. It reads nothing: the rest is hidden now, and dropped by later folds.
    /// Rows that are appended afterwards are all kept.
    pub fn keeping(&self, share: Share) -> Result<View> {
        let sieve = self.folder.sieve(&share)?;
        let marker = Some((Marker { share, ranges: vec![Hashes::ALL] }, sieve));
        Ok(self.with_runs([Arc::new(Run { slices: Vec::new(), marker })]))
    }

    /// Brings the patches, indexes and filters of all its files into memory, so that no read has to. Filters of images
    /// are left out if they would take the total over `memory_bytes`. Blocks.
    pub fn load(&self, memory_bytes: u64) -> Result<()> {
        load_together(self.runs[1..].iter().flat_map(|run| &run.slices))?;
        let free_bytes = || memory_bytes.saturating_sub(self.stats().memory_bytes);
        let mut left_bytes = Some(free_bytes());
        // A tail's length says beforehand that its filter will have room.
        load_together(self.runs[0].slices.iter().filter(|image| image.loaded().is_none()).take_while(|image| {
            let tail = image.segment.info().tail();
            left_bytes = left_bytes.and_then(|bytes| bytes.checked_sub(tail.end - tail.start));
            left_bytes.is_some()
        }))?;
        let mut free_bytes = free_bytes() as usize;
        for image in self.runs[0].slices.iter().filter(|image| image.loaded().is_none()) {
            free_bytes = free_bytes.saturating_sub(image.load(free_bytes)?.index_bytes());
        }
        Ok(())
    }
}

/// Loads slices with their filters, several at once. A large task has a hundred, and each waits for a disk or an object store.
fn load_together<'a>(slices: impl Iterator<Item = &'a Slice>) -> Result<()> {
    const THREADS_MAX: usize = 16;
    const SLICES_PER_THREAD_MIN: usize = 4;
    let slices = Vec::from_iter(slices.filter(|slice| slice.loaded().is_none()));
    let load = |share: &[&Slice]| share.iter().try_for_each(|slice| slice.load(usize::MAX).map(drop));
    let mut shares = slices.chunks(slices.len().div_ceil(THREADS_MAX).max(SLICES_PER_THREAD_MIN));
    // They are threads of their own, since those that read rows must never be kept waiting for an object store.
    std::thread::scope(|scope| {
        let own = shares.next().unwrap_or_default();
        let others = Vec::from_iter(shares.map(|share| at_ordinary_priority(|| scope.spawn(move || load(share)))));
        load(own)?;
        others.into_iter().try_for_each(|other| other.join().expect("loading does not panic"))
    })
}

impl std::fmt::Debug for View {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("View").field(&self.folder).field(&self.stats()).finish()
    }
}
