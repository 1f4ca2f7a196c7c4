//! The stages that look records up in a *changelog*: a stream of new values and deletions, such as a compacted topic.
//!
//! A table's entries are spread over the tasks by key. Broadcast state is whole in every task.

use crate::api::context::StateContext;
use crate::api::stream::Stream;
use crate::backfill::joins::Join;
use crate::encoding::{Data, afresh, may_have_hash_table};
use crate::operators::broadcast::{BroadcastState, WithBroadcast, empty_replica};
use crate::operators::shuffle::Route;
use crate::operators::table::JoinTable;
use crate::plan::flow::{Feed, Flow};
use crate::plan::graph::Port;
use crate::plan::graph::{Graph, Vertex};
use crate::task::editing::Editor;
use crate::upgrade::succession::{BROADCAST, STATE};
use either::Either;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// A map that every task of a stage has a whole copy of. See [`Stream::process_with_broadcast`].
#[must_use = "broadcast state goes nowhere until a stage is given it"]
pub struct Broadcast<B, V> {
    name: String,
    changes: Stream<(B, Option<V>)>,
}

impl<B: Data + Ord, V: Data, K: 'static> Stream<(B, Option<V>), K> {
    /// Makes broadcast state, under a stage's name of its own, of a changelog: each record sets a key's value, or with
    /// `None` deletes it.
    ///
    /// A key's changes count in the order that [`join_table`](Stream::join_table) describes, so all copies end up the same.
    /// For that, changes pass through a single task, unless they come straight from one source. Copies are kept in memory.
    pub fn broadcast(self, name: &str) -> Broadcast<B, V> {
        let feeds = self.flow.feeds().into_iter().map(|feed| Feed { route: Route::Broadcast, ..feed });
        Broadcast { name: name.to_owned(), changes: Stream::new(&self.graph, feeds.collect()) }
    }
}

