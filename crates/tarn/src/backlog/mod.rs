//! Merging a backlog by time, so that `features` get its records in the order that they would have had live.
//!
//! Live, records come in nearly the order of their times, because each is read as soon as it is written. In a backlog
//! every partition and every task goes at its own pace. So once a partition is behind, the sources that feed `features`
//! give each record a *moment*, and say in their [watermarks](tarn_protocol::Backlog) how far their unread input has come
//! ([`reading`]). Each task on the way holds such records back until no earlier one is unread ([`lanes`]).
//!
//! The records of one partition or one task form a *lane*, and never pass one another. So the merge gives only orders
//! that could have come about without it, and a wrong moment can cost nothing but the benefit. A live record has no
//! moment, and waits for nothing but its lane.

pub(crate) mod lanes;
pub(crate) mod reading;

use crate::api::stream::Stream;
use crate::encoding::{Data, put_number, take_number};
use crate::plan::graph::Graph;
use crate::step::pipe::Tag;
use crate::step::{KeyId, Step};
use serde::{Deserialize, Serialize};
use std::any::Any;
use std::sync::Arc;
use tarn_protocol::VertexId;

/// How many neighbours decide on the time at a place in a lane. Under half of them may have any time at all.
const NEIGHBOURS: usize = 15;

/// A record's time, if the record is of the type that the function takes.
pub(crate) type AnyTimeOf = Arc<dyn Fn(&dyn Any) -> Option<u64> + Send + Sync>;

/// When a record of a backlog happened.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Moment {
    /// It is 0 for a live record.
    pub time_us: u64,
    /// A watermark that may pass while the record waits: that of its partition before it, or else 0.
    pub watermark_us: u64,
}

/// What a record carries in a frame on the way to `features`.
#[derive(Clone, Copy, Default)]
pub(crate) struct Place {
    /// The number of its partition, or of the task that sent it.
    pub lane: u32,
    pub moment: Moment,
}

/// Those of one step's records.
#[derive(Default)]
pub(crate) struct Moments {
    of_inputs: Vec<Moment>,
    /// The times of the records that lookups have let go, by the mentions of their keys, which rise.
    of_answered: Vec<(usize, u64)>,
    /// For what comes of no input, such as a timer's result: how far the task's merge has come, or 0 if there is none.
    reached_us: u64,
    /// In a source, the partition that the step is at, and the times that it has read there.
    run: (u32, reading::Times),
}

impl Moments {
    pub fn set(&mut self, input: usize, moment: Moment) {
        self.of_inputs.resize(self.of_inputs.len().max(input + 1), Moment::default());
        self.of_inputs[input] = moment;
    }

    pub fn set_answered(&mut self, key: KeyId, time_us: u64) {
        self.of_answered.push((key.index(), time_us));
    }

    fn answered_us(&self, key: KeyId) -> Option<u64> {
        let place = self.of_answered.binary_search_by_key(&key.index(), |(index, _)| *index).ok()?;
        Some(self.of_answered[place].1)
    }
}

impl Place {
    /// That of a record which leaves the task with this index.
    pub fn of(step: &Step<'_>, tag: Tag, task: u32) -> Place {
        let (input, Moments { of_inputs, reached_us, .. }) = (tag.rank.input(), &step.moments);
        let lane = input.and_then(|it| step.input.messages.get(it)).map_or(task, |fetched| fetched.partition);
        let moment = match (step.keys.time_us(tag.key), input) {
            _ if let Some(time_us) = step.moments.answered_us(tag.key) => Moment { time_us, watermark_us: 0 },
            (Some(time_us), _) if *reached_us > 0 => Moment { time_us, watermark_us: 0 },
            (_, Some(input)) => of_inputs.get(input).copied().unwrap_or_default(),
            _ => Moment { time_us: *reached_us, watermark_us: 0 },
        };
        Place { lane, moment }
    }

    pub fn put(self, frame: &mut Vec<u8>) {
        put_number(self.lane.into(), frame);
        put_number(self.moment.time_us, frame);
        if self.moment.time_us > 0 {
            put_number(self.moment.watermark_us, frame);
        }
    }

    pub fn take(frame: &mut &[u8]) -> Option<Place> {
        let (lane, time_us) = (take_number(frame)?.try_into().ok()?, take_number(frame)?);
        let watermark_us = if time_us > 0 { take_number(frame)? } else { 0 };
        Some(Place { lane, moment: Moment { time_us, watermark_us } })
    }
}

