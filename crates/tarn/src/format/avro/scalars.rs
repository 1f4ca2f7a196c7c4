//! Which of Avro's types can hold a value that has no parts, and its bytes there. [`rank`] is the list.
//!
//! Only a schema's own precision may round: Python's number in a `float`, and a time in a coarser unit.

use super::datum::{Datum, WIDE_NAMESPACE};
use super::place::Place;
use super::units::{Clock, check_precision, count_of, rescale, scale_of, unit_of};
use super::value::AvroValue as V;
use crate::encoding::put_number;
use apache_avro::schema::SchemaKind;
use apache_avro::{BigDecimal, Schema};
use jiff::civil::{Date, date};
use num_bigint::{BigInt, Sign};
use uuid::Uuid;

const DAY_MS: i128 = 86_400_000;

/// Whether a type is for such values at all, and if so, how far down their list it is. A value's own type comes first.
pub(super) fn rank(value: &V, own: Place<'_>) -> Option<u8> {
    use SchemaKind as K;
    let (underlying, clock) = (own.underlying(), unit_of(own.schema).map(|(clock, _)| clock));
    Some(match (value, K::from(own.schema)) {
        (V::Null, K::Null) | (V::Boolean(_), K::Boolean) | (V::Float(_), K::Float) | (V::Double(_), K::Double) => 0,
        (V::Int(_), _) if underlying == K::Int => 0,
        (V::Long(_), _) if underlying == K::Long => 0,
        (V::Int(_), K::Long) | (V::Float(_), K::Double) => 1,
        (V::Wide(name, _), K::Fixed) if own.name()?.strip_prefix(WIDE_NAMESPACE) == Some(name) => 0,

        (V::Integer(_), K::Int) | (V::Decimal(_), K::Decimal) => 0,
        (V::Integer(_), K::Long) => 1,
        (V::Integer(_) | V::Real(_) | V::Decimal(_), K::Double) => 2,
        (V::Real(number), K::Float) if f64::from(*number as f32) != *number => 6,
        (V::Integer(_) | V::Real(_) | V::Decimal(_), K::Float) => 3,
        (V::Real(_) | V::Decimal(_), K::Long) => 4,
        (V::Real(_) | V::Decimal(_), K::Int) => 5,
        (V::Integer(_), K::Decimal) => 7,
        // A bare number is sooner a number than a time.
        (V::Integer(_), _) if matches!(underlying, K::Int | K::Long) => 6,

        (V::Text(_) | V::TextOrSymbol(_), _) if underlying == K::String => 0,
        (V::TextOrSymbol(_), K::Enum) => 0,
        (V::Text(_) | V::TextOrSymbol(_), K::Enum | K::Uuid | K::Date) => 1,
        (V::Bytes(_), K::Bytes | K::Fixed) => 0,
        (V::Bytes(_), _) if matches!(underlying, K::Bytes | K::Fixed) => 1,

        (V::Uuid(_), K::Uuid) | (V::Date(_), K::Date) | (V::Duration { .. }, K::Duration) => 0,
        (V::Uuid(_) | V::Duration { .. }, K::String) => 1,
        (V::TimeOfDay { .. }, K::TimeMicros) => 0,
        (V::TimeOfDay { .. }, K::TimeMillis) => 1,
        (V::Timestamp { is_local, .. }, _) if clock == Some(if *is_local { Clock::Local } else { Clock::Utc }) => 0,
        _ => return None,
    })
}

pub(super) fn write(value: &V, own: Place<'_>, out: &mut Vec<u8>) -> Result<(), String> {
    let misfit = || misfit(value, own);
    rank(value, own).ok_or_else(misfit)?;
    let time = |ns| count_of(ns, unit_of(own.schema).expect("only a type of time has a rank for a time").1);
    match value {
        V::Null => {}
        V::Boolean(truth) => out.push((*truth).into()),
        V::Int(number) => put_long((*number).into(), out),
        V::Long(number) => put_long(*number, out),
        V::Integer(number) if matches!(own.schema, Schema::Decimal(_)) => {
            put_digits(&number.to_string(), own, out).ok_or_else(misfit)??;
        }
        V::Integer(number) | V::Date(number) => put_integer(*number, own, out)?,
        V::Float(number) => put_real((*number).into(), own, out).ok_or_else(misfit)?,
        V::Double(number) | V::Real(number) => put_real(*number, own, out).ok_or_else(misfit)?,
        V::Decimal(digits) => put_digits(digits, own, out).ok_or_else(misfit)??,
        V::Text(text) | V::TextOrSymbol(text) => put_text(text, own, out).ok_or_else(misfit)?,
        V::Bytes(bytes) | V::Wide(_, bytes) => put_bytes(bytes, own, out)?,
        V::Uuid(bytes) if own.underlying() == SchemaKind::String => {
            put_counted(Uuid::from_bytes(*bytes).to_string().as_bytes(), out);
        }
        V::Uuid(bytes) => put_bytes(bytes, own, out)?,
        V::TimeOfDay { ns } => put_long(time((*ns).into())?, out),
        V::Timestamp { ns, .. } => put_long(time(*ns)?, out),
        V::Duration { text, .. } if matches!(own.schema, Schema::String) => put_counted(text.as_bytes(), out),
        V::Duration { us, .. } => {
            let ms = us.div_euclid(1000);
            let days = u32::try_from(ms.div_euclid(DAY_MS)).map_err(|_| misfit())?;
            out.extend([0, days, (ms % DAY_MS) as u32].into_iter().flat_map(u32::to_le_bytes));
        }
        _ => unreachable!("a value with parts has no rank here"),
    }
    Ok(())
}

