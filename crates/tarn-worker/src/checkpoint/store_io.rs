//! Storing a primary's part of a checkpoint, on this disk and in the object store. Each request is tried until it works, or its role ends.

use crate::Process;
use crate::inbox::Note;
use crate::restore::snapshot_copy::{Kept, unless_disk};
use bytes::Bytes;
use std::sync::Arc;
use tarn_connectors::Error;
use tarn_connectors::retry::persist;
use tarn_protocol::message::Store;
use tarn_protocol::worker::Event;
use tarn_protocol::{Halt, Role, Tick};
use tarn_runtime::threads::{die, run_on};
use tarn_state::{Checkpoints, ReadyPart, Scrub, SnapshotId};
use tokio::sync::oneshot;

/// Does blocking work that the job may be waiting for, and so at ordinary priority.
pub(crate) async fn off_the_loop<T: Send + 'static>(process: &Process, work: impl FnOnce() -> T + Send + 'static) -> T {
    let stores = process.stores.clone();
    run_on(&process.stores, async move { stores.spawn_blocking(work).await.unwrap_or_else(|panic| die(panic)) }).await
}

/// Rule 9: keeps a snapshot as this worker's local copy of a checkpoint.
pub(crate) async fn keep_locally(process: Arc<Process>, id: SnapshotId, kept: Kept) {
    let Ok(snapshot) = unless_disk(kept.await) else { return };
    let local = process.local.clone();
    off_the_loop(&process, move || local.keep_durably(id, true, &snapshot)).await;
}

/// A primary's part of one checkpoint.
pub(crate) struct Upload {
    pub primary: Role,
    pub id: SnapshotId,
    pub kept: Kept,
    pub part: Bytes,
    pub base: oneshot::Receiver<Tick>,
    pub scrub: Arc<Scrub>,
}

pub(crate) async fn upload(process: Arc<Process>, store: Checkpoints, upload: Upload) {
    let Upload { primary, id: SnapshotId { tick: cut, task, .. }, kept, part, base, scrub } = upload;
    // The event loop sends the base, and must not wake a task of a lowered runtime.
    let base = run_on(&process.transfers, base);
    let (Ok(snapshot), Ok(base)) = (unless_disk(kept.await), base.await) else { return };
    let files = || async {
        sort(match store.upload_files(task, cut, base, &snapshot, part.clone(), &scrub).await {
            // Its proof has failed, or has met a lost object. The job may well go on from a standby, or from the last checkpoint.
            Err(error @ (tarn_state::Error::Unsound(_) | tarn_state::Error::Checkpoint { .. })) => {
                die(format!("task {task} cannot be checkpointed: {error}"))
            }
            outcome => outcome,
        })
    };
    match send(&process, &store, files).await {
        Ok(()) => {
            process.pending_metrics.with(|it| it.uploaded(cut, snapshot.size_bytes() + part.len() as u64));
            process.inbox.done(Event::Uploaded(primary, cut));
        }
        Err(reason) => process.inbox.post(Note::Halt(primary, reason)),
    }
}

/// Stores the part that `files` makes ready.
pub(super) async fn send<F: Future<Output = tarn_connectors::Result<ReadyPart>>>(
    process: &Process,
    store: &Checkpoints,
    files: impl FnMut() -> F,
) -> Result<(), Halt> {
    let uploaded = async {
        // A part in a store that no other worker sees would make the checkpoint seem complete.
        process.job.store_check.await_confirmed(tarn_runtime::admission::Store::Checkpoints).await;
        let ready = persist("upload a checkpoint", files).await?;
        persist("upload a checkpoint", || async { sort(store.upload_part(&ready).await) }).await
    };
    process.doubts.during(Store::Checkpoints, uploaded).await
}

/// Acts on a failure by its kind. A worker whose disk has failed ends, and the rest is sorted as a connector would.
pub(crate) fn sort<T>(outcome: tarn_state::Result<T>) -> tarn_connectors::Result<T> {
    use tarn_state::Error::{Abandoned, Checkpoint, Disk, Password, Transfer, Unavailable, Unsound, Url};
    outcome.map_err(|error| match error {
        Disk { .. } => die(error),
        Checkpoint { .. } | Unsound(_) | Url { .. } | Password(_) => Error::fatal(error.to_string()),
        Unavailable(_) | Transfer(_) | Abandoned => Error::Unavailable(error.to_string()),
    })
}
