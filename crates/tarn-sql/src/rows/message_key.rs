//! The key of the message that a row has come in. A rule that gives its rows no key of their own writes them under that, so
//! that they keep their order whichever task reads them.
//!
//! It is a row's first field, which no slot has. It is taken off before any `key_by`, and so never stored.

use super::{Row, TEXT, Value};
use bytes::Buf;
use tarn::format::Draft;

pub const TAG: u32 = TEXT;

#[inline]
fn of(row: &Row) -> Option<&[u8]> {
    match row.iter().next()? {
        (TAG, Value::Text(key)) => Some(key),
        _ => None,
    }
}

#[inline]
pub fn pass_on(row: &Row, draft: &mut Draft) {
    of(row).into_iter().for_each(|key| draft.set_key(Some(key)));
}

#[inline]
pub fn remove(mut row: Row) -> Row {
    let size_bytes = of(&row).map_or(0, |key| 2 * size_of::<u32>() + key.len());
    row.fields.advance(size_bytes);
    row
}
