//! Rule 6: a primary that was appointed after a checkpoint's cut sees to it that its task's part is stored.

use super::store_io::{keep_locally, send, sort};
use crate::Process;
use crate::inbox::Note;
use crate::restore::snapshot_copy::unless_disk;
use bytes::Bytes;
use futures::FutureExt;
use std::sync::Arc;
use tarn_connectors::retry::persist;
use tarn_protocol::message::Store;
use tarn_protocol::worker::Event;
use tarn_protocol::{Role, Tick};
use tarn_runtime::threads::run_on;
use tarn_state::{Checkpoints, PendingSnapshot, Scrub, SnapshotId};

/// What an heir has of a part that its former primary may not have stored.
pub(crate) struct Legacy {
    pub heir: Role,
    pub id: SnapshotId,
    pub base: Tick,
    pub reserve: PendingSnapshot,
    pub part: Bytes,
}

/// The reserve's files are not those that the heir runs on, so one that fails its proof costs only the checkpoint.
pub(crate) async fn upload(process: Arc<Process>, store: Checkpoints, legacy: Legacy) {
    let Legacy { heir, id, base, reserve, part } = legacy;
    let uploaded = async {
        process.job.store_check.await_confirmed(tarn_runtime::admission::Store::Checkpoints).await;
        let contest = persist("look for a checkpoint's part", || async { sort(store.contest(id.task, id.tick).await) });
        let contest = process.doubts.during(Store::Checkpoints, contest).await;
        let Some(store) = contest.map_err(|reason| reason.message)? else { return Ok(()) };
        // The event loop may keep the promise, and must not wake a task of a lowered runtime.
        let snapshot = unless_disk(run_on(&process.transfers, reserve.ready()).await).map_err(|it| it.to_string())?;
        keep_locally(process.clone(), id, std::future::ready(Ok(snapshot.clone())).boxed().shared()).await;
        let scrub = Scrub::default();
        let files =
            || async { sort(store.upload_files(id.task, id.tick, base, &snapshot, part.clone(), &scrub).await) };
        send(&process, &store, files).await.map_err(|reason| reason.message)?;
        process.pending_metrics.with(|it| it.uploaded(id.tick, snapshot.size_bytes() + part.len() as u64));
        tracing::info!("task {}'s part of checkpoint {} is uploaded in place of its former primary", id.task, id.tick);
        Ok::<(), String>(())
    };
    process.inbox.done(match uploaded.await {
        Ok(()) => Event::Uploaded(heir, id.tick),
        Err(why) => {
            tracing::warn!("task {} cannot make up for its former primary's part of {}: {why}", id.task, id.tick);
            Event::ReserveLost(heir, id.tick)
        }
    });
}

/// Looks for the part until another worker has stored it.
pub(crate) async fn await_part(process: Arc<Process>, store: Checkpoints, heir: Role, checkpoint: Tick) {
    loop {
        let look =
            persist("look for a checkpoint's part", || async { sort(store.has_part(heir.task, checkpoint).await) });
        match process.doubts.during(Store::Checkpoints, look).await {
            Ok(true) => return process.inbox.done(Event::Uploaded(heir, checkpoint)),
            Ok(false) => process.inbox.done(Event::PartMissing(heir, checkpoint)),
            Err(reason) => return process.inbox.post(Note::Halt(heir, reason)),
        }
        tokio::time::sleep(process.job.settings.silence).await;
    }
}
