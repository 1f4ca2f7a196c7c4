//! Where the description of a job starts, and where it is checked.

use crate::api::stream::Stream;
use crate::api::time::{Timed, Watermarks, micros, time_of};
use crate::backfill::SourceFormat;
use crate::encoding::Data;
use crate::format::{Decode, Rejected};
use crate::operators::pacing::Pacing;
use crate::operators::roles::Roles;
use crate::operators::shuffle::Route;
use crate::operators::source::{Source, TimeOf};
use crate::plan::flow::Feed;
use crate::plan::graph::{Graph, Label, Port, Vertex};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use tarn_plan::program::Program;

/// A row has this many slots for a vertex's stages, beside the one that the engine keeps.
const VERTEX_STAGES_MAX: usize = 254;

/// A graph of stages, from sources to sinks.
///
/// Every stage has a name of its own. Errors and metrics go by it, and so does the stage's state.
pub struct Job {
    pub(crate) graph: Rc<RefCell<Graph>>,
}

/// What is wrong with the description of a job.
#[derive(Debug, thiserror::Error)]
#[error("job \"{job}\" cannot run: {}", mistakes.join("; and "))]
pub struct PlanError {
    job: String,
    mistakes: Vec<String>,
}

impl Job {
    /// An empty job. Jobs that share servers must have different names.
    pub fn new(name: impl Into<String>) -> Job {
        Job::named(name.into())
    }

    #[inline(never)]
    fn named(name: String) -> Job {
        let mut graph = Graph::default();
        graph.name = name;
        Job { graph: Rc::new(RefCell::new(graph)) }
    }

    /// Adds a stage that reads `stream`. A message that `format` cannot decode stops the job, or makes a
    /// [dead letter](Self::dead_letters).
    pub fn source<T: Data>(&self, name: &str, stream: &str, format: impl Decode<T>) -> Stream<T> {
        self.add_source(name, stream, format, false, None).0
    }

    /// Like [`source`](Self::source), and gives the stages after it a watermark, which [windows](Stream::window) and
    /// [interval joins](Stream::interval_join) need. They do not wait for the job's other sources.
    pub fn timed_source<T: Data + Timed>(
        &self,
        name: &str,
        stream: &str,
        format: impl Decode<T>,
        watermarks: Watermarks,
    ) -> Stream<T> {
        self.add_source(name, stream, format, false, Some((watermarks, Arc::new(time_of)))).0
    }

    /// Like [`source`](Self::source), but the messages that `format` cannot decode come out as a second stream.
    ///
    /// ```
    /// # use tarn::{Job, format::{Json, Raw}, testing::TestRun};
    /// let job = Job::new("numbers");
    /// let (numbers, rejects) = job.source_with_rejects::<u32>("read", "in", Json);
    /// numbers.sink("out", Json);
    /// rejects.sink("rejects", Raw);
    ///
    /// let mut run = TestRun::new(job, 1)?;
    /// run.send("in", None, b"seven");
    /// run.step()?;
    /// assert_eq!(run.take_text("rejects"), ["seven"]);
    /// # Ok::<(), tarn::Error>(())
    /// ```
    pub fn source_with_rejects<T: Data>(
        &self,
        name: &str,
        stream: &str,
        format: impl Decode<T>,
    ) -> (Stream<T>, Stream<Rejected>) {
        let (records, rejects) = self.add_source(name, stream, format, true, None);
        records.note_diversion(&rejects);
        (records, rejects)
    }

