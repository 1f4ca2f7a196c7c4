//! Turns a value of the writer's schema into one of the job's, by Avro's rules.
//!
//! A value alone does not tell its record's name, its scale or its unit, so both schemas are followed beside it.

use super::datum::Datum;
use super::place::{Place, only};
use super::units;
use apache_avro::Schema;
use apache_avro::schema::{DecimalSchema, InnerDecimalSchema, RecordField, RecordSchema, SchemaKind, UuidSchema};
use apache_avro::types::Value;
use bytes::Bytes;
use serde_json::Value as Json;

/// How well one of the job's types suits one of the writer's, best first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fit {
    Same,
    Alias,
    OtherNamespace,
    /// A time in another unit, or a decimal of another scale.
    Converted,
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
    let misfit = || format!("{} is not {}", describe(written), describe(own));
    if !matches!(own.schema, Schema::Union(_)) {
        return suits(own).ok_or_else(misfit).and_then(|_| convert(value, written, own));
    }
    let fits = own.branches().enumerate().filter_map(|(index, branch)| Some((suits(branch)?, index, branch)));
    let (best, index, branch) = fits.clone().min_by_key(|(fit, ..)| *fit).ok_or_else(misfit)?;
    if matches!(best, Fit::Alias | Fit::OtherNamespace) && only(fits.filter(|(fit, ..)| *fit == best)).is_none() {
        return Err(format!("{} could be several branches of a union", describe(written)));
    }
    Ok(Datum::Branch { union: own, index, value: Box::new(convert(value, written, branch)?) })
}

fn fit(writer: Place<'_>, own: Place<'_>) -> Option<Fit> {
    use SchemaKind::{Bytes, Double, Float, Int, Long, String};
    let (from, to) = (underlying(writer.schema), underlying(own.schema));
    // A plain type claims no unit, and so contradicts none.
    if from != SchemaKind::from(writer.schema) && to != SchemaKind::from(own.schema) {
        match (writer.schema, own.schema) {
            (writer, own) if units::differ(writer, own) => return Some(Fit::Converted),
            _ if SchemaKind::from(writer.schema) != SchemaKind::from(own.schema) => return None,
            _ if from != to => return Some(Fit::Promoted),
            _ => {}
        }
    }
    match (from, to, writer.name().zip(own.name())) {
        (Int, Long, _) | (Int | Long, Float, _) | (Int | Long | Float, Double, _) => Some(Fit::Promoted),
        (String, Bytes, _) | (Bytes, String, _) => Some(Fit::Promoted),
        (Long, Int, _) => Some(Fit::Narrowed),
        _ if from != to => None,
        (.., Some((name, own_name))) if name != own_name => {
            let mut aliases = own.schema.aliases().into_iter().flatten();
            match aliases.any(|alias| alias.name() == name.name()) {
                true => Some(Fit::Alias),
                false => (name.name() == own_name.name()).then_some(Fit::OtherNamespace),
            }
        }
        _ => Some(Fit::Same),
    }
}

/// The type without its logical type.
fn underlying(schema: &Schema) -> SchemaKind {
    match schema {
        Schema::Date | Schema::TimeMillis => SchemaKind::Int,
        Schema::TimeMicros
        | Schema::TimestampMillis
        | Schema::TimestampMicros
        | Schema::TimestampNanos
        | Schema::LocalTimestampMillis
        | Schema::LocalTimestampMicros
        | Schema::LocalTimestampNanos => SchemaKind::Long,
        Schema::Uuid(UuidSchema::String) => SchemaKind::String,
        Schema::BigDecimal
        | Schema::Uuid(UuidSchema::Bytes)
        | Schema::Decimal(DecimalSchema { inner: InnerDecimalSchema::Bytes, .. }) => SchemaKind::Bytes,
        Schema::Uuid(_) | Schema::Decimal(_) | Schema::Duration(_) => SchemaKind::Fixed,
        _ => schema.into(),
    }
}

fn describe(place: Place<'_>) -> String {
    match (place.schema, place.name()) {
        (Schema::Union(_), _) => Vec::from_iter(place.branches().map(describe)).join(" or "),
        (Schema::Decimal(decimal), _) => format!("a decimal of scale {}", decimal.scale),
        (_, Some(name)) => format!("the type {name}"),
        (schema, None) => format!("{:?}", SchemaKind::from(schema)),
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
                    None => (field.default.as_ref().and_then(|json| from_default(json, own.at(&field.schema))))
                        .ok_or_else(|| "it is missing, and has no default".to_owned()),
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
            Datum::Text(found.ok_or_else(|| format!("{} has no symbol {symbol:?}", describe(own)))?.clone())
        }
        (Value::Fixed(size, _), _, Schema::Fixed(fixed)) if size != fixed.size => {
            return Err(format!("{} has {} bytes, and not {size}", describe(own), fixed.size));
        }
        (Value::String(text), _, Schema::Uuid(_)) => {
            plain(Value::Uuid(text.parse().map_err(|_| "its text is no UUID")?))?
        }
        (value, from, to) if units::differ(from, to) => units::convert(plain(value)?, from, to)?,
        (value, ..) => match (plain(value)?, underlying(own.schema)) {
            (Datum::Integer(number), SchemaKind::Int) if i32::try_from(number).is_err() => {
                return Err(format!("{number} is too large for an int"));
            }
            (Datum::Integer(number), SchemaKind::Float) => Datum::Float(number as f32),
            (Datum::Integer(number), SchemaKind::Double) => Datum::Double(number as f64),
            (Datum::Float(number), SchemaKind::Double) => Datum::Double(number.into()),
            (Datum::Text(text), SchemaKind::Bytes) => Datum::Bytes(text.into_bytes()),
            (Datum::Bytes(bytes), SchemaKind::String) => {
                Datum::Text(String::from_utf8(bytes).map_err(|_| "its bytes are not UTF-8")?)
            }
            (datum, _) => datum,
        },
    })
}

