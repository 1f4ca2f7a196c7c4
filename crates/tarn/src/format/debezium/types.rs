//! What Kafka Connect's plain values stand for. Its schemas name that, in JSON and within Avro's.

use super::commit::Database;
use crate::Error;
use crate::format::row::{Cell, Field, is_spelling_of};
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

/// What Debezium writes for PostgreSQL's `infinity` and `-infinity`. A snapshot has other dates than a change.
const INFINITE_TIMESTAMPS_US: [i64; 2] = [9_223_372_036_825_200_000, -9_223_372_036_832_400_000];
const INFINITE_DATES: [i64; 4] = [-2_147_472_692, -2_147_472_691, -622_191_234, -625_821_272];

/// What Debezium writes for a large column that has not changed.
const PLACEHOLDER: &str = "__debezium_unavailable_value";
const PLACEHOLDER_IN_BASE64: &str = "X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==";
const PLACEHOLDER_AS_UUID: &str = "b68a35a7-17ad-35b3-af2a-ae46edb4545a";
const PLACEHOLDER_AS_HSTORE: &str = r#"{"__debezium_unavailable_value":"__debezium_unavailable_value"}"#;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum Type {
    /// It stands for itself.
    Plain,
    /// The same, but Debezium has no placeholder for a list of it.
    PlainWithoutPlaceholder,
    Bytes,
    Bits,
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
    /// A listed type that is the first of these, except in the databases that follow.
    Listed(Box<Type>, Vec<(Database, Type)>),
    /// A listed column that older rows lack.
    Added(Box<Type>),
    /// A listed `timestamp` from a database that has none, whose unit is anyone's guess.
    UnknownUnit,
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
            ("data.Bits", _) => Type::Bits,
            ("time.ZonedTimestamp" | "time.ZonedTime" | "data.Enum", _) => Type::PlainWithoutPlaceholder,
            _ if *own("type") == "int16" => Type::PlainWithoutPlaceholder,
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

    /// That of a row with these columns, which are written as in their database's `CREATE TABLE`.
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
                    "the column `{column}` has no type that Debezium encodes; list only those of numeric, number, money, date, \
                     timestamp, datetime, datetime2, time, interval, json, jsonb, bytea, blob and binary, and arrays of them"
                )
            })?;
            Ok((name.trim_matches(['"', '`', '[', ']']).to_owned(), kind))
        };
        let columns = columns.split(is_between).map(str::trim).filter(|it| !it.is_empty());
        columns.map(declared).collect::<Result<_, Error>>().map(Type::Fields)
    }

    fn of_words(words: &str) -> Option<Type> {
        if let Some(kind) = words.strip_suffix("added") {
            return Some(Type::Added(Type::of_words(kind)?.into()));
        }
        if let Some(item) = words.strip_suffix("[]") {
            return Some(Type::List(Type::of_words(item)?.in_database(Database::Postgres).clone().into()));
        }
        let words = words.strip_suffix("withouttimezone").unwrap_or(words);
        let words = words.strip_suffix("(max)").unwrap_or(words);
        let (name, sizes) = words.strip_suffix(')').and_then(|it| it.split_once('(')).unwrap_or((words, ""));
        let sizes: Vec<i64> = sizes.split_terminator(',').map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let listed = |usual: Type, others: &[Database], theirs: Type| {
            Type::Listed(usual.into(), others.iter().map(|it| (*it, theirs.clone())).collect())
        };
        use Database::{MySql, Oracle, SqlServer};
        Some(match (name, &sizes[..]) {
            ("numeric" | "decimal", []) => listed(Type::VariableDecimal, &[MySql, SqlServer, Oracle], Type::Decimal(0)),
            ("number", []) => Type::VariableDecimal,
            ("numeric" | "decimal" | "number", [_]) => Type::Decimal(0),
            ("numeric" | "decimal" | "number", [_, scale]) => Type::Decimal(*scale),
            ("money", []) => listed(Type::Decimal(2), &[SqlServer], Type::Decimal(4)),
            ("smallmoney", []) => Type::Decimal(4),
            ("date", []) => listed(Type::Date, &[Oracle], Type::Timestamp(1_000_000)),
            ("timestamp", []) => listed(Type::Timestamp(1000), &[MySql, SqlServer], Type::UnknownUnit),
            ("datetime" | "smalldatetime", []) => Type::Timestamp(1_000_000),
            ("datetime2", []) => Type::Timestamp(1),
            ("timestamp" | "datetime" | "datetime2", [digits]) => Type::Timestamp(unit_ns(*digits)?),
            ("time", []) => listed(Type::Time(1000), &[SqlServer], Type::Time(1)),
            ("time", [0..=3]) => listed(Type::Time(1_000_000), &[MySql], Type::Time(1000)),
            ("time", [digits]) => Type::Time(unit_ns(*digits)?),
            ("interval", []) => Type::Duration(1000),
            ("json" | "jsonb", []) => Type::Json,
            ("bytea" | "blob" | "tinyblob" | "mediumblob" | "longblob" | "binary" | "varbinary" | "raw", [] | [_]) => {
                Type::Bytes
            }
            _ => return None,
        })
    }

    /// For a message that names no database.
    pub fn field(&self, name: &str) -> &Type {
        self.column(name, Database::Other)
    }

    pub fn column(&self, name: &str, database: Database) -> &Type {
        let Type::Fields(fields) = self else { return &Type::Plain };
        // A listed column is matched as the job's fields are.
        let in_any_spelling = || fields.iter().find(|it| is_spelling_of(it.0, name)).map(|it| it.1);
        fields.get(name).or_else(in_any_spelling).map_or(&Type::Plain, |it| it.in_database(database))
    }

    fn in_database(&self, database: Database) -> &Type {
        match self {
            Type::Added(kind) => kind.in_database(database),
            Type::Listed(usual, others) => others.iter().find(|it| it.0 == database).map_or(usual, |it| &it.1),
            _ => self,
        }
    }

    /// Whether Debezium writes a null where a large value of it has not changed.
    pub fn has_no_placeholder(&self) -> bool {
        match self {
            Type::List(item) => !matches!(**item, Type::Plain | Type::Bytes | Type::Json | Type::Date),
            _ => matches!(self, Type::Decimal(_) | Type::VariableDecimal | Type::Bits),
        }
    }

    /// The names of the columns that every row has.
    pub fn lasting_names(&self) -> impl Iterator<Item = &String> {
        let fields = (if let Type::Fields(fields) = self { Some(fields) } else { None }).into_iter().flatten();
        fields.filter(|it| !matches!(it.1, Type::Added(_))).map(|it| it.0)
    }

    /// What `cell` stands for. One that makes no sense is unreadable, which matters only if the job wants it.
    pub fn read<'a>(&self, cell: Cell<'a>, arena: &'a Bump) -> Cell<'a> {
        let read = match (self, cell) {
            (Type::Plain | Type::PlainWithoutPlaceholder, cell) | (_, cell @ Cell::Null) => Some(cell),
            // MySQL's `timestamp` is text with a zone.
            (Type::Timestamp(_) | Type::UnknownUnit, cell @ Cell::Text(_)) => Some(cell),
            (Type::Timestamp(1000), cell) if let Some(text) = infinity(&cell, &INFINITE_TIMESTAMPS_US) => Some(text),
            (Type::Timestamp(1_000_000), cell)
                if let Some(text) = infinity(&cell, &INFINITE_TIMESTAMPS_US.map(|it| it / 1000)) =>
            {
                Some(text)
            }
            (Type::Date, cell) if let Some(text) = infinity(&cell, &INFINITE_DATES) => Some(text),
            (Type::Json, Cell::Text(text)) => Some(Cell::Json(text)),
            (Type::Bytes | Type::Bits, cell) => bytes_of(&cell, arena).map(Cell::Bytes),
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

/// The unit of a time with so many digits after its seconds.
fn unit_ns(digits: i64) -> Option<i128> {
    [(0..=3, 1_000_000), (4..=6, 1000), (7..=9, 1)].into_iter().find(|it| it.0.contains(&digits)).map(|it| it.1)
}

/// As an export spells it.
fn infinity(cell: &Cell<'_>, numbers: &[i64]) -> Option<Cell<'static>> {
    let sign = numbers.iter().position(|it| Some(*it) == integer_of(cell))?;
    Some(Cell::Text(["infinity", "-infinity"][sign % 2].into()))
}

/// PostgreSQL's may be 24:00, and MySQL's may be negative or have hundreds of hours.
fn time_of_day(time_ns: i128) -> Option<Cell<'static>> {
    const HOUR_NS: i128 = 3_600_000_000_000;
    let (sign, hours, rest_ns) = (if time_ns < 0 { "-" } else { "" }, time_ns.abs() / HOUR_NS, time_ns.abs() % HOUR_NS);
    let rest = Time::midnight().checked_add(SignedDuration::try_from_nanos_i128(rest_ns)?).ok()?.to_string();
    (hours < 839).then(|| Cell::Text(format!("{sign}{hours:02}{}", rest.strip_prefix("00").unwrap_or(&rest)).into()))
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
