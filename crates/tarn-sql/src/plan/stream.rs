//! The plan of a stream of rows, which becomes stages only if an `INSERT` reads it.

use crate::meaning::Meaning;
use crate::rows::text::{Key, key_of};
use crate::rows::{Row, Slot, message_key};
use crate::succession::effects::{Effect, Hop, Path};
use crate::succession::filling::{Lack, Lacks};
use serde::{Deserialize, Serialize};
use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;
use tarn::format::Json;
use tarn::{Job, Stream};

type Build = Box<dyn Fn(&Builder, Vec<Flow>) -> Flow>;

pub struct Node {
    inputs: Vec<Rc<Node>>,
    /// Those of its stages that keep state.
    kept: Vec<Kept>,
    effect: Arc<Effect>,
    pub lacks: Lacks,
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
    /// Its definition, and the meaning of each of several aggregates that it keeps together.
    pub contents: Vec<Meaning>,
    /// Whether rows, or what they come to, wait in it on their way to later stages.
    pub holds_rows: bool,
    /// For a frame, a window or an interval join, how far apart the rows are that it puts together. Not all can say.
    pub reach: Option<Duration>,
    /// For a source, how far its watermark is behind its rows.
    pub lag: Option<Duration>,
    /// The stages before it that hold rows.
    pub after: BTreeSet<String>,
    /// Whether it keeps the versions of a table, and the sources that only fill that.
    pub has_table: bool,
    pub table_sources: BTreeSet<String>,
    /// The stage with which the engine discards it.
    pub goes_with: Option<String>,
    /// The name that it would have if no stage before it in the file had taken that.
    pub stem: String,
    /// If it is a column with `OVER`, the sort before it.
    pub sort: Option<String>,
    /// What a refusal calls each field of its rows.
    pub names: BTreeMap<String, Arc<str>>,
    /// The meaning of each field of its rows whose id does not show that.
    pub meanings: BTreeMap<String, String>,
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
    /// Whether the author has said that partial values will do.
    pub takes_partial: bool,
    /// The sources whose rows have their [messages' keys](message_key).
    pub passing_keys: BTreeSet<String>,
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
            contents: vec![definition],
            ..Kept::default()
        }
    }

    /// Says that rows with these columns wait in it.
    pub fn holding(mut self, slots: &[Slot]) -> Kept {
        self.names.extend(slots.iter().map(|it| (it.id.to_string(), it.name.clone())));
        let of_unions = slots.iter().filter(|it| it.id.contains(super::UNION));
        self.meanings.extend(of_unions.map(|it| (it.id.to_string(), it.meaning.short())));
        self.terms.extend(slots.iter().map(|it| (Term::TypeOf(it.id.to_string()), it.kind.widened().to_string())));
        Kept { holds_rows: true, ..self }
    }
}

impl Node {
    /// `build` is given the flow of each input. The stages in `kept` follow one another.
    pub fn new(
        inputs: Vec<Rc<Node>>,
        mut kept: Vec<Kept>,
        mut effect: Effect,
        build: impl Fn(&Builder, Vec<Flow>) -> Flow + 'static,
    ) -> Rc<Node> {
        let mut after = BTreeSet::new();
        inputs.iter().for_each(|input| input.find_holders(&mut after));
        for stage in &mut kept {
            stage.after = after.clone();
            after.extend(stage.holds_rows.then(|| stage.stage.clone()));
        }
        let lacks = effect.lacks.take().unwrap_or_else(|| Lacks::after(inputs.iter().map(|it| &it.lacks), &effect));
        Rc::new(Node { inputs, kept, effect: Arc::new(effect), lacks, build: Box::new(build), built: OnceCell::new() })
    }

    fn find_holders(&self, found: &mut BTreeSet<String>) {
        match self.kept.last() {
            Some(last) => found.extend(last.after.iter().chain(last.holds_rows.then_some(&last.stage)).cloned()),
            None => self.inputs.iter().for_each(|input| input.find_holders(found)),
        }
    }

    /// Each way by which rows come to its end.
    pub fn paths(&self) -> Vec<Path> {
        let holder = self.kept.iter().find(|it| it.holds_rows).map(|it| it.stage.clone());
        let mut paths = Vec::new();
        for (input, node) in self.inputs.iter().enumerate() {
            for mut path in node.paths() {
                let stages = self.kept.iter().map(|it| it.stage.clone()).collect();
                path.hops.push(Hop { effect: self.effect.clone(), input, stages, holder: holder.clone() });
                paths.push(path);
            }
        }
        paths.extend(self.inputs.is_empty().then(|| Path { source: self.kept[0].stage.clone(), hops: Vec::new() }));
        paths
    }

    /// The sources of its rows, with or without those of the tables that they have been joined with.
    pub fn sources(&self, with_tables: bool) -> BTreeSet<String> {
        let is_of_table = |hop: &Hop| hop.effect.has_table && hop.input == 1;
        let paths = self.paths().into_iter().filter(|path| with_tables || !path.hops.iter().any(is_of_table));
        paths.map(|path| path.source).collect()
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

    pub fn key_by(self, builder: &Builder, slots: &[Slot]) -> Stream<Row, Key> {
        let unmarked = |branch| match branch {
            Branch::Unkeyed(rows) if !builder.passing_keys.is_empty() => {
                Branch::Unkeyed(rows.convert(message_key::remove))
            }
            branch => branch,
        };
        let keyed = self.0.into_iter().map(unmarked).map(|branch| {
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

    /// What a stage is to withhold its results for.
    pub fn heeded(&self, lack: &Lack) -> Lack {
        if self.takes_partial { Lack::default() } else { lack.clone() }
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
