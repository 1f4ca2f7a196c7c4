//! A task's state as tables, for the `tarn` command's savepoints. None of this needs the job's code.
//!
//! A table's row is a few *cells*, each of which is encoded as state is, and has a shape. What belongs to a key has that
//! key as its first cell, and says nothing of slots, links or runs of timers, so it can go to any task.

mod assembly;
mod disassembly;

pub use crate::task::share::sieve_of;
pub use assembly::{Assembly, Conflict};
pub use disassembly::Disassembly;
pub(crate) use disassembly::label_of_collection;

use crate::collections::catalog::Layout;
use crate::collections::{List, Map, Value};
use crate::encoding::{Samples, shape_of};
use crate::step::fault::blame;
use crate::task::Meta;
use crate::upgrade::succession::{
    ANSWERS, KEY, KEYED_VALUES, STATE, WAITING_FOR_ANSWERS, WAITING_THEIR_TURN, values_before,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use tarn_plan::program::{Plan, PlannedVertex};
use tarn_plan::savepoint::{Cell, Role};
use tarn_plan::shape::{Kind, Node, Shape};
use tarn_protocol::VertexId;

/// See [`Program::describe_state`](tarn_plan::program::Program::describe_state).
#[derive(Serialize, Deserialize)]
pub struct Description {
    /// The stages that may have collections.
    pub processes: BTreeMap<String, Clocks>,
    /// See [`Interpreter::type_hints`](crate::interpreter::Interpreter::type_hints).
    pub hints: Option<serde_json::Value>,
}

/// The kinds of timer that a stage may set.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Clocks {
    pub processing_time: bool,
    pub event_time: bool,
}

/// One of the things that a stage keeps.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Table {
    /// Empty for [`Contents::Tasks`].
    pub stage: String,
    pub contents: Contents,
}

/// What a table holds. [`Table::cells`] says how.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Contents {
    Values,
    /// Those that this version of the job wrote, and that have not been migrated yet.
    ValuesOfVersion(u32),
    Timers,
    /// Collections, by name.
    Value(String),
    List(String),
    Map(String),
    Windows,
    Sessions,
    /// The number that a `reorder` expects of each key. Only users give this; a savepoint has it [encoded](Self::Encoded).
    Turns,
    /// One copy of broadcast state, only for reading. [`Contents::Tasks`] has each task's own.
    Entries,
    /// A key's other rows, in the engine's own encoding: records that wait, and their bookkeeping.
    Encoded,
    /// The meta of each task, and the rows that belong to none of its keys.
    Tasks,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Clock {
    Processing,
    Event,
}

impl Table {
    /// `shapes` are those of its stage. There are no cells if one that it needs is missing.
    pub fn cells(&self, shapes: &BTreeMap<String, Shape>, plan: &Plan) -> Option<Vec<Cell>> {
        let of_job = |name, what: &str, role| Some(Cell { name, shape: shapes.get(what)?.clone(), role });
        let engine = |name, shape| Cell { name, shape, role: Role::Engine };
        let (key, value) = (|| of_job("key", KEY, Role::Key), |what: &str| of_job("value", what, Role::Value));
        let expiry = || engine("expires_us", shape_of::<Option<u64>>());
        let (bytes, maybe_bytes) = (shape_of::<Vec<u8>>, shape_of::<Option<Vec<u8>>>);
        let parts = Vec::from_iter(self.contents.parts_as_bytes().into_iter().map(|(what, _)| what));
        Some(match &self.contents {
            Contents::Values => vec![key()?, value(STATE.0)?],
            Contents::ValuesOfVersion(version) => {
                let mut later = plan.migrations.iter().filter(|(stage, since)| *stage == self.stage && since > version);
                vec![key()?, value(&values_before(later.next()?.1))?]
            }
            Contents::Timers => vec![
                key()?,
                engine("due_us", shape_of::<u64>()),
                engine("clock", shape_of::<Clock>()),
                engine("lineage", shape_of::<Option<u64>>()),
                engine("time_us", shape_of::<Option<u64>>()),
                engine("root", shape_of::<Option<u64>>()),
                engine("cause", shape_of::<Option<u64>>()),
            ],
            Contents::Value(_) => vec![key()?, expiry(), value(&parts[0])?],
            Contents::List(_) => vec![key()?, engine("position", shape_of::<u64>()), expiry(), value(&parts[0])?],
            Contents::Map(_) => vec![key()?, of_job("map_key", &parts[0], Role::MapKey)?, expiry(), value(&parts[1])?],
            Contents::Windows => {
                let value = within(value(STATE.0)?, Kind::Option, &[]);
                vec![key()?, engine("end_us", shape_of::<u64>()), value]
            }
            Contents::Sessions => {
                let session = within(value(STATE.0)?, Kind::Struct, &["start_us", "end_us", "timer_us", "value"]);
                vec![key()?, Cell { name: "sessions", ..within(session, Kind::List, &[]) }]
            }
            Contents::Turns => vec![key()?, engine("next", shape_of::<u64>())],
            Contents::Entries => {
                let mut pair = value(STATE.0)?;
                (pair.shape.0[0].kind, pair.shape.0[0].names) = (Kind::Struct, vec!["key".into(), "value".into()]);
                vec![pair]
            }
            Contents::Encoded => {
                vec![key()?, engine("label", maybe_bytes()), engine("row", bytes()), engine("bytes", bytes())]
            }
            Contents::Tasks => {
                vec![engine("task", shape_of::<u32>()), engine("row", maybe_bytes()), engine("bytes", bytes())]
            }
        })
    }

