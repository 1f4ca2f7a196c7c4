//! Values as text: in JSON, and in the keys of state.

use super::scan::first_special;
use super::{Row, Slot, Value, double_of};
use crate::types::{DIGITS_MAX, Type};
use arrow::compute::kernels::cast_utils::parse_decimal;
use arrow::datatypes::Decimal128Type;
use jiff::SignedDuration;
use jiff::civil::{Date, DateTime, date};
use jiff::fmt::temporal::{DateTimePrinter, Pieces};
use jiff::tz::Offset;
use serde_json::value::{RawValue, to_raw_value};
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
        Type::Timestamp if let Some(us) = usual_time(text.as_bytes()) => Value::Word(us),
        Type::Timestamp if let Some(us) = unit_us.and_then(|unit_us| counted_time(text, unit_us)) => Value::Word(us),
        Type::Timestamp => {
            let pieces = pieces_of(text)?;
            let time = pieces.date().to_datetime(pieces.time().unwrap_or_default());
            let offset_s = pieces.to_numeric_offset().map_or(0, Offset::seconds);
            let time = time.checked_sub(SignedDuration::from_secs(offset_s.into())).ok()?;
            Value::Word(time.duration_since(EPOCH.into()).as_nanos().div_euclid(1000) as i64)
        }
        Type::Date => {
            let day = pieces_of(text).filter(|it| it.time().is_none())?.date();
            Value::Word(day.duration_since(EPOCH).as_secs() / DAY_S)
        }
        Type::Null | Type::Text | Type::Interval => return None,
    })
}

/// Reads a count of `unit_us`, which may have a fraction, as Python's `time.time()` has.
#[inline]
fn counted_time(text: &str, unit_us: i64) -> Option<i64> {
    const SCALE: u8 = 18;
    let us = match text.parse::<i64>() {
        Ok(count) => count.checked_mul(unit_us)?,
        Err(_) => {
            let count = parse_decimal::<Decimal128Type>(text, DIGITS_MAX, SCALE as i8).ok()?;
            count.checked_mul(unit_us.into())?.div_euclid(10i128.pow(SCALE.into())).try_into().ok()?
        }
    };
    time_at(us).is_ok().then_some(us)
}

