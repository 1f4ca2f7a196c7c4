//! How a message names the schema that wrote it, in Confluent's wire format.
//!
//! The id is in front of the key or value, after a zero byte, or else in a header. A header may have a GUID instead.

use super::Draft;
use serde::{Deserialize, Serialize};
use std::fmt;

const NUMBER_MAGIC: u8 = 0;
const GUID_MAGIC: u8 = 1;
/// A registry's ids are Java's `int`s.
pub(super) const ID_MAX: u32 = i32::MAX as u32;

/// The id of a writer's schema.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum WriterId {
    Number(u32),
    Guid([u8; 16]),
}

impl fmt::Display for WriterId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            WriterId::Number(number) => number.fmt(formatter),
            WriterId::Guid(bytes) => uuid::Uuid::from_bytes(*bytes).fmt(formatter),
        }
    }
}

/// The part of a message that a format reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Part {
    Key,
    Value,
}

impl Part {
    pub fn header_name(self) -> &'static str {
        match self {
            Part::Key => "__key_schema_id",
            Part::Value => "__value_schema_id",
        }
    }
}

/// A key or a value, apart from its schema's id.
pub(crate) struct Framed<'a> {
    pub id: WriterId,
    /// What follows the id, if that is in a header. Protobuf's message indexes are then here, and not in the body.
    pub rest_of_header: Option<&'a [u8]>,
    pub body: &'a [u8],
}

/// The header counts if there is one, as it does for Confluent's deserializers.
pub(crate) fn unframe<'a>(bytes: &'a [u8], header: Option<&'a [u8]>) -> Result<Framed<'a>, String> {
    let (id, rest) = match header.unwrap_or(bytes) {
        [NUMBER_MAGIC, rest @ ..] if let Some((number, rest)) = rest.split_first_chunk() => {
            (WriterId::Number(u32::from_be_bytes(*number)), rest)
        }
        [GUID_MAGIC, rest @ ..]
            if header.is_some()
                && let Some((guid, rest)) = rest.split_first_chunk() =>
        {
            (WriterId::Guid(*guid), rest)
        }
        _ if header.is_some() => return Err("its schema id header has neither an id nor a GUID".into()),
        _ => return Err("it does not start with a zero byte and a schema id".into()),
    };
    if matches!(id, WriterId::Number(number) if number > ID_MAX) {
        return Err(format!("it seems to have schema id {id}, but no registry has ids over {ID_MAX}"));
    }
    Ok(Framed { id, rest_of_header: header.map(|_| rest), body: if header.is_some() { bytes } else { rest } })
}

/// Starts a value with its schema's id.
pub(crate) fn put_id(id: u32, draft: &mut Draft) {
    // An envelope may bring its input's header along, which readers would believe sooner than this id.
    draft.remove_headers(Part::Value.header_name());
    draft.value().push(NUMBER_MAGIC);
    draft.value().extend_from_slice(&id.to_be_bytes());
}
