//! What the runtime needs from a job. The typed API implements it; from here down, records are only bytes.
//!
//! A task advances in steps. Everything that a step may depend on is in its [`StepInput`] or its [`State`], so the
//! same call serves a live step and its replay, and the stages cannot tell which it is.

mod call_terms;
mod figures;
pub mod picks;
mod stages;
mod terms;

pub use call_terms::{CallTerms, Lease};
pub use figures::{COUNTER_NAME_BYTES_MAX, COUNTERS_MAX, Figure, Figures, FrequentKey, OTHER_COUNTERS};
pub use picks::Picks;
pub use stages::{Asking, Counting, Framing, Inheriting, Restoring, Stages, Timekeeping};
pub use terms::{BROADCAST, DEFAULT_OF, Hints, IMPORTED_US, Terms, VERSIONS, WAITING_THEIR_TURN, Ways, default_in};

use crate::edit::{EditError, EditRequest, Prepared};
pub use crate::forebears::Forebear;
use crate::models::Model;
use crate::outline::Outline;
use crate::query::{GivenKey, LocateError, Located, Query, RowReader, Shown};
use crate::shape::{Shape, unconfirmed};
use crate::task_meta::SourceMeta;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::thread::{Pid, gettid};
use serde::{Deserialize, Serialize};
use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use tarn_connectors::{Limits, Message, StartingOffsets, StreamId, Table, TokenProvider};
use tarn_protocol::{TaskId, Topology, Vertex, VertexId, Watermark};
use tarn_state::State;

/// A job, ready to run.
pub trait Program: Send + Sync {
    /// The job's shape when its vertices have `parallelism` tasks unless they ask for another number.
    fn plan(&self, parallelism: u32) -> Plan;

    /// Has the binary's allocator keep freed memory for this long, or for good, if it can be told to.
    fn keep_freed_memory(&self, time: Option<std::time::Duration>);

    /// The stages whose state it would take on from a job that has stopped, or why it cannot go on from that job.
    fn heirs(&self, former: &Plan) -> Result<BTreeSet<String>, String>;

    /// Those, and the stages that it discards but for the records that wait in them. A task takes rows on for all of these.
    fn heirs_of_rows(&self, former: &Plan) -> Result<BTreeSet<String>, String>;

    /// Gives the stages of `former` the names that they have in this job, and says which have changed, from old to new. Only a
    /// compiler, which makes names up, changes any.
    fn rename(&self, former: &mut Plan) -> Renames;

    /// The tasks of `former` whose metas say how far it has read, if a compiler wants to know.
    fn sources_in(&self, former: &Plan) -> Vec<TaskId>;

    /// Why it cannot go on from `former` after all, given the metas of [those tasks](Program::sources_in).
    fn vet_past(&self, former: &Plan, metas: &[SourceMeta]) -> Result<(), String>;

    /// Whether some stage will lack what `former`, which has been renamed, has read.
    fn opens_gaps(&self, former: &Plan) -> bool;

    /// What its stages lack then, and until when. It takes the same metas.
    fn gaps_after(&self, former: &Plan, renames: &Renames, metas: &[SourceMeta]) -> Result<Vec<u8>, String>;

    /// What [`Folder::set_sieves`](tarn_state::Folder::set_sieves) needs, for the states that its tasks have adopted a share of.
    fn sieves(&self) -> fn(&[u8]) -> Option<tarn_state::Sieve>;

    /// The tables and broadcast states that reading some sources from the start would fill completely, each with those sources.
    fn table_sources(&self) -> BTreeMap<String, Vec<String>>;

    /// The stages that come with the source of this name. They start afresh whenever it and its tables do.
    fn own_stages(&self, source: &str) -> Vec<String>;

    /// What a table, or a source's own stage, has met that a compacted topic may not give back. `meta` is one task's.
    fn find_reload_obstacle(&self, stage: &str, meta: &[u8]) -> Result<Option<&'static str>, String>;

    /// What the `tarn` command must know, beside the plan, in order to export or import the stages' state.
    fn describe_state(&self) -> serde_json::Value;

    /// If its stages are in another language, a digest of their code alone: no release of Tarn and no machine changes it.
    fn own_code(&self) -> Option<u32>;

    /// Gets the id of each sink's schema from its registry, or says why it cannot. No sink could take a step without.
    fn vet_schemas(&self, setting: TaskSetting) -> BoxFuture<'static, Result<(), String>>;

    /// Whether any later vertex waits for the watermarks of this one.
    fn has_watermarks(&self, vertex: VertexId) -> bool;

