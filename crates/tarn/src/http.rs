//! A [`Service`] for HTTP APIs that speak JSON.
//!
//! ```no_run
//! use tarn::http::{Http, Request};
//! use tarn::{Job, Lookup, Outcome, format::Json};
//!
//! let rates = Http::<f64>::new("https://rates.example.com/v1")?.header("authorization", "Bearer secret")?;
//! let job = Job::new("euros");
//! job.source("read", "prices", Json)
//!     .key_by(|(currency, _): &(String, f64)| currency.clone())
//!     .lookup(
//!         "convert",
//!         Lookup::new(rates).concurrency(64),
//!         |(currency, _)| Some(Request::get(["rates", currency])),
//!         |(_, price), outcome| match outcome {
//!             Outcome::Answered(Ok(rate)) => Some(price * rate),
//!             _ => None,
//!         },
//!     )
//!     .sink("euros", Json);
//! # Ok::<(), tarn::Error>(())
//! ```

use crate::encoding::{Rendered, fingerprint};
use crate::format::{NOT_FINITE, from_json, without_byte_order_mark};
use crate::{CallId, Data, Error, Service};
use reqwest::header::{
    ACCEPT, ACCEPT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE, HeaderMap, HeaderName, HeaderValue, RETRY_AFTER,
    TRANSFER_ENCODING,
};
use reqwest::{Client, StatusCode, Url};
use rustix::process::{Resource, getrlimit};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use std::marker::PhantomData;
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;
use tokio::sync::Semaphore;

/// Answers go into the decision log, so a body longer than this is refused.
const BODY_BYTES_MAX: usize = 1 << 20;
const HEADERS_MAX: usize = 1024;
const EXCERPT_BYTES: usize = 200;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const JSON: HeaderValue = HeaderValue::from_static("application/json");
/// A process's clients may have one in this many of its open files. State has a quarter too, and each listener a sixth.
const OPEN_FILES_DIVISOR: u64 = 4;

/// Each [`Pool`] has a clone, so that they can be counted.
static POOLS: LazyLock<Arc<()>> = LazyLock::new(Arc::default);

/// An API whose answers are JSON documents of type `A`.
///
/// Each request has the call's [`CallId`] as its `Idempotency-Key` header. It is tried again after a broken connection
/// or a status of 408, 425, 429 or 5xx. So it is after a 409 that has `Retry-After`, or [may be about an earlier
/// attempt](Service::may_mean_busy). Any other answer is final, and is an `A` or a [`Refusal`]. Redirects are not followed.
///
/// A worker's APIs share a quarter of its limit on open files, in equal parts. A call that finds its API's part in use
/// waits, and its timeout starts when it has a connection.
#[derive(Clone)]
pub struct Http<A> {
    base: Url,
    headers: HeaderMap,
    is_read_only: bool,
    pool: OnceLock<Result<Arc<Pool>, String>>,
    answer: PhantomData<fn() -> A>,
}

/// One API's connections. Each has a share of its own, so that an API which hangs holds up no other.
struct Pool {
    client: Client,
    /// Made for the first call, when the worker has warmed up all its APIs.
    permits: OnceLock<Semaphore>,
    pools: Arc<()>,
}

impl Pool {
    fn permits(&self) -> &Semaphore {
        self.permits.get_or_init(|| {
            let files = getrlimit(Resource::Nofile).current.unwrap_or(u32::MAX.into()) / OPEN_FILES_DIVISOR;
            Semaphore::new((files as usize / (Arc::strong_count(&self.pools) - 1)).clamp(1, Semaphore::MAX_PERMITS))
        })
    }
}

/// What to ask, relative to the API's URL.
#[derive(Clone, Debug, Serialize)]
#[must_use]
pub struct Request {
    segments: Vec<String>,
    query: Vec<(String, String)>,
    body: Option<Result<Rendered, String>>,
}

/// A final answer that is not an `A`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusal {
    /// The HTTP status, or 0 if the request could not be made.
    pub status: u16,
    /// The start of the body, or what was wrong with it or with the request.
    pub reason: String,
}

impl<A> Http<A> {
    /// An API at `url`, which starts with `http://` or `https://`. Nothing connects yet.
    pub fn new(url: &str) -> Result<Self, Error> {
        let base = Url::parse(url).ok().filter(|base| matches!(base.scheme(), "http" | "https"));
        let base = base.ok_or("a lookup's URL is not of the form http://HOST/PATH or https://HOST/PATH; correct it")?;
        let headers = HeaderMap::from_iter([(ACCEPT, JSON), (ACCEPT_ENCODING, HeaderValue::from_static("identity"))]);
        Ok(Http { base, headers, is_read_only: false, pool: OnceLock::new(), answer: PhantomData })
    }

