//! What can go wrong, sorted by what the caller should do about it.

use std::fmt::Display;
use std::path::{Path, PathBuf};

/// This crate's results.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failure to read or write a store. The store is as it was before the call.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The local disk failed or is full.
    #[error("the local disk failed at {}: {reason}", path.display())]
    Disk {
        /// The file or folder.
        path: PathBuf,
        /// What happened to it.
        reason: String,
    },
    /// A segment is not what was written, or is missing. Another copy of it may be whole.
    #[error("{} is damaged: {reason}", path.display())]
    Damaged {
        /// Where the segment is kept on the local disk, or would be.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// A segment is not here, and the object that stands in for it is damaged or gone. The local disk is not to blame.
    #[error("checkpoint file {object} {reason}")]
    Lost {
        /// The object's address.
        object: String,
        /// What is wrong with it.
        reason: String,
    },
    /// The [`Remote`](crate::Remote) did not serve a read. Try again.
    #[error("a segment could not be fetched: {0}")]
    Unavailable(String),
    /// A list, a batch or a patch makes no sense. Trying again will not help.
    #[error("{0}")]
    Invalid(String),
}

impl Error {
    pub(crate) fn misfit(key: &[u8]) -> Error {
        Error::Invalid(format!("a patch does not fit the row with the key \"{}\"", key.escape_ascii()))
    }
}

/// Blames a failure on a place on the local disk.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T>;
}

impl<T, E: Display> At<T> for Result<T, E> {
    fn at(self, path: &Path) -> Result<T> {
        self.map_err(|reason| Error::Disk { path: path.to_owned(), reason: reason.to_string() })
    }
}
