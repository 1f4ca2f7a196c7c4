//! Rule 11: a standby fetches from its primary the files that it lacks, in the background and on a connection of its own.
//!
//! A new standby does so for its first cut, no faster than the rebuild rate. After that it follows each checkpoint. So no
//! standby needs the object store, though a [lazy copy](super::lazy_copy) starts sooner with it. One whose worker has an
//! earlier snapshot starts from that and the changes since, and then follows its first cut as it would a checkpoint.

use super::graft::{Checkpointed, Grafting};
use super::lazy_copy::{self, LazyCopy};
use super::loading::Tally;
use super::thin_copy::Joining;
use crate::Process;
use crate::inbox::Note;
use anyhow::{Context, Result};
use futures::future::{BoxFuture, OptionFuture, Shared};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use tarn_connectors::retry::Backoff;
use tarn_connectors::transport::{HandedOver, Socket};
use tarn_protocol::{Role, TaskId, Tick, WorkerId};
use tarn_runtime::net::{self, Purpose};
use tarn_runtime::status::Work;
use tarn_runtime::threads::{BackgroundTask, die};
use tarn_state::{
    Checkpoints, Chore, Error, Fetch, Mark, Name, PendingSnapshot, Pool, Precedence, Segment, Snapshot, SnapshotId,
    State, StoredPart, Transfer,
};
use tarn_threads::Mutex;

/// A copy that stands still for this long starts again.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// A new standby does without the object store if that takes longer to answer than this fraction of the whole copy's time,
/// within these bounds. Its worker's link may be full of a download.
const STORE_PATIENCE_DIVISOR: f64 = 8.0;
const STORE_PATIENCE_SECONDS: (f64, f64) = (1.0, 10.0);
/// How many files a new standby downloads at once, beside those that its primary sends.
const HELPING_FILES_MAX: usize = 4;

pub(crate) type Kept = Shared<BoxFuture<'static, tarn_state::Result<Snapshot>>>;

/// The snapshots that this worker's primaries keep, and the pace that all copies for new standbys share.
pub(crate) struct Snapshots {
    kept: Mutex<HashMap<(TaskId, Tick), Kept>>,
    /// That of each primary's latest checkpoint, for its standbys to follow.
    checkpoints: Mutex<HashMap<TaskId, (Tick, Kept)>>,
    /// Those that new standbys are fetching.
    serving: Mutex<Vec<(TaskId, Weak<Snapshot>)>>,
    bytes_per_second: f64,
    /// When the bytes so far will have been paid for.
    paid_at: Mutex<Instant>,
    pub copied_bytes: AtomicU64,
    pub followed_bytes: AtomicU64,
}

impl Snapshots {
    pub fn new(bytes_per_second: u64) -> Snapshots {
        let (kept, checkpoints, serving, copied_bytes, followed_bytes) = Default::default();
        let (bytes_per_second, paid_at) = (bytes_per_second as f64, Instant::now().into());
        Snapshots { kept, checkpoints, serving, bytes_per_second, paid_at, copied_bytes, followed_bytes }
    }