    /// Sends a header with every request. Its value never reaches a log.
    pub fn header(mut self, name: &str, value: &str) -> Result<Self, Error> {
        let invalid = || format!("the header \"{name}\" has a character that HTTP does not allow; remove it");
        let mut value = HeaderValue::from_str(value).map_err(|_| invalid())?;
        value.set_sensitive(true);
        self.headers.insert(HeaderName::from_bytes(name.as_bytes()).map_err(|_| invalid())?, value);
        Ok(self)
    }

    /// Whether its POSTs [only read](Service::only_reads), as those to a model do. GETs are always taken to.
    #[must_use]
    pub fn read_only(self, is_read_only: bool) -> Self {
        Http { is_read_only, ..self }
    }

    fn pool(&self) -> Result<&Pool, &str> {
        let build = || {
            let builder = Client::builder().default_headers(self.headers.clone()).connect_timeout(CONNECT_TIMEOUT);
            // An answer that cannot be read counts as a broken connection, and its request would be sent again and again.
            let builder = builder
                .http1_max_headers(HEADERS_MAX)
                .http1_allow_obsolete_multiline_headers_in_responses(true)
                .http1_allow_spaces_after_header_name_in_responses(true);
            let client = builder.redirect(reqwest::redirect::Policy::none()).build();
            let client = client.map_err(|error| describe(error).to_string())?;
            Ok(Arc::new(Pool { client, permits: OnceLock::new(), pools: POOLS.clone() }))
        };
        self.pool.get_or_init(build).as_deref().map_err(String::as_str)
    }

    fn url(&self, request: &Request) -> Result<Url, String> {
        // No escaping keeps the first three from leading to another resource. A URL drops tabs and line ends.
        let misleads =
            |segment: &&String| matches!(segment.as_str(), "" | "." | "..") || segment.contains(['\t', '\n', '\r']);
        if let Some(segment) = request.segments.iter().find(misleads) {
            return Err(format!("{segment:?} cannot be part of a path"));
        }
        let mut url = self.base.clone();
        url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().extend(&request.segments);
        if !request.query.is_empty() {
            url.query_pairs_mut().extend_pairs(&request.query);
        }
        Ok(url)
    }
}

impl Request {
    /// A GET of the path made of `segments`. Each is escaped, so it may come from a record. One that is empty, `.` or
    /// `..`, or has a tab or a line end, gets a [`Refusal`] and is not sent.
    pub fn get(segments: impl IntoIterator<Item: ToString>) -> Request {
        let segments = segments.into_iter().map(|segment| segment.to_string()).collect();
        Request { segments, query: Vec::new(), body: None }
    }

    /// Like [`get`](Self::get), but a POST of `body` as JSON. A body with NaN or an infinity gets a [`Refusal`].
    pub fn post(segments: impl IntoIterator<Item: ToString>, body: &impl Serialize) -> Request {
        let print = fingerprint::of_json(body);
        let body = match serde_json::to_string(body) {
            Ok(_) if print.has_non_finite => Err(format!("the request's body is not JSON: {NOT_FINITE}")),
            Ok(text) => Ok(Rendered::new(text, print)),
            Err(error) => Err(format!("the request's body is not JSON: {error}")),
        };
        Request { body: Some(body), ..Request::get(segments) }
    }

    /// Adds a parameter to the query.
    pub fn query(mut self, name: &str, value: impl ToString) -> Request {
        self.query.push((name.to_owned(), value.to_string()));
        self
    }
}

impl<A: Data + Send> Service for Http<A> {
    type Request = Request;
    type Answer = Result<A, Refusal>;

    /// `json` is the body of a success.
    fn stub(&self, json: &str) -> Result<Self::Answer, Error> {
        Ok(Ok(from_json(json.as_bytes())?))
    }

    async fn call(&self, request: &Request, id: CallId) -> Result<Self::Answer, Error> {
        let (answer, may_be_cut) = self.exchange(request, id).await?;
        let Some(length) = may_be_cut else { return Ok(answer) };
        // If it ends at the same place again, it is meant to.
        match self.exchange(request, id).await? {
            (_, Some(other)) if other != length => Err("the service's answer was cut off".into()),
            (answer, _) => Ok(answer),
        }
    }

    fn only_reads(&self, request: &Request) -> bool {
        self.is_read_only || request.body.is_none()
    }

    fn never_writes(&self) -> bool {
        self.is_read_only
    }

    fn connections(&self) -> Option<&Semaphore> {
        self.pool().ok().map(Pool::permits)
    }

    fn may_mean_busy(&self, answer: &Self::Answer) -> bool {
        answer.as_ref().is_err_and(|refusal| refusal.status == StatusCode::CONFLICT)
    }

    fn warm_up(&self) {
        // Loading the system's certificates takes a while. If it fails, each call says so.
        let _ = self.pool();
    }
}

