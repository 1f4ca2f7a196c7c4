//! A state's files, written in the background, one job at a time and in order.

mod files;
mod ingest;
mod manifest;
mod merger;
mod ranges;
mod reading;
mod rocks;

pub(crate) use files::{is_dump, is_table};
pub(crate) use reading::Reading;
pub(crate) use rocks::{Page, Rocks, Scan};

use crate::error::{Error, Result};
use crate::folder::Folder;
use crate::pool::Pool;
use crate::snapshot::{Promise, Snapshot, SnapshotFile};
use crate::sweep::Progress;
use files::{Dumps, Tables};
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, mpsc};

pub(crate) enum Job {
    /// Forget the dumps: what follows replaces them.
    DropDumps,
    /// Forget the dumps. From here on, batches go to RocksDB.
    OpenRocks,
    /// Whole [records](crate::record), no two with one key.
    Write { batch: Vec<u8>, progress: Progress },
    /// Make a snapshot of all that has been written.
    Snapshot(Promise),
}

impl Job {
    pub fn size_bytes(&self) -> usize {
        if let Job::Write { batch, .. } = self { batch.len() } else { 0 }
    }
}

/// What the jobs have done so far.
#[derive(Clone, Copy)]
pub(crate) struct Written {
    pub progress: Progress,
    pub stored_bytes: u64,
    /// What a spilled state's rows take of that, or else 0.
    pub row_bytes: u64,
    pub dumps: usize,
}

/// The rows of a spilled state's snapshot.
pub(crate) fn open_to_read(pool: &Pool, snapshot: &Snapshot) -> Result<Rocks> {
    if snapshot.files().iter().all(|file| is_dump(&file.listed.name)) {
        return Err(Error::transfer("a state that fits in memory is only sent whole"));
    }
    Tables::default().adopt(snapshot.path(), snapshot.files().to_vec())?;
    Rocks::open_to_read(pool, snapshot.path())
}

/// Reads every row of the tables in `dir`, so that RocksDB checks each block of them.
pub(crate) fn check_rows(pool: &Pool, dir: &Path) -> Result<()> {
    let rocks = Rocks::open_to_read(pool, dir)?;
    let mut scan = rocks.scan();
    while scan.row()?.is_some() {
        scan.advance();
    }
    Ok(())
}

/// Dropping it abandons its jobs, and removes its folder in the background.
pub(crate) struct Store(Option<Arc<Shared>>);

struct Shared {
    pool: Pool,
    queue: Mutex<Queue>,
    written: Mutex<Written>,
    /// After a failure the files are not to be trusted, so nothing more is written.
    failure: OnceLock<Error>,
    dumps: Mutex<Dumps>,
    tables: Mutex<Tables>,
    rocks: OnceLock<Arc<Rocks>>,
    /// Last, so that RocksDB has closed before its files go.
    folder: Folder,
}

#[derive(Default)]
struct Queue {
    jobs: VecDeque<Job>,
    /// These two include the job that is being done.
    count: usize,
    size_bytes: usize,
    /// Whether it has had [`Job::OpenRocks`].
    is_spilling: bool,
}

impl Store {
    pub fn new(pool: &Pool, folder: Folder) -> Store {
        Store(Some(Arc::new(Shared {
            pool: pool.clone(),
            queue: Mutex::default(),
            written: Mutex::new(Written { progress: Progress::START, stored_bytes: 0, row_bytes: 0, dumps: 0 }),
            failure: OnceLock::new(),
            dumps: Mutex::default(),
            tables: Mutex::default(),
            rocks: OnceLock::new(),
            folder,
        })))
    }

    fn shared(&self) -> &Arc<Shared> {
        self.0.as_ref().expect("it is there until it is dropped")
    }

    pub fn path(&self) -> &Path {
        self.shared().folder.path()
    }

    /// Takes on dumps that are already in its folder, oldest first.
    pub fn adopt_dumps(&self, dumps: Vec<SnapshotFile>) {
        self.shared().dumps.lock().adopt_dumps(dumps);
        self.shared().note_size();
    }

    /// Opens the RocksDB that is already in its folder. Blocks.
    pub fn adopt_rocks(&self, files: Vec<SnapshotFile>) -> Result<()> {
        let shared = self.shared();
        shared.tables.lock().adopt(self.path(), files)?;
        let rocks = Rocks::open(&shared.pool, self.path())?;
        shared.rocks.get_or_init(|| Arc::new(rocks));
        shared.note_size();
        Ok(())
    }

    /// If it has spilled, its folder is moved to `path` in the end, instead of being removed. Returns whether it has.
    pub fn leave_at(&self, path: PathBuf) -> bool {
        let is_of_use = self.shared().rocks.get().is_some() && self.check().is_ok();
        if is_of_use {
            self.shared().folder.leave_at(path);
        }
        is_of_use
    }

    pub fn submit(&self, job: Job) {
        let mut queue = self.shared().queue.lock();
        self.shared().pool.jobs_queued().fetch_add(1, Relaxed);
        queue.is_spilling |= matches!(job, Job::OpenRocks);
        queue.count += 1;
        queue.size_bytes += job.size_bytes();
        queue.jobs.push_back(job);
        if queue.count == 1 {
            self.shared().clone().schedule(&queue);
        }
    }

    pub fn jobs_queued(&self) -> usize {
        self.shared().queue.lock().count
    }

    /// A snapshot of all that has been written, for a store that has no jobs. Blocks.
    pub fn snapshot_now(&self) -> Result<Snapshot> {
        self.shared().snapshot()
    }

