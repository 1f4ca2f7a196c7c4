//! A view that moves on: by appends, by merges, and by switching to another store's list.

use crate::append;
use crate::error::Result;
use crate::folder::Folder;
use crate::merge::Merge;
use crate::policy::{self, Debt, Plan};
use crate::view::View;
use std::sync::Arc;
use tarn_threads::CeilingMutex;

/// What one store may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    /// Memory for patches, indexes and filters. A store of large rows can use about 6% of its size. With less it folds
    /// sooner and does without the filters of images. It always needs 0.6% for indexes.
    pub memory_bytes: u64,
    /// While the store is no larger than this, its files go through the page cache, which can then serve most reads.
    /// Beyond this they use direct I/O, which costs less for a read that has to go to the disk.
    pub page_cache_bytes: u64,
    /// Runs and images are not cut into files of less than about half this size.
    pub file_bytes_min: u64,
    /// Whether it is being filled, and [`Store::fold_all`] is to follow. Its runs may then pile up far higher, so that most
    /// rows are written only twice. That makes reads slower, so it is off for a running task. See `journal/density.md`.
    pub is_bulk_load: bool,
}

impl Default for Budget {
    fn default() -> Budget {
        Budget { memory_bytes: 1 << 30, page_cache_bytes: 0, file_bytes_min: 2 << 20, is_bulk_load: false }
    }
}

/// One replica's rows on disk. Clones share the store, and one thread may append while another merges.
///
/// Until it is [loaded](Store::load) a store only collects files, as suits a state that fits in memory: it keeps nothing
/// in memory, merges nothing, and leaves writing back to the kernel.
#[derive(Clone)]
pub struct Store(Arc<CeilingMutex<Shared>>);

struct Shared {
    view: View,
    budget: Budget,
    is_loaded: bool,
    /// Rises when the view is replaced, which makes a merge that is under way void.
    switches: u64,
    is_merging: bool,
    /// The rest of a merge of runs. No run is dropped while there is one, so the places that it names stay right.
    sequel: Option<Plan>,
    /// That of the view before the last append, or of the one that it has switched to since.
    admitted: Debt,
}

impl Store {
    /// An empty store. It touches no disk.
    pub fn new(folder: &Folder) -> Store {
        let (view, budget, admitted) = (folder.empty_view(), Budget::default(), Debt::default());
        let shared = Shared { view, budget, is_loaded: false, switches: 0, is_merging: false, sequel: None, admitted };
        Store(Arc::new(CeilingMutex::new(shared)))
    }

    /// Its contents as of now.
    pub fn view(&self) -> View {
        self.0.with(|shared| View {
            fits_page_cache: shared.view.size_bytes <= shared.budget.page_cache_bytes,
            ..shared.view.clone()
        })
    }

    /// What it may use.
    pub fn budget(&self) -> Budget {
        self.0.with(|shared| shared.budget)
    }

    /// Applies to the files that are written or loaded from now on.
    pub fn set_budget(&self, budget: Budget) {
        assert!(budget.file_bytes_min >= 64, "files of {} bytes are too small", budget.file_bytes_min);
        self.0.with(|shared| shared.budget = budget);
    }

    /// Gets ready for reads: from now on every file's patches, indexes and filters are in memory. Blocks.
    pub fn load(&self) -> Result<()> {
        self.0.with(|shared| shared.is_loaded = true);
        self.prepare(&self.view())
    }

    /// Undoes [`load`](Store::load). The memory is freed once the views from before this call are dropped.
    pub fn unload(&self) {
        self.0.with(|shared| {
            shared.is_loaded = false;
            shared.replace(shared.view.unloaded())
        });
    }

    /// Loads a view that is about to be the store's, so that no read waits for that.
    fn prepare(&self, view: &View) -> Result<()> {
        let (is_loaded, budget) = self.0.with(|shared| (shared.is_loaded, shared.budget));
        if is_loaded { view.load(budget.memory_bytes) } else { Ok(()) }
    }

    /// Replaces its contents. Blocks.
    pub fn switch(&self, view: View) -> Result<()> {
        self.prepare(&view)?;
        let folder = view.folder.clone();
        self.0.with(|shared| shared.replace(view));
        folder.remove_released()
    }

    /// Makes it empty. It touches no disk.
    pub fn clear(&self) {
        let empty = self.view().folder.empty_view();
        self.0.with(|shared| shared.replace(empty));
    }

