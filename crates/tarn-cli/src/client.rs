//! A client of Tarn's HTTP API.

use crate::http::Problem;
use axum::body::Body;
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderValue, Method, Request, StatusCode, Uri};
use hyper_util::client::legacy::{self, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use serde::de::DeserializeOwned;
use std::time::Duration;
use std::{env, fmt};
use tarn_runtime::settings::Secret;

/// How long a server may take to start its answer.
const PATIENCE: Duration = Duration::from_secs(15);
const DOCUMENT_BYTES_MAX: usize = 64 << 20;

/// Which job to talk to.
#[derive(clap::Args)]
pub struct Target {
    /// Where the job serves HTTP
    #[arg(long, env = "TARN_URL", value_parser = base_url, default_value = "http://127.0.0.1:7070")]
    pub url: String,
    /// The job's read or admin token, if it has any; by default TARN_ADMIN_TOKEN or TARN_READ_TOKEN
    #[arg(long, env = "TARN_TOKEN", hide_env_values = true)]
    token: Option<Secret>,
}

impl Target {
    pub fn client(&self) -> Client {
        let of_the_job =
            || ["TARN_ADMIN_TOKEN", "TARN_READ_TOKEN"].iter().find_map(|name| env::var(name).ok()?.parse().ok());
        Client::new(self.token.clone().or_else(of_the_job).as_ref())
    }
}

fn base_url(text: &str) -> Result<String, &'static str> {
    let url = if text.contains("://") { text.to_owned() } else { format!("http://{text}") };
    match url.parse::<Uri>() {
        Ok(uri) if uri.scheme_str() == Some("http") => Ok(url.trim_end_matches('/').into()),
        _ => Err("write a plain HTTP address, such as http://127.0.0.1:7070"),
    }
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
    /// The server said no.
    Refused(StatusCode, String),
    /// The server is a coordinator that does not lead.
    Spare(Problem),
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Failure::Absent(server) => write!(f, "nothing answers at {server}; start `tarn run`, or give its --url"),
            Failure::Unanswered(reason) | Failure::Refused(_, reason) => f.write_str(reason),
            Failure::Spare(problem) => {
                f.write_str("no coordinator is known to lead")?;
                problem.warnings.iter().flatten().try_for_each(|warning| write!(f, "; the one asked {warning}"))
            }
        }
    }
}

impl std::error::Error for Failure {}

/// Keeps its connections open between requests.
pub struct Client {
    pool: legacy::Client<HttpConnector, Body>,
    authorization: Option<HeaderValue>,
}

impl Client {
    pub fn new(token: Option<&Secret>) -> Client {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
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
            Ok(Err(error)) if error.is_connect() => return Err(Failure::Absent(server)),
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
        let body = match self.call(method.clone(), &format!("{base}{path}")).await {
            Err(Failure::Spare(Problem { leader: Some(leader), .. })) => {
                self.call(method, &format!("http://{leader}{path}")).await
            }
            answer => answer,
        };
        document(body?).await
    }

    /// The body of the answer to a request that has none.
    pub async fn call(&self, method: Method, url: &str) -> Result<Body, Failure> {
        let request = Request::builder().method(method).uri(url).body(Body::empty());
        self.send(request.map_err(|error| Failure::Unanswered(format!("cannot ask for {url}: {error}")))?).await
    }
}

/// Reads a body as one JSON document.
pub async fn document<T: DeserializeOwned>(body: Body) -> Result<T, Failure> {
    let unreadable = |error: &dyn fmt::Display| Failure::Unanswered(format!("cannot read the answer: {error}"));
    let bytes = tokio::time::timeout(PATIENCE, axum::body::to_bytes(body, DOCUMENT_BYTES_MAX)).await;
    let bytes = bytes.map_err(|error| unreadable(&error))?.map_err(|error| unreadable(&error))?;
    serde_json::from_slice(&bytes).map_err(|error| unreadable(&error))
}
