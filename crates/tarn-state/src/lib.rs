//! Keyed state, cuts and checkpoints.
//!
//! A [`State`] is one task's rows, on a primary or a standby. It lives on the worker's event loop, so no call does
//! more than a small slice of work, and disks are written by the [`Pool`]'s threads.
//!
//! ```text
//!   resolve, get, set ──► cache ── changes ──► cut ──► (Spool) ──► apply, on a standby
//!                          │ ▲
//!                   sweeps ▼ │ misses
//!                         store ──► Snapshot ──► Checkpoints, or a new standby
//! ```
//!
//! Cuts and sweeps carry only the words that changed. The store is a list of immutable files, which a primary writes and
//! its standbys and checkpoints share. A state that has to evict rows *spills*: its store then keeps indexes in memory and
//! merges its files, until every row fits again. The files are of the same kind either way.
//!
//! ```
//! use tarn_state::{Pool, State};
//!
//! let (pool, dir) = (Pool::new(64 << 20)?, std::env::temp_dir());
//! let mut primary = State::create(&pool, dir.join("primary"));
//! let mut standby = State::create(&pool, dir.join("standby"));
//!
//! let mut rows = Vec::new();
//! primary.resolve(&[b"alice"], &mut rows)?;
//! primary.set(rows[0], 0, b"seen");
//! primary.end_step();
//! for chunk in primary.cut(true) {
//!     standby.apply(&chunk)?;
//! }
//!
//! // The primary is lost, and the standby takes over.
//! standby.resolve(&[b"alice"], &mut rows)?;
//! assert_eq!(standby.get(rows[1], 0), Some(&b"seen"[..]));
//! # Ok::<(), tarn_state::Error>(())
//! ```

mod backlog;
mod cache;
mod changes;
mod checkpoints;
mod error;
mod folder;
mod marks;
mod migrate;
mod missing;
mod notes;
mod pool;
mod sealed;
mod slack;
mod slots;
mod snapshot;
mod spool;
mod state;
mod store;
mod sweep;
mod threads;
mod transfer;

pub use cache::{Row, prefetch_ahead, prefetch_value, same_bytes};
pub use changes::changed_keys;
pub use checkpoints::{
    Checkpoints, Flaw, ReadyPart, Scrub, SpreadCheckpoints, StoredPart, check_address, holds_password,
};
pub use error::{Error, Result};
pub use migrate::{LACK_OF_ROCKSDB, migrate};
pub use missing::{Awaited, Holder, Holders, StoredFiles};
pub use notes::hash_of_note;
pub use pool::Pool;
pub use slack::{Precedence, Slack, Turn, pace};
pub use slots::retain_slots;
pub use snapshot::{Fetch, LocalCopy, PendingSnapshot, Promise, Snapshot, SnapshotId};
pub use spool::Spool;
pub use state::{ABSORBED_BYTES_MAX, Mark, Peek, SMALL_BYTES_MAX, Spot, State, Stats, same_words};
pub use store::{Purge, with_keep_alive};
pub use tarn_protocol::background::Chore;
pub use tarn_segments::{FileInfo, Folder, List, Name, Remote, RemoteRange, Reply, Segment, Share, Shelf, Sieve, View};
pub use threads::{IDLE_THREAD_TIME_MAX, LOWERED_THREAD_LIFE};
pub use transfer::Transfer;
