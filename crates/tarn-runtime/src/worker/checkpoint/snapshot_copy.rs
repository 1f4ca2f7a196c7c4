//! Rule 11: a standby fetches from its primary the files that it lacks, in the background and on a connection of its own.
//!
//! A new standby does so for its first cut, no faster than the rebuild rate. After that it follows each checkpoint. So no
//! standby depends on the object store, or on what is pruned there.

use crate::net::{self, Purpose};
use crate::retry::Backoff;
use crate::status::Work;
use crate::threads::die;
use crate::worker::Process;
use crate::worker::inbox::Note;
use anyhow::{Context, Result};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tarn_connectors::transport::{HandedOver, Socket};
use tarn_protocol::{Role, TaskId, Tick, WorkerId};
use tarn_state::{Chore, Error, Fetch, Mark, PendingSnapshot, Snapshot, SnapshotId, State, Transfer};

/// A copy that stands still for this long starts again.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) type Kept = Shared<BoxFuture<'static, tarn_state::Result<Snapshot>>>;

/// The snapshots that this worker's primaries keep, and the pace that all copies for new standbys share.
pub(crate) struct Snapshots {
    kept: Mutex<HashMap<(TaskId, Tick), Kept>>,
    /// That of each primary's latest checkpoint, for its standbys to follow.
    checkpoints: Mutex<HashMap<TaskId, (Tick, Kept)>>,
    bytes_per_second: f64,
    /// When the bytes so far will have been paid for.
    paid_at: Mutex<Instant>,
    pub copied_bytes: AtomicU64,
    pub followed_bytes: AtomicU64,
}

impl Snapshots {
    pub fn new(bytes_per_second: u64) -> Snapshots {
        let (kept, checkpoints, copied_bytes, followed_bytes) = Default::default();
        let (bytes_per_second, paid_at) = (bytes_per_second as f64, Instant::now().into());
        Snapshots { kept, checkpoints, bytes_per_second, paid_at, copied_bytes, followed_bytes }
    }

    pub fn keep(&self, task: TaskId, cut: Tick, snapshot: PendingSnapshot) {
        // It may be kept for long, and must not hold the memory of files that its state has let go.
        let only_files = |snapshot: Snapshot| Snapshot::new(snapshot.folder(), snapshot.view().unloaded());
        let kept = snapshot.ready().map(move |ready| ready.map(only_files)).boxed().shared();
        if cut.is_checkpoint() {
            self.checkpoints.lock().insert(task, (cut, kept.clone()));
        }
        self.kept.lock().insert((task, cut), kept);
    }

    pub fn get(&self, task: TaskId, cut: Tick) -> Option<Kept> {
        let checkpoint = self.checkpoints.lock().get(&task).filter(|(at, _)| *at == cut).map(|(_, kept)| kept.clone());
        checkpoint.or_else(|| self.kept.lock().get(&(task, cut)).cloned())
    }

    pub fn release(&self, task: TaskId, cut: Tick) {
        self.kept.lock().remove(&(task, cut));
    }

    pub fn release_all(&self, task: TaskId) {
        self.kept.lock().retain(|(own, _), _| *own != task);
        self.checkpoints.lock().remove(&task);
    }

    fn pay(&self, chore: Chore, bytes: usize) {
        if chore != Chore::Rebuild {
            self.followed_bytes.fetch_add(bytes as u64, Relaxed);
            return;
        }
        self.copied_bytes.fetch_add(bytes as u64, Relaxed);
        let mut paid_at = self.paid_at.lock();
        let start = Instant::now().max(*paid_at);
        *paid_at = start + Duration::from_secs_f64(bytes as f64 / self.bytes_per_second);
        drop(paid_at);
        std::thread::sleep(start.saturating_duration_since(Instant::now()));
    }
}

struct Paced<'a>(&'a Snapshots, Chore, HandedOver);

impl Read for Paced<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.2.read(buffer)
    }
}

impl Write for Paced<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.2.write(bytes).inspect(|count| self.0.pay(self.1, *count))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.2.flush()
    }
}

fn chore_of(is_new: bool) -> Chore {
    if is_new { Chore::Rebuild } else { Chore::Checkpoint }
}

/// The primary's side, for a standby that `is_new` or not.
pub(crate) async fn serve(process: Arc<Process>, stream: Socket, id: SnapshotId, is_new: bool) -> Result<()> {
    let (SnapshotId { task, tick: cut, .. }, chore) = (id, chore_of(is_new));
    let kept = process.snapshots.get(task, cut).with_context(|| format!("task {task} keeps no snapshot of {cut}"))?;
    let (snapshot, stream, pool) = (unless_disk(kept.await)?, blocking(stream)?, process.pool.clone());
    let send = move || {
        let mut stream = Paced(&process.snapshots, chore, stream);
        unless_disk(process.pool.slack().run(chore, || snapshot.serve(&mut stream)))?;
        // The standby would go on from these files, so they are what this worker would return with.
        if !cut.is_checkpoint() {
            process.local.keep(id, true, &snapshot);
        }
        Ok(())
    };
    Ok(pool.run_copy(send).await?)
}

