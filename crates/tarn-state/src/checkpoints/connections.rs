//! A bucket's HTTP connections, and the one limit on every request's time.
//!
//! What is limited is silence. A limit on a whole request would make a slow link useless: its transfers share it, and would
//! all time out together and start again.
//!
//! A connection is served by the runtime that opened it, so there is a pool for each priority. With one pool, a restore would
//! download through the connections that uploads had left, and so at their low priority.

use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use object_store::{ClientConfigKey, ClientOptions};
use std::io;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use tarn_threads::gives_way;

/// The library does not show how much of a body has been sent. The kernel ends a connection that takes no bytes for 30 s, but
/// cannot tell that a store which has them all will never answer. So a request may take one more silence for each so many bytes.
const SENT_BYTES_PER_SILENCE: u32 = 4 << 20;
/// A body up to this size is as good as sent at once.
const SMALL_BODY_BYTES_MAX: usize = 16 << 10;
/// That time doubles whenever it runs out, so that any link which moves at all is enough in the end.
const STRETCH_MAX: u32 = 64;

#[derive(Debug)]
pub(super) struct ByPriority;

/// Each pool is made at its first request. To make one reads all the machine's certificates, and a process that starts would
/// otherwise do so several times for each store.
#[derive(Debug)]
struct Pools {
    options: ClientOptions,
    silence: Duration,
    stretch: AtomicU32,
    /// By whether the thread gives way, and whether the request has a large body.
    pools: [[Pool; 2]; 2],
}

type Pool = OnceLock<Result<HttpClient, Arc<object_store::Error>>>;

impl HttpConnector for ByPriority {
    /// The library's `timeout`, which a variable such as `AWS_TIMEOUT` may have set, is taken as the longest silence.
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let silence = options.get_config_value(&ClientConfigKey::Timeout).map(|it| humantime::parse_duration(&it));
        let silence = silence.transpose().map_err(|error| object_store::Error::Generic {
            store: "timeout",
            source: format!("{error}; give a time such as 30s").into(),
        })?;
        let (options, silence) = (options.clone().with_timeout_disabled(), silence.unwrap_or(Duration::from_secs(30)));
        Ok(HttpClient::new(Pools { options, silence, stretch: 1.into(), pools: Default::default() }))
    }
}

#[async_trait::async_trait]
impl HttpService for Pools {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_large = request.body().content_length() > SMALL_BODY_BYTES_MAX;
        let connect = || {
            // The library's limit on silence runs while a body is being sent.
            let options = self.options.clone();
            let options = if is_large { options } else { options.with_read_timeout(self.silence) };
            ReqwestConnector::default().connect(&options).map_err(Arc::new)
        };
        match self.pools[usize::from(gives_way())][usize::from(is_large)].get_or_init(connect) {
            Ok(client) if is_large => self.send(client, request).await,
            Ok(client) => client.execute(request).await,
            Err(error) => Err(HttpError::new(HttpErrorKind::InvalidRequest, error.clone())),
        }
    }
}

impl Pools {
    async fn send(&self, client: &HttpClient, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let silences = 1.0 + request.body().content_length() as f64 / f64::from(SENT_BYTES_PER_SILENCE);
        let (usual, stretch, began) = (self.silence.mul_f64(silences), self.stretch.load(Relaxed), Instant::now());
        let exchange = async {
            let (head, body) = client.execute(request).await?.into_parts();
            Ok(HttpResponse::from_parts(head, body.bytes().await?.into()))
        };
        let Ok(outcome) = tokio::time::timeout(usual.saturating_mul(stretch), exchange).await else {
            self.stretch.fetch_max((2 * stretch).min(STRETCH_MAX), Relaxed);
            let reason = format!("no answer came within {:.0?}", began.elapsed());
            return Err(HttpError::new(HttpErrorKind::Timeout, io::Error::new(io::ErrorKind::TimedOut, reason)));
        };
        if outcome.is_ok() && began.elapsed() < self.silence {
            self.stretch.store(1, Relaxed);
        }
        outcome
    }
}
