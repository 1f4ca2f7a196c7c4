//! What the ways through a job can do to a record's lineage, which the graph shows before any record has come.

use crate::api::stream::Stream;
use crate::plan::graph::{Graph, Port};
use std::collections::BTreeSet;
use tarn_protocol::VertexId;

/// Ports go by their numbers.
#[derive(Default)]
pub(crate) struct Ways {
    /// The two outputs of each stage that has two. No record leaves by both.
    pub forks: BTreeSet<(usize, usize)>,
    /// The merges to which one record may come by both sides.
    reunions: BTreeSet<usize>,
    /// Where a step that is taken afresh, as after going back to a savepoint, may give the same record another lineage: the job's code chooses there which record
    /// releases it, or its place among the results.
    choices: BTreeSet<usize>,
}

impl<T: crate::Data, K> Stream<T, K> {
    /// Says that the stage which made this stream is among the [choices](Ways::choices).
    pub(crate) fn after_a_choice(self) -> Self {
        self.graph.borrow_mut().ports.ways.choices.insert(self.flow.feeds()[0].port.number);
        self
    }
}

impl Graph {
    /// Whether the records at `port` have the same lineages however often their messages are handled.
    pub fn has_fixed_lineages(&self, port: usize) -> bool {
        let (earlier, ways) = (self.ports.up_to(port), &self.ports.ways);
        earlier.is_disjoint(&ways.choices) && earlier.is_disjoint(&ways.reunions)
    }

    /// Notes that two ports are merged into `merged`. If their records' lineages may be equal, it gives the salt that sets
    /// those of `right` apart. No earlier merge on their way has the same.
    pub fn note_merge<L, R>(&mut self, left: Port<L>, right: Port<R>, merged: usize) -> Option<u64> {
        self.may_share_lineages((left.number, left.vertex), (right.number, right.vertex)).then(|| {
            self.ports.ways.reunions.insert(merged);
            self.ports.up_to(merged).intersection(&self.ports.ways.reunions).count() as u64
        })
    }

    /// It walks both ways back, always from the later port, until they meet or have ended.
    fn may_share_lineages(&self, one: (usize, VertexId), other: (usize, VertexId)) -> bool {
        let mut pairs = BTreeSet::from([(one.max(other), one.min(other))]);
        let stream_at = |(port, vertex): (usize, VertexId)| {
            self.vertices[vertex.0].source.as_ref().filter(|_| self.ports.links_into(port).next().is_none())
        };
        while let Some((later, earlier)) = pairs.pop_last() {
            if later == earlier || stream_at(later).is_some() && stream_at(later) == stream_at(earlier) {
                return true;
            }
            if !self.ports.ways.forks.contains(&(earlier.0, later.0)) {
                let (walked, still) = if stream_at(later).is_some() { (earlier, later) } else { (later, earlier) };
                let before = self.ports.links_into(walked.0).map(|link| (link.from, link.vertex));
                pairs.extend(before.map(|before| (before.max(still), before.min(still))));
            }
        }
        false
    }
}
