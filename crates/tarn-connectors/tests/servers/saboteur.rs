//! Runs a scenario once for each kind of fault at each of its requests to a server, through a proxy that strikes once.

// Only Kafka's tests rewrite answers.
#![allow(dead_code)]

use futures::{FutureExt, StreamExt, stream};
use std::net::SocketAddr;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

/// Only a scenario that is stuck takes this long.
const PATIENCE: Duration = Duration::from_secs(240);
const SCENARIOS_AT_ONCE: usize = 128;

#[derive(Clone, Debug)]
pub enum Fault {
    /// The connection ends, before the server has the request or before the client has the answer.
    Closed { has_run: bool },
    /// The same, but it stays open.
    Hang { has_run: bool },
    /// The client gets this in place of an answer, and the connection ends.
    Refusal(String),
    /// The server's answer is [rewritten](Target::rewrite) to have this error.
    Code(i16),
}

impl Fault {
    pub fn http(status: u16, body: &str) -> Fault {
        Fault::Refusal(format!(
            "HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        ))
    }
}

/// Takes the proxy's address, a request, its answer, and an error code to give that.
type Rewrite = fn(SocketAddr, &[u8], Vec<u8>, Option<i16>) -> Vec<u8>;

#[derive(Clone, Copy)]
pub struct Target {
    pub server: SocketAddr,
    /// For a server whose every answer begins with its size in four bytes.
    pub rewrite: Option<Rewrite>,
}

impl Target {
    pub fn at(address: &str) -> Target {
        Target { server: address.parse().unwrap(), rewrite: None }
    }

    /// Tries the server's own `errors`, and the faults of any network. The scenario gets a number of its own and the proxy's
    /// address. Gives how many have run.
    pub async fn sweep(self, errors: impl IntoIterator<Item = Fault>, scenario: impl AsyncFn(u32, SocketAddr)) -> u32 {
        let requests = self.run(0, None, &scenario).await.expect("the scenario passes with no fault");
        assert!(requests > 0, "the scenario goes through the proxy");
        let losses = [false, true].into_iter().flat_map(|has_run| [Fault::Hang { has_run }, Fault::Closed { has_run }]);
        let mut faults = Vec::from_iter(losses.chain([Fault::Refusal("\0\0\0\x02?".into())]).chain(errors));
        faults.sort_by_key(|fault| !matches!(fault, Fault::Hang { .. }));
        let strikes = Vec::from_iter(faults.iter().flat_map(|fault| (0..requests).map(|at| (at, fault.clone()))));
        let scenario = &scenario;
        let runs = (1..).zip(&strikes).map(|(number, strike)| async move {
            self.run(number, Some(strike.clone()), scenario).await.is_none().then_some(strike)
        });
        let outcomes: Vec<_> = stream::iter(runs).buffer_unordered(SCENARIOS_AT_ONCE).collect().await;
        let failed = Vec::from_iter(outcomes.into_iter().flatten());
        assert!(failed.is_empty(), "of {requests} requests, these faults were not overcome: {failed:?}");
        println!("{} faults were overcome at each of {requests} requests", faults.len());
        strikes.len() as u32 + 1
    }

    /// Gives how many requests there were, unless the scenario has failed.
    async fn run(
        self,
        number: u32,
        strike: Option<(usize, Fault)>,
        scenario: &impl AsyncFn(u32, SocketAddr),
    ) -> Option<usize> {
        let (listener, count) =
            (TcpListener::bind((self.server.ip(), 0)).await.unwrap(), Arc::new(AtomicUsize::new(0)));
        let (address, mut relays) = (listener.local_addr().unwrap(), tokio::task::JoinSet::new());
        let serve = async {
            loop {
                relays.spawn(self.relay(listener.accept().await.unwrap().0, count.clone(), strike.clone()));
            }
        };
        tokio::select! {
            outcome = AssertUnwindSafe(scenario(number, address)).catch_unwind() => outcome.ok().map(|()| count.load(SeqCst)),
            _ = tokio::time::timeout(PATIENCE, serve) => None,
        }
    }

    /// A request is whatever the client sends between two answers. Kafka's may have the first bytes of the next behind it.
    async fn relay(
        self,
        mut client: TcpStream,
        count: Arc<AtomicUsize>,
        strike: Option<(usize, Fault)>,
    ) -> std::io::Result<()> {
        let mut server = TcpStream::connect(self.server).await?;
        [&client, &server].into_iter().try_for_each(|socket| socket.set_nodelay(true))?;
        let (mut up, mut down, mut request, mut answer) =
            (vec![0; 16 << 10], vec![0; 16 << 10], Vec::new(), Vec::new());
        let (mut fault, mut is_asked) = (None, false);
        loop {
            let is_answered = tokio::select! {
                size = client.read(&mut up) => {
                    let size @ 1.. = size? else { return Ok(()) };
                    if !std::mem::replace(&mut is_asked, true) {
                        let number = count.fetch_add(1, SeqCst);
                        fault = strike.as_ref().filter(|(at, _)| *at == number).map(|(_, fault)| fault);
                    }
                    request.extend(&up[..size]);
                    if !matches!(fault, Some(Fault::Closed { has_run: false } | Fault::Hang { has_run: false } | Fault::Refusal(_))) {
                        server.write_all(&up[..size]).await?;
                    }
                    false
                }
                size = server.read(&mut down) => {
                    let size @ 1.. = size? else { return Ok(()) };
                    answer.extend(&down[..size]);
                    true
                }
            };
            let code = match fault {
                Some(Fault::Closed { has_run }) if *has_run == is_answered => return Ok(()),
                Some(Fault::Hang { has_run }) if *has_run == is_answered => return std::future::pending().await,
                Some(Fault::Refusal(text)) => {
                    drop(server);
                    client.write_all(text.as_bytes()).await?;
                    client.shutdown().await?;
                    return tokio::io::copy(&mut client, &mut tokio::io::sink()).await.map(drop);
                }
                Some(Fault::Code(code)) => Some(*code),
                _ => None,
            };
            if let Some(rewrite) = self.rewrite {
                if answer.first_chunk().is_none_or(|size| answer.len() < 4 + u32::from_be_bytes(*size) as usize) {
                    continue;
                }
                answer = rewrite(client.local_addr()?, &request, answer, code);
            }
            if is_answered {
                let size = request.first_chunk().filter(|_| self.rewrite.is_some()).map(|it| u32::from_be_bytes(*it));
                request.drain(..size.map_or(request.len(), |size| 4 + size as usize));
                is_asked = false;
                client.write_all(&std::mem::take(&mut answer)).await?;
            }
        }
    }
}
