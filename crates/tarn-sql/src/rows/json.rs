//! A table's rows as JSON objects.

use super::text::{parse, write_json};
use super::{Row, Slot, Value, put};
use crate::syntax::table::{Column, Table};
use crate::types::Type;
use serde::de::{self, DeserializeSeed, Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use smallvec::{SmallVec, smallvec};
use std::borrow::Cow;
use std::fmt;
use std::sync::Arc;
use tarn::Error;
use tarn::backfill::Wanted;
use tarn::format::{self, Decode, Draft, Encode, Message, without_byte_order_mark};

/// How much of a value that does not fit is shown.
const EXCERPT_CHARS: usize = 40;

pub struct Reader {
    table: Arc<Table>,
    /// What a backfill makes of a file's row.
    wanted: Wanted,
}

/// The JSON of each column, in the table's order.
type Found<'a> = SmallVec<[Option<&'a RawValue>; 24]>;

impl Reader {
    pub fn new(table: Arc<Table>) -> Reader {
        let wanted_of = |column: &Column| match column.slot.kind {
            Type::Boolean => Wanted::Boolean,
            Type::Integer { .. } => Wanted::Integer,
            Type::Decimal { .. } => Wanted::Decimal,
            Type::Double => Wanted::Float,
            Type::Timestamp if table.unit_us.is_some() => Wanted::Any,
            Type::Timestamp => Wanted::Time,
            Type::Date => Wanted::Date,
            _ => Wanted::Text,
        };
        let fields = table.columns.iter().map(|it| (it.slot.name.to_string(), Wanted::Optional(wanted_of(it).into())));
        Reader { wanted: Wanted::Fields(fields.collect()), table }
    }

    pub fn read(&self, json: &[u8]) -> Result<Row, Error> {
        let mut parser = serde_json::Deserializer::from_str(str::from_utf8(json)?);
        let mut found: Found<'_> = smallvec![None; self.table.columns.len()];
        parser.deserialize_map(Object { columns: &self.table.columns, found: &mut found })?;
        parser.end()?;
        Row::build(|fields| {
            let mut time_us = 0;
            for (index, (Column { slot, is_required }, json)) in self.table.columns.iter().zip(found).enumerate() {
                let Some(json) = json.map(RawValue::get).filter(|json| *json != "null") else {
                    if *is_required {
                        return Err(format!("column {} is null or missing, and must not be", slot.name).into());
                    }
                    continue;
                };
                let text = unquoted(json)?;
                let value = match slot.kind {
                    Type::Text => Value::Text(text.as_bytes()),
                    kind => parse(&text, kind, self.table.unit_us).ok_or_else(|| misfit(slot, json))?,
                };
                if let (Some(watermark), Value::Word(us)) = (&self.table.watermark, value)
                    && watermark.column == index
                {
                    time_us = us.try_into().map_err(|_| format!("the event time in {} is before 1970", slot.name))?;
                }
                put(slot.tag, value, fields);
            }
            Ok(time_us)
        })
    }
}

/// A string's text, or any other value's JSON.
#[inline]
fn unquoted(json: &str) -> serde_json::Result<Cow<'_, str>> {
    match json.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(text) if text.contains('\\') => serde_json::from_str(json).map(Cow::Owned),
        text => Ok(text.unwrap_or(json).into()),
    }
}

#[cold]
fn misfit(slot: &Slot, json: &str) -> String {
    let advice = match slot.kind {
        Type::Timestamp if json.parse::<i64>().is_ok() => "; say what it counts, as in WITH (timestamp_unit = 'ms')",
        _ => "",
    };
    let shown = String::from_iter(json.chars().take(EXCERPT_CHARS));
    format!("column {} has {shown}, which is no {}{advice}", slot.name, slot.kind)
}

impl Decode<Row> for Reader {
    fn decode(&self, message: Message<'_>) -> Result<Row, Error> {
        self.read(without_byte_order_mark(message.payload()?))
    }

    fn decode_row(&self, row: format::Row<'_>) -> Result<Row, Error> {
        self.read(&row.to_json(&self.wanted)?)
    }
}

struct Object<'a, 'de> {
    columns: &'a [Column],
    found: &'a mut Found<'de>,
}

impl<'de> Visitor<'de> for Object<'_, 'de> {
    type Value = ();

    fn expecting(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<(), A::Error> {
        let mut expected = 0;
        while let Some(column) = object.next_key_seed(Name { columns: self.columns, expected })? {
            let json = object.next_value()?;
            let Some((index, is_exact)) = column else { continue };
            if is_exact || self.found[index].is_none() {
                self.found[index] = Some(json);
            }
            expected = index + 1;
        }
        Ok(())
    }
}

/// Finds the column of a field, and says whether their names have the same case too.
struct Name<'a> {
    columns: &'a [Column],
    /// Fields mostly come in the table's order.
    expected: usize,
}

impl<'de> DeserializeSeed<'de> for Name<'_> {
    type Value = Option<(usize, bool)>;

    #[inline]
    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Self::Value, D::Error> {
        deserializer.deserialize_str(self)
    }
}

impl Visitor<'_> for Name<'_> {
    type Value = Option<(usize, bool)>;

    fn expecting(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("a name")
    }

    #[inline]
    fn visit_str<E: de::Error>(self, name: &str) -> Result<Self::Value, E> {
        if self.columns.get(self.expected).is_some_and(|it| *it.slot.name == *name) {
            return Ok(Some((self.expected, true)));
        }
        let index = self.columns.iter().position(|it| it.slot.name.eq_ignore_ascii_case(name));
        Ok(index.map(|index| (index, *self.columns[index].slot.name == *name)))
    }
}

#[derive(Clone)]
pub struct Writer {
    /// For each of the table's columns: what goes before its value, and the tag of that value.
    columns: Vec<(String, u32, Column)>,
}

impl Writer {
    /// `slots` has the value of each of the table's columns.
    pub fn new(table: &Table, slots: &[Slot]) -> Writer {
        let columns = table.columns.iter().zip(slots).enumerate().map(|(index, (column, slot))| {
            let name = serde_json::Value::from(&*column.slot.name);
            (format!("{}{name}:", if index == 0 { '{' } else { ',' }), slot.tag, column.clone())
        });
        Writer { columns: columns.collect() }
    }

    pub fn write(&self, row: &Row, out: &mut Vec<u8>) -> Result<(), Error> {
        let fields = SmallVec::<[_; 24]>::from_iter(row.iter());
        for (start, tag, column) in &self.columns {
            let value = fields.iter().find(|(own, _)| own == tag).map(|(_, value)| *value);
            out.extend_from_slice(start.as_bytes());
            write_json(column.checked(value)?, column.slot.kind, out)?;
        }
        out.push(b'}');
        Ok(())
    }
}

impl Encode<Row> for Writer {
    fn encode(&self, row: &Row, draft: &mut Draft) -> Result<(), Error> {
        self.write(row, draft.value())
    }
}
