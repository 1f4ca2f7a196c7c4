//! Streams, and the stages that any stream can have. Those that need a key are in `keyed`.

use crate::api::context::Context;
use crate::api::message_keys::KeyForm;
use crate::backfill::SinkFormat;
use crate::encoding::{Data, encode_checked_key, encode_key, has_hash_map, needs_key_check};
use crate::format::Encode;
use crate::operators::Pipes;
use crate::operators::roles::Roles;
use crate::operators::shuffle::{KeyOf, Route};
use crate::operators::sink::Sink;
use crate::operators::stateless::{Filter, FlatMap, Split};
use crate::plan::flow::{Feed, Flow, meeting_place};
use crate::plan::graph::{Graph, Label, Port, Wiring};
use crate::plan::waits::{Wait, Waiter};
use crate::step::fault::{Fault, Result};
use crate::step::pipe::{Pipe, Reader};
use crate::task::spelling::{Respell, respelling, spell_key};
use either::Either;
use std::cell::RefCell;
use std::marker::PhantomData;
use std::rc::Rc;
use std::sync::Arc;

/// Records of type `T` on their way through a job. After [`key_by`](Self::key_by), each has a key of type `K`.
///
/// The stages between two `key_by`s run together in one task, and records keep their order through them. To feed
/// several stages from one stream, clone it.
#[must_use = "a stream's records go nowhere until it ends in a sink"]
pub struct Stream<T, K = Unkeyed> {
    pub(crate) graph: Rc<RefCell<Graph>>,
    pub(crate) flow: Rc<Flow<T>>,
    key_type: PhantomData<fn() -> K>,
}

/// Stands for the key of a stream that has none. For state, timers and lookups, call [`Stream::key_by`].
pub enum Unkeyed {}

impl<T, K> Clone for Stream<T, K> {
    fn clone(&self) -> Self {
        Stream { graph: self.graph.clone(), flow: self.flow.clone(), key_type: PhantomData }
    }
}

