//! Makes Arrow's columns of JSON whose [kind](Kind) is known.

use super::kinds::{Kind, Name, place_of};
use anyhow::Result;
use arrow_array::builder::{
    BooleanBuilder, Decimal128Builder, Float64Builder, Int64Builder, StringBuilder, UInt64Builder,
};
use arrow_array::types::Decimal128Type;
use arrow_array::{ArrayRef, BinaryArray, ListArray, RecordBatch, StructArray};
use arrow_buffer::{NullBufferBuilder, OffsetBuffer};
use arrow_cast::parse::parse_decimal;
use arrow_schema::{DataType, Field};
use serde::Deserialize;
use serde::de::{DeserializeSeed, Deserializer, Error, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;
use std::fmt;
use std::sync::Arc;
use tarn_connectors::Message;

struct Column {
    values: Values,
    length: usize,
}

enum Values {
    Boolean(BooleanBuilder),
    Signed(Int64Builder),
    Unsigned(UInt64Builder),
    Float(Float64Builder),
    /// With its digits and its scale.
    Decimal(Decimal128Builder, u8, i8),
    Text(StringBuilder),
    Json(StringBuilder),
    /// With the length of each list.
    List(Box<Column>, Vec<usize>, NullBufferBuilder),
    Fields(Vec<(String, Column)>, NullBufferBuilder),
}

/// Objects have a column for each field. Any other messages have the columns `key` and `value`.
pub(super) fn batch_of(kind: &Kind, messages: &[Message<'_>]) -> Result<RecordBatch> {
    let values: ArrayRef = if *kind == Kind::Bytes {
        Arc::new(BinaryArray::from_iter(messages.iter().map(|message| message.nullable_value())))
    } else {
        let mut column = Column::new(kind);
        for message in messages {
            let json = str::from_utf8(message.nullable_value().unwrap_or(b"null"))?;
            column.deserialize(&mut serde_json::Deserializer::from_str(json))?;
        }
        if let Values::Fields(fields, _) = column.values {
            let columns = fields.into_iter().map(|(name, column)| (name, column.finish(), true));
            return Ok(RecordBatch::try_from_iter_with_nullable(columns)?);
        }
        column.finish()
    };
    let keys: ArrayRef = Arc::new(BinaryArray::from_iter(messages.iter().map(|message| message.key)));
    Ok(RecordBatch::try_from_iter_with_nullable([("key", keys, true), ("value", values, true)])?)
}

impl Column {
    fn new(kind: &Kind) -> Column {
        let values = match kind {
            Kind::Boolean => Values::Boolean(BooleanBuilder::new()),
            Kind::Integer { has_huge: false, .. } => Values::Signed(Int64Builder::new()),
            Kind::Integer { has_negative: false, .. } => Values::Unsigned(UInt64Builder::new()),
            Kind::Float => Values::Float(Float64Builder::new()),
            Kind::Decimal { digits, scale } => {
                let values = Decimal128Builder::new().with_data_type(DataType::Decimal128(*digits, *scale as i8));
                Values::Decimal(values, *digits, *scale as i8)
            }
            Kind::Text => Values::Text(StringBuilder::new()),
            Kind::List(item) => Values::List(Column::new(item).into(), Vec::new(), NullBufferBuilder::new(0)),
            // Parquet has no struct without fields.
            Kind::Fields(fields) if !fields.is_empty() => {
                let columns = fields.iter().map(|(name, kind)| (name.clone(), Column::new(kind)));
                Values::Fields(columns.collect(), NullBufferBuilder::new(0))
            }
            _ => Values::Json(StringBuilder::new()),
        };
        Column { values, length: 0 }
    }

    fn push_null(&mut self) {
        let null = serde::de::value::UnitDeserializer::<serde_json::Error>::new();
        self.deserialize(null).expect("every column takes a null");
    }

    fn finish(self) -> ArrayRef {
        match self.values {
            Values::Boolean(mut values) => Arc::new(values.finish()),
            Values::Signed(mut values) => Arc::new(values.finish()),
            Values::Unsigned(mut values) => Arc::new(values.finish()),
            Values::Float(mut values) => Arc::new(values.finish()),
            Values::Decimal(mut values, ..) => Arc::new(values.finish()),
            Values::Text(mut values) | Values::Json(mut values) => Arc::new(values.finish()),
            Values::List(items, lengths, mut nulls) => {
                let items = items.finish();
                let field = Field::new("element", items.data_type().clone(), true);
                Arc::new(ListArray::new(field.into(), OffsetBuffer::from_lengths(lengths), items, nulls.finish()))
            }
            Values::Fields(fields, mut nulls) => {
                let (names, arrays): (Vec<_>, Vec<_>) =
                    fields.into_iter().map(|(name, it)| (name, it.finish())).unzip();
                let fields =
                    names.into_iter().zip(&arrays).map(|(name, it)| Field::new(name, it.data_type().clone(), true));
                Arc::new(StructArray::new(fields.collect(), arrays, nulls.finish()))
            }
        }
    }
}

impl<'de> DeserializeSeed<'de> for &mut Column {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, json: D) -> Result<(), D::Error> {
        self.length += 1;
        match &mut self.values {
            Values::Boolean(values) => values.append_option(Deserialize::deserialize(json)?),
            Values::Signed(values) => values.append_option(Deserialize::deserialize(json)?),
            Values::Unsigned(values) => values.append_option(Deserialize::deserialize(json)?),
            Values::Float(values) => values.append_option(Deserialize::deserialize(json)?),
            Values::Decimal(values, digits, scale) => {
                let parse = |number: &RawValue| parse_decimal::<Decimal128Type>(number.get(), *digits, *scale);
                values.append_option(Option::deserialize(json)?.map(parse).transpose().map_err(D::Error::custom)?)
            }
            Values::Text(values) => values.append_option(Option::deserialize(json)?.map(|Name(text)| text)),
            Values::Json(values) => values.append_option(Option::deserialize(json)?.map(RawValue::get)),
            Values::List(..) | Values::Fields(..) => json.deserialize_any(self)?,
        }
        Ok(())
    }
}

/// For the columns that have parts.
impl<'de> Visitor<'de> for &mut Column {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("JSON of the column's kind")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        match &mut self.values {
            Values::List(_, lengths, nulls) => {
                lengths.push(0);
                nulls.append_null();
            }
            Values::Fields(fields, nulls) => {
                fields.iter_mut().for_each(|(_, column)| column.push_null());
                nulls.append_null();
            }
            _ => unreachable!("no other column is visited"),
        }
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut json: A) -> Result<(), A::Error> {
        let Values::List(items, lengths, nulls) = &mut self.values else { unreachable!("its kind holds every value") };
        let before = items.length;
        while json.next_element_seed(&mut **items)?.is_some() {}
        lengths.push(items.length - before);
        nulls.append_non_null();
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut json: A) -> Result<(), A::Error> {
        let Values::Fields(fields, nulls) = &mut self.values else { unreachable!("its kind holds every value") };
        let mut guess = 0;
        while let Some(Name(name)) = json.next_key()? {
            let place = place_of(fields, &name, guess).expect("its kind has every field");
            match &mut fields[place].1 {
                column if column.length < self.length => json.next_value_seed(column)?,
                // The object has this name twice.
                _ => json.next_value().map(|IgnoredAny| ())?,
            }
            guess = place + 1;
        }
        fields.iter_mut().filter(|(_, column)| column.length < self.length).for_each(|(_, column)| column.push_null());
        nulls.append_non_null();
        Ok(())
    }
}
