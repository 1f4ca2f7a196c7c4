//! The client of the risk service: one pipelined TCP connection for each worker.
//!
//! A request is `tag id`, and its reply is `tag answer`. Replies come in any order. When the connection is lost, its
//! calls fail and Tarn makes them again. They then wait for the next connection, until their timeout.

use crate::words;
use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::Duration;
use tarn::{CallId, Error, Service};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, interval, sleep, timeout};

const MESSAGE_BYTES: usize = 16;
const QUEUED_REQUESTS_MAX: usize = 4096;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const RECONNECT_PAUSE: Duration = Duration::from_millis(20);
/// A connection that owes replies and brings none for this long is taken for lost.
const SILENCE_MAX: Duration = Duration::from_secs(5);

/// A payment's id, and where its answer goes.
type Request = (u64, oneshot::Sender<u64>);

pub struct RiskService {
    address: String,
    requests: OnceLock<mpsc::Sender<Request>>,
}

pub fn parse_address(address: &str) -> Result<String, &'static str> {
    match address.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(address.to_owned()),
        _ => Err("expected HOST:PORT, such as 127.0.0.1:7171"),
    }
}

impl RiskService {
    pub fn new(address: String) -> RiskService {
        RiskService { address, requests: OnceLock::new() }
    }

    fn requests(&self) -> &mpsc::Sender<Request> {
        self.requests.get_or_init(|| {
            let (sender, receiver) = mpsc::channel(QUEUED_REQUESTS_MAX);
            tokio::spawn(stay_connected(self.address.clone(), receiver));
            sender
        })
    }
}

impl Service for RiskService {
    type Request = u64;
    type Answer = u64;

    async fn call(&self, id: &u64, _: CallId) -> Result<u64, Error> {
        let (answer_sender, answer) = oneshot::channel();
        self.requests().send((*id, answer_sender)).await?;
        answer.await.map_err(|_| format!("lost the connection to the risk service at {}", self.address).into())
    }

    fn only_reads(&self, _: &u64) -> bool {
        true
    }

    fn warm_up(&self) {
        self.requests();
    }
}

async fn stay_connected(address: String, mut requests: mpsc::Receiver<Request>) {
    while !requests.is_closed() {
        if let Ok(Ok(connection)) = timeout(CONNECT_TIMEOUT, TcpStream::connect(&address)).await {
            // However a connection ends, its callers hear of it, and the remedy is a new one.
            let _ = converse(connection, &mut requests).await;
        }
        sleep(RECONNECT_PAUSE).await;
    }
}

async fn converse(mut connection: TcpStream, requests: &mut mpsc::Receiver<Request>) -> Result<(), Error> {
    connection.set_nodelay(true)?;
    let (mut reader, mut writer) = connection.split();
    let (mut batch, mut outgoing, mut incoming) = (Vec::new(), Vec::new(), Vec::with_capacity(64 * 1024));
    let mut callers = BTreeMap::new();
    let (mut next_tag, mut owing_since, mut checks) = (0, None, interval(SILENCE_MAX / 5));
    loop {
        tokio::select! {
            1.. = requests.recv_many(&mut batch, QUEUED_REQUESTS_MAX), if outgoing.is_empty() => {
                for (id, caller) in batch.drain(..).filter(|(_, caller)| !caller.is_closed()) {
                    words::write([next_tag, id], &mut outgoing);
                    callers.insert(next_tag, caller);
                    next_tag += 1;
                }
                owing_since = owing_since.or((!callers.is_empty()).then(Instant::now));
            }
            written = writer.write(&outgoing), if !outgoing.is_empty() => drop(outgoing.drain(..written?)),
            read = reader.read_buf(&mut incoming) => {
                if read? == 0 {
                    return Ok(());
                }
                for reply in incoming.chunks_exact(MESSAGE_BYTES) {
                    let [tag, answer] = words::read(reply)?;
                    // A caller that has timed out is no longer listening.
                    let _ = callers.remove(&tag).map(|caller| caller.send(answer));
                }
                incoming.drain(..incoming.len() / MESSAGE_BYTES * MESSAGE_BYTES);
                owing_since = (!callers.is_empty()).then(Instant::now);
            }
            _ = checks.tick() => {
                callers.retain(|_, caller| !caller.is_closed());
                if owing_since.is_some_and(|since| since.elapsed() > SILENCE_MAX) {
                    return Ok(());
                }
            }
        }
    }
}
