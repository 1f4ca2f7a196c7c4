//! A state's files, which [`tarn_segments`] keeps. They are written in the background, one job at a time and in order.

mod contact;
mod merging;
mod purges;
mod reading;
mod reserve;
mod trail;

pub use purges::Purge;
pub(crate) use reading::Reading;
pub use reading::with_keep_alive;
pub(crate) use reserve::Step;
pub(crate) use trail::Place;

use crate::Chore;
use crate::backlog::Piece;
use crate::error::{Error, Result};
use crate::pool::Pool;
use crate::snapshot::{Promise, Snapshot};
use crate::state::Mark;
use crate::sweep::Progress;
use parking_lot::Condvar;
use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Instant;
use tarn_segments::{Budget, Folder, Stats, View};
use tarn_threads::{CeilingMutex, Mutex};
use trail::Trail;

/// With this many batches waiting, steps are changing rows that sweeps are owed faster than the disk takes them.
pub(crate) const JOBS_CONGESTED: usize = 8;
/// Steps stop at that, so jobs get ordinary priority well before.
const JOBS_URGENT: usize = JOBS_CONGESTED / 2;

pub(crate) enum Job {
    /// Forget every row: what follows replaces them. Without news, what follows is the very rows that it had.
    Clear { has_news: bool },
    /// Get ready for reads.
    Load,
    /// Free the memory that reads need.
    Unload,
    /// A sweep's [records](tarn_segments::record).
    Write { batch: Vec<u8>, progress: Progress, has_news: bool },
    /// A piece of the [backlog](crate::backlog), with its number.
    WritePiece(u64, Arc<Piece>),
    /// Switch to the primary's files as of a mark.
    Follow(Mark, Snapshot),
    /// Make a snapshot of all that has been written.
    Snapshot(Promise, Chore),
    /// Go on with a standby's reserve.
    Reserve(Step),
    /// Fold until every file has been replaced.
    Purge(Purge),
    /// The last missing file has come, so the merges that were put off may start.
    Arrival,
}

impl Job {
    pub fn size_bytes(&self) -> usize {
        if let Job::Write { batch, .. } | Job::Reserve(Step::Write(batch)) = self { batch.len() } else { 0 }
    }
}

/// What the jobs have done so far.
#[derive(Clone, Copy)]
pub(crate) struct Written {
    pub progress: Progress,
    pub stats: Stats,
    /// How many pieces of the backlog the files include.
    pub pieces: u64,
    /// How many times it has done [`Job::Load`].
    pub loads: u64,
    /// The last mark at which it has switched to a primary's files.
    pub followed: Mark,
    /// See [`tarn_segments::Store::is_full_of_patches`].
    pub is_full_of_patches: bool,
}

/// Dropping it abandons its jobs, and removes in the background the files that nothing else holds.
pub(crate) struct Store(Arc<Shared>);

struct Shared {
    pool: Pool,
    segments: tarn_segments::Store,
    queue: CeilingMutex<Queue>,
    /// Held from a change of the files until that is published.
    changing: Mutex<Changing>,
    merged: Condvar,
    /// The view is exactly what the counts say.
    published: CeilingMutex<(Written, Arc<View>)>,
    /// False only if that view has all its files.
    may_lack_files: AtomicBool,
    contact: Arc<contact::Contact>,
    readings: Mutex<reading::Queue>,
    trail: Arc<CeilingMutex<Trail>>,
    /// Whether the state is a primary's.
    leads: AtomicBool,
    /// Whether it merges only what it must until its next checkpoint, which a whole job is waiting for.
    puts_off_merges: AtomicBool,
    /// After a failure the files lack something, so nothing more is written.
    failure: OnceLock<Error>,
    /// Last, so that the views above have let their files go.
    _tidy: Tidy,
}

#[derive(Default)]
struct Changing {
    /// The pieces before this may have been merged with older runs, and can no longer be told from those.
    merged_pieces: u64,
    /// How many of the latest appends have been pieces.
    pieces_in_a_row: usize,
    is_merging: bool,
    purges: purges::Purges,
    reserve: Option<reserve::Reserve>,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    /// These two include the job that is being done.
    count: usize,
    size_bytes: usize,
    /// Whether eviction may be waiting for the jobs.
    is_urgent: bool,
    /// Whether the job that is being done waits for merges.
    awaits_merges: bool,
}

impl Queue {
    fn needs_haste(&self) -> bool {
        self.is_urgent || self.count >= JOBS_URGENT
    }
}

struct Tidy(Pool, Folder);

impl Drop for Tidy {
    fn drop(&mut self) {
        let folder = self.1.clone();
        self.0.write_in_background(move || {
            if let Err(error) = folder.remove_released() {
                tracing::warn!(%error, "could not remove a state's files");
            }
        });
    }
}

