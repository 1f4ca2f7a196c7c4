//! A value as a file has it, before the job's type has said what it is to be.

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;
use std::borrow::Cow;
use std::fmt;

const DEPTH_MAX: usize = 64;
const SHOWN_BYTES_MAX: usize = 60;

/// What CSV files often have for a null, though any of them could be text.
#[doc(hidden)]
pub const NULL_MARKERS: [&str; 4] = ["", "\\N", "NULL", "null"];

/// One value of a Parquet, CSV or JSON file. A row is a `Fields`.
///
/// A table from Debezium keeps these in its state, so add any new variant at the end.
#[doc(hidden)]
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Cell<'a> {
    Null,
    Boolean(bool),
    Integer(i128),
    Float(f64),
    /// A JSON number with all its digits.
    Number(&'a str),
    Decimal(String),
    Text(#[serde(borrow)] Cow<'a, str>),
    /// Text that may stand for any type, as in CSV.
    Untyped(#[serde(borrow)] Cow<'a, str>),
    /// An empty cell of a CSV file that writes its nulls in another way.
    EmptyText,
    Bytes(&'a [u8]),
    Uuid([u8; 16]),
    /// Nanoseconds since 1970 in UTC.
    Instant(i128),
    /// The same, with the offset of its zone in seconds.
    Zoned(i128, i32),
    /// Nanoseconds since 1970 by the clocks of a zone that the file does not name.
    LocalTime(i128),
    /// Days since 1970.
    Date(i32),
    List(#[serde(borrow)] Vec<Cell<'a>>),
    Fields(#[serde(borrow)] Vec<Field<'a>>),
    /// A value of the type with this name. That matters only if the job wants it.
    Unreadable(String),
    /// In nanoseconds.
    Duration(i128),
    /// From a column that is declared as JSON. It is text, but for a type that takes anything.
    Json(#[serde(borrow)] Cow<'a, str>),
    /// An object or a list in a line of JSON, with its text. A [`Row`](super::Row) shows the cell that is within.
    Written(&'a str, #[serde(borrow)] Box<Cell<'a>>),
}

/// A name and a value.
#[doc(hidden)]
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Field<'a>(#[serde(borrow)] pub Cow<'a, str>, #[serde(borrow)] pub Cell<'a>);

#[derive(Deserialize)]
pub(in crate::format) struct JsonText<'a>(#[serde(borrow)] pub Cow<'a, str>);

/// Reads a JSON object.
struct JsonFields {
    depth: usize,
    /// Whether its objects and lists are to be [`Cell::Written`].
    keeps_text: bool,
}

impl<'a> Cell<'a> {
    pub fn of_json(json: &'a str) -> serde_json::Result<Cell<'a>> {
        let json = if json.starts_with('{') { json } else { serde_json::from_str::<&RawValue>(json)?.get() };
        Cell::of_json_value(json, 0)
    }

    /// The same for a line of a file, whose nested values keep their text. A message would give that to a column of text.
    pub fn of_line(json: &'a str) -> serde_json::Result<Cell<'a>> {
        if json.starts_with('{') { JsonFields { depth: 0, keeps_text: true }.read(json) } else { Cell::of_json(json) }
    }

    /// Unless `json` is an object, its syntax has been checked.
    fn of_json_value(json: &'a str, depth: usize) -> serde_json::Result<Cell<'a>> {
        Ok(match json.as_bytes()[0] {
            _ if depth > DEPTH_MAX => return Err(serde::de::Error::custom("it is nested too deeply")),
            b'{' => JsonFields { depth, keeps_text: false }.read(json)?,
            b'[' => {
                let items = serde_json::from_str::<Vec<&RawValue>>(json)?.into_iter();
                Cell::List(items.map(|item| Cell::of_json_value(item.get(), depth + 1)).collect::<Result<_, _>>()?)
            }
            b'"' => Cell::Text(serde_json::from_str::<JsonText>(json)?.0),
            b'n' => Cell::Null,
            b't' | b'f' => Cell::Boolean(json == "true"),
            _ => Cell::Number(json),
        })
    }

    pub fn is_empty(&self) -> bool {
        matches!(self, Cell::Null) || matches!(self, Cell::Untyped(text) if text.is_empty())
    }
}

impl JsonFields {
    fn read(self, json: &str) -> serde_json::Result<Cell<'_>> {
        let mut parser = serde_json::Deserializer::from_str(json);
        let fields = parser.deserialize_map(self)?;
        parser.end().map(|()| Cell::Fields(fields))
    }
}

impl<'a> Visitor<'a> for JsonFields {
    type Value = Vec<Field<'a>>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
        let mut fields = Vec::with_capacity(8);
        while let Some((JsonText(name), json)) = entries.next_entry::<_, &RawValue>()? {
            let cell = Cell::of_json_value(json.get(), self.depth + 1).map_err(serde::de::Error::custom)?;
            let keeps_text = self.keeps_text && matches!(cell, Cell::Fields(_) | Cell::List(_));
            fields.push(Field(name, if keeps_text { Cell::Written(json.get(), cell.into()) } else { cell }));
        }
        Ok(fields)
    }
}

impl fmt::Display for Cell<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Cell::Null => write!(f, "null"),
            Cell::Boolean(truth) => write!(f, "{truth}"),
            Cell::Integer(number) => write!(f, "the number {number}"),
            Cell::Float(number) => write!(f, "the float {number:?}"),
            Cell::Number(digits) => write!(f, "the number {digits}"),
            Cell::Decimal(digits) => write!(f, "the decimal {digits}"),
            Cell::Text(text) | Cell::Untyped(text) | Cell::Json(text) => {
                write!(f, "{:?}", &text[..text.floor_char_boundary(SHOWN_BYTES_MAX)])
            }
            Cell::Bytes(bytes) => write!(f, "a binary value of {} bytes", bytes.len()),
            Cell::EmptyText => write!(f, "empty text"),
            Cell::Uuid(_) => write!(f, "a UUID"),
            Cell::Instant(_) | Cell::Zoned(..) | Cell::LocalTime(_) => write!(f, "a timestamp"),
            Cell::Date(_) => write!(f, "a date"),
            Cell::Duration(_) => write!(f, "a duration"),
            Cell::List(_) => write!(f, "a list"),
            Cell::Fields(_) => write!(f, "an object with several fields"),
            Cell::Written(_, cell) => cell.fmt(f),
            Cell::Unreadable(kind) => write!(f, "a value of the type {kind}"),
        }
    }
}
