//! Idle connections, by broker.
//!
//! A broker takes one request at a time from a connection, so on a shared one a long poll or a wait for replicas would
//! hold up everything behind it. Each request has a connection to itself, and the callers bound how many there are.
//!
//! A connection's answers are noticed by the runtime that opened it, so it is lent to no other. The ledger has a runtime of
//! its own, and so never waits for a thread that is busy with input or output.

use super::connection::{Api, Connection, lost};
use super::failure::{Attempt, Failure};
use super::{Deadline, Wiring};
use crate::kafka::Options;
use crate::kafka::usage::Traffic;
use futures::future::join_all;
use parking_lot::Mutex;
use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::runtime::{self, Handle};
use tokio::time::{Instant, sleep, sleep_until, timeout};

const IDLE_PER_BROKER_MAX: usize = 256;
const DOUBT_INTERVAL: Duration = Duration::from_millis(250);

/// What a write of the default sink demands of its connection.
pub struct Terms<'a> {
    /// It must be open by then.
    pub deadline: Deadline,
    /// Its broker must heed these tripwires.
    pub wiring: Option<&'a Wiring>,
    /// Set as the request leaves. A request that fails before that cannot arrive late.
    pub was_sent: AtomicBool,
}

struct Idle {
    connection: Connection,
    runtime: runtime::Id,
    since: Instant,
}

pub struct Pool {
    options: Arc<Options>,
    /// The most recently used come last, and are used first.
    idle: Mutex<HashMap<Arc<str>, Vec<Idle>>>,
    /// Each request that is under way holds a clone of its broker's token.
    asked: Mutex<HashMap<Arc<str>, Arc<()>>>,
    answered: Mutex<HashSet<Arc<str>>>,
    returned_at: Mutex<HashMap<Arc<str>, Instant>>,
    /// Those that have failed to answer in time, and have not answered since.
    silent: Mutex<HashSet<Arc<str>>>,
    throttled_until: Mutex<HashMap<(Arc<str>, Traffic), Instant>>,
    /// The brokers that have shown that they heed tripwires, each with the release that did.
    vetted: Mutex<HashSet<(Arc<str>, u64)>>,
}

impl Pool {
    pub fn new(options: Arc<Options>) -> Pool {
        let (idle, asked, answered, returned_at, silent, throttled_until, vetted) = Default::default();
        Pool { options, idle, asked, answered, returned_at, silent, throttled_until, vetted }
    }

    /// Waits for as long as the broker has asked. It enforces a quota only on the connection that broke it, so without
    /// this the next request would take another and break it further.
    pub async fn await_quota<R: Api>(&self, address: &Arc<str>) -> Attempt<()> {
        let until = self.throttled_until.lock().get(&(address.clone(), R::TRAFFIC)).copied();
        let Some(until) = until.filter(|until| *until > Instant::now()) else { return Ok(()) };
        let wait = timeout(self.options.request_timeout, sleep_until(until));
        wait.await.map_err(|_| Failure::Stale(R::TRAFFIC.describe_throttle()))
    }

    pub fn note_silence(&self, address: &Arc<str>) {
        self.silent.lock().insert(address.clone());
    }

    pub fn is_silent(&self, address: &str) -> bool {
        self.silent.lock().contains(address)
    }

    /// Sends a request once, and waits for its response for no longer than the request timeout.
    pub async fn send<R: Api>(
        &self,
        address: &Arc<str>,
        request: &R,
        terms: Option<&Terms<'_>>,
    ) -> Attempt<R::Response> {
        let _under_way = self.asked.lock().entry(address.clone()).or_default().clone();
        let exchange = async {
            let mut connection = self.borrow(address).await?;
            if let Some(terms) = terms {
                if let Err(failure) = self.check_terms(address, &mut connection, terms).await? {
                    self.give_back(address, connection);
                    return Ok(Err(failure));
                }
                terms.was_sent.store(true, Ordering::Relaxed);
            }
            let response = connection.send(request).await?;
            if let Some(until) = connection.muted_until() {
                let mut throttled = self.throttled_until.lock();
                let known = throttled.entry((address.clone(), R::TRAFFIC)).or_insert(until);
                *known = until.max(*known);
            }
            self.give_back(address, connection);
            Ok(Ok(response))
        };
        let outcome = tokio::select! {
            biased;
            outcome = exchange => outcome,
            why = self.await_doubt(address) => Err(lost(address, why)),
        };
        if outcome.is_err() {
            // If its machine lost power the others are dead too, and each would take a timeout to show it.
            self.idle.lock().remove(address);
        }
        outcome?
    }

