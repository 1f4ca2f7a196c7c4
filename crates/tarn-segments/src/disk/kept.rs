//! Keeping files open for reads of rows, within a share of the process's descriptors. Any other use opens its file anew.

use super::LocalFile;
use rustix::process::{Resource, getrlimit};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};

static COUNT: AtomicU64 = AtomicU64::new(0);
/// A file has up to two descriptors, so this leaves three quarters of them for sockets and all else.
static COUNT_MAX: LazyLock<u64> = LazyLock::new(|| getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / 8);

/// Holds a file open.
pub(crate) struct Kept {
    _file: Arc<LocalFile>,
}

impl Kept {
    /// `None` if too many are kept already.
    pub fn new(file: &Arc<LocalFile>) -> Option<Kept> {
        let counted = COUNT.fetch_update(Relaxed, Relaxed, |count| (count < *COUNT_MAX).then_some(count + 1));
        counted.ok().map(|_| Kept { _file: file.clone() })
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        COUNT.fetch_sub(1, Relaxed);
    }
}
