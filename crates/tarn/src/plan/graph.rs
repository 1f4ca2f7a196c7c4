//! A job as its description leaves it: vertices, each with the recipes for its tasks' operators.

use crate::api::message_keys::{KeyEncoding, KeyForm};
use crate::api::time::Watermarks;
use crate::dead_letter::gaps::Gaps;
use crate::encoding::{Data, Finding, UNEVEN, finding, lossy, shape_with};
use crate::format::Schemas;
use crate::interpreter::Interpreter;
use crate::operators::broadcast::AnyReplica;
use crate::operators::roles::Roles;
use crate::operators::shuffle::Inlet;
use crate::operators::time_unit::MadeUpTimes;
use crate::plan::branches::Paths;
use crate::plan::loading::{LoadOrder, Turn};
use crate::plan::outline::StageLinks;
use crate::plan::ports::Ports;
use crate::step::pipe::{AnyPipe, Pipe, Reader};
use crate::stored::{Clocks, Description};
use crate::task::editing::Editor;
use crate::task::queryable::View;
use crate::task::{Replicas, Task};
use crate::upgrade::succession::{Kept, Succession};
use futures::future::BoxFuture;
use std::any::Any;
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::marker::PhantomData;
use std::rc::Rc;
use std::sync::Arc;
use tarn_connectors::{StartingOffsets, StreamId, Table, TokenProvider};
use tarn_plan::edit::{EditError, EditRequest, Prepared};
use tarn_plan::models::Model;
use tarn_plan::outline::Outline;
use tarn_plan::program::{BroadcastCache, Failure, Plan, PlannedVertex, Program, Renames, Stages, TaskSetting, Terms};
use tarn_plan::query::{LocateError, Located, Query, RowReader, Shown};
use tarn_plan::shape::Shape;
use tarn_plan::task_meta::SourceMeta;
use tarn_protocol::VertexId;

/// Makes one task's copy of something.
pub(crate) type Recipe<T> = Box<dyn Fn(&mut Wiring) -> T + Send + Sync>;

type NoteSchema = Box<dyn Fn(&Graph, &mut Schemas) + Send + Sync>;

#[derive(Default)]
pub(crate) struct Graph {
    pub name: String,
    /// Each after its upstreams, once the job is built.
    pub vertices: Vec<Vertex>,
    /// By the number that each had until then.
    pub renumbered: Vec<VertexId>,
    pub outputs: Vec<String>,
    pub succession: Succession,
    pub dead_letters: Option<String>,
    /// Whether the job has asked for those. If only an endpoint has, they are only for the stages that its requests reach.
    pub asks_for_dead_letters: bool,
    pub key_encoding: Option<KeyEncoding>,
    pub load_order: LoadOrder,
    pub made_up_times: MadeUpTimes,
    /// What was wrong with the description. Kept for later, so that describing a job needs no `?` after each stage.
    pub mistakes: Vec<String>,
    /// The job's arguments in which its processes may differ.
    pub per_process_arguments: Vec<String>,
    /// By the source's name.
    pub starting_offsets: BTreeMap<String, StartingOffsets>,
    /// The first stream that a timed sink writes.
    pub timed_output: Option<String>,
    pub token_provider: Option<TokenProvider>,
    /// In the order of their names.
    pub models: Vec<Arc<Model>>,
    pub warm_ups: Vec<Box<dyn Fn() + Send + Sync>>,
    /// For each sink, what notes the schema whose id it needs, if any.
    pub sink_schemas: Vec<NoteSchema>,
    pub interpreter: Option<Arc<dyn Interpreter>>,
    /// See [`Job::reword`](crate::Job::reword).
    pub wording: &'static [(&'static str, &'static str)],
    /// Makes witnesses cover every record and every write to state, at a cost that only a test can bear.
    pub is_scrutinized: bool,
    /// For each stage whose state can be asked for, how it is shown.
    pub views: BTreeMap<String, View>,
    /// For each stage that has keys, how an edit of its state is read.
    pub editors: BTreeMap<String, Editor>,
    /// For each join of a table, the stage that gives it the table's changes, and its own.
    pub joined_tables: Vec<[String; 2]>,
    /// For each stage that keeps broadcast state, what makes a standby's copy.
    pub replicas: BTreeMap<String, fn() -> Box<dyn AnyReplica>>,
    /// The stages that may have collections, each with the timers that it may set.
    pub processes: BTreeMap<String, Clocks>,
    /// The streams that have other names than the job's code gives them.
    pub renamed: BTreeMap<String, String>,
    pub endpoints: Vec<crate::serving::Serving>,
    pub links: StageLinks,
    pub paths: Paths,
    pub ports: Ports,
    pub gaps: Gaps,
    /// The vertices of the stages and tables that forget by the read mark, as they were numbered at first.
    pub forgetting: Vec<VertexId>,
    pub backfill: crate::backfill::Notes,
    port_count: usize,
}

