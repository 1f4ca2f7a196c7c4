//! Describing a job, and running it as one of its processes.

pub mod state_check;

use crate::classes::Class;
use crate::debezium::Debezium;
use crate::formats::{Format, Reading, Writing, invalid, record_of_reject};
use crate::function::{Function, OrFail, python};
use crate::record::{Encoded, Initial};
use crate::stream::Stream;
use crate::{codec, context, keys};
use clap::Parser;
use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use serde_json::value::RawValue;
use std::ffi::{OsStr, OsString};
use std::process::ExitCode;
use std::sync::Arc;
use std::thread::{self, ThreadId};
use std::time::{Duration, UNIX_EPOCH};
use tarn::interpreter::{
    Hints, IdType, Interpreter, KeyType, Occasion, Place, Reading as KeyReading, StateCheck, fail_job,
};
use tarn::{Endpoint, KeyEncoding, OAuthToken, Watermarks};
use tarn_runtime::{Arguments, Command, REFUSED_EXIT_CODE};

pyo3::create_exception!(tarn, PlanError, PyException, "What is wrong with the description of a job.");

/// A Tarn job. To run it on this machine: tarn run -- python SCRIPT [job's arguments]
#[derive(Parser)]
struct CommandLine {
    #[command(subcommand)]
    command: Command,
}

struct CPython {
    /// The script's thread, and what gives another its context variables, such as the rounding of `decimal`.
    script: (ThreadId, Py<PyAny>),
    /// A `tarn._spelling.KeyReader`.
    key_reader: Py<PyAny>,
    /// Gives the value for a stage's name, a collection's label or `None`, whether it is a map's key, and its JSON.
    parse_value: Py<PyAny>,
    /// Gives the refusal of [`Interpreter::check_default`], if there is one.
    check_default: Py<PyAny>,
    /// A `tarn._succession.Succession`.
    succession: Py<PyAny>,
    /// Gives [`Interpreter::type_hints`] as JSON.
    type_hints: Py<PyAny>,
}

impl Interpreter for CPython {
    fn enter(&self, occasion: Occasion, work: &mut dyn FnMut()) {
        python(|py| {
            if thread::current().id() != self.script.0 {
                self.script.1.call0(py).expect("a context variable takes any value");
            }
            context::during(Some(occasion), work)
        });
    }

    fn read_key(&self, stage: &str, json: &str) -> Result<Vec<KeyReading>, String> {
        python(|py| keys::read(self.key_reader.bind(py), stage, json).map_err(|error| error.value(py).to_string()))
    }

    fn has_text_keys(&self, stage: &str) -> bool {
        python(|py| self.key_reader.call_method1(py, "are_text", (stage,))?.extract(py)).unwrap_or_default()
    }

    fn parse_value(&self, stage: &str, place: Place<'_>, given: &RawValue) -> Result<Vec<u8>, String> {
        let (label, is_key) = match place {
            Place::Value => (None, false),
            Place::Element(label) => (Some(label), false),
            Place::MapKey(label) => (Some(label), true),
        };
        let parse = |py: Python<'_>| {
            let value = self.parse_value.bind(py).call1((stage, label, is_key, given.get()))?;
            if is_key { crate::codec::encode_key(&value, Vec::new()) } else { crate::codec::encode(&value) }
        };
        python(|py| parse(py).map_err(|error| error.value(py).to_string()))
    }

    fn names(&self) -> &'static [(&'static str, &'static str)] {
        &[
            ("call Job::dead_letters", "give tarn.Job(..., dead_letters=STREAM)"),
            ("Watermarks::idle_after", "source(..., idle_after=TIME)"),
            ("Watermarks::ahead_at_most", "source(..., ahead_at_most=TIME)"),
            ("Job::version", "tarn.Job(..., version=N)"),
            ("Job::migrate", "job.migrate"),
            ("Job::discard", "job.discard"),
            ("job.version(", "tarn.Job(..., version="),
            ("/* since */ ", "since="),
            ("Debezium::json_without_schemas", "Debezium(..., columns=TEXT)"),
            ("Debezium::export_time", "Debezium(..., export_time=COLUMN)"),
            ("Debezium::skip(", "Debezium(..., skip=[PLACE]), where PLACE is ("),
        ]
    }

    fn show_key(&self, key: &[u8]) -> Option<Box<RawValue>> {
        keys::show(key)
    }

    fn message_key<'a>(&self, key: &'a [u8], encoding: KeyEncoding, buffer: &'a mut Vec<u8>) -> Option<&'a [u8]> {
        keys::in_message(key, encoding, buffer)
    }

    fn type_hints(&self) -> serde_json::Value {
        // Without hints a savepoint goes by the values that it finds, so a failure here costs only some column names.
        let json = python(|py| {
            let json = self.type_hints.call0(py).and_then(|json| json.extract::<String>(py));
            json.inspect_err(|error| error.print(py)).ok()
        });
        json.and_then(|json| serde_json::from_str(&json).ok()).unwrap_or_else(|| serde_json::json!({}))
    }

    fn state_check(&self, stage: &str, version: u32, hints: &Hints) -> Result<Box<dyn StateCheck>, String> {
        let heir = python(|py| {
            state_check::Heir::new(self.succession.bind(py).call_method1("heir", (stage, version, hints))?)
        });
        Ok(Box::new(heir.map_err(|error| error.to_string())?))
    }

    fn key_type(&self, stage: &str, key: &[u8]) -> KeyType {
        python(|py| self.succession.call_method1(py, "undeclared_type", (stage, keys::decode(py, key)?))?.extract(py))
            .map_or_else(|error: PyErr| fail_job(error.to_string()), state_check::key_type)
    }

    fn check_default(&self, stage: &str, version: u32, former: &[u8]) -> Result<(), String> {
        unless_refused(|py| self.check_default.bind(py).call1((stage, version, former))?.extract())
    }
}