    /// Adds a batch of [records](crate::record) as one run, unless the batch is empty. They may be in any order. Records
    /// with the same key apply in the order in which they come. Blocks.
    pub fn append(&self, batch: &[u8]) -> Result<()> {
        if batch.is_empty() {
            return Ok(());
        }
        let (is_loaded, budget) = self.0.with(|shared| (shared.is_loaded, shared.budget));
        let budget = if is_loaded { budget } else { Budget { page_cache_bytes: u64::MAX, ..budget } };
        let view = self.view();
        view.folder.remove_released()?;
        let files = policy::files_for_batch(&view, batch.len() as u64, is_loaded, &budget);
        let run = Arc::new(append::write_run(&view, batch, files)?);
        self.prepare(&view.with_runs([run.clone()]))?;
        let admitted = Debt::of(&view);
        self.0.with(|shared| (shared.view, shared.admitted) = (shared.view.with_runs([run]), admitted));
        Ok(())
    }

    /// The merge or fold that is due, unless one is under way. It touches no disk. It reads no missing file, unless patches
    /// are still appended when it is [full of them](Store::is_full_of_patches).
    pub fn next_merge(&self) -> Option<Merge> {
        let admitted = self.0.with(|shared| shared.admitted);
        self.start_merge(|view, budget| policy::next(view, budget, admitted))
    }

    /// The next fold, whether or not one is due, unless a merge is under way. It touches no disk.
    pub fn next_fold(&self) -> Option<Merge> {
        self.start_merge(|view, budget| Some(policy::fold(view, budget)))
    }

    fn start_merge(&self, choose: impl Fn(&View, &Budget) -> Option<Plan>) -> Option<Merge> {
        let (turn, view, budget, sequel) = self.0.with(|shared| {
            if !shared.is_loaded || std::mem::replace(&mut shared.is_merging, true) {
                return None;
            }
            let turn = Turn { store: self.clone(), switches: shared.switches };
            Some((turn, shared.view.clone(), shared.budget, shared.sequel.clone()))
        })?;
        let plan = sequel.or_else(|| choose(&view, &budget))?;
        Some(Merge::new(turn, view, plan))
    }

    /// Whether merging lags so far that appends should wait for it. That bounds the store's disk and memory.
    pub fn is_behind(&self) -> bool {
        let (is_loaded, budget, admitted) = self.0.with(|shared| (shared.is_loaded, shared.budget, shared.admitted));
        is_loaded && policy::is_behind(&self.view(), &budget, admitted)
    }

    /// Whether it should be given whole rows, since its patches fill its memory and cannot be folded into missing files.
    pub fn is_full_of_patches(&self) -> bool {
        policy::is_full_of_patches(&self.view(), &self.budget())
    }

    /// Loads the store, and folds until it has only images. No merge may be under way. Blocks.
    ///
    /// To build a store in bulk, append large batches and then call this. Each row is written twice and read once.
    pub fn fold_all(&self) -> Result<()> {
        self.load()?;
        while self.view().runs.len() > 1 {
            self.next_fold().expect("no merge is under way").commit()?;
        }
        Ok(())
    }
}

impl Shared {
    /// Gives the old view. Freeing its memory takes a while, and nobody should wait for the lock meanwhile.
    fn replace(&mut self, view: View) -> View {
        (self.switches, self.sequel, self.admitted) = (self.switches + 1, None, Debt::of(&view));
        std::mem::replace(&mut self.view, view)
    }
}

/// The right to merge, which only one holder has at a time.
pub(crate) struct Turn {
    store: Store,
    switches: u64,
}

impl Turn {
    /// `outcome` is given the store's view, which may have more runs at its end than the view that `plan` was made for.
    pub fn commit(self, plan: &Plan, outcome: impl FnOnce(&View) -> View) -> Result<()> {
        let Some(before) = self.unless_switched(|shared| shared.view.clone()) else { return Ok(()) };
        let after = outcome(&before);
        self.store.prepare(&after)?;
        let sequel = plan.sequel(&after);

        self.unless_switched(|shared| {
            let View { folder, runs, fold_from, .. } =
                after.with_runs(shared.view.runs[before.runs.len()..].iter().cloned());
            let kept =
                runs.iter().enumerate().filter(|(place, run)| *place == 0 || sequel.is_some() || !run.is_empty());
            shared.view = View::new(&folder, kept.map(|(_, run)| run.clone()).collect(), fold_from);
            shared.sequel = sequel;
        });
        Ok(())
    }

    fn unless_switched<T: Send>(&self, work: impl FnOnce(&mut Shared) -> T + Send) -> Option<T> {
        self.store.0.with(|shared| (shared.switches == self.switches).then(|| work(shared)))
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.store.0.with(|shared| shared.is_merging = false);
    }
}