#[derive(Default)]
pub(crate) struct Vertex {
    pub source: Option<String>,
    pub reads_changelog: bool,
    pub parallelism: Option<u32>,
    pub sink: bool,
    pub table: Option<Table>,
    /// That of the keys with which records come to it.
    pub key_form: KeyForm,
    /// If any come with keys, how people write those.
    pub spell_key: Option<crate::task::spelling::SpellKey>,
    pub respell: Option<crate::task::spelling::Respell>,
    pub has_unkeyed_input: bool,
    pub has_lookup: bool,
    /// Whether it has an endpoint's last stage.
    pub has_answers: bool,
    /// For a timed source.
    pub watermarks: Option<Watermarks>,
    /// Whether it has a stage that goes by event time.
    pub reads_watermark: bool,
    /// Whether it has one that holds each record until the watermark passes it.
    pub sorts: bool,
    /// Whether it has `features` that go by their records' times, for which [backlogs](crate::backlog) are merged.
    pub wants_order: bool,
    /// For a source whose records come to those unchanged, their times there.
    pub later_time_of: Option<crate::backlog::AnyTimeOf>,
    /// For a source, once the job is built.
    pub turn: Turn,
    pub edges_in: Vec<Edge>,
    /// Each after those that feed it.
    pub nodes: Vec<Node>,
}

/// Brings one stream from an earlier vertex.
pub(crate) struct Edge {
    pub from: VertexId,
    /// The number of the port at which it ends.
    pub port: usize,
    /// Whether it takes each record to every task.
    pub is_broadcast: bool,
    /// Whether its records keep the key that they had.
    pub keeps_key: bool,
    pub inlet: Recipe<Box<dyn Inlet>>,
    pub records: Shape,
}

pub(crate) struct Node {
    pub label: Label,
    pub operator: Recipe<Roles>,
}

#[derive(Clone)]
pub(crate) enum Label {
    /// A stage that the job named.
    Stage(String),
    /// Plumbing, such as a `key_by` or a sink. Its failures go by the name of the stage that feeds it.
    After(String),
}

impl Label {
    pub fn stage(&self) -> &str {
        let (Label::Stage(stage) | Label::After(stage)) = self;
        stage
    }
}

/// Where a stream's records can be read: in each task of `vertex`, a pipe.
pub(crate) struct Port<T> {
    pub vertex: VertexId,
    pub number: usize,
    record_type: PhantomData<fn() -> T>,
}

impl<T> Clone for Port<T> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<T> Copy for Port<T> {}

impl Graph {
    pub fn add_vertex(&mut self, vertex: Vertex) -> VertexId {
        self.vertices.push(vertex);
        VertexId(self.vertices.len() - 1)
    }

    pub fn add_port<T>(&mut self, vertex: VertexId) -> Port<T> {
        self.port_count += 1;
        Port { vertex, number: self.port_count, record_type: PhantomData }
    }

    pub fn add_node<O: Into<Roles>>(
        &mut self,
        vertex: VertexId,
        label: Label,
        recipe: impl Fn(&mut Wiring) -> O + Send + Sync + 'static,
    ) {
        let operator: Recipe<Roles> = Box::new(move |wiring| recipe(wiring).into());
        self.vertices[vertex.0].nodes.push(Node { label, operator });
    }

    /// Whether a lookup or an endpoint may yet see what comes of the records in `vertex`, which must then keep their lineages.
    pub fn needs_lineage(&self, vertex: VertexId) -> bool {
        self.onward_from(vertex).any(|later| later.has_lookup || later.has_answers)
    }

    /// Whether a watermark reaches `vertex`.
    pub fn has_timed_source(&self, vertex: VertexId) -> bool {
        self.timed_sources().any(|source| self.reaches(source, vertex))
    }

    /// Whether the job has said that the times which reach `vertex` are made up: for all its stages, or at each timed
    /// source that leads there.
    pub fn has_made_up_times(&self, vertex: VertexId) -> bool {
        let sources = self.timed_sources().filter(|source| self.reaches(*source, vertex));
        let bounds = sources.filter_map(|source| self.vertices[source.0].watermarks);
        self.made_up_times.are_declared() || bounds.map(Watermarks::is_unbounded).min().unwrap_or(false)
    }

