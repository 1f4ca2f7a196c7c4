//! Checking an operator's request against the job's types, before any task hears of it.

use super::{Action, Entries, NewTimers, Setting, entries};
use crate::encoding::{Data, decode, encode, encode_checked, encode_key};
use crate::interpreter::{Interpreter, Place};
use crate::plan::graph::Graph;
use crate::step::fault::{Fault, Result, blame};
use crate::stored::label_of_collection;
use crate::task::queryable::{Json, json};
use crate::task::spelling::KeyReader;
use serde::de::DeserializeOwned;
use serde_json::value::RawValue;
use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use tarn_plan::edit::{Change, EditError, EditRequest, EraseRequest, Prepared, SetRequest};
use tarn_plan::program::Failure;
use tarn_plan::query::{GivenKey, Reading};
use tarn_protocol::VertexId;

/// Something that can be set for a key.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Part {
    Value,
    Collection(String),
    Timers,
    Window,
}

/// Gives what a request's value stands for, and that value as it was understood.
type Parse = Box<dyn Fn(&Parser<'_>) -> Result<(Setting, Json)> + Send + Sync>;

/// How the requests for one stage are read.
pub(crate) struct Editor {
    keys: KeyReader,
    /// Encodes the key that an interpreter has read.
    adopt_key: fn(&[u8]) -> Result<Vec<u8>>,
    pub parts: BTreeMap<Part, Parse>,
    entries: Option<Entries>,
}

/// Reads the value of one request.
pub(crate) struct Parser<'a> {
    request: &'a SetRequest,
    interpreter: Option<&'a dyn Interpreter>,
}

impl Editor {
    /// For a stage whose keys can be erased, and that has nothing to set yet.
    pub fn new<K: Data>() -> Editor {
        let adopt_key = |raw: &[u8]| {
            let mut bytes = Vec::new();
            encode_key(&adopt::<K>(raw)?, &mut bytes).map(|()| bytes)
        };
        Editor { keys: KeyReader::of::<K>(), adopt_key, parts: BTreeMap::new(), entries: None }
    }

    /// For a stage that keeps each `K` as an entry, which can only be erased.
    pub fn of_entries<K: Data>(entries: Entries) -> Editor {
        Editor { entries: Some(entries), ..Editor::new::<K>() }
    }

    pub fn has_entries(&self) -> bool {
        self.entries.is_some()
    }

    pub fn allow(
        &mut self,
        part: Part,
        parse: impl Fn(&Parser<'_>) -> Result<(Setting, Json)> + Send + Sync + 'static,
    ) {
        self.parts.insert(part, Box::new(parse));
    }

    pub fn allow_value<S: Data>(&mut self) {
        self.allow(Part::Value, |it| {
            let (value, shown) = it.plain::<Option<Json>>()?.map(|_| it.encoded::<S>()).transpose()?.unzip();
            Ok((Setting::Value(value), json(&shown)))
        });
    }

    pub fn allow_window<A: Data>(&mut self) {
        self.allow(Part::Window, |it| {
            let (value, shown) = it.encoded::<A>()?;
            Ok((Setting::Window { start_us: it.request.window.expect("it asks for a window"), value }, shown))
        });
    }

    pub fn allow_timers(&mut self, has_event_time: bool) {
        self.allow(Part::Timers, move |it| match it.plain::<NewTimers>()? {
            timers if timers.event_us.is_empty() || has_event_time => {
                let shown = json(&timers);
                Ok((Setting::Timers(timers), shown))
            }
            _ => Err(Fault::new("no watermark arrives at the stage, so leave out event_us")),
        });
    }

    /// For a `reorder`, whose value is the number that it expects.
    pub fn allow_turn(&mut self) {
        self.allow(Part::Value, |it| {
            let next: u64 = it.plain().map_err(|_| Fault::new("give the number whose turn it is to be"))?;
            Ok((Setting::Value(Some(next.to_le_bytes().into())), json(&next)))
        });
    }
}

/// An interpreter's stages keep each of its values in a type that is only those bytes.
fn adopt<T: Data>(raw: &[u8]) -> Result<T> {
    let mut bytes = Vec::new();
    encode(&raw, &mut bytes).and_then(|()| decode(&bytes))
}

impl Parser<'_> {
    /// The request's value as one of the engine's own types.
    pub fn plain<T: DeserializeOwned>(&self) -> Result<T> {
        read_strictly(&self.request.value)
    }

    /// The request's value, or a piece of it, as one of the job's types.
    pub fn read<T: Data>(&self, given: &RawValue, place: Place<'_>) -> Result<T> {
        match self.interpreter {
            Some(it) => adopt(&it.parse_value(&self.request.stage, place, given).map_err(Fault::new)?),
            None => read_strictly(given),
        }
    }

    fn encoded<T: Data>(&self) -> Result<(Vec<u8>, Json)> {
        let (value, mut bytes) = (self.read::<T>(&self.request.value, Place::Value)?, Vec::new());
        encode_checked(&value, &mut bytes)?;
        // A value that its stage could not read would stop the job at the key's next record.
        Ok((bytes.clone(), json(&decode::<T>(&bytes)?)))
    }
}

