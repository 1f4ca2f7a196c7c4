//! Avro values in Confluent's wire format.

use super::registry::{Definition, SchemaRegistry, WriterSchema, put_header, split_header};
use super::schemas::{SchemaId, Schemas, WriterSchemas};
use super::{Decode, Draft, Encode, Message};
use crate::Error;
use apache_avro::Schema;
use apache_avro::error::Details;
use apache_avro::reader::datum::GenericDatumReader;
use apache_avro::schema::ResolvedSchema;
use apache_avro::writer::datum::GenericDatumWriter;
use parking_lot::Mutex;
use self_cell::self_cell;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value as Json;
use std::collections::btree_map::{BTreeMap, Entry};
use std::sync::{Arc, Once};

/// One Avro datum in each message's value, after the id of its schema in a [`SchemaRegistry`].
///
/// A source reads each message with the schema that wrote it, and resolves it to this format's schema by Avro's rules.
/// A sink writes with this format's schema, and registers it.
///
/// ```
/// use tarn::Job;
/// use tarn::format::{Avro, SchemaRegistry};
///
/// #[derive(Clone, serde::Serialize, serde::Deserialize)]
/// struct Sale {
///     cents: i64,
/// }
///
/// const SALE: &str = r#"{"type": "record", "name": "Sale", "fields": [{"name": "cents", "type": "long"}]}"#;
///
/// let registry = SchemaRegistry::new("http://localhost:8081")?;
/// let job = Job::new("large-sales");
/// job.source("read", "sales", Avro::new(&registry, SALE)?)
///     .filter("large", |sale: &Sale, _| sale.cents > 100_000)
///     .sink("large-sales", Avro::new(&registry, SALE)?);
/// # Ok::<(), tarn::Error>(())
/// ```
#[derive(Clone)]
pub struct Avro {
    registry: SchemaRegistry,
    subject: Option<String>,
    own: Arc<OwnSchema>,
    /// Only in a source task's copy.
    decoders: Option<Arc<Decoders>>,
    /// Only in a sink task's copy.
    id: Option<SchemaId>,
}

/// The schema that the job was written for.
struct OwnSchema {
    definition: Definition,
    resolved: Resolved,
    writer: Writer,
    has_maps: bool,
    /// By the name of a record and an alias of one of its fields, that field's name.
    aliases: BTreeMap<(String, String), String>,
}

/// A decoder for each writer schema that a task has met, or why there can be none.
struct Decoders {
    schemas: WriterSchemas,
    made: Mutex<BTreeMap<u32, Result<Decoder, String>>>,
}

struct Decoder {
    reader: Reader,
    needs_resolution: bool,
    has_maps: bool,
    /// Logs the first details that are kept out of a reason.
    first_details: Once,
}

self_cell!(
    struct Reader {
        owner: (Schema, Vec<Schema>),
        #[covariant]
        dependent: GenericDatumReader,
    }
);

self_cell!(
    struct Resolved {
        owner: Schema,
        #[covariant]
        dependent: ResolvedSchema,
    }
);

self_cell!(
    struct Writer {
        owner: Schema,
        #[covariant]
        dependent: GenericDatumWriter,
    }
);

impl Avro {
    /// The format whose records have `schema`, which is the text of an `.avsc` file.
    pub fn new(registry: &SchemaRegistry, schema: &str) -> Result<Avro, Error> {
        let own =
            OwnSchema::parse(schema).map_err(|error| format!("an Avro schema is invalid ({error}); correct it"))?;
        Ok(Avro { registry: registry.clone(), subject: None, own: Arc::new(own), decoders: None, id: None })
    }

    /// Has a sink register its schema under `subject`, and not under its stream's name with `-value` after it.
    pub fn subject(self, subject: &str) -> Avro {
        Avro { subject: Some(subject.to_owned()), ..self }
    }

