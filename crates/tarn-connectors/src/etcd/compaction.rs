//! Keeps etcd's history short, or warns that nobody does. By default etcd keeps every old value, and stops taking writes
//! when they come to 2 GiB.

use super::gateway::{Gateway, Repeat};
use super::wire::Response;
use crate::Result;
use parking_lot::Mutex;
use serde_json::json;
use std::sync::{Arc, Weak};

/// About five minutes of cuts. History is kept for one to two such stretches, for the sake of etcd's other users.
pub const SWAPS_PER_COMPACTION: u64 = 1500;
/// Somebody else who compacts may keep this many revisions: about two days of one job's cuts, in 120 MB.
const REVISIONS_KEPT_MAX: u64 = 1_000_000;

static WARNING: Mutex<Option<Weak<str>>> = Mutex::new(None);

/// What a person must do about etcd's history, worded to follow the name of a process.
pub fn warning() -> Option<String> {
    Some(WARNING.lock().as_ref()?.upgrade()?.to_string())
}

pub struct Compactor {
    gateway: Arc<Gateway>,
    mark_key: String,
    progress_key: String,
    /// It is shown for as long as it is kept here.
    warning: Mutex<Option<Arc<str>>>,
}

impl Compactor {
    pub fn new(gateway: Arc<Gateway>, mark_key: String, progress_key: String) -> Compactor {
        Compactor { gateway, mark_key, progress_key, warning: Mutex::default() }
    }

    /// Since 3.4.42, 3.5.28 and 3.6.9 only etcd's root may compact. A refusal does no harm if etcd compacts by itself.
    pub async fn run(self: Arc<Self>) {
        let Err(error) = self.compact().await else { return *self.warning.lock() = None };
        match self.is_compacted_by_another().await {
            Ok(true) => *self.warning.lock() = None,
            Ok(false) => {
                let warning = Arc::from(format!(
                    "cannot compact etcd's history, and nobody else does, so etcd will fill up; start every member with \
                     --auto-compaction-retention 5m: {error}"
                ));
                tracing::warn!("{warning}");
                *WARNING.lock() = Some(Arc::downgrade(&warning));
                *self.warning.lock() = Some(warning);
            }
            Err(_) => tracing::warn!("cannot compact etcd's history until the next time: {error}"),
        }
    }

    /// Drops the history from before the last call, whichever coordinator made it.
    async fn compact(&self) -> Result<()> {
        let mark = json!({ "key": self.mark_key, "prev_kv": true });
        let Response { prev_kv: Some(last), .. } = self.gateway.call("kv/put", &mark, Repeat::IfUnsent).await? else {
            return Ok(());
        };
        let request = json!({ "revision": last.mod_revision });
        is_gone(self.gateway.call("kv/compaction", &request, Repeat::IfUnsent).await).map(drop)
    }

    /// Whether history has been dropped since the job began, and lately enough.
    async fn is_compacted_by_another(&self) -> Result<bool> {
        let range = |revision: u64| json!({ "key": self.progress_key, "keys_only": true, "revision": revision });
        let latest = self.gateway.call("kv/range", &range(0), Repeat::Freely).await?.kvs.pop().unwrap_or_default();
        let old = latest.create_revision.max(latest.mod_revision.saturating_sub(REVISIONS_KEPT_MAX));
        is_gone(self.gateway.call("kv/range", &range(old), Repeat::Freely).await)
    }
}

/// Whether the revision that a call named had been compacted already.
fn is_gone(outcome: Result<Response>) -> Result<bool> {
    match outcome {
        Err(error) if error.to_string().contains("has been compacted") => Ok(true),
        other => other.map(|_| false),
    }
}