    /// The timed sources whose records meet those of `source`, if that is timed, in a vertex that is `wanted`.
    pub fn timed_sources_met(&self, source: VertexId, wanted: impl Fn(&Vertex) -> bool) -> Vec<VertexId> {
        let is_place = |vertex: &VertexId| wanted(&self.vertices[vertex.0]) && self.reaches(source, *vertex);
        let places = Vec::from_iter((0..self.vertices.len()).map(VertexId).filter(is_place));
        let meets = |other: &VertexId| places.iter().any(|place| self.reaches(*other, *place));
        self.timed_sources().filter(|other| self.vertices[source.0].watermarks.is_some() && meets(other)).collect()
    }

    pub fn sources(&self) -> impl Iterator<Item = VertexId> {
        (0..self.vertices.len()).filter(|index| self.vertices[*index].source.is_some()).map(VertexId)
    }

    pub fn timed_sources(&self) -> impl Iterator<Item = VertexId> {
        self.sources().filter(|source| self.vertices[source.0].watermarks.is_some())
    }

    pub fn reaches(&self, from: VertexId, to: VertexId) -> bool {
        self.onward_from(from).any(|later| std::ptr::eq(later, &self.vertices[to.0]))
    }

    /// `vertex`, and then each vertex that its records may reach.
    pub fn onward_from(&self, vertex: VertexId) -> impl Iterator<Item = &Vertex> {
        let mut reached = vec![false; self.vertices.len()];
        reached[vertex.0] = true;
        self.order().into_iter().filter_map(move |index| {
            reached[index] |= self.vertices[index].edges_in.iter().any(|edge| reached[edge.from.0]);
            reached[index].then_some(&self.vertices[index])
        })
    }

    /// The vertices' numbers, each after those of its upstreams, and otherwise rising.
    fn order(&self) -> Vec<usize> {
        let (mut order, mut is_placed) = (Vec::new(), vec![false; self.vertices.len()]);
        let mut first = 0;
        while let Some(next) = (first..is_placed.len()).find(|index| {
            !is_placed[*index] && self.vertices[*index].edges_in.iter().all(|edge| is_placed[edge.from.0])
        }) {
            is_placed[next] = true;
            order.push(next);
            first += is_placed[first..].iter().take_while(|is_placed| **is_placed).count();
        }
        order
    }

    /// Puts each vertex after its upstreams. A table may have been described after the vertex that it is joined in.
    pub fn renumber(&mut self) {
        self.renumbered = vec![VertexId(0); self.vertices.len()];
        self.order().into_iter().enumerate().for_each(|(new, old)| self.renumbered[old] = VertexId(new));
        let mut numbered = Vec::from_iter(self.renumbered.iter().zip(std::mem::take(&mut self.vertices)));
        numbered.sort_by_key(|(id, _)| **id);
        self.vertices.extend(numbered.into_iter().map(|(_, vertex)| vertex));
        let edges = self.vertices.iter_mut().flat_map(|vertex| &mut vertex.edges_in);
        edges.for_each(|edge| edge.from = self.renumbered[edge.from.0]);
    }

    /// Notes what a stage keeps. Change these words, and no job can go on from one that had the old ones.
    pub fn note_state(&mut self, stage: &str, words: impl Into<String>) {
        self.succession.state.insert(stage.to_owned(), words.into());
    }

    pub fn note_source(&mut self, stage: &str, stream: &str) {
        self.note_state(stage, format!("its place in stream {stream}"));
    }

    /// Refuses the job if a `T` would not survive being encoded. `role` leads up to the stage, as "the state of" does.
    #[inline(never)]
    pub fn check_stored<T: Data>(&mut self, role: &str, stage: &str) {
        let name = std::any::type_name::<T>();
        self.mistakes.push(match finding::<T>() {
            Finding::Sound | Finding::Unproven => return,
            Finding::NeedsNames(need) => format!(
                "{role} stage \"{stage}\" is stored without field names, but its type {name} needs them ({need}), so \
                 wrap the type in tarn::SelfDescribing"
            ),
            Finding::Loses(part) => {
                format!("{role} stage \"{stage}\" would change, since its type {name} {}", lossy(&part))
            }
            Finding::ChangesValues => format!("{role} stage \"{stage}\" would change, since its type {name} {UNEVEN}"),
        });
    }

