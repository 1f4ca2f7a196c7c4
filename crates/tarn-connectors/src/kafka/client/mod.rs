//! A Kafka client with no threads of its own: each call borrows a connection and waits on it.
//!
//! It knows nothing of jobs. `journal/kafka-client.md` tells why Tarn does not use librdkafka.

mod admin;
mod connection;
mod controllers;
mod deadline;
mod deposed;
mod failure;
mod fetch;
#[cfg(test)]
mod fuzz;
mod gather;
mod growth;
mod idempotent;
mod idle;
mod latency;
mod metadata;
mod oauth;
mod offsets;
mod peer;
mod placement;
mod pool;
mod produce;
mod producers;
mod releases;
mod sasl;
mod settings;
mod shared_fetch;
mod tls;
mod topics;
mod transaction;
mod tripwire;
mod turns;
mod vigil;
mod watch;

pub use deadline::Deadline;
pub use fetch::{FOLLOW_BYTES_MAX, Fetched, Place, ScanEnd, Scanned, Search};
pub use idempotent::{APPEND_PATIENCE, Sent};
pub use metadata::{Partition, Topic};
pub use oauth::{OidcClient, TokenSource, Tokens};
pub use produce::{Appended, Outbox, TOO_LARGE};
pub use producers::LastWrite;
pub use sasl::{Credentials, Login, Mechanism};
pub use tls::Tls;
pub use topics::{IN_SYNC_MIN, TopicSettings, UNCLEAN_ELECTIONS, in_sync_wanted};
pub use transaction::Producer;
pub use tripwire::{Tripwire, Wiring};

use super::Options;
use connection::Api;
use failure::{Attempt, Failure};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use latency::Latency;
use metadata::{Broker, Metadata};
use parking_lot::{Mutex, RwLock};
use pool::{Pool, Terms};
use produce::BrokerClock;
use shared_fetch::SharedFetches;
use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use tokio::runtime::{self, Handle};
use tokio::time::{Instant, sleep};
use turns::Turns;

/// How long a broker may be silent before the others are asked whether it is still one of them.
const SILENCE: Duration = Duration::from_secs(1);
/// How often they are asked from then on.
const DEPARTURE_POLL: Duration = Duration::from_millis(200);
/// However quick the brokers are, no answer is overdue before this.
const PATIENCE_MIN: Duration = Duration::from_millis(100);
/// Well within the ten minutes after which a broker closes an idle connection, and the five of many load balancers.
const KEEP_WARM_INTERVAL: Duration = Duration::from_secs(30);
/// A takeover's requests spread over the brokers, so the more of those there are, the fewer connections each needs.
const WARM_IN_ALL: usize = 12;

/// One process's connections to a Kafka cluster, and what it knows of where partitions are.
pub struct Client {
    options: Arc<Options>,
    pool: Pool,
    metadata: RwLock<Metadata>,
    /// Held while metadata is fetched. It tells when the last fetch that succeeded began.
    refreshed_at: tokio::sync::Mutex<Option<Instant>>,
    /// Whose turn it is to answer a question that any broker could.
    turn: AtomicUsize,
    /// Lowered when a topic turns out to have a smaller limit than Kafka's default.
    batch_bytes_max: AtomicUsize,
    /// By name, the largest batch that each output took when its settings were last read.
    pub batch_limits: RwLock<Option<HashMap<String, usize>>>,
    clock: Mutex<BrokerClock>,
    shared_requests: idempotent::SharedRequests,
    latency: Mutex<Latency>,
    shared_fetches: SharedFetches,
    gathered_fetches: fetch::GatheredFetches,
    gathered_offsets: offsets::GatheredOffsets,
    gathered_producers: producers::GatheredProducers,
    absences: growth::Absences,
    second_opinions: deposed::SecondOpinions,
    nudges: controllers::Nudges,
    fetch_turns: Turns,
    trips: tripwire::Trips,
    group_coordinator: Mutex<Option<Broker>>,
    /// The runtimes whose connections are kept warm.
    warming: Mutex<HashSet<runtime::Id>>,
}

impl Client {
    pub fn new(options: Options) -> Client {
        let options = Arc::new(options);
        Client {
            pool: Pool::new(options.clone()),
            options,
            metadata: RwLock::default(),
            refreshed_at: tokio::sync::Mutex::default(),
            turn: AtomicUsize::new(std::process::id() as usize),
            batch_bytes_max: AtomicUsize::new(produce::BATCH_BYTES_MAX),
            batch_limits: RwLock::default(),
            clock: Mutex::new(BrokerClock::new()),
            shared_requests: Default::default(),
            latency: Mutex::default(),
            shared_fetches: SharedFetches::default(),
            gathered_fetches: Default::default(),
            gathered_offsets: Default::default(),
            gathered_producers: Default::default(),
            absences: Default::default(),
            second_opinions: Default::default(),
            nudges: Default::default(),
            fetch_turns: Turns::default(),
            trips: Default::default(),
            group_coordinator: Mutex::default(),
            warming: Mutex::default(),
        }
    }

