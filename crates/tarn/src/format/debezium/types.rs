//! What Kafka Connect's plain values stand for. Its schemas name that, in JSON and within Avro's.

use crate::Error;
use crate::format::row::{Cell, Field};
use base64::prelude::{BASE64_STANDARD, Engine};
use bumpalo::Bump;
use jiff::SignedDuration;
use jiff::civil::Time;
use num_bigint::{BigInt, Sign};
use serde_json::Value as Json;
use std::collections::BTreeMap;

/// An envelope has a row, which has lists of decimals, which are records. A schema may also contain itself.
const DEPTH_MAX: usize = 6;
/// As in PostgreSQL.
const SCALES: std::ops::RangeInclusive<i64> = -1000..=16383;

/// What Debezium writes for a large column that has not changed.
const PLACEHOLDER: &str = "__debezium_unavailable_value";
const PLACEHOLDER_IN_BASE64: &str = "X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==";
const PLACEHOLDER_AS_UUID: &str = "b68a35a7-17ad-35b3-af2a-ae46edb4545a";
const PLACEHOLDER_AS_HSTORE: &str = r#"{"__debezium_unavailable_value":"__debezium_unavailable_value"}"#;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Type {
    /// It stands for itself.
    Plain,
    Bytes,
    Json,
    /// With its scale.
    Decimal(i64),
    /// A record of a scale and a value.
    VariableDecimal,
    Date,
    /// Each of these counts a unit of so many nanoseconds.
    Timestamp(i128),
    Time(i128),
    Duration(i128),
    List(Box<Type>),
    /// Any other field is plain.
    Fields(BTreeMap<String, Type>),
}

/// The records of Avro schemas, by their names without namespaces.
pub(super) type Records<'a> = BTreeMap<&'a str, &'a Json>;

impl Type {
    /// `schema` is Kafka Connect's own, or one in Avro that a converter has made of that.
    pub fn of_schema(schema: &Json, records: &Records<'_>) -> Type {
        Type::of_part(schema, records, 0)
    }

    fn of_part(schema: &Json, records: &Records<'_>, depth: usize) -> Type {
        let within = |part: &Json| Type::of_part(part, records, depth + 1);
        match schema {
            _ if depth > 3 * DEPTH_MAX => return Type::Plain,
            Json::Array(branches) => return branches.iter().find(|it| **it != "null").map_or(Type::Plain, within),
            Json::String(name) => return records.get(short(name)).map_or(Type::Plain, |it| within(it)),
            _ => {}
        }
        let own = |name: &str| schema.get(format!("connect.{name}")).unwrap_or(&schema[name]);
        let name = own("name").as_str().unwrap_or_default();
        let name = name.strip_prefix("io.debezium.").or(name.strip_prefix("org.apache.kafka.connect."));
        match (name.unwrap_or_default(), schema["type"].as_str().unwrap_or_default()) {
            ("data.Decimal", _) => {
                Type::Decimal(own("parameters")["scale"].as_str().and_then(|it| it.parse().ok()).unwrap_or(i64::MAX))
            }
            ("data.VariableScaleDecimal", _) => Type::VariableDecimal,
            ("data.Json", _) => Type::Json,
            ("time.Date" | "data.Date", _) => Type::Date,
            ("time.Timestamp" | "data.Timestamp", _) => Type::Timestamp(1_000_000),
            ("time.MicroTimestamp", _) => Type::Timestamp(1000),
            ("time.NanoTimestamp", _) => Type::Timestamp(1),
            ("time.Time" | "data.Time", _) => Type::Time(1_000_000),
            ("time.MicroTime", _) => Type::Time(1000),
            ("time.NanoTime", _) => Type::Time(1),
            ("time.MicroDuration", _) => Type::Duration(1000),
            ("time.NanoDuration", _) => Type::Duration(1),
            (_, "bytes") => Type::Bytes,
            (_, "array") => Type::List(within(&schema["items"]).into()),
            (_, kind @ ("struct" | "record")) => {
                let typed = |field: &Json| match kind {
                    "struct" => Some((field["field"].as_str()?.to_owned(), within(field))),
                    _ => Some((field["name"].as_str()?.to_owned(), within(&field["type"]))),
                };
                Type::Fields(schema["fields"].as_array().into_iter().flatten().filter_map(typed).collect())
            }
            _ => Type::Plain,
        }
    }

