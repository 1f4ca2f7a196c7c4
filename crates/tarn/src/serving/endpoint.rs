//! The settings of one endpoint.

use super::memory::Rules;
use crate::api::time::micros;
use serde::Serialize;
use serde_json::{Map, Value};
use std::time::Duration;
use tarn_plan::endpoint::messages::Order;
use tarn_plan::endpoint::{DEADLINE_MAX, Served};
use xxhash_rust::xxh3::xxh3_64;

/// An HTTP endpoint for [`Job::serve`](crate::Job::serve). All but its name and its id field may change in any upgrade.
#[derive(Clone, Debug)]
#[must_use]
pub struct Endpoint {
    name: String,
    id_field: String,
    order: Order,
    deadline: Duration,
    /// Unless it is no JSON object.
    fallback: Option<Map<String, Value>>,
    remember: Duration,
    is_answered_by_streams: bool,
}

impl Endpoint {
    /// The endpoint at `POST /serve/NAME`. Its streams are `NAME-requests` and `NAME-replies`.
    pub fn new(name: &str) -> Endpoint {
        Endpoint {
            name: name.to_owned(),
            id_field: "id".to_owned(),
            order: Order::Whole,
            deadline: Duration::from_secs(1),
            fallback: Some(Map::new()),
            remember: Duration::from_mins(10),
            is_answered_by_streams: false,
        }
    }

    /// How long a caller waits for the answer before it gets the fallback: a second by default, and a minute at most.
    pub fn deadline(self, deadline: Duration) -> Endpoint {
        Endpoint { deadline, ..self }
    }

    /// What a caller gets at the deadline. It must be a JSON object, and Tarn adds the id and `"fallback": true` to it.
    pub fn fallback(self, fallback: impl Serialize) -> Endpoint {
        Endpoint { fallback: serde_json::to_value(fallback).and_then(serde_json::from_value).ok(), ..self }
    }

    /// For how long after a request or its last retry a retry gets the same answer: ten minutes by default. Answers are state for that long.
    pub fn remember(self, remember: Duration) -> Endpoint {
        Endpoint { remember, ..self }
    }

    /// The field of a request, and of its answer, that has the id. By default it is `id`.
    pub fn id_field(self, field: &str) -> Endpoint {
        Endpoint { id_field: field.to_owned(), ..self }
    }

    /// Keeps the order only among the requests that have the same value in this field of their JSON, such as a card's.
    ///
    /// By default all requests come to the job's keyed stages in the order in which they were stored. They then share one
    /// partition, and one task runs the stages before the first `key_by`. This spreads that work.
    pub fn order_by(self, field: &str) -> Endpoint {
        Endpoint { order: Order::By(field.to_owned()), ..self }
    }

    /// Lets requests that are under way together come to the job's stages in any order, which saves a shuffle.
    pub fn unordered(self) -> Endpoint {
        Endpoint { order: Order::None, ..self }
    }

    /// Whether what the job makes of another source's record may answer the request that has its id, as when a request
    /// waits for a confirmation from a stream. By default that is a dead letter, since the ids may be equal by chance.
    pub fn answered_by_streams(self, is_answered_by_streams: bool) -> Endpoint {
        Endpoint { is_answered_by_streams, ..self }
    }

    pub(super) fn rules(&self) -> Rules {
        let (remember_us, salt) = (micros(self.remember), xxh3_64(self.name.as_bytes()));
        Rules { remember_us, is_answered_by_streams: self.is_answered_by_streams, salt }
    }

    pub(super) fn mistakes(&self) -> impl Iterator<Item = String> {
        let Endpoint { name, deadline, remember, .. } = self;
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
        let rules = [
            (!name.is_empty() && name.bytes().all(is_plain), "needs a name of letters, digits, dots, _ and -".into()),
            (
                !deadline.is_zero() && *deadline <= DEADLINE_MAX,
                format!("has a deadline of {deadline:?}, so give it one above zero and up to {DEADLINE_MAX:?}"),
            ),
            (
                remember >= deadline,
                format!(
                    "would forget a request after {remember:?}, before its deadline, so have it remember for longer"
                ),
            ),
            (self.fallback.is_some(), "has a fallback that is no JSON object, so give it one with named fields".into()),
        ];
        rules.into_iter().filter(|(holds, _)| !holds).map(move |(_, mistake)| format!("endpoint {name:?} {mistake}"))
    }

    pub(super) fn into_served(self) -> Served {
        let Endpoint { name, id_field, order, deadline, fallback, .. } = self;
        let (requests, replies) = (format!("{name}-requests"), format!("{name}-replies"));
        let fallback = fallback.unwrap_or_default();
        Served { name, requests, replies, id_field, order, deadline, fallback, is_shadow: false }
    }
}
