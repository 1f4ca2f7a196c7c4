//! Times in other units and decimals of other scales. Avro's own rules would take the writer's number as it is.

use super::datum::Datum;
use apache_avro::Schema;
use num_bigint::BigInt;

/// Far more than any database has. It bounds what a schema can make one message cost.
const SCALE_DIFFERENCE_MAX: usize = 1000;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Clock {
    TimeOfDay,
    Utc,
    Local,
}

/// What a type of time counts from, and how many nanoseconds its unit has.
pub(super) fn unit_of(schema: &Schema) -> Option<(Clock, i64)> {
    Some(match schema {
        Schema::TimeMillis => (Clock::TimeOfDay, 1_000_000),
        Schema::TimeMicros => (Clock::TimeOfDay, 1000),
        Schema::TimestampMillis => (Clock::Utc, 1_000_000),
        Schema::TimestampMicros => (Clock::Utc, 1000),
        Schema::TimestampNanos => (Clock::Utc, 1),
        Schema::LocalTimestampMillis => (Clock::Local, 1_000_000),
        Schema::LocalTimestampMicros => (Clock::Local, 1000),
        Schema::LocalTimestampNanos => (Clock::Local, 1),
        _ => return None,
    })
}

/// Whether the two types measure the same thing in different units.
pub(super) fn differ(writer: &Schema, own: &Schema) -> bool {
    match (writer, own) {
        (Schema::Decimal(writer), Schema::Decimal(own)) => writer.scale != own.scale,
        _ => unit_of(writer).zip(unit_of(own)).is_some_and(|(writer, own)| writer.0 == own.0 && writer.1 != own.1),
    }
}

/// For two types that [`differ`]. A time is cut to the job's precision, so it stays in its day. A decimal loses no digit.
pub(super) fn convert<'a>(datum: Datum<'a>, writer: &Schema, own: &Schema) -> Result<Datum<'a>, String> {
    match (datum, writer, own) {
        (Datum::Bytes(unscaled), Schema::Decimal(writer), Schema::Decimal(own)) => {
            let unscaled = rescale(BigInt::from_signed_bytes_be(&unscaled), writer.scale, own.scale);
            let inexact = || format!("this decimal of scale {} cannot be given with scale {}", writer.scale, own.scale);
            Ok(Datum::Bytes(unscaled.ok_or_else(inexact)?.to_signed_bytes_be()))
        }
        (Datum::Integer(time), ..) if let Some(((_, from_ns), (_, to_ns))) = unit_of(writer).zip(unit_of(own)) => {
            let converted = (i128::from(time) * i128::from(from_ns)).div_euclid(to_ns.into());
            i64::try_from(converted).map(Datum::Integer).map_err(|_| format!("the time {time} is out of range"))
        }
        _ => unreachable!("a decimal is read as bytes, and a time as an integer"),
    }
}

pub(super) fn rescale(unscaled: BigInt, from: usize, to: usize) -> Option<BigInt> {
    let digits = Some(from.abs_diff(to)).filter(|digits| *digits <= SCALE_DIFFERENCE_MAX)?;
    let factor = BigInt::from(10).pow(digits as u32);
    if to > from { Some(unscaled * factor) } else { (&unscaled % &factor == BigInt::ZERO).then(|| unscaled / factor) }
}
