//! A sink that commits with one idempotent append to each partition, and no transaction.
//!
//! Only final output is ever written, so nothing has to be taken back, and readers need no isolation level. What is left
//! of a transaction's job is to fence the last writer, and to tell the next one how far that had come.
//!
//! - **The fence** is Kafka's own. A sink writes with the producer id and epoch of its transactional id, and a
//!   partition refuses any epoch below the highest that it has seen. An empty transaction's markers show it the new one.
//! - **The position** is a header on the last message of each batch, so it is stored exactly when the messages are.
//! - **The bookmark** says where to look for those headers. It lists the partitions that the sink may be writing, each
//!   with an offset before which there is nothing new. A partition is listed before it is written, and bookmarks are
//!   fenced like output, so an open needs to fence and search only the listed partitions.
//!
//! A partition forgets a producer after a while, and with it the fence. So a writer has a *lease*, far shorter than that.
//! One that has been emptied may forget at any time, so each batch also bears a [tripwire](wires).
//!
//! Epochs and markers come from the transaction coordinator. While that is slow, a new sink [stands in](stand_in) for the last.
//!
//! Kafka may lose the end of a partition. The sink keeps its frames until a bookmark counts them, and can write those
//! again. For all earlier ones the bookmark holds [receipts](super::receipts), which show the loss.
//! `journal/idempotent-sink.md` has the reasons.

mod bookmark;
mod catch_up;
mod delivery;
mod header;
mod lease;
mod open;
mod output_partition;
mod pace;
mod pump;
mod search;
mod stand_in;
mod wires;
mod writer;

pub(super) use header::HEADER_BYTES_MAX;
pub(super) use lease::Expiries;
pub(super) use open::read_bookmark;

/// The name of the header that holds a sink's position.
pub const POSITION_HEADER: &str = crate::RESERVED_HEADER;