    /// Whether it is a source whose records have event times.
    fn is_timed_source(&self, vertex: VertexId) -> bool;

    /// Whether it is a source whose format takes a tombstone for a deletion.
    fn reads_changelog(&self, vertex: VertexId) -> bool;

    /// Where the source of this name starts, if it is new. It is no part of the plan, since it may change at any restart.
    fn starting_offsets(&self, stage: &str) -> StartingOffsets;

    /// Whether the job's code gives those, and does not leave them to the default.
    fn names_starting_offsets(&self, stage: &str) -> bool;

    /// The stages whose state the source of this name is read to its end for, before others start.
    fn loaded_from(&self, stage: &str) -> BTreeSet<String>;

    /// A stream to which it writes timestamps of its own choosing, if there is any.
    fn timed_output(&self) -> Option<&str>;

    /// Whether rows that a table refuses are set aside.
    fn has_dead_letters(&self) -> bool;

    /// How the vertex's writers set aside a message that its stream refuses, if it has dead letters.
    fn letter_writer(&self, vertex: VertexId) -> Option<tarn_connectors::LetterWriter>;

    /// What its gateways serve.
    fn endpoints(&self) -> Vec<crate::endpoint::Served>;

    /// What makes tokens for Kafka, if the job's code does.
    fn kafka_token_provider(&self) -> Option<TokenProvider>;

    /// Puts the names that the job's language has in place of any of Rust's API that a message mentions.
    fn reword(&self, message: &mut String);

    /// What the status says of a vertex beyond its plan.
    fn outline(&self, vertex: VertexId) -> Outline;

    /// Finds a stage that has keyed state, and the keys there that an operator may mean.
    fn locate(&self, stage: &str, key: GivenKey<'_>) -> Result<Located, LocateError>;

    /// One of the stored keys with which records come to a vertex, as `tarn state` would be given it.
    fn spell_key(&self, vertex: VertexId, key: &[u8]) -> Option<String>;

    /// Shows what a stage keeps for a key. `meta` is what [`Restoring::cut`] gave when the rows were as they are.
    fn show(&self, query: &Query, meta: &[u8], rows: &mut dyn RowReader) -> Result<Shown, Failure>;

    /// Checks an operator's request against the job's types, and gives what it would change in each stage.
    fn prepare_edit(&self, request: &EditRequest) -> Result<Vec<Prepared>, EditError>;

    /// Those that have names, in the order of the names.
    fn models(&self) -> &[Arc<Model>];

    /// Called once when a worker starts, inside the Tokio runtime, so that service clients can connect early.
    fn warm_up(&self);

    /// Makes the stages of one primary. Standbys run no stage, so they never call this.
    fn instantiate(&self, setting: TaskSetting) -> Box<dyn Stages>;

    /// Makes this process a worker of the `tarn backfill` that has started it.
    fn serve_backfill(&self) -> anyhow::Result<()>;

    /// An empty cache for a standby, if the vertex has stages that keep rows decoded.
    fn broadcast_cache(&self, vertex: VertexId) -> Option<Box<dyn BroadcastCache>>;
}

/// A job's shape, with the names that people know it by. Every process of a job must have the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// The job's name.
    pub name: String,
    /// The version of its code, as the job declares it.
    #[serde(default)]
    pub version: u32,
    /// What each stage that has state keeps, in words. State is fit only for a stage of the same name and words.
    #[serde(default)]
    pub state: BTreeMap<String, String>,
    /// The migrations that some values may not have been through yet, each as a stage and a version.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub migrations: BTreeSet<(String, u32)>,
    /// All the migrations and discards that its code declares.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub changes: BTreeSet<Declared>,
    /// The last version that rewrites all state as it starts, or 0.
    #[serde(default)]
    pub rewritten_in: u32,
    /// For each stage, the shapes of what it keeps or holds back, each under a few words such as "the key".
    #[serde(default)]
    pub shapes: BTreeMap<String, BTreeMap<String, Shape>>,
    /// What else the next version must know of its state.
    #[serde(default, skip_serializing_if = "Terms::is_empty")]
    pub terms: Terms,
    /// Whether its code says that the hidden parts of its types are laid out as in earlier versions.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub confirms_layouts: bool,
    /// Where the sources begin that an import starts afresh. Only the made-up job of an import has any.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub starts: BTreeMap<String, crate::savepoint::FixedStart>,
    /// The [own code](Program::own_code) that has made all its keys, if any has. Only the made-up job of an import says.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keys_made_by: Option<u32>,
    /// Its runs of fused stages, each after its upstreams.
    pub vertices: Vec<PlannedVertex>,
    /// The streams that its sinks write, numbered by this list.
    pub outputs: Vec<String>,
    /// Whether they commit to Kafka in transactions. It comes from the settings, and is here because one kind of sink
    /// cannot take over from the other.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_transactional: bool,
    /// It comes from the settings too, and is here because a rollback must read the ledger by the rule that it was written by.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_local_finality: bool,
}

