//! Keyed state, cuts and checkpoints.

mod checkpoints;
mod error;
mod folder;
mod sealed;
mod snapshot;
mod spool;
mod state;

pub use checkpoints::Checkpoints;
pub use error::{Error, Result};
pub use snapshot::{PendingSnapshot, Snapshot};
pub use spool::Spool;
pub use state::{Pool, Row, State, Stats};
