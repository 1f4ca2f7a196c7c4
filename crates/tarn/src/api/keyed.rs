//! The stages that need a key: state, timers, lookups and reordering.

use crate::api::call_ids::Naming;
use crate::api::context::{Context, StateContext, TimerContext};
use crate::api::service::{IdUse, Lookup, Outcome, Service};
use crate::api::stream::Stream;
use crate::backfill::wire::Stub;
use crate::encoding::Data;
use crate::models::in_use::asking;
use crate::operators::lookup::LookupStage;
use crate::operators::reorder::{self, Reorder};
use crate::operators::roles::Roles;
use crate::operators::stateful::{self, Stateful, TimerKind};
use crate::plan::graph::Port;
use crate::plan::waits::Wait;
use crate::step::fault::{Fault, Result};
use crate::stored::Clocks;
use crate::upgrade::succession::{ANSWERS, KEYED_VALUES, STATE, WAITING};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

impl<T: Data, K: Data> Stream<T, K> {
    /// Turns each record into another, with the state that this stage keeps for the record's key.
    ///
    /// A key's state starts as `S::default()`, and takes no room while it has that value: to delete it, put it back.
    pub fn map_with_state<S: Data + Default, U: Data>(
        self,
        name: &str,
        map: impl Fn(T, &mut S, &mut Context<K>) -> U + Send + Sync + 'static,
    ) -> Stream<U, K> {
        self.process(
            name,
            #[inline(always)]
            move |record, state, cx| [map(record, state, cx)],
        )
    }

    /// Like [`map_with_state`](Self::map_with_state), but gives any number of records: an `Option`, a `Vec` or any
    /// iterator. Its context also opens [collections](crate::collections).
    pub fn process<S: Data + Default, I: IntoIterator<Item: Data>>(
        self,
        name: &str,
        on_record: impl Fn(T, &mut S, &mut StateContext<K>) -> I + Send + Sync + 'static,
    ) -> Stream<I::Item, K> {
        self.add_stateful(
            name,
            None,
            #[inline(always)]
            move |record, state, cx| Ok(on_record(record, state, cx)),
            |_, _| None,
        )
        .after_a_choice()
    }

    /// Like [`process`](Self::process), but may fail. That stops the job or makes a
    /// [dead letter](crate::Job::dead_letters), and then the key's state is as it was before the record.
    pub fn try_process<S: Data + Default, I: IntoIterator<Item: Data>>(
        self,
        name: &str,
        on_record: impl Fn(T, &mut S, &mut StateContext<K>) -> Result<I, crate::Error> + Send + Sync + 'static,
    ) -> Stream<I::Item, K> {
        self.add_stateful(
            name,
            None,
            #[inline(always)]
            move |record, state, cx| on_record(record, state, cx).map_err(Fault::of_record),
            |_, _| None,
        )
        .after_a_choice()
    }

    /// Like [`process`](Self::process), but may set timers, for which `on_timer` is called with the key's state.
    ///
    /// Timers go by the worker's clock, or by [the watermark](TimerContext::set_event_timer_at_us). A key's timers fire in the order in which they are due,
    /// and never early. Those that are due by the clock fire before the key's next record, however many others are overdue.
    ///
    /// ```
    /// # use std::time::Duration;
    /// # use tarn::{Job, format::Json, testing::TestRun};
    /// let job = Job::new("clicks");
    /// job.source("read", "clicks", Json)
    ///     .key_by(|page: &String| page.clone())
    ///     .process_with_timers(
    ///         "count-a-minute",
    ///         |_, clicks: &mut u64, cx| {
    ///             *clicks += 1;
    ///             if *clicks == 1 {
    ///                 cx.set_timer(Duration::from_secs(60));
    ///             }
    ///             None
    ///         },
    ///         |clicks, cx| Some((cx.key(), std::mem::take(clicks))),
    ///     )
    ///     .sink("counts", Json);
    ///
    /// let mut run = TestRun::new(job, 2)?;
    /// run.send("clicks", None, br#""home""#);
    /// run.send("clicks", None, br#""home""#);
    /// run.step()?;
    /// run.advance(Duration::from_secs(60));
    /// run.step()?;
    /// assert_eq!(run.take_text("counts"), [r#"["home",2]"#]);
    /// # Ok::<(), tarn::Error>(())
    /// ```
    pub fn process_with_timers<S, U, I, J>(
        self,
        name: &str,
        on_record: impl Fn(T, &mut S, &mut TimerContext<K>) -> I + Send + Sync + 'static,
        on_timer: impl Fn(&mut S, &mut TimerContext<K>) -> J + Send + Sync + 'static,
    ) -> Stream<U, K>
    where
        S: Data + Default,
        U: Data,
        I: IntoIterator<Item = U>,
        J: IntoIterator<Item = U>,
    {
        self.process_with_timers_of(TimerKind::Clock, name, on_record, on_timer)
            .after_a_choice()
            .after_a_wait(name, Wait::Timer)
    }

