//! A client's connection to the store, made at the first call and made again after any failure.

use super::wire::{self, Frame, Reply, Request};
use crate::transport::{Socket, Transport};
use crate::{Error, Result};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::io::{AsyncWriteExt, BufReader, BufWriter, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio::task::AbortHandle;

const CALLS_QUEUED_MAX: usize = 256;

pub struct Connection {
    address: SocketAddr,
    transport: Transport,
    next_call: AtomicU64,
    link: Mutex<Option<Link>>,
}

/// One attempt to stay connected. Dropping it closes the socket, and fails the calls that were on it.
struct Link {
    calls: mpsc::Sender<Call>,
    task: AbortHandle,
}

struct Call {
    number: u64,
    frame: Vec<u8>,
    caller: Caller,
}

type Caller = oneshot::Sender<Result<Reply>>;
/// Calls that have been sent and not answered, by number. The store stops reading when it has too many.
type Waiting = Mutex<BTreeMap<u64, Caller>>;

impl Connection {
    pub fn new(address: SocketAddr, transport: Transport) -> Connection {
        Connection { address, transport, next_call: AtomicU64::new(0), link: Mutex::new(None) }
    }

    /// Sends the request at most once, and waits for its answer for at most `patience`.
    pub async fn call(&self, request: Request, patience: Duration) -> Result<Reply> {
        let number = self.next_call.fetch_add(1, Ordering::Relaxed);
        let frame = wire::encode(number, &request).map_err(|error| {
            Error::fatal(format!(
                "too much for the launcher's store at once: {error}; have the job write smaller messages"
            ))
        })?;
        drop(request);

        let calls = self.calls();
        let (caller, answer) = oneshot::channel();
        let exchange = async {
            calls.send(Call { number, frame, caller }).await.ok()?;
            answer.await.ok()
        };
        match tokio::time::timeout(patience, exchange).await {
            Ok(Some(outcome)) => outcome,
            Ok(None) => Err(unavailable(self.address, "the connection closed")),
            Err(_) => {
                self.link.lock().take_if(|link| link.calls.same_channel(&calls));
                Err(unavailable(self.address, format_args!("no answer within {patience:?}")))
            }
        }
    }

    /// Fails the calls that are under way. The next one connects anew.
    pub fn close(&self) {
        self.link.lock().take();
    }

    fn calls(&self) -> mpsc::Sender<Call> {
        let mut link = self.link.lock();
        link.take_if(|link| link.calls.is_closed());
        let connect = || {
            let (calls, queued) = mpsc::channel(CALLS_QUEUED_MAX);
            Link { calls, task: tokio::spawn(run_link(self.address, self.transport.clone(), queued)).abort_handle() }
        };
        link.get_or_insert_with(connect).calls.clone()
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Carries calls until the connection fails, and then tells their callers why.
async fn run_link(address: SocketAddr, transport: Transport, mut queued: mpsc::Receiver<Call>) {
    let waiting = Waiting::default();
    let Err(error) = converse(address, &transport, &mut queued, &waiting).await else { return };
    if error.kind() == ErrorKind::InvalidData {
        tracing::error!("closed the connection to the launcher's store at {address}: {error}");
    }
    queued.close();
    let unsent = std::iter::from_fn(|| queued.try_recv().ok()).map(|call| call.caller);
    for caller in waiting.into_inner().into_values().chain(unsent) {
        let _ = caller.send(Err(unavailable(address, &error)));
    }
}

async fn converse(
    address: SocketAddr,
    transport: &Transport,
    queued: &mut mpsc::Receiver<Call>,
    waiting: &Waiting,
) -> io::Result<()> {
    let socket = transport.as_client(TcpStream::connect(address).await?).await?;
    let (incoming, outgoing) = tokio::io::split(socket);
    tokio::select! {
        ended = send_calls(outgoing, queued, waiting) => ended,
        ended = receive_answers(incoming, waiting) => ended,
    }
}

async fn send_calls(socket: WriteHalf<Socket>, queued: &mut mpsc::Receiver<Call>, waiting: &Waiting) -> io::Result<()> {
    let mut socket = BufWriter::new(socket);
    while let Some(call) = queued.recv().await {
        waiting.lock().insert(call.number, call.caller);
        socket.write_all(&call.frame).await?;
        if wire::is_last_for_now(queued).await {
            socket.flush().await?;
        }
    }
    Ok(())
}

async fn receive_answers(socket: ReadHalf<Socket>, waiting: &Waiting) -> io::Result<()> {
    let mut socket = BufReader::with_capacity(64 << 10, socket);
    loop {
        let Frame { call, content, .. } = wire::read(&mut socket).await?;
        if let Some(caller) = waiting.lock().remove(&call) {
            // The caller may have stopped waiting.
            let _ = caller.send(content);
        }
    }
}

fn unavailable(address: SocketAddr, reason: impl std::fmt::Display) -> Error {
    Error::Unavailable(format!("the launcher's store at {address} is unavailable: {reason}"))
}
