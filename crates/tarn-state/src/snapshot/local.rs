//! A snapshot that stays on the worker's disk, as Flink's local recovery has it.
//!
//! It is a folder of hard links, so it takes room only for the files that its state has since let go. Its manifest is
//! written last, once all else is synced. So a folder that has one is whole, even after a loss of power.

use super::listing::{self, Listing};
use super::{Snapshot, delta};
use crate::error::{At, Error, Result};
use crate::folder::{self, Folder};
use crate::sealed::{seal, unseal};
use crate::store::{self, is_dump, is_table};
use crate::{Pool, State};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use tarn_protocol::{CoordinatorId, TaskId, Tick};

const MANIFEST_FILE: &str = "checkpoint.manifest";
/// The same list of files, as of a later time at which more of them had objects in the store.
const OBJECTS_FILE: &str = "checkpoint.objects";

/// One task's state as of one checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CheckpointId {
    /// Tells apart jobs that had the same name.
    pub instance: u64,
    /// The checkpoint's cut.
    pub tick: Tick,
    /// The task.
    pub task: TaskId,
    /// The coordinator that issued that tick. Two histories that go on from one backup use the same ticks.
    pub leader: CoordinatorId,
}

#[derive(Debug, Serialize, Deserialize)]
struct Manifest {
    id: CheckpointId,
    is_primarys: bool,
    files: Listing,
}

/// A task's state as of a checkpoint, on the local disk. It outlives the process, unless it is
/// [discarded](LocalCheckpoint::discard). All its methods that touch files block.
#[derive(Debug)]
pub struct LocalCheckpoint {
    path: PathBuf,
    manifest: Manifest,
    discarded: OnceLock<Folder>,
}

impl LocalCheckpoint {
    /// Keeps `snapshot`, durably, in a new folder inside `parent`.
    pub fn of_snapshot(parent: &Path, id: CheckpointId, is_primarys: bool, snapshot: &Snapshot) -> Result<Self> {
        let path = fresh_path(parent, id);
        fs::create_dir_all(&path).at(&path)?;
        for file in snapshot.files() {
            fs::hard_link(snapshot.path_of(file), path.join(&file.listed.name)).at(&snapshot.path_of(file))?;
        }
        LocalCheckpoint::finish(path, Manifest { id, is_primarys, files: snapshot.listing() })
    }

    /// Notes where its `snapshot` has been uploaded to, so that a state that is opened from it need not send those files
    /// again. That is all that would be lost, so this neither syncs nor fails.
    pub fn note_objects(&self, snapshot: &Snapshot) {
        let _ = fs::write(self.path.join(OBJECTS_FILE), seal(&snapshot.listing()));
    }

    fn noted_objects(&self) -> Option<Listing> {
        let noted: Listing = unseal(&fs::read(self.path.join(OBJECTS_FILE)).ok()?).ok()?;
        let is_of_this =
            noted.iter().map(|(listed, _)| listed).eq(self.manifest.files.iter().map(|(listed, _)| listed));
        is_of_this.then_some(noted)
    }

    /// The same for what was [downloaded](crate::Checkpoints::download) into `dir`, which is moved.
    pub fn of_download(parent: &Path, id: CheckpointId, dir: &Path) -> Result<Self> {
        let (path, files) = (fresh_path(parent, id), listing::take(dir)?);
        fs::create_dir_all(parent).and_then(|()| fs::rename(dir, &path)).at(&path)?;
        LocalCheckpoint::finish(path, Manifest { id, is_primarys: true, files })
    }

    fn finish(path: PathBuf, manifest: Manifest) -> Result<Self> {
        let sync = |path: &Path| File::open(path).and_then(|file| file.sync_all()).at(path);
        // Whoever writes a table syncs it.
        let mut unsynced = manifest.files.iter().map(|(listed, _)| &listed.name).filter(|name| !is_table(name));
        unsynced.try_for_each(|name| sync(&path.join(name)))?;
        let write = |mut file: File| file.write_all(&seal(&manifest)).and_then(|()| file.sync_all());
        File::create(path.join(MANIFEST_FILE)).and_then(write).at(&path)?;
        path.ancestors().take(2).try_for_each(sync)?;
        Ok(LocalCheckpoint { path, manifest, discarded: OnceLock::new() })
    }

    /// The one that an earlier process left in the folder `path`. Only its manifest is checked.
    pub fn find(path: PathBuf) -> Result<LocalCheckpoint> {
        let bytes = fs::read(path.join(MANIFEST_FILE)).at(&path)?;
        let manifest: Manifest = unseal(&bytes).map_err(|fault| Error::disk(&path, format!("its manifest {fault}")))?;
        match manifest.files.iter().all(|(listed, _)| listed.has_plain_name()) {
            true => Ok(LocalCheckpoint { path, manifest, discarded: OnceLock::new() }),
            false => Err(Error::corrupt(&path)),
        }
    }

    /// Whose state it is, and as of when.
    pub fn id(&self) -> CheckpointId {
        self.manifest.id
    }

    /// Whether a primary left it, and not a standby.
    pub fn is_primarys(&self) -> bool {
        self.manifest.is_primarys
    }

    /// Reads every byte, giving way to the rows that steps wait for.
    pub fn check(&self, pool: &Pool) -> Result<()> {
        let mut files = self.manifest.files.iter().map(|(listed, _)| listed);
        files.try_for_each(|listed| listed.forward(pool.disk(), &self.path.join(&listed.name), |_| Ok(())))
    }

    /// Reads every row of its tables. That finds a block which was already bad when its file's checksum was taken.
    pub fn check_rows(&self, pool: &Pool) -> Result<()> {
        let has_tables = self.manifest.files.iter().any(|(listed, _)| is_table(&listed.name));
        if has_tables { store::check_rows(pool, &self.path) } else { Ok(()) }
    }

    /// A new state with these rows, as [`State::open`] would make of `dir`. This one stays as it is.
    ///
    /// Every file is checked but RocksDB's tables, of which only the lengths are, so a spilled state opens in a moment
    /// whatever its size. RocksDB checks each block as it reads it, so damage there is an error later, and never a wrong row.
    pub fn open(&self, pool: &Pool, dir: PathBuf) -> Result<State> {
        folder::create_empty(&dir)?;
        let _unless_taken = Folder::own(dir.clone());
        for name in self.manifest.files.iter().map(|(listed, _)| &listed.name) {
            let (from, to) = (self.path.join(name), dir.join(name));
            // RocksDB may write to its other files.
            let is_immutable = is_table(name) || is_dump(name) || delta::link_of(name).is_some();
            if is_immutable { fs::hard_link(&from, to) } else { fs::copy(&from, to).map(drop) }.at(&from)?;
        }
        listing::write(&dir, self.noted_objects().as_ref().unwrap_or(&self.manifest.files))?;
        let mut state = State::open_cold(pool, dir)?;
        state.begin_at(self.id().task, self.id().tick);
        Ok(state)
    }

    /// No later process will find it. Its files go when it is dropped.
    pub fn discard(&self) {
        let _ = fs::remove_file(self.path.join(MANIFEST_FILE));
        self.discarded.get_or_init(|| Folder::own(self.path.clone()));
    }
}

fn fresh_path(parent: &Path, id: CheckpointId) -> PathBuf {
    folder::sibling(&parent.join(format!("task-{}", id.task)), &format!("at-{}-{}", id.tick.epoch, id.tick.span))
}

#[cfg(test)]
tarn_fuzz::golden!(Stored, golden_local_copy: Manifest, Listing);
