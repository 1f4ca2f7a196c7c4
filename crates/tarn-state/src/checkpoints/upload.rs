//! Writing a task's part, and whatever it needs that the store lacks.

use super::layout::{Contents, Part};
use super::scrub::Scrub;
use super::send::Lane;
use super::{Checkpoints, Materializer, TRANSFERS_MAX, blocking, chain, unavailable};
use crate::error::Result;
use crate::sealed::seal;
use crate::snapshot::listing::Listed;
use crate::snapshot::{Snapshot, SnapshotFile};
use crate::{Chore, Slack};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::path::Path as ObjectPath;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tarn_protocol::{TaskId, Tick};

/// Files up to this size go in the part itself, so that a small task's checkpoint is one request.
pub(super) const INLINE_BYTES_MAX: u64 = 16 << 10;
/// Anything this slow disturbs nobody.
const SLIGHT_BYTES_PER_SECOND: f64 = 1e6;

/// What has been sent to the store, for another thread to read.
#[derive(Debug, Default)]
pub struct Uploaded {
    /// Parts, and what they had to wait for.
    pub awaited_bytes: AtomicU64,
    /// What [materializers](Materializer) have sent.
    pub background_bytes: AtomicU64,
    /// How many parts were chains.
    pub chained_parts: AtomicU64,
}

/// A part whose files are all in the store.
#[derive(Debug)]
pub struct ReadyPart {
    path: ObjectPath,
    sealed: Bytes,
}

impl Checkpoints {
    /// Has uploads wait for their turns there. Every task uploads at the same moment, once in `interval`, and all at once
    /// they would take the disks and the network from the records.
    pub fn with_slack(self, slack: Slack, interval: Duration) -> Checkpoints {
        Checkpoints { slack, slight_bytes: (SLIGHT_BYTES_PER_SECOND * interval.as_secs_f64()) as u64, ..self }
    }

    /// Counts what it sends there.
    pub fn with_counts(self, uploaded: Arc<Uploaded>) -> Checkpoints {
        Checkpoints { uploaded, ..self }
    }

    /// Stores what is needed to make `snapshot` and `meta` the task's part of checkpoint `tick`. Files that the store
    /// already has are not sent again, so it is safe and cheap to repeat after a failure.
    ///
    /// `base` must be the last checkpoint that ever completes before `tick`, or [`Tick::ZERO`] if none does. If the part is
    /// a chain, the primary's `materializer` has the rest to send, so have it follow the snapshot afterwards.
    pub async fn upload_files(
        &self,
        task: TaskId,
        tick: Tick,
        base: Tick,
        snapshot: &Snapshot,
        meta: Bytes,
        materializer: &Materializer,
    ) -> Result<ReadyPart> {
        let (has_caught_up, scrub) = (materializer.has_caught_up(), materializer.scrub());
        let is_large = |file: &SnapshotFile| file.listed.size_bytes > INLINE_BYTES_MAX;
        let changed = snapshot.keys_since(base);
        let former = changed.as_ref().map_or(task, |(keys, _)| keys.task);
        let base = self.read_base(former, base, snapshot.files().iter().any(is_large)).await?;
        let store = self.patiently();
        store.scrub_snapshot(scrub, snapshot, &base).await?;
        let choose = |file: &SnapshotFile| is_large(file).then(|| self.choose_object(&file.copies, &base, task, tick));
        let objects: Vec<_> = snapshot.files().iter().map(choose).collect();
        let unsent = snapshot.files().iter().filter(|file| file.copies.owed().is_some());
        let unsent_bytes = unsent.map(|file| file.listed.size_bytes).sum();
        let changed_bytes = changed.as_ref().map(|(keys, _)| keys.row_bytes());
        tracing::debug!(unsent_bytes, ?changed_bytes, has_caught_up, "task {task} uploads checkpoint {tick}");

        let (files, reserved) = if unsent_bytes > self.slight_bytes
            && let Some((chained, (keys, pool))) = base.part.as_ref().zip(changed)
            && chain::is_worthwhile(keys.row_bytes(), unsent_bytes, has_caught_up)
            && let Some(link) = chain::next_link(chained, snapshot, keys.row_bytes())
            && store.is_sound(scrub, chained, &base).await?
        {
            let deltas = store.upload_deltas((task, tick), link, snapshot, pool, keys).await?;
            self.uploaded.chained_parts.fetch_add(1, Relaxed);
            (chained.files.iter().cloned().chain(deltas).collect(), objects.into_iter().flatten().collect())
        } else {
            let (slack, chore) = (&self.slack, Chore::Checkpoint);
            let lane = Lane { slack, chore, turns: &self.uploads, sent_bytes: &self.uploaded.awaited_bytes };
            let files = snapshot.files().iter().zip(objects);
            let uploads: Vec<_> =
                files.map(|(file, object)| store.upload_file(snapshot, file, object, lane, scrub)).collect();
            (stream::iter(uploads).buffer_unordered(TRANSFERS_MAX).try_collect().await?, Vec::new())
        };
        let part = Part { task, tick, meta, files, reserved };
        scrub.forget_all_but(part.objects().chain(&base.objects).map(String::as_str).collect());
        Ok(ReadyPart { path: self.part_path(task, tick), sealed: seal(&part).into() })
    }

    /// Stores the part itself, durably. After a failure, repeat only this: a write that seemed to fail may yet land,
    /// and must not then put another list of objects under a pruning's feet.
    pub async fn upload_part(&self, part: &ReadyPart) -> Result<()> {
        self.store.put(&part.path, part.sealed.clone().into()).await.map_err(unavailable)?;
        self.uploaded.awaited_bytes.fetch_add(part.sealed.len() as u64, Relaxed);
        Ok(())
    }

    /// [`upload_files`](Checkpoints::upload_files) and [`upload_part`](Checkpoints::upload_part), for a new primary
    /// that does not try again.
    pub async fn upload(&self, task: TaskId, tick: Tick, base: Tick, snapshot: &Snapshot, meta: Bytes) -> Result<()> {
        self.upload_part(&self.upload_files(task, tick, base, snapshot, meta, &Materializer::default()).await?).await
    }

    async fn upload_file(
        &self,
        snapshot: &Snapshot,
        file: &SnapshotFile,
        object: Option<String>,
        lane: Lane<'_>,
        scrub: &Scrub,
    ) -> Result<(Listed, Contents)> {
        let contents = match object {
            Some(name) => {
                self.send(snapshot, file, &self.file_path(&name), lane, scrub).await.map(|()| Contents::Object(name))
            }
            None => {
                let (listed, path) = (file.listed.clone(), snapshot.path_of(file));
                blocking(move || listed.read(&path).map(|bytes| Contents::Inline(bytes.into()))).await
            }
        };
        Ok((file.listed.clone(), contents?))
    }
}
