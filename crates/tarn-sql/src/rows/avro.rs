//! A table's rows as Avro records, with a schema registry. The table gives its schema, whose fields have its columns' names.

use super::text::write_json;
use super::{Row, Slot, Value, double_of, json};
use crate::refusal::{Refusal, Result, refuse};
use crate::syntax::table::{Column, Table};
use crate::types::{DIGITS_MAX, Type};
use std::sync::Arc;
use tarn::Error;
use tarn::backfill::meant_by;
use tarn::format::{
    self, Avro, AvroBuilder, AvroScalar, AvroShape, AvroValue, Decode, Draft, Encode, Message, SchemaRegistry, Schemas,
};

#[derive(Clone)]
pub struct Schema {
    avro: Avro,
    /// One for each column.
    fields: Vec<Field>,
}

#[derive(Clone)]
struct Field {
    name: String,
    /// Whether it is a time without a zone.
    is_local: bool,
    /// What it counts, if it is a plain number that stands for a time.
    unit_us: Option<i64>,
}

/// A record goes by way of JSON, so that both formats have the same checks.
#[derive(Clone)]
pub struct Reader {
    avro: Avro,
    json: Arc<json::Reader>,
}

#[derive(Clone)]
pub struct Writer {
    schema: Schema,
    /// Each with the tag of its value.
    columns: Vec<(Column, u32)>,
    /// For a backfill.
    json: json::Writer,
}

impl Schema {
    pub fn new(text: &str, table: &Table) -> Result<Schema> {
        let avro = SchemaRegistry::from_env().and_then(|registry| Avro::new(&registry, text)).map_err(Refusal::new)?;
        let types = avro.field_types();
        let field_of = |Column { slot, .. }: &Column| {
            let is_meant = |name: &str| meant_by(name, table.names(), types.iter().map(|it| it.0)) == Some(&slot.name);
            let Some((name, kind)) = types.iter().find(|it| is_meant(it.0)).map(|(name, kind)| (*name, kind.as_str()))
            else {
                refuse!("avro_schema has no field {}", slot.name)
            };
            let is_count = kind == "long" && table.unit_us.is_some();
            let fits = match slot.kind {
                Type::Boolean => kind == "boolean",
                Type::Integer { .. } => ["int", "long"].contains(&kind),
                Type::Decimal { .. } => kind == "decimal",
                Type::Double => ["float", "double"].contains(&kind),
                Type::Timestamp => kind.contains("timestamp-") || is_count,
                Type::Date => kind == "date",
                _ => ["string", "enum", "uuid"].contains(&kind),
            };
            if !fits {
                refuse!("column {} is {}, which does not fit the type {kind} in avro_schema", slot.name, slot.kind);
            }
            Ok(Field {
                name: name.to_owned(),
                is_local: kind.starts_with("local-"),
                unit_us: table.unit_us.filter(|_| is_count),
            })
        };
        let fields = table.columns.iter().map(field_of).collect::<Result<_>>()?;
        Ok(Schema { avro, fields })
    }
}

/// Makes JSON of what a column may have. Any other field is null, and is not looked at.
struct AsJson;

impl AvroBuilder for AsJson {
    type Value = Vec<u8>;

    fn scalar(&self, scalar: AvroScalar<'_>) -> Result<Vec<u8>, Error> {
        let (value, kind) = match scalar {
            AvroScalar::Boolean(truth) => (Value::Word(truth.into()), Type::Boolean),
            AvroScalar::Integer(number) => (Value::Word(number), crate::types::BIGINT),
            AvroScalar::Float(number) if number.is_finite() => (Value::double(number), Type::Double),
            AvroScalar::Float(number) => return Ok(format!("\"{number}\"").into()),
            AvroScalar::Text(text) | AvroScalar::Uuid(text) => (Value::Text(text.as_bytes()), Type::Text),
            AvroScalar::Decimal { unscaled, scale } => {
                let sign = if unscaled.first().is_some_and(|it| *it > 127) { -1 } else { 0 };
                let digits =
                    unscaled.iter().try_fold(sign, |sum: i128, byte| sum.checked_mul(256)?.checked_add((*byte).into()));
                return Ok(digits
                    .map_or_else(|| format!("\"over {DIGITS_MAX} digits\""), |it| format!("{it}e-{scale}"))
                    .into());
            }
            AvroScalar::Date(days) => (Value::Word(days), Type::Date),
            AvroScalar::Timestamp { count, unit_ns, .. } => {
                let us = (i128::from(count) * i128::from(unit_ns)).div_euclid(1000);
                (Value::Word(us.try_into().unwrap_or(i64::MAX)), Type::Timestamp)
            }
            _ => return Ok(b"null".into()),
        };
        let mut json = Vec::new();
        Ok(write_json(Some(value), kind, &mut json).map_or_else(|error| format!("\"{error}\"").into(), |()| json))
    }