impl<A: Data + Send> Http<A> {
    /// Sends one request. It also gives the body's length if that seems cut off, and only the connection's end has ended it.
    async fn exchange(&self, request: &Request, id: CallId) -> Result<(Result<A, Refusal>, Option<usize>), Error> {
        let outgoing = match (self.url(request), request.body.clone().transpose()) {
            (Ok(url), Ok(None)) => self.pool()?.client.get(url),
            (Ok(url), Ok(Some(body))) => self.pool()?.client.post(url).header(CONTENT_TYPE, JSON).body(body.text),
            (Err(reason), _) | (_, Err(reason)) => return Ok((Err(Refusal { status: 0, reason }), None)),
        };
        let mut response = outgoing.header("idempotency-key", id.to_string()).send().await.map_err(describe)?;
        let status = response.status();
        let will_pass = match status {
            StatusCode::REQUEST_TIMEOUT | StatusCode::TOO_EARLY | StatusCode::TOO_MANY_REQUESTS => true,
            StatusCode::CONFLICT => response.headers().contains_key(RETRY_AFTER),
            _ => status.is_server_error(),
        };
        if will_pass {
            return Err(format!("the service answered {status}").into());
        }
        let mut body = Vec::new();
        while body.len() <= BODY_BYTES_MAX
            && let Some(chunk) = response.chunk().await.map_err(describe)?
        {
            body.extend_from_slice(&chunk);
        }
        let has = |name| response.headers().contains_key(name);
        let ends_too_soon = || match body.trim_ascii().is_empty() {
            // An empty answer is usual for a call that writes, and each of those would be made twice.
            true => status == StatusCode::OK && self.only_reads(request),
            false => serde_json::from_slice::<IgnoredAny>(without_byte_order_mark(&body)).is_err_and(|it| it.is_eof()),
        };
        let may_be_cut = status.is_success() && !has(CONTENT_LENGTH) && !has(TRANSFER_ENCODING) && ends_too_soon();
        let answer = read_answer(status, &body).map_err(|reason| Refusal { status: status.as_u16(), reason });
        Ok((answer, may_be_cut.then_some(body.len())))
    }
}

fn read_answer<A: Data>(status: StatusCode, body: &[u8]) -> Result<A, String> {
    if !status.is_success() {
        return Err(String::from_utf8_lossy(&body[..body.len().min(EXCERPT_BYTES)]).into_owned());
    }
    if body.len() > BODY_BYTES_MAX {
        return Err(format!("the body is longer than {BODY_BYTES_MAX} bytes"));
    }
    let document = if body.trim_ascii().is_empty() { b"null" } else { body };
    from_json(without_byte_order_mark(document))
        .map_err(|error| format!("the body is not the JSON that was expected: {error}"))
}

/// An error with its causes, and without the URL, which may hold a secret.
pub(crate) fn describe(error: reqwest::Error) -> Error {
    let error = error.without_url();
    let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
    causes.map(ToString::to_string).collect::<Vec<_>>().join(": ").into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_body_with_a_number_that_json_lacks_is_not_sent_and_a_dead_letter_names_it() {
        for (number, name) in [(f64::INFINITY, "Infinity"), (f64::NAN, "NaN")] {
            assert!(Request::post(["risk"], &[Some(number)]).body.unwrap().unwrap_err().contains("NaN or an infinity"));
            assert_eq!(crate::dead_letter::shown(&[Some(number)]).text, format!("[\"{name}\"]"));
        }
    }

    /// Undoes a path's escapes, as a server does.
    fn unescape(segment: &str) -> String {
        let url = Url::parse(&format!("http://a/?q={}", segment.replace('+', "%2B").replace('&', "%26"))).unwrap();
        url.query_pairs().next().unwrap().1.into_owned()
    }

    #[test]
    fn a_record_s_text_reaches_the_service_unchanged_and_in_its_place_or_is_refused() {
        let api = Http::<()>::new("http://host/v1?key=secret").unwrap();
        let pieces = ["", ".", "\t", "\n", "\r", "\0", " ", "/", "\\", "%2e", "%", "?", "#", "&", "=", "+", "é", "a"];
        let texts = pieces.iter().flat_map(|a| pieces.iter().flat_map(move |b| pieces.map(|c| format!("{a}{b}{c}"))));
        for text in texts {
            let url = api.url(&Request::get(["shops"]).query(&text, &text)).unwrap();
            let query = Vec::from_iter(url.query_pairs().into_owned());
            assert_eq!(query, [("key".into(), "secret".into()), (text.clone(), text.clone())]);
            if let Ok(url) = api.url(&Request::get(["shops", &text, "card", &text])) {
                let path = Vec::from_iter(url.path_segments().unwrap().map(unescape));
                assert_eq!(path, ["v1", "shops", &text, "card", &text]);
            }
        }
    }

    #[test]
    fn a_header_cannot_begin_another() {
        for (name, value) in [("a", "b\r\nc: d"), ("a", "b\nc: d"), ("a: b\r\nc", "d")] {
            assert!(Http::<()>::new("http://host").unwrap().header(name, value).is_err());
        }
    }
}
