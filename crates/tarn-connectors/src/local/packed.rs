//! Messages packed one after another: `key_len: u32le`, `value_len: u32le`, key, value.
//!
//! The disk, the TCP protocol and HTTP's binary bodies share this layout, so reading never re-encodes a message.

use crate::Message;

/// The media type of packed messages.
pub const MEDIA_TYPE: &str = "application/vnd.tarn.messages";

/// What comes before each message's key.
pub const HEADER_BYTES: usize = 8;

/// A key length that stands for "no key".
const NO_KEY: u32 = u32::MAX;

/// Adds a message to the end of `packed`.
pub fn append(packed: &mut Vec<u8>, message: Message<'_>) {
    packed.extend_from_slice(&message.key.map_or(NO_KEY, |key| key.len() as u32).to_le_bytes());
    packed.extend_from_slice(&(message.value.len() as u32).to_le_bytes());
    packed.extend_from_slice(message.key.unwrap_or_default());
    packed.extend_from_slice(message.value);
}

/// Takes the first message off `packed`. Gives `None`, and leaves `packed` alone, if no whole one is there.
pub fn take<'a>(packed: &mut &'a [u8]) -> Option<Message<'a>> {
    let (key_len, rest) = packed.split_first_chunk()?;
    let (value_len, rest) = rest.split_first_chunk()?;
    let key_len = Some(u32::from_le_bytes(*key_len)).filter(|len| *len != NO_KEY);
    let (key, rest) = rest.split_at_checked(key_len.unwrap_or(0) as usize)?;
    let (value, rest) = rest.split_at_checked(u32::from_le_bytes(*value_len) as usize)?;
    *packed = rest;
    Some(Message { key: key_len.map(|_| key), value })
}

/// The whole messages at the start of `packed`.
pub fn messages(mut packed: &[u8]) -> impl Iterator<Item = Message<'_>> {
    std::iter::from_fn(move || take(&mut packed))
}