/// Which of the writer's fields has the value of `field`, which is at `index` in `own`.
fn source_of(field: &RecordField, index: usize, writer: &RecordSchema, own: &RecordSchema) -> Option<usize> {
    let named = |name: &String| writer.fields.iter().position(|it| it.name == *name);
    let mut aliases = field.aliases.iter().filter(|alias| own.fields.iter().all(|it| it.name != **alias));
    let in_place = writer.fields.get(index).filter(|it| it.name == field.name).map(|_| index);
    in_place.or_else(|| named(&field.name)).or_else(|| aliases.find_map(named))
}

fn plain<'a>(value: Value) -> Result<Datum<'a>, String> {
    let bytes = |value| apache_avro::from_value::<Bytes>(value).map(Vec::from).map_err(|error| error.to_string());
    Ok(match value {
        Value::Null => Datum::Null,
        Value::Boolean(truth) => Datum::Boolean(truth),
        Value::Int(number) | Value::Date(number) | Value::TimeMillis(number) => Datum::Integer(number.into()),
        Value::Long(number)
        | Value::TimeMicros(number)
        | Value::TimestampMillis(number)
        | Value::TimestampMicros(number)
        | Value::TimestampNanos(number)
        | Value::LocalTimestampMillis(number)
        | Value::LocalTimestampMicros(number)
        | Value::LocalTimestampNanos(number) => Datum::Integer(number),
        Value::Float(number) => Datum::Float(number),
        Value::Double(number) => Datum::Double(number),
        Value::String(text) => Datum::Text(text),
        Value::Bytes(bytes) | Value::Fixed(_, bytes) => Datum::Bytes(bytes),
        Value::Uuid(uuid) => Datum::TextOrBytes(uuid.to_string(), uuid.as_bytes().to_vec()),
        Value::BigDecimal(ref number) => Datum::TextOrBytes(number.to_plain_string(), bytes(&value)?),
        _ => Datum::Bytes(bytes(&value)?),
    })
}

pub(super) fn from_default<'a>(json: &Json, own: Place<'a>) -> Option<Datum<'a>> {
    Some(match (own.schema, underlying(own.schema)) {
        (Schema::Union(_), _) => own.branches().enumerate().find_map(|(index, branch)| {
            Some(Datum::Branch { union: own, index, value: Box::new(from_default(json, branch)?) })
        })?,
        (Schema::Record(record), _) => {
            let given = json.as_object()?;
            let fields = record.fields.iter().map(|field| {
                let json = given.get(&field.name).or(field.default.as_ref())?;
                Some((field.name.as_str().into(), from_default(json, own.at(&field.schema))?))
            });
            Datum::Fields(fields.collect::<Option<_>>()?)
        }
        (Schema::Array(array), _) => {
            let items = json.as_array()?.iter().map(|item| from_default(item, own.at(&array.items)));
            Datum::Array(items.collect::<Option<_>>()?)
        }
        (Schema::Map(map), _) => {
            let entry = |(key, json): (&String, _)| Some((key.clone().into(), from_default(json, own.at(&map.types))?));
            Datum::Fields(json.as_object()?.iter().map(entry).collect::<Option<_>>()?)
        }
        (Schema::Enum(known), _) => Datum::Text(known.symbols.iter().find(|symbol| json == *symbol)?.clone()),
        (Schema::Uuid(UuidSchema::String), _) => plain(Value::Uuid(json.as_str()?.parse().ok()?)).ok()?,
        (_, SchemaKind::Null) => json.as_null().map(|()| Datum::Null)?,
        (_, SchemaKind::Boolean) => Datum::Boolean(json.as_bool()?),
        (_, SchemaKind::Int | SchemaKind::Long) => Datum::Integer(json.as_i64()?),
        (_, kind @ (SchemaKind::Float | SchemaKind::Double)) => {
            // JSON has no numbers for "NaN" and "Infinity".
            let number = json.as_f64().or_else(|| json.as_str()?.parse().ok().filter(|it: &f64| !it.is_finite()))?;
            if kind == SchemaKind::Float { Datum::Float(number as f32) } else { Datum::Double(number) }
        }
        (_, SchemaKind::String) => Datum::Text(json.as_str()?.to_owned()),
        // Each character stands for the byte of its number.
        _ => Datum::Bytes(json.as_str()?.chars().map(|it| it.try_into().ok()).collect::<Option<_>>()?),
    })
}
