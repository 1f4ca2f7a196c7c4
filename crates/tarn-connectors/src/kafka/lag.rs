//! Publishing the sources' offsets, so that the usual tools show the job's lag. Calls that come together share a request.

use super::client::{Client, Topic};
use crate::Result;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

const GATHERING_TIME: Duration = Duration::from_millis(10);

pub struct Publisher {
    client: Arc<Client>,
    group: String,
    /// By stream.
    gathering: Mutex<HashMap<String, Commit>>,
}

struct Commit {
    offsets: BTreeMap<u32, u64>,
    outcome: Shared<BoxFuture<'static, Result<()>>>,
}

impl Publisher {
    pub fn new(client: Arc<Client>, group: String) -> Arc<Publisher> {
        Arc::new(Publisher { client, group, gathering: Mutex::default() })
    }

    pub fn publish(self: &Arc<Self>, stream: &str, offsets: &[(u32, u64)]) -> impl Future<Output = Result<()>> {
        let mut gathering = self.gathering.lock();
        let commit = gathering.entry(stream.to_owned()).or_insert_with(|| Commit {
            offsets: BTreeMap::new(),
            outcome: self.clone().commit_soon(stream.to_owned()).boxed().shared(),
        });
        commit.offsets.extend(offsets.iter().copied());
        commit.outcome.clone()
    }

    async fn commit_soon(self: Arc<Self>, stream: String) -> Result<()> {
        tokio::time::sleep(GATHERING_TIME).await;
        let offsets = Vec::from_iter(self.gathering.lock().remove(&stream).into_iter().flat_map(|it| it.offsets));
        self.client.commit_offsets(&self.group, &Topic::named(&stream), &offsets).await
    }
}