    pub fn transaction_timeout(&self) -> Duration {
        Duration::from_millis(self.options.transaction_timeout_ms as u64)
    }

    pub fn latency(&self) -> Latency {
        *self.latency.lock()
    }

    /// How long a broker may take before its answer is overdue.
    fn patience(&self) -> Duration {
        self.latency().unusual().clamp(PATIENCE_MIN, SILENCE)
    }

    /// Notes how long an append took. Fetches and retries are paced by that.
    pub fn record_latency(&self, sample: Duration) {
        self.latency.lock().record(sample);
    }

    /// From now on, keeps up to `per_broker` of this runtime's connections open, so that a takeover waits for no handshake.
    pub fn keep_warm(self: &Arc<Client>, per_broker: usize) {
        if !self.warming.lock().insert(Handle::current().id()) {
            return;
        }
        let weak = Arc::downgrade(self);
        let warm = async move {
            while let Some(client) = weak.upgrade() {
                if client.refresh_if_older(KEEP_WARM_INTERVAL).await.is_ok() {
                    let brokers = client.brokers();
                    let count = per_broker.min(WARM_IN_ALL.div_ceil(brokers.len().max(1)));
                    join_all(brokers.iter().map(|broker| client.pool.warm(&broker.address, count))).await;
                }
                drop(client);
                sleep(KEEP_WARM_INTERVAL).await;
            }
        };
        tokio::spawn(warm);
    }

    /// Sends a request to one broker. A broker that is merely slow is waited for, but one that is paused or cut off
    /// is given up on as soon as the cluster has dropped it, which is when its partitions get new leaders.
    async fn send<R: Api>(&self, broker: &Broker, request: &R) -> Attempt<R::Response> {
        self.send_by(broker, request, None).await
    }

    /// The same, but only over a connection that meets these terms.
    async fn send_by<R: Api>(&self, broker: &Broker, request: &R, terms: Option<&Terms<'_>>) -> Attempt<R::Response> {
        self.pool.await_quota::<R>(&broker.address).await?;
        // The default sink's writes wait for no coordinator, and giving one up costs a trip.
        let departures = if terms.is_some() { u64::MAX } else { self.departures() };
        tokio::select! {
            biased;
            response = self.pool.send(&broker.address, request, terms, self.patience()) => response,
            why = self.await_departure(broker, departures) => {
                Err(Failure::Stale(format!("the Kafka broker {} {why}", broker.address)))
            }
        }
    }

    /// Waits until a silent broker has left the cluster, or until another has since there had been `departures`: a
    /// leader asks a transaction's coordinator about each write, and goes on waiting for one that has been dropped.
    async fn await_departure(&self, broker: &Broker, departures: u64) -> &'static str {
        sleep(SILENCE).await;
        self.nudges.is_wanted.fetch_or(departures == u64::MAX, Ordering::Relaxed);
        while self.refresh_if_older(DEPARTURE_POLL).await.is_err() || self.is_member(broker) {
            let has_another_left = self.departures() > departures;
            // A write that only waits for the other's replica is answered in this time.
            sleep(DEPARTURE_POLL).await;
            if has_another_left {
                return "may be waiting for one that has left the cluster";
            }
        }
        "has left the cluster"
    }

    /// Asks a question that any broker can answer. They take turns, so one that is out of date cannot mislead for long.
    /// One that has let its turn pass comes last, until it is heard again.
    async fn ask_any<R: Api>(&self, request: &R) -> Attempt<R::Response> {
        let mut addresses: Vec<Arc<str>> = self.brokers().into_iter().map(|broker| broker.address).collect();
        for address in &self.options.bootstrap {
            if !addresses.iter().any(|known| **known == *address) {
                addresses.push(address.as_str().into());
            }
        }
        self.ask_among(addresses, request).await
    }

    async fn ask_among<R: Api>(&self, mut addresses: Vec<Arc<str>>, request: &R) -> Attempt<R::Response> {
        let first = self.turn.fetch_add(1, Ordering::Relaxed) % addresses.len();
        addresses.rotate_left(first);
        addresses.sort_by_cached_key(|address| self.pool.peer(address).is_silent());

        let delay = self.patience();
        let mut unasked = addresses.iter();
        let mut asked = FuturesUnordered::new();
        loop {
            let address = unasked.next();
            asked.extend(address.map(|address| self.ask(address, request)));
            if let Ok(Some(response)) = tokio::time::timeout(delay, asked.next()).await
                && (response.is_ok() || (asked.is_empty() && unasked.len() == 0))
            {
                return response;
            }
            address.into_iter().for_each(|address| self.pool.peer(address).note_silence());
        }
    }

    async fn ask<R: Api>(&self, address: &Arc<str>, request: &R) -> Attempt<R::Response> {
        self.pool.await_quota::<R>(address).await?;
        self.pool.send(address, request, None, self.patience()).await
    }
}

/// A number below `bound` that differs between calls and between processes.
fn random_below(bound: u32) -> u32 {
    RandomState::new().hash_one(()) as u32 % bound
}