    /// The `reorder` stages that may go by numbers which are counted in this table.
    pub fn later_reorders<'a>(&self, plan: &'a Plan, description: &Description) -> Vec<&'a String> {
        let may_count = self.contents != Contents::Timers
            && description.processes.contains_key(&self.stage)
            && crate::features::ImportedFeatures::of(self, plan).is_none();
        let own = plan.vertices.iter().position(|vertex| may_count && vertex.stages.contains(&self.stage));
        let stages = own.into_iter().flat_map(|own| onward_from(plan, VertexId(own))).flat_map(|vertex| &vertex.stages);
        let later = stages.skip_while(|stage| **stage != self.stage);
        later.filter(|stage| plan.state.get(*stage).is_some_and(|kept| kept == WAITING_THEIR_TURN)).collect()
    }

    /// The table that `name` stands for, if users may give its rows to this job. Otherwise it says why not.
    pub fn importable(name: &str, plan: &Plan, description: &Description) -> Result<Table, String> {
        if plan.state.get(name).is_some_and(|kept| kept == WAITING_THEIR_TURN) {
            return Ok(Table { stage: name.to_owned(), contents: Contents::Turns });
        }
        let stages = || plan.state.iter().filter(|(_, kept)| *kept == KEYED_VALUES).map(|(stage, _)| stage);
        let split = |stage: &String| match name.strip_prefix(stage.as_str())? {
            "" => Some((stage.clone(), "values")),
            rest => Some((stage.clone(), rest.strip_prefix('/')?)),
        };
        let (stage, part) = stages().filter_map(split).next_back().ok_or_else(|| {
            format!("it names no stage that keeps {KEYED_VALUES}; those are {:?}", Vec::from_iter(stages()))
        })?;
        let contents = match (part, part.split_once('-'), description.processes.get(&stage)) {
            ("values", ..) => Contents::Values,
            (_, Some(("values", rest)), _) if let Some(Ok(it)) = rest.strip_prefix("of-version-").map(str::parse) => {
                Contents::ValuesOfVersion(it)
            }
            ("timers", _, Some(clocks)) if clocks.processing_time => Contents::Timers,
            (_, Some(("value", name)), Some(_)) => Contents::Value(name.into()),
            (_, Some(("list", name)), Some(_)) => Contents::List(name.into()),
            (_, Some(("map", name)), Some(_)) => Contents::Map(name.into()),
            _ => {
                return Err(format!(
                    "stage {stage:?} has no table {part:?}; a stage has values, and may have timers, value-NAME, \
                     list-NAME and map-NAME"
                ));
            }
        };
        Ok(Table { stage, contents })
    }
}

