//! Failures, sorted by what the caller should do about them.

/// Why a call to a connector failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum Error {
    /// Try again. A write may or may not have happened.
    #[error("{0}")]
    Unavailable(String),
    /// Someone else has opened this sink since.
    #[error("fenced by a later writer")]
    Fenced,
    /// Stop the job: something irreplaceable is gone, or a setting is wrong. The text says which, and the remedy.
    #[error("{0}")]
    Fatal(String),
}

/// The outcome of a call to a connector.
pub type Result<T, E = Error> = std::result::Result<T, E>;
