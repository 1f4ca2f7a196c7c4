//! Savepoints: a job's state as Parquet files that its users own. Only the `tarn` command is built with this crate.
//!
//! ```text
//!   checkpoint ── tarn::stored ──► tables of cells ── tarn_columns ──► Parquet, and a manifest
//!   stopping point ◄────────────── dealt to new tasks ◄─────────────── Parquet, also users' own
//! ```
//!
//! `docs/savepoints.md` has the format, and `journal/savepoints.md` the reasons. Most calls block, and must be made
//! inside a Tokio runtime that has threads of its own.

mod calendar;
mod export;
mod import;
mod listing;
mod manifest;
mod marks;
mod models;
mod parquet_file;
mod place;
mod store;
#[cfg(test)]
mod tests;

pub use calendar::Calendar;
pub use export::{Checkpoint, Draft, Resources};
pub use import::{describe, import, is_outage};
pub use listing::{FoundFile, Listing, find_files};
pub use parquet_file::{Batches, batches, metadata_of};
pub use place::Place;
pub use store::is_checkpoint_lost;
