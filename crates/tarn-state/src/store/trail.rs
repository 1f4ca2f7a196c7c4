//! The runs that a store has been given lately, as they were before any compaction.
//!
//! Compaction puts unchanged rows into new files, so a worker that was away for a moment may lack most of a snapshot's files.
//! But it has an earlier snapshot, a *base*, and that base with the runs since has the same rows. So those runs are all that
//! the worker must be sent. The trail holds them, and none of a base's own files.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tarn_segments::{Fingerprint, View};
use tarn_threads::CeilingMutex;

/// How long a base is kept once a checkpoint has followed it. Placement waits 70 s for a worker to return.
const RETURN_PATIENCE: Duration = Duration::from_secs(90);
/// The runs may take this fraction of the store's rows. With more changes than that, whole files cost little more.
const ROWS_DIVISOR: u64 = 4;
/// The least that a file takes of a disk.
const FILE_BYTES_MIN: u64 = 4 << 10;

#[derive(Default)]
pub(crate) struct Trail {
    /// Oldest first, as the runs are.
    bases: VecDeque<Base>,
    /// Each is a view that has only the runs which came at one time.
    runs: VecDeque<View>,
    /// The number of the first of those.
    first: u64,
    /// Whether the last base was the only one to be left, because too much had changed since the one before.
    is_outrun: bool,
}

struct Base {
    list: Fingerprint,
    /// The number of the first run that it lacks.
    next_run: u64,
    replaced_at: Option<Instant>,
}

/// Where a snapshot lies on its store's trail. It holds no file.
#[derive(Clone, Debug, Default)]
pub(crate) struct Place {
    trail: Weak<CeilingMutex<Trail>>,
    next_run: u64,
}

impl Trail {
    fn end(&self) -> u64 {
        self.first + self.runs.len() as u64
    }

    /// Whether one more run is likely to be kept.
    pub fn is_worthwhile(&self) -> bool {
        !self.bases.is_empty() && !self.is_outrun
    }

    /// The store has the rows of this list now.
    pub fn add_base(&mut self, list: Fingerprint) {
        self.bases.push_back(Base { list, next_run: self.end(), replaced_at: None });
    }

    /// The store has switched to `view`, which is this list with so many runs on top.
    pub fn restart(&mut self, list: Fingerprint, view: &View, runs: usize) {
        self.clear();
        self.add_base(list);
        self.push(view, runs);
    }

    fn push(&mut self, view: &View, runs: usize) {
        self.runs.push_back(view.folder().empty_view().with_newest_runs_of(view, runs).unloaded());
    }

    /// As [`add_base`](Trail::add_base), for one of its own snapshots.
    pub fn add_snapshot(
        trail: &Arc<CeilingMutex<Trail>>,
        list: Fingerprint,
        is_checkpoint: bool,
        now: Instant,
    ) -> Place {
        trail.with(|this| {
            this.is_outrun = this.bases.is_empty();
            if is_checkpoint {
                this.bases.iter_mut().for_each(|base| _ = base.replaced_at.get_or_insert(now));
            }
            this.add_base(list);
            this.expire(now);
            Place { trail: Arc::downgrade(trail), next_run: this.end() }
        })
    }

    /// The store has been given the last run of `view`. Whoever is sent runs has their tails in memory, hence `tail_bytes_max`.
    pub fn add_run(&mut self, view: &View, tail_bytes_max: u64) {
        if self.bases.is_empty() {
            // No later base may seem to lie where an earlier snapshot does.
            return self.clear();
        }
        self.push(view, 1);
        let size_bytes_max = view.stats().row_bytes / ROWS_DIVISOR;
        loop {
            let files = Vec::from_iter(self.runs.iter().flat_map(View::segments));
            let size_bytes: u64 = files.iter().map(|file| file.info().size_bytes.max(FILE_BYTES_MIN)).sum();
            let tail_bytes: u64 = files.iter().map(|file| file.info().tail()).map(|tail| tail.end - tail.start).sum();
            if size_bytes <= size_bytes_max && tail_bytes <= tail_bytes_max {
                return;
            }
            self.drop_oldest_base();
        }
    }

    fn expire(&mut self, now: Instant) {
        while self.bases.front().and_then(|base| base.replaced_at).is_some_and(|at| now >= at + RETURN_PATIENCE) {
            self.drop_oldest_base();
        }
    }

