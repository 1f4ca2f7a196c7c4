//! Which tasks of a stopped job have something for a task of the next.
//!
//! Keys and partitions are dealt to tasks by a remainder, as Kafka deals them. So task `j` of `n` can have something
//! from task `i` of `m` only if `i` and `j` leave the same remainder by the greatest common divisor of `m` and `n`.

use crate::program::Plan;
use std::collections::BTreeSet;
use tarn_protocol::{TaskId, VertexId};

/// How many heirs may each read a whole task. To deal its rows costs two reads and a write.
const READERS_MAX: u32 = 2;

/// A task of the stopped job that may have something for a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Forebear {
    /// Its number in the stopped job.
    pub task: TaskId,
    /// Whether the new task replaces it, and so may adopt its state. Only a task's first forebear can be. If the parallelism
    /// is doubled, two tasks replace each.
    pub is_replaced: bool,
    /// Whether its vertex had another parallelism.
    pub is_rescaled: bool,
    /// Whether its places in the input are the new task's to go on from.
    pub has_positions: bool,
    /// If it has too many heirs for each to read it whole, the index of the one that deals its rows to the others.
    pub dealer: Option<u32>,
}

impl Plan {
    /// The forebears of a vertex's task, given the stages that are [`heirs`](crate::program::Program::heirs).
    pub fn forebears(&self, vertex: VertexId, index: u32, former: &Plan, heirs: &BTreeSet<String>) -> Vec<Forebear> {
        let (own, topology) = (&self.vertices[vertex.0], former.topology());
        let is_heir = |stage: &String| heirs.contains(stage) && own.stages.contains(stage);
        let mut forebears: Vec<Forebear> = Vec::new();
        for (id, vertex) in former.vertices.iter().enumerate().filter(|(_, it)| it.stages.iter().any(is_heir)) {
            let divisor = greatest_common_divisor(vertex.shape.parallelism, own.shape.parallelism);
            let is_rescaled = vertex.shape.parallelism != own.shape.parallelism;
            let has_positions = vertex.source.is_some() && is_heir(&vertex.stages[0]);
            // Only a vertex that records are sent to has rows that belong to keys.
            let is_dealt = own.shape.parallelism / divisor > READERS_MAX && !vertex.shape.upstreams.is_empty();
            for (its_index, task) in (0..).zip(topology.tasks_of(VertexId(id))) {
                let is_split = own.shape.parallelism == 2 * vertex.shape.parallelism && its_index == index % divisor;
                let is_replaced =
                    (its_index == index || is_split) && forebears.first().is_none_or(|first| !first.is_replaced);
                if its_index % divisor == index % divisor {
                    let place = if is_replaced { 0 } else { forebears.len() };
                    let dealer = is_dealt.then_some(its_index % own.shape.parallelism);
                    forebears.insert(place, Forebear { task, is_replaced, is_rescaled, has_positions, dealer });
                }
            }
        }
        forebears
    }

    /// For each of its tasks, the one of the stopped job that it [replaces](Forebear::is_replaced).
    pub fn replaced(&self, former: &Plan, heirs: &BTreeSet<String>) -> Vec<Option<TaskId>> {
        let topology = self.topology();
        let replaced =
            |(vertex, index)| self.forebears(vertex, index, former, heirs).into_iter().find(|it| it.is_replaced);
        topology.tasks().map(|task| Some(replaced(topology.locate(task))?.task)).collect()
    }

    /// The tasks of a forebear's vertex, if they may know the type of a collection that other code has changed.
    pub fn siblings(&self, forebear: TaskId, former: &Plan) -> Vec<TaskId> {
        let topology = former.topology();
        let vertex = topology.locate(forebear).0;
        // Collections have keys, and those of another language have no types.
        let may_differ = self.terms.hints.is_empty()
            && former.vertices[vertex.0].stages.iter().any(|stage| former.shapes.contains_key(stage));
        topology.tasks_of(vertex).filter(|_| may_differ).collect()
    }
}

fn greatest_common_divisor(one: u32, other: u32) -> u32 {
    if other == 0 { one } else { greatest_common_divisor(other, one % other) }
}
