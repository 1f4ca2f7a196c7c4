//! etcd as a job's control store. `docs/etcd.md` is the user's guide.
//!
//! | key under `/tarn/JOB/` | holds |
//! | --- | --- |
//! | `assignment` | The large half of the control record |
//! | `progress` | The small half. Every swap writes it, so etcd's count of its writes is the record's version |
//! | `coordinators/NAME` | A notice |
//! | `compaction` | Nothing. Its revision is where history will next be cut |

mod gateway;
mod wire;

pub use gateway::Access;

use crate::{ControlStore, Error, Result, Stored};
use async_trait::async_trait;
use bytes::Bytes;
use gateway::{Gateway, Repeat};
use parking_lot::Mutex;
use serde_json::json;
use std::sync::Arc;
use wire::{KeyValue, Response};

/// About five minutes of cuts. History is kept for one to two such stretches, for the sake of etcd's other users.
pub const SWAPS_PER_COMPACTION: u64 = 1500;

/// One job's [`ControlStore`] in an etcd cluster.
pub struct Etcd {
    gateway: Arc<Gateway>,
    prefix: String,
    /// The assignment as last read, so that it is fetched again only when it has changed.
    assignment: Mutex<KeyValue>,
}

impl Etcd {
    /// `endpoints` are `HOST:PORT` or URLs, with commas between. It connects only when it is first used.
    pub fn new(endpoints: &str, access: Access, job: &str) -> Result<Etcd> {
        if job.is_empty() || job.contains('/') {
            return Err(Error::Fatal(format!(
                "the job's name {job:?} cannot be a folder in etcd; leave out any slash"
            )));
        }
        let gateway = Arc::new(Gateway::new(endpoints, access)?);
        Ok(Etcd { gateway, prefix: format!("/tarn/{job}/"), assignment: Mutex::default() })
    }

    fn key(&self, name: &str) -> String {
        wire::encode(format!("{}{name}", self.prefix))
    }
}

#[async_trait]
impl ControlStore for Etcd {
    fn reconnect(&self) {
        self.gateway.reconnect();
    }

    async fn read(&self) -> Result<Stored> {
        let known = self.assignment.lock().clone();
        let get = |name| json!({ "request_range": { "key": self.key(name) } });
        let request = json!({
            "compare": [{ "key": self.key("assignment"), "target": "MOD", "mod_revision": known.mod_revision }],
            "success": [get("progress")],
            "failure": [get("progress"), get("assignment")],
        });
        let response = self.gateway.call("kv/txn", &request, Repeat::Freely).await?;
        let mut found = response.responses.into_iter().map(|each| each.response_range.kvs.into_iter().next());
        let progress = found.next().flatten().unwrap_or_default();
        let assignment = if response.succeeded { known } else { found.next().flatten().unwrap_or_default() };
        *self.assignment.lock() = assignment.clone();
        Ok(Stored { version: progress.version, assignment: assignment.value, progress: progress.value })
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
            tokio::spawn(compact(self.gateway.clone(), self.key("compaction")));
        }
        Ok(swapped)
    }

    fn subrecord(&self, name: &str) -> Box<dyn ControlStore> {
        let prefix = format!("{}{name}/", self.prefix);
        Box::new(Etcd { gateway: self.gateway.clone(), prefix, assignment: Mutex::default() })
    }

    async fn announce(&self, name: &str, notice: Bytes) -> Result<()> {
        let request = json!({ "key": self.key(&format!("coordinators/{name}")), "value": wire::encode(notice) });
        self.gateway.call("kv/put", &request, Repeat::Freely).await.map(drop)
    }

    async fn withdraw(&self, name: &str) -> Result<()> {
        let request = json!({ "key": self.key(&format!("coordinators/{name}")) });
        self.gateway.call("kv/deleterange", &request, Repeat::Freely).await.map(drop)
    }

    async fn notices(&self) -> Result<Vec<Bytes>> {
        // '0' is the character after '/'.
        let request = json!({ "key": self.key("coordinators/"), "range_end": self.key("coordinators0") });
        let response = self.gateway.call("kv/range", &request, Repeat::Freely).await?;
        Ok(response.kvs.into_iter().map(|notice| notice.value).collect())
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

/// Drops the history from before the last call, whichever coordinator made it. By default etcd keeps every old
/// value, and stops taking writes when they come to 2 GiB.
async fn compact(gateway: Arc<Gateway>, key: String) {
    let compaction = async {
        let marked = gateway.call("kv/put", &json!({ "key": key, "prev_kv": true }), Repeat::IfUnsent).await?;
        let Response { prev_kv: Some(last), .. } = marked else { return Ok(()) };
        gateway.call("kv/compaction", &json!({ "revision": last.mod_revision }), Repeat::IfUnsent).await.map(drop)
    };
    match compaction.await {
        // Someone else has compacted further.
        Err(error) if error.to_string().contains("has been compacted") => {}
        Err(error) => tracing::warn!("cannot compact etcd's history: {error}"),
        Ok(()) => {}
    }
}