    fn array(&self, _: Vec<Vec<u8>>) -> Result<Vec<u8>, Error> {
        Ok(b"null".into())
    }

    fn fields(&self, fields: Vec<(&str, Vec<u8>)>, _: Option<&str>) -> Result<Vec<u8>, Error> {
        let mut json = b"{".to_vec();
        for (index, (name, value)) in fields.into_iter().enumerate() {
            json.extend((index > 0).then_some(b','));
            serde_json::to_writer(&mut json, name)?;
            json.push(b':');
            json.extend(value);
        }
        json.push(b'}');
        Ok(json)
    }
}

impl Reader {
    pub fn new(schema: &Schema, json: json::Reader) -> Reader {
        Reader { avro: schema.avro.clone(), json: json.into() }
    }
}

impl Decode<Row> for Reader {
    fn decode(&self, message: Message<'_>) -> Result<Row, Error> {
        self.json.read_message(message.key, &self.avro.build(message, &AsJson)?)
    }

    fn decode_row(&self, row: format::Row<'_>) -> Result<Row, Error> {
        self.json.decode_row(row)
    }

    fn for_task(&self, schemas: &mut Schemas) -> Option<Reader> {
        Some(Reader { avro: Decode::<()>::for_task(&self.avro, schemas)?, ..self.clone() })
    }
}

impl Writer {
    /// `slots` has the value of each of the table's columns.
    pub fn new(schema: &Schema, table: &Table, slots: &[Slot]) -> Writer {
        let columns = table.columns.iter().cloned().zip(slots.iter().map(|it| it.tag)).collect();
        Writer { schema: schema.clone(), columns, json: json::Writer::new(table, slots) }
    }
}

impl Encode<Row> for Writer {
    fn encode(&self, row: &Row, draft: &mut Draft) -> Result<(), Error> {
        super::message_key::pass_on(row, draft);
        let mut fields = Vec::with_capacity(self.columns.len());
        for ((column, tag), Field { name, is_local, unit_us }) in self.columns.iter().zip(&self.schema.fields) {
            let value = match (column.checked(row.get(*tag))?, column.slot.kind) {
                (None, _) => AvroValue::Null,
                (Some(Value::Text(text)), _) => AvroValue::TextOrSymbol(str::from_utf8(text)?.to_owned()),
                (Some(Value::Wide(digits)), kind) => AvroValue::Decimal(format!("{digits}e-{}", kind.scale())),
                (Some(Value::Word(word)), Type::Boolean) => AvroValue::Boolean(word != 0),
                (Some(Value::Word(word)), Type::Double) => AvroValue::Real(double_of(word)),
                (Some(Value::Word(days)), Type::Date) => AvroValue::Date(days),
                (Some(Value::Word(us)), Type::Timestamp) if let Some(unit_us) = unit_us => {
                    AvroValue::Integer(us.div_euclid(*unit_us))
                }
                (Some(Value::Word(us)), Type::Timestamp) => {
                    AvroValue::Timestamp { ns: i128::from(us) * 1000, is_local: *is_local }
                }
                (Some(Value::Word(number)), _) => AvroValue::Integer(number),
            };
            fields.push((name.clone().into(), value));
        }
        let datum = self.schema.avro.datum_of(&AvroValue::Fields(AvroShape::Dictionary, fields))?;
        self.schema.avro.put_header(draft)?;
        draft.value().extend(datum);
        Ok(())
    }

    fn encode_row(&self, row: &Row, draft: &mut Draft) -> Result<(), Error> {
        self.json.encode(row, draft)
    }

    fn for_task(&self, stream: &str, schemas: &mut Schemas) -> Option<Writer> {
        let avro = Encode::<()>::for_task(&self.schema.avro, stream, schemas)?;
        Some(Writer { schema: Schema { avro, ..self.schema.clone() }, ..self.clone() })
    }
}
