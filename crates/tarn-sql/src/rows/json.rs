//! A table's rows as JSON objects.

use super::scan::{Form, Scanner, Token};
use super::text::{parse, write_json};
use super::{Row, Slot, Value, message_key, put};
use crate::syntax::table::{Column, Table};
use crate::types::{BIGINT, Type};
use serde::de::IgnoredAny;
use smallvec::SmallVec;
use std::sync::Arc;
use tarn::Error;
use tarn::backfill::{Wanted, fills_nothing, is_spelling_of, meant_by};
use tarn::format::{self, Decode, Draft, Encode, Message, without_byte_order_mark};

/// How much of a value that does not fit is shown.
const EXCERPT_CHARS: usize = 40;

pub struct Reader {
    table: Arc<Table>,
    /// Each column's name and a colon, as JSON mostly has them.
    names: Vec<String>,
    /// What a backfill makes of a file's row.
    wanted: Wanted,
    passes_keys: bool,
}

/// The JSON of each column, in the table's order.
type Found<'a> = SmallVec<[Option<Token<'a>>; 12]>;

impl Reader {
    pub fn new(table: Arc<Table>) -> Reader {
        let wanted_of = |kind| Wanted::Optional(Wanted::OrAsWritten(wanted_for(kind, &table).into()).into());
        let fields = table.columns.iter().map(|it| (it.slot.name.to_string(), wanted_of(it.slot.kind)));
        let names = table.columns.iter().map(|it| format!("{}:", serde_json::Value::from(&*it.slot.name))).collect();
        Reader { wanted: Wanted::Fields(fields.collect()), names, table, passes_keys: false }
    }

    /// Whether its rows have their [messages' keys](message_key).
    pub fn passing_keys(self, passes_keys: bool) -> Reader {
        Reader { passes_keys, ..self }
    }

    pub fn read(&self, json: &[u8]) -> Result<Row, Error> {
        self.read_message(None, json)
    }

    pub fn read_message(&self, key: Option<&[u8]>, json: &[u8]) -> Result<Row, Error> {
        let (json, mut found) = (str::from_utf8(json)?, Found::from_elem(None, self.names.len()));
        let has_others = self.find(json, &mut found).ok_or_else(|| flaw_in(json))?;
        if has_others && found.iter().any(Option::is_none) {
            self.find_spellings(json, &mut found)?;
        }
        let time_column = self.table.watermark.as_ref().map(|it| it.column);
        Row::build(|fields| {
            key.filter(|_| self.passes_keys)
                .into_iter()
                .for_each(|key| put(message_key::TAG, Value::Text(key), fields));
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
                    (_, kind) => match parse(&token.text()?, kind, self.table.unit_us) {
                        Some(value) => value,
                        None => self.converted(slot, token.json)?,
                    },
                };
                if let (true, Value::Word(us)) = (time_column == Some(index), value) {
                    time_us = us.try_into().map_err(|_| format!("the event time in {} is before 1970", slot.name))?;
                }
                put(slot.tag, value, fields);
            }
            Ok(time_us)
        })
    }

    /// Finds the fields that have a column's very name, and gives whether there are others.
    #[inline]
    fn find<'a>(&self, json: &'a str, found: &mut [Option<Token<'a>>]) -> Option<bool> {
        // Fields mostly come in the table's order.
        let (mut expected, mut has_others) = (0, false);
        Scanner::object(json, |scanner| {
            let column = match self.names.get(expected).is_some_and(|name| scanner.takes(name)) {
                true => Some(expected),
                false => scanner.name().map(|name| self.table.names().position(|it| it == name))?,
            };
            let token = scanner.value()?;
            match column {
                Some(index) => (found[index], expected) = (Some(token), index + 1),
                None => has_others = true,
            }
            Some(())
        })?;
        Some(has_others)
    }

    /// Fills the other columns from fields that spell their names in another way.
    #[inline(never)]
    fn find_spellings<'a>(&self, json: &'a str, found: &mut [Option<Token<'a>>]) -> Result<(), String> {
        let mut fields = SmallVec::<[_; 16]>::new();
        Scanner::object(json, |scanner| scanner.name().zip(scanner.value()).map(|field| fields.push(field)));
        let given = fields.iter().map(|(name, _)| &**name);
        for (column, place) in self.table.names().zip(&mut *found).filter(|(_, place)| place.is_none()) {
            let is_meant = |name: &str| {
                is_spelling_of(name, column) && meant_by(name, self.table.names(), given.clone()) == Some(column)
            };
            *place = fields.iter().rfind(|(name, _)| is_meant(name)).map(|(_, token)| *token);
        }
        match found.iter().any(Option::is_some) {
            true => Ok(()),
            false => Err(fills_nothing(&Vec::from_iter(self.table.names()), &Vec::from_iter(given))),
        }
    }

    /// Reads a value in any of the rarer forms that a backfill takes, such as 1 for true.
    #[cold]
    fn converted(&self, slot: &Slot, json: &str) -> Result<Value<'static>, String> {
        let converted = format::Row::converted(&slot.name, json, &wanted_for(slot.kind, &self.table));
        let text = converted.as_deref().and_then(|it| str::from_utf8(it).ok());
        text.and_then(|it| parse(it.trim_matches('"'), slot.kind, self.table.unit_us)).ok_or_else(|| misfit(slot, json))
    }
}

fn wanted_for(kind: Type, table: &Table) -> Wanted {
    match kind {
        Type::Boolean => Wanted::Boolean,
        Type::Integer { .. } => Wanted::Integer,
        Type::Decimal { .. } => Wanted::Decimal,
        Type::Double => Wanted::Float,
        Type::Timestamp if table.unit_us.is_some() => Wanted::CountOrTime,
        Type::Timestamp => Wanted::Time,
        Type::Date => Wanted::Date,
        _ => Wanted::Text,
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
        Type::Timestamp if json.parse::<f64>().is_ok() => "; say what it counts, as in WITH (timestamp_unit = 'ms')",
        _ => "",
    };
    let shown = String::from_iter(json.chars().take(EXCERPT_CHARS));
    format!("column {} has {shown}, which is no {}{advice}", slot.name, slot.kind)
}

impl Decode<Row> for Reader {
    fn decode(&self, message: Message<'_>) -> Result<Row, Error> {
        self.read_message(message.key, without_byte_order_mark(message.payload()?))
    }

    fn decode_row(&self, row: format::Row<'_>) -> Result<Row, Error> {
        let json = row.to_json(&self.wanted)?;
        row.check_fills(&self.wanted).and_then(|()| self.read(&json))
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
        message_key::pass_on(row, draft);
        self.write(row, draft.value())
    }
}