/// A change to a stage's state that a job's code declares.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Declared {
    /// The stage's name.
    pub stage: String,
    /// The first version that has the change.
    pub since: u32,
    /// Whether the state is discarded, and not migrated.
    pub is_discard: bool,
}

/// A run of fused stages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedVertex {
    /// The stages' names, each after those that feed it.
    pub stages: Vec<String>,
    /// The stream that it reads, if it is a source.
    pub source: Option<String>,
    /// The table that it writes, if any. Then it writes no stream, since a task commits to one store only.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub table: Option<Table>,
    /// Whether it calls a service. The records that lead to it are then encoded with more.
    #[serde(default)]
    pub has_lookup: bool,
    /// For each edge that leads to it, the shape of the records.
    #[serde(default)]
    pub arrivals: Vec<Shape>,
    /// Its place in the graph.
    pub shape: Vertex,
}

/// What the plan lists for the stage that keeps the names of a lookup's calls.
pub const CALL_NAMES: &str = "the names of calls";
/// What that stage's name adds to its lookup's.
pub const CALL_NAMES_SUFFIX: &str = "-ids";

/// Begins the name of the job that an import makes up.
pub const IMPORT_OF: &str = "the import of ";

/// The new name of each stage that has had another.
pub type Renames = BTreeMap<String, String>;

impl Plan {
    /// Renames its stages wherever the engine names them.
    pub fn rename(&mut self, renames: &Renames) {
        fn of<V>(map: &mut BTreeMap<String, V>, renames: &Renames) {
            let renamed = |(stage, it)| (renames.get(&stage).cloned().unwrap_or(stage), it);
            *map = std::mem::take(map).into_iter().map(renamed).collect();
        }
        of(&mut self.state, renames);
        of(&mut self.shapes, renames);
        of(&mut self.terms.hints, renames);
        of(&mut self.terms.changelogs, renames);
        for stage in self.vertices.iter_mut().flat_map(|it| &mut it.stages) {
            renames.get(stage).into_iter().for_each(|name| stage.clone_from(name));
        }
    }

    /// The plan without its names.
    pub fn topology(&self) -> Topology {
        Topology::new(self.vertices.iter().map(|vertex| vertex.shape.clone()).collect())
    }

    /// The number that a vertex's messages for its table bear. These count down, so a new stream changes none.
    pub fn table_id(&self, vertex: VertexId) -> StreamId {
        StreamId::MAX - vertex.0 as StreamId
    }

    /// The stream or the table that a sink's message is for.
    pub fn destination(&self, id: StreamId) -> Option<&str> {
        match self.outputs.get(usize::from(id)) {
            Some(stream) => Some(stream),
            None => Some(&self.vertices.get(usize::from(StreamId::MAX - id))?.table.as_ref()?.name),
        }
    }

    /// Each vertex that writes a table, and its table.
    pub fn tables(&self) -> impl Iterator<Item = (VertexId, &Table)> {
        self.vertices.iter().enumerate().filter_map(|(id, vertex)| Some((VertexId(id), vertex.table.as_ref()?)))
    }

