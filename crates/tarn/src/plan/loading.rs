//! Which sources are read to their end before which others start.
//!
//! Each source has a *turn*, and starts when every task of the job has applied what the sources of earlier turns held.
//! Watermarks carry that news, since they are already reported only once the records before them have been consumed.

use crate::api::stream::Stream;
use crate::encoding::Data;
use crate::plan::graph::{Graph, Vertex};
use std::collections::BTreeSet;
use tarn_protocol::{VertexId, Watermark};

/// A source's place in the order of loading. In a job that loads nothing first, all have the default.
#[derive(Clone, Copy, Default)]
pub(crate) struct Turn {
    pub number: u8,
    /// Whether other sources wait for it.
    pub is_awaited: bool,
}

/// What the description of a job has asked for.
#[derive(Default)]
pub(crate) struct LoadOrder {
    /// Each is a source that comes first, and one that comes after it.
    pairs: Vec<(VertexId, VertexId)>,
    /// The sources that come before all that are not among them.
    awaited: BTreeSet<VertexId>,
    /// Those of the last call of `load_first`.
    latest: BTreeSet<VertexId>,
    /// The timed sources that each such call added.
    histories: Vec<BTreeSet<VertexId>>,
}

/// The sources that are loaded before some source of a vertex starts, each with its name, its turn and whether it is timed.
pub(crate) struct LoadedBefore(Vec<(String, u8, bool)>);

impl LoadedBefore {
    /// The turn that must come before the vertex may release what it has inherited, given the stages that are heirs.
    ///
    /// A history that the stopped job was reading already is not waited for, or a sort would have to hold all the rest.
    /// But it is if that job was itself still waiting for it, as `former_turn` says.
    pub fn awaited_turn(&self, heirs: &BTreeSet<String>, former_turn: u8) -> u8 {
        let awaited =
            self.0.iter().filter(|(name, turn, is_timed)| *turn < former_turn || !(*is_timed && heirs.contains(name)));
        awaited.map(|(_, turn, _)| turn + 1).max().unwrap_or(0)
    }
}

impl LoadOrder {
    pub fn is_empty(&self) -> bool {
        self.awaited.is_empty()
    }

    /// The sources that were asked to come after `source`.
    pub fn sources_after(&self, source: VertexId) -> BTreeSet<VertexId> {
        self.pairs.iter().filter(|(first, _)| *first == source).map(|(_, then)| *then).collect()
    }

    pub fn add(&mut self, first: &BTreeSet<VertexId>, then: &BTreeSet<VertexId>) {
        self.awaited.extend(first);
        self.pairs.extend(first.iter().flat_map(|first| then.iter().map(|then| (*first, *then))));
    }
}

impl Graph {
    /// The tables and broadcast state that a changelog's `source` fills, or the stages with state that a history reaches.
    pub fn stages_loaded_from(&self, source: &str) -> BTreeSet<String> {
        let tables = self.succession.changelogs.iter().filter(|(_, sources)| sources.iter().any(|it| it == source));
        let tables = BTreeSet::from_iter(tables.map(|(table, _)| table.clone()));
        let history = self.load_order.awaited.iter().find(|it| self.vertices[it.0].stages().next() == Some(source));
        let Some(&history) = history.filter(|_| tables.is_empty()) else { return tables };
        let stages = self.onward_from(history).flat_map(Vertex::stages);
        stages
            .filter(|stage| *stage != source && self.succession.state.contains_key(*stage))
            .map(str::to_owned)
            .collect()
    }
}

