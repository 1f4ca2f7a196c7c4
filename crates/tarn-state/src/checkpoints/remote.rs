//! Reading from the object store the files that a replica has started without.

use super::StoredPart;
use crate::{FileInfo, Remote, Segment};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use std::ops::Range;
use std::sync::{Arc, Weak};
use tarn_segments::{Error, Result};
use tokio::runtime::Handle;

/// A store takes tens of milliseconds over a read, so a replay needs many at once.
const READS_MAX: usize = 64;

/// Serves a [`Folder`](crate::Folder)'s missing files out of checkpoints.
pub struct StoredFiles {
    parts: Mutex<Vec<Weak<StoredPart>>>,
    runtime: Handle,
}

impl StoredFiles {
    /// Its requests are made on `runtime`.
    pub fn new(runtime: Handle) -> StoredFiles {
        StoredFiles { parts: Mutex::default(), runtime }
    }

    /// Serves the files of `part` until that is dropped, which whoever fetches them does once they are all here.
    pub fn add(&self, part: &Arc<StoredPart>) {
        self.parts.lock().push(Arc::downgrade(part));
    }

    /// Whether it serves any file.
    pub fn are_in_use(&self) -> bool {
        !self.parts().is_empty()
    }

    /// Whether it serves this one.
    pub fn has(&self, file: &Segment) -> bool {
        self.parts().iter().any(|part| part.stores(file))
    }

    fn parts(&self) -> Vec<Arc<StoredPart>> {
        let mut parts = self.parts.lock();
        parts.retain(|part| part.strong_count() > 0);
        parts.iter().filter_map(Weak::upgrade).collect()
    }
}

impl Remote for StoredFiles {
    fn read(&self, ranges: &[(&FileInfo, Range<u64>)]) -> Result<Vec<Bytes>> {
        let parts = self.parts();
        let start = |(FileInfo { name, .. }, range): &(&FileInfo, Range<u64>)| {
            let read = parts.iter().rev().find_map(|part| part.read(*name, range.clone()));
            read.ok_or_else(|| Error::Unavailable(format!("file {name} is neither here nor on its way")))
        };
        let reads = stream::iter(ranges.iter().map(start).collect::<Result<Vec<_>>>()?);
        let reading = self.runtime.spawn(reads.buffered(READS_MAX).try_collect());
        // The caller may be inside a task of Tokio's, which cannot yield to renew its budget.
        match futures::executor::block_on(tokio::task::unconstrained(reading)) {
            Ok(answers) => answers.map_err(|error| Error::Unavailable(error.to_string())),
            Err(stopped) => Err(Error::Unavailable(stopped.to_string())),
        }
    }
}
