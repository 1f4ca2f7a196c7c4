//! What one task has learned from schema registries.
//!
//! A registry's answers can change: an id is registered late, a schema is deleted, a subject is made again under a new
//! id. So each answer is a decision. It is logged with a step, and kept in the task's state, and a replay never asks.
//! Only successes are answers. Until one comes, the task takes no live step that would need it, unless the registry has
//! long denied that there is such a schema. A step then reads the message without one, and so does its replay.

use super::framing::{Framed, Part, WriterId, unframe};
use super::patience::Patience;
use super::registry::{Definition, RegistryError, SchemaRegistry, WriterSchema};
use crate::Error;
use crate::encoding::{put_field, take_field};
use crate::step::fault::{Fault, Result};
use crate::task::Slots;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tarn_connectors::Message;
use tarn_connectors::retry::Backoff;
use tarn_plan::program::TaskSetting;
use tarn_state::State;
use tokio::task::JoinSet;
use xxhash_rust::xxh3::xxh3_64;

const ROW_KEY: &[u8] = b"schemas";
/// Every task may be asking, and a registry is a small server.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// What one task has learned from schema registries. See [`Decode::for_task`](super::Decode::for_task).
pub struct Schemas {
    setting: TaskSetting,
    /// Where the writer schemas of its source's values are, and those of its keys, if it needs them.
    values: Option<SchemaRegistry>,
    keys: Option<SchemaRegistry>,
    /// Which of the two the format is for that is being given its task's copy.
    part: Part,
    sinks: Vec<Registration>,
    /// The answers that steps have been given.
    logged: Shared,
    /// The answers that the next step will be given.
    arrived: Shared,
    /// By [`Registration::digest`]: why the registry has refused a sink's schema, if that was its last answer.
    refusals: Arc<Mutex<BTreeMap<u64, String>>>,
    asked_ids: BTreeSet<WriterId>,
    /// The ids that the registry has just denied, after it had for long.
    denied: Arc<Mutex<BTreeSet<WriterId>>>,
    /// Those whose messages the next step may read. Later messages ask again, since the id may be in use by then.
    excused_ids: BTreeSet<WriterId>,
    patience: Patience,
    /// Dropping it ends the requests.
    requests: JoinSet<()>,
    slot: u8,
    has_unsaved_answers: bool,
}

#[derive(Default, Serialize, Deserialize)]
struct Answers {
    schemas: BTreeMap<WriterId, WriterSchema>,
    /// By [`Registration::digest`].
    ids: BTreeMap<u64, u32>,
}

type Shared = Arc<Mutex<Answers>>;

/// A sink's schema, whose id the task needs.
#[derive(Clone)]
struct Registration {
    registry: SchemaRegistry,
    subject: String,
    definition: Definition,
    /// Of its stream, subject and schema. The registry's URL may differ from one process to the next.
    digest: u64,
}

/// A source format's view of its task's answers, with what it has made of each writer's schema, or why it could not.
pub(crate) struct Decoders<D> {
    answers: Shared,
    registry: SchemaRegistry,
    part: Part,
    made: Mutex<BTreeMap<WriterId, Result<Arc<D>, String>>>,
}

/// A sink format's view of its task's answers.
#[derive(Clone)]
pub(crate) struct SchemaId(Shared, u64);

impl<D> Decoders<D> {
    /// Splits a message, and gives the decoder for its schema. `make` is called once for each schema.
    pub fn find<'a>(
        decoders: &Option<Arc<Self>>,
        message: super::Message<'a>,
        make: impl FnOnce(WriterId, &WriterSchema) -> Result<D, String>,
    ) -> Result<(Framed<'a>, Arc<D>), Error> {
        let unfetched = "its schema has not been fetched; a format that wraps Avro or Protobuf must pass on for_task";
        let Decoders { answers, registry, part, made } = &**decoders.as_ref().ok_or(unfetched)?;
        let framed = unframe(message.payload()?, message.headers.get(part.header_name()))?;
        let (id, mut made) = (framed.id, made.lock());
        if registry.rejects(id) {
            return Err(format!("the job rejects schema id {id}").into());
        }
        let decoder = match made.entry(id) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let answers = answers.lock();
                let unknown = || format!("the schema registry has no schema with id {id}");
                new.insert(make(id, answers.schemas.get(&id).ok_or_else(unknown)?).map(Arc::new))
            }
        };
        Ok((framed, decoder.clone()?))
    }

    pub fn schema(&self, id: WriterId) -> Option<WriterSchema> {
        self.answers.lock().schemas.get(&id).cloned()
    }
}

impl SchemaId {
    #[cfg(test)]
    pub fn known(id: u32) -> SchemaId {
        SchemaId(Arc::new(Mutex::new(Answers { ids: [(0, id)].into(), ..Answers::default() })), 0)
    }

    pub fn get(id: &Option<SchemaId>) -> Result<u32, &'static str> {
        let id = id.as_ref().and_then(|SchemaId(answers, digest)| answers.lock().ids.get(digest).copied());
        id.ok_or("its schema has no id; a format that wraps this one must pass on for_task, and a schema may change only after a stop")
    }
}

