//! How a driver tells its worker that slow work has ended.

use crate::message::LocalCopies;
use crate::{Record, Role, Tick};
use bytes::Bytes;

/// The end of some slow work. One for a role that has been retired is ignored.
#[derive(Debug)]
pub enum Event {
    /// The state is loaded.
    Restored {
        /// Whose.
        primary: Role,
        /// What was uploaded beside the snapshot; `None` for the empty checkpoint.
        part: Option<Bytes>,
        /// The driver keeps the task's ledger entries in pages, in any order. For each, this is the lowest
        /// [first offset](crate::first_offset_in) of its entries.
        pages: Vec<u64>,
    },
    /// These are the entries in this page of the ledger, one of those that a primary asked for.
    LedgerRead(Role, usize, Vec<Bytes>),
    /// The state is made, and this is the meta that goes with it.
    Inherited {
        /// The primary.
        primary: Role,
        /// What it starts from, beside its rows.
        meta: Bytes,
    },
    /// A checkpoint's part is in the object store.
    Uploaded(Role, Tick),
    /// It is not there yet.
    PartMissing(Role, Tick),
    /// No snapshot can be made of a reserve, as when its standby's role ended first.
    ReserveLost(Role, Tick),
    /// A new standby is ready to be listed.
    CaughtUp(Role),
    /// These are now the snapshots that are whole on its disk. Each should stay for as long as the worker
    /// [needs it](crate::worker::Worker::needs_local_copy).
    LocalCopies(Vec<LocalCopies>),
    /// Frames have come back from the archive.
    Unarchived {
        /// Whose.
        primary: Role,
        /// Of which channel.
        channel: usize,
        /// The number of the first.
        first: u64,
        /// The frames; none if they were trimmed in the meantime.
        frames: Vec<Bytes>,
    },
    /// The ledger has confirmed the write with this number.
    InLedger(u64),
    /// What the control store held at some moment after a primary's seal was safe.
    ReadAfterSeal(Role, Record),
    /// A sink is open. The store has all of the frames before the range, and may have a part of each within it. The
    /// tick is the highest frontier that any of them was committed under.
    SinkOpened(Role, std::ops::Range<u64>, Tick),
    /// What the control store held at some moment after the sink asked.
    OwnerRead(Role, Record),
    /// The sink's writer can take more, and the store has all of this many frames. It has also confirmed a write that was sent
    /// after the sink had asked it to [settle](super::Commit::settles) this tick.
    Committed(Role, u64, Tick),
    /// The sink's commit was fenced, or its outcome is unknown.
    CommitFailed(Role),
}
