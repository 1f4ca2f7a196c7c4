//! Kafka's record batches (format 2), written and read without an allocation or a copy for each record.
//!
//! ```text
//! batch   0 base offset: i64    8 length of the rest: i32   12 leader epoch: i32   16 format: i8
//!        17 CRC-32C of the rest: u32   21 attributes: u16   23 last offset delta: i32
//!        27 first timestamp: i64   35 last timestamp: i64
//!        43 producer id: i64   51 producer epoch: i16   53 first sequence: i32   57 records: i32   61 the records
//! record  length, attributes: u8, timestamp delta, offset delta, key length, key, value length, value, headers
//! ```
//!
//! The batch's numbers are big-endian. A record's are zigzag varints, and a length of -1 means null.

mod compress;
mod decode;
mod decompress;
mod encode;
#[cfg(test)]
mod fuzz;
mod large;
#[cfg(test)]
mod tests;

pub use compress::Compression;
pub use decode::{Kind, Malformed, RecordBatch};
pub use encode::{BatchBuilder, Stamp};
pub use large::LargeBatch;

const HEADER_BYTES: usize = 61;
/// Where the part that the length field counts begins.
const COUNTED_FROM: usize = 12;
/// Where the part that the checksum covers begins.
const CHECKED_FROM: usize = 21;
const FORMAT: u8 = 2;

const COMPRESSION_BITS: u16 = 0x07;
const APPEND_TIME_BIT: u16 = 0x08;
const TRANSACTIONAL_BIT: u16 = 0x10;
const CONTROL_BIT: u16 = 0x20;
