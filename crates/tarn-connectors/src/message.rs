//! A message and its headers, as every store gives and takes them.

use std::fmt;

/// The header in which Tarn's Kafka sink keeps its position. Jobs can neither see it nor write it.
pub const RESERVED_HEADER: &str = "tarn";

/// A message as it is in a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Message<'a> {
    /// Decides the partition, and so which messages keep their order. A null key is `None`.
    pub key: Option<&'a [u8]>,
    /// Empty in a tombstone.
    pub value: &'a [u8],
    /// Whether the value is null, which is not the same as empty: in a compacted topic it deletes the key.
    pub is_tombstone: bool,
    /// Its headers.
    pub headers: Headers<'a>,
    /// Milliseconds since 1970. Kafka's sinks give a message without one the time of writing.
    pub timestamp_ms: Option<u64>,
}

impl<'a> Message<'a> {
    /// A message with nothing but a key and a value.
    #[inline]
    pub const fn new(key: Option<&'a [u8]>, value: &'a [u8]) -> Message<'a> {
        Message { key, value, is_tombstone: false, headers: Headers(&[]), timestamp_ms: None }
    }

    /// The bytes of its key, value and headers together.
    #[inline]
    pub fn size_bytes(&self) -> usize {
        self.key.map_or(0, <[u8]>::len) + self.value.len() + self.headers.0.len()
    }

    /// The value, or `None` for a tombstone.
    #[inline]
    pub fn nullable_value(&self) -> Option<&'a [u8]> {
        (!self.is_tombstone).then_some(self.value)
    }
}

/// A message's headers, in order. A name may repeat, and a value may be null.
///
/// They stay in Kafka's encoding, less the count, so that a job which never looks at them pays nothing for them.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Headers<'a>(&'a [u8]);

impl<'a> Headers<'a> {
    /// The value of the last header of this name, unless there is none or its value is null.
    pub fn get(self, name: &str) -> Option<&'a [u8]> {
        self.iter().filter(|header| header.0 == name).last()?.1
    }

    /// Each name with its value. A name that is not UTF-8, which Kafka's protocol forbids, is left out.
    pub fn iter(self) -> impl Iterator<Item = (&'a str, Option<&'a [u8]>)> {
        let named = self.all().filter_map(|(name, value)| Some((str::from_utf8(name).ok()?, value)));
        named.filter(|(name, _)| *name != RESERVED_HEADER)
    }

    /// Like [`iter`](Self::iter), with nothing left out.
    pub(crate) fn all(self) -> impl Iterator<Item = (&'a [u8], Option<&'a [u8]>)> {
        let mut rest = self.0;
        std::iter::from_fn(move || Some((take_sized(&mut rest)??, take_sized(&mut rest)?))).fuse()
    }

    /// Adds a header to the end of `encoded`.
    #[doc(hidden)]
    pub fn append(encoded: &mut Vec<u8>, name: &str, value: Option<&[u8]>) {
        for field in [Some(name.as_bytes()), value] {
            tarn_protocol::varint::put(field.map_or(1, |bytes| (bytes.len() as u64) << 1), encoded);
            encoded.extend_from_slice(field.unwrap_or_default());
        }
    }

    /// The headers in `encoded`, up to the first that is malformed.
    #[doc(hidden)]
    #[inline]
    pub const fn from_encoded(encoded: &'a [u8]) -> Headers<'a> {
        Headers(encoded)
    }

    #[doc(hidden)]
    #[inline]
    pub fn encoded(self) -> &'a [u8] {
        self.0
    }
}

impl fmt::Debug for Headers<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_map().entries(self.iter()).finish()
    }
}

/// JSON text without the byte order mark that .NET and Windows' editors put before UTF-8. JSON lets a reader skip it.
#[inline]
pub fn without_byte_order_mark(text: &[u8]) -> &[u8] {
    text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text)
}

/// A zigzag varint and that many bytes. The inner `None` is a negative length, which means null.
fn take_sized<'a>(bytes: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    let mut rest = *bytes;
    let zigzag = tarn_protocol::varint::take_within(5, &mut rest)? as usize;
    let is_null = zigzag & 1 == 1;
    let (field, rest) = rest.split_at_checked(if is_null { 0 } else { zigzag >> 1 })?;
    *bytes = rest;
    Some((!is_null).then_some(field))
}
