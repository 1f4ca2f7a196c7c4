//! A primary's dealings with the object store and the ledger. Each is tried until it works, or its role ends.

use super::Process;
use super::holding::state_dir;
use super::inbox::Note;
use super::seeding::{Kept, unless_disk};
use crate::job::Instance;
use crate::retry::persist;
use crate::status::Work;
use crate::threads::{die, run_on};
use bytes::Bytes;
use std::path::PathBuf;
use std::sync::Arc;
use tarn_connectors::Error;
use tarn_protocol::worker::Event;
use tarn_protocol::{Role, TaskId, Tick};
use tarn_state::{Checkpoints, State, Transfer};

/// Rule 9: loads the checkpoint and the ledger side by side.
pub(super) async fn restore(process: Arc<Process>, instance: Instance, primary: Role, checkpoint: Tick, replays: bool) {
    let transfer = process.tray.lock().begin(primary.task, Work::Restore);
    let store = instance.stores.ledger.clone();
    // Every commit will wait for the connection that this opens.
    let ledger = run_on(&process.stores, async move {
        if replays { persist("read the ledger", || store.read(primary.task)).await } else { Ok(Vec::new()) }
    });
    let dir = state_dir(&process, primary);
    let loaded = async {
        if checkpoint == Tick::ZERO {
            return Ok((State::create(&process.pool, dir), None));
        }
        load(&process, &instance, primary.task, checkpoint, dir, &transfer)
            .await
            .map(|(state, part)| (state, Some(part)))
    };
    match tokio::try_join!(loaded, ledger) {
        Ok(((state, part), ledger)) => {
            process.inbox.post(Note::Loaded(primary, Box::new(state)));
            process.inbox.done(Event::Restored { primary, part, ledger });
        }
        Err(reason) => process.inbox.post(Note::Halt(primary, reason)),
    }
}

/// A task's state as of a checkpoint, and the part that was uploaded beside it.
pub(super) async fn load(
    process: &Process,
    instance: &Instance,
    task: TaskId,
    checkpoint: Tick,
    dir: PathBuf,
    transfer: &Transfer,
) -> Result<(State, Bytes), String> {
    let pool = process.pool.clone();
    let download =
        || async { sort(instance.checkpoints.of(task).download_watched(task, checkpoint, &dir, transfer).await) };
    let part = persist("download a checkpoint", download).await?;
    let opened = tokio::task::spawn_blocking(move || State::open(&pool, dir)).await;
    Ok((opened.unwrap_or_else(|panic| die(panic)).unwrap_or_else(|error| die(error)), part))
}

pub(super) async fn upload(
    process: Arc<Process>,
    store: Checkpoints,
    primary: Role,
    cut: Tick,
    kept: Kept,
    part: Bytes,
) {
    let Ok(snapshot) = unless_disk(kept.await) else { return };
    // A part in a store that no other worker sees would make the checkpoint seem complete.
    process.job.store_check.await_confirmed(crate::admission::Store::Checkpoints).await;
    let upload = || async { sort(store.upload(primary, cut, &snapshot, part.clone()).await) };
    match persist("upload a checkpoint", upload).await {
        Ok(()) => {
            process.tray.lock().uploaded(cut, snapshot.size_bytes() + part.len() as u64);
            process.inbox.done(Event::Uploaded(primary, cut));
        }
        Err(reason) => process.inbox.post(Note::Halt(primary, reason)),
    }
}

/// `writers` are the primaries whose steps these are.
pub(super) async fn write_ledger(
    process: Arc<Process>,
    instance: Instance,
    write: u64,
    entries: Vec<(TaskId, Bytes)>,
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
