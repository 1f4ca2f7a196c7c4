//! Writing a task's part, and the files that the store lacks.

use super::layout::{Contents, LIST_FILE, Listed, Part};
use super::{Checkpoints, Scrub, TRANSFERS_MAX, blocking, unavailable};
use crate::error::{Error, Result};
use crate::sealed::seal;
use crate::transfer::FileReader;
use crate::{Pool, Segment, Snapshot};
use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::path::Path as ObjectPath;
use object_store::{ObjectStoreExt, PutMode};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tarn_protocol::{TaskId, Tick};

/// Files up to this size go in the part itself, so that a small task's checkpoint is one request.
const INLINE_BYTES_MAX: u64 = 16 << 10;

/// A part whose files are all in the store.
#[derive(Debug)]
pub struct ReadyPart {
    path: ObjectPath,
    sealed: Bytes,
}

impl Checkpoints {
    /// Has uploads wait for their turn. Every task uploads at the same moment, and all at once they would take the disks
    /// and the network from the records.
    pub fn with_pool(self, pool: &Pool) -> Checkpoints {
        Checkpoints { slack: pool.slack().clone(), pool: Some(pool.clone()), ..self }
    }

    /// Adds the bytes that it sends to this count.
    pub fn with_count(self, uploaded_bytes: Arc<AtomicU64>) -> Checkpoints {
        Checkpoints { uploaded_bytes, ..self }
    }

    /// Stores what is needed to make `snapshot` and `meta` the task's part of checkpoint `tick`. Files that the store
    /// already has are not sent again, whoever sent them, so it is safe and cheap to repeat after a failure.
    ///
    /// It fails with [`Error::Unsound`] unless the snapshot is proved to open, with each patch fitting its row.
    ///
    /// `base` must be the last checkpoint that ever completes before `tick`, or [`Tick::ZERO`] if none does.
    pub async fn upload_files(
        &self,
        task: TaskId,
        tick: Tick,
        base: Tick,
        snapshot: &Snapshot,
        meta: Bytes,
        scrub: &Scrub,
    ) -> Result<ReadyPart> {
        let (small, large): (Vec<_>, Vec<_>) =
            snapshot.view().segments().into_iter().partition(|file| file.info().size_bytes <= INLINE_BYTES_MAX);
        let names = Vec::from_iter(large.iter().map(|file| file.info().name));
        let new_objects = self.names_for(&large, task, tick);
        let base = self.read_base(task, base, &names, &new_objects).await?;
        let list = self.prove(snapshot, &base, scrub).await?;
        let with_object = |(file, new): (&Arc<Segment>, _)| {
            (Listed::of(file), base.object_of(file.info().name).cloned().unwrap_or(new))
        };
        let (objects, store) = (Vec::from_iter(large.iter().zip(new_objects).map(with_object)), self.patiently());

        let sound = store.sound_objects(scrub, &objects, &base).await?;
        let lacking = large.into_iter().zip(&objects).filter(|(_, (_, object))| !sound.contains(object.as_str()));
        let uploads = Vec::from_iter(lacking.map(|(file, (listed, object))| {
            let store = store.holder_of(object);
            async move {
                // It could only be read from the very object that is to be replaced, or from one that may be pruned meanwhile.
                if !file.is_here() {
                    return Err(Error::Unavailable(format!(
                        "it lacks file {}, which has yet to come here",
                        listed.name
                    )));
                }
                store.send(file, object, scrub).await?;
                store.check_written(scrub, object, listed).await
            }
        }));
        stream::iter(uploads).buffer_unordered(TRANSFERS_MAX).try_collect::<()>().await?;

        let mut files: Vec<_> = blocking(move || small.into_iter().map(inline).collect()).await?;
        files.push((Listed::of_bytes(LIST_FILE, &list), Contents::Inline(list)));
        files.extend(objects.into_iter().map(|(listed, object)| (listed, Contents::Object(object))));
        let mut part = Part { task, tick, meta, files, reserved: Vec::new() };
        self.set_meta_apart(&mut part).await?;
        if let Some((listed, object)) = part.stored_meta() {
            store.check_written(scrub, object, listed).await?;
        }
        Ok(ReadyPart { path: self.part_path(task, tick), sealed: seal(&part).into() })
    }

    /// Stores the part itself, durably. After a failure, repeat only this: a write that seemed to fail may yet land,
    /// and must not then put another list of objects under a pruning's feet.
    pub async fn upload_part(&self, part: &ReadyPart) -> Result<()> {
        self.store.put(&part.path, part.sealed.clone().into()).await.map_err(unavailable)?;
        self.uploaded_bytes.fetch_add(part.sealed.len() as u64, Relaxed);
        Ok(())
    }

    /// As [`upload_part`](Checkpoints::upload_part), but it replaces nothing. False if the store has another such part.
    pub async fn create_part(&self, part: &ReadyPart) -> Result<bool> {
        match self.store.put_opts(&part.path, part.sealed.clone().into(), PutMode::Create.into()).await {
            Err(object_store::Error::AlreadyExists { .. }) => {
                let stored = self.store.get(&part.path).and_then(|object| object.bytes()).await;
                Ok(stored.map_err(unavailable)? == part.sealed)
            }
            outcome => outcome.map(|_| true).map_err(unavailable),
        }
    }

    /// Removes a part of a checkpoint that no record names, if it is there.
    pub async fn remove_part(&self, task: TaskId, tick: Tick) -> Result<()> {
        self.delete(vec![self.part_path(task, tick)]).await
    }

    /// [`upload_files`](Checkpoints::upload_files) and [`upload_part`](Checkpoints::upload_part), for a new primary
    /// that does not try again.
    pub async fn upload(&self, task: TaskId, tick: Tick, base: Tick, snapshot: &Snapshot, meta: Bytes) -> Result<()> {
        self.upload_part(&self.upload_files(task, tick, base, snapshot, meta, &Scrub::default()).await?).await
    }
}

fn inline(file: Arc<Segment>) -> Result<(Listed, Contents)> {
    Ok((Listed::of(&file), Contents::Inline(FileReader::new(file).read(INLINE_BYTES_MAX)?)))
}