    /// Notes the type of something that a stage keeps, so that other code can tell whether it may read that.
    #[inline(never)]
    pub fn note_type<T: Data>(&mut self, stage: &str, (what, role): Kept) {
        self.check_stored::<T>(role, stage);
        self.succession.note_shape(stage, what, shape_with::<T>(&self.succession.samples));
    }

    /// The same for the keys that it keeps them by.
    pub fn note_key<K: Data>(&mut self, stage: &str) {
        self.editors.insert(stage.to_owned(), Editor::new::<K>());
        self.succession.note_key::<K>(stage);
    }

    pub fn dead_letter_id(&self, vertex: VertexId) -> Option<StreamId> {
        let stream = self.dead_letters.as_ref().filter(|_| self.asks_for_dead_letters || self.gets_requests(vertex))?;
        self.outputs.iter().position(|output| output == stream).map(|index| index as StreamId)
    }

    pub fn output_id(&mut self, stream: &str) -> StreamId {
        let index = self.outputs.iter().position(|output| output == stream).unwrap_or_else(|| {
            self.outputs.push(stream.to_owned());
            self.outputs.len() - 1
        });
        index as StreamId
    }
}

impl Vertex {
    pub fn stages(&self) -> impl Iterator<Item = &str> {
        self.nodes.iter().filter(|node| matches!(node.label, Label::Stage(_))).map(|node| node.label.stage())
    }

    fn plan(&self, default_parallelism: u32, has_dead_letters: bool) -> PlannedVertex {
        let mut upstreams: Vec<VertexId> = self.edges_in.iter().map(|edge| edge.from).collect();
        upstreams.sort();
        upstreams.dedup();
        let mut stages: Vec<String> = self.stages().map(str::to_owned).collect();
        stages.extend(self.table.as_ref().map(|table| format!("into {}", table.name)));
        if stages.is_empty() {
            // It only passes records on, but people still need something to call it.
            stages.extend(self.nodes.first().map(|node| format!("after {}", node.label.stage())));
        }
        let parallelism = self.parallelism.unwrap_or(default_parallelism);
        let shape = tarn_protocol::Vertex { parallelism, upstreams, sink: self.sink || has_dead_letters };
        PlannedVertex {
            stages,
            source: self.source.clone(),
            table: self.table.clone(),
            has_lookup: self.has_lookup,
            arrivals: self.edges_in.iter().map(|edge| edge.records.clone()).collect(),
            shape,
        }
    }
}

impl Program for Graph {
    fn plan(&self, parallelism: u32) -> Plan {
        let vertices =
            self.vertices.iter().map(|vertex| vertex.plan(parallelism, self.dead_letters.is_some())).collect();
        let (version, state) = (self.succession.version, self.succession.state.clone());
        Plan {
            name: self.name.clone(),
            version,
            state,
            migrations: self.succession.unfinished_migrations(),
            changes: self.succession.declared().collect(),
            rewritten_in: self.succession.rewritten_in(),
            shapes: self.succession.shapes.clone(),
            terms: Terms {
                hints: self.succession.hints.clone(),
                timers: self.processes.iter().filter(|it| it.1.processing_time).map(|it| it.0.clone()).collect(),
                changelogs: self.succession.changelogs.clone(),
                has_whole_changelogs: !self.succession.changelogs.is_empty(),
                after_lookups: self.after_lookups(),
                sides: self.sides(),
                moved_sources: BTreeSet::new(),
                notes: self.succession.compiler.as_ref().map(|it| it.notes()),
                histories_us: self.succession.histories_us.clone(),
                models: self.models.iter().map(|model| model.name.clone()).collect(),
            },
            confirms_layouts: self.succession.confirms_layouts(),
            starts: Default::default(),
            keys_made_by: None,
            vertices,
            outputs: self.outputs.clone(),
            is_transactional: false,
            has_local_finality: false,
        }
    }

    fn heirs(&self, former: &Plan) -> Result<BTreeSet<String>, String> {
        let former = self.succession.renamed(former);
        let heirs = self.succession.heirs(&former).and_then(|heirs| {
            self.check_lookups(&former, &heirs)?;
            self.check_crossings(&former, &heirs)?;
            self.check_refills(&former, &heirs).map(|()| heirs)
        });
        heirs.map_err(|mut why| {
            // A compiler words its own refusals.
            if self.succession.compiler.is_none() {
                self.reword(&mut why);
            }
            why
        })
    }

