//! The defaults of the job's schema, for a source, a backfill and a sink alike.

use super::datum::Datum;
use super::place::{Linked, Place};
use super::units::check_precision;
use apache_avro::Schema;
use apache_avro::schema::{RecordField, SchemaKind};
use serde_json::Value as Json;

const ATTRIBUTE: &str = "tarn.default";

/// The library would check a field's default by rules of its own, which refuse some valid ones.
pub(super) fn hide_from_library(field: &mut Json) {
    if field["symbols"].is_null()
        && let Some(default) = field.as_object_mut().and_then(|attributes| attributes.remove("default"))
    {
        field[ATTRIBUTE] = default;
    }
}

pub(super) fn check(own: &Linked) -> Result<(), String> {
    for place in own.types() {
        let Schema::Record(record) = place.schema else { continue };
        for field in &record.fields {
            unchecked(field, place)
                .transpose()
                .map_err(|error| format!("field {:?} of {place}: {error}", field.name))?;
        }
    }
    Ok(())
}

/// Gives nothing if the field has no default.
pub(super) fn default_of<'a>(field: &'a RecordField, record: Place<'a>) -> Option<Result<Datum<'a>, String>> {
    Some(unchecked(field, record)?.and_then(|datum| check_decimals(&datum).map(|()| datum)))
}

fn unchecked<'a>(field: &'a RecordField, record: Place<'a>) -> Option<Result<Datum<'a>, String>> {
    let (json, own) = (field.custom_attributes.get(ATTRIBUTE)?, record.at(&field.schema));
    Some(from_json(json, own, &[]).ok_or_else(|| format!("its default {json} is no {own}")))
}

/// Many a schema has "0.00" for a decimal, whose bytes are 8083333.60. That does no harm until the default is needed.
fn check_decimals(datum: &Datum<'_>) -> Result<(), String> {
    match datum {
        Datum::Bytes(bytes, own) if let Schema::Decimal(decimal) = own.schema => check_precision(bytes, decimal)
            .map_err(|error| format!("its default is wrong, for {error}; give one character for each byte")),
        Datum::Array(items) => items.iter().try_for_each(check_decimals),
        Datum::Fields(fields) => fields.iter().try_for_each(|(_, value)| check_decimals(value)),
        Datum::Branch { value, .. } => check_decimals(value),
        _ => Ok(()),
    }
}

/// `within` are the defaults that are being filled in around this one, since a default may need itself.
fn from_json<'a>(json: &Json, own: Place<'a>, within: &[&Json]) -> Option<Datum<'a>> {
    Some(match (own.schema, own.underlying()) {
        (Schema::Union(_), _) => own.branches().enumerate().find_map(|(index, branch)| {
            let value = Box::new(from_json(json, branch, within)?);
            Some(Datum::Branch { union: own, index, value, is_in_option: false })
        })?,
        (Schema::Record(record), _) => {
            let given = json.as_object()?;
            let fields = record.fields.iter().map(|field| {
                let datum = match (given.get(&field.name), field.custom_attributes.get(ATTRIBUTE)) {
                    (Some(json), _) => from_json(json, own.at(&field.schema), within),
                    (None, Some(json)) if !within.iter().any(|outer| std::ptr::eq(*outer, json)) => {
                        from_json(json, own.at(&field.schema), &[within, &[json]].concat())
                    }
                    _ => None,
                };
                Some((field.name.as_str().into(), datum?))
            });
            Datum::Fields(fields.collect::<Option<_>>()?)
        }
        (Schema::Array(array), _) => {
            let items = json.as_array()?.iter().map(|item| from_json(item, own.at(&array.items), within));
            Datum::Array(items.collect::<Option<_>>()?)
        }
        (Schema::Map(map), _) => {
            let entry =
                |(key, json): (&String, _)| Some((key.clone().into(), from_json(json, own.at(&map.types), within)?));
            Datum::Fields(json.as_object()?.iter().map(entry).collect::<Option<_>>()?)
        }
        (Schema::Enum(known), _) => Datum::Text(known.symbols.iter().find(|symbol| json == *symbol)?.clone()),
        (_, SchemaKind::Null) => json.as_null().map(|()| Datum::Null)?,
        (_, SchemaKind::Boolean) => Datum::Boolean(json.as_bool()?),
        (_, SchemaKind::Int | SchemaKind::Long) => Datum::of_integer(json.as_i64()?, own).ok()?,
        (_, kind @ (SchemaKind::Float | SchemaKind::Double)) => {
            // JSON has no numbers for "NaN" and "Infinity".
            let number = json.as_f64().or_else(|| json.as_str()?.parse().ok().filter(|it: &f64| !it.is_finite()))?;
            if kind == SchemaKind::Float { Datum::Float(number as f32) } else { Datum::Double(number) }
        }
        (_, SchemaKind::String) => Datum::of_text(json.as_str()?.to_owned(), own).ok()?,
        // Each character stands for the byte of its number.
        _ => Datum::of_bytes(json.as_str()?.chars().map(|it| it.try_into().ok()).collect::<Option<_>>()?, own).ok()?,
    })
}