impl Store {
    pub fn new(pool: &Pool, folder: &Folder) -> Store {
        let segments = tarn_segments::Store::new(folder);
        let (view, followed) = (segments.view(), Mark::default());
        let written = Written {
            progress: Progress::START,
            stats: view.stats(),
            pieces: 0,
            loads: 0,
            followed,
            is_full_of_patches: false,
        };
        Store(Arc::new(Shared {
            pool: pool.clone(),
            segments,
            queue: CeilingMutex::default(),
            changing: Mutex::default(),
            merged: Condvar::new(),
            published: CeilingMutex::new((written, Arc::new(view))),
            may_lack_files: AtomicBool::new(false),
            contact: Arc::default(),
            readings: Mutex::default(),
            trail: Arc::default(),
            leads: AtomicBool::new(false),
            puts_off_merges: AtomicBool::new(false),
            failure: OnceLock::new(),
            _tidy: Tidy(pool.clone(), folder.clone()),
        }))
    }

    /// Gives a store that has had no jobs the files of a snapshot. Blocks.
    pub fn adopt(&self, snapshot: &Snapshot) -> Result<()> {
        self.0.segments.switch(snapshot.view().unloaded())?;
        snapshot.fingerprints().for_each(|list| self.0.trail.with(|trail| trail.add_base(list)));
        self.0.publish(|_| ())
    }

    /// Whether the changes that it is given next are likely to stay on its [trail].
    pub fn keeps_trail(&self) -> bool {
        self.0.trail.with(|trail| trail.is_worthwhile())
    }

    pub fn clear_trail(&self) {
        self.0.trail.with(Trail::clear);
    }

    /// See [`tarn_segments::Store::is_full_of_patches`].
    pub fn is_full_of_patches(&self) -> bool {
        !self.has_all_files() && self.0.segments.is_full_of_patches()
    }

    pub fn set_leads(&self, leads: bool) {
        self.0.leads.store(leads, Relaxed);
    }

    pub fn put_off_merges(&self) {
        self.0.puts_off_merges.store(true, Relaxed);
    }

    pub fn set_budget(&self, budget: Budget) {
        self.0.segments.set_budget(budget);
    }

    pub fn submit(&self, job: Job) {
        self.0.pool.jobs_queued().fetch_add(1, Relaxed);
        let turn = self.0.queue.with(|queue| {
            queue.is_urgent = matches!(job, Job::Load) || queue.is_urgent && !matches!(job, Job::Unload);
            queue.count += 1;
            queue.size_bytes += job.size_bytes();
            queue.jobs.push_back(job);
            (queue.count == 1).then(|| queue.needs_haste())
        });
        turn.into_iter().for_each(|needs_haste| self.0.clone().schedule(needs_haste));
    }

    pub fn jobs_queued(&self) -> usize {
        self.0.queue.with(|queue| queue.count)
    }

    /// The jobs of all the worker's states together.
    pub fn all_jobs_queued(&self) -> usize {
        self.0.pool.jobs_queued().load(Relaxed)
    }

    /// Blocks while a job is changing the files.
    pub fn is_merging(&self) -> bool {
        self.0.changing.lock().is_merging
    }

    pub fn queued_bytes(&self) -> usize {
        self.0.queue.with(|queue| queue.size_bytes)
    }

    pub fn written(&self) -> Written {
        self.0.written()
    }

    /// Its rows as of now, and how many pieces of the backlog those include.
    pub fn view(&self) -> (Arc<View>, u64) {
        self.0.published.with(|(written, view)| (view.clone(), written.pieces))
    }

    /// It costs next to nothing once they are all here.
    pub fn has_all_files(&self) -> bool {
        !self.0.may_lack_files.load(Relaxed) || self.view().0.has_all_files()
    }

    /// Files come by another way than its jobs, so this must be called now and then.
    pub fn look_for_arrival(&self) {
        let may_lack_files = &self.0.may_lack_files;
        if may_lack_files.load(Relaxed)
            && self.0.published.with(|(_, view)| view.has_all_files() && may_lack_files.swap(false, Relaxed))
        {
            self.submit(Job::Arrival);
        }
    }

    /// The first failure of a job, if there has been one.
    pub fn check(&self) -> Result<()> {
        self.0.check()
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        let _ = self.0.failure.set(Error::Abandoned);
        // Freeing the patches and indexes of a large store takes a while.
        let view = self.view();
        if self.written().stats.memory_bytes > 0 {
            let tidy = Tidy(self.0.pool.clone(), view.0.folder().clone());
            self.0.pool.write_in_background(move || drop((view, tidy)));
        }
    }
}

impl Shared {
    fn check(&self) -> Result<()> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    fn written(&self) -> Written {
        self.published.with(|(written, _)| *written)
    }

    /// One job at a turn, so that a busy state does not keep a thread from the others.
    fn schedule(self: Arc<Shared>, needs_haste: bool) {
        let pool = self.pool.clone();
        let is_urgent = needs_haste || pool.slack().is_unlimited(Chore::Checkpoint);
        let turn = move || {
            let job = self.queue.with(|queue| queue.jobs.pop_front()).expect("each turn is scheduled for a job");
            let size_bytes = job.size_bytes();
            // A batch takes several times as long to write as to gather, and the sweep's next turn must wait for both.
            let outcome = match job {
                Job::Write { .. } | Job::Reserve(Step::Write(_)) if !is_urgent => {
                    self.pool.slack().run(Chore::Checkpoint, || self.perform(job))
                }
                _ => self.perform(job),
            };
            if let Err(error) = outcome {
                let _ = self.failure.set(error);
            }
            self.pool.jobs_queued().fetch_sub(1, Relaxed);
            let turn = self.queue.with(|queue| {
                queue.count -= 1;
                queue.size_bytes -= size_bytes;
                (queue.count > 0).then(|| queue.needs_haste())
            });
            turn.into_iter().for_each(|needs_haste| self.clone().schedule(needs_haste));
        };
        if is_urgent { pool.spill_in_background(turn) } else { pool.write_in_background(turn) }
    }