/// Reads only such as `2030-01-31T12:00:00.5Z`, perhaps with a space, no fraction or no `Z`.
#[inline]
fn usual_time(text: &[u8]) -> Option<i64> {
    let (whole, fraction) = text.strip_suffix(b"Z").unwrap_or(text).split_first_chunk::<19>()?;
    let number = |digits: &[u8]| {
        digits.iter().try_fold(0, |sum, digit| digit.is_ascii_digit().then(|| 10 * sum + i64::from(digit - b'0')))
    };
    let ([b'-', b'-', b'T' | b' ', b':', b':'], [hour @ ..24, minute @ ..60, second @ ..60]) = (
        [4, 7, 10, 13, 16].map(|at| whole[at]),
        [number(&whole[11..13])?, number(&whole[14..16])?, number(&whole[17..])?],
    ) else {
        return None;
    };
    let us = match fraction {
        [] => 0,
        [b'.', digits @ ..] if (1..=6).contains(&digits.len()) => number(digits)? * 10i64.pow(6 - digits.len() as u32),
        _ => return None,
    };
    let day = Date::new(number(&whole[..4])? as i16, number(&whole[5..7])? as i8, number(&whole[8..10])? as i8).ok()?;
    Some((day.duration_since(EPOCH).as_secs() + 3600 * hour + 60 * minute + second) * 1_000_000 + us)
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
        (Value::Wide(digits), _) => write_decimal(digits, kind.scale().into(), out)?,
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

fn write_decimal(digits: i128, scale: usize, out: &mut Vec<u8>) -> Result<(), Error> {
    out.extend((digits < 0).then_some(b'-'));
    let start = out.len();
    serde_json::to_writer(&mut *out, &digits.unsigned_abs())?;
    if scale > 0 {
        (out.len() - start..=scale).for_each(|_| out.insert(start, b'0'));
        out.insert(out.len() - scale, b'.');
    }
    Ok(())
}

#[inline]
pub fn write_json(value: Option<Value<'_>>, kind: Type, out: &mut Vec<u8>) -> Result<(), Error> {
    match (value, kind) {
        (None, _) => out.extend_from_slice(b"null"),
        (Some(Value::Text(text)), _) if first_special(text).is_some() => {
            serde_json::to_writer(out, str::from_utf8(text)?)?
        }
        (Some(value), Type::Text | Type::Timestamp | Type::Date) => {
            out.push(b'"');
            write_plain(value, kind, out)?;
            out.push(b'"');
        }
        (Some(value), _) => write_plain(value, kind, out)?,
    }
    Ok(())
}

/// For `tarn state`. One that cannot be written shows why.
pub fn shown(value: Result<Option<Value<'_>>, Error>, kind: Type) -> Box<RawValue> {
    let mut json = Vec::new();
    let written =
        value.and_then(|it| write_json(it, kind, &mut json)).and_then(|()| Ok(serde_json::from_slice(&json)?));
    written.unwrap_or_else(|error| to_raw_value(&error.to_string()).expect("it is text"))
}

/// An object of such values, in their order.
pub fn shown_object<'a>(fields: impl IntoIterator<Item = (&'a str, Box<RawValue>)>) -> Box<RawValue> {
    let fields =
        Vec::from_iter(fields.into_iter().map(|(name, json)| format!("{}:{json}", serde_json::Value::from(name))));
    RawValue::from_string(format!("{{{}}}", fields.join(","))).expect("its parts are JSON")
}

/// The key that an operator means, as [`key_of`] writes it for these columns.
pub fn respell(given: Key, slots: &[Slot]) -> Result<Key, String> {
    let columns = Vec::from_iter(slots.iter().map(|it| format!("{} {}", it.name, it.kind))).join(", ");
    let Some(text) = &given else { return Ok(None) };
    let key = match slots {
        [] => return Err("its only key is null".into()),
        // Each of these has only one spelling.
        [Slot { kind: Type::Text | Type::Integer { .. }, .. }] => return Ok(given),
        [slot] => respell_value(text, slot.kind, write_plain).ok_or_else(|| format!("its key is {columns}"))?,
        _ => respell_list(text, slots).ok_or_else(|| format!("its key is a list in JSON, of {columns}"))?,
    };
    Ok(Some(key))
}

fn respell_list(text: &str, slots: &[Slot]) -> Option<String> {
    let parts = serde_json::from_str::<Vec<&RawValue>>(text).ok().filter(|parts| parts.len() == slots.len())?;
    let respell = |(part, slot): (&RawValue, &Slot)| match serde_json::from_str::<Option<String>>(part.get()) {
        Ok(None) => Some("null".to_owned()),
        text => {
            let text = text.ok().flatten().unwrap_or_else(|| part.get().to_owned());
            respell_value(&text, slot.kind, |value, kind, out| write_json(Some(value), kind, out))
        }
    };
    Some(format!("[{}]", parts.into_iter().zip(slots).map(respell).collect::<Option<Vec<_>>>()?.join(",")))
}

fn respell_value(
    text: &str,
    kind: Type,
    write: fn(Value<'_>, Type, &mut Vec<u8>) -> Result<(), Error>,
) -> Option<String> {
    let value = if kind == Type::Text { Value::Text(text.as_bytes()) } else { parse(text, kind, None)? };
    let mut out = Vec::new();
    write(value, kind, &mut out).ok()?;
    // A decimal with too many places would be rounded to another's key.
    let is_same = |written: &String| !matches!(kind, Type::Decimal { .. }) || written.parse::<f64>() == text.parse();
    String::from_utf8(out).ok().filter(is_same)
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
