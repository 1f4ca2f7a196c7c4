//! Rule 11: a standby fetches from its primary the files that it lacks, in the background and on a connection of its own.
//!
//! A new standby does so for its first cut, no faster than the rebuild rate. After that it follows each checkpoint. So no
//! standby needs the object store, though a [lazy copy](super::lazy_copy) starts sooner with it. One whose worker has an
//! earlier snapshot starts from that and the changes since, and then follows its first cut as it would a checkpoint.

use super::keeper::{Copying, Holder};
use super::lazy_copy;
use super::loading::Tally;
use crate::Process;
use crate::inbox::Note;
use anyhow::{Context, Result};
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tarn_connectors::retry::Backoff;
use tarn_connectors::transport::{HandedOver, Socket};
use tarn_protocol::{Role, TaskId, Tick, WorkerId};
use tarn_runtime::net::{self, Purpose};
use tarn_runtime::status::Work;
use tarn_runtime::threads::{BackgroundTask, die, run_on};
use tarn_state::{
    Checkpoints, Chore, Error, Fetch, Mark, PendingSnapshot, Pool, Precedence, Segment, Snapshot, SnapshotId, State,
    StoredPart, Transfer,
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
        let kept = snapshot.ready().boxed().shared();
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
#[derive(Clone)]
pub(crate) struct Source {
    pub worker: WorkerId,
    pub address: String,
    pub id: SnapshotId,
}

/// Gives a new standby its state. It tries until it succeeds or is dropped.
///
/// A standby that is awaited may start cold. Given a `store`, it may start without the files that the last complete checkpoint has.
/// Its keeper gets those if the primary fails, or `is_replaced`. One that `is_thin` does without them.
pub(crate) async fn copy(
    process: Arc<Process>,
    standby: Role,
    source: Source,
    precedence: Precedence,
    store: Option<Checkpoints>,
    (copying, is_thin): (Copying, bool),
    is_replaced: impl Future,
) {
    let (mut backoff, has_started) =
        (Backoff::new("copy a task's state from its primary"), Arc::<AtomicBool>::default());
    let (starting, has_copy) = (has_started.clone(), !process.local.all_of(standby.task).is_empty());
    let first_mark = Arc::new(Mutex::new(None));
    let (marking, keeper) = (first_mark.clone(), copying.0.clone());
    let receive = move |process: &Arc<Process>, mut fetch: Fetch<HandedOver>| {
        let transfer = process.pending_metrics.with(|it| it.begin(standby.task, Work::Copy));
        let opener = if precedence == Precedence::Awaited { State::open_promptly } else { State::open };
        fetch.precedence = precedence;
        // The object store may not keep the runs that a short way has.
        let store = store.filter(|_| !fetch.is_shortened());
        let is_lazy = |snapshot: &Snapshot, part: Option<&StoredPart>| {
            is_thin || lazy_copy::is_worthwhile(process, snapshot, false, |file| part.is_none_or(|it| it.stores(file)))
        };
        let hold = |store| hold_part(process, standby.task, store, &keeper, fetch.snapshot(), is_lazy);
        let part = store.filter(|_| is_lazy(fetch.snapshot(), None)).and_then(hold);
        take_awaited(process, &mut fetch, part.as_ref(), &transfer)?;
        let mut state = open(process, fetch.snapshot(), opener)?;
        *marking.lock() = (fetch.is_shortened() && !is_thin).then(|| state.mark());
        starting.store(true, Relaxed);
        process.inbox.post(Note::Loaded(standby, Box::new(state)));
        if !is_thin {
            process.counters.returned_standbys.add(has_copy.into());
            process.counters.lazy_starts.add(part.is_some().into());
            drop(part);
            fetch.precedence = Precedence::Yielding;
            fetch.take(|_| true, &transfer)?;
        }
        Ok(fetch.end())
    };
    let keeper = copying.0.clone();
    let from_primary = async move {
        while let Err(error) = fetch_by(&process, &source, true, receive.clone()).await {
            if has_started.load(Relaxed) {
                return;
            }
            backoff.wait(error).await;
        }
        drop(copying);
        // It protects its task already. But as a primary it would compact its old files again, and upload the outcome again.
        let first_mark = first_mark.lock().take();
        if let Some(mark) = first_mark {
            follow(process.clone(), standby, source.clone(), keeper, mark).await;
        }
    };
    tokio::select! { () = from_primary => {}, _ = is_replaced => {} }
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

/// Has the `keeper` hold the task's part of the last complete checkpoint, if that `is_of_use` to the snapshot. Blocks, but only
/// briefly if the store is away.
fn hold_part(
    process: &Process,
    task: TaskId,
    store: Checkpoints,
    keeper: &Holder,
    snapshot: &Snapshot,
    is_of_use: impl Fn(&Snapshot, Option<&StoredPart>) -> bool,
) -> Option<Arc<StoredPart>> {
    let (seconds, (least, most)) =
        (snapshot.size_bytes() as f64 / process.snapshots.bytes_per_second, STORE_PATIENCE_SECONDS);
    let patience = Duration::from_secs_f64((seconds / STORE_PATIENCE_DIVISOR).max(least).min(most));
    let mut completed = process.checkpointed.subscribe();
    let read = async move {
        // In a stopping point, the same number may be another task's. The job's first checkpoint is on its way.
        let mut tick = completed.wait_for(|it| !it.is_former(it.complete)).await.ok()?.complete;
        loop {
            // A later one may complete at any moment, and this one then be pruned.
            let later = completed.wait_for(move |it| it.complete > tick).map(|it| it.map(|it| it.complete));
            tokio::pin!(later);
            tick = tokio::select! {
                biased;
                later = &mut later => later.ok()?,
                part = store.part(task, tick) => match part {
                    Ok(part) => return Some(Arc::new(part)),
                    Err(Error::Checkpoint { .. }) => later.await.ok()?,
                    Err(_) => return None,
                },
            };
        }
    };
    let read = run_on(&process.transfers, async move { tokio::time::timeout(patience, read).await.ok()? });
    let part = process.transfers.block_on(read).filter(|part| is_of_use(snapshot, Some(part)))?;
    keeper.hold(&part, snapshot).then_some(part)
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
pub(crate) async fn follow(process: Arc<Process>, standby: Role, source: Source, keeper: Holder, mark: Mark) {
    let receive = move |process: &Arc<Process>, mut fetch: Fetch<HandedOver>| {
        process.local.take_up(fetch.snapshot());
        let unkept = keeper.unkept(fetch.snapshot());
        fetch.take(|file| unkept.contains(&file.info().name), &Transfer::default())?;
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
        owned.local.keep_coming(id, fetch.snapshot());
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
