//! Sharing one disk between the rows that steps need now and the files that can wait.
//!
//! A checkpoint or a copy moves gigabytes. Left to the kernel, it reads megabytes ahead and leaves as many dirty, and
//! rows queue behind all that. So such *bulk* work moves one small piece at a time, and stands back while rows queue.

use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

/// A disk moves this much in about the time that it takes to find a row.
pub(crate) const PIECE_BYTES: usize = 256 << 10;
/// Pages that wait to be written cannot be reclaimed, so a worker that is short of memory would stall on them.
const UNSYNCED_BYTES_MAX: usize = 4 << 20;
/// With this many rows yet to be read, the disk is what steps are waiting for.
const QUEUED_ROWS_MIN: usize = 64;
/// However long rows queue, a worker's bulk work still gets this much, or it would never be protected again.
const BULK_BYTES_PER_SECOND_MIN: f64 = 40e6;
const GLANCE: Duration = Duration::from_millis(1);

/// What a worker's states know of their disk.
#[derive(Debug, Default)]
pub(crate) struct Disk {
    queued_rows: AtomicUsize,
    /// Held by the bulk work that is standing back, so that the least rate is for all of it together.
    standing_back: Mutex<()>,
}

impl Disk {
    /// Each of these rows must end in [`note_read`](Disk::note_read).
    pub fn note_queued(&self, rows: usize) {
        self.queued_rows.fetch_add(rows, Relaxed);
    }

    pub fn note_read(&self, rows: usize) {
        self.queued_rows.fetch_sub(rows, Relaxed);
    }

    /// Bulk work calls this for whatever it moves. It waits for as long as rows queue, within limits.
    pub fn give_way(&self, moved_bytes: usize) {
        let are_rows_queued = || self.queued_rows.load(Relaxed) >= QUEUED_ROWS_MIN;
        if are_rows_queued() {
            let _turn = self.standing_back.lock();
            let deadline = Instant::now() + Duration::from_secs_f64(moved_bytes as f64 / BULK_BYTES_PER_SECOND_MIN);
            while are_rows_queued() && Instant::now() < deadline {
                thread::sleep(GLANCE);
            }
        }
    }

    /// Opens a file for bulk work to read.
    pub fn open(&self, path: &Path) -> io::Result<BulkReader<'_>> {
        let file = File::open(path)?;
        // This turns off the kernel's reading ahead. If it is refused, the file is only read less gently.
        let _ = fadvise(&file, 0, None, Advice::Random);
        Ok(BulkReader { disk: self, file })
    }
}

pub(crate) struct BulkReader<'a> {
    disk: &'a Disk,
    pub file: File,
}

impl Read for BulkReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let piece_bytes = buffer.len().min(PIECE_BYTES);
        self.file.read(&mut buffer[..piece_bytes]).inspect(|count| self.disk.give_way(*count))
    }
}

/// A new file that never has much waiting in the page cache.
pub(crate) struct BulkWriter {
    pub file: File,
    unsynced_bytes: usize,
}

impl BulkWriter {
    pub fn create(path: &Path) -> io::Result<BulkWriter> {
        Ok(BulkWriter { file: File::create(path)?, unsynced_bytes: 0 })
    }
}

impl Write for BulkWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsynced_bytes >= UNSYNCED_BYTES_MAX {
            self.flush()?;
        }
        self.file.write(bytes).inspect(|count| self.unsynced_bytes += count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.unsynced_bytes = 0;
        self.file.sync_data()
    }
}
