//! When a backfill's task moves its watermark, and which moment it gives to what that releases.
//!
//! As in a live job with no delays, the watermark is the moment less the lag. So an event-time timer is a timer that is due
//! one lag after its time, and takes its turn among the task's inputs and its timers by the clock.
//!
//! That needs records which come at their moments. A real service or a `reorder` gives them later, by no known delay. So a task
//! behind one takes all of a round's input first, and only then moves its watermark, though still from timer to timer.

use super::wire::{Moment, Setup, Stub};
use crate::plan::graph::Graph;
use crate::plan::waits::{Wait, Waiter};
use tarn_protocol::VertexId;

pub(super) struct Pace {
    lag_us: u64,
    step_us: u64,
    now_us: u64,
    /// Whether the watermark follows the moments of the inputs.
    pub is_prompt: bool,
    /// Whether the task puts the answers of its own lookups in order again, for features.
    pub sorts_answers: bool,
}

impl Pace {
    pub fn new(graph: &Graph, setup: &Setup, vertex: VertexId) -> Pace {
        Pace {
            lag_us: graph.lag_us(vertex),
            step_us: setup.clock_step_us,
            now_us: setup.now_us,
            is_prompt: delays_of(graph, setup, vertex).next().is_none(),
            sorts_answers: sorted_lookups(graph, setup, vertex).next().is_some(),
        }
    }

    /// The moment at which the watermark reaches `due_us`.
    pub fn release_of(&self, due_us: u64) -> Moment {
        let least_us = due_us.saturating_add(self.lag_us).saturating_add(self.step_us - 1);
        let time_us = least_us.checked_next_multiple_of(self.step_us).unwrap_or(u64::MAX);
        let event_us = self.watermark_by(time_us).saturating_sub(1);
        Moment { time_us, serial: 0, event_us, clock_us: time_us.min(self.now_us) }
    }

    /// The watermark after a step at `moment`. A timer by the clock comes before all that is released at its time.
    pub fn watermark_at(&self, moment: Moment) -> u64 {
        let is_before_releases = moment.serial == 0 && moment.event_us == 0;
        self.watermark_by(moment.time_us.saturating_sub(is_before_releases.into()))
    }

    /// The rows of a moment may be almost a step earlier than that.
    fn watermark_by(&self, time_us: u64) -> u64 {
        (time_us - time_us % self.step_us).saturating_sub(self.step_us - 1).saturating_sub(self.lag_us)
    }
}

/// Whether it is a lookup that has no stub.
pub(super) fn calls_service(setup: &Setup, waiter: &Waiter) -> bool {
    waiter.wait == Wait::Answer && matches!(setup.stubs.get(&waiter.stage), None | Some(Stub::ReadsOnly))
}

/// The stages that keep `vertex` from being [prompt](Pace::is_prompt). No vertex is that behind one which is not.
pub(super) fn delays_of<'a>(graph: &'a Graph, setup: &'a Setup, vertex: VertexId) -> impl Iterator<Item = &'a Waiter> {
    let feeders = (0..=vertex.0).map(VertexId).filter(move |it| graph.reaches(*it, vertex));
    feeders.flat_map(move |feeder| {
        let earlier = graph.vertices[feeder.0].edges_in.iter().flat_map(|edge| graph.ports.waiters_before(edge.port));
        let delays = earlier.filter(|it| it.wait == Wait::Turn || calls_service(setup, it));
        delays.chain(sorted_lookups(graph, setup, feeder))
    })
}

/// The lookups of real services in `vertex` whose records wait for the watermark there too, and then go on to features.
fn sorted_lookups<'a>(graph: &'a Graph, setup: &'a Setup, vertex: VertexId) -> impl Iterator<Item = &'a Waiter> {
    let (ports, is_own) = (&graph.ports, move |it: &Waiter| graph.renumbered[it.vertex.0] == vertex);
    let sorts = ports.waiters.iter().filter(move |(_, it)| is_own(it) && it.wait == Wait::Watermark);
    let earlier = sorts
        .filter(|(port, _)| ports.leads_to_ordered_input(**port))
        .flat_map(|(port, _)| ports.waiters_before(*port));
    earlier.filter(move |it| is_own(it) && calls_service(setup, it))
}
