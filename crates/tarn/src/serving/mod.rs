//! Request and reply: the stages that [`Job::serve`] and [`Stream::reply`] put around a job's own.
//!
//! ```text
//! NAME-requests ─► read ─► number ══ by id ══► admit ══► reorder ─► the job's stages ══ by id ══► answer ─► NAME-replies
//!                                                ╚════════════════ who has asked ═══════════════════╝
//! ```
//!
//! They are ordinary stages, so what they remember survives whatever state survives. An endpoint that is unordered has
//! neither `number` nor `reorder`.

mod endpoint;
mod id;
mod id_type;
mod memory;
mod turns;
mod wire;

pub use endpoint::Endpoint;
pub use id::Id;
pub use id_type::IdType;
pub(crate) use id_type::NotedId;

use crate::encoding::{Data, has_hash_map};
use crate::format::{Decode, Encode, Json};
use crate::interpreter::fail_record;
use crate::operators::shuffle::Route;
use crate::operators::stateful::TimerKind;
use crate::plan::flow::Feed;
use crate::plan::graph::Graph;
use crate::{Job, Stream};
use memory::{Event, Letter, Rules};
use std::sync::{Arc, OnceLock};
use tarn_plan::endpoint::Served;
use tarn_plan::endpoint::messages::{Missed, Order};
use tarn_protocol::VertexId;
use turns::Passed;
use wire::{ExplainedJson, Replies, Requests};

/// An endpoint of a job that is being described.
pub(crate) struct Serving {
    served: Served,
    rules: Rules,
    settled: Settled,
    /// The one in which the job's own stages get its requests.
    vertex: VertexId,
    /// What goes to its last stage, until that is added: from its first stage, and from each call of `reply`.
    feeds: Vec<Feed<Letter>>,
}

/// What is known of an endpoint only once the whole job has been described.
#[derive(Clone, Default)]
struct Settled(Arc<OnceLock<(Order, bool)>>);

impl Settled {
    fn order(&self) -> &Order {
        &self.0.get().expect("the job is built").0
    }

    /// Whether a stage may keep its requests waiting.
    fn may_wait(&self) -> bool {
        self.0.get().expect("the job is built").1
    }
}

impl Job {
    /// Serves `POST /serve/NAME`, and gives the requests. End their stream with [`reply`](Stream::reply).
    ///
    /// A request is a JSON object with an [id](Id). Each id comes through the stream once, however often it is sent, and
    /// every caller gets the same answer once that is committed. A request that is no `T` is refused, and never gets here.
    /// Requests come to the first keyed stage in the [order](Endpoint::order_by) in which they were stored.
    ///
    /// No caller may stop the job. So unless it has [dead letters](Self::dead_letters), the stages that requests reach
    /// write theirs to `JOB-failed`.
    ///
    /// ```
    /// # use serde::{Deserialize, Serialize};
    /// # use tarn::{Endpoint, Id, Job, testing::TestRun};
    /// #[derive(Clone, Serialize, Deserialize)]
    /// struct Visit {
    ///     id: Id,
    ///     page: String,
    /// }
    ///
    /// #[derive(Clone, Serialize, Deserialize)]
    /// struct Count {
    ///     id: Id,
    ///     visits: u64,
    /// }
    ///
    /// let job = Job::new("visits");
    /// job.serve::<Visit>(Endpoint::new("visit").fallback(serde_json::json!({"visits": 0})))
    ///     .key_by(|visit| visit.page.clone())
    ///     .map_with_state("count", |visit, visits: &mut u64, _| {
    ///         *visits += 1;
    ///         Count { id: visit.id, visits: *visits }
    ///     })
    ///     .reply("visit");
    ///
    /// let mut run = TestRun::new(job, 2)?;
    /// for _retry in 0..2 {
    ///     assert_eq!(run.request("visit", r#"{"id": 7, "page": "home"}"#)?.body["visits"], 1);
    ///     run.crash()?;
    /// }
    /// # Ok::<(), tarn::Error>(())
    /// ```
    pub fn serve<T: Data>(&self, endpoint: Endpoint) -> Stream<T> {
        let id_type = IdType::in_request::<T>(&endpoint.clone().into_served().id_field);
        self.serve_with(endpoint, id_type, ExplainedJson, Json)
    }

