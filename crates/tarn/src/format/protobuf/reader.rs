//! Reads Protobuf messages of one type, and refuses those of any other.
//!
//! Fields go by number, so nearly any message can be decoded as any type. Only its schema id and indexes tell what it is.

use super::Protobuf;
use super::indexes::{Path, Types, take_path};
use crate::Error;
use crate::format::framing::Framed;
use crate::format::schemas::Decoders;
use crate::format::{Decode, Message, Row, SchemaRegistry, Schemas};
use serde::de::DeserializeOwned;
use std::sync::Arc;

/// What [`Protobuf::reader`] gives.
#[derive(Clone)]
pub struct ProtobufReader {
    registry: SchemaRegistry,
    /// The type's name, and then its aliases.
    names: Vec<String>,
    /// Only in a task's copy.
    types: Option<Arc<Decoders<Types>>>,
}

impl Protobuf {
    /// The format for a source whose records are the message type `name`, such as `shop.Sale` or `shop.Sale.Item`.
    /// Without a package, the name stands for that type in any package. A message of another type is undecodable.
    pub fn reader(registry: &SchemaRegistry, name: &str) -> ProtobufReader {
        ProtobufReader { registry: registry.clone(), names: vec![name.to_owned()], types: None }
    }
}

impl ProtobufReader {
    /// Also takes messages of the type `name`, such as those from before the job's type was renamed or moved.
    pub fn alias(mut self, name: &str) -> ProtobufReader {
        self.names.push(name.to_owned());
        self
    }

    /// For a format that wraps this one and decodes by other means: the encoded message, if it is of the job's type.
    pub fn body<'a>(&self, message: Message<'a>) -> Result<&'a [u8], Error> {
        let (framed, types) = Decoders::find(&self.types, message, |id, schema| {
            Types::parse(&schema.text).map_err(|error| format!("schema {id} is no valid Protobuf schema ({error})"))
        })?;
        let id = framed.id;
        Ok(self.check(framed, &types).map_err(|reason| format!("{reason} (its schema id is {id})"))?)
    }

    pub(super) fn check<'a>(&self, framed: Framed<'a>, types: &Types) -> Result<&'a [u8], String> {
        let named = |(path, rest): (Path, &'a [u8])| Some((types.at(&path), rest)).filter(|it| !it.0.is_empty());
        let (names, body) = match take_path(framed.rest_of_header.unwrap_or(framed.body)).and_then(named) {
            Some((names, rest)) => (names, if framed.rest_of_header.is_some() { framed.body } else { rest }),
            // Some producers write no indexes. A message starts with a field's tag, which is 8 or more, so it could only
            // be taken for the path to a type that is nested four deep.
            None if framed.rest_of_header.map_or(framed.body.first().is_none_or(|tag| *tag >= 8), <[u8]>::is_empty) => {
                let name = types.only().ok_or("it has no message indexes to say which type of its schema it is")?;
                (vec![name.to_owned()], framed.body)
            }
            None => return Err("its message indexes name no type of its schema".to_owned()),
        };
        let is_own = |name: &String| {
            let within_package = |own: &str| own.strip_prefix(types.package())?.strip_prefix('.').map(|it| it == name);
            self.names.iter().any(|own| own == name || within_package(own) == Some(true))
        };
        if names.iter().all(is_own) {
            return Ok(body);
        }
        let full = |name: &String| format!("{}.{name}", types.package()).trim_start_matches('.').to_owned();
        let names = Vec::from_iter(names.iter().map(full)).join(" or a ");
        Err(format!("it is a {names}, and the source reads {}", self.names[0]))
    }
}

impl<T: prost::Message + Default + DeserializeOwned + 'static> Decode<T> for ProtobufReader {
    fn decode_row(&self, row: Row<'_>) -> Result<T, Error> {
        row.parse()
    }

    fn decode(&self, message: Message<'_>) -> Result<T, Error> {
        super::widths::decode(self.body(message)?)
    }

    fn for_task(&self, schemas: &mut Schemas) -> Option<Self> {
        Some(ProtobufReader { types: Some(schemas.read_from(&self.registry)), ..self.clone() })
    }
}