    /// A lookup of both plans whose writes have ids in only one.
    pub fn lookup_named_otherwise<'a>(&'a self, other: &'a Plan) -> Option<&'a str> {
        let named = |plan: &'a Plan| {
            let keepers = plan.state.keys().filter(|stage| plan.shape(stage, CALL_NAMES).is_some());
            BTreeSet::from_iter(keepers.filter_map(|stage| stage.strip_suffix(CALL_NAMES_SUFFIX)))
        };
        let has = |plan: &Plan, lookup: &str| plan.vertices.iter().flat_map(|it| &it.stages).any(|it| it == lookup);
        let is_shared = |lookup: &&str| has(self, lookup) && has(other, lookup);
        named(self).symmetric_difference(&named(other)).copied().find(is_shared)
    }

    /// What an operator must know before records are handled again without their logged choices, if it has lookups.
    pub fn calls_made_again(&self) -> Option<&'static str> {
        self.vertices.iter().any(|vertex| vertex.has_lookup).then_some(
            "calls to services are made again. One that writes keeps its idempotency key, unless the code for its id has \
             changed, but a clock reading or a random word in it may differ from the one that the service acted on",
        )
    }

    /// Checks that the checkpoint and the decisions of a job that was not stopped mean the same under this plan: that
    /// tasks, channels and output streams keep their numbers, and state its place. The replay itself checks the rest.
    pub fn check_replay_of(&self, former: &Plan) -> Result<(), String> {
        let require = |holds: bool, otherwise: &str| if holds { Ok(()) } else { Err(otherwise.to_owned()) };
        let pairs = || self.vertices.iter().zip(&former.vertices);
        let is_placed_alike = |(new, old): (&PlannedVertex, &PlannedVertex)| {
            (&new.source, &new.table, &new.shape.upstreams) == (&old.source, &old.table, &old.shape.upstreams)
        };
        let keeps_its_state = |(new, old): (&PlannedVertex, &PlannedVertex)| {
            old.stages.iter().all(|stage| new.stages.contains(stage) || !former.state.contains_key(stage))
        };
        let is_same_graph = self.vertices.len() == former.vertices.len() && pairs().all(is_placed_alike);
        require(self.name == former.name && is_same_graph, "its sources, tables or key_bys differ")?;
        require(pairs().all(|(new, old)| new.shape.parallelism == old.shape.parallelism), "its parallelism differs")?;
        // A job that has stopped at a call with no name must be able to gain the stage that keeps the names.
        let gains_names = |stage: &String| self.shape(stage, CALL_NAMES).is_some() && !former.state.contains_key(stage);
        let has_same_state = self.state.iter().filter(|(stage, _)| !gains_names(stage)).eq(&former.state);
        require(has_same_state && pairs().all(keeps_its_state), "its stages that keep state differ")?;
        require(self.migrations.is_superset(&former.migrations), "it lacks a migration that some values still need")?;
        require(pairs().all(|(new, old)| new.has_lookup == old.has_lookup), "its lookups differ")?;
        require(
            self.outputs.starts_with(&former.outputs) && pairs().all(|(new, old)| new.shape.sink || !old.shape.sink),
            "an output is gone, or a new one comes before an old one (dead letters count as the last)",
        )?;
        require(self.is_transactional == former.is_transactional, "its kafka-option sink differs")?;
        require(self.has_local_finality == former.has_local_finality, "its --finality differs")?;
        require(self.version >= former.version, "its version is lower")?;
        let is_new = |change: &&Declared| !former.has_made(change);
        if let Some(Declared { stage, .. }) = self.changes.iter().find(is_new) {
            return Err(format!("it migrates or discards the state of stage \"{stage}\""));
        }
        self.terms.check_replay_of(&former.terms)?;
        self.check_types_of(former)
    }

    /// Checks that its types read all that a checkpoint of `former` may hold, in state or on the way between tasks.
    fn check_types_of(&self, former: &Plan) -> Result<(), String> {
        let is_confirmed = self.confirms_layouts && self.version > former.version;
        let check = |what: &str, new: &Shape, old: &Shape| {
            new.check_reads(old).map_err(|how| format!("the type of {what} has changed: {how}"))?;
            let doubt = new.check_hidden(old).err().filter(|_| !is_confirmed);
            doubt.map_or(Ok(()), |how| Err(unconfirmed(what, &how, self.version.max(former.version + 1))))
        };
        for (stage, shapes) in &self.shapes {
            for (what, shape) in shapes {
                let Some(stored) = former.shape(stage, what) else { continue };
                check(what, shape, stored).map_err(|why| format!("in stage \"{stage}\" {why}"))?;
            }
        }
        self.vertices.iter().zip(&former.vertices).try_for_each(|(new, old)| {
            let stage = new.stages.first().map_or("", String::as_str);
            let what = format!("the records that are sent to stage \"{stage}\"");
            new.arrivals.iter().zip(&old.arrivals).try_for_each(|(new, old)| check(&what, new, old))
        })
    }

    /// Whether its code has this change, or may have left it out because a rewrite in an earlier version finished it.
    pub fn has_made(&self, change: &Declared) -> bool {
        self.changes.contains(change) || change.since <= self.rewritten_in && change.since < self.version
    }

    /// Whether the records of stage `first` may reach stage `then`. It is false only if they cannot.
    pub fn may_feed(&self, first: &str, then: &str) -> bool {
        // An import's made-up job has no edges, and the savepoint's vertices come last.
        let place_of = |stage: &str| {
            let mut vertices = self.vertices.iter().enumerate().rev();
            vertices.find_map(|(id, vertex)| Some((id, vertex.stages.iter().position(|it| it == stage)?)))
        };
        let Some((from, to)) = place_of(first).zip(place_of(then)).filter(|(from, to)| from < to) else { return false };
        let mut reached = BTreeSet::from([from.0]);
        for (id, vertex) in self.vertices.iter().enumerate() {
            reached.extend(vertex.shape.upstreams.iter().any(|it| reached.contains(&it.0)).then_some(id));
        }
        reached.contains(&to.0) || self.name.starts_with(IMPORT_OF)
    }

    /// One of [`shapes`](Plan::shapes).
    pub fn shape(&self, stage: &str, what: &str) -> Option<&Shape> {
        self.shapes.get(stage)?.get(what)
    }

    /// The streams that its sources read.
    pub fn inputs(&self) -> impl Iterator<Item = &str> {
        self.vertices.iter().filter_map(|vertex| vertex.source.as_deref())
    }
}

