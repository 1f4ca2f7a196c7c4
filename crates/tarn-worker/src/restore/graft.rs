//! Rule 11: a standby is promoted before it has followed the last complete checkpoint, and so has much in files of its own.
//!
//! Its next checkpoint would upload those again, and its new standby could not start without them. So its snapshots use the
//! checkpoint's files instead, with its [later changes](Graft) on top. It reads its own files until it has downloaded those.

use super::lazy_copy::is_awaited;
use super::loading::{Tally, download};
use crate::Process;
use crate::checkpoint::store_io::off_the_loop;
use crate::inbox::Note;
use std::sync::Arc;
use std::time::Duration;
use tarn_protocol::{Epoch, Halt, Record, Role, Tick};
use tarn_runtime::status::Work;
use tarn_runtime::threads::BackgroundTask;
use tarn_state::{Checkpoints, Graft, Snapshot, SnapshotId, StoredPart, Transfer};
use tokio::sync::watch;
use tokio::time::timeout;

/// Its snapshots wait for the checkpoint store this long, and then keep to its own files.
const PATIENCE: Duration = Duration::from_secs(10);

/// Which checkpoints a record has.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Checkpointed {
    epoch: Epoch,
    pub reshaped: Epoch,
    pub complete: Tick,
    uploading: Tick,
}

impl Checkpointed {
    pub fn of(Record { assignment, progress, .. }: &Record) -> Checkpointed {
        Checkpointed {
            epoch: assignment.epoch,
            reshaped: assignment.reshaped,
            complete: progress.checkpoint,
            uploading: progress.uploading,
        }
    }

    /// Whether no checkpoint can complete any more that an earlier primary has a part in.
    fn is_settled_for(&self, primary: Role) -> bool {
        self.epoch >= primary.since && (self.uploading == Tick::ZERO || self.uploading.epoch >= primary.since)
    }
}

/// Dropping it ends the download, and later snapshots have the primary's own files.
pub(crate) struct Grafting {
    /// It has the checkpoint's snapshot during the download, and is closed if there is none to wait for.
    base: watch::Receiver<Option<Snapshot>>,
    work: BackgroundTask,
}

impl Grafting {
    /// `id` is of the checkpoint whose mark the `graft` starts from.
    pub fn begin(process: &Arc<Process>, primary: Role, id: SnapshotId, store: Checkpoints, graft: Graft) -> Grafting {
        let ((offer, base), owned) = (watch::channel(None), process.clone());
        let work = async move {
            let Ok(Ok(Some((part, snapshot)))) = timeout(PATIENCE, prepare(&owned, primary, id, &store)).await else {
                return;
            };
            offer.send_replace(Some(snapshot.clone()));
            match fill(&owned, id, &part, &snapshot).await {
                Ok(()) => return owned.inbox.post(Note::Grafted(primary, graft, snapshot)),
                Err(why) => tracing::warn!("task {} keeps to its own files: {why}", id.task),
            }
            offer.send_replace(None);
        };
        Grafting { base, work: BackgroundTask::start(&process.transfers, work) }
    }

    /// Whether it may yet bring files of that checkpoint to the disk.
    pub fn is_under_way(&self) -> bool {
        !self.work.is_finished()
    }

    /// The snapshot that a later one should be put on top of, if any.
    pub fn base(&self) -> impl Future<Output = Option<Snapshot>> + use<> {
        let mut base = self.base.clone();
        async move { base.wait_for(Option::is_some).await.ok()?.clone() }
    }
}

/// Gives `None` if the checkpoint is of no use. Otherwise the files that a new standby waits for are here.
async fn prepare(
    process: &Arc<Process>,
    primary: Role,
    id: SnapshotId,
    store: &Checkpoints,
) -> Result<Option<(Arc<StoredPart>, Snapshot)>, Halt> {
    let transfer = Transfer::default();
    let _tally = Tally(process, &transfer);
    let part = Arc::new(download(process, id, "read a checkpoint", || store.part(id.task, id.tick)).await?);
    let snapshot =
        download(process, id, "read a checkpoint", || part.snapshot(&process.local.folder, &transfer)).await?;
    let missing =
        |awaited| Vec::from_iter(snapshot.view().missing().into_iter().filter(|it| is_awaited(&part, it) == awaited));
    if missing(false).iter().map(|file| file.info().size_bytes).sum::<u64>() <= process.job.awaited_copy_bytes() {
        return Ok(None);
    }
    // A later checkpoint would let this one be pruned. The primary's own will name all its objects.
    let settled = process.checkpointed.subscribe().wait_for(|it| it.is_settled_for(primary)).await.map(|it| *it);
    if settled.map(|it| it.complete).ok() != Some(id.tick) {
        return Ok(None);
    }
    let found = download(process, id, "download a checkpoint", || part.find(missing(false)));
    tokio::try_join!(found, download(process, id, "download a checkpoint", || part.fetch(missing(true), &transfer)))?;
    Ok(Some((part, snapshot)))
}

async fn fill(process: &Arc<Process>, id: SnapshotId, part: &Arc<StoredPart>, snapshot: &Snapshot) -> Result<(), Halt> {
    tracing::info!("task {} had not followed checkpoint {}, and goes over to that one's files", id.task, id.tick);
    process.stored_files.add(part);
    let transfer = process.pending_metrics.with(|it| it.begin(id.task, Work::Download));
    let _tally = Tally(process, &transfer);
    let fetch = || part.fetch_behind(&process.stored_files, snapshot.view().missing(), &transfer);
    download(process, id, "download a checkpoint", fetch).await?;
    let (local, snapshot) = (process.local.clone(), snapshot.clone());
    off_the_loop(process, move || local.keep_durably(id, true, &snapshot)).await;
    Ok(())
}
