//! Makes one schema of a schema and those that it refers to, in which each type has its full name and is declared at its
//! first use. The job's schema and every writer's come this way, so no name depends on the order of anything.

use serde_json::{Value as Json, json};
use std::collections::{BTreeMap, BTreeSet};

/// Stands before the name of a type that has no namespace. The library would move that into the namespace around it.
pub(super) const NO_NAMESPACE: &str = "<none>.";
const PRIMITIVES: [&str; 8] = ["null", "boolean", "int", "long", "float", "double", "bytes", "string"];
/// Each message is read once for each reading.
const READINGS_MAX: usize = 64;
/// References can be chained without end, and the library's parser is recursive.
const DEPTH_MAX: usize = 128;

/// By full name, and by the number of the file that has it. In a definition, each named type is only its full name.
type Definitions = BTreeMap<String, BTreeMap<usize, Json>>;
/// For each set of files that differ on a type, the one that a reading goes by. No writer takes half of a file.
type Choices = BTreeMap<Vec<usize>, usize>;

/// Gives one schema, unless references lead to several versions of a type. Clients differ on which of those they write
/// with, so there is then a reading for each choice. `prepare` is shown each type and each field that is an object.
pub(super) fn readings(root: Json, referenced: Vec<Json>, prepare: fn(&mut Json)) -> Result<Vec<Json>, String> {
    // A first pass learns only which names there are.
    let mut linker =
        Linker { prepare, file: 0, definitions: Definitions::new(), visible: BTreeSet::new(), all: BTreeSet::new() };
    referenced.iter().for_each(|schema| drop(linker.flatten(schema.clone(), "")));
    let of_references = linker.visible.clone();
    linker.flatten(root.clone(), "");

    let mut linker =
        Linker { prepare, file: 0, definitions: Definitions::new(), visible: of_references, all: linker.visible };
    for schema in referenced {
        linker.flatten(schema, "");
        linker.file += 1;
    }
    let root = linker.flatten(root, "");

    let (mut readings, mut untried, mut tries) = (Vec::new(), vec![Choices::new()], 0);
    while let Some(chosen) = untried.pop() {
        let (definitions, mut schema) = (&linker.definitions, root.clone());
        Inliner { definitions, chosen, declared: BTreeSet::new(), untried: &mut untried }.inline(&mut schema, 0)?;
        if !readings.contains(&schema) {
            readings.push(schema);
        }
        tries += 1;
        if readings.len() > READINGS_MAX || tries > READINGS_MAX * READINGS_MAX {
            return Err("its references lead to too many versions of the same types".into());
        }
    }
    Ok(readings)
}

struct Linker {
    prepare: fn(&mut Json),
    /// The number of the file that is being read.
    file: usize,
    definitions: Definitions,
    /// The names that references declare, and those declared so far.
    visible: BTreeSet<String>,
    all: BTreeSet<String>,
}

impl Linker {
    /// Moves each definition in `schema` to `definitions`, and leaves its full name.
    fn flatten(&mut self, mut schema: Json, namespace: &str) -> Json {
        if let Json::String(name) = &schema {
            return if PRIMITIVES.contains(&&**name) { schema } else { self.look_up(name, namespace).into() };
        }
        let name = match (schema["type"].as_str(), schema["name"].as_str()) {
            (Some("record" | "error" | "enum" | "fixed"), Some(name)) => {
                Some(full_name(name, schema["namespace"].as_str().unwrap_or(namespace)))
            }
            (Some("record" | "enum" | "fixed" | "array" | "map"), _) => None,
            (Some(kind), _) if PRIMITIVES.contains(&kind) => None,
            _ if schema["type"].is_null() => None,
            // An object around another type adds nothing to it, unless it gives a logical type.
            _ if schema["logicalType"].is_null() => return self.flatten(schema["type"].take(), namespace),
            _ => None,
        };
        self.visible.extend(name.clone());
        let namespace = name.as_ref().map_or(namespace, |name| name.rsplit_once('.').unwrap_or_default().0);
        for part in parts(&mut schema) {
            *part = self.flatten(part.take(), namespace);
        }
        let fields = schema.get_mut("fields").and_then(Json::as_array_mut).into_iter().flatten();
        fields.filter(|field| field.is_object()).for_each(self.prepare);
        if schema.is_object() {
            (self.prepare)(&mut schema);
        }
        let (Some(name), Some(attributes)) = (name, schema.as_object_mut()) else { return schema };
        attributes.remove("namespace");
        schema["name"] = json!(name);
        if schema["type"] == "error" {
            schema["type"] = json!("record");
        }
        let versions = self.definitions.entry(name.clone()).or_default();
        // A file that declares a type twice counts as two.
        self.file += usize::from(versions.get(&self.file).is_some_and(|first| *first != schema));
        versions.insert(self.file, schema);
        name.into()
    }

    /// Java looks for a name outside all namespaces too, and has no other way to write one that is there.
    fn look_up(&self, name: &str, namespace: &str) -> String {
        let meanings = [full_name(name, namespace), full_name(name, "")];
        let known = [&self.visible, &self.all].into_iter().find_map(|set| meanings.iter().find(|it| set.contains(*it)));
        known.unwrap_or(&meanings[1]).clone()
    }
}

struct Inliner<'a> {
    definitions: &'a Definitions,
    chosen: Choices,
    declared: BTreeSet<String>,
    untried: &'a mut Vec<Choices>,
}

impl Inliner<'_> {
    fn inline(&mut self, schema: &mut Json, depth: usize) -> Result<(), String> {
        if depth > DEPTH_MAX {
            return Err(format!("its types are nested over {DEPTH_MAX} deep"));
        }
        if let Json::String(name) = &*schema
            && !PRIMITIVES.contains(&&**name)
            && self.declared.insert(name.clone())
        {
            let versions = self.definitions.get(name).ok_or_else(|| format!("it does not declare the type {name}"))?;
            let files = Vec::from_iter(versions.keys().copied());
            if versions.values().any(|it| *it != versions[&files[0]]) && !self.chosen.contains_key(&files) {
                for file in files.iter().rev() {
                    self.chosen.insert(files.clone(), *file);
                    self.untried.extend((*file != files[0]).then(|| self.chosen.clone()));
                }
            }
            *schema = versions[self.chosen.get(&files).unwrap_or(&files[0])].clone();
        }
        parts(schema).into_iter().try_for_each(|part| self.inline(part, depth + 1))
    }
}

/// The types directly within a type, in the order in which they are declared.
fn parts(schema: &mut Json) -> Vec<&mut Json> {
    let key = match schema["type"].as_str() {
        Some("record" | "error") => {
            let fields = schema.get_mut("fields").and_then(Json::as_array_mut).into_iter().flatten();
            return fields.filter_map(|field| field.get_mut("type")).collect();
        }
        Some("array") => "items",
        Some("map") => "values",
        Some(kind) if PRIMITIVES.contains(&kind) || matches!(kind, "enum" | "fixed") => return Vec::new(),
        _ => "type",
    };
    match schema {
        Json::Array(branches) => branches.iter_mut().collect(),
        schema => schema.get_mut(key).into_iter().collect(),
    }
}

fn full_name(name: &str, namespace: &str) -> String {
    match name.rsplit_once('.').unwrap_or((namespace, name)) {
        ("", name) => format!("{NO_NAMESPACE}{name}"),
        (namespace, name) => format!("{namespace}.{name}"),
    }
}
