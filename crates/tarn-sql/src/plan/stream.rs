//! The plan of a stream of rows, which becomes stages only if an `INSERT` reads it.

use crate::meaning::Meaning;
use crate::rows::text::{Key, key_of};
use crate::rows::{Row, Slot};
use serde::{Deserialize, Serialize};
use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use tarn::format::Json;
use tarn::{Job, Stream};

type Build = Box<dyn Fn(&Builder, Vec<Flow>) -> Flow>;

/// The ways by which rows reach an output. Each has a source, and then the stages in which its rows wait.
pub type Routes = Vec<Vec<String>>;

pub struct Node {
    inputs: Vec<Rc<Node>>,
    /// Those of its stages that keep state.
    kept: Vec<Kept>,
    build: Build,
    built: OnceCell<Flow>,
}

/// What one stage keeps.
#[derive(Clone, Default)]
pub struct Kept {
    pub stage: String,
    /// What it is and for how long, for `tarn sql check`.
    pub words: String,
    /// What the next version must agree with, if it has the same thing.
    pub terms: BTreeMap<Term, String>,
    /// Whether rows, or what they come to, wait in it on their way to later stages.
    pub holds_rows: bool,
    /// The stages before it that hold rows.
    pub after: BTreeSet<String>,
    /// If it keeps the versions of a table, the sources that only fill that.
    pub table_sources: BTreeSet<String>,
    /// The stage with which the engine discards it.
    pub goes_with: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Term {
    /// Of the stage as a whole.
    Definition,
    /// Of a column of the rows that wait.
    TypeOf(String),
    /// Of one of several aggregates that the stage keeps together.
    Aggregate(String),
}

/// The branches of a union stay apart until a `key_by` or a sink, since a shuffle would be needed to give them one type.
#[derive(Clone)]
pub struct Flow(pub Vec<Branch>);

#[derive(Clone)]
pub enum Branch {
    Unkeyed(Stream<Row>),
    Keyed(Stream<Row, Key>),
}

/// Adds the same stages to each branch of a flow, whatever its key.
macro_rules! each_branch {
    ($flow:expr, |$stream:ident| $stages:expr) => {{
        use $crate::plan::stream::{Branch, Flow};
        Flow(Vec::from_iter($flow.0.into_iter().map(|branch| match branch {
            Branch::Unkeyed($stream) => Branch::Unkeyed($stages),
            Branch::Keyed($stream) => Branch::Keyed($stages),
        })))
    }};
}
pub(crate) use each_branch;

pub struct Builder {
    pub job: Job,
    pub late_rows: Option<String>,
    /// Of the stages that have been built, each after those that feed it.
    pub kept: RefCell<Vec<Kept>>,
    pub name_counts: RefCell<BTreeMap<String, u32>>,
}

impl Kept {
    pub fn new(stage: &str, words: String, definition: Meaning) -> Kept {
        Kept {
            stage: stage.to_owned(),
            words,
            terms: [(Term::Definition, definition.to_string())].into(),
            ..Kept::default()
        }
    }

    /// Says that rows with these columns wait in it.
    pub fn holding<'a>(mut self, slots: impl IntoIterator<Item = &'a Slot>) -> Kept {
        self.terms.extend(slots.into_iter().map(|it| (Term::TypeOf(it.id.to_string()), it.kind.widened().to_string())));
        Kept { holds_rows: true, ..self }
    }
}

impl Node {
    /// `build` is given the flow of each input. The stages in `kept` follow one another.
    pub fn new(
        inputs: Vec<Rc<Node>>,
        mut kept: Vec<Kept>,
        build: impl Fn(&Builder, Vec<Flow>) -> Flow + 'static,
    ) -> Rc<Node> {
        let mut after = BTreeSet::new();
        inputs.iter().for_each(|input| input.find_holders(&mut after));
        for stage in &mut kept {
            stage.after = after.clone();
            after.extend(stage.holds_rows.then(|| stage.stage.clone()));
        }
        Rc::new(Node { inputs, kept, build: Box::new(build), built: OnceCell::new() })
    }

    fn find_holders(&self, found: &mut BTreeSet<String>) {
        match self.kept.last() {
            Some(last) => found.extend(last.after.iter().chain(last.holds_rows.then_some(&last.stage)).cloned()),
            None => self.inputs.iter().for_each(|input| input.find_holders(found)),
        }
    }

    /// Adds each way by which rows come to its end, and then go on through the stages in `later`.
    pub fn find_routes(&self, later: &[&str], found: &mut Routes) {
        let is_source = self.inputs.is_empty();
        let own = self.kept.iter().filter(|it| it.holds_rows || is_source).map(|it| &*it.stage);
        let route = Vec::from_iter(own.chain(later.iter().copied()));
        self.inputs.iter().for_each(|input| input.find_routes(&route, found));
        if is_source {
            found.push(route.into_iter().map(str::to_owned).collect());
        }
    }

    pub fn sources(&self) -> BTreeSet<String> {
        let mut routes = Routes::new();
        self.find_routes(&[], &mut routes);
        routes.into_iter().map(|mut route| route.swap_remove(0)).collect()
    }

    /// Builds it once, however many read it.
    pub fn flow(&self, builder: &Builder) -> Flow {
        let build = || {
            let inputs = self.inputs.iter().map(|input| input.flow(builder)).collect();
            builder.kept.borrow_mut().extend(self.kept.iter().cloned());
            (self.build)(builder, inputs)
        };
        self.built.get_or_init(build).clone()
    }
}

impl Flow {
    pub fn keyed(stream: Stream<Row, Key>) -> Flow {
        Flow(vec![Branch::Keyed(stream)])
    }

    /// The inverse of [`keyed`](Self::keyed).
    pub fn into_keyed(self) -> Stream<Row, Key> {
        let Ok([Branch::Keyed(stream)]) = <[Branch; 1]>::try_from(self.0) else { unreachable!("it was made keyed") };
        stream
    }

    pub fn key_by(self, slots: &[Slot]) -> Stream<Row, Key> {
        let keyed = self.0.into_iter().map(|branch| {
            let slots = slots.to_vec();
            let (columns, key_of) = (slots.clone(), move |row: &Row| key_of(row, &slots));
            let respell = move |given| crate::rows::text::respell(given, &columns);
            match branch {
                Branch::Unkeyed(stream) => stream.key_by_with_spelling(key_of, respell),
                Branch::Keyed(stream) => stream.key_by_with_spelling(key_of, respell),
            }
        });
        keyed.reduce(Stream::union).expect("a flow has a branch")
    }
}

impl Builder {
    /// A name for a stage that keeps nothing, and so may have another in the next version.
    pub fn name(&self, scope: &str, purpose: &str) -> String {
        let (name, counts) = (format!("{scope} ({purpose})"), &mut *self.name_counts.borrow_mut());
        match *counts.entry(name.clone()).and_modify(|count| *count += 1).or_insert(1) {
            1 => name,
            count => format!("{scope} ({purpose} {count})"),
        }
    }

    /// The stage has counted these.
    ///
    /// They are no dead letters. A job that has failed is mended by giving it those, and must then replay its steps alike.
    pub fn late(&self, stage: &str, late: Stream<Row, Key>) {
        if let Some(stream) = &self.late_rows {
            let stage = stage.to_owned();
            late.convert(move |record| Late { stage: stage.clone(), record }).sink(stream, Json);
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Late {
    stage: String,
    record: Row,
}
