//! What a binding needs in order to write stages in another language. The Python package is built on this.

pub use crate::api::launch::run_process;

use crate::api::context::Context;
use crate::encoding::Data;
use crate::operators::roles::Roles;
use crate::operators::stateless::FlatMap;
use crate::plan::flow::Feed;
use crate::plan::graph::Label;
use crate::step::fault::Fault;
use crate::upgrade::defaults::DefaultState;
use crate::{Job, KeyEncoding, Stream};
use serde_json::value::RawValue;
use std::collections::BTreeSet;
use std::marker::PhantomData;
use std::sync::Arc;
use tarn_plan::program::DEFAULT_OF;

pub use crate::encoding::fingerprint::{fingerprint_dictionaries, is_fingerprinter};
pub use crate::encoding::is_sampling;
pub use crate::serving::IdType;
pub use crate::task::key_types::{KeyType, Map, vet_map_key};
pub use crate::upgrade::gaps::{Extent, Gaps, Opening, Past, gap_end_us};
pub use tarn_plan::program::{Hints, Plan, Renames};
pub use tarn_plan::query::Reading;

/// The runtime of the language in which a job's stages are written.
pub trait Interpreter: Send + Sync + 'static {
    /// Must call `work` once, on this thread. This is the place to take a lock that would cost too much for each record.
    fn enter(&self, occasion: Occasion, work: &mut dyn FnMut());

    /// For `tarn state`: each key that the stage could have and whose JSON this is, the usual one first. It fails if there is none.
    fn read_key(&self, stage: &str, json: &str) -> Result<Vec<Reading>, String>;

    /// Whether all the stage's keys are declared to be text or bytes.
    fn has_text_keys(&self, stage: &str) -> bool;

    /// For `tarn state set`: the bytes of a value that was given as JSON, which must be of the type that the stage has there.
    fn parse_value(&self, stage: &str, place: Place<'_>, given: &RawValue) -> Result<Vec<u8>, String>;

    /// For the status: a stored key as JSON, if it has any.
    fn show_key(&self, key: &[u8]) -> Option<Box<RawValue>>;

    /// What a message has for this key: the key itself, what this has put in `buffer`, or `None` for null.
    fn message_key<'a>(&self, key: &'a [u8], encoding: KeyEncoding, buffer: &'a mut Vec<u8>) -> Option<&'a [u8]>;

    /// For the status: each name of Rust's API that the engine's messages mention, with what this language has for it.
    fn names(&self) -> &'static [(&'static str, &'static str)];

    /// For savepoints: what the job's code says of the types of its keys and values.
    fn type_hints(&self) -> serde_json::Value;

    /// In an upgrade: what checks the state that `version`, which had these `hints`, has left for `stage`.
    fn state_check(&self, stage: &str, version: u32, hints: &Hints) -> Result<Box<dyn StateCheck>, String>;

    /// What one of a stage's keys shows.
    fn key_type(&self, stage: &str, key: &[u8]) -> KeyType;

    /// In an upgrade from `version`, which [described](Job::describe_default) the default of `stage` as `former`: fails
    /// if the keys that had that default, and so were not stored, would get other values unasked.
    fn check_default(&self, stage: &str, version: u32, former: &[u8]) -> Result<(), String>;
}

/// Holds what one stage inherits against the job's code.
pub trait StateCheck {
    /// Fails if the job could not make this key again, so that nothing would find its state.
    fn check_key(&self, key: &[u8]) -> Result<KeyType, String>;

    /// Fails if the job has this collection, and could not use this key or element of it.
    fn check_element(&self, place: Place<'_>, element: &[u8]) -> Result<KeyType, String>;

    /// Calls `decode` once, and [fails the job](fail_job) at any of the stage's own values in it that does not fit.
    /// Gives the undeclared types of the keys of broadcast state in it.
    fn check_values(&self, decode: &mut dyn FnMut()) -> BTreeSet<String>;
}

/// Where a stage keeps a value. A collection goes by its kind and its name, as in `list recent`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place<'a> {
    /// As a key's state, or in a window, a table or broadcast state.
    Value,
    /// As an element of a collection.
    Element(&'a str),
    /// As a key of a map.
    MapKey(&'a str),
}

/// Why a task is about to call the job's code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Occasion {
    /// For a step, live or replayed.
    Step {
        /// What [`Context::now_us`] gives throughout.
        clock_us: u64,
        /// A logged key from the system's generator. Hash it with fresh random words, for bytes that nobody can guess.
        secret: [u8; 32],
    },
    /// To repeat a call from an earlier step, either within a later step or as the task goes live.
    Repeat {
        /// The clock of that earlier step.
        clock_us: u64,
    },
    /// To take on the state of a job that has stopped. Each value that is decoded should be checked.
    Upgrade,
}

/// What has made a job of another language. All its records have one type, so only it knows what stored ones mean.
///
/// The table of each of its as-of joins is discarded with any source that only fills that.
pub trait Compiler: Send + Sync + 'static {
    /// What the next version finds among the plan's terms.
    fn notes(&self) -> serde_json::Value;

    /// See [`Program::rename`](tarn_plan::program::Program::rename). A second call must find nothing to change.
    fn rename(&self, former: &mut Plan) -> Renames;

    /// Looks at the plan of the version that this one is to go on from, before any other check. It may refuse, in the words
    /// of the job's own language.
    fn vet(&self, former: &Plan) -> Result<(), String>;

