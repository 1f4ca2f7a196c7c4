//! How the messages of a stream become records, and records become messages.
//!
//! [`Json`] and [`Raw`] are built in, and the features `avro` and `protobuf` add `Avro` and `Protobuf`, which work with a
//! [`SchemaRegistry`]. [`WithMetadata`] adds to any format a message's key, headers, timestamp, partition and offset,
//! and tombstones. [`Debezium`] reads the changes of a database's table.
//! For another format, implement [`Decode`], [`Encode`] or both:
//!
//! ```
//! use tarn::format::{Decode, Draft, Encode, Message};
//!
//! struct Text;
//!
//! impl Decode<String> for Text {
//!     fn decode(&self, message: Message<'_>) -> Result<String, tarn::Error> {
//!         Ok(str::from_utf8(message.payload()?)?.to_owned())
//!     }
//! }
//!
//! impl Encode<String> for Text {
//!     fn encode(&self, text: &String, draft: &mut Draft) -> Result<(), tarn::Error> {
//!         draft.value().extend(text.bytes());
//!         Ok(())
//!     }
//! }
//! ```

#[cfg(feature = "avro")]
mod avro;
#[cfg_attr(not(all(feature = "avro", feature = "protobuf")), allow(dead_code))]
mod framing;
mod patience;
#[cfg(feature = "protobuf")]
mod protobuf;
#[cfg_attr(not(all(feature = "avro", feature = "protobuf")), allow(dead_code))]
mod registry;
#[cfg_attr(not(all(feature = "avro", feature = "protobuf")), allow(dead_code))]
mod schemas;

#[cfg(feature = "avro")]
pub use avro::{Avro, AvroBuilder, AvroScalar, AvroShape, AvroValue};
#[cfg(feature = "protobuf")]
pub use protobuf::{Protobuf, ProtobufReader, ProtobufWithoutRegistry, ProtobufWriter};
pub use registry::SchemaRegistry;
pub use schemas::Schemas;

use crate::Error;
use crate::encoding::{fingerprint, write_stand_in};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tarn_connectors::RESERVED_HEADER;
pub use tarn_connectors::{Headers, without_byte_order_mark};

mod changelog;
pub(crate) mod debezium;
mod envelope;
mod json;
mod kafka_key;
mod message;
mod rejected;
pub(crate) mod row;

pub use changelog::{Changelog, TimedChangelog};
pub use debezium::{Debezium, DebeziumRows};
pub use envelope::{Envelope, WithMetadata};
pub(crate) use json::from_json;
pub use kafka_key::KafkaKey;
pub use message::{Header, Message, RawMessage};
pub use rejected::Rejected;
pub use row::Row;

pub(crate) const NOT_FINITE: &str =
    "it has NaN or an infinity, which JSON cannot hold; put None or a number in its place";

/// A format that a source can read.
#[diagnostic::on_unimplemented(
    note = "`Protobuf` by itself is no format; write `Protobuf::reader(&registry, NAME)`, `Protobuf::with_ids([ID])`, or \
            `Protobuf::one_type()` if the stream has no other type"
)]
pub trait Decode<T>: Send + Sync + 'static {
    /// The record in `message`, or why there is none. The same message must always give the same result.
    fn decode(&self, message: Message<'_>) -> Result<T, Error>;

    /// The record in one row of a file, for `tarn backfill`. By default the row's [payload](Row::payload) is decoded as a
    /// message's value. To take the record's fields from the columns instead, give [`Row::parse`].
    /// A format that wraps another passes this call on.
    fn decode_row(&self, row: Row<'_>) -> Result<T, Error> {
        self.decode(Message::new(row.key_bytes()?.as_deref(), &row.payload()?))
    }

    /// Whether a tombstone deletes a key, so that its source must miss none.
    #[doc(hidden)]
    fn is_changelog(&self) -> bool {
        false
    }

    /// What is to go on in place of a record that a backfill has counted, if anything is.
    #[doc(hidden)]
    fn as_counted(&self, _record: T) -> Option<T> {
        None
    }

    /// A record as JSON, if its type cannot say what is in it.
    #[doc(hidden)]
    fn json_of(&self, _record: &T) -> Option<Vec<u8>> {
        None
    }

    /// One task's own copy, for a format that needs what that task has learned from a schema registry.
    /// A format that wraps another passes this call on, and wraps the result.
    fn for_task(&self, _schemas: &mut Schemas) -> Option<Self>
    where
        Self: Sized,
    {
        None
    }
}

/// A format that a sink can write.
pub trait Encode<T>: Send + Sync + 'static {
    /// Fills in `draft` for `record`. An error makes it a dead letter, or else stops the job.
    fn encode(&self, record: &T, draft: &mut Draft) -> Result<(), Error>;

    /// The same for `tarn backfill`, which makes columns of a value that is JSON, and has no schema registry.
    /// A format that wraps another passes this call on.
    fn encode_row(&self, record: &T, draft: &mut Draft) -> Result<(), Error> {
        self.encode(record, draft)
    }

    /// One task's own copy, for a format that needs its schema's id in a schema registry.
    /// A format that wraps another passes this call on, and wraps the result.
    fn for_task(&self, _stream: &str, _schemas: &mut Schemas) -> Option<Self>
    where
        Self: Sized,
    {
        None
    }

    /// How to do without a `HashMap`, if a job is to be refused whose records for this format have one.
    /// A format that wraps another passes this call on.
    fn remedy_for_hash_map(&self) -> Option<&'static str> {
        None
    }
}

