//! Avro values in Confluent's wire format.

mod builder;
mod by_name;
mod datum;
mod lenient;
mod place;
mod resolution;
mod rows;
mod units;

use super::framing::{Framed, WriterId, put_id};
use super::registry::{Definition, SchemaRegistry, WriterSchema};
use super::schemas::{Decoders, SchemaId, Schemas};
use super::{Decode, Draft, Encode, Json, Message, Row};
use crate::Error;
use crate::encoding::fingerprint::{self, Tolerance};
use crate::encoding::{in_format, write_stand_in};
use apache_avro::Schema;
use apache_avro::error::Details;
use apache_avro::reader::datum::GenericDatumReader;
use apache_avro::schema::{Names, ResolvedSchema};
use apache_avro::writer::datum::GenericDatumWriter;
pub use builder::{AvroBuilder, AvroScalar};
use by_name::ByName;
use datum::Datum;
use place::{Place, names_in};
use resolution::resolve;
use self_cell::self_cell;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::fmt::Display;
use std::sync::Arc;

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
    writer: Writer,
    names: Names,
}

/// Reads what one writer's schema has written.
struct Decoder {
    reader: Reader,
    names: Names,
}

self_cell!(
    struct Reader {
        owner: (Schema, Vec<Schema>),
        #[covariant]
        dependent: GenericDatumReader,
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

    /// For a format that wraps this one and has no serde type: resolves a message to this format's schema, and has
    /// `builder` make the record, with that schema's logical types.
    pub fn build<B: AvroBuilder>(&self, message: Message<'_>, builder: &B) -> Result<B::Value, Error> {
        let (Framed { id, body, .. }, decoder) = Decoders::find(&self.decoders, message, Decoder::new)?;
        builder::build(&decoder.resolve(id, body, &self.own)?, self.own.root(), builder)
    }

    /// As [`build`](Self::build), for [a row of a file](Decode::decode_row).
    pub fn build_row<B: AvroBuilder>(&self, row: Row<'_>, builder: &B) -> Result<B::Value, Error> {
        builder::build(&rows::datum_of(row, self.own.root())?, self.own.root(), builder)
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

impl<T: Serialize> Encode<T> for Avro {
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
        lenient::allow_any_names();
        let text = text.trim_start_matches('\u{feff}');
        let schema = Schema::parse_str(text)?;
        Ok(OwnSchema {
            definition: Definition { schema: text.to_owned(), schema_type: None, references: None },
            names: names_in(vec![&schema])?,
            writer: Writer::try_new(schema, |schema| GenericDatumWriter::builder(schema).build())?,
        })
    }

    fn root(&self) -> Place<'_> {
        Place::new(self.writer.borrow_owner(), &self.names)
    }

    fn write(&self, record: &impl Serialize, datum: &mut Vec<u8>) -> Result<(), Error> {
        if write_stand_in(fingerprint::of(record, Tolerance::Sent), datum) {
            return Ok(());
        }
        let record = ByName(record, Some(self.root()));
        let Err(error) = in_format(|| self.writer.borrow_dependent().write_ser(datum, &record)) else { return Ok(()) };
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
}

impl Decoder {
    fn new(id: WriterId, writer: &WriterSchema) -> Result<Decoder, String> {
        let parse = || -> Result<Decoder, Error> {
            let schemas = lenient::parse(writer)?;
            let names = names_in(in_order_of_use(&schemas))?;
            let reader = Reader::try_new(schemas, |schemas| {
                GenericDatumReader::builder(&schemas.0).writer_schemata(in_order_of_use(schemas))?.build()
            })?;
            Ok(Decoder { reader, names })
        };
        parse().map_err(|error| {
            // Which of several mistakes the library finds first depends on a hash map's order.
            tracing::warn!("schema {id} is no valid Avro schema: {error}");
            format!("schema {id} is no valid Avro schema")
        })
    }

    fn decode<T: DeserializeOwned>(&self, id: WriterId, datum: &[u8], own: &OwnSchema) -> Result<T, Error> {
        let resolved = self.resolve(id, datum, own)?;
        in_format(|| T::deserialize(resolved))
            .map_err(|error| explain("the job's type does not fit its schema", id, error))
    }

    fn resolve<'a>(&self, id: WriterId, mut datum: &[u8], own: &'a OwnSchema) -> Result<Datum<'a>, Error> {
        let reader = self.reader.borrow_dependent();
        let value = reader.read_value(&mut datum).map_err(|error| explain("it is no Avro datum", id, error))?;
        if !datum.is_empty() {
            return Err(format!("bytes are left over after its datum (its schema id is {id})").into());
        }
        resolve(value, Place::new(&self.reader.borrow_owner().0, &self.names), own.root())
            .map_err(|error| explain("it cannot be resolved to the job's schema", id, error))
    }
}

fn explain(what: &str, id: WriterId, error: impl Display) -> Error {
    format!("{what} (its schema id is {id}): {error}").into()
}

/// The library wants each schema after those that it refers to. The registry gave them in roughly the opposite order.
fn in_order_of_use((root, schemas): &(Schema, Vec<Schema>)) -> Vec<&Schema> {
    let (mut left, mut ordered) = (Vec::from_iter(schemas), Vec::new());
    while let Some(next) = left.iter().rposition(|it| ResolvedSchema::try_from([&ordered[..], &[*it]].concat()).is_ok())
    {
        ordered.push(left.remove(next));
    }
    [ordered, left, vec![root]].concat()
}

#[cfg(test)]
mod tests;
