//! A worker's folder. A restarted worker is a new worker (rule 11), so nothing that it finds there is believed
//! without its checksum.

use anyhow::{Context, Result, bail, ensure};
use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use tarn_runtime::disks::WORKER_LOCK_FILE;
use tarn_runtime::threads;

/// With less free than this, a worker would only take on roles in order to fail at them.
pub(crate) const FREE_BYTES_MIN: u64 = 8 << 20;
const RUN_PREFIX: &str = "run-";
/// Where stored format 20 and earlier kept their local copies.
const FORMER_COPIES: &str = "local-checkpoints";

/// Locks `dir`, and makes a folder in it for this process. Those of earlier ones go in the background, unless the disk
/// is full.
pub(crate) fn claim(dir: &Path) -> Result<(PathBuf, File)> {
    let context = || format!("cannot use the folder {}", dir.display());
    fs::create_dir_all(dir).with_context(context)?;
    let lock = File::create(dir.join(WORKER_LOCK_FILE)).with_context(context)?;
    match lock.try_lock() {
        Err(TryLockError::WouldBlock) => bail!("another worker is using {}; give each its own --dir", dir.display()),
        locked => locked.with_context(context)?,
    }
    let entries = fs::read_dir(dir).with_context(context)?.flatten();
    let is_old = |name: &str| name.starts_with(RUN_PREFIX) || name == FORMER_COPIES;
    let old: Vec<PathBuf> =
        entries.filter(|entry| is_old(&entry.file_name().to_string_lossy())).map(|e| e.path()).collect();
    let remove = |old: &[PathBuf]| old.iter().for_each(|old| drop(fs::remove_dir_all(old)));
    if free_bytes(dir).with_context(context)? < FREE_BYTES_MIN {
        remove(&old);
        remove(&[dir.join(crate::restore::local_copies::FOLDER)]);
        let free = free_bytes(dir).with_context(context)?;
        ensure!(free >= FREE_BYTES_MIN, "the disk of {} is full, with {free} bytes free; make room", dir.display());
    }
    let own = dir.join(format!("{RUN_PREFIX}{:016x}", rand::random::<u64>()));
    fs::create_dir(&own).with_context(context)?;
    threads::spawn("remove", move || remove(&old)).context("cannot start a thread")?;
    Ok((own, lock))
}

pub(crate) fn free_bytes(dir: &Path) -> Result<u64> {
    let disk = rustix::fs::statvfs(dir)?;
    Ok(disk.f_bavail * disk.f_frsize)
}