    /// The outer failure is the connection's, and the inner is that of the terms.
    async fn check_terms(
        &self,
        address: &Arc<str>,
        connection: &mut Connection,
        terms: &Terms<'_>,
    ) -> Attempt<Attempt<()>> {
        let broker = (address.clone(), connection.release);
        if let Some(wiring) = terms.wiring.filter(|_| !self.vetted.lock().contains(&broker)) {
            let response = Box::pin(connection.send(&wiring.probe())).await?;
            if let Err(failure) = wiring.vet(&response, &format!("the Kafka broker {address}")) {
                return Ok(Err(failure));
            }
            self.vetted.lock().insert(broker);
        }
        Ok(match terms.deadline.has_passed() {
            true => Err(Failure::Stale(format!("a request to the Kafka broker {address} was held up for too long"))),
            false => Ok(()),
        })
    }

    /// Waits until a request that is being sent now has had its time, or its broker has been away and come back.
    async fn await_doubt(&self, address: &str) -> String {
        let (began, patience) = (Instant::now(), self.options.request_timeout);
        while began.elapsed() < patience {
            sleep(DOUBT_INTERVAL.min(patience)).await;
            if self.returned_at.lock().get(address).is_some_and(|at| *at > began) {
                return "it was out of reach for a while".to_owned();
            }
        }
        format!("no answer in {patience:?}")
    }

    /// Notes that a broker answers again. The kernel's retries on older connections are seconds apart by now, so requests
    /// on those are better sent again.
    pub fn note_return(&self, address: &Arc<str>) {
        self.returned_at.lock().insert(address.clone(), Instant::now());
    }

    /// Makes sure, as far as it can, that so many connections are open and in working order.
    pub async fn warm(&self, address: &Arc<str>, count: usize) {
        let patience = self.options.request_timeout.min(Duration::from_secs(2));
        let outcomes = join_all((0..count).map(|_| timeout(patience, self.exercise(address)))).await;
        for connection in outcomes.into_iter().flatten().flatten() {
            self.give_back(address, connection);
        }
    }

    /// Closes this runtime's connections that have not been used for this long.
    pub fn close_idle(&self, time: Duration) {
        let runtime = Handle::current().id();
        self.idle
            .lock()
            .values_mut()
            .for_each(|idle| idle.retain(|it| it.runtime != runtime || it.since.elapsed() < time));
    }

    /// Asks a broker the simplest of questions, for the sake of [`Pool::take_answered`]. It sets no time limit.
    pub async fn greet(&self, address: &Arc<str>) {
        if let Some(connection) = self.exercise(address).await {
            self.give_back(address, connection);
        }
    }

    /// The brokers to which a request has been under way since the last call. Greetings do not count.
    pub fn take_asked(&self) -> HashSet<Arc<str>> {
        let mut asked = self.asked.lock();
        let addresses = asked.keys().cloned().collect();
        asked.retain(|_, token| Arc::strong_count(token) > 1);
        addresses
    }

    /// The brokers that have answered anything since the last call.
    pub fn take_answered(&self) -> HashSet<Arc<str>> {
        std::mem::take(&mut self.answered.lock())
    }

    async fn exercise(&self, address: &str) -> Option<Connection> {
        let mut connection = self.borrow(address).await.ok()?;
        connection.learn_versions().await.ok().map(|()| connection)
    }

    async fn borrow(&self, address: &str) -> Attempt<Connection> {
        while let Some(mut connection) = self.take_idle(address) {
            if connection.is_usable() {
                return Ok(connection);
            }
        }
        // Boxed because it is rare, and would make every request's future several times larger.
        Box::pin(Connection::open(address, &self.options)).await
    }

    fn take_idle(&self, address: &str) -> Option<Connection> {
        let mut idle = self.idle.lock();
        let (idle, runtime) = (idle.get_mut(address)?, Handle::current().id());
        let place = idle.iter().rposition(|it| it.runtime == runtime && it.connection.muted_until().is_none())?;
        Some(idle.remove(place).connection)
    }

    fn give_back(&self, address: &Arc<str>, connection: Connection) {
        self.answered.lock().insert(address.clone());
        self.silent.lock().remove(address);
        let mut idle = self.idle.lock();
        let idle = idle.entry(address.clone()).or_default();
        if idle.len() == IDLE_PER_BROKER_MAX {
            idle.remove(0);
        }
        idle.push(Idle { connection, runtime: Handle::current().id(), since: Instant::now() });
    }
}
