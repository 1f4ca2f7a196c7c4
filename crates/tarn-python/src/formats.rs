//! Formats. The engine handles keys, headers, tombstones and schema registries, and Python turns payloads into objects.

use crate::avro::{self, Objects};
use crate::function::{Function, OrFail, python};
use crate::helper;
use crate::record::{NO_TIME, Record};
use bytes::{Buf, BufMut};
use prost::DecodeError;
use prost::encoding::{DecodeContext, WireType};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyBytes;
use std::sync::Arc;
use std::time::Duration;
use tarn::Change;
use tarn::Error;
use tarn::backfill::Wanted;
use tarn::format::{
    Avro, Changelog, Decode, Draft, Encode, Envelope, Header, Message, Protobuf, ProtobufReader,
    ProtobufWithoutRegistry, ProtobufWriter, Rejected, Row, SchemaRegistry, Schemas, TimedChangelog, WithMetadata,
    without_byte_order_mark,
};
use tarn::interpreter::fail_job;

type Object = Py<PyAny>;

pub fn invalid(error: impl ToString) -> PyErr {
    PyValueError::new_err(error.to_string())
}

#[pyclass(frozen)]
pub struct Registry(pub SchemaRegistry);

#[pymethods]
impl Registry {
    #[new]
    fn new(
        urls: Option<&str>,
        basic_auth: Option<(String, String)>,
        trust: Option<&[u8]>,
        client_certificate: Option<&[u8]>,
        auto_register: bool,
        reject_ids: Vec<u32>,
        unknown_id_timeout: Duration,
    ) -> PyResult<Registry> {
        let registry = urls.map_or_else(SchemaRegistry::from_env, SchemaRegistry::new).map_err(invalid)?;
        let registry = basic_auth.iter().fold(registry, |it, (user, password)| it.basic_auth(user, password));
        let registry = trust.into_iter().try_fold(registry, SchemaRegistry::trust).map_err(invalid)?;
        let registry =
            client_certificate.into_iter().try_fold(registry, SchemaRegistry::client_certificate).map_err(invalid)?;
        let registry = registry.unknown_id_timeout(unknown_id_timeout);
        Ok(Registry(reject_ids.into_iter().fold(registry, SchemaRegistry::reject_id).auto_register(auto_register)))
    }
}

#[pyclass(frozen)]
#[derive(Clone)]
pub struct Format(Arc<Kind>);

/// Each function decodes a payload for a source, or encodes one for a sink.
enum Kind {
    Plain(Arc<Object>),
    /// Its function is not shown a byte order mark.
    JsonReader(Arc<JsonReader>),
    /// With the module that makes the objects of logical types, and the function that makes the job's type.
    AvroReader(Avro, Arc<(Object, Object)>),
    AvroWriter(Avro, Arc<Object>),
    ProtobufReader(ProtobufReader, Arc<Object>),
    ProtobufWithoutRegistry(ProtobufWithoutRegistry, Arc<Object>),
    ProtobufWriter(ProtobufWriter, Arc<Object>),
    WithMetadata(WithMetadata<Format>, Arc<Envelopes>),
    Changelog(Changelog<Format, Format>),
    /// With the class `Change`.
    TimedChangelog(TimedChangelog<Format, Format>, Arc<Object>),
    /// A source's format, with what its records want of a file's row, and the function that decodes that row's JSON.
    WithRows(Format, Arc<(Wanted, Object)>),
}

struct JsonReader {
    decode: Object,
    wanted: Wanted,
    /// Otherwise a message that `decode` takes has every field under its own name.
    has_defaults: bool,
    /// Whether it reads a table's values. Their messages fill a key, and need fill no field.
    has_key: bool,
}

impl JsonReader {
    fn read(&self, py: Python<'_>, json: &[u8]) -> Result<Object, Error> {
        let decode = |json: &[u8]| self.decode.call1(py, (json,)).or_reason(py);
        let respelt = || str::from_utf8(json).map_or(Ok(None), |json| self.wanted.respelt(json));
        if !self.has_defaults {
            return decode(json)
                .or_else(|error| respelt().ok().flatten().map_or(Err(error), |it| decode(it.as_bytes())));
        }
        match respelt() {
            Ok(respelt) => decode(respelt.as_ref().map_or(json, String::as_bytes)),
            Err(_) if self.has_key => decode(json),
            Err(reason) => decode(json).and(Err(reason.into())),
        }
    }
}

