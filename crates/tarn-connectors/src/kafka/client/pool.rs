//! Lending connections to requests.
//!
//! A broker takes one request at a time from a connection, so on a shared one a long poll or a wait for replicas would
//! hold up everything behind it. Each request has a connection to itself, and the callers bound how many there are.

use super::connection::{Api, Connection, lost};
use super::failure::{Attempt, Failure};
use super::idle::IdleConnections;
use super::peer::Peer;
use super::vigil::Vigil;
use super::{Deadline, Wiring};
use crate::kafka::Options;
use crate::kafka::usage::Traffic;
use futures::future::{Either, join_all};
use kafka_protocol::messages::ApiVersionsRequest;
use kafka_protocol::protocol::Request;
use parking_lot::Mutex;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::time::{Instant, sleep_until, timeout};

/// How many answers it takes to open a connection with TLS and a login.
const HANDSHAKE_ROUNDS: u32 = 4;

/// What a write of the default sink demands of its connection.
pub struct Terms<'a> {
    /// It must be open by then.
    pub deadline: Deadline,
    /// Its broker must heed these tripwires.
    pub wiring: Option<&'a Wiring>,
    /// Set as the request leaves. A request that fails before that cannot arrive late.
    pub was_sent: AtomicBool,
}

pub struct Pool {
    options: Arc<Options>,
    idle: IdleConnections,
    peers: Mutex<HashMap<Arc<str>, Arc<Peer>>>,
    throttled_until: Mutex<HashMap<(Arc<str>, Traffic), Instant>>,
    /// The brokers that have shown that they heed tripwires, each with the release that did.
    vetted: Mutex<HashSet<(Arc<str>, u64)>>,
}

impl Pool {
    pub fn new(options: Arc<Options>) -> Pool {
        let (idle, peers, throttled_until, vetted) = Default::default();
        Pool { options, idle, peers, throttled_until, vetted }
    }

    pub fn peer(&self, address: &Arc<str>) -> Arc<Peer> {
        self.peers.lock().entry(address.clone()).or_default().clone()
    }

    /// Waits for as long as the broker has asked. It enforces a quota only on the connection that broke it, so without
    /// this the next request would take another and break it further.
    pub async fn await_quota<R: Api>(&self, address: &Arc<str>) -> Attempt<()> {
        let until = self.throttled_until.lock().get(&(address.clone(), R::TRAFFIC)).copied();
        let Some(until) = until.filter(|until| *until > Instant::now()) else { return Ok(()) };
        let wait = timeout(self.options.request_timeout, sleep_until(until));
        wait.await.map_err(|_| Failure::Stale(R::TRAFFIC.describe_throttle()))
    }

    /// Sends a request, and waits for its response for no longer than the request timeout. Only a read may be sent twice.
    /// An answer that takes longer than `patience` is [overdue](super::vigil).
    pub async fn send<R: Api>(
        &self,
        address: &Arc<str>,
        request: &R,
        terms: Option<&Terms<'_>>,
        patience: Duration,
    ) -> Attempt<R::Response> {
        let peer = &*self.peer(address);
        let (_under_way, time) = (peer.begin_request(), request.hold() + patience);
        let exchange = || async {
            let mut connection = self.borrow(address, peer, patience).await?;
            if let Some(terms) = terms {
                if let Err(failure) = self.check_terms(address, &mut connection, terms, Vigil::new(peer, time)).await? {
                    self.idle.put(address, connection);
                    return Ok(Err(failure));
                }
                terms.was_sent.store(true, Ordering::Relaxed);
            }
            let sent_at = Instant::now();
            let response = connection.send_under(request, Some(Vigil::new(peer, time))).await?;
            if let Some(until) = connection.muted_until() {
                let mut throttled = self.throttled_until.lock();
                let known = throttled.entry((address.clone(), R::TRAFFIC)).or_insert(until);
                *known = until.max(*known);
            }
            peer.note_answer(R::KEY, sent_at);
            self.idle.put(address, connection);
            Ok(Ok(response))
        };
        let attempts = if R::IS_READ {
            Either::Left(Vigil::new(peer, time).hedge(Some(R::KEY), exchange))
        } else {
            Either::Right(exchange())
        };
        let time_max = self.options.request_timeout;
        let outcome = timeout(time_max, attempts).await;
        let outcome = outcome.unwrap_or_else(|_| Err(lost(address, format_args!("no answer in {time_max:?}"))));
        if outcome.is_err() {
            // If its machine lost power the others are dead too, and each would have to fail to show it.
            self.idle.close_all(address);
        }
        outcome?
    }