    fn perform(self: &Arc<Shared>, job: Job) -> Result<()> {
        if let Err(failure) = self.check() {
            if let Job::Snapshot(promise, _) = job {
                let _ = promise.send(Err(failure.clone()));
            }
            return Err(failure);
        }
        let (mut changing, before) = (self.changing.lock(), self.written());
        match job {
            Job::Snapshot(promise, chore) => {
                let mut snapshot = Snapshot::new(&self.segments.view());
                self.puts_off_merges.fetch_and(chore != Chore::Checkpoint, Relaxed);
                // A standby that went on from files which are being purged would keep them.
                if !changing.purges.need_folds() {
                    let list = snapshot.list().fingerprint();
                    snapshot.place = Trail::add_snapshot(&self.trail, list, chore == Chore::Checkpoint, Instant::now());
                }
                // If nobody waits for it any more, it is dropped here.
                let _ = promise.send(Ok(snapshot));
            }
            Job::Clear { has_news } => {
                if has_news {
                    self.trail.with(Trail::clear);
                }
                self.segments.clear();
                changing.pieces_in_a_row = 0;
                changing.purges.note_clear();
                self.publish(|_| ())?;
            }
            Job::Purge(purge) => {
                self.trail.with(Trail::clear);
                changing.purges.add(purge);
            }
            Job::Reserve(step) => self.take_step(&mut changing.reserve, step)?,
            Job::Arrival => {}
            Job::Load => {
                self.segments.load()?;
                self.publish(|written| written.loads += 1)?;
            }
            Job::Unload => {
                self.segments.unload();
                changing.purges.restart();
                self.publish(|_| ())?;
            }
            Job::Write { batch, progress, has_news } => {
                if !batch.is_empty() {
                    self.await_merges(&mut changing)?;
                    changing.pieces_in_a_row = 0;
                    if has_news { self.append_news(&batch)? } else { self.segments.append(&batch)? }
                }
                self.publish(|written| written.progress = progress)?;
            }
            // The primary's files have brought it meanwhile.
            Job::WritePiece(number, _) if number < before.pieces => {}
            Job::WritePiece(number, piece) => {
                assert_eq!(number, before.pieces, "pieces are written in order, and once each");
                if number - before.followed.pieces >= merging::UNMERGED_PIECES_MAX {
                    self.await_merges(&mut changing)?;
                }
                self.append_news(&piece.records)?;
                changing.pieces_in_a_row += 1;
                self.publish(|written| written.pieces = number + 1)?;
            }
            // Its changes since the mark are mixed with older ones, so it must wait for a later mark.
            Job::Follow(mark, _) if mark.pieces < changing.merged_pieces || mark <= before.followed => {}
            Job::Follow(mark, snapshot) => {
                let own_runs = before.pieces.saturating_sub(mark.pieces) as usize;
                assert!(own_runs <= changing.pieces_in_a_row, "its newest runs are the pieces since the mark");
                changing.pieces_in_a_row = own_runs;
                let view = snapshot.view().unloaded().with_newest_runs_of(&self.segments.view(), own_runs);
                self.segments.switch(view.clone())?;
                let list = snapshot.list().fingerprint();
                self.trail.with(|trail| trail.restart(list, &view, own_runs));
                changing.purges.restart();
                self.publish(|written| (written.followed, written.pieces) = (mark, before.pieces.max(mark.pieces)))?;
            }
        }
        self.start_merging(&mut changing);
        Ok(())
    }

    fn append_news(&self, records: &[u8]) -> Result<()> {
        self.segments.append(records)?;
        let (view, tail_bytes_max) = (self.segments.view(), self.segments.budget().memory_bytes);
        self.trail.with(|trail| trail.add_run(&view, tail_bytes_max));
        Ok(())
    }

    /// Lets readers see the files as they are now.
    fn publish(&self, note: impl FnOnce(&mut Written)) -> Result<()> {
        let view = Arc::new(self.segments.view());
        let (before, is_full_of_patches) = (self.written(), self.segments.is_full_of_patches());
        let mut written = Written { stats: view.stats(), is_full_of_patches, ..before };
        note(&mut written);
        let Written { pieces, progress, followed, .. } = written;
        assert!(
            pieces >= before.pieces && progress >= before.progress && followed >= before.followed,
            "no count falls"
        );
        let lacks_files = !view.has_all_files();
        let former = self.published.with(|published| {
            self.may_lack_files.store(lacks_files, Relaxed);
            std::mem::replace(published, (written, view.clone()))
        });
        drop(former);
        Ok(view.folder().remove_released()?)
    }
}