    /// Has a record on which any stage fails or panics written to `stream` as a [`DeadLetter`](crate::DeadLetter),
    /// once, and the job go on. Its key's state and timers are then as if it had never come to that stage. A row that
    /// PostgreSQL refuses goes to its table `tarn_refused` instead.
    ///
    /// Without this, such a record stops the job. With it, each stage clones each record and writes state after each
    /// one, and every task commits output. Code that aborts the process or never returns still fails the job.
    ///
    /// ```
    /// # use tarn::{Job, format::Json, testing::TestRun};
    /// let job = Job::new("shares");
    /// job.dead_letters("failed");
    /// job.source("read", "in", Json).map("share", |people: u32, _| 12 / people).sink("out", Json);
    ///
    /// let mut run = TestRun::new(job, 1)?;
    /// run.send("in", None, b"0");
    /// run.send("in", None, b"4");
    /// run.step()?;
    /// assert_eq!(run.take_text("out"), ["3"]);
    /// let letter = r#"{"stage":"share","reason":"it panicked: attempt to divide by zero","record":0}"#;
    /// assert_eq!(run.take_text("failed"), [letter]);
    /// # Ok::<(), tarn::Error>(())
    /// ```
    pub fn dead_letters(&self, stream: &str) {
        let graph = &mut *self.graph.borrow_mut();
        (graph.dead_letters, graph.asks_for_dead_letters) = (Some(stream.to_owned()), true);
    }

    /// Chooses the bytes of the keys that sinks and dead letters write.
    ///
    /// Without this call they are [`KeyEncoding::Kafka`](crate::KeyEncoding::Kafka), except that a job which was first
    /// started by a release that had only little-endian keys keeps those. A change moves keys to other partitions.
    pub fn key_encoding(&self, encoding: crate::KeyEncoding) {
        self.graph.borrow_mut().key_encoding = Some(encoding);
    }

    /// Says that the job's event times are made up, as a test's or a simulation's are, and may be in early 1970.
    ///
    /// Event times count microseconds. Without this call, a record whose time is a date from March 1973 to 2099 in seconds or
    /// in milliseconds is a dead letter, or else stops the job. As microseconds, those times run from 100 seconds to 68
    /// minutes, and from 28 hours to 47 days. Timed sources, [`features`](Stream::features) and backfills all go by this.
    ///
    /// ```
    /// # use tarn::{Job, Timed, Watermarks, format::Json, testing::TestRun};
    /// # use std::time::Duration;
    /// #[derive(Clone, serde::Serialize, serde::Deserialize)]
    /// struct Minute(u64);
    ///
    /// impl Timed for Minute {
    ///     fn event_time_us(&self) -> u64 {
    ///         self.0 * 60_000_000
    ///     }
    /// }
    ///
    /// let job = Job::new("simulation");
    /// job.made_up_times();
    /// job.timed_source::<Minute>("read", "in", Json, Watermarks::lagging(Duration::ZERO)).sink("out", Json);
    ///
    /// let mut run = TestRun::new(job, 1)?;
    /// run.send("in", None, b"30");
    /// run.step()?;
    /// assert_eq!(run.take_text("out"), ["30"]);
    /// # Ok::<(), tarn::Error>(())
    /// ```
    pub fn made_up_times(&self) {
        self.graph.borrow().made_up_times.declare();
    }

