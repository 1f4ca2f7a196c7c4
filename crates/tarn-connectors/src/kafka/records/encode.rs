//! Writing a record batch.

use super::{CHECKED_FROM, COUNTED_FROM, Compression, FORMAT, HEADER_BYTES, TRANSACTIONAL_BIT};
use crate::Message;
use bytes::{BufMut, Bytes};

/// The most that a record takes beyond its key and value.
const RECORD_OVERHEAD_BYTES_MAX: usize = 23;

/// Lets the broker recognise a batch that is sent twice, and refuse one from a writer that has been fenced.
#[derive(Clone, Copy, Debug)]
pub struct Stamp {
    pub producer_id: i64,
    pub producer_epoch: i16,
    pub first_sequence: i32,
    pub is_transactional: bool,
}

/// A batch that is being filled.
pub struct BatchBuilder {
    bytes: Vec<u8>,
    count: i32,
    /// Where its last record begins, and where the part after that record's length does.
    last: (usize, usize),
    compression: Compression,
}

impl BatchBuilder {
    pub fn new() -> BatchBuilder {
        BatchBuilder { bytes: vec![0; HEADER_BYTES], count: 0, last: (0, 0), compression: Compression::None }
    }

    /// How many messages it has.
    pub fn count(&self) -> i32 {
        self.count
    }

    /// Whether it would still be within `size_bytes_max` with `message` added.
    pub fn has_room(&self, message: Message<'_>, size_bytes_max: usize) -> bool {
        let size_bytes = message.key.map_or(0, <[u8]>::len) + message.value.len() + RECORD_OVERHEAD_BYTES_MAX;
        self.bytes.len() + size_bytes <= size_bytes_max
    }

    pub fn push(&mut self, Message { key, value, .. }: Message<'_>) {
        let key_length = key.map_or(-1, |key| key.len() as i64);
        let key = key.unwrap_or_default();
        let (offset_delta, value_length) = (i64::from(self.count), value.len() as i64);
        let varints_bytes = varint_bytes(offset_delta) + varint_bytes(key_length) + varint_bytes(value_length);
        // The attributes, the timestamp delta and the number of headers are a zero byte each.
        let length = 3 + varints_bytes + key.len() + value.len();

        let bytes = &mut self.bytes;
        let start = bytes.len();
        put_varint(bytes, length as i64);
        self.last = (start, bytes.len());
        bytes.extend_from_slice(&[0, 0]);
        put_varint(bytes, offset_delta);
        put_varint(bytes, key_length);
        bytes.extend_from_slice(key);
        put_varint(bytes, value_length);
        bytes.extend_from_slice(value);
        bytes.push(0);
        self.count += 1;
    }

    /// Gives the last message, which has no header yet, this one.
    pub fn add_header_to_last(&mut self, name: &str, value: &[u8]) {
        let mut record = self.bytes.split_off(self.last.1);
        record.pop();
        put_varint(&mut record, 1);
        for field in [name.as_bytes(), value] {
            put_varint(&mut record, field.len() as i64);
            record.extend_from_slice(field);
        }
        self.bytes.truncate(self.last.0);
        put_varint(&mut self.bytes, record.len() as i64);
        self.bytes.extend_from_slice(&record);
    }

    /// Has the batch compressed when it is finished, if that makes it smaller.
    pub fn compressed(self, compression: Compression) -> BatchBuilder {
        BatchBuilder { compression, ..self }
    }

    /// Fills in the header. A batch without a stamp may be appended twice.
    pub fn finish(mut self, stamp: Option<Stamp>, now_ms: i64) -> Bytes {
        let unstamped = Stamp { producer_id: -1, producer_epoch: -1, first_sequence: -1, is_transactional: false };
        let stamp = stamp.unwrap_or(unstamped);
        let mut attributes = if stamp.is_transactional { TRANSACTIONAL_BIT } else { 0 };
        if self.compression != Compression::None {
            let mut packed = vec![0; HEADER_BYTES];
            if self.compression.pack(&self.bytes[HEADER_BYTES..], &mut packed).is_ok()
                && packed.len() < self.bytes.len()
            {
                (self.bytes, attributes) = (packed, attributes | self.compression as u16);
            }
        }

        let mut checked = &mut self.bytes[CHECKED_FROM..HEADER_BYTES];
        checked.put_u16(attributes);
        checked.put_i32(self.count - 1);
        checked.put_i64(now_ms);
        checked.put_i64(now_ms);
        checked.put_i64(stamp.producer_id);
        checked.put_i16(stamp.producer_epoch);
        checked.put_i32(stamp.first_sequence);
        checked.put_i32(self.count);

        let checksum = tarn_protocol::wire::checksum(&self.bytes[CHECKED_FROM..]);
        let length = self.bytes.len() - COUNTED_FROM;
        // The broker fills in the base offset and the leader epoch.
        let mut front = &mut self.bytes[..CHECKED_FROM];
        front.put_i64(0);
        front.put_i32(length as i32);
        front.put_i32(-1);
        front.put_u8(FORMAT);
        front.put_u32(checksum);
        self.bytes.into()
    }
}

fn zigzag(number: i64) -> u64 {
    ((number << 1) ^ (number >> 63)) as u64
}

fn varint_bytes(number: i64) -> usize {
    (zigzag(number) | 1).ilog2() as usize / 7 + 1
}

fn put_varint(bytes: &mut Vec<u8>, number: i64) {
    let mut rest = zigzag(number);
    while rest >= 0x80 {
        bytes.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    bytes.push(rest as u8);
}