impl From<Kind> for Format {
    fn from(kind: Kind) -> Format {
        Format(Arc::new(kind))
    }
}

#[pymethods]
impl Format {
    #[staticmethod]
    fn plain(function: Object) -> Format {
        Kind::Plain(function.into()).into()
    }

    #[staticmethod]
    fn json_reader(decode: Object, wanted: &str, has_defaults: bool, has_key: bool) -> PyResult<Format> {
        let wanted = serde_json::from_str(wanted).map_err(invalid)?;
        Ok(Kind::JsonReader(JsonReader { decode, wanted, has_defaults, has_key }.into()).into())
    }

    #[staticmethod]
    fn avro_reader(avro: &avro::Avro, logical: Object, convert: Object) -> Format {
        Kind::AvroReader(avro.0.clone(), (logical, convert).into()).into()
    }

    #[staticmethod]
    fn avro_writer(avro: &avro::Avro, function: Object) -> Format {
        Kind::AvroWriter(avro.0.clone(), function.into()).into()
    }

    #[staticmethod]
    fn protobuf_reader(registry: &Registry, name: &str, aliases: Vec<String>, function: Object) -> Format {
        let reader = aliases.iter().fold(Protobuf::reader(&registry.0, name), |it, alias| it.alias(alias));
        Kind::ProtobufReader(reader, function.into()).into()
    }

    #[staticmethod]
    fn protobuf_without_registry(
        ids: Option<Vec<u32>>,
        reject_ids: Vec<u32>,
        places: Vec<Vec<usize>>,
        function: Object,
    ) -> Format {
        let reader = ids.map_or_else(Protobuf::one_type, Protobuf::with_ids).at(places);
        let reader = reject_ids.into_iter().fold(reader, ProtobufWithoutRegistry::reject_id);
        Kind::ProtobufWithoutRegistry(reader, function.into()).into()
    }

    #[staticmethod]
    fn protobuf_writer(
        registry: &Registry,
        schema: &str,
        name_and_file: (String, Vec<u8>),
        subject: Option<&str>,
        references: Vec<(String, String, i32)>,
        function: Object,
    ) -> PyResult<Format> {
        let (name, file) = name_and_file;
        let writer = Protobuf::writer(&registry.0, schema, &name).map_err(invalid)?;
        writer.check_against(&file, &name).map_err(invalid)?;
        let writer = subject.into_iter().fold(writer, ProtobufWriter::subject);
        let writer =
            references.iter().fold(writer, |it, (import, subject, version)| it.reference(import, subject, *version));
        Ok(Kind::ProtobufWriter(writer, function.into()).into())
    }

    #[staticmethod]
    fn with_metadata(values: &Format, envelopes: (Object, Object, Option<String>)) -> Format {
        let (class, null, doubt) = envelopes;
        Kind::WithMetadata(WithMetadata(values.clone()), Envelopes { class, null, doubt }.into()).into()
    }

    fn with_rows(&self, wanted: &str, decode: Object) -> PyResult<Format> {
        Ok(Kind::WithRows(self.clone(), (serde_json::from_str(wanted).map_err(invalid)?, decode).into()).into())
    }

    #[staticmethod]
    fn changelog(keys: &Format, values: &Format) -> Format {
        Kind::Changelog(Changelog(keys.clone(), values.clone())).into()
    }

    #[staticmethod]
    fn timed_changelog(keys: &Format, values: &Format, class: Object) -> Format {
        Kind::TimedChangelog(TimedChangelog(keys.clone(), values.clone()), Arc::new(class)).into()
    }
}

fn headers_of(headers: Vec<Header>) -> Vec<(String, Option<Vec<u8>>)> {
    headers.into_iter().map(|header| (header.name, header.value)).collect()
}

