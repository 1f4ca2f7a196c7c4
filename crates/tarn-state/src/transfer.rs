//! The progress of a download or a copy.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// How far a state has come on its way here, for another thread to read.
#[derive(Debug, Default)]
pub struct Transfer {
    /// What has arrived.
    pub done_bytes: AtomicU64,
    /// What has come from the object store, over all attempts.
    pub downloaded_bytes: AtomicU64,
    /// Its size, or 0 until that is known.
    pub total_bytes: AtomicU64,
}

impl Transfer {
    /// Starts counting from nothing.
    pub(crate) fn begin(&self, total_bytes: u64) {
        self.done_bytes.store(0, Relaxed);
        self.total_bytes.store(total_bytes, Relaxed);
    }

    /// Counts more that has arrived.
    pub(crate) fn advance(&self, bytes: usize) {
        self.done_bytes.fetch_add(bytes as u64, Relaxed);
    }
}