/// Which task is being made, and what it may use.
#[derive(Clone)]
pub struct TaskSetting {
    /// What [`Program::plan`] gave.
    pub plan: Arc<Plan>,
    /// Tells this job from an earlier one of the same name. No failure changes it, nor does a move by savepoint.
    pub instance: u64,
    /// What its calls that may write go by.
    pub calls: CallTerms,
    /// The task's vertex.
    pub vertex: VertexId,
    /// Its index among that vertex's tasks.
    pub index: u32,
    /// The memory of the process that runs it, which it shares with other tasks.
    pub memory_bytes: usize,
    /// Where lookups run.
    pub runtime: tokio::runtime::Handle,
    /// Call this, from any thread, when [`Asking::has_answers`] becomes true, or a registry has answered. It is cheap.
    pub wake: Arc<dyn Fn() + Send + Sync>,
}

/// The rows that a task's stages keep decoded, as a standby holds them so that a takeover need not wait for the decoding.
///
/// It is only a cache: stages behave the same whether they are given one or load their rows themselves.
pub trait BroadcastCache: Any {
    /// Must be shown every chunk that is applied to the state.
    fn note_changes(&mut self, chunk: &[u8]);

    /// Decodes what has changed, a slice at a time while it `has_time`. Returns whether it now matches `state`, which must
    /// be exactly at the cut that gave `meta`. After an error it can only be freed.
    fn follow(&mut self, meta: &[u8], state: &State, has_time: &dyn Fn() -> bool) -> Result<bool, Failure>;

    /// How many rows it holds.
    fn rows(&self) -> usize;

    /// Each turn of the iterator frees a little of it.
    fn into_garbage(self: Box<Self>) -> Box<dyn Iterator<Item = ()>>;
}

/// One task of a stopped job, as it was at the stopping point.
pub struct Legacy<'a> {
    /// That job's version.
    pub version: u32,
    /// Whether its keys were made by this job's [own code](Program::own_code).
    pub is_same_code: bool,
    /// The types that its code declared.
    pub hints: &'a Hints,
    /// What [`Program::heirs_of_rows`] gave.
    pub heirs: &'a BTreeSet<String>,
    /// What the task's last [`cut`](Restoring::cut) gave.
    pub meta: &'a [u8],
    /// Its rows.
    pub state: &'a mut State,
}

impl Legacy<'_> {
    /// The same, for one call of several.
    pub fn reborrow(&mut self) -> Legacy<'_> {
        Legacy { state: self.state, ..*self }
    }
}

/// What a task that goes by event time asks of the runtime, beside watermarks and [`Share`]s.
#[derive(Clone, Copy)]
pub struct EventTime {
    /// Whether it is a source whose records move a watermark.
    pub is_timed_source: bool,
    /// For a source, how long a partition must have had nothing to read in order to be idle, if it ever is.
    pub idle_after: Option<Duration>,
    /// For a source, whether others wait until it has been read to its end.
    pub is_loaded_first: bool,
    /// Whether one of its stages, or a later one, goes by the [read mark](Watermark::read_us).
    pub has_read_mark: bool,
    /// Whether one of its stages, or a later one, wants a backlog [merged by time](tarn_protocol::Backlog).
    pub merges_backlogs: bool,
}

/// Input that has waited this long is a backlog, and no longer live.
pub const BEHIND_AFTER: Duration = Duration::from_secs(1);