    fn add_source<T: Data>(
        &self,
        name: &str,
        stream: &str,
        format: impl Decode<T>,
        keeps_rejects: bool,
        timing: Option<(Watermarks, TimeOf<T>)>,
    ) -> (Stream<T>, Stream<Rejected>) {
        let graph = &mut *self.graph.borrow_mut();
        let (watermarks, time_of) = timing.unzip();
        let (source, reads_changelog) = (Some(stream.to_owned()), format.is_changelog());
        let vertex = graph.add_vertex(Vertex { source, reads_changelog, watermarks, ..Vertex::default() });
        let (records, rejects) = (graph.add_port(vertex), graph.add_port(vertex));
        graph.note_source(name, stream);
        let (stage, stream, format) = (name.to_owned(), stream.to_owned(), Arc::new(format));
        graph.backfill.sources.insert(name.to_owned(), SourceFormat::examiner(format.clone(), time_of.clone()));
        graph.add_node(vertex, Label::Stage(name.to_owned()), move |wiring| {
            Roles::source(Source {
                stream: wiring.graph.real_name(&stream).to_owned(),
                format: SourceFormat::new(&format, &stage, wiring),
                records: wiring.writer(records),
                rejects: wiring.writer(rejects),
                keeps_rejects,
                time_of: time_of.clone(),
                lag_us: watermarks.map_or(0, |watermarks| micros(watermarks.lag)),
                ahead_max_us: watermarks.map_or(0, |watermarks| micros(watermarks.ahead_max)),
                has_made_up_times: wiring.graph.has_made_up_times(wiring.setting.vertex),
                partitions: None,
                notes_extent: wiring.graph.succession.compiler.is_some()
                    && time_of.is_some()
                    && !wiring.follows_event_time(),
                dormant: BTreeSet::new(),
                boundary: None,
                pacing: Pacing::new(wiring),
                backlog: crate::backlog::reading::BacklogReader::new(wiring),
            })
        });
        (self.stream_at(records, name), self.stream_at(rejects, name))
    }

    fn stream_at<T: Data>(&self, port: Port<T>, stage: &str) -> Stream<T> {
        Stream::new(&self.graph, vec![Feed { port, route: Route::Forward, stage: stage.to_owned() }])
    }

    /// Checks the job, and gives it in the form that the runtime runs. [`main`](crate::main) does this for you.
    pub fn build(self) -> Result<Arc<dyn Program>, PlanError> {
        self.close_endpoints();
        let mut graph = self.graph.take();
        // Output bears its stream's number. This one comes last, so that adding it to a job changes no replay.
        if let Some(stream) = graph.dead_letters.clone() {
            graph.output_id(&stream);
        }
        let mut mistakes = std::mem::take(&mut graph.mistakes);
        mistakes.extend(graph.succession.mistakes());
        mistakes.extend(graph.take_turns());
        graph.renumber();
        check_stages(&graph, &mut mistakes);
        check_streams(&graph, &mut mistakes);
        if mistakes.is_empty() { Ok(Arc::new(graph)) } else { Err(PlanError { job: graph.name, mistakes }) }
    }
}

fn check_stages(graph: &Graph, mistakes: &mut Vec<String>) {
    let mut names = BTreeSet::new();
    for stage in graph.vertices.iter().flat_map(Vertex::stages) {
        if stage.is_empty() {
            mistakes.push("a stage has an empty name, so give it one".to_owned());
        } else if !names.insert(stage) {
            mistakes.push(format!("two stages are named \"{stage}\", but state is found by name, so rename one"));
        }
    }
    let is_source =
        |stage: &str| graph.vertices.iter().any(|it| it.source.is_some() && it.stages().next() == Some(stage));
    for stage in graph.starting_offsets.keys().filter(|stage| !is_source(stage)) {
        mistakes
            .push(format!("\"{stage}\" has starting offsets but is no source, so give the name of a source's stage"));
    }
    for stage in graph.vertices.iter().filter_map(|vertex| vertex.stages().nth(VERTEX_STAGES_MAX)) {
        mistakes
            .push(format!("stage \"{stage}\" has {VERTEX_STAGES_MAX} stages before it, so put a key_by among them"));
    }
}

fn check_streams(graph: &Graph, mistakes: &mut Vec<String>) {
    if graph.name.is_empty() {
        mistakes.push("its name is empty, so give it one".to_owned());
    }
    if graph.outputs.is_empty() && graph.vertices.iter().all(|vertex| vertex.table.is_none()) {
        mistakes.push("it writes nothing, so end a stream with a sink".to_owned());
    }
    let inputs = graph.vertices.iter().filter_map(|vertex| vertex.source.as_ref());
    if inputs.chain(&graph.outputs).any(String::is_empty) {
        mistakes.push("a source or a sink has an empty stream name, so give it one".to_owned());
    }
}
