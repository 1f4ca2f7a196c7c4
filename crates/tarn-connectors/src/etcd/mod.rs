//! etcd as a job's control store. `docs/etcd.md` is the user's guide.
//!
//! | key under `/tarn/JOB/` | holds |
//! | --- | --- |
//! | `assignment` | The large half of the control record |
//! | `progress` | The small half. Every swap writes it, so etcd's count of its writes is the record's version |
//! | `coordinators/NAME` | A notice |
//! | `compaction` | Nothing. Its revision is where history will next be cut |

mod compaction;
mod gateway;
mod login;
mod sharing;
mod wire;

pub use compaction::{SWAPS_PER_COMPACTION, warning};
pub use gateway::{Access, REFUSAL_END};

use crate::control::HEAD_BYTES;
use crate::{ControlStore, Error, Result, Stored};
use async_trait::async_trait;
use bytes::Bytes;
use compaction::Compactor;
use gateway::{Gateway, Repeat};
use login::Urgency;
use parking_lot::Mutex;
use serde_json::{Value, json};
use std::sync::Arc;
use std::time::{Duration, Instant};
use wire::{KeyValue, Response};

/// How often the first reading of the notices is tried while a login is under way.
const NOTICES_INTERVAL_MIN: Duration = Duration::from_millis(200);

/// One job's [`ControlStore`] in an etcd cluster.
pub struct Etcd {
    gateway: Arc<Gateway>,
    compactor: Arc<Compactor>,
    prefix: String,
    /// The assignment as last read, so that it is fetched again only when it has changed.
    assignment: Mutex<KeyValue>,
    /// The notices as last read.
    notices: Mutex<Option<Vec<Bytes>>>,
}

impl Etcd {
    /// `endpoints` are `HOST:PORT` or URLs, with commas between. It connects only when it is first used.
    pub fn new(endpoints: &str, access: Access, job: &str) -> Result<Etcd> {
        if job.is_empty() || job.contains('/') {
            return Err(Error::fatal(format!(
                "the job's name {job:?} cannot be a folder in etcd; leave out any slash"
            )));
        }
        let gateway = Arc::new(Gateway::new(endpoints, access)?);
        let prefix = format!("/tarn/{job}/");
        let [mark_key, progress_key] = ["compaction", "progress"].map(|name| wire::encode(format!("{prefix}{name}")));
        let compactor = Arc::new(Compactor::new(gateway.clone(), mark_key, progress_key));
        Ok(Etcd { gateway, compactor, prefix, assignment: Mutex::default(), notices: Mutex::default() })
    }

    fn key(&self, name: &str) -> String {
        wire::encode(format!("{}{name}", self.prefix))
    }

    /// Reads the record, but takes the `known` assignment for the stored one if these comparisons hold.
    async fn read_unless(&self, compare: Value, known: Bytes) -> Result<Stored> {
        let get = |name| json!({ "request_range": { "key": self.key(name) } });
        let request = json!({ "compare": compare, "success": [get("progress")], "failure": [get("progress"), get("assignment")] });
        let response = self.gateway.read("kv/txn", &request, Urgency::Urgent).await?;
        let mut found = response.responses.into_iter().map(|each| each.response_range.kvs.into_iter().next());
        let KeyValue { version, value: progress, .. } = found.next().flatten().unwrap_or_default();
        if response.succeeded {
            return Ok(Stored { version, assignment: known, progress });
        }
        let assignment = found.next().flatten().unwrap_or_default();
        *self.assignment.lock() = assignment.clone();
        Ok(Stored { version, assignment: assignment.value, progress })
    }
}

#[async_trait]
impl ControlStore for Etcd {
    fn reconnect(&self) {
        self.gateway.reconnect();
    }

    async fn read(&self) -> Result<Stored> {
        let KeyValue { mod_revision, value, .. } = self.assignment.lock().clone();
        let is_unchanged = json!([{ "key": self.key("assignment"), "target": "MOD", "mod_revision": mod_revision }]);
        self.read_unless(is_unchanged, value).await
    }