impl Contents {
    /// For a collection, the shapes that the plan would have if its keys and elements were bytes, as Python's are.
    pub fn parts_as_bytes(&self) -> Vec<(String, Shape)> {
        match self {
            Contents::Value(name) => Value::<Vec<u8>>::shapes(name, &Samples::default()),
            Contents::List(name) => List::<Vec<u8>>::shapes(name, &Samples::default()),
            Contents::Map(name) => Map::<Vec<u8>, Vec<u8>>::shapes(name, &Samples::default()),
            _ => Vec::new(),
        }
    }

    /// For a collection, what its chains are named with.
    fn label(&self) -> Option<String> {
        let is_collection = matches!(self, Contents::Value(_) | Contents::List(_) | Contents::Map(_));
        is_collection.then(|| self.to_string().replacen('-', " ", 1))
    }
}

impl fmt::Display for Contents {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Contents::Values => write!(f, "values"),
            Contents::ValuesOfVersion(version) => write!(f, "values-of-version-{version}"),
            Contents::Timers => write!(f, "timers"),
            Contents::Value(name) => write!(f, "value-{name}"),
            Contents::List(name) => write!(f, "list-{name}"),
            Contents::Map(name) => write!(f, "map-{name}"),
            Contents::Windows => write!(f, "windows"),
            Contents::Sessions => write!(f, "sessions"),
            Contents::Turns => write!(f, "turns"),
            Contents::Entries => write!(f, "entries"),
            Contents::Encoded => write!(f, "encoded"),
            Contents::Tasks => write!(f, "_tasks"),
        }
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}{}", self.stage, if self.stage.is_empty() { "" } else { "/" }, self.contents)
    }
}

/// The same cell, as the last part of a type of this kind. Each of `names` before the last is a `u64`.
fn within(mut cell: Cell, kind: Kind, names: &[&str]) -> Cell {
    let nodes = &mut cell.shape.0;
    nodes.iter_mut().flat_map(|node| &mut node.parts).for_each(|part| *part += 1);
    let parts = std::iter::repeat_n(nodes.len() + 1, names.len().saturating_sub(1)).chain([1]).collect();
    nodes.insert(0, Node { kind, names: names.iter().map(|name| (*name).to_owned()).collect(), parts });
    nodes.extend(shape_of::<u64>().0);
    cell
}

/// Notes in `plan` each lookup in which records wait, given one task's meta. Gives whether there is any.
pub fn note_waiting_lookups(plan: &mut Plan, meta: &[u8]) -> anyhow::Result<bool> {
    let mut parts = postcard::from_bytes::<Meta>(meta)?.parts;
    parts.retain(|stage, part| plan.shape(stage, ANSWERS.0).is_some() && crate::operators::lookup::has_lanes(part));
    plan.state.extend(parts.keys().map(|stage| (stage.clone(), WAITING_FOR_ANSWERS.to_owned())));
    Ok(!parts.is_empty())
}

/// Whether the task with this meta holds records of a backlog, or has a stage that is midway. Those are in flight.
pub fn holds_backlog(meta: &[u8]) -> anyhow::Result<bool> {
    let parts = postcard::from_bytes::<Meta>(meta)?.parts;
    let is_midway = parts.values().any(|part| crate::operators::midway::is_marked(part));
    Ok(is_midway || parts.contains_key(crate::backlog::lanes::META_PART))
}

/// A vertex, and each that its records may reach.
fn onward_from(plan: &Plan, from: VertexId) -> impl Iterator<Item = &PlannedVertex> {
    let mut reached = BTreeSet::from([from]);
    for (id, vertex) in plan.vertices.iter().enumerate() {
        if vertex.shape.upstreams.iter().any(|upstream| reached.contains(upstream)) {
            reached.insert(VertexId(id));
        }
    }
    reached.into_iter().map(|vertex| &plan.vertices[vertex.0])
}

fn in_stage<T>(stage: &str, work: impl FnOnce() -> crate::step::fault::Result<T>) -> anyhow::Result<T> {
    Ok(blame(stage, work)?)
}
