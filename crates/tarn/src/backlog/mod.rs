//! Merging a backlog by time, so that `features` get its records in the order that they would have had live.
//!
//! Live, records come in nearly the order of their times, because each is read as soon as it is written. In a backlog
//! every partition and every task goes at its own pace. So once a partition is behind, the sources that feed `features`
//! give each record a *moment*, and say in their [watermarks](tarn_protocol::Backlog) how far their unread input has come
//! ([`reading`]). Each task on the way holds such records back until no earlier one is unread ([`lanes`]).
//!
//! The sources read up to one time, and none beyond it ([`horizon`]). So a stop has a point at which nothing is held.
//!
//! What a watermark releases, as from a sort or a window, has the moment at which a prompt watermark would have done so. Any
//! jump of the watermark would upset that order, so these records are merged always, and not only in a backlog ([`ways`]).
//!
//! The records of one partition or one task form a *lane*, and never pass one another. So the merge gives only orders
//! that could have come about without it, and a wrong moment can cost nothing but the benefit. A live record has no
//! moment, and waits for nothing but its lane.

pub(crate) mod horizon;
mod lane;
pub(crate) mod lanes;
pub(crate) mod reading;
pub(crate) mod ways;

use crate::api::stream::Stream;
use crate::api::time::micros;
use crate::encoding::{Data, put_number, take_number};
use crate::plan::flow::{Feed, Flow};
use crate::plan::graph::{Graph, Vertex};
use crate::step::pipe::Tag;
use crate::step::{KeyId, Step};
use serde::{Deserialize, Serialize};
use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tarn_plan::program::{BEHIND_AFTER, StepInput};
use tarn_protocol::{Backlog, BacklogCause, VertexId, Watermark};
use ways::Ways;

/// How many neighbours decide on the time at a place in a lane. Under half of them may have any time at all.
pub(crate) const NEIGHBOURS: usize = 15;

/// A record's time, if the record is of the type that the function takes.
pub(crate) type AnyTimeOf = Arc<dyn Fn(&dyn Any) -> Option<u64> + Send + Sync>;

/// When a live job with no delays would have a record.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Moment {
    /// It is 0 for a live record.
    pub time_us: u64,
    /// A watermark that may pass while the record waits: that of its partition before it, or else 0.
    pub watermark_us: u64,
    /// The watermark that has released it, if its sender's will get as far with no more input. Otherwise it is 0.
    pub due_us: u64,
}

/// What a record carries in a frame on the way to `features`.
#[derive(Clone, Copy, Default)]
pub(crate) struct Place {
    /// The number of its partition, or of the task that sent it. Above that are the bits of its [way](Ways).
    pub lane: u64,
    pub moment: Moment,
}

/// Those of one step's records.
#[derive(Default)]
pub(crate) struct Moments<'a> {
    of_inputs: Vec<Moment>,
    /// The times of the records that lookups have let go, by the mentions of their keys, which rise.
    of_answered: Vec<(usize, u64)>,
    releases: Option<&'a Releases>,
    /// The step's watermark, before any held record has lowered it.
    told: Watermark,
    /// All that a watermark of this time releases has come to the task.
    arrived_us: u64,
    /// The same has left its lanes.
    pub passed_on_us: u64,
    /// In a source, the partition that the step is at, and the times that it has read there.
    run: (u32, reading::Times),
}

/// What a task's watermark releases on the way to `features`.
pub(crate) struct Releases {
    /// The stations whose records it releases, each with their way.
    pub stations: BTreeMap<usize, u64>,
    pub lag_us: u64,
}

impl<'a> Moments<'a> {
    pub fn new(input: &StepInput<'_>, releases: Option<&'a Releases>) -> Moments<'a> {
        // The task's own stages release only as far as its watermark, which may wait for another branch of a sender.
        let mark_us = input.release_marks.iter().min().filter(|_| releases.is_none());
        let arrived_us = input.watermark.time_us.max(mark_us.copied().unwrap_or(0));
        Moments { told: input.watermark, arrived_us, passed_on_us: arrived_us, releases, ..Moments::default() }
    }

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

    /// The moment of what the watermark releases once it has reached `due_us`.
    fn of_release_us(&self, due_us: u64) -> Option<u64> {
        Some(due_us.saturating_add(self.releases?.lag_us).min(Backlog::DELAYED_US))
    }

    /// How far the task's part in a merge has come, if its input has come to `backlog`, and the first record that waits in it
    /// for the watermark is due at `due_us`.
    pub fn unread_us(&self, backlog: Backlog, due_us: impl FnOnce() -> Option<u64>) -> u64 {
        // What the whole backlog has not made due waits for live input, and a merge must not.
        let is_awaited = |due_us: &u64| backlog.unread_us < Backlog::ALL_READ_US || *due_us <= self.told.time_us;
        let awaited_us = backlog.is_under_way().then(due_us).flatten().filter(is_awaited);
        awaited_us
            .and_then(|it| self.of_release_us(it))
            .map_or(backlog.unread_us, |it| backlog.unread_us.min(it.max(1)))
    }
}

impl Moment {
    fn at(time_us: u64) -> Moment {
        Moment { time_us, ..Moment::default() }
    }

