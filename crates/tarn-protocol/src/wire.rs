//! How values become bytes. Everything that leaves a process is checksummed, so damage is refused, never believed.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

/// Raised by a release that changes what processes send each other. Processes that differ in it take no part in each other's
/// work, but one can replace the other in an upgrade, and saved jobs are not affected.
pub const LINK_VERSION: u32 = 28;

/// Raised by a release that changes any bytes that outlive a process: in the control store, a checkpoint, the ledger or an
/// output store. Each rise needs a step in the runtime's `migration`, and fixtures that the new format has saved.
pub const STORED_FORMAT: u32 = 29;

/// A packet's header: the length of its contents, then their CRC-32C.
pub const HEADER_BYTES: usize = 8;

/// CRC-32C, several times faster on large inputs than the processor's own instruction for it.
#[inline]
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// A packet of any bytes at all, with a right header.
pub fn packet_of(contents: &[u8]) -> Vec<u8> {
    [&(contents.len() as u32).to_le_bytes(), &checksum(contents).to_le_bytes(), contents].concat()
}

/// Why bytes were refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    /// The length is more than the reader allows.
    #[error("a packet claims to hold {length} bytes, and the limit is {limit}")]
    TooLong {
        /// What the header says.
        length: usize,
        /// What was allowed.
        limit: usize,
    },
    /// The bytes end early, or go on after the packet.
    #[error("a packet's length does not match its bytes")]
    Length,
    /// The bytes are damaged, or are not Tarn's.
    #[error("a packet's checksum does not match")]
    Checksum,
    /// The bytes are whole but mean nothing.
    #[error("a packet's contents cannot be decoded: {0}")]
    Contents(postcard::Error),
}

/// A packet that is being written at the end of a buffer. It may hold any number of values.
#[derive(Debug)]
#[must_use = "a packet has no header until it is closed"]
pub struct OpenPacket {
    start: usize,
}

impl OpenPacket {
    /// Starts a packet.
    pub fn new(buffer: &mut Vec<u8>) -> OpenPacket {
        let start = buffer.len();
        buffer.extend_from_slice(&[0; HEADER_BYTES]);
        OpenPacket { start }
    }

    /// Adds a value.
    pub fn push(&self, buffer: &mut Vec<u8>, value: &impl Serialize) {
        postcard::to_io(value, buffer).expect("Tarn's own types can always be encoded");
    }

    /// The size of its contents so far.
    pub fn size_bytes(&self, buffer: &[u8]) -> usize {
        buffer.len() - self.start - HEADER_BYTES
    }

    /// Writes its header.
    pub fn close(self, buffer: &mut [u8]) {
        let (header, contents) = buffer[self.start..].split_at_mut(HEADER_BYTES);
        let length = u32::try_from(contents.len()).expect("a packet holds less than 4 GiB");
        header[..4].copy_from_slice(&length.to_le_bytes());
        header[4..].copy_from_slice(&checksum(contents).to_le_bytes());
    }
}

/// The length of the contents of the packet that `buffer` starts with, if enough of its header is there.
pub fn contents_length(buffer: &[u8], limit: usize) -> Result<Option<usize>, Malformed> {
    match buffer.first_chunk().map(|length| u32::from_le_bytes(*length) as usize) {
        Some(length) if length > limit => Err(Malformed::TooLong { length, limit }),
        length => Ok(length),
    }
}

/// Takes the first packet off `buffer` and gives its contents, or `None` if it has not all arrived.
pub fn take_packet<'a>(buffer: &mut &'a [u8], limit: usize) -> Result<Option<&'a [u8]>, Malformed> {
    let Some(length) = contents_length(buffer, limit)? else { return Ok(None) };
    let Some((expected, rest)) = buffer[4..].split_first_chunk() else { return Ok(None) };
    let Some((contents, rest)) = rest.split_at_checked(length) else { return Ok(None) };
    if checksum(contents) != u32::from_le_bytes(*expected) {
        return Err(Malformed::Checksum);
    }
    *buffer = rest;
    Ok(Some(contents))
}

/// Takes the next value off a packet's contents.
pub fn take_value<T: DeserializeOwned>(contents: &mut &[u8]) -> Result<T, Malformed> {
    let (value, rest) = postcard::take_from_bytes(contents).map_err(Malformed::Contents)?;
    *contents = rest;
    Ok(value)
}

/// One value as a packet of its own.
pub fn encode(value: &impl Serialize) -> Bytes {
    // Measuring first is far cheaper than growing a large buffer step by step.
    let size = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).unwrap_or(0);
    let mut buffer = Vec::with_capacity(HEADER_BYTES + size);
    let packet = OpenPacket::new(&mut buffer);
    packet.push(&mut buffer, value);
    packet.close(&mut buffer);
    buffer.into()
}

/// The reverse of [`encode`].
pub fn decode<T: DeserializeOwned>(mut bytes: &[u8]) -> Result<T, Malformed> {
    let mut contents = take_packet(&mut bytes, usize::MAX)?.ok_or(Malformed::Length)?;
    let value = take_value(&mut contents)?;
    if bytes.is_empty() && contents.is_empty() { Ok(value) } else { Err(Malformed::Length) }
}