    /// For a format that wraps this one and decodes by other means: a message's schema id, and its datum.
    pub fn split<'a>(&self, message: Message<'a>) -> Result<(u32, &'a [u8]), Error> {
        let (id, datum) = split_header(message.payload()?)?;
        if self.registry.rejects(id) {
            return Err(format!("the job rejects schema id {id}").into());
        }
        Ok((id, datum))
    }

    /// For such a format, in a source task: the text of the schema with this id, and of those that it refers to.
    pub fn writer_schema(&self, id: u32) -> Option<(String, Vec<String>)> {
        self.decoders.as_ref()?.schemas.get(id).map(|schema| (schema.text, schema.referenced))
    }

    /// For a format that wraps this one and encodes by other means: writes what comes before the datum.
    pub fn put_header(&self, draft: &mut Draft) -> Result<(), Error> {
        put_header(SchemaId::get(&self.id)?, draft.value());
        Ok(())
    }
}

impl<T: DeserializeOwned> Decode<T> for Avro {
    fn decode(&self, message: Message<'_>) -> Result<T, Error> {
        let (id, datum) = self.split(message)?;
        let unknown = || format!("schema {id} has not been fetched; a format that wraps Avro must pass on for_task");
        let Decoders { schemas, made } = &**self.decoders.as_ref().ok_or_else(unknown)?;
        let mut made = made.lock();
        let decoder = match made.entry(id) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(Decoder::new(id, &schemas.get(id).ok_or_else(unknown)?, &self.own)),
        };
        decoder.as_ref().map_err(String::as_str)?.decode(id, datum, &self.own)
    }

    fn for_task(&self, schemas: &mut Schemas) -> Option<Self> {
        let decoders = Decoders { schemas: schemas.read_from(&self.registry), made: Mutex::default() };
        Some(Avro { decoders: Some(Arc::new(decoders)), ..self.clone() })
    }
}

impl<T: Serialize> Encode<T> for Avro {
    fn encode(&self, record: &T, draft: &mut Draft) -> Result<(), Error> {
        self.put_header(draft)?;
        self.own.write(record, draft.value())
    }

    fn for_task(&self, stream: &str, schemas: &mut Schemas) -> Option<Self> {
        let id = schemas.write_with(&self.registry, stream, self.subject.as_deref(), &self.own.definition);
        Some(Avro { id: Some(id), ..self.clone() })
    }
}

impl OwnSchema {
    fn parse(text: &str) -> Result<OwnSchema, Error> {
        let (schema, mut aliases) = (Schema::parse_str(text)?, BTreeMap::new());
        visit_fields(&mut serde_json::from_str(text)?, &mut |records, field| {
            let name = field["name"].as_str().unwrap_or_default();
            for alias in field["aliases"].as_array().into_iter().flatten().filter_map(Json::as_str) {
                aliases.extend(records.iter().map(|record| ((record.clone(), alias.to_owned()), name.to_owned())));
            }
        });
        Ok(OwnSchema {
            definition: Definition { schema: text.to_owned(), schema_type: None, references: None },
            resolved: Resolved::try_new(schema.clone(), |schema| ResolvedSchema::new(schema))?,
            has_maps: has_maps(&schema),
            writer: Writer::try_new(schema, |schema| GenericDatumWriter::builder(schema).build())?,
            aliases,
        })
    }

    fn write(&self, record: &impl Serialize, datum: &mut Vec<u8>) -> Result<(), Error> {
        let Err(error) = self.writer.borrow_dependent().write_ser(datum, record) else { return Ok(()) };
        // The library's own words for these list the whole schema before they come to the point.
        let misfit = match error.details() {
            Details::SerializeRecordFieldWithSchema { field_name, error, .. } => {
                format!("field {field_name:?}: {error}")
            }
            Details::MissingDefaultForSkippedField { field_name, .. } => format!("it has no field {field_name:?}"),
            _ => error.to_string(),
        };
        // It also asks for a `fixed` of its own invention, which no other language reads as a number.
        let remedy = match misfit.contains("org.apache.avro.rust.") {
            true => "; Avro's widest integer is a long, so make the field an i64",
            false => "",
        };
        Err(format!("the job's type does not fit its Avro schema ({misfit}){remedy}").into())
    }