/// A snapshot that a standby's primary keeps.
pub(crate) struct Source {
    pub worker: WorkerId,
    pub address: String,
    pub id: SnapshotId,
}

/// Gives a new standby its state. It tries until it succeeds or is dropped.
pub(crate) async fn copy(process: Arc<Process>, standby: Role, source: Source) {
    let mut backoff = Backoff::new("copy a task's state from its primary");
    let receive = move |process: &Process, mut fetch: Fetch<HandedOver>| {
        let transfer = process.pending_metrics.lock().begin(standby.task, Work::Copy);
        let has_files = fetch.snapshot().view().segments().iter().any(|file| file.is_here());
        fetch.take(|_| true, &transfer)?;
        let snapshot = fetch.end();
        process.inbox.post(Note::Loaded(standby, Box::new(open(process, &snapshot)?)));
        process.counters.returned_standbys.add(has_files.into());
        Ok(snapshot)
    };
    while let Err(error) = fetch_by(&process, &source, true, receive).await {
        backoff.wait(error).await;
    }
}

fn open(process: &Process, snapshot: &Snapshot) -> tarn_state::Result<State> {
    let blame = |error: Error| match error.unsoundness() {
        Some(reason) => Error::Transfer(format!("it matches its checksums, but cannot be opened: {reason}")),
        None => error,
    };
    let opened = process.local.open(snapshot, || State::open(&process.pool, snapshot)).map_err(blame)?;
    opened.ok_or_else(|| Error::Transfer("files that this worker had kept were damaged".to_owned()))
}

/// Moves a standby on to a checkpoint's files. If that fails, it goes on with its own changes until the next checkpoint.
pub(crate) async fn follow(process: Arc<Process>, standby: Role, source: Source, mark: Mark) {
    let receive = move |process: &Process, mut fetch: Fetch<HandedOver>| {
        fetch.take(|_| true, &Transfer::default())?;
        process.inbox.post(Note::Followed(standby, mark, fetch.snapshot().clone()));
        Ok(fetch.end())
    };
    if let Err(error) = fetch_by(&process, &source, false, receive).await {
        tracing::info!("task {}'s standby does without the files of {}: {error:#}", standby.task, source.id.tick);
    }
}

/// Connects to the primary, has `receive` take the files, and keeps them as a local copy.
async fn fetch_by(
    process: &Arc<Process>,
    &Source { worker, ref address, id }: &Source,
    is_new: bool,
    receive: impl FnOnce(&Process, Fetch<HandedOver>) -> tarn_state::Result<Snapshot> + Send + 'static,
) -> Result<()> {
    let stream = blocking(net::dial(&process.job, address, Purpose::Snapshot { to: worker, id, is_new }).await?)?;
    // Blocking work cannot be aborted, but it ends soon once its socket is shut.
    let _shut_on_drop = ShutOnDrop(stream.tcp().try_clone()?);
    let (owned, slack) = (process.clone(), process.pool.slack().clone());
    let work = move || {
        let fetch = Fetch::begin(stream, &owned.local.folder)?;
        owned.local.keep(id, false, fetch.snapshot());
        receive(&owned, fetch).map(|snapshot| owned.local.keep_durably(id, false, &snapshot))
    };
    Ok(process.pool.run_copy(move || unless_disk(slack.run(chore_of(is_new), work))).await?)
}

struct ShutOnDrop(TcpStream);

impl Drop for ShutOnDrop {
    fn drop(&mut self) {
        let _ = self.0.shutdown(Shutdown::Both);
    }
}

fn blocking(stream: Socket) -> io::Result<HandedOver> {
    let stream = stream.hand_over()?;
    stream.tcp().set_nonblocking(false)?;
    stream.tcp().set_read_timeout(Some(STALL_TIMEOUT))?;
    stream.tcp().set_write_timeout(Some(STALL_TIMEOUT))?;
    Ok(stream)
}

/// A worker whose own disk fails gets out of the way, so that standbys take over.
pub(crate) fn unless_disk<T>(outcome: tarn_state::Result<T>) -> tarn_state::Result<T> {
    outcome.inspect_err(|error| {
        if matches!(error, Error::Disk { .. }) {
            die(error)
        }
    })
}
