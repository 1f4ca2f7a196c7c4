//! The connections that no request is using, by broker.
//!
//! A connection's answers are noticed by the runtime that opened it, so it is lent to no other. The ledger has a runtime of
//! its own, and so never waits for a thread that is busy with input or output.

use super::connection::Connection;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::runtime::{self, Handle};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

const PER_BROKER_MAX: usize = 256;
/// A little longer than those that are [kept warm](super::Client::keep_warm) go unused.
const IDLE_MAX: Duration = super::KEEP_WARM_INTERVAL.saturating_add(Duration::from_secs(5));
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct IdleConnections(Arc<Mutex<Shelves>>);

#[derive(Default)]
struct Shelves {
    /// The most recently used come last, and are used first.
    by_broker: HashMap<Arc<str>, Vec<Idle>>,
    sweeping: Option<JoinHandle<()>>,
}

struct Idle {
    connection: Connection,
    runtime: runtime::Id,
    since: Instant,
}

impl IdleConnections {
    /// One of this runtime's that is in working order, as far as can be seen.
    pub fn take(&self, address: &str) -> Option<Connection> {
        std::iter::from_fn(|| self.take_latest(address)).find_map(|mut it| it.is_usable().then_some(it))
    }

    fn take_latest(&self, address: &str) -> Option<Connection> {
        let mut shelves = self.0.lock();
        let (idle, runtime) = (shelves.by_broker.get_mut(address)?, Handle::current().id());
        let place = idle.iter().rposition(|it| it.runtime == runtime && it.connection.muted_until().is_none())?;
        Some(idle.remove(place).connection)
    }

    pub fn put(&self, address: &Arc<str>, connection: Connection) {
        let mut shelves = self.0.lock();
        let idle = shelves.by_broker.entry(address.clone()).or_default();
        if idle.len() == PER_BROKER_MAX {
            idle.remove(0);
        }
        idle.push(Idle { connection, runtime: Handle::current().id(), since: Instant::now() });
        // It ends with its runtime, which the client may outlive.
        if shelves.sweeping.as_ref().is_none_or(JoinHandle::is_finished) {
            shelves.sweeping = Some(tokio::spawn(sweep(Arc::downgrade(&self.0))));
        }
    }

    pub fn close_all(&self, address: &str) {
        self.0.lock().by_broker.remove(address);
    }
}

async fn sweep(shelves: Weak<Mutex<Shelves>>) {
    loop {
        sleep(SWEEP_INTERVAL).await;
        let Some(shelves) = shelves.upgrade() else { return };
        shelves.lock().by_broker.values_mut().for_each(|idle| idle.retain(|it| it.since.elapsed() < IDLE_MAX));
    }
}
