//! When a source task reads: not before its turn, and not too far ahead of the others in event time.

use crate::plan::graph::{Graph, Wiring};
use crate::plan::loading::Turn;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use tarn_plan::program::Pace;
use tarn_protocol::{VertexId, Watermark, Watermarks};

/// How many records an aligned task may have read beyond the watermark, shared equally among its partitions. Each costs
/// a timer in memory. A bound in event time would suit only one rate of records, and so would need a setting.
pub(crate) const AHEAD_RECORDS_MAX: usize = 1 << 17;
const BATCH_RECORDS_MAX: usize = 1024;

pub(crate) struct Pacing {
    pub turn: Turn,
    pub has_started: bool,
    /// Whether a later source carries event time on from it.
    pub hands_over: bool,
    /// If so, whether a stage that no later source feeds still goes by its watermark.
    pub has_own_readers: bool,
    /// Whether that holds of any source that it carries event time on from.
    pub predecessors_go_on: bool,
    /// The timed sources of earlier turns that it carries event time on from.
    predecessors: Vec<VertexId>,
    /// The sources whose records are sorted together with its own, itself among them. If none, it is not aligned.
    group: Vec<VertexId>,
    /// Their watermark.
    pub group_us: u64,
    /// By partition. It is lost with the primary, and a new one may read as much again.
    leads: BTreeMap<u32, Lead>,
}

/// What has been read from a partition, and the watermark has not yet reached.
#[derive(Default)]
pub(crate) struct Lead {
    /// For each batch, the median of the watermarks that its records would make, and their number. By the median, a few
    /// records from the far future do not stop a partition, and a few from long ago do not let it race.
    batches: BinaryHeap<Reverse<(u64, usize)>>,
    /// The watermarks of the records that are in no batch yet.
    latest: Vec<u64>,
    count: usize,
}

/// Whether a stage goes by the watermark of `source`, and by that of no source of a later turn.
fn keeps_own_readers(graph: &Graph, source: VertexId) -> bool {
    let mut later = graph.timed_sources_met(source, |_| true);
    later.retain(|other| graph.vertices[other.0].turn.number > graph.vertices[source.0].turn.number);
    let mut readers = (0..graph.vertices.len()).filter(|index| graph.vertices[*index].reads_watermark).map(VertexId);
    readers.any(|reader| graph.reaches(source, reader) && !later.iter().any(|other| graph.reaches(*other, reader)))
}

impl Pacing {
    pub fn new(wiring: &Wiring<'_>) -> Pacing {
        let (graph, own) = (wiring.graph, wiring.setting.vertex);
        let (turn, turn_of) = (graph.vertices[own.0].turn, |source: &VertexId| graph.vertices[source.0].turn.number);
        let (met, mut group) = (graph.timed_sources_met(own, |_| true), graph.timed_sources_met(own, |it| it.sorts));
        let hands_over = graph.hands_over(own);
        let has_own_readers = hands_over && keeps_own_readers(graph, own);
        // Unless it hands over, a partition that has been loaded and is quiet would keep the rest from their end.
        group.retain(|source| turn_of(source) == turn.number && hands_over == turn.is_awaited);
        let predecessors = Vec::from_iter(met.into_iter().filter(|source| turn_of(source) < turn.number));
        let predecessors_go_on = predecessors.iter().any(|source| keeps_own_readers(graph, *source));
        let has_started = turn.number == 0;
        Pacing {
            turn,
            has_started,
            hands_over,
            has_own_readers,
            predecessors_go_on,
            predecessors,
            group,
            group_us: 0,
            leads: BTreeMap::new(),
        }
    }

    /// A record has been read that would give its partition this watermark.
    pub fn count(&mut self, partition: u32, watermark_us: u64) {
        if !self.group.is_empty() {
            self.leads.entry(partition).or_default().count(watermark_us);
        }
    }

    /// Whether other partitions may be paused until one with this watermark has been read further.
    pub fn waits_for(&self, watermark: &Watermark) -> bool {
        !self.group.is_empty() && !watermark.is_idle && watermark.time_us <= self.group_us
    }

    pub fn pace(&mut self, all: &Watermarks, partitions: &BTreeMap<u32, Watermark>) -> Pace {
        if !self.has_started {
            let news = all.of(&self.predecessors).zip(all.loaded());
            return Pace::Waiting(news.map(|(watermark, loaded)| {
                // What a history has had since its end says nothing of this source.
                let time_us = if watermark.loaded == Watermark::GOES_ON { 0 } else { watermark.time_us };
                Watermark { loaded, time_us, ..watermark }
            }));
        }
        self.group_us = all.of(&self.group).map_or(self.group_us, |watermark| watermark.time_us);
        let mut paused = Vec::new();
        for (partition, lead) in &mut self.leads {
            // The watermark does not wait for an idle partition, and so might never catch up with it.
            if partitions.get(partition).is_none_or(|watermark| watermark.is_idle) {
                *lead = Lead::default();
            } else if lead.beyond(self.group_us) * partitions.len() >= AHEAD_RECORDS_MAX {
                paused.push(*partition);
            }
        }
        Pace::Reading { paused }
    }
}

impl Lead {
    pub fn count(&mut self, time_us: u64) {
        self.latest.push(time_us);
        if self.latest.len() == BATCH_RECORDS_MAX {
            self.close_batch();
        }
    }

    pub fn len(&self) -> usize {
        self.count + self.latest.len()
    }

    fn close_batch(&mut self) {
        let count = self.latest.len();
        if count > 0 {
            self.batches.push(Reverse((*self.latest.select_nth_unstable(count / 2).1, count)));
            self.count += count;
            self.latest.clear();
        }
    }

    pub fn beyond(&mut self, watermark_us: u64) -> usize {
        self.close_batch();
        while let Some(&Reverse((_, count))) = self.batches.peek().filter(|batch| batch.0.0 <= watermark_us) {
            self.batches.pop();
            self.count -= count;
        }
        self.count
    }
}