/// How the engine's envelopes become Python's, and back. There `None` is a tombstone, so a null needs another value.
struct Envelopes {
    class: Object,
    /// What an envelope has for a value that its format takes for `None`.
    null: Object,
    /// Why a source cannot give one.
    doubt: Option<String>,
}

/// What a sink needs of an `Envelope`.
#[derive(FromPyObject)]
struct Outgoing {
    key: Option<PyBackedBytes>,
    value: Option<Object>,
    headers: Vec<(String, Option<PyBackedBytes>)>,
}

/// Where a `Rejected` was read.
#[derive(FromPyObject)]
struct Place {
    partition: u32,
    offset: u64,
}

impl Envelopes {
    fn incoming(&self, py: Python<'_>, envelope: Envelope<Object>, place: impl Fn() -> String) -> PyResult<Object> {
        let Envelope { key, value, headers, timestamp_ms, partition, offset } =
            envelope.map(|value| match &self.doubt {
                _ if !value.is_none(py) => value,
                // The message is sound, so it is no reject.
                Some(doubt) => fail_job(format!("it cannot read {}: {doubt}", place())),
                None => self.null.clone_ref(py),
            });
        self.class.call1(py, (key, value, headers_of(headers), timestamp_ms, partition, offset))
    }

    fn outgoing(&self, py: Python<'_>, record: &Object, draft: &mut Draft) -> Result<Envelope<Object>, Error> {
        static REJECTED: PyOnceLock<Object> = PyOnceLock::new();
        if record.bind(py).get_type().is(REJECTED.import(py, "tarn.records", "Rejected").or_reason(py)?) {
            let Place { partition, offset } = record.extract(py).or_reason(py)?;
            draft.note_reject(partition, offset);
        }
        let Outgoing { key, value, headers } = record.extract(py).or_reason(py)?;
        let value = value.map(|value| if value.is(&self.null) { py.None() } else { value });
        let headers = headers.into_iter().map(|(name, value)| Header { name, value: value.map(|it| it.to_vec()) });
        Ok(Envelope { key: key.map(|key| key.to_vec()), headers: headers.collect(), ..Envelope::new([], value) })
    }
}

fn change_of(py: Python<'_>, change: (Object, Option<Object>)) -> PyResult<Object> {
    change.into_pyobject(py).map(|pair| pair.into_any().unbind())
}

fn timed_change_of(py: Python<'_>, class: &Object, change: Change<Object, Object>) -> PyResult<Object> {
    class.call1(py, (change.key, change.value, change.time_us))
}

fn json_of(value: &Bound<'_, PyAny>) -> PyResult<Vec<u8>> {
    static ENCODE: PyOnceLock<Object> = PyOnceLock::new();
    Ok(ENCODE.import(value.py(), "tarn._json", "encode")?.call1((value,))?.cast::<PyBytes>()?.as_bytes().to_vec())
}

impl Decode<Object> for Format {
    fn decode(&self, message: Message<'_>) -> Result<Object, Error> {
        python(|py| {
            let decoded = match &*self.0 {
                Kind::Plain(decode) => decode.call1(py, (message.payload()?,)),
                Kind::JsonReader(reader) => return reader.read(py, without_byte_order_mark(message.payload()?)),
                Kind::AvroReader(avro, helpers) => {
                    let (logical, convert) = &**helpers;
                    convert.call1(py, (avro.build(message, &Objects(logical.bind(py)))?,))
                }
                Kind::ProtobufReader(reader, decode) => decode.call1(py, (reader.body(message)?,)),
                Kind::ProtobufWithoutRegistry(reader, decode) => decode.call1(py, (reader.body(message)?,)),
                Kind::WithRows(format, _) => return format.decode(message),
                Kind::AvroWriter(..) | Kind::ProtobufWriter(..) => return Err("its format is only for sinks".into()),
                Kind::WithMetadata(format, envelopes) => {
                    let place =
                        || format!("the message at offset {} of partition {}", message.offset, message.partition);
                    envelopes.incoming(py, format.decode(message)?, place)
                }
                Kind::Changelog(format) => change_of(py, format.decode(message)?),
                Kind::TimedChangelog(format, class) => timed_change_of(py, class, format.decode(message)?),
            };
            decoded.or_reason(py)
        })
    }

