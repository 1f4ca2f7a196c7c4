//! A snapshot that stays on the worker's disk, as Flink's local recovery has it.
//!
//! It is only a list, which keeps its files from being removed. So it takes room only for those that its state has let go.

use super::Snapshot;
use crate::error::{At, Error, Result};
use crate::folder::random_word;
use crate::sealed::{seal, unseal};
use crate::{Folder, List};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use tarn_protocol::{TaskId, Tick};

/// One task's state as of one cut.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SnapshotId {
    /// Tells apart jobs that had the same name.
    pub instance: u64,
    /// The cut.
    pub tick: Tick,
    /// The task.
    pub task: TaskId,
}

#[derive(Default, Serialize, Deserialize)]
struct Manifest {
    id: SnapshotId,
    is_primarys: bool,
    list: List,
}

/// It outlives the process, unless it is [discarded](LocalCopy::discard). All its methods block.
///
/// Its list is used only if a primary names that very list, so one that is lost, torn or of another history costs only a fetch.
#[derive(Clone)]
pub struct LocalCopy {
    /// Whose state it is, and as of when.
    pub id: SnapshotId,
    /// Whether a primary left it, and not a standby.
    pub is_primarys: bool,
    /// Its files, some of which may be missing.
    pub snapshot: Snapshot,
    path: PathBuf,
}

impl LocalCopy {
    /// Writes the snapshot's list to a new file in `dir`.
    pub fn write(dir: &Path, id: SnapshotId, is_primarys: bool, snapshot: Snapshot) -> Result<LocalCopy> {
        let path = dir.join(format!("task-{}-at-{}-{:016x}", id.task, id.tick, random_word()));
        let manifest = seal(&Manifest { id, is_primarys, list: snapshot.list() });
        fs::create_dir_all(dir).and_then(|()| fs::write(&path, manifest)).at(&path)?;
        Ok(LocalCopy { id, is_primarys, snapshot, path })
    }

    /// The one that an earlier process left at `path`, with those of its files that are in `folder`.
    pub fn find(path: PathBuf, folder: &Folder) -> Result<LocalCopy> {
        let manifest = unseal(&fs::read(&path).at(&path)?).map_err(|fault| Error::disk(&path, format!("it {fault}")));
        let Manifest { id, is_primarys, list } = manifest?;
        Ok(LocalCopy { id, is_primarys, snapshot: Snapshot::open(folder, &list)?, path })
    }

    /// Makes it outlast a loss of power too, with the files that it has now.
    pub fn sync(&self) -> Result<()> {
        self.snapshot.view().segments().iter().try_for_each(|file| file.sync())?;
        for path in self.path.ancestors().take(2).chain([self.snapshot.folder().path()]) {
            // It may have been discarded meanwhile, and an empty state has no folder.
            File::open(path).map_or(Ok(()), |file| file.sync_all()).at(path)?;
        }
        Ok(())
    }

    /// No later process will find it.
    pub fn discard(self) {
        let _ = fs::remove_file(self.path);
    }
}

#[cfg(test)]
mod fuzz {
    use super::*;

    #[test]
    fn manifests() {
        let fuzz = tarn_fuzz::Fuzz::new("lists of local copies").value(&Manifest::default());
        fuzz.run(|input| unseal::<Manifest>(&crate::sealed::forge(input)).is_ok_and(|it| it.list.check().is_ok()));
    }
}
