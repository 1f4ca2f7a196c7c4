//! Protobuf messages in Confluent's wire format: a schema id, the path to a message type in that schema, and a message.

mod agreement;
mod indexes;
mod outline;
mod reader;
mod widths;
mod without_registry;

use super::framing::put_id;
use super::registry::{Definition, Reference, SchemaRegistry};
use super::schemas::{SchemaId, Schemas};
use super::{Draft, Encode, Json};
use crate::Error;
use indexes::{encode_path, is_map_entry};
use outline::outline;
pub use reader::ProtobufReader;
use serde::Serialize;
pub use without_registry::ProtobufWithoutRegistry;

/// One Protobuf message in each value, as Confluent's serializers write it. The records are types that `prost` made.
///
/// A source needs [`Protobuf::reader`], which reads older and newer versions of its type, and refuses any other type.
/// A sink needs [`Protobuf::writer`]. It refuses a `HashMap`, whose order a replay could not repeat, so use `BTreeMap`.
///
/// A message does not name its type, so a source that cannot reach a registry needs [`Protobuf::with_ids`] or
/// [`Protobuf::one_type`]. `Protobuf` by itself is no format:
///
/// ```compile_fail,E0277
/// tarn::Job::new("numbers").source::<u64>("read", "in", tarn::format::Protobuf);
/// ```
///
/// A job with a registry at both ends:
///
/// ```
/// use tarn::Job;
/// use tarn::format::{Protobuf, SchemaRegistry};
///
/// #[derive(Clone, prost::Message, serde::Serialize, serde::Deserialize)]
/// struct Sale {
///     #[prost(int64, tag = "1")]
///     cents: i64,
/// }
///
/// const SALES: &str = r#"syntax = "proto3"; message Sale { int64 cents = 1; }"#;
///
/// let registry = SchemaRegistry::new("http://localhost:8081")?;
/// let job = Job::new("large-sales");
/// job.source("read", "sales", Protobuf::reader(&registry, "Sale"))
///     .filter("large", |sale: &Sale, _| sale.cents > 100_000)
///     .sink("large-sales", Protobuf::writer(&registry, SALES, "Sale")?);
/// # Ok::<(), tarn::Error>(())
/// ```
#[derive(Clone, Copy, Debug)]
pub struct Protobuf;

/// What [`Protobuf::writer`] gives.
#[derive(Clone)]
pub struct ProtobufWriter {
    registry: SchemaRegistry,
    subject: Option<String>,
    definition: Definition,
    /// The encoded path to the message type.
    indexes: Vec<u8>,
    /// Only in a task's copy.
    id: Option<SchemaId>,
}

impl Protobuf {
    /// The format for a sink whose records are the message type `name`, such as `Sale` or `Sale.Item`, of `schema`,
    /// which is the text of a `.proto` file.
    pub fn writer(registry: &SchemaRegistry, schema: &str, name: &str) -> Result<ProtobufWriter, Error> {
        let schema = schema.trim_start_matches('\u{feff}');
        let invalid = |error| format!("a Protobuf schema is invalid ({error}); correct it");
        let file = outline(schema).map_err(invalid)?;
        let within_package = name.strip_prefix(&format!("{}.", file.package())).unwrap_or(name);
        let (mut types, mut path) = (&file.message_type, Vec::new());
        for part in within_package.split('.') {
            let index = types.iter().position(|message| message.name() == part);
            let index =
                index.ok_or_else(|| format!("a Protobuf schema has no message \"{name}\"; correct the name"))?;
            // Some clients count the type that stands for a map's entries, and others do not.
            if types[..index].iter().any(is_map_entry) {
                return Err(format!(
                    "in a Protobuf schema, message \"{part}\" follows a map field, so readers would disagree on which \
                     type is meant; declare it before the map"
                )
                .into());
            }
            types = &types[index].nested_type;
            path.push(index);
        }
        let definition = Definition { schema: schema.into(), schema_type: Some("PROTOBUF".into()), references: None };
        Ok(ProtobufWriter {
            registry: registry.clone(),
            subject: None,
            definition,
            indexes: encode_path(&path),
            id: None,
        })
    }
}

impl ProtobufWriter {
    /// Registers the schema under `subject`, and not under its stream's name with `-value` after it.
    pub fn subject(self, subject: &str) -> Self {
        ProtobufWriter { subject: Some(subject.to_owned()), ..self }
    }

    /// Says where the registry has a file that the schema imports. Those under `google/protobuf` need no reference.
    pub fn reference(mut self, import: &str, subject: &str, version: i32) -> Self {
        let reference = Reference { name: import.to_owned(), subject: subject.to_owned(), version };
        self.definition.references.get_or_insert_default().push(reference);
        self
    }

    /// For a language whose types know the file that they were made from: refuses the type with this full name, if that
    /// file's encoded descriptor contradicts the sink's schema.
    #[doc(hidden)]
    pub fn check_against(&self, file: &[u8], name: &str) -> Result<(), Error> {
        Ok(agreement::check(&prost::Message::decode(file)?, &outline(&self.definition.schema)?, name)?)
    }
}

impl<T: prost::Message + Serialize> Encode<T> for ProtobufWriter {
    fn encode(&self, record: &T, draft: &mut Draft) -> Result<(), Error> {
        put_id(SchemaId::get(&self.id)?, draft);
        draft.value().extend_from_slice(&self.indexes);
        Ok(record.encode(draft.value())?)
    }

    fn encode_row(&self, record: &T, draft: &mut Draft) -> Result<(), Error> {
        Json.encode(record, draft)
    }

    fn for_task(&self, stream: &str, schemas: &mut Schemas) -> Option<Self> {
        let id = schemas.write_with(&self.registry, stream, self.subject.as_deref(), &self.definition);
        Some(ProtobufWriter { id: Some(id), ..self.clone() })
    }

    /// `prost-build` makes every map one unless it is told otherwise, so nothing in the job's own code shows it.
    fn remedy_for_hash_map(&self) -> Option<&'static str> {
        Some("give prost-build .btree_map([\".\"]), or make the field a BTreeMap with #[prost(btree_map)]")
    }
}

#[cfg(test)]
mod tests;
