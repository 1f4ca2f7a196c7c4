//! A client of Tarn's HTTP API.

mod connector;

use crate::http::Problem;
use anyhow::ensure;
use axum::body::{Body, Bytes};
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, HeaderValue, Method, Request, StatusCode, Uri};
use connector::{Connector, Trusted, connector};
use futures::stream::{FuturesUnordered, StreamExt};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy;
use hyper_util::rt::TokioExecutor;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use std::convert::Infallible;
use std::error::Error;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fmt, io};
use tarn_connectors::certificates::client_config;
use tarn_connectors::transport::users::{Untold, User};
use tarn_runtime::http::COORDINATORS_HEADER;
use tarn_runtime::settings::Secret;
use tokio_rustls::rustls::{self, ClientConfig, RootCertStore};

/// How long a server may take to start its answer.
const PATIENCE: Duration = Duration::from_secs(15);
const PROBE_PATIENCE: Duration = Duration::from_secs(1);
const DOCUMENT_BYTES_MAX: usize = 64 << 20;

/// Which job to talk to.
#[derive(clap::Args)]
pub struct Target {
    /// Where the job serves HTTP, or a proxy in front of it serves HTTPS
    #[arg(long, env = "TARN_URL", hide_env_values = true, value_parser = base_url, default_value = "http://127.0.0.1:7070")]
    pub url: String,
    /// For an https URL: a PEM file of the authorities to trust, in place of the system's
    #[arg(long, env = "TARN_CA_FILE", value_name = "FILE", value_parser = tarn_runtime::settings::path_parser())]
    ca_file: Option<PathBuf>,
    /// The job's read or admin token, if it has any; by default the lesser of TARN_READ_TOKEN and TARN_ADMIN_TOKEN that will do
    #[arg(long, env = "TARN_TOKEN", hide_env_values = true)]
    token: Option<Secret>,
    /// The id of the job's user, if that is another user of this machine, or `any`
    #[arg(long, env = "TARN_JOB_UID", value_name = "UID")]
    job_uid: Option<Trusted>,
    #[arg(skip)]
    known: Arc<Mutex<Known>>,
}

/// What one command has learnt of the job.
#[derive(Default)]
struct Known {
    has_answered: bool,
    /// The URLs of its coordinators, if this command reaches them at their own addresses. The first is the next to be asked.
    coordinators: Vec<String>,
}

impl Target {
    pub fn client(&self) -> anyhow::Result<Client> {
        self.client_with(["TARN_ADMIN_TOKEN", "TARN_READ_TOKEN"])
    }

    /// For a command that only reads.
    pub fn reader(&self) -> anyhow::Result<Client> {
        self.client_with(["TARN_READ_TOKEN", "TARN_ADMIN_TOKEN"])
    }

    fn client_with(&self, variables: [&str; 2]) -> anyhow::Result<Client> {
        let remedy = "give --token, or set TARN_TOKEN";
        ensure!(
            !self.url.contains(['@', '?', '#', '=']),
            "the URL must not hold a password, a user or a query; {remedy}"
        );
        let token = self.token.clone().or_else(|| variables.iter().find_map(|name| env::var(name).ok()?.parse().ok()));
        let protection = match self.url.parse::<Uri>().ok().as_ref().and_then(Uri::scheme_str) {
            Some("http") => Protection::Plain(self.job_uid.unwrap_or_default()),
            Some("https") => Protection::Tls(client_config("the job", self.ca_file.as_deref(), None)?.into()),
            _ => anyhow::bail!("{} is not an HTTP or HTTPS address, such as http://127.0.0.1:7070", self.url),
        };
        Ok(Client { known: self.known.clone(), ..Client::new(token.as_ref(), protection) })
    }
}

/// What shows that it is the job that answers.
enum Protection {
    Plain(Trusted),
    Tls(Box<ClientConfig>),
}

/// It never fails, since that error would quote a password.
fn base_url(text: &str) -> Result<String, Infallible> {
    let scheme = if text.contains("://") { "" } else { "http://" };
    Ok(format!("{scheme}{}", text.trim_end_matches('/')))
}

/// The URL of a stream's messages.
pub fn messages_url(target: &Target, stream: &str) -> String {
    format!("{}/streams/{}/messages", target.url, escape(stream))
}

/// A name as one segment of a path.
pub fn escape(name: &str) -> String {
    let escape = |byte: u8| if byte.is_ascii_alphanumeric() { char::from(byte).into() } else { format!("%{byte:02X}") };
    name.bytes().map(escape).collect()
}