    /// A writer's schema, with its fields called as this schema calls them. The library's resolution ignores aliases.
    fn rename_fields(&self, text: &str) -> Result<String, Error> {
        let mut schema = serde_json::from_str(text)?;
        visit_fields(&mut schema, &mut |records, field| {
            let alias = field["name"].as_str().unwrap_or_default().to_owned();
            if let Some(name) = records.first().and_then(|record| self.aliases.get(&(record.clone(), alias))) {
                field["name"] = name.as_str().into();
            }
        });
        Ok(schema.to_string())
    }
}

impl Decoder {
    fn new(id: u32, writer: &WriterSchema, own: &OwnSchema) -> Result<Decoder, String> {
        let parse = || -> Result<Reader, Error> {
            let referenced = writer.referenced.iter().map(|text| own.rename_fields(text));
            let referenced = referenced.collect::<Result<Vec<_>, _>>()?;
            let schemas = Schema::parse_str_with_list(&own.rename_fields(&writer.text)?, referenced)?;
            Ok(Reader::try_new(schemas, |(root, referenced)| {
                GenericDatumReader::builder(root)
                    .writer_schemata([in_order_of_use(referenced), vec![root]].concat())?
                    .build()
            })?)
        };
        let reader = parse().map_err(|error| {
            // Which of several mistakes the library finds first depends on a hash map's order.
            tracing::warn!("schema {id} is no valid Avro schema: {error}");
            format!("schema {id} is no valid Avro schema")
        })?;
        let (root, referenced) = reader.borrow_owner();
        let as_json = |schema| serde_json::to_value(schema).ok();
        let needs_resolution = !referenced.is_empty() || as_json(root) != as_json(own.resolved.borrow_owner());
        let has_maps = own.has_maps || referenced.iter().chain([root]).any(has_maps);
        Ok(Decoder { reader, needs_resolution, has_maps, first_details: Once::new() })
    }

    fn decode<T: DeserializeOwned>(&self, id: u32, mut datum: &[u8], own: &OwnSchema) -> Result<T, Error> {
        // A reason may be output, so a replay must repeat it. The library's show maps in an order that varies.
        let explain = |what: &str, error: apache_avro::Error| match self.has_maps {
            true => {
                self.first_details.call_once(|| tracing::warn!("of a message with schema {id}, {what}: {error}"));
                format!("{what} (its schema id is {id}); the worker's log has the first such message's details")
            }
            false => format!("{what} (its schema id is {id}): {error}"),
        };
        let reader = self.reader.borrow_dependent();
        let mut value = reader.read_value(&mut datum).map_err(|error| explain("it is no Avro datum", error))?;
        if !datum.is_empty() {
            return Err(format!("bytes are left over after its datum (its schema id is {id})").into());
        }
        if self.needs_resolution {
            let resolved =
                value.resolve_with_names(own.resolved.borrow_owner(), own.resolved.borrow_dependent().get_names());
            value = resolved.map_err(|error| explain("it cannot be resolved to the job's schema", error))?;
        }
        Ok(apache_avro::from_value(&value).map_err(|error| explain("the job's type does not fit its schema", error))?)
    }
}

/// The library wants each schema after those that it refers to. The registry gave them in roughly the opposite order.
fn in_order_of_use(schemas: &[Schema]) -> Vec<&Schema> {
    let (mut left, mut ordered) = (Vec::from_iter(schemas), Vec::new());
    while let Some(next) = left.iter().rposition(|it| ResolvedSchema::try_from([&ordered[..], &[*it]].concat()).is_ok())
    {
        ordered.push(left.remove(next));
    }
    [ordered, left].concat()
}

