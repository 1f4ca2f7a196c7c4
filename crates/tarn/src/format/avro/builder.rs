//! Makes a resolved value into the objects of a language that has no serde, and has its own times and decimals.

use super::datum::Datum;
use super::place::Place;
use super::units::{Clock, unit_of};
use crate::Error;
use apache_avro::Schema;

/// A value that has no parts, with the logical type that the job's schema gives it. See [`AvroBuilder`].
#[derive(Clone, Copy, Debug, PartialEq)]
#[allow(missing_docs)]
pub enum AvroScalar<'a> {
    Null,
    Boolean(bool),
    Integer(i64),
    Float(f64),
    /// A string or a symbol.
    Text(&'a str),
    Bytes(&'a [u8]),
    Uuid(&'a str),
    /// The unscaled integer is big-endian and signed.
    Decimal {
        unscaled: &'a [u8],
        scale: usize,
    },
    /// Three little-endian numbers of four bytes: months, days and milliseconds.
    Duration(&'a [u8]),
    /// Days since 1970.
    Date(i64),
    TimeOfDay {
        count: i64,
        unit_ns: i64,
    },
    /// A count of units since 1970. A local one has no time zone.
    Timestamp {
        count: i64,
        unit_ns: i64,
        is_local: bool,
    },
}

/// Makes a record out of its parts, innermost first. See [`Avro::build`](super::Avro::build).
pub trait AvroBuilder {
    /// A record, or any part of one.
    type Value;

    /// A value that has no parts.
    fn scalar(&self, scalar: AvroScalar<'_>) -> Result<Self::Value, Error>;

    /// An array.
    fn array(&self, items: Vec<Self::Value>) -> Result<Self::Value, Error>;

    /// A map or a record. `branch` is the record's full name, if it is in a union that has other records.
    fn fields(&self, fields: Vec<(&str, Self::Value)>, branch: Option<&str>) -> Result<Self::Value, Error>;
}

pub(super) fn build<B: AvroBuilder>(datum: &Datum<'_>, own: Place<'_>, builder: &B) -> Result<B::Value, Error> {
    let (datum, own, branch) = match datum {
        Datum::Branch { union, index, value, .. } => {
            let own = union.branches().nth(*index).expect("resolution chose this branch");
            (&**value, own, own.name().filter(|_| own.is_record() && union.is_union_of_records()))
        }
        datum => (datum, own, None),
    };
    let scalar = match (datum, own.schema) {
        (Datum::Array(items), Schema::Array(array)) => {
            let items = items.iter().map(|item| build(item, own.at(&array.items), builder));
            return builder.array(items.collect::<Result<_, _>>()?);
        }
        (Datum::Fields(fields), schema) => {
            let fields = fields.iter().enumerate().map(|(index, (name, value))| {
                let schema = match schema {
                    Schema::Map(map) => &*map.types,
                    Schema::Record(record) => &record.fields[index].schema,
                    _ => unreachable!("only records and maps have fields"),
                };
                Ok((&**name, build(value, own.at(schema), builder)?))
            });
            return builder.fields(fields.collect::<Result<_, Error>>()?, branch);
        }
        (Datum::Array(_) | Datum::Branch { .. }, _) => unreachable!("a resolved value has the shape of its schema"),
        (Datum::Null, _) => AvroScalar::Null,
        (Datum::Boolean(truth), _) => AvroScalar::Boolean(*truth),
        (Datum::Integer(days), Schema::Date) => AvroScalar::Date(*days),
        (&Datum::Integer(count), schema) => match unit_of(schema) {
            Some((Clock::TimeOfDay, unit_ns)) => AvroScalar::TimeOfDay { count, unit_ns },
            Some((clock, unit_ns)) => AvroScalar::Timestamp { count, unit_ns, is_local: clock == Clock::Local },
            None => AvroScalar::Integer(count),
        },
        (Datum::Float(number), _) => AvroScalar::Float((*number).into()),
        (Datum::Double(number), _) => AvroScalar::Float(*number),
        (Datum::Text(text) | Datum::TextOrBytes(text, _), Schema::Uuid(_)) => AvroScalar::Uuid(text),
        (Datum::Text(text), _) | (Datum::TextOrBytes(text, _), Schema::String) => AvroScalar::Text(text),
        (Datum::Bytes(bytes, _) | Datum::TextOrBytes(_, bytes), schema) => match schema {
            Schema::Decimal(decimal) => AvroScalar::Decimal { unscaled: bytes, scale: decimal.scale },
            Schema::Duration(_) => AvroScalar::Duration(bytes),
            _ => AvroScalar::Bytes(bytes),
        },
    };
    builder.scalar(scalar)
}