/// Why a request failed.
#[derive(Debug)]
pub enum Failure {
    /// Nobody took the connection, so the request had no effect.
    Absent(String),
    /// There was no whole answer in time, so the request may have had its effect.
    Unanswered(String),
    /// The request was not sent, since nothing shows that only the job would read it.
    Insecure(String),
    /// The server said no.
    Refused(StatusCode, String),
    /// The server is a coordinator that does not lead.
    Spare(Problem),
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Failure::Absent(server) => write!(f, "nothing answers at {server}; start `tarn run`, or give its --url"),
            Failure::Unanswered(reason) | Failure::Insecure(reason) | Failure::Refused(_, reason) => {
                f.write_str(reason)
            }
            Failure::Spare(problem) => {
                f.write_str("no coordinator is known to lead")?;
                problem.warnings.iter().flatten().try_for_each(|warning| write!(f, "; the one asked {warning}"))
            }
        }
    }
}

impl Error for Failure {}

/// Keeps its connections open between requests.
#[derive(Clone)]
pub struct Client {
    pool: legacy::Client<HttpsConnector<Connector>, Body>,
    authorization: Option<HeaderValue>,
    has_tls: bool,
    patience: Duration,
    known: Arc<Mutex<Known>>,
}

impl Client {
    /// For the `http` URLs of the launcher's coordinators, whose ports it holds so that no other user can.
    pub fn plain(token: Option<&Secret>) -> Client {
        Client::new(token, Protection::Plain(Trusted::Anyone))
    }

    /// One that waits only so long for an answer to start.
    pub fn with_patience(self, patience: Duration) -> Client {
        Client { patience, ..self }
    }

    fn new(token: Option<&Secret>, protection: Protection) -> Client {
        let (has_tls, trusted, tls) = match protection {
            Protection::Tls(tls) => (true, Trusted::Anyone, *tls),
            // It does not load the system's authorities, which is slow.
            Protection::Plain(trusted) => {
                let tls = ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
                    .with_safe_default_protocol_versions()
                    .expect("the default provider has the default versions");
                (false, trusted, tls.with_root_certificates(RootCertStore::empty()).with_no_client_auth())
            }
        };
        let pool = legacy::Client::builder(TokioExecutor::new()).build(HttpsConnector::from((connector(trusted), tls)));
        // A token that no header can hold is wrong, and the server will say so.
        let authorization = token.and_then(|token| format!("Bearer {}", token.reveal()).try_into().ok());
        Client { pool, authorization, has_tls, patience: PATIENCE, known: Arc::default() }
    }

    /// Whether the job has answered any request of this command.
    pub fn has_been_answered(&self) -> bool {
        self.known.lock().has_answered
    }

    /// Whether it is worth asking again. If the job has never answered, the address is more likely wrong than the job down.
    pub fn may_pass(&self, failure: &Failure) -> bool {
        match failure {
            // A proxy answers in one of these ways for a server that is absent.
            Failure::Absent(_) | Failure::Refused(StatusCode::BAD_GATEWAY | StatusCode::GATEWAY_TIMEOUT, _) => {
                self.has_been_answered()
            }
            Failure::Unanswered(_) | Failure::Spare(_) => true,
            Failure::Insecure(_) => false,
            Failure::Refused(status, _) => {
                [StatusCode::TOO_MANY_REQUESTS, StatusCode::SERVICE_UNAVAILABLE, StatusCode::REQUEST_TIMEOUT]
                    .contains(status)
            }
        }
    }

    /// Through a tunnel or a proxy, a coordinator's own address may lead nowhere, or to another job.
    fn note_answer(&self, server: &str, headers: &HeaderMap) {
        let listed = headers.get(COORDINATORS_HEADER).and_then(|list| list.to_str().ok()).unwrap_or_default();
        let (mut known, mut listed) = (self.known.lock(), Vec::from_iter(listed.split(',')));
        known.has_answered = true;
        if let Some(place) = listed.iter().position(|address| *address == server && !self.has_tls) {
            listed.rotate_left(place);
            let urls = Vec::from_iter(listed.iter().map(|address| format!("http://{address}")));
            // One that has just started knows of no others yet.
            known.coordinators.retain(|url| !urls.contains(url));
            known.coordinators.splice(..0, urls);
        }
    }

    /// The body of a successful answer.
    pub async fn send(&self, mut request: Request<Body>) -> Result<Body, Failure> {
        request.headers_mut().extend(self.authorization.clone().map(|value| (AUTHORIZATION, value)));
        let server = request.uri().authority().map(ToString::to_string).unwrap_or_default();
        let response = match tokio::time::timeout(self.patience, self.pool.request(request)).await {
            Ok(Ok(response)) => response.map(Body::new),
            Ok(Err(error)) if error.is_connect() => return Err(unreached(server, &error)),
            Ok(Err(error)) => return Err(Failure::Unanswered(format!("lost the connection to {server}: {error}"))),
            Err(_) => return Err(Failure::Unanswered(format!("{server} did not answer within {:?}", self.patience))),
        };
        if ![StatusCode::BAD_GATEWAY, StatusCode::GATEWAY_TIMEOUT].contains(&response.status()) {
            self.note_answer(&server, response.headers());
        }
        match response.status() {
            StatusCode::OK | StatusCode::ACCEPTED => Ok(response.into_body()),
            status => Err(match document::<Problem>(response.into_body()).await {
                Ok(problem) if problem.warnings.is_some() => Failure::Spare(problem),
                Ok(problem) => Failure::Refused(status, problem.error),
                Err(_) => Failure::Refused(status, format!("{server} answered {status}")),
            }),
        }
    }