    pub fn keep(&self, task: TaskId, cut: Tick, snapshot: PendingSnapshot, grafting: Option<&Grafting>) {
        let base = OptionFuture::from(grafting.map(Grafting::base));
        let kept = async { Ok(snapshot.ready().await?.on_top_of(base.await.flatten().as_ref())) }.boxed().shared();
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

    /// The files that a task's new standbys are fetching, and may count on the object store for meanwhile.
    pub fn files_in_transit(&self, task: TaskId) -> Vec<Name> {
        let mut serving = self.serving.lock();
        serving.retain(|(_, snapshot)| snapshot.strong_count() > 0);
        let own = serving.iter().filter(|(own, _)| *own == task).filter_map(|(_, snapshot)| snapshot.upgrade());
        own.flat_map(|snapshot| snapshot.view().segments()).map(|file| file.info().name).collect()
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
    let (snapshot, stream, pool) = (Arc::new(unless_disk(kept.await)?), blocking(stream)?, process.pool.clone());
    process.snapshots.serving.lock().extend(is_new.then(|| (task, Arc::downgrade(&snapshot))));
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
#[derive(Clone)]
pub(crate) struct Source {
    pub worker: WorkerId,
    pub address: String,
    pub id: SnapshotId,
}

/// Gives a new standby its state. It tries until it succeeds or is dropped.
///
/// A standby that is awaited may start cold. Given a complete `checkpoint`, it may start without that one's files. Those then
/// come from the store if the primary fails, or `is_replaced`. A `thin` one leaves them there.
pub(crate) async fn copy(
    process: Arc<Process>,
    standby: Role,
    source: Source,
    precedence: Precedence,
    checkpoint: Option<(Checkpoints, Tick)>,
    thin: Option<Joining>,
    is_replaced: impl Future,
) {
    let (mut backoff, started) = (Backoff::new("copy a task's state from its primary"), Arc::new(Mutex::new(None)));
    let (lazily_started, has_copy) = (started.clone(), process.local.latest(standby.task).is_some());
    let first_mark = Arc::new(Mutex::new(None));
    let marking = first_mark.clone();
    let receive = move |process: &Arc<Process>, mut fetch: Fetch<HandedOver>| {
        let transfer = process.pending_metrics.with(|it| it.begin(standby.task, Work::Copy));
        let opener = if precedence == Precedence::Awaited { State::open_promptly } else { State::open };
        fetch.precedence = precedence;
        // The object store may not keep the runs that a short way has.
        let checkpoint = checkpoint.filter(|_| !fetch.is_shortened());
        let is_lazy = thin.is_some() || lazy_copy::is_worthwhile(process, fetch.snapshot(), false, |_| true);
        let part = checkpoint.filter(|_| is_lazy).and_then(|it| read_part(process, standby.task, it, fetch.snapshot()));
        if let Some(thin) = &thin {
            part.iter().for_each(|part| thin.hold(process, part, fetch.snapshot()));
            take_awaited(process, &mut fetch, part.as_ref(), &transfer)?;
            process.inbox.post(Note::Loaded(standby, Box::new(open(process, fetch.snapshot(), opener)?)));
            thin.end();
            return Ok(fetch.end());
        }
        let lazy = part.and_then(|part| LazyCopy::begin(process, standby.task, &part, fetch.snapshot(), false));
        take_awaited(process, &mut fetch, lazy.as_ref().map(|it| &it.part), &transfer)?;
        let mut state = open(process, fetch.snapshot(), opener)?;
        *marking.lock() = fetch.is_shortened().then(|| state.mark());
        process.counters.returned_standbys.add(has_copy.into());
        process.counters.lazy_starts.add(lazy.is_some().into());
        *lazily_started.lock() = lazy;
        process.inbox.post(Note::Loaded(standby, Box::new(state)));
        fetch.precedence = Precedence::Yielding;
        fetch.take(|_| true, &transfer)?;
        Ok(fetch.end())
    };
    let from_primary = async {
        while let Err(error) = fetch_by(&process, &source, true, receive.clone()).await {
            if started.lock().is_some() {
                return;
            }
            backoff.wait(error).await;
        }
        // It protects its task already. But as a primary it would compact its old files again, and upload the outcome again.
        let first_mark = first_mark.lock().take();
        if let Some(mark) = first_mark {
            follow(process.clone(), standby, source.clone(), mark).await;
        }
    };
    tokio::select! { () = from_primary => {}, _ = is_replaced => {} }
    let Some(lazy) = started.lock().take() else { return };
    // The task may have other copies that are whole, so this is no reason to stop the job.
    lazy.fill(&process, source.id).await.unwrap_or_else(|reason| die(reason));
}

/// Takes the files that a standby cannot start without: all of them, unless a `part` stands in for some. Blocks.
///
/// Its primary may be catching up, and have another new standby to serve. So those that the store has come from there too.
/// The two start at opposite ends, and the standby needs the store for none.
fn take_awaited(
    process: &Arc<Process>,
    fetch: &mut Fetch<HandedOver>,
    part: Option<&Arc<StoredPart>>,
    transfer: &Transfer,
) -> tarn_state::Result<()> {
    let Some(part) = part else { return fetch.take(|_| true, transfer) };
    let awaited = fetch.snapshot().view().missing().into_iter().filter(|file| lazy_copy::is_awaited(part, file));
    let (stored, own): (Vec<_>, Vec<_>) = awaited.partition(|file| part.stores(file));
    let _helping = BackgroundTask::start(&process.transfers, help(process.clone(), part.clone(), stored.clone()));
    fetch.take_in_turn(own.into_iter().chain(stored.into_iter().rev()).collect(), transfer)
}

/// Downloads files in the time that a copy may take, until one fails.
async fn help(process: Arc<Process>, part: Arc<StoredPart>, files: Vec<Arc<Segment>>) {
    let (process, part, transfer) = (&process, &part, &Transfer::default());
    let _tally = Tally(process, transfer);
    let download = |file: Arc<Segment>| async move {
        process.pool.slack().admit_bytes(Chore::Rebuild, file.info().size_bytes).await;
        part.fetch(vec![file], transfer).await
    };
    let downloads = stream::iter(Vec::from_iter(files.into_iter().map(download)));
    let _ = downloads.buffer_unordered(HELPING_FILES_MAX).try_collect::<()>().await;
}

/// Blocks, but only briefly if the store is away.
fn read_part(
    process: &Process,
    task: TaskId,
    (store, mut tick): (Checkpoints, Tick),
    snapshot: &Snapshot,
) -> Option<Arc<StoredPart>> {
    let (seconds, (least, most)) =
        (snapshot.size_bytes() as f64 / process.snapshots.bytes_per_second, STORE_PATIENCE_SECONDS);
    let patience = Duration::from_secs_f64((seconds / STORE_PATIENCE_DIVISOR).max(least).min(most));
    let read = async {
        let mut completed = process.checkpointed.subscribe();
        // In a stopping point, the same number may be another task's. The job's first checkpoint is on its way.
        let is_own = |it: &Checkpointed| it.complete.epoch >= it.reshaped;
        if tick.epoch < completed.borrow().reshaped {
            tick = completed.wait_for(is_own).await.ok()?.complete;
        }
        loop {
            match store.part(task, tick).await {
                Ok(part) => return Some(Arc::new(part)),
                // A later one may have completed while the snapshot was being written, and this one been pruned.
                Err(Error::Checkpoint { .. }) => {
                    tick = completed.wait_for(|it| it.complete > tick).await.ok()?.complete
                }
                Err(_) => return None,
            }
        }
    };
    process.transfers.block_on(async { tokio::time::timeout(patience, read).await.ok()? })
}

fn open(
    process: &Process,
    snapshot: &Snapshot,
    opener: fn(&Pool, &Snapshot) -> tarn_state::Result<State>,
) -> tarn_state::Result<State> {
    let blame = |error: Error| match error.unsoundness() {
        Some(reason) => Error::Transfer(format!("it matches its checksums, but cannot be opened: {reason}")),
        None => error,
    };
    let opened = process.local.open(snapshot, || opener(&process.pool, snapshot)).map_err(blame)?;
    opened.ok_or_else(|| Error::Transfer("files that this worker had kept were damaged".to_owned()))
}

/// Moves a standby on to its primary's files. If that fails, it goes on with its own changes until the next checkpoint.
pub(crate) async fn follow(process: Arc<Process>, standby: Role, source: Source, mark: Mark) {
    let receive = move |process: &Arc<Process>, mut fetch: Fetch<HandedOver>| {
        // A lazy copy is fetching the others already.
        fetch.take(|file| !process.stored_files.has(file), &Transfer::default())?;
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
    receive: impl FnOnce(&Arc<Process>, Fetch<HandedOver>) -> tarn_state::Result<Snapshot> + Send + 'static,
) -> Result<()> {
    let stream = blocking(net::dial(&process.job, address, Purpose::Snapshot { to: worker, id, is_new }).await?)?;
    // Blocking work cannot be aborted, but it ends soon once its socket is shut.
    let _shut_on_drop = ShutOnDrop(stream.tcp().try_clone()?);
    let (owned, slack) = (process.clone(), process.pool.slack().clone());
    let work = move || {
        let mut fetch = Fetch::begin(stream, &owned.local.folder)?;
        if is_new {
            fetch.shorten(&owned.local.all_of(id.task))?;
        }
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
