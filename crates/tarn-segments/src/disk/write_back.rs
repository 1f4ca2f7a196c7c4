//! Moving files from the page cache to the disk a piece at a time, before they are synced.
//!
//! A sync hands the disk all of a file's dirty pages at once, and at a checkpoint every replica syncs all that it has written
//! since the last. Whoever else needs that disk, such as a broker or the log of `tarn run`, would queue behind gigabytes. See
//! `journal/sharing-a-disk.md`.

use parking_lot::MutexGuard;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use tarn_threads::Mutex;

/// A disk of 150 MB a second writes this in 7 ms, and a fast one spends little of its time between two.
const PIECE_BYTES: u64 = 1 << 20;
/// So little is left to the sync, which spares small files a turn.
const REMAINDER_BYTES_MAX: u64 = 128 << 10;

/// The way to one disk. It takes one piece at a time, however many threads use it.
#[derive(Default)]
pub struct WriteBack(Mutex<()>);

impl WriteBack {
    /// One that is idle.
    pub const fn new() -> WriteBack {
        WriteBack(Mutex::new(()))
    }

    /// Writes the dirty pages in a range of a file. It makes nothing durable. Blocks.
    ///
    /// The kernel reports a failed write only once, so an error here must count as a failure of the sync.
    pub fn write(&self, file: &File, range: Range<u64>) -> io::Result<()> {
        for start in (range.start..range.end.saturating_sub(REMAINDER_BYTES_MAX)).step_by(PIECE_BYTES as usize) {
            let turn = self.0.lock();
            match write_piece(file, start) {
                Err(error) if matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EPERM | libc::EINVAL)) => break,
                outcome => outcome?,
            }
            // A small task's checkpoint must not wait for the whole of a large one's.
            MutexGuard::unlock_fair(turn);
        }
        Ok(())
    }
}

#[allow(unsafe_code)]
fn write_piece(file: &File, start: u64) -> io::Result<()> {
    let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: The call takes no pointer, and the descriptor is open.
    let outcome = unsafe { libc::sync_file_range(file.as_raw_fd(), start as i64, PIECE_BYTES as i64, flags) };
    if outcome == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}
