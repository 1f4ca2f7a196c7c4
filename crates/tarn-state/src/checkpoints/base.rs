//! The objects that a new part may use again.

use super::Checkpoints;
use super::inventory::Listing;
use super::layout::{file_of, folder_of, parse_name, task_folder};
use crate::error::{Error, Result};
use futures::future::try_join_all;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::SystemTime;
use tarn_protocol::{TaskId, Tick};
use tarn_segments::Name;

/// The last checkpoint that completed before the one that is being uploaded.
#[derive(Default)]
pub(super) struct Base {
    /// For each file, an object that no pruning can remove: one that the base names, or else one that is newer.
    objects: HashMap<Name, String>,
    /// All the files that it names.
    pub files: HashSet<Name>,
    /// When the task's part of it was written, by the store's clock.
    pub written_at: Option<SystemTime>,
    /// What the store has now, in the folders of those objects.
    pub listing: Listing,
}

impl Base {
    pub fn object_of(&self, file: Name) -> Option<&String> {
        self.objects.get(&file)
    }
}

impl Checkpoints {
    /// After a reshaping, a task may have the files of any part that its worker has read.
    pub(super) fn note_read(&self, task: TaskId, tick: Tick) {
        let mut read = self.parts_read.lock();
        read.retain(|(earlier, _)| *earlier >= tick);
        read.insert((tick, task));
    }

    /// Finds what the store has of these `files` of a task. It takes a few requests, however many files there are. An earlier try
    /// may have sent some as these `new_objects`.
    pub(super) async fn read_base(
        &self,
        task: TaskId,
        tick: Tick,
        files: &[Name],
        new_objects: &[String],
    ) -> Result<Base> {
        let (mut base, own_folder) = (Base::default(), task_folder(task));
        if files.is_empty() {
            return Ok(base);
        }
        let read = self.all_stores.iter().chain([self]).flat_map(|store| store.parts_read.lock().clone());
        let others = BTreeSet::from_iter(read.filter(|it| it.0 == tick && it.1 != task).map(|it| it.1));
        for owner in [task].into_iter().chain(others).filter(|_| tick != Tick::ZERO) {
            let (part, written_at) = match self.holder_of(&task_folder(owner)).read_dated_part(owner, tick).await {
                // The new checkpoint then does without it, and so ends the damage.
                Err(Error::Checkpoint { .. }) => continue,
                outcome => outcome?,
            };
            base.objects.extend(part.objects().filter_map(|object| Some((file_of(object)?, object.clone()))));
            base.files.extend(part.files.iter().filter_map(|(listed, _)| listed.name.parse::<Name>().ok()));
            base.written_at = base.written_at.max(Some(written_at));
        }
        // With no base to read, this is the request that shows whether the store is away.
        let store = if tick == Tick::ZERO { self.clone() } else { self.patiently() };
        let folders = files.iter().filter_map(|file| folder_of(base.objects.get(file)?));
        let unsent =
            new_objects.iter().filter(|object| file_of(object).is_some_and(|it| !base.objects.contains_key(&it)));
        let folders = folders.chain(unsent.filter_map(|object| folder_of(object)));
        let folders = BTreeSet::from_iter(folders.chain([own_folder.as_str()]));
        let listings = try_join_all(folders.into_iter().map(|folder| store.list_folder(folder))).await?;
        base.listing = listings.into_iter().flatten().collect();
        // These were sent for a checkpoint that was given up, or by an earlier try.
        for object in base.listing.keys().filter(|object| parse_name(object).is_some_and(|(at, _)| at > tick)) {
            file_of(object).into_iter().for_each(|file| _ = base.objects.entry(file).or_insert_with(|| object.clone()));
        }
        Ok(base)
    }
}