/// What is unread in one of a source task's partitions.
#[derive(Clone, Copy)]
pub struct Unread {
    /// Its number.
    pub partition: u32,
    /// Whether its oldest unread message has waited for [`BEHIND_AFTER`].
    pub has_waited: bool,
    /// Whether the next step leaves anything that can be read, or may do so.
    pub has_more: bool,
    /// Whether its store has yet to answer.
    pub is_unknown: bool,
}

/// What a source may read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Pace {
    /// Nothing, since its turn has not come. With this is the [`StepInput::watermark`] for its next step, if it is known.
    Waiting(Option<Watermark>),
    /// All its partitions but some.
    Reading {
        /// Those that are too far ahead in event time.
        paused: Vec<u32>,
    },
}

impl Default for Pace {
    fn default() -> Pace {
        Pace::Reading { paused: Vec::new() }
    }
}

impl Pace {
    /// Whether the partition may be read.
    pub fn allows(&self, partition: u32) -> bool {
        matches!(self, Pace::Reading { paused } if !paused.contains(&partition))
    }
}

/// How far a task has come in event time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EventProgress {
    /// For each stage, in the plan's order: the latest watermark that its output has had, and how many records it has found late.
    pub stages: Vec<(Watermark, u64)>,
    /// For a timed source, each partition's watermark.
    pub partitions: BTreeMap<u32, Watermark>,
}

/// One of a source task's partitions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// Its number.
    pub partition: u32,
    /// See [`EventTime::idle_after`].
    pub is_idle: bool,
    /// For a source that is loaded first, whether this step reads it as far as it went when the task started.
    pub is_at_end: bool,
}

/// All that a step may depend on, beside state.
#[derive(Clone, Copy, Default)]
pub struct StepInput<'a> {
    /// The step's one clock reading, in microseconds since 1970. Timers that are due by it fire before any record.
    pub clock_us: u64,
    /// Fresh randomness, from which all of the step's random words are drawn.
    pub seed: u64,
    /// A key for random bytes that nobody may guess. It is the same throughout an incarnation's own steps, so what is
    /// made from it must also depend on random words.
    pub secret: [u8; 32],
    /// What [`Asking::take_answers`] gave.
    pub answers: &'a [u8],
    /// For a source, tells its present place in its stream from any that it has given up, which had the same offsets.
    pub origin: u64,
    /// For a source, the messages to process, in order.
    pub messages: &'a [Fetched<'a>],
    /// For any other task, the frames to process, in order, each with the vertex that sent it. A frame is what
    /// one step of one upstream task put in its channel to this task, or a [part](Framing::part_bytes) of that.
    pub frames: &'a [(VertexId, &'a [u8])],
    /// For a source that goes by event time: all its partitions, when they are first known and whenever they change.
    pub shares: Option<&'a [Share]>,
    /// For any other task that does: the watermark of its inputs, after `frames`. It may be lower than the last.
    /// For a source, see [`Pace::Waiting`], but the read mark is its own, after `messages`.
    pub watermark: Watermark,
    /// What [`Timekeeping::release_marks`] gave. If it is empty, no record waits for its sender's watermark.
    pub release_marks: &'a [u64],
    /// For a timed source whose `messages` may have waited: a reading of the clock that none came before. Their timestamps
    /// then say when they came. Otherwise they have just come.
    pub came_after_us: Option<u64>,
    /// Whether to check a few of its records for stages that are not repeatable. That must change nothing it makes.
    pub is_sampled: bool,
    /// How many timers each stage may fire, if that is fewer than it would by itself. It may be 0.
    pub timers_max: Option<u32>,
    /// Once a backfill has read all its rows, where they end. A timer that is due later may set no other.
    pub rows_end_us: Option<u64>,
    /// What each output stream can never accept, by its [`StreamId`]. One that is not listed has no limits.
    pub limits: &'a [Limits],
    /// The encoding of keys that this instance of the job has, unless its code chooses.
    pub key_encoding: KeyEncoding,
    /// To be called between two records if the [round is long](LongRound), with the time that the task has ever waited for
    /// its disk. It changes nothing that the step makes.
    pub keep_alive: Option<&'a dyn Fn(Duration)>,
}

/// The bytes that a record's key has in a message. They decide its partition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum KeyEncoding {
    /// As Kafka's standard serializers write it: text and bytes as they are, a number in its own width and big-endian, a
    /// `Uuid` as text, and `()` or `None` as null. A newtype or a `Some` is written as what it holds.
    ///
    /// Kafka has no serializer for any other type, such as a tuple, so that is as in `LittleEndian`.
    #[default]
    Kafka,
    /// A `String` or a `Vec<u8>` as it is, and anything else in Tarn's compact form, in which numbers are little-endian.
    LittleEndian,
}

