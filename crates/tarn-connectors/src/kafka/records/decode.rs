//! Reading record batches. Any bytes at all give records or an error, never a panic.

use super::decompress::decompress;
use super::{
    APPEND_TIME_BIT, CHECKED_FROM, COMPRESSION_BITS, CONTROL_BIT, COUNTED_FROM, FORMAT, HEADER_BYTES, TRANSACTIONAL_BIT,
};
use crate::Headers;
use crate::input::Entry;
use bytes::Buf;
use std::ops::Range;

/// Why bytes could not be read as records.
#[derive(Debug, thiserror::Error)]
pub enum Malformed {
    #[error("a batch fails its checksum")]
    Checksum,
    #[error("a batch is in message format {0}, which Tarn cannot read; it needs format 2, from Kafka 0.11 on")]
    Format(u8),
    #[error("a batch's contents do not agree with its lengths")]
    Layout,
    #[error("a batch cannot be decompressed: {0}")]
    Compression(#[from] std::io::Error),
}

/// What a batch is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Messages that are outside any transaction.
    Plain,
    /// Messages whose fate is told by their producer's next marker.
    Transactional,
    /// The marker that commits its producer's transaction.
    Commit,
    /// The marker that aborts it.
    Abort,
    /// Some other note of the broker's, or a marker that compaction has emptied.
    Other,
}

/// One batch in a fetched buffer, whose checksum is right.
#[derive(Clone, Debug)]
pub struct RecordBatch {
    /// The offsets that it spans. Compaction may have removed any of them.
    pub offsets: Range<u64>,
    pub leader_epoch: i32,
    pub producer_id: i64,
    pub producer_epoch: i16,
    /// The sequence number that its producer's next batch must begin with.
    pub next_sequence: i32,
    pub kind: Kind,
    /// The highest of its records'.
    pub timestamp_ms: i64,
    /// Where its records are in the buffer, compressed or not.
    pub body: Range<usize>,
    pub(in crate::kafka) compression: u16,
    pub(super) count: u32,
    pub(super) timing: Timing,
}

/// How a batch's records get their timestamps.
#[derive(Clone, Copy, Debug)]
pub(super) enum Timing {
    /// Each has its producer's time, as a difference from this.
    Created(i64),
    /// All have this time, at which the broker appended them.
    Appended(i64),
}

/// One message, as ranges of the buffer that it is in.
pub struct Record {
    pub offset: u64,
    pub key: Option<Range<usize>>,
    pub value: Range<usize>,
    pub is_tombstone: bool,
    /// Without their count.
    pub headers: Range<usize>,
    /// Negative if it has none.
    pub timestamp_ms: i64,
}

impl Record {
    #[inline]
    pub(crate) fn entry(self, is_truncated: bool) -> Entry {
        let narrow = |range: Range<usize>| range.start as u32..range.end as u32;
        let Record { offset, key, value, is_tombstone, headers, timestamp_ms } = self;
        let (key, value, headers) = (key.map(narrow), narrow(value), narrow(headers));
        Entry { offset, timestamp_ms, key, value, headers, is_tombstone, is_truncated }
    }
}

/// Where each whole batch is in a fetched buffer. Every format has its length in the same place.
fn places(buffer: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let place_at = |start: usize| {
        let end = start + COUNTED_FROM + buffer.get(start + COUNTED_FROM - 4..start + COUNTED_FROM)?.get_u32() as usize;
        (end <= buffer.len()).then_some(start..end)
    };
    std::iter::successors(place_at(0), move |place| place_at(place.end))
}

/// The offset after a batch, by its unchecked header. The old formats begin with their last offset, not their first.
fn claimed_end(mut batch: &[u8]) -> u64 {
    let is_current = batch.get(COUNTED_FROM + 4) == Some(&FORMAT);
    let delta = batch.get(CHECKED_FROM + 2..CHECKED_FROM + 6).filter(|_| is_current).map_or(0, |mut it| it.get_u32());
    batch.get_u64().saturating_add(u64::from(delta) + 1)
}

