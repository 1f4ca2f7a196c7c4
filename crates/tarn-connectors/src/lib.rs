//! Everything durable that Tarn leans on and does not own: input, output, the ledger and the control store.
//!
//! Each is a trait here, and each kind of server implements those that it can. Calls are made on a Tokio runtime.
//! A call never hangs for good: it ends in bounded time, with [`Error::Unavailable`] if need be, and the caller
//! decides whether to try again.

pub mod certificates;
pub mod etcd;
#[cfg(feature = "kafka")]
pub mod kafka;
pub mod retry;
/// Without the client its metrics are still there, and stay at zero.
#[cfg(not(feature = "kafka"))]
#[allow(dead_code)]
pub mod kafka {
    pub mod usage;
}
pub mod local;
pub mod lost_packets;
#[cfg(feature = "postgres")]
pub mod postgres;
pub mod transport;

mod brokers;
mod changelog;
mod claims;
mod control;
mod eager;
mod error;
mod exchange;
mod input;
mod keyed;
mod landmark;
mod ledger;
mod limits;
mod message;
mod output;
mod starting;
mod tokens;

pub use brokers::{Brokers, MainSink, Renewal};
pub use changelog::{ChangelogReader, vet_changelog};
pub use claims::{ClaimStore, StoredClaim};
pub use control::{ControlStore, Stored};
pub use eager::spawn_eagerly;
pub use error::{Error, Result};
pub use exchange::Exchange;
pub use input::{Batch, Compaction, Extent, Input, MESSAGE_BYTES_MAX, Reader};
pub use keyed::Keyed;
pub use landmark::{Continuity, InputPosition, Landmark, StoredLandmark};
pub use ledger::{Ledger, LedgerMark};
pub use limits::{LetterWriter, Limits, SizeLimit};
pub use message::{Headers, Message, RESERVED_HEADER, without_byte_order_mark};
pub use output::{JobIdentity, Opener, Output, Position, StreamId, Table, Writer, Written, partition_of};
pub use starting::StartingOffsets;
pub use tokens::{OAuthToken, TokenProvider};