    /// The outer failure is the connection's, and the inner is that of the terms.
    async fn check_terms(
        &self,
        address: &Arc<str>,
        connection: &mut Connection,
        terms: &Terms<'_>,
        vigil: Vigil<'_>,
    ) -> Attempt<Attempt<()>> {
        let broker = (address.clone(), connection.release);
        if let Some(wiring) = terms.wiring.filter(|_| !self.vetted.lock().contains(&broker)) {
            let response = Box::pin(connection.send_under(&wiring.probe(), Some(vigil))).await?;
            if let Err(failure) = wiring.vet(&response, &format!("the Kafka broker {address}")) {
                return Ok(Err(failure));
            }
            self.vetted.lock().insert(broker);
            if connection.is_prodded() {
                Box::pin(connection.finish_prod()).await?;
            }
        }
        Ok(match terms.deadline.has_passed() {
            true => Err(Failure::Stale(format!("a request to the Kafka broker {address} was held up for too long"))),
            false => Ok(()),
        })
    }

    /// Makes sure, as far as it can, that so many connections are open and in working order.
    pub async fn warm(&self, address: &Arc<str>, count: usize) {
        let patience = self.options.request_timeout.min(Duration::from_secs(2));
        let outcomes = join_all((0..count).map(|_| timeout(patience, self.exercise(address)))).await;
        for connection in outcomes.into_iter().flatten().flatten() {
            self.idle.put(address, connection);
        }
    }

    /// Asks a broker the simplest of questions, for the sake of [`Pool::take_round`]. It sets no time limit.
    pub async fn greet(&self, address: &Arc<str>) {
        if let Some(connection) = self.exercise(address).await {
            self.idle.put(address, connection);
        }
    }

    /// The brokers to which a request has been under way since the last call, and those that have answered anything.
    /// Greetings count only for the second.
    pub fn take_round(&self) -> (HashSet<Arc<str>>, HashSet<Arc<str>>) {
        let (mut asked, mut answered) = (HashSet::new(), HashSet::new());
        for (address, peer) in &*self.peers.lock() {
            let (was_asked, has_answered) = peer.take_round();
            asked.extend(was_asked.then(|| address.clone()));
            answered.extend(has_answered.then(|| address.clone()));
        }
        (asked, answered)
    }

    async fn exercise(&self, address: &Arc<str>) -> Option<Connection> {
        let mut connection = self.prepare(address, self.idle.take(address)).await.ok()?;
        let sent_at = Instant::now();
        connection.learn_versions().await.ok()?;
        self.peer(address).note_answer(ApiVersionsRequest::KEY, sent_at);
        Some(connection)
    }

    async fn borrow(&self, address: &str, peer: &Peer, patience: Duration) -> Attempt<Connection> {
        let idle = match self.idle.take(address) {
            Some(connection) if !connection.is_prodded() => return Ok(connection),
            idle => Mutex::new(idle),
        };
        let prepare = || self.prepare(address, idle.lock().take());
        // Boxed because it is rare, and would make every request's future several times larger.
        Box::pin(Vigil::new(peer, patience * HANDSHAKE_ROUNDS).hedge(None, prepare)).await
    }

    /// Gives a connection that can take a request: this one, or else a new one.
    async fn prepare(&self, address: &str, idle: Option<Connection>) -> Attempt<Connection> {
        let Some(mut connection) = idle else { return Connection::open(address, &self.options).await };
        if connection.is_prodded() {
            connection.finish_prod().await?;
        }
        Ok(connection)
    }
}
