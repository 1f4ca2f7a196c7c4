//! What can go wrong, sorted by what the caller should do about it.

use std::fmt::Display;
use std::path::{Path, PathBuf};

/// This crate's results.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failure to keep, move or restore state.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The worker's own disk failed, is full or returned the wrong bytes. Stop the worker, so that standbys take over.
    #[error("the local disk failed at {}: {reason}; free or replace it, and restart the worker", path.display())]
    Disk {
        /// The file or folder.
        path: PathBuf,
        /// What happened to it.
        reason: String,
        /// Whether the disk answered, with other bytes than were written.
        is_damage: bool,
    },
    /// The object store did not serve a request. Try again.
    #[error("the checkpoint store is unavailable: {0}")]
    Unavailable(String),
    /// A checkpoint is missing or corrupt. Trying again will not help.
    #[error("checkpoint file {file} {reason}; put it back from a backup")]
    Checkpoint {
        /// The file's address.
        file: String,
        /// What is wrong with it.
        reason: String,
    },
    /// Files match their checksums, but make no sense, so they were wrong when they were written. No copy of them is any better.
    #[error("the state's files are unsound: {0}")]
    Unsound(String),
    /// A snapshot or a cut was broken off or damaged between two workers. Seed the standby again.
    #[error("state did not arrive whole: {0}")]
    Transfer(String),
    /// A state was dropped before its snapshot was written. Nothing is broken.
    #[error("the snapshot was abandoned, because its task has left this worker")]
    Abandoned,
    /// What this names has a password in it, and so cannot be quoted.
    #[error(
        "{0} must not hold a password, a user or a query; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or that \
         store's own variables"
    )]
    Password(String),
    /// The address given for checkpoints cannot be used.
    #[error("cannot keep checkpoints at \"{url}\": {reason}; give a folder, file:///folder or s3://bucket/prefix")]
    Url {
        /// What was given.
        url: String,
        /// Why it is of no use.
        reason: String,
    },
}

impl Error {
    pub(crate) fn disk(path: &Path, reason: impl Display) -> Error {
        Error::Disk { path: path.to_owned(), reason: reason.to_string(), is_damage: false }
    }

    pub(crate) fn corrupt(path: &Path) -> Error {
        Error::damaged(path.to_owned(), "it does not match its checksum")
    }

    fn damaged(path: PathBuf, how: &str) -> Error {
        Error::Disk { path, reason: format!("the file is damaged: {how}"), is_damage: true }
    }

    /// Of a failure to open files: what is wrong with their contents, if it is those and not the disk that failed. For
    /// files that have matched their checksums, that means they were unsound when they were written.
    pub fn unsoundness(&self) -> Option<&str> {
        match self {
            Error::Disk { reason, is_damage: true, .. } | Error::Unsound(reason) => Some(reason),
            // Records that cannot be decoded.
            Error::Transfer(reason) => Some(reason),
            _ => None,
        }
    }

    pub(crate) fn missed_chunk() -> Error {
        Error::transfer("a cut changes a row that this standby lacks, so it has missed a chunk")
    }

    pub(crate) fn transfer(reason: impl Display) -> Error {
        Error::Transfer(reason.to_string())
    }
}

impl From<tarn_segments::Error> for Error {
    fn from(error: tarn_segments::Error) -> Error {
        match error {
            tarn_segments::Error::Disk { path, reason } => Error::Disk { path, reason, is_damage: false },
            tarn_segments::Error::Damaged { path, reason } => Error::damaged(path, &reason),
            tarn_segments::Error::Lost { object, reason } => Error::Checkpoint { file: object, reason },
            tarn_segments::Error::Unavailable(reason) => Error::Unavailable(reason),
            tarn_segments::Error::Invalid(reason) => Error::Unsound(reason),
        }
    }
}

/// Blames a failure on a place on the local disk.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T>;
}

impl<T, E: Display> At<T> for Result<T, E> {
    fn at(self, path: &Path) -> Result<T> {
        self.map_err(|reason| Error::disk(path, reason))
    }
}