/// A message that is being written. It starts with an empty value, and with the record's key if the stream is keyed.
///
/// The key is there in the job's [`KeyEncoding`](crate::KeyEncoding).
#[derive(Default)]
pub struct Draft {
    has_key: bool,
    key: Vec<u8>,
    value: Vec<u8>,
    is_tombstone: bool,
    headers: Vec<u8>,
    /// If it is a [`Rejected`], the partition and the offset that it was read from.
    reject_of: Option<(u32, u64)>,
}

impl Draft {
    /// Replaces the key, which decides the message's partition.
    #[inline]
    pub fn set_key(&mut self, key: Option<&[u8]>) {
        self.has_key = key.is_some();
        self.key.clear();
        crate::encoding::append(key.unwrap_or_default(), &mut self.key);
    }

    /// The value, to append to.
    #[inline]
    pub fn value(&mut self) -> &mut Vec<u8> {
        &mut self.value
    }

    /// Makes the value null, whatever is appended to it. In a compacted topic that deletes the key.
    pub fn set_tombstone(&mut self) {
        self.is_tombstone = true;
    }

    /// Adds a header after any others. Names may repeat. It fails for the name `tarn`, which is reserved.
    pub fn add_header(&mut self, name: &str, value: Option<&[u8]>) -> Result<(), Error> {
        if name == RESERVED_HEADER {
            return Err(format!("the header name \"{name}\" is reserved for Tarn's own use; choose another").into());
        }
        Headers::append(&mut self.headers, name, value);
        Ok(())
    }

    fn add_headers(&mut self, headers: &[Header]) -> Result<(), Error> {
        headers.iter().try_for_each(|header| self.add_header(&header.name, header.value.as_deref()))
    }

    fn remove_headers(&mut self, name: &str) {
        if !self.headers.is_empty() && Headers::from_encoded(&self.headers).get(name).is_some() {
            let all = std::mem::take(&mut self.headers);
            let others = Headers::from_encoded(&all).iter().filter(|(other, _)| *other != name);
            others.for_each(|(other, value)| Headers::append(&mut self.headers, other, value));
        }
    }

    /// The message as it stands, as a source would read it if it were the first of its stream.
    #[inline]
    pub fn message(&self) -> Message<'_> {
        Message::at(0, 0, self.stored())
    }

    #[inline]
    pub(crate) fn stored(&self) -> tarn_connectors::Message<'_> {
        tarn_connectors::Message {
            key: self.has_key.then_some(&self.key),
            value: if self.is_tombstone { &[] } else { &self.value },
            is_tombstone: self.is_tombstone,
            headers: Headers::from_encoded(&self.headers),
            timestamp_ms: None,
        }
    }

    /// Starts the next message.
    #[inline]
    pub(crate) fn reset(&mut self, key: Option<&[u8]>) {
        self.set_key(key);
        self.value.clear();
        self.headers.clear();
        (self.is_tombstone, self.reject_of) = (false, None);
    }
}

/// One JSON document in each message's value. A record with NaN or an infinity cannot be written.
/// An integer beyond 64 bits cannot be read into a `serde_json::Value`, which would round it.
///
/// A message's field also fills one whose name differs by case, spaces, `_` or `-`. A message that has fields, and none of the
/// record's, cannot be read, unless it is the value of a [`Changelog`].
#[derive(Clone, Copy, Debug)]
pub struct Json;

impl<T: DeserializeOwned> Decode<T> for Json {
    fn decode_row(&self, row: Row<'_>) -> Result<T, Error> {
        row.parse_record()
    }

    fn decode(&self, message: Message<'_>) -> Result<T, Error> {
        Ok(json::from_message(without_byte_order_mark(message.payload()?), !message.is_of_table)?)
    }
}

impl<T: Serialize> Encode<T> for Json {
    fn encode(&self, record: &T, draft: &mut Draft) -> Result<(), Error> {
        let print = fingerprint::of_json(record);
        if !write_stand_in(print, draft.value()) {
            serde_json::to_writer(draft.value(), record)?;
        }
        if print.has_non_finite {
            return Err(NOT_FINITE.into());
        }
        Ok(())
    }
}

/// Bytes as they are: a whole [`RawMessage`], a `Vec<u8>` for the value alone, or the message of a [`Rejected`].
#[derive(Clone, Copy, Debug)]
pub struct Raw;

impl Decode<RawMessage> for Raw {
    fn decode(&self, message: Message<'_>) -> Result<RawMessage, Error> {
        Ok(message.into())
    }
}

impl Decode<Vec<u8>> for Raw {
    fn decode(&self, message: Message<'_>) -> Result<Vec<u8>, Error> {
        Ok(message.payload()?.to_vec())
    }
}

impl Encode<Vec<u8>> for Raw {
    fn encode(&self, value: &Vec<u8>, draft: &mut Draft) -> Result<(), Error> {
        draft.value().extend_from_slice(value);
        Ok(())
    }
}

impl Encode<RawMessage> for Raw {
    fn encode(&self, message: &RawMessage, draft: &mut Draft) -> Result<(), Error> {
        draft.set_key(message.key.as_deref());
        draft.add_headers(&message.headers)?;
        if message.is_tombstone {
            draft.set_tombstone();
        }
        self.encode(&message.value, draft)
    }
}