impl Schemas {
    /// The name that the job runs under.
    pub(crate) fn job_name(&self) -> &str {
        &self.setting.plan.name
    }

    /// The owner of the slot that holds the answers. No stage has this name, so a job that goes on from a stopped one
    /// inherits no answers, and asks again.
    pub(crate) const SLOT_OWNER: &str = "";

    pub(crate) fn new(setting: TaskSetting) -> Schemas {
        Schemas {
            setting,
            values: None,
            keys: None,
            part: Part::Value,
            sinks: Vec::new(),
            logged: Shared::default(),
            arrived: Shared::default(),
            refusals: Arc::default(),
            asked_ids: BTreeSet::new(),
            denied: Arc::default(),
            excused_ids: BTreeSet::new(),
            patience: Patience::default(),
            requests: JoinSet::new(),
            slot: 0,
            has_unsaved_answers: false,
        }
    }

    /// Has each of the source's messages wait for the schema that it names.
    pub(crate) fn read_from<D>(&mut self, registry: &SchemaRegistry) -> Arc<Decoders<D>> {
        let part = self.part;
        *(if part == Part::Key { &mut self.keys } else { &mut self.values }) = Some(registry.clone());
        Arc::new(Decoders { answers: self.logged.clone(), registry: registry.clone(), part, made: Mutex::default() })
    }

    /// For a format that has another read the messages' keys: it passes that one's `for_task` on through this.
    pub fn of_keys<F>(&mut self, for_task: impl FnOnce(&mut Schemas) -> F) -> F {
        let outer = std::mem::replace(&mut self.part, Part::Key);
        let format = for_task(self);
        self.part = outer;
        format
    }

    /// Has the task wait for the id of a sink's schema. The default subject is that of Confluent's `TopicNameStrategy`.
    pub(crate) fn write_with(
        &mut self,
        registry: &SchemaRegistry,
        stream: &str,
        subject: Option<&str>,
        definition: &Definition,
    ) -> SchemaId {
        let subject = subject.map_or_else(|| format!("{stream}-value"), str::to_owned);
        let digest = xxh3_64(&serde_json::to_vec(&(stream, &subject, definition)).expect("it is only text"));
        self.sinks.push(Registration { registry: registry.clone(), subject, definition: definition.clone(), digest });
        SchemaId(self.logged.clone(), digest)
    }

    pub(crate) fn is_needed(&self) -> bool {
        self.screens_messages() || !self.sinks.is_empty()
    }

    pub(crate) fn screens_messages(&self) -> bool {
        self.values.is_some() || self.keys.is_some()
    }

    pub(crate) fn restore(&mut self, slots: &mut Slots, state: &mut State) -> Result<()> {
        let mut rows = Vec::new();
        self.slot = slots.claim(Schemas::SLOT_OWNER)?;
        state.resolve(&[ROW_KEY], &mut rows)?;
        if let Some(saved) = state.get(rows[0], self.slot) {
            *self.logged.lock() = postcard::from_bytes(saved)?;
        }
        Ok(())
    }

    /// Drops what a stopped job's task had logged, since the next job may have another registry.
    pub(crate) fn forget(slots: &Slots, state: &mut State) -> Result<()> {
        let Some(slot) = slots.find(Schemas::SLOT_OWNER) else { return Ok(()) };
        let mut rows = Vec::new();
        state.resolve(&[ROW_KEY], &mut rows)?;
        state.clear(rows[0], slot);
        Ok(())
    }

    pub(crate) fn cut(&mut self, state: &mut State) -> Result<()> {
        if std::mem::take(&mut self.has_unsaved_answers) {
            let mut rows = Vec::new();
            state.resolve(&[ROW_KEY], &mut rows)?;
            state.set(rows[0], self.slot, &postcard::to_stdvec(&*self.logged.lock())?);
        }
        Ok(())
    }

    pub(crate) fn go_live(&mut self) {
        let mut unknown = self.sinks.clone();
        unknown.retain(|sink| !self.logged.lock().ids.contains_key(&sink.digest));
        for Registration { registry, subject, definition, digest } in unknown {
            let (arrived, refusals) = (self.arrived.clone(), self.refusals.clone());
            self.ask(async move {
                let which = format!("subject \"{subject}\"");
                let request = || async {
                    let answer = registry.id(&subject, &definition).await;
                    match answer.as_ref().err().filter(|error| error.is_verdict()) {
                        Some(error) => refusals.lock().insert(digest, format!("{which}: {error}")),
                        None => refusals.lock().remove(&digest),
                    };
                    answer
                };
                let id = persist("register a schema", &which, request).await;
                arrived.lock().ids.insert(digest, id);
            });
        }
    }

