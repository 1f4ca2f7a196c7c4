//! Values as text: in JSON, and in the keys of state.

use super::{Row, Slot, Value, double_of};
use crate::types::Type;
use arrow::compute::kernels::cast_utils::parse_decimal;
use arrow::datatypes::{Decimal128Type, DecimalType};
use jiff::SignedDuration;
use jiff::civil::{Date, DateTime, date};
use jiff::fmt::temporal::{DateTimePrinter, Pieces};
use jiff::tz::Offset;
use std::io::Write;
use tarn::Error;

const EPOCH: Date = date(1970, 1, 1);
const DAY_S: i64 = 86_400;

/// What a row's state goes by, and the key of its message. One column is its own text, and several are a list in JSON.
pub type Key = Option<String>;

/// Reads a value that is not text. A time may be a count of `unit_us` since 1970, if that is given.
#[inline]
pub fn parse(text: &str, kind: Type, unit_us: Option<i64>) -> Option<Value<'static>> {
    Some(match kind {
        Type::Boolean => Value::Word(text.parse::<bool>().ok()?.into()),
        Type::Integer { bits } => {
            // pandas writes a column of integers that has a gap as 1.0, 2.0.
            let number: i64 = text.strip_suffix(".0").unwrap_or(text).parse().ok()?;
            Value::Word(Some(number).filter(|number| matches!(number >> (bits - 1), 0 | -1))?)
        }
        Type::Decimal { digits, scale } => {
            Value::Wide(parse_decimal::<Decimal128Type>(text, digits, scale as i8).ok()?)
        }
        Type::Double => Value::double(text.parse().ok().filter(|number: &f64| number.is_finite())?),
        Type::Timestamp => Value::Word(match unit_us.and_then(|unit_us| Some((text.parse::<i64>().ok()?, unit_us))) {
            Some((count, unit_us)) => count.checked_mul(unit_us).filter(|us| time_at(*us).is_ok())?,
            None => {
                let pieces = pieces_of(text)?;
                let time = pieces.date().to_datetime(pieces.time().unwrap_or_default());
                let offset_s = pieces.to_numeric_offset().map_or(0, Offset::seconds);
                let time = time.checked_sub(SignedDuration::from_secs(offset_s.into())).ok()?;
                time.duration_since(EPOCH.into()).as_micros() as i64
            }
        }),
        Type::Date => {
            let day = pieces_of(text).filter(|it| it.time().is_none())?.date();
            Value::Word(day.duration_since(EPOCH).as_secs() / DAY_S)
        }
        Type::Null | Type::Text | Type::Interval => return None,
    })
}

/// In UTC. A `Timestamp` would end a day before 9999-12-31, which warehouses write for "no end".
fn time_at(us: i64) -> Result<DateTime, jiff::Error> {
    DateTime::from(EPOCH).checked_add(SignedDuration::from_micros(us))
}

fn pieces_of(text: &str) -> Option<Pieces<'_>> {
    // Eight digits would pass for a date.
    text.get(4..5).filter(|it| *it == "-")?;
    Pieces::parse(text.strip_suffix(" UTC").unwrap_or(text)).ok()
}

#[inline]
fn write_plain(value: Value<'_>, kind: Type, out: &mut Vec<u8>) -> Result<(), Error> {
    let out_of_range = |_| "a time is beyond the year 9999";
    match (value, kind) {
        (Value::Text(text), _) => out.extend_from_slice(text),
        (Value::Wide(digits), _) => {
            out.write_all(Decimal128Type::format_decimal(digits, u8::MAX, kind.scale() as i8).as_bytes())?;
        }
        (Value::Word(word), Type::Boolean) => serde_json::to_writer(out, &(word != 0))?,
        (Value::Word(word), Type::Double) => serde_json::to_writer(out, &double_of(word))?,
        (Value::Word(us), Type::Timestamp) => {
            DateTimePrinter::new().print_datetime(&time_at(us).map_err(out_of_range)?, &mut *out)?;
            out.push(b'Z');
        }
        (Value::Word(days), Type::Date) => {
            let day = EPOCH.checked_add(SignedDuration::from_secs(days.saturating_mul(DAY_S))).map_err(out_of_range)?;
            DateTimePrinter::new().print_date(&day, out)?;
        }
        (Value::Word(word), _) => serde_json::to_writer(out, &word)?,
    }
    Ok(())
}

#[inline]
pub fn write_json(value: Option<Value<'_>>, kind: Type, out: &mut Vec<u8>) -> Result<(), Error> {
    match (value, kind) {
        (None, _) => out.extend_from_slice(b"null"),
        (Some(Value::Text(text)), _) => serde_json::to_writer(out, str::from_utf8(text)?)?,
        (Some(value), Type::Timestamp | Type::Date) => {
            out.push(b'"');
            write_plain(value, kind, out)?;
            out.push(b'"');
        }
        (Some(value), _) => write_plain(value, kind, out)?,
    }
    Ok(())
}

/// The key that these columns give a row.
pub fn key_of(row: &Row, slots: &[Slot]) -> Key {
    let mut key = Vec::with_capacity(24);
    let written = match slots {
        [] => return None,
        [slot] => write_plain(row.get(slot.tag)?, slot.kind, &mut key),
        _ => {
            let written = slots.iter().enumerate().try_for_each(|(index, slot)| {
                key.push(if index == 0 { b'[' } else { b',' });
                write_json(row.get(slot.tag), slot.kind, &mut key)
            });
            key.push(b']');
            written
        }
    };
    let key = written.and_then(|()| Ok(String::from_utf8(key)?));
    Some(key.unwrap_or_else(|error| tarn::interpreter::fail_record(error.to_string())))
}
