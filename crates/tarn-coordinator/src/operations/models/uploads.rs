//! The files that are on their way to the leader. They come in parts, so that no request is large or long.

use super::super::admin::{Outcome, done};
use axum::http::StatusCode;
use bytes::Bytes;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tarn_plan::models::{Digest, FILE_BYTES_MAX};
use tarn_threads::Mutex;

/// A file that has had no part for so long is given up.
const KEPT: Duration = Duration::from_secs(60);
const FILES_MAX: usize = 4;

#[derive(Default)]
pub(crate) struct Uploads(Mutex<BTreeMap<Digest, (Instant, Vec<u8>)>>);

impl Uploads {
    /// A part may come again.
    pub fn add(&self, digest: Digest, offset: usize, part: &[u8]) -> Outcome {
        if offset.saturating_add(part.len()) as u64 > FILE_BYTES_MAX {
            return Err((
                StatusCode::PAYLOAD_TOO_LARGE,
                format!("a model may have {} MiB at most", FILE_BYTES_MAX >> 20),
            ));
        }
        let mut files = self.0.lock();
        if files.len() >= FILES_MAX && !files.contains_key(&digest) {
            return Err((StatusCode::TOO_MANY_REQUESTS, "too many files are being uploaded; try again shortly".into()));
        }
        let (added_at, file) = files.entry(digest).or_insert_with(|| (Instant::now(), Vec::new()));
        if offset > file.len() {
            return Err(missing());
        }
        file.resize(file.len().max(offset + part.len()), 0);
        file[offset..][..part.len()].copy_from_slice(part);
        *added_at = Instant::now();
        done(format!("it has {} bytes", file.len()))
    }

    pub fn take(&self, digest: Digest) -> Option<Bytes> {
        self.0.lock().remove(&digest).map(|(_, file)| file.into())
    }

    pub fn drop_stale(&self) {
        self.0.lock().retain(|_, (added_at, _)| added_at.elapsed() < KEPT);
    }
}

/// A new leader has none of what the last was sent. The command knows this status, and starts again.
pub(super) fn missing() -> (StatusCode, String) {
    (
        StatusCode::PRECONDITION_FAILED,
        "the leader does not have all of a file with that SHA-256; upload it from its start".into(),
    )
}
