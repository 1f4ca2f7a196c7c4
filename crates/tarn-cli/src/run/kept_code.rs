//! A folder in which a Python job keeps its files as they were at its start. `python/tarn/_kept.py` fills and reads it.

use rustix::fs::{Mode, OFlags};
use std::ffi::OsString;
use std::fs::{self, DirBuilder, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use tokio::process::Command;

const PREFIX: &str = "kept-code-";

/// Dropping it removes the folder.
pub struct KeptCode {
    path: PathBuf,
    /// Others may be able to write in the job's folder, and so to put their own code at `path`. They cannot at this.
    opened_path: PathBuf,
    _opened: File,
}

impl KeptCode {
    /// Makes an empty one in the job's folder, if it can be kept from other users.
    pub fn create(dir: &Path) -> Option<KeptCode> {
        let path = dir.join(format!("{PREFIX}{:016x}", uuid::Uuid::new_v4().as_u64_pair().1));
        DirBuilder::new().mode(0o700).create(&path).ok()?;
        let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let opened = File::from(rustix::fs::open(&path, flags, Mode::empty()).ok()?);
        let opened_path = fs::canonicalize("/proc/self").ok()?.join(format!("fd/{}", opened.as_raw_fd()));
        let found = opened.metadata().ok()?;
        let is_private = found.uid() == rustix::process::geteuid().as_raw() && found.mode() & 0o022 == 0;
        Some(KeptCode { path, opened_path, _opened: opened }).filter(|_| is_private)
    }

    /// Removes those that a killed launcher has left.
    pub fn clear_all(dir: &Path) {
        let entries = fs::read_dir(dir).into_iter().flatten().flatten();
        for entry in entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(PREFIX)) {
            let _ = fs::remove_dir_all(entry.path());
        }
    }

    /// Asks the process to fill it. One that is not Python takes no notice.
    pub fn offer_to(&self, command: &mut Command) {
        command.env("TARN_KEEP_CODE_IN", &self.opened_path);
    }

    pub fn is_filled(&self) -> bool {
        self.opened_path.join("sitecustomize.py").exists()
    }

    /// Has the process run what is kept.
    pub fn impose_on(&self, command: &mut Command) {
        let mut folders = OsString::from(&self.opened_path);
        let own =
            command.as_std().get_envs().find(|(name, _)| *name == "PYTHONPATH").and_then(|(_, it)| it.map(Into::into));
        if let Some(others) = own.or_else(|| std::env::var_os("PYTHONPATH")).filter(|others| !others.is_empty()) {
            folders.extend([":".into(), others]);
        }
        command.env("PYTHONPATH", folders);
    }
}

impl Drop for KeptCode {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.path);
    }
}