impl KeyEncoding {
    /// That of a job which was first started in this stored format.
    pub fn of_first_format(format: u32) -> KeyEncoding {
        if format <= 19 { KeyEncoding::LittleEndian } else { KeyEncoding::Kafka }
    }
}

/// A source's message, with its place in the stream.
#[derive(Clone, Copy)]
pub struct Fetched<'a> {
    /// Its partition.
    pub partition: u32,
    /// Its offset there.
    pub offset: u64,
    /// The message.
    pub message: Message<'a>,
    /// Whether that is only its start, since it is [too large](tarn_connectors::MESSAGE_BYTES_MAX).
    pub is_truncated: bool,
    /// If compaction may have removed the last message with its key unread, an offset before which that was.
    pub gap_end: Option<u64>,
}

/// What a step makes. The runtime hands it over with every buffer empty.
#[derive(Debug, Default)]
pub struct StepOutput {
    /// One buffer for each consumer, numbered as in [`Topology::consumers`].
    pub channels: Vec<Vec<u8>>,
    /// Those that the step has [written to](StepOutput::channel), so that nobody need look through them all.
    pub written: Vec<usize>,
    /// Empty buffers for channels that have none. In a wide job a few serve them all, and stay in the processor's cache.
    pub spares: Vec<Vec<u8>>,
    /// Messages to commit, as [`Written::append`](tarn_connectors::Written::append) lays them out.
    pub sink: Vec<u8>,
    /// Some of those, for the console.
    pub picks: Picks,
    /// What the step's checksum takes beside those buffers, or in place of parts of them.
    pub stand_ins: tarn_protocol::StandIns,
    /// For each stage of the vertex, in the plan's order, a byte of a hash over a sample of what it emitted, or 0.
    /// The checksum of the whole output shows *that* a replay differs; these point to the stage (rule 12).
    pub witnesses: Vec<u8>,
    /// For each stage, in the same order, a checksum of what it did to its state and timers (rule 12).
    pub kept: Vec<u32>,
    /// How many records came in, for the metrics.
    pub records: u64,
    /// The clock of the step that made the earliest of the calls whose answers it took.
    pub earliest_answered_us: Option<u64>,
    /// The most timers that any one stage fired.
    pub timers: usize,
    /// The partition and offset of a record that was too far ahead of its arrival to move the watermark, if there was one.
    pub far_future: Option<(u32, u64)>,
    /// What the checks of a [sampled](StepInput::is_sampled) step found, and any type that showed a hash order.
    pub unrepeatable: Vec<Unrepeatable>,
    /// How long they took.
    pub checking: Duration,
    /// Time that a step with fewer records would have taken too, such as the overhead of a call to a model.
    pub fixed_cost: Duration,
}

/// A stage that did two different things, given the same record and state.
#[derive(Debug)]
pub struct Unrepeatable {
    /// Its name.
    pub stage: String,
    /// What differed.
    pub difference: Difference,
}

/// What differed between two runs of a stage.
#[derive(Clone, Copy, Debug)]
pub enum Difference {
    /// What it emitted, and perhaps its state too.
    Output,
    /// Only its state or its timers.
    State,
    /// It keeps or sends a value of the type with this name, which is written in the order of a hash map or set.
    Type(&'static str),
}

impl std::fmt::Display for Unrepeatable {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "stage \"{}\" is not repeatable: ", self.stage)?;
        let what = match self.difference {
            Difference::Output => "gave different output",
            Difference::State => "left different state",
            Difference::Type(name) => {
                return write!(
                    f,
                    "its type {name} writes a hash map or set as a list or a text, whose order changes, so the job \
                     would fail at a takeover. Use a BTreeMap or a BTreeSet in that type"
                );
            }
        };
        write!(
            f,
            "run twice on the same record, it {what}, so the job would fail at a takeover. Use cx.now(), cx.random() \
             and lookup, and BTreeMap or BTreeSet in place of a hash map or set whose order the stage or its types follow"
        )
    }
}

/// Shows a worker's other threads which stage is running, so that one which hangs or aborts can be named.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct StageMarker(usize);

/// A place in `MARKED`, counted from 1, or 0 between steps.
static RUNNING: AtomicUsize = AtomicUsize::new(0);
/// For each [`ServiceThread`], the same for the lookup whose service has it, for the last that had it, and how often one has.
static SERVING: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; 2];
static LAST_SERVED: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; 2];
static TURNS: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; 2];
/// Which thread each is, once it has served.
static SERVERS: [OnceLock<Pid>; 2] = [const { OnceLock::new() }; 2];
static MARKED: Mutex<Vec<String>> = Mutex::new(Vec::new());

