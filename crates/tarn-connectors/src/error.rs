//! Failures, sorted by what the caller should do about them.

use tarn_protocol::Halt;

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
    Fatal(#[serde(serialize_with = "message_only", deserialize_with = "from_message")] Halt),
}

impl Error {
    /// A [`Fatal`](Error::Fatal) error, from a [`Halt`] or from a message that has no particular cause.
    pub fn fatal(halt: impl Into<Halt>) -> Error {
        Error::Fatal(halt.into())
    }
}

/// Only the embedded log sends errors. None of its own has a particular cause, and its clients may be of earlier releases.
fn message_only<S: serde::Serializer>(halt: &Halt, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&halt.message)
}

fn from_message<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Halt, D::Error> {
    <String as serde::Deserialize>::deserialize(deserializer).map(Halt::from)
}

/// The outcome of a call to a connector.
pub type Result<T, E = Error> = std::result::Result<T, E>;
