//! A client of Tarn's HTTP API.

use crate::http::Problem;
use anyhow::ensure;
use axum::body::{Body, Bytes};
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderValue, Method, Request, StatusCode, Uri};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::{self, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use serde::de::DeserializeOwned;
use std::convert::Infallible;
use std::error::Error;
use std::path::PathBuf;
use std::time::Duration;
use std::{env, fmt, io};
use tarn_connectors::certificates::client_config;
use tarn_runtime::settings::Secret;
use tokio_rustls::rustls::{self, ClientConfig, RootCertStore};

/// How long a server may take to start its answer.
const PATIENCE: Duration = Duration::from_secs(15);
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
    /// The job's read or admin token, if it has any; by default TARN_ADMIN_TOKEN or TARN_READ_TOKEN
    #[arg(long, env = "TARN_TOKEN", hide_env_values = true)]
    token: Option<Secret>,
}

impl Target {
    pub fn client(&self) -> anyhow::Result<Client> {
        ensure!(!self.url.contains('@'), "the URL must not hold a password; give --token, or set TARN_TOKEN");
        let of_the_job =
            || ["TARN_ADMIN_TOKEN", "TARN_READ_TOKEN"].iter().find_map(|name| env::var(name).ok()?.parse().ok());
        let token = self.token.clone().or_else(of_the_job);
        match self.url.parse::<Uri>().ok().as_ref().and_then(Uri::scheme_str) {
            Some("http") => Ok(Client::plain(token.as_ref())),
            Some("https") => Ok(Client::new(token.as_ref(), client_config("the job", self.ca_file.as_deref(), None)?)),
            _ => anyhow::bail!("{} is not an HTTP or HTTPS address, such as http://127.0.0.1:7070", self.url),
        }
    }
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
    pool: legacy::Client<HttpsConnector<HttpConnector>, Body>,
    authorization: Option<HeaderValue>,
}

impl Client {
    /// For `http` URLs. It does not load the system's authorities, which is slow.
    pub fn plain(token: Option<&Secret>) -> Client {
        let tls = ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("the default provider has the default versions");
        Client::new(token, tls.with_root_certificates(RootCertStore::empty()).with_no_client_auth())
    }

    fn new(token: Option<&Secret>, tls: ClientConfig) -> Client {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.enforce_http(false);
        let connector = HttpsConnector::from((connector, tls));
        // A token that no header can hold is wrong, and the server will say so.
        let authorization = token.and_then(|token| format!("Bearer {}", token.reveal()).try_into().ok());
        Client { pool: legacy::Client::builder(TokioExecutor::new()).build(connector), authorization }
    }

    /// The body of a successful answer.
    pub async fn send(&self, mut request: Request<Body>) -> Result<Body, Failure> {
        request.headers_mut().extend(self.authorization.clone().map(|value| (AUTHORIZATION, value)));
        let server = request.uri().authority().map(ToString::to_string).unwrap_or_default();
        let response = match tokio::time::timeout(PATIENCE, self.pool.request(request)).await {
            Ok(Ok(response)) => response.map(Body::new),
            Ok(Err(error)) if error.is_connect() => return Err(unreached(server, &error)),
            Ok(Err(error)) => return Err(Failure::Unanswered(format!("lost the connection to {server}: {error}"))),
            Err(_) => return Err(Failure::Unanswered(format!("{server} did not answer within {PATIENCE:?}"))),
        };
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

    /// The leader's answer at `path`. The server at `base` is asked first, and if it is a spare, whom it names.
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
        let body = match self.call_with(method.clone(), &format!("{base}{path}"), body.clone()).await {
            Err(Failure::Spare(Problem { leader: Some(leader), .. })) if base.starts_with("https:") => {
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
    let mut causes = std::iter::successors(Some(error), |error| match error.downcast_ref::<io::Error>() {
        Some(error) => error.get_ref().map(|inner| inner as _),
        None => (*error).source(),
    });
    match causes.find_map(|cause| cause.downcast_ref::<rustls::Error>()) {
        Some(why) => Failure::Insecure(format!(
            "TLS with {server} failed: {why}; name its authority with --ca-file, or use http:// if it has no TLS"
        )),
        None => Failure::Absent(server),
    }
}

/// Reads a body as one JSON document.
pub async fn document<T: DeserializeOwned>(body: Body) -> Result<T, Failure> {
    let unreadable = |error: &dyn fmt::Display| Failure::Unanswered(format!("cannot read the answer: {error}"));
    let bytes = tokio::time::timeout(PATIENCE, axum::body::to_bytes(body, DOCUMENT_BYTES_MAX)).await;
    let bytes = bytes.map_err(|error| unreadable(&error))?.map_err(|error| unreadable(&error))?;
    serde_json::from_slice(&bytes).map_err(|error| unreadable(&error))
}
