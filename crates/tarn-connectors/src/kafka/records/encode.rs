//! Writing a record batch.

use super::{CHECKED_FROM, COUNTED_FROM, FORMAT, HEADER_BYTES, TRANSACTIONAL_BIT};
use crate::Message;
use bytes::{BufMut, Bytes};

/// The most that a record takes beyond its key and value.
const RECORD_OVERHEAD_BYTES_MAX: usize = 23;

/// Puts a batch in a transaction, and lets the broker recognise it if it is sent twice.
#[derive(Clone, Copy, Debug)]
pub struct Stamp {
    pub producer_id: i64,
    pub producer_epoch: i16,
    pub first_sequence: i32,
}

/// An uncompressed batch that is being filled.
pub struct BatchBuilder {
    bytes: Vec<u8>,
    count: i32,
}

impl BatchBuilder {
    pub fn new() -> BatchBuilder {
        BatchBuilder { bytes: vec![0; HEADER_BYTES], count: 0 }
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

    pub fn push(&mut self, Message { key, value }: Message<'_>) {
        let key_length = key.map_or(-1, |key| key.len() as i64);
        let key = key.unwrap_or_default();
        let (offset_delta, value_length) = (i64::from(self.count), value.len() as i64);
        let varints_bytes = varint_bytes(offset_delta) + varint_bytes(key_length) + varint_bytes(value_length);
        // The attributes, the timestamp delta and the number of headers are a zero byte each.
        let length = 3 + varints_bytes + key.len() + value.len();

        let bytes = &mut self.bytes;
        put_varint(bytes, length as i64);
        bytes.extend_from_slice(&[0, 0]);
        put_varint(bytes, offset_delta);
        put_varint(bytes, key_length);
        bytes.extend_from_slice(key);
        put_varint(bytes, value_length);
        bytes.extend_from_slice(value);
        bytes.push(0);
        self.count += 1;
    }

    /// Fills in the header. A batch without a stamp is outside any transaction.
    pub fn finish(mut self, stamp: Option<Stamp>, now_ms: i64) -> Bytes {
        let attributes = if stamp.is_some() { TRANSACTIONAL_BIT } else { 0 };
        let stamp = stamp.unwrap_or(Stamp { producer_id: -1, producer_epoch: -1, first_sequence: -1 });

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
