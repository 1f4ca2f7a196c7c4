//! The accept loop of every port, which keeps a flood of connections from taking the process's files or memory.
//!
//! A connection is a stranger's until its handler [trusts](Ticket::trust) it. Strangers have little time, and only so
//! many may be connected. Refusing new connections at that limit would let a flood lock out the job's own processes. So
//! the newcomer always gets in, and the oldest connection of the address that has the most is closed instead.

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::fmt::Display;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::task::JoinSet;

/// Enough for every worker of a large job to dial at once. Any more are closed, and dial again.
const CONNECTIONS_MAX: usize = 1024;
/// A process has two ports, with three limits between them, and needs the other half of its files for state and links.
const OPEN_FILES_DIVISOR: u64 = 6;
/// Where each request in flight has a connection, there may be this many, or half of the process's files.
const CROWD_MAX: u64 = 16_384;
/// For the TLS handshake and the greeting, or for the headers of a first request.
const STRANGER_TIMEOUT: Duration = Duration::from_secs(10);
const LOG_LINES_MAX: u32 = 32;
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// Who a port is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Callers {
    /// The job's own processes. A connection that has been trusted is never closed to make room.
    Peers,
    /// Any number of clients. Trusted connections have a limit too, apart from that of strangers.
    Clients,
}

/// Runs `handle` on each connection, and logs why any fails. Dropping the future closes them all.
pub async fn serve<F>(
    listener: TcpListener,
    callers: Callers,
    mut handle: impl FnMut(TcpStream, Ticket) -> F,
) -> Infallible
where
    F: Future<Output = anyhow::Result<()>> + Send + 'static,
{
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let limit = (files / OPEN_FILES_DIVISOR).clamp(1, CONNECTIONS_MAX as u64) as usize;
    let port = Port { crowd_limit: (files / 2).clamp(1, CROWD_MAX) as usize, ..Port::new(callers, limit) };
    let (port, mut connections) = (Arc::new(Mutex::new(port)), JoinSet::new());
    loop {
        let (tcp, from) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                port.lock().warn(format_args!("cannot accept a connection: {error}"));
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        let ticket = Ticket::new(port.clone(), from);
        let handling = handle(tcp, ticket.clone());
        connections.spawn(ticket.supervise(handling));
        // A connection that has been evicted keeps its file until its task has run.
        while connections.try_join_next().is_some() {}
        while connections.len() > port.lock().open() + limit / 8 {
            connections.join_next().await;
        }
    }
}

/// One connection's place at its port.
#[derive(Clone)]
pub struct Ticket(Arc<Place>);

struct Place {
    port: Arc<Mutex<Port>>,
    from: SocketAddr,
    standing: Mutex<Standing>,
    evicted: Arc<Notify>,
}

#[derive(Clone, Copy)]
struct Standing {
    is_trusted: bool,
    /// Rises with each arrival and each renewal of trust at the port.
    number: u64,
}

impl Ticket {
    fn new(port: Arc<Mutex<Port>>, from: SocketAddr) -> Ticket {
        let evicted = Arc::<Notify>::default();
        let standing = Mutex::new(port.lock().enter(false, from.ip(), evicted.clone()));
        Ticket(Arc::new(Place { port, from, standing, evicted }))
    }

    /// Says that the caller has shown a right to be here. To say so again makes it the last to be evicted.
    pub fn trust(&self) {
        let Place { port, from, standing, evicted } = &*self.0;
        let (mut standing, mut port) = (standing.lock(), port.lock());
        if port.leave(*standing, from.ip()) {
            *standing = port.enter(true, from.ip(), evicted.clone());
        }
    }

    /// Raises the port's limits, since its callers each hold a connection while they wait, and open many at once when the
    /// job stalls. Gives the limit on trusted connections.
    pub fn expect_crowd(&self) -> usize {
        let port = &mut *self.0.port.lock();
        port.strangers.limit = port.strangers.limit.max(port.crowd_limit / 2);
        port.trusted.limit = port.trusted.limit.max(port.crowd_limit);
        port.trusted.limit
    }

    /// Closes the connection, to make room for others.
    pub fn evict(&self) {
        self.0.evicted.notify_one();
    }

    async fn supervise(self, handling: impl Future<Output = anyhow::Result<()>>) {
        let Place { port, from, standing, evicted } = &*self.0;
        let overdue = async {
            tokio::time::sleep(STRANGER_TIMEOUT).await;
            if standing.lock().is_trusted {
                std::future::pending().await
            }
        };
        let outcome = tokio::select! {
            biased;
            () = evicted.notified() => Err(anyhow::anyhow!("others need its room: its address has the most connections, or it takes no answer")),
            outcome = handling => outcome,
            () = overdue => Err(anyhow::anyhow!("it did not identify itself within {STRANGER_TIMEOUT:?}")),
        };
        match outcome {
            Err(why) if is_hang_up(&why) => tracing::debug!("{from} has hung up: {why:#}"),
            Err(why) => port.lock().warn(format_args!("dropped a connection from {from}: {why:#}")),
            Ok(()) => {}
        }
    }
}

