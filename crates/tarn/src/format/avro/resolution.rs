//! Turns a value of the writer's schema into one of the job's. [`fit`] lists the conversions, and any other is refused.
//!
//! A value alone does not tell its record's name, its scale or its unit, so both schemas are followed beside it.

use super::datum::Datum;
use super::defaults::default_of;
use super::place::{Place, only};
use super::units::{SCALE_DIFFERENCE_MAX, check_precision, count_of, rescale, scale_of, unit_of};
use apache_avro::Schema;
use apache_avro::schema::{RecordField, RecordSchema, SchemaKind};
use apache_avro::types::Value;
use bytes::Bytes;
use num_bigint::BigInt;

/// How well one of the job's types suits one of the writer's, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fit {
    Same,
    Alias,
    OtherNamespace,
    /// A time in another unit, or a decimal or a UUID in another form.
    Converted,
    /// The type under the writer's logical type.
    Bare,
    Promoted,
    /// Avro has no such rule, but a `long` that an `int` can hold loses nothing.
    Narrowed,
}

pub(super) fn resolve<'a>(value: Value, writer: Place<'_>, own: Place<'a>) -> Result<Datum<'a>, String> {
    let (value, written) = match value {
        Value::Union(index, value) => (*value, writer.branches().nth(index as usize).unwrap_or(writer)),
        value => (value, writer),
    };
    // What is a type of its own to the writer is not another's in a different namespace.
    let is_taken = |own: Place<'_>| writer.branches().any(|branch| branch.name() == own.name());
    let suits = |own| fit(written, own).filter(|fit| *fit != Fit::OtherNamespace || !is_taken(own));
    let misfit = || format!("the writer's {written} cannot be read as {own}");
    if !matches!(own.schema, Schema::Union(_)) {
        return suits(own).ok_or_else(misfit).and_then(|_| convert(value, written, own));
    }
    let fits = own.branches().enumerate().filter_map(|(index, branch)| Some((suits(branch)?, index, branch)));
    let (best, index, branch) = fits.clone().min_by_key(|(fit, ..)| *fit).ok_or_else(misfit)?;
    if matches!(best, Fit::Alias | Fit::OtherNamespace) && only(fits.clone().filter(|it| it.0 == best)).is_none() {
        return Err(format!("the writer's {written} could be several branches of a union"));
    }
    let in_union = |index, value| Datum::Branch { union: own, index, value: Box::new(value), is_in_option: false };
    // Another branch may hold an integer that the best would round.
    let integer = matches!(value, Value::Int(_) | Value::Long(_)).then(|| value.clone());
    convert(value, written, branch).map(|datum| in_union(index, datum)).or_else(|error| {
        let other = |(_, index, branch)| Some(in_union(index, convert(integer.clone()?, written, branch).ok()?));
        fits.clone().find_map(other).ok_or(error)
    })
}

fn fit(writer: Place<'_>, own: Place<'_>) -> Option<Fit> {
    use SchemaKind::{Bytes, Date, Decimal, Double, Float, Int, Long, String, TimeMillis, Uuid};
    let clock = |place: Place<'_>| unit_of(place.schema).map(|(clock, _)| clock);
    let by_kind = match (SchemaKind::from(writer.schema), SchemaKind::from(own.schema)) {
        (Decimal, Decimal) | (Uuid | String, Uuid) | (Uuid, String) if writer.underlying() != own.underlying() => {
            Fit::Converted
        }
        (from, to) if from == to => Fit::Same,
        _ if clock(writer).is_some() && clock(writer) == clock(own) => Fit::Converted,
        // A plain type claims no meaning, and so contradicts none.
        _ if writer.underlying() == own.underlying() && !writer.is_logical() => Fit::Same,
        _ if writer.underlying() == own.underlying() && !own.is_logical() => Fit::Bare,
        (Int | Date | TimeMillis, Long) | (Int | Long, Float) | (Int | Long | Float, Double) => Fit::Promoted,
        (String, Bytes) | (Bytes, String) => Fit::Promoted,
        (Long, Int) => Fit::Narrowed,
        _ => return None,
    };
    if writer.name().zip(own.name()).is_none_or(|(name, own_name)| name == own_name) {
        return Some(by_kind);
    }
    let aliases = own.fixed().map_or(own.schema.aliases().map(|it| &it[..]), |fixed| fixed.aliases.as_deref());
    match aliases.into_iter().flatten().any(|alias| Some(alias.name()) == writer.short_name()) {
        true => Some(Fit::Alias),
        false => (writer.short_name() == own.short_name()).then_some(Fit::OtherNamespace),
    }
}

