//! How the messages of a stream become records, and records become messages.
//!
//! [`Json`] and [`Raw`] are built in, and the features `avro` and `protobuf` add `Avro` and `Protobuf`, which work with a
//! [`SchemaRegistry`]. For another format, implement [`Decode`], [`Encode`] or both:
//!
//! ```
//! use tarn::format::{Decode, Draft, Encode, Message};
//!
//! struct Text;
//!
//! impl Decode<String> for Text {
//!     fn decode(&self, message: Message<'_>) -> Result<String, tarn::Error> {
//!         Ok(str::from_utf8(message.value)?.to_owned())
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
#[cfg(feature = "protobuf")]
mod protobuf;
#[cfg_attr(not(all(feature = "avro", feature = "protobuf")), allow(dead_code))]
mod registry;
#[cfg_attr(not(all(feature = "avro", feature = "protobuf")), allow(dead_code))]
mod schemas;

#[cfg(feature = "avro")]
pub use avro::Avro;
#[cfg(feature = "protobuf")]
pub use protobuf::{Protobuf, ProtobufWriter};
pub use registry::SchemaRegistry;
pub use schemas::Schemas;

use crate::Error;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use tarn_connectors::Message;

/// A format that a source can read.
pub trait Decode<T>: Send + Sync + 'static {
    /// The record in `message`, or why there is none. The same message must always give the same result.
    fn decode(&self, message: Message<'_>) -> Result<T, Error>;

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

    /// One task's own copy, for a format that needs its schema's id in a schema registry.
    /// A format that wraps another passes this call on, and wraps the result.
    fn for_task(&self, _stream: &str, _schemas: &mut Schemas) -> Option<Self>
    where
        Self: Sized,
    {
        None
    }
}

/// A message that is being written. It starts with an empty value, and with the record's key if the stream is keyed.
///
/// A key that is text or bytes is there as it is, and a number as its little-endian bytes.
#[derive(Default)]
pub struct Draft {
    has_key: bool,
    key: Vec<u8>,
    value: Vec<u8>,
}

impl Draft {
    /// Replaces the key, which decides the message's partition.
    #[inline]
    pub fn set_key(&mut self, key: Option<&[u8]>) {
        self.has_key = key.is_some();
        self.key.clear();
        self.key.extend_from_slice(key.unwrap_or_default());
    }

    /// The value, to append to.
    #[inline]
    pub fn value(&mut self) -> &mut Vec<u8> {
        &mut self.value
    }

    /// The message as it stands.
    #[inline]
    pub fn message(&self) -> Message<'_> {
        Message { key: self.has_key.then_some(&self.key), value: &self.value }
    }
}

/// One JSON document in each message's value.
#[derive(Clone, Copy, Debug)]
pub struct Json;

impl<T: DeserializeOwned> Decode<T> for Json {
    fn decode(&self, message: Message<'_>) -> Result<T, Error> {
        Ok(serde_json::from_slice(message.value)?)
    }
}

impl<T: Serialize> Encode<T> for Json {
    fn encode(&self, record: &T, draft: &mut Draft) -> Result<(), Error> {
        Ok(serde_json::to_writer(draft.value(), record)?)
    }
}

/// Bytes as they are: a whole [`RawMessage`], a `Vec<u8>` for the value alone, or the message of a [`Rejected`].
#[derive(Clone, Copy, Debug)]
pub struct Raw;

/// A message that owns its bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RawMessage {
    /// Its key, if it has one.
    pub key: Option<Vec<u8>>,
    /// Its value. A null value is an empty one.
    pub value: Vec<u8>,
}

/// A message that a source could not decode.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rejected {
    /// The message, as it came.
    pub message: RawMessage,
    /// What the format said about it.
    pub reason: String,
}

impl From<Message<'_>> for RawMessage {
    fn from(message: Message<'_>) -> RawMessage {
        RawMessage { key: message.key.map(<[u8]>::to_vec), value: message.value.to_vec() }
    }
}

impl Decode<RawMessage> for Raw {
    fn decode(&self, message: Message<'_>) -> Result<RawMessage, Error> {
        Ok(message.into())
    }
}

impl Decode<Vec<u8>> for Raw {
    fn decode(&self, message: Message<'_>) -> Result<Vec<u8>, Error> {
        Ok(message.value.to_vec())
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
        self.encode(&message.value, draft)
    }
}

impl Encode<Rejected> for Raw {
    fn encode(&self, rejected: &Rejected, draft: &mut Draft) -> Result<(), Error> {
        self.encode(&rejected.message, draft)
    }
}
