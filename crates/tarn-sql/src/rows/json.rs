//! A table's rows as JSON objects.

use super::scan::{Form, Scanner, Token};
use super::text::{parse, write_json};
use super::{Row, Slot, Value, put};
use crate::syntax::table::{Column, Table};
use crate::types::{BIGINT, Type};
use serde::de::IgnoredAny;
use smallvec::SmallVec;
use std::sync::Arc;
use tarn::Error;
use tarn::backfill::Wanted;
use tarn::format::{self, Decode, Draft, Encode, Message, without_byte_order_mark};

/// How much of a value that does not fit is shown.
const EXCERPT_CHARS: usize = 40;

pub struct Reader {
    table: Arc<Table>,
    /// Each column's name and a colon, as JSON mostly has them.
    names: Vec<String>,
    /// What a backfill makes of a file's row.
    wanted: Wanted,
}

/// The JSON of each column, in the table's order.
type Found<'a> = SmallVec<[Option<Token<'a>>; 12]>;

impl Reader {
    pub fn new(table: Arc<Table>) -> Reader {
        let wanted_of = |column: &Column| match column.slot.kind {
            Type::Boolean => Wanted::Boolean,
            Type::Integer { .. } => Wanted::Integer,
            Type::Decimal { .. } => Wanted::Decimal,
            Type::Double => Wanted::Float,
            Type::Timestamp if table.unit_us.is_some() => Wanted::CountOrTime,
            Type::Timestamp => Wanted::Time,
            Type::Date => Wanted::Date,
            _ => Wanted::Text,
        };
        let fields = table.columns.iter().map(|it| (it.slot.name.to_string(), Wanted::Optional(wanted_of(it).into())));
        let names = table.columns.iter().map(|it| format!("{}:", serde_json::Value::from(&*it.slot.name))).collect();
        Reader { wanted: Wanted::Fields(fields.collect()), names, table }
    }

    pub fn read(&self, json: &[u8]) -> Result<Row, Error> {
        let (json, mut found) = (str::from_utf8(json)?, Found::from_elem(None, self.names.len()));
        self.find(json, &mut found).ok_or_else(|| flaw_in(json))?;
        let time_column = self.table.watermark.as_ref().map(|it| it.column);
        Row::build(|fields| {
            let mut time_us = 0;
            for (index, (Column { slot, is_required }, token)) in self.table.columns.iter().zip(&found).enumerate() {
                let Some(token) = token.filter(|it| !matches!(it.form, Form::Null)) else {
                    if *is_required {
                        return Err(format!("column {} is null or missing, and must not be", slot.name).into());
                    }
                    continue;
                };
                let value = match (token.form, slot.kind) {
                    (Form::Integer(number), BIGINT) => Value::Word(number),
                    (_, Type::Text) => {
                        put(slot.tag, Value::Text(token.text()?.as_bytes()), fields);
                        continue;
                    }
                    (_, kind) => {
                        parse(&token.text()?, kind, self.table.unit_us).ok_or_else(|| misfit(slot, token.json))?
                    }
                };
                if let (true, Value::Word(us)) = (time_column == Some(index), value) {
                    time_us = us.try_into().map_err(|_| format!("the event time in {} is before 1970", slot.name))?;
                }
                put(slot.tag, value, fields);
            }
            Ok(time_us)
        })
    }

    /// Of several fields for one column, the last whose name has the same case wins, or else the first.
    #[inline]
    fn find<'a>(&self, json: &'a str, found: &mut [Option<Token<'a>>]) -> Option<()> {
        // Fields mostly come in the table's order.
        let mut expected = 0;
        Scanner::object(json, |scanner| {
            let column = match self.names.get(expected).is_some_and(|name| scanner.takes(name)) {
                true => Some((expected, true)),
                false => {
                    let name = scanner.name()?;
                    self.table.position(&name).map(|index| (index, *self.table.columns[index].slot.name == *name))
                }
            };
            let token = scanner.value()?;
            if let Some((index, is_exact)) = column {
                if is_exact || found[index].is_none() {
                    found[index] = Some(token);
                }
                expected = index + 1;
            }
            Some(())
        })
    }
}

/// Why it is no JSON object.
#[cold]
fn flaw_in(json: &str) -> Error {
    match serde_json::from_str::<IgnoredAny>(json) {
        Err(error) => error.into(),
        Ok(_) if json.trim_start().starts_with('{') => "a field's name is no valid Unicode".into(),
        Ok(_) => "expected an object".into(),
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
        let mut fields = SmallVec::<[_; 12]>::new();
        row.iter().for_each(|field| fields.push(field));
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
