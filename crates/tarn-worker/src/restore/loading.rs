//! Loading a checkpoint for a primary. Each request is tried until it works, or its role ends.

use crate::Process;
use crate::checkpoint::store_io::{off_the_loop, sort};
use crate::inbox::Note;
use crate::ledger::pages::LedgerPages;
use crate::ledger::scans::Share;
use crate::restore::keeper::Holder;
use crate::restore::lazy_copy::{is_awaited, is_worthwhile};
use crate::restore::salvage::{self, donors::Donors};
use bytes::Bytes;
use futures::FutureExt;
use futures::future::OptionFuture;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use tarn_connectors::retry::persist;
use tarn_protocol::message::Store;
use tarn_protocol::worker::Event;
use tarn_protocol::{Epoch, Halt, Repairs, Role, Tick};
use tarn_runtime::job::Instance;
use tarn_runtime::status::Work;
use tarn_runtime::threads::die;
use tarn_state::{Snapshot, SnapshotId, State, StoredPart, Transfer};

/// Rule 9: loads the checkpoint and the ledger side by side. Under a waiver, which has `repairs`, it needs no ledger.
/// `former` is the plan that made the checkpoint, if that was other code. A large task starts before its files
/// have come, and leaves them to its `keeper`.
pub(crate) async fn restore(
    process: Arc<Process>,
    instance: Instance,
    (primary, rollback, keeper): (Role, Epoch, Holder),
    id: SnapshotId,
    ledger: Option<Share>,
    repairs: Option<Repairs>,
    former: Option<crate::restore::other_code::Maker>,
) {
    let (replays, repairs) = (repairs.is_none(), repairs.unwrap_or_default());
    let transfer = process.pending_metrics.with(|it| it.begin(primary.task, Work::Restore));
    let _restoring = process.stored_files.note_restore();
    let ledger = OptionFuture::from(ledger.map(Share::pages)).map(Option::transpose);
    // Other code and a waiver may have to look at every row first.
    let keeper = (replays && former.is_none()).then_some(&keeper);
    let loaded = async {
        let donors = Donors { process: &process, instance: &instance, rollback, id, repairs: &repairs };
        let of_lost = || async {
            salvage::siblings::state_of_lost(&process, &instance, primary, id, &repairs, donors.find().await?).await
        };
        if id.tick == Tick::ZERO {
            return Ok((State::new(&process.pool, &process.local.folder), None));
        }
        if repairs.lost_parts.contains(&id.task) {
            let (state, stages) = of_lost().await?;
            return Ok((state, Some(salvage::part_anew(&process, &instance, id, &repairs, stages).await?)));
        }
        let may_be_given_up = repairs.lost_states.contains(&id.task);
        let opened = open(&process, &instance, id, &transfer, may_be_given_up, keeper).await;
        if may_be_given_up {
            donors.tell(opened.is_ok()).await?;
        }
        match opened {
            Err(_) if may_be_given_up => {
                let part = read_part(&process, &instance, id).await?;
                let (state, stages) = of_lost().await?;
                Ok((state, Some(salvage::part_without_state(id.task, &part, stages)?)))
            }
            opened => opened.map(|(state, part)| (state, Some(part))),
        }
    };
    let vetted = async {
        crate::restore::other_code::vet(process.clone(), instance.clone(), primary, former, loaded.await?).await
    };
    match tokio::try_join!(vetted, ledger) {
        Ok(((state, part), ledger)) => {
            process.inbox.post(Note::Loaded(primary, Box::new(state)));
            let pages = ledger.as_ref().map(LedgerPages::firsts).unwrap_or_default();
            ledger.into_iter().for_each(|ledger| process.inbox.post(Note::LedgerScanned(primary, Box::new(ledger))));
            process.inbox.done(Event::Restored { primary, part, pages });
        }
        Err(reason) => process.inbox.post(Note::Halt(primary, reason)),
    }
}

