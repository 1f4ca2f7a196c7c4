//! Keeps the order of two branches of one stream that join again.
//!
//! Ranks keep it within a task, and across all the edges between two vertices. So it is kept if both branches pass
//! through the same vertices, and neither waits for a lookup that the other passes by.

use crate::encoding::Data;
use crate::flow::Feed;
use crate::graph::{Graph, Port};
use crate::operators::shuffle::Route;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tarn_protocol::VertexId;

/// The way that records have come since they were last put in an order.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Path {
    /// The number of the port where that was, and the address of the function if they left it by a `key_by`.
    origin: (usize, usize),
    /// Those that they have moved to.
    vertices: Vec<VertexId>,
    lookups: BTreeSet<String>,
}

/// By a port's number. One that is not listed is an origin.
#[derive(Default)]
pub(crate) struct Paths(BTreeMap<usize, BTreeSet<Path>>);

impl Paths {
    fn of<T>(&self, feed: &Feed<T>) -> BTreeSet<Path> {
        let begin = |key_of| Path { origin: (feed.port.number, key_of), vertices: Vec::new(), lookups: [].into() };
        match &feed.route {
            Route::NewKey(key_of, ..) => [begin(Arc::as_ptr(key_of).addr())].into(),
            Route::Broadcast => [].into(),
            Route::Forward | Route::SameKey => self.0.get(&feed.port.number).cloned().unwrap_or([begin(0)].into()),
        }
    }

    /// The records of `feed`, or what comes of them, go on to `port`.
    pub fn pass<T, U>(&mut self, feed: &Feed<T>, port: Port<U>) {
        for mut path in self.of(feed) {
            path.vertices.extend((port.vertex != feed.port.vertex).then_some(port.vertex));
            self.0.entry(port.number).or_default().insert(path);
        }
    }

    /// The stage that makes `feed` is a lookup.
    pub fn note_lookup<T>(&mut self, feed: &Feed<T>) {
        let wait = |mut path: Path| {
            path.lookups.insert(feed.stage.clone());
            path
        };
        self.0.insert(feed.port.number, self.of(feed).into_iter().map(wait).collect());
    }

    /// The stage that makes `feed` gives its records an order of their own, as a sort does.
    pub fn note_new_order<T>(&mut self, feed: &Feed<T>) {
        self.0.remove(&feed.port.number);
    }

    /// Each path of `feed` with each of `others` that has the same origin, and the stage at the end of that.
    fn related<T, U>(&self, feed: &Feed<T>, others: &[Feed<U>]) -> Vec<(Path, Path, String)> {
        let mut pairs = Vec::new();
        for (own, other) in self.of(feed).iter().flat_map(|own| others.iter().map(move |other| (own, other))) {
            let related = self.of(other).into_iter().filter(|path| path.origin == own.origin);
            pairs.extend(related.map(|path| (own.clone(), path, other.stage.clone())));
        }
        pairs
    }
}

impl Graph {
    /// Readies two streams to be joined: a branch that has stayed behind follows the other. Gives whether any had to.
    #[inline(never)]
    pub fn align_branches<L: Data, R: Data>(&mut self, left: &mut [Feed<L>], right: &mut [Feed<R>]) -> bool {
        let mut has_moved = false;
        while self.follow(left, right) || self.follow(right, left) {
            has_moved = true;
        }
        let describe = |feed: &Feed<L>| {
            self.paths.related(feed, right).into_iter().find_map(|(one, other, stage)| {
                let (flaw, remedy) = match one.lookups.symmetric_difference(&other.lookups).next() {
                    Some(lookup) => (
                        format!("only one waits for lookup \"{lookup}\""),
                        "look up after they have joined, and ask nothing for the other branch's records",
                    ),
                    None if one.vertices != other.vertices => {
                        ("they pass through different tasks".to_owned(), "join them before they meet other streams")
                    }
                    None => return None,
                };
                Some(format!(
                    "the branches after \"{}\" and \"{stage}\" cannot keep their order when they join, since {flaw}, \
                     so {remedy}, or call key_by on each to take their records as they arrive",
                    feed.stage
                ))
            })
        };
        let mistake = left.iter().find_map(describe);
        self.mistakes.extend(mistake);
        has_moved
    }

    /// Moves one of `feeds` to the next vertex that one of `others` has moved to, if it has come the same way so far.
    fn follow<T: Data, U>(&mut self, feeds: &mut [Feed<T>], others: &[Feed<U>]) -> bool {
        for feed in feeds {
            let onward =
                |(own, other, _): &(Path, Path, _)| other.vertices.strip_prefix(&own.vertices[..])?.first().copied();
            if let Some(vertex) = self.paths.related(feed, others).iter().find_map(onward) {
                *feed = feed.clone().move_to(self, vertex);
                return true;
            }
        }
        false
    }
}
