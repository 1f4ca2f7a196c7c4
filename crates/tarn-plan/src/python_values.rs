//! The framing of Python's values in state. The extension module makes objects of them, and savepoints make columns.
//!
//! A value is a tag, mostly a number, some bytes of its own, and then its parts.

mod sharing;

pub use sharing::{Repeat, split_repeats, take_part, with_repeats, with_repeats_of};
use tarn_protocol::varint;
pub use tarn_protocol::varint::take as take_number;

pub const NONE: u8 = 0;
pub const FALSE: u8 = 1;
pub const TRUE: u8 = 2;
pub const NATURAL: u8 = 3;
pub const NEGATIVE: u8 = 4;
/// Any other integer, in hexadecimal.
pub const HUGE: u8 = 5;
pub const FLOAT: u8 = 6;
pub const TEXT: u8 = 7;
pub const BYTES: u8 = 8;
pub const LIST: u8 = 9;
pub const TUPLE: u8 = 10;
pub const DICT: u8 = 11;
pub const OBJECT: u8 = 12;
pub const OBJECT_IN_KEY: u8 = 13;

/// The id of a class is hashes of its fields, its name and its module, 32 bits each.
pub const ID_BYTES: usize = 12;
/// A key has only the low bytes of an id. Without the module, the key stays the same when its class is moved.
pub const KEY_ID_BYTES: usize = 8;

/// In front of any key that is not text. No UTF-8 has this byte.
pub const NOT_TEXT: u8 = 0xff;

/// Keeps a value that contains itself from overflowing the stack.
pub const DEPTH_MAX: usize = 100;

/// All of a value but its parts.
pub struct Head<'a> {
    pub tag: u8,
    pub number: u64,
    pub bytes: &'a [u8],
    /// Each of a dictionary's is a key and a value.
    pub part_count: u64,
}

#[inline]
pub fn take_head<'a>(bytes: &mut &'a [u8]) -> Option<Head<'a>> {
    let tag = *bytes.split_off_first()?;
    let number = if matches!(tag, NONE | FALSE | TRUE | FLOAT) { 0 } else { take_number(bytes)? };
    let (size_bytes, part_count) = match tag {
        FLOAT => (size_of::<f64>(), 0),
        HUGE | TEXT | BYTES | sharing::SHARING => (usize::try_from(number).ok()?, 0),
        LIST | TUPLE | DICT => (0, number),
        OBJECT => (ID_BYTES, number),
        OBJECT_IN_KEY => (KEY_ID_BYTES, number),
        _ => (0, 0),
    };
    Some(Head { tag, number, bytes: bytes.split_off(..size_bytes)?, part_count })
}

/// A tag, and a number with seven bits to a byte.
#[inline]
pub fn put_head(tag: u8, number: u64, bytes: &mut Vec<u8>) {
    bytes.push(tag);
    varint::put(number, bytes);
}

#[inline]
pub fn put_field(tag: u8, field: &[u8], bytes: &mut Vec<u8>) {
    put_head(tag, field.len() as u64, bytes);
    bytes.extend_from_slice(field);
}