/// A thread on which services run.
#[derive(Clone, Copy)]
pub enum ServiceThread {
    /// The engine's own.
    Lookups,
    /// That of a job in another language.
    Interpreter,
}

impl StageMarker {
    /// The marker of the stage with this name.
    pub fn of(stage: &str) -> StageMarker {
        let mut marked = MARKED.lock();
        let index = marked.iter().position(|name| name == stage).unwrap_or_else(|| {
            marked.push(stage.to_owned());
            marked.len() - 1
        });
        StageMarker(index + 1)
    }

    /// Its stage runs from now until another is entered, or the step ends. It costs one store.
    #[inline]
    pub fn enter(self) {
        RUNNING.store(self.0, Relaxed);
    }

    /// Marks that no stage is running.
    pub fn leave() {
        RUNNING.store(0, Relaxed);
    }

    /// Takes no lock, so a signal handler may ask.
    pub fn is_any_running() -> bool {
        RUNNING.load(Relaxed) > 0
    }

    /// That of the running stage. Between steps it has no name.
    pub fn current() -> StageMarker {
        StageMarker(RUNNING.load(Relaxed))
    }

    /// The name of the running stage.
    pub fn running() -> Option<String> {
        StageMarker::current().name()
    }

    /// Marks one poll of a call to its stage's service.
    #[inline]
    pub fn serve<T>(self, thread: ServiceThread, poll: impl FnOnce() -> T) -> T {
        let (serving, turns) = (&SERVING[thread as usize], &TURNS[thread as usize]);
        SERVERS[thread as usize].get_or_init(gettid);
        turns.store(turns.load(Relaxed).wrapping_add(1), Relaxed);
        LAST_SERVED[thread as usize].store(self.0, Relaxed);
        serving.store(self.0, Relaxed);
        let polled = poll();
        serving.store(0, Relaxed);
        polled
    }

    /// The stage whose service is being polled. It takes no lock either.
    pub fn serving(thread: ServiceThread) -> Option<StageMarker> {
        Some(StageMarker(SERVING[thread as usize].load(Relaxed))).filter(|marker| marker.0 > 0)
    }

    /// The kernel's id of that thread, once it has polled a call.
    pub fn server(thread: ServiceThread) -> Option<Pid> {
        SERVERS[thread as usize].get().copied()
    }

    /// That stage, or else the last such, whose service may have left a task of its own on the thread.
    pub fn last_served(thread: ServiceThread) -> Option<String> {
        StageMarker(LAST_SERVED[thread as usize].load(Relaxed)).name()
    }

    /// A number that is new for each poll of a call.
    pub fn turn(thread: ServiceThread) -> usize {
        TURNS[thread as usize].load(Relaxed)
    }

    /// The name of the stage that it marks.
    pub fn name(self) -> Option<String> {
        MARKED.lock().get(self.0.checked_sub(1)?).cloned()
    }
}

/// Tells a step that the worker's event loop has not run for a while, without the cost of a clock reading for each record.
pub struct LongRound;

static IS_LONG_ROUND: AtomicBool = AtomicBool::new(false);

impl LongRound {
    /// Whether [`StepInput::keep_alive`] is due. It costs one load.
    #[inline]
    pub fn is_flagged() -> bool {
        IS_LONG_ROUND.load(Relaxed)
    }

    /// Says whether the round that is under way has been long.
    pub fn flag(is_long: bool) {
        IS_LONG_ROUND.store(is_long, Relaxed);
    }
}

impl StepOutput {
    /// A channel's buffer, to add a record to.
    #[inline]
    pub fn channel(&mut self, channel: usize) -> &mut Vec<u8> {
        let buffer = &mut self.channels[channel];
        if buffer.is_empty() {
            self.written.push(channel);
            if buffer.capacity() == 0 {
                *buffer = self.spares.pop().unwrap_or_default();
            }
        }
        buffer
    }
}

/// Why a task cannot go on.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// The job's code failed or panicked. It would do so again on a standby, so the job stops.
    #[error("stage \"{stage}\" failed: {reason}")]
    Stage {
        /// The stage's name.
        stage: String,
        /// What it said.
        reason: String,
    },
    /// This worker's disk failed. The worker exits, and standbys take over.
    #[error(transparent)]
    State(#[from] tarn_state::Error),
}