fn unless_refused(refusal: impl FnOnce(Python<'_>) -> PyResult<Option<String>>) -> Result<(), String> {
    python(|py| refusal(py).map_err(|error| error.to_string()))?.map_or(Ok(()), Err)
}

/// A source's `lag`, `idle_after` and `ahead_at_most`.
type Lags = (Duration, Option<Duration>, Option<Duration>);

fn watermarks_of((lag, idle_after, ahead_max): Lags) -> Watermarks {
    let watermarks = idle_after.into_iter().fold(Watermarks::lagging(lag), Watermarks::idle_after);
    ahead_max.into_iter().fold(watermarks, Watermarks::ahead_at_most)
}

#[pyclass(unsendable)]
pub struct Job(tarn::Job);

impl Job {
    pub fn take(&mut self) -> tarn::Job {
        std::mem::replace(&mut self.0, tarn::Job::new(""))
    }
}

#[pymethods]
impl Job {
    #[new]
    fn new(
        name: &str,
        version: u32,
        dead_letters: Option<&str>,
        parsers: (Py<PyAny>, Py<PyAny>),
        checks: (Py<PyAny>, Py<PyAny>),
        type_hints: Py<PyAny>,
    ) -> PyResult<Job> {
        Class::forget_ids();
        let job = tarn::Job::new(name);
        let ((key_reader, parse_value), (check_default, succession)) = (parsers, checks);
        job.note_hints(python(|py| succession.getattr(py, "outlines")?.extract(py))?);
        let setter = python(|py| crate::helper(py, "tarn._process", "context_setter")?.call0().map(Bound::unbind))?;
        let script = (thread::current().id(), setter);
        job.interpreter(CPython { script, key_reader, parse_value, check_default, succession, type_hints });
        job.version(version);
        dead_letters.into_iter().for_each(|stream| job.dead_letters(stream));
        Ok(Job(job))
    }

    fn source(&self, name: &str, stream: &str, format: &Format) -> Stream {
        self.0.source(name, stream, Reading(format.clone(), None)).into()
    }

    fn source_with_rejects(&self, name: &str, stream: &str, format: &Format) -> (Stream, Stream) {
        let (records, rejects) = self.0.source_with_rejects(name, stream, Reading(format.clone(), None));
        (records.into(), rejects.convert(record_of_reject).into())
    }

    fn timed_source(&self, name: &str, stream: &str, format: &Format, time_of: Function, watermarks: Lags) -> Stream {
        let format = Reading(format.clone(), Some(Arc::new(time_of)));
        self.0.timed_source(name, stream, format, watermarks_of(watermarks)).into()
    }

    /// `timing` has the class `Change` too.
    fn debezium_source(
        &self,
        name: &str,
        stream: &str,
        format: &Debezium,
        timing: Option<(Lags, Py<PyAny>)>,
    ) -> Stream {
        format.source(&self.0, name, stream, timing.map(|(lags, class)| (watermarks_of(lags), class))).into()
    }

    /// `endpoint` has the name, the id's field, the fallback's JSON, the deadline, the time to remember, and whether
    /// streams may answer. `order` has the field by which requests keep theirs, and whether they keep any.
    fn serve(
        &self,
        endpoint: (String, String, Vec<u8>, Option<Duration>, Option<Duration>, bool),
        order: (Option<String>, bool),
        id_type: Option<String>,
        reader: &Format,
        writer: &Format,
    ) -> PyResult<Stream> {
        let (name, id_field, fallback, deadline, remember, answered_by_streams) = endpoint;
        let fallback: serde_json::Value = serde_json::from_slice(&fallback).map_err(invalid)?;
        let endpoint =
            Endpoint::new(&name).id_field(&id_field).fallback(fallback).answered_by_streams(answered_by_streams);
        let endpoint = deadline.into_iter().fold(endpoint, Endpoint::deadline);
        let endpoint = remember.into_iter().fold(endpoint, Endpoint::remember);
        let endpoint = match order {
            (Some(field), _) => endpoint.order_by(&field),
            (None, true) => endpoint,
            (None, false) => endpoint.unordered(),
        };
        Ok(self.0.serve_with(endpoint, IdType(id_type), Reading(reader.clone(), None), Writing(writer.clone())).into())
    }

    fn key_encoding(&self, name: &str) -> PyResult<()> {
        self.0.key_encoding(match name {
            "kafka" => KeyEncoding::Kafka,
            "little-endian" => KeyEncoding::LittleEndian,
            _ => return Err(invalid(format!("key_encoding is {name:?}, but must be \"kafka\" or \"little-endian\""))),
        });
        Ok(())
    }

    fn made_up_times(&self) {
        self.0.made_up_times();
    }

    fn starting_offsets(&self, stage: &str, offsets: &str) -> PyResult<()> {
        offsets.parse().map(|offsets| self.0.starting_offsets(stage, offsets)).map_err(invalid)
    }

    fn migrate(
        &self,
        stage: &str,
        since: u32,
        convert: Function,
        initial: Bound<'_, PyAny>,
        find_class: Py<PyAny>,
    ) -> PyResult<()> {
        let (has_state, initial) = (!initial.getattr("value")?.is_none(), Initial::new(&initial)?);
        self.0.migrate(stage, since, move |old: bytes::Bytes| {
            let mut new = Encoded::default();
            if !old.is_empty() {
                python(|py| {
                    let converted = convert.call(py, &[&codec::decode_old(find_class.bind(py), &old).or_fail_job(py)]);
                    if has_state && converted.is_none() {
                        fail_job(format!("its migration to version {since} gave None; have it return the new state"));
                    }
                    initial.store(&converted, &mut new)
                });
            }
            new
        });
        Ok(())
    }

    fn add_model(&self, model: &crate::models::Model) {
        self.0.add_model(&model.0);
    }

    fn note_own_code(&self, digest: u32) {
        self.0.note_own_code(digest);
    }

    fn note_default(&self, stage: &str, part: &str, value: &str) {
        self.0.note_default(stage, part, value);
    }

    fn describe_default(&self, stage: &str, description: Vec<u8>) {
        self.0.describe_default(stage, description);
    }

    fn rewrite_state(&self, since: u32) {
        self.0.rewrite_state(since);
    }

    fn discard(&self, stage: &str, since: u32) {
        self.0.discard(stage, since);
    }

    /// `provider` gives a token, and when it expires in seconds since 1970.
    fn kafka_oauth_tokens(&self, provider: Py<PyAny>) {
        let provider = Arc::new(provider);
        self.0.kafka_oauth_tokens(move || {
            let provider = provider.clone();
            let provide = move || {
                python(|py| {
                    provider.call0(py).and_then(|token| token.extract(py)).map_err(|error: PyErr| error.to_string())
                })
            };
            async {
                let (value, expiry_s): (String, Option<f64>) = tokio::task::spawn_blocking(provide).await??;
                let since_1970 = expiry_s.map(Duration::try_from_secs_f64).transpose()?;
                Ok(OAuthToken { value, expires_at: since_1970.map(|time| UNIX_EPOCH + time) })
            }
        });
    }

    /// Is the process that `words` ask for, and gives its exit code. All the job's processes must agree on `identity`.
    /// `warm_up` is called only in a worker, before it joins.
    fn run(
        &mut self,
        py: Python<'_>,
        words: Vec<OsString>,
        identity: Vec<(String, String)>,
        warm_up: Py<PyAny>,
    ) -> PyResult<u8> {
        let CommandLine { command } = CommandLine::try_parse_from(words)
            .unwrap_or_else(|error| tarn_runtime::settings::without_passwords(error).exit());
        self.0.follow(&command);
        let program = self.take().build().map_err(|error| PlanError::new_err(error.to_string()))?;
        let mut arguments = Arguments::default();
        identity.into_iter().for_each(|(name, value)| arguments.add(name, [OsStr::new(&value)]));
        if let Command::Worker(_) | Command::BackfillWorker(_) = command {
            warm_up.call0(py)?;
        }
        let code = py.detach(|| tarn::interpreter::run_process(command, program, arguments));
        Ok([0, REFUSED_EXIT_CODE].into_iter().find(|known| ExitCode::from(*known) == code).unwrap_or(1))
    }
}
