//! Messages packed one after another: `key_len: u32le`, `value_len: u32le`, key, value.
//!
//! A message with a null value, headers or a timestamp has `0xffffffff` for `value_len`, and after its key come
//! `timestamp_ms: i64le`, `value_len: u32le`, `headers_len: u32le`, value, headers. All ones means none, or null.
//!
//! The disk, the TCP protocol and HTTP's binary bodies share this layout, so reading never re-encodes a message.

use crate::{Headers, Message};

/// The media type of packed messages.
pub const MEDIA_TYPE: &str = "application/vnd.tarn.messages";

/// A length that stands for null.
const NULL: u32 = u32::MAX;
/// A value length that stands for the longer layout.
const EXTENDED: u32 = u32::MAX;

/// Adds a message to the end of `packed`.
#[inline]
pub fn append(packed: &mut Vec<u8>, message: Message<'_>) {
    let Message { key, value, is_tombstone, headers, timestamp_ms } = message;
    let is_plain = !is_tombstone && headers.encoded().is_empty() && timestamp_ms.is_none();
    packed.extend_from_slice(&key.map_or(NULL, |key| key.len() as u32).to_le_bytes());
    packed.extend_from_slice(&(if is_plain { value.len() as u32 } else { EXTENDED }).to_le_bytes());
    append_any(packed, key.unwrap_or_default());
    if is_plain {
        return packed.extend_from_slice(value);
    }
    packed.extend_from_slice(&timestamp_ms.unwrap_or(u64::MAX).to_le_bytes());
    packed.extend_from_slice(&message.nullable_value().map_or(NULL, |value| value.len() as u32).to_le_bytes());
    packed.extend_from_slice(&(headers.encoded().len() as u32).to_le_bytes());
    packed.extend_from_slice(message.nullable_value().unwrap_or_default());
    append_any(packed, headers.encoded());
}

/// The C library copies even no bytes with a masked load, which is slow from an empty slice's dangling pointer.
#[inline]
fn append_any(packed: &mut Vec<u8>, bytes: &[u8]) {
    if !bytes.is_empty() {
        packed.extend_from_slice(bytes);
    }
}

/// Takes the first message off `packed`. Gives `None`, and leaves `packed` alone, if no whole one is there.
#[inline]
pub fn take<'a>(packed: &mut &'a [u8]) -> Option<Message<'a>> {
    let mut rest = *packed;
    let (key_len, value_len) = (take_length(&mut rest)?, take_length(&mut rest)?);
    let key = if key_len == NULL { None } else { Some(rest.split_off(..key_len as usize)?) };
    let message = match value_len {
        EXTENDED => take_extended(key, &mut rest)?,
        _ => Message::new(key, rest.split_off(..value_len as usize)?),
    };
    *packed = rest;
    Some(message)
}

#[inline]
fn take_extended<'a>(key: Option<&'a [u8]>, rest: &mut &'a [u8]) -> Option<Message<'a>> {
    let timestamp_ms = i64::from_le_bytes(rest.split_off(..8)?.try_into().ok()?).try_into().ok();
    let (value_len, headers_len) = (take_length(rest)?, take_length(rest)?);
    let is_tombstone = value_len == NULL;
    let value = rest.split_off(..if is_tombstone { 0 } else { value_len as usize })?;
    let headers = Headers::from_encoded(rest.split_off(..headers_len as usize)?);
    Some(Message { key, value, is_tombstone, headers, timestamp_ms })
}

#[inline]
fn take_length(rest: &mut &[u8]) -> Option<u32> {
    Some(u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?))
}

/// The whole messages at the start of `packed`.
pub fn messages(mut packed: &[u8]) -> impl Iterator<Item = Message<'_>> {
    std::iter::from_fn(move || take(&mut packed))
}