    fn drop_oldest_base(&mut self) {
        self.bases.pop_front();
        let needed = self.bases.front().map_or(self.end(), |base| base.next_run);
        self.runs.drain(..(needed - self.first) as usize);
        self.first = needed;
    }

    /// Lets every file go. The store's rows may then change in any way, since the numbers skip one.
    pub fn clear(&mut self) {
        *self = Trail { first: self.end() + 1, ..Trail::default() };
    }
}

impl Place {
    /// The latest of these bases that the trail leads here from, and a view that has only the runs on the way.
    pub fn runs_since(&self, bases: &[Fingerprint], empty: View) -> Option<(Fingerprint, View)> {
        self.trail.upgrade()?.with(|trail| {
            let base = trail.bases.iter().rfind(|base| base.next_run <= self.next_run && bases.contains(&base.list))?;
            let runs = trail.runs.range((base.next_run - trail.first) as usize..(self.next_run - trail.first) as usize);
            Some((base.list, runs.fold(empty, |view, run| view.with_runs_of(run))))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tarn_segments::{Folder, Store, record};

    struct Rig {
        store: Store,
        trail: Arc<CeilingMutex<Trail>>,
        began: Instant,
        _dir: tempfile::TempDir,
    }

    impl Rig {
        fn with_a_megabyte() -> Rig {
            let dir = tempfile::tempdir().unwrap();
            let store = Store::new(&Folder::new(dir.path().into()));
            let rig = Rig { store, trail: Arc::default(), began: Instant::now(), _dir: dir };
            rig.append(1000, u64::MAX);
            rig
        }

        fn append(&self, kilobytes: u32, tail_bytes_max: u64) {
            let mut batch = Vec::new();
            (0..kilobytes).for_each(|key| record::write_whole(&mut batch, &key.to_le_bytes(), &[1; 1000]));
            self.store.append(&batch).unwrap();
            self.trail.with(|trail| trail.add_run(&self.store.view(), tail_bytes_max));
        }

        fn snapshot(&self, is_checkpoint: bool, at_seconds: u64) -> (Fingerprint, Place) {
            let (list, now) = (self.store.view().list().fingerprint(), self.began + Duration::from_secs(at_seconds));
            (list, Trail::add_snapshot(&self.trail, list, is_checkpoint, now))
        }

        fn runs(&self, from: Fingerprint, to: &Place) -> Option<usize> {
            to.runs_since(&[from], self.store.view().folder().empty_view()).map(|(_, view)| view.stats().runs)
        }
    }

    #[test]
    fn a_base_is_kept_until_a_while_after_the_next_checkpoint() {
        let rig = Rig::with_a_megabyte();
        let (base, _) = rig.snapshot(true, 0);
        let runs = [(false, 100), (true, 600), (true, 689), (true, 690)].map(|(is_checkpoint, at_seconds)| {
            rig.append(1, u64::MAX);
            rig.runs(base, &rig.snapshot(is_checkpoint, at_seconds).1)
        });
        assert_eq!(runs, [Some(1), Some(2), Some(3), None]);
        assert_eq!(rig.trail.with(|trail| trail.runs.len()), 2);
    }

    #[test]
    fn runs_that_would_take_much_of_the_disk_or_the_memory_are_let_go() {
        for (kilobytes, tail_bytes_max, runs) in [(200, u64::MAX, Some(1)), (400, u64::MAX, None), (200, 100, None)] {
            let rig = Rig::with_a_megabyte();
            let (base, _) = rig.snapshot(true, 0);
            rig.append(kilobytes, tail_bytes_max);
            assert_eq!(rig.runs(base, &rig.snapshot(true, 1).1), runs);
            assert_eq!(rig.trail.with(|trail| trail.runs.len()), runs.unwrap_or(0));
        }
    }

    #[test]
    fn no_trail_leads_back_to_an_earlier_snapshot() {
        for kilobytes in [1, 400] {
            let rig = Rig::with_a_megabyte();
            let (_, earlier) = rig.snapshot(true, 0);
            rig.append(kilobytes, u64::MAX);
            assert_eq!(rig.runs(rig.snapshot(true, 1).0, &earlier), None);
        }
    }
}
