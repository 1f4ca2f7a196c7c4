//! What a job and its gateways both know of an endpoint.

pub mod messages;

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The longest that an endpoint or a caller may ask to wait.
pub const DEADLINE_MAX: Duration = Duration::from_secs(60);

/// What a gateway must know of one of a job's endpoints. It is no part of the plan, since it may change at any restart.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Served {
    /// The last part of its path.
    pub name: String,
    /// The stream that the job reads requests from.
    pub requests: String,
    /// The stream that the job writes replies to.
    pub replies: String,
    /// The field of a request, and of its answer, that has the id.
    pub id_field: String,
    /// Which requests go to one partition.
    #[serde(default)]
    pub order: messages::Order,
    /// How long a caller waits for the answer.
    pub deadline: Duration,
    /// What the caller gets after that.
    pub fallback: serde_json::Map<String, serde_json::Value>,
    /// Whether its requests are another job's: it was given another stream only for its replies, or its gateway says so.
    pub is_shadow: bool,
}

impl Served {
    /// The stage that tells new requests from retries. It also counts what gateways say was [missed](messages::Missed).
    pub fn admitting_stage(&self) -> String {
        format!("{}-admit", self.name)
    }

    /// The body of the fallback, for the request whose id has this JSON.
    pub fn fallback_for(&self, id: &str) -> serde_json::Value {
        let mut fields = self.fallback.clone();
        fields.insert(self.id_field.clone(), id.parse().expect("an id is JSON"));
        fields.insert("fallback".to_owned(), true.into());
        fields.into()
    }
}