/// A task's state as of a checkpoint, and the part that was uploaded beside it. No local copy is kept, since a task may take
/// its share of many others.
pub(crate) async fn load(
    process: &Arc<Process>,
    instance: &Instance,
    id: SnapshotId,
    transfer: &Transfer,
) -> Result<(State, Bytes), Halt> {
    let (part, snapshot) = locate(process, instance, id, transfer).await?;
    fetch_and_open(process, id, &part, &snapshot, transfer, false).await
}

/// As [`load`], for an heir that has no other forebear. If the part that is shown to `reads_no_rows` allows it, the files may be left
/// to the heir's `keeper`. They are then kept as the local copy `own`, and the part that has them is given too.
pub(crate) async fn load_lazily(
    process: &Arc<Process>,
    instance: &Instance,
    (id, own): (SnapshotId, SnapshotId),
    keeper: &Holder,
    transfer: &Transfer,
    reads_no_rows: impl AsyncFnOnce(Bytes) -> bool,
) -> Result<((State, Bytes), Option<Arc<StoredPart>>), Halt> {
    let (part, snapshot) = locate(process, instance, id, transfer).await?;
    if is_worthwhile(process, &snapshot, true, |file| part.stores(file))
        && reads_no_rows(download(process, id, "read a checkpoint", || part.meta()).await?).await
        && let Some(opened) = open_lazily(process, id, &part, &snapshot, keeper, transfer).await?
    {
        let local = process.local.clone();
        off_the_loop(process, move || drop(local.keep(own, true, &snapshot))).await;
        return Ok((opened, Some(part)));
    }
    Ok((fetch_and_open(process, id, &part, &snapshot, transfer, false).await?, None))
}

pub(crate) async fn read_part(process: &Process, instance: &Instance, id: SnapshotId) -> Result<Bytes, Halt> {
    download(process, id, "read a checkpoint", || instance.checkpoints.of(id.task).meta(id.task, id.tick)).await
}

/// Asks the object store for something that a restore cannot do without.
pub(super) async fn download<T, F: Future<Output = tarn_state::Result<T>>>(
    process: &Process,
    id: SnapshotId,
    what: &'static str,
    call: impl Fn() -> F,
) -> Result<T, Halt> {
    let answer = process.doubts.during(Store::Checkpoints, persist(what, || call().map(sort))).await;
    answer.map_err(|why| Halt::unrestorable(id.task, why))
}

/// Reads a task's part, and takes up those of its files that this disk has.
async fn locate(
    process: &Process,
    instance: &Instance,
    id: SnapshotId,
    transfer: &Transfer,
) -> Result<(Arc<StoredPart>, Snapshot), Halt> {
    let (store, _tally) = (instance.checkpoints.of(id.task), Tally(process, transfer));
    let part = download(process, id, "read a checkpoint", || store.part(id.task, id.tick)).await?;
    let snapshot =
        download(process, id, "download a checkpoint", || part.snapshot(&process.local.folder, transfer)).await?;
    Ok((part.into(), snapshot))
}

/// A task's own state as of a checkpoint, and its part. Given a `keeper`, it may leave files to that.
///
/// One that `is_suspect` has every row read first. A state that starts cold would otherwise take its bad blocks into the
/// waiver's checkpoint, and fail the job again.
async fn open(
    process: &Arc<Process>,
    instance: &Instance,
    id: SnapshotId,
    transfer: &Transfer,
    is_suspect: bool,
    keeper: Option<&Holder>,
) -> Result<(State, Bytes), Halt> {
    let (part, snapshot) = locate(process, instance, id, transfer).await?;
    let keep = || {
        let (local, snapshot) = (process.local.clone(), snapshot.clone());
        off_the_loop(process, move || drop(local.keep(id, true, &snapshot)))
    };
    keep().await;
    if let Some(keeper) = keeper
        && is_worthwhile(process, &snapshot, true, |file| part.stores(file))
        && let Some(opened) = open_lazily(process, id, &part, &snapshot, keeper, transfer).await?
    {
        return Ok(opened);
    }
    let opened = fetch_and_open(process, id, &part, &snapshot, transfer, is_suspect).await?;
    // Only now may it be whole.
    keep().await;
    Ok(opened)
}

