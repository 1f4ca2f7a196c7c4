//! Keeps a backfill's records from meeting their table's future.
//!
//! Changes and records come in the order of their times. But a sort or a window holds records until the watermark moves,
//! which it does once a round. So the changes for a join behind such a stage wait as long, and the stage is taken through
//! the round's time one instant after another. What it gives bears that [instant](super::wire::Moment::event_us).

use super::joins::{self, Join};
use super::wire::Moment;
use crate::plan::graph::Graph;
use crate::plan::waits::Waiter;
use std::collections::{BTreeSet, VecDeque};
use tarn_protocol::VertexId;

/// The changes that wait in one task.
pub(super) struct Changes {
    /// The vertices whose frames wait.
    senders: BTreeSet<VertexId>,
    /// Whether the records for them wait in this very task, and not in an earlier one.
    pub follow_own_stage: bool,
    /// Whether a later task needs the instants of what this one gives.
    pub gives_instants: bool,
    /// Each frame with its time.
    waiting: VecDeque<(u64, VertexId, Vec<u8>)>,
}

impl Changes {
    pub fn new(graph: &Graph, own: VertexId) -> Changes {
        let (ports, renumbered) = (&graph.ports, |vertex: &VertexId| graph.renumbered[vertex.0]);
        let (mut senders, mut follow_own_stage, mut is_before_join) = (BTreeSet::new(), false, false);
        let holder = |waiter: &Waiter| waiter.wait.ends_only_by_watermark().then(|| renumbered(&waiter.vertex));
        for Join { vertex, records, changes, .. } in &ports.joins {
            let (records, changes) = (ports.up_to(*records), ports.up_to(*changes));
            let holders = BTreeSet::from_iter(records.iter().filter_map(|it| holder(ports.waiters.get(it)?)));
            if renumbered(vertex) != own {
                is_before_join |= holders.contains(&own);
            } else if !holders.is_empty() {
                // A frame waits whole, so one that brings records too cannot.
                senders.extend(&joins::senders(graph, own, &changes) - &joins::senders(graph, own, &records));
                follow_own_stage |= holders.contains(&own);
            }
        }
        let holds = ports.waiters.values().any(|it| holder(it) == Some(own));
        let is_before_features = holds && graph.onward_from(own).skip(1).any(|later| later.wants_order);
        Changes {
            senders,
            follow_own_stage,
            gives_instants: is_before_join || is_before_features,
            waiting: VecDeque::new(),
        }
    }

    /// Takes a frame, if it must wait. None does before the first record that has a time.
    pub fn keeps(&mut self, moment: Moment, from: VertexId, frame: &[u8]) -> bool {
        let keeps = moment.serial > 0 && self.senders.contains(&from);
        let time_us = [moment.event_us, moment.passed_us].into_iter().find(|it| *it > 0).unwrap_or(moment.clock_us);
        self.waiting.extend(keeps.then(|| (time_us, from, frame.to_vec())));
        keeps
    }

    pub fn next_us(&self) -> Option<u64> {
        self.waiting.front().map(|(time_us, ..)| *time_us)
    }

    /// The first frame, if it is no later than `time_us`.
    pub fn take_through(&mut self, time_us: u64) -> Option<(VertexId, Vec<u8>)> {
        self.waiting.pop_front_if(|(at_us, ..)| *at_us <= time_us).map(|(_, from, frame)| (from, frame))
    }
}
