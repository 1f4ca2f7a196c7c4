//! The launcher's store: input, output, the ledger and the control store on one machine, with no other server.
//!
//! The launcher opens a [`Store`] and [`serve`]s it over TCP. Workers and coordinators use a [`Client`] and a
//! [`ControlClient`]. Nothing is confirmed, or shown to a reader, until it has been synced to the disk.

mod client;
mod connection;
#[cfg(test)]
mod fuzz;
pub mod packed;
#[cfg(feature = "log-server")]
mod server;
#[cfg(feature = "log-server")]
mod store;
mod wire;

pub use client::{Client, ControlClient};
#[cfg(feature = "log-server")]
pub use server::serve;
#[cfg(feature = "log-server")]
pub use store::{Admission, Appended, Limits, Receipt, Refusal, Store, Stream};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Consecutive messages of one partition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// The offset of the first.
    pub first: u64,
    /// The offset after the last.
    pub end: u64,
    /// The messages, [`packed`].
    pub packed: Bytes,
}

/// How much a store keeps of what the job no longer needs. A message goes once it is beyond either limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Retention {
    /// For how long after it was written.
    pub time: Option<Duration>,
    /// How many bytes of later messages there may be, in all streams together.
    pub size_bytes: Option<u64>,
}
