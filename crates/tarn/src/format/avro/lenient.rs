//! Parses schemas as leniently as registries do.
//!
//! A registered schema cannot be corrected, and its messages stay. So only what decides how its bytes are read may be a
//! reason to refuse them.

use crate::Error;
use crate::format::registry::WriterSchema;
use apache_avro::validator::{
    self, EnumSymbolNameValidator, RecordFieldNameValidator, SchemaNameValidator, SchemaNamespaceValidator,
};
use apache_avro::{AvroResult, Schema};
use serde_json::Value as Json;
use std::collections::{BTreeMap, BTreeSet};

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

/// Debezium has made namespaces with hyphens, and Java takes any letter in a name. The library's rules for names can be
/// set once in a process, so they stay as they are if the job's own code has used it already.
pub(super) fn allow_any_names() {
    let _ = validator::set_schema_name_validator(Box::new(AnyName));
    let _ = validator::set_schema_namespace_validator(Box::new(AnyName));
    let _ = validator::set_enum_symbol_name_validator(Box::new(AnyName));
    let _ = validator::set_record_field_name_validator(Box::new(AnyName));
}

/// A writer's schema, and those that it refers to.
pub(super) fn parse(writer: &WriterSchema) -> Result<(Schema, Vec<Schema>), Error> {
    let referenced =
        writer.referenced.iter().map(|text| serde_json::from_str(text)).collect::<Result<Vec<Json>, _>>()?;
    let by_name = BTreeMap::from_iter(referenced.iter().filter_map(|schema| Some((name_of(schema, "")?, schema))));
    let mut trimmer = Trimmer { defined: by_name.keys().cloned().collect(), referenced: by_name };
    let mut trimmed = |mut schema: Json| {
        trimmer.trim(&mut schema, "");
        schema.to_string()
    };
    let others = Vec::from_iter(referenced.iter().cloned().map(&mut trimmed));
    Ok(Schema::parse_str_with_list(&trimmed(serde_json::from_str(&writer.text)?), others)?)
}

struct Trimmer<'a> {
    /// By full name.
    referenced: BTreeMap<String, &'a Json>,
    defined: BTreeSet<String>,
}

impl Trimmer<'_> {
    /// Leaves of a type, a field or a list of either only what reading needs.
    fn trim(&mut self, schema: &mut Json, namespace: &str) {
        // Java looks for a name outside all namespaces too. The library does not, so that type is defined here again.
        if let Json::String(name) = &*schema
            && let Some(&outside) = self.referenced.get(name)
            && !self.defined.contains(&full_name(name, namespace))
        {
            *schema = outside.clone();
            schema["namespace"] = namespace.into();
        }
        let kind = schema["type"].as_str().unwrap_or_default().to_owned();
        let name = name_of(schema, namespace).filter(|_| matches!(&*kind, "record" | "error" | "enum" | "fixed"));
        self.defined.extend(name.clone());
        let namespace = name.as_ref().map_or(namespace, |name| name.rsplit_once('.').unwrap_or_default().0);
        let parts = match schema {
            Json::Array(list) => return list.iter_mut().for_each(|item| self.trim(item, namespace)),
            Json::Object(parts) => parts,
            _ => return,
        };
        parts.retain(|key, _| NEEDED.contains(&&**key));
        if kind == "error" && parts.contains_key("fields") {
            parts.insert("type".into(), "record".into());
        }
        match parts.get("logicalType").and_then(Json::as_str) {
            // With a wrong precision the library would forget the scale, and no precision is needed.
            Some("decimal") => {
                let scale = parts.get("scale").and_then(|it| it.as_u64().or_else(|| it.as_str()?.parse().ok()));
                let scale = scale.unwrap_or(0);
                parts.extend([("scale".into(), scale.into()), ("precision".into(), scale.max(1).into())]);
            }
            // Its text need only be a UUID if the job reads it as one.
            Some("uuid") if kind == "string" => drop(parts.remove("logicalType")),
            Some(_) => {}
            None => drop(parts.remove("logicalType")),
        }
        for key in ["type", "fields", "items", "values"] {
            parts.get_mut(key).into_iter().for_each(|part| self.trim(part, namespace));
        }
    }
}

fn name_of(schema: &Json, namespace: &str) -> Option<String> {
    Some(full_name(schema["name"].as_str()?, schema["namespace"].as_str().unwrap_or(namespace)))
}

fn full_name(name: &str, namespace: &str) -> String {
    if name.contains('.') || namespace.is_empty() { name.to_owned() } else { format!("{namespace}.{name}") }
}