impl<T: Data, K: 'static> Stream<T, K> {
    /// Has this stream's sources read to their end before the job's other sources start, so that state can be built
    /// from history. Streams that are marked so are loaded one after another, in the order of the calls.
    ///
    /// The end is where each partition ended when its task started. The other sources wait until every task has applied
    /// the records up to there, and lookups have been answered for them. Only a stage that waits for the watermark may
    /// still hold some. Later messages are read too, but nothing waits for them.
    ///
    /// If a timed source that starts later meets this stream, it carries event time on: its watermark starts where this
    /// stream's ended, and this stream holds the watermark back no more. The stages that only this stream feeds go on by
    /// its own watermark.
    ///
    /// ```
    /// # use tarn::{Job, format::Json, testing::TestRun};
    /// let job = Job::new("visits");
    /// let history = job.source::<String>("read-history", "history", Json).load_first();
    /// history
    ///     .key_by(|page| page.clone())
    ///     .merge(job.source::<String>("read", "visits", Json).key_by(|page| page.clone()))
    ///     .process("count", |visit, count: &mut u32, _| {
    ///         *count += 1;
    ///         visit.is_right().then_some(*count)
    ///     })
    ///     .sink("counts", Json);
    ///
    /// let mut run = TestRun::new(job, 2)?;
    /// run.send("visits", None, br#""home""#);
    /// run.send("history", None, br#""home""#);
    /// run.step()?;
    /// assert_eq!(run.take_text("counts"), ["2"]);
    /// # Ok::<(), tarn::Error>(())
    /// ```
    pub fn load_first(self) -> Self {
        let (sources, mut graph) = (self.sources(), self.graph.borrow_mut());
        let earlier = std::mem::replace(&mut graph.load_order.latest, sources.clone());
        let mut added = &sources - &earlier;
        graph.load_order.add(&earlier, &added);
        added.retain(|source| graph.vertices[source.0].watermarks.is_some());
        graph.load_order.histories.push(added);
        graph.load_order.awaited.extend(sources);
        drop(graph);
        self
    }

    /// Has the sources of this table loaded before those of `stream`. One that feeds both cannot be, and nor is a timed
    /// one, since the stages after it may be waiting for its watermark.
    pub(crate) fn load_before<U: Data, J: 'static>(&self, stream: &Stream<U, J>) {
        let mut graph = self.graph.borrow_mut();
        let mut first = graph.ports.sources_of(&self.flow.feeds(), |_| false);
        // The tables that the stream has met give it no records, so they need not wait.
        let then = graph.ports.sources_of(&stream.flow.feeds(), |port| graph.ports.changelogs.contains(port));
        first.retain(|source| !then.contains(source) && graph.vertices[source.0].watermarks.is_none());
        graph.load_order.add(&first, &then);
        let names =
            Vec::from_iter(first.iter().flat_map(|source| graph.vertices[source.0].stages().next().map(String::from)));
        graph.backfill.tables.extend(names);
    }

    /// The sources that fill this table, but for those whose records `stream` passes on. It passes on none of the tables that
    /// it has met already.
    pub(crate) fn sources_apart_from<U: Data, J: 'static>(&self, stream: &Stream<U, J>) -> BTreeSet<VertexId> {
        let ports = &self.graph.borrow().ports;
        let is_of_table = |port: &usize| ports.changelogs.contains(port) || ports.versions.contains(port);
        &self.sources() - &ports.sources_of(&stream.flow.feeds(), is_of_table)
    }

    pub(crate) fn sources(&self) -> BTreeSet<VertexId> {
        let (graph, feeds) = (self.graph.borrow(), self.flow.feeds());
        graph.sources().filter(|source| feeds.iter().any(|feed| graph.reaches(*source, feed.port.vertex))).collect()
    }
}

impl Graph {
    /// The highest turn of the sources that feed `vertex`.
    pub fn last_turn(&self, vertex: VertexId) -> u8 {
        let feeding = self.sources().filter(|source| self.reaches(*source, vertex));
        feeding.map(|source| self.vertices[source.0].turn.number).max().unwrap_or(0)
    }

    pub fn loaded_before(&self, vertex: VertexId) -> LoadedBefore {
        let last = self.last_turn(vertex);
        let earlier = self.sources().map(|source| &self.vertices[source.0]).filter(|it| it.turn.number < last);
        let describe = |it: &Vertex| Some((it.stages().next()?.to_owned(), it.turn.number, it.watermarks.is_some()));
        LoadedBefore(earlier.filter_map(describe).collect())
    }

    /// Gives each source its turn, or says why it cannot.
    pub fn take_turns(&mut self) -> Option<String> {
        let (LoadOrder { pairs, awaited, histories, .. }, vertices) = (&mut self.load_order, &mut self.vertices);
        // What comes before one timed source of a history comes before all. In different turns, one would hand event
        // time on to another that covers the same time.
        for history in histories {
            let firsts = Vec::from_iter(pairs.iter().filter(|(_, then)| history.contains(then)).map(|pair| pair.0));
            pairs.extend(firsts.iter().flat_map(|first| history.iter().map(|then| (*first, *then))));
        }
        awaited.iter().for_each(|source| vertices[source.0].turn.is_awaited = true);
        while let Some((first, then)) =
            pairs.iter().find(|(first, then)| vertices[then.0].turn.number <= vertices[first.0].turn.number)
        {
            vertices[then.0].turn.number = vertices[first.0].turn.number + 1;
            if vertices[then.0].turn.number == Watermark::GOES_ON - 1 {
                let [first, then] = [first, then].map(|source| vertices[source.0].stages().next().unwrap_or_default());
                return Some(format!(
                    "source \"{first}\" is to be loaded before \"{then}\", but the order goes in a circle, so take \
                     out a load_first or join by merge"
                ));
            }
        }
        let last = awaited.iter().map(|source| vertices[source.0].turn.number + 1).max().unwrap_or(0);
        let others = vertices.iter_mut().filter(|vertex| vertex.source.is_some() && !vertex.turn.is_awaited);
        others.for_each(|source| source.turn.number = last);
        None
    }
}