/// Of up to [`NEIGHBOURS`] times. Between two, it is the later.
fn median_us(times_us: impl Iterator<Item = u64>) -> Option<u64> {
    let mut times_us = smallvec::SmallVec::<[u64; NEIGHBOURS]>::from_iter(times_us.take(NEIGHBOURS));
    let middle = times_us.len() / 2;
    (!times_us.is_empty()).then(|| *times_us.select_nth_unstable(middle).1)
}

impl<T: Data, K: Data> Stream<T, K> {
    /// Has backlogs merged on their way to the next stage, which goes by these times.
    pub(crate) fn merge_backlogs(&self, time_us_of: impl Fn(&T) -> Option<u64> + Send + Sync + 'static) {
        let graph = &mut *self.graph.borrow_mut();
        let feed = self.flow.place(graph);
        graph.vertices[feed.port.vertex.0].wants_order = true;
        for port in graph.ports.up_to(feed.port.number) {
            if let Some(vertex) = graph.ports.after_watermark.get(&port).map(|it| &mut graph.vertices[it.0]) {
                vertex.sorts_for_features = vertex.sorts;
            }
        }
        let time_of: AnyTimeOf = Arc::new(move |record| time_us_of(record.downcast_ref()?));
        graph.ports.ordered_inputs.insert(feed.port.number);
        for port in graph.ports.unchanged_up_to(feed.port.number) {
            graph.ports.times_of.entry(port).or_insert_with(|| time_of.clone());
        }
        for source in graph.ports.sources_of(&[feed], |port| graph.ports.may_change_records(*port)) {
            graph.vertices[source.0].later_time_of.get_or_insert_with(|| time_of.clone());
        }
    }
}

impl Graph {
    pub fn leads_to_features(&self, vertex: VertexId) -> bool {
        self.onward_from(vertex).any(|later| later.wants_order)
    }

    /// Whether this is a source whose backlog is merged. A request's caller cannot wait, and a table that is loaded first
    /// has no times.
    pub fn merges_backlog(&self, source: VertexId) -> bool {
        let vertex = &self.vertices[source.0];
        let is_table = vertex.stages().next().is_some_and(|stage| self.backfill.tables.contains(stage));
        vertex.source.is_some() && self.leads_to_features(source) && !is_table && !self.reads_requests(source)
    }

    /// Whether the times of a source's records are first known as they leave its task, and are known at every such exit.
    fn is_timed_at_exits(&self, source: VertexId) -> bool {
        let own = &self.vertices[source.0];
        let edges = self.vertices.iter().flat_map(|vertex| &vertex.edges_in);
        let mut exits = edges.filter(|edge| edge.from == source && self.ports.leads_to_ordered_input(edge.port));
        own.watermarks.is_none()
            && own.later_time_of.is_none()
            && exits.all(|edge| self.ports.times_of.contains_key(&edge.port))
    }

    /// Whether the records that come to `vertex` have [places](Place).
    pub fn has_lanes(&self, vertex: VertexId) -> bool {
        self.leads_to_features(vertex) && self.sources().any(|it| self.merges_backlog(it) && self.reaches(it, vertex))
    }

    /// The vertices in which the backlogs of these sources are merged.
    fn merging(&self, sources: &[VertexId]) -> impl Iterator<Item = VertexId> {
        let is_reached = |vertex: &VertexId| sources.iter().any(|source| self.reaches(*source, *vertex));
        (0..self.vertices.len()).map(VertexId).filter(is_reached).filter(|vertex| self.leads_to_features(*vertex))
    }

    /// The sources that take part in a merge together with `source`, which is among them.
    fn merged_with(&self, source: VertexId) -> Vec<VertexId> {
        let ends = Vec::from_iter((0..self.vertices.len()).filter(|it| self.vertices[*it].wants_order).map(VertexId));
        let meet = |one, other| ends.iter().any(|end| self.reaches(one, *end) && self.reaches(other, *end));
        let mut group = vec![source];
        let mut others = Vec::from_iter(self.sources().filter(|it| *it != source && self.merges_backlog(*it)));
        while let Some(index) = others.iter().position(|other| group.iter().any(|own| meet(*own, *other))) {
            group.push(others.remove(index));
        }
        group
    }
}