    fn decode_row(&self, row: Row<'_>) -> Result<Object, Error> {
        python(|py| {
            let decoded = match &*self.0 {
                Kind::Plain(decode) => decode.call1(py, (row.payload()?,)),
                Kind::JsonReader(reader) => {
                    let record = reader.decode.call1(py, (row.to_json(&reader.wanted)?,)).or_reason(py)?;
                    return if reader.has_key { Ok(record) } else { row.check_fills(&reader.wanted).map(|()| record) };
                }
                Kind::WithRows(_, rows) => rows.1.call1(py, (row.to_json(&rows.0)?,)),
                Kind::AvroReader(avro, helpers) => {
                    let (logical, convert) = &**helpers;
                    convert.call1(py, (avro.build_row(row, &Objects(logical.bind(py)))?,))
                }
                Kind::WithMetadata(format, envelopes) => {
                    envelopes.incoming(py, format.decode_row(row)?, || "a row".into())
                }
                Kind::Changelog(format) => change_of(py, format.decode_row(row)?),
                Kind::TimedChangelog(format, class) => timed_change_of(py, class, format.decode_row(row)?),
                _ => return Err("its format cannot read the rows of files".into()),
            };
            decoded.or_reason(py)
        })
    }

    fn for_task(&self, schemas: &mut Schemas) -> Option<Format> {
        let kind = match &*self.0 {
            // A task that reads messages needs nothing for rows.
            Kind::WithRows(format, _) => return Decode::<Object>::for_task(format, schemas).or(Some(format.clone())),
            Kind::AvroReader(avro, helpers) => {
                Kind::AvroReader(Decode::<()>::for_task(avro, schemas)?, helpers.clone())
            }
            Kind::ProtobufReader(reader, decode) => {
                Kind::ProtobufReader(Decode::<()>::for_task(reader, schemas)?, decode.clone())
            }
            Kind::WithMetadata(format, envelopes) => {
                Kind::WithMetadata(Decode::<Envelope<Object>>::for_task(format, schemas)?, envelopes.clone())
            }
            Kind::Changelog(format) => Kind::Changelog(Decode::<(Object, Option<Object>)>::for_task(format, schemas)?),
            Kind::TimedChangelog(format, class) => {
                Kind::TimedChangelog(Decode::<Change<Object, Object>>::for_task(format, schemas)?, class.clone())
            }
            _ => return None,
        };
        Some(kind.into())
    }
}

impl Encode<Object> for Format {
    fn encode(&self, record: &Object, draft: &mut Draft) -> Result<(), Error> {
        python(|py| {
            let append = |encode: &Object, bytes: &mut Vec<u8>| {
                let payload = encode.bind(py).call1((record,)).or_reason(py)?;
                bytes.extend_from_slice(payload.cast::<PyBytes>().map_err(PyErr::from).or_reason(py)?.as_bytes());
                Ok::<(), Error>(())
            };
            match &*self.0 {
                Kind::Plain(encode) => append(encode, draft.value()),
                Kind::AvroWriter(avro, encode) => avro.put_header(draft).and_then(|()| append(encode, draft.value())),
                Kind::ProtobufWriter(writer, encode) => {
                    let mut payload = Payload::default();
                    append(encode, &mut payload.0).and_then(|()| writer.encode(&payload, draft))
                }
                Kind::WithMetadata(format, envelopes) => format.encode(&envelopes.outgoing(py, record, draft)?, draft),
                _ => Err("its format is only for sources".into()),
            }
        })
    }

    fn encode_row(&self, record: &Object, draft: &mut Draft) -> Result<(), Error> {
        python(|py| match &*self.0 {
            Kind::AvroWriter(..) | Kind::ProtobufWriter(..) => {
                json_of(record.bind(py)).map(|json| draft.value().extend(json)).or_reason(py)
            }
            Kind::WithMetadata(format, envelopes) => format.encode_row(&envelopes.outgoing(py, record, draft)?, draft),
            _ => self.encode(record, draft),
        })
    }

