//! Decides which vertex each stage runs in.
//!
//! A `key_by` or a `union` makes no vertex at once. It leaves a [`Flow`] that says how records must be routed, and
//! the next stage places it. So streams that are keyed and then merged meet in one vertex, after one shuffle each.

use crate::encoding::{Data, shape_with};
use crate::operators::merge::Merge;
use crate::operators::roles::Roles;
use crate::operators::shuffle::{Exit, Route};
use crate::plan::graph::{Edge, Graph, Label, Port, Vertex};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::convert::identity;
use tarn_protocol::VertexId;

/// One place that a stream's records come from, and how they must travel if they leave it.
#[derive(Clone)]
pub(crate) struct Feed<T> {
    pub port: Port<T>,
    pub route: Route<T>,
    /// The stage that made them.
    pub stage: String,
}

/// The feeds of a stream. Its clones share them, so that it is shuffled once however many stages read it.
pub(crate) struct Flow<T>(RefCell<Vec<Feed<T>>>);

impl<T: Data> Flow<T> {
    pub fn new(feeds: Vec<Feed<T>>) -> Flow<T> {
        Flow(RefCell::new(feeds))
    }

    pub fn feeds(&self) -> Vec<Feed<T>> {
        self.0.borrow().clone()
    }

    /// Brings all of the stream's records to one port.
    pub fn place(&self, graph: &mut Graph) -> Feed<T> {
        let vertex = meeting_place(graph, self.homes());
        self.place_in(graph, vertex)
    }

    /// For each feed, the vertex that its records may stay in, if any.
    pub fn homes(&self) -> Vec<Option<VertexId>> {
        self.0.borrow().iter().map(|feed| feed.route.may_stay().then_some(feed.port.vertex)).collect()
    }

    /// Brings all of the stream's records to one port of `vertex`, which [`meeting_place`] chose.
    #[inline(never)]
    pub fn place_in(&self, graph: &mut Graph, vertex: VertexId) -> Feed<T> {
        let arrived: Vec<Feed<T>> = self.0.take().into_iter().map(|feed| feed.move_to(graph, vertex)).collect();
        let joined = arrived.into_iter().reduce(|left, right| {
            let both = left.merge(graph, right, identity, identity);
            graph.ports.unchanged.insert(both.port.number);
            both
        });
        let joined = joined.expect("a stream has a feed");
        self.0.replace(vec![joined.clone()]);
        joined
    }
}

/// The vertex that all the records are in already and may stay in, or else a new one.
pub(crate) fn meeting_place(graph: &mut Graph, homes: Vec<Option<VertexId>>) -> VertexId {
    let shared_home = homes.into_iter().reduce(|one, other| one.filter(|_| one == other)).flatten();
    shared_home.unwrap_or_else(|| graph.add_vertex(Vertex::default()))
}

impl Graph {
    /// The sources whose watermarks come with `feeds`.
    pub fn timed_sources_of<T>(&self, feeds: &[Feed<T>]) -> BTreeSet<VertexId> {
        let timed = self.sources().filter(|source| self.vertices[source.0].watermarks.is_some());
        timed.filter(|source| feeds.iter().any(|feed| self.reaches(*source, feed.port.vertex))).collect()
    }
}

impl<T: Data> Feed<T> {
    #[inline(never)]
    pub fn move_to(self, graph: &mut Graph, vertex: VertexId) -> Feed<T> {
        let from = self.port.vertex;
        if from == vertex {
            return self;
        }
        graph.check_stored::<T>("a record that leaves the task of", &self.stage);
        let arrival = Feed { port: graph.add_port(vertex), route: self.route.onward(), stage: self.stage.clone() };
        graph.links.pass(&self, arrival.port);
        graph.paths.pass(&self, arrival.port);
        graph.ports.link(&self, arrival.port);
        graph.ports.unchanged.insert(arrival.port.number);
        let Feed { port: departure, route, stage } = self;
        match &route {
            Route::NewKey(_, form, spell, respell) => {
                graph.vertices[vertex.0].respell = respell.clone().or(graph.vertices[vertex.0].respell.take());
                (graph.vertices[vertex.0].key_form, graph.vertices[vertex.0].spell_key) = (form.clone(), Some(*spell));
            }
            Route::SameKey => {
                graph.vertices[vertex.0].key_form = graph.vertices[from.0].key_form.clone();
                graph.vertices[vertex.0].spell_key = graph.vertices[from.0].spell_key;
                graph.vertices[vertex.0].respell = graph.vertices[from.0].respell.clone();
            }
            Route::Forward | Route::Broadcast => graph.vertices[vertex.0].has_unkeyed_input = true,
        }
        let records = shape_with::<T>(&graph.succession.samples);
        let (port, edges) = (arrival.port, &mut graph.vertices[vertex.0].edges_in);
        let edge = edges.iter().filter(|edge| edge.from == from).count();
        edges.push(Edge {
            from,
            port: port.number,
            records,
            is_broadcast: matches!(route, Route::Broadcast),
            keeps_key: matches!(route, Route::SameKey),
            inlet: Box::new(move |wiring| Box::new(wiring.writer(port))),
        });
        graph.add_node(from, Label::After(stage), move |wiring| {
            wiring.destinations.push(port.number);
            Roles::receiver(wiring.reader(departure), Exit::new(route.clone(), wiring, port, edge))
        });
        arrival
    }

    /// Interleaves two feeds of one vertex.
    #[inline(never)]
    pub fn merge<R: Data, U: Data>(
        self,
        graph: &mut Graph,
        right: Feed<R>,
        from_left: impl Fn(T) -> U + Copy + Send + Sync + 'static,
        from_right: impl Fn(R) -> U + Copy + Send + Sync + 'static,
    ) -> Feed<U> {
        let port = graph.add_port(self.port.vertex);
        graph.links.pass(&self, port);
        graph.links.pass(&right, port);
        graph.paths.pass(&self, port);
        graph.paths.pass(&right, port);
        graph.ports.link(&self, port);
        graph.ports.link(&right, port);
        let (left, right) = (self.port, right.port);
        let right_salt = graph.note_merge(left, right, port.number);
        graph.add_node(port.vertex, Label::After(self.stage.clone()), move |wiring| Merge {
            left: wiring.reader(left),
            right: wiring.reader(right),
            output: wiring.writer(port),
            from_left,
            from_right,
            right_salt,
        });
        Feed { port, route: self.route.onward(), stage: self.stage }
    }
}