    pub(crate) fn process_with_timers_of<S, U, I, J>(
        self,
        kind: TimerKind,
        name: &str,
        on_record: impl Fn(T, &mut S, &mut TimerContext<K>) -> I + Send + Sync + 'static,
        on_timer: impl Fn(&mut S, &mut TimerContext<K>) -> J + Send + Sync + 'static,
    ) -> Stream<U, K>
    where
        S: Data + Default,
        U: Data,
        I: IntoIterator<Item = U>,
        J: IntoIterator<Item = U>,
    {
        self.add_stateful(
            name,
            Some(kind),
            #[inline(always)]
            move |record, state, cx| Ok(on_record(record, state, cx)),
            on_timer,
        )
    }

    pub(crate) fn add_stateful<S: Data + Default, U: Data, I: IntoIterator<Item = U>, J: IntoIterator<Item = U>>(
        self,
        name: &str,
        timer_kind: Option<TimerKind>,
        on_record: impl Fn(T, &mut S, &mut TimerContext<K>) -> Result<I> + Send + Sync + 'static,
        on_timer: impl Fn(&mut S, &mut TimerContext<K>) -> J + Send + Sync + 'static,
    ) -> Stream<U, K> {
        self.note_keyed_values::<S>(name);
        let mut graph = self.graph.borrow_mut();
        let Port { vertex, number, .. } = self.flow.place(&mut graph).port;
        let is_timed = graph.has_timed_source(vertex);
        graph.ports.timed_inputs.extend(is_timed.then_some(number));
        graph.vertices[vertex.0].reads_watermark |= is_timed;
        graph.editor(name).allow_value::<S>();
        if timer_kind == Some(TimerKind::ReadMark) {
            graph.forgetting.push(vertex);
            graph.ports.mark_readers.insert(number);
        }
        let has_timers = timer_kind.is_some();
        if has_timers {
            graph.editor(name).allow_timers(is_timed);
        }
        drop(graph);
        let functions = Arc::new((on_record, on_timer));
        let clocks = Clocks { processing_time: has_timers, event_time: has_timers && is_timed };
        self.graph.borrow_mut().processes.insert(name.to_owned(), clocks);
        let stage = name.to_owned();
        let processed = self.add_stage(name, move |input, output, wiring| {
            Roles::receiver(input, Stateful::new(output, functions.clone(), wiring, is_timed, timer_kind, &stage))
        });
        processed.graph.borrow_mut().ports.processed.insert(processed.flow.feeds()[0].port.number);
        processed
    }

    /// Says that a stage keeps an `S` for each key.
    pub(crate) fn note_keyed_values<S: Data + Default>(&self, name: &str) {
        self.show_state(name, stateful::show::<S>);
        let mut graph = self.graph.borrow_mut();
        graph.note_state(name, KEYED_VALUES);
        graph.note_key::<K>(name);
        graph.note_type::<S>(name, STATE);
        graph.succession.note_default::<S>(name);
    }