    fn for_task(&self, stream: &str, schemas: &mut Schemas) -> Option<Format> {
        let kind = match &*self.0 {
            Kind::AvroWriter(avro, encode) => {
                Kind::AvroWriter(Encode::<()>::for_task(avro, stream, schemas)?, encode.clone())
            }
            Kind::ProtobufWriter(writer, encode) => {
                Kind::ProtobufWriter(Encode::<Payload>::for_task(writer, stream, schemas)?, encode.clone())
            }
            Kind::WithMetadata(format, envelopes) => {
                Kind::WithMetadata(Encode::<Envelope<Object>>::for_task(format, stream, schemas)?, envelopes.clone())
            }
            _ => return None,
        };
        Some(kind.into())
    }
}

/// A source's format, and what gives a record's event time.
pub struct Reading(pub Format, pub Option<Arc<Function>>);

impl Reading {
    fn record_of(&self, decode: impl FnOnce(&Format) -> Result<Object, Error>) -> Result<Record, Error> {
        python(|py| {
            let value = decode(&self.0)?.into_bound(py);
            let time_us = self.1.as_ref().map_or(Ok(NO_TIME), |time_of| time_of.call(py, &[&value]).extract());
            time_us.and_then(|time_us| Record::new(time_us, value)).or_reason(py)
        })
    }
}

impl Decode<Record> for Reading {
    fn decode(&self, message: Message<'_>) -> Result<Record, Error> {
        self.record_of(|format| format.decode(message))
    }

    fn decode_row(&self, row: Row<'_>) -> Result<Record, Error> {
        self.record_of(|format| format.decode_row(row))
    }

    fn is_changelog(&self) -> bool {
        let format = if let Kind::WithRows(format, _) = &*self.0.0 { format } else { &self.0 };
        matches!(*format.0, Kind::Changelog(_) | Kind::TimedChangelog(..))
    }

    fn json_of(&self, record: &Record) -> Option<Vec<u8>> {
        python(|py| json_of(&record.open(py)).ok())
    }

    fn for_task(&self, schemas: &mut Schemas) -> Option<Reading> {
        Some(Reading(Decode::<Object>::for_task(&self.0, schemas)?, self.1.clone()))
    }
}

pub struct Writing(pub Format);

impl Encode<Record> for Writing {
    fn encode(&self, record: &Record, draft: &mut Draft) -> Result<(), Error> {
        python(|py| self.0.encode(&record.open(py).unbind(), draft))
    }

    fn encode_row(&self, record: &Record, draft: &mut Draft) -> Result<(), Error> {
        python(|py| self.0.encode_row(&record.open(py).unbind(), draft))
    }

    fn for_task(&self, stream: &str, schemas: &mut Schemas) -> Option<Writing> {
        Encode::<Object>::for_task(&self.0, stream, schemas).map(Writing)
    }
}

pub fn record_of_reject(rejected: Rejected) -> Record {
    let (message, Rejected { reason, partition, offset, .. }) = (rejected.to_write().into_owned(), rejected);
    python(|py| {
        let value = (!message.is_tombstone).then_some(message.value);
        let fields = (message.key, value, headers_of(message.headers), message.timestamp_ms, reason, partition, offset);
        helper(py, "tarn.records", "Rejected").and_then(|class| Record::new(NO_TIME, class.call1(fields)?)).or_fail(py)
    })
}

/// A Protobuf message that only Python looks into.
#[derive(Default, serde::Serialize)]
struct Payload(Vec<u8>);

impl prost::Message for Payload {
    fn encode_raw(&self, bytes: &mut impl BufMut) {
        bytes.put_slice(&self.0);
    }

    fn merge_field(&mut self, _: u32, _: WireType, _: &mut impl Buf, _: DecodeContext) -> Result<(), DecodeError> {
        unreachable!("it is only written")
    }

    fn encoded_len(&self) -> usize {
        self.0.len()
    }

    fn clear(&mut self) {
        self.0.clear();
    }
}
