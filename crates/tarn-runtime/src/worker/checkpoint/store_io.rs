//! A primary's dealings with the object store and the ledger. Each is tried until it works, or its role ends.

use super::ledger_pages::LedgerPages;
use super::snapshot_copy::{Kept, unless_disk};
use super::{local_copies, salvage};
use crate::job::Instance;
use crate::retry::persist;
use crate::status::Work;
use crate::threads::{die, run_on};
use crate::worker::Process;
use crate::worker::inbox::Note;
use crate::worker::replica::state_dir;
use bytes::Bytes;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use tarn_connectors::{Error, Ledger};
use tarn_protocol::message::Store;
use tarn_protocol::worker::Event;
use tarn_protocol::{LedgerKey, Repairs, Role, Tick, unrestorable};
use tarn_state::{CheckpointId, Checkpoints, Materializer, State, Transfer};
use tokio::sync::oneshot;

/// Rule 9: loads the checkpoint and the ledger side by side. Under a waiver, which has `repairs`, it needs no ledger.
pub(crate) async fn restore(
    process: Arc<Process>,
    instance: Instance,
    primary: Role,
    id: CheckpointId,
    key: LedgerKey,
    repairs: Option<Repairs>,
) {
    let (replays, repairs) = (repairs.is_none(), repairs.unwrap_or_default());
    let transfer = process.pending_metrics.lock().begin(primary.task, Work::Restore);
    let (scanner, store) = (process.clone(), instance.stores.ledger.clone());
    // Every commit will wait for the connection that this opens.
    let ledger = run_on(&process.ledger, async move {
        let scan = || scan_ledger(&scanner, &*store, primary, key);
        if replays { persist("read the ledger", scan).await.map(Some) } else { Ok(None) }
    });
    let dir = state_dir(&process, primary);
    let loaded = async {
        let empty = || State::create(&process.pool, dir.clone());
        if id.tick == Tick::ZERO {
            return Ok((empty(), None));
        }
        if repairs.lost_parts.contains(&id.task) {
            return Ok((empty(), Some(salvage::part_anew(&process, &instance, id, &repairs).await?)));
        }
        let opened = async {
            match open(&process, &instance, id, dir.clone(), &transfer, true).await {
                Err(_) if repairs.lost_states.contains(&id.task) => Ok(None),
                opened => opened.map(Some),
            }
        };
        match tokio::try_join!(opened, read_part(&process, &instance, id))? {
            (Some(state), part) => Ok((state, Some(part))),
            (None, part) => Ok((empty(), Some(salvage::part_without_state(id.task, &part)?))),
        }
    };
    match tokio::try_join!(loaded, ledger) {
        Ok(((state, part), ledger)) => {
            process.inbox.post(Note::Loaded(primary, Box::new(state)));
            let pages = ledger.as_ref().map(LedgerPages::firsts).unwrap_or_default();
            ledger.into_iter().for_each(|ledger| process.inbox.post(Note::LedgerScanned(primary, Box::new(ledger))));
            process.inbox.done(Event::Restored { primary, part, pages });
        }
        Err(reason) => process.inbox.post(Note::Halt(primary, reason)),
    }
}

async fn scan_ledger(
    process: &Process,
    store: &dyn Ledger,
    primary: Role,
    key: LedgerKey,
) -> tarn_connectors::Result<LedgerPages> {
    let _permit = process.ledger_scans.acquire().await;
    let path = state_dir(process, primary).with_extension("ledger");
    let unwritable = |error: io::Error| match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => {
            Error::Unavailable(format!("the disk has no room for {}; free some", path.display()))
        }
        _ => die(format_args!("cannot write {}: {error}", path.display())),
    };
    // A replay takes no cut, so the pages can have the room of those.
    let mut pages = LedgerPages::new(path.clone(), process.job.config().limits.unheld_bytes);
    store.scan(key, &mut |entry| pages.push(entry).map_err(unwritable)).await?;
    pages.close_page().map_err(unwritable)?;
    Ok(pages)
}

