//! Which lanes the records of a port take to the next task, and for which watermarks they wait there.
//!
//! A lane never changes the order of its records, so the merge can only put them right if their moments rise along it. What a
//! stage releases is in that order, but not together with the records that have passed it by. So those take another lane.

use crate::plan::graph::Graph;
use crate::plan::waits::Wait;
use std::collections::{BTreeMap, BTreeSet};
use tarn_protocol::{VertexId, Watermarks};

/// The ways by which records come to a port, from where they have entered its task. Each has a number.
#[derive(Clone)]
pub(crate) struct Ways {
    /// Those of the records which a watermark has released in this task, one for each stage.
    released: BTreeSet<u64>,
    /// That of the others, if there can be any.
    direct: Option<u64>,
    /// The ways that a stage has made one with that, since its results must keep their order.
    absorbed: BTreeSet<u64>,
    /// Whether a watermark may have released any, in this task or an earlier one, and they have not waited for anything since.
    pub may_be_released: bool,
}

impl Ways {
    fn new(released: Option<u64>, direct: Option<u64>, may_be_released: bool) -> Ways {
        Ways { released: released.into_iter().collect(), direct, absorbed: BTreeSet::new(), may_be_released }
    }

    /// That of a record, given [that of the stage](Self::own) which has released it in this task, if any has.
    #[inline]
    pub fn of(&self, releaser: Option<u64>) -> u64 {
        releaser.filter(|it| self.released.contains(it)).or(self.direct).unwrap_or_else(|| self.own())
    }

    /// At a stage's output, that of the records which it releases itself.
    pub fn own(&self) -> u64 {
        self.released.first().copied().or(self.direct).expect("records come by some way")
    }

    pub fn numbers(&self) -> BTreeSet<u64> {
        self.released.iter().copied().chain(self.direct).collect()
    }

    /// For records that must keep the order which they have now.
    fn as_one(&self, number: u64, may_be_released: bool) -> Ways {
        Ways { absorbed: &self.absorbed | &self.released, ..Ways::new(None, Some(number), may_be_released) }
    }

    fn beside(self, other: Ways) -> Ways {
        let absorbed = &self.absorbed | &other.absorbed;
        Ways {
            released: &(&self.released | &other.released) - &absorbed,
            direct: self.direct.into_iter().chain(other.direct).min(),
            absorbed,
            may_be_released: self.may_be_released || other.may_be_released,
        }
    }
}

impl Graph {
    pub fn ways_to(&self, port: usize) -> Ways {
        let arrivals = BTreeSet::from_iter(self.vertices.iter().flat_map(|it| &it.edges_in).map(|edge| edge.port));
        let mut known = BTreeMap::<usize, Ways>::new();
        for port in self.ports.up_to(port) {
            let input = self.ports.links_into(port).map(|link| known[&link.from].clone()).reduce(Ways::beside);
            let may_be_released = input.as_ref().is_some_and(|it| it.may_be_released);
            let (entering, own) = (Ways::new(None, Some(0), may_be_released), 2 * port as u64);
            let input = input.filter(|_| !arrivals.contains(&port)).unwrap_or(entering);
            let is_mixed = self.ports.stateful.contains(&port) && input.numbers().len() > 1;
            let ways = match self.ports.waiters.get(&port).map(|it| it.wait) {
                Some(Wait::Watermark) => Ways::new(Some(own), None, true),
                Some(Wait::Match) => Ways::new(Some(own), Some(own + 1), true),
                // An older result of a key must not pass a newer one.
                Some(Wait::Timer) => input.as_one(input.of(None), true),
                Some(Wait::Answer | Wait::Turn) => input.as_one(own, false),
                None if is_mixed => input.as_one(input.of(None), may_be_released),
                None => input,
            };
            known.insert(port, ways);
        }
        known.remove(&port).expect("it is the last")
    }
}

/// The upstreams that may send a task released records, in the order of its [marks](tarn_plan::program::StepInput::release_marks).
///
/// Each comes with all those that go by the same sources, since their watermarks get as far with no more input. A record never
/// waits for any other, whose input may be quiet.
#[derive(Default)]
pub(crate) struct Releasers(Vec<(VertexId, Vec<VertexId>)>);

impl Releasers {
    pub fn of(graph: &Graph, vertex: VertexId) -> Releasers {
        let edges = graph.vertices[vertex.0].edges_in.iter().filter(|it| graph.ways_to(it.port).may_be_released);
        let sources_of = |sender| Vec::from_iter(graph.timed_sources().filter(|it| graph.reaches(*it, sender)));
        let senders = BTreeMap::from_iter(edges.map(|edge| (edge.from, sources_of(edge.from))));
        let peers = |own| Vec::from_iter(senders.iter().filter(|(_, sources)| *sources == own).map(|(it, _)| *it));
        Releasers(senders.iter().map(|(sender, sources)| (*sender, peers(sources))).collect())
    }

    pub fn marks(&self, all: &Watermarks) -> Vec<u64> {
        let time_us = |vertex: &VertexId| all.of(&[*vertex]).map_or(0, |it| it.backlog.released_us);
        self.0.iter().map(|(_, peers)| peers.iter().map(time_us).min().unwrap_or(0)).collect()
    }

    /// Of all the `marks`, that of `sender`.
    pub fn mark_us(&self, marks: &[u64], sender: VertexId) -> u64 {
        let place = self.0.iter().position(|(vertex, _)| *vertex == sender);
        place.and_then(|place| marks.get(place)).copied().unwrap_or(u64::MAX)
    }
}