    /// [`serve`](Self::serve) for another language, whose records `reading` makes of JSON and `writing` turns back.
    #[doc(hidden)]
    pub fn serve_with<T: Data>(
        &self,
        endpoint: Endpoint,
        id_type: IdType,
        reading: impl Decode<T>,
        writing: impl Encode<T>,
    ) -> Stream<T> {
        self.graph.borrow_mut().mistakes.extend(endpoint.mistakes());
        let (rules, served, settled) = (endpoint.rules(), endpoint.into_served(), Settled::default());
        let (name, id_field, is_ordered) = (&served.name, served.id_field.clone(), served.order != Order::None);
        let (for_requests, for_timers, reordering) = (settled.clone(), settled.clone(), format!("{name}-reorder"));
        let format = Requests { id_field, settled: settled.clone(), reading, writing };
        let read = self.source(&format!("{name}-read"), &served.requests, format);
        let decisions = if is_ordered { turns::number(read, &format!("{name}-number"), &reordering) } else { read }
            .key_by(|request| request.id.clone())
            .process_with_timers_of(
                TimerKind::ReadMark,
                &served.admitting_stage(),
                move |request, seen, cx| {
                    if let Some(Missed { fallbacks, overloaded }) = request.missed {
                        Missed::COUNTERS
                            .iter()
                            .zip([fallbacks, overloaded])
                            .for_each(|(name, count)| cx.count_by(name, count));
                    }
                    rules.admit(for_requests.may_wait(), request, seen, cx)
                },
                move |seen, cx| memory::forget_request(rules.kept_us(for_timers.may_wait()), seen, cx),
            );
        let dispatching = format!("{name}-dispatch");
        let (letters, requests) = if is_ordered {
            let (letters, passed) = decisions.split(&dispatching, |decision, _| memory::dispatch(decision));
            (letters, turns::reorder(passed, &reordering))
        } else {
            decisions.split(&dispatching, |decision, _| memory::dispatch(decision).map_right(Passed::into_record))
        };
        let graph = &mut *self.graph.borrow_mut();
        graph.dead_letters.get_or_insert(format!("{}-failed", graph.name));
        id_type.note(&served, &mut graph.succession);
        let (vertex, feeds) = (requests.flow.feeds()[0].port.vertex, letters.flow.feeds());
        graph.endpoints.push(Serving { served, rules, settled, vertex, feeds });
        let unkeyed = requests.flow.feeds().into_iter().map(|feed| Feed { route: Route::Forward, ..feed });
        Stream::new(&self.graph, unkeyed.collect())
    }

    /// Adds the last stage of each endpoint that lacks it. That must wait until every `reply` has been described.
    pub(crate) fn close_endpoints(&self) {
        let count = self.graph.borrow().endpoints.len();
        (0..count).for_each(|index| self.graph.borrow_mut().settle_endpoint(index));
        for index in 0..count {
            let mut graph = self.graph.borrow_mut();
            let serving = &mut graph.endpoints[index];
            let (feeds, rules, may_wait) =
                (std::mem::take(&mut serving.feeds), serving.rules, serving.settled.may_wait());
            let Served { name, replies, .. } = serving.served.clone();
            match feeds.len() {
                0 => continue,
                1 => graph
                    .mistakes
                    .push(format!("nothing answers endpoint {name:?}, so end a stream with reply({name:?})")),
                _ => {}
            }
            drop(graph);
            let answered =
                Stream::<Letter>::new(&self.graph, feeds).key_by(|letter| letter.id.clone()).process_with_timers_of(
                    TimerKind::ReadMark,
                    &format!("{name}-answer"),
                    move |letter, kept, cx| rules.answer(may_wait, letter, kept, cx),
                    move |kept, cx| memory::forget_answer(rules.kept_us(may_wait), kept, cx),
                );
            let vertex = answered.flow.feeds()[0].port.vertex;
            self.graph.borrow_mut().vertices[vertex.0].has_answers = true;
            answered.sink(&replies, Replies::default());
        }
    }
}

