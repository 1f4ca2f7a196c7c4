//! A batch that is too large to unpack whole, read as a stream. A few kilobytes can stand for gigabytes.

use super::decode::{Cursor, Malformed, RecordBatch, Timing};
use super::decompress::stream;
use crate::{Batch, MESSAGE_BYTES_MAX};
use bytes::Bytes;
use std::io::{BufReader, Read, copy, sink};
use std::ops::Range;

/// A [`Batch`] takes no more records once this much has been unpacked for it.
const PART_BYTES: usize = 1 << 20;
/// What is kept of a record that is too large.
const START_BYTES: usize = 1 << 10;
const VARINT_BYTES_MAX: usize = 10;

pub struct LargeBatch {
    plain: BufReader<Box<dyn Read + Send + Sync>>,
    offsets: Range<u64>,
    timing: Timing,
    records_left: u32,
    /// An uncompressed batch has none, since its messages are handed out whole when no neighbour is compressed.
    record_bytes_max: usize,
}

impl LargeBatch {
    pub fn open(batch: &RecordBatch, buffer: &Bytes) -> Result<LargeBatch, Malformed> {
        Ok(LargeBatch {
            plain: BufReader::new(stream(batch.compression, buffer.slice(batch.body.clone()))?),
            offsets: batch.offsets.clone(),
            timing: batch.timing,
            records_left: batch.count,
            record_bytes_max: if batch.is_compressed() { MESSAGE_BYTES_MAX } else { usize::MAX },
        })
    }

    pub fn is_finished(&self) -> bool {
        self.records_left == 0
    }

    /// Its next messages from offset `from` on. Whether one is truncated depends on that message alone, and not on
    /// where reading began, so a replay sees the same.
    pub fn next_part(&mut self, from: u64) -> Result<Batch, Malformed> {
        let (mut plain, mut records, mut unpacked_bytes) = (Vec::new(), Vec::new(), 0);
        while !self.is_finished() && unpacked_bytes < PART_BYTES {
            let (start, size_bytes) = (plain.len(), self.read_length()?);
            let is_truncated = size_bytes > self.record_bytes_max;
            let kept_bytes = if is_truncated { START_BYTES } else { size_bytes };
            let mut rest = self.plain.by_ref().take(size_bytes as u64);
            rest.by_ref().take(kept_bytes as u64).read_to_end(&mut plain)?;
            copy(&mut rest, &mut sink())?;
            let fields = Cursor::new(&plain, start).fields(&self.offsets, self.timing, is_truncated);
            let record = fields.filter(|_| rest.limit() == 0).ok_or(Malformed::Layout)?;
            self.records_left -= 1;
            if record.offset < from {
                plain.truncate(start);
            } else {
                records.push(record.entry(is_truncated));
                unpacked_bytes += size_bytes;
            }
        }
        let mut messages = Batch::new(plain.into());
        records.into_iter().for_each(|entry| messages.push(entry));
        Ok(messages)
    }

    fn read_length(&mut self) -> Result<usize, Malformed> {
        let mut varint = [0; VARINT_BYTES_MAX];
        for byte in &mut varint {
            self.plain.read_exact(std::slice::from_mut(byte))?;
            if *byte < 0x80 {
                break;
            }
        }
        let length = Cursor::new(&varint, 0).varint().and_then(|length| i32::try_from(length).ok());
        length.and_then(|length| usize::try_from(length).ok()).ok_or(Malformed::Layout)
    }
}

#[cfg(test)]
mod tests {
    use super::super::{BatchBuilder, HEADER_BYTES};
    use super::*;
    use crate::Message;

    #[test]
    fn the_same_messages_are_truncated_wherever_reading_begins() {
        let (mut builder, sizes) = (BatchBuilder::new(), [3, 2 << 20, MESSAGE_BYTES_MAX + 1, 5]);
        sizes.iter().for_each(|size| builder.push(Message::new(Some(b"key"), &vec![7; *size])));
        let plain = builder.finish(None, 0);
        let packed = Bytes::from(zstd::encode_all(&plain[HEADER_BYTES..], 1).unwrap());
        let batch = RecordBatch::split(&plain).unwrap().remove(0);
        let batch = RecordBatch { compression: 4, body: 0..packed.len(), ..batch };
        for from in 0..4 {
            let (mut large, mut seen) = (LargeBatch::open(&batch, &packed).unwrap(), Vec::new());
            while !large.is_finished() {
                let part = large.next_part(from).unwrap();
                assert!(part.size_bytes() < 3 << 20);
                for at in 0..part.len() {
                    assert_eq!(part.message(at).key, Some(&b"key"[..]));
                    seen.push((part.offset(at), (!part.is_truncated(at)).then(|| part.message(at).value.len())));
                }
            }
            assert_eq!(seen, [(0, Some(3)), (1, Some(2 << 20)), (2, None), (3, Some(5))][from as usize..]);
        }
    }
}