    /// That of a row with these columns, which are written as in PostgreSQL's `CREATE TABLE`.
    pub fn of_declared(columns: &str) -> Result<Type, Error> {
        let mut depth = 0;
        let is_between = |letter| {
            depth += i32::from(letter == '(') - i32::from(letter == ')');
            letter == ',' && depth == 0
        };
        let declared = |column: &str| {
            let (name, kind) = column.split_once(char::is_whitespace).unwrap_or((column, ""));
            let words = String::from_iter(kind.to_ascii_lowercase().split_whitespace());
            let kind = Type::of_words(&words).ok_or_else(|| {
                format!(
                    "the column `{column}` has no type that Debezium encodes; list only those of numeric, date, \
                     timestamp, time, interval, json, jsonb and bytea, and arrays of them"
                )
            })?;
            Ok((name.trim_matches('"').to_owned(), kind))
        };
        let columns = columns.split(is_between).map(str::trim).filter(|it| !it.is_empty());
        columns.map(declared).collect::<Result<_, Error>>().map(Type::Fields)
    }

    fn of_words(words: &str) -> Option<Type> {
        if let Some(item) = words.strip_suffix("[]") {
            return Some(Type::List(Type::of_words(item)?.into()));
        }
        let words = words.strip_suffix("withouttimezone").unwrap_or(words);
        let (name, sizes) = words.strip_suffix(')').and_then(|it| it.split_once('(')).unwrap_or((words, ""));
        let sizes: Vec<i64> = sizes.split_terminator(',').map(|it| it.parse().ok()).collect::<Option<_>>()?;
        Some(match (name, &sizes[..]) {
            ("numeric" | "decimal", []) => Type::VariableDecimal,
            ("numeric" | "decimal", [_]) => Type::Decimal(0),
            ("numeric" | "decimal", [_, scale]) => Type::Decimal(*scale),
            ("date", []) => Type::Date,
            ("timestamp", [0..=3]) => Type::Timestamp(1_000_000),
            ("timestamp", [] | [4..=6]) => Type::Timestamp(1000),
            ("time", [0..=3]) => Type::Time(1_000_000),
            ("time", [] | [4..=6]) => Type::Time(1000),
            ("interval", []) => Type::Duration(1000),
            ("json" | "jsonb", []) => Type::Json,
            ("bytea", []) => Type::Bytes,
            _ => return None,
        })
    }

    pub fn field(&self, name: &str) -> &Type {
        let Type::Fields(fields) = self else { return &Type::Plain };
        // A declared column's name is the same in any case, as it is in SQL.
        let in_any_case = || fields.iter().find(|it| it.0.eq_ignore_ascii_case(name)).map(|it| it.1);
        fields.get(name).or_else(in_any_case).unwrap_or(&Type::Plain)
    }

    pub fn field_names(&self) -> impl Iterator<Item = &String> {
        (if let Type::Fields(fields) = self { Some(fields.keys()) } else { None }).into_iter().flatten()
    }

    /// What `cell` stands for. One that makes no sense is unreadable, which matters only if the job wants it.
    pub fn read<'a>(&self, cell: Cell<'a>, arena: &'a Bump) -> Cell<'a> {
        let read = match (self, cell) {
            (Type::Plain, cell) | (_, cell @ Cell::Null) => Some(cell),
            (Type::Json, Cell::Text(text)) => Some(Cell::Json(text)),
            (Type::Bytes, cell) => bytes_of(&cell, arena).map(Cell::Bytes),
            // So `decimal.format=NUMERIC` has it.
            (Type::Decimal(_), Cell::Number(digits)) => Some(Cell::Text(digits.into())),
            (Type::Decimal(scale), cell) => bytes_of(&cell, arena).and_then(|it| decimal(it, *scale)),
            (Type::VariableDecimal, Cell::Fields(fields)) => {
                let part = |name: &str| fields.iter().find(|it| it.0 == name).map(|it| &it.1);
                let scale = part("scale").and_then(integer_of);
                part("value").and_then(|it| decimal(bytes_of(it, arena)?, scale?))
            }
            (Type::Date, cell) => integer_of(&cell).and_then(|days| days.try_into().ok()).map(Cell::Date),
            (Type::Timestamp(unit_ns), cell) => integer_of(&cell).map(|it| Cell::LocalTime(i128::from(it) * unit_ns)),
            (Type::Duration(unit_ns), cell) => integer_of(&cell).map(|it| Cell::Duration(i128::from(it) * unit_ns)),
            (Type::Time(unit_ns), cell) => integer_of(&cell).and_then(|it| time_of_day(i128::from(it) * unit_ns)),
            (Type::List(item), Cell::List(items)) => {
                Some(Cell::List(items.into_iter().map(|it| item.read(it, arena)).collect()))
            }
            (Type::Fields(_), Cell::Fields(fields)) => {
                let read = |Field(name, cell): Field<'a>| {
                    let cell = self.field(&name).read(cell, arena);
                    Field(name, cell)
                };
                Some(Cell::Fields(fields.into_iter().map(read).collect()))
            }
            _ => None,
        };
        read.unwrap_or_else(|| Cell::Unreadable(format!("{self:?} that is not encoded as one")))
    }
}

