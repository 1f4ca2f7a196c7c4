//! Savepoints: a job's state as Parquet files that its users own. Only the `tarn` command is built with this crate.
//!
//! ```text
//!   checkpoint ──► tables of stored cells ──► plain cells ──► Arrow ──► Parquet, and a manifest
//!                  (tarn::stored)             (types)         (columns)
//!   stopping point ◄── tables ◄── dealt to the new tasks ◄── checked cells ◄── Parquet, also users' own
//! ```
//!
//! `docs/savepoints.md` has the format, and `journal/savepoints.md` the reasons. Most calls block, and must be made
//! inside a Tokio runtime that has threads of its own.

mod columns;
mod convert;
mod export;
mod import;
mod layout;
mod manifest;
mod misfit;
mod place;
mod python;
mod store;
#[cfg(test)]
mod tests;
mod types;

pub use export::{Checkpoint, Draft, Resources};
pub use import::{describe, import};
pub use store::is_checkpoint_lost;