    /// Asks for each sink's id before an upgrade, which must not end the output of a job that runs. Only a second failure counts.
    pub(crate) async fn vet_sinks(self) -> Result<(), String> {
        for Registration { registry, subject, definition, .. } in &self.sinks {
            if registry.id(subject, definition).await.is_err() {
                tokio::time::sleep(RETRY_INTERVAL).await;
                let failed = |error| format!("it cannot register a schema for subject \"{subject}\": {error}");
                registry.id(subject, definition).await.map_err(failed)?;
            }
        }
        Ok(())
    }

    /// Whether every sink has its id, or would be given it by the next step.
    pub(crate) fn can_step(&self) -> bool {
        self.sinks.iter().all(|sink| self.has(|answers| answers.ids.contains_key(&sink.digest)))
    }

    pub(crate) fn refusal(&self) -> Option<String> {
        self.refusals.lock().values().next().cloned()
    }

    /// Whether the next step could decode `message`, or find for good that it cannot. If not, this asks for a schema.
    pub(crate) fn can_decode(&mut self, message: Message<'_>) -> bool {
        for id in std::mem::take(&mut *self.denied.lock()) {
            self.patience.give_up(id);
            self.excused_ids.insert(id);
        }
        let parts = [(&self.keys, Part::Key, message.key), (&self.values, Part::Value, message.nullable_value())];
        let missing = parts.into_iter().find_map(|(registry, part, bytes)| {
            let registry = registry.as_ref()?;
            let id = unframe(bytes?, message.headers.get(part.header_name())).ok()?.id;
            let is_known = self.has(|answers| answers.schemas.contains_key(&id)) || registry.rejects(id);
            (!is_known && !self.excused_ids.contains(&id)).then(|| (registry.clone(), id))
        });
        let Some((registry, id)) = missing else { return true };
        if self.asked_ids.insert(id) {
            let (arrived, denied) = (self.arrived.clone(), self.denied.clone());
            let patience = self.patience.for_id(id, message.timestamp_ms, registry.unknown_id_timeout);
            let stream = self.setting.plan.vertices[self.setting.vertex.0].source.clone().unwrap_or_default();
            self.ask(async move {
                let which = format!("id {id} in stream \"{stream}\"");
                match fetch(&registry, id, &which, patience).await {
                    Some(schema) => drop(arrived.lock().schemas.insert(id, schema)),
                    None => drop(denied.lock().insert(id)),
                }
            });
        }
        false
    }

    fn has(&self, is_in: impl Fn(&Answers) -> bool) -> bool {
        is_in(&self.logged.lock()) || is_in(&self.arrived.lock())
    }

    fn ask(&mut self, request: impl Future<Output = ()> + Send + 'static) {
        let wake = self.setting.wake.clone();
        let request = async move {
            request.await;
            wake();
        };
        while self.requests.try_join_next().is_some() {}
        self.requests.spawn_on(request, &self.setting.runtime);
    }

    pub(crate) fn has_answers(&self) -> bool {
        let arrived = self.arrived.lock();
        !arrived.schemas.is_empty() || !arrived.ids.is_empty()
    }

    /// Appends what [`learn`](Self::learn) will take off the step's answers.
    pub(crate) fn take_answers(&mut self, answers: &mut Vec<u8>) {
        let arrived = std::mem::take(&mut *self.arrived.lock());
        put_field(&postcard::to_stdvec(&arrived).expect("it is only text and numbers"), answers);
    }

    pub(crate) fn learn(&mut self, answers: &mut &[u8]) -> Result<()> {
        for id in std::mem::take(&mut self.excused_ids) {
            self.asked_ids.remove(&id);
        }
        if answers.is_empty() {
            return Ok(());
        }
        let foreign = || Fault::new("its log has no answers of a schema registry; run the code that wrote it");
        let Answers { schemas, ids } = postcard::from_bytes(take_field(answers).ok_or_else(foreign)?)?;
        self.has_unsaved_answers |= !schemas.is_empty() || !ids.is_empty();
        let mut logged = self.logged.lock();
        logged.schemas.extend(schemas);
        logged.ids.extend(ids);
        Ok(())
    }
}

/// Gives nothing once the registry has denied the id for all of `patience`, with no other answer in between.
async fn fetch(registry: &SchemaRegistry, id: WriterId, which: &str, patience: Duration) -> Option<WriterSchema> {
    let denied_since = Mutex::new(None);
    let request = || async {
        let (answer, mut since) = (registry.schema(id).await, denied_since.lock());
        let is_denied = matches!(answer, Err(RegistryError::UnknownId { is_certain: true, .. }));
        *since = is_denied.then(|| since.unwrap_or_else(Instant::now));
        if since.is_some_and(|since| since.elapsed() >= patience) { Ok(None) } else { answer.map(Some) }
    };
    persist("fetch a schema", which, request).await
}

/// Even a refusal is tried again, since someone can mend its cause: a password, a missing schema, a compatibility level.
async fn persist<T, F: Future<Output = Result<T, RegistryError>>>(
    what: &'static str,
    which: &str,
    request: impl Fn() -> F,
) -> T {
    let mut backoff = Backoff::new(what);
    loop {
        match request().await {
            Ok(answer) => return answer,
            Err(error) => backoff.wait(format!("{which}: {error}")).await,
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}
