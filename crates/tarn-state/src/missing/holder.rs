//! Other workers that have bytes of the files which this one lacks.
//!
//! Nothing that a holder says is used unchecked, since a block's checksum covers its file's name and its offset. So a holder
//! that is dead, slow or wrong costs only time.

use crate::Name;
use bytes::Bytes;
use futures::future::BoxFuture;
use std::ops::Range;
use std::sync::Arc;

/// One other worker.
pub trait Holder: Send + Sync {
    /// One answer for each range, in order. `None` means that it lacks that range, and an error that it has failed.
    ///
    /// A batch has at most 1,024 ranges and 1 MiB. The future must not block, and may be dropped at any moment. One that
    /// `may_linger` is far ahead of its step, and can wait a few milliseconds for others to go with it.
    fn read(
        &self,
        ranges: Vec<(Name, Range<u64>)>,
        may_linger: bool,
    ) -> BoxFuture<'static, Result<Vec<Option<Bytes>>, String>>;

    /// It has been silent for so long that the next source is asked. [`Holders::of`] should leave it out until it answers.
    fn is_late(&self);

    /// It has given bytes that do not match their checksum, or some of such bytes.
    fn is_wrong(&self, reason: &str);
}

/// Knows who has what.
pub trait Holders: Send + Sync {
    /// Those that are ready to serve this range, best first. A worker is always given as the same `Arc`, since reads are
    /// batched by that. It is asked for every read, and again while a read waits for the object store.
    fn of(&self, file: Name, range: &Range<u64>) -> Vec<Arc<dyn Holder>>;

    /// Whether any worker has anything to serve.
    fn are_any(&self) -> bool;
}
