//! Parses schemas as leniently as registries do.
//!
//! A registered schema cannot be corrected, and its messages stay. So only what decides how its bytes are read may be a
//! reason to refuse them.

use super::NESTING_MAX;
use super::defaults;
use super::linking::{NO_NAMESPACE, readings};
use super::place::Linked;
use crate::Error;
use crate::format::registry::WriterSchema;
use apache_avro::validator::{
    self, EnumSymbolNameValidator, RecordFieldNameValidator, SchemaNameValidator, SchemaNamespaceValidator,
};
use apache_avro::{AvroResult, Schema};
use serde_json::Value as Json;
use std::sync::Once;

/// Defaults and aliases count only in a reader's schema.
const NEEDED: [&str; 10] =
    ["type", "name", "namespace", "fields", "items", "values", "symbols", "size", "logicalType", "scale"];

struct AnyName;

impl SchemaNameValidator for AnyName {
    /// Gives the start of what follows the namespace.
    fn validate(&self, name: &str) -> AvroResult<usize> {
        Ok(name.rfind('.').map_or(0, |dot| dot + 1))
    }
}

macro_rules! any_name {
    ($($validator:ident),*) => {$(
        impl $validator for AnyName {
            fn validate(&self, _: &str) -> AvroResult<()> {
                Ok(())
            }
        }
    )*};
}

any_name!(SchemaNamespaceValidator, EnumSymbolNameValidator, RecordFieldNameValidator);

/// The library's settings can be made once in a process, so they stay as they are if the job's own code has used it already.
fn configure_library() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        // Debezium has made namespaces with hyphens, and Java takes any letter in a name.
        let _ = validator::set_schema_name_validator(Box::new(AnyName));
        let _ = validator::set_schema_namespace_validator(Box::new(AnyName));
        let _ = validator::set_enum_symbol_name_validator(Box::new(AnyName));
        let _ = validator::set_record_field_name_validator(Box::new(AnyName));
        // It also counts the union and the name that may stand before each value, and the bytes within a decimal.
        apache_avro::util::max_decode_recursion_depth(3 * (NESTING_MAX + 1) + 1);
    });
}

/// Each [reading](readings) of a writer's schema.
pub(super) fn parse_writers(writer: &WriterSchema) -> Result<Vec<Linked>, String> {
    parse(&writer.text, &writer.referenced, trim)
}

pub(super) fn parse_own(text: &str) -> Result<Linked, String> {
    let [own] = <[Linked; 1]>::try_from(parse(text, &[], defaults::hide_from_library)?)
        .map_err(|_| "it declares two different types with one name")?;
    defaults::check(&own)?;
    Ok(own)
}

fn parse(text: &str, referenced: &[String], prepare: fn(&mut Json)) -> Result<Vec<Linked>, String> {
    configure_library();
    let json = |text: &str| serde_json::from_str::<Json>(text.trim_start_matches('\u{feff}'));
    let parse = || -> Result<Vec<Linked>, Error> {
        let referenced = referenced.iter().map(|text| json(text)).collect::<Result<_, _>>()?;
        readings(json(text)?, referenced, prepare)?.into_iter().map(|it| Ok(Linked::new(Schema::parse(it)?)?)).collect()
    };
    parse().map_err(|error| error.to_string().replace(NO_NAMESPACE, ""))
}

/// Leaves of a type or a field only what reading needs.
fn trim(schema: &mut Json) {
    let is_text = schema["type"] == "string";
    let Json::Object(parts) = schema else { return };
    parts.retain(|key, _| NEEDED.contains(&&**key));
    match parts.get("logicalType").and_then(Json::as_str) {
        // With a wrong precision or a negative scale the library would forget the scale. See `units::scale_of`.
        Some("decimal") => {
            let scale = match parts.get("scale") {
                None | Some(Json::Null) => Some(0.0),
                Some(scale) => scale.as_f64().or_else(|| scale.as_str()?.parse().ok()),
            };
            // No number can be converted from a scale that makes no sense.
            let scale = scale.filter(|it| it.fract() == 0.0).map_or(i64::MAX, |it| it as i64).cast_unsigned();
            parts.extend([("scale".into(), scale.into()), ("precision".into(), scale.max(1).into())]);
        }
        // Its text need only be a UUID if the job reads it as one.
        Some("uuid") if is_text => drop(parts.remove("logicalType")),
        Some(_) => {}
        None => drop(parts.remove("logicalType")),
    }
}
