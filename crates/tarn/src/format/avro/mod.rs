//! Avro values in Confluent's wire format.

mod branches;
mod builder;
mod datum;
mod defaults;
mod lenient;
mod linking;
mod place;
mod resolution;
mod rows;
mod scalars;
mod serializer;
mod skipped;
mod stack;
mod units;
mod value;
mod writer;

use super::framing::{Framed, WriterId, put_id};
use super::registry::{Definition, SchemaRegistry, WriterSchema};
use super::schemas::{Decoders, SchemaId, Schemas};
use super::{Decode, Draft, Encode, Json, Message, Row};
use crate::Error;
use crate::encoding::fingerprint::{self, Tolerance};
use crate::encoding::{in_format, take_number, write_stand_in};
use apache_avro::Schema;
use apache_avro::error::Details;
use apache_avro::reader::datum::GenericDatumReader;
use apache_avro::types::Value;
pub use builder::{AvroBuilder, AvroScalar};
use datum::Datum;
use place::{Linked, Place};
use resolution::resolve;
use self_cell::self_cell;
use serde::Serialize;
use serde::de::DeserializeOwned;
use stack::{calls_for, with_room};
use std::fmt::Display;
use std::sync::Arc;
pub use value::{AvroShape, AvroValue};

/// How many records, arrays and maps may be within each other, as in JSON. Reading and writing are recursive.
const NESTING_MAX: usize = 128;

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
    decoders: Option<Arc<Decoders<Decoder>>>,
    /// Only in a sink task's copy.
    id: Option<SchemaId>,
}

/// The schema that the job was written for.
struct OwnSchema {
    definition: Definition,
    reader: Reader,
    /// See [`calls_for`].
    calls: usize,
}

/// Reads what one writer's schema has written, with a reader for each of its [readings](linking::readings).
struct Decoder {
    readers: Vec<Reader>,
    calls: usize,
}

self_cell!(
    struct Reader {
        owner: Linked,
        #[covariant]
        dependent: GenericDatumReader,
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

    /// For a format that wraps this one and has no serde type: resolves a message to this format's schema, and has
    /// `builder` make the record, with that schema's logical types.
    pub fn build<B: AvroBuilder>(&self, message: Message<'_>, builder: &B) -> Result<B::Value, Error> {
        let (Framed { id, body, .. }, decoder) = Decoders::find(&self.decoders, message, Decoder::new)?;
        let resolved = with_room(decoder.calls, || decoder.resolve(id, body, &self.own))?;
        builder::build(&resolved, self.own.root(), builder)
    }

    /// As [`build`](Self::build), for [a row of a file](Decode::decode_row).
    pub fn build_row<B: AvroBuilder>(&self, row: Row<'_>, builder: &B) -> Result<B::Value, Error> {
        builder::build(&rows::datum_of(row, self.own.root())?, self.own.root(), builder)
    }

    /// For a language that has no serde: the datum of a record.
    #[doc(hidden)]
    pub fn datum_of(&self, record: &AvroValue) -> Result<Vec<u8>, Error> {
        let mut datum = Vec::new();
        writer::write(record, self.own.root(), &mut datum)?;
        self.own.drop_length(&mut datum, 0);
        Ok(datum)
    }

    /// For such a language: the name of each of the record's fields, and that of its type, which may be in a union with
    /// null. A logical type that Avro does not know counts as the type under it.
    #[doc(hidden)]
    pub fn field_types(&self) -> Vec<(&str, String)> {
        let root = self.own.root();
        let Schema::Record(record) = root.schema else { return Vec::new() };
        let type_of = |own: Place<'_>| {
            place::spelling(place::only(own.branches().filter(|it| !it.is_null())).unwrap_or(own).schema.into())
        };
        record.fields.iter().map(|field| (field.name.as_str(), type_of(root.at(&field.schema)))).collect()
    }

    /// For such a language: the names of the schema's records, without namespaces, if any union has several records.
    #[doc(hidden)]
    pub fn records_to_tell_apart(&self) -> Option<Vec<&str>> {
        let types = || self.own.reader.borrow_owner().types();
        let names = types().filter(|it| it.is_record()).filter_map(Place::short_name);
        types().any(Place::is_union_of_records).then(|| names.collect())
    }

    /// For a format that wraps this one and decodes by other means: a message's schema id, and its datum.
    /// It fails for a message that names its schema by a GUID.
    pub fn split<'a>(&self, message: Message<'a>) -> Result<(u32, &'a [u8]), Error> {
        match Decoders::find(&self.decoders, message, Decoder::new)?.0 {
            Framed { id: WriterId::Number(id), body, .. } => Ok((id, body)),
            Framed { id, .. } => Err(format!("its schema has the GUID {id} and no number; use Avro::build").into()),
        }
    }

    /// For such a format, in a source task: the text of the schema with this id, and of those that it refers to.
    pub fn writer_schema(&self, id: u32) -> Option<(String, Vec<String>)> {
        self.decoders.as_ref()?.schema(WriterId::Number(id)).map(|schema| (schema.text, schema.referenced))
    }

    /// For a format that wraps this one and encodes by other means: writes what comes before the datum.
    pub fn put_header(&self, draft: &mut Draft) -> Result<(), Error> {
        put_id(SchemaId::get(&self.id)?, draft);
        Ok(())
    }
}