/// Adds each record that an Avro schema declares.
#[cfg(feature = "avro")]
pub(super) fn find_records<'a>(schema: &'a Json, records: &mut Records<'a>) {
    match schema {
        Json::Array(parts) => parts.iter().for_each(|it| find_records(it, records)),
        Json::Object(parts) => {
            records
                .extend(schema["name"].as_str().filter(|_| schema["type"] == "record").map(|it| (short(it), schema)));
            parts.values().for_each(|it| find_records(it, records));
        }
        _ => {}
    }
}

fn short(name: &str) -> &str {
    name.rsplit_once('.').map_or(name, |(_, name)| name)
}

pub(super) fn integer_of(cell: &Cell<'_>) -> Option<i64> {
    match cell {
        Cell::Integer(number) => (*number).try_into().ok(),
        Cell::Number(digits) => digits.parse().ok(),
        _ => None,
    }
}

fn bytes_of<'a>(cell: &Cell<'a>, arena: &'a Bump) -> Option<&'a [u8]> {
    match cell {
        Cell::Bytes(bytes) => Some(bytes),
        Cell::Text(text) => Some(arena.alloc_slice_copy(&BASE64_STANDARD.decode(&**text).ok()?)),
        _ => None,
    }
}

/// As text, since serde would take a number through a float.
fn decimal(unscaled: &[u8], scale: i64) -> Option<Cell<'static>> {
    let number = BigInt::from_signed_bytes_be(unscaled);
    let (sign, digits) = (if number.sign() == Sign::Minus { "-" } else { "" }, number.magnitude());
    let places = (SCALES.contains(&scale) && !unscaled.is_empty()).then_some(scale.unsigned_abs() as usize)?;
    if scale <= 0 {
        return Some(Cell::Text(format!("{sign}{digits}{}", "0".repeat(places)).into()));
    }
    let mut text = format!("{sign}{digits:0>width$}", width = places + 1);
    text.insert(text.len() - places, '.');
    Some(Cell::Text(text.into()))
}

fn time_of_day(time_ns: i128) -> Option<Cell<'static>> {
    let time = Time::midnight().checked_add(SignedDuration::try_from_nanos_i128(time_ns)?).ok()?;
    Some(Cell::Text(time.to_string().into()))
}

/// Whether it stands for a large value that has not changed. Debezium spells that in each type's own way.
pub(super) fn is_placeholder(cell: &Cell<'_>) -> bool {
    match cell {
        Cell::Text(text) => [PLACEHOLDER, PLACEHOLDER_IN_BASE64, PLACEHOLDER_AS_HSTORE].contains(&&**text),
        Cell::Bytes(bytes) => *bytes == PLACEHOLDER.as_bytes(),
        Cell::Fields(fields) => matches!(&fields[..], [Field(name, _)] if name == PLACEHOLDER),
        Cell::List(items) => match &items[..] {
            [only] => is_placeholder(only) || *only == Cell::Text(PLACEHOLDER_AS_UUID.into()),
            _ => items.iter().map(integer_of).eq(PLACEHOLDER.bytes().map(|it| Some(it.into()))),
        },
        _ => false,
    }
}
