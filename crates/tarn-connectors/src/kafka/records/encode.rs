//! Writing a record batch.

use super::{CHECKED_FROM, COUNTED_FROM, Compression, FORMAT, HEADER_BYTES, TRANSACTIONAL_BIT};
use crate::{Headers, Message};
use bytes::{BufMut, Bytes};

/// The most that a record takes beyond its key, value and headers.
const RECORD_OVERHEAD_BYTES_MAX: usize = 36;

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
    last: LastRecord,
    /// The first and the highest, if its messages have timestamps. They must all have one, or none.
    timestamps_ms: Option<(i64, i64)>,
    compression: Compression,
}

/// Where the parts of a batch's last record begin.
#[derive(Clone, Copy, Default)]
struct LastRecord {
    length_at: usize,
    fields_at: usize,
    header_count_at: usize,
    header_count: i64,
}

impl Default for BatchBuilder {
    fn default() -> BatchBuilder {
        BatchBuilder::new()
    }
}

impl BatchBuilder {
    pub fn new() -> BatchBuilder {
        BatchBuilder {
            bytes: vec![0; HEADER_BYTES],
            count: 0,
            last: LastRecord::default(),
            timestamps_ms: None,
            compression: Compression::None,
        }
    }

    /// How many messages it has.
    pub fn count(&self) -> i32 {
        self.count
    }

    /// Its size if it is not compressed.
    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Whether it would still be within `size_bytes_max` with `message` added.
    pub fn has_room(&self, message: Message<'_>, size_bytes_max: usize) -> bool {
        self.bytes.len() + message.size_bytes() + RECORD_OVERHEAD_BYTES_MAX <= size_bytes_max
    }

    pub fn push(&mut self, message: Message<'_>) {
        let length_of = |field: Option<&[u8]>| field.map_or(-1, |bytes| bytes.len() as i64);
        let (key_length, value_length) = (length_of(message.key), length_of(message.nullable_value()));
        let (key, value) = (message.key.unwrap_or_default(), message.nullable_value().unwrap_or_default());
        let (offset_delta, headers) = (i64::from(self.count), message.headers.encoded());
        let header_count = if headers.is_empty() { 0 } else { message.headers.all().count() as i64 };
        let timestamp_delta = message.timestamp_ms.map_or(0, |time_ms| self.note_timestamp(time_ms as i64));
        let varints = [timestamp_delta, offset_delta, key_length, value_length, header_count];
        // The attributes are one zero byte.
        let length = 1 + varints.map(varint_bytes).iter().sum::<usize>() + key.len() + value.len() + headers.len();

        let bytes = &mut self.bytes;
        let length_at = bytes.len();
        put_varint(bytes, length as i64);
        let fields_at = bytes.len();
        bytes.push(0);
        put_varint(bytes, timestamp_delta);
        put_varint(bytes, offset_delta);
        put_varint(bytes, key_length);
        message.key.into_iter().for_each(|key| bytes.extend_from_slice(key));
        put_varint(bytes, value_length);
        bytes.extend_from_slice(value);
        self.last = LastRecord { length_at, fields_at, header_count_at: bytes.len(), header_count };
        put_varint(bytes, header_count);
        if header_count > 0 {
            bytes.extend_from_slice(headers);
        }
        self.count += 1;
    }

    /// Gives its difference from the first.
    fn note_timestamp(&mut self, time_ms: i64) -> i64 {
        let (first_ms, highest_ms) = self.timestamps_ms.get_or_insert((time_ms, time_ms));
        *highest_ms = time_ms.max(*highest_ms);
        time_ms - *first_ms
    }

    /// Gives the last message this header, after its own. Call it once at most.
    pub fn add_header_to_last(&mut self, name: &str, value: &[u8]) {
        let LastRecord { length_at, fields_at, header_count_at, header_count } = self.last;
        let mut record = self.bytes[fields_at..header_count_at].to_vec();
        put_varint(&mut record, header_count + 1);
        record.extend_from_slice(&self.bytes[header_count_at + varint_bytes(header_count)..]);
        Headers::append(&mut record, name, Some(value));
        self.bytes.truncate(length_at);
        put_varint(&mut self.bytes, record.len() as i64);
        self.bytes.extend_from_slice(&record);
    }

    /// Has the batch compressed when it is finished, if that makes it smaller.
    pub fn compressed(self, compression: Compression) -> BatchBuilder {
        BatchBuilder { compression, ..self }
    }

    /// About how large the batch is once a broker has compressed it anew, for a topic that has this codec and level.
    pub fn size_at_broker(&self, codec: Compression, level: Option<i32>) -> usize {
        let plain = &self.bytes[HEADER_BYTES..];
        HEADER_BYTES + codec.size_at_broker(plain, level).unwrap_or(plain.len())
    }

    /// Fills in the header. A batch without a stamp may be appended twice. `now_ms` is for messages without timestamps.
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
        let (first_ms, highest_ms) = self.timestamps_ms.unwrap_or((now_ms, now_ms));
        checked.put_i64(first_ms);
        checked.put_i64(highest_ms);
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
    tarn_protocol::varint::put(zigzag(number), bytes);
}
