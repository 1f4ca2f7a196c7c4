//! The stages in which records wait. Whatever must know whether the records at a port may have waited, and why, asks here.

use crate::api::time::micros;
use crate::plan::graph::Graph;
use crate::plan::ports::Ports;
use tarn_protocol::VertexId;

/// Why records may wait for long in a stage.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Wait {
    /// All that it gives has waited for the watermark.
    Watermark,
    /// It gives some records at once, and others once the watermark shows that nothing matches them.
    Match,
    /// It gives records at once or from timers, by the clock or by the watermark. Only a run shows which.
    Timer,
    Answer,
    Turn,
}

/// A stage in which the records that it gives may have waited.
pub(crate) struct Waiter {
    pub stage: String,
    /// As it was numbered at first.
    pub vertex: VertexId,
    pub wait: Wait,
}

impl Wait {
    /// Whether the watermark may be what ends it. The record then has a [timed](crate::step::Keys::add_timed) key.
    pub fn may_end_by_watermark(self) -> bool {
        matches!(self, Wait::Watermark | Wait::Match | Wait::Timer)
    }

    /// Whether nothing else does.
    pub fn ends_only_by_watermark(self) -> bool {
        matches!(self, Wait::Watermark | Wait::Match)
    }
}

impl Ports {
    /// The stages in which the records at `port`, or those that they come of, may have waited.
    pub fn waiters_before(&self, port: usize) -> impl Iterator<Item = &Waiter> {
        self.up_to(port).into_iter().filter_map(|it| self.waiters.get(&it))
    }
}

impl Graph {
    /// How far the watermark of `vertex` is behind the present, in a live job with no delays.
    pub fn lag_us(&self, vertex: VertexId) -> u64 {
        let sources = self.timed_sources().filter(|source| self.reaches(*source, vertex));
        sources.filter_map(|source| self.vertices[source.0].watermarks).map(|it| micros(it.lag)).max().unwrap_or(0)
    }
}