    /// The body at `url`.
    pub async fn get(&self, url: &str) -> Result<Body, Failure> {
        self.call(Method::GET, url).await
    }

    /// The leader's answer at `path`. It asks at `base` until it knows the coordinators, and after a spare, whom that names.
    pub async fn ask_leader<T: DeserializeOwned>(&self, method: Method, base: &str, path: &str) -> Result<T, Failure> {
        self.tell_leader(method, base, path, Bytes::new()).await
    }

    /// The same for a request that has a body.
    pub async fn tell_leader<T: DeserializeOwned>(
        &self,
        method: Method,
        base: &str,
        path: &str,
        body: Bytes,
    ) -> Result<T, Failure> {
        let base = self.known.lock().coordinators.first().map_or(base, String::as_str).to_owned();
        let body = match self.call_with(method.clone(), &format!("{base}{path}"), body.clone()).await {
            Err(
                failure @ (Failure::Absent(_) | Failure::Unanswered(_) | Failure::Spare(Problem { leader: None, .. })),
            ) => {
                self.turn_from(&base).await;
                Err(failure)
            }
            Err(Failure::Spare(Problem { leader: Some(leader), .. })) if self.has_tls => {
                Err(Failure::Insecure(format!(
                    "{base} is a spare coordinator, and the leader's own address, {leader}, has no TLS; give the \
                     --url of the proxy in front of the leader"
                )))
            }
            Err(Failure::Spare(Problem { leader: Some(leader), .. })) => {
                self.call_with(method, &format!("http://{leader}{path}"), body).await
            }
            answer => answer,
        };
        document(body?).await
    }

    /// Has the next request go to whichever other coordinator answers first. Tried in turn, a silent one would take all the time.
    async fn turn_from(&self, failed: &str) {
        let others = self.known.lock().coordinators.clone().into_iter().filter(|url| url != failed);
        let probes = others.map(async |url| self.get(&format!("{url}/healthz")).await.is_ok());
        let _ = tokio::time::timeout(PROBE_PATIENCE, FuturesUnordered::from_iter(probes).any(std::future::ready)).await;
    }

    /// The body of the answer to a request that has none.
    pub async fn call(&self, method: Method, url: &str) -> Result<Body, Failure> {
        self.call_with(method, url, Bytes::new()).await
    }

    /// The body of the answer to a request.
    pub async fn call_with(&self, method: Method, url: &str, body: Bytes) -> Result<Body, Failure> {
        let request = Request::builder().method(method).uri(url).body(Body::from(body));
        self.send(request.map_err(|error| Failure::Unanswered(format!("cannot ask for {url}: {error}")))?).await
    }
}

/// Why no connection was made.
fn unreached(server: String, error: &(dyn Error + 'static)) -> Failure {
    // The `source` of an `io::Error` passes over the error that it wraps.
    let causes = std::iter::successors(Some(error), |error| match error.downcast_ref::<io::Error>() {
        Some(error) => error.get_ref().map(|inner| inner as _),
        None => (*error).source(),
    });
    for cause in causes {
        if let Some(why) = cause.downcast_ref::<rustls::Error>() {
            return Failure::Insecure(format!(
                "TLS with {server} failed: {why}; name its authority with --ca-file, or use http:// if it has no TLS"
            ));
        } else if let Some(User(id)) = cause.downcast_ref() {
            return Failure::Insecure(format!(
                "nothing was sent, since another user of this machine listens at {server}; if the job runs as that user, \
                 give --job-uid {id}"
            ));
        } else if let Some(untold) = cause.downcast_ref::<Untold>() {
            return Failure::Insecure(format!("nothing was sent to {server}: {untold}"));
        }
    }
    Failure::Absent(server)
}

/// Reads a body as one JSON document.
pub async fn document<T: DeserializeOwned>(body: Body) -> Result<T, Failure> {
    let unreadable = |error: &dyn fmt::Display| Failure::Unanswered(format!("cannot read the answer: {error}"));
    let bytes = tokio::time::timeout(PATIENCE, axum::body::to_bytes(body, DOCUMENT_BYTES_MAX)).await;
    let bytes = bytes.map_err(|error| unreadable(&error))?.map_err(|error| unreadable(&error))?;
    serde_json::from_slice(&bytes).map_err(|error| unreadable(&error))
}