impl<T: Data, K: 'static> Stream<T, K> {
    /// Answers the requests of an [endpoint](Job::serve). Each record must be a JSON object that has its request's id.
    ///
    /// Several streams may answer one endpoint, and the first answer to a request counts. A request that gets none, because
    /// it is filtered out or becomes a dead letter, gets the fallback. An answer that comes of another source's record is a
    /// dead letter, unless the endpoint is [answered by streams](Endpoint::answered_by_streams).
    pub fn reply(self, endpoint: &str) {
        if has_hash_map::<T>() {
            self.graph.borrow_mut().mistakes.push(format!(
                "the answers of endpoint {endpoint:?} have a HashMap, whose order a replay cannot repeat, so use a BTreeMap"
            ));
        }
        self.reply_with(endpoint, Json);
    }

    /// [`reply`](Self::reply) for another language, whose records `writing` turns into JSON.
    #[doc(hidden)]
    pub fn reply_with(self, endpoint: &str, writing: impl Encode<T>) {
        let graph = self.graph.clone();
        let Some(index) = graph.borrow().endpoints.iter().position(|it| it.served.name == endpoint) else {
            let mistake = format!("a stream replies to {endpoint:?}, which it does not serve, so check the spelling");
            return graph.borrow_mut().mistakes.push(mistake);
        };
        let (name, id_field) = (endpoint.to_owned(), graph.borrow().endpoints[index].served.id_field.clone());
        let letters = self.convert(move |record| match wire::with_id(&record, &writing, &id_field) {
            Ok((id, json)) => Letter { id, event: Event::Answer(json) },
            Err(why) => fail_record(format!("one of its records cannot be an answer of endpoint {name:?}: {why}")),
        });
        graph.borrow_mut().endpoints[index].feeds.extend(letters.flow.feeds());
    }
}

impl Graph {
    /// Call it before any endpoint has its last stage. Only the first call counts.
    fn settle_endpoint(&mut self, index: usize) {
        let Serving { served, settled, vertex, feeds, .. } = &self.endpoints[index];
        let may_wait = feeds.iter().any(|feed| self.ports.waiters_before(feed.port.number).next().is_some());
        // Stages that have no key keep no state, so requests that never leave those may be spread by their ids.
        let order = if self.onward_from(*vertex).count() > 1 { served.order.clone() } else { Order::None };
        self.endpoints[index].served.order = settled.0.get_or_init(|| (order, may_wait)).0.clone();
    }

    /// Whether the requests of any endpoint reach `vertex`.
    pub fn gets_requests(&self, vertex: VertexId) -> bool {
        self.sources().any(|source| self.reads_requests(source) && self.reaches(source, vertex))
    }

    /// Whether `vertex` is an endpoint's source.
    pub fn reads_requests(&self, vertex: VertexId) -> bool {
        let is_requests = |stream: &str| self.endpoints.iter().any(|it| self.real_name(&it.served.requests) == stream);
        self.vertices[vertex.0].source.as_deref().is_some_and(is_requests)
    }

    /// Its endpoints, with the names that their streams have in this run.
    pub fn served(&self) -> Vec<Served> {
        let renamed = |Serving { served, .. }: &Serving| Served {
            requests: self.real_name(&served.requests).to_owned(),
            replies: self.real_name(&served.replies).to_owned(),
            is_shadow: self.renamed.contains_key(&served.replies) && !self.renamed.contains_key(&served.requests),
            ..served.clone()
        };
        self.endpoints.iter().map(renamed).collect()
    }
}
