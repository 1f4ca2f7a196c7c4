//! The folders of workers that the launcher no longer runs. They spare a download if those return, until an erasure.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use tarn_runtime::WORKER_LOCK_FILE;

/// Removes from `dir` the folder of each worker that has a higher number than `wanted`, and has ended. Blocks.
pub fn remove_retired(dir: &Path, wanted: u32) -> io::Result<()> {
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        let number = entry.file_name().to_str().and_then(|name| name.strip_prefix("worker-")?.parse::<u32>().ok());
        // None is wanted while the launcher ends one version's processes, and the next will need their folders.
        if number.is_some_and(|number| (1..number).contains(&wanted))
            && let Ok(lock) = File::open(entry.path().join(WORKER_LOCK_FILE))
            && lock.try_lock().is_ok()
        {
            fs::remove_dir_all(entry.path())?;
        }
    }
    Ok(())
}