impl<T: DeserializeOwned> Decode<T> for Avro {
    fn decode(&self, message: Message<'_>) -> Result<T, Error> {
        let (Framed { id, body, .. }, decoder) = Decoders::find(&self.decoders, message, Decoder::new)?;
        decoder.decode(id, body, &self.own)
    }

    fn decode_row(&self, row: Row<'_>) -> Result<T, Error> {
        let datum = rows::datum_of(row, self.own.root())?;
        // Keeping track of the path costs an allocation for each field, so only a second try does.
        in_format(|| T::deserialize(datum)).or_else(|_| {
            let datum = rows::datum_of(row, self.own.root())?;
            let traced = in_format(|| serde_path_to_error::deserialize(datum));
            traced.map_err(|error| format!("field `{}`: {}", error.path(), error.inner()).into())
        })
    }

    fn for_task(&self, schemas: &mut Schemas) -> Option<Self> {
        Some(Avro { decoders: Some(schemas.read_from(&self.registry)), ..self.clone() })
    }
}

impl<T: Serialize + DeserializeOwned> Encode<T> for Avro {
    fn encode(&self, record: &T, draft: &mut Draft) -> Result<(), Error> {
        self.put_header(draft)?;
        self.own.write(record, draft.value())
    }

    fn encode_row(&self, record: &T, draft: &mut Draft) -> Result<(), Error> {
        Json.encode(record, draft)
    }

    fn for_task(&self, stream: &str, schemas: &mut Schemas) -> Option<Self> {
        let id = schemas.write_with(&self.registry, stream, self.subject.as_deref(), &self.own.definition);
        Some(Avro { id: Some(id), ..self.clone() })
    }
}

impl OwnSchema {
    fn parse(text: &str) -> Result<OwnSchema, Error> {
        let text = text.trim_start_matches('\u{feff}');
        let definition = Definition { schema: text.to_owned(), schema_type: None, references: None };
        let linked = lenient::parse_own(text)?;
        Ok(OwnSchema { definition, calls: calls_for(&linked.schema), reader: Reader::of(linked)? })
    }

    fn root(&self) -> Place<'_> {
        self.reader.borrow_owner().root()
    }

    /// Makes a message's body of the datum at `start`.
    fn drop_length(&self, datum: &mut Vec<u8>, start: usize) {
        if self.reader.is_bare() {
            let mut rest = &datum[start..];
            take_number(&mut rest).expect("bytes begin with their length");
            datum.drain(start..datum.len() - rest.len());
        }
    }

    fn write<T: Serialize + DeserializeOwned>(&self, record: &T, datum: &mut Vec<u8>) -> Result<(), Error> {
        if write_stand_in(fingerprint::of(record, Tolerance::Sent), datum) {
            return Ok(());
        }
        let start = datum.len();
        let write = || {
            let assumed = serializer::write(record, self.root(), datum)?;
            skipped::confirm::<T>(&assumed, &datum[start..], &self.reader)
        };
        with_room(self.calls, write).map(|()| self.drop_length(datum, start)).map_err(|misfit| {
            let (cause, remedy) = misfit.split_at(misfit.rfind("; ").unwrap_or(misfit.len()));
            format!("the job's type does not fit its Avro schema ({cause}){remedy}").into()
        })
    }
}