    fn heirs_of_rows(&self, former: &Plan) -> Result<BTreeSet<String>, String> {
        Ok(&self.heirs(former)? | &self.succession.outlived(&self.succession.renamed(former)))
    }

    fn rename(&self, former: &mut Plan) -> Renames {
        self.succession.rename(former)
    }

    fn sources_in(&self, former: &Plan) -> Vec<tarn_protocol::TaskId> {
        self.succession.sources_in(former)
    }

    fn vet_past(&self, former: &Plan, metas: &[SourceMeta]) -> Result<(), String> {
        let (Some(compiler), mut former) = (&self.succession.compiler, former.clone()) else { return Ok(()) };
        let renames = self.succession.rename(&mut former);
        compiler.vet_past(&former, &self.succession.past(&former, &renames, metas)?)
    }

    fn opens_gaps(&self, former: &Plan) -> bool {
        !self.succession.openings(former).is_empty()
    }

    fn gaps_after(&self, former: &Plan, renames: &Renames, metas: &[SourceMeta]) -> Result<Vec<u8>, String> {
        let past = self.succession.past(former, renames, metas)?;
        postcard::to_stdvec(&self.succession.gaps_after(former, past)).map_err(|it| it.to_string())
    }

    fn sieves(&self) -> fn(&[u8]) -> Option<tarn_state::Sieve> {
        crate::task::share::sieve_of
    }

    fn table_sources(&self) -> BTreeMap<String, Vec<String>> {
        self.ports.table_sources.clone()
    }

    fn own_stages(&self, source: &str) -> Vec<String> {
        self.ports.own_stages.get(source).cloned().unwrap_or_default()
    }

    fn find_reload_obstacle(&self, stage: &str, meta: &[u8]) -> Result<Option<&'static str>, String> {
        super::reloading::find_obstacle(self, stage, meta).map_err(|_| "a task's meta is damaged".to_owned())
    }

    fn own_code(&self) -> Option<u32> {
        self.succession.own_code
    }

    fn describe_state(&self) -> serde_json::Value {
        let hints = self.interpreter.as_ref().map(|interpreter| interpreter.type_hints());
        serde_json::to_value(Description { processes: self.processes.clone(), hints }).expect("it is plain data")
    }

    fn vet_schemas(&self, setting: TaskSetting) -> BoxFuture<'static, Result<(), String>> {
        let mut schemas = Schemas::new(setting);
        self.sink_schemas.iter().for_each(|note| note(self, &mut schemas));
        Box::pin(schemas.vet_sinks())
    }

    #[cfg_attr(not(feature = "mimalloc"), expect(unused_variables))]
    fn keep_freed_memory(&self, time: Option<std::time::Duration>) {
        #[cfg(feature = "mimalloc")]
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, time.map_or(-1, |time| time.as_millis() as _));
    }

    fn has_watermarks(&self, vertex: VertexId) -> bool {
        !self.load_order.is_empty()
            || self.vertices[vertex.0].wants_order
            || self.onward_from(vertex).skip(1).any(|later| later.reads_watermark)
            || self.mark_readers().any(|reader| reader != vertex && self.reaches(vertex, reader))
    }

    fn is_timed_source(&self, vertex: VertexId) -> bool {
        self.vertices[vertex.0].watermarks.is_some()
    }

    fn reads_changelog(&self, vertex: VertexId) -> bool {
        self.vertices[vertex.0].reads_changelog
    }

    fn starting_offsets(&self, stage: &str) -> StartingOffsets {
        self.starting_offsets.get(stage).cloned().unwrap_or_default()
    }

    fn names_starting_offsets(&self, stage: &str) -> bool {
        self.starting_offsets.contains_key(stage)
    }

    fn loaded_from(&self, stage: &str) -> BTreeSet<String> {
        self.stages_loaded_from(stage)
    }

    fn has_dead_letters(&self) -> bool {
        let mut tables = self.vertices.iter().enumerate().filter(|(_, vertex)| vertex.table.is_some());
        tables.any(|(index, _)| self.dead_letter_id(VertexId(index)).is_some())
    }

    fn letter_writer(&self, vertex: VertexId) -> Option<tarn_connectors::LetterWriter> {
        Some(crate::dead_letter::refused::letter_writer(self.outputs.clone(), self.dead_letter_id(vertex)?))
    }

    fn timed_output(&self) -> Option<&str> {
        self.timed_output.as_deref()
    }

    fn endpoints(&self) -> Vec<tarn_plan::endpoint::Served> {
        self.served()
    }

    fn kafka_token_provider(&self) -> Option<TokenProvider> {
        self.token_provider.clone()
    }

    fn outline(&self, vertex: VertexId) -> Outline {
        self.outline_of(vertex)
    }

    fn locate(&self, stage: &str, key: tarn_plan::query::GivenKey<'_>) -> Result<Located, LocateError> {
        self.locate_key(stage, key)
    }

    fn prepare_edit(&self, request: &EditRequest) -> Result<Vec<Prepared>, EditError> {
        self.prepare(request)
    }

    fn reword(&self, message: &mut String) {
        for (in_rust, own) in self.interpreter.iter().flat_map(|it| it.names()).chain(self.wording) {
            *message = message.replace(in_rust, own);
        }
    }

    fn spell_key(&self, vertex: VertexId, key: &[u8]) -> Option<String> {
        crate::step::fault::catch(|| Ok(self.spell_key_of(vertex, key))).ok()?
    }

    fn show(&self, query: &Query, meta: &[u8], rows: &mut dyn RowReader) -> Result<Shown, Failure> {
        self.show_key(query, meta, rows)
    }

    fn models(&self) -> &[Arc<Model>] {
        &self.models
    }

    fn warm_up(&self) {
        self.warm_ups.iter().for_each(|warm_up| warm_up());
    }

    fn broadcast_cache(&self, vertex: VertexId) -> Option<Box<dyn BroadcastCache>> {
        let replica = |stage: &str| Some((stage.to_owned(), self.replicas.get(stage)?()));
        Replicas::cache_of(self.vertices[vertex.0].stages().filter_map(replica))
    }

    fn serve_backfill(&self) -> anyhow::Result<()> {
        crate::backfill::serve(self)
    }

    fn instantiate(&self, setting: TaskSetting) -> Box<dyn Stages> {
        Box::new(self.task(setting))
    }
}

