//! A store of rows and patches in immutable, hash-ordered files.
//!
//! A store is a [`List`] of files, called *segments*. A segment never changes and its name is never used again, so a
//! primary, its standbys and its checkpoints can share the same segments, and each fetches only those that it lacks.
//!
//! ```text
//!            0 ───────────── hash of the key ─────────────► 2^64
//!   newest   [ run                                          ]   ◄── append
//!            [ run     ]          [                         ]   ┐ a merge joins runs
//!            [ run     ]          [       ][       ][       ]   ┘
//!   oldest   [ image   ][ image  ][ image   ][ image        ]   a fold joins all of one range into an image
//! ```
//!
//! A run has whole rows, deletions and [patches](record). Patches, indexes and filters stay in memory, so a row costs one
//! read of the disk however often it has been patched.
//!
//! Calls block, and the caller chooses their threads and their pace.
//!
//! ```
//! use tarn_segments::{Folder, Store, record};
//!
//! let dir = tempfile::tempdir().unwrap();
//! let (store, mut batch) = (Store::new(&Folder::new(dir.path().into())), Vec::new());
//! record::write_whole(&mut batch, b"alice", b"seen once");
//! store.append(&batch)?;
//! let before = store.view();
//!
//! batch.clear();
//! record::write_patch(&mut batch, b"alice", b"seen twice", Some(5..10));
//! store.append(&batch)?;
//! store.fold_all()?;
//!
//! assert_eq!(store.view().read(&[b"alice"])?.get(0), Some(&b"seen twice"[..]));
//! assert_eq!(before.read(&[b"alice"])?.get(0), Some(&b"seen once"[..]));
//! # Ok::<(), tarn_segments::Error>(())
//! ```

mod append;
mod disk;
mod error;
mod folder;
mod hashes;
mod list;
mod merge;
mod policy;
mod proof;
mod read;
pub mod record;
mod remote;
mod run_writer;
mod scan;
mod segment;
mod shelf;
mod store;
pub mod varint;
mod versions;
mod view;

pub use disk::WriteBack;
pub use error::{Error, Result};
pub use folder::{Folder, Sieve};
pub use hashes::{FAMILY_MARKER, SERIES_PREFIX};
pub use list::{FileInfo, Fingerprint, List, Name, Share};
pub use merge::Merge;
pub use read::{Bodies, Lacking};
pub use record::Record;
pub use remote::{Backlogged, Fetched, Remote, RemoteRange, Reply};
pub use scan::Scan;
pub use segment::{Incoming, Segment};
pub use shelf::Shelf;
pub use store::{Budget, Store};
pub use view::{Stats, View};
