//! A message as a format sees it, borrowed or owned.

use super::Headers;
use crate::Error;
use serde::{Deserialize, Serialize};

/// A message that a source has read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Message<'a> {
    /// Its key. A null key is `None`, which is not the same as an empty one.
    pub key: Option<&'a [u8]>,
    /// Its value, which is empty in a tombstone. [`payload`](Self::payload) tells the two apart.
    pub value: &'a [u8],
    /// Whether the value is null. In a compacted topic that deletes the key.
    pub is_tombstone: bool,
    /// Its headers.
    pub headers: Headers<'a>,
    /// Its producer's time or its broker's, as the topic is configured, in milliseconds since 1970.
    pub timestamp_ms: Option<u64>,
    /// The partition that it is in.
    pub partition: u32,
    /// Its place in that partition.
    pub offset: u64,
    /// See [`Fetched::gap_end`](tarn_plan::program::Fetched::gap_end).
    pub(crate) gap_end: Option<u64>,
    /// Whether it is read as a table's value. That fills a key, and so need fill no field.
    pub(crate) is_of_table: bool,
}

impl<'a> Message<'a> {
    /// A message with nothing but a key and a value, with which to test a format.
    pub fn new(key: Option<&'a [u8]>, value: &'a [u8]) -> Message<'a> {
        Message::at(0, 0, tarn_connectors::Message::new(key, value))
    }

    /// The value, for a format that has no record to give for a tombstone.
    #[inline]
    pub fn payload(&self) -> Result<&'a [u8], Error> {
        if self.is_tombstone {
            return Err("it is a tombstone, with a null value; to read those, wrap the format in WithMetadata".into());
        }
        Ok(self.value)
    }

    #[inline]
    pub(crate) fn at(partition: u32, offset: u64, stored: tarn_connectors::Message<'a>) -> Message<'a> {
        let tarn_connectors::Message { key, value, is_tombstone, headers, timestamp_ms } = stored;
        Message {
            key,
            value,
            is_tombstone,
            headers,
            timestamp_ms,
            partition,
            offset,
            gap_end: None,
            is_of_table: false,
        }
    }
}

/// One of a message's headers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Its name, which other headers may share.
    pub name: String,
    /// Its value, unless that is null.
    pub value: Option<Vec<u8>>,
}

impl Header {
    /// A header whose value is not null.
    pub fn new(name: impl Into<String>, value: impl Into<Vec<u8>>) -> Header {
        Header { name: name.into(), value: Some(value.into()) }
    }

    pub(super) fn list(headers: Headers<'_>) -> Vec<Header> {
        headers.iter().map(|(name, value)| Header { name: name.to_owned(), value: value.map(<[u8]>::to_vec) }).collect()
    }
}

/// A message that owns its bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RawMessage {
    /// Its key, unless that is null.
    pub key: Option<Vec<u8>>,
    /// Its value, which is empty in a tombstone.
    pub value: Vec<u8>,
    /// Whether the value is null.
    pub is_tombstone: bool,
    /// Its headers.
    pub headers: Vec<Header>,
    /// Its timestamp, in milliseconds since 1970. [`Raw`](super::Raw) reads it, and does not write it.
    pub timestamp_ms: Option<u64>,
}

impl From<Message<'_>> for RawMessage {
    fn from(message: Message<'_>) -> RawMessage {
        RawMessage {
            key: message.key.map(<[u8]>::to_vec),
            value: message.value.to_vec(),
            is_tombstone: message.is_tombstone,
            headers: Header::list(message.headers),
            timestamp_ms: message.timestamp_ms,
        }
    }
}
