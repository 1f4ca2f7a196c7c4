//! A bucket that is as far away as S3: each read waits as S3's do, and each process has a link of limited speed to it.
//!
//! It is in this process's memory, since the real server of the other cases serves only a few hundred reads a second.

mod objects;
mod servers;

use super::options::EngineOptions;
use anyhow::Result;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use hyper::header::USER_AGENT;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response};
use hyper_util::rt::TokioIo;
use objects::Objects;
use parking_lot::Mutex;
use rand_distr::{Distribution, LogNormal};
use servers::Servers;
use std::collections::HashMap;
use std::convert::Infallible;
use std::fs;
use std::net::Ipv4Addr;
use std::os::unix::fs::PermissionsExt;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tempfile::TempDir;
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::{Builder, Runtime};
use tokio::time::{Instant, Sleep, sleep, sleep_until};

/// The time until a read's first byte has this median, and a 99th percentile of 150 ms.
const MEDIAN_DELAY_SECONDS: f64 = 0.02;
const DELAY_SPREAD: f64 = 0.866;
/// The answers on a link take turns of this length.
const TURNS_PER_SECOND: u64 = 1000;
const TURN_BYTES_MIN: u64 = 4 << 10;
/// A link makes up for timers that were this late.
const CATCHING_UP_MAX: Duration = Duration::from_millis(5);
/// One machine has room for about ten lenders, where a large job has 64. So beside small servers, each has the links of six.
/// Its requests are known by their length.
const LINKS_PER_LENDER: u64 = 6;
const LENT_PIECE_BYTES: u64 = (4 << 20) + (64 << 10);

/// It serves until it is dropped.
pub struct FarBucket {
    shared: Arc<Shared>,
    _runtime: Runtime,
    _scripts: TempDir,
}

struct Shared {
    /// By the buckets' names.
    objects: Mutex<HashMap<String, Objects>>,
    servers: Servers,
    /// When each process's link will have carried all that it has been given.
    links: Mutex<HashMap<Vec<u8>, Link>>,
    bytes_per_second: AtomicU64,
    reads: AtomicU64,
}

type Link = Arc<Mutex<Instant>>;

impl FarBucket {
    /// Starts one whose links have no limit yet, and has the engine keep its checkpoints there, in so many stores.
    pub fn start(engine: &mut EngineOptions, stores: usize) -> Result<FarBucket> {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let (objects, servers, links, reads) = Default::default();
        let shared = Arc::new(Shared { objects, servers, links, bytes_per_second: u64::MAX.into(), reads });
        let listener = runtime.block_on(async {
            let socket = TcpSocket::new_v4()?;
            socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
            socket.listen(4096)
        })?;
        let any = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"].map(|name| (name, "bench".to_owned()));
        engine
            .variables
            .extend(any.into_iter().chain([("AWS_ENDPOINT", format!("http://{}", listener.local_addr()?))]));
        let urls = Vec::from_iter((0..stores).map(|store| format!("s3://{}/checkpoints", name_of(store))));
        engine.extra_flags.push(format!("--checkpoints={}", urls.join(",")));

        // All processes have the same variables, so each is started by a script that gives it a name of its own.
        let scripts = TempDir::new()?;
        let (script, job) = (scripts.path().join("kestrel"), engine.binary("kestrel")?);
        fs::write(&script, format!("#!/bin/sh\nAWS_USER_AGENT=process-$$ exec '{}' \"$@\"\n", job.display()))?;
        fs::set_permissions(&script, fs::Permissions::from_mode(0o755))?;
        engine.kestrel = Some(script);
        runtime.spawn(accept(listener, shared.clone()));
        Ok(FarBucket { shared, _runtime: runtime, _scripts: scripts })
    }

    /// From now on, each process receives at most so much. What it sends has no limit.
    pub fn limit_links(&self, bytes_per_second: Option<u64>) {
        self.shared.bytes_per_second.store(bytes_per_second.unwrap_or(u64::MAX), Relaxed);
    }

    /// From now on, each store is a small server of its own, with these speeds.
    pub fn limit_stores(&self, bytes_per_second: impl Iterator<Item = u64>, least_read_bytes: u64) {
        self.shared.servers.limit((0..).map(name_of).zip(bytes_per_second), least_read_bytes);
    }

    /// How many `GET`s it has had.
    pub fn reads(&self) -> u64 {
        self.shared.reads.load(Relaxed)
    }
}

fn name_of(store: usize) -> String {
    format!("far-{store}")
}

async fn accept(listener: TcpListener, shared: Arc<Shared>) {
    loop {
        let Ok((client, _)) = listener.accept().await else { continue };
        let (_, shared) = (client.set_nodelay(true), shared.clone());
        let service = service_fn(move |request| serve(shared.clone(), request));
        tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(client), service));
    }
}

async fn serve(shared: Arc<Shared>, request: Request<Incoming>) -> hyper::Result<Response<Paced>> {
    let (head, body) = request.into_parts();
    let body = body.collect().await?.to_bytes();
    let bucket = head.uri.path().split('/').nth(1).unwrap_or_default();
    shared.reads.fetch_add(u64::from(head.method == Method::GET), Relaxed);
    let server = shared.servers.of(bucket);
    if server.is_none() && (head.method == Method::GET || head.method == Method::HEAD) {
        let delays = LogNormal::new(MEDIAN_DELAY_SECONDS.ln(), DELAY_SPREAD).expect("the spread is positive");
        let delay = delays.sample(&mut rand::rng());
        sleep(Duration::from_secs_f64(delay)).await;
    }
    let process = head.headers.get(USER_AGENT).map_or(Vec::new(), |name| name.as_bytes().to_vec());
    let link = shared.links.lock().entry(process).or_insert_with(|| Mutex::new(Instant::now()).into()).clone();
    let response = shared.objects.lock().entry(bucket.to_owned()).or_default().answer(&head, body);
    let size_bytes = response.body().len() as u64;
    let links = if server.is_some() && size_bytes == LENT_PIECE_BYTES { LINKS_PER_LENDER } else { 1 };
    if let Some(server) = server.filter(|_| head.method == Method::GET) {
        server.read(size_bytes).await;
    }
    Ok(response.map(|left| Paced { left, link, links, shared, turn: None }))
}

/// An answer's body on its way over a link.
struct Paced {
    left: Bytes,
    link: Link,
    /// How many links that one stands for.
    links: u64,
    shared: Arc<Shared>,
    /// When the next so many bytes will have arrived.
    turn: Option<(Pin<Box<Sleep>>, usize)>,
}

impl Body for Paced {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let Paced { left, link, links, shared, turn } = self.get_mut();
        if left.is_empty() {
            return Poll::Ready(None);
        }
        let (arrival, size_bytes) = turn.get_or_insert_with(|| {
            let (rate, mut free_at) = (shared.bytes_per_second.load(Relaxed).saturating_mul(*links), link.lock());
            let size_bytes = (rate / TURNS_PER_SECOND).max(TURN_BYTES_MIN).min(left.len() as u64);
            let start = (*free_at).max(Instant::now() - CATCHING_UP_MAX);
            *free_at = start + Duration::from_secs_f64(size_bytes as f64 / rate as f64);
            (Box::pin(sleep_until(*free_at)), size_bytes as usize)
        });
        ready!(arrival.as_mut().poll(cx));
        let piece = left.split_to(*size_bytes);
        *turn = None;
        Poll::Ready(Some(Ok(Frame::data(piece))))
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.left.len() as u64)
    }
}
