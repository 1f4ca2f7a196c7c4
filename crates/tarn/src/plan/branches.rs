//! Keeps the order of two branches of one stream that join again.
//!
//! Ranks keep it within a task, and across all the edges between two vertices. So it is kept if both branches pass
//! through the same vertices, and neither waits for a lookup that the other passes by.

use crate::encoding::Data;
use crate::operators::shuffle::Route;
use crate::plan::flow::Feed;
use crate::plan::graph::{Graph, Port};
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

#[derive(Default)]
pub(crate) struct Paths {
    /// By a port's number. One that is not listed is an origin.
    to_ports: BTreeMap<usize, BTreeSet<Path>>,
    /// By the output that they write.
    writers: BTreeMap<String, Vec<Writer>>,
    /// The vertices that nothing in the job's code asks for. A branch that stays behind one cannot be told to follow.
    unasked: BTreeSet<VertexId>,
}

/// Takes a sink out of its vertex, and adds it again.
pub(crate) type Rewriter = Box<dyn FnOnce(&mut Graph) + Send + Sync>;

/// A sink.
struct Writer {
    vertex: VertexId,
    /// The stage before it.
    stage: String,
    /// There are none unless its records have keys.
    paths: BTreeSet<Path>,
    /// If it could follow another branch.
    rewriter: Option<Rewriter>,
}

impl Path {
    /// The next vertex that a related path has moved to, if it has come the same way so far.
    fn next_towards(&self, other: &Path) -> Option<VertexId> {
        other.vertices.strip_prefix(&self.vertices[..]).filter(|_| self.origin == other.origin)?.first().copied()
    }

    /// Why its records cannot keep their order among those of a related path, if they cannot, and a remedy.
    fn flaw_beside(&self, other: &Path) -> Option<String> {
        let (flaw, remedy) = match self.lookups.symmetric_difference(&other.lookups).next() {
            Some(lookup) => (
                format!("only one waits for lookup \"{lookup}\""),
                "look up after they have joined, and ask nothing for the other branch's records",
            ),
            None if self.vertices != other.vertices => (
                "they pass through different tasks".to_owned(),
                "join them before they meet other streams or go to a table",
            ),
            None => return None,
        };
        Some(format!("since {flaw}, so {remedy}, or call key_by on each to take their records as they arrive"))
    }
}

impl Paths {
    fn of<T>(&self, feed: &Feed<T>) -> BTreeSet<Path> {
        let begin = |key_of| Path { origin: (feed.port.number, key_of), vertices: Vec::new(), lookups: [].into() };
        match &feed.route {
            Route::NewKey(key_of, ..) => [begin(Arc::as_ptr(key_of).addr())].into(),
            Route::Broadcast => [].into(),
            Route::Forward | Route::SameKey => {
                self.to_ports.get(&feed.port.number).cloned().unwrap_or([begin(0)].into())
            }
        }
    }

    /// The records of `feed`, or what comes of them, go on to `port`.
    pub fn pass<T, U>(&mut self, feed: &Feed<T>, port: Port<U>) {
        for mut path in self.of(feed) {
            path.vertices.extend((port.vertex != feed.port.vertex).then_some(port.vertex));
            self.to_ports.entry(port.number).or_default().insert(path);
        }
    }

    /// The stage that makes `feed` is a lookup.
    pub fn note_lookup<T>(&mut self, feed: &Feed<T>) {
        let wait = |mut path: Path| {
            path.lookups.insert(feed.stage.clone());
            path
        };
        self.to_ports.insert(feed.port.number, self.of(feed).into_iter().map(wait).collect());
    }

    /// The stage that makes `feed` gives its records an order of their own, as a sort does.
    pub fn note_new_order<T>(&mut self, feed: &Feed<T>) {
        self.to_ports.remove(&feed.port.number);
    }

    pub fn note_unasked(&mut self, vertex: VertexId) {
        self.unasked.insert(vertex);
    }

    /// The vertex that was [not asked for](Self::note_unasked), to which the records of one sink must follow those of another.
    fn unasked_step(&self, own: &BTreeSet<Path>, others: &BTreeSet<Path>) -> Option<VertexId> {
        let steps = own.iter().flat_map(|own| others.iter().filter_map(|other| own.next_towards(other)));
        steps.into_iter().find(|vertex| self.unasked.contains(vertex))
    }

    /// How many sinks of `vertex` write `output`.
    pub fn writer_count(&self, output: &str, vertex: VertexId) -> usize {
        self.writers[output].iter().filter(|writer| writer.vertex == vertex).count()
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
                let (own, flaw) = (&feed.stage, one.flaw_beside(&other)?);
                Some(format!(
                    "the branches after \"{own}\" and \"{stage}\" cannot keep their order when they join, {flaw}"
                ))
            })
        };
        let mistake = left.iter().find_map(describe);
        self.mistakes.extend(mistake);
        has_moved
    }

    /// Has records that are to be written to `output` follow those of its other sinks, to tasks that the plan alone has added.
    pub fn follow_writers<T: Data>(&mut self, mut feed: Feed<T>, output: &str) -> Feed<T> {
        while let Some(writers) = self.paths.writers.get(output).filter(|_| feed.route.is_keyed())
            && let Some(vertex) =
                writers.iter().find_map(|it| self.paths.unasked_step(&self.paths.of(&feed), &it.paths))
        {
            feed = feed.move_to(self, vertex);
        }
        feed
    }

    /// Notes that the records of `feed` are written to `output`, where they join those of its other sinks. Gives what has
    /// those that have stayed behind [follow](Self::follow_writers).
    #[must_use]
    pub fn note_writer<T>(&mut self, feed: &Feed<T>, output: &str, rewriter: Option<Rewriter>) -> Vec<Rewriter> {
        let paths = if feed.route.is_keyed() { self.paths.of(feed) } else { BTreeSet::new() };
        let mut writers = self.paths.writers.remove(output).unwrap_or_default();
        let must_follow =
            |it: &mut Writer| it.rewriter.is_some() && self.paths.unasked_step(&it.paths, &paths).is_some();
        let followers = Vec::from_iter(writers.extract_if(.., must_follow).filter_map(|it| it.rewriter));
        let describe = |writer: &Writer| {
            let pairs = paths.iter().flat_map(|own| writer.paths.iter().map(move |other| (own, other)));
            let flaw = pairs
                .filter(|(own, other)| own.origin == other.origin)
                .find_map(|(own, other)| own.flaw_beside(other))?;
            let (earlier, own) = (&writer.stage, &feed.stage);
            Some(format!("the branches after \"{earlier}\" and \"{own}\" cannot keep their order in {output}, {flaw}"))
        };
        self.mistakes.extend(writers.iter().find_map(describe));
        writers.push(Writer { vertex: feed.port.vertex, stage: feed.stage.clone(), paths, rewriter });
        self.paths.writers.insert(output.to_owned(), writers);
        followers
    }

    /// Moves one of `feeds` to the next vertex that one of `others` has moved to, if it has come the same way so far.
    fn follow<T: Data, U>(&mut self, feeds: &mut [Feed<T>], others: &[Feed<U>]) -> bool {
        for feed in feeds {
            let onward = |(own, other, _): &(Path, Path, _)| own.next_towards(other);
            if let Some(vertex) = self.paths.related(feed, others).iter().find_map(onward) {
                *feed = feed.clone().move_to(self, vertex);
                return true;
            }
        }
        false
    }
}