    /// The jobs of all the worker's states together.
    pub fn all_jobs_queued(&self) -> usize {
        self.shared().pool.jobs_queued().load(Relaxed)
    }

    pub fn queued_bytes(&self) -> usize {
        self.shared().queue.lock().size_bytes
    }

    pub fn written(&self) -> Written {
        *self.shared().written.lock()
    }

    /// The first failure of a job, if there has been one.
    pub fn check(&self) -> Result<()> {
        self.shared().check()
    }

    /// Only a state that has evicted a row, or was opened from RocksDB's files, has anything to read.
    pub fn rocks(&self) -> &Arc<Rocks> {
        self.shared().rocks()
    }

    /// Starts reading rows for a caller that will wait for the [`body`](Store::body) of each.
    pub fn read(&self, keys: &[&[u8]]) -> Arc<Reading> {
        Reading::start(self.shared(), keys.iter().copied().map(Box::from).collect(), false)
    }

    /// Starts reading rows, and wakes the loop when they have come.
    pub fn read_ahead(&self, keys: &[&[u8]]) -> Arc<Reading> {
        Reading::start(self.shared(), keys.iter().copied().map(Box::from).collect(), true)
    }

    /// Starts reading a [page](Rocks::page). If that fails, none comes.
    pub fn read_page(&self, from: Vec<u8>, size_bytes: usize) -> mpsc::Receiver<Page> {
        let ((reply, coming), shared) = (mpsc::channel(), self.shared().clone());
        self.shared().pool.read_in_background(move || {
            let _ = shared.check().and_then(|()| shared.rocks().page(&from, size_bytes)).map(|page| reply.send(page));
        });
        coming
    }

    /// What a reading finds for the key at `place`. Blocks until it has.
    pub fn body<'a>(&self, reading: &'a Reading, place: usize) -> Result<Option<&'a [u8]>> {
        reading.body(self.shared(), place)
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        let Some(shared) = self.0.take() else { return };
        let _ = shared.failure.set(Error::Abandoned);
        // Closing RocksDB waits for its compactions.
        if shared.rocks.get().is_some() {
            shared.pool.clone().write_in_background(move || drop(shared));
        }
    }
}

impl Shared {
    fn check(&self) -> Result<()> {
        self.failure.get().cloned().map_or(Ok(()), Err)
    }

    fn rocks(&self) -> &Arc<Rocks> {
        self.rocks.get().expect("the state has spilled")
    }

    /// One job at a turn, so that a busy state does not keep a thread from the others.
    fn schedule(self: Arc<Shared>, queue: &Queue) {
        let (pool, has_spilled) = (self.pool.clone(), queue.is_spilling || self.rocks.get().is_some());
        let turn = move || {
            let job = self.queue.lock().jobs.pop_front().expect("each turn is scheduled for a job");
            let size_bytes = job.size_bytes();
            if let Err(error) = self.perform(job) {
                let _ = self.failure.set(error);
            }
            let mut queue = self.queue.lock();
            self.pool.jobs_queued().fetch_sub(1, Relaxed);
            queue.count -= 1;
            queue.size_bytes -= size_bytes;
            if queue.count > 0 {
                self.clone().schedule(&queue);
            }
        };
        if has_spilled { pool.spill_in_background(turn) } else { pool.write_in_background(turn) }
    }

    fn fulfil(&self, promise: Promise, snapshot: Result<Snapshot>) {
        if let Err(error) = &snapshot {
            let _ = self.failure.set(error.clone());
        }
        // If nobody waits for it any more, it is dropped here.
        let _ = promise.send(snapshot);
    }

    fn snapshot(&self) -> Result<Snapshot> {
        self.check()?;
        let (dir, disk) = (self.folder.path(), self.pool.disk());
        let Some(rocks) = self.rocks.get() else { return self.dumps.lock().snapshot(dir, disk) };
        let folder = files::snapshot_folder(dir);
        rocks.link_into(folder.path())?;
        self.tables.lock().snapshot(folder, disk)
    }

    fn perform(&self, job: Job) -> Result<()> {
        let (dir, rocks) = (self.folder.path(), self.rocks.get());
        match (job, self.check()) {
            (Job::Snapshot(promise), _) => self.fulfil(promise, self.snapshot()),
            (_, Err(failure)) => return Err(failure),
            (Job::DropDumps, _) => self.dumps.lock().drop_dumps(dir)?,
            (Job::OpenRocks, _) => {
                self.dumps.lock().drop_dumps(dir)?;
                let rocks = Rocks::create(&self.pool, dir)?;
                self.rocks.get_or_init(|| Arc::new(rocks));
            }
            (Job::Write { batch, progress }, _) => {
                match rocks {
                    _ if batch.is_empty() => {}
                    Some(rocks) => rocks.ingest(&batch, || self.check())?,
                    None => self.dumps.lock().add_dump(dir, &batch)?,
                }
                self.written.lock().progress = progress;
            }
        }
        self.note_size();
        Ok(())
    }

    fn note_size(&self) {
        let (dumps, dump_bytes) = self.dumps.lock().dumps_and_bytes();
        let stored_bytes = dump_bytes + self.rocks.get().map_or(0, |rocks| rocks.size_bytes());
        let row_bytes = self.rocks.get().map_or(0, |rocks| rocks.row_bytes());
        let mut written = self.written.lock();
        *written = Written { stored_bytes, row_bytes, dumps, ..*written };
    }
}