    /// Whether a stage that is discarded could go on with the records that wait in its namesake.
    fn can_use_records(&self, stage: &str, former: &Plan) -> bool;

    /// Whether the job has a source of this name.
    fn is_source(&self, stage: &str) -> bool;

    /// What its stages will lack as it goes on from `former`.
    fn openings(&self, former: &Plan) -> Vec<Opening>;

    /// Like [`vet`](Self::vet), for what earlier upgrades have left open.
    fn vet_past(&self, former: &Plan, past: &Past) -> Result<(), String>;
}

/// Leaves a function that has no way to return an error. The record becomes a dead letter, or else stops the job.
pub fn fail_record(reason: String) -> ! {
    Fault::of_record(reason).escape()
}

/// Like [`fail_record`], but stops the job even if it has dead letters.
pub fn fail_job(reason: String) -> ! {
    Fault::new(reason).escape()
}

pub(crate) fn within<T>(interpreter: &dyn Interpreter, occasion: Occasion, work: impl FnOnce() -> T) -> T {
    let (mut work, mut result) = (Some(work), None);
    interpreter.enter(occasion, &mut || result = work.take().map(|work| work()));
    result.expect("an interpreter does its work once")
}

/// Repeats a call from the step that had `clock_us`. Code in another language may read that clock without a context.
pub(crate) fn repeat<T>(interpreter: Option<&dyn Interpreter>, clock_us: u64, work: impl FnOnce() -> T) -> T {
    match interpreter {
        Some(interpreter) => within(interpreter, Occasion::Repeat { clock_us }, work),
        None => work(),
    }
}

impl Job {
    /// Notes, in words, the value with which a part of a stage's state starts. A key that has its defaults is not stored,
    /// and cannot be converted, so a later version that gives the same `part` another value is refused.
    pub fn note_default(&self, stage: &str, part: &str, value: &str) {
        self.graph.borrow_mut().succession.note_words(stage, &format!("{DEFAULT_OF}{part}"), value);
    }

    /// Keeps `hints` in the plan, for the next version's [`Interpreter::state_check`].
    pub fn note_hints(&self, hints: Hints) {
        self.graph.borrow_mut().succession.hints = hints;
    }

    /// Like [`Interpreter::names`], for a language that is compiled and needs no interpreter.
    pub fn reword(&self, names: &'static [(&'static str, &'static str)]) {
        self.graph.borrow_mut().wording = names;
    }

    /// Says that `compiler` has made the job.
    pub fn compiled_by(&self, compiler: impl Compiler) {
        self.graph.borrow_mut().succession.compiler = Some(Arc::new(compiler));
    }

    /// Tells the code of the job's stages from any other, whatever runs it. Only other code can make keys of another type.
    pub fn note_own_code(&self, digest: u32) {
        self.graph.borrow_mut().succession.own_code = Some(digest);
    }

    /// Keeps `description` with the stage's state, for the next version's [`Interpreter::check_default`].
    pub fn describe_default(&self, stage: &str, description: Vec<u8>) {
        let default = DefaultState { description, is_same: None };
        self.graph.borrow_mut().succession.defaults.insert(stage.to_owned(), default);
    }

    /// Says that the job's functions call into `interpreter`.
    pub fn interpreter(&self, interpreter: impl Interpreter) {
        let graph = &mut *self.graph.borrow_mut();
        graph.interpreter = Some(Arc::new(interpreter));
        graph.succession.interpreter = graph.interpreter.clone();
    }
}

impl<T: Data, K: 'static> Stream<T, K> {
    /// Gives each record another type without adding a stage. A failure goes by the name of the stage before.
    pub fn convert<U: Data>(self, convert: impl Fn(T) -> U + Send + Sync + 'static) -> Stream<U, K> {
        self.convert_into(move |record| [convert(record)])
    }

    /// Like [`convert`](Self::convert), but it may leave records out.
    pub fn convert_some<U: Data>(self, convert: impl Fn(T) -> Option<U> + Send + Sync + 'static) -> Stream<U, K> {
        self.convert_into(convert).after_a_choice()
    }

    /// Has `tarn state` show as `present` says each value of this type that `stage` keeps.
    pub fn present_state<S: Data>(&self, stage: &str, present: impl Fn(&S) -> Box<RawValue> + Send + Sync + 'static) {
        let views = &mut self.graph.borrow_mut().views;
        let view = views.get_mut(stage).expect("the stage has state");
        view.presenters.push(Box::new(move |value| value.downcast_ref().map(&present)));
    }

    fn convert_into<U: Data, I: IntoIterator<Item = U>>(
        self,
        convert: impl Fn(T) -> I + Send + Sync + 'static,
    ) -> Stream<U, K> {
        let graph = &mut *self.graph.borrow_mut();
        let feed = self.flow.place(graph);
        let (input, output) = (feed.port, graph.add_port(feed.port.vertex));
        graph.links.pass(&feed, output);
        graph.paths.pass(&feed, output);
        graph.ports.link(&feed, output);
        let map = Arc::new(move |record: T, _: &mut Context<K>| Ok(convert(record)));
        graph.add_node(input.vertex, Label::After(feed.stage.clone()), move |wiring| {
            Roles::receiver(
                wiring.reader(input),
                FlatMap { output: wiring.writer(output), map: map.clone(), key: PhantomData },
            )
        });
        Stream::new(&self.graph, vec![Feed { port: output, route: feed.route.onward(), stage: feed.stage }])
    }
}
