//! What a sink is given, in either language, before it is fitted to the schema.

use super::datum::Datum;
use super::place::Place;
use super::{NESTING_MAX, too_deep};
use apache_avro::Schema;
use apache_avro::schema::SchemaKind;
use std::borrow::Cow;
use std::fmt;

/// A record on its way to an Avro sink, or any part of one.
#[doc(hidden)]
pub enum AvroValue {
    Null,
    Boolean(bool),
    /// Rust's numbers have a width, and its integers also stand for times.
    Int(i32),
    Long(i64),
    Float(f32),
    Double(f64),
    /// The name of an integer type that a `long` cannot hold, and little-endian bytes.
    Wide(&'static str, Vec<u8>),
    /// Python's numbers go in any type that holds them.
    Integer(i64),
    Real(f64),
    /// The digits of a finite number, perhaps with an exponent.
    Decimal(String),
    Text(String),
    /// Text of a language that has the same type for an enum's symbols.
    TextOrSymbol(String),
    Bytes(Vec<u8>),
    Uuid([u8; 16]),
    /// Days since 1970.
    Date(i64),
    TimeOfDay {
        ns: i64,
    },
    Timestamp {
        ns: i128,
        is_local: bool,
    },
    /// With its text by ISO 8601.
    Duration {
        us: i128,
        text: String,
    },
    Items(Vec<AvroValue>),
    /// Two items, or else the name of a branch and its value.
    Pair(Box<[AvroValue; 2]>),
    /// A record's fields by position, or else items.
    Tuple(Vec<AvroValue>),
    Fields(AvroShape, Vec<(Cow<'static, str>, AvroValue)>),
    /// A value with the name of its class. It goes in the branch of that name, if there is one.
    Named(Cow<'static, str>, Box<AvroValue>),
    /// A record of this name and one field, or else just its content.
    Newtype(&'static str, Box<AvroValue>),
    Some(Box<AvroValue>),
    Variant {
        of: &'static str,
        position: u32,
        name: &'static str,
        content: Option<Box<AvroValue>>,
    },
    /// A value for the branch at this index.
    Branch(usize, Box<AvroValue>),
    /// A field that names its object's class. It is written only if the record has such a field.
    Tag(Box<AvroValue>),
    /// A field that has a value, which serde does not show.
    Skipped,
    /// How a value is shown that no type of Avro holds.
    Other(String),
}

/// What has the fields of an [`AvroValue`].
#[doc(hidden)]
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum AvroShape {
    Struct(&'static str),
    /// A struct with a flattened field. Serde does not say which of its fields it skips.
    Flattened,
    Map,
    /// An object of a class.
    Object,
    /// An object that is a list of its fields too.
    NamedTuple,
    /// It stands for records and maps alike.
    Dictionary,
}

impl AvroValue {
    /// For what makes values of objects that may contain themselves: refuses one that is within `depth` others.
    pub fn check_depth(depth: usize) -> Result<(), String> {
        // Each level may be in a pair.
        if depth > 2 * (NESTING_MAX + 1) { Err(too_deep()) } else { Ok(()) }
    }

    pub(super) fn of_default(datum: Datum<'_>, own: Place<'_>) -> AvroValue {
        let part = |index: usize| match own.schema {
            Schema::Array(array) => own.at(&array.items),
            Schema::Map(map) => own.at(&map.types),
            Schema::Record(record) => own.at(&record.fields[index].schema),
            _ => own.branches().nth(index).expect("a default has the shape of its schema"),
        };
        match datum {
            Datum::Null => AvroValue::Null,
            Datum::Boolean(truth) => AvroValue::Boolean(truth),
            Datum::Integer(number) => AvroValue::Integer(number),
            Datum::Float(number) => AvroValue::Float(number),
            Datum::Double(number) => AvroValue::Double(number),
            Datum::Text(text) => AvroValue::Text(text),
            Datum::TextOrBytes(text, _) if own.underlying() == SchemaKind::String => AvroValue::Text(text),
            Datum::Bytes(bytes, _) | Datum::TextOrBytes(_, bytes) => AvroValue::Bytes(bytes),
            Datum::Array(items) => {
                AvroValue::Items(items.into_iter().map(|it| Self::of_default(it, part(0))).collect())
            }
            Datum::Fields(fields) => {
                let fields = fields.into_iter().enumerate();
                let fields = fields.map(|(at, (name, it))| (name.into_owned().into(), Self::of_default(it, part(at))));
                AvroValue::Fields(AvroShape::Map, fields.collect())
            }
            Datum::Branch { index, value, .. } => {
                AvroValue::Branch(index, Self::of_default(*value, part(index)).into())
            }
        }
    }

    pub(super) fn text(&self) -> Option<&str> {
        match self {
            AvroValue::Text(text) | AvroValue::TextOrSymbol(text) => Some(text),
            _ => None,
        }
    }
}

impl fmt::Display for AvroValue {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        use AvroValue as V;
        match self {
            V::Null => f.write_str("None"),
            V::Boolean(truth) => write!(f, "{truth}"),
            V::Int(number) => write!(f, "the i32 {number}"),
            V::Long(number) => write!(f, "the i64 {number}"),
            V::Float(number) => write!(f, "the f32 {number:?}"),
            V::Double(number) => write!(f, "the f64 {number:?}"),
            V::Wide(name, _) => write!(f, "the type {name}"),
            V::Integer(number) => write!(f, "{number}"),
            V::Real(number) => write!(f, "{number:?}"),
            V::Decimal(text) | V::Other(text) => write!(f, "{text:.100}"),
            V::Text(text) | V::TextOrSymbol(text) => write!(f, "the text \"{text:.100}\""),
            V::Bytes(bytes) => write!(f, "a string of {} bytes", bytes.len()),
            V::Uuid(_) => f.write_str("a UUID"),
            V::Date(_) => f.write_str("a date"),
            V::TimeOfDay { .. } => f.write_str("a time of day"),
            V::Timestamp { is_local: true, .. } => f.write_str("a time without a zone"),
            V::Timestamp { .. } => f.write_str("a time with a zone"),
            V::Duration { text, .. } => write!(f, "the duration {text}"),
            V::Items(_) => f.write_str("a list"),
            V::Pair(_) => f.write_str("a pair"),
            V::Tuple(items) => write!(f, "a tuple of {}", items.len()),
            V::Fields(AvroShape::Struct(name), _) | V::Newtype(name, _) => write!(f, "a {name}"),
            V::Fields(AvroShape::Map | AvroShape::Dictionary, _) => f.write_str("a map"),
            V::Fields(..) => f.write_str("an object"),
            V::Named(name, _) => write!(f, "a {name}"),
            V::Some(value) | V::Branch(_, value) | V::Tag(value) => value.fmt(f),
            V::Variant { of, name, .. } => write!(f, "{of}::{name}"),
            V::Skipped => f.write_str("a skipped field"),
        }
    }
}
