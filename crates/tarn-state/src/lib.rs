//! Keyed state, cuts and checkpoints.

/// One task's rows.
pub struct State;

/// A failure of the disk.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Error(String);