/// Callers of a sound job hang up all the time, as when a task moves while it is being copied.
fn is_hang_up(error: &anyhow::Error) -> bool {
    use std::io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    let mut kinds = error.chain().filter_map(|cause| cause.downcast_ref().map(std::io::Error::kind));
    kinds.any(|kind| matches!(kind, BrokenPipe | ConnectionReset | UnexpectedEof))
}

impl Drop for Place {
    fn drop(&mut self) {
        self.port.lock().leave(*self.standing.get_mut(), self.from.ip());
    }
}

struct Port {
    strangers: Group,
    trusted: Group,
    crowd_limit: usize,
    numbers_given: u64,
    /// When the present interval began, and how many lines it has had. A flood must not fill the disk either.
    logged: (Instant, u32),
}

impl Port {
    fn new(callers: Callers, limit: usize) -> Port {
        let group = |limit| Group { limit, count: 0, by_address: BTreeMap::new() };
        let trusted = group(if callers == Callers::Peers { usize::MAX } else { limit });
        Port { strangers: group(limit), trusted, crowd_limit: limit, numbers_given: 0, logged: (Instant::now(), 0) }
    }

    fn open(&self) -> usize {
        self.strangers.count + self.trusted.count
    }

    fn group(&mut self, is_trusted: bool) -> &mut Group {
        if is_trusted { &mut self.trusted } else { &mut self.strangers }
    }

    fn enter(&mut self, is_trusted: bool, address: IpAddr, evicted: Arc<Notify>) -> Standing {
        self.numbers_given += 1;
        let number = self.numbers_given;
        self.group(is_trusted).insert(address, number, evicted);
        Standing { is_trusted, number }
    }

    /// Returns whether the connection still had its place.
    fn leave(&mut self, standing: Standing, address: IpAddr) -> bool {
        self.group(standing.is_trusted).remove(address, standing.number).is_some()
    }

    fn warn(&mut self, what: impl Display) {
        if self.logged.0.elapsed() >= LOG_INTERVAL {
            self.logged = (Instant::now(), 0);
        }
        self.logged.1 = self.logged.1.saturating_add(1);
        match self.logged.1 {
            ..LOG_LINES_MAX => tracing::warn!("{what}"),
            LOG_LINES_MAX => tracing::warn!("{what}; no more such lines will be logged for up to {LOG_INTERVAL:?}"),
            _ => {}
        }
    }
}

/// Connections that share a limit.
struct Group {
    limit: usize,
    count: usize,
    by_address: BTreeMap<IpAddr, BTreeMap<u64, Arc<Notify>>>,
}

impl Group {
    fn insert(&mut self, address: IpAddr, number: u64, evicted: Arc<Notify>) {
        if self.count >= self.limit {
            self.evict();
        }
        self.by_address.entry(address).or_default().insert(number, evicted);
        self.count += 1;
    }

    fn evict(&mut self) {
        let oldest =
            self.by_address.iter().filter_map(|(address, all)| Some((all.len(), *all.keys().next()?, *address)));
        let chosen = oldest.max_by_key(|(count, number, _)| (*count, Reverse(*number)));
        if let Some(evicted) = chosen.and_then(|(_, number, address)| self.remove(address, number)) {
            evicted.notify_one();
        }
    }

    fn remove(&mut self, address: IpAddr, number: u64) -> Option<Arc<Notify>> {
        let of_address = self.by_address.get_mut(&address)?;
        let removed = of_address.remove(&number)?;
        if of_address.is_empty() {
            self.by_address.remove(&address);
        }
        self.count -= 1;
        Some(removed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;

    fn arrivals(callers: Callers) -> impl Fn(u8) -> Ticket {
        let port = Arc::new(Mutex::new(Port::new(callers, 4)));
        move |host| Ticket::new(port.clone(), ([10, 0, 0, host], 1).into())
    }

    fn evicted(tickets: &[Ticket]) -> Vec<bool> {
        tickets.iter().map(|ticket| ticket.0.evicted.notified().now_or_never().is_some()).collect()
    }

    #[test]
    fn a_flood_evicts_its_own_oldest_connections_and_not_a_slow_peer() {
        let tickets = [1, 9, 9, 9, 9, 9].map(arrivals(Callers::Peers));
        assert_eq!(evicted(&tickets), [false, true, true, false, false, false]);
    }

    #[test]
    fn trusted_peers_are_never_evicted_and_trusted_clients_only_by_each_other() {
        for (callers, loses_one) in [(Callers::Peers, false), (Callers::Clients, true)] {
            let arrive = arrivals(callers);
            let mut tickets = Vec::from([9; 4].map(&arrive));
            tickets.iter().chain(&tickets[..1]).for_each(Ticket::trust);
            let _strangers = [9; 10].map(&arrive);
            assert_eq!(evicted(&tickets), [false; 4]);
            tickets.push(arrive(9));
            tickets[4].trust();
            assert_eq!(evicted(&tickets), [false, loses_one, false, false, false]);
        }
    }
}
