//! Reading record batches. Any bytes at all give records or an error, never a panic.

use super::decompress::decompress;
use super::{CHECKED_FROM, COMPRESSION_BITS, CONTROL_BIT, COUNTED_FROM, FORMAT, HEADER_BYTES, TRANSACTIONAL_BIT};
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

impl Malformed {
    /// Whether the batch may be sound, and only needs reading as a [`LargeBatch`](super::LargeBatch).
    pub fn is_too_large(&self) -> bool {
        matches!(self, Malformed::Compression(error) if error.kind() == std::io::ErrorKind::FileTooLarge)
    }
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
    pub kind: Kind,
    /// The highest of its records'.
    pub timestamp_ms: i64,
    /// Where its records are in the buffer, compressed or not.
    pub body: Range<usize>,
    pub(super) compression: u16,
    pub(super) count: u32,
}

/// One message, as ranges of the buffer that it is in.
pub struct Record {
    pub offset: u64,
    pub key: Option<Range<usize>>,
    pub value: Range<usize>,
    /// Their number, and then each one.
    pub headers: Range<usize>,
}

impl RecordBatch {
    /// Finds the batches in a fetched buffer. The broker may cut the last one short, and then it is left out.
    pub fn split(buffer: &[u8]) -> Result<Vec<RecordBatch>, Malformed> {
        let mut batches = Vec::new();
        let mut start = 0;
        while let Some(mut length) = buffer.get(start + COUNTED_FROM - 4..start + COUNTED_FROM) {
            let end = start + COUNTED_FROM + length.get_u32() as usize;
            if end > buffer.len() {
                break;
            }
            batches.push(RecordBatch::parse(buffer, start..end)?);
            start = end;
        }
        Ok(batches)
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
        let (_first_timestamp_ms, timestamp_ms) = (header.get_i64(), header.get_i64());
        let (producer_id, producer_epoch, _first_sequence) = (header.get_i64(), header.get_i16(), header.get_i32());
        let base_offset = u64::try_from(base_offset).map_err(|_| Malformed::Layout)?;
        let mut batch = RecordBatch {
            offsets: base_offset..base_offset + u64::from(last_offset_delta) + 1,
            leader_epoch,
            producer_id,
            producer_epoch,
            timestamp_ms,
            kind: if attributes & TRANSACTIONAL_BIT == 0 { Kind::Plain } else { Kind::Transactional },
            body: place.start + HEADER_BYTES..place.end,
            compression: attributes & COMPRESSION_BITS,
            count: header.get_u32(),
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
        let mut fields = Cursor { bytes: &plain[..last.headers.end], at: last.headers.start };
        let mut found = None;
        for _ in 0..fields.varint().ok_or(Malformed::Layout)? {
            let (key, value) = fields.sized().zip(fields.sized()).ok_or(Malformed::Layout)?;
            found = value.filter(|_| key.is_some_and(|key| plain[key] == *name.as_bytes())).or(found);
        }
        Ok(found.filter(|_| last.offset + 1 == self.offsets.end).map(|value| plain[value].to_vec()))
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
        (0..self.count).map(move |_| cursor.record(&self.offsets).ok_or(Malformed::Layout))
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

    fn record(&mut self, offsets: &Range<u64>) -> Option<Record> {
        let place = self.sized()??;
        Cursor::new(&self.bytes[..place.end], place.start).fields(offsets, false)
    }

    /// The record whose fields are the rest of the bytes or, if it `is_truncated`, begin with them.
    #[inline(always)]
    pub fn fields(mut self, offsets: &Range<u64>, is_truncated: bool) -> Option<Record> {
        // The record's attributes, its first byte, are unused.
        self.at += 1;
        let _timestamp_delta = self.varint()?;
        let offset = offsets.start.checked_add_signed(self.varint()?).filter(|offset| offsets.contains(offset))?;
        if is_truncated {
            return Some(Record {
                headers: self.bytes.len()..self.bytes.len(),
                offset,
                key: self.start_of_sized(),
                value: self.start_of_sized().unwrap_or_default(),
            });
        }
        let (key, value) = (self.sized()?, self.sized()?.unwrap_or_default());
        Some(Record { offset, key, value, headers: self.at..self.bytes.len() })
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