impl RecordBatch {
    /// Finds the batches in a fetched buffer. The broker may cut the last one short, and then it is left out. So is one
    /// that cannot be read and all after it, unless it is the first.
    pub fn split(buffer: &[u8]) -> Result<Vec<RecordBatch>, Malformed> {
        let mut batches = Vec::new();
        for place in places(buffer) {
            match RecordBatch::parse(buffer, place) {
                Ok(batch) => batches.push(batch),
                Err(why) if batches.is_empty() => return Err(why),
                Err(_) => break,
            }
        }
        Ok(batches)
    }

    /// Whether it has the producer, the epoch and the sequence numbers of a batch that was sent.
    pub fn is_copy_of(&self, buffer: &[u8], sent: &[u8]) -> bool {
        const STAMP: Range<usize> = HEADER_BYTES - 18..HEADER_BYTES - 4;
        const LAST_OFFSET_DELTA: Range<usize> = CHECKED_FROM + 2..CHECKED_FROM + 6;
        let header = &buffer[self.body.start - HEADER_BYTES..];
        self.kind == Kind::Plain && [STAMP, LAST_OFFSET_DELTA].into_iter().all(|it| header[it.clone()] == sent[it])
    }

    /// Whether a fetched buffer begins with a batch that the broker has not cut short.
    pub fn begins_whole(buffer: &[u8]) -> bool {
        places(buffer).next().is_some()
    }

    /// If a fetched buffer begins with batches that cannot be read: the offset after them. The next sound batch tells
    /// that if there is one, since their own headers may be wrong.
    pub fn end_of_unreadable(buffer: &[u8]) -> Option<u64> {
        let mut end = None;
        for place in places(buffer) {
            match RecordBatch::parse(buffer, place.clone()) {
                Ok(sound) => return end.and(Some(sound.offsets.start)),
                Err(_) => end = Some(claimed_end(&buffer[place])),
            }
        }
        end
    }

    fn parse(buffer: &[u8], place: Range<usize>) -> Result<RecordBatch, Malformed> {
        let bytes = &buffer[place.clone()];
        let mut header = bytes.get(..CHECKED_FROM).ok_or(Malformed::Layout)?;
        let (base_offset, _length, leader_epoch) = (header.get_i64(), header.get_u32(), header.get_i32());
        let (format, checksum) = (header.get_u8(), header.get_u32());
        if format != FORMAT {
            return Err(Malformed::Format(format));
        }
        if checksum != tarn_protocol::wire::checksum(&bytes[CHECKED_FROM..]) {
            return Err(Malformed::Checksum);
        }

        let mut header = bytes.get(CHECKED_FROM..HEADER_BYTES).ok_or(Malformed::Layout)?;
        let (attributes, last_offset_delta) = (header.get_u16(), header.get_u32());
        let (first_ms, last_ms) = (header.get_i64(), header.get_i64());
        let (producer_id, producer_epoch, first_sequence) = (header.get_i64(), header.get_i16(), header.get_i32());
        let base_offset = u64::try_from(base_offset).map_err(|_| Malformed::Layout)?;
        let mut batch = RecordBatch {
            offsets: base_offset..base_offset + u64::from(last_offset_delta) + 1,
            leader_epoch,
            producer_id,
            producer_epoch,
            next_sequence: first_sequence.wrapping_add_unsigned(last_offset_delta).wrapping_add(1) & i32::MAX,
            timestamp_ms: last_ms,
            kind: if attributes & TRANSACTIONAL_BIT == 0 { Kind::Plain } else { Kind::Transactional },
            body: place.start + HEADER_BYTES..place.end,
            compression: attributes & COMPRESSION_BITS,
            count: header.get_u32(),
            timing: if attributes & APPEND_TIME_BIT == 0 {
                Timing::Created(first_ms)
            } else {
                Timing::Appended(last_ms)
            },
        };
        if attributes & CONTROL_BIT != 0 {
            batch.kind = batch.control_kind(buffer)?;
        }
        Ok(batch)
    }

    /// A control record's key is a version and a type, two bytes each.
    fn control_kind(&self, buffer: &[u8]) -> Result<Kind, Malformed> {
        let key = self.records(buffer, self.body.clone()).next().transpose()?.and_then(|record| record.key);
        Ok(match key.map(|key| &buffer[key]) {
            Some([_, _, 0, 0, ..]) => Kind::Abort,
            Some([_, _, 0, 1, ..]) => Kind::Commit,
            _ => Kind::Other,
        })
    }

