//! Stored values as Arrow's columns, and back, without the job's code.
//!
//! ```text
//!   stored cell ◄── convert, python ──► plain value ◄── columns ──► array
//! ```
//!
//! A Rust job's values go by their shapes, and a Python job's by its type hints.

mod columns;
mod convert;
#[cfg(test)]
mod fuzz;
mod layout;
mod mend;
mod misfit;
mod python;
#[cfg(test)]
mod tests;
mod types;

pub use columns::widened;
pub use layout::{Layout, RowReader, RowWriter};
pub use misfit::Misfit;
pub use python::Hints;
pub use types::{put_length, put_sized, take_length, take_sized};
