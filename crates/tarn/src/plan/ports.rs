//! Which ports feed which. A stage that needs to know what happens to its records upstream finds that out here.

use crate::backfill::joins::Join;
use crate::dead_letter::gaps::{AnyKeyOf, any_key_of};
use crate::encoding::Data;
use crate::operators::shuffle::Route;
use crate::plan::flow::Feed;
use crate::plan::graph::Port;
use crate::plan::waits::Waiter;
use crate::step::lineage::Ways;
use std::collections::{BTreeMap, BTreeSet};
use tarn_protocol::VertexId;

/// Ports go by their numbers, which rise along every link.
#[derive(Default)]
pub(crate) struct Ports {
    links: Vec<Link>,
    /// Those that a stage with state writes. Its records may come in another order, and be other records.
    pub stateful: BTreeSet<usize>,
    /// Those at which a stage takes a changelog.
    pub changelogs: BTreeSet<usize>,
    /// Those at which an as-of join takes the changes of its table.
    pub versions: BTreeSet<usize>,
    /// Those that a stage reads which goes by the watermark.
    pub timed_inputs: BTreeSet<usize>,
    /// Those that a stage reads, or a `reorder` writes, which goes by the read mark.
    pub mark_readers: BTreeSet<usize>,
    /// Those that a `process` writes. It may give nothing for the records of some sources.
    pub processed: BTreeSet<usize>,
    /// Those that a stage writes in which a record may wait for minutes.
    pub waiters: BTreeMap<usize, Waiter>,
    /// Those that get the records of earlier ports as they are: after a shuffle, a union or a filter.
    pub unchanged: BTreeSet<usize>,
    /// Those whose records reach `features` as they are, each with the function that those have for the time.
    pub times_of: BTreeMap<usize, crate::backlog::AnyTimeOf>,
    /// Those that `features` read which go by the records' times.
    pub ordered_inputs: BTreeSet<usize>,
    pub joins: Vec<Join>,
    pub ways: Ways,
    /// See [`Program::table_sources`](tarn_plan::program::Program::table_sources).
    pub table_sources: BTreeMap<String, Vec<String>>,
    /// See [`Program::own_stages`](tarn_plan::program::Program::own_stages).
    pub own_stages: BTreeMap<String, Vec<String>>,
    /// Those of the `stateful` that such a stage writes.
    pub kept_by_sources: BTreeSet<usize>,
}

pub(crate) struct Link {
    pub from: usize,
    pub to: usize,
    /// That of `from`, as it was numbered at first.
    pub vertex: VertexId,
    /// If it is a `key_by`.
    pub key_of: Option<AnyKeyOf>,
}

impl Ports {
    /// The records of `feed`, or what comes of them, go on to `port`.
    pub fn link<T: Data, U>(&mut self, feed: &Feed<T>, port: Port<U>) {
        let key_of = match feed.route.clone() {
            Route::NewKey(key_of, ..) => Some(any_key_of(key_of)),
            _ => None,
        };
        self.links.push(Link { from: feed.port.number, to: port.number, vertex: feed.port.vertex, key_of });
    }

    /// A source's ports have none.
    pub fn links_into(&self, port: usize) -> impl Iterator<Item = &Link> {
        self.links.iter().filter(move |link| link.to == port)
    }

    /// Whether the records at `port` may differ from those that they come of.
    pub fn may_change_records(&self, port: usize) -> bool {
        !self.unchanged.contains(&port) && self.links_into(port).next().is_some()
    }

    /// `port`, and each from which records come to it.
    pub fn up_to(&self, port: usize) -> BTreeSet<usize> {
        self.up_to_barred(port, |_| false)
    }

    /// The same by ways that pass no port that `is_barred`.
    pub fn up_to_barred(&self, port: usize, is_barred: impl Fn(&usize) -> bool) -> BTreeSet<usize> {
        let mut earlier = BTreeSet::from([port]);
        for link in self.links.iter().rev().filter(|link| !is_barred(&link.from)) {
            earlier.extend(earlier.contains(&link.to).then_some(link.from));
        }
        earlier
    }

    /// `port`, and each from which records come to it as they are.
    pub fn unchanged_up_to(&self, port: usize) -> BTreeSet<usize> {
        let mut earlier = BTreeSet::from([port]);
        for link in self.links.iter().rev().filter(|link| self.unchanged.contains(&link.to)) {
            earlier.extend(earlier.contains(&link.to).then_some(link.from));
        }
        earlier
    }

    /// The `key_by`s from which records come to `port` as they are.
    pub fn keys_of(&self, port: usize) -> Vec<AnyKeyOf> {
        let earlier = self.unchanged_up_to(port);
        self.links.iter().filter(|link| earlier.contains(&link.to)).filter_map(|link| link.key_of.clone()).collect()
    }

    /// The sources from which records come to `feeds` by a way that passes no port that `is_barred`.
    pub fn sources_of<T>(&self, feeds: &[Feed<T>], is_barred: impl Fn(&usize) -> bool) -> BTreeSet<VertexId> {
        self.sources_up_to(feeds.iter().map(|feed| (feed.port.number, feed.port.vertex)), is_barred)
    }

    /// The same for ports, each with its vertex.
    pub fn sources_up_to(
        &self,
        ports: impl IntoIterator<Item = (usize, VertexId)>,
        is_barred: impl Fn(&usize) -> bool,
    ) -> BTreeSet<VertexId> {
        let mut ahead = BTreeMap::from_iter(ports);
        let mut sources = BTreeSet::new();
        while let Some((port, vertex)) = ahead.pop_last() {
            if !is_barred(&port) {
                sources.extend(self.links_into(port).next().is_none().then_some(vertex));
                ahead.extend(self.links_into(port).map(|link| (link.from, link.vertex)));
            }
        }
        sources
    }

    /// Whether what comes of the records at `port` reaches a stage that goes by the watermark.
    pub fn leads_to_timed_input(&self, port: usize) -> bool {
        self.leads_to(port, &self.timed_inputs)
    }

    /// The same for `features` that go by the records' times.
    pub fn leads_to_ordered_input(&self, port: usize) -> bool {
        self.leads_to(port, &self.ordered_inputs)
    }

    /// The same for the read mark.
    pub fn leads_to_mark_reader(&self, port: usize) -> bool {
        self.leads_to(port, &self.mark_readers)
    }

    fn leads_to(&self, port: usize, others: &BTreeSet<usize>) -> bool {
        let mut later = BTreeSet::from([port]);
        self.links.iter().for_each(|link| later.extend(later.contains(&link.from).then_some(link.to)));
        !later.is_disjoint(others)
    }

    /// Whether no state lies between the sources and `port`, but for that of the sources' own stages.
    pub fn follows_no_state(&self, port: usize) -> bool {
        (&self.up_to(port) & &self.stateful).is_subset(&self.kept_by_sources)
    }

    /// Whether the records at `port` come from sources, and go on to be a changelog, with no stage that has state on the way.
    pub fn carries_changelog(&self, port: usize) -> bool {
        let (earlier, mut later) = (self.up_to(port), BTreeSet::from([port]));
        for link in self.links.iter().filter(|link| !self.stateful.contains(&link.to)) {
            later.extend(later.contains(&link.from).then_some(link.to));
        }
        earlier.is_disjoint(&self.stateful) && !later.is_disjoint(&self.changelogs)
    }
}