impl Graph {
    pub fn task(&self, setting: TaskSetting) -> Task {
        let schemas = Schemas::new(setting.clone());
        Task::new(Wiring {
            graph: self,
            setting,
            schemas,
            pipes: BTreeMap::new(),
            written: Vec::new(),
            read: Vec::new(),
            destinations: Vec::new(),
            backlog: None,
            earlier_read_us: Rc::default(),
        })
    }
}

/// Joins up the operators of one task as they are made.
pub(crate) struct Wiring<'a> {
    pub graph: &'a Graph,
    pub setting: TaskSetting,
    pub schemas: Schemas,
    pipes: BTreeMap<usize, Rc<dyn Any>>,
    /// The pipes of the operator that is being made.
    pub written: Vec<Rc<dyn AnyPipe>>,
    pub read: Vec<Rc<dyn AnyPipe>>,
    /// The numbers of the ports that its records go to, in this task or the next.
    pub destinations: Vec<usize>,
    /// That of the task's source, if only its exits learn the records' times.
    pub backlog: Option<crate::operators::roles::Shared<crate::backlog::reading::BacklogReader>>,
    /// In a task that writes a table beside others: the highest read mark of its earlier steps. Each cut holds it, since
    /// a successor's first records could not otherwise be told from a race.
    pub earlier_read_us: Rc<Cell<u64>>,
}

impl Wiring<'_> {
    pub fn keeps_lineage(&self) -> bool {
        self.graph.needs_lineage(self.setting.vertex)
    }

    /// Whether this task's stages, or any after them, go by event time, or else sources wait to hear how far it has loaded.
    pub fn follows_event_time(&self) -> bool {
        !self.graph.load_order.is_empty()
            || self.graph.onward_from(self.setting.vertex).any(|vertex| vertex.reads_watermark)
            || self.follows_read_mark()
    }

    /// Whether one of this task's stages, or any after them, goes by the [read mark](tarn_protocol::Watermark::read_us).
    pub fn follows_read_mark(&self) -> bool {
        self.graph.mark_readers().any(|reader| self.graph.reaches(self.setting.vertex, reader))
    }

    pub fn writer<T: Data>(&mut self, port: Port<T>) -> Rc<Pipe<T>> {
        let pipe = Pipe::new();
        self.pipes.insert(port.number, pipe.clone());
        self.written.push(pipe.clone());
        self.destinations.push(port.number);
        pipe
    }

    pub fn reader<T: Data>(&mut self, port: Port<T>) -> Reader<T> {
        let pipe = self.pipes[&port.number].clone().downcast::<Pipe<T>>().expect("a port has one type");
        self.read.push(pipe.clone());
        pipe.reader()
    }
}
