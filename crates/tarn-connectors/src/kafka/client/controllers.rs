//! Getting a request to Kafka's active controller, also when the brokers have lost track of it.
//!
//! A broker passes such requests on one at a time, to the controller that it last heard of. It looks for another only once
//! that connection fails, which takes 30 s if the controller has fallen silent, however long ago a new one was elected.
//! So a request that a broker sits on is also put to the controllers themselves (KIP-919), and to other brokers.
//!
//! Where the controllers admit no client, that wait cannot be avoided. But it can begin early: at any sign of a failure, brokers
//! are given an empty request to pass on.

use super::Client;
use super::failure::{Attempt, Failure, check};
use super::metadata::Broker;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use kafka_protocol::ResponseError;
use kafka_protocol::messages::{CreatePartitionsRequest, DescribeClusterRequest};
use kafka_protocol::protocol::StrBytes;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::future::{pending, ready};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Over ten times what a broker and a sound controller take.
const FORWARDING_PATIENCE: Duration = Duration::from_millis(500);
const BROKERS_ASKED: usize = 3;
const NUDGE_INTERVAL: Duration = Duration::from_secs(10);
/// How often a controller is asked again while it is not the active one.
const ELECTION_POLL: Duration = Duration::from_millis(250);
/// The brokers' settings that list the controllers, of a static quorum and of a dynamic one.
const QUORUM_SETTINGS: [&str; 2] = ["controller.quorum.voters", "controller.quorum.bootstrap.servers"];
const CONTROLLER_ENDPOINTS: i8 = 2;

/// A response's error code and message.
pub(super) type Verdict = (i16, Option<StrBytes>);

fn is_not_active((code, _): &Verdict) -> bool {
    *code == ResponseError::NotController.code()
}

/// When brokers were last nudged, and whether there has been reason to since the last look.
#[derive(Default)]
pub(super) struct Nudges {
    last_at: Mutex<Option<Instant>>,
    pub is_wanted: AtomicBool,
}

impl Client {
    /// The brokers that every process asks, so that those have all found a new controller after one wait.
    fn forwarders(&self) -> impl Iterator<Item = Broker> + use<> {
        let mut brokers = self.brokers();
        brokers.sort_by_key(|broker| broker.id);
        brokers.into_iter().take(BROKERS_ASKED)
    }

    /// Has those brokers find out whether their controller is still there, if a write has been slow.
    pub(super) fn nudge_if_wanted(self: &Arc<Client>) {
        let mut last_at = self.nudges.last_at.lock();
        if !self.nudges.is_wanted.swap(false, Relaxed) || last_at.is_some_and(|at| at.elapsed() < NUDGE_INTERVAL) {
            return;
        }
        *last_at = Some(Instant::now());
        for broker in self.forwarders() {
            let (client, request) = (self.clone(), CreatePartitionsRequest::default().with_validate_only(true));
            tokio::spawn(async move { client.ask(&broker.address, &request).await.ok() });
        }
    }

    /// Has `ask` put its request to `broker`, and to others if need be. The request may be carried out more than once.
    pub(super) async fn ask_controller<F: Future<Output = Attempt<Verdict>>>(
        &self,
        broker: &Broker,
        ask: impl Fn(Broker) -> F,
    ) -> Attempt<Verdict> {
        let forwarded = async {
            match ask(broker.clone()).await? {
                // With ZooKeeper a broker passes nothing on, and the controller is one of the brokers.
                verdict if is_not_active(&verdict) => ask(self.controller()?).await,
                verdict => Ok(verdict),
            }
        };
        let otherwise = async {
            sleep(FORWARDING_PATIENCE).await;
            let others = self.forwarders().filter(|other| other != broker);
            let others = FuturesUnordered::from_iter(others.map(&ask)).map(Result::ok);
            let verdicts = stream::select(others, stream::once(Box::pin(self.ask_quorum(&ask))));
            match verdicts.filter_map(|verdict| ready(verdict.filter(|it| !is_not_active(it)))).next().await {
                Some(verdict) => verdict,
                None => pending().await,
            }
        };
        tokio::select! {
            verdict = forwarded => verdict,
            verdict = otherwise => Ok(verdict),
        }
    }

    /// Gives `None` if the cluster keeps its controllers from this client.
    async fn ask_quorum<F: Future<Output = Attempt<Verdict>>>(&self, ask: &impl Fn(Broker) -> F) -> Option<Verdict> {
        // A login comes before any question, so only a certificate can show who would get the credentials.
        if self.options.login.is_some() && self.options.tls.is_none() {
            return None;
        }
        let settings = self.broker_settings(&QUORUM_SETTINGS).await.ok()??;
        let asked = FuturesUnordered::new();
        for address in BTreeSet::from_iter(settings.values().flat_map(|list| addresses_in(list))) {
            asked.push(async move {
                let verdict = self.ask_until_active(Broker { id: -1, address: address.into() }, ask).await;
                verdict.inspect_err(|why| tracing::debug!("cannot ask the Kafka controller {address}: {why:?}")).ok()
            });
        }
        asked.filter_map(ready).next().await
    }

    async fn ask_until_active<F: Future<Output = Attempt<Verdict>>>(
        &self,
        controller: Broker,
        ask: &impl Fn(Broker) -> F,
    ) -> Attempt<Verdict> {
        // The address is meant for brokers. From here, one such as `localhost:9093` may lead to another cluster.
        let request = DescribeClusterRequest::default().with_endpoint_type(CONTROLLER_ENDPOINTS);
        let cluster = self.ask(&controller.address, &request).await?;
        check(cluster.error_code, "describe its controllers")?;
        if Some(cluster.cluster_id) != self.metadata.read().cluster_id {
            return Err(Failure::Stale("it belongs to another cluster".into()));
        }
        loop {
            match ask(controller.clone()).await {
                Ok(verdict) if is_not_active(&verdict) => {}
                Err(Failure::Stale(_)) => {}
                outcome => return outcome,
            }
            sleep(ELECTION_POLL).await;
        }
    }
}

/// Of a list of `HOST:PORT` or of `ID@HOST:PORT`.
fn addresses_in(list: &str) -> impl Iterator<Item = &str> {
    list.split(',').filter_map(|entry| entry.trim().rsplit('@').next()).filter(|address| !address.is_empty())
}