/// It blocks.
pub(crate) fn read_ledger_page(process: &Process, primary: Role, pages: &LedgerPages, page: usize) {
    process.inbox.done(Event::LedgerRead(primary, pages.read(page).unwrap_or_else(|error| die(error))));
}

/// A task's state as of a checkpoint, and the part that was uploaded beside it.
pub(crate) async fn load(
    process: &Process,
    instance: &Instance,
    id: CheckpointId,
    dir: PathBuf,
    transfer: &Transfer,
) -> Result<(State, Bytes), String> {
    // A task may take its share of many others, and its disk could not keep them all.
    let keeps = false;
    tokio::try_join!(open(process, instance, id, dir, transfer, keeps), read_part(process, instance, id))
}

/// Rule 11: gives a new standby the local copy that it has offered, which is in `kept` unless it was found to be damaged.
///
/// A download is no way out for a standby: the job runs on, and may prune that checkpoint meanwhile.
pub(crate) async fn reuse(process: Arc<Process>, standby: Role, kept: Option<local_copies::Kept>) {
    match open_local(&process, kept, state_dir(&process, standby)).await {
        Some(state) => process.inbox.post(Note::Loaded(standby, Box::new(state))),
        None => process.inbox.done(Event::CopyUnusable(standby)),
    }
}

pub(crate) async fn read_part(process: &Process, instance: &Instance, id: CheckpointId) -> Result<Bytes, String> {
    let read = || async { sort(instance.checkpoints.of(id.task).meta(id.task, id.tick).await) };
    process
        .doubts
        .during(Store::Checkpoints, persist("read a checkpoint", read))
        .await
        .map_err(|why| unrestorable(id.task, why))
}

/// Opens the local copy, or failing that downloads one, which it `keeps` or not.
async fn open(
    process: &Process,
    instance: &Instance,
    id: CheckpointId,
    dir: PathBuf,
    transfer: &Transfer,
    keeps: bool,
) -> Result<State, String> {
    let turn = process.local.await_turn(id).await;
    if let Some(state) = open_local(process, process.local.get(id), dir.clone()).await {
        return Ok(state);
    }
    tracing::info!("task {}'s checkpoint is not on this disk, and is downloaded", id.task);
    let (store, download_dir) = (instance.checkpoints.of(id.task), process.local.download_dir(id));
    let tally = Tally(process, transfer);
    let download = || async { sort(store.download_watched(id.task, id.tick, &download_dir, transfer).await) };
    let downloaded = process.doubts.during(Store::Checkpoints, persist("download a checkpoint", download)).await;
    downloaded.map_err(|why| unrestorable(id.task, why))?;
    drop(tally);
    let (local, pool) = (process.local.clone(), process.pool.clone());
    let opened = off_the_loop(process, move || {
        // It is held until this is done, even if the role ends meanwhile.
        let _turn = turn;
        let opened = local.open(local.keep_download(id)?, &pool, dir);
        local.discard(|other| *other == id && !keeps);
        opened
    });
    // Every other worker would fail alike, so to blame this disk would be to roll back for ever.
    opened.await.map_err(|error| match error.unsoundness() {
        Some(reason) => {
            let why = format!("checkpoint {} matches its checksums, but cannot be opened: {reason}", id.tick);
            unrestorable(id.task, why)
        }
        None => die(error),
    })
}

async fn open_local(process: &Process, kept: Option<local_copies::Kept>, dir: PathBuf) -> Option<State> {
    let (local, pool, kept) = (process.local.clone(), process.pool.clone(), kept?);
    let opened = off_the_loop(process, move || local.open(kept, &pool, dir)).await;
    process.counters.restored_locally.add(opened.is_ok().into());
    opened.inspect_err(|error| tracing::warn!("a local copy of a checkpoint is of no use: {error}")).ok()
}