fn has_maps(schema: &Schema) -> bool {
    serde_json::to_string(schema).is_ok_and(|json| json.contains(r#""type":"map""#))
}

/// Visits each field of each record in a schema, with the record's name and then its aliases, without namespaces.
fn visit_fields(schema: &mut Json, visit: &mut impl FnMut(&[String], &mut Json)) {
    if let Some(branches) = schema.as_array_mut() {
        return branches.iter_mut().for_each(|branch| visit_fields(branch, visit));
    }
    let names = [&schema["name"]].into_iter().chain(schema["aliases"].as_array().into_iter().flatten());
    let names: Vec<_> = names.filter_map(|name| Some(name.as_str()?.rsplit('.').next()?.to_owned())).collect();
    for field in schema.get_mut("fields").and_then(Json::as_array_mut).into_iter().flatten() {
        if field.is_object() {
            visit(&names, field);
            visit_fields(field, visit);
        }
    }
    for key in ["type", "items", "values"] {
        if let Some(inner) = schema.get_mut(key) {
            visit_fields(inner, visit);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    fn record(name: &str, fields: Json) -> String {
        json!({"type": "record", "name": name, "fields": fields}).to_string()
    }

    fn read(writer: &str, referenced: &[&str], own: &str, datum: &[u8]) -> Result<Json, Error> {
        let writer =
            WriterSchema { text: writer.into(), referenced: referenced.iter().map(|it| (*it).into()).collect() };
        let own = OwnSchema::parse(own)?;
        Decoder::new(1, &writer, &own)?.decode(1, datum, &own)
    }

    #[test]
    fn fields_may_be_added_dropped_renamed_reordered_and_widened() {
        let int = |name| json!({"name": name, "type": "int"});
        let writer = record("Old", json!([int("dropped"), int("cents"), int("shop")]));
        let own = json!({"type": "record", "name": "New", "aliases": ["Old"], "fields": [
            {"name": "store", "type": "int", "aliases": ["shop"]},
            {"name": "cents", "type": "double"},
            {"name": "currency", "type": "string", "default": "EUR"},
        ]});
        let sale = read(&writer, &[], &own.to_string(), &[2, 4, 6]).unwrap();
        assert_eq!(sale, json!({"store": 3, "cents": 2.0, "currency": "EUR"}));
    }

    #[test]
    fn a_writer_schema_may_refer_to_others_that_refer_to_more() {
        let wrap = |name, inner: Json| record(name, json!([{"name": "it", "type": inner}]));
        let parsed = |text: String| serde_json::from_str(&text).unwrap();
        let (a, b, c) = (wrap("A", "B".into()), wrap("B", "C".into()), wrap("C", "int".into()));
        let own = wrap("A", parsed(wrap("B", parsed(c.clone()))));
        for referenced in [[&*b, &*c], [&*c, &*b]] {
            assert_eq!(read(&a, &referenced, &own, &[2]).unwrap(), json!({"it": {"it": {"it": 1}}}));
        }
    }

    #[test]
    fn the_reason_for_a_rejection_is_always_the_same() {
        let (writer, datum) = (r#"{"type": "map", "values": "int"}"#, b"\x06\x02a\x02\x02b\x04\x02c\x06\x00");
        let reason = || read(writer, &[], r#""string""#, datum).unwrap_err().to_string();
        assert!((0..20).all(|_| reason() == reason()), "{}", reason());
    }

    #[test]
    fn a_record_that_does_not_fit_is_refused_by_the_name_of_its_field() {
        #[derive(Serialize)]
        struct Count<T> {
            count: T,
        }
        fn write(count: impl Serialize, names: &[&str]) -> Result<(), String> {
            let fields = names.iter().map(|name| json!({"name": name, "type": "long"})).collect();
            let own = OwnSchema::parse(&record("Count", fields)).unwrap();
            own.write(&Count { count }, &mut Vec::new()).map_err(|error| error.to_string())
        }

        assert_eq!([write(1i64, &["count"]), write(1u32, &["count"])], [Ok(()), Ok(())]);
        for reason in [write(1u64, &["count"]), write(1i128, &["count"])].map(Result::unwrap_err) {
            assert!(reason.contains("field \"count\"") && reason.ends_with("make the field an i64"), "{reason}");
        }
        let reason = write(1i64, &["count", "sum"]).unwrap_err();
        assert_eq!(reason, "the job's type does not fit its Avro schema (it has no field \"sum\")");
    }

    #[test]
    fn a_datum_that_is_cut_short_or_too_long_is_rejected() {
        let own = record("A", json!([{"name": "a", "type": "string"}, {"name": "b", "type": ["null", "boolean"]}]));
        let datum = b"\x04ab\x02\x01\x00";
        for length in 0..=datum.len() {
            assert_eq!(read(&own, &[], &own, &datum[..length]).is_ok(), length == 5, "{length} bytes");
        }
    }
}