    /// That of one of the step's records.
    #[inline]
    fn of(step: &Step<'_>, tag: Tag) -> Moment {
        let moments = &step.moments;
        if let Some(due_us) = step.keys.time_us(tag.key).map(|time_us| time_us.saturating_add(1)) {
            return moments.of_release_us(due_us).map(|it| Moment { due_us, ..Moment::at(it) }).unwrap_or_default();
        }
        if let Some(time_us) = moments.answered_us(tag.key) {
            return Moment::at(time_us);
        }
        // A step first mentions the key of each record of its frames, and a stage may change a rank but keep that mention.
        let by_key = moments.of_inputs.get(tag.key.index()).filter(|_| step.input.messages.is_empty());
        by_key.or_else(|| moments.of_inputs.get(tag.rank.input()?)).copied().unwrap_or_default()
    }

    /// That of a record which is not to wait for its sender's watermark. Only a merge gives that an order.
    #[inline]
    pub fn in_backlog(step: &Step<'_>, tag: Tag) -> Moment {
        Moment::of(step, tag).without_due(step)
    }

    #[inline]
    fn without_due(self, step: &Step<'_>) -> Moment {
        let is_merged = self.due_us == 0 || step.moments.told.backlog.is_under_way();
        if is_merged { Moment { due_us: 0, ..self } } else { Moment::default() }
    }
}

impl Place {
    /// That of a record which has come by one of `ways`, and leaves the task with this index.
    #[inline]
    pub fn of(step: &Step<'_>, tag: Tag, task: u32, ways: &Ways) -> Place {
        let sender = tag.rank.input().and_then(|it| step.input.messages.get(it)).map_or(task, |it| it.partition);
        let releaser = step.moments.releases.and_then(|it| it.stations.get(&step.keys.releaser(tag.key)?));
        let (way, moment) = (ways.of(releaser.copied()), Moment::of(step, tag));
        let is_passed = ways.may_be_released && moment.due_us <= step.moments.arrived_us;
        Place {
            lane: way << u32::BITS | u64::from(sender),
            moment: if is_passed { moment } else { moment.without_due(step) },
        }
    }

    pub fn put(self, frame: &mut Vec<u8>) {
        put_number(self.lane, frame);
        put_number(self.moment.time_us, frame);
        if self.moment.time_us > 0 {
            put_number(self.moment.watermark_us, frame);
            put_number(self.moment.due_us, frame);
        }
    }

    pub fn take(frame: &mut &[u8]) -> Option<Place> {
        let (lane, time_us) = (take_number(frame)?, take_number(frame)?);
        let (watermark_us, due_us) = if time_us > 0 { (take_number(frame)?, take_number(frame)?) } else { (0, 0) };
        Some(Place { lane, moment: Moment { time_us, watermark_us, due_us } })
    }
}

/// Whether a record with this moment is live, beside history that is being sent. Only history waits for history.
fn is_beside_history(step: &Step<'_>, time_us: u64) -> bool {
    step.moments.told.backlog.cause == BacklogCause::History
        && time_us.abs_diff(step.input.clock_us) <= micros(BEHIND_AFTER)
}

/// Of up to [`NEIGHBOURS`] times. Between two, it is the later.
fn median_us(times_us: impl Iterator<Item = u64>) -> Option<u64> {
    let mut times_us = smallvec::SmallVec::<[u64; NEIGHBOURS]>::from_iter(times_us.take(NEIGHBOURS));
    let middle = times_us.len() / 2;
    (!times_us.is_empty()).then(|| *times_us.select_nth_unstable(middle).1)
}

impl<T: Data, K: Data> Stream<T, K> {
    /// Has backlogs merged on their way to the next stage of the stream that this gives, which goes by these times.
    pub(crate) fn merge_backlogs(&self, time_us_of: impl Fn(&T) -> Option<u64> + Send + Sync + 'static) -> Self {
        let graph = &mut *self.graph.borrow_mut();
        let feeds = self.flow.feeds();
        let stream = match graph.home_of_several_ways(&feeds) {
            // Only records that enter a task are merged.
            Some(home) => {
                let parallelism = graph.vertices[home.0].parallelism;
                let next = graph.add_vertex(Vertex { parallelism, ..Vertex::default() });
                graph.paths.note_unasked(next);
                Stream::new(&self.graph, vec![Flow::new(feeds).place_in(graph, next)])
            }
            None => self.clone(),
        };
        let feed = stream.flow.place(graph);
        graph.vertices[feed.port.vertex.0].wants_order = true;
        let time_of: AnyTimeOf = Arc::new(move |record| time_us_of(record.downcast_ref()?));
        graph.ports.ordered_inputs.insert(feed.port.number);
        for port in graph.ports.unchanged_up_to(feed.port.number) {
            graph.ports.times_of.entry(port).or_insert_with(|| time_of.clone());
        }
        for source in graph.ports.sources_of(&[feed], |port| graph.ports.may_change_records(*port)) {
            graph.vertices[source.0].later_time_of.get_or_insert_with(|| time_of.clone());
        }
        stream
    }
}

impl Graph {
    /// The vertex in which all of `feeds` would stay, if their records have come through it by several ways.
    fn home_of_several_ways<T>(&self, feeds: &[Feed<T>]) -> Option<VertexId> {
        let home = feeds[0].port.vertex;
        let ways = BTreeSet::from_iter(feeds.iter().flat_map(|feed| self.ways_to(feed.port.number).numbers()));
        (ways.len() > 1 && feeds.iter().all(|feed| feed.route.may_stay() && feed.port.vertex == home)).then_some(home)
    }

    /// The way of what the watermark releases at `port`, if that is a stage's output and goes on to `features`.
    pub fn way_of_releases(&self, port: usize) -> Option<u64> {
        let is_released = self.ports.waiters.get(&port).is_some_and(|it| it.wait.may_end_by_watermark());
        (is_released && self.ports.leads_to_ordered_input(port)).then(|| self.ways_to(port).own())
    }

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