impl<T: Data, K: Data> Stream<T, K> {
    /// Has `join` combine each record with the value that `table` has for its key, if it has one. Each record of `table`
    /// sets a key's value, or with `None` deletes it. [`Changelog`](crate::format::Changelog) reads a compacted topic so.
    ///
    /// The table's sources are [loaded](Self::load_first) before this stream's start, unless they are timed or feed this
    /// stream too. After that a change counts from when it arrives, and makes no output itself.
    ///
    /// Within a partition, a key's last change wins. If a key is in several partitions of one stream, the one with its
    /// newest message timestamp wins. For that, each task remembers its last 100,000 deletions, and all of the last hour.
    ///
    /// ```
    /// # use tarn::{Job, format::Json, testing::TestRun};
    /// let job = Job::new("prices");
    /// let prices = job.source::<(String, Option<u32>)>("read-prices", "prices", Json);
    /// job.source::<String>("read-orders", "orders", Json)
    ///     .key_by(|item| item.clone())
    ///     .join_table("price", prices, |_, price| price.copied())
    ///     .sink("charges", Json);
    ///
    /// let mut run = TestRun::new(job, 3)?;
    /// run.send("orders", None, br#""tea""#);
    /// run.send("prices", None, br#"["tea", 4]"#);
    /// run.step()?;
    /// run.send("prices", None, br#"["tea", null]"#);
    /// run.step()?;
    /// run.send("orders", None, br#""tea""#);
    /// run.step()?;
    /// assert_eq!(run.take_text("charges"), ["4", "null"]);
    /// # Ok::<(), tarn::Error>(())
    /// ```
    ///
    /// # Panics
    /// If the streams belong to different jobs.
    pub fn join_table<V: Data, U: Data, J: 'static>(
        self,
        name: &str,
        table: Stream<(K, Option<V>), J>,
        join: impl Fn(T, Option<&V>) -> U + Send + Sync + 'static,
    ) -> Stream<U, K> {
        table.note_as_table_of(name);
        let table = table.key_by(|(key, _)| key.clone());
        let both = self.meet(name, table);
        both.note_keyed_values::<Option<V>>(name);
        both.graph.borrow_mut().editor(name).allow_value::<V>();
        let join = Arc::new(join);
        both.forgetting_deletions()
            .add_stage(name, move |input, output, wiring| JoinTable::new(input, output, join.clone(), wiring))
    }

    /// Has the read mark reach the stage that comes next, which forgets deletions by it. No sort need hold the mark back for
    /// that, since after a stage with state the order of arrival decides.
    fn forgetting_deletions(self) -> Self {
        let mut graph = self.graph.borrow_mut();
        let vertex = self.flow.place(&mut graph).port.vertex;
        graph.forgetting.push(vertex);
        drop(graph);
        self
    }

    /// Like [`process`](Self::process), and also shows `on_record` the broadcast state.
    ///
    /// The state's sources are [loaded](Self::load_first) before this stream's start, unless they are timed or feed this
    /// stream too. After that each task sees a change from when it arrives there. For a change that must count from the
    /// same record in every run, give it an event time from which it holds, and send it ahead of that time.
    ///
    /// ```
    /// # use tarn::{Job, format::Json, testing::TestRun};
    /// let job = Job::new("limits");
    /// let limits = job.source::<(String, Option<u32>)>("read-limits", "limits", Json).broadcast("limits");
    /// job.source::<(u32, u32)>("read", "payments", Json)
    ///     .key_by(|(card, _)| *card)
    ///     .process_with_broadcast("check", limits, |(_, cents), spent: &mut u32, limits, _| {
    ///         *spent += cents;
    ///         Vec::from_iter(limits.iter().filter(|(_, limit)| **limit < *spent).map(|(name, _)| name.clone()))
    ///     })
    ///     .sink("alerts", Json);
    ///
    /// let mut run = TestRun::new(job, 3)?;
    /// run.send("limits", None, br#"["low", 100]"#);
    /// run.send("limits", None, br#"["high", 900]"#);
    /// run.send("payments", None, b"[7, 250]");
    /// run.step()?;
    /// assert_eq!(run.take_text("alerts"), [r#""low""#]);
    /// # Ok::<(), tarn::Error>(())
    /// ```
    ///
    /// # Panics
    /// If the streams belong to different jobs.
    pub fn process_with_broadcast<B: Data + Ord, V: Data, S: Data + Default, I: IntoIterator<Item: Data>>(
        self,
        name: &str,
        broadcast: Broadcast<B, V>,
        on_record: impl Fn(T, &mut S, &BTreeMap<B, V>, &mut StateContext<K>) -> I + Send + Sync + 'static,
    ) -> Stream<I::Item, K> {
        self.graph.borrow_mut().note_state(&broadcast.name, BROADCAST);
        self.graph.borrow_mut().note_type::<(B, V)>(&broadcast.name, STATE);
        self.graph.borrow_mut().replicas.insert(broadcast.name.clone(), empty_replica::<B, V>);
        self.graph
            .borrow_mut()
            .editors
            .entry(broadcast.name.clone())
            .or_insert_with(Editor::new::<B>)
            .allow_value::<V>();
        let takes_copy = AtomicBool::new(false);
        self.meet(&broadcast.name, broadcast.changes)
            .forgetting_deletions()
            .add_stage(&broadcast.name, |input, output, wiring| BroadcastState::new(input, output, wiring))
            .process(name, move |WithBroadcast { record, map }, state, cx| {
                map.read(|map| match cx.is_trial() {
                    false => on_record(record, state, map, cx),
                    true => {
                        // A standby has read the values once more than this task, which can reorder even a fixed hasher's.
                        let copy = takes_copy.fetch_not(Relaxed).then(|| values_afresh(map)).flatten();
                        on_record(afresh(&record), state, copy.as_ref().unwrap_or(map), cx)
                    }
                })
            })
    }

    /// Like [`merge`](Self::merge), but `changes` are loaded first, and come to where this stream is if they can.
    fn meet<C: Data, J: 'static>(self, stage: &str, changes: Stream<C, J>) -> Stream<Either<T, C>, K> {
        assert!(Rc::ptr_eq(&self.graph, &changes.graph), "a join needs two streams of the same job");
        changes.load_before(&self);
        let own_sources = changes.sources_apart_from(&self);
        let shares_no_source = own_sources == changes.sources();
        let (graph, feeds) = (&mut *self.graph.borrow_mut(), changes.flow.feeds());
        let names = own_sources.iter().filter_map(|source| graph.vertices[source.0].stages().next());
        graph.succession.changelogs.insert(stage.to_owned(), names.map(str::to_owned).collect());
        let mut records = self.flow.place(graph);
        // No vertex can send to itself, however indirectly.
        let is_circle = feeds.iter().any(|feed| graph.reaches(records.port.vertex, feed.port.vertex));
        // The stream's other readers must not go by the changes' watermark. But a shuffle would end the order of a sort.
        let (own, home) =
            (graph.timed_sources_of(std::slice::from_ref(&records)), &graph.vertices[records.port.vertex.0]);
        let adds_watermark = !own.is_empty() && !home.sorts && !graph.timed_sources_of(&feeds).is_subset(&own);
        if is_circle || adds_watermark {
            let parallelism = home.parallelism.filter(|_| !is_circle);
            let vertex = graph.add_vertex(Vertex { parallelism, ..Vertex::default() });
            records = Flow::new(vec![records]).place_in(graph, vertex);
        }
        let changes = Flow::new(in_one_order(graph, feeds)).place_in(graph, records.port.vertex);
        graph.ports.changelogs.insert(changes.port.number);
        let Port { vertex, number, .. } = records.port;
        graph.ports.joins.push(Join { stage: stage.to_owned(), vertex, records: number, changes: changes.port.number });
        if shares_no_source && graph.ports.follows_no_state(changes.port.number) {
            graph.ports.table_sources.insert(stage.to_owned(), graph.succession.changelogs[stage].clone());
        }
        Stream::new(&self.graph, vec![records.merge(graph, changes, Either::Left, Either::Right)])
    }
}

/// Has changes that are to be broadcast pass through one task, so that they arrive everywhere in the same order.
///
/// Those that come straight from one source's tasks need not: each partition keeps its order, and stamps decide the rest.
fn in_one_order<C: Data>(graph: &mut Graph, feeds: Vec<Feed<C>>) -> Vec<Feed<C>> {
    let first = &graph.vertices[feeds[0].port.vertex.0];
    let is_decided = feeds.iter().all(|feed| feed.port.vertex == feeds[0].port.vertex)
        && (first.source.is_some() || first.parallelism == Some(1));
    if is_decided || !matches!(feeds[0].route, Route::Broadcast) {
        return feeds;
    }
    let single = graph.add_vertex(Vertex { parallelism: Some(1), ..Vertex::default() });
    let arrived = feeds.into_iter().map(|feed| Feed { route: Route::Broadcast, ..feed.move_to(graph, single) });
    arrived.collect()
}

/// For a trial: broadcast state as a standby might have it, with other orders in its hash maps and sets. There is none
/// if it has no such thing, or is too large to copy.
fn values_afresh<B: Data + Ord, V: Data>(map: &BTreeMap<B, V>) -> Option<BTreeMap<B, V>> {
    const TIME_MAX: Duration = Duration::from_millis(3);
    let started = may_have_hash_table::<V>().then(Instant::now)?;
    map.iter().map(|(key, value)| (started.elapsed() < TIME_MAX).then(|| (key.clone(), afresh(value)))).collect()
}
