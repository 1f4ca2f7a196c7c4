//! Folders that last as long as their owner.

use crate::error::{At, Result};
use std::path::{Path, PathBuf};
use std::{fs, io, thread};

/// Removes a folder when it is dropped, without making the dropping thread wait for the disk.
#[derive(Debug)]
pub(crate) struct Folder {
    path: PathBuf,
}

impl Folder {
    /// Takes charge of `path`, which need not exist yet.
    pub fn own(path: PathBuf) -> Folder {
        Folder { path }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        // Moving it aside first frees the name at once, so a successor's files are never removed by mistake.
        let doomed = sibling(&self.path, "removed");
        if fs::rename(&self.path, &doomed).is_ok() {
            let remover = thread::Builder::new().name("state-remove".to_owned());
            if let Err(error) = tarn_threads::at_ordinary_priority(|| remover.spawn(move || fs::remove_dir_all(doomed)))
            {
                tracing::warn!(%error, folder = %self.path.display(), "could not remove a folder");
            }
        }
    }
}

/// A fresh name beside `path`, and so on the same file system.
pub(crate) fn sibling(path: &Path, purpose: &str) -> PathBuf {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    path.with_file_name(format!("{name}.{purpose}-{:016x}", random_word()))
}

/// Makes `path` an empty folder, whatever an earlier attempt left in it.
pub(crate) fn create_empty(path: &Path) -> Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error).at(path),
        _ => fs::create_dir_all(path).at(path),
    }
}

/// A word that no other call, in any process, is likely to give.
pub(crate) fn random_word() -> u64 {
    use std::hash::{BuildHasher, RandomState};
    RandomState::new().hash_one(0u8)
}
