//! Times in other units and decimals of other scales. Avro's own rules would take the writer's number as it is.

use apache_avro::Schema;
use apache_avro::schema::DecimalSchema;
use num_bigint::BigInt;

/// Far more than any database has. It bounds what a schema can make one message cost.
pub(super) const SCALE_DIFFERENCE_MAX: u64 = 1000;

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

/// A time is cut to its type's precision, so it stays in its day.
pub(super) fn count_of(time_ns: i128, unit_ns: i64) -> Result<i64, String> {
    i64::try_from(time_ns.div_euclid(unit_ns.into())).map_err(|_| "the time is out of its type's range".to_owned())
}

/// A writer's scale may be negative, as Oracle's are. The library keeps it unsigned, so it is given the same bits.
pub(super) fn scale_of(decimal: &DecimalSchema) -> i64 {
    (decimal.scale as u64).cast_signed()
}

/// Gives nothing if a digit would be lost.
pub(super) fn rescale(unscaled: BigInt, from: i64, to: i64) -> Option<BigInt> {
    if unscaled == BigInt::ZERO {
        return Some(unscaled);
    }
    let digits = Some(from.abs_diff(to)).filter(|digits| *digits <= SCALE_DIFFERENCE_MAX)?;
    let factor = BigInt::from(10).pow(digits as u32);
    if to > from { Some(unscaled * factor) } else { (&unscaled % &factor == BigInt::ZERO).then(|| unscaled / factor) }
}

pub(super) fn check_precision(unscaled: &[u8], decimal: &DecimalSchema) -> Result<(), String> {
    let (number, precision) = (BigInt::from_signed_bytes_be(unscaled), decimal.precision.get() as u64);
    // A digit takes between three and four bits, so few numbers need to be written out.
    let fits = number.bits().div_ceil(3) <= precision
        || (number.bits() / 4 <= precision && number.magnitude().to_string().len() as u64 <= precision);
    if fits && !unscaled.is_empty() { Ok(()) } else { Err(format!("it is no decimal of up to {precision} digits")) }
}