/// Gives `None` if anything is damaged, which a whole download then mends or names.
async fn open_lazily(
    process: &Arc<Process>,
    id: SnapshotId,
    part: &Arc<StoredPart>,
    snapshot: &Snapshot,
    keeper: &Holder,
    transfer: &Transfer,
) -> Result<Option<(State, Bytes)>, Halt> {
    if !keeper.hold(part, snapshot) {
        return Ok(None);
    }
    tracing::info!("task {}'s checkpoint is not all on this disk, and it starts before the rest has come", id.task);
    let _tally = Tally(process, transfer);
    let missing = |awaited| snapshot.view().missing().into_iter().filter(move |it| is_awaited(part, it) == awaited);
    let opened = async {
        download(process, id, "download a checkpoint", || part.fetch(missing(true).collect(), transfer)).await?;
        let (local, pool, snapshot) = (process.local.clone(), process.pool.clone(), snapshot.clone());
        let open = move || local.open(&snapshot, || State::open_cold(&pool, &snapshot)).ok().flatten();
        Ok(off_the_loop(process, open).await)
    };
    // A lost object must fail the job before it steps. And reads of a store that is away say nothing, whereas these do.
    let found = download(process, id, "download a checkpoint", || part.find(missing(false).collect()));
    let meta = download(process, id, "read a checkpoint", || part.meta());
    let (state, (), meta) = tokio::try_join!(opened, found, meta)?;
    process.counters.lazy_starts.add(state.is_some().into());
    Ok(state.map(|state| (state, meta)))
}

/// Downloads the files that this disk lacks, and opens the state.
async fn fetch_and_open(
    process: &Arc<Process>,
    id: SnapshotId,
    part: &StoredPart,
    snapshot: &Snapshot,
    transfer: &Transfer,
    is_suspect: bool,
) -> Result<(State, Bytes), Halt> {
    let meta = download(process, id, "read a checkpoint", || part.meta()).await?;
    let (_tally, mut is_local) = (Tally(process, transfer), true);
    if snapshot.size_bytes() == 0 {
        tracing::info!("task {}'s checkpoint has no files", id.task);
    }
    loop {
        if !snapshot.view().has_all_files() {
            tracing::info!("task {}'s checkpoint is not all on this disk, and the rest is downloaded", id.task);
            is_local = false;
            download(process, id, "download a checkpoint", || part.fetch(snapshot.view().missing(), transfer)).await?;
        }
        if let Some(state) = open_snapshot(process, id, snapshot.clone(), is_suspect).await? {
            process.counters.restored_locally.add(is_local.into());
            return Ok((state, meta));
        }
    }
}

/// Gives `None` if files have proved damaged, and are missing again.
async fn open_snapshot(
    process: &Arc<Process>,
    id: SnapshotId,
    snapshot: Snapshot,
    is_suspect: bool,
) -> Result<Option<State>, Halt> {
    let (local, pool) = (process.local.clone(), process.pool.clone());
    let opened = off_the_loop(process, move || {
        local.open(&snapshot, || {
            let mut rows = snapshot.view().scan();
            while (is_suspect || local.was_marked) && rows.next_row()?.is_some() {}
            State::open_promptly(&pool, &snapshot)
        })
    });
    // Every other worker would fail alike, so to blame this disk would be to roll back for ever.
    opened.await.map_err(|error| match error.unsoundness() {
        Some(reason) => {
            let why = format!("checkpoint {} matches its checksums, but cannot be opened: {reason}", id.tick);
            Halt::unrestorable(id.task, why)
        }
        None => die(error),
    })
}

/// Counts what a download has fetched, however it ends.
pub(super) struct Tally<'a>(pub &'a Process, pub &'a Transfer);

impl Drop for Tally<'_> {
    fn drop(&mut self) {
        self.0.counters.downloaded_bytes.add(self.1.downloaded_bytes.swap(0, Relaxed) as usize);
    }
}
