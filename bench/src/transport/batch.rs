//! Messages in the embedded log's binary layout: `key_len:u32le value_len:u32le key value`, repeated.

use anyhow::{Result, ensure};

const HEADER_BYTES: usize = 8;
const NO_KEY: u32 = u32::MAX;
/// Nothing that a benchmark sends is nearly this long, so a longer message means that the stream is garbled.
const MESSAGE_BYTES_MAX: usize = 64 << 20;

/// Whole messages, in order.
#[derive(Clone, Debug, Default)]
pub struct Batch {
    bytes: Vec<u8>,
}

/// One message of a [`Batch`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Message<'a> {
    /// Its key, if it has one.
    pub key: Option<&'a [u8]>,
    /// Its value. A null value is an empty one.
    pub value: &'a [u8],
}

impl Batch {
    /// Adds a message.
    pub fn push(&mut self, key: Option<&[u8]>, value: &[u8]) {
        self.bytes.extend(key.map_or(NO_KEY, |key| key.len() as u32).to_le_bytes());
        self.bytes.extend((value.len() as u32).to_le_bytes());
        self.bytes.extend_from_slice(key.unwrap_or_default());
        self.bytes.extend_from_slice(value);
    }

    /// Replaces its messages with the whole ones at the front of `received`, and says how many those are.
    pub fn refill(&mut self, received: &[u8]) -> Result<u64> {
        let (mut rest, mut count) = (received, 0);
        while let Some((_, after)) = split_message(rest) {
            (rest, count) = (after, count + 1);
        }
        ensure!(rest.len() <= MESSAGE_BYTES_MAX, "a message is longer than {MESSAGE_BYTES_MAX} bytes");
        self.clear();
        self.bytes.extend_from_slice(&received[..received.len() - rest.len()]);
        Ok(count)
    }

    /// Removes every message.
    pub fn clear(&mut self) {
        self.bytes.clear();
    }

    /// Whether it has no message.
    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Its encoding.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Its messages.
    pub fn messages(&self) -> impl Iterator<Item = Message<'_>> {
        let mut rest = self.as_bytes();
        std::iter::from_fn(move || {
            let message;
            (message, rest) = split_message(rest)?;
            Some(message)
        })
    }
}

fn split_message(bytes: &[u8]) -> Option<(Message<'_>, &[u8])> {
    let (header, rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
    let header = u64::from_le_bytes(*header);
    let key_bytes = Some(header as u32).filter(|&length| length != NO_KEY);
    let (key, rest) = rest.split_at_checked(key_bytes.unwrap_or(0) as usize)?;
    let (value, rest) = rest.split_at_checked((header >> 32) as usize)?;
    Some((Message { key: key_bytes.map(|_| key), value }, rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_cut_anywhere_yields_only_whole_messages() {
        let mut sent = Batch::default();
        sent.push(Some(b"key"), b"value");
        sent.push(None, b"");
        sent.push(Some(b""), b"x");
        let mut batch = Batch::default();
        for length in 0..=sent.as_bytes().len() {
            let count = batch.refill(&sent.as_bytes()[..length]).unwrap() as usize;
            assert_eq!(count, [16, 24, 33].iter().filter(|&&end| end <= length).count());
            assert!(batch.messages().eq(sent.messages().take(count)));
        }
        assert_eq!(
            batch.messages().map(|message| message.key.map(<[u8]>::len)).collect::<Vec<_>>(),
            [Some(3), None, Some(0)]
        );
    }
}
