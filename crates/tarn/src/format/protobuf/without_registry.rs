//! Reads Protobuf messages for a source that asks no registry.
//!
//! The first types of two `.proto` files have the same indexes, and a new version of a type has a new schema id. So the
//! bytes cannot tell another type from another version, and the job must say which ids are its own.

use super::Protobuf;
use super::indexes::take_path;
use crate::Error;
use crate::format::framing::{Framed, WriterId, unframe};
use crate::format::{Decode, Message, Row};
use crate::step::fault::Fault;
use serde::de::DeserializeOwned;

/// What [`Protobuf::with_ids`] and [`Protobuf::one_type`] give. It takes only the first type of a `.proto` file.
#[derive(Clone, Debug)]
pub struct ProtobufWithoutRegistry {
    /// Without them, any id that is not rejected is the job's.
    own_ids: Option<Vec<WriterId>>,
    rejected_ids: Vec<WriterId>,
    /// The paths that the job's type may have in its file.
    places: Vec<Vec<usize>>,
}

impl Protobuf {
    /// The format for a source that asks no registry, and whose type has the schemas with these `ids`.
    ///
    /// A message with another id stops the job, even if it has dead letters, since that may be a new version of the type.
    /// Add the id then, or [reject](ProtobufWithoutRegistry::reject_id) it.
    pub fn with_ids(ids: impl IntoIterator<Item = u32>) -> ProtobufWithoutRegistry {
        let own_ids = Some(ids.into_iter().map(WriterId::Number).collect());
        ProtobufWithoutRegistry { own_ids, ..Protobuf::one_type() }
    }

    /// The format for a source that asks no registry, and whose stream has only versions of the job's type.
    pub fn one_type() -> ProtobufWithoutRegistry {
        ProtobufWithoutRegistry { own_ids: None, rejected_ids: Vec::new(), places: vec![vec![0]] }
    }
}

impl ProtobufWithoutRegistry {
    /// Says that the schema with this id is another type's, so that its messages are undecodable.
    pub fn reject_id(mut self, id: u32) -> Self {
        self.rejected_ids.push(WriterId::Number(id));
        self
    }

    /// For a language whose types know their places. A file's first type is at `[0]`, and the second within that at `[0, 1]`.
    #[doc(hidden)]
    pub fn at(self, places: Vec<Vec<usize>>) -> Self {
        ProtobufWithoutRegistry { places, ..self }
    }

    /// For a format that wraps this one and decodes by other means: the encoded message, if it is of the job's type.
    pub fn body<'a>(&self, message: Message<'a>) -> Result<&'a [u8], Error> {
        let Framed { id, body, .. } = unframe(message.payload()?, None)?;
        if self.rejected_ids.contains(&id) {
            return Err(format!("the job rejects schema id {id}").into());
        }
        if self.own_ids.as_ref().is_some_and(|own| !own.contains(&id)) {
            stop_at(id, message);
        }
        match take_path(body) {
            Some((path, body)) if self.places.iter().any(|place| **place == *path) => Ok(body),
            _ => Err(format!(
                "its message indexes do not say that it is of the job's type (its schema id is {id}); give the source a \
                 schema registry, as with Protobuf::reader, so that it can go by the type's name"
            )
            .into()),
        }
    }
}

/// An error would make a dead letter of every message of a new version, while the job seemed well.
#[cold]
fn stop_at(id: WriterId, Message { partition, offset, .. }: Message<'_>) -> ! {
    Fault::new(format!(
        "the message at offset {offset} of partition {partition} has schema id {id}, which the source does not know. If \
         that is a version of the job's Protobuf type, add {id} to the source's ids. If it is another type, add \
         .reject_id({id}), or reject_ids=[{id}] in Python"
    ))
    .escape()
}

impl<T: prost::Message + Default + DeserializeOwned + 'static> Decode<T> for ProtobufWithoutRegistry {
    fn decode_row(&self, row: Row<'_>) -> Result<T, Error> {
        row.parse()
    }

    fn decode(&self, message: Message<'_>) -> Result<T, Error> {
        super::widths::decode(self.body(message)?)
    }
}