pub(super) fn misfit(value: &V, own: Place<'_>) -> String {
    let remedy = match value {
        V::Wide(..) => "Avro's widest integer is a long, so make the field an i64",
        _ => "convert it first",
    };
    format!("{value} is no Avro {own}; {remedy}")
}

pub(super) fn put_long(number: i64, out: &mut Vec<u8>) {
    put_number(((number << 1) ^ (number >> 63)).cast_unsigned(), out);
}

pub(super) fn put_counted(bytes: &[u8], out: &mut Vec<u8>) {
    put_long(bytes.len() as i64, out);
    out.extend_from_slice(bytes);
}

fn put_integer(number: i64, own: Place<'_>, out: &mut Vec<u8>) -> Result<(), String> {
    match Datum::of_integer(number, own)? {
        Datum::Float(number) => out.extend(number.to_le_bytes()),
        Datum::Double(number) => out.extend(number.to_le_bytes()),
        _ => put_long(number, out),
    }
    Ok(())
}

fn put_real(number: f64, own: Place<'_>, out: &mut Vec<u8>) -> Option<()> {
    match own.schema {
        Schema::Double => out.extend(number.to_le_bytes()),
        Schema::Float if (number as f32).is_finite() == number.is_finite() => out.extend((number as f32).to_le_bytes()),
        _ => put_integer(i64::try_from(number as i128).ok().filter(|_| number.fract() == 0.0)?, own, out).ok()?,
    }
    Some(())
}

fn put_digits(digits: &str, own: Place<'_>, out: &mut Vec<u8>) -> Option<Result<(), String>> {
    let parts = |number: BigDecimal| number.normalized().into_bigint_and_exponent();
    let (unscaled, scale) = parts(digits.parse().ok()?);
    match own.schema {
        Schema::Decimal(decimal) => {
            Some(put_bytes(&rescale(unscaled, scale, scale_of(decimal))?.to_signed_bytes_be(), own, out))
        }
        Schema::Float | Schema::Double => {
            let nearest: f64 = digits.parse().ok()?;
            let nearest = if matches!(own.schema, Schema::Float) { f64::from(nearest as f32) } else { nearest };
            // A reader gets the number back if the float is exactly that, or is printed as that.
            let readings = [BigDecimal::try_from(nearest).ok()?, format!("{nearest:e}").parse().ok()?];
            readings.map(parts).contains(&(unscaled, scale)).then(|| put_real(nearest, own, out))?.map(Ok)
        }
        _ => Some(put_integer(rescale(unscaled, scale, 0)?.try_into().ok()?, own, out)),
    }
}

pub(super) fn put_text(text: &str, own: Place<'_>, out: &mut Vec<u8>) -> Option<()> {
    match own.schema {
        Schema::Enum(known) => put_long(known.symbols.iter().position(|symbol| symbol == text)? as i64, out),
        Schema::Date => {
            // The parser also takes eight digits, and drops a time of day.
            let day = text.parse::<Date>().ok().filter(|day| day.to_string() == text)?;
            put_long(day.duration_since(date(1970, 1, 1)).as_hours() / 24, out);
        }
        Schema::Uuid(_) if own.underlying() != SchemaKind::String => {
            put_bytes(text.parse::<Uuid>().ok()?.as_bytes(), own, out).ok()?;
        }
        Schema::Uuid(_) if text.parse::<Uuid>().is_err() => return None,
        _ => put_counted(text.as_bytes(), out),
    }
    Some(())
}

fn put_bytes(bytes: &[u8], own: Place<'_>, out: &mut Vec<u8>) -> Result<(), String> {
    if let Schema::Decimal(decimal) = own.schema {
        check_precision(bytes, decimal)?;
    }
    match (own.schema, own.fixed()) {
        (_, Some(fixed)) if fixed.size == bytes.len() => out.extend_from_slice(bytes),
        (Schema::Decimal(_), Some(fixed)) => {
            let number = BigInt::from_signed_bytes_be(bytes);
            let (shortest, sign) = (number.to_signed_bytes_be(), if number.sign() == Sign::Minus { 0xff } else { 0 });
            let too_large = || format!("the decimal is too large for the {} bytes of the type {own}", fixed.size);
            out.extend(std::iter::repeat_n(sign, fixed.size.checked_sub(shortest.len()).ok_or_else(too_large)?));
            out.extend(shortest);
        }
        (_, Some(fixed)) => return Err(format!("the type {own} has {} bytes, and not {}", fixed.size, bytes.len())),
        (Schema::Uuid(_), None) if Uuid::from_slice(bytes).is_err() => return Err("its bytes are no UUID".into()),
        (_, None) => put_counted(bytes, out),
    }
    Ok(())
}