/// Serde passes over a field that the type lacks, so a misspelt one would set nothing and seem to have worked.
fn read_strictly<T: DeserializeOwned>(given: &RawValue) -> Result<T> {
    let (json, mut unknown) = (&mut serde_json::Deserializer::from_str(given.get()), None);
    let mut note = |path: serde_ignored::Path<'_>| drop(unknown.replace(path.to_string()));
    let read = serde_ignored::deserialize(json, &mut note as &mut dyn FnMut(serde_ignored::Path<'_>));
    match unknown {
        Some(path) => Err(Fault::new(format!("a {} has no field `{path}`", type_name::<T>()))),
        None => read.map_err(|error| Fault::new(error.to_string())),
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Part::Value => write!(f, "the value"),
            Part::Collection(name) => write!(f, "--collection {name}"),
            Part::Timers => write!(f, "--timers"),
            Part::Window => write!(f, "--window"),
        }
    }
}

fn reason_of(failure: Failure) -> String {
    if let Failure::Stage { reason, .. } = failure { reason } else { failure.to_string() }
}

impl Graph {
    pub(crate) fn editor(&mut self, stage: &str) -> &mut Editor {
        self.editors.get_mut(stage).expect("the stage's key has been noted")
    }

    pub(crate) fn prepare(&self, request: &EditRequest) -> Result<Vec<Prepared>, EditError> {
        match request {
            EditRequest::Set(request) => Ok(vec![self.prepare_setting(request)?]),
            EditRequest::Erase(request) => self.prepare_erasure(request),
        }
    }

    fn prepare_setting(&self, request: &SetRequest) -> Result<Prepared, EditError> {
        let SetRequest { stage, key, key_type, collection, window, timers, .. } = request;
        let part = match (collection, window, timers) {
            (None, None, false) => Part::Value,
            (Some(name), None, false) => Part::Collection(name.clone()),
            (None, Some(_), false) => Part::Window,
            (None, None, true) => Part::Timers,
            _ => return Err(EditError::Invalid("give only one of a collection, a window and the timers".into())),
        };
        let (parts, key) = (&self.find_editor(stage)?.parts, GivenKey { key, key_type: key_type.as_deref() });
        let readings = self.read_key(stage, key)?;
        let parse = parts.get(&part).filter(|_| !self.remembers_requests(stage)).ok_or_else(|| {
            let known = Vec::from_iter(parts.keys().map(Part::to_string)).join(", ");
            EditError::Unknown(match known.is_empty() || self.remembers_requests(stage) {
                true => format!(
                    "stage {stage:?} keeps what Tarn has made of the key's records, which cannot be set; erase the key, and \
                     send the right records"
                ),
                false => format!("{part} cannot be set in stage {stage:?}; what can is {known}"),
            })
        })?;
        let parser = Parser { request, interpreter: self.interpreter.as_deref() };
        let (setting, value) = blame(stage, || parse(&parser)).map_err(|failure| {
            let reason = reason_of(failure);
            EditError::Invalid(format!("this does not fit {part} of stage {stage:?}: {reason}"))
        })?;
        let start = window.map(|start_us| format!(" {start_us}")).unwrap_or_default();
        let setting_words = (format!("{part}{start}"), value.to_string());
        Ok(Prepared { setting_words, ..self.prepared(stage, vec![(0, readings)], &Action::Set(setting)) })
    }

    fn prepare_erasure(&self, request: &EraseRequest) -> Result<Vec<Prepared>, EditError> {
        let EraseRequest { keys, key_type, stages, all_stages, .. } = request;
        if keys.is_empty() || stages.is_empty() != *all_stages {
            return Err(EditError::Invalid("give at least one key, and either some stages or all stages".into()));
        }
        let stages: BTreeSet<&String> = if *all_stages { self.editable().collect() } else { stages.iter().collect() };
        let mut by_stage = BTreeMap::from_iter(stages.iter().map(|stage| (*stage, Vec::new())));
        for (place, given) in keys.iter().enumerate() {
            let (mut fits_any, mut misfit) = (false, String::new());
            for stage in &stages {
                match self.read_key(stage, GivenKey { key: given, key_type: key_type.as_deref() }) {
                    Err(EditError::Invalid(why)) if *all_stages => {
                        misfit = format!(". For instance, {why}");
                        continue;
                    }
                    read => by_stage.entry(*stage).or_default().push((place, read?)),
                }
                fits_any = true;
            }
            if !fits_any {
                return Err(EditError::Invalid(format!(
                    "no stage has keys like {given}; give the key as JSON{misfit}"
                )));
            }
        }
        let declared = self.declared_collections();
        let prepare = |(stage, given): (&String, _)| {
            if let Some(Entries { labels, .. }) = &self.editors[stage].entries {
                return Prepared {
                    owner_of: |address| entries::split(address).0,
                    ..self.prepared(stage, given, &Action::EraseEntries(labels.clone()))
                };
            }
            let in_plan = self.succession.shapes.get(stage).into_iter().flat_map(BTreeMap::keys);
            let labels = in_plan.filter_map(|what| label_of_collection(what)).chain(declared.clone()).collect();
            self.prepared(stage, given, &Action::Erase(labels))
        };
        Ok(by_stage.into_iter().map(prepare).collect())
    }

    /// The labels of an interpreter's collections, which may be imported without being in the plan.
    fn declared_collections(&self) -> Vec<String> {
        let hints = self.interpreter.as_ref().map(|it| it.type_hints()).unwrap_or_default();
        hints["collections"].as_object().iter().flat_map(|it| it.keys()).map(|it| it.replacen('-', " ", 1)).collect()
    }

    fn prepared(&self, stage: &str, given: Vec<(usize, Vec<Reading>)>, action: &Action) -> Prepared {
        let keys = given.iter().flat_map(|(_, readings)| readings).map(|it| it.key.clone()).collect();
        let is_erasure = !matches!(action, Action::Set(_));
        let action = postcard::to_stdvec(action).expect("it holds only bytes and numbers");
        Prepared {
            vertex: self.vertex_with(stage),
            is_broadcast: self.replicas.contains_key(stage),
            owner_of: |key| key,
            change: Change { stage: stage.to_owned(), keys, action, is_erasure },
            is_queryable: self.views.contains_key(stage),
            key_kind: self.key_kind(stage),
            given,
            setting_words: Default::default(),
        }
    }

    pub(super) fn vertex_with(&self, stage: &str) -> VertexId {
        let vertex = self.vertices.iter().position(|vertex| vertex.stages().any(|name| name == stage));
        VertexId(vertex.expect("each stage has a vertex"))
    }

    /// The readings that the stage could have, each once and as it would have them.
    pub(crate) fn respell(&self, stage: &str, readings: Vec<Reading>) -> Result<Vec<Reading>, String> {
        let Some(respell) = &self.vertices[self.vertex_with(stage).0].respell else { return Ok(readings) };
        let (mut fitting, mut refusal) = (Vec::<Reading>::new(), String::new());
        for reading in readings {
            let shown = reading.json.to_string();
            match respell(reading) {
                Ok(it) if fitting.iter().any(|other| other.key == it.key) => {}
                Ok(it) => fitting.push(it),
                Err(why) => refusal = format!("{shown} is no key of stage {stage:?}: {why}"),
            }
        }
        if fitting.is_empty() { Err(refusal) } else { Ok(fitting) }
    }

    /// A lookup has keys too, but only records that are on their way.
    fn editable(&self) -> impl Iterator<Item = &String> {
        self.editors.keys().filter(|stage| self.succession.state.contains_key(*stage))
    }

    fn find_editor(&self, stage: &str) -> Result<&Editor, EditError> {
        self.editable().find(|known| *known == stage).map(|stage| &self.editors[stage]).ok_or_else(|| {
            let known = Vec::from_iter(self.editable());
            EditError::Unknown(format!("no stage called {stage:?} keeps state; those that do are {known:?}"))
        })
    }

    fn read_key(&self, stage: &str, given: GivenKey<'_>) -> Result<Vec<Reading>, EditError> {
        let &Editor { keys, adopt_key, ref entries, .. } = self.find_editor(stage)?;
        let adopt = |it: Reading| Ok(Reading { key: blame(stage, || adopt_key(&it.key)).map_err(reason_of)?, ..it });
        let readings = match self.interpreter.as_deref() {
            _ if self.remembers_requests(stage) => KeyReader::of_ids().read(None, stage, given),
            None => keys.read(None, stage, given),
            interpreter => keys.read(interpreter, stage, given).and_then(|all| all.into_iter().map(adopt).collect()),
        };
        let readings = readings.and_then(|it| self.respell(stage, it)).map_err(EditError::Invalid)?;
        let Some(Entries { locate, .. }) = entries else { return Ok(readings) };
        let located = |it: Reading| Some(Reading { key: blame(stage, || locate(&it.key)).ok()??, ..it });
        let addresses = Vec::from_iter(readings.into_iter().filter_map(located));
        match addresses.is_empty() {
            true => Err(EditError::Invalid(format!("{} is no key of the table in stage {stage:?}", given.key))),
            false => Ok(addresses),
        }
    }

    /// Whether it is one of the two stages in which an endpoint keeps its ids and answers.
    fn remembers_requests(&self, stage: &str) -> bool {
        self.endpoint_of_ids(stage).is_some()
    }

    /// The endpoint whose requests' ids are the stage's keys, if they are.
    pub(super) fn endpoint_of_ids<'a>(&self, stage: &'a str) -> Option<&'a str> {
        let endpoint = stage.strip_suffix("-admit").or(stage.strip_suffix("-answer"));
        endpoint.filter(|endpoint| self.served().iter().any(|served| served.name == *endpoint))
    }
}
