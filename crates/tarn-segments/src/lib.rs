//! A store of rows and patches in immutable, hash-ordered files.

pub mod record;
pub mod varint;

pub use record::Record;