    async fn read_expecting(&self, assignment: &Bytes) -> Result<Stored> {
        let Some(head) = assignment.get(..HEAD_BYTES) else { return self.read().await };
        let compare = |result, bound: &[u8]| json!({ "key": self.key("assignment"), "target": "VALUE", "result": result, "value": wire::encode(bound) });
        // etcd compares values as it sorts keys, and whatever lies between these two begins with the head.
        let has_head = json!([compare("GREATER", head), compare("LESS", &[head, &[u8::MAX; 8]].concat())]);
        self.read_unless(has_head, assignment.clone()).await
    }

    async fn swap(&self, version: u64, assignment: Option<Bytes>, progress: Bytes) -> Result<bool> {
        let put = |name, value| json!({ "request_put": { "key": self.key(name), "value": wire::encode(value) } });
        let puts = [Some(put("progress", &progress)), assignment.as_ref().map(|it| put("assignment", it))];
        let get = |name, keys_only| json!({ "request_range": { "key": self.key(name), "keys_only": keys_only } });
        let request = json!({
            "compare": [{ "key": self.key("progress"), "target": "VERSION", "version": version }],
            "success": Vec::from_iter(puts.into_iter().flatten()),
            "failure": [get("progress", false), get("assignment", assignment.is_none())],
        });
        let is_made = &|refusal: &Response| shows_swap(refusal, version + 1, assignment.as_ref(), &progress);
        let swapped = self.gateway.call("kv/txn", &request, Repeat::IfUnanswered { is_made }).await?.succeeded;
        if swapped && (version + 1).is_multiple_of(SWAPS_PER_COMPACTION) {
            tokio::spawn(self.compactor.clone().run());
        }
        Ok(swapped)
    }

    fn subrecord(&self, name: &str) -> Box<dyn ControlStore> {
        let prefix = format!("{}{name}/", self.prefix);
        let (gateway, compactor) = (self.gateway.clone(), self.compactor.clone());
        Box::new(Etcd { gateway, compactor, prefix, assignment: Mutex::default(), notices: Mutex::default() })
    }

    async fn announce(&self, name: &str, notice: Bytes) -> Result<()> {
        let request = json!({ "key": self.key(&format!("coordinators/{name}")), "value": wire::encode(notice) });
        self.gateway.call("kv/put", &request, Repeat::Freely).await.map(drop)
    }

    async fn withdraw(&self, name: &str) -> Result<()> {
        let request = json!({ "key": self.key(&format!("coordinators/{name}")) });
        self.gateway.call("kv/deleterange", &request, Repeat::Freely).await.map(drop)
    }

    /// Every worker makes this call every few seconds, and seldom any other. So it alone waits for its turn to log in.
    async fn notices(&self) -> Result<Vec<Bytes>> {
        // '0' is the character after '/'.
        let request = json!({ "key": self.key("coordinators/"), "range_end": self.key("coordinators0") });
        loop {
            let began = Instant::now();
            let error = match self.gateway.read("kv/range", &request, Urgency::Routine).await {
                Ok(response) => {
                    let notices = response.kvs.into_iter().map(|notice| notice.value).collect();
                    return Ok(self.notices.lock().insert(notices).clone());
                }
                Err(error) => error,
            };
            let turn = self.gateway.awaited_turn(began).ok_or(error)?;
            // etcd has answered, and a worker that seemed to have lost it would be replaced.
            if let Some(known) = self.notices.lock().clone() {
                return Ok(known);
            }
            tokio::time::sleep_until(turn.max(began + NOTICES_INTERVAL_MIN).into()).await;
        }
    }
}

/// Whether the two halves that came with a "no" are at `version`, and were brought there by exactly these writes.
fn shows_swap(refusal: &Response, version: u64, assignment: Option<&Bytes>, progress: &Bytes) -> bool {
    let found = |place: usize| refusal.responses.get(place)?.response_range.kvs.first();
    found(0).is_some_and(|stored| {
        // A spare's bid may leave the progress as it is, just as the leader's renewal does.
        let written_with_it = found(1).filter(|it| it.mod_revision == stored.mod_revision).map(|it| &it.value);
        stored.version == version && stored.value == progress && written_with_it == assignment
    })
}
