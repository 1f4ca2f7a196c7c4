//! Keeps a stream's lag while it is idle.
//!
//! The watermark does not wait for an idle stream, and follows the others by their own lags. So a rare stream with a long
//! lag would be late whenever it woke. But its records can only be so far behind the present, which the other streams show.
//! So while it is idle, their watermarks count as if they had its lag, and only in the vertex where they meet it.

use crate::api::time::{Watermarks, micros};
use crate::plan::graph::Graph;
use std::collections::BTreeMap;
use tarn_protocol::{VertexId, Watermark};

/// Those of a vertex's upstreams. It is empty unless one that may go idle has a longer lag than another.
pub(crate) struct IdleLags(BTreeMap<VertexId, Lags>);

#[derive(Clone, Copy, Default)]
struct Lags {
    /// The longest of the sources whose records come this way, and of those among them that may go idle.
    any_us: u64,
    idle_us: u64,
}

impl IdleLags {
    pub fn of(graph: &Graph, vertex: VertexId) -> IdleLags {
        let mut upstreams = BTreeMap::<VertexId, Lags>::new();
        for edge in &graph.vertices[vertex.0].edges_in {
            // A change that counts from its arrival cannot be late.
            let sources =
                graph.ports.sources_up_to([(edge.port, vertex)], |port| graph.ports.changelogs.contains(port));
            let sources = sources.into_iter().map(|source| graph.renumbered[source.0]);
            let timings = sources.filter(|it| !graph.hands_over(*it)).filter_map(|it| graph.vertices[it.0].watermarks);
            for Watermarks { lag, idle_after, .. } in timings {
                let Lags { any_us, idle_us } = upstreams.entry(edge.from).or_default();
                *any_us = micros(lag).max(*any_us);
                *idle_us = idle_after.map_or(0, |_| micros(lag)).max(*idle_us);
            }
        }
        let longest_us = upstreams.values().map(|it| it.idle_us).max().unwrap_or(0);
        IdleLags(if upstreams.values().any(|it| it.any_us < longest_us) { upstreams } else { BTreeMap::new() })
    }

    /// What a task is to go by in place of `heard`, which comes of `all`.
    pub fn restrain(&self, heard: Watermark, all: &tarn_protocol::Watermarks) -> Watermark {
        let each = || self.0.iter().filter_map(|(upstream, lags)| Some((all.of(&[*upstream])?, lags)));
        let Some(owed_us) = each().filter(|(it, _)| it.is_idle).map(|(_, lags)| lags.idle_us).max() else {
            return heard;
        };
        let lowered = each().map(|(it, lags)| Watermark {
            time_us: it.time_us.saturating_sub(owed_us.saturating_sub(lags.any_us)),
            ..it
        });
        let ceiling = lowered.fold(Watermark::ABSENT, Watermark::beside);
        Watermark { time_us: heard.time_us.min(ceiling.time_us), ..heard }
    }
}

impl Graph {
    /// Whether a source of a later turn carries event time on from this one.
    pub fn hands_over(&self, source: VertexId) -> bool {
        let turn_of = |source: &VertexId| self.vertices[source.0].turn.number;
        self.timed_sources_met(source, |_| true).iter().any(|other| turn_of(other) > turn_of(&source))
    }
}
