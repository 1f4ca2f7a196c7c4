//! Looking for the objects that a checkpoint names. A store may lose one, and a worker may have written to another store.
//!
//! Only names and lengths are compared. The bytes are checked by the primaries, which can send them again (`scrub.rs`).

use super::layout::{FILES, Listed, home_of};
use super::{Checkpoints, LOOKS_MAX, unavailable};
use crate::error::{Error, Result};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path as ObjectPath;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt};
use std::collections::HashMap;
use tarn_protocol::{TaskId, Tick};

/// Why one task cannot be downloaded from a checkpoint.
#[derive(Debug)]
pub struct Flaw {
    /// The task.
    pub task: TaskId,
    /// Whether it is the part itself or its meta that is missing or damaged, and not just a file that it names.
    pub is_in_part: bool,
    /// Names the object.
    pub error: Error,
}

/// A store lists this many objects in one answer.
const PAGE_OBJECTS: usize = 1000;

/// Objects by the names that parts have for them.
pub(super) type Listing = HashMap<String, ObjectMeta>;

/// The files of each of a job's stores, and the place of the store whose parts are being looked at.
#[derive(Clone, Copy)]
pub(super) struct Listings<'a> {
    pub all: &'a [Listing],
    pub own: usize,
}

impl Listings<'_> {
    fn get(&self, name: &str) -> Option<&ObjectMeta> {
        self.all.get(home_of(name, self.all.len()).unwrap_or(self.own))?.get(name)
    }
}

impl Checkpoints {
    /// At most `limit` of the objects under `prefix`, which are all of one `kind`.
    pub(super) async fn list(&self, kind: &str, prefix: ObjectPath, limit: usize) -> Result<Listing> {
        let root = format!("{}/{kind}/", self.root);
        let by_name =
            |meta: ObjectMeta| (meta.location.as_ref().strip_prefix(&root).unwrap_or_default().to_owned(), meta);
        self.store.list(Some(&prefix)).take(limit).map_ok(by_name).try_collect().await.map_err(unavailable)
    }

    pub(super) async fn list_folder(&self, folder: &str) -> Result<Listing> {
        let store = self.holder_of(folder);
        store.list(FILES, store.file_path(folder), usize::MAX).await
    }

    /// All the files. The pages of one listing come one after another, so a larger store is listed by folders, side by side.
    pub(super) async fn list_files(&self) -> Result<Listing> {
        let (files, store) = (self.root.clone().join(FILES), self.patiently());
        let mut listing = self.list(FILES, files.clone(), PAGE_OBJECTS).await?;
        if listing.len() == PAGE_OBJECTS {
            let top = store.store.list_with_delimiter(Some(&files)).await.map_err(unavailable)?;
            let folders = Vec::from_iter(top.common_prefixes.into_iter().map(|it| store.list(FILES, it, usize::MAX)));
            listing = stream::iter(folders).buffer_unordered(LOOKS_MAX).try_concat().await?;
            listing.extend(top.objects.into_iter().filter_map(|it| Some((it.location.filename()?.to_owned(), it))));
        }
        Ok(listing)
    }

    /// The first flaw in the part of each of these `tasks` that has one.
    pub(super) async fn flaws(&self, checkpoint: Tick, tasks: Vec<TaskId>, listing: Listings<'_>) -> Result<Vec<Flaw>> {
        let store = &self.patiently();
        let look = |task| async move {
            let (is_in_part, outcome) = match store.read_part(task, checkpoint).await {
                Ok(part) => match store.find_all(part.stored_meta(), listing).await {
                    Ok(()) => (false, store.find_all(part.stored_files().collect::<Vec<_>>(), listing).await),
                    Err(error) => (true, Err(error)),
                },
                Err(error) => (true, Err(error)),
            };
            match outcome {
                Err(error @ Error::Checkpoint { .. }) => Ok(Some(Flaw { task, is_in_part, error })),
                outcome => outcome.map(|()| None),
            }
        };
        let found: Vec<_> = stream::iter(tasks).map(look).buffered(LOOKS_MAX).try_collect().await?;
        Ok(found.into_iter().flatten().collect())
    }

    /// A listing may be out of date, so what it lacks is asked for by name.
    async fn find_all<'a>(
        &self,
        files: impl IntoIterator<Item = (&'a Listed, &'a String)>,
        listing: Listings<'_>,
    ) -> Result<()> {
        let objects = files.into_iter().map(|(listed, name)| (name, listed.size_bytes));
        let unlisted = objects.filter(|(name, size_bytes)| listing.get(name).is_none_or(|it| it.size != *size_bytes));
        let looks = Vec::from_iter(unlisted.map(|(name, size_bytes)| self.find_object(name, size_bytes)));
        stream::iter(looks).buffer_unordered(LOOKS_MAX).map_ok(drop).try_collect().await
    }

    /// As [`find`](Checkpoints::find), for an object that a part names, in whichever store that is.
    pub(super) async fn find_object(&self, name: &str, size_bytes: u64) -> Result<ObjectMeta> {
        let store = self.holder_of(name);
        store.find(&store.file_path(name), size_bytes).await
    }

    /// Fails unless `object` is there, with this length.
    pub(super) async fn find(&self, object: &ObjectPath, size_bytes: u64) -> Result<ObjectMeta> {
        match self.store.head(object).await.map_err(|error| self.unreadable(object, error))? {
            meta if meta.size == size_bytes => Ok(meta),
            meta => Err(self.damaged(object, format!("has {} bytes instead of {size_bytes}", meta.size))),
        }
    }
}