/// For two types that fit, and are no unions.
fn convert<'a>(value: Value, writer: Place<'_>, own: Place<'a>) -> Result<Datum<'a>, String> {
    Ok(match (value, writer.schema, own.schema) {
        (Value::Record(values), Schema::Record(written), Schema::Record(record)) => {
            let mut values = Vec::from_iter(values.into_iter().map(|(_, value)| Some(value)));
            let fields = record.fields.iter().enumerate().map(|(index, field)| {
                let found = source_of(field, index, written, record).and_then(|at| Some((at, values[at].take()?)));
                let datum = match found {
                    Some((at, value)) => resolve(value, writer.at(&written.fields[at].schema), own.at(&field.schema)),
                    None => default_of(field, own).unwrap_or_else(|| Err("it is missing, and has no default".into())),
                };
                Ok((field.name.as_str().into(), datum.map_err(|error| format!("field {:?}: {error}", field.name))?))
            });
            Datum::Fields(fields.collect::<Result<_, String>>()?)
        }
        (Value::Array(items), Schema::Array(written), Schema::Array(array)) => {
            let items = items.into_iter().map(|item| resolve(item, writer.at(&written.items), own.at(&array.items)));
            Datum::Array(items.collect::<Result<_, _>>()?)
        }
        (Value::Map(entries), Schema::Map(written), Schema::Map(map)) => {
            // The library's order varies, and a replay must give the same record, or the same reason.
            let mut entries = Vec::from_iter(entries);
            entries.sort_unstable_by(|(one, _), (other, _)| one.cmp(other));
            let entry = |(key, value): (String, _)| {
                resolve(value, writer.at(&written.types), own.at(&map.types)).map(|datum| (key.into(), datum))
            };
            Datum::Fields(entries.into_iter().map(entry).collect::<Result<_, _>>()?)
        }
        (Value::Enum(_, symbol), _, Schema::Enum(known)) => {
            let found = known.symbols.iter().find(|it| **it == symbol).or(known.default.as_ref());
            Datum::Text(found.ok_or_else(|| format!("the type {own} has no symbol {symbol:?}"))?.clone())
        }
        (value, ..) => convert_scalar(value, writer, own)?,
    })
}

fn convert_scalar<'a>(value: Value, writer: Place<'_>, own: Place<'a>) -> Result<Datum<'a>, String> {
    let bytes = |value| apache_avro::from_value::<Bytes>(value).map(Vec::from).map_err(|error| error.to_string());
    let integer = |number: i64| match unit_of(writer.schema).zip(unit_of(own.schema)) {
        Some(((_, from_ns), (_, to_ns))) if from_ns != to_ns => {
            Datum::of_integer(count_of(i128::from(number) * i128::from(from_ns), to_ns)?, own)
        }
        _ => Datum::of_integer(number, own),
    };
    match value {
        Value::Null => Ok(Datum::Null),
        Value::Boolean(truth) => Ok(Datum::Boolean(truth)),
        Value::Int(number) | Value::Date(number) | Value::TimeMillis(number) => integer(number.into()),
        Value::Long(number)
        | Value::TimeMicros(number)
        | Value::TimestampMillis(number)
        | Value::TimestampMicros(number)
        | Value::TimestampNanos(number)
        | Value::LocalTimestampMillis(number)
        | Value::LocalTimestampMicros(number)
        | Value::LocalTimestampNanos(number) => integer(number),
        Value::Float(number) if matches!(own.schema, Schema::Double) => Ok(Datum::Double(number.into())),
        Value::Float(number) => Ok(Datum::Float(number)),
        Value::Double(number) => Ok(Datum::Double(number)),
        Value::String(text) if matches!(own.schema, Schema::Bytes) => Datum::of_bytes(text.into_bytes(), own),
        Value::String(text) => Datum::of_text(text, own),
        Value::Bytes(bytes) if matches!(own.schema, Schema::String) => {
            Ok(Datum::Text(String::from_utf8(bytes).map_err(|_| "its bytes are not UTF-8")?))
        }
        Value::Bytes(bytes) | Value::Fixed(_, bytes) => {
            // Nothing else can show that plain bytes are no number.
            if let Schema::Decimal(decimal) = own.schema {
                check_precision(&bytes, decimal)?;
            }
            Datum::of_bytes(bytes, own)
        }
        Value::Uuid(uuid) => Ok(Datum::of_uuid(uuid)),
        Value::BigDecimal(number) if number.fractional_digit_count().unsigned_abs() > SCALE_DIFFERENCE_MAX => {
            Err(format!("the scale of this big-decimal is beyond {SCALE_DIFFERENCE_MAX}"))
        }
        Value::BigDecimal(ref number) => Ok(Datum::TextOrBytes(number.to_plain_string(), bytes(&value)?)),
        _ => match (writer.schema, own.schema) {
            (Schema::Decimal(from), Schema::Decimal(to)) if from.scale != to.scale => {
                let (from, to) = (scale_of(from), scale_of(to));
                let unscaled = rescale(BigInt::from_signed_bytes_be(&bytes(&value)?), from, to)
                    .ok_or_else(|| format!("this decimal of scale {from} cannot be given with scale {to}"))?;
                Datum::of_bytes(unscaled.to_signed_bytes_be(), own)
            }
            _ => Datum::of_bytes(bytes(&value)?, own),
        },
    }
}

/// Which of the writer's fields has the value of `field`, which is at `index` in `own`.
fn source_of(field: &RecordField, index: usize, writer: &RecordSchema, own: &RecordSchema) -> Option<usize> {
    let in_place = writer.fields.get(index).filter(|it| it.name == field.name).map(|_| index);
    in_place.or_else(|| names_of(field, own).find_map(|name| writer.fields.iter().position(|it| it.name == name)))
}

/// A field's name, and then those of its aliases that are no other field's name.
pub(super) fn names_of<'a>(field: &'a RecordField, record: &'a RecordSchema) -> impl Iterator<Item = &'a str> {
    let aliases = field.aliases.iter().filter(|alias| record.fields.iter().all(|it| it.name != **alias));
    [&field.name].into_iter().chain(aliases).map(String::as_str)
}