impl<T: Data, K: 'static> Stream<T, K> {
    /// Turns each record into another.
    pub fn map<U: Data>(
        self,
        name: &str,
        map: impl Fn(T, &mut Context<K>) -> U + Send + Sync + 'static,
    ) -> Stream<U, K> {
        self.add_flat_map(
            name,
            #[inline(always)]
            move |record, cx| Ok([map(record, cx)]),
        )
    }

    /// Like [`map`](Self::map), but may fail. That stops the job or makes a [dead letter](crate::Job::dead_letters).
    pub fn try_map<U: Data>(
        self,
        name: &str,
        map: impl Fn(T, &mut Context<K>) -> Result<U, crate::Error> + Send + Sync + 'static,
    ) -> Stream<U, K> {
        self.add_flat_map(
            name,
            #[inline(always)]
            move |record, cx| Ok([map(record, cx).map_err(Fault::of_record)?]),
        )
    }

    /// Keeps the records for which `keep` is true.
    pub fn filter(self, name: &str, keep: impl Fn(&T, &mut Context<K>) -> bool + Send + Sync + 'static) -> Self {
        let keep = Arc::new(keep);
        let kept = self.add_stage(name, move |input, output, _| {
            Roles::receiver(input, Filter { output, keep: keep.clone(), key: PhantomData })
        });
        kept.graph.borrow_mut().ports.unchanged.insert(kept.flow.feeds()[0].port.number);
        kept
    }

    /// Turns each record into any number of others, given as an `Option`, a `Vec` or any iterator.
    pub fn flat_map<I: IntoIterator<Item: Data>>(
        self,
        name: &str,
        map: impl Fn(T, &mut Context<K>) -> I + Send + Sync + 'static,
    ) -> Stream<I::Item, K> {
        self.add_flat_map(
            name,
            #[inline(always)]
            move |record, cx| Ok(map(record, cx)),
        )
        .after_a_choice()
    }

    fn add_flat_map<I: IntoIterator<Item: Data>>(
        self,
        name: &str,
        map: impl Fn(T, &mut Context<K>) -> Result<I> + Send + Sync + 'static,
    ) -> Stream<I::Item, K> {
        let map = Arc::new(map);
        self.add_stage(name, move |input, output, _| {
            Roles::receiver(input, FlatMap { output, map: map.clone(), key: PhantomData })
        })
    }

    /// Sends each record to one of two streams. For a side output of any stage, have it emit an [`Either`], and split
    /// that.
    ///
    /// ```
    /// # use tarn::{Either, Job, format::Json, testing::TestRun};
    /// let job = Job::new("amounts");
    /// let (amounts, alerts) = job.source("read", "in", Json).split("check", |amount: i64, _| match amount {
    ///     0.. => Either::Left(amount),
    ///     _ => Either::Right(format!("{amount} is negative")),
    /// });
    /// amounts.sink("amounts", Json);
    /// alerts.sink("alerts", Json);
    ///
    /// let mut run = TestRun::new(job, 1)?;
    /// run.send("in", None, b"-3");
    /// run.step()?;
    /// assert_eq!(run.take_text("alerts"), [r#""-3 is negative""#]);
    /// # Ok::<(), tarn::Error>(())
    /// ```
    pub fn split<L: Data, R: Data>(
        self,
        name: &str,
        choose: impl Fn(T, &mut Context<K>) -> Either<L, R> + Send + Sync + 'static,
    ) -> (Stream<L, K>, Stream<R, K>) {
        let choose = Arc::new(choose);
        self.add_forked_stage(name, move |pipes, _| Split { pipes, choose: choose.clone(), key: PhantomData })
    }

    /// Gives each record a key, and sends all records with equal keys to one task.
    ///
    /// Records that come from the same task keep their order. Those from different tasks are taken as they arrive.
    pub fn key_by<J: Data>(self, key_of: impl Fn(&T) -> J + Send + Sync + 'static) -> Stream<T, J> {
        self.add_key(key_of, None)
    }

    /// For a language whose keys of several types share `J`. `respell` turns a key that an operator gives into the one that
    /// `key_of` would make, or says why there is none.
    #[doc(hidden)]
    pub fn key_by_with_spelling<J: Data>(
        self,
        key_of: impl Fn(&T) -> J + Send + Sync + 'static,
        respell: impl Fn(J) -> Result<J, String> + Send + Sync + 'static,
    ) -> Stream<T, J> {
        self.add_key(key_of, Some(respelling(respell)))
    }

    pub(crate) fn note_as_table_of(&self, join: &str) {
        let joined = self.flow.feeds().into_iter().map(|feed| [feed.stage, join.to_owned()]);
        self.graph.borrow_mut().joined_tables.extend(joined);
    }

    fn add_key<J: Data>(
        self,
        key_of: impl Fn(&T) -> J + Send + Sync + 'static,
        respell: Option<Respell>,
    ) -> Stream<T, J> {
        let key_of: KeyOf<T> = match needs_key_check::<J>() {
            false => Arc::new(move |record, bytes| encode_key(&key_of(record), bytes)),
            true => Arc::new(move |record, bytes| encode_checked_key(&key_of(record), bytes)),
        };
        let route = Route::NewKey(key_of, KeyForm::of::<J>(), spell_key::<J>, respell);
        self.graph.borrow_mut().check_stored::<J>("the key after", &self.flow.feeds()[0].stage);
        let feeds = self.flow.feeds().into_iter().map(|feed| Feed { route: route.clone(), ..feed });
        Stream::new(&self.graph, feeds.collect())
    }

    /// The records of both streams, in the order of their arrival.
    ///
    /// Two branches of one stream that join again keep the order that their records had before they parted. That ends at a
    /// `key_by` in either, and at a stage that gives records an order of its own, such as a sort or a window. A job in
    /// which the order cannot be kept is refused, as when only one branch waits for a lookup.
    ///
    /// # Panics
    /// If the streams belong to different jobs.
    pub fn union(self, other: Self) -> Self {
        assert!(Rc::ptr_eq(&self.graph, &other.graph), "a union needs two streams of the same job");
        let (mut left, mut right) = (self.flow.feeds(), other.flow.feeds());
        self.graph.borrow_mut().align_branches(&mut left, &mut right);
        Stream::new(&self.graph, [left, right].concat())
    }

    /// Like [`union`](Self::union), for records of two types. The stage after it sees both with one state for a key.
    ///
    /// ```
    /// # use tarn::{Either, Job, format::Json, testing::TestRun};
    /// let job = Job::new("prices");
    /// let prices = job.source("read-prices", "prices", Json).key_by(|(item, _): &(String, u32)| item.clone());
    /// let orders = job.source("read-orders", "orders", Json).key_by(|item: &String| item.clone());
    /// prices
    ///     .merge(orders)
    ///     .process("charge", |arrival, price: &mut u32, _| match arrival {
    ///         Either::Left((_, new_price)) => {
    ///             *price = new_price;
    ///             None
    ///         }
    ///         Either::Right(_) => Some(*price),
    ///     })
    ///     .sink("charges", Json);
    ///
    /// let mut run = TestRun::new(job, 3)?;
    /// run.send("prices", None, br#"["tea", 4]"#);
    /// run.step()?;
    /// run.send("orders", None, br#""tea""#);
    /// run.step()?;
    /// assert_eq!(run.take_text("charges"), ["4"]);
    /// # Ok::<(), tarn::Error>(())
    /// ```
    ///
    /// # Panics
    /// If the streams belong to different jobs.
    pub fn merge<R: Data>(self, other: Stream<R, K>) -> Stream<Either<T, R>, K> {
        assert!(Rc::ptr_eq(&self.graph, &other.graph), "a merge needs two streams of the same job");
        let graph = &mut *self.graph.borrow_mut();
        let (mut left, mut right) = (self.flow.feeds(), other.flow.feeds());
        let has_moved = graph.align_branches(&mut left, &mut right);
        // A vertex has one watermark. So a stream's other readers follow it there only if they wait for no more sources.
        let (own, others) = (graph.timed_sources_of(&left), graph.timed_sources_of(&right));
        let left = if has_moved || !others.is_subset(&own) { Rc::new(Flow::new(left)) } else { self.flow.clone() };
        let right = if has_moved || !own.is_subset(&others) { Rc::new(Flow::new(right)) } else { other.flow.clone() };
        let vertex = meeting_place(graph, [left.homes(), right.homes()].concat());
        let (left, right) = (left.place_in(graph, vertex), right.place_in(graph, vertex));
        Stream::new(&self.graph, vec![left.merge(graph, right, Either::Left, Either::Right)])
    }

    /// Runs this part of the job, from the last `key_by` or source to the next `key_by`, as `tasks` tasks, whatever the
    /// job's parallelism is.
    pub fn parallelism(self, tasks: u32) -> Self {
        let mut graph = self.graph.borrow_mut();
        let Feed { port, stage, .. } = self.flow.place(&mut graph);
        let earlier = graph.vertices[port.vertex.0].parallelism.replace(tasks);
        if tasks == 0 {
            graph.mistakes.push(format!("the parallelism after stage \"{stage}\" is 0, so raise it"));
        } else if let Some(earlier) = earlier.filter(|earlier| *earlier != tasks) {
            graph.mistakes.push(format!(
                "the stages around \"{stage}\" run together but ask for parallelism {earlier} and {tasks}, so choose one"
            ));
        }
        drop(graph);
        self
    }

    /// Writes each record to `stream`, exactly once. Its message has the record's key, in the job's
    /// [`KeyEncoding`](crate::KeyEncoding), unless `format` sets another.
    ///
    /// A message that the stream can never accept, such as one that is too large, is a
    /// [dead letter](crate::Job::dead_letters), or else stops the job.
    ///
    /// Two keyed branches that write the same stream keep their order, or are refused, as in a [`union`](Self::union).
    pub fn sink(self, stream: &str, format: impl Encode<T>) {
        self.add_sink(stream, format, None);
    }

    /// Like [`sink`](Self::sink), and gives each message its record's event time as its timestamp.
    ///
    /// On Kafka this needs `--kafka-option sink=transactional`, and without that the job refuses to start.
    ///
    /// ```
    /// # use tarn::{Job, Timed, format::Json, testing::TestRun};
    /// #[derive(Clone, serde::Serialize, serde::Deserialize)]
    /// struct Sale {
    ///     at_us: u64,
    /// }
    ///
    /// impl Timed for Sale {
    ///     fn event_time_us(&self) -> u64 {
    ///         self.at_us
    ///     }
    /// }
    ///
    /// let job = Job::new("stamps");
    /// job.source::<Sale>("read", "in", Json).timed_sink("out", Json);
    ///
    /// let mut run = TestRun::new(job, 1)?;
    /// run.send("in", None, br#"{"at_us": 7000}"#);
    /// run.step()?;
    /// assert_eq!(run.take("out")[0].timestamp_ms, Some(7));
    /// # Ok::<(), tarn::Error>(())
    /// ```
    pub fn timed_sink(self, stream: &str, format: impl Encode<T>)
    where
        T: crate::Timed,
    {
        self.graph.borrow_mut().timed_output.get_or_insert_with(|| stream.to_owned());
        self.add_sink(stream, format, Some(crate::api::time::time_of));
    }

    #[inline(never)]
    fn add_sink(self, stream: &str, format: impl Encode<T>, time_of: Option<fn(&T) -> u64>) {
        let graph = &mut *self.graph.borrow_mut();
        let feed = self.flow.place(graph);
        graph.links.feed_sink(&feed, stream);
        graph.note_writer(&feed, &format!("stream \"{stream}\""));
        if let Some(remedy) = format.remedy_for_hash_map().filter(|_| has_hash_map::<T>()) {
            graph.mistakes.push(format!(
                "the records for output \"{stream}\" have a HashMap, whose order a replay cannot repeat, so {remedy}"
            ));
        }
        let Feed { port, route, stage } = feed;
        let (id, stream, format) = (graph.output_id(stream), stream.to_owned(), Arc::new(format));
        graph.vertices[port.vertex.0].sink = true;
        let (its_stream, its_format) = (stream.clone(), format.clone());
        graph
            .sink_schemas
            .push(Box::new(move |graph, schemas| drop(its_format.for_task(graph.real_name(&its_stream), schemas))));
        graph.add_node(port.vertex, Label::After(stage), move |wiring| {
            let sink = Sink {
                keyed: route.is_keyed(),
                id,
                stream: wiring.graph.real_name(&stream).to_owned(),
                format: SinkFormat::new(&format, &stream, wiring),
                time_of,
                draft: Default::default(),
                has_siblings: wiring.graph.paths.writer_count(&format!("stream \"{stream}\""), port.vertex) > 1,
            };
            Roles::receiver(wiring.reader(port), sink)
        });
    }

    pub(crate) fn new(graph: &Rc<RefCell<Graph>>, feeds: Vec<Feed<T>>) -> Self {
        Stream { graph: graph.clone(), flow: Rc::new(Flow::new(feeds)), key_type: PhantomData }
    }

    /// Adds a stage with one input and one output.
    #[inline(never)]
    pub(crate) fn add_stage<U: Data, O: Into<Roles>>(
        self,
        name: &str,
        recipe: impl Fn(Reader<T>, Rc<Pipe<U>>, &Wiring) -> O + Send + Sync + 'static,
    ) -> Stream<U, K> {
        let graph = &mut *self.graph.borrow_mut();
        let feed = self.flow.place(graph);
        graph.links.feed_stage(&feed, name);
        let (input, output) = (feed.port, graph.add_port(feed.port.vertex));
        graph.add_node(input.vertex, Label::Stage(name.to_owned()), move |wiring| {
            recipe(wiring.reader(input), wiring.writer(output), wiring)
        });
        self.after(graph, &feed, name, output)
    }

    /// Adds a stage with one input and two outputs.
    pub(crate) fn add_forked_stage<U: Data, V: Data, O: Into<Roles>>(
        self,
        name: &str,
        recipe: impl Fn(Pipes<T, U, V>, &Wiring<'_>) -> O + Send + Sync + 'static,
    ) -> (Stream<U, K>, Stream<V, K>) {
        let graph = &mut *self.graph.borrow_mut();
        let feed = self.flow.place(graph);
        graph.links.feed_stage(&feed, name);
        let (input, output, side) = (feed.port, graph.add_port(feed.port.vertex), graph.add_port(feed.port.vertex));
        graph.add_node(input.vertex, Label::Stage(name.to_owned()), move |wiring| {
            let pipes = Pipes { input: wiring.reader(input), output: wiring.writer(output), side: wiring.writer(side) };
            recipe(pipes, wiring)
        });
        graph.ports.ways.forks.insert((output.number, side.number));
        (self.after(graph, &feed, name, output), self.after(graph, &feed, name, side))
    }

    /// Says that the stage which made this stream takes some records out of it, into `side`.
    pub(crate) fn note_diversion<V: Data>(&self, side: &Stream<V, K>) {
        let (results, side) = (self.flow.feeds()[0].port, side.flow.feeds()[0].port);
        self.graph.borrow_mut().gaps.diversions.insert(results.number, side.number);
    }

    /// Says that the stage which made this stream gives records an order of its own.
    pub(crate) fn in_new_order(self) -> Self {
        self.graph.borrow_mut().paths.note_new_order(&self.flow.feeds()[0]);
        self
    }

    /// Says that records may wait for long in the stage which made this stream.
    pub(crate) fn after_a_wait(self, stage: &str, wait: Wait) -> Self {
        let Port { number, vertex, .. } = self.flow.feeds()[0].port;
        self.graph.borrow_mut().ports.waiters.insert(number, Waiter { stage: stage.to_owned(), vertex, wait });
        self
    }

    /// The stream that `stage` makes at `port` out of `input`.
    fn after<U: Data>(&self, graph: &mut Graph, input: &Feed<T>, stage: &str, port: Port<U>) -> Stream<U, K> {
        graph.paths.pass(input, port);
        graph.ports.link(input, port);
        graph.ports.stateful.extend(graph.succession.state.contains_key(stage).then_some(port.number));
        Stream::new(&self.graph, vec![Feed { port, route: input.route.onward(), stage: stage.to_owned() }])
    }
}
