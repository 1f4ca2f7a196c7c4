//! Which stages are known to mean the same thing by a key.
//!
//! A `key_by` is any function, so nothing says that card 4000 is not terminal 4000. Stages share a *kind* of key only if
//! records pass between them with no new one.

use crate::plan::graph::Graph;
use std::collections::BTreeSet;
use tarn_plan::edit::KeyKind;

impl Graph {
    pub(super) fn key_kind(&self, stage: &str) -> KeyKind {
        if let Some(endpoint) = self.endpoint_of_ids(stage) {
            return KeyKind::Own(endpoint.to_owned());
        }
        if self.replicas.contains_key(stage) {
            return KeyKind::Own(stage.to_owned());
        }
        let links = self.key_links();
        let mut related = BTreeSet::from([self.vertex_with(stage).0]);
        while let Some(link) = links.iter().find(|[one, other]| related.contains(one) != related.contains(other)) {
            related.extend(link);
        }
        KeyKind::Shared(*related.first().expect("it has the stage's own vertex"))
    }

    /// Pairs of vertices with the same keys. A source that keeps its own rows is given their keys as a join has them.
    fn key_links(&self) -> Vec<[usize; 2]> {
        let edges =
            self.vertices.iter().enumerate().flat_map(|(to, it)| it.edges_in.iter().map(move |edge| (edge, to)));
        let kept = edges.filter(|(edge, _)| edge.keeps_key).map(|(edge, to)| [edge.from.0, to]);
        let joined = self.joined_tables.iter().map(|stages| stages.each_ref().map(|stage| self.vertex_with(stage).0));
        let keeps_rows = |vertex: usize| {
            self.vertices[vertex].stages().any(|stage| self.editors.get(stage).is_some_and(|it| it.has_entries()))
        };
        kept.chain(joined.filter(|[table, _]| keeps_rows(*table))).collect()
    }
}