/// Does blocking work that the job may be waiting for, and so at ordinary priority.
async fn off_the_loop<T: Send + 'static>(process: &Process, work: impl FnOnce() -> T + Send + 'static) -> T {
    let stores = process.stores.clone();
    run_on(&process.stores, async move { stores.spawn_blocking(work).await.unwrap_or_else(|panic| die(panic)) }).await
}

/// Counts what a download has fetched, however it ends.
struct Tally<'a>(&'a Process, &'a Transfer);

impl Drop for Tally<'_> {
    fn drop(&mut self) {
        self.0.counters.downloaded_bytes.add(self.1.downloaded_bytes.swap(0, Relaxed) as usize);
    }
}

/// Rule 9: keeps a snapshot as this worker's local copy of a checkpoint.
pub(crate) async fn keep_locally(process: Arc<Process>, id: CheckpointId, is_primarys: bool, kept: Kept) {
    let Ok(snapshot) = unless_disk(kept.await) else { return };
    let local = process.local.clone();
    off_the_loop(&process, move || local.keep(id, is_primarys, &snapshot)).await.unwrap_or_else(|error| die(error));
}

/// A primary's part of one checkpoint.
pub(crate) struct Upload {
    pub primary: Role,
    pub id: CheckpointId,
    pub kept: Kept,
    pub part: Bytes,
    pub base: oneshot::Receiver<Tick>,
    pub materializer: Materializer,
}

pub(crate) async fn upload(process: Arc<Process>, store: Checkpoints, upload: Upload) {
    let Upload { primary, id: id @ CheckpointId { tick: cut, task, .. }, kept, part, base, materializer } = upload;
    let (Ok(snapshot), Ok(base)) = (unless_disk(kept.await), base.await) else { return };
    let uploaded = async {
        // A part in a store that no other worker sees would make the checkpoint seem complete.
        process.job.store_check.await_confirmed(crate::admission::Store::Checkpoints).await;
        let files =
            || async { sort(store.upload_files(task, cut, base, &snapshot, part.clone(), &materializer).await) };
        let ready = persist("upload a checkpoint", files).await?;
        persist("upload a checkpoint", || async { sort(store.upload_part(&ready).await) }).await
    };
    match process.doubts.during(Store::Checkpoints, uploaded).await {
        Ok(()) => {
            if let Some(local_copies::Kept { copy, .. }) = process.local.get(id) {
                let snapshot = snapshot.clone();
                off_the_loop(&process, move || copy.note_objects(&snapshot)).await;
            }
            process.pending_metrics.lock().uploaded(cut, snapshot.size_bytes() + part.len() as u64);
            process.inbox.done(Event::Uploaded(primary, cut));
            materializer.follow(snapshot);
        }
        Err(reason) => process.inbox.post(Note::Halt(primary, reason)),
    }
}

/// Sends the files that a primary's chained parts have done without. If it cannot, its next upload will say why.
pub(crate) async fn materialize(store: Checkpoints, materializer: Materializer) {
    while persist("upload a task's files", || async { sort(materializer.send_next(&store).await) }).await.is_ok() {}
}

/// `writers` are the primaries whose steps these are.
pub(crate) async fn write_ledger(
    process: Arc<Process>,
    instance: Instance,
    write: u64,
    entries: Vec<(LedgerKey, Bytes)>,
    writers: Vec<Role>,
) {
    if let Err(reason) = persist("write the ledger", || instance.stores.ledger.append(&entries)).await {
        // They report nothing from now on, so the confirmation below only keeps later writes moving.
        writers.into_iter().for_each(|writer| process.inbox.post(Note::Halt(writer, reason.clone())));
    }
    process.inbox.done(Event::InLedger(write));
}

/// Sorts an object store's failure as a connector would.
fn sort<T>(outcome: tarn_state::Result<T>) -> tarn_connectors::Result<T> {
    unless_disk(outcome).map_err(|error| match error {
        tarn_state::Error::Checkpoint { .. } | tarn_state::Error::Url { .. } => Error::Fatal(error.to_string()),
        _ => Error::Unavailable(error.to_string()),
    })
}