impl Reader {
    fn of(linked: Linked) -> Result<Reader, String> {
        Reader::try_new(linked, |it| GenericDatumReader::builder(&it.schema).build()).map_err(|it| it.to_string())
    }

    /// Whether the whole schema is `bytes`, which Confluent's serializers write with no length.
    fn is_bare(&self) -> bool {
        matches!(self.borrow_owner().schema, Schema::Bytes)
    }

    fn read(&self, id: WriterId, mut datum: &[u8]) -> Result<Value, Error> {
        if self.is_bare() {
            return Ok(Value::Bytes(datum.to_vec()));
        }
        let value = self.borrow_dependent().read_value(&mut datum).map_err(|error| match error.details() {
            Details::DecodeRecursionLimit { .. } => format!("{} (its schema id is {id})", too_deep()).into(),
            _ => explain("it is no Avro datum", id, error),
        })?;
        if !datum.is_empty() {
            return Err(format!("bytes are left over after its datum (its schema id is {id})").into());
        }
        Ok(value)
    }
}

impl Decoder {
    fn new(id: WriterId, writer: &WriterSchema) -> Result<Decoder, String> {
        let readers =
            lenient::parse_writers(writer).and_then(|readings| readings.into_iter().map(Reader::of).collect());
        let readers: Vec<Reader> = readers.map_err(|error| format!("schema {id} is no valid Avro schema ({error})"))?;
        Ok(Decoder {
            calls: readers.iter().map(|it| calls_for(&it.borrow_owner().schema)).fold(0, usize::max),
            readers,
        })
    }

    fn decode<T: DeserializeOwned>(&self, id: WriterId, datum: &[u8], own: &OwnSchema) -> Result<T, Error> {
        with_room(self.calls, || {
            let resolved = self.resolve(id, datum, own)?;
            in_format(|| T::deserialize(resolved))
                .map_err(|error| explain("the job's type does not fit its schema", id, error))
        })
    }

    fn resolve<'a>(&self, id: WriterId, datum: &[u8], own: &'a OwnSchema) -> Result<Datum<'a>, Error> {
        let (mut agreed, mut damage) = (None, None);
        for reader in &self.readers {
            // A reading under which the bytes are no datum is not the one that wrote them.
            let Ok(value) = reader.read(id, datum).map_err(|error| damage = Some(error)) else { continue };
            let resolved = resolve(value, reader.borrow_owner().root(), own.root());
            if agreed.as_ref().is_some_and(|earlier| *earlier != resolved) {
                return Err(format!(
                    "its schema's references lead to several versions of one type, which read it differently (its \
                     schema id is {id}); have the writer refer to one version throughout"
                )
                .into());
            }
            agreed = Some(resolved);
        }
        let resolved = agreed.ok_or_else(|| damage.expect("a schema has at least one reading"))?;
        resolved.map_err(|error| explain("it cannot be resolved to the job's schema", id, error))
    }
}

/// Reads what one writer's schema has written, for a format that has no schema of its own.
pub(super) struct AsWritten(Decoder);

impl AsWritten {
    pub fn new(id: WriterId, writer: &WriterSchema) -> Result<AsWritten, String> {
        Some(Decoder::new(id, writer)?)
            .filter(|decoder| decoder.readers.len() == 1)
            .map(AsWritten)
            .ok_or_else(|| format!("the references of schema {id} lead to several versions of one type"))
    }

    /// `take` has as much stack as reading had.
    pub fn read<T>(&self, id: WriterId, datum: &[u8], take: impl FnOnce(Value) -> T) -> Result<T, Error> {
        with_room(self.0.calls, || self.0.readers[0].read(id, datum).map(take))
    }
}

fn too_deep() -> String {
    format!("it has over {NESTING_MAX} records, arrays and maps within each other")
}

fn explain(what: &str, id: WriterId, error: impl Display) -> Error {
    format!("{what} (its schema id is {id}): {error}").into()
}

#[cfg(test)]
mod tests;