    /// The value of the last header of this name on the message at the batch's last offset, if that is still there.
    pub fn last_header(&self, buffer: &[u8], name: &str) -> Result<Option<Vec<u8>>, Malformed> {
        let mut plain = Vec::new();
        let body = self.decompress(buffer, &mut plain)?;
        let Some(last) = self.records(&plain, body).last().transpose()? else { return Ok(None) };
        let named = Headers::from_encoded(&plain[last.headers]).all().filter(|(it, _)| *it == name.as_bytes());
        let found = named.last().and_then(|(_, value)| value);
        Ok(found.filter(|_| last.offset + 1 == self.offsets.end).map(<[u8]>::to_vec))
    }

    pub fn is_compressed(&self) -> bool {
        self.compression != 0
    }

    /// Appends its records, uncompressed, to `plain`, and tells where they are in it.
    pub fn decompress(&self, buffer: &[u8], plain: &mut Vec<u8>) -> Result<Range<usize>, Malformed> {
        let start = plain.len();
        decompress(self.compression, &buffer[self.body.clone()], plain)?;
        Ok(start..plain.len())
    }

    /// Its records, given where they are to be found uncompressed.
    pub fn records(&self, buffer: &[u8], body: Range<usize>) -> impl Iterator<Item = Result<Record, Malformed>> {
        let mut cursor = Cursor { bytes: &buffer[..body.end], at: body.start };
        (0..self.count).map(move |_| cursor.record(&self.offsets, self.timing).ok_or(Malformed::Layout))
    }
}

pub(super) struct Cursor<'a> {
    bytes: &'a [u8],
    at: usize,
}

impl<'a> Cursor<'a> {
    pub fn new(bytes: &'a [u8], at: usize) -> Self {
        Cursor { bytes, at }
    }

    fn record(&mut self, offsets: &Range<u64>, timing: Timing) -> Option<Record> {
        let place = self.sized()??;
        Cursor::new(&self.bytes[..place.end], place.start).fields(offsets, timing, false)
    }

    /// The record whose fields are the rest of the bytes or, if it `is_truncated`, begin with them.
    #[inline(always)]
    pub fn fields(mut self, offsets: &Range<u64>, timing: Timing, is_truncated: bool) -> Option<Record> {
        // The record's attributes, its first byte, are unused.
        self.at += 1;
        let timestamp_ms = match (timing, self.varint()?) {
            (Timing::Created(first_ms), delta_ms) => first_ms.wrapping_add(delta_ms),
            (Timing::Appended(time_ms), _) => time_ms,
        };
        let offset = offsets.start.checked_add_signed(self.varint()?).filter(|offset| offsets.contains(offset))?;
        if is_truncated {
            let (key, value) = (self.start_of_sized(), self.start_of_sized().unwrap_or_default());
            return Some(Record { offset, key, value, is_tombstone: false, headers: 0..0, timestamp_ms });
        }
        let (key, value, _header_count) = (self.sized()?, self.sized()?, self.varint()?);
        let (is_tombstone, headers) = (value.is_none(), self.at..self.bytes.len());
        Some(Record { offset, key, value: value.unwrap_or_default(), is_tombstone, headers, timestamp_ms })
    }

    /// A length, and as many of those bytes as are there.
    fn start_of_sized(&mut self) -> Option<Range<usize>> {
        let length = usize::try_from(self.varint()?).ok()?;
        let place = self.at..self.at.saturating_add(length).min(self.bytes.len());
        self.at = place.end;
        Some(place)
    }

    /// A length and that many bytes. The inner `None` is Kafka's null.
    fn sized(&mut self) -> Option<Option<Range<usize>>> {
        let Ok(length) = usize::try_from(self.varint()?) else { return Some(None) };
        let place = self.at..self.at.checked_add(length).filter(|end| *end <= self.bytes.len())?;
        self.at = place.end;
        Some(Some(place))
    }

    pub fn varint(&mut self) -> Option<i64> {
        let mut zigzag = 0u64;
        for group in 0..10 {
            let byte = *self.bytes.get(self.at)?;
            self.at += 1;
            zigzag |= u64::from(byte & 0x7f) << (7 * group);
            if byte < 0x80 {
                return Some((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64));
            }
        }
        None
    }
}