    /// Asks a service about each record for which `ask` gives a request, and has `finish` combine record and outcome.
    ///
    /// Calls overlap. A key's records leave in the order in which they came, and other keys' overtake them. Answers
    /// are logged, so a replay makes no call.
    ///
    /// After a stage with state, a `flat_map`, a session window or a union of two copies of a stream, a call that may write
    /// stops the job before it is made. Use [`lookup_with_id`](Self::lookup_with_id) there.
    ///
    /// ```
    /// # use tarn::{CallId, Job, Lookup, Outcome, Service, format::Json, testing::TestRun};
    /// struct Names;
    ///
    /// impl Service for Names {
    ///     type Request = u64;
    ///     type Answer = String;
    ///
    ///     async fn call(&self, user: &u64, _: CallId) -> Result<String, tarn::Error> {
    ///         Ok(format!("user {user}"))
    ///     }
    ///
    ///     fn only_reads(&self, _: &u64) -> bool {
    ///         true
    ///     }
    /// }
    ///
    /// let job = Job::new("names");
    /// job.source("read", "users", Json)
    ///     .key_by(|user: &u64| *user)
    ///     .lookup("name", Lookup::new(Names), |user| Some(*user), |_, outcome| match outcome {
    ///         Outcome::Answered(name) => name,
    ///         Outcome::NotAsked | Outcome::TimedOut => "nobody".to_owned(),
    ///     })
    ///     .sink("names", Json);
    ///
    /// let mut run = TestRun::new(job, 2)?;
    /// run.send("users", None, b"7");
    /// run.step_until(|run| run.written("names") == 1)?;
    /// assert_eq!(run.take_text("names"), [r#""user 7""#]);
    /// # Ok::<(), tarn::Error>(())
    /// ```
    pub fn lookup<S: Service, U: Data>(
        self,
        name: &str,
        lookup: Lookup<S>,
        ask: impl Fn(&T) -> Option<S::Request> + Send + Sync + 'static,
        finish: impl Fn(T, Outcome<S::Answer>) -> U + Send + Sync + 'static,
    ) -> Stream<U, K> {
        let mut graph = self.graph.borrow_mut();
        let port = self.flow.place(&mut graph).port.number;
        let naming = match lookup.service.id_use() == IdUse::Never || graph.has_fixed_lineages(port) {
            true => Naming::Derived,
            false => Naming::refused(graph.interpreter.is_some()),
        };
        if let (Naming::Refused(reason), IdUse::InEveryCall) = (&naming, lookup.service.id_use()) {
            graph.mistakes.push(format!("in stage \"{name}\" {reason}"));
        }
        drop(graph);
        let ask = move |record: &T| asking(|| ask(record));
        self.add_lookup(name, lookup, naming, Arc::new((ask, finish)), Arc::default())
    }

    /// Like [`lookup`](Self::lookup), but `id_of` names each call that may write. Its [`CallId`](crate::CallId) then goes by this stage's
    /// name, the record's key and that id, so it survives any change to the stages before, and going back to a savepoint.
    ///
    /// The key and the id must come of the input, and never of the clock or chance. The stage `NAME-ids` keeps each key's
    /// ids for a day, and a second record with one of them stops the job before its call is made.
    ///
    /// ```
    /// # use tarn::{Job, Lookup, Outcome, format::Json, http::{Http, Request}};
    /// let job = Job::new("instalments");
    /// job.source("read", "orders", Json)
    ///     .key_by(|(order, _): &(u64, u32)| *order)
    ///     .flat_map("split", |(order, count), _| (1..=count).map(move |instalment| (order, instalment)))
    ///     .lookup_with_id(
    ///         "charge",
    ///         Lookup::new(Http::<u64>::new("https://pay.example.com")?),
    ///         |(_, instalment)| *instalment,
    ///         |due| Some(Request::post(["charges"], due)),
    ///         |due, outcome| (due, matches!(outcome, Outcome::Answered(Ok(_)))),
    ///     )
    ///     .sink("charged", Json);
    /// # Ok::<(), tarn::Error>(())
    /// ```
    pub fn lookup_with_id<S: Service, I: Data, U: Data>(
        self,
        name: &str,
        lookup: Lookup<S>,
        id_of: impl Fn(&T) -> I + Send + Sync + 'static,
        ask: impl Fn(&T) -> Option<S::Request> + Send + Sync + 'static,
        finish: impl Fn(T, Outcome<S::Answer>) -> U + Send + Sync + 'static,
    ) -> Stream<U, K> {
        let ask = move |record: &T| asking(|| ask(record));
        let (functions, is_stubbed) = (Arc::new((ask, finish)), Arc::<AtomicBool>::default());
        let writes = {
            let (functions, is_stubbed, service) = (functions.clone(), is_stubbed.clone(), lookup.service.clone());
            move |record: &T| {
                !is_stubbed.load(Relaxed) && functions.0(record).is_some_and(|it| !service.only_reads(&it))
            }
        };
        let (named, naming) = self.with_names(name, id_of, writes);
        named.add_lookup(name, lookup, naming, functions, is_stubbed)
    }

