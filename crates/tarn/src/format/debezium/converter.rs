//! A message's key or value as Kafka Connect's converters write it: plain values, and a schema that says what they stand for.

use super::types::{Records, Type};
use crate::Error;
use crate::format::row::Cell;
use crate::format::{Message, Schemas, without_byte_order_mark};
use bumpalo::Bump;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::value::RawValue;
use std::sync::Arc;

#[derive(Clone)]
pub(super) enum Converter {
    Json {
        /// The types of a key and of an envelope that have no schema.
        declared: Option<[Arc<Type>; 2]>,
        /// The last schema's text and type. Nearly every message has the same as the one before.
        last: Arc<Mutex<(String, Arc<Type>)>>,
    },
    #[cfg(feature = "avro")]
    Avro {
        registry: crate::format::SchemaRegistry,
        decoders: Option<Arc<crate::format::schemas::Decoders<avro::Writer>>>,
    },
}

#[derive(Clone, Copy)]
pub(super) enum Part {
    Key,
    Value,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct WithSchema<'a> {
    #[serde(borrow)]
    schema: &'a RawValue,
    #[serde(borrow)]
    payload: &'a RawValue,
}

impl Converter {
    /// `row` is the type of the rows that come without a schema.
    pub fn json(row: Option<Type>) -> Converter {
        let declared = row.map(|row| [row.clone().into(), Type::Fields([("after".to_owned(), row)].into()).into()]);
        Converter::Json { declared, last: Arc::new(Mutex::new((String::new(), Type::Plain.into()))) }
    }

    /// One task's own copy.
    #[cfg_attr(not(feature = "avro"), allow(unused_variables))]
    pub fn for_task(&self, schemas: &mut Schemas) -> Converter {
        match self {
            Converter::Json { declared, last } => {
                Converter::Json { declared: declared.clone(), last: Mutex::new(last.lock().clone()).into() }
            }
            #[cfg(feature = "avro")]
            Converter::Avro { registry, .. } => {
                Converter::Avro { registry: registry.clone(), decoders: Some(schemas.read_from(registry)) }
            }
        }
    }

    /// The plain values in the message's value, which may stand for its key, and their type.
    #[cfg_attr(not(feature = "avro"), allow(unused_variables))]
    pub fn read<'a>(&self, message: Message<'a>, part: Part, arena: &'a Bump) -> Result<(Cell<'a>, Arc<Type>), Error> {
        match self {
            Converter::Json { declared, last } => {
                let json = str::from_utf8(without_byte_order_mark(message.value))?;
                let Ok(WithSchema { schema, payload }) = serde_json::from_str(json) else {
                    let cell = Cell::of_json(json).map_err(|error| format!("it is no JSON: {error}"))?;
                    let declared = declared.as_ref().ok_or(
                        "it has no schema, without which a decimal looks like text and a date like a number. Have the \
                         converter write schemas, or list such columns in Debezium::json_without_schemas",
                    )?;
                    return Ok((cell, declared[part as usize].clone()));
                };
                let last = &mut *last.lock();
                if last.0 != schema.get() {
                    let kind = Type::of_schema(&serde_json::from_str(schema.get())?, &Records::new());
                    *last = (schema.get().to_owned(), kind.into());
                }
                Ok((Cell::of_json(payload.get())?, last.1.clone()))
            }
            #[cfg(feature = "avro")]
            Converter::Avro { decoders, .. } => {
                let (framed, writer) = crate::format::schemas::Decoders::find(decoders, message, avro::Writer::new)?;
                let cell = writer.values.read(framed.id, framed.body, |value| avro::cell_of(value, arena))?;
                Ok((cell, writer.kind.clone()))
            }
        }
    }
}

#[cfg(feature = "avro")]
mod avro {
    use super::super::types::{Records, Type, find_records};
    use crate::format::avro::AsWritten;
    use crate::format::framing::WriterId;
    use crate::format::registry::WriterSchema;
    use crate::format::row::{Cell, Field};
    use apache_avro::types::Value;
    use bumpalo::Bump;
    use serde_json::Value as Json;
    use std::sync::Arc;

    /// What is made of one writer's schema.
    pub struct Writer {
        pub(super) values: AsWritten,
        pub(super) kind: Arc<Type>,
    }

    impl Writer {
        pub(super) fn new(id: WriterId, schema: &WriterSchema) -> Result<Writer, String> {
            let values = AsWritten::new(id, schema)?;
            let texts = schema.referenced.iter().chain([&schema.text]);
            let all = Vec::<Json>::from_iter(texts.map(|it| serde_json::from_str(it).unwrap_or_default()));
            let mut records = Records::new();
            all.iter().for_each(|it| find_records(it, &mut records));
            Ok(Writer { values, kind: Type::of_schema(&all[all.len() - 1], &records).into() })
        }
    }

    /// Without Avro's logical types, which only repeat a few of Connect's.
    pub fn cell_of(value: Value, arena: &Bump) -> Cell<'_> {
        let fields_of = |fields: Vec<(String, Value)>| {
            Cell::Fields(fields.into_iter().map(|(name, it)| Field(name.into(), cell_of(it, arena))).collect())
        };
        match value {
            Value::Null => Cell::Null,
            Value::Boolean(truth) => Cell::Boolean(truth),
            Value::Int(number) | Value::Date(number) | Value::TimeMillis(number) => Cell::Integer(number.into()),
            Value::Long(number) | Value::TimestampMillis(number) => Cell::Integer(number.into()),
            // JSON and exports have the shortest decimal that gives it.
            Value::Float(number) => Cell::Float(number.to_string().parse().unwrap_or(f64::NAN)),
            Value::Double(number) => Cell::Float(number),
            Value::String(text) | Value::Enum(_, text) => Cell::Text(text.into()),
            Value::Bytes(bytes) | Value::Fixed(_, bytes) => Cell::Bytes(arena.alloc_slice_copy(&bytes)),
            Value::Decimal(number) if let Ok(bytes) = Vec::try_from(&number) => {
                Cell::Bytes(arena.alloc_slice_copy(&bytes))
            }
            Value::Union(_, value) => cell_of(*value, arena),
            Value::Array(items) => Cell::List(items.into_iter().map(|it| cell_of(it, arena)).collect()),
            Value::Record(fields) => fields_of(fields),
            Value::Map(entries) => {
                let mut entries = Vec::from_iter(entries);
                entries.sort_by(|one, other| one.0.cmp(&other.0));
                fields_of(entries)
            }
            _ => Cell::Unreadable("that Kafka Connect does not have".to_owned()),
        }
    }
}
