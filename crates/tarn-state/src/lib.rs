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
//! While a state fits in memory, its store is only a series of dumps that are written for snapshots. When it first has
//! to evict a row it *spills*: from then on its store is RocksDB.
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

mod cache;
mod changes;
mod checkpoints;
mod difference;
mod disk;
mod error;
mod folder;
mod heaps;
mod key_log;
mod mask;
mod pool;
mod priority;
mod record;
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
mod varint;

pub use changes::{Row, changed_keys};
pub use checkpoints::{Checkpoints, Flaw, Materializer, ReadyPart, SpreadCheckpoints, Uploaded};
pub use error::{Error, Result};
pub use mask::same_bytes;
pub use pool::Pool;
pub use priority::give_way;
pub use slack::{Slack, Turn, pace};
pub use snapshot::{CheckpointId, LocalCheckpoint, PendingSnapshot, Snapshot};
pub use spool::Spool;
pub use state::{Peek, Resend, State, Stats};
pub use tarn_protocol::background::Chore;
pub use threads::IDLE_THREAD_TIME_MAX;
pub use transfer::Transfer;