    /// Only a task that is being wired knows whether a backfill has a stub for the stage, and then sets `is_stubbed`.
    fn add_lookup<S: Service, U: Data, F, G>(
        self,
        name: &str,
        lookup: Lookup<S>,
        naming: Naming<T>,
        functions: Arc<(F, G)>,
        is_stubbed: Arc<AtomicBool>,
    ) -> Stream<U, K>
    where
        F: Fn(&T) -> Option<S::Request> + Send + Sync + 'static,
        G: Fn(T, Outcome<S::Answer>) -> U + Send + Sync + 'static,
    {
        let (service, mut graph) = (lookup.service.clone(), self.graph.borrow_mut());
        graph.mistakes.extend(lookup.mistake().map(|mistake| format!("in stage \"{name}\" {mistake}")));
        graph.note_key::<K>(name);
        graph.note_type::<T>(name, WAITING);
        graph.note_type::<S::Answer>(name, ANSWERS);
        let stubbed = service.clone();
        graph.backfill.lookups.insert(name.to_owned(), Box::new(move |json| stubbed.stub(json).map(drop)));
        graph.warm_ups.push(Box::new(move || service.warm_up()));
        let Port { vertex, .. } = self.flow.place(&mut graph).port;
        graph.vertices[vertex.0].has_lookup = true;
        drop(graph);
        let stage = name.to_owned();
        let answered = self.add_stage(name, move |input, output, wiring| {
            is_stubbed
                .store(wiring.graph.backfill.stub(&stage).is_some_and(|it| !matches!(it, Stub::ReadsOnly)), Relaxed);
            Roles::lookup(
                input,
                LookupStage::new(output, functions.clone(), &stage, lookup.clone(), naming.clone(), wiring),
            )
        });
        answered.graph.borrow_mut().paths.note_lookup(&answered.flow.feeds()[0]);
        answered.after_a_wait(name, Wait::Answer)
    }

    /// Releases each key's records in the order of their numbers, which run from `first` without gaps.
    ///
    /// This restores an order that another `key_by` has upset. A record waits, in state, until all that should come
    /// before it have come. One whose number has been seen before is released too: nothing is dropped.
    ///
    /// It does not wait for a record that Tarn has taken out on the way: a [dead letter](crate::Job::dead_letters), a
    /// reject or a late record. From then on, that key's records wait only for what was in the input five seconds
    /// after they came. If the record had not passed its last `key_by`, Tarn cannot be sure of its key. Then the same holds
    /// for all keys, with 35 seconds for those that it seemed not to have.
    ///
    /// For those 35 seconds a waiting record also holds the watermark back, so that it is not late for later stages.
    ///
    /// ```
    /// # use tarn::{Job, format::Json, testing::TestRun};
    /// let job = Job::new("pages");
    /// job.source("read", "in", Json).key_by(|_: &u64| ()).reorder("sort", 1, |page| *page).sink("out", Json);
    ///
    /// let mut run = TestRun::new(job, 1)?;
    /// for page in ["2", "4", "1"] {
    ///     run.send("in", None, page.as_bytes());
    /// }
    /// run.step()?;
    /// assert_eq!(run.take_text("out"), ["1", "2"]);
    /// # Ok::<(), tarn::Error>(())
    /// ```
    pub fn reorder(self, name: &str, first: u64, number_of: impl Fn(&T) -> u64 + Send + Sync + 'static) -> Self {
        self.graph.borrow_mut().note_state(name, crate::upgrade::succession::WAITING_THEIR_TURN);
        self.graph.borrow_mut().note_key::<K>(name);
        self.graph.borrow_mut().editor(name).allow_turn();
        self.graph.borrow_mut().note_type::<T>(name, WAITING);
        self.show_state(name, move |it| reorder::show::<T>(it, first));
        let (id, number_of) = (self.graph.borrow().gaps.reorder_count(), Arc::new(number_of));
        let ordered = self.add_stage(name, move |input, output, wiring| {
            Roles::receiver(input, Reorder::new(output, first, number_of.clone(), wiring, id))
        });
        ordered.graph.borrow_mut().note_reorder(ordered.flow.feeds()[0].port);
        ordered.in_new_order().after_a_wait(name, Wait::Turn)
    }
}
